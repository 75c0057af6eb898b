"""`kinetic.native.whitening` for a matrix that exceeds the cache.

The transforms of both axes are one update of rank 2 R:

    (I + U S) X (I + V T) = X + [U, X V + U (S X) V] [S X; T]

That takes two sweeps over X instead of seven. Each goes by blocks of rows, which stay in the cache between products.
"""

import math
from collections.abc import Iterator

import numpy as np

from kinetic import native
from kinetic.native.epilogue import Epilogue
from kinetic.native.matrices import Array, view_matrix
from kinetic.native.whitening import SQUARE_SUM_MIN, Axis, observe_gradient, update_transforms, view_tensor

__all__ = ["observe_gradient", "update_transforms", "whiten_change", "whiten_gradient"]

_TILE_ROWS, _BLOCK_SIZE = 24, 48 << 10


def _iterate_blocks(matrix: Array) -> Iterator[slice]:
    row_count = _TILE_ROWS * max(1, _BLOCK_SIZE // (_TILE_ROWS * matrix.shape[1]))
    return (slice(start, start + row_count) for start in range(0, len(matrix), row_count))


def _add_product(left: Array, right: Array, operand: Array, out: Array) -> None:
    native.multiply_matrices(left, right, out, Epilogue.ADD, operand, False, 1.0)


def _compute_update(matrix: Array, rows: Axis, columns: Axis) -> tuple[Array, Array]:
    """Return the two factors of the update."""
    row_rank = len(rows.scaled_RN)
    left = np.concatenate([rows.basis_NR, np.zeros((len(matrix), len(columns.scaled_RN)), np.float32)], axis=1)
    right = np.concatenate([np.zeros((row_rank, matrix.shape[1]), np.float32), columns.scaled_RN])
    row_projection, column_projection = right[:row_rank], left[:, row_rank:]
    for block in _iterate_blocks(matrix):
        _add_product(rows.scaled_RN[:, block], matrix[block], row_projection, row_projection)
        _add_product(matrix[block], columns.basis_NR, column_projection[block], column_projection[block])
    with np.errstate(all="ignore"):  # The callers check their results.
        _add_product(rows.basis_NR, row_projection @ columns.basis_NR, column_projection, column_projection)
    return left, right


def _transform_matrix(matrix: Array, rows: Axis, columns: Axis, vector: Array) -> tuple[Array, float]:
    """Write both transforms without their factors to `vector`. Return that matrix, and its sum of squares."""
    (left, right), out, square_sum = _compute_update(matrix, rows, columns), view_matrix(vector, *matrix.shape), 0.0
    for block in _iterate_blocks(matrix):
        _add_product(left[block], right, matrix[block], out[block])
        square_sum += native.sum_squares(out[block].ravel())
    return out, square_sum


def whiten_gradient(
    values: Array, row_count: int, row_state: Array, column_state: Array, workspace: Array, power: int
) -> None:
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    source, factor = matrix, (float(rows.factor[0]) * float(columns.factor[0])) ** power
    for _ in range(power - 1):
        source, _ = _transform_matrix(source, rows, columns, workspace[0])
    left, right = _compute_update(source, rows, columns)
    for block in _iterate_blocks(matrix):
        out = view_matrix(workspace[1], *matrix[block].shape)
        _add_product(left[block], right, source[block], out)
        native.replace_nonzero(matrix[block].ravel(), out.ravel(), factor)


def whiten_change(
    values: Array,
    row_count: int,
    row_state: Array,
    column_state: Array,
    workspace: Array,
    weights: Array,
    norm_ratio_min: float,
) -> None:
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    result, square_sum = _transform_matrix(matrix, rows, columns, workspace[0])
    factor_min = norm_ratio_min * math.sqrt(native.sum_squares(values) / max(square_sum, SQUARE_SUM_MIN))
    factor = max(float(rows.factor[0]) * float(columns.factor[0]), factor_min)
    native.replace_change(weights, values, result.ravel(), factor)
