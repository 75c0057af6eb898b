"""Encodes the activations and gradients that cross a boundary of the dense chain. See `kernels` for the conventions.

Each `BLOCK_ROW_COUNT` rows of a batch form a feature-major block, so that a chunk of a pass is contiguous.
A block of integers has a float32 scale for each row, which is its largest magnitude over the largest integer, and then
the values divided by that. The columns of `matrix` are the batch's rows from `start` on, and must be whole blocks.
"""

from typing import Any

import numpy as np
from numba.extending import register_jitable

from kinetic.native.dense import BLOCK_ROW_COUNT, count_row_bytes
from kinetic.native.intrinsics import cast_vector
from kinetic.native.kernels import Bytes, Matrix, MutableBytes, MutableMatrix

_ZERO, _ONE = np.float32(0), np.float32(1)
_MAGNITUDE_MIN = np.float32(1e-24)
_INT8_MAX, _INT16_MAX = np.float32(127), np.float32(32767)


@register_jitable(_nrt=False)  # type: ignore[untyped-decorator]
def _check_range(data: Any, item_bytes: int, start: int, matrix: Any) -> int:
    """Return the bytes of one row."""
    row_bytes: int = count_row_bytes(len(matrix), item_bytes)
    if item_bytes not in (1, 2, 4) or not len(matrix) or not 0 <= start <= len(data) or start % BLOCK_ROW_COUNT:
        raise ValueError
    spare_bytes = len(data) - (start + matrix.shape[1]) * row_bytes
    if spare_bytes < 0 or spare_bytes % row_bytes or (spare_bytes and matrix.shape[1] % BLOCK_ROW_COUNT):
        raise ValueError
    return row_bytes


@register_jitable(_nrt=False)  # type: ignore[untyped-decorator]
def _quantize_block(matrix: Any, first: int, scales: Any, items: Any, item_max: Any) -> Any:
    count, square_sum = len(scales), _ZERO
    scales[:] = _MAGNITUDE_MIN
    for unit in range(len(matrix)):
        values = matrix[unit, first:]
        for index in range(count):
            scales[index] = abs(values[index]) if abs(values[index]) > scales[index] else scales[index]
            square_sum += values[index] * values[index]
    for index in range(count):
        scales[index] = item_max / scales[index]
    for unit in range(len(matrix)):
        values, out = matrix[unit, first:], items[unit * count :]
        for index in range(count):
            out[index] = np.int32(np.rint(values[index] * scales[index]))
    for index in range(count):
        scales[index] = _ONE / scales[index]
    return square_sum


@register_jitable(_nrt=False)  # type: ignore[untyped-decorator]
def _dequantize_block(matrix: Any, first: int, scales: Any, items: Any) -> None:
    for unit in range(len(matrix)):
        values, out = items[unit * len(scales) :], matrix[unit, first:]
        for index in range(len(scales)):
            out[index] = np.float32(values[index]) * scales[index]


def encode_boundary(matrix: Matrix, data: MutableBytes, item_bytes: int, start: int) -> Any:
    """Return the sum of squares of `matrix`. Unless that is finite, `data` is undefined."""
    row_bytes, square_sum = _check_range(data, item_bytes, start, matrix), _ZERO
    for first in range(0, matrix.shape[1], BLOCK_ROW_COUNT):
        count, block = min(BLOCK_ROW_COUNT, matrix.shape[1] - first), data[(start + first) * row_bytes :]
        floats = cast_vector(block, np.float32)
        if item_bytes == 1:
            items = cast_vector(block[4 * count :], np.int8)
            square_sum += _quantize_block(matrix, first, floats[:count], items, _INT8_MAX)
        elif item_bytes == 2:
            wide_items = cast_vector(block[4 * count :], np.int16)
            square_sum += _quantize_block(matrix, first, floats[:count], wide_items, _INT16_MAX)
        else:
            for unit in range(len(matrix)):
                values, out = matrix[unit, first:], floats[unit * count :]
                for index in range(count):
                    out[index] = values[index]
                    square_sum += values[index] * values[index]
    return square_sum


def decode_boundary(matrix: MutableMatrix, data: Bytes, item_bytes: int, start: int) -> None:
    row_bytes = _check_range(data, item_bytes, start, matrix)
    for first in range(0, matrix.shape[1], BLOCK_ROW_COUNT):
        count, block = min(BLOCK_ROW_COUNT, matrix.shape[1] - first), data[(start + first) * row_bytes :]
        floats = cast_vector(block, np.float32)
        if item_bytes == 1:
            _dequantize_block(matrix, first, floats[:count], cast_vector(block[4 * count :], np.int8))
        elif item_bytes == 2:
            _dequantize_block(matrix, first, floats[:count], cast_vector(block[4 * count :], np.int16))
        else:
            for unit in range(len(matrix)):
                values, out = floats[unit * count :], matrix[unit, first:]
                for index in range(count):
                    out[index] = values[index]
