"""The leader's list of live replicas, itself included."""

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
    is_silent: bool = False  # its reports are late, although its link is still open
    routed_at: float = -math.inf  # when the routing table last gave it batches

    @property
    def is_present(self) -> bool:
        return not self.is_silent and self.report.pause != "stranded"


class Followers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.members: list[Follower] = []  # by slot
        self._slow_counts: set[int] = set()  # this replica's forward counts, in its reports since it became slow

    def get_reports(self) -> tuple[ReplicaReport, ...]:
        return tuple(follower.report for follower in self.members)

    def list_others(self) -> list[Follower]:
        return [follower for follower in self.members if follower.report.member != self._context.member]

    def add_follower(self, follower: Follower) -> None:
        self.members.append(follower)
        self.members.sort(key=lambda other: other.report.member.slot)

    def list_groups(self) -> list[list[int]]:
        """Return the groups of tree reduction, as indices of about sqrt(R) consecutive slots. The first one relays."""
        plan = self._context.plan
        groups: dict[int, list[int]] = {}
        for index, report in enumerate(self.get_reports() if plan.reduction == "tree" else ()):
            if report.member != self._context.member:
                rank = report.member.slot if report.member.slot < plan.replica_count else index
                groups.setdefault(rank // math.ceil(math.sqrt(plan.replica_count)), []).append(index)
        return [group for group in groups.values() if len(group) > 1]

    def find_successor(self) -> Follower | None:
        """Return the fastest follower once this leader has been much slower than it in several reports."""
        others = [follower for follower in self.list_others() if follower.report.load.work_seconds]
        slowdowns = [follower.report.load.slowdown for follower in others]
        own = next((report for report in self.get_reports() if report.member == self._context.member), None)
        if own and others and own.load.slowdown >= SLOWDOWN_RATIO * min(slowdowns):
            self._slow_counts.add(own.forward_count)
        else:
            self._slow_counts.clear()
        return others[slowdowns.index(min(slowdowns))] if len(self._slow_counts) >= _SLOW_REPORT_COUNT else None
