"""The `SumReducer` of a PyTorch stage."""

from collections.abc import Sequence

from kinetic.backends.pytorch.passes.side_sums import merge_side_sums
from kinetic.learning.reduction import FlatReducer


class PytorchReducer(FlatReducer):
    def sum_trailers(self, trailers: Sequence[memoryview]) -> bytes:
        return merge_side_sums(trailers)
