"""Merging the gradient sums of several replicas."""

from collections.abc import Sequence
from typing import cast

import numpy as np

from kinetic.learning.layout import Array
from kinetic.learning.sums import HostGradientSum, create_sums, encode_sums, view_sums
from kinetic.learning.wire import add_items, allocate_items, encode_floats, view_items
from kinetic.learning.workspace import get_scratch


class FlatReducer:
    """A `SumReducer`. It sums in float32, and rounds each sum to `wire_dtype` once.

    The first chunk of a sum is that sum without its vector, and the others are slices of the vector.
    """

    def __init__(self, wire_dtype: str) -> None:
        self._wire_dtype = wire_dtype

    def merge_sums(self, sums: Sequence[bytes], *, is_feedback: bool) -> bytes:
        if len(sums) == 1:
            return sums[0]
        parts = [view_sums(item) for item in sums]
        total = HostGradientSum([], max(len(part.items) for part in parts))
        for part in parts:
            total.add_sums(part)
        return total.take_encoded(self._wire_dtype, self.sum_trailers([part.trailer for part in parts]))

    def split_sum(self, data: bytes, chunk_bytes: int) -> list[bytes]:
        items, statistics, trailer = view_sums(data)
        if not len(items) or items.dtype != allocate_items(0, self._wire_dtype).dtype:  # as a former leader's own sum
            return []
        head = encode_sums(np.empty(0, np.float32), statistics, self._wire_dtype, bytes(trailer))
        return [head, *self.split_weights(cast(bytes, items.view(np.uint8).data), chunk_bytes)]

    def merge_chunks(self, index: int, chunks: Sequence[bytes]) -> bytes:
        if not index:
            return self.merge_sums(chunks, is_feedback=False)
        terms = [view_items(chunk, 0, self._wire_dtype) for chunk in chunks]
        total = get_scratch("merged chunk", len(terms[0]))
        total.fill(0)
        for items in terms:
            add_items(total, items)
        return encode_floats(b"", total, self._wire_dtype)

    def join_sum(self, chunks: Sequence[bytes]) -> bytes:
        _, statistics, trailer = view_sums(chunks[0])
        parts = [view_items(chunk, 0, self._wire_dtype) for chunk in chunks[1:]]

        def write_items(items: Array) -> None:
            np.concatenate(parts, out=items)

        return create_sums(sum(map(len, parts)), write_items, statistics, self._wire_dtype, bytes(trailer))

    def split_weights(self, data: bytes, chunk_bytes: int) -> list[bytes]:
        """Return views. `chunk_bytes` is a multiple of 4."""
        view = memoryview(data)
        return [cast(bytes, view[start : start + chunk_bytes]) for start in range(0, len(view), chunk_bytes)]

    def join_weights(self, chunks: Sequence[bytes]) -> bytes:
        """Unlike `bytes.join`, this releases the interpreter lock."""
        return cast(bytes, np.concatenate([np.frombuffer(chunk, np.uint8) for chunk in chunks]).data)

    def sum_trailers(self, trailers: Sequence[memoryview]) -> bytes:
        """A back end whose sums have trailers overrides this."""
        return b""
