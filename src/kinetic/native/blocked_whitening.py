"""The transforms of `kinetic.native.whitening` for a matrix that exceeds the cache. They only run compiled.

The transforms of both axes are one update of rank 2 R:

    (I + U S) X (I + V T) = X + [U, X V + U (S X) V] [S X; T]

That takes two sweeps over X instead of seven. Each goes by blocks of rows, which stay in the cache between products.
The rows of `workspace` hold the result and the two factors of the update.
"""

from typing import TYPE_CHECKING

from kinetic import native
from kinetic.native.epilogue import Epilogue
from kinetic.native.matrices import Array, multiply_operands, view_matrix
from kinetic.native.whitening import WORKSPACE_ROW_COUNT, Axis, compute_change_factor, view_tensor

if TYPE_CHECKING:  # `kernels` imports Numba
    from kinetic.native.kernels import MutableMatrix, MutableVector

_TILE_ROWS, _BLOCK_SIZE = 24, 48 << 10


def _count_block_rows(matrix: Array) -> int:
    return int(_TILE_ROWS * max(1, _BLOCK_SIZE // (_TILE_ROWS * matrix.shape[1])))


def _compute_update(matrix: Array, rows: Axis, columns: Axis, workspace: Array) -> tuple[Array, Array]:
    """Return the two factors of the update."""
    if len(workspace) != WORKSPACE_ROW_COUNT:
        raise ValueError
    (row_count, column_count), row_rank, column_rank = matrix.shape, len(rows.scaled_RN), len(columns.scaled_RN)
    left = view_matrix(workspace[1], row_count, row_rank + column_rank)
    right = view_matrix(workspace[2], row_rank + column_rank, column_count)
    for row in range(row_count):
        for index in range(row_rank):
            left[row, index] = rows.basis_NR[row, index]
    for index in range(len(right)):
        for column in range(column_count):
            right[index, column] = 0 if index < row_rank else columns.scaled_RN[index - row_rank, column]
    row_projection, column_projection, block_rows = right[:row_rank], left[:, row_rank:], _count_block_rows(matrix)
    for start in range(0, row_count, block_rows):
        stop = start + block_rows
        block, out = matrix[start:stop], column_projection[start:stop]
        multiply_operands(rows.scaled_RN[:, start:stop], block, row_projection, Epilogue.ADD, row_projection)
        multiply_operands(block, columns.basis_NR, out, Epilogue.NONE, out)
    core = view_matrix(workspace[2][right.size :], row_rank, column_rank)
    multiply_operands(row_projection, columns.basis_NR, core, Epilogue.NONE, core)
    multiply_operands(rows.basis_NR, core, column_projection, Epilogue.ADD, column_projection)
    return left, right


def _transform_block(matrix: Array, left: Array, right: Array, start: int, vector: Array) -> Array:
    """Write the block of rows from `start` on to `vector`, and return that part of it."""
    block = matrix[start : start + _count_block_rows(matrix)]
    out = view_matrix(vector, len(block), block.shape[1])
    multiply_operands(left[start : start + len(block)], right, out, Epilogue.ADD, block)
    return vector[: block.size]


def _transform_matrix(matrix: Array, rows: Axis, columns: Axis, workspace: Array) -> float:
    """Write both transforms without their factors to `workspace[0]`, and return the sum of squares."""
    (left, right), square_sum = _compute_update(matrix, rows, columns, workspace), 0.0
    for start in range(0, len(matrix), _count_block_rows(matrix)):
        vector = workspace[0][start * matrix.shape[1] :]
        square_sum += native.sum_squares(_transform_block(matrix, left, right, start, vector))
    return square_sum


def whiten_gradient_blocks(
    values: "MutableVector",
    row_count: int,
    row_state: "MutableVector",
    column_state: "MutableVector",
    workspace: "MutableMatrix",
    power: int,
) -> None:
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    factor = (float(rows.factor[0]) * float(columns.factor[0])) ** power
    for _ in range(power - 1):
        _transform_matrix(matrix, rows, columns, workspace)
        matrix = view_matrix(workspace[0], row_count, matrix.shape[1])
    left, right = _compute_update(matrix, rows, columns, workspace)
    for start in range(0, row_count, _count_block_rows(matrix)):
        # Each result replaces a block that has been read, and stays in the cache.
        result, offset = _transform_block(matrix, left, right, start, workspace[0]), start * matrix.shape[1]
        native.replace_nonzero(values[offset : offset + len(result)], result, factor)


def whiten_change_blocks(
    values: "MutableVector",
    row_count: int,
    row_state: "MutableVector",
    column_state: "MutableVector",
    workspace: "MutableMatrix",
    weights: "MutableVector",
    lasting_gain: float,
) -> None:
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    square_sum = _transform_matrix(matrix, rows, columns, workspace)
    factor = compute_change_factor(values, square_sum, rows, columns, lasting_gain)
    native.replace_change(weights, values, workspace[0][: len(values)], factor)
