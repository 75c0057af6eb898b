"""Encodes the activations and gradients that cross a boundary of the dense chain.

An integer matrix is one float32 scale for each row of the batch, and then the values divided by their row's scale.
"""

import numpy as np

from kinetic import native
from kinetic.learning.layout import Array
from kinetic.learning.wire import decode_matrix, encode_floats, view_items
from kinetic.learning.workspace import get_scratch

# The types of activations and of their gradients for each `training.wire_dtype`. The rounding errors of activations add
# up along the residual stream and set a lower limit on the loss, so they need 16 bits (journal/learning-precision.md).
BOUNDARY_DTYPES = {"bfloat16": ("int16", "int8"), "float32": ("float32", "float32")}


def encode_boundary(header: bytes, values_WR: Array, dtype_name: str) -> bytes:
    """`values_WR` is finite, and the length of `header` is a multiple of 4."""
    if dtype_name == "float32":
        return encode_floats(header, values_WR, dtype_name)
    scale_R, items_WR = get_scratch("boundary_scale", values_WR.shape[1]), np.empty(values_WR.shape, dtype_name)
    (native.quantize_int8 if dtype_name == "int8" else native.quantize_int16)(values_WR, items_WR, scale_R)
    return b"".join((header, scale_R.data, items_WR.data))


def decode_boundary(data: bytes, offset: int, width: int, dtype_name: str, scratch_name: str) -> Array:
    """Return the matrix that `data` holds from byte `offset` on."""
    if dtype_name == "float32":
        return decode_matrix(view_items(data, offset, dtype_name).reshape(width, -1), scratch_name)
    row_count = (len(data) - offset) // (4 + width * (1 if dtype_name == "int8" else 2))
    scale_R, values_WR = view_items(data, offset, "float32", row_count), get_scratch(scratch_name, width, row_count)
    items_WR = view_items(data, offset + scale_R.nbytes, dtype_name).reshape(values_WR.shape)
    (native.dequantize_int8 if dtype_name == "int8" else native.dequantize_int16)(items_WR, scale_R, values_WR)
    return values_WR
