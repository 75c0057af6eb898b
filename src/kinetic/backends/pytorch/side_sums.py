"""The trailer of a PyTorch stage's update sums: the effects of its passes that are not gradients."""

from collections.abc import Sequence

import msgspec
import numpy as np

from kinetic.backends.pytorch.buffers import BufferSums
from kinetic.backends.pytorch.skipped_clips import SkippedClips

_decoder = msgspec.msgpack.Decoder(tuple[dict[str, tuple[int, bytes]], SkippedClips])


class SideSums:
    def __init__(self) -> None:
        self.buffers: BufferSums = {}
        self.skipped = SkippedClips()

    def add_buffers(self, sums: BufferSums) -> None:
        for name, (count, values) in sums.items():
            total_count, total = self.buffers.get(name, (0, 0.0))
            self.buffers[name] = total_count + count, total + values

    def add_encoded(self, data: memoryview) -> None:
        if data:
            buffers, skipped = _decoder.decode(data)
            self.add_buffers({name: (count, np.frombuffer(values)) for name, (count, values) in buffers.items()})
            self.skipped.add_clips(skipped)

    def encode_sums(self) -> bytes:
        if not (self.buffers or self.skipped.count):
            return b""
        buffers = {name: (count, values.tobytes()) for name, (count, values) in self.buffers.items()}
        return msgspec.msgpack.encode((buffers, self.skipped))


def merge_side_sums(trailers: Sequence[memoryview]) -> bytes:
    total = SideSums()
    for trailer in trailers:
        total.add_encoded(trailer)
    return total.encode_sums()
