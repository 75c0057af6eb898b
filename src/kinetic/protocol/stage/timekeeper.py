"""Keeps a stage's `TimeAccount`, which no decision reads. `monitor.status.lost_time` derives the lost time from it.

The *job clock* runs while any leader does: each advances its own copy, and adopts a later one from the commit records
that it polls. So a new leader learns how long its stage had none, and no two machines' clocks are compared.

Time is divided into *intervals* that end with a step. One in which the stage shows a fault is charged to that fault
with its batches, so a fault that does not lower the rate costs nothing. The others measure the lag-free rate.
"""

import copy
import math
from collections.abc import Iterable

from kinetic.protocol.context import Context
from kinetic.protocol.records import STANDBY_SLOT, Charge, CommitRecord, Control, Fault
from kinetic.protocol.stage.followers import Follower

_CONTENTION_RATIO = 1.4  # to the other stages'; it explains lost time, although it is too mild to move any work
_INTERVAL_SECONDS_MIN = 0.4
_BINS_PER_OCTAVE = 6
_CHARGE_COUNT_MAX = 24


class Timekeeper:
    def __init__(self, context: Context, record: CommitRecord) -> None:
        self._context, self._record, self.account = context, record, copy.deepcopy(record.time_account)
        self._ticked_at, self._skipped_seconds, self._idle_seconds = context.host.now, 0.0, 0.0
        self._has_polled = self._is_counting = self._is_stopped = False
        self._seconds, self._batch_count = 0.0, 0  # of the open interval, unless they are charged
        self._waited_seconds = 0.0  # the part of `_seconds` in which another stage has stalled this one
        self._seconds_since_step = 0.0  # unlike `_idle_seconds`, not reset by a rollback
        self._ends_at = context.host.now + _INTERVAL_SECONDS_MIN
        previous = self.account.leader or context.member
        is_handover = previous != context.member and any(
            report.member == previous and not report.load.is_leaving for report in record.replicas
        )
        is_return = is_handover and previous.is_standby and not context.member.is_standby
        self._fault: Fault | None = (
            "lag" if is_handover else "failure",
            (context.member if is_return else previous).host,
        )
        self._is_first_interval = True
        # Senders are a window ahead, so a recovered replica lacks work until this count of batches is applied.
        self._ended_lag: tuple[Fault | None, int] = None, 0
        self._trailing_count, self._trailed_at = math.inf, -math.inf  # the lowest polled `applied_count`; its last rise
        self._changed_at, self._state = context.host.now, ""
        self._hosts = {member.slot: member.host for member in (*record.get_members(), previous)}

    def handle_poll(self, control: Control, records: Iterable[CommitRecord]) -> None:
        if not self._has_polled:  # After a start or a resume, counting starts with the first step.
            first_term = max(self._record.epoch, control.resumed_terms.get(self._context.stage, 0)) + 1
            self._is_counting = self._record.term > first_term and self.account.counted_seconds > 0
        self._has_polled, self._is_stopped = True, control.is_stopped or bool(control.failure)
        own_seconds = self.account.clock_seconds + self._context.host.now - self._ticked_at
        accounts = [record.time_account for record in records]
        for account in accounts:
            self._skipped_seconds = max(self._skipped_seconds, account.clock_seconds - own_seconds)
        count = min((account.applied_count for account in accounts), default=math.inf)
        self._trailed_at = self._context.host.now if count > self._trailing_count else self._trailed_at
        self._trailing_count = count

    def handle_tick(self, applied_count: int | None, followers: list[Follower]) -> None:
        """`applied_count` is None while the leader loads."""
        if not self._has_polled:
            return
        account, plan, now = self.account, self._context.plan, self._context.host.now
        seconds, self._ticked_at, self._skipped_seconds = now - self._ticked_at + self._skipped_seconds, now, 0.0
        batch_count = 0 if applied_count is None else applied_count - account.applied_count
        is_finished = account.applied_count >= plan.batch_count and batch_count >= 0
        account.leader, account.clock_seconds = self._context.member, account.clock_seconds + seconds
        account.applied_count += batch_count
        self._idle_seconds = 0.0 if batch_count else self._idle_seconds + seconds
        self._seconds_since_step = 0.0 if batch_count > 0 else self._seconds_since_step + seconds
        self._hosts |= {item.report.member.slot: item.report.member.host for item in followers}
        if not self._is_counting or self._is_stopped or is_finished:
            # The first change of the count may be the loading of a checkpoint.
            self._is_counting |= batch_count > 0 and not self._is_first_interval
            self._is_first_interval &= applied_count is None
            self._fault, self._ends_at = None, now + _INTERVAL_SECONDS_MIN
            return
        account.counted_seconds += seconds
        account.counted_batches += batch_count
        timeout = plan.failure_timeout_seconds
        is_chain_running = self._trailing_count < account.applied_count and now - self._trailed_at < timeout
        is_idle = not batch_count and seconds <= timeout < self._seconds_since_step
        if self._fault and self._fault[0] == "failure" and is_chain_running and is_idle:
            return  # The stage replays the batches by which it leads, and later stages apply them.
        if self._is_first_interval and self._fault:  # It is charged to the previous leader.
            self._fault = ("failure", self._fault[1]) if seconds > timeout else self._fault
        elif seconds > timeout:
            self._fault = "failure", self._context.member.host
        elif self._idle_seconds > timeout and _waits_for_other_stage(followers):
            if self._fault:
                return
            self._waited_seconds += seconds
        else:
            if (fault := self._find_fault(followers)) and fault[0] == "lag":
                self._ended_lag = fault, account.applied_count + (plan.window_steps + 1) * plan.batches_per_step
            fault = fault or (self._ended_lag[0] if account.applied_count < self._ended_lag[1] else None)
            self._fault = fault or self._fault
        self._record_utilization(seconds, batch_count, followers)
        self._seconds, self._batch_count = self._seconds + seconds, self._batch_count + batch_count
        if self._fault:
            self._add_charge(Charge(self._fault, self._seconds - self._waited_seconds, self._batch_count))
            self._seconds, self._waited_seconds, self._batch_count = 0.0, 0.0, 0
        if batch_count > 0 and now >= self._ends_at:
            if self._batch_count > 0 and self._seconds > 0:
                key = round(_BINS_PER_OCTAVE * math.log2(self._batch_count / self._seconds))
                seconds, batch_count = account.rates.get(key, (0.0, 0))
                account.rates[key] = seconds + self._seconds, batch_count + self._batch_count
            self._seconds, self._waited_seconds, self._batch_count, self._fault = 0.0, 0.0, 0, None
            self._ends_at, self._is_first_interval = now + _INTERVAL_SECONDS_MIN, False

    def _record_utilization(self, seconds: float, batch_count: int, followers: list[Follower]) -> None:
        """A report's utilization is up to two heartbeats old, so the time after each change of state is left out."""
        account, plan, now = self.account, self._context.plan, self._context.host.now
        fault, reports = self._find_fault(followers), [item.report for item in followers]
        is_shared = any(report.time_share < 1 or report.member.is_standby for report in reports)
        if self._state != (state := fault[0] if fault else "shared" if is_shared else "usual"):
            self._changed_at, self._state = now, state
        if not reports or state == "failure" or now - self._changed_at <= 2 * plan.heartbeat_seconds:
            return
        utilization = max(report.load.utilization for report in reports)
        if state == "lag":
            idle_seconds, count = account.lag_idle_time
            account.lag_idle_time = idle_seconds + seconds * (1 - utilization), count + batch_count
            return
        if state == "shared":  # The utilization includes other stages' passes.
            busy_count = min(self._context.replica_count, plan.batches_per_step)
            utilization = sum(report.pass_share for report in reports) / busy_count
        account.usual_work = account.usual_work[0] + seconds * utilization, account.usual_work[1] + batch_count

    def _find_fault(self, followers: list[Follower]) -> Fault | None:
        slots = {item.report.member.slot for item in followers if item.is_present}
        if len(slots - {STANDBY_SLOT}) >= self._context.replica_count:  # The pool has shrunk, or a worker has moved.
            self._hosts = {slot: host for slot, host in self._hosts.items() if slot in slots}
        for slot, host in self._hosts.items():
            if slot not in slots and slot != STANDBY_SLOT:
                return "failure", host
        contention_min = _CONTENTION_RATIO * self._context.host.detector.usual_contention
        slow = [item.report for item in followers if item.is_slow or item.report.load.contention >= contention_min]
        return ("lag", max(slow, key=lambda item: (item.slowdown, item.load.contention)).member.host) if slow else None

    def _add_charge(self, charge: Charge) -> None:
        """A new fault at the limit merges the host with the shortest time into the entry without a host."""
        charges, added = {item.fault: item for item in self.account.charges}, [charge]
        if charge.fault not in charges and len(charges) >= _CHARGE_COUNT_MAX:
            least = charges.pop(min((fault for fault in charges if fault[1]), key=lambda fault: charges[fault].seconds))
            added.append(least._replace(fault=(least.fault[0], "")))
        for fault, seconds, batch_count in added:
            previous = charges.get(fault, Charge(fault, 0.0, 0))
            charges[fault] = Charge(fault, previous.seconds + seconds, previous.batch_count + batch_count)
        self.account.charges = list(charges.values())


def _waits_for_other_stage(followers: list[Follower]) -> bool:
    reports = [item.report for item in followers if item.is_present]
    is_limited = any(item.pause not in (None, "leader") or item.downstream_silence_seconds for item in reports)
    return is_limited or not any(item.inbox_batches or item.running_seconds for item in reports)
