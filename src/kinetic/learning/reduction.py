"""Merging the gradient sums of several replicas."""

from collections.abc import Sequence

from kinetic.learning.sums import HostGradientSum, view_sums


class FlatReducer:
    """A `SumReducer`. It sums in float32, and rounds each sum to `wire_dtype` once."""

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

    def sum_trailers(self, trailers: Sequence[memoryview]) -> bytes:
        """A back end whose sums have trailers overrides this."""
        return b""
