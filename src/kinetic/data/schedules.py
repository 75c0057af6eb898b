"""Map microbatch ids to example indices. Every epoch uses each example once and has the same microbatch count."""

from abc import ABC, abstractmethod
from collections.abc import Iterator
from functools import lru_cache

import numpy as np

from kinetic.data.shuffle import Indices, Permutation

BUCKET_LENGTH_PERCENT = 110  # the longest clip of a bucket, relative to the shortest; so padding is at most 1/11
_CACHED_EPOCHS = 4
_BLOCK_EXAMPLES = 8192  # that are permuted at once, because NumPy's calls cost more than their work for fewer


class Schedule(ABC):
    epoch_microbatches: int
    fingerprint_values: tuple[object, ...]  # with the seed and the data, these determine the mapping

    @abstractmethod
    def _map_epoch_range(self, epoch: int, start: int, stop: int) -> Indices:
        """Return the examples of the microbatches from `start` to `stop` of one epoch."""

    @abstractmethod
    def count_microbatches(self, total_frames: int) -> int:
        """Return the length of a job that trains on `total_frames`, rounded up to whole microbatches."""

    def map_ids(self, ids: range) -> Indices:
        parts = []
        microbatch_id = ids.start
        while microbatch_id < ids.stop:
            epoch, start = divmod(microbatch_id, self.epoch_microbatches)
            count = min(ids.stop - microbatch_id, self.epoch_microbatches - start)
            parts.append(self._map_epoch_range(epoch, start, start + count))
            microbatch_id += count
        return parts[0] if len(parts) == 1 else np.concatenate(parts)


class ShuffledSchedule(Schedule):
    """A seeded permutation, cut into microbatches of equal count. The last one of each epoch may be smaller."""

    def __init__(self, example_count: int, frame_count: int, microbatch_frames: int, seed: int) -> None:
        self._example_count, self._frame_count = example_count, frame_count
        self._microbatch_examples = convert_frames(microbatch_frames, example_count, frame_count)
        self._get_permutation = lru_cache(_CACHED_EPOCHS)(
            lambda epoch: Permutation(example_count, "train", seed, epoch)
        )
        self._get_block = lru_cache(_CACHED_EPOCHS)(self._permute_block)
        self.epoch_microbatches = -(-example_count // self._microbatch_examples)
        self.fingerprint_values = (self._microbatch_examples,)

    def _map_epoch_range(self, epoch: int, start: int, stop: int) -> Indices:
        first, last = start * self._microbatch_examples, min(stop * self._microbatch_examples, self._example_count)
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

    def __init__(self, lengths: Indices, microbatch_frames: int, seed: int) -> None:
        self._order = lengths.argsort(kind="stable")
        sorted_lengths = lengths[self._order]
        self._clip_offsets, microbatch_offsets = [0], [0]
        while (start := self._clip_offsets[-1]) < len(lengths):
            stop = int(sorted_lengths.searchsorted(sorted_lengths[start] * BUCKET_LENGTH_PERCENT // 100, "right"))
            microbatch_count = round(int(sorted_lengths[start:stop].sum()) / microbatch_frames)
            self._clip_offsets.append(stop)
            microbatch_offsets.append(microbatch_offsets[-1] + min(max(1, microbatch_count), stop - start))
        self._microbatch_offsets, self._frame_count = np.array(microbatch_offsets), int(lengths.sum())
        self._get_permutation = lru_cache(_CACHED_EPOCHS * len(microbatch_offsets))(
            lambda size, *key: Permutation(size, "bucket", seed, *key)
        )
        self.epoch_microbatches = microbatch_offsets[-1]
        self.fingerprint_values = ("buckets", self._clip_offsets, microbatch_offsets)

    def _map_epoch_range(self, epoch: int, start: int, stop: int) -> Indices:
        positions = self._get_permutation(self.epoch_microbatches, epoch).map_range(start, stop)
        return np.concatenate([self._map_position(epoch, position) for position in positions.tolist()])

    def _map_position(self, epoch: int, position: int) -> Indices:
        bucket = int(self._microbatch_offsets.searchsorted(position, "right")) - 1
        first_position, stop_position = self._microbatch_offsets[bucket : bucket + 2].tolist()
        first_clip, clip_count = self._clip_offsets[bucket], self._clip_offsets[bucket + 1] - self._clip_offsets[bucket]
        start, stop = (
            (value - first_position) * clip_count // (stop_position - first_position)
            for value in (position, position + 1)
        )
        ranks: Indices = first_clip + self._get_permutation(clip_count, epoch, bucket).map_range(start, stop)
        return self._order[ranks]

    def count_microbatches(self, total_frames: int) -> int:
        return -(-total_frames * self.epoch_microbatches // self._frame_count)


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
