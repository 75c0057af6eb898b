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
WINDOW_MICROBATCHES = 8  # that are bucketed together; each replica that gets one of them reads them all


class TarSource(Source):
    """The index of a training example is its position in the joined shards, and `example_count` is an estimate.

    The held-out examples are listed once, and have consecutive indices.
    """

    def __init__(self, shards: WebDatasetShards, name: str) -> None:
        self.shards, self.name, self._offsets = shards, name, [0, *accumulate(shards.sizes)]
        self.byte_count, self.sample_bytes_max = self._offsets[-1], 1 << 16
        self.examples = [shards.decode]  # all that the searches for generators and for `set_epoch` need
        self._samples: dict[int, Sample] = {}  # those of the last microbatch, by position
        self.has_placeholder = False  # whether that microbatch is empty, and `_samples` has one of another
        self._get_window = lru_cache(2)(self._read_window)
        self.probe_bytes: dict[int, int] = {}  # by position
        self._keys: dict[int, str] = {}  # of the probes and the held-out samples, by position
        start_count = PROBE_EXAMPLES if name == "train" else 1
        for start in (self.byte_count * index // start_count for index in range(start_count)):
            for position, sample in islice(self._iterate_range(start, self.byte_count), 1):
                self.probe_bytes[position], self._keys[position] = sample.byte_count, sample.key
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
        self._keys = {position: sample.key for position, sample in self._iterate_range(0, self.byte_count)}
        return list(self._keys)

    def _get_position(self, index: int) -> int:
        """Every process reads example 0, but only an evaluator lists the held-out ones."""
        if not index:
            return min(self.probe_bytes)
        return index if self.name == "train" else self._held_out_positions[index]

    def list_probe_indices(self) -> Sequence[int]:
        return list(self.probe_bytes) if self.name == "train" else super().list_probe_indices()

    def list_positions(self, parts: list[tuple[Span, int, Span]]) -> list[int]:
        """Read the samples of some parts of windows. If they have none, read the next sample as a placeholder.

        A window is a range that may wrap around the end, and its number of microbatches. Its samples are laid out on it
        in the order of their sizes, and a part has those whose middle it contains.
        """
        self._samples = {}
        for (start, stop), microbatch_count, (first, last) in parts:
            samples = self._get_window(start, stop)
            sizes = _limit_sizes([sample.byte_count for _, sample in samples], microbatch_count)
            scale = (stop - start) / max(1, sum(sizes))
            for (position, sample), size, end in zip(samples, sizes, accumulate(sizes), strict=True):
                if first <= (end - size / 2) * scale < last:
                    self._samples[position] = sample
        self.has_placeholder = not self._samples
        for first in (parts[0][0][0], 0):
            self._samples = self._samples or dict(islice(self._iterate_range(first, self.byte_count), 1))
        return list(self._samples)

    def _read_window(self, start: int, stop: int) -> list[tuple[int, Sample]]:
        ranges = [(start, min(stop, self.byte_count)), (0, stop - self.byte_count)]
        items = (item for bounds in ranges for item in self._iterate_range(*bounds))
        return sorted(items, key=lambda item: item[1].byte_count)

    def fetch_examples(self, indices: list[int]) -> Any:
        return self.shards.decode_samples(map(self._read_sample, indices))

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return self.shards.collate_examples(examples, is_time_last=is_time_last, target_kind=target_kind)

    def get_example_name(self, index: int) -> str:
        position = self._get_position(index)
        shard = bisect_right(self._offsets, position) - 1
        key = self._samples[position].key if position in self._samples else self._keys.get(position)
        return f"{repr(key) if key else f'byte {position - self._offsets[shard]}'} of {self.shards.paths[shard]}"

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


def _limit_sizes(sizes: list[int], part_count: int) -> list[int]:
    """Lower the largest of the sorted `sizes` to one part of their total, so that no part is empty if they suffice."""
    count = min(part_count, len(sizes))
    limit = min((sum(sizes[: len(sizes) - index]) // (count - index) for index in range(count)), default=0)
    return [min(size, limit) for size in sizes]


class TarSchedule(Schedule):
    """Cuts the joined shards into windows of `window_size` equal spans. Each epoch shifts and permutes them.

    The microbatches of a window have consecutive ids, so that a replica reads it once.
    """

    def __init__(
        self, source: TarSource, probe_frames: int, microbatch_frames: int, seed: int, window_size: int
    ) -> None:
        self._source, self._seed, self._window_size = source, seed, window_size
        self._frame_count = max(1, source.byte_count * probe_frames // sum(source.probe_bytes.values()))
        count_max = source.byte_count // source.sample_bytes_max  # A range that is smaller than a sample may have none.
        self.epoch_microbatches = max(1, min(round(self._frame_count / microbatch_frames), count_max))
        self._get_permutation = lru_cache(8)(lambda size, *key: Permutation(size, "tar", seed, *key))
        self.fingerprint_values = ("tar", self.epoch_microbatches, window_size, source.shards.sizes)
        self.groups = [(source.byte_count, source.byte_count / self.epoch_microbatches)]

    def list_spans(self, epoch: int, start: int, stop: int) -> list[Span]:
        spans, size = [], self._window_size
        for number in range(start // size, -(-stop // size)):
            count, full_count = min(size, self.epoch_microbatches - number * size), self.epoch_microbatches // size
            window = (
                number if count < size else self._get_permutation(full_count, epoch).map_range(number, number + 1)[0]
            )
            order = self._get_permutation(count, epoch, number).map_range(0, count) + window * size
            indices = order[max(0, start - number * size) : stop - number * size].tolist()
            spans += [(self._get_bound(index), self._get_bound(index + 1)) for index in indices]
        return spans

    def map_spans(self, epoch: int, spans: list[Span]) -> Indices:
        shift, parts = int(generate_integers(1, "tar shift", self._seed, epoch)[0]), []
        bounds = range(0, self.epoch_microbatches, self._window_size)
        for start, stop in spans:
            find_window = partial(bisect_right, bounds, key=self._get_bound)
            for index in bounds[find_window(start) - 1 : find_window(stop - 1)]:
                first, last = self._get_bound(index), self._get_bound(index + self._window_size)
                shifted = (first + shift) % self._source.byte_count
                count = min(self._window_size, self.epoch_microbatches - index)
                parts.append(((shifted, shifted + last - first), count, (start - first, stop - first)))
        return np.array(self._source.list_positions(parts), np.int64)

    def _get_bound(self, index: int) -> int:
        return self._source.byte_count * min(index, self.epoch_microbatches) // self.epoch_microbatches

    def count_microbatches(self, total_frames: int) -> int:
        return -(-total_frames * self.epoch_microbatches // self._frame_count)
