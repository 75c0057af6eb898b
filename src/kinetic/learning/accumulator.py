"""The replica's half of the learning rule, for any back end, which only has to compute weight gradients.

    forward:    estimate = sums.add_synthetic(stage_gradients, head_gradients, row_count, head_loss, seed)
                estimate = sums.add_shed(row_count), if the head is skipped
    backward:   sums.add_interim(estimate, stage_gradients, row_count, trust)
                sums.add_feedback(estimate, stage_gradients, row_count, loss, weight_product)

A stage without a head calls `add_update` with its true gradient. Gradients are flat float32 sums over rows, in layout
order, and None for a parameter that got no gradient.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array, Layout
from kinetic.learning.sums import HostGradientSum, Statistics
from kinetic.learning.wire import check_finite, read_items, require_finite, view_items

Gradients = Sequence[Any]  # arrays, or the tensors that other `GradientOperations` take

# A count sketch estimates <G, S> to within |G| |S| / sqrt(size), independently for each batch.
SKETCH_SIZE, _SKETCH_WINDOW_COUNT = 512, 4096
_SIGNS = np.random.default_rng(0).choice(np.array([-1, 1], np.float32), SKETCH_SIZE + _SKETCH_WINDOW_COUNT)
_PARAMETER_STRIDE = 2039


class Weights(NamedTuple):
    """Views of one result of `FlatOptimizer.dump_weights`."""

    items: Array  # the encoded parameters of the stage and then of the head
    needs_head: bool  # false while synthetic gradients would weigh less in a step than late ones
    interim_trust: float  # the weight of this version's interim gradients
    trailer: memoryview


@dataclass(slots=True)
class Estimate:
    """What a saved context keeps of its batch's synthetic gradient. Its size is independent of the stage's."""

    sketch: Array | None = None  # of the synthetic weight gradient
    square_sum: float = 0.0
    seed: int = 0

    @property
    def nbytes(self) -> int:
        return 0 if self.sketch is None else self.sketch.nbytes


class GradientSum(Protocol):
    """See `HostGradientSum`."""

    def add_gradients(self, gradients: Gradients, statistics: Statistics, factor: float = 1.0) -> None: ...

    def take_encoded(self, dtype_name: str, trailer: bytes = b"") -> bytes: ...


class GradientOperations(Protocol):
    """The vector arithmetic of a `GradientAccumulator`. The checks raise `NonFiniteError`."""

    def create_sum(self, sizes: Sequence[int]) -> GradientSum: ...

    def check_gradients(self, gradients: Gradients) -> None: ...

    def sketch_gradients(self, gradients: Gradients, sizes: Sequence[int], seed: int) -> tuple[Array, float]:
        """Check a stage's gradients, and return their count sketch and their sum of squares."""


class HostOperations:
    def create_sum(self, sizes: Sequence[int]) -> HostGradientSum:
        return HostGradientSum(sizes)

    def check_gradients(self, gradients: Gradients) -> None:
        for gradient in gradients:
            if gradient is not None:
                check_finite(gradient, "the weight gradient")

    def sketch_gradients(self, gradients: Gradients, sizes: Sequence[int], seed: int) -> tuple[Array, float]:
        sketch, square_sum = np.zeros(SKETCH_SIZE, np.float32), 0.0
        for index, gradient in enumerate(gradients):
            if gradient is not None:
                square_sum += native.add_to_sketch(gradient, _SIGNS, seed + index * _PARAMETER_STRIDE, sketch)
        return sketch, require_finite(square_sum, "the weight gradient")


class GradientAccumulator:
    """The three sums of one replica. `head_layout` is empty at the last stage and under other rules."""

    def __init__(
        self, layout: Layout, head_layout: Layout, wire_dtype: str, operations: GradientOperations | None = None
    ) -> None:
        self._wire_dtype, self._size = wire_dtype, layout.size + head_layout.size
        sizes, head_sizes = ([math.prod(shape) for shape in item.shapes.values()] for item in (layout, head_layout))
        self._sizes, self._operations = sizes, operations or HostOperations()
        self._no_gradients = [None] * len(sizes + head_sizes)
        self._update, self._feedback, self._interim = map(
            self._operations.create_sum, (sizes + head_sizes, sizes, sizes)
        )

    def load_weights(self, data: bytes) -> Weights:
        items, scalars = view_items(data, 0, self._wire_dtype, self._size + 2), np.empty(2, np.float32)
        read_items(items[self._size :], scalars)
        needs_head, interim_trust = scalars.tolist()
        return Weights(items[: self._size], bool(needs_head), interim_trust, memoryview(data)[items.nbytes :])

    def add_update(self, gradients: Gradients, row_count: float, loss: float, norm_share: float = 0.0) -> None:
        """Add the true gradient of a stage without a head. `loss` is the mean over rows."""
        self._operations.check_gradients(gradients)
        self._update.add_gradients(
            gradients, Statistics(row_count, loss * row_count, norm_share=norm_share * row_count)
        )

    def add_synthetic(
        self, gradients: Gradients, head_gradients: Gradients, row_count: float, head_loss: float, seed: int
    ) -> Estimate:
        """Add the gradients of the head's loss. `seed` is any non-negative number that differs between batches."""
        self._operations.check_gradients(head_gradients)
        sketch, square_sum = self._operations.sketch_gradients(gradients, self._sizes, seed)
        self._update.add_gradients([*gradients, *head_gradients], Statistics(row_count, head_loss * row_count))
        return Estimate(sketch, square_sum, seed)

    def add_shed(self, row_count: float) -> Estimate:
        """Count a batch whose head and synthetic pass were skipped. The stage learns it from its late gradient."""
        self._update.add_gradients(self._no_gradients, Statistics(row_count, shed_rows=row_count))
        return Estimate()

    def add_interim(self, estimate: Estimate, gradients: Gradients, row_count: float, trust: float) -> None:
        """Replace the share `trust` of a batch's synthetic gradient."""
        comparison = (trust * value for value in self._compare_gradients(estimate, gradients, row_count))
        self._interim.add_gradients(gradients, Statistics(trust * row_count, 0.0, 0.0, *comparison), trust)

    def add_feedback(
        self,
        estimate: Estimate,
        gradients: Gradients,
        row_count: float,
        loss: float,
        weight_product: float,
        norm_share: float = 0.0,
    ) -> None:
        """`weight_product` is the inner product of `gradients` and the weights of the batch's forward pass."""
        comparison = self._compare_gradients(estimate, gradients, row_count)
        statistics = Statistics(row_count, loss * row_count, 0.0, *comparison, weight_product, norm_share * row_count)
        self._feedback.add_gradients(gradients, statistics)

    def take_update(self, *, is_remote: bool, trailer: bytes = b"") -> bytes:
        return self._update.take_encoded(self._wire_dtype if is_remote else "float32", trailer)

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._feedback.take_encoded(self._wire_dtype if is_remote else "float32")

    def take_interim(self, *, is_remote: bool) -> bytes:
        return self._interim.take_encoded(self._wire_dtype if is_remote else "float32")

    def _compare_gradients(
        self, estimate: Estimate, gradients: Gradients, row_count: float
    ) -> tuple[float, float, float, float]:
        """Return the fields of `Statistics` from `compared_rows` to `gradient_square`."""
        sketch, square_sum = self._operations.sketch_gradients(gradients, self._sizes, estimate.seed)
        if estimate.sketch is None:
            return 0.0, 0.0, 0.0, 0.0
        return row_count, native.sum_products(sketch, estimate.sketch), estimate.square_sum, square_sum
