"""A filter that turns late gradients into a slowly released correction of the estimates that were counted earlier.

The exact correction of a batch is its late gradient minus its own estimate, which would take a weight-sized stash or a
second backward pass for each batch. The filter keeps only the *sum* of the outstanding estimates, and each arrival
removes its share of that sum. Every estimate is still subtracted exactly once, and the timing error is small against
the filter's time constant (journal/learning-trust.md).
"""

import math

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, copy_tensors

MEMORY_DELAYS = 6.0  # the time constant, in delays; shorter ones oscillate, and longer ones lag
MEMORY_STEPS_MIN = 150.0
# A later correction loses weight in proportion, because corrections form a feedback loop with that delay.
FULL_WEIGHT_STEPS = 250.0
_BANK_COUNT = 16


class CorrectionFilter:
    """Holds the vectors and counts their rows; the caller does the vector arithmetic with the shares it is given.

    All corrections share one vector. Their rows are counted in banks whose time constants are powers of two apart, and
    the banks' total release sets the share of the vector that a step releases.
    """

    def __init__(self, size: int, name: str) -> None:
        self._name = name
        self.estimates, self.corrections = np.zeros(size, np.float32), np.zeros(size, np.float32)
        self.estimate_rows = 0.0
        self._arrived_rows = 0.0  # whose estimates are still to be removed
        self.weighted_rows = 0.0  # the same, each with the weight of its correction
        self._bank_rows: list[float] = []

    @property
    def is_used(self) -> bool:
        return bool(self.estimate_rows or self._bank_rows)

    @property
    def awaiting_rows(self) -> float:
        """The rows whose estimate is held and whose gradient has not arrived."""
        return max(0.0, self.estimate_rows - self._arrived_rows)

    def count_arrival(self, row_count: float, weight: float, delay_steps: float) -> float:
        """Count a gradient, and return the weight of its correction: `weight`, reduced for `delay_steps`."""
        weight *= FULL_WEIGHT_STEPS / max(FULL_WEIGHT_STEPS, delay_steps)
        self._arrived_rows += row_count
        self.weighted_rows += weight * row_count
        self.count_correction(row_count, delay_steps)
        return weight

    def count_correction(self, row_count: float, delay_steps: float) -> None:
        ratio = min(max(1.0, MEMORY_DELAYS * delay_steps / MEMORY_STEPS_MIN), 2.0 ** (_BANK_COUNT - 2))
        index = int(math.log2(ratio))
        faster_share = 2 ** (index + 1) / ratio - 1  # the two banks' rates average to the requested one
        self._bank_rows += [0.0] * (index + 2 - len(self._bank_rows))
        self._bank_rows[index] += faster_share * row_count
        self._bank_rows[index + 1] += (1 - faster_share) * row_count

    def advance_step(self, arrival_share: float, step_fraction: float = 1.0) -> tuple[float, float, float]:
        """Take `arrival_share` of the arrivals. Return the shares of `estimates` to remove and to subtract from
        `corrections`, and the share of `corrections` that `step_fraction` of a step releases."""
        removed_rows = min(arrival_share * self._arrived_rows, self.estimate_rows)
        estimate_share = removed_rows and removed_rows / self.estimate_rows
        subtracted_share = removed_rows and estimate_share * self.weighted_rows / self._arrived_rows
        self.estimate_rows -= removed_rows
        self._arrived_rows *= 1 - arrival_share
        self.weighted_rows *= 1 - arrival_share
        total_rows = sum(self._bank_rows)
        self._bank_rows = [
            rows - step_fraction * rows / (MEMORY_STEPS_MIN * 2**index) for index, rows in enumerate(self._bank_rows)
        ]
        return estimate_share, subtracted_share, total_rows and 1 - sum(self._bank_rows) / total_rows

    def dump_state(self) -> Tensors:
        if not self.is_used:
            return {}
        rows = np.array([self.estimate_rows, self._arrived_rows, self.weighted_rows, *self._bank_rows])
        return self._get_vectors() | {f"predictor/{self._name}/rows": rows}

    def load_state(self, state: Tensors) -> None:
        if (rows := state.get(f"predictor/{self._name}/rows")) is not None:
            self.estimate_rows, self._arrived_rows, self.weighted_rows, *self._bank_rows = rows.tolist()
            copy_tensors(state, self._get_vectors())

    def _get_vectors(self) -> dict[str, Array]:
        prefix = f"predictor/{self._name}"
        return {f"{prefix}/estimates": self.estimates, f"{prefix}/corrections": self.corrections}
