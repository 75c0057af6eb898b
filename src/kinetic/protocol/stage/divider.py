"""Divides the batches of a cycle among a stage's replicas. See journal/busy-hosts.md."""

import math
import statistics
from itertools import accumulate

from kinetic.protocol.context import Context
from kinetic.protocol.records import LAG_SLOWDOWN, ReplicaReport
from kinetic.protocol.routing import Routing, divide_batches
from kinetic.protocol.stage.followers import Follower

_GAIN_RATIO_MIN = 1.1  # new shares must be this much faster than the current ones, since the capacities are noisy
_SLOW_GAIN_RATIO_MIN = 1.125  # slow replicas answer late, so they get batches only if they add this much capacity


class Divider:
    def __init__(self, context: Context) -> None:
        self._plan, self._host = context.plan, context.host
        self._cycle_batches = self._plan.cycle_steps * self._plan.batches_per_step
        self._divided_at = -math.inf
        self._states: list[tuple[Follower, float, bool]] = []  # at the last division
        self._counts: list[int] = []

    def divide_cycle(self, followers: list[Follower], active: list[Follower]) -> list[int]:
        """Return each follower's number of batches. Only those in `active` get any."""
        now, estimates = self._host.now, self._estimate_capacities(active)
        capacities = [estimates.get(item, 0.0) for item in followers]
        states = [(item, item.report.time_share * (item in estimates), item.is_slow) for item in followers]
        # Each new table costs many messages.
        gain_ratio = LAG_SLOWDOWN if now - self._divided_at < 2 * self._plan.heartbeat_seconds else _GAIN_RATIO_MIN
        current = [self._counts] if states == self._states else []
        seconds_min = self._cycle_batches / sum(capacities)
        if not current or _compute_total_seconds(self._counts, capacities) > gain_ratio * seconds_min:
            weights = [state[1] for state in states], capacities
            tables = [*current, *(divide_batches(self._cycle_batches, item) for item in weights)]
            seconds = [self._estimate_cycle_seconds(counts, capacities) for counts in tables]
            self._counts = next(tables[i] for i, value in enumerate(seconds) if value <= _GAIN_RATIO_MIN * min(seconds))
            self._divided_at, self._states = now, states
        counts = self._counts.copy()
        for index, follower in enumerate(followers):
            is_unmeasured = now - follower.routed_at > self._plan.failure_timeout_seconds
            if capacities[index] and not counts[index] and is_unmeasured:  # its speed may have changed
                counts[counts.index(max(counts))] -= 1
                counts[index], self._counts = 1, counts
            if counts[index]:
                follower.routed_at = now
        return counts

    def _estimate_capacities(self, active: list[Follower]) -> dict[Follower, float]:
        """Leave out slow and lent replicas that add little. One whose pass outlasts two steps must queue no batch."""
        active = [item for item in active if not item.is_bypassed] or active
        capacities = dict(zip(active, _estimate_free_capacities([item.report for item in active]), strict=True))
        total = sum(capacities.values())
        fast = {item: capacity for item, capacity in capacities.items() if not (item.is_slow or item.is_lent)}
        capacities = fast if _SLOW_GAIN_RATIO_MIN * sum(fast.values()) >= total else capacities
        limit = min(max(capacities.values()) / LAG_SLOWDOWN, total / (2 * self._plan.batches_per_step))
        return {item: capacity / 2 if capacity < limit else capacity for item, capacity in capacities.items()}

    def _estimate_cycle_seconds(self, counts: list[int], capacities: list[float]) -> float:
        """A step waits for the forward passes of its longest share, and the backward passes fill the gaps."""
        if (total_seconds := _compute_total_seconds(counts, capacities)) == math.inf:
            return total_seconds
        routing = Routing((0, 0), (), tuple(accumulate(counts)), self._plan.cycle_steps, ())
        indices = range(len(counts))
        step_counts = ([routing.count_batches(i, step) for i in indices] for step in range(routing.cycle_steps))
        return (total_seconds + sum(_compute_total_seconds(item, capacities) for item in step_counts)) / 2


def _estimate_free_capacities(reports: list[ReplicaReport]) -> list[float]:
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


def _compute_total_seconds(counts: list[int], capacities: list[float]) -> float:
    """Return the time until the last replica has run its batches."""
    pairs = zip(counts, capacities, strict=True)
    return max(count / capacity if capacity else math.inf for count, capacity in pairs if count)
