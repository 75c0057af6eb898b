"""Detects gradients whose energy lies in isolated steps, as with a rare class (journal/delay-only-additions.md).

With x the gradient's norm over its moving average, the *outlier share* is 1 - mean(x * previous x) / mean(x^2). It is
near 0 for noise with light tails and for the gradual growth of an instability, and near 1 for isolated large norms.
"""

from dataclasses import astuple, dataclass

import numpy as np

from kinetic.interfaces import Tensors

_OUTLIER_SHARE_MIN = 0.5
_USUAL_STEPS, _AVERAGE_STEPS = 50, 100
_NORM_RATIO_MAX = 8.0  # so that a single outlier has a share of at most 0.4
_STATE_NAME = "optimizer/outliers"


@dataclass(slots=True)
class _OutlierState:
    """All fields are floats, so that they are saved as one array."""

    step_count: float = 0.0
    usual_norm: float = 0.0
    norm_ratio: float = 1.0  # x of the previous step
    mean_product: float = 1.0
    mean_square: float = 1.0


class OutlierDetector:
    def __init__(self) -> None:
        self._state = _OutlierState()

    @property
    def has_outliers(self) -> bool:
        return self._state.mean_product < (1 - _OUTLIER_SHARE_MIN) * self._state.mean_square

    def observe_norm(self, norm: float) -> None:
        """`norm` is positive."""
        state = self._state
        state.step_count += 1
        state.usual_norm += (norm - state.usual_norm) / min(state.step_count, _USUAL_STEPS)
        norm_ratio = min(_NORM_RATIO_MAX, norm / state.usual_norm)
        state.mean_product += (norm_ratio * state.norm_ratio - state.mean_product) / _AVERAGE_STEPS
        state.mean_square += (norm_ratio**2 - state.mean_square) / _AVERAGE_STEPS
        state.norm_ratio = norm_ratio

    def dump_state(self) -> Tensors:
        return {_STATE_NAME: np.array(astuple(self._state), np.float64)}

    def load_state(self, state: Tensors) -> None:
        """The states of formats 1 to 5 have no measurement."""
        if _STATE_NAME in state:
            self._state = _OutlierState(*state[_STATE_NAME].tolist())
