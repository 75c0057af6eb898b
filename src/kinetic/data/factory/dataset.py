"""The `Dataset` of a job with `data.factory`."""

import hashlib
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial

import numpy as np

from kinetic.data.factory.collation import (
    DECODER_INPUT_KEY,
    STACKING_REMEDY,
    is_padding_mask,
    join_batches,
    keep_collated_labels,
)
from kinetic.data.factory.cuts import LhotseSource
from kinetic.data.factory.layout import FRAMES_PER_SECOND, CorpusLayout
from kinetic.data.factory.measurement import (
    measure_examples,
)
from kinetic.data.factory.padding import measure_padding, needs_exact_padding
from kinetic.data.factory.purity import require_equal_batches
from kinetic.data.factory.reader import SplitReader, report_errors
from kinetic.data.factory.tar.source import WINDOW_MICROBATCHES, TarSchedule, TarSource
from kinetic.data.sample import ReadWatcher, create_mismatch_error, read_unwatched
from kinetic.data.schedules import (
    BUCKET_LENGTH_PERCENT,
    BucketedSchedule,
    Schedule,
    ShuffledSchedule,
    batch_validation,
    convert_frames,
    join_schedules,
    select_validation_sample,
)
from kinetic.data.settings import DataSettings
from kinetic.data.shards import find_non_finite
from kinetic.data.shuffle import Indices, compute_fingerprint
from kinetic.errors import ConfigError, DataError, NonFiniteError, NonFiniteInputError
from kinetic.interfaces import IGNORED_LABEL, Batch

MAPPING_VERSION = 1
_SILENT_SEARCH_SECONDS_MAX = 20.0


class FactoryDataset(CorpusLayout):
    def __init__(self, settings: DataSettings, seed: int, total_frames: int | None, epochs: int) -> None:
        super().__init__(settings)
        self._seed, self._total_frames, self._epochs = seed, total_frames, epochs
        self.watch_read: ReadWatcher = read_unwatched

    @cached_property
    def _schedule(self) -> Schedule:
        return join_schedules(self._create_schedule, self._settings, self._seed)

    @property
    def id_offset(self) -> int:
        return self._schedule.id_offset

    def _create_schedule(self, microbatch_frames: int) -> Schedule:
        if isinstance(self._train.source, TarSource):
            window_size = 1 if self._settings.bucket_clips is False else WINDOW_MICROBATCHES
            return TarSchedule(self._train.source, self._probe_frames, microbatch_frames, self._seed, window_size)
        if self._lengths is None or self._settings.bucket_clips is False:
            return ShuffledSchedule(self._train.source.example_count, self._frame_count, microbatch_frames, self._seed)
        return BucketedSchedule(self._lengths, microbatch_frames, self._seed)

    @cached_property
    def microbatch_count(self) -> int:
        if self._total_frames is None:
            return self._get_first_id(self._epochs)
        return self._schedule.count_microbatches(self._total_frames)

    @cached_property
    def fingerprint(self) -> str:
        """It identifies the data only if the user's code is repeatable, so that is checked first."""
        require_equal_batches(self._converted_probes, self._read_probes())
        self._read_examples(self._validation, [0], "validation")
        return compute_fingerprint(*self._list_mapping_values(), self._probe_digest)

    @property
    def layout_fingerprint(self) -> str:
        """Unlike `fingerprint`, it covers no feature or label, so it does not change when an example is repaired."""
        counts = self._train.source.example_count, self.feature_count, self.class_count
        return compute_fingerprint(*self._list_mapping_values(), *counts, self._token_names)

    def _list_mapping_values(self) -> list[object]:
        lengths_digest = self._lengths is not None and hashlib.sha256(self._lengths.tobytes()).hexdigest()
        return [MAPPING_VERSION, self._seed, *self._schedule.fingerprint_values, lengths_digest]

    def list_example_readers(self, microbatch_id: int) -> list[Callable[[], Batch]]:
        """Return a function for each example of the microbatch, which reads that example alone."""
        indices = self._select_examples(microbatch_id)
        return [partial(self._read_examples, self._train, [index], "measure", index) for index in indices]

    @cached_property
    def short_epochs(self) -> list[tuple[int, int]]:
        """See `DataSettings.short_epochs`."""
        if self._settings.short_epochs is not None or self._settings.mapping_version == 1:
            return self._settings.short_epochs or []
        has_set_epoch, has_one_epoch = bool(self._train.epoch_receivers), self._count_remaining_epochs(1, []) <= 0
        with report_errors("reading Corpus.train"):
            if has_one_epoch or self._train.source.has_constant_count(has_set_epoch=has_set_epoch):
                return []
        if self._settings.earlier_sizes:
            raise ConfigError(
                "data.microbatch_frames cannot change, because Corpus.train can select other cuts in each epoch"
            )
        self._validate_fingerprint()
        self._train.set_epoch(0, self._seed)
        first_probes, short_epochs = self._read_probes(), self._find_short_epochs()
        self._train.set_epoch(0, self._seed)
        if has_set_epoch:  # The job's sample would be read from the changed state.
            require_equal_batches(first_probes, self._read_probes(), epoch=0)
        return short_epochs

    def _count_remaining_epochs(self, epoch: int, short_epochs: list[tuple[int, int]]) -> float:
        """Return the job's length from the start of `epoch`, given the `short_epochs` before it."""
        if self._total_frames is None:
            return self._epochs - epoch
        skipped_count = sum(self.epoch_microbatches - count for _, count in short_epochs)
        return (self._schedule.count_microbatches(self._total_frames) + skipped_count) / self.epoch_microbatches - epoch

    def _find_short_epochs(self) -> list[tuple[int, int]]:
        short_epochs, epoch, started_at = list[tuple[int, int]](), 1, time.monotonic()
        while (epoch_count := self._count_remaining_epochs(epoch, short_epochs)) > 0:
            self._train.set_epoch(epoch, self._seed)  # a filter may depend on it
            with report_errors(f"reading epoch {epoch} of Corpus.train"):
                count = self._train.source.count_epoch_examples(epoch, self._seed)
            if count < self.epoch_microbatches:
                short_epochs.append((epoch, count))
            if epoch == 1 and (seconds := (time.monotonic() - started_at) * epoch_count) > _SILENT_SEARCH_SECONDS_MAX:
                print(
                    f"Counting the cuts of each epoch, in about {seconds:,.0f} s, because Corpus.train can select "
                    "other cuts in each.",
                    file=sys.stderr,
                )
            epoch += 1
        return short_epochs

    def _get_first_id(self, epoch: int) -> int:
        skipped_count = sum(self.epoch_microbatches - count for item, count in self.short_epochs if item < epoch)
        return self._schedule.get_first_id(epoch) - skipped_count

    def _get_schedule_id(self, microbatch_id: int) -> int:
        """A short epoch has one microbatch for each cut, and skips the remaining microbatches of the schedule."""
        for epoch, count in self.short_epochs:
            if microbatch_id >= epoch * self.epoch_microbatches + count:
                microbatch_id += self.epoch_microbatches - count
        return microbatch_id

    def _list_first_indices(self, epoch: int) -> list[int]:
        start = epoch * self.epoch_microbatches
        ids = range(start, start + dict(self.short_epochs).get(epoch, self.epoch_microbatches))
        return [self._list_indices(item)[0] for item in ids]

    def iterate_held_out_readers(self) -> Iterator[Callable[[], Batch]]:
        """Yield a function for each batch of consecutive held-out examples. Unlike buckets, they need no lengths."""
        batch_examples = convert_frames(self._settings.microbatch_frames, self.example_count, self._frame_count)
        batch_examples = 1 if self._has_unstackable_validation else batch_examples
        for indices in batch_validation(np.arange(self._validation.source.example_count), None, batch_examples):
            self._validation.set_epoch(0, self._seed)
            yield partial(self._read_examples, self._validation, indices.tolist(), "validation", int(indices[0]))

    @property
    def epoch_microbatches(self) -> int:
        return self._schedule.epoch_microbatches

    @property
    def dropped_keys(self) -> set[str]:
        """The keys of the training batches read so far whose values are not arrays with a row for each example."""
        return self._train.dropped_keys

    def _read_examples(self, reader: SplitReader, indices: list[int], *key: int | str) -> Batch:
        _, batch = self.has_label_time, reader.read_batch(indices, *key)  # the probes configure the reader
        with report_errors(f"reading {reader.describe_examples(indices)}"):
            batch = keep_collated_labels(batch) if self.keeps_labels else self._complete_batch(batch)
        batch = replace(batch, padding_values={**self.padding_values, **batch.padding_values})
        names = reader.name_rows(indices, len(batch.labels))
        for name, array in (("features", batch.features), ("labels", batch.labels)):
            if array.dtype.kind == "f" and (position := find_non_finite(array)) is not None:
                raise NonFiniteInputError(f"{names[position[0]]} has a NaN or infinity in its {name}")
        if self.keeps_labels:
            return replace(batch, names=names)
        if batch.labels.dtype.kind == "f" and self._target_kind == "classes":
            raise DataError(
                f"one of {reader.describe_examples(indices)} has a float label, but other examples have classes; "
                "convert all regression targets to floats"
            )
        if batch.labels.dtype.kind == "i":
            is_invalid, minimum = (batch.labels < 0) | (batch.labels >= self.class_count), 0
            if batch.label_lengths is None or not self.has_blank or DECODER_INPUT_KEY in batch.extras:
                is_invalid &= batch.labels != IGNORED_LABEL
            else:
                minimum = 1  # id 0 is the CTC blank
                is_invalid |= batch.labels == 0
                is_invalid &= np.arange(batch.labels.shape[1]) < batch.label_lengths[:, None]
            if is_invalid.any():
                raise DataError(
                    f"{names[np.argwhere(is_invalid)[0, 0]]} has the label {batch.labels[is_invalid][0]}; expected "
                    f"{minimum} to {self.class_count - 1} (class_count is {self.class_count})"
                    + (". Id 0 is reserved for the CTC blank, unless the loss sets `blank`" if minimum else "")
                )
        return replace(batch, names=names)

    def _validate_fingerprint(self) -> None:
        fingerprint, _ = self.fingerprint, self.class_count  # both describe the corpus as the factory returned it
        if self._settings.fingerprint not in (None, fingerprint):
            raise create_mismatch_error(self._settings)

    def _select_examples(self, microbatch_id: int) -> list[int]:
        """Enter the microbatch's epoch, and return the indices of its examples."""
        self._validate_fingerprint()
        schedule_id, source = self._get_schedule_id(microbatch_id), self._train.source
        self.set_epoch(epoch := self._schedule.get_epoch(schedule_id))
        if self._settings.mapping_version > 1 and isinstance(source, LhotseSource):
            source.list_required_indices = self._list_first_indices
        with report_errors(f"reading epoch {epoch} of Corpus.train"):
            return source.select_epoch(self._list_indices(schedule_id), epoch, self._seed)

    def _list_indices(self, schedule_id: int) -> list[int]:
        indices: list[int] = self._schedule.map_ids(range(schedule_id, schedule_id + 1)).tolist()
        return indices

    def get_epoch(self, microbatch_id: int) -> int:
        return self._schedule.get_epoch(self._get_schedule_id(microbatch_id))

    @property
    def has_set_epoch(self) -> bool:
        return bool(self._train.epoch_receivers)

    def set_epoch(self, epoch: int) -> None:
        self._train.set_epoch(epoch, self._seed)

    def read_microbatch(self, microbatch_id: int, *key: int | str) -> Batch:
        """`key` selects another seed than the job's."""
        return self._read_examples(self._train, self._select_examples(microbatch_id), self._seed, microbatch_id, *key)

    def read_in_epoch(self, microbatch_id: int, epoch: int, *key: int | str) -> Batch:
        """Read the examples of a microbatch of epoch 0 as they are after `set_epoch(epoch)`."""
        self._validate_fingerprint()
        self.set_epoch(epoch)
        indices = self._train.source.select_epoch(self._list_indices(microbatch_id), 0, self._seed)
        return self._read_examples(self._train, indices, "epoch", epoch, microbatch_id, *key)

    def read_microbatches(self, ids: range) -> Batch:
        """An empty microbatch of tar shards has a placeholder example, so that every check has an input."""
        return self._stack_batches(ids, [self.watch_read(item, partial(self.read_microbatch, item)) for item in ids])

    def read_training_batch(self, ids: range) -> Batch | None:
        """Like `read_microbatches`, without placeholders. Return None if all of `ids` are empty."""
        source, empty_ids = self._train.source, set()

        def read_microbatch(microbatch_id: int) -> Batch:
            batch = self.read_microbatch(microbatch_id)
            if isinstance(source, TarSource) and source.has_placeholder:
                empty_ids.add(microbatch_id)
            return batch

        batches = {item: self.watch_read(item, partial(read_microbatch, item)) for item in ids}
        used_ids = [item for item in ids if item not in empty_ids]
        return self._stack_batches(used_ids, [batches[item] for item in used_ids]) if used_ids else None

    def _stack_batches(self, ids: Sequence[int], batches: list[Batch]) -> Batch:
        if self.keeps_labels and len({batch.labels.shape[1:] for batch in batches}) > 1:
            raise ConfigError(
                "the labels of several microbatches differ in shape, and a loss with a `batch` parameter gets them as "
                f"collated; {STACKING_REMEDY}"
            )
        if len(batches) == 1:
            return batches[0]
        return join_batches(batches, self.label_padding, partial(self._find_padding, ids, batches))

    def _find_padding(self, ids: Sequence[int], batches: list[Batch], name: str) -> float:
        """Return the value with which one batch of all the examples of `batches` would pad the array `name`."""

        def read_joined(first: int, second: int) -> Batch:
            indices = self._select_examples(ids[second])[:1]
            return self._train.read_batch(self._select_examples(ids[first]) + indices, self._seed, ids[first])

        if not self._train.has_collate or (name == "labels" and self.pads_labels):
            return self.padding_values.get(
                name, name in batches[0].extras and is_padding_mask(name, batches[0].extras[name])
            )
        if (value := self._get_probed_padding(name)) is None:
            value = measure_padding(name, batches, read_joined)
        if value is None and name not in ("labels", "attention_mask") and needs_exact_padding(name, batches):
            raise ConfigError(f"Corpus.collate pads {name!r} with no constant value; {STACKING_REMEDY}")
        return value or 0

    @cached_property
    def _has_unstackable_validation(self) -> bool:
        """The last axis of fixed crops' targets is not padded, so whole held-out clips are read one at a time."""
        probe = self._first_example
        if self._validation.has_collate or self._target_kind != "targets" or probe.labels.shape[-1] == 1:
            return False
        sizes = set()
        for index in self._validation.source.list_probe_indices():
            with suppress(ConfigError, DataError, NonFiniteError):  # the evaluation that reads it reports it
                sizes.add(self._read_examples(self._validation, [index], "measure", index).labels.shape[-1])
        return len(sizes) > 1

    @cached_property
    def _validation_lengths(self) -> Indices | None:
        if not self._schedule.is_bucketed:
            return None
        if (durations := self._validation.source.read_durations()) is not None:
            return np.asarray(np.fmax(1, np.rint(durations * FRAMES_PER_SECOND)), np.int64)
        return measure_examples(self._validation)[:, 0]

    def _group_by_length(self, batch: Batch) -> list[list[int]]:
        """Divide the rows of a held-out batch, so that Kinetic pads them no more than it pads training clips."""
        lengths, groups = batch.extras.get("lengths", batch.lengths), list[list[int]]()
        is_cropped = len({probe.features.shape for probe in self._probes}) == 1
        has_tar_buckets = self.is_unindexed and self._settings.bucket_clips is not False and batch.lengths is None
        if self._validation.has_collate or lengths is None or not (is_cropped or has_tar_buckets):
            return [list(range(len(batch.labels)))]
        for row in np.argsort(lengths, kind="stable").tolist():
            if not groups or 100 * lengths[row] > lengths[groups[-1][0]] * (
                100 if is_cropped else BUCKET_LENGTH_PERCENT
            ):
                groups.append([])
            groups[-1].append(row)
        return groups

    def iterate_validation(self, frame_limit: int | None = None) -> Iterator[Batch]:
        """Held-out examples are assumed to be as long as training examples on average."""
        count, train_size = self._validation.source.example_count, (self._train.source.example_count, self._frame_count)
        sample_count = count if frame_limit is None else convert_frames(frame_limit, *train_size)
        sample = select_validation_sample(count, sample_count)
        batch_examples = convert_frames(self._settings.microbatch_frames, *train_size)
        if self._has_unstackable_validation:
            batches = batch_validation(sample, None, 1)
        else:
            batches = batch_validation(sample, self._validation_lengths, batch_examples)
        for indices in batches:
            if self._opened.result.epochs_by_id:  # the splits may share a data set
                self._validation.set_epoch(0, self._seed)
            batch = self._read_examples(self._validation, indices.tolist(), "validation", int(indices[0]))
            if len(groups := self._group_by_length(batch)) == 1:
                yield batch
                continue
            for number, group in enumerate(indices[rows].tolist() for rows in groups):
                part = self._read_examples(self._validation, group, "validation", group[0])
                if not number and part.features.shape[1:] == batch.features.shape[1:]:
                    yield batch  # The shortest examples have this shape themselves, so Kinetic has padded none.
                    break
                yield part
