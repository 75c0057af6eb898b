"""Converts between feature-major matrices and the encoded boundaries of the dense chain."""

import numpy as np

from kinetic import native
from kinetic.native.dense import count_row_bytes


def encode_boundary(values_WR, item_bytes=4):
    data = memoryview(bytearray(values_WR.shape[1] * count_row_bytes(len(values_WR), item_bytes)))
    native.encode_boundary(values_WR, data, item_bytes, 0)
    return data


def decode_boundary(data, width, item_bytes=4):
    values_WR = np.empty((width, len(data) // count_row_bytes(width, item_bytes)), np.float32)
    native.decode_boundary(values_WR, data, item_bytes, 0)
    return values_WR
