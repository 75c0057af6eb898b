"""Extract the frames and labels of a split's clips, and write them as one shard."""

import hashlib
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.data.prepare.audio import HOP_SECONDS, LogMelExtractor, augment_samples
from kinetic.data.prepare.clips import Clip
from kinetic.data.prepare.decoding import read_samples
from kinetic.data.prepare.executor import ClipExecutor
from kinetic.data.prepare.labels import LabelEncoder
from kinetic.data.prepare.writer import ArrayWriter
from kinetic.data.shards import get_array_path

SHARD_NAME = "0000"  # one shard for each split: a random read then needs a single gather
DEVIATION_MIN = 0.1  # of a log-mel band; a nearly constant band would otherwise amplify rounding errors


@dataclass(frozen=True, slots=True)
class ExtractedClip:
    """A clip followed by its augmented copies."""

    arrays: dict[str, NDArray[Any]]  # the rows to append to each array of the shard
    power_sums: NDArray[np.float64]  # (2, mel_count): the sums of the frames and of their squares, without padding


@dataclass(frozen=True, slots=True)
class ShardStatistics:
    clip_count: int
    frame_count: int
    mean: NDArray[np.float32]
    deviation: NDArray[np.float32]
    digest: str


@dataclass(frozen=True, slots=True)
class ClipExtractor:
    log_mel: LogMelExtractor
    encoder: LabelEncoder
    context_frames: int
    seed: int
    augmented_copies: int = 0

    def extract_clip(self, index: int, clip: Clip) -> ExtractedClip:
        samples = read_samples(clip, self.log_mel.sample_rate)
        label = self.encoder.encode_label(clip)
        copies = [self.log_mel.compute_frames(samples)]
        hop_ratio = self.log_mel.hop_samples / self.log_mel.sample_rate / HOP_SECONDS
        self.encoder.validate_frame_count(clip, label, len(copies[0]), hop_ratio)
        generator = np.random.default_rng([self.seed, index])
        minimum_count = self.log_mel.count_samples(self.encoder.count_required_frames(label))
        for _ in range(self.augmented_copies):
            copies.append(self.log_mel.compute_frames(augment_samples(samples, generator, minimum_count)))

        lengths = np.array([len(frames) for frames in copies], np.int32)
        context = self.context_frames
        arrays: dict[str, NDArray[Any]] = {
            "features": np.concatenate(
                [frames.take(np.arange(-context, len(frames) + context), axis=0, mode="clip") for frames in copies]
            ),
            "labels": np.concatenate([self.encoder.align_label(label, len(frames)) for frames in copies]),
            "lengths": lengths,
        }
        if context:
            arrays["window_starts"] = np.arange(lengths.sum()) + 2 * context * np.arange(len(copies)).repeat(lengths)
        if self.encoder.label_type == "transcript":
            arrays["label_lengths"] = np.full(len(copies), len(label), np.int32)
        all_frames = np.concatenate(copies, dtype=np.float64)
        return ExtractedClip(arrays, np.stack([all_frames.sum(axis=0), np.square(all_frames).sum(axis=0)]))


def write_shard(
    directory: Path,
    clips: Sequence[Clip],
    clip_seconds: Sequence[float],
    extractor: ClipExtractor,
    executor: ClipExecutor,
) -> ShardStatistics:
    """The features are written before normalization, which needs the statistics of the whole training split."""
    directory.mkdir()
    digest, power_sums, clip_count, frame_count = hashlib.sha256(), np.zeros(1), 0, 0
    audio_seconds = [seconds * (1 + extractor.augmented_copies) for seconds in clip_seconds]
    writers: dict[str, ArrayWriter] = {}
    with ExitStack() as files:
        results = executor.map_clips(f"Extracting {directory.stem}", extractor.extract_clip, clips, audio_seconds)
        for _, result in results:
            writers = writers or {
                name: ArrayWriter(files.enter_context(get_array_path(directory, SHARD_NAME, name).open("wb")))
                for name in result.arrays
            }
            if "window_starts" in result.arrays:
                result.arrays["window_starts"] += writers["features"].row_count
            for name, rows in result.arrays.items():
                writers[name].append_rows(rows)
                digest.update(rows.data)
            power_sums = power_sums + result.power_sums
            clip_count += 1
            frame_count += int(result.arrays["lengths"].sum())
        for writer in writers.values():
            writer.finish_header()
    if not clip_count:
        executor.invalid_clips.raise_error(f"the {directory.stem} split has no valid clip")
    mean, mean_square = power_sums / frame_count
    deviation = np.sqrt(np.maximum(mean_square - mean**2, DEVIATION_MIN**2))
    return ShardStatistics(
        clip_count, frame_count, mean.astype(np.float32), deviation.astype(np.float32), digest.hexdigest()
    )
