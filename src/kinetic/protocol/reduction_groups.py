"""The leader's assignment of followers to the replicas that sum their terms and relay their weights.

A group's members cut their terms into one slice for each of the group's *owners*, and get one slice of the weights
from each. Under `tree` there are about sqrt(R) groups with one owner each. Under `sharded` there is one group, and
every member is an owner. A follower that is slow, silent or has failed a round is in no group: like the leader's own
replica, it exchanges whole terms and weights with the leader.
"""

import math
import statistics
from dataclasses import dataclass

from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.followers import Followers
from kinetic.protocol.messages import Weights, WeightsSlice

# A follower is excluded if, for a failure timeout, its passes take this many times as long as the median follower's.
_SLOW_RATIO = 5.0
_SILENT_HEARTBEAT_COUNT = 3
# An exclusion lasts this many failure timeouts. The count doubles for a follower that fails again soon afterwards.
_EXCLUSION_TIMEOUTS_MIN, _EXCLUSION_TIMEOUTS_MAX = 2, 64


@dataclass(frozen=True, slots=True)
class _Group:
    owners: list[str]
    members: list[str]  # the owners included


@dataclass(frozen=True, slots=True)
class _Exclusion:
    ends_at: float
    timeout_count: int


class ReductionGroups:
    def __init__(self, context: Context, followers: Followers) -> None:
        self._context = context
        self._plan = context.plan
        self._followers = followers
        self._groups: list[_Group] = []
        self._owners: dict[str, list[str]] = {}  # by member
        self._exclusions: dict[str, _Exclusion] = {}  # by address, recently ended ones included
        self._slow_since: dict[str, float] = {}  # by address

    def get_owners(self, address: str) -> list[str]:
        """Return the owners of the follower's group, or an empty list if it is in none."""
        return self._owners.get(address, [])

    def exclude_follower(self, address: str, reason: str) -> None:
        now, previous = self._context.now, self._exclusions.get(address)
        if previous and now < previous.ends_at:
            return
        count = min(2 * previous.timeout_count, _EXCLUSION_TIMEOUTS_MAX) if previous else _EXCLUSION_TIMEOUTS_MIN
        seconds = count * self._plan.failure_timeout_seconds
        self._exclusions[address] = _Exclusion(now + seconds, count)
        self._context.log_event(f"replica {address} {reason}, and reduces through the leader for {seconds:g} s")

    def update_groups(self) -> bool:
        """Return whether the assignment has changed."""
        members = self._select_members()
        if len(members) < 2 or self._plan.batches_per_step < 2:  # a round would have nothing to sum
            groups = []
        elif self._plan.reduction == "sharded":
            groups = [_Group(members, members)]
        else:
            count = math.isqrt(len(members))
            groups = [_Group([members[index]], members[index::count]) for index in range(count)]
        if groups == self._groups:
            return False
        self._groups, self._owners = groups, {member: group.owners for group in groups for member in group.members}
        return True

    def publish_weights(self, weights: Weights) -> None:
        size = len(weights.data)
        for group in self._groups:
            count = len(group.owners)
            for index, owner in enumerate(group.owners):
                part = replace(weights, data=weights.data[size * index // count : size * (index + 1) // count])
                self._context.send_message(owner, WeightsSlice(part, index, count, group.members))
        for address in self._followers.by_address:
            if address not in self._owners:
                self._context.send_message(address, weights)

    def _select_members(self) -> list[str]:
        now, plan = self._context.now, self._plan
        memory_seconds = _EXCLUSION_TIMEOUTS_MAX * plan.failure_timeout_seconds
        self._exclusions = {
            key: value for key, value in self._exclusions.items() if now < value.ends_at + memory_seconds
        }
        reports = {
            address: follower.report
            for address, follower in self._followers.by_address.items()
            if address != self._context.member.address
            and follower.report.pause != "leader"
            and now - follower.heard_at < _SILENT_HEARTBEAT_COUNT * plan.heartbeat_seconds
        }
        seconds = {address: report.load.work_seconds for address, report in reports.items() if report.load.work_seconds}
        slow_seconds = _SLOW_RATIO * statistics.median_low(seconds.values() or [0.0])
        self._slow_since = {key: self._slow_since.get(key, now) for key in seconds if seconds[key] > slow_seconds}
        for address, slow_since in self._slow_since.items():
            if now - slow_since > plan.failure_timeout_seconds:
                self.exclude_follower(address, "is slow")
        excluded = {address for address, exclusion in self._exclusions.items() if now < exclusion.ends_at}
        return sorted(reports.keys() - excluded, key=lambda address: (reports[address].member.slot, address))
