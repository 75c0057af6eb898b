"""Drains the backlog before a stage that stays slow (journal/long-leads.md).

A lead gains time only while it grows. Once it has stopped, the slow stage sets the chain's rate, and each waiting batch
only makes the true gradients later. The sender at that boundary then reports its backlog with the true gradients, and
the first stage lowers its staleness limit until none is left. The slow stage's inbox stays full, so it never waits.
"""

import math

from kinetic.protocol.plan import Plan

_GROWTH_PERIOD_STEPS = 8  # a backlog grows if it gains one step in this many of the receiving stage
_LASTING_FRACTION = 1 / 32  # of the job's steps; lag that moves on sooner keeps its backlog, which then gains time
_LASTING_TIMEOUTS = 2
_DRAIN_RATE_MAX = (
    0.75  # in steps for each step of the slow stage, so the first stage trains on at a quarter of its rate
)


class BacklogMeter:
    """Decides at a sender whether the next stage's lag is *lasting*: its backlog has not grown for a while."""

    def __init__(self, plan: Plan) -> None:
        self._timeout_seconds = plan.failure_timeout_seconds
        self._lasting_steps = max(plan.round_trip_steps, _LASTING_FRACTION * plan.step_count)
        self._lagged_at = self._grown_at = self._growth_max = -math.inf
        self._grown_step, self._is_lasting = 0, False

    def measure_backlog(self, now: float, step: int, backlog_steps: int, *, is_lagging: bool) -> int:
        """Observe a true gradient of `step`. Return `backlog_steps` if the lag is lasting, and otherwise 0."""
        if is_lagging:
            self._lagged_at = now
        elif now - self._lagged_at > self._timeout_seconds:  # a shorter gap is noise in the lag verdict
            self._growth_max, self._is_lasting = -math.inf, False
            return 0
        if (growth := _GROWTH_PERIOD_STEPS * backlog_steps - step) >= self._growth_max:
            self._growth_max, self._grown_step, self._grown_at = growth, step, now
        has_waited = now - self._grown_at > _LASTING_TIMEOUTS * self._timeout_seconds
        self._is_lasting |= has_waited and step - self._grown_step > self._lasting_steps
        return backlog_steps if self._is_lasting else 0


class BacklogLimit:
    """The first stage's staleness limit before a lasting lag. It rises whenever no backlog is reported."""

    def __init__(self, plan: Plan) -> None:
        self._plan, self._steps = plan, float(plan.max_staleness_steps)

    @property
    def steps(self) -> int:
        return math.ceil(self._steps)

    def update_limit(self, backlog_steps: int, staleness_steps: int, step_count: int) -> None:
        """Observe true gradients that lower the staleness from `staleness_steps` by `step_count`."""
        plan = self._plan
        if backlog_steps:
            # A report is up to a round trip old, so a faster response would overshoot.
            drained_steps = step_count * min(_DRAIN_RATE_MAX, backlog_steps / plan.round_trip_steps)
            steps = min(self._steps, staleness_steps + plan.window_steps) - min(backlog_steps, drained_steps)
        else:
            steps = self._steps + step_count
        self._steps = min(plan.max_staleness_steps, max(plan.window_steps + 1, steps))
