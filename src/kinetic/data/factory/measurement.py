"""The pass over a split's examples that finds the lengths or the class count which a `Corpus` does not give."""

import hashlib
import os
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np

from kinetic.data.factory.collation import are_whole_classes
from kinetic.data.factory.reader import SplitReader
from kinetic.data.shuffle import Indices
from kinetic.interfaces import Batch

FORMAT_VERSION = 1
TARGET_MEASUREMENT = -1
UNRECORDED_DIGEST = "unrecorded"  # of a job of format version 3 or earlier, whose cache key came from a few examples
SAMPLES_PER_FRAME = 160  # of a waveform: 10 ms at 16 kHz
_WAVEFORM_SAMPLES_MIN = 10 * SAMPLES_PER_FRAME


def _get_cache_path(key: str) -> Path:
    cache_directory = os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
    return Path(cache_directory, "kinetic", f"lengths-{FORMAT_VERSION}-{key}.npy")


def digest_measurements(measurements: Indices) -> str:
    return hashlib.sha256(measurements.tobytes()).hexdigest()


def read_measurements(key: str) -> Indices | None:
    with suppress(OSError, ValueError, EOFError):
        measurements: Indices = np.load(_get_cache_path(key))
        return measurements
    return None


def cache_measurements(measurements: Indices) -> None:
    """The key is the digest of the content, so only a job that has recorded that digest finds the entry."""
    path = _get_cache_path(digest_measurements(measurements))
    with suppress(OSError):  # without a writable cache, each process measures
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
            np.save(file, measurements)
        Path(file.name).replace(path)


def measure_examples(reader: SplitReader) -> Indices:
    """Return the frames and the result of `measure_labels` for each example."""
    example_count = reader.source.example_count
    print(f"Measuring the {example_count:,} examples of Corpus.{reader.source.name} once.", file=sys.stderr)
    return np.array([measure_example(reader, index) for index in range(example_count)], np.int64)


def measure_labels(labels: np.ndarray) -> int:
    """Return the largest class; for floats -2 minus it, or `TARGET_MEASUREMENT` if one is no class. NaN is missing."""
    if labels.dtype.kind == "i" or not labels.size:
        return int(labels.max(initial=0))
    labels = labels[np.isfinite(labels)]
    return -2 - int(labels.max(initial=0)) if are_whole_classes(labels).all() else TARGET_MEASUREMENT


def _is_waveform(batch: Batch) -> bool:
    length = batch.features.shape[batch.time_axis]
    return batch.features.dtype.kind == "f" and batch.features.shape[1:] in ((length,), (1, length))


def can_be_clip(batch: Batch) -> bool:
    """Return whether the example in `batch` may have a time axis. A short vector of floats is one frame."""
    length: int = batch.features.shape[batch.time_axis]
    return length >= (_WAVEFORM_SAMPLES_MIN if _is_waveform(batch) else 2)


def measure_example(reader: SplitReader, index: int) -> tuple[int, int]:
    """Without a collate function, the padding that an example already has counts, because a pass computes on it."""
    batch = reader.read_batch([index], "measure", index)
    length = batch.features.shape[batch.time_axis]
    if batch.lengths is not None and reader.has_collate:
        length = int(batch.lengths.max())
    return max(1, length // SAMPLES_PER_FRAME if _is_waveform(batch) else length), measure_labels(batch.labels)
