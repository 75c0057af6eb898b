"""Derives a stage's routing table, and whether the stage lags, from its replicas' reports."""

import math
import statistics
from itertools import accumulate

from kinetic.protocol.context import Context
from kinetic.protocol.records import LAG_SLOWDOWN, ReplicaReport
from kinetic.protocol.routing import Routing, divide_batches
from kinetic.protocol.stage.election import compute_silence_timeout
from kinetic.protocol.stage.followers import SLOWDOWN_RATIO, Follower

_RECOVERY_SLOWDOWN = 1.5  # a slow stage lags until it is below this, so that noise does not close the window
_UPSTREAM_SLOWDOWN = 0.9 * LAG_SLOWDOWN  # the times of both stages are rounded, so exactly twice may measure less
_GAIN_RATIO_MIN = 1.1  # new shares must be this much faster than the current ones, since the capacities are noisy


class Router:
    def __init__(self, context: Context, term: int) -> None:
        self._plan, self._host, self._member = context.plan, context.host, context.member
        self._cycle_batches = self._plan.cycle_steps * self._plan.batches_per_step
        self.routing = Routing((0, 0), (context.member.address,), (self._cycle_batches,), self._plan.cycle_steps, ())
        self._term = term
        self.deposed_address: str | None = None  # the previous leader, until its links have timed out
        self.is_lagging = self.lacks_capacity = False  # the latter never counts retired replicas
        self._is_slow = self._is_slower_than_upstream = False
        self.step_seconds = 0.0  # with the next field, see `CommitRecord.step_seconds`
        self.upstream_step_seconds = 0.0
        self._divided_at = -math.inf
        self._time_shares: list[float] = []

    def update_routing(self, followers: list[Follower], optimizer_seconds: float, *, is_complete: bool) -> bool:
        """Return whether the table or `is_lagging` has changed.

        While replicas are still joining, the table has the lowest version, so that senders keep the previous term's.
        """
        if not followers:
            return False
        overdue = self._list_overdue(followers)
        present = [item for item in followers if item not in overdue and item.is_present]
        previous_lag, active = (self.is_lagging, self.lacks_capacity), [item for item in present if not item.is_retired]
        has_replaced = any(item.report.member.is_standby for item in active)
        self._update_lag([item.report for item in active], optimizer_seconds, has_replaced=has_replaced)
        active = active or present or followers
        active = [item for item in active if not item.report.is_full] or active
        estimates = self._discount_stragglers(_estimate_capacities([item.report for item in active]))
        capacities = dict(zip(active, estimates, strict=True))
        counts = self._divide_cycle(followers, [capacities.get(item, 0.0) for item in followers])
        previous, number = self.routing, self.routing.version[1]
        overdue_addresses = _list_addresses(overdue) + ((self.deposed_address,) if self.deposed_address else ())
        table = _list_addresses(followers), tuple(accumulate(counts)), previous.cycle_steps, overdue_addresses
        if Routing(previous.version, *table) != previous or (is_complete and not number):
            self.routing = Routing((self._term, number + 1) if is_complete or number else (0, 0), *table)
        return self.routing is not previous or (self.is_lagging, self.lacks_capacity) != previous_lag

    def _update_lag(self, reports: list[ReplicaReport], optimizer_seconds: float, *, has_replaced: bool) -> None:
        """Standbys end the lag, unless the user's limits ask the earlier stages to run ahead of any slower stage."""
        plan, speed = self._plan, sum(1 / report.slowdown for report in reports)
        self._is_slow = _is_slow(len(reports), speed, self._is_slow)
        self.lacks_capacity = self._is_slow or LAG_SLOWDOWN * speed <= plan.replica_count
        capacities = [report.capacity for report in reports if report.capacity]
        busy_count = min(sum(report.time_share for report in reports), plan.batches_per_step)
        if capacities and busy_count:
            self.step_seconds = plan.batches_per_step / (busy_count * statistics.fmean(capacities)) + optimizer_seconds
        if plan.outruns_slower_stages and self.upstream_step_seconds:
            ratio = _RECOVERY_SLOWDOWN if self._is_slower_than_upstream else _UPSTREAM_SLOWDOWN
            self._is_slower_than_upstream = self.step_seconds >= ratio * self.upstream_step_seconds
        self.is_lagging = self.lacks_capacity or self._is_slower_than_upstream
        self.is_lagging |= has_replaced and plan.outruns_slower_stages

    def _list_overdue(self, followers: list[Follower]) -> list[Follower]:
        """A pass that ends raises the timeout, so a long one is repeated at most once on each other replica."""
        now, longest_seconds = self._host.now, max(item.report.longest_pass_seconds for item in followers)
        silence_timeout = compute_silence_timeout(self._plan, longest_seconds)
        for follower in followers:  # a pass that holds the interpreter lock delays reports
            follower.is_silent = now - follower.reported_at > silence_timeout
        timeout = max(self._plan.failure_timeout_seconds, silence_timeout)
        overdue = [item for item in followers if item.is_silent or item.report.running_seconds > timeout]
        return overdue if any(item.is_present and item not in overdue for item in followers) else []

    def _discount_stragglers(self, capacities: list[float]) -> list[float]:
        """A slow replica whose pass outlasts two steps must not queue batches, for which later steps would wait."""
        limit = min(max(capacities) / LAG_SLOWDOWN, sum(capacities) / (2 * self._plan.batches_per_step))
        return [capacity / 2 if capacity < limit else capacity for capacity in capacities]

    def _divide_cycle(self, followers: list[Follower], capacities: list[float]) -> list[int]:
        now, counts = self._host.now, self.routing.list_counts()
        is_current = self.routing.addresses == _list_addresses(followers)
        seconds = _compute_cycle_seconds(counts, capacities) if is_current else math.inf
        time_shares = [item.report.time_share * (not item.is_retired) for item in followers]
        is_recent = now - self._divided_at < 2 * self._plan.heartbeat_seconds
        # Each new table costs many messages.
        gain_ratio = LAG_SLOWDOWN if is_recent and time_shares == self._time_shares else _GAIN_RATIO_MIN
        if seconds > gain_ratio * self._cycle_batches / sum(capacities):
            self._divided_at, self._time_shares = now, time_shares
            best = divide_batches(self._cycle_batches, capacities)
            counts = best if seconds > _GAIN_RATIO_MIN * _compute_cycle_seconds(best, capacities) else counts
        for index, follower in enumerate(followers):
            is_unmeasured = now - follower.routed_at > self._plan.failure_timeout_seconds
            if follower.report.member == self._member:  # it hands over only if further passes show that it is slow
                is_unmeasured |= follower.report.load.contention >= SLOWDOWN_RATIO
            if capacities[index] and not counts[index] and is_unmeasured:  # its speed may have changed
                counts[counts.index(max(counts))] -= 1
                counts[index] = 1
            if counts[index]:
                follower.routed_at = now
        return counts


def _is_slow(usual_speed: float, speed: float, was_slow: bool) -> bool:
    return (_RECOVERY_SLOWDOWN if was_slow else LAG_SLOWDOWN) * speed < usual_speed


def _list_addresses(followers: list[Follower]) -> tuple[str, ...]:
    return tuple(follower.report.member.address for follower in followers)


def _estimate_capacities(reports: list[ReplicaReport]) -> list[float]:
    """Return each replica's batches a second, less the time that its role as leader or relay takes.

    The least overhead for a second of passes is what every batch costs. A replica's excess over that is fixed.
    """
    usual_capacity = statistics.median(
        [report.capacity * report.slowdown for report in reports if report.capacity] or [1.0]
    )
    ratio = min((report.overhead_share / report.pass_share for report in reports if report.pass_share), default=0.0)
    return [
        (report.capacity or usual_capacity)
        * report.time_share
        * max(0.01, 1 - report.overhead_share + ratio * report.pass_share)
        for report in reports
    ]


def _compute_cycle_seconds(counts: list[int], capacities: list[float]) -> float:
    pairs = zip(counts, capacities, strict=True)
    return max(count / capacity if capacity else math.inf for count, capacity in pairs if count)
