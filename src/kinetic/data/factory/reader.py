"""Read a batch from one split of a `Corpus`, as a pure function of the example indices, the epoch and a seed."""

import sys
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import deepcopy
from dataclasses import replace
from typing import Any

from kinetic.data.factory.collation import TargetKind, convert_collated, convert_targets
from kinetic.data.factory.cuts import LhotseSource
from kinetic.data.factory.manifest_commands import block_commands
from kinetic.data.factory.seeding import find_generators, iterate_objects, seed_generators
from kinetic.data.factory.sources import HuggingFaceSource, Source
from kinetic.data.factory.tar.shards import WebDatasetShards
from kinetic.data.factory.tar.source import TarSource
from kinetic.data.factory.tokenizers import Tokenizer
from kinetic.errors import DataError, KineticError
from kinetic.interfaces import Batch

_NAMED_EXAMPLES_MAX = 32
_RETRY_DELAYS_SECONDS = (0.25, 1.0, 4.0)


@contextmanager
def report_errors(description: str) -> Iterator[None]:
    """Add `description` to an error. An exception of the user's code becomes a `DataError` with its traceback."""
    try:
        yield
    except KineticError as error:
        raise type(error)(f"{description}: {error}") from error
    except Exception as error:
        lines = "".join(traceback.format_exception(error))
        notes = "".join(f" ({note})" for note in getattr(error, "__notes__", ()))
        raise DataError(f"{description} raised {type(error).__name__}: {error}{notes}\n{lines}") from error


def retry_read(read_batch: Callable[[], Batch]) -> Batch:
    """An exception of the user's code may be transient, as on a network file system."""
    for delay_seconds in _RETRY_DELAYS_SECONDS:
        try:
            return read_batch()
        except DataError as error:
            if isinstance(error.__cause__, KineticError | None):
                raise
        time.sleep(delay_seconds)
    return read_batch()


def _create_source(examples: Any, name: str) -> Source:
    """Neither library is imported here: an object of its type exists only if the user's code has imported it."""
    if isinstance(examples, WebDatasetShards):
        with report_errors(f"opening Corpus.{name}"):
            return TarSource(examples, name)
    for module, class_name, source_type in (
        ("lhotse", "CutSet", LhotseSource),
        ("datasets", "Dataset", HuggingFaceSource),
    ):
        if isinstance(examples, getattr(sys.modules.get(module), class_name, ())):
            return source_type(examples, name)
    return Source(examples, name)


def _find_epoch_receivers(roots: dict[str, Any], mapping_version: int) -> list[Any]:
    """Each search is bounded, so each part of a `ConcatDataset` or a similar wrapper has its own.

    Mapping version 1 has only one search, and its digests cover the examples that result.
    """
    receivers, searched_ids, searches = {}, set(), [roots]
    for search_roots in searches:
        for _, value in iterate_objects(search_roots):
            if hasattr(type(value), "set_epoch"):
                receivers[id(value)] = value
            if mapping_version > 1 and _is_dataset(value) and id(value) not in searched_ids:
                searched_ids.add(id(value))
                for parts in vars(value).values():
                    if isinstance(parts, list | tuple) and parts and _is_dataset(parts[0]):
                        searches += [{"part": part} for part in parts]
    return list(receivers.values())


def _is_dataset(value: Any) -> bool:
    is_wrapper = hasattr(type(value), "set_epoch") or any(base.__name__ == "Dataset" for base in type(value).__mro__)
    return is_wrapper and hasattr(value, "__dict__")


def _call_set_epoch(receiver: Any, epoch: int, seed: int, generators: dict[str, Any]) -> None:
    with seed_generators(generators, "epoch", seed, epoch), block_commands():
        receiver.set_epoch(epoch)


class SplitReader:
    def __init__(
        self,
        name: str,
        examples: Any,
        collate: Any,
        tokenizer: Tokenizer | None,
        epochs_by_id: dict[int, int],
        mapping_version: int,
    ) -> None:
        """`epochs_by_id` holds the last argument of each object's `set_epoch`. The splits may share such objects."""
        self._tokenizer, self._epochs_by_id = tokenizer, epochs_by_id
        # Lhotse's data sets are indexed by cuts.
        self._collate = collate if collate is None or callable(collate) else collate.__getitem__
        if mapping_version > 1:
            self._initialize_cut_filters(examples, mapping_version)
        self.source = _create_source(examples, name)
        self._roots = {"collate": self._collate, "examples": self.source.examples}
        self.epoch_receivers = _find_epoch_receivers(self._roots, mapping_version)
        self.has_collate, self.is_time_last = collate is not None, False
        self.target_kind: TargetKind = None
        self.dropped_keys: set[str] = set()
        self._generators: dict[str, Any] = {}
        self.read_batch([0], "first use")  # Lhotse's transforms create their generators on first use
        self._generators = find_generators(self._roots)

    def _initialize_cut_filters(self, cuts: Any, mapping_version: int) -> None:
        """`LhotseSource` lists epoch 0 at once, and a lazy `CutSet` may read what `collate.set_epoch` assigns."""
        if not (isinstance(cuts, getattr(sys.modules.get("lhotse"), "CutSet", ())) and getattr(cuts, "is_lazy", False)):
            return
        for receiver in _find_epoch_receivers({"collate": self._collate}, mapping_version):
            if any(value is receiver for _, value in iterate_objects({"cuts": cuts})):
                with report_errors(f"{type(receiver).__name__}.set_epoch(0)"):
                    _call_set_epoch(receiver, 0, 0, find_generators({"collate": self._collate}))
                self._epochs_by_id.pop(id(receiver), None)  # `set_epoch` repeats the call with the job's seed

    def set_epoch(self, epoch: int, seed: int) -> None:
        """Call `set_epoch` of the data set, of those that it wraps, and of the collate function."""
        for receiver in self.epoch_receivers:
            if self._epochs_by_id.get(id(receiver)) == epoch:
                continue
            with report_errors(f"{type(receiver).__name__}.set_epoch({epoch})"):
                _call_set_epoch(receiver, epoch, seed, self._generators)
                count = len(self._roots["examples"])
                if not isinstance(self.source, TarSource) and count != self.source.example_count:
                    raise DataError(f"the number of examples changed from {self.source.example_count} to {count}")
            self._epochs_by_id[id(receiver)] = epoch
            self._generators = find_generators(self._roots)  # `set_epoch` may have replaced one

    @block_commands()
    def read_batch(self, indices: list[int], *key: int | str) -> Batch:
        with report_errors(f"reading {self.describe_examples(indices)}"), seed_generators(self._generators, *key):
            examples = self.source.fetch_examples(indices)
            if self._collate is None:
                result = self.source.collate_examples(
                    examples, is_time_last=self.is_time_last, target_kind=self.target_kind
                )
            else:
                result = self._collate(examples)
            batch, dropped_keys = convert_collated(result, self._tokenizer, is_time_last=self.is_time_last)
        self.dropped_keys |= dropped_keys
        if self._collate is not None:  # It may return a stored array, or reuse its output buffer in the next read.
            batch = deepcopy(batch)
        return replace(batch, labels=convert_targets(batch.labels, self.target_kind, 2), collated_labels=batch.labels)

    def describe_examples(self, indices: list[int]) -> str:
        names = ", ".join(map(self.source.get_example_name, indices[:_NAMED_EXAMPLES_MAX]))
        return names + (f" and {len(indices) - _NAMED_EXAMPLES_MAX} more" if len(indices) > _NAMED_EXAMPLES_MAX else "")

    def name_rows(self, indices: list[int], row_count: int) -> list[str]:
        if self._collate is None or len(indices) == row_count == 1:
            return list(map(self.source.get_example_name, indices))
        return [f"one of ({self.describe_examples(indices)})"] * row_count  # a collate function may sort its examples
