"""Random access to a Lhotse `CutSet`. Lhotse is not imported here: the user's code has imported it."""

import importlib
import json
import random
import sys
import tarfile
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache, cached_property, lru_cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.data.factory.collation import TargetKind, pad_examples
from kinetic.data.factory.manifest_commands import block_commands, has_command
from kinetic.data.factory.seeding import draws_random_numbers, find_generators, iterate_objects, seed_generators
from kinetic.data.factory.sources import Source
from kinetic.errors import ConfigError, DataError

# The attributes in which Lhotse's lazy iterators count their passes, and from which they derive their seeds.
_PASS_COUNTERS = ("epoch", "num_iters", "num_times_iterated")
# The lazy iterators that can give other cuts in each pass, as opposed to another order.
_VARYING_ITERATORS = ("LazyCutMixer", "LazyMapper", "LazyFilter", "LazyIteratorMultiplexer")


class LhotseSource(Source):
    """Holds the cuts' manifests in a list, because indexing a lazy `CutSet` reads it from its start."""

    def __init__(self, cuts: Any, name: str) -> None:
        self._cuts = cuts
        objects = [value for _, value in iterate_objects({"cuts": cuts})] if cuts.is_lazy else []
        self._iterators = [value for value in objects if type(value).__name__.startswith("Lazy")]
        if cuts.is_lazy and _is_infinite(cuts):
            raise ConfigError(
                f"Corpus.{name} is an infinite CutSet; remove repeat() or infinite_mux(), and set training.epochs"
            )
        self._is_varying = any(
            type(value).__name__ in _VARYING_ITERATORS or getattr(value, "slice_length", None)
            for value in self._iterators
        )
        with seed_generators({}, "cuts"):
            self._first_cuts = self._list_cuts()
        self._get_sorted_cuts = lru_cache(2)(self._list_sorted_cuts)  # the steps in flight can span two epochs
        self._get_cut_positions = lru_cache(2)(self._assign_cut_positions)
        # Returns one index of each microbatch of an epoch. `select_epoch` gives each of them an example.
        self.list_required_indices: Callable[[int], list[int]] | None = None
        super().__init__(self._first_cuts, name)

    def _list_cuts(self) -> list[Any]:
        with _use_shar_pointers(self._iterators), block_commands():
            return [remove_commands(cut) for cut in self._cuts]

    def _list_sorted_cuts(self, epoch: int, seed: int) -> list[Any]:
        for iterator in self._iterators:
            for name in vars(iterator).keys() & _PASS_COUNTERS:
                setattr(iterator, name, epoch)
        with seed_generators(self._generators, "cuts", seed, epoch):
            cuts = sorted(self._list_cuts(), key=lambda cut: cut.duration)
        if not cuts:
            raise DataError(f"Corpus.{self.name} has no cuts in epoch {epoch}")
        return cuts

    @cached_property
    def _generators(self) -> dict[str, Any]:
        return find_generators({"cuts": self._cuts})

    @cached_property
    def _duration_ranks(self) -> NDArray[Any]:
        return self.read_durations().argsort(kind="stable").argsort()

    def select_epoch(self, indices: list[int], epoch: int, seed: int) -> list[int]:
        """A later pass may differ in order, durations and count. Matching cuts by rank keeps the buckets' lengths."""
        if not (epoch and self._is_varying):
            self.examples = self._first_cuts
            return indices
        self.examples = self._get_sorted_cuts(epoch, seed)
        if len(self.examples) < self.example_count and self.list_required_indices:
            positions = self._get_cut_positions(epoch, len(self.examples))[self._duration_ranks[indices]]
            selected: list[int] = positions[positions >= 0].tolist()
            return selected
        bounds = (self._duration_ranks[indices, None] + [0, 1]) * len(self.examples) // self.example_count
        return [index for start, stop in bounds.tolist() for index in range(start, stop)] or [int(bounds[0, 0])]

    def has_constant_count(self, *, has_set_epoch: bool) -> bool:
        selectors = _find_selectors(self._cuts) if self._is_varying else []
        return not any(has_set_epoch or self._is_random(selector) for selector in selectors)

    def _is_random(self, iterator: Any) -> bool:
        """Return whether the cuts of `iterator`, apart from their order, can depend on the seed of a pass."""
        chain = list(_iterate_chain(iterator))
        generators = self._generators  # must be found before the shufflers' generators are replaced
        # A mixer seeds a generator of its own, and a slicer selects cuts by their order.
        if any(type(item).__name__ in ("LazyCutMixer", "LazySlicer") or _can_stop_early(item) for item in chain):
            return True
        with _use_shar_pointers(self._iterators), block_commands(), ExitStack() as stack:
            for shuffler in (item for item in chain if type(item).__name__ == "LazyShuffler"):
                stack.callback(setattr, shuffler, "rng", shuffler.rng)
                shuffler.rng = random.Random(0)
            return draws_random_numbers(lambda: deque(iterator, maxlen=0), generators)

    def count_epoch_examples(self, epoch: int, seed: int) -> int:
        return len(self._get_sorted_cuts(epoch, seed)) if epoch and self._is_varying else self.example_count

    def _assign_cut_positions(self, epoch: int, cut_count: int) -> NDArray[Any]:
        """Return by rank the position of a cut of a shorter epoch, or -1. No microbatch is left empty."""
        assert self.list_required_indices
        has_cut = np.zeros(self.example_count, bool)
        has_cut[self._duration_ranks[self.list_required_indices(epoch)]] = True
        other_ranks, other_count = np.flatnonzero(~has_cut), cut_count - int(has_cut.sum())
        if other_count < 0:
            raise create_short_epoch_error(epoch, cut_count, int(has_cut.sum()))
        has_cut[other_ranks[np.arange(other_count) * len(other_ranks) // max(1, other_count)]] = True
        return np.where(has_cut, has_cut.cumsum() - 1, -1)

    def fetch_examples(self, indices: list[int]) -> Any:
        return type(self._cuts).from_cuts(super().fetch_examples(indices))

    def collate_examples(self, examples: Any, *, is_time_last: bool, target_kind: TargetKind) -> dict[str, Any]:
        return pad_cuts(examples)

    def get_example_name(self, index: int) -> str:
        return f"cut {self.examples[index].id}"

    def read_durations(self) -> NDArray[Any]:
        return np.array([cut.duration for cut in self._first_cuts])


def create_short_epoch_error(epoch: int, cut_count: int, microbatch_count: int) -> ConfigError:
    return ConfigError(
        f"Corpus.train has fewer cuts in epoch {epoch} ({cut_count:,}) than an epoch has microbatches "
        f"({microbatch_count:,}); raise data.microbatch_frames, so that a microbatch holds more cuts"
    )


def _is_infinite(iterator: Any) -> bool:
    """Only the chain of sources counts: the noise that `mix` draws from may be infinite."""
    name, attributes = type(iterator).__name__, getattr(iterator, "__dict__", {})
    if name == "LazyInfiniteApproximateMultiplexer" or (name == "LazyRepeater" and iterator.times is None):
        return True
    return (all if attributes.get("stop_early") else any)(map(_is_infinite, _list_sources(iterator)))


def _list_sources(iterator: Any) -> list[Any]:
    attributes = getattr(iterator, "__dict__", {})
    sources = [attributes[key] for key in ("cuts", "source", "iterator") if key in attributes]
    return [*sources, *(attributes.get("sources") or attributes.get("iterators") or ())]


def _iterate_chain(iterator: Any) -> Iterator[Any]:
    yield iterator
    for source in _list_sources(iterator):
        yield from _iterate_chain(source)


def _can_stop_early(iterator: Any) -> bool:
    return bool(getattr(iterator, "stop_early", None) or getattr(iterator, "slice_length", None))


def _find_selectors(iterator: Any) -> list[Any]:
    """Return the outermost iterators whose count of cuts does not follow from the counts of their sources."""
    if type(iterator).__name__ in ("LazyFilter", "LazyFlattener") or _can_stop_early(iterator):
        return [iterator]
    return [selector for source in _list_sources(iterator) for selector in _find_selectors(source)]


@contextmanager
def _use_shar_pointers(iterators: list[Any]) -> Iterator[None]:
    """Make the Shar readers attach the position of each cut's audio and arrays in their tar file, not the bytes."""
    for iterator in iterators:
        if type(iterator).__name__ == "LazyIndexedSharIterator":
            iterator._lazy = True  # `CutSet.from_shar` does not pass this option on
    reader: Any = importlib.import_module("lhotse.shar.readers.lazy")
    fill_pointer = getattr(importlib.import_module("lhotse.shar.utils"), "fill_shar_placeholder_lazy", None)
    iterate_payloads, deserialize_item = reader.TarIterator, sys.modules["lhotse.serialization"].deserialize_item

    def iterate_pointers(source: str | Path) -> Iterator[tuple[Any, Path]]:
        path = Path(source).absolute()
        if fill_pointer is None or path.suffix != ".tar" or not path.is_file():  # a stream has no random access
            yield from iterate_payloads(source)
            return
        with tarfile.open(path, "r:") as archive:
            members = archive.getmembers()
            for payload, description in zip(members[::2], members[1::2], strict=True):
                manifest = None
                if description.size and (file := archive.extractfile(description)):
                    manifest = deserialize_item(json.load(file))
                    fill_pointer(manifest, tar_path=path, offset=payload.offset, end_offset=description.offset)
                yield manifest, Path(payload.name)

    reader.TarIterator = iterate_pointers
    try:
        yield
    finally:
        reader.TarIterator = iterate_payloads


def remove_commands(cut: Any) -> Any:
    if not has_command(cut):
        return cut
    if cut.has_features and not has_command(stripped_cut := cut.drop_recording()):
        return stripped_cut
    raise DataError(
        f"the {'source' if cut.has_features else 'audio'} of cut {cut.id} is a command, which is never run; "
        "store its features or audio with Lhotse, or pass the manifest to `kinetic prepare`"
    )


@cache
def _create_extractor(sample_rate: int) -> Any:
    lhotse = sys.modules["lhotse"]
    return lhotse.Fbank(lhotse.FbankConfig(sampling_rate=sample_rate))


def pad_cuts(cuts: Any) -> dict[str, Any]:
    """Use a cut's stored features, or else Lhotse's default filter bank, and the text of its supervisions."""
    examples = []
    for cut in cuts:
        supervisions = sorted(cut.supervisions, key=lambda supervision: supervision.start)
        if not supervisions or any(item.text is None for item in supervisions):
            raise DataError(f"cut {cut.id} has no transcript; set Corpus.collate for other labels")
        if any(item.start < -0.01 or item.end > cut.duration + 0.01 for item in supervisions):
            raise DataError(f"a supervision extends beyond cut {cut.id}, so its text does not fit the audio")
        if cut.has_features:
            features = cut.load_features()
        else:
            features = _create_extractor(cut.sampling_rate).extract(cut.load_audio().mean(axis=0), cut.sampling_rate)
        examples.append((features, " ".join(item.text for item in supervisions)))
    return pad_examples(examples)
