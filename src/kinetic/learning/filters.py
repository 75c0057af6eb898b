"""A filter that turns late gradients into a slowly released correction of the estimates that were counted earlier.

The exact correction of a batch is its late gradient minus its own estimate, which would take a weight-sized
saved_context or a second backward pass for each batch. The filter keeps only the *sum* of the outstanding estimates,
and each arrival removes its share of that sum. Every estimate is still subtracted exactly once, and the timing error is
small against the filter's time constant (journal/learning-trust.md).
"""

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, copy_tensors
from kinetic.learning.wire import add_items, sum_products

_MEMORY_DELAYS = 6.0  # the time constant, in delays; shorter ones oscillate, and longer ones lag
_MEMORY_STEPS_MIN = 150.0
# A later correction loses weight in proportion, because corrections form a feedback loop with that delay.
FULL_WEIGHT_STEPS = 250.0
_SLOW_MEMORY_RATIO, _SLOW_WEIGHT = 8.0, 2.0  # of `SlowAverage`: its time constant over the filter's, and its weight


class CorrectionFilter:
    """Holds the vectors and counts their rows; the caller does the vector arithmetic with the shares it is given.

    The time constant follows the newest arrivals, so the corrections of a backlog are soon forgotten once it has ended.
    """

    def __init__(self, size: int, name: str) -> None:
        self._name = name
        self.estimates, self.corrections = np.zeros(size, np.float32), np.zeros(size, np.float32)
        self.estimate_rows = 0.0
        self._arrived_rows = 0.0  # whose estimates are still to be removed
        self.weighted_rows = 0.0  # the same, each with the weight of its correction
        self._correction_rows, self._release_rate = 0.0, 1 / _MEMORY_STEPS_MIN

    @property
    def is_used(self) -> bool:
        return bool(self.estimate_rows or self._correction_rows)

    @property
    def awaiting_rows(self) -> float:
        """The rows whose estimate is held and whose gradient has not arrived."""
        return max(0.0, self.estimate_rows - self._arrived_rows)

    def count_arrival(self, row_count: float, weight: float, delay_steps: float) -> float:
        """Count a gradient, and return the weight of its correction: `weight`, reduced for `delay_steps`."""
        weight *= _compute_delay_weight(delay_steps)
        self._arrived_rows += row_count
        self.weighted_rows += weight * row_count
        self._correction_rows += row_count
        if row_count:
            rate = _compute_release_rate(delay_steps)
            self._release_rate += row_count / self._arrived_rows * (rate - self._release_rate)
        return weight

    def load_bias(self, bias: Array, delay_steps: float, step_rows: float) -> None:
        """Continue from a mean correction a row, with `delay_steps` of feedback outstanding."""
        self._release_rate = _compute_release_rate(delay_steps)
        self._correction_rows, self.estimate_rows = step_rows / self._release_rate, delay_steps * step_rows
        np.multiply(bias, self._correction_rows, self.corrections)
        np.multiply(bias, -self.estimate_rows, self.estimates)  # near convergence, S cancels the bias

    def compute_release_weight(self, step_rows: float) -> float:
        """Return the factor that limits a release to `step_rows`. More would reverse the estimates, not cancel them."""
        return step_rows / max(step_rows, self._release_rate * self._correction_rows)

    def advance_step(self, arrival_share: float, step_fraction: float = 1.0) -> tuple[float, float, float]:
        """Take `arrival_share` of the arrivals. Return the shares of `estimates` to remove and to subtract from
        `corrections`, and the share of `corrections` that `step_fraction` of a step releases."""
        removed_rows = min(arrival_share * self._arrived_rows, self.estimate_rows)
        estimate_share = removed_rows and removed_rows / self.estimate_rows
        subtracted_share = removed_rows and estimate_share * self.weighted_rows / self._arrived_rows
        self.estimate_rows -= removed_rows
        self._arrived_rows *= 1 - arrival_share
        self.weighted_rows *= 1 - arrival_share
        release_share = step_fraction * self._release_rate
        self._correction_rows *= 1 - release_share
        return estimate_share, subtracted_share, release_share

    def dump_state(self) -> Tensors:
        if not self.is_used:
            return {}
        rows = np.array([self.estimate_rows, self._arrived_rows, self.weighted_rows, self._correction_rows])
        prefix = f"predictor/{self._name}"
        return self._get_vectors() | {f"{prefix}/rows": rows, f"{prefix}/rate": np.array([self._release_rate])}

    def load_state(self, state: Tensors) -> None:
        """Formats 1 to 4 have no rate, and count the rows of the corrections in several parts."""
        if (rows := state.get(f"predictor/{self._name}/rows")) is not None:
            self.estimate_rows, self._arrived_rows, self.weighted_rows, *correction_rows = rows.tolist()
            self._correction_rows = sum(correction_rows)
            if (rate := state.get(f"predictor/{self._name}/rate")) is not None:
                self._release_rate = rate.item()
            copy_tensors(state, self._get_vectors())

    def _get_vectors(self) -> dict[str, Array]:
        prefix = f"predictor/{self._name}"
        return {f"{prefix}/estimates": self.estimates, f"{prefix}/corrections": self.corrections}


class SlowAverage:
    """A long moving average of a stage's true gradients, which is added to a filter's corrections in each step.

    A head resists any change of `weights` until the bias has followed, so the filter's time constant limits the
    progress along the true gradient. A shorter one oscillates. This average raises the gain only at low frequencies.
    """

    def __init__(self, weights: Array) -> None:
        self._weights, self._average = weights, np.zeros_like(weights)
        self._rate = np.array([_compute_release_rate(0.0) / _SLOW_MEMORY_RATIO])

    def add_gradient(self, items: Array, weight: float, delay_steps: float) -> None:
        self._rate[0] = rate = _compute_release_rate(delay_steps) / _SLOW_MEMORY_RATIO
        add_items(self._average, items, rate * weight * _compute_delay_weight(delay_steps))

    def advance_step(self, corrections: Array, step_fraction: float) -> None:
        """Add to `corrections`. The component along the weights is removed, since it would cancel the weight decay."""
        self._average *= 1 - self._rate.item()
        if square_sum := sum_products(self._weights, self._weights):
            add_items(self._average, self._weights, -sum_products(self._average, self._weights) / square_sum)
        add_items(corrections, self._average, _SLOW_WEIGHT * step_fraction)

    def dump_state(self) -> Tensors:
        return {"predictor/slow_average/gradient": self._average, "predictor/slow_average/rate": self._rate}

    def load_state(self, state: Tensors) -> None:
        """A state without the average starts from zero."""
        arrays = self.dump_state()
        copy_tensors(arrays | state, arrays)


def _compute_delay_weight(delay_steps: float) -> float:
    return FULL_WEIGHT_STEPS / max(FULL_WEIGHT_STEPS, delay_steps)


def _compute_release_rate(delay_steps: float) -> float:
    return 1 / max(_MEMORY_STEPS_MIN, _MEMORY_DELAYS * delay_steps)
