"""How a job's shards encode audio and labels, so that its model is evaluated on other shards in the same encoding.

`prepare` normalizes each data set by its own statistics, and numbers the classes that occur in it.
"""

import dataclasses
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec import Struct

from kinetic.data.metadata import FeatureExtraction, Task, read_metadata
from kinetic.data.shards import Split
from kinetic.data.shuffle import compute_fingerprint
from kinetic.errors import DataError
from kinetic.interfaces import Batch

_EXTRACTION_FIELDS = ("sample_rate", "mel_count", "window_samples", "hop_samples")


class ShardEncoding(Struct, frozen=True):
    """A field is None if `metadata.json` does not state it."""

    class_names_digest: str | None  # a vocabulary could exceed the size limit of the job record
    extraction: FeatureExtraction | None
    context_frames: int
    task: Task | None = None


def read_encoding(directory: Path) -> ShardEncoding:
    metadata = read_metadata(directory)
    digest = compute_fingerprint(*(name.encode() for name in metadata.class_names)) if metadata.class_names else None
    split_directory = directory / "validation"
    task = Split(split_directory, metadata.context_frames).task if split_directory.is_dir() else None
    return ShardEncoding(digest, metadata.extraction, metadata.context_frames, task)


def create_converter(directory: Path, trained: ShardEncoding) -> Callable[[Batch], Batch] | None:
    """Return a function that converts a batch of `directory` to the encoding `trained`, or None if it has that one."""
    actual = read_encoding(directory)
    if len({actual.task, trained.task} - {None}) > 1:
        raise DataError(
            f"the labels of {directory} are for {actual.task}, but the model was trained for {trained.task}"
        )
    if len({actual.class_names_digest, trained.class_names_digest} - {None}) > 1:
        raise DataError(
            f"the class_names of {directory} differ from those that the model was trained on; prepare the training "
            "manifest again, with the clips to evaluate as --validation-manifest"
        )
    source, target = actual.extraction, trained.extraction
    if not source or not target:
        return None
    settings = {name: (getattr(source, name), getattr(target, name)) for name in _EXTRACTION_FIELDS}
    settings["context_frames"] = actual.context_frames, trained.context_frames
    for name, (value, expected) in settings.items():
        if value != expected:
            raise DataError(f"{directory} was prepared with {name}={value}, but the model was trained with {expected}")
    if source == target:
        return None
    scale, shift = (
        np.tile(np.divide(values, target.deviation), 2 * trained.context_frames + 1).astype(np.float32)
        for values in (source.deviation, np.subtract(source.mean, target.mean))
    )

    def convert_batch(batch: Batch) -> Batch:
        features = batch.features * scale + shift
        if batch.lengths is not None:
            features[np.arange(features.shape[1]) >= batch.lengths[:, None]] = 0
        return dataclasses.replace(batch, features=features)

    return convert_batch
