"""Conversion of float32 arrays to and from the bytes that replicas exchange."""

import math

import ml_dtypes
import numpy as np

from kinetic.errors import NonFiniteError
from kinetic.learning.layout import Array

WIRE_DTYPES = {"bfloat16": np.dtype(ml_dtypes.bfloat16), "float32": np.dtype(np.float32)}


def encode_floats(header: bytes, values: Array, dtype_name: str) -> bytes:
    """Return `header` followed by `values` in C order."""
    return b"".join((header, values.astype(WIRE_DTYPES[dtype_name], order="C", copy=False).view(np.uint8).data))


def decode_floats(data: bytes, offset: int, dtype_name: str) -> Array:
    """Return `data` from byte `offset` on as a flat float32 array, which may be read-only."""
    return np.frombuffer(data, WIRE_DTYPES[dtype_name], offset=offset).astype(np.float32, copy=False)


def check_finite(values: Array, description: str) -> float:
    """Return the sum of squares of `values`, or raise `NonFiniteError` if that sum is NaN or overflows."""
    flat = values.ravel("K")
    square_sum = float(np.vdot(flat, flat))
    if not math.isfinite(square_sum):
        raise NonFiniteError(f"NaN, infinity or float32 overflow in {description}.")
    return square_sum
