"""Access to tar shards by byte position, so that a job starts without a pass over them (journal/tar-shards.md)."""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, lru_cache, partial
from itertools import accumulate, islice
from typing import IO, Any

import numpy as np

from kinetic.data.factory.collation import TargetKind
from kinetic.data.factory.sources import PROBE_EXAMPLES, Source
from kinetic.data.factory.tar.archive import Sample, read_range, read_samples
from kinetic.data.factory.tar.shards import WebDatasetShards
from kinetic.data.schedules import Schedule, Span
from kinetic.data.shuffle import Indices, Permutation, generate_integers
from kinetic.errors import DataError

_READ_AHEAD_SAMPLES = 3  # A range's last sample starts up to two members after its end.


class TarSource(Source):
    """The index of a training example is its position in the joined shards, and `example_count` is an estimate.

    The held-out examples are listed once, and have consecutive indices.
    """

    def __init__(self, shards: WebDatasetShards, name: str) -> None:
        self.shards, self.name, self._offsets = shards, name, [0, *accumulate(shards.sizes)]
        self.byte_count, self.sample_bytes_max = self._offsets[-1], 1 << 16
        self.examples = [shards.decode]  # all that the searches for generators and for `set_epoch` need
        self._samples: dict[int, Sample] = {}  # those of the last range, by position
        self.probe_bytes: dict[int, int] = {}  # by position
        start_count = PROBE_EXAMPLES if name == "train" else 1
        for start in (self.byte_count * index // start_count for index in range(start_count)):
            for position, sample in islice(self._iterate_range(start, self.byte_count), 1):
                self.probe_bytes[position] = sample.byte_count
        if not self.probe_bytes:
            raise DataError(f"Corpus.{name} has no examples")
        self.sample_bytes_max = max(self.probe_bytes.values())

    @cached_property
    def example_count(self) -> int:  # type: ignore[override]
        if self.name == "train":
            return self.byte_count * len(self.probe_bytes) // sum(self.probe_bytes.values())
        return len(self._held_out_positions)

    @cached_property
    def _held_out_positions(self) -> list[int]:
        return [position for position, _ in self._iterate_range(0, self.byte_count)]

    def _get_position(self, index: int) -> int:
        """Every process reads example 0, but only an evaluator lists the held-out ones."""
        if not index:
            return min(self.probe_bytes)
        return index if self.name == "train" else self._held_out_positions[index]

    def list_probe_indices(self) -> Sequence[int]:
        return list(self.probe_bytes) if self.name == "train" else super().list_probe_indices()

    def list_positions(self, spans: list[Span]) -> list[int]:
        """Read the samples of ranges that may wrap around the end. If they have none, read the next sample."""
        ranges = [(start, min(stop, self.byte_count)) for start, stop in spans]
        ranges += [(0, stop - self.byte_count) for _, stop in spans]
        self._samples = dict(item for bounds in ranges for item in self._iterate_range(*bounds))
        for first in (spans[0][0], 0):
            self._samples = self._samples or dict(islice(self._iterate_range(first, self.byte_count), 1))
        return list(self._samples)

    def fetch_examples(self, indices: list[int]) -> Any:
        return self.shards.decode_samples(map(self._read_sample, indices))

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return self.shards.collate_examples(examples, is_time_last=is_time_last, target_kind=target_kind)

    def get_example_name(self, index: int) -> str:
        position = self._get_position(index)
        shard = bisect_right(self._offsets, position) - 1
        sample = self._samples.get(position)
        return (
            f"{repr(sample.key) if sample else f'byte {position - self._offsets[shard]}'} of {self.shards.paths[shard]}"
        )

    def _read_sample(self, index: int) -> tuple[str, Sample]:
        position = self._get_position(index)
        shard = bisect_right(self._offsets, position) - 1
        read = partial(read_samples, offset=position - self._offsets[shard], stop=math.inf)
        return self.shards.paths[shard], self._samples.get(position) or next(self._read_shard(shard, 0, read))

    def _iterate_range(self, start: int, stop: int) -> Iterator[tuple[int, Sample]]:
        for shard in range(bisect_right(self._offsets, start) - 1, bisect_right(self._offsets, stop - 1)):
            offset, size = self._offsets[shard], self.shards.sizes[shard]
            first, last = max(0, start - offset), min(size, stop - offset)
            read_bytes = last - first if stop < self.byte_count else 0
            for sample in self._read_shard(shard, read_bytes, partial(read_range, start=first, stop=last)):
                yield offset + sample.offset, sample

    def _read_shard(self, shard: int, byte_count: int, read: Callable[..., Iterator[Sample]]) -> Iterator[Sample]:
        """One request usually fetches `byte_count` bytes and the end of their last sample."""
        path, block_size = self.shards.paths[shard], byte_count + _READ_AHEAD_SAMPLES * self.sample_bytes_max
        file: IO[bytes]
        try:
            with self.shards.filesystem.open(path, "rb", block_size=block_size, size=self.shards.sizes[shard]) as file:
                yield from read(file, split_name=self.shards.split_name)
        except DataError as error:
            raise DataError(f"cannot read the shard {path}: {error}") from error


class TarSchedule(Schedule):
    """Cuts the joined shards into ranges of equal size. Each epoch shifts their bounds and permutes them."""

    def __init__(self, source: TarSource, probe_frames: int, microbatch_frames: int, seed: int) -> None:
        self._source, self._seed = source, seed
        self._frame_count = max(1, source.byte_count * probe_frames // sum(source.probe_bytes.values()))
        count_max = source.byte_count // source.sample_bytes_max  # A range that is smaller than a sample may have none.
        self.epoch_microbatches = max(1, min(round(self._frame_count / microbatch_frames), count_max))
        self._get_permutation = lru_cache(4)(lambda epoch: Permutation(self.epoch_microbatches, "tar", seed, epoch))
        self.fingerprint_values = ("tar", self.epoch_microbatches, source.shards.sizes)
        self.groups = [(source.byte_count, source.byte_count / self.epoch_microbatches)]

    def list_spans(self, epoch: int, start: int, stop: int) -> list[Span]:
        size, count = self._source.byte_count, self.epoch_microbatches
        indices = self._get_permutation(epoch).map_range(start, stop).tolist()
        return [(size * index // count, size * (index + 1) // count) for index in indices]

    def map_spans(self, epoch: int, spans: list[Span]) -> Indices:
        shift = int(generate_integers(1, "tar shift", self._seed, epoch)[0])
        shifted = [(first := (start + shift) % self._source.byte_count, first + stop - start) for start, stop in spans]
        return np.array(self._source.list_positions(shifted), np.int64)

    def count_microbatches(self, total_frames: int) -> int:
        return -(-total_frames * self.epoch_microbatches // self._frame_count)
