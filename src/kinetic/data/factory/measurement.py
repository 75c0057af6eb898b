"""The pass over a split's examples that finds the lengths or the class count which a `Corpus` does not give."""

import os
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np

from kinetic.data.factory.reader import SplitReader
from kinetic.data.shuffle import Indices

FORMAT_VERSION = 1
SAMPLES_PER_FRAME = 160  # of a waveform: 10 ms at 16 kHz


def measure_examples(reader: SplitReader, cache_key: str) -> Indices:
    """Return (frames, largest label) for each example. The result is cached, so only one process reads them all."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "kinetic")
    path, example_count = cache_directory / f"lengths-{FORMAT_VERSION}-{cache_key}.npy", reader.source.example_count
    with suppress(OSError, ValueError, EOFError):
        cached: Indices = np.load(path)
        if cached.shape == (example_count, 2):
            return cached
    print(f"Measuring the {example_count:,} examples of Corpus.{reader.source.name} once.", file=sys.stderr)
    rows = [_measure_example(reader, index) for index in range(example_count)]
    measurements = np.array(rows, np.int64)
    with suppress(OSError):  # without a writable cache, each process measures
        cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=cache_directory, delete=False) as file:
            np.save(file, measurements)
        Path(file.name).replace(path)
    return measurements


def _measure_example(reader: SplitReader, index: int) -> tuple[int, int]:
    """Without a collate function, the padding that an example already has counts, because a pass computes on it."""
    batch = reader.read_batch([index], "measure", index)
    features, length = batch.features, batch.features.shape[batch.time_axis]
    is_waveform = features.dtype.kind == "f" and features.shape[1:] in ((length,), (1, length))
    if batch.lengths is not None and reader.has_collate:
        length = int(batch.lengths.max())
    largest_label = int(batch.labels.max(initial=0)) if batch.labels.dtype.kind == "i" else 0
    return max(1, length // SAMPLES_PER_FRAME if is_waveform else length), largest_label
