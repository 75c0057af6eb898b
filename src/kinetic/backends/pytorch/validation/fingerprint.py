"""Compares tensors between processes, whose processors may round the values of a factory differently."""

import math
import zlib

import numpy as np

from kinetic.learning.layout import Array

_PROJECTION_COUNT, _CHUNK_SIZE = 4, 1 << 16
_SIGNS = np.random.RandomState(0).choice([-1.0, 1.0], (_PROJECTION_COUNT, _CHUNK_SIZE))
_MAGNITUDE_MAX = 1e30


def compute_fingerprint(array: Array) -> list[float]:
    """Return the norm, and projections whose differences estimate the distance between arrays. Integers are exact."""
    if array.dtype.kind != "f":
        return [0.0, *[float(zlib.crc32(array.tobytes()))] * _PROJECTION_COUNT]
    flat, square_sum, projections = array.reshape(-1), 0.0, np.zeros(_PROJECTION_COUNT)
    for index, start in enumerate(range(0, len(flat), _CHUNK_SIZE)):
        chunk = flat[start : start + _CHUNK_SIZE].astype(np.float64)
        if not np.vdot(chunk, chunk) < _MAGNITUDE_MAX**2:
            chunk = np.nan_to_num(chunk.clip(-_MAGNITUDE_MAX, _MAGNITUDE_MAX))
        square_sum += float(chunk @ chunk)
        projections += _SIGNS[:, index % _CHUNK_SIZE] * (_SIGNS[:, : len(chunk)] @ chunk)
    return [square_sum**0.5, *projections]


def list_mismatches(first: Array, second: Array, tolerances: Array) -> list[int]:
    """Return the indices of the fingerprints, one a row, that differ by more than their relative tolerance."""
    return np.flatnonzero(np.abs(first - second).max(axis=1, initial=0) > tolerances * first[:, 0]).tolist()


def measure_distance(first: Array, second: Array) -> float:
    """Return the largest relative error between the fingerprints of floats, one a row."""
    if first.shape != second.shape:
        return math.inf
    norms = np.maximum(first[:, 0], second[:, 0])
    return float((np.abs(first - second).max(axis=1) / np.where(norms, norms, 1)).max())
