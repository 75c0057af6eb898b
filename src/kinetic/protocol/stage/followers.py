"""The leader's list of live replicas, itself included."""

import itertools
import math
from dataclasses import dataclass

from pyroaring import BitMap

from kinetic.protocol.context import Context
from kinetic.protocol.host import Link
from kinetic.protocol.records import ReplicaReport

# A worker counts as slow if its process gets this many times less of a core than its peers do. The cost of leading is
# part of the process's own time, so it is no reason for a handover.
SLOWDOWN_RATIO = 2.5
_SLOW_REPORT_COUNT = 5  # each with further passes, since a few passes that wait for data are no reason for a handover


@dataclass(slots=True, eq=False)
class Follower:
    link: Link
    report: ReplicaReport
    held: BitMap  # at the first stage, the incomplete batches that it has
    reported_at: float
    rank: int = 0  # its slot, or for a guest the first number from the replica count on that was free
    is_silent: bool = False  # its reports are late, although its link is still open
    routed_at: float = -math.inf  # when the routing table last gave it batches

    @property
    def is_present(self) -> bool:
        return not self.is_silent and self.report.pause != "stranded"


class Followers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.leader = context.member
        self.members: list[Follower] = []  # by rank
        self._slow_counts: set[int] = set()  # this replica's forward counts, in its reports since it became slow
        self._fast_at = context.host.now

    def get_reports(self) -> tuple[ReplicaReport, ...]:
        return tuple(follower.report for follower in self.members)

    def list_others(self) -> list[Follower]:
        return [follower for follower in self.members if follower.report.member != self._context.member]

    def add_follower(self, follower: Follower) -> None:
        plan, slot, ranks = self._context.plan, follower.report.member.slot, {other.rank for other in self.members}
        free_ranks = (rank for rank in itertools.count(plan.replica_count) if rank not in ranks)
        follower.rank = next(free_ranks) if plan.is_guest(slot) else slot
        self.members.append(follower)
        self.members.sort(key=lambda other: other.rank)

    def list_groups(self) -> list[list[int]]:
        """Return the groups of tree reduction, as indices of about sqrt(R) consecutive ranks. The first one relays.

        Guests have groups of their own, so that their terms do not pass through the stage's slow replicas.
        """
        plan = self._context.plan
        groups: dict[tuple[int, int], list[int]] = {}
        for index, follower in enumerate(self.members if plan.reduction == "tree" else ()):
            if follower.report.member != self.leader:
                round_number, offset = divmod(follower.rank, plan.replica_count)
                groups.setdefault((round_number, offset // math.ceil(math.sqrt(plan.replica_count))), []).append(index)
        return [group for group in groups.values() if len(group) > 1]

    def find_successor(self) -> Follower | None:
        """Return a much faster guest, or the fastest follower once it has been much faster in several reports."""
        own = next((report for report in self.get_reports() if report.member == self.leader), None)
        others = [follower for follower in self.list_others() if follower.is_present]
        guests = [item for item in others if self._context.plan.is_guest(item.rank) and item.report.time_share]
        if own and guests and not self._context.plan.is_guest(self.leader.slot):
            guest = max(guests, key=lambda item: (item.report.time_share, item.report.capacity))
            capacity = guest.report.capacity or own.capacity * own.slowdown
            return guest if capacity > SLOWDOWN_RATIO * own.capacity else None
        others = [
            item for item in others if item not in guests and item.report.time_share == 1 and item.report.capacity
        ]
        now = self._context.host.now
        slowdowns = [follower.report.load.slowdown for follower in others]
        if own and others and own.load.slowdown >= SLOWDOWN_RATIO * min(slowdowns):
            self._slow_counts.add(own.forward_count)
        else:
            self._slow_counts.clear()
            self._fast_at = now
        is_lasting = now - self._fast_at > _SLOW_REPORT_COUNT * self._context.plan.failure_timeout_seconds
        is_due = len(self._slow_counts) >= _SLOW_REPORT_COUNT or is_lasting  # the table gives a slow leader few passes
        return others[slowdowns.index(min(slowdowns))] if is_due else None
