"""The goodput that a fluid model of the stage queues allows under a lag schedule.

Work is infinitely divisible and messages take no time. With `x[s]` microbatches processed by stage `s`:

- `x[s]` grows at most at the stage's capacity, which is the sum of its replicas' current rates;
- `x[s] <= x[s - 1]`, because a stage needs its input;
- `x[0] - x[-1] <= window_microbatches`, because K and the buffer bound the work that awaits a true gradient.

Goodput is `x[-1]` divided by the duration. A restart costs nothing in this model.
"""

import math
from collections.abc import Sequence

import numpy as np

from benchmarks.schedules import LagInterval

TIME_STEP_S = 0.002


def compute_fluid_bound(
    schedule: Sequence[LagInterval],
    stage_rates: Sequence[float],
    replica_count: int,
    window_microbatches: float,
    duration_s: float,
) -> float:
    """Return the mean goodput over `duration_s`. `stage_rates` are the lag-free capacities in microbatches a second."""
    step_count = math.ceil(duration_s / TIME_STEP_S)
    step_s = duration_s / step_count
    times_s = (np.arange(step_count) + 0.5) * step_s
    speeds = np.ones((step_count, len(stage_rates)))
    for interval in schedule:
        is_active = (interval.start_s <= times_s) & (times_s < interval.end_s)
        for stage, _ in interval.slots:
            speeds[is_active, stage] -= (1 - 1 / interval.factor) / replica_count
    processed = np.zeros(len(stage_rates))
    for capacities in speeds * np.asarray(stage_rates) * step_s:
        processed = np.minimum.accumulate(processed + capacities)
        processed = np.minimum(processed, processed[-1] + window_microbatches)
    return float(processed[-1] / duration_s)
