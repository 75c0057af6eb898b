"""The weights that passes use: the optimizer's own, extrapolated along its last step.

A replica may run a batch with weights that are one step old. With a momentum of 0.9, that delay lowers the largest
stable curvature from 38 to 1 times the inverse learning rate, and the extrapolation damps the resulting oscillation.
It also amplifies any faster oscillation. So it fades unless consecutive steps are alike, as they are with momentum.
"""

import numpy as np

from kinetic import native
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout
from kinetic.learning.threads import call_on_slices
from kinetic.learning.wire import allocate_items, read_items, write_items

_FULL_COSINE = 0.7  # between consecutive steps; from it, the extrapolation has its full length
_COSINE_RATE, _SAMPLE_SIZE_MAX = 0.5, 1024


class Lookahead:
    """Encodes `weights` plus a multiple of their last change. `name` is the key of the saved state.

    The values at `exact_indices` are also available in float32.
    """

    def __init__(self, weights: Array, wire_dtype: str, name: str, exact_indices: Array | None = None) -> None:
        self._weights, self._name = weights, name
        self._exact_indices = np.arange(0) if exact_indices is None else exact_indices
        self._exact_values = np.empty(len(self._exact_indices), np.float32)
        self._items, self._has_items = allocate_items(len(weights), wire_dtype), False  # unused, it costs no memory
        self._stride = len(weights) // _SAMPLE_SIZE_MAX + 1 | 1  # odd, so that it visits all columns of most matrices
        self._history = np.zeros(len(weights[:: self._stride]) + 1, np.float32)

    def observe_step(self, change: Array, step_count: float, constrained_layout: Layout | None = None) -> None:
        """Overwrite `change`, unless `step_count` is 0. Pass the weights' layout if user code may constrain them."""
        self._has_items = bool(step_count)
        if step_count:
            distance = step_count * self._measure_persistence(change)
            call_on_slices(native.extrapolate_weights, self._weights, change, distance)
            self._clip_values(change)
            if constrained_layout:
                for weights, values in zip(*map(constrained_layout.list_vectors, (self._weights, change)), strict=True):
                    _bound_values(values, weights)
            write_items(change, self._items)
            if len(self._exact_indices):
                change.take(self._exact_indices, out=self._exact_values)

    def write_weights(self, out: Array) -> None:
        if self._has_items:
            call_on_slices(np.copyto, out, self._items)
        else:
            write_items(self._weights, out)

    def get_exact_values(self) -> Array:
        return self._exact_values if self._has_items else self._weights[self._exact_indices]

    def dump_state(self) -> Tensors:
        state: Tensors = {self._name: self._items} if self._has_items else {}
        if self._has_items and len(self._exact_indices):
            state[f"{self._name}_exact"] = self._exact_values
        return state | ({f"{self._name}_history": self._history} if self._history.any() else {})

    def load_state(self, state: Tensors) -> None:
        saved, items = state.get(self._name), self._items
        if saved is not None and (saved.shape, saved.dtype) == (items.shape, items.dtype):
            items[:], self._has_items = saved, True
            exact_items = state.get(f"{self._name}_exact", items[self._exact_indices])  # not in formats 1 to 4
            read_items(exact_items, self._exact_values)
        history = state.get(f"{self._name}_history")
        if history is not None and history.shape == self._history.shape:
            self._history[:] = history

    def copy_history(self, source: "Lookahead") -> None:
        self._history[:] = source._history

    def _clip_values(self, values: Array) -> None:
        """A subclass may limit the extrapolated `values`."""

    def _measure_persistence(self, change: Array) -> float:
        """Return a factor from 0 to 1, from a sample of the elements of `change` and of the previous change."""
        cosine = native.average_cosine(change, self._stride, self._history, _COSINE_RATE)
        return min(1.0, max(0.0, float(cosine) / _FULL_COSINE))


class BoundedLookahead(Lookahead):
    """For weights that a step hook may bound. With `has_exact_values`, `get_exact_values` returns all of them.

    The bounds are unknown, but the values that an element has had after earlier steps satisfy them. An oscillating
    element revisits those, so the extrapolation still damps it (journal/bugs/960-lookahead-breaks-constraint.md).
    """

    def __init__(self, weights: Array, name: str, *, has_exact_values: bool) -> None:
        super().__init__(weights, "float32", name)
        self._has_exact_values = has_exact_values
        self._range: Array | None = None  # each element's minimum and maximum; initial weights may violate a bound

    def write_weights(self, out: Array) -> None:
        write_items(self._get_values(), out)

    def get_exact_values(self) -> Array:
        return self._get_values() if self._has_exact_values else self._weights[:0]

    def dump_state(self) -> Tensors:
        return super().dump_state() | ({} if self._range is None else {f"{self._name}_range": self._range})

    def load_state(self, state: Tensors) -> None:
        super().load_state(state)
        saved = state.get(f"{self._name}_range")
        if saved is not None and saved.shape == (2, len(self._weights)):
            self._range = saved.copy()

    def _get_values(self) -> Array:
        return self._items if self._has_items else self._weights

    def _clip_values(self, values: Array) -> None:
        if self._range is None:
            self._range = np.stack([self._weights] * 2)
        lows, highs = self._range
        values.clip(np.minimum(lows, self._weights, out=lows), np.maximum(highs, self._weights, out=highs), out=values)


def _bound_values(values: Array, weights: Array) -> None:
    """Limit one tensor's extrapolated `values` to the range of its `weights`, and to the sign of each.

    That keeps a clamp. An extrapolation keeps linear constraints, and changes a fixed norm only to second order.
    """
    if weights.size:
        half_weights = weights / 2
        np.maximum(values, np.where(weights >= 0, half_weights, -np.inf), out=values)
        np.minimum(values, np.where(weights <= 0, half_weights, np.inf), out=values)
        values.clip(weights.min(), weights.max(), out=values)
