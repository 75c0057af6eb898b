"""The arithmetic of `kinetic.learning.whitening` for one tensor, in the two ways of `kinetic.native.matrices`.

`values` is a flat matrix of `row_count` rows. `row_state` and `column_state` hold the `Axis` of its two axes, which has
rank 0 if it is not whitened. Array names end in their dimensions: N is the size of an axis, M that of the other axis,
and R the rank.
"""

import math
from typing import TYPE_CHECKING, NamedTuple

from kinetic import native
from kinetic.native.epilogue import Epilogue
from kinetic.native.matrices import Array, multiply_operands, view_matrix

if TYPE_CHECKING:  # `kernels` imports Numba
    from kinetic.native.kernels import MutableMatrix, MutableVector

# The rows of `workspace`. Each has space for the matrix, and for the basis of either axis.
_FIRST, _SECOND, _PROJECTION, WORKSPACE_ROW_COUNT = range(4)
SQUARE_SUM_MIN = 1e-30
MEAN_SHARE_MAX = 0.1  # of the energy in a direction; from it, the direction is not attenuated
REVERSAL_GAIN = 2.0  # a gradient with a negative cosine c to the mean multiplies it by 1 + REVERSAL_GAIN * c


class Axis(NamedTuple):
    """Tracks the leading eigenvectors of a covariance of trace 1 by orthogonal iteration.

    Its transform is `factor[0] * (I + basis_NR @ scaled_RN)`. Those two follow from the other fields.
    """

    basis_NR: Array
    products_NR: Array  # of the covariance and the basis
    variances_R: Array
    exponents_R: Array
    factor: Array  # one value
    scaled_RN: Array


def count_state_values(size: int, rank: int) -> tuple[int, int]:
    """Return the length of an axis's state, and that of its start, from which `update_transforms` derives the rest."""
    return (3 * size + 2) * rank + 1, (2 * size + 2) * rank


def view_axis(state: Array, size: int) -> Axis:
    rank = (len(state) - 1) // (3 * size + 2)
    if len(state) != (3 * size + 2) * rank + 1 or not 0 <= rank <= size:
        raise ValueError
    start = (2 * size + 2) * rank
    return Axis(
        view_matrix(state, size, rank),
        view_matrix(state[size * rank :], size, rank),
        state[start - 2 * rank : start - rank],
        state[start - rank : start],
        state[start : start + 1],
        view_matrix(state[start + 1 :], rank, size),
    )


def view_tensor(values: Array, row_count: int, row_state: Array, column_state: Array) -> tuple[Array, Axis, Axis]:
    if row_count < 1 or len(values) % row_count:
        raise ValueError
    column_count = len(values) // row_count
    return (
        view_matrix(values, row_count, column_count),
        view_axis(row_state, row_count),
        view_axis(column_state, column_count),
    )


def _multiply_matrices(left: Array, right: Array, vector: Array) -> Array:
    out = view_matrix(vector, len(left), right.shape[1])
    multiply_operands(left, right, out, Epilogue.NONE, out)
    return out


def _transform_matrix(matrix: Array, rows: Axis, columns: Axis, power: int, workspace: Array) -> tuple[Array, float]:
    """Apply both transforms `power` times. Return the flat result without their factors, and the product of those."""
    if len(workspace) != WORKSPACE_ROW_COUNT or power < 1 or not len(rows.scaled_RN) + len(columns.scaled_RN):
        raise ValueError
    index = _FIRST
    for step in range(2 * power):
        axis = columns if step % 2 else rows
        if len(axis.scaled_RN):
            index = _FIRST + _SECOND - index
            out = view_matrix(workspace[index], len(matrix), matrix.shape[1])
            if step % 2:
                projection = _multiply_matrices(matrix, axis.basis_NR, workspace[_PROJECTION])
                multiply_operands(projection, axis.scaled_RN, out, Epilogue.ADD, matrix)
            else:
                projection = _multiply_matrices(axis.scaled_RN, matrix, workspace[_PROJECTION])
                multiply_operands(axis.basis_NR, projection, out, Epilogue.ADD, matrix)
            matrix = out
    return workspace[index][: matrix.size], (float(rows.factor[0]) * float(columns.factor[0])) ** power


def _update_transform(axis: Axis) -> None:
    native.transpose_matrix(axis.basis_NR, axis.scaled_RN)
    axis.factor[0] = 1
    if len(axis.scaled_RN):
        axis.factor[0] = native.scale_basis(axis.scaled_RN, axis.variances_R, axis.exponents_R)


def _observe_deviation(axis: Axis, deviation_NM: Array, rate: float, workspace: Array) -> None:
    """The squares of `deviation_NM` sum to `rate`."""
    projection_MR = _multiply_matrices(deviation_NM.T, axis.basis_NR, workspace[_PROJECTION])
    native.add_decayed(axis.products_NR, _multiply_matrices(deviation_NM, projection_MR, workspace[_SECOND]), 1 - rate)


def _renew_basis(axis: Axis, mean_NM: Array, variance_sum: float, workspace: Array) -> None:
    products_RN = view_matrix(workspace[_SECOND], len(axis.scaled_RN), len(axis.basis_NR))
    native.transpose_matrix(axis.products_NR, products_RN)
    native.orthonormalize_rows(products_RN, axis.scaled_RN, axis.variances_R)
    native.transpose_matrix(products_RN, axis.products_NR)
    native.transpose_matrix(axis.scaled_RN, axis.basis_NR)
    means_MR = _multiply_matrices(mean_NM.T, axis.basis_NR, workspace[_PROJECTION])
    native.compute_exponents(means_MR, axis.variances_R, axis.exponents_R, variance_sum, MEAN_SHARE_MAX)
    _update_transform(axis)


def update_transforms(
    values: "MutableVector", row_count: int, row_state: "MutableVector", column_state: "MutableVector"
) -> None:
    _, rows, columns = view_tensor(values, row_count, row_state, column_state)
    _update_transform(rows)
    _update_transform(columns)


def observe_gradient(
    values: "MutableVector",
    row_count: int,
    row_state: "MutableVector",
    column_state: "MutableVector",
    workspace: "MutableMatrix",
    mean: "MutableVector",
    mean_rate: float,
    covariance_rate: float,
    renews_bases: bool,
) -> None:
    """Advance the moving averages by the gradient `values`, divided by its norm."""
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    if len(workspace) != WORKSPACE_ROW_COUNT:
        raise ValueError
    gradient_square_sum = native.sum_squares(values)
    if gradient_square_sum < SQUARE_SUM_MIN:
        return
    scale, deviation = 1 / math.sqrt(gradient_square_sum), workspace[_FIRST][: len(values)]
    cosine = scale * native.sum_products(values, mean) / math.sqrt(native.sum_squares(mean) + SQUARE_SUM_MIN)
    retention = min(1.0, max(0.0, 1 + REVERSAL_GAIN * cosine))
    square_sum = native.subtract_mean(values, mean, deviation, scale, retention, mean_rate)
    native.scale_values(deviation, math.sqrt(covariance_rate / max(square_sum, SQUARE_SUM_MIN)))
    deviation_NM = view_matrix(deviation, len(matrix), matrix.shape[1])
    _observe_deviation(rows, deviation_NM, covariance_rate, workspace)
    _observe_deviation(columns, deviation_NM.T, covariance_rate, workspace)
    if renews_bases:
        mean_NM, variance_sum = view_matrix(mean, len(matrix), matrix.shape[1]), max(0.0, 1 - native.sum_squares(mean))
        _renew_basis(rows, mean_NM, variance_sum, workspace)
        _renew_basis(columns, mean_NM.T, variance_sum, workspace)


def whiten_gradient(
    values: "MutableVector",
    row_count: int,
    row_state: "MutableVector",
    column_state: "MutableVector",
    workspace: "MutableMatrix",
    power: int,
) -> None:
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    result, factor = _transform_matrix(matrix, rows, columns, power, workspace)
    native.replace_nonzero(values, result, factor)


def compute_change_factor(change: Array, square_sum: float, rows: Axis, columns: Axis, lasting_gain: float) -> float:
    """Return the factor that gives a transform of `change`, whose squares sum to `square_sum`, the norm of `change`.

    That norm is up to `1 + lasting_gain` times as large while the gradient has a mean along a leading direction.
    """
    exponent = 1.0
    for axis in (rows, columns):
        if len(axis.exponents_R):
            exponent = min(exponent, float(axis.exponents_R[0]))
    norm_ratio = 1 + lasting_gain * (1 - exponent)
    return norm_ratio * math.sqrt(native.sum_squares(change) / max(square_sum, SQUARE_SUM_MIN))


def whiten_change(
    values: "MutableVector",
    row_count: int,
    row_state: "MutableVector",
    column_state: "MutableVector",
    workspace: "MutableMatrix",
    weights: "MutableVector",
    lasting_gain: float,
) -> None:
    matrix, rows, columns = view_tensor(values, row_count, row_state, column_state)
    result, _ = _transform_matrix(matrix, rows, columns, 1, workspace)
    factor = compute_change_factor(values, native.sum_squares(result), rows, columns, lasting_gain)
    native.replace_change(weights, values, result, factor)
