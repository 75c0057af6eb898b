"""A digest of every training value, with which a resumed or restored job detects an edit to a single example.

The data is divided into blocks, which are read in parallel. A block with an invalid example has no digest, so that a
user can repair the example on which a job has failed.
"""

import math
import sys
import time
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, pairwise, repeat
from pathlib import Path
from typing import TypeVar

import numpy as np
import psutil
from msgspec import Struct

from kinetic.data.shards import map_array
from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import Dataset
from kinetic.resources import count_cores, read_memory_limit

_BLOCK_COUNT_MAX = 128
_CHUNK_BYTES_MAX = 1 << 24
_PROJECTION_COUNT = 3
_TOLERANCE = 1e-4  # relative to a block's norm: feature extraction rounds differently on different processors
_SERIAL_SECONDS_MAX = 20.0  # about the time that new processes need to import PyTorch and call the factory

T = TypeVar("T")


class BlockDigest(Struct, frozen=True, array_like=True):
    checksum: int  # of everything but the floats that a factory computes
    projections: dict[str, tuple[float, list[float]]] = {}  # by array: the norm, and sums with random weights

    def is_close(self, other: "BlockDigest") -> bool:
        return self.checksum == other.checksum and all(
            np.allclose(sums, other.projections[name][1], rtol=0, atol=_TOLERANCE * norm)
            for name, (norm, sums) in self.projections.items()
        )


DataDigest = list[BlockDigest | None]


def count_changed_blocks(previous: DataDigest, current: DataDigest) -> int:
    return sum(not first.is_close(second) for first, second in zip(previous, current, strict=True) if first and second)


def digest_arrays(paths: Sequence[Path]) -> DataDigest:
    """Return the digest of `.npy` files. Each chunk has its own memory map, so the resident size stays bounded."""
    sizes = [(len(array), array.nbytes) for array in map(map_array, paths)]
    chunk_bytes = min(_CHUNK_BYTES_MAX, sum(byte_count for _, byte_count in sizes) // _BLOCK_COUNT_MAX + 1)
    chunks = [
        (path, slice(rows[0], rows[-1] + 1))
        for path, (row_count, byte_count) in zip(paths, sizes, strict=True)
        for rows in _split_items(range(row_count), byte_count // chunk_bytes + 1)
    ]
    with ThreadPoolExecutor(count_cores()) as executor:
        return list(executor.map(_digest_chunks, _split_items(chunks, _BLOCK_COUNT_MAX)))


def digest_microbatches(open_dataset: Callable[[], Dataset], dataset: Dataset, microbatch_count: int) -> DataDigest:
    """Return the digest of the first microbatches of `dataset`. Other processes open it with `open_dataset`."""
    blocks, start_time = _split_items(range(microbatch_count), _BLOCK_COUNT_MAX), time.monotonic()
    digest = [_digest_block(dataset, blocks.pop(0))]
    remaining_seconds = (time.monotonic() - start_time) * len(blocks)
    process_count = max(1, min(count_cores(), read_memory_limit() // (2 * psutil.Process().memory_info().rss)))
    if remaining_seconds > _SERIAL_SECONDS_MAX:
        print(
            f"Reading one epoch, in about {remaining_seconds / process_count:,.0f} s, to detect changed data on a "
            "resume. Set data.verify_values = false to skip this.",
            file=sys.stderr,
        )
    if remaining_seconds <= _SERIAL_SECONDS_MAX or process_count == 1:
        return digest + [_digest_block(dataset, ids) for ids in blocks]
    from joblib.externals import loky  # unlike `multiprocessing`, it does not run the caller's script again

    with loky.ProcessPoolExecutor(process_count, env={"OMP_NUM_THREADS": "1"}) as executor:
        return [
            *digest,
            *chain(*executor.map(_digest_blocks, repeat(open_dataset), _split_items(blocks, process_count))),
        ]


def _split_items(items: Sequence[T], part_count: int) -> list[Sequence[T]]:
    bounds = sorted({len(items) * index // part_count for index in range(part_count + 1)})
    return [items[start:stop] for start, stop in pairwise(bounds)]


def _digest_chunks(chunks: Sequence[tuple[Path, slice]]) -> BlockDigest | None:
    checksum = 0
    for path, rows in chunks:
        values = np.ascontiguousarray(map_array(path)[rows])
        if values.dtype.kind == "f" and not math.isfinite(np.vdot(floats := values.astype("f", copy=False), floats)):
            return None
        checksum = zlib.crc32(values.data, checksum)
    return BlockDigest(checksum)


def _digest_blocks(open_dataset: Callable[[], Dataset], blocks: Sequence[Sequence[int]]) -> DataDigest:
    dataset = open_dataset()
    return [_digest_block(dataset, ids) for ids in blocks]


def _digest_block(dataset: Dataset, microbatch_ids: Sequence[int]) -> BlockDigest | None:
    checksum, totals, generator = 0, dict[str, np.ndarray](), np.random.PCG64(microbatch_ids[0])
    for microbatch_id in microbatch_ids:
        try:
            batch = dataset.read_microbatches(range(microbatch_id, microbatch_id + 1))
        except (DataError, NonFiniteError):  # the worker that trains on it reports it
            return None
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
    return BlockDigest(checksum, {name: (norm, sums) for name, (norm, *sums) in rounded.items()})


def _project_values(values: np.ndarray, generator: np.random.BitGenerator) -> np.ndarray:
    """Return the sum of squares, and sums with random signs. Only extra inputs, such as masks, hold infinities."""
    values[~np.isfinite(values)] = 0
    bits = np.unpackbits(
        generator.random_raw((_PROJECTION_COUNT, len(values) // 64 + 1)).view(np.uint8), 1, len(values)
    )
    return np.array([np.square(values).sum(), *(2 * (bits * values).sum(1) - values.sum())])
