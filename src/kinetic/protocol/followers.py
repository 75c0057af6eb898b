"""The leader's list of live replicas, itself included."""

import statistics
from dataclasses import dataclass

from kinetic.protocol.context import Context, StallTimer
from kinetic.protocol.messages import Handover, Report
from kinetic.protocol.records import ProcessLoad, ReplicaReport

# A leader hands over when its passes take this many times as long as those of the median follower, multiplied by the
# ratio of their send rates: network processing preempts the passes of any leader, so a successor would be as slow.
_SLOW_LEADER_RATIO = 3.0
# It does so sooner, and at any send rate, if it is also stopped or throttled this many times as much.
_THROTTLED_RATIO = 2.0


@dataclass(frozen=True, slots=True)
class _TrafficBaseline:
    bytes_sent: int
    sampled_at: float

    def compute_send_rate(self, load: ProcessLoad, now: float) -> float:
        """Return the bytes a second since the baseline. The minimum of 1 keeps a ratio of two rates defined."""
        return max(1.0, (load.bytes_sent - self.bytes_sent) / (now - self.sampled_at)) if now > self.sampled_at else 1.0


@dataclass(slots=True)
class Follower:
    session: int
    report: ReplicaReport
    heard_at: float
    baseline: _TrafficBaseline  # at its first report in this term
    contribution_number: int = 0
    reported_sequence: int = -1
    weights_resent_at: float = float("-inf")


class Followers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.by_address: dict[str, Follower] = {}
        self._slow_since: float | None = None
        self._started_at, self._follower_seconds = context.now, context.load.work_seconds
        self._role_factor = 1.0  # the time of a pass as leader over that as follower
        self._baseline = _TrafficBaseline(context.load.bytes_sent, context.now)
        self._successor: str | None = None  # set during a handover
        self._handover_at = 0.0
        self._stall_timer = StallTimer(context)

    def get_reports(self) -> tuple[ReplicaReport, ...]:
        reports = (follower.report for follower in self.by_address.values())
        return tuple(sorted(reports, key=lambda report: report.member.slot))

    def handle_report(self, sender: str, message: Report) -> Follower:
        follower = self.by_address.get(sender)
        if not follower or follower.session != message.session:
            baseline = _TrafficBaseline(message.replica.load.bytes_sent, self._context.now)
            follower = self.by_address[sender] = Follower(message.session, message.replica, self._context.now, baseline)
        follower.report, follower.heard_at = message.replica, self._context.now
        follower.contribution_number = max(follower.contribution_number, message.contribution_number)
        return follower

    def is_leader_alone(self) -> bool:
        """Return whether the stage has other slots, and no other replica both reports and hears this leader."""
        return self._context.plan.replica_count > 1 and all(
            address == self._context.member.address or follower.report.pause == "leader"
            for address, follower in self.by_address.items()
        )

    def remove_silent(self) -> None:
        now, plan = self._context.now, self._context.plan
        stall_seconds = self._stall_timer.measure_stall()
        for address, follower in list(self.by_address.items()):
            follower.heard_at = min(now, follower.heard_at + stall_seconds)
            if now - follower.heard_at > 2 * plan.failure_timeout_seconds:
                self._context.log_event(f"replica {address} is silent and leaves the stage", "warning")
                del self.by_address[address]

    def describe_handover(self) -> str | None:
        """Return the reason for which the stage pauses during a handover, so that no step has to be redone."""
        return f"the leader is slow and hands over to {self._successor}" if self._successor else None

    def advance_handover(self, term: int, *, is_saved: bool) -> None:
        """Start a handover, offer the term once all steps are saved, or give up after a failure timeout."""
        now = self._context.now
        if not self._successor:
            self._successor, self._handover_at = self._find_successor(), now
        elif now - self._handover_at > self._context.plan.failure_timeout_seconds:
            # Steps that this leader could not save in time are better redone than waited for.
            self._context.send_message(self._successor, Handover(term))
            self._successor = None
        elif is_saved:
            self._context.send_message(self._successor, Handover(term))

    def _find_successor(self) -> str | None:
        """Return the fastest follower's address once this leader has been much slower for long enough."""
        context, plan, load = self._context, self._context.plan, self._context.load
        loads = {
            address: follower.report.load
            for address, follower in self.by_address.items()
            if address != context.member.address and follower.report.load.work_seconds
        }
        # Leading slows the passes of any replica, so what it adds at the start of a term is no reason to hand over.
        if self._follower_seconds and context.now - self._started_at < 4 * plan.failure_timeout_seconds:
            self._role_factor = max(self._role_factor, load.work_seconds / self._follower_seconds)
        if not loads:
            self._slow_since = None
            return None
        is_throttled = load.slowdown >= _THROTTLED_RATIO * statistics.median(other.slowdown for other in loads.values())
        expected_ratio = 1.0 if is_throttled else max(self._role_factor, self._compute_traffic_ratio(loads))
        work_seconds = load.work_seconds / expected_ratio
        timeout = 3 * plan.heartbeat_seconds if is_throttled else 2 * plan.failure_timeout_seconds
        if work_seconds < _SLOW_LEADER_RATIO * statistics.median(other.work_seconds for other in loads.values()):
            self._slow_since = None
        elif self._slow_since is None:
            self._slow_since = context.now
        elif context.now - self._slow_since > timeout:
            self._slow_since = None
            return min(loads, key=lambda address: loads[address].work_seconds)
        return None

    def _compute_traffic_ratio(self, loads: dict[str, ProcessLoad]) -> float:
        """Return this leader's send rate in this term over the median of the followers in `loads`."""
        now = self._context.now
        rates = (self.by_address[address].baseline.compute_send_rate(load, now) for address, load in loads.items())
        return self._baseline.compute_send_rate(self._context.load, now) / statistics.median(rates)
