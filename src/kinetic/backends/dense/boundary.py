"""Encodes the activations and gradients that cross a boundary of the dense chain.

An int8 matrix is one float32 scale for each row of the batch, and then the values divided by their row's scale.
"""

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array
from kinetic.learning.wire import decode_matrix, encode_floats, view_items
from kinetic.learning.workspace import get_scratch


def encode_boundary(header: bytes, values_WR: Array, dtype_name: str) -> bytes:
    """`values_WR` is finite, and the length of `header` is a multiple of 4."""
    if dtype_name != "int8":
        return encode_floats(header, values_WR, dtype_name)
    scale_R, items_WR = get_scratch("boundary_scale", values_WR.shape[1]), np.empty(values_WR.shape, np.int8)
    native.quantize_columns(values_WR, items_WR, scale_R)
    return b"".join((header, scale_R.data, items_WR.data))


def decode_boundary(data: bytes, offset: int, width: int, dtype_name: str, scratch_name: str) -> Array:
    """Return the matrix that `data` holds from byte `offset` on."""
    if dtype_name != "int8":
        return decode_matrix(view_items(data, offset, dtype_name).reshape(width, -1), scratch_name)
    scale_R = view_items(data, offset, "float32", (len(data) - offset) // (4 + width))
    values_WR = get_scratch(scratch_name, width, len(scale_R))
    native.dequantize_columns(np.ndarray(values_WR.shape, np.int8, data, offset + scale_R.nbytes), scale_R, values_WR)
    return values_WR
