"""A leader's idle standbys, and its choice of those that replace the stage's slow, leaving and missing replicas.

An *active* standby is one of `Followers.members`. An *idle* one only exchanges reports and syncs with the leader.
A *retired* member gets no batches: it is a replica that standbys replace, or a standby that is finishing its batches.
"""

import math
import statistics

from kinetic.protocol.context import Context, NullLink
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.messages import FollowerState, Sync
from kinetic.protocol.records import Member
from kinetic.protocol.stage.election import MISSED_HEARTBEAT_COUNT
from kinetic.protocol.stage.followers import Follower, Followers

OFFERED_SHARE_MIN = 0.2  # of its process's time, below which a standby would be as slow as the replica that it replaces
_TOLERATED_DEFICIT_SHARE = 1 / 8  # of a stage's replicas; their work costs the others no more than it would a host
_ACTIVE_PREFERENCE = 1.15  # an idle standby replaces an active one only if it offers this many times as much time
_LEADER_PREFERENCE = 2  # a further factor for the leader, whose replacement costs a handover, and for a spare
# A stage that always takes this many times as long as its neighbours gets standbys, until it is below the second.
_BOTTLENECK_RATIOS = 2.5, 1.8
_BOTTLENECK_PASS_SHARE = 0.4  # of the time; a stage whose passes take less waits for something else
_BOTTLENECK_STEPS = 4  # that a bottleneck must last, and at least a failure timeout, since a few passes may be noise
_TRIAL_TIMEOUTS = 32  # after this long without a pass, its replicas get the batches again, so that they are measured
_RETIRED_PER_STANDBY = 2  # further slow replicas keep their batches
_SPREAD_FACTOR = 2  # this many times the missing time is taken, so that each host loses less
_ALTERNATING_COUNT = 3  # the hosts that take turns with the steps of a sole replica, if each step is one batch


class StandbyPool:
    def __init__(self, context: Context, followers: Followers) -> None:
        self._context, self._followers = context, followers
        self.idle: list[Follower] = []
        self._reference_seconds, self._bottleneck_since = math.inf, math.inf
        self._excess = 0.0  # the replicas that a bottleneck lacks
        self._forward_count, self._measured_at = 0, context.host.now  # of the stage's own replicas

    def add_follower(self, follower: Follower) -> None:
        report = follower.report
        follower.is_retired = report.member.is_standby
        if self._can_become_idle(follower):
            self.idle.append(follower)
        else:
            self._followers.add_follower(follower)

    def list_followers(self) -> list[Follower]:
        return self._followers.members + self.idle

    def dump_state(self) -> list[FollowerState]:
        now = self._context.host.now
        return [
            FollowerState(
                item.report,
                encode_ids(item.held),
                item.is_retired,
                item.is_silent,
                item.is_candidate,
                now - item.slowed_at,
            )
            for item in self.list_followers()
        ]

    def load_state(self, states: list[FollowerState]) -> None:
        """Continue with the previous leader's followers, so that no decision waits until they have joined."""
        for state in states:
            follower = Follower(NullLink(), state.report, decode_ids(state.held), self._context.host.now)
            follower.is_retired, follower.is_silent = state.is_retired, state.is_silent
            follower.is_candidate, follower.slowed_at = state.is_candidate, self._context.host.now - state.slow_seconds
            # A slow one needs many round trips to join, so the others take the batches for which a step would wait.
            follower.is_asked = follower.is_unresponsive = state.report.is_slow and not self._is_local(follower)
            follower.routed_at = self._context.host.now if follower.is_asked else follower.routed_at
            (self.idle.append if self._can_become_idle(follower) else self._followers.add_follower)(follower)

    def list_idle_members(self) -> tuple[Member, ...]:
        """Return those that would be activated first at the start."""
        return tuple(item.report.member for item in sorted(self.idle, key=lambda item: -item.report.time_share))

    def send_due_syncs(self, sync: Sync) -> None:
        now, period_seconds = self._context.host.now, self._context.plan.heartbeat_seconds
        for follower in self.idle:
            if follower.synced_at is None or now - follower.synced_at >= period_seconds:
                follower.synced_at = now
                follower.link.send(sync)

    def compare_stages(self, step_seconds: list[float]) -> None:
        """Find out whether this stage is a bottleneck without lag. `step_seconds` are other stages', 0 if unknown."""
        plan, now, replica_count = self._context.plan, self._context.host.now, self._context.replica_count
        if not self._excess:  # Afterwards their times include the work of this stage's standbys.
            self._reference_seconds = max((seconds or math.inf for seconds in step_seconds), default=math.inf)
        own = [item.report for item in self._followers.members if not item.report.member.is_standby]
        capacities = [report.capacity * report.slowdown for report in own if report.capacity]
        capacity = min(replica_count, plan.batches_per_step) * statistics.median(capacities or [math.inf])
        own_seconds = plan.batches_per_step / capacity
        ratio = own_seconds / self._reference_seconds
        is_bottleneck = ratio > _BOTTLENECK_RATIOS[self._excess > 0]
        if (forward_count := sum(report.forward_count for report in own)) != self._forward_count:
            self._forward_count, self._measured_at = forward_count, now
        is_bottleneck &= now - self._measured_at < _TRIAL_TIMEOUTS * plan.failure_timeout_seconds + own_seconds
        is_bottleneck &= self._excess > 0 or any(report.pass_share > _BOTTLENECK_PASS_SHARE for report in own)
        self._bottleneck_since = min(self._bottleneck_since, now) if is_bottleneck else math.inf
        seconds = max(plan.failure_timeout_seconds, _BOTTLENECK_STEPS * own_seconds)
        is_lasting = now - self._bottleneck_since > seconds or (is_bottleneck and self._excess > 0)
        self._excess = (self._excess or replica_count * (ratio - 1)) if is_lasting else 0.0

    def update_members(self, *, is_complete: bool) -> bool:
        """Return whether anything has changed. Until `is_complete`, an absent replica may still be joining."""
        members = self._followers.members
        if not (self.idle or any(item.report.member.is_standby or item.is_retired for item in members)):
            return False
        previous = [(item, item.is_retired) for item in members]
        own = [item for item in members if not item.report.member.is_standby]
        impaired = [item for item in own if not self._is_healthy(item)]
        counts_absent = is_complete or self._context.member.is_standby
        absent_count = max(0, self._context.replica_count - len(own)) if counts_absent else 0
        selected = self._select_standbys(impaired, absent_count)
        impaired.sort(key=lambda item: item.report.member != self._context.member)
        retired = impaired[: _RETIRED_PER_STANDBY * len(selected)]
        if self._context.is_large:  # With the previous activation's ranks, the pools still have the connections.
            selected.sort(key=lambda item: item.report.member.address)
        for follower in selected:
            if follower in self.idle:
                self.idle.remove(follower)
                self._followers.add_follower(follower)
        for follower in members.copy():
            follower.is_retired = follower not in selected if follower.report.member.is_standby else follower in retired
            if self._can_become_idle(follower):
                members.remove(follower)
                self.idle.append(follower)
                follower.synced_at = None
        return previous != [(item, item.is_retired) for item in members]

    def _is_local(self, follower: Follower) -> bool:
        return follower.report.member == self._context.member

    def _is_healthy(self, follower: Follower) -> bool:
        load = self._context.host.load if self._is_local(follower) else follower.report.load
        return follower.is_present and not (follower.is_slow or load.is_leaving)

    def _can_become_idle(self, follower: Follower) -> bool:
        report = follower.report
        has_work = follower.held or report.buffer_bytes or report.inbox_batches or report.member == self._context.member
        return report.member.is_standby and follower.is_retired and not has_work

    def _list_available(self) -> list[Follower]:
        plan, now = self._context.plan, self._context.host.now
        active = [item for item in self._followers.members if item.report.member.is_standby]
        idle = [
            item
            for item in self.idle
            if now - item.reported_at < MISSED_HEARTBEAT_COUNT * plan.heartbeat_seconds
            and not item.report.downstream_silence_seconds
        ]
        return [item for item in active + idle if self._is_healthy(item)]

    def _select_standbys(self, impaired: list[Follower], absent_count: int) -> list[Follower]:
        """Take the best ones until they offer the missing time, or more would get too few batches."""
        plan, replica_count = self._context.plan, self._context.replica_count
        if not (deficit := len(impaired) + absent_count + self._excess):
            return []
        hosts, candidates = {item.report.member.host for item in impaired}, self._list_available()
        own = [item for item in self._followers.members if not item.report.member.is_standby]
        zones = {item.report.member.zone for item in own} or {self._context.member.zone}
        near = [item for item in candidates if item.report.member.zone in zones]
        if near or any(item.is_present and not item.report.load.is_leaving for item in own):
            candidates = near  # Every step would wait for one in another zone, so those only continue a lost stage.
        if not absent_count and all(item.is_present and item.is_slow for item in impaired):
            candidates = [item for item in candidates if item.report.time_share >= OFFERED_SHARE_MIN]
        if deficit - sum(item.is_bypassed for item in impaired) <= _TOLERATED_DEFICIT_SHARE * replica_count:
            candidates = [item for item in candidates if item.report.time_share == 1]

        def get_rank(item: Follower) -> tuple[float, bool]:
            share, is_leader = item.report.time_share, self._is_local(item)
            share *= _LEADER_PREFERENCE if is_leader or share == 1 else 1
            share *= _ACTIVE_PREFERENCE if is_leader or not item.is_retired else 1
            share *= _ACTIVE_PREFERENCE if item.is_candidate else 1
            return share, item.report.member.host not in hosts

        count_max = _SPREAD_FACTOR * (math.ceil(deficit) + max(0, plan.batches_per_step - replica_count))
        count_max = max(count_max, _ALTERNATING_COUNT) if replica_count == 1 else count_max
        count_max = math.ceil(deficit) if self._context.is_large else count_max  # Each host is lent as a whole.
        selected: list[Follower] = []
        for follower in sorted(candidates, key=get_rank, reverse=True)[:count_max]:
            shares = (item.report.time_share for item in selected)  # A spare loses nothing.
            if sum(share if share == 1 else share / _SPREAD_FACTOR for share in shares) < deficit:
                selected.append(follower)
        return selected
