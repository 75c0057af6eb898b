"""Scales a stage's gradients down when their norm grows quickly, and recovers slowly (journal/stability-limiter.md).

Delays, the look-ahead and the whitening change the highest stable learning rate, which the user has tuned without them.
Above that rate the gradient's norm grows within a few steps. Clipping does not end that, because it acts only while the
norm is high. The limiter's factor lasts, so it lowers the rate of an optimizer whose steps follow the gradient's norm.
"""

from dataclasses import astuple, dataclass

import numpy as np

from kinetic.interfaces import Tensors

NORM_RATIO_MAX, FACTOR_MIN = 1.7, 0.125
_RECOVERY_FACTOR = 1.002  # for each step
_RECENT_RATE, _USUAL_STEPS = 0.4, 50
_STEP_RATIO_MIN, _STEP_RATIO_MAX = 0.1, 4.0
_OUTLIER_NORM_RATIO = 2.5  # the growth that a few close outliers imitate
_STATE_NAME = "optimizer/limiter"


@dataclass(slots=True)
class _LimiterState:
    """All fields are floats, so that they are saved as one array. The norms include the factor."""

    factor: float = 1.0
    step_count: float = 0.0
    usual_norm: float = 0.0
    norm_ratio: float = 1.0  # a geometric mean over the last few steps, which one outlier raises little
    has_high_loss: float = 0.0  # 1 if a loss was above its moving average since the last step


class GradientLimiter:
    def __init__(self) -> None:
        self._state = _LimiterState()

    @property
    def factor(self) -> float:
        return self._state.factor

    def observe_loss(self, loss: float, usual_loss: float) -> None:
        self._state.has_high_loss = float(self._state.has_high_loss or loss > usual_loss)

    def observe_norm(self, norm: float, *, has_outliers: bool = False) -> None:
        """Update `factor` for a gradient of `norm`. `has_outliers` is that of an `OutlierDetector`."""
        state = self._state
        # The norm also grows when a model leaves a plateau, but then the loss falls. The first steps' loss always does.
        may_be_unstable, state.has_high_loss = state.has_high_loss or state.step_count < _USUAL_STEPS, 0.0
        state.factor = min(1.0, state.factor * _RECOVERY_FACTOR)
        step_ratio = state.factor * norm / state.usual_norm if state.usual_norm else 1.0
        step_ratio /= _OUTLIER_NORM_RATIO if has_outliers else 1.0
        step_ratio = min(_STEP_RATIO_MAX, max(_STEP_RATIO_MIN, step_ratio))
        state.norm_ratio *= (step_ratio / state.norm_ratio) ** _RECENT_RATE
        if may_be_unstable and (excess := state.norm_ratio / NORM_RATIO_MAX) > 1:
            # A factor of 1 / excess would only keep the amplitude of an oscillation.
            state.factor, state.norm_ratio = max(FACTOR_MIN, state.factor / excess**2), NORM_RATIO_MAX
        state.step_count += 1
        state.usual_norm += (state.factor * norm - state.usual_norm) / min(state.step_count, _USUAL_STEPS)

    def dump_state(self) -> Tensors:
        return {_STATE_NAME: np.array(astuple(self._state), np.float64)}

    def load_state(self, state: Tensors) -> None:
        if _STATE_NAME in state:
            self._state = _LimiterState(*state[_STATE_NAME].tolist())
