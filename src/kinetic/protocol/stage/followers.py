"""The leader's list of live replicas, itself included."""

import itertools
import math
import statistics
from dataclasses import dataclass

from pyroaring import BitMap

from kinetic.protocol.context import Context, NullLink
from kinetic.protocol.host import Link
from kinetic.protocol.records import ReplicaReport

# A worker counts as slow if its process gets this many times less of a core than its peers do. The cost of leading is
# part of the process's own time, so it is no reason for a handover.
SLOWDOWN_RATIO = 2.5
# The excess of `long_stall_share` over the lower quartile at which a follower becomes noisy, and ceases to be.
_NOISY_EXCESSES = 0.2, 0.1
_NOISY_TIMEOUTS_MIN = 4  # for which a replica stays noisy, since it stalls less without batches
_LENT_SHARE_MAX = 0.5
# Verdicts within one heartbeat have a common cause if there are this many, and more than this share of the replicas'.
_COMMON_COUNT_MIN, _COMMON_SHARE = 4, 1 / 4
_REMAINING_COUNT_MIN, _REMAINING_LOAD_MAX = 5, 0.5  # of the replicas that take the batches of bypassed ones


@dataclass(slots=True, eq=False)
class Follower:
    link: Link
    report: ReplicaReport
    held: BitMap  # at the first stage, the incomplete batches that it has
    reported_at: float
    rank: int = 0  # its slot, or for a standby the first number from the replica count on that was free
    is_retired: bool = False  # it gets no batches; see `standby.pool`
    synced_at: float | None = None  # of an idle standby
    is_relay: bool = False
    is_candidate: bool = False  # the other followers keep connections to it; see `candidates`
    is_silent: bool = False  # its reports are late, although its link is still open
    is_asked: bool = False  # it has not reported since a `ReportRequest`
    is_unresponsive: bool = False  # for longer than `StepMonitor` allows
    slowed_at: float = -math.inf  # when its reports last changed to slow
    is_presumed_slow: bool = False  # so many replicas have just become slow that its own verdict is likely to follow
    is_lent: bool = False  # it is a replica of a large stage, and its process mostly runs a standby of another
    is_noisy: bool = False  # its host stalls it far more often than the others', though it may not be slow
    noisy_until: float = -math.inf
    is_bypassed: bool = False  # it is slow or noisy, and the stage's other replicas have time for its batches
    routed_at: float = -math.inf  # when the routing table last gave it batches

    @property
    def has_joined(self) -> bool:
        """Until then it is known only from the previous leader."""
        return not isinstance(self.link, NullLink)

    @property
    def relay_priority(self) -> tuple[float, ...]:
        is_fit = self.is_present, not self.is_slow, not self.is_retired, not self.is_lent, not self.is_noisy
        return *is_fit, self.is_relay, -self.report.long_stall_share

    @property
    def is_present(self) -> bool:
        return not self.is_silent and self.report.pause != "stranded"

    @property
    def is_slow(self) -> bool:
        return self.report.is_slow or self.is_silent or self.is_unresponsive or self.is_presumed_slow


def compute_usual_stall_share(followers: list[Follower]) -> float:
    """Return the upper quartile."""
    return sorted([item.report.stall_share for item in followers] or [0.0])[3 * (len(followers) - 1) // 4]


class Followers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.leader = context.member
        self.members: list[Follower] = []  # in the order of the routing table

    def get_reports(self) -> tuple[ReplicaReport, ...]:
        return tuple(follower.report for follower in self.members)

    def list_others(self) -> list[Follower]:
        return [follower for follower in self.members if follower.report.member != self._context.member]

    def count_heard_replicas(self) -> int:
        """Return the number of the stage's own replicas whose reports are on time."""
        heard_since = self._context.host.now - 2 * self._context.plan.heartbeat_seconds
        return sum(not item.report.member.is_standby and item.reported_at > heard_since for item in self.members)

    def compute_usual_capacity(self) -> float:
        """Return the median capacity of the stage's own replicas that are not slow, or 0 without a comparison."""
        reports = [item.report for item in self.members if item.report.capacity and not item.report.member.is_standby]
        capacities = [report.capacity for report in reports if not report.is_slow]
        return statistics.median_high(capacities) if capacities and len(reports) > 1 else 0.0

    def mark_members(self, step_seconds: float) -> None:
        """Derive the flags from the reports. A stage that mostly waits is faster without the replicas that stall."""
        shares = sorted(item.report.long_stall_share for item in self.members)
        now, plan = self._context.host.now, self._context.plan
        for item in self.members:
            if item.report.long_stall_share - shares[len(shares) // 4] > _NOISY_EXCESSES[item.is_noisy]:
                item.noisy_until = now + _NOISY_TIMEOUTS_MIN * plan.failure_timeout_seconds
            item.is_noisy = now < item.noisy_until
        own = [item for item in self.members if not item.report.member.is_standby]
        # The verdicts arrive one by one, and in a large stage each would change the table and many links.
        slowed_count = sum(item.report.is_slow and now - item.slowed_at < plan.heartbeat_seconds for item in own)
        has_common_cause = slowed_count >= _COMMON_COUNT_MIN and slowed_count > _COMMON_SHARE * len(own)
        for item in own:
            item.is_presumed_slow = self._context.is_large and has_common_cause
            item.is_lent = self._context.is_large and item.report.time_share <= _LENT_SHARE_MAX
        fast = [item for item in own if not item.is_slow]
        for remaining in ([item for item in fast if not item.is_noisy], fast, own):
            capacity = sum(item.report.capacity * item.report.time_share for item in remaining)
            has_time = _REMAINING_LOAD_MAX * capacity >= plan.batches_per_step / (step_seconds or 1)
            if has_time and len(remaining) >= max(_REMAINING_COUNT_MIN, len(own) // 2 + 1):
                break
        for item in own:
            item.is_bypassed = item not in remaining

    def add_follower(self, follower: Follower) -> None:
        count, ranks = self._context.reduction_replica_count, {other.rank for other in self.members}
        free_ranks = (rank for rank in itertools.count(count) if rank not in ranks)
        follower.rank = next(free_ranks) if follower.report.member.is_standby else follower.report.member.slot
        self.members.append(follower)
        # A standby takes over the interval of the replica before it, so that most senders keep their receivers.
        self.members.sort(key=lambda other: (other.rank % count, other.rank))

    def list_reducers(self) -> tuple[list[int], list[int]]:
        """Return the indices of the followers other than the leader, and of those that no step would wait for."""
        others = {index: item for index, item in enumerate(self.members) if item.report.member != self.leader}
        fast = [index for index, item in others.items() if item.is_present and not (item.is_slow or item.is_retired)]
        return list(others), fast

    def list_groups(self) -> list[list[int]]:
        """Return the groups of tree reduction, as indices of about sqrt(R) consecutive ranks. The first one relays.

        Standbys have groups of their own, so that their sums do not pass through the stage's slow replicas.
        """
        count = self._context.reduction_replica_count
        groups: dict[tuple[int, int], list[int]] = {}
        for index, follower in enumerate(self.members if self._context.has_relays else ()):
            if follower.report.member != self.leader:
                round_number, offset = divmod(follower.rank, count)
                groups.setdefault((round_number, offset // math.ceil(math.sqrt(count))), []).append(index)
        return [self._order_group(group) for group in groups.values() if len(group) > 1]

    def _order_group(self, group: list[int]) -> list[int]:
        """Put the relay first. A change delays the group's sums, so only a slow or absent relay is replaced."""
        relay = max(group, key=lambda index: self.members[index].relay_priority)
        for index in group:
            self.members[index].is_relay = index == relay
        return sorted(group, key=lambda index: index != relay)
