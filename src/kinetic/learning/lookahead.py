"""The weights that passes use: the optimizer's own, extrapolated along its last step.

A replica may run a batch with weights that are one step old. With a momentum of 0.9, that delay lowers the largest
stable curvature from 38 to 1 times the inverse learning rate, and the extrapolation damps the resulting oscillation.
"""

from kinetic import native
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array
from kinetic.learning.wire import allocate_items, write_items


class Lookahead:
    """Encodes `weights` plus a multiple of their last change. `name` is the key of the saved state."""

    def __init__(self, weights: Array, wire_dtype: str, name: str) -> None:
        self._weights, self._name = weights, name
        self._items, self._has_items = allocate_items(len(weights), wire_dtype), False  # unused, it costs no memory

    def observe_step(self, change: Array, step_count: float) -> None:
        """Overwrite `change`, unless `step_count` is 0."""
        self._has_items = bool(step_count)
        if step_count:
            native.extrapolate_weights(self._weights, change, step_count)
            write_items(change, self._items)

    def write_weights(self, out: Array) -> None:
        if self._has_items:
            out[:] = self._items
        else:
            write_items(self._weights, out)

    def dump_state(self) -> Tensors:
        return {self._name: self._items} if self._has_items else {}

    def load_state(self, state: Tensors) -> None:
        saved, items = state.get(self._name), self._items
        if saved is not None and (saved.shape, saved.dtype) == (items.shape, items.dtype):
            items[:], self._has_items = saved, True
