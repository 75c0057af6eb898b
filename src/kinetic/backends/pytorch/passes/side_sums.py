"""The trailer of a PyTorch stage's update sums: the effects of its passes that are not gradients."""

from collections.abc import Sequence
from functools import reduce
from operator import attrgetter

import msgspec
import numpy as np

from kinetic.backends.pytorch.buffers.changes import BufferChange, BufferRule, combine_changes
from kinetic.backends.pytorch.buffers.replica import BufferEffect
from kinetic.backends.pytorch.buffers.saved_tensors import BufferSums
from kinetic.backends.pytorch.losses.skipped_clips import SkippedClips

_EncodedChange = tuple[str, BufferRule, int, int, str, bytes]  # the values are a dtype and their data
_decoder = msgspec.msgpack.Decoder(
    tuple[dict[str, tuple[int, bytes]], list[_EncodedChange], SkippedClips, list[int], bool]
)


class SideSums:
    def __init__(self) -> None:
        self.buffers: BufferSums = {}
        self._changes: dict[str, list[BufferChange]] = {}  # one for each sum, since a reset may come between two
        self.skipped = SkippedClips()
        self.ids: list[int] = []  # of the microbatches, if the stage or its head `has_custom_buffers`
        self.has_replays = False  # whether the last stage has taken a batch that is older than its `GradientMask`

    def add_effect(self, effect: BufferEffect) -> None:
        self.add_buffers(effect.batch_norm_sums)
        for name, change in effect.changes.items():
            self._changes[name] = [reduce(combine_changes, [*self._changes.get(name, []), change])]

    def merge_changes(self) -> dict[str, BufferChange]:
        return {
            name: reduce(combine_changes, sorted(changes, key=attrgetter("microbatch")))
            for name, changes in self._changes.items()
        }

    def add_buffers(self, sums: BufferSums) -> None:
        for name, (count, values) in sums.items():
            total_count, total = self.buffers.get(name, (0, 0.0))
            self.buffers[name] = total_count + count, total + values

    def add_encoded(self, data: memoryview) -> None:
        if data:
            buffers, changes, skipped, ids, has_replays = _decoder.decode(data)
            self.has_replays |= has_replays
            self.ids += ids
            for name, rule, count, microbatch, dtype, values in changes:
                change = BufferChange(rule, count, microbatch, np.frombuffer(values, dtype))
                self._changes.setdefault(name, []).append(change)
            self.add_buffers({name: (count, np.frombuffer(values)) for name, (count, values) in buffers.items()})
            self.skipped.add_clips(skipped)

    def encode_sums(self) -> bytes:
        if not (self.buffers or self._changes or self.skipped.count or self.ids or self.has_replays):
            return b""
        buffers = {name: (count, values.tobytes()) for name, (count, values) in self.buffers.items()}
        changes = [
            (name, *item[:3], item.values.dtype.str, item.values.tobytes())
            for name, items in self._changes.items()
            for item in items
        ]
        return msgspec.msgpack.encode((buffers, changes, self.skipped, self.ids, self.has_replays))


def merge_side_sums(trailers: Sequence[memoryview]) -> bytes:
    total = SideSums()
    for trailer in trailers:
        total.add_encoded(trailer)
    return total.encode_sums()
