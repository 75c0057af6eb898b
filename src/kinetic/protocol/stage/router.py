"""Derives a stage's routing table, and whether the stage lags, from its replicas' reports."""

import math
import statistics
from itertools import accumulate

from pyroaring import BitMap

from kinetic.protocol.context import Context
from kinetic.protocol.ledger import Ledger, encode_ids
from kinetic.protocol.records import LAG_SLOWDOWN, CommitRecord, ReplicaReport
from kinetic.protocol.routing import Routing
from kinetic.protocol.stage.divider import Divider
from kinetic.protocol.stage.election import compute_silence_timeout
from kinetic.protocol.stage.followers import Follower

_STALLED_PASS_BATCHES = 2  # a slow replica's pass is repeated elsewhere once the fastest could have run this many
_TRIAL_STEPS = 8
_RECOVERY_SLOWDOWN = 1.5  # a slow stage lags until it is below this, so that noise does not close the window
_UPSTREAM_SLOWDOWN = 0.9 * LAG_SLOWDOWN  # the times of both stages are rounded, so exactly twice may measure less


class Router:
    def __init__(self, context: Context, record: CommitRecord, *, is_transferred: bool) -> None:
        self._context, self._plan, self._host, self._divider = context, context.plan, context.host, Divider(context)
        cycle_batches = self._plan.cycle_steps * self._plan.batches_per_step
        self.routing = Routing((0, 0), (context.member.address,), (cycle_batches,), self._plan.cycle_steps, ())
        self._term = record.term
        was_replaced = is_transferred and any(report.member.is_standby for report in record.replicas)
        self._replaced_at = self._host.now if was_replaced else -math.inf
        self._trial_seconds = max(self._plan.failure_timeout_seconds / 2, _TRIAL_STEPS * record.step_seconds)
        self.deposed_address: str | None = None  # the previous leader, until its links have timed out
        self.is_lagging = self.lacks_capacity = False  # the latter never counts retired replicas
        self._is_slower_than_upstream = False
        self.is_sequential = False  # see `sequence`
        self.step_seconds = 0.0  # with the next field, see `CommitRecord.step_seconds`
        self.upstream_step_seconds = 0.0

    def update_routing(
        self, followers: list[Follower], optimizer_seconds: float, accepted: Ledger | None, *, is_complete: bool
    ) -> bool:
        """Return whether the table or `is_lagging` has changed. `accepted` is the ledger of updates, once it is loaded.

        While replicas are still joining, the table has the lowest version, so that senders keep the previous term's.
        """
        if not followers:
            return False
        local = [item for item in followers if self.is_sequential and item.report.member == self._context.member]
        overdue = [item for item in self._list_overdue(followers) if item not in local]
        present = [item for item in followers if item not in overdue and item.is_present]
        previous_lag, active = (self.is_lagging, self.lacks_capacity), [item for item in present if not item.is_retired]
        has_replaced = any(item.report.member.is_standby for item in active)
        self._update_lag([item.report for item in active], optimizer_seconds, has_replaced=has_replaced)
        active = local or active or present or followers
        active = [item for item in active if not item.report.is_full] or active
        stalled = [] if accepted is None else self._list_stalled(followers, active)
        counts = self._divider.divide_cycle(followers, [item for item in active if item not in stalled])
        previous, number = self.routing, self.routing.version[1]
        overdue_addresses = _list_addresses(overdue) + ((self.deposed_address,) if self.deposed_address else ())
        ends, stalled_addresses = tuple(accumulate(counts)), _list_addresses(stalled)
        is_known = set(stalled_addresses) <= set(previous.stalled)
        ledger = b"" if not stalled else previous.accepted if is_known else encode_ids(accepted or BitMap())
        table = _list_addresses(followers), ends, previous.cycle_steps, overdue_addresses, stalled_addresses, ledger
        # Senders act on `stalled` once for each table, so a large stage spares them one that only lists fewer.
        kept = (previous.stalled, previous.accepted) if is_known and self._context.is_large else table[-2:]
        if Routing(previous.version, *table[:-2], *kept) != previous or (is_complete and not number):
            self.routing = Routing((self._term, number + 1) if is_complete or number else (0, 0), *table)
        return self.routing is not previous or (self.is_lagging, self.lacks_capacity) != previous_lag

    def _update_lag(self, reports: list[ReplicaReport], optimizer_seconds: float, *, has_replaced: bool) -> None:
        """Standbys end the lag, unless the user's limits ask the earlier stages to run ahead of any slower stage."""
        plan, speed = self._plan, sum(1 / report.slowdown for report in reports)
        self.lacks_capacity = LAG_SLOWDOWN * speed <= max(self._context.replica_count, len(reports))
        capacities = [report.capacity for report in reports if report.capacity]
        busy_count = min(sum(report.time_share for report in reports), plan.batches_per_step)
        if capacities and busy_count:
            self.step_seconds = plan.batches_per_step / (busy_count * statistics.fmean(capacities)) + optimizer_seconds
        if plan.outruns_slower_stages and self.upstream_step_seconds:
            ratio = _RECOVERY_SLOWDOWN if self._is_slower_than_upstream else _UPSTREAM_SLOWDOWN
            self._is_slower_than_upstream = self.step_seconds >= ratio * self.upstream_step_seconds
        self.is_lagging = self.lacks_capacity or self._is_slower_than_upstream
        # Replicas that get their batches back may only be on trial, and take a few steps to be found slow again.
        self._replaced_at = self._host.now if has_replaced else self._replaced_at
        self.is_lagging |= plan.outruns_slower_stages and self._host.now - self._replaced_at < self._trial_seconds

    def _list_stalled(self, followers: list[Follower], active: list[Follower]) -> list[Follower]:
        """Return the replicas for which a step may be waiting, and which cannot return their batches or relay sums."""
        plan, now = self._plan, self._host.now
        batch_seconds = 1 / (max(item.report.capacity for item in active) or math.inf)
        pass_seconds_max = max(_STALLED_PASS_BATCHES * batch_seconds, plan.tick_seconds)
        stalled = [
            item
            for item in followers
            if item.is_silent
            or item.is_unresponsive
            or (item.is_slow and item.report.running_seconds > pass_seconds_max)
            if item.is_relay or now - item.routed_at < plan.failure_timeout_seconds
        ]
        return stalled if any(item.is_present and item not in stalled for item in active) else []

    def _list_overdue(self, followers: list[Follower]) -> list[Follower]:
        """A pass that ends raises the timeout, so a long one is repeated at most once on each other replica."""
        now, longest_seconds = self._host.now, max(item.report.longest_pass_seconds for item in followers)
        silence_timeout = compute_silence_timeout(self._plan, longest_seconds)
        for follower in followers:  # a pass that holds the interpreter lock delays reports
            follower.is_silent = now - follower.reported_at > silence_timeout
        timeout = max(self._plan.failure_timeout_seconds, silence_timeout)
        overdue = [item for item in followers if item.is_silent or item.report.running_seconds > timeout]
        return overdue if any(item.is_present and item not in overdue for item in followers) else []


def _list_addresses(followers: list[Follower]) -> tuple[str, ...]:
    return tuple(follower.report.member.address for follower in followers)
