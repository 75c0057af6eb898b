"""The two operations that let one source run in two ways: interpreted with BLAS, or compiled as a whole.

Such a source uses only what Numba compiles without its runtime: an absent array is empty, and intermediate results are
views of the rows of a `workspace`. The compiled product reads its operands in place, so BLAS is faster once they exceed
the cache.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic import native
from kinetic.native.epilogue import Epilogue

Array = NDArray[Any]

COMPILED_MATRIX_SIZE_MAX = 500_000  # for larger matrices, the packed blocks of BLAS repay their cost


def is_compiled_faster(matrix_size: int) -> bool:
    return matrix_size <= COMPILED_MATRIX_SIZE_MAX and bool(native.has_avx2())


def view_matrix(vector: Array, row_count: int, column_count: int) -> Array:
    """Return the start of `vector` as a matrix. `compiler` replaces this function."""
    return vector[: row_count * column_count].reshape(row_count, column_count)


@np.errstate(all="ignore")  # The callers check their results.
def multiply_operands(left: Array, right: Array, out: Array, epilogue: int, operand: Array) -> None:
    """Write `left @ right` after `epilogue`. `compiler` replaces this function."""
    np.matmul(left, right, out)
    if epilogue != Epilogue.NONE:
        native.apply_epilogue(out.ravel(), epilogue, operand.ravel())
