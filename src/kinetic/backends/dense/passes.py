"""Runs the passes of `kinetic.native.dense`, compiled or with BLAS. Results are `get_scratch` arrays."""

import math
from typing import NamedTuple

import numpy as np

from kinetic import native
from kinetic.errors import DataError
from kinetic.learning.layout import Array
from kinetic.learning.workspace import get_scratch
from kinetic.native import dense
from kinetic.native.matrices import is_compiled_faster

_TILE_ROWS = 64
EMPTY = np.empty((0, 0), np.float32)
_NO_LABELS = np.empty(0, np.int32)


class Matrices(NamedTuple):
    """Weights or their gradients. `out` is the output layer of the head, or of the chain at the last stage."""

    up: Array = EMPTY
    down: Array = EMPTY
    head_up: Array = EMPTY
    head_down: Array = EMPTY
    out: Array = EMPTY
    input: Array = EMPTY


NO_MATRICES = Matrices()


class PassRunner:
    """Runs passes whose matrices are no larger than `weights`.

    With `allows_bfloat16`, the operands of products are rounded to bfloat16 where that is faster. Sums are float32.
    """

    def __init__(self, weights: Matrices, *, allows_bfloat16: bool) -> None:
        size = max(matrix.size for matrix in weights)
        self._dimension = max(max(matrix.shape) for matrix in weights)
        # Small chunks stay in the first cache, and large weights need more rows for each time that they are read.
        self._chunk_rows = _TILE_ROWS * (1 + math.isqrt(size) // (2 * _TILE_ROWS))
        self._is_compiled = is_compiled_faster(size)
        self._functions = native if self._is_compiled else dense
        is_packed = self._is_compiled and allows_bfloat16 and native.has_fast_bfloat16()
        self._packed_shape = (dense.PACKED_ROW_COUNT, size) if is_packed else EMPTY.shape

    def project_features(self, input_WF: Array, features_RF: Array) -> Array:
        input_FW, x_WR = get_scratch("input", *input_WF.T.shape), get_scratch("x", len(input_WF), len(features_RF))
        native.transpose_matrix(input_WF, input_FW)
        self._functions.project_features(features_RF, input_FW, x_WR, *self._get_workspace(len(features_RF)))
        return x_WR

    def run_pass(
        self,
        weights: Matrices,
        x_WR: Array,
        *,
        labels: Array = _NO_LABELS,
        features_RF: Array = EMPTY,
        output_gradient_WR: Array = EMPTY,
        gradients: Matrices = NO_MATRICES,
        output_WR: Array = EMPTY,
        x_gradient_WR: Array = EMPTY,
    ) -> float:
        """See `run_dense_pass`. `labels` are int32 classes or float32 targets. One result may overwrite `x_WR`."""
        workspace, chunk_rows = self._get_workspace(x_WR.shape[1])
        loss_inputs = (_NO_LABELS, labels.reshape(len(labels), -1)) if labels.dtype.kind == "f" else (labels, EMPTY)
        try:
            loss_sum: float = self._functions.run_dense_pass(
                *(x_WR, features_RF, *loss_inputs, output_gradient_WR, *weights[:-1]),
                *(*gradients, output_WR, x_gradient_WR),
                *(workspace, get_scratch("packed_weights", *self._packed_shape), chunk_rows),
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
