"""The numerics of tree and sharded reduction for the terms of a `TermAccumulator`.

A slice has the encoding of whole terms: their header, and a contiguous part of their vector.
"""

import itertools
from collections.abc import Sequence

from kinetic.learning.terms import TERMS_HEADER, TermSum

_ALIGNMENT_BYTES = 4  # a multiple of the item size of both wire types


class FlatReducer:
    """A `TermReducer`. It sums in float32, and rounds each sum to `wire_dtype` once."""

    def __init__(self, wire_dtype: str) -> None:
        self._wire_dtype = wire_dtype

    def split_terms(self, terms: bytes, count: int, *, is_feedback: bool) -> list[bytes]:
        if count == 1:
            return [terms]
        view, start = memoryview(terms), TERMS_HEADER.size
        unit_count = (len(terms) - start) // _ALIGNMENT_BYTES
        bounds = [start + _ALIGNMENT_BYTES * (unit_count * index // count) for index in range(count)] + [len(terms)]
        return [b"".join((view[:start], view[low:high])) for low, high in itertools.pairwise(bounds)]

    def sum_terms(self, slices: Sequence[bytes], *, is_feedback: bool) -> bytes:
        if len(slices) == 1:
            return slices[0]
        item_bytes = 4 if self._wire_dtype == "float32" else 2
        total = TermSum((max(map(len, slices)) - TERMS_HEADER.size) // item_bytes)  # terms without rows have no vector
        for terms in slices:
            total.add_encoded(terms)
        return total.take_encoded(self._wire_dtype)

    def join_terms(self, slices: Sequence[bytes], *, is_feedback: bool) -> bytes:
        """Every slice's header has the same sums, since all owners add the same contributions in the same order."""
        return b"".join((slices[0], *(memoryview(terms)[TERMS_HEADER.size :] for terms in slices[1:])))
