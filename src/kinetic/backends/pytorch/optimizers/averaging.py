"""An exponential moving average of a stage's weights.

A saved state has the average under `model/`, so that evaluation and checkpoints use it, and the trained weights among
the optimizer's state.
"""

import torch

from kinetic.backends.pytorch.optimizers.state_layout import decode_layouts
from kinetic.errors import DataError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout

TRAINED_NAME = "optimizer/trained_weights"


def restore_trained_weights(state: Tensors, layout: Layout) -> Tensors:
    """Return `state` with the trained weights under `model/`. `layout` is that of the saved vectors."""
    if TRAINED_NAME not in state:
        return state
    if (size := len(state[TRAINED_NAME])) != layout.size:
        raise DataError(
            f"the saved state has {size:,} trained weights without their names, but the stage trains {layout.size:,}"
        )
    return state | layout.split_buffer(state[TRAINED_NAME], "model/")


def read_trained_weights(state: Tensors) -> Tensors:
    """Return, by name, the trained weights that `state` has besides their average."""
    return decode_layouts(state)[0].split_buffer(state[TRAINED_NAME]) if TRAINED_NAME in state else {}


class WeightAverage:
    """As in `torch.optim.swa_utils.AveragedModel`, the first update copies the weights."""

    def __init__(self, layout: Layout, weights: Array, decay: float, state: Tensors | None) -> None:
        self._layout, self._weights, self._decay = layout, weights, decay
        self._values = layout.join_tensors(state, "model/") if state and TRAINED_NAME in state else None

    def update_values(self) -> None:
        if self._values is None:
            self._values = self._weights.copy()
        torch.from_numpy(self._values).lerp_(torch.from_numpy(self._weights), 1 - self._decay)

    def dump_state(self) -> Tensors:
        if self._values is None:
            return {}
        return self._layout.split_buffer(self._values, "model/") | {TRAINED_NAME: self._weights}
