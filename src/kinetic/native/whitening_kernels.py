"""The kernels of `kinetic.native.whitening`, under the conventions of `kinetic.native.kernels`."""

from typing import Any

import numpy as np
from numba.extending import register_jitable

from kinetic.native.kernels import Matrix, MutableMatrix, MutableVector, Vector

_ZERO, _ONE, _TWO = np.float32(0), np.float32(1), np.float32(2)
_SQUARE_SUM_MIN, _PRODUCT_MIN = np.float32(1e-30), np.float32(1e-12)


def scale_values(values: MutableVector, factor: float) -> None:
    for index in range(len(values)):
        values[index] *= factor


def subtract_mean(
    values: Vector, mean: MutableVector, deviation: MutableVector, scale: float, retention: float, rate: float
) -> Any:
    """Multiply `mean` by `retention`, write `scale * values - mean`, and move `mean` by `rate` of that.

    Return the sum of squares of `deviation`. Small values of `mean` become 0, before they decay to subnormals.
    """
    if not len(values) == len(mean) == len(deviation):
        raise ValueError
    total = _ZERO
    for index in range(len(values)):
        previous = _ZERO if abs(mean[index]) < _PRODUCT_MIN else retention * mean[index]
        deviation[index] = difference = scale * values[index] - previous
        mean[index] = previous + rate * difference
        total += difference * difference
    return total


def add_decayed(total: MutableMatrix, values: Matrix, retention: float) -> None:
    if total.shape != values.shape:
        raise ValueError
    for row in range(len(total)):
        for column in range(total.shape[1]):
            total[row, column] = retention * total[row, column] + values[row, column]


@register_jitable(_nrt=False, inline="always")  # type: ignore[untyped-decorator]
def _reflect_vector(vector: Any, reflector: Any) -> None:
    product = _ZERO
    for index in range(len(vector)):
        product += vector[index] * reflector[index]
    for index in range(len(vector)):
        vector[index] -= product * reflector[index]


def orthonormalize_rows(products_RN: MutableMatrix, basis_RN: MutableMatrix, variances_R: MutableVector) -> None:
    """Write Q.T and the magnitudes of R's diagonal for `products_RN.T`, and replace each row by their product.

    Householder reflections keep the basis orthonormal at any rank of the products. Small values become 0, before they
    decay to subnormals, which are slow.
    """
    rank, size = products_RN.shape
    if basis_RN.shape != products_RN.shape or len(variances_R) != rank or rank > size:
        raise ValueError
    for row in range(rank):
        reflector, pivot, square_sum = products_RN[row], products_RN[row, row], _ZERO
        reflector[: row + 1] = 0
        for index in range(size):
            square_sum += reflector[index] * reflector[index]
        variances_R[row] = norm = np.sqrt(square_sum + pivot * pivot)
        reflector[row] = pivot - norm if pivot < _ZERO else pivot + norm
        factor = _ZERO if square_sum < _SQUARE_SUM_MIN else _ONE / np.sqrt(norm * (norm + abs(pivot)))
        for index in range(size):
            reflector[index] *= factor
        for later_row in range(row + 1, rank):
            _reflect_vector(products_RN[later_row], reflector)
    basis_RN[:] = 0
    for row in range(rank - 1, -1, -1):
        basis_RN[row, row] = _ONE
        for later_row in range(row, rank):
            _reflect_vector(basis_RN[later_row], products_RN[row])
    for row in range(rank):
        variances_R[row] = variance = _ZERO if variances_R[row] < _PRODUCT_MIN else variances_R[row]
        for index in range(size):
            basis_RN[row, index] = value = _ZERO if abs(basis_RN[row, index]) < _PRODUCT_MIN else basis_RN[row, index]
            products_RN[row, index] = value * variance


def compute_exponents(
    means_MR: Matrix, variances_R: Vector, exponents_R: MutableVector, variance_sum: float, mean_share_max: float
) -> None:
    """Each exponent falls from 1 to 0 as the mean's share of the energy in its direction rises to `mean_share_max`."""
    if not means_MR.shape[1] == len(variances_R) == len(exponents_R):
        raise ValueError
    exponents_R[:] = 0
    for row in range(len(means_MR)):
        for index in range(len(exponents_R)):
            exponents_R[index] += means_MR[row, index] * means_MR[row, index]
    for index in range(len(exponents_R)):
        mean_share = exponents_R[index] / (exponents_R[index] + variance_sum * variances_R[index] + _SQUARE_SUM_MIN)
        exponents_R[index] = max(_ZERO, _ONE - mean_share / mean_share_max)


def scale_basis(basis_RN: MutableMatrix, variances_R: Vector, exponents_R: Vector) -> Any:
    """Return the complement's factor, and multiply each row by its own factor over that, minus 1."""
    rank, size = basis_RN.shape
    if not len(variances_R) == len(exponents_R) == rank:
        raise ValueError
    remainder = _ONE
    for row in range(rank):
        remainder -= variances_R[row]
    complement_factor = np.sqrt(_TWO / (_ONE + max(_ZERO, remainder) * np.float32(size / max(1, size - rank))))
    for row in range(rank):
        variance = np.float32(size) * variances_R[row]
        factor = np.sqrt(_TWO / (_ONE + min(variance, variance ** exponents_R[row]))) / complement_factor - _ONE
        for index in range(size):
            basis_RN[row, index] *= factor
    return complement_factor


def replace_nonzero(values: MutableVector, replacements: Vector, factor: float) -> None:
    if len(values) != len(replacements):
        raise ValueError
    for index in range(len(values)):
        values[index] = _ZERO if values[index] == _ZERO else factor * replacements[index]


def replace_change(weights: MutableVector, change: MutableVector, replacements: Vector, factor: float) -> None:
    """Like `replace_nonzero`, for a `change` that `weights` already have."""
    if not len(weights) == len(change) == len(replacements):
        raise ValueError
    for index in range(len(weights)):
        replacement = _ZERO if change[index] == _ZERO else factor * replacements[index]
        weights[index] += replacement - change[index]
        change[index] = replacement
