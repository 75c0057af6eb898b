"""The trailer of a PyTorch stage's update sums: the effects of its passes that are not gradients."""

import os
import secrets
from collections.abc import Sequence
from functools import cache, reduce
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Raw

from kinetic.backends.pytorch.buffers.changes import BufferChange, BufferRule, combine_changes
from kinetic.backends.pytorch.buffers.replica import BufferEffect
from kinetic.backends.pytorch.buffers.saved_tensors import BufferSums
from kinetic.backends.pytorch.losses.skipped_clips import SkippedClips


class PassOrigin(NamedTuple):
    """See `UpdateOrigin`."""

    writer_id: bytes  # a result of `get_writer_id`; empty for the passes of several
    first_change: int
    change_count: int

    def join_origin(self, later: "PassOrigin") -> "PassOrigin":
        writer_id = self.writer_id if self.writer_id == later.writer_id else b""
        return PassOrigin(writer_id, self.first_change, self.change_count + later.change_count)


def get_writer_id(leader_id: bytes) -> bytes:
    """Identify this process's passes with the weights of one optimizer."""
    return _get_process_token(os.getpid()) + leader_id


@cache
def _get_process_token(pid: int) -> bytes:
    """A fork has another `pid`, and so draws its own."""
    return secrets.token_bytes(8)


_EncodedChange = tuple[str, BufferRule, int, int, str, bytes]  # the values are a dtype and their data
_decoder = msgspec.msgpack.Decoder(
    tuple[
        dict[str, tuple[int, bytes]],
        list[_EncodedChange],
        SkippedClips,
        list[int],
        bool,
        float | None,
        PassOrigin | None,
    ]
)

_origin_decoder = msgspec.msgpack.Decoder(tuple[Raw, Raw, Raw, Raw, Raw, Raw, PassOrigin | None])


class SideSums:
    def __init__(self) -> None:
        self.buffers: BufferSums = {}
        self._changes: dict[str, list[BufferChange]] = {}  # one for each sum, since a reset may come between two
        self.skipped = SkippedClips()
        self.ids: list[int] = []  # of the microbatches, if the stage or its head `has_custom_buffers`
        self.has_replays = False  # whether the last stage has taken a batch that is older than its `GradientMask`
        self.learning_rate: float | None = None  # of `Targets`, at a last stage without trained parameters
        self.origin: PassOrigin | None = None  # with `ids`, in a job of one replica

    def add_origin(self, origin: PassOrigin | None) -> None:
        self.origin = self.origin.join_origin(origin) if self.origin and origin else self.origin or origin

    def add_effect(self, effect: BufferEffect) -> None:
        self.add_buffers(effect.batch_norm_sums)
        for name, change in effect.changes.items():
            changes = [*self._changes.get(name, []), change]
            is_ordered = any(item.rule.is_resettable for item in changes)  # another replica's pass may come between
            self._changes[name] = changes if is_ordered else [reduce(combine_changes, changes)]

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
            buffers, changes, skipped, ids, has_replays, rate, origin = _decoder.decode(data)
            self.add_origin(origin)
            self.learning_rate = self.learning_rate if rate is None else rate
            self.has_replays |= has_replays
            self.ids += ids
            for name, rule, count, microbatch, dtype, values in changes:
                change = BufferChange(rule, count, microbatch, np.frombuffer(values, dtype))
                self._changes.setdefault(name, []).append(change)
            self.add_buffers({name: (count, np.frombuffer(values)) for name, (count, values) in buffers.items()})
            self.skipped.add_clips(skipped)

    def encode_sums(self) -> bytes:
        if not (
            self.buffers
            or self._changes
            or self.skipped.count
            or self.ids
            or self.has_replays
            or self.learning_rate is not None
        ):
            return b""
        buffers = {name: (count, values.tobytes()) for name, (count, values) in self.buffers.items()}
        changes = [
            (name, *item[:3], item.values.dtype.str, item.values.tobytes())
            for name, items in self._changes.items()
            for item in items
        ]
        return msgspec.msgpack.encode(
            (buffers, changes, self.skipped, self.ids, self.has_replays, self.learning_rate, self.origin)
        )


def read_pass_origin(trailer: memoryview) -> PassOrigin | None:
    return _origin_decoder.decode(trailer)[-1] if trailer else None


def merge_side_sums(trailers: Sequence[memoryview]) -> bytes:
    total = SideSums()
    for trailer in trailers:
        total.add_encoded(trailer)
    return total.encode_sums()
