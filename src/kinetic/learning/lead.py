"""Measures the delay at which a stage can descend its true gradients at the full rate (journal/one-learning-rule.md).

For a true gradient G, the *gap* <G, weights of G's forward pass - weights that G updates> is the first-order difference
between the losses at those two points. It grows with the delay, and fastest when the weights oscillate. The limit is
the delay at which the gaps of all stages together are `LOSS_SHARE` of the loss above its floor.
"""

import math
from dataclasses import astuple, dataclass

import numpy as np

from kinetic.interfaces import Tensors

LOSS_SHARE = 0.05
_AVERAGE_STEPS = 50
# The measurement needs steps at the start of a job, and the gradients in flight need steps at its end.
_RAMP_STEPS_MIN, _RAMP_SLOPE = 2, 1 / 32
_STATE_NAME = "optimizer/lead"


@dataclass(slots=True)
class _LeadState:
    """All fields are floats, so that they are saved as one array."""

    limit_steps: float = _RAMP_STEPS_MIN
    step_count: float = 0.0  # the steps' worth of rows that the three moving averages have seen
    gap: float = 0.0  # for one row
    loss: float = 0.0
    delay_steps: float = 0.0


class LeadController:
    """Each of the `stage_count` stages assumes that the others have its own gap.

    `loss_floor` is the loss of ideal outputs. It is measured on a sample, and ignored while the loss is below it.
    """

    def __init__(self, stage_count: int, loss_floor: float = 0.0) -> None:
        self._stage_count, self._loss_floor, self._state = stage_count, loss_floor, _LeadState()

    @property
    def limit_steps(self) -> float:
        """It is at least 1, so no step waits for the gradients of its own batches."""
        return self._state.limit_steps

    @property
    def tolerated_steps(self) -> float:
        """The measured delay, which is below 1 if the learning rate is too high for any lead."""
        state, total_gap = self._state, self._stage_count * abs(self._state.gap)
        loss = state.loss - self._loss_floor if state.loss > self._loss_floor else state.loss
        return LOSS_SHARE * loss * max(1.0, state.delay_steps) / total_gap if total_gap else math.inf

    @property
    def has_measurement(self) -> bool:
        return self._state.step_count > 0

    def observe_gradient(self, gap: float, loss: float, delay_steps: float, step_count: float) -> None:
        """Give the values the weight of `step_count` steps."""
        state = self._state
        state.step_count += step_count
        rate = min(1.0, step_count / min(state.step_count, _AVERAGE_STEPS))
        state.gap += rate * (gap - state.gap)
        state.loss += rate * (abs(loss) - state.loss)
        state.delay_steps += rate * (delay_steps - state.delay_steps)

    def update_limit(self, step: int, progress: float) -> None:
        state, remaining_steps = self._state, step / progress - step if progress else 0.0
        limit_steps = _RAMP_STEPS_MIN + _RAMP_SLOPE * min(state.step_count, remaining_steps)
        state.limit_steps = max(1.0, min(limit_steps, self.tolerated_steps))

    def dump_state(self) -> Tensors:
        return {_STATE_NAME: np.array(astuple(self._state), np.float64)}

    def load_state(self, state: Tensors) -> None:
        """The states of formats 1 to 4 have no measurement."""
        if _STATE_NAME in state:
            self._state = _LeadState(*state[_STATE_NAME].tolist())
