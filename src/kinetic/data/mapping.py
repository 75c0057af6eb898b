"""Read random rows of many `.npy` files in one gather, at a cost that does not depend on the file count.

The files are mapped side by side into one range of addresses. `mmap.mmap` cannot choose an address and keeps a file
descriptor open, so the C library maps them; such a map needs no descriptor.
"""

import ctypes
import errno
import mmap
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from kinetic import native
from kinetic.data.shuffle import Indices
from kinetic.errors import DataError

_MAP_FIXED = 0x10
_map_file = ctypes.CDLL(None, use_errno=True).mmap
_map_file.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_int64]
_map_file.restype = ctypes.c_void_p


class ArrayFile(NamedTuple):
    """The header of a `.npy` file with one or two dimensions."""

    path: Path
    header_bytes: int
    dtype: np.dtype[Any]
    row_count: int
    column_count: int
    is_column_major: bool

    @property
    def size_bytes(self) -> int:
        return self.header_bytes + self.row_count * self.column_count * self.dtype.itemsize


def describe_array(path: Path, array: np.memmap[Any, Any]) -> ArrayFile:
    column_count = array.shape[1] if array.ndim == 2 else 1
    return ArrayFile(path, array.offset, array.dtype, len(array), column_count, not array.flags.c_contiguous)


def compute_offsets(lengths: Sequence[int] | NDArray[Any]) -> Indices:
    return np.concatenate([[0], lengths]).cumsum(dtype=np.int64)


def _map_files(files: Sequence[ArrayFile]) -> tuple[mmap.mmap, Indices]:
    """Return the range, which unmaps the files when it is freed, and the offset in it of each file's data."""
    offsets = compute_offsets([-(-file.size_bytes // mmap.PAGESIZE) * mmap.PAGESIZE for file in files])
    region = mmap.mmap(-1, int(offsets[-1]), mmap.MAP_PRIVATE, mmap.PROT_READ)  # read-only, so it commits no memory
    addresses = offsets[:-1] + np.frombuffer(region, np.uint8).ctypes.data
    for file, address in zip(files, addresses.tolist(), strict=True):
        try:
            with file.path.open("rb", buffering=0) as stream:
                if os.fstat(stream.fileno()).st_size < file.size_bytes:
                    raise DataError(f"{file.path} was truncated after the data set was opened")
                flags = mmap.MAP_SHARED | _MAP_FIXED
                if _map_file(address, file.size_bytes, mmap.PROT_READ, flags, stream.fileno(), 0) != address:
                    raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        except OSError as error:
            region.close()
            advice = (
                f"; each of the {len(files)} shards needs up to 3 memory maps, so raise the sysctl vm.max_map_count"
            )
            raise DataError(
                f"{file.path} cannot be mapped: {error.strerror}{advice if error.errno == errno.ENOMEM else ''}"
            ) from error
    return region, offsets[:-1] + np.array([file.header_bytes for file in files], np.int64)


class MappedArrays:
    """One array of every shard. A read returns `window_rows` consecutive rows from each start, flattened."""

    def __init__(self, files: Sequence[ArrayFile], dtype: type[np.generic], window_rows: int = 1) -> None:
        self._dtype, self._window_size = dtype, window_rows * files[0].column_count
        region, data_offsets = _map_files(files)
        self._first_items = data_offsets // [file.dtype.itemsize for file in files]
        self._row_strides = np.array([1 if file.is_column_major else file.column_count for file in files])
        self._row_counts = np.array([file.row_count for file in files])
        self._window_rows, self._window_columns = np.divmod(np.arange(self._window_size), files[0].column_count)
        # Files of one dtype, alignment and order share a flat view of the whole range.
        keys = [(file.dtype, file.header_bytes % file.dtype.itemsize, file.is_column_major) for file in files]
        distinct_keys = list(dict.fromkeys(keys))
        self._view_indices = np.array([distinct_keys.index(key) for key in keys])
        self._views = [
            (np.frombuffer(region, stored, (len(region) - shift) // stored.itemsize, shift), is_column_major)
            for stored, shift, is_column_major in distinct_keys
        ]

    def read_windows(self, shard_indices: Indices, rows: Indices) -> NDArray[Any]:
        selection = 0 if len(self._first_items) == 1 else shard_indices  # scalars are faster
        starts = rows * self._row_strides[selection]
        starts += self._first_items[selection]
        if len(self._views) == 1:
            return self._gather_windows(0, shard_indices, starts).astype(self._dtype, copy=False)
        result = np.empty((len(rows), self._window_size), self._dtype)
        for view_index in range(len(self._views)):
            mask = self._view_indices[shard_indices] == view_index
            result[mask] = self._gather_windows(view_index, shard_indices[mask], starts[mask])
        return result

    def _gather_windows(self, view_index: int, shard_indices: Indices, starts: Indices) -> NDArray[Any]:
        items, is_column_major = self._views[view_index]
        if is_column_major:
            column_offsets = self._row_counts[shard_indices, None] * self._window_columns
            return np.asarray(items[starts[:, None] + self._window_rows + column_offsets])
        if self._window_size == 1:
            return items[starts][:, None]
        if items.dtype != np.float32 or not items.flags.aligned:
            return sliding_window_view(items, self._window_size)[starts]
        windows = np.empty((len(starts), self._window_size), np.float32)
        native.gather_windows(items, starts, 1, windows)
        return windows
