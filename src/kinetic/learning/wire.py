"""Conversion of float32 arrays to and from the bytes that replicas exchange. A bfloat16 is the upper half of a float32.

Encoded data may be any bytes-like object, at any alignment.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import numpy as np

from kinetic import native
from kinetic.errors import NonFiniteError
from kinetic.learning.layout import Array
from kinetic.learning.threads import call_on_slices
from kinetic.learning.workspace import get_scratch

_ITEM_TYPES: dict[str, np.dtype[Any]] = {
    "float32": np.dtype(np.float32),
    "bfloat16": np.dtype(np.uint16),
    "int32": np.dtype(np.int32),
}


def allocate_items(size: int, dtype_name: str) -> Array:
    return np.empty(size, _ITEM_TYPES[dtype_name])


def allocate_message(byte_count: int) -> memoryview:
    """Return aligned memory. Unlike `bytearray`, this does not touch it, so the time is independent of its size."""
    return np.empty(byte_count, np.uint8).data


def write_items(values: Array, out: Array) -> None:
    """Convert the finite vector `values` to the type of `out`. Bfloat16 rounds to nearest, with ties away from zero."""
    if out.itemsize == 2:
        call_on_slices(native.encode_bfloat16, values, out)
    else:
        call_on_slices(np.copyto, out, values)


def read_items(items: Array, out: Array) -> None:
    """Convert a vector of encoded items to the float32 vector `out`."""
    if items.itemsize == 2:
        call_on_slices(native.decode_bfloat16, items, out)
    else:
        call_on_slices(np.copyto, out, items)


def encode_items(values: Array, dtype_name: str) -> Array:
    """Return a C-contiguous copy of `values` as float32 or bfloat16 bits."""
    items = allocate_items(values.size, dtype_name)
    write_items(values.ravel(), items)
    return items.reshape(values.shape)


def encode_floats(header: bytes, values: Array, dtype_name: str, trailer: bytes = b"") -> bytes:
    """Return `header`, the `encode_items` result of the float32 `values`, and `trailer`."""
    return create_encoded(header, values.size, dtype_name, partial(write_items, values.ravel()), trailer)


def create_encoded(
    header: bytes, size: int, dtype_name: str, write: Callable[[Array], None], trailer: bytes = b""
) -> bytes:
    """Return `header`, the `size` items that `write` produces, and `trailer`. `len(header)` is a multiple of 4."""
    dtype = _ITEM_TYPES[dtype_name]
    stop = len(header) + size * dtype.itemsize
    data = allocate_message(stop + len(trailer))
    data[: len(header)], data[stop:] = header, trailer
    write(np.frombuffer(data, dtype, size, len(header)))
    return cast(bytes, data)


def view_items(data: bytes, offset: int, dtype_name: str, count: int = -1) -> Array:
    """Return `count` or all values from byte `offset` on. Those of bfloat16 are returned as uint16 bits."""
    items = np.frombuffer(data, _ITEM_TYPES[dtype_name], count, offset)
    return items if items.flags.aligned else items.copy()


def decode_floats(data: bytes, offset: int, dtype_name: str) -> Array:
    """Return `data` from byte `offset` on as a flat float32 array, which may be read-only."""
    items = view_items(data, offset, dtype_name)
    if dtype_name == "float32":
        return items
    values = np.empty(len(items), np.float32)
    native.decode_bfloat16(items, values)
    return values


def decode_matrix(items: Array, name: str) -> Array:
    """Return encoded items as float32, in the scratch array `name`."""
    values = get_scratch(name, *items.shape)
    read_items(items.ravel(), values.ravel())
    return values


def add_items(total: Array, items: Array, factor: float = 1.0) -> None:
    """Add `factor` times a `view_items` result to the vector `total`."""
    call_on_slices(native.add_scaled_bfloat16 if items.itemsize == 2 else native.add_scaled, total, items, factor)


def sum_products(items: Array, weights: Array) -> float:
    """Return the inner product of a `view_items` result and the vector `weights`."""
    kernel = native.sum_products_bfloat16 if items.itemsize == 2 else native.sum_products
    return float(call_on_slices(kernel, items, weights))


def check_finite(values: Array, description: str) -> float:
    """Return the sum of squares of float32 `values` or encoded items, after `require_finite`."""
    sum_squares = native.sum_squares_bfloat16 if values.itemsize == 2 else native.sum_squares
    return require_finite(call_on_slices(sum_squares, values.ravel("K")), description)


def require_finite(square_sum: float, description: str) -> float:
    """Return `square_sum`, or raise `NonFiniteError` if it is NaN or has overflowed."""
    if not math.isfinite(square_sum):
        raise NonFiniteError(f"NaN, infinity or float32 overflow in {description}.")
    return square_sum
