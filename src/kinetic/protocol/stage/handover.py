"""Decides when a leader passes its stage on, and to which follower."""

import math

from kinetic.protocol.context import Context
from kinetic.protocol.messages import Handover
from kinetic.protocol.stage.followers import SLOWDOWN_RATIO, Follower, Followers

_SLOW_REPORT_COUNT = 5  # each with further passes, since a few passes that wait for data are no reason for a handover


class HandoverCoordinator:
    def __init__(self, context: Context, followers: Followers) -> None:
        self._context, self._followers = context, followers
        self.is_leaving = False  # the leader makes no further step
        self.successor: Follower | None = None
        self._offered_at = math.inf  # from then on the handover is final, since a follower may have taken over
        self._stepped_at = context.host.now
        self._step = self._long_step_count = 0
        self._slow_counts: set[int] = set()  # of this leader's forward passes and long steps, since it became slow

    @property
    def is_overdue(self) -> bool:
        return self._context.host.now - self._offered_at > self._context.plan.failure_timeout_seconds

    def update_successor(self, step: int) -> None:
        """Set `successor` if this leader is slow. Call it at every tick."""
        if not self.successor and (successor := self._find_faster_leader(step)):
            self.successor = successor
            self._context.host.log_event(f"this leader is slow and hands over to {successor.report.member.address}")

    def offer_term(self) -> None:
        """Ask a follower to take over. Every step must be saved."""
        self.successor = self.successor or self._select_successor()
        if self.successor:
            self.successor.link.send(Handover())
        self._offered_at = min(self._offered_at, self._context.host.now)

    def remove_follower(self, follower: Follower) -> bool:
        """Return whether `follower` has left to take over."""
        if follower is self.successor and self._offered_at == math.inf:
            self.successor, self.is_leaving = None, False
        return follower is self.successor

    def _select_successor(self) -> Follower | None:
        """Return the best leader among the others: one of the stage's own, that is not retired, and the fastest."""
        return max(
            (item for item in self._followers.list_others() if item.report.member.can_lead),
            key=lambda item: (
                item.is_present and not item.report.load.is_leaving,
                not (item.is_retired or item.is_slow),
                not item.report.member.is_standby,
                item.report.time_share,
                item.report.capacity,
            ),
            default=None,
        )

    def _find_faster_leader(self, step: int) -> Follower | None:
        """Return the follower to which a slow leader should hand over. Call it at every tick."""
        own = next((report for report in self._followers.get_reports() if report.member == self._context.member), None)
        plan, now, best = self._context.plan, self._context.host.now, self._select_successor()
        if not (own and best and best.is_present) or best.is_retired:
            return None
        if step != self._step:
            self._long_step_count += now - self._stepped_at > plan.heartbeat_seconds
            self._step, self._stepped_at = step, now
        if any(item.is_retired and item.report is own for item in self._followers.members):
            return None if best.is_slow or best.report.load.is_leaving else best
        # Where the job's workers share cores, the busiest process waits longest for one, and so would its successor.
        slowdown_min = max(SLOWDOWN_RATIO * best.report.load.slowdown, plan.workers_per_core)
        if own.load.slowdown >= slowdown_min and own.capacity <= best.report.capacity:
            self._slow_counts.add(own.forward_count + self._long_step_count)
        else:
            self._slow_counts.clear()
        return best if len(self._slow_counts) >= _SLOW_REPORT_COUNT and best.report.forward_count else None
