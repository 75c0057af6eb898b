"""Seeded pseudorandom values and permutations that are identical on every machine and NumPy version."""

import hashlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.int64]


def generate_integers(count: int, *key: int | str) -> Indices:
    """Return `count` uniform 63-bit integers determined by `key`. `numpy.random.Generator` has no stable streams."""
    digest = hashlib.shake_128(repr(key).encode()).digest(8 * count)
    return np.asarray(np.frombuffer(digest, "<u8") >> 1, np.int64)


def compute_fingerprint(*values: Any) -> str:
    return hashlib.sha256(repr(values).encode()).hexdigest()[:16]


class Permutation:
    """A permutation of `range(size)` that needs O(sqrt(size)) memory and O(1) time for each index.

    It is a three-round Feistel network on a grid of rows and columns, with lookup tables as round functions. The grid
    exceeds `size` by less than one row; a result in that excess is permuted again (cycle walking).
    """

    def __init__(self, size: int, *key: int | str) -> None:
        self._size = size
        self._column_bits = size.bit_length() // 2
        column_count = 1 << self._column_bits
        self._column_mask = column_count - 1
        self._row_count = -(-size // column_count)
        self._first_masks = generate_integers(self._row_count, *key, 0) % column_count
        self._row_shifts = generate_integers(column_count, *key, 1) % self._row_count
        self._last_masks = generate_integers(self._row_count, *key, 2) % column_count

    def map_range(self, start: int, stop: int) -> Indices:
        indices = self._permute_grid(np.arange(start, stop, dtype=np.int64))
        while (excess := (indices >= self._size).nonzero()[0]).size:
            indices[excess] = self._permute_grid(indices[excess])
        return indices

    def _permute_grid(self, indices: Indices) -> Indices:
        rows = indices >> self._column_bits
        columns = indices & self._column_mask
        columns ^= self._first_masks[rows]
        rows += self._row_shifts[columns]
        rows %= self._row_count
        columns ^= self._last_masks[rows]
        rows <<= self._column_bits
        rows |= columns
        return rows
