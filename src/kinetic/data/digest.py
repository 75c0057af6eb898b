"""A digest of every training value, with which a resumed or restored job detects an edit to a single example.

The data is divided into blocks, which are read in parallel. A block with an invalid example has no digest unless that
example is excluded. A job records its exclusions, so that a user can repair those examples and edit no other.
"""

import math
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, pairwise
from pathlib import Path
from typing import TypeVar

import numpy as np
from msgspec import Struct

from kinetic.data.factory.dataset import FactoryDataset
from kinetic.data.factory.reader import retry_read
from kinetic.data.shards import map_array
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Batch
from kinetic.resources import count_cores

_BLOCK_COUNT_MAX = 128
_CHUNK_BYTES_MAX = 1 << 24
_PROJECTION_COUNT = 3
_TOLERANCE = 1e-4  # relative to a block's norm: feature extraction rounds differently on different processors
# Arrays of at most this many values an example are annotations, unlike a waveform or a spectrogram.
_TARGET_COUNT_MAX = 64
_WHOLE_NUMBER_MAX = 1 << 22  # above it, a rounding error can give another whole float32
# A computed float32 has so few digits with a probability under 0.12, so several such fractions are from a table.
_DECIMAL_DIGIT_COUNT, _FRACTION_COUNT_MIN = 6, 8

T = TypeVar("T")


class BlockDigest(Struct, frozen=True, array_like=True):
    checksum: int  # of everything but the floats that a factory computes
    projections: dict[str, tuple[float, list[float]]] = {}  # by array: the norm, and sums with random weights
    target_checksum: int | None = None  # see `_DecimalChecksum`
    feature_checksum: int | None = None  # likewise

    def is_close(self, other: "BlockDigest") -> bool:
        pairs = (self.target_checksum, other.target_checksum), (self.feature_checksum, other.feature_checksum)
        if any(len(set(pair) - {None}) > 1 for pair in pairs):
            return False
        return self.checksum == other.checksum and all(
            np.allclose(sums, other.projections[name][1], rtol=0, atol=_TOLERANCE * norm)
            for name, (norm, sums) in self.projections.items()
        )


DataDigest = list[BlockDigest | None]
Exclusion = tuple[int, int, int]  # a range of rows after a file's index, or of examples after a microbatch id
BlockFunction = Callable[[FactoryDataset, Sequence[int]], BlockDigest | None]  # gets the block's microbatch ids
BlockMapper = Callable[[BlockFunction, FactoryDataset, list[Sequence[int]]], DataDigest]  # may use other processes


def count_changed_blocks(previous: DataDigest, current: DataDigest) -> int:
    if len(previous) != len(current):
        return len(current)
    pairs = zip(previous, current, strict=True)
    return sum(not (second and first.is_close(second)) for first, second in pairs if first)


def _group_exclusions(exclusions: Sequence[Exclusion]) -> dict[int, list[range]]:
    ranges_by_index: dict[int, list[range]] = {}
    for index, start, stop in exclusions:
        ranges_by_index.setdefault(index, []).append(range(start, stop))
    return ranges_by_index


def digest_arrays(paths: Sequence[Path], exclusions: Sequence[Exclusion]) -> DataDigest:
    """Return the digest of `.npy` files. Each chunk has its own memory map, so the resident size stays bounded."""
    sizes = [(len(array), array.nbytes) for array in map(map_array, paths)]
    chunk_bytes = min(_CHUNK_BYTES_MAX, sum(byte_count for _, byte_count in sizes) // _BLOCK_COUNT_MAX + 1)
    excluded_rows = _group_exclusions(exclusions)
    chunks = [
        (map_file, slice(rows[0], rows[-1] + 1), excluded_rows.get(index, []))
        for index, (map_file, (row_count, byte_count)) in enumerate(zip(map(_create_mapper, paths), sizes, strict=True))
        for rows in split_items(range(row_count), byte_count // chunk_bytes + 1)
    ]
    with ThreadPoolExecutor(count_cores()) as executor:
        return list(executor.map(_digest_chunks, split_items(chunks, _BLOCK_COUNT_MAX)))


def _create_mapper(path: Path) -> Callable[[], np.ndarray]:
    """The header is read here, because NumPy parses it with `ast`, which is not thread-safe in Python 3.11.7."""
    array = map_array(path)
    return partial(np.memmap, path, array.dtype, "r", array.offset, array.shape, "F" if np.isfortran(array) else "C")


def digest_microbatches(
    dataset: FactoryDataset, map_blocks: BlockMapper, exclusions: Sequence[Exclusion], expected: DataDigest | None
) -> DataDigest:
    """Return the digest of the first epoch of `dataset`.

    A block that is valid in `expected` is read again after an error, which is raised if it persists.
    """
    blocks = split_items(range(dataset.epoch_microbatches), _BLOCK_COUNT_MAX)
    excluded_examples = _group_exclusions(exclusions)
    digest = map_blocks(partial(_digest_block, excluded_examples), dataset, blocks)
    for index, (ids, block) in enumerate(zip(blocks, expected or (), strict=False)):
        if block and not digest[index]:
            readers = _iterate_readers(excluded_examples, dataset, ids)
            digest[index] = digest_batches((partial(_read_valid_batch, item) for item in readers), ids[0])
    return digest


def _read_valid_batch(read_batch: Callable[[], Batch]) -> Batch:
    """Read examples that were valid before, so that an error is either transient or the sign of an edit."""
    try:
        return retry_read(read_batch)
    except (DataError, NonFiniteError) as error:
        raise ConfigError(
            f"the training data cannot be read, or differs from the data with which the job started: {error}"
        ) from error


def find_invalid_examples(dataset: FactoryDataset, digest: DataDigest) -> Iterator[Exclusion]:
    """Search the blocks that have no digest. A microbatch that is invalid only as a whole is excluded as a whole."""
    blocks = split_items(range(dataset.epoch_microbatches), _BLOCK_COUNT_MAX)
    for microbatch_id in chain(*(ids for ids, block in zip(blocks, digest, strict=True) if not block)):
        if _digest_block({}, dataset, [microbatch_id]):
            continue
        readers = dataset.list_example_readers(microbatch_id)
        indices = [index for index, read_example in enumerate(readers) if not digest_batches([read_example], 0)]
        yield from [(microbatch_id, index, index + 1) for index in indices] or [(microbatch_id, 0, len(readers))]


def split_items(items: Sequence[T], part_count: int) -> list[Sequence[T]]:
    bounds = sorted({len(items) * index // part_count for index in range(part_count + 1)})
    return [items[start:stop] for start, stop in pairwise(bounds)]


def _digest_chunks(chunks: Sequence[tuple[Callable[[], np.ndarray], slice, list[range]]]) -> BlockDigest | None:
    checksum = 0
    for map_file, rows, excluded_rows in chunks:
        values = np.array(map_file()[rows], order="C", copy=True if excluded_rows else None)
        for excluded in excluded_rows:
            values[max(0, excluded.start - rows.start) : max(0, excluded.stop - rows.start)] = 0
        if values.dtype.kind == "f" and not math.isfinite(np.vdot(floats := values.astype("f", copy=False), floats)):
            return None
        checksum = zlib.crc32(values.data, checksum)
    return BlockDigest(checksum)


def _iterate_readers(
    excluded_examples: dict[int, list[range]], dataset: FactoryDataset, ids: Sequence[int]
) -> Iterator[Callable[[], Batch]]:
    for microbatch_id in ids:
        if excluded_indices := set(chain(*excluded_examples.get(microbatch_id, ()))):
            readers = dataset.list_example_readers(microbatch_id)
            yield from (reader for index, reader in enumerate(readers) if index not in excluded_indices)
        else:
            yield partial(dataset.read_microbatch, microbatch_id)


def _digest_block(
    excluded_examples: dict[int, list[range]], dataset: FactoryDataset, ids: Sequence[int]
) -> BlockDigest | None:
    return digest_batches(_iterate_readers(excluded_examples, dataset, ids), ids[0])


def digest_batches(readers: Iterable[Callable[[], Batch]], seed: int) -> BlockDigest | None:
    checksum, totals, generator = 0, dict[str, np.ndarray](), np.random.PCG64(seed)
    targets, features = _DecimalChecksum(), _DecimalChecksum()
    for read_batch in readers:
        try:
            batch = read_batch()
        except (DataError, NonFiniteError):  # the worker that trains on it reports it
            return None
        targets.add_array(batch.labels)
        features.add_array(batch.features)
        arrays = {name: getattr(batch, name) for name in ("features", "labels", "lengths", "label_lengths")}
        for name, array in [*arrays.items(), *sorted(batch.extras.items())]:
            if array is None:
                continue
            checksum = zlib.crc32(repr((name, array.shape, array.dtype.kind)).encode(), checksum)
            if array.dtype.kind == "f":
                totals[name] = totals.get(name, 0) + _project_values(array.ravel().astype(np.float64), generator)
            else:
                checksum = zlib.crc32(array.astype("<i8").tobytes(), checksum)
    if not all(total[0] < np.finfo(np.float32).max for total in totals.values()):
        return None
    rounded = {
        name: [float(f"{value:.7g}") for value in (total[0] ** 0.5, *total[1:])] for name, total in totals.items()
    }
    projections = {name: (norm, sums) for name, (norm, *sums) in rounded.items()}
    return BlockDigest(checksum, projections, targets.get_checksum(), features.get_checksum())


class _DecimalChecksum:
    """The exact checksum of floats that are all whole numbers or short decimals.

    A rounding error gives other floats, which have no such checksum. So two checksums differ only after an edit.
    """

    def __init__(self) -> None:
        self._checksum: int | None = 0
        self._fraction_count = 0

    def add_array(self, array: np.ndarray) -> None:
        if self._checksum is None or array.dtype.kind != "f" or array.size > _TARGET_COUNT_MAX * len(array):
            self._checksum = None
            return
        fractions = array[array != np.rint(array)]
        if not (np.abs(array) <= _WHOLE_NUMBER_MAX).all() or not _are_short_decimals(fractions):
            self._checksum = None
            return
        self._checksum = zlib.crc32(array.astype("<f4" if fractions.size else "<i8").tobytes(), self._checksum)
        self._fraction_count += len(np.unique(fractions))

    def get_checksum(self) -> int | None:
        return None if 0 < self._fraction_count < _FRACTION_COUNT_MIN else self._checksum


def _are_short_decimals(fractions: np.ndarray) -> bool:
    values = fractions.astype(np.float64)
    scales = 10.0 ** (_DECIMAL_DIGIT_COUNT - 1 - np.floor(np.log10(np.abs(values))))
    return np.array_equal((np.rint(values * scales) / scales).astype(np.float32), values.astype(np.float32))


def _project_values(values: np.ndarray, generator: np.random.BitGenerator) -> np.ndarray:
    """Return the sum of squares, and sums with random signs. Only extra inputs, such as masks, hold infinities."""
    values[~np.isfinite(values)] = 0
    bits = np.unpackbits(
        generator.random_raw((_PROJECTION_COUNT, len(values) // 64 + 1)).view(np.uint8), 1, len(values)
    )
    return np.array([np.square(values).sum(), *(2 * (bits * values).sum(1) - values.sum())])
