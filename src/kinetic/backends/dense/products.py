"""The dense chain's matrix products. Operands and results are float32, and results are `get_scratch` arrays."""

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array
from kinetic.learning.workspace import get_scratch
from kinetic.native.epilogue import Epilogue

# Larger products go to BLAS, whose packed blocks then repay their cost.
NATIVE_DIMENSION_MAX, NATIVE_LEFT_SIZE_MAX = 1024, 500_000


class Products:
    """With `allows_bfloat16`, operands are rounded to bfloat16 where that is faster. Sums are always float32."""

    def __init__(self, *, allows_bfloat16: bool) -> None:
        self._is_packed = allows_bfloat16 and bool(native.has_fast_bfloat16())

    def write_product(
        self, left: Array, right: Array, out: Array, epilogue: Epilogue = Epilogue.NONE, operand: Array | None = None
    ) -> Array:
        """Write `left @ right` after `epilogue` to `out`, and return `out`. `right` is C-contiguous."""
        operand = out if operand is None else operand
        if _is_native(left, right):
            if self._is_packed:
                left, right = _pack_columns(left, "packed_left"), _pack_rows(right, "packed_right")
            native.multiply_matrices(left, right, out, epilogue, operand, self._is_packed)
            return out
        np.matmul(left, right, out)
        if epilogue != Epilogue.NONE:
            native.apply_epilogue(out.ravel(), epilogue, operand.ravel())
        return out

    def multiply_matrices(
        self, left: Array, right: Array, name: str, epilogue: Epilogue = Epilogue.NONE, operand: Array | None = None
    ) -> Array:
        """Return `left @ right` after `epilogue`, in the scratch array `name`."""
        return self.write_product(left, right, get_scratch(name, len(left), right.shape[1]), epilogue, operand)

    def write_weight_gradient(self, gradient: Array, inputs: Array, out: Array) -> None:
        """Write `gradient @ inputs.T`."""
        if self._is_packed and _is_native(gradient, inputs):  # packing first halves the transposition
            right = transpose_matrix(_pack_columns(inputs, "packed_right"), "transposed")
            native.multiply_matrices(_pack_columns(gradient, "packed_left"), right, out, Epilogue.NONE, out, True)
        else:
            self.write_product(gradient, transpose_matrix(inputs, "transposed"), out)


FLOAT32_PRODUCTS = Products(allows_bfloat16=False)


def transpose_matrix(matrix: Array, name: str) -> Array:
    """Return a C-contiguous `matrix.T`, which is in the scratch array `name` if it has to be copied."""
    if matrix.flags.f_contiguous:
        return matrix.T
    out = get_scratch(name, matrix.shape[1], len(matrix))
    native.transpose_matrix(np.ascontiguousarray(matrix), out)
    return out


def _is_native(left: Array, right: Array) -> bool:
    return left.size <= NATIVE_LEFT_SIZE_MAX and max(right.shape) <= NATIVE_DIMENSION_MAX and native.has_avx2()


def _pack_rows(matrix: Array, name: str) -> Array:
    out = get_scratch(name, (len(matrix) + 1) // 2, matrix.shape[1])
    native.pack_rows(np.ascontiguousarray(matrix), out)
    return out


def _pack_columns(matrix: Array, name: str) -> Array:
    if not matrix.flags.c_contiguous:
        return _pack_rows(matrix.T, name).T
    out = get_scratch(name, len(matrix), (matrix.shape[1] + 1) // 2)
    native.pack_columns(matrix, out)
    return out
