"""Conversion of float32 arrays to and from the bytes that replicas exchange.

A bfloat16 is the upper half of a float32. Integer operations convert it about three times faster than `ml_dtypes`.
"""

import math

import numpy as np

from kinetic.errors import NonFiniteError
from kinetic.learning.layout import Array

_HALF_UNIT, _SHIFT = np.uint32(0x8000), np.uint32(16)


def encode_floats(header: bytes, values: Array, dtype_name: str) -> bytes:
    """Return `header` followed by the finite `values` in C order, rounded to nearest with ties away from zero."""
    values = np.ascontiguousarray(values, np.float32)
    if dtype_name == "bfloat16":
        bits = values.view(np.uint32) + _HALF_UNIT
        bits >>= _SHIFT
        values = bits.astype(np.uint16)
    return b"".join((header, values.data))


def decode_floats(data: bytes, offset: int, dtype_name: str) -> Array:
    """Return `data` from byte `offset` on as a flat float32 array, which may be read-only."""
    if dtype_name == "float32":
        return np.frombuffer(data, np.float32, offset=offset)
    bits = np.frombuffer(data, np.uint16, offset=offset).astype(np.uint32)
    bits <<= _SHIFT
    return bits.view(np.float32)


def check_finite(values: Array, description: str) -> float:
    """Return the sum of squares of `values`, or raise `NonFiniteError` if that sum is NaN or overflows."""
    flat = values.ravel("K")
    square_sum = float(np.vdot(flat, flat))
    if not math.isfinite(square_sum):
        raise NonFiniteError(f"NaN, infinity or float32 overflow in {description}.")
    return square_sum
