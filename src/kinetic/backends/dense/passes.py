"""Runs the passes of `kinetic.native.dense`, compiled or with BLAS."""

import math
from typing import NamedTuple

import numpy as np

from kinetic import native
from kinetic.errors import DataError
from kinetic.learning.layout import Array
from kinetic.learning.wire import require_finite
from kinetic.learning.workspace import get_scratch
from kinetic.native import dense
from kinetic.native.matrices import is_compiled_faster

# The item sizes of activations and of their gradients for each `training.wire_dtype`. The rounding errors of
# activations add up along the residual stream, so they need 16 bits (journal/learning-precision.md).
BOUNDARY_ITEM_BYTES = {"bfloat16": (2, 1), "float32": (4, 4)}
NO_BYTES = memoryview(bytearray())
EMPTY = np.empty((0, 0), np.float32)
_NO_LABELS = np.empty(0, np.int32)


class Matrices(NamedTuple):
    """Weights or their gradients. `out` is the output layer of the head, or of the chain at the last stage."""

    up: Array = EMPTY
    down: Array = EMPTY
    head_up: Array = EMPTY
    head_down: Array = EMPTY
    out: Array = EMPTY
    second_up: Array = EMPTY  # of the head's second block
    second_down: Array = EMPTY
    input: Array = EMPTY


NO_MATRICES = Matrices()


class PassRunner:
    """Runs passes whose matrices are no larger than `weights`, on the boundaries of `kinetic.native.boundary_kernels`.

    With `allows_packing`, the operands of products are rounded to 16 bits where that is faster. Sums have 32 bits.
    """

    def __init__(self, weights: Matrices, wire_dtype: str = "float32", *, allows_packing: bool) -> None:
        size, block_rows = max(matrix.size for matrix in weights), dense.BLOCK_ROW_COUNT
        self._dimension = max(max(matrix.shape) for matrix in weights)
        # Small chunks stay in the first cache, and large weights need more rows for each time that they are read.
        self._chunk_rows = block_rows * (1 + math.isqrt(size) // (2 * block_rows))
        self._is_compiled = is_compiled_faster(size)
        self._functions = native if self._is_compiled else dense
        is_packed = (
            self._is_compiled and allows_packing and native.has_fast_packing(max(self._dimension, self._chunk_rows))
        )
        self._packed_shape = (dense.PACKED_ROW_COUNT, size) if is_packed else EMPTY.shape
        self._item_bytes, self._square_sums = BOUNDARY_ITEM_BYTES[wire_dtype], np.zeros(2, np.float32)
        self.activation_row_bytes, self.gradient_row_bytes = (
            dense.count_row_bytes(len(weights.down), item_bytes) for item_bytes in self._item_bytes
        )

    def project_features(self, input_WF: Array, features_RF: Array, x: memoryview) -> float:
        """Write the boundary `x`, and return its sum of squares."""
        workspace = self._get_workspace(len(features_RF))
        square_sum: float = self._functions.project_features(features_RF, input_WF, x, *workspace, self._item_bytes[0])
        return square_sum

    def require_finite_results(self) -> None:
        """Check the boundaries that the last pass has written."""
        output_square_sum, gradient_square_sum = self._square_sums.tolist()
        require_finite(output_square_sum, "the stage's output")
        require_finite(gradient_square_sum, "the gradient of the stage's input")

    def run_pass(
        self,
        weights: Matrices,
        x: memoryview,
        *,
        labels: Array = _NO_LABELS,
        features_RF: Array = EMPTY,
        output_gradient: memoryview = NO_BYTES,
        gradients: Matrices = NO_MATRICES,
        output: memoryview = NO_BYTES,
        x_gradient: memoryview = NO_BYTES,
    ) -> float:
        """See `run_dense_pass`. `labels` are int32 classes or float32 targets. `output` may overwrite `x`."""
        workspace, chunk_rows = self._get_workspace(len(x) // self.activation_row_bytes)
        loss_inputs = (_NO_LABELS, labels.reshape(len(labels), -1)) if labels.dtype.kind == "f" else (labels, EMPTY)
        try:
            loss_sum: float = self._functions.run_dense_pass(
                *(x, output_gradient, output, x_gradient, features_RF, *loss_inputs, *weights[:-1], *gradients),
                *(self._square_sums, workspace, get_scratch("packed_weights", *self._packed_shape), chunk_rows),
                *self._item_bytes,
            )
        except ValueError:
            if labels.dtype.kind == "f" or 0 <= labels.min(initial=0) <= labels.max(initial=0) < len(weights.out):
                raise
            raise DataError(
                f"Expected labels from 0 to {len(weights.out) - 1}; got {labels.min()} to {labels.max()}."
            ) from None
        return loss_sum

    def _get_workspace(self, row_count: int) -> tuple[Array, int]:
        """Also return the rows of a chunk. BLAS takes all rows at once, since NumPy cannot add a product in place."""
        chunk_rows = self._chunk_rows if self._is_compiled else row_count
        return get_scratch("dense", dense.WORKSPACE_ROW_COUNT, self._dimension * chunk_rows), chunk_rows
