"""The `Dataset` of a job with `data.factory`."""

import gc
import hashlib
import importlib
import inspect
import math
import pkgutil
import re
import sys
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from kinetic.data.factory.collation import (
    DECODER_INPUT_KEY,
    FIELD_KEYS,
    TargetKind,
    complete_batch,
    get_label_padding,
    has_label_time,
    join_batches,
    keep_collated_labels,
)
from kinetic.data.factory.corpus import Corpus
from kinetic.data.factory.cuts import LhotseSource
from kinetic.data.factory.manifest_commands import block_commands
from kinetic.data.factory.measurement import (
    TARGET_MEASUREMENT,
    UNRECORDED_DIGEST,
    cache_measurements,
    can_be_clip,
    digest_measurements,
    measure_examples,
    measure_labels,
    read_measurements,
)
from kinetic.data.factory.reader import SplitReader, report_errors
from kinetic.data.factory.seeding import seed_generators
from kinetic.data.factory.threads import CorpusThread, is_thread_bound, is_thread_error, iterate_connection_packages
from kinetic.data.factory.tokenizers import Tokenizer, has_continuation_mark
from kinetic.data.schedules import (
    BucketedSchedule,
    Schedule,
    ShuffledSchedule,
    batch_validation,
    convert_frames,
    select_validation_sample,
)
from kinetic.data.settings import DataSettings
from kinetic.data.shards import find_non_finite
from kinetic.data.shuffle import Indices, compute_fingerprint
from kinetic.errors import ConfigError, DataError, NonFiniteError, NonFiniteInputError
from kinetic.interfaces import IGNORED_LABEL, Batch
from kinetic.runtime.user_modules import hide_loaded_modules, list_sibling_packages

MAPPING_VERSION = 1
FRAMES_PER_SECOND = 100
PROBE_EXAMPLES = 16
_SILENT_SEARCH_SECONDS_MAX = 20.0
_CHECKED_EPOCH_COUNT_MAX = 128
_HISTORY_CHECK_SECONDS_MAX = 5.0
_RESOURCE_IN_USE = re.compile(r"\b(already|busy|in use|lock(ed)?|temporarily unavailable)\b", re.IGNORECASE)
_WHISPER_SHAPES = ((80, 3000), (128, 3000))


@block_commands()
def call_data_factory(settings: DataSettings) -> Corpus:
    name = settings.factory or ""
    if name.count(":") != 1 or not all(part.isidentifier() for part in name.replace(":", ".").split(".")):
        raise ConfigError(f'data.factory must have the form "package:function", got {name!r}')
    with suppress(ImportError):  # so that its generator is seeded even if only the factory's body imports it
        importlib.import_module("torch")
    with report_errors(f"data.factory {name!r}"):
        factory = pkgutil.resolve_name(name)
        try:
            inspect.signature(factory).bind(**settings.arguments)
        except TypeError as error:
            raise ConfigError(f"it cannot be called with data.arguments: {error}") from error
        with seed_generators({}, "factory"):  # every process must get the same result from `random_split`
            corpus = factory(**settings.arguments)
    if not isinstance(corpus, Corpus):
        raise ConfigError(f"data.factory {name!r} must return a kinetic.data.Corpus, got {type(corpus).__name__}")
    return corpus


def _is_equal_after_rounding(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Feature extraction rounds differently with another number of threads."""
    if first.dtype.kind != "f" or first.shape != second.shape:
        return np.array_equal(first, second)
    scale = np.abs(first[np.isfinite(first)]).max(initial=0)
    return np.allclose(first, second, rtol=0, atol=1e-4 * scale, equal_nan=True)


def _find_difference(
    first_batches: list[Batch], second_batches: list[Batch], *, includes_extras: bool = False
) -> str | None:
    """Return the name of an array that differs."""
    for first, second in zip(first_batches, second_batches, strict=True):
        pairs = [(name, getattr(first, name), getattr(second, name)) for name in FIELD_KEYS]
        if includes_extras:
            pairs += [(name, array, second.extras.get(name)) for name, array in first.extras.items()]
        for name, *arrays in pairs:
            if not _is_equal_after_rounding(*map(np.asarray, arrays)):
                return name
    return None


def _read_valid_examples(readers: Iterable[Callable[[], Batch]]) -> dict[int, Batch]:
    examples = {}
    for index, read_example in enumerate(readers):
        with suppress(ConfigError, DataError):
            examples[index] = deepcopy(read_example())
    return examples


def _require_original_examples(original: dict[int, Batch], examples: dict[int, Batch]) -> None:
    """A module that is not imported again may have configured the original copy of one that is."""
    if any(index not in examples or _find_difference([batch], [examples[index]]) for index, batch in original.items()):
        raise DataError("a second import of its modules gave other examples")


def _create_purity_error(examples: str, array_name: str) -> ConfigError:
    return ConfigError(
        f"reading {examples} twice with one seed gave different {array_name}, so a microbatch could not be repeated "
        "after a failure. Copy a stored array before augmenting it in place, and draw random numbers from `random`, "
        "`numpy.random` or `torch`, or from a generator that the data set or the collate function keeps"
    )


def _create_history_error(array_name: str, epoch: int) -> ConfigError:
    return ConfigError(
        f"the {array_name} after set_epoch({epoch}) depend on the earlier calls of set_epoch, so a microbatch could "
        "not be repeated after a failure. Derive all state from the epoch alone, as in `self.augment = epoch < 5`, "
        "and do not shuffle in place"
    )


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


@dataclass
class _FactoryResult:
    corpus: Corpus
    thread: CorpusThread
    epochs_by_id: dict[int, int]


_last_results: dict[str, weakref.ref[_FactoryResult]] = {}  # by `FactoryDataset._get_factory_key`


class _OpenCorpus(NamedTuple):
    result: _FactoryResult
    tokenizer: Tokenizer | None
    train: SplitReader
    validation: SplitReader


class FactoryDataset:
    """The factory is called on first use, when the job's import paths are set and only where the data is needed."""

    def __init__(self, settings: DataSettings, seed: int, total_frames: int | None, epochs: int) -> None:
        self._settings, self._seed, self._total_frames, self._epochs = settings, seed, total_frames, epochs
        self.has_blank, self.keeps_labels = settings.has_blank, settings.keeps_labels
        # Wraps each read of a microbatch. It gets the id in the schedule, and a function that makes the read.
        self.read_checked: Callable[[int, Callable[[], Batch]], Batch] | None = None
        self._original_examples: dict[int, Batch] = {}  # of a thread-bound corpus, from the first import
        self._is_import_repeated = False

    def _open_corpus(self, *, has_own_thread: bool) -> _OpenCorpus | None:
        """Some resources, such as an LMDB environment, cannot be opened while an earlier result holds them."""
        if reference := _last_results.get(self._get_factory_key()):
            try:
                return self._create_readers(self._call_factory(has_own_thread))
            except DataError as error:
                if not _RESOURCE_IN_USE.search(str(error.__cause__)):
                    raise
            gc.collect()
            if result := reference():
                return self._create_readers(result)
        return self._create_readers(self._call_factory(has_own_thread))

    def _get_factory_key(self) -> str:
        module = sys.modules.get((self._settings.factory or "").partition(":")[0])
        return repr((self._settings.factory, self._settings.arguments, module, id(module)))

    def _call_factory(self, has_own_thread: bool) -> _FactoryResult:
        thread = CorpusThread(is_dedicated=has_own_thread)
        return _FactoryResult(thread.call_function(partial(call_data_factory, self._settings)), thread, {})

    def _create_readers(self, result: _FactoryResult) -> _OpenCorpus | None:
        """Return None unless every thread can read the corpus."""
        corpus, thread, epochs_by_id = result.corpus, result.thread, result.epochs_by_id
        tokenizer = None if corpus.tokenizer is None else Tokenizer(corpus.tokenizer)
        version = self._settings.mapping_version
        train = SplitReader("train", corpus.train, corpus.collate, tokenizer, epochs_by_id, thread, version)
        if version > 1 and isinstance(train.source, LhotseSource):
            train.source.list_required_indices = self._list_first_indices
        collate = corpus.collate if corpus.validation_collate is None else corpus.validation_collate
        validation = SplitReader("validation", corpus.validation, collate, tokenizer, epochs_by_id, thread, version)
        readers = [
            partial(reader.read_batch, [index], "measure", index)
            for reader in (train, validation)
            for index in sorted({0, reader.source.example_count // 2, reader.source.example_count - 1})
        ]
        if is_thread_bound(readers):
            if not self._is_import_repeated:
                self._original_examples = self._original_examples or _read_valid_examples(readers)
            return None
        if self._is_import_repeated:
            _require_original_examples(self._original_examples, _read_valid_examples(readers))
        _last_results[self._get_factory_key()] = weakref.ref(result)
        return _OpenCorpus(result, tokenizer, train, validation)

    @cached_property
    def _opened(self) -> _OpenCorpus:
        """Kinetic reads a data set in several threads, so one that is bound to a thread is created in its own."""
        self._is_import_repeated = False
        for has_own_thread in (False, True):
            try:
                if opened := self._open_corpus(has_own_thread=has_own_thread):
                    return opened
            except DataError as error:
                if not (has_own_thread or is_thread_error(error)):
                    raise
        module_name, cause = (self._settings.factory or "").partition(":")[0], None
        siblings, self._is_import_repeated = list_sibling_packages(module_name), True
        for packages in chain([siblings], iterate_connection_packages(module_name)):
            try:
                with hide_loaded_modules(packages | siblings):  # an import has created it
                    if opened := self._open_corpus(has_own_thread=True):
                        return opened
            except DataError as error:
                cause = error
        raise ConfigError(
            f"data.factory {self._settings.factory!r} uses an SQLite connection or another object of one thread; "
            "create it in the factory, because workers are other processes and read in several threads"
            + (f". In a new thread, {cause}" if cause else "")
        ) from cause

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
        reader.target_kind = self._target_kind
        return reader

    @property
    def _probe_indices(self) -> range:
        count = self._train.source.example_count
        return range(0, count, -(-count // PROBE_EXAMPLES))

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
        """The frames of each training example, or None if all have one shape and count as one frame."""
        corpus, source = self._corpus, self._train.source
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
        return self._train.source.example_count if self._lengths is None else int(self._lengths.sum())

    @cached_property
    def _schedule(self) -> Schedule:
        microbatch_frames = self._settings.microbatch_frames
        if self._lengths is None or self._settings.bucket_clips is False:
            return ShuffledSchedule(self._train.source.example_count, self._frame_count, microbatch_frames, self._seed)
        return BucketedSchedule(self._lengths, microbatch_frames, self._seed)

    @cached_property
    def feature_count(self) -> int:
        """The last dimension of the features other than time, or 1 for a waveform or for tokens."""
        features = np.moveaxis(self._probes[0].features, self._probes[0].time_axis, 1)
        is_sequence = features.ndim == 2 and (features.dtype.kind == "i" or self._lengths is not None)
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

    @cached_property
    def microbatch_count(self) -> int:
        if self._total_frames is None:
            return self._get_first_id(self._epochs)
        return self._schedule.count_microbatches(self._total_frames)

    @cached_property
    def fingerprint(self) -> str:
        """It identifies the data only if the user's code is repeatable, so that is checked first."""
        self._reject_impure_examples()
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

    def _reject_impure_examples(self) -> None:
        if name := _find_difference(self._converted_probes, self._read_probes()):
            raise _create_purity_error("one training example", name)

    def read_pure_microbatch(self, microbatch_id: int) -> Batch:
        return self._read_pure_examples(self._select_examples(microbatch_id), self._seed, microbatch_id)

    def _read_pure_examples(self, indices: list[int], *key: int | str) -> Batch:
        """Read them twice. Between the reads, one with another seed exposes an augmentation in place."""
        read_examples = partial(self._read_examples, self._train, indices)
        batch = deepcopy(read_examples(*key))
        with suppress(DataError, NonFiniteError):  # no microbatch has this seed
            read_examples("purity", *key)
        if name := _find_difference([batch], [read_examples(*key)], includes_extras=True):
            raise _create_purity_error(self._train.describe_examples(indices), name)
        return batch

    def list_example_readers(self, microbatch_id: int) -> list[Callable[[], Batch]]:
        """Return a function for each example of the microbatch, which reads that example alone."""
        indices = self._select_examples(microbatch_id)
        return [partial(self._read_examples, self._train, [index], "measure", index) for index in indices]

    def reject_impure_epochs(self) -> None:
        """A replica that starts later makes other calls of `set_epoch`, so only the last call may have an effect."""
        if not self._train.epoch_receivers:
            return
        self._select_examples(0)
        first_probes = deepcopy(self._read_probes())
        self._train.set_epoch(1, self._seed)
        checks_history = 4 * len(self._checked_epochs) * self._train.set_epoch_seconds < _HISTORY_CHECK_SECONDS_MAX
        for epoch in (*(self._checked_epochs if checks_history else ()), 0):
            self._train.set_epoch(epoch, self._seed)
        if name := _find_difference(first_probes, self._read_probes()):
            raise _create_history_error(name, 0)
        for epoch in self._checked_epochs:
            first = self._read_epoch_probes(epoch, 0 if checks_history else epoch, checks_purity=True)
            second = self._read_epoch_probes(epoch, epoch - 1, checks_purity=False) if checks_history else first
            if len(first) == len(second) and (name := _find_difference(first, second)):
                raise _create_history_error(name, epoch)
        self._train.set_epoch(0, self._seed)
        if name := _find_difference(first_probes, self._read_probes()):  # an augmentation in place that the epoch seeds
            error = _create_purity_error("one training example", name)
            raise error if checks_history else ConfigError(f"{_create_history_error(name, 0)}. Or else, {error}")

    @property
    def _checked_epochs(self) -> range:
        """The later epochs that a start checks, because `set_epoch` may turn an augmentation on or off."""
        if self._settings.mapping_version == 1 or not self._train.epoch_receivers:
            return range(0)
        epochs = range(self._get_schedule_id(self.microbatch_count - 1) // self.epoch_microbatches, 0, -1)
        return epochs[:: len(epochs) // _CHECKED_EPOCH_COUNT_MAX + 1]

    def _read_epoch_probes(self, epoch: int, previous_epoch: int, *, checks_purity: bool) -> list[Batch]:
        for item in (previous_epoch, epoch):
            self._train.set_epoch(item, self._seed)
        read_examples = self._read_pure_examples if checks_purity else partial(self._read_examples, self._train)
        batches = []
        for index in self._probe_indices:
            with suppress(DataError, NonFiniteError):  # the worker that trains on it reports it
                batches.append(deepcopy(read_examples([index], "epoch", epoch, index)))
        return batches

    def reject_impure_microbatches(self, timeout_seconds: float) -> bool:
        """Check the later epochs' microbatches until `timeout_seconds` have passed. Return whether any was read."""
        started_at, epochs = time.monotonic(), self._checked_epochs
        for number, epoch in enumerate(epochs, 1):
            for microbatch_id in range(self._get_first_id(epoch), self._get_first_id(epoch + 1)):
                if time.monotonic() > started_at + timeout_seconds * number / len(epochs):
                    break
                with suppress(DataError, NonFiniteError):  # the worker that trains on it reports it
                    self.read_pure_microbatch(microbatch_id)
        return bool(epochs)

    @cached_property
    def short_epochs(self) -> list[tuple[int, int]]:
        """See `DataSettings.short_epochs`."""
        if self._settings.short_epochs is not None or self._settings.mapping_version == 1:
            return self._settings.short_epochs or []
        has_set_epoch, has_one_epoch = bool(self._train.epoch_receivers), self._count_remaining_epochs(1, []) <= 0
        with report_errors("reading Corpus.train"):
            if has_one_epoch or self._train.source.has_constant_count(has_set_epoch=has_set_epoch):
                return []
        self._validate_fingerprint()
        self._train.set_epoch(0, self._seed)
        first_probes, short_epochs = deepcopy(self._read_probes()), self._find_short_epochs()
        self._train.set_epoch(0, self._seed)
        if has_set_epoch and (name := _find_difference(first_probes, self._read_probes())):
            raise _create_history_error(name, 0)  # `reject_impure_epochs` would start from the changed state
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
        full_count = self.epoch_microbatches
        return epoch * full_count - sum(full_count - count for item, count in self.short_epochs if item < epoch)

    def _get_schedule_id(self, microbatch_id: int) -> int:
        """A short epoch has one microbatch for each cut, and skips the remaining microbatches of the schedule."""
        for epoch, count in self.short_epochs:
            if microbatch_id >= epoch * self.epoch_microbatches + count:
                microbatch_id += self.epoch_microbatches - count
        return microbatch_id

    def _list_first_indices(self, epoch: int) -> list[int]:
        start = epoch * self.epoch_microbatches
        ids = range(start, start + dict(self.short_epochs).get(epoch, self.epoch_microbatches))
        return [int(self._schedule.map_ids(range(item, item + 1))[0]) for item in ids]

    @property
    def example_count(self) -> int:
        return self._train.source.example_count

    def read_example(self, index: int, epoch: int) -> Batch:
        """Read one training example with a seed that depends only on `index`."""
        self._validate_fingerprint()
        return self._read_examples(self._train, self._enter_epoch(epoch, [index]), "measure", index)

    @property
    def set_epoch_seconds(self) -> float | None:
        """The duration of `set_epoch`, or None if no object's has been called with an epoch other than 0."""
        return self._train.set_epoch_seconds if self._train.set_epoch_seconds < math.inf else None

    @property
    def can_read_first_epoch(self) -> bool:
        """A job of mapping version 1 may have a `set_epoch` that cannot return to epoch 0."""
        return self._settings.mapping_version > 1 or self.set_epoch_seconds is None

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

    def create_mismatch_error(self, index: int | None = None) -> ConfigError:
        self._train.source.select_epoch([], 0, self._seed)  # `index` refers to the cuts of epoch 0
        prefix = "" if index is None else f"{self._train.describe_examples([index])}: "
        return ConfigError(
            f"{prefix}data.factory {self._settings.factory!r} returned other examples or tokens in this process than "
            "when the job started; sort file lists and sets, seed every shuffle, and restore any edited example. "
            "Copy a stored array before augmenting it in place"
        )

    def _validate_fingerprint(self) -> None:
        fingerprint, _ = self.fingerprint, self.class_count  # both describe the corpus as the factory returned it
        if self._settings.fingerprint not in (None, fingerprint):
            raise self.create_mismatch_error()

    def _select_examples(self, microbatch_id: int) -> list[int]:
        """Enter the microbatch's epoch, and return the indices of its examples."""
        self._validate_fingerprint()
        schedule_id = self._get_schedule_id(microbatch_id)
        return self._enter_epoch(schedule_id // self.epoch_microbatches, self.list_indices(schedule_id))

    def list_indices(self, schedule_id: int) -> list[int]:
        indices: list[int] = self._schedule.map_ids(range(schedule_id, schedule_id + 1)).tolist()
        return indices

    def _enter_epoch(self, epoch: int, indices: list[int]) -> list[int]:
        self._train.set_epoch(epoch, self._seed)
        with report_errors(f"reading epoch {epoch} of Corpus.train"):
            return self._train.source.select_epoch(indices, epoch, self._seed)

    def _read_microbatch(self, microbatch_id: int) -> Batch:
        def read_batch() -> Batch:
            batch = self._read_examples(self._train, self._select_examples(microbatch_id), self._seed, microbatch_id)
            return deepcopy(batch)  # a collate function may reuse its output buffer in the next read

        if self.read_checked:
            return self.read_checked(self._get_schedule_id(microbatch_id), read_batch)
        return read_batch()

    def read_microbatches(self, ids: range) -> Batch:
        batches = list(map(self._read_microbatch, ids))
        if self.keeps_labels and len({batch.labels.shape[1:] for batch in batches}) > 1:
            raise ConfigError(
                "the labels of several microbatches differ in shape, and a loss with a `batch` parameter gets them as "
                "collated; set cluster.batch_microbatches to 1, and raise data.microbatch_frames instead"
            )
        return join_batches(batches, self.label_padding) if len(batches) > 1 else batches[0]

    @cached_property
    def label_padding(self) -> int:
        """The value with which the collate function pads labels."""
        return 0 if self.keeps_labels else get_label_padding(self._complete_batch(self._padded_probe))

    @cached_property
    def _has_unstackable_validation(self) -> bool:
        """The last axis of fixed crops' targets is not padded, so whole held-out clips are read one at a time."""
        probe = self._first_example
        if self._validation.has_collate or self._target_kind != "targets" or probe.labels.shape[-1] == 1:
            return False
        count, sizes = self._validation.source.example_count, set()
        for index in range(0, count, -(-count // PROBE_EXAMPLES)):
            with suppress(ConfigError, DataError, NonFiniteError):  # the evaluation that reads it reports it
                sizes.add(self._read_examples(self._validation, [index], "measure", index).labels.shape[-1])
        return len(sizes) > 1

    @cached_property
    def _validation_lengths(self) -> Indices | None:
        if not isinstance(self._schedule, BucketedSchedule):
            return None
        if (durations := self._validation.source.read_durations()) is not None:
            return np.asarray(np.fmax(1, np.rint(durations * FRAMES_PER_SECOND)), np.int64)
        return measure_examples(self._validation)[:, 0]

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
            yield self._read_examples(self._validation, indices.tolist(), "validation", int(indices[0]))
