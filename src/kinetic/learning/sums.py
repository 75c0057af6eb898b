"""Sums of weight gradients, and their encoding.

Encoded sums are a header, a vector and a trailer that belongs to the back end. The vector holds the gradient of the
stage's parameters, then in update sums that of the head's, and last one flag for each of these parameters, which is
zero unless it got a gradient. Gradients are sums over rows. Sums of shed rows need no vector.
"""

import struct
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array
from kinetic.learning.wire import add_items, create_encoded, read_items, view_items, write_items
from kinetic.learning.workspace import allocate_floats


class Statistics(NamedTuple):
    """Totals over the batches of a gradient sum. G is the gradient of the stage's parameters, and S the synthetic
    one."""

    row_count: float = 0.0  # in interim sums, weighted by the sender's trust
    loss_sum: float = 0.0
    shed_rows: float = 0.0  # in update sums, the part of `row_count` without a gradient or a loss
    compared_rows: float = 0.0  # the rows of the next three sums; a replayed or shed batch has no S
    product: float = 0.0  # <G, S>
    synthetic_square: float = 0.0  # <S, S>
    gradient_square: float = 0.0  # <G, G>
    weight_product: float = 0.0  # in feedback sums, <G, the weights of G's forward pass>
    norm_share: float = 0.0  # `row_count` times the stage's share of the model's squared gradient norm, if it is known

    @property
    def has_vector(self) -> bool:
        return self.row_count > self.shed_rows


class EncodedSum(NamedTuple):
    """Views of encoded sums."""

    items: Array
    statistics: Statistics
    trailer: memoryview


_HEADER = struct.Struct(f"<II{len(Statistics._fields)}d")  # item size, item count and statistics
_DTYPE_NAMES = {4: "float32", 2: "bfloat16"}
_NO_ROWS = Statistics()
_RELEASED_SIZE_MIN = 1 << 22  # from this many values, a sum that has been taken returns its memory


def view_sums(data: bytes) -> EncodedSum:
    item_size, item_count, *statistics = _HEADER.unpack_from(data)
    items = view_items(data, _HEADER.size, _DTYPE_NAMES[item_size], item_count)
    return EncodedSum(items, Statistics(*statistics), memoryview(data)[_HEADER.size + items.nbytes :])


def create_sums(
    size: int, write: Callable[[Array], None], statistics: Statistics, dtype_name: str, trailer: bytes
) -> bytes:
    """Return encoded sums whose `size` items `write` produces."""
    header = _HEADER.pack(4 if dtype_name == "float32" else 2, size, *statistics)
    return create_encoded(header, size, dtype_name, write, trailer)


def encode_sums(vector: Array, statistics: Statistics, dtype_name: str, trailer: bytes = b"") -> bytes:
    return create_sums(len(vector), partial(write_items, vector), statistics, dtype_name, trailer)


def add_statistics(total: Statistics, statistics: Statistics) -> Statistics:
    return Statistics(*map(sum, zip(total, statistics, strict=True))) if total.row_count else statistics


class HostGradientSum:
    """A gradient sum for parameters of the given `sizes`. `vector` is undefined until `has_vector`.

    Its memory is not touched before the first term, so an unused sum costs none.
    """

    def __init__(self, sizes: Sequence[int], item_count: int | None = None) -> None:
        """A sum that only gets encoded sums may give their `item_count` instead of `sizes`."""
        self._bounds, self.statistics = np.cumsum([0, *sizes]).tolist(), _NO_ROWS
        self._allocate_vector(self._bounds[-1] + len(sizes) if item_count is None else item_count)

    def _allocate_vector(self, item_count: int) -> None:
        self.vector = allocate_floats(item_count)
        *self._parts, self.flags = np.split(self.vector, self._bounds[1:])

    def add_gradients(self, gradients: Sequence[Array | None], statistics: Statistics, factor: float = 1.0) -> None:
        """Add `factor` times a flat gradient for each parameter, or None for one that got no gradient."""
        is_first = not self.statistics.has_vector
        self.statistics = add_statistics(self.statistics, statistics)
        if not statistics.has_vector:
            return
        for part, gradient in zip(self._parts, gradients, strict=True):
            if gradient is None:
                if is_first:
                    part.fill(0)
            elif is_first and factor == 1:
                part[:] = gradient
            elif is_first:
                np.multiply(gradient, factor, part)
            else:
                native.add_scaled(part, gradient, factor)
        flags = [gradient is not None for gradient in gradients]
        if all(flags):
            self.flags.fill(1)
        else:
            self.flags[:] = flags if is_first else np.logical_or(flags, self.flags)

    def add_sums(self, sums: EncodedSum) -> None:
        if sums.statistics.has_vector and self.statistics.has_vector:
            add_items(self.vector, sums.items)
        elif sums.statistics.has_vector:
            read_items(sums.items, self.vector)
        self.statistics = add_statistics(self.statistics, sums.statistics)

    def take_encoded(self, dtype_name: str, trailer: bytes = b"") -> bytes:
        vector = self.vector if self.statistics.has_vector else self.vector[:0]
        if len(vector) >= _RELEASED_SIZE_MIN:
            self._allocate_vector(len(vector))
        return encode_sums(vector, self.take_statistics(), dtype_name, trailer)

    def take_statistics(self) -> Statistics:
        """Reset the sum. `vector` keeps its values until the next term."""
        statistics, self.statistics = self.statistics, _NO_ROWS
        return statistics
