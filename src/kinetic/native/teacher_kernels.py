"""The element-wise parts of `kinetic.data.teacher`. See `kernels` for the conventions."""

import numpy as np

from kinetic.native.kernels import Matrix, MutableVector, Vector


def look_up_levels(values: Vector, levels: Vector, out: MutableVector) -> None:
    """Truncate each value, and look it up in `levels`, whose middle item is that of 0. NaN selects the first item."""
    if len(out) != len(values) or len(levels) % 2 == 0 or len(levels) >= 1 << 24:
        raise ValueError
    middle = np.int32(len(levels) // 2)
    limit = np.float32(middle)
    for index in range(len(values)):
        value = values[index] if values[index] > -limit else -limit
        out[index] = levels[np.uint32(np.int32(value if value < limit else limit) + middle)]


def find_column_maxima(matrix: Matrix, maxima: MutableVector, rows: MutableVector) -> None:
    """Write each column's maximum, and the first row that contains it."""
    if not len(matrix) or len(maxima) != matrix.shape[1] or len(rows) != matrix.shape[1]:
        raise ValueError
    maxima[:], rows[:] = -np.inf, 0
    for row in range(len(matrix)):
        values = matrix[row]
        for column in range(len(values)):
            rows[column] = np.float32(row) if values[column] > maxima[column] else rows[column]
            maxima[column] = values[column] if values[column] > maxima[column] else maxima[column]
