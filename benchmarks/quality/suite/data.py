"""The shards of the suite's tasks. Each function returns the named arrays of one split."""

import io
import sysconfig
import tarfile
import tempfile
import wave
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.quality.tasks import open_task
from kinetic.learning.layout import Array

Shard = dict[str, Array]
CONTEXT_LENGTH, CLIP_LENGTH, BAND_COUNT, WINDOW_LENGTH = 32, 40, 20, 5
ITEM_COUNT, WORD_COUNT = 1000, 5000  # of each side of a pair, and of the documents
SPEECH_NAMES = ("digit_strings", "digit_frames")  # they need the archive of spoken digits
_FRAME_COUNTS = {"train": 1_600_000, "validation": 20_480}
_DIGIT_FRAMES = 26  # the longest digit of a string, before two frames are stacked


def _create_regression(split: str) -> Shard:
    generator = np.random.default_rng(0)
    first, second = generator.normal(size=(16, 24)) / 4, generator.normal(size=(24, 8)) / 3
    features = np.random.default_rng(_FRAME_COUNTS[split]).standard_normal((_FRAME_COUNTS[split], 16), np.float32)
    return {"features": features, "labels": (np.tanh(features @ first) @ second).astype(np.float32)}


def generate_rare_class(generator: np.random.Generator, row_count: int, share: float = 0.002) -> Shard:
    """The positive `share` of the rows is shifted by 4 standard deviations."""
    labels = (generator.random(row_count) < share).astype(np.int32)
    features = generator.standard_normal((row_count, 16), np.float32) + labels[:, None].astype(np.float32)
    return {"features": features, "labels": labels}


def _draw_zipf_ids(generator: np.random.Generator, id_count: int, shape: tuple[int, int]) -> Array:
    weights = 1 / (np.arange(id_count) + 20)
    return generator.choice(id_count, shape, p=weights / weights.sum())


def generate_ratings(generator: np.random.Generator, row_count: int) -> Shard:
    """A rating is the noisy product of the factors of a user and an item, whose ids are the features."""
    ids = _draw_zipf_ids(generator, ITEM_COUNT, (row_count, 2)) + np.array([0, ITEM_COUNT])
    factors = np.random.default_rng(0).normal(size=(2 * ITEM_COUNT, 4))
    ratings = factors[ids].prod(1).sum(1, keepdims=True) / 2 + generator.normal(0, 0.05, (row_count, 1))
    return {"features": ids.astype(np.float32), "labels": ratings.astype(np.float32)}


def _generate_links(generator: np.random.Generator, row_count: int) -> Shard:
    """The label is 1 if two ids are in the same of 50 communities, as about half of the pairs are."""
    first, second = _draw_zipf_ids(generator, ITEM_COUNT, (2, row_count))
    second = np.where(generator.random(row_count) < 0.5, second // 50 * 50 + first % 50, second)
    features = np.stack([first, second + ITEM_COUNT], 1).astype(np.float32)
    return {"features": features, "labels": (first % 50 == second % 50).astype(np.int32)}


def _generate_documents(generator: np.random.Generator, row_count: int) -> Shard:
    """The label is the topic with the highest total score of 12 words."""
    ids = _draw_zipf_ids(generator, WORD_COUNT, (row_count, 12))
    scores = np.random.default_rng(0).normal(size=(WORD_COUNT, 4))
    return {"features": ids.astype(np.float32), "labels": scores[ids].sum(1).argmax(1).astype(np.int32)}


def _create_rows(generate_rows: Callable[[np.random.Generator, int], Shard], split: str) -> Shard:
    """The held-out split is large enough to measure a rare class."""
    row_count = 256_000 if split == "train" else 100_000
    return generate_rows(np.random.default_rng(row_count), row_count)


def _create_function_rows(task_name: str, split: str) -> Shard:
    batch = open_task(task_name, None, _FRAME_COUNTS[split], _FRAME_COUNTS[split], 1).read_microbatches(range(1))
    return {"features": batch.features, "labels": batch.labels}


def _create_text(path_name: str, pattern: str, split: str) -> Shard:
    """Cut the files of one of Python's installation directories into windows. The label is the next character."""
    paths = sorted(Path(sysconfig.get_path(path_name)).glob(pattern))
    text = np.frombuffer(b"".join(path.read_bytes() for path in paths), np.uint8).clip(max=127)
    windows = text[: len(text) - len(text) % (CONTEXT_LENGTH + 1)].reshape(-1, CONTEXT_LENGTH + 1)
    parts = np.split(np.random.default_rng(0).permutation(windows), [_FRAME_COUNTS["validation"] // CONTEXT_LENGTH])
    windows = parts[split == "train"]
    return {
        "features": windows[:, :-1].reshape(-1, 1).astype(np.float32),
        "labels": windows[:, 1:].ravel().astype(np.int32),
        "lengths": np.full(len(windows), CONTEXT_LENGTH),
    }


def _read_recordings(archive_path: Path, split: str) -> list[tuple[int, Array]]:
    """Return the digit of each recording, and its log band energies at 50 frames a second."""
    edges, recordings = np.geomspace(8, 136, BAND_COUNT + 1).round().astype(int) - 7, []
    with tarfile.open(archive_path) as archive:
        for member in archive:
            if not member.name.endswith(".wav") or not (file := archive.extractfile(member)):
                continue
            digit, _, take = Path(member.name).stem.split("_")
            if (int(take) < 5) == (split == "validation"):
                with wave.open(io.BytesIO(file.read())) as reader:
                    samples = np.frombuffer(reader.readframes(reader.getnframes()), np.int16).astype(np.float32)
                frames = np.lib.stride_tricks.sliding_window_view(samples / np.abs(samples).max(), 256)[::160]
                power = np.abs(np.fft.rfft(frames * np.hanning(256))) ** 2
                recordings.append((int(digit), np.log(np.add.reduceat(power, edges[:-1], 1) + 1e-3) / 3 + 0.5))
    return recordings


def _create_digit_strings(archive_path: Path, split: str) -> Shard:
    generator, recordings = np.random.default_rng(0), _read_recordings(archive_path, split)
    clip_count = _FRAME_COUNTS[split] // CLIP_LENGTH
    features = np.full((clip_count, 2 * CLIP_LENGTH, BAND_COUNT), -1.5, np.float32)
    labels = np.zeros((clip_count, 3), np.int32)
    for clip, index in np.ndindex(labels.shape):
        digit, bands = recordings[generator.integers(len(recordings))]
        bands = bands[np.arange(0, len(bands), generator.uniform(0.85, 1.3)).astype(int)][:_DIGIT_FRAMES]
        start = _DIGIT_FRAMES * index + generator.integers(_DIGIT_FRAMES + 1 - len(bands))
        features[clip, start : start + len(bands)], labels[clip, index] = bands, digit + 1
    features += 0.7 * generator.standard_normal(features.shape, np.float32)
    return {
        "features": features.reshape(-1, 2 * BAND_COUNT),
        "labels": labels.ravel(),
        "lengths": np.full(clip_count, CLIP_LENGTH),
        "label_lengths": np.full(clip_count, labels.shape[1]),
    }


def _create_digit_frames(archive_path: Path, split: str) -> Shard:
    generator = np.random.default_rng(0)
    windows = [
        (digit, bands[start : start + WINDOW_LENGTH].ravel())
        for digit, bands in _read_recordings(archive_path, split)
        for start in range(len(bands) - WINDOW_LENGTH + 1)
    ]
    indices = generator.integers(len(windows), size=min(_FRAME_COUNTS[split], 400_000))
    features = np.array([window for _, window in windows], np.float32)[indices]
    features += 0.3 * generator.standard_normal(features.shape, np.float32)
    return {"features": features, "labels": np.array([digit for digit, _ in windows], np.int32)[indices]}


def write_shards(name: str, archive_path: Path, output_directory: Path) -> None:
    """Write the data set `name`, unless `output_directory` exists."""
    functions: dict[str, Callable[[str], Shard]] = {
        "regression": _create_regression,
        "rare_class": partial(_create_rows, generate_rare_class),
        "rarer_class": partial(_create_rows, partial(generate_rare_class, share=0.0005)),
        "ratings": partial(_create_rows, generate_ratings),
        "links": partial(_create_rows, _generate_links),
        "documents": partial(_create_rows, _generate_documents),
        "depth": partial(_create_function_rows, "depth"),
        "pendulum": partial(_create_function_rows, "pendulum"),
        "python_text": partial(_create_text, "stdlib", "*.py"),
        "c_text": partial(_create_text, "include", "**/*.h"),
        "digit_strings": partial(_create_digit_strings, archive_path),
        "digit_frames": partial(_create_digit_frames, archive_path),
    }
    if output_directory.exists():
        return
    with tempfile.TemporaryDirectory(dir=output_directory.parent) as temporary_name:
        for split in _FRAME_COUNTS:
            (split_directory := Path(temporary_name, name, split)).mkdir(parents=True)
            for array_name, values in functions[name](split).items():
                np.save(split_directory / f"0000.{array_name}.npy", values)
        Path(temporary_name, name).rename(output_directory)
