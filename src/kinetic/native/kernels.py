"""The source of the compiled kernels. Only `compiler` imports it; other modules call `kinetic.native.NAME`.

The annotations are the signatures. Arrays are C-contiguous unless they are strided, and a `float` is a float32.
Indexing is unchecked, so each kernel first raises `ValueError` unless every size and index is valid.
Kernels cannot allocate arrays.
"""

import math
from typing import Annotated, Any

import numpy as np
from numba import types
from numba.extending import register_jitable
from numpy.typing import NDArray

from kinetic.native.epilogue import Epilogue
from kinetic.native.intrinsics import HAS_AVX2, TILE_SIZE, prefetch_item, transpose_tile

Vector = Annotated[NDArray[Any], types.Array(types.float32, 1, "C", readonly=True)]
Matrix = Annotated[NDArray[Any], types.Array(types.float32, 2, "C", readonly=True)]
Bfloat16Vector = Annotated[NDArray[Any], types.Array(types.uint16, 1, "C", readonly=True)]
Bytes = Annotated[bytes | memoryview, types.Array(types.uint8, 1, "C", readonly=True)]
Indices = Annotated[NDArray[Any], types.Array(types.int64, 1, "C", readonly=True)]
Labels = Annotated[NDArray[Any], types.Array(types.int32, 1, "C", readonly=True)]
MutableVector = Annotated[NDArray[Any], types.Array(types.float32, 1, "C")]
MutableMatrix = Annotated[NDArray[Any], types.Array(types.float32, 2, "C")]
MutableBfloat16Vector = Annotated[NDArray[Any], types.Array(types.uint16, 1, "C")]
MutableBytes = Annotated[bytearray | memoryview, types.Array(types.uint8, 1, "C")]
StridedMatrix = Annotated[NDArray[Any], types.Array(types.float32, 2, "A", readonly=True)]
MutableStridedMatrix = Annotated[NDArray[Any], types.Array(types.float32, 2, "A")]
MutableStridedVector = Annotated[NDArray[Any], types.Array(types.float32, 1, "A")]

_ZERO, _ONE = np.float32(0), np.float32(1)  # a Python literal would promote the arithmetic to float64
_SMALL_VALUE_MAX = np.float32(1e-24)
_LOG2_E, _LN_2 = np.float32(math.log2(math.e)), np.float32(math.log(2))
_EXPONENT_MIN = np.float32(-40)  # products of smaller probabilities would be subnormal
_EXPONENTIAL_SERIES = tuple(np.float32(1 / math.factorial(order)) for order in range(6, -1, -1))
_PREFETCH_ROW_COUNT = 4
_SKETCH_STRIDE = 1543  # a prime, so that consecutive blocks visit every window


@register_jitable(_nrt=False, inline="always")
def _convert_bfloat16(bits: Any) -> Any:
    return np.uint32(np.uint32(bits) << 16).view(np.float32)


@register_jitable(_nrt=False, inline="always")
def _flush_small(value: Any) -> Any:
    """Zero a value that would otherwise decay to a subnormal, which is slow."""
    return _ZERO if abs(value) < _SMALL_VALUE_MAX else value


@register_jitable(_nrt=False, inline="always")
def _compute_exponential(value: Any) -> Any:
    """Return e^`value` for `value` <= 0, or NaN for NaN. Unlike the C library's function, it is vectorized."""
    exponent = _LOG2_E * (_EXPONENT_MIN if value < _EXPONENT_MIN else value)
    integer = np.rint(exponent if exponent <= _ZERO else _ZERO)
    rest, result = (exponent - integer) * _LN_2, _ZERO
    for coefficient in _EXPONENTIAL_SERIES:
        result = result * rest + coefficient
    return result * np.int32(np.int32(integer) + 127 << 23).view(np.float32)


def encode_bfloat16(values: Vector, out: MutableBfloat16Vector) -> None:
    """Round finite values to nearest, with ties away from zero."""
    if len(values) != len(out):
        raise ValueError
    for index in range(len(values)):
        out[index] = (np.float32(values[index]).view(np.uint32) + 0x8000) >> 16


def decode_bfloat16(values: Bfloat16Vector, out: MutableVector) -> None:
    if len(values) != len(out):
        raise ValueError
    for index in range(len(values)):
        out[index] = _convert_bfloat16(values[index])


def add_scaled_bfloat16(total: MutableVector, values: Bfloat16Vector, factor: float) -> None:
    if len(values) != len(total):
        raise ValueError
    for index in range(len(values)):
        total[index] += factor * _convert_bfloat16(values[index])


def add_scaled(total: MutableVector, values: Vector, factor: float) -> None:
    if len(values) != len(total):
        raise ValueError
    for index in range(len(values)):
        total[index] += factor * values[index]


def sum_squares(values: Vector) -> Any:
    total = _ZERO
    for index in range(len(values)):
        total += values[index] * values[index]
    return total


def sum_products(values: Vector, weights: Vector) -> Any:
    if len(values) != len(weights):
        raise ValueError
    total = _ZERO
    for index in range(len(values)):
        total += values[index] * weights[index]
    return total


def sum_products_bfloat16(values: Bfloat16Vector, weights: Vector) -> Any:
    if len(values) != len(weights):
        raise ValueError
    total = _ZERO
    for index in range(len(values)):
        total += _convert_bfloat16(values[index]) * weights[index]
    return total


def sum_rows(matrix: Matrix, out: MutableStridedVector, epilogue: int) -> None:
    """Write the sum of each row to `out`, or add it if `epilogue` is ADD."""
    if len(out) != len(matrix):
        raise ValueError
    for row in range(len(matrix)):
        total = _ZERO
        for column in range(matrix.shape[1]):
            total += matrix[row, column]
        out[row] = out[row] + total if epilogue == Epilogue.ADD else total


def add_matrix(total: MutableMatrix, values: Matrix) -> None:
    if total.shape != values.shape:
        raise ValueError
    for row in range(len(total)):
        for column in range(total.shape[1]):
            total[row, column] += values[row, column]


def has_avx2() -> bool:
    return HAS_AVX2


def apply_epilogue(product: MutableVector, epilogue: int, operand: Vector) -> None:
    """Apply the `Epilogue` to a product that BLAS has computed."""
    if len(operand) != len(product):
        raise ValueError
    if epilogue == Epilogue.RELU:
        for index in range(len(product)):
            product[index] = _ZERO if product[index] < _ZERO else product[index]
    elif epilogue == Epilogue.MASK:
        for index in range(len(product)):
            product[index] *= _ONE if operand[index] > _ZERO else _ZERO
    elif epilogue == Epilogue.ADD:
        for index in range(len(product)):
            product[index] += operand[index]


def normalize_columns(x_WR: Matrix, out_WR: MutableMatrix, scale_R: MutableVector, epsilon: float) -> None:
    """Write the RMS-normalized columns, and the factor that was applied to each."""
    width, row_count = x_WR.shape
    if out_WR.shape != x_WR.shape or len(scale_R) != row_count:
        raise ValueError
    for row in range(row_count):
        scale_R[row] = _ZERO
    for unit in range(width):
        for row in range(row_count):
            scale_R[row] += x_WR[unit, row] * x_WR[unit, row]
    for row in range(row_count):
        scale_R[row] = _ONE / np.sqrt(scale_R[row] / np.float32(width) + epsilon)
    for unit in range(width):
        for row in range(row_count):
            out_WR[unit, row] = x_WR[unit, row] * scale_R[row]


def backpropagate_norm(
    gradient_WR: MutableMatrix, normalized_WR: Matrix, scale_R: Vector, scratch_R: MutableVector
) -> None:
    width, row_count = gradient_WR.shape
    if normalized_WR.shape != gradient_WR.shape or len(scale_R) != row_count or len(scratch_R) != row_count:
        raise ValueError
    for row in range(row_count):
        scratch_R[row] = _ZERO
    for unit in range(width):
        for row in range(row_count):
            scratch_R[row] += gradient_WR[unit, row] * normalized_WR[unit, row]
    for row in range(row_count):
        scratch_R[row] /= np.float32(width)
    for unit in range(width):
        for row in range(row_count):
            gradient_WR[unit, row] = (gradient_WR[unit, row] - normalized_WR[unit, row] * scratch_R[row]) * scale_R[row]


def backpropagate_cross_entropy(logits_CR: MutableMatrix, labels_R: Labels, scratch_R: MutableVector) -> Any:
    """Overwrite the logits with the gradient of the summed loss, and return that loss."""
    class_count, row_count = logits_CR.shape
    if len(labels_R) != row_count or len(scratch_R) != row_count:
        raise ValueError
    for row in range(row_count):
        if not 0 <= labels_R[row] < class_count:
            raise ValueError
        scratch_R[row] = logits_CR[0, row]
    for label in range(class_count):
        for row in range(row_count):
            scratch_R[row] = logits_CR[label, row] if logits_CR[label, row] > scratch_R[row] else scratch_R[row]
    total = 0.0
    for row in range(row_count):
        total += scratch_R[row] - logits_CR[labels_R[row], row]
    for label in range(class_count):
        for row in range(row_count):
            logits_CR[label, row] = _compute_exponential(logits_CR[label, row] - scratch_R[row])
    for row in range(row_count):
        scratch_R[row] = _ZERO
    for label in range(class_count):
        for row in range(row_count):
            scratch_R[row] += logits_CR[label, row]
    for row in range(row_count):
        total += math.log(scratch_R[row])
        scratch_R[row] = _ONE / scratch_R[row]
    for label in range(class_count):
        for row in range(row_count):
            logits_CR[label, row] *= scratch_R[row]
    for row in range(row_count):
        logits_CR[labels_R[row], row] -= _ONE
    return total


def backpropagate_squared_error(outputs_CR: MutableMatrix, targets_RC: Matrix) -> Any:
    """Overwrite the outputs with the gradient of the sum of each row's mean squared error, and return that sum."""
    target_count, row_count = outputs_CR.shape
    if targets_RC.shape != (row_count, target_count):
        raise ValueError
    total = 0.0
    for target in range(target_count):
        for row in range(row_count):
            error = outputs_CR[target, row] - targets_RC[row, target]
            outputs_CR[target, row] = error * np.float32(2 / target_count)
            total += error * error
    return total / target_count


def sum_squares_bfloat16(values: Bfloat16Vector) -> Any:
    total = _ZERO
    for index in range(len(values)):
        value = _convert_bfloat16(values[index])
        total += value * value
    return total


def add_to_sketch(values: Vector, signs: Vector, offset: int, sketch: MutableVector) -> Any:
    """Add each block of `len(sketch)` values to `sketch`, times a window of `signs`. Return the sum of squares."""
    size, window_count = len(sketch), len(signs) - len(sketch)
    if size < 1 or window_count < 1 or offset < 0:
        raise ValueError
    total = _ZERO
    for start in range(0, len(values), size):
        offset = (offset + _SKETCH_STRIDE) % window_count
        block, window = values[start : start + size], signs[offset:]
        for index in range(len(block)):
            sketch[index] += window[index] * block[index]
            total += block[index] * block[index]
    return total


def mix_gradient(
    gradient: MutableVector,
    estimates: MutableVector,
    arrivals: MutableVector,
    corrections: MutableVector,
    estimate_share: float,
    subtracted_share: float,
    arrival_share: float,
    correction_weight: float,
    release_share: float,
    synthetic_factor: float,
    bias_factor: float,
    absent_bias_factor: float,
    arrival_factor: float,
) -> None:
    """Advance a `CorrectionFilter` by one step, and overwrite the synthetic `gradient` with the one to descend.

    An element without a synthetic gradient has `absent_bias_factor` in place of `bias_factor`.
    """
    if not len(gradient) == len(estimates) == len(arrivals) == len(corrections):
        raise ValueError
    for index in range(len(gradient)):
        synthetic, arrived = gradient[index], arrival_share * arrivals[index]
        estimate = estimates[index] + synthetic
        correction = corrections[index] + correction_weight * arrived - subtracted_share * estimate
        estimates[index] = _flush_small(estimate - estimate_share * estimate)
        arrivals[index] = _flush_small(arrivals[index] - arrived)
        corrections[index] = _flush_small(correction - release_share * correction)
        bias = (absent_bias_factor if synthetic == _ZERO else bias_factor) * (release_share * correction)
        gradient[index] = synthetic_factor * synthetic + bias + arrival_factor * arrived


def release_corrections(
    gradient: MutableVector,
    estimates: MutableVector,
    corrections: MutableVector,
    estimate_share: float,
    subtracted_share: float,
    release_share: float,
    bias_factor: float,
) -> None:
    """Advance a `CorrectionFilter` by one step, and add its release to the nonzero elements of `gradient`."""
    if not len(gradient) == len(estimates) == len(corrections):
        raise ValueError
    for index in range(len(gradient)):
        correction = corrections[index] - subtracted_share * estimates[index]
        estimates[index] = _flush_small(estimates[index] - estimate_share * estimates[index])
        corrections[index] = _flush_small(correction - release_share * correction)
        gradient[index] += _ZERO if gradient[index] == _ZERO else bias_factor * release_share * correction


def step_adamw(
    weights: MutableVector,
    first: MutableVector,
    second: MutableVector,
    gradient: MutableVector,
    gradient_scale: float,
    beta1: float,
    beta2: float,
    epsilon: float,
    step_size: float,
    decay: float,
) -> None:
    """Step `weights`, and overwrite `gradient` with their change. The moments lack their factors of 1 - beta."""
    if not len(weights) == len(first) == len(second) == len(gradient):
        raise ValueError
    for index in range(len(weights)):
        value = gradient_scale * gradient[index]
        mean = beta1 * first[index] + value
        square = beta2 * second[index] + value * value
        first[index], second[index] = _flush_small(mean), _flush_small(square)
        change = -decay * weights[index] - step_size * mean / (np.sqrt(square) + epsilon)
        weights[index] += change
        gradient[index] = change


def compute_soap_change(
    first: MutableMatrix,
    second: MutableMatrix,
    gradient: MutableMatrix,
    scratch: MutableVector,
    beta1: float,
    beta2: float,
    epsilon: float,
    step_size: float,
    mean_share: float,
) -> None:
    """Like `step_adamw` without weights, but `mean_share` of the divisor's square is the column mean of `second`."""
    row_count, column_count = gradient.shape
    if not first.shape == second.shape == gradient.shape or len(scratch) != column_count:
        raise ValueError
    for column in range(column_count):
        scratch[column] = _ZERO
    for row in range(row_count):
        for column in range(column_count):
            value = gradient[row, column]
            first[row, column] = _flush_small(beta1 * first[row, column] + value)
            second[row, column] = _flush_small(beta2 * second[row, column] + value * value)
            scratch[column] += second[row, column] * (mean_share / np.float32(row_count))
    for row in range(row_count):
        for column in range(column_count):
            square = (_ONE - mean_share) * second[row, column] + scratch[column]
            gradient[row, column] = -step_size * first[row, column] / (np.sqrt(square) + epsilon)


def extrapolate_weights(weights: Vector, change: MutableVector, distance: float) -> None:
    """Overwrite `change` with `weights + distance * change`."""
    if len(weights) != len(change):
        raise ValueError
    for index in range(len(weights)):
        change[index] = weights[index] + distance * change[index]


def average_cosine(values: Vector, stride: int, history: MutableVector, rate: float) -> Any:
    """Update `history`: the previous `values[::stride]`, and then the moving cosine between those. Return that."""
    if stride < 1 or len(history) != (len(values) + stride - 1) // stride + 1:
        raise ValueError
    product = square_sum = previous_square_sum = 0.0
    for index in range(len(history) - 1):
        value, previous = values[np.uintp(index * stride)], history[index]
        history[index] = value
        product += value * previous
        square_sum += value * value
        previous_square_sum += previous * previous
    norms = math.sqrt(square_sum * previous_square_sum)
    if norms > 0:
        history[-1] += rate * (product / norms - history[-1])
    return history[-1]


def transpose_matrix(source: Matrix, out: MutableMatrix) -> None:
    row_count, column_count = source.shape
    if out.shape != (column_count, row_count):
        raise ValueError
    if min(row_count, column_count) < TILE_SIZE:
        for row in range(row_count):
            for column in range(column_count):
                out[column, row] = source[row, column]
        return
    for column in range(0, column_count, TILE_SIZE):
        for row in range(0, row_count, TILE_SIZE):  # the last tile of each axis overlaps the one before it
            transpose_tile(source, out, min(row, row_count - TILE_SIZE), min(column, column_count - TILE_SIZE))


def gather_windows(source: Vector, starts: Indices, stride: int, out: MutableMatrix) -> None:
    """Fill row i of `out` from `source[stride * starts[i]]` on. Prefetching overlaps the cache misses of rows."""
    row_count, size = out.shape
    if len(starts) != row_count or stride < 1 or size > len(source):
        raise ValueError
    start_max = (len(source) - size) // stride
    for row in range(row_count):
        if not 0 <= starts[row] <= start_max:
            raise ValueError
    for row in range(row_count):
        later_start = stride * starts[min(row + _PREFETCH_ROW_COUNT, row_count - 1)]
        for column in range(0, size, TILE_SIZE):
            prefetch_item(source, later_start + column)
        window = source[stride * starts[row] :]
        for column in range(size):
            out[row, column] = window[column]
