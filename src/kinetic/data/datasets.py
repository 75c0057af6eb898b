"""Open the data set of a job. Every worker imports this module, so it loads no audio library."""

import sys
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from kinetic.data.digest import Exclusion
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.data.generator import VALIDATION_BATCH_FRAMES, GeneratedDataset
from kinetic.data.metadata import METADATA_NAME, read_metadata
from kinetic.data.sample import DataSample, ReadWatcher, read_unwatched, sample_microbatches
from kinetic.data.schedules import (
    BucketedSchedule,
    Schedule,
    ShuffledSchedule,
    batch_validation,
    convert_frames,
    join_schedules,
    select_validation_sample,
)
from kinetic.data.settings import CLASS_COUNT_MAX, DataSettings
from kinetic.data.shards import SPLIT_NAMES, Shard, Split, list_array_files
from kinetic.data.shuffle import Indices, compute_fingerprint
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Batch, Dataset

DEFAULT_GENERATOR_FRAMES = 4_000_000
SHUFFLE_VERSION = 1


def open_dataset(settings: DataSettings, *, seed: int, total_frames: int | None, epochs: int | None) -> Dataset:
    """Open the shards at `settings.path`, the corpus of `settings.factory`, or else the built-in generator.

    `total_frames` is rounded up to whole microbatches, so that the rows of an id do not depend on the job length.
    """
    if total_frames is not None and epochs is not None:
        raise ConfigError(f"set total_frames ({total_frames}) or epochs ({epochs}), not both")
    for name, value in (("total_frames", total_frames), ("epochs", epochs)):
        if value is not None and value < 1:
            raise ConfigError(f"{name} is {value}; expected at least 1")
    if settings.factory is not None:
        if settings.path is not None or settings.unit != "auto":
            raise ConfigError("data.path and data.unit apply to shards; pass a path to data.factory in data.arguments")
        return FactoryDataset(settings, seed, total_frames, epochs or 1)
    if settings.arguments:
        raise ConfigError("data.arguments needs data.factory")
    if settings.time_axis == -1:
        raise ConfigError("data.time_axis = -1 needs data.factory")
    if settings.path is not None:
        return ShardDataset(Path(settings.path), settings, seed, total_frames, epochs or 1)
    if epochs is not None:
        raise ConfigError("epochs needs data.path: the built-in generator never repeats a frame, so set total_frames")
    if settings.unit == "clips":
        raise ConfigError('data.unit = "clips" needs data.path: the built-in generator has no clips')
    if settings.class_count not in (None, GeneratedDataset.class_count):
        raise ConfigError(
            f"data.class_count is {settings.class_count}, but the generator has {GeneratedDataset.class_count} classes"
        )
    return GeneratedDataset(
        *(settings.microbatch_frames, seed, total_frames or DEFAULT_GENERATOR_FRAMES, settings.generator),
        earlier_sizes=settings.earlier_sizes,
    )


def validate_dataset(settings: DataSettings, previous: DataSettings | None = None) -> DataSettings:
    """Check the structure of every shard and the range of every label. Feature values are not read.

    Return `settings` with `class_count` filled in, with which `open_dataset` never scans the labels, and with
    `bucket_clips` filled in. `previous` holds the settings of the job that is resumed or restored.
    """
    settings = msgspec.structs.replace(settings, fingerprint=None)
    if settings.bucket_clips is None:
        settings = msgspec.structs.replace(settings, bucket_clips=previous.bucket_clips if previous else True)
    if settings.time_axis is None and previous:
        settings = msgspec.structs.replace(settings, time_axis=previous.time_axis)
    if previous:
        settings = msgspec.structs.replace(settings, mapping_version=previous.mapping_version)
    dataset = open_dataset(settings, seed=0, total_frames=None, epochs=None)
    if not isinstance(dataset, ShardDataset):
        return settings
    dataset.validate_shards()
    return msgspec.structs.replace(settings, class_count=dataset.class_count)


def pin_dataset(
    settings: DataSettings, dataset: Dataset, *, is_dense_model: bool, is_ctc_model: bool = True
) -> DataSettings:
    """Return the settings for the job record, with which workers verify that a factory gave them the same data."""
    if isinstance(dataset, FactoryDataset | ShardDataset) and not dataset.has_blank:
        dataset.has_blank = is_ctc_model or not dataset.has_label_time
        settings = msgspec.structs.replace(settings, has_blank=dataset.has_blank)
        if isinstance(dataset, ShardDataset) and dataset.has_blank and dataset.has_label_time:
            dataset.validate_shards()
    if not isinstance(dataset, FactoryDataset):
        return settings
    batch = dataset.read_microbatches(range(1))
    if keys := ", ".join(sorted(map(repr, dataset.dropped_keys))):
        print(f"No stage gets {keys} of a batch; expected numeric arrays with a row for each example.", file=sys.stderr)
    is_frames = batch.features.dtype.kind == "f" and batch.features.ndim == (2 if batch.lengths is None else 3)
    if is_dense_model and (
        not is_frames
        or batch.time_axis != 1
        or batch.features.shape[-1] != dataset.feature_count
        or batch.label_lengths is not None
    ):
        raise ConfigError(
            f"data.factory gives {batch.features.dtype} features of shape {batch.features.shape}, but the built-in "
            "model needs frames of float features with one label each; set model.factory"
        )
    return msgspec.structs.replace(
        settings,
        fingerprint=dataset.fingerprint,
        measurement_digest=dataset.measurement_digest,
        short_epochs=dataset.short_epochs,
        keeps_labels=dataset.keeps_labels,
    )


def sample_dataset(dataset: Dataset) -> DataSample | None:
    """Return None for the generator, whose fingerprint determines its values."""
    if not isinstance(dataset, FactoryDataset | ShardDataset):
        return None
    return sample_microbatches(dataset, dataset.epoch_microbatches)


def get_layout_fingerprint(dataset: Dataset) -> str:
    return dataset.layout_fingerprint if isinstance(dataset, FactoryDataset | ShardDataset) else dataset.fingerprint


class ShardDataset:
    """The examples are frames or clips."""

    def __init__(
        self, directory: Path, settings: DataSettings, seed: int, total_frames: int | None, epochs: int
    ) -> None:
        if not directory.is_dir():
            raise DataError(f"the data set {directory} is not a directory; `kinetic prepare` creates one")
        self._settings, self._seed = settings, seed
        self.watch_read: ReadWatcher = read_unwatched
        self._metadata = read_metadata(directory)
        self._train, self._validation = (self._open_split(directory / name) for name in SPLIT_NAMES)
        self._validation.shards[0].require_same_layout(self._train.shards[0])
        self.feature_count = self._train.feature_count
        self.task = self._train.task
        self.has_label_time, self.has_blank = self.task == "transcription", settings.has_blank
        if self.task == "transcription" and settings.unit == "frames":
            raise ConfigError(f'data.unit is "frames", but {directory} has transcripts, which need "clips"')
        self._is_clip_unit = settings.unit == "clips" or self.task == "transcription"

        self.tokens = self._metadata.class_names if self.task == "transcription" else None
        self.token_unit = self._metadata.token_unit
        self._schedule = join_schedules(self._create_schedule, settings, seed)
        self.epoch_microbatches, self.id_offset = self._schedule.epoch_microbatches, self._schedule.id_offset
        self.microbatch_count = (
            self._schedule.get_first_id(epochs)
            if total_frames is None
            else self._schedule.count_microbatches(total_frames)
        )

    def _create_schedule(self, microbatch_frames: int) -> Schedule:
        train = self._train
        if self._is_clip_unit and self._settings.bucket_clips is not False:
            return BucketedSchedule(np.diff(train.clip_offsets), microbatch_frames, self._seed)
        return ShuffledSchedule(self._count_examples(train), train.frame_count, microbatch_frames, self._seed)

    def _open_split(self, directory: Path) -> Split:
        split = Split(directory, self._metadata.context_frames)
        expected_count = self._metadata.frame_counts.get(directory.name, split.frame_count)
        if split.frame_count != expected_count:
            raise DataError(
                f"{directory} has {split.frame_count} frames, but {METADATA_NAME} records {expected_count}; "
                "a shard was removed, added or replaced"
            )
        return split

    def _count_examples(self, split: Split) -> int:
        return len(split.clip_offsets) - 1 if self._is_clip_unit else split.frame_count

    def _convert_frames(self, split: Split, frame_count: int) -> int:
        return convert_frames(frame_count, self._count_examples(split), split.frame_count)

    def _read_examples(self, split: Split, indices: Indices) -> Batch:
        return split.read_clips(indices) if self._is_clip_unit else split.read_frames(indices)

    @cached_property
    def class_count(self) -> int:
        configured_count, names = self._settings.class_count, self._metadata.class_names
        stored_count = self._train.shards[0].target_count or (len(names) if names else None)
        if stored_count and configured_count not in (None, stored_count):
            raise ConfigError(f"data.class_count is {configured_count}, but {self._settings.path} has {stored_count}")
        if known_count := stored_count or configured_count:
            return known_count
        chunks = (labels for shard in self._train.shards for _, labels in shard.iterate_labels())
        return min(max((int(labels.max(initial=0)) for labels in chunks), default=0) + 1, CLASS_COUNT_MAX)

    @cached_property
    def fingerprint(self) -> str:
        return self._compute_fingerprint(includes_values=True)

    @property
    def layout_fingerprint(self) -> str:
        """Unlike `fingerprint`, it covers no feature or label, so it does not change when an example is repaired."""
        return self._compute_fingerprint(includes_values=False)

    def _compute_fingerprint(self, *, includes_values: bool) -> str:
        return compute_fingerprint(
            SHUFFLE_VERSION,
            self._seed,
            self._is_clip_unit,
            *self._schedule.fingerprint_values,
            self._metadata.context_frames,
            self._metadata.content_digest,
            self._train.compute_digest(includes_values=includes_values),
        )

    def read_microbatches(self, ids: range) -> Batch:
        return self.watch_read(ids.start, lambda: self._read_examples(self._train, self._schedule.map_ids(ids)))

    def iterate_validation(self, frame_limit: int | None = None) -> Iterator[Batch]:
        split = self._validation
        sample_count = self._convert_frames(split, split.frame_count if frame_limit is None else frame_limit)
        sample = select_validation_sample(self._count_examples(split), sample_count)
        lengths = np.diff(split.clip_offsets) if self._schedule.is_bucketed else None
        for indices in batch_validation(sample, lengths, self._convert_frames(split, VALIDATION_BATCH_FRAMES)):
            yield self._read_examples(split, indices)

    def map_classes(self, class_names: list[str]) -> None:
        """Number the labels by `class_names`, those of a trained model. Only held-out labels must be among them."""
        indices, stored_names = (
            {name: index for index, name in enumerate(class_names)},
            self._metadata.class_names or [],
        )
        chunks = (labels for shard in self._validation.shards for _, labels in shard.iterate_labels())
        held_out_names = {stored_names[label] for labels in chunks for label in np.unique(labels).tolist()}
        if unknown_names := sorted(held_out_names - indices.keys()):
            raise DataError(
                f"the class_names of {self._settings.path} differ from the model's, which has no output for "
                f"{len(unknown_names):,} held-out labels, such as {', '.join(map(repr, unknown_names[:10]))}; "
                "replace them with labels that it knows, or remove their clips"
            )
        label_map = np.array([indices.get(name, len(class_names) - 1) for name in stored_names], np.int32)
        self._train.label_map = self._validation.label_map = label_map
        self.class_count, self.tokens = len(class_names), class_names if self.tokens else None

    def list_training_files(self) -> list[Path]:
        return list_array_files(self._train.directory)

    def list_held_out_files(self) -> list[Path]:
        return list_array_files(self._validation.directory)

    def find_invalid_rows(self) -> Iterator[Exclusion]:
        indices = {path: index for index, path in enumerate(self.list_training_files())}
        for shard in self._train.shards:
            yield from ((indices[path], start, stop) for path, start, stop in shard.find_invalid_rows())

    def validate_shards(self) -> None:
        class_count = self.class_count
        for split in (self._train, self._validation):
            if self._is_clip_unit or self._metadata.context_frames:
                _ = split.clip_offsets  # raises if a shard has no clip lengths
            for shard in split.shards:
                shard.validate_window_starts()
                if self.task != "regression":
                    _validate_classes(shard, int(self.has_label_time and self.has_blank), class_count)
        if self.task == "regression":
            _reject_float_classes(self._train)


def _validate_classes(shard: Shard, minimum: int, class_count: int) -> None:
    for start, labels in shard.iterate_labels():
        if int(labels.min()) < minimum or int(labels.max()) >= class_count:
            index = int(((labels < minimum) | (labels >= class_count)).argmax())
            raise DataError(
                f"{shard.labels_path}: label {labels[index]} at index {start + index} is out of range; "
                f"expected {minimum} to {class_count - 1} (class_count is {class_count})"
            )


def _reject_float_classes(split: Split) -> None:
    """Classes that were saved as floats would otherwise train a regression model without any message."""
    chunks = (labels for shard in split.shards for _, labels in shard.iterate_labels())
    if all(labels.ndim == 1 and (labels == np.rint(labels)).all() for labels in chunks):
        raise DataError(
            f"{split.shards[0].labels_path} has a float dtype but only integer values; save classes with an integer "
            "dtype, or regression targets with shape (frames, 1)"
        )
