"""The shapes, lengths and label kind of a factory's examples, which a few probed examples and a measurement give."""

from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from typing import NamedTuple

import numpy as np

from kinetic.data.factory.collation import (
    TargetKind,
    complete_batch,
    get_label_padding,
    has_label_time,
    keep_collated_labels,
)
from kinetic.data.factory.corpus import Corpus
from kinetic.data.factory.loading import FactoryResult, load_corpus
from kinetic.data.factory.measurement import (
    TARGET_MEASUREMENT,
    UNRECORDED_DIGEST,
    cache_measurements,
    can_be_clip,
    digest_measurements,
    measure_example,
    measure_examples,
    measure_labels,
    read_measurements,
)
from kinetic.data.factory.padding import measure_padding
from kinetic.data.factory.reader import SplitReader
from kinetic.data.factory.tar.source import TarSource
from kinetic.data.factory.tokenizers import Tokenizer, has_continuation_mark
from kinetic.data.settings import DataSettings
from kinetic.data.shuffle import Indices, compute_fingerprint
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import IGNORED_LABEL, Batch

FRAMES_PER_SECOND = 100
_WHISPER_SHAPES = ((80, 3000), (128, 3000))


def _detect_time_last(probes: list[Batch]) -> bool:
    """Return whether the features are channel-first, as for `nn.Conv1d` and Whisper."""
    shapes = {batch.features.shape[1:] for batch in probes}
    if len({shape[0] for shape in shapes}) > 1 or probes[0].features.ndim < 3:
        return False
    if len({shape[-1] for shape in shapes}) > 1:
        return True
    shape, mask = shapes.pop(), probes[0].extras.get("attention_mask")
    if mask is not None:
        return bool(shape[0] != mask.shape[-1] == shape[-1])
    longest = max(0 if batch.lengths is None else batch.lengths.max() for batch in probes)
    return shape in _WHISPER_SHAPES or bool(shape[0] < longest <= shape[-1])


class _OpenCorpus(NamedTuple):
    result: FactoryResult
    tokenizer: Tokenizer | None
    train: SplitReader
    validation: SplitReader


class CorpusLayout:
    """The factory is called on first use, when the job's import paths are set and only where the data is needed.

    Use an instance from one thread, to which the corpus may be bound, as by an SQLite connection.
    """

    def __init__(self, settings: DataSettings) -> None:
        self._settings, self.has_blank, self.keeps_labels = settings, settings.has_blank, settings.keeps_labels
        self.padding_values: dict[str, int] = {}  # which the model sets; see `Batch.padding_values`
        self._probed_paddings: dict[str, float | None] = {}

    @cached_property
    def _opened(self) -> _OpenCorpus:
        result, version = load_corpus(self._settings), self._settings.mapping_version
        corpus, epochs_by_id = result.corpus, result.epochs_by_id
        tokenizer = None if corpus.tokenizer is None else Tokenizer(corpus.tokenizer)
        train = SplitReader("train", corpus.train, corpus.collate, tokenizer, epochs_by_id, version)
        collate = corpus.collate if corpus.validation_collate is None else corpus.validation_collate
        validation = SplitReader("validation", corpus.validation, collate, tokenizer, epochs_by_id, version)
        return _OpenCorpus(result, tokenizer, train, validation)

    @property
    def _corpus(self) -> Corpus:
        return self._opened.result.corpus

    @property
    def _tokenizer(self) -> Tokenizer | None:
        return self._opened.tokenizer

    @property
    def _train(self) -> SplitReader:
        return self._opened.train

    @cached_property
    def _validation(self) -> SplitReader:
        reader = self._opened.validation
        reader.is_time_last = self._probes[0].time_axis != 1
        reader.target_kind = "classes" if self._has_soft_labels(reader) else self._target_kind
        return reader

    def _has_soft_labels(self, validation: SplitReader) -> bool:
        """Return whether training has probabilities of classes, as under mixup, and `validation` has class ids."""
        targets = self._first_example.collated_labels
        if targets is None or targets.dtype.kind != "f" or targets.ndim < 2 or targets.shape[-1] == 1:
            return False
        labels = validation.read_batch([0], "validation", 0).collated_labels
        return labels is not None and labels.dtype.kind == "i" and labels.ndim == targets.ndim - 1

    @property
    def example_count(self) -> int:
        return self._train.source.example_count

    @property
    def is_unindexed(self) -> bool:
        """Whether the training examples are in tar shards, over which no process makes a pass."""
        return isinstance(self._train.source, TarSource)

    @property
    def _probe_indices(self) -> Sequence[int]:
        return self._train.source.list_probe_indices()

    @cached_property
    def _probe_frames(self) -> int:
        """The frames of all probes, from which those of unindexed examples are estimated."""
        is_clips = self._first_example.lengths is not None or len({item.features.shape for item in self._probes}) > 1
        return sum(measure_example(self._train, index)[0] if is_clips else 1 for index in self._probe_indices)

    def _read_probes(self) -> list[Batch]:
        return [self._train.read_batch([index], "measure", index) for index in self._probe_indices]

    @cached_property
    def _probes(self) -> list[Batch]:
        """Evenly spaced training examples, which give the shapes and the kind of the labels."""
        if self._settings.time_axis is None and not _detect_time_last(probes := self._read_probes()):
            return probes
        self._train.is_time_last = self._settings.time_axis != 1
        return self._read_probes()

    @cached_property
    def _target_kind(self) -> TargetKind:
        """JSON writes whole targets as integers, and data frames write classes as floats.

        So mixed labels are targets if one of them is no class, or if most are floats. A NaN is a missing label.
        """
        probes = [batch for batch in self._probes if batch.labels.size] or self._probes
        probed = np.array([measure_labels(batch.labels) for batch in probes])
        if probed.max() >= 0 and TARGET_MEASUREMENT not in probed:
            has_class_count = self._settings.class_count or self._corpus.class_count or self._tokenizer
            measured = probed if has_class_count else self._measurements[:, 1]
            if TARGET_MEASUREMENT not in measured and (measured < 0).mean() <= 0.5:
                return "classes"
            if probed.min() >= 0:
                return "targets"
        probes = self._probes
        times = [batch.features.shape[batch.time_axis] for batch in probes]
        is_aligned = all(batch.labels.shape[1:] == (time,) for batch, time in zip(probes, times, strict=True))
        has_variable_time = len(set(times)) > 1 and self._settings.mapping_version > 1
        return "frame_values" if is_aligned and (probes[0].lengths is not None or has_variable_time) else "targets"

    @cached_property
    def _converted_probes(self) -> list[Batch]:
        self._train.target_kind = self._target_kind
        is_unchanged = self._target_kind == "classes" and all(batch.labels.dtype.kind == "i" for batch in self._probes)
        return self._probes if is_unchanged else self._read_probes()

    @cached_property
    def _first_example(self) -> Batch:
        probes = sorted(self._converted_probes, key=lambda batch: batch.labels.dtype.kind == "f")  # a missing class
        batch = next(batch for batch in probes if self.has_label_time or not has_label_time(batch))
        with suppress(ConfigError, DataError):  # `_read_examples` raises it, unless the loss takes the batch
            return self._complete_batch(batch)
        return batch

    @cached_property
    def has_label_time(self) -> bool:
        """If most examples have one label for each frame, the others are invalid."""
        return 2 * sum(map(has_label_time, self._converted_probes)) >= len(self._probes)

    @cached_property
    def _padded_probe(self) -> Batch:
        """The probes with the fewest and the most labels. A microbatch of similar clips may have no padding."""
        sizes = [batch.labels.size for batch in self._probes]
        indices = [self._probe_indices[sizes.index(size)] for size in sorted({min(sizes), max(sizes)})]
        return self._train.read_batch(indices, "padding")

    def _complete_batch(self, batch: Batch) -> Batch:
        counts_class_0 = (
            not self.has_blank
            and self.has_label_time
            and batch.label_lengths is None
            and IGNORED_LABEL in self._padded_probe.labels[:, -1]
        )
        return complete_batch(batch, needs_label_lengths=self.has_label_time, counts_class_0=counts_class_0)

    @property
    def pads_labels(self) -> bool:
        """Whether Kinetic itself pads sequences of integer labels."""
        labels = self._padded_probe.labels
        return (
            (not self._train.has_collate or self._tokenizer is not None)
            and labels.dtype.kind == "i"
            and labels.ndim > 1
        )

    def read_padded_probe(self) -> Batch:
        return (
            keep_collated_labels(self._padded_probe) if self.keeps_labels else self._complete_batch(self._padded_probe)
        )

    @property
    def label_padding(self) -> int:
        """The value with which the model's labels are padded."""
        if self.keeps_labels:
            return 0
        batch = self.read_padded_probe()
        return {**self.padding_values, **batch.padding_values}.get("labels", get_label_padding(batch))

    def _get_probed_padding(self, name: str) -> float | None:
        def read_joined(first: int, second: int) -> Batch:
            indices = [self._probe_indices[first], self._probe_indices[second]]
            return self._train.read_batch(indices, "measure", indices[0])

        if name not in self._probed_paddings:
            self._probed_paddings[name] = measure_padding(name, self._probes, read_joined)
        return self._probed_paddings[name]

    def reject_ambiguous_time_axis(self) -> None:
        batch = self._first_example
        shape, has_one_shape = batch.features.shape[1:], len({probe.features.shape for probe in self._probes}) == 1
        has_aligned_labels = all(probe.labels.shape[1:2] == shape[-1:] for probe in self._probes)
        is_transcript = self.has_blank and batch.labels.dtype.kind == "i"  # its padded length may be the band count
        if (
            self._settings.time_axis is None
            and batch.time_axis == 1
            and self.has_label_time
            and has_one_shape
            and has_aligned_labels
            and (shape[0] < shape[-1] if is_transcript else shape[0] != shape[-1])
        ):
            raise ConfigError(
                f"the features have shape {shape} and the labels {shape[-1]} frames; set data.time_axis to -1 if time "
                "is the last axis, or else to 1"
            )

    @cached_property
    def _probe_digest(self) -> str:
        """Float values are left out, because feature extraction rounds differently on different processors."""
        arrays = [array for batch in self._probes for array in (batch.features, batch.labels)]
        values = [(array.shape, array.tobytes() if array.dtype.kind == "i" else b"") for array in arrays]
        return compute_fingerprint(self._train.source.example_count, self._token_names, values)

    @cached_property
    def _measurements(self) -> Indices:
        """A new job measures. Its other processes, and its resumes, take only those same values from the cache."""
        if self.is_unindexed:
            raise ConfigError("tar shards are not read in advance; set Corpus.class_count or Corpus.tokenizer")
        settings, reader, count = self._settings, self._train, self._train.source.example_count
        key_values = settings.factory, settings.arguments, "train", count, self._probe_digest, reader.is_time_last
        digest = settings.measurement_digest
        key = compute_fingerprint(*key_values) if digest == UNRECORDED_DIGEST else digest
        measurements = read_measurements(key) if key else None
        if (
            measurements is None
            or measurements.shape != (count, 2)
            or digest not in (UNRECORDED_DIGEST, digest_measurements(measurements))
        ):
            cache_measurements(measurements := measure_examples(reader))
        elif digest == UNRECORDED_DIGEST:
            cache_measurements(measurements)
        return measurements

    @property
    def measurement_digest(self) -> str | None:
        """None if the corpus gives its lengths and its class count."""
        _ = self._lengths, self.class_count
        return digest_measurements(self._measurements) if "_measurements" in vars(self) else None

    @cached_property
    def _lengths(self) -> Indices | None:
        """The frames of each training example, or None if they are unindexed, or have one shape and count as one."""
        corpus, source = self._corpus, self._train.source
        if self.is_unindexed:
            if corpus.lengths is not None or corpus.durations is not None:
                raise ConfigError("Corpus.lengths and Corpus.durations do not apply to tar shards")
            return None
        durations = source.read_durations() if corpus.durations is None else corpus.durations
        if corpus.lengths is not None:
            lengths = np.asarray(corpus.lengths, np.float64)
        elif durations is not None:
            lengths = np.asarray(durations, np.float64) * FRAMES_PER_SECOND
        else:
            is_clips = self._first_example.lengths is not None
            is_variable = len({batch.features.shape for batch in self._probes}) > 1
            if not (is_clips or is_variable) and self._settings.mapping_version > 1 and can_be_clip(self._probes[0]):
                is_variable = bool(np.ptp(self._measurements[:, 0]))
            return self._measurements[:, 0] if is_clips or is_variable else None
        if lengths.shape != (source.example_count,) or not ((lengths > 0) & (lengths < 2**31)).all():
            raise DataError(
                f"the lengths or durations have shape {lengths.shape} and the minimum {lengths.min(initial=np.inf)}; "
                f"expected a positive number for each of the {source.example_count} training examples"
            )
        return np.maximum(1, np.rint(lengths)).astype(np.int64)

    @cached_property
    def _frame_count(self) -> int:
        if self.is_unindexed:
            return self.example_count * self._probe_frames // len(self._probe_indices)
        return self._train.source.example_count if self._lengths is None else int(self._lengths.sum())

    @cached_property
    def feature_count(self) -> int:
        """The last dimension of the features other than time, or 1 for a waveform or for tokens."""
        features = np.moveaxis(self._probes[0].features, self._probes[0].time_axis, 1)
        has_lengths = self._frame_count > self.example_count if self.is_unindexed else self._lengths is not None
        is_sequence = features.ndim == 2 and (features.dtype.kind == "i" or has_lengths)
        return 1 if is_sequence else int(features.shape[-1])

    @cached_property
    def class_count(self) -> int:
        if (labels := self._first_example.labels).dtype.kind == "f":
            return int(labels.shape[-1])
        configured_count, corpus_count = self._settings.class_count, self._corpus.class_count
        if configured_count and corpus_count not in (None, configured_count):
            raise ConfigError(f"data.class_count is {configured_count}, but Corpus.class_count is {corpus_count}")
        known_count = configured_count or corpus_count or (self._tokenizer.token_count if self._tokenizer else None)
        if known_count:
            return known_count
        largest = self._measurements[:, 1]
        return int(np.where(largest < 0, -2 - largest, largest).max()) + 1

    @cached_property
    def _token_names(self) -> list[str] | None:
        """The texts that the fingerprints cover."""
        if self._tokenizer and self._settings.mapping_version == 1:
            return self._tokenizer.list_tokens(has_continuation_mark)
        return self._tokenizer.list_tokens() if self._tokenizer else None

    @cached_property
    def tokens(self) -> list[str] | None:
        if self._tokenizer is None or (names := self._tokenizer.list_tokens()) is None:
            return None
        space_id = self._tokenizer.find_space_id()
        return [" " if token_id == space_id else name for token_id, name in enumerate(names)]

    def encode_text(self, text: str) -> list[int]:
        """Return no ids for a text outside the vocabulary, for which the user's tokenizer may raise anything."""
        with suppress(Exception):
            return self._tokenizer.encode_text(text) if self._tokenizer else []
        return []
