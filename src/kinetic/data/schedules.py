"""Map microbatch ids to example indices. Every epoch uses each example once.

An epoch has an order of *positions*, and a microbatch is a *span* of them.
"""

from abc import ABC, abstractmethod
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import accumulate, pairwise

import numpy as np

from kinetic.data.settings import DataSettings
from kinetic.data.shuffle import Indices, Permutation

BUCKET_LENGTH_PERCENT = 110  # the longest clip of a bucket, relative to the shortest; so padding is at most 1/11
_CACHED_EPOCHS = 4
_BLOCK_EXAMPLES = 8192  # that are permuted at once, because NumPy's calls cost more than their work for fewer

Span = tuple[int, int]  # the start and the stop of a range of positions


class Schedule(ABC):
    epoch_microbatches: int
    fingerprint_values: tuple[object, ...]  # with the seed and the data, these determine the mapping
    groups: list[tuple[int, float]]  # the ranges that no microbatch crosses: each stop, and a microbatch's positions
    is_bucketed = False
    is_permuted = True  # False if consecutive ids have consecutive spans
    id_offset = 0  # see `ResizedSchedule`

    @abstractmethod
    def list_spans(self, epoch: int, start: int, stop: int) -> list[Span]:
        """Return the spans of the microbatches from `start` to `stop` of one epoch."""

    @abstractmethod
    def map_spans(self, epoch: int, spans: list[Span]) -> Indices:
        """Return the examples at these positions."""

    @abstractmethod
    def count_microbatches(self, total_frames: int) -> int:
        """Return the length of a job that trains on `total_frames`, rounded up to whole microbatches."""

    def get_epoch(self, microbatch_id: int) -> int:
        return microbatch_id // self.epoch_microbatches

    def get_first_id(self, epoch: int) -> int:
        return epoch * self.epoch_microbatches

    def map_ids(self, ids: range) -> Indices:
        parts = []
        for epoch in range(self.get_epoch(ids.start), self.get_epoch(ids.stop - 1) + 1):
            first_id, stop = self.get_first_id(epoch), min(ids.stop, self.get_first_id(epoch + 1))
            parts.append(self.map_spans(epoch, self.list_spans(epoch, max(0, ids.start - first_id), stop - first_id)))
        return _join_indices(parts)


class ShuffledSchedule(Schedule):
    """A seeded permutation, cut into microbatches of equal count. The last one of each epoch may be smaller."""

    is_permuted = False

    def __init__(self, example_count: int, frame_count: int, microbatch_frames: int, seed: int) -> None:
        self._example_count, self._frame_count = example_count, frame_count
        self._microbatch_examples = convert_frames(microbatch_frames, example_count, frame_count)
        self._get_permutation = lru_cache(_CACHED_EPOCHS)(
            lambda epoch: Permutation(example_count, "train", seed, epoch)
        )
        self._get_block = lru_cache(_CACHED_EPOCHS)(self._permute_block)
        self.epoch_microbatches = -(-example_count // self._microbatch_examples)
        self.fingerprint_values, self.groups = (
            (self._microbatch_examples,),
            [(example_count, self._microbatch_examples)],
        )

    def list_spans(self, epoch: int, start: int, stop: int) -> list[Span]:
        return [(start * self._microbatch_examples, min(stop * self._microbatch_examples, self._example_count))]

    def map_spans(self, epoch: int, spans: list[Span]) -> Indices:
        first, last = spans[0][0], spans[-1][1]
        block, offset = divmod(first, _BLOCK_EXAMPLES)
        if offset + last - first > _BLOCK_EXAMPLES:
            return self._get_permutation(epoch).map_range(first, last)
        return self._get_block(epoch, block)[offset : offset + last - first].copy()

    def _permute_block(self, epoch: int, block: int) -> Indices:
        start = block * _BLOCK_EXAMPLES
        return self._get_permutation(epoch).map_range(start, min(start + _BLOCK_EXAMPLES, self._example_count))

    def count_microbatches(self, total_frames: int) -> int:
        total_examples = -(-total_frames * self._example_count // self._frame_count)
        epochs, remaining_examples = divmod(total_examples, self._example_count)
        return epochs * self.epoch_microbatches - (-remaining_examples // self._microbatch_examples)


class BucketedSchedule(Schedule):
    """Clips of similar length form a bucket, which is cut into microbatches of about `microbatch_frames`.

    Each epoch permutes the clips of every bucket, and then the microbatches of all buckets.
    """

    is_bucketed = True

    def __init__(self, lengths: Indices, microbatch_frames: int, seed: int) -> None:
        self._order = lengths.argsort(kind="stable")
        sorted_lengths = lengths[self._order]
        self._clip_offsets, self._microbatch_offsets, self.groups = [0], [0], []
        while (start := self._clip_offsets[-1]) < len(lengths):
            stop = int(sorted_lengths.searchsorted(sorted_lengths[start] * BUCKET_LENGTH_PERCENT // 100, "right"))
            count = min(max(1, round(int(sorted_lengths[start:stop].sum()) / microbatch_frames)), stop - start)
            self._clip_offsets.append(stop)
            self._microbatch_offsets.append(self._microbatch_offsets[-1] + count)
            self.groups.append((stop, (stop - start) / count))
        self._frame_count, self.epoch_microbatches = int(lengths.sum()), self._microbatch_offsets[-1]
        self._get_permutation = lru_cache(_CACHED_EPOCHS * len(self._microbatch_offsets))(
            lambda size, *key: Permutation(size, "bucket", seed, *key)
        )
        self.fingerprint_values = ("buckets", self._clip_offsets, self._microbatch_offsets)

    def list_spans(self, epoch: int, start: int, stop: int) -> list[Span]:
        indices = self._get_permutation(self.epoch_microbatches, epoch).map_range(start, stop).tolist()
        return [_cut_groups(self._clip_offsets, self._microbatch_offsets, index) for index in indices]

    def map_spans(self, epoch: int, spans: list[Span]) -> Indices:
        ranks = []
        for start, stop in spans:
            bucket = bisect_right(self._clip_offsets, start) - 1
            first, last = self._clip_offsets[bucket : bucket + 2]
            ranks.append(
                first + self._get_permutation(last - first, epoch, bucket).map_range(start - first, stop - first)
            )
        return self._order[_join_indices(ranks)]

    def count_microbatches(self, total_frames: int) -> int:
        return -(-total_frames * self.epoch_microbatches // self._frame_count)


class ResizedSchedule(Schedule):
    """Follows `previous` below `first_id`, cuts the rest of that epoch to the size of `base`, and then follows `base`.

    The earlier ids keep their examples, because a restored job replays those whose true gradients are outstanding.
    An id of a later epoch plus `id_offset` is its id in `base`.
    """

    def __init__(self, previous: Schedule, base: Schedule, first_id: int, seed: int) -> None:
        self._previous, self._base, self._first_id = previous, base, first_id
        self._epoch = epoch = previous.get_epoch(first_id)
        self._start, stop = (
            value - previous.get_first_id(epoch) for value in (first_id, previous.get_first_id(epoch + 1))
        )
        # The remaining spans are joined, and cut like an epoch of their own.
        self._spans = sorted(previous.list_spans(epoch, self._start, stop))
        self._span_offsets = [0, *accumulate(last - first for first, last in self._spans)]
        self._group_offsets = [0, *(self._span_offsets[bisect_left(self._spans, (end,))] for end, _ in base.groups)]
        sizes = zip(pairwise(self._group_offsets), base.groups, strict=True)
        counts = (max(last > first, round((last - first) / width)) for (first, last), (_, width) in sizes)
        self._microbatch_offsets = [0, *accumulate(counts)]
        self._permutation = Permutation(self._microbatch_offsets[-1], "resized", seed, first_id)
        self.id_offset = base.get_first_id(epoch + 1) - first_id - self._microbatch_offsets[-1]
        self.epoch_microbatches = min(previous.epoch_microbatches, first_id)  # The data's checks read only these.
        self.fingerprint_values, self.is_bucketed = previous.fingerprint_values, base.is_bucketed

    def get_epoch(self, microbatch_id: int) -> int:
        if microbatch_id < self._first_id:
            return self._previous.get_epoch(microbatch_id)
        return max(self._epoch, self._base.get_epoch(microbatch_id + self.id_offset))

    def get_first_id(self, epoch: int) -> int:
        if epoch <= self._epoch:
            return self._previous.get_first_id(epoch)
        return self._base.get_first_id(epoch) - self.id_offset

    def list_spans(self, epoch: int, start: int, stop: int) -> list[Span]:
        if epoch > self._epoch:
            return self._base.list_spans(epoch, start, stop)
        if epoch < self._epoch or stop <= self._start:
            return self._previous.list_spans(epoch, start, stop)
        spans = self._previous.list_spans(epoch, start, self._start) if start < self._start else []
        start, stop = max(0, start - self._start), stop - self._start
        indices = self._permutation.map_range(start, stop).tolist() if self._base.is_permuted else [start, stop - 1]
        cuts = [_cut_groups(self._group_offsets, self._microbatch_offsets, index) for index in indices]
        for first, last in cuts if self._base.is_permuted else [(cuts[0][0], cuts[1][1])]:
            for index in range(bisect_right(self._span_offsets, first) - 1, bisect_left(self._span_offsets, last)):
                (span_start, span_stop), offset = self._spans[index], self._span_offsets[index]
                spans.append((span_start + max(0, first - offset), min(span_stop, span_start + last - offset)))
        return spans

    def map_spans(self, epoch: int, spans: list[Span]) -> Indices:
        return (self._base if epoch > self._epoch else self._previous).map_spans(epoch, spans)

    def count_microbatches(self, total_frames: int) -> int:
        return max(self._first_id, self._base.count_microbatches(total_frames) - self.id_offset)


def join_schedules(create_schedule: Callable[[int], Schedule], settings: DataSettings, seed: int) -> Schedule:
    """Return the schedule of all the microbatch sizes that the job has had. `create_schedule` gets each one."""
    schedule, *others = map(create_schedule, settings.microbatch_sizes)
    for base, (_, first_id) in zip(others, settings.earlier_sizes, strict=True):
        schedule = ResizedSchedule(schedule, base, first_id, seed)
    return schedule


def _cut_groups(position_offsets: list[int], microbatch_offsets: list[int], index: int) -> Span:
    """Return the span of microbatch `index`, if each group's positions are divided evenly among its microbatches."""
    group = bisect_right(microbatch_offsets, index) - 1
    (first, last), (start, stop) = position_offsets[group : group + 2], microbatch_offsets[group : group + 2]
    return (
        first + (index - start) * (last - first) // (stop - start),
        first + (index + 1 - start) * (last - first) // (stop - start),
    )


def _join_indices(parts: list[Indices]) -> Indices:
    return parts[0] if len(parts) == 1 else np.concatenate(parts)


def convert_frames(frames: int, example_count: int, frame_count: int) -> int:
    """Return how many of `example_count` examples with `frame_count` frames hold `frames` on average; at least 1."""
    return max(1, round(frames * example_count / frame_count))


def select_validation_sample(example_count: int, sample_count: int) -> Indices:
    """Return sorted indices that do not depend on the job's seed."""
    if sample_count >= example_count:
        return np.arange(example_count)
    return np.sort(Permutation(example_count, "validation").map_range(0, sample_count))


def batch_validation(indices: Indices, lengths: Indices | None, batch_examples: int) -> Iterator[Indices]:
    """Cut `indices` into batches of `batch_examples` on average; with the `lengths` of all examples, in buckets.

    A model that is sensitive to padding must be evaluated with as little of it as it was trained with.
    """
    if lengths is None:
        yield from np.split(indices, range(batch_examples, len(indices), batch_examples))
        return
    schedule = BucketedSchedule(lengths[indices], round(batch_examples * lengths[indices].mean()), seed=0)
    for index in range(schedule.epoch_microbatches):
        yield indices[schedule.map_ids(range(index, index + 1))]
