"""The matrix products, under the conventions of `kinetic.native.kernels`.

A *packed* matrix has two 16-bit values in each item, which are neighbours along the summed axis. An odd count is padded
with 0. They are bfloat16 if the processor multiplies that fast, and otherwise int16 multiples of one scale for the
whole matrix. The scale makes the integers as large as they can be without an overflow of their 32-bit sums.
"""

from typing import Any

import numpy as np
from numba.extending import register_jitable

from kinetic.native.intrinsics import (
    HAS_AVX512,
    HAS_FAST_BFLOAT16,
    HAS_FAST_INT16,
    TILE_SIZE,
    cast_vector,
    multiply_tile,
)
from kinetic.native.kernels import Matrix, MutableMatrix, MutableStridedMatrix, StridedMatrix

_TILE_VECTORS = 4 if HAS_AVX512 else 1
_ONE, _MAGNITUDE_MIN = np.float32(1), np.float32(1e-14)  # The product of two scales must be a normal float.
_ROUNDING_OFFSET = np.float32(1.5 * 2**23)  # A sum with it has the other term's nearest integer in its low bits.
_INT16_TERM_COUNT_MAX = 512  # leaves 11 bits and a sign for the largest value


def has_fast_packing(term_count: int) -> bool:
    """Return whether packed products are faster, and precise enough for sums of `term_count` terms."""
    return HAS_FAST_BFLOAT16 or (HAS_FAST_INT16 and term_count <= _INT16_TERM_COUNT_MAX)


@register_jitable(_nrt=False)  # type: ignore[untyped-decorator]
def _measure_factor(matrix: Any, term_count: int) -> Any:
    """Return 1 / scale, which is 0 or NaN unless `matrix` is finite. The bits of NaN exceed those of any number."""
    if HAS_FAST_BFLOAT16:
        return _ONE
    bits, maximum = cast_vector(matrix, np.int32), np.float32(_MAGNITUDE_MIN).view(np.int32)
    for index in range(len(bits)):
        maximum = max(maximum, np.int32(bits[index] & 0x7FFFFFFF))
    return np.float32(np.sqrt(0.99 * 2**31 / (term_count + 2)) / np.int32(maximum).view(np.float32))


@register_jitable(_nrt=False)  # type: ignore[untyped-decorator]
def _round_value(value: Any, factor: Any) -> Any:
    if HAS_FAST_BFLOAT16:
        return np.uint16(np.uint32(np.float32(value).view(np.uint32) + 0x8000) >> 16)
    return np.uint16(np.float32(value * factor + _ROUNDING_OFFSET).view(np.uint32))


def pack_rows(matrix: Matrix, out: MutableMatrix) -> Any:
    """Pack each two successive rows into one, and return the scale."""
    if out.shape != ((len(matrix) + 1) // 2, matrix.shape[1]):
        raise ValueError
    factor = _measure_factor(matrix, len(matrix))
    for row in range(len(matrix) // 2):
        items = cast_vector(out[row], np.uint32)
        for column in range(matrix.shape[1]):
            low, high = _round_value(matrix[2 * row, column], factor), _round_value(matrix[2 * row + 1, column], factor)
            items[column] = np.uint32(low) | np.uint32(high) << 16
    for column in range(len(matrix) % 2 * matrix.shape[1]):
        cast_vector(out[-1], np.uint32)[column] = _round_value(matrix[-1, column], factor)
    return 1.0 / factor


def pack_columns(matrix: Matrix, out: MutableMatrix) -> Any:
    """Like `pack_rows`, for each two successive columns."""
    if out.shape != (len(matrix), (matrix.shape[1] + 1) // 2):
        raise ValueError
    values, items, size = cast_vector(matrix, np.float32), cast_vector(out, np.uint16), matrix.shape[1]
    factor = _measure_factor(matrix, size)
    run_count, run_size = (len(matrix), size) if size % 2 else (1, matrix.size)  # Without padding, one loop is faster.
    for run in range(run_count):
        run_values, run_items = values[run * size :], items[run * (size + 1) :]
        for index in range(run_size):
            run_items[index] = _round_value(run_values[index], factor)
        if size % 2:
            run_items[size] = 0
    return 1.0 / factor


def multiply_matrices(
    left: StridedMatrix,
    right: Matrix,
    out: MutableStridedMatrix,
    epilogue: int,
    operand: StridedMatrix,
    is_packed: bool,
    scale: float,
) -> None:
    """Write `left @ right` after the `Epilogue`. `operand` has the shape of `out`; both have dense rows.

    It reads the matrices in place, so it is fast only while they fit the cache. A tile of 6 x 4 vectors takes 24 of
    AVX-512's 32 registers, and one of 6 x 1 takes 12 of AVX2's 16. With `is_packed`, `left` is from `pack_columns`,
    `right` from `pack_rows`, and `scale` is the product of their scales.
    """
    row_count, column_count = out.shape
    if left.shape != (row_count, len(right)) or right.shape[1] != column_count or operand.shape != out.shape:
        raise ValueError
    if column_count > 1 and not out.strides[1] == operand.strides[1] == out.itemsize:
        raise ValueError
    for column in range(0, column_count, _TILE_VECTORS * TILE_SIZE):
        row, vector_count = 0, min(_TILE_VECTORS, (column_count - column + TILE_SIZE - 1) // TILE_SIZE)
        is_whole = column + _TILE_VECTORS * TILE_SIZE <= column_count  # AVX2's masked stores are slow
        while row < row_count:
            if is_whole and row_count - row in (4, 8):  # no power of two is a multiple of 6
                multiply_tile(
                    left, right, operand, out, epilogue, is_packed, scale, row, column, 4, _TILE_VECTORS, False
                )
                row += 4
                continue
            if is_whole:
                multiply_tile(
                    left, right, operand, out, epilogue, is_packed, scale, row, column, 6, _TILE_VECTORS, False
                )
            elif vector_count == 4:
                multiply_tile(left, right, operand, out, epilogue, is_packed, scale, row, column, 6, 4, True)
            elif vector_count == 3:
                multiply_tile(left, right, operand, out, epilogue, is_packed, scale, row, column, 6, 3, True)
            elif vector_count == 2:
                multiply_tile(left, right, operand, out, epilogue, is_packed, scale, row, column, 6, 2, True)
            else:
                multiply_tile(left, right, operand, out, epilogue, is_packed, scale, row, column, 6, 1, True)
            row += 6
