"""The safetensors format without copies, for data that is hashed, streamed or written back in steps as it is encoded.

The library can do that only for a whole file at a path. In memory it copies the tensors, holds the GIL meanwhile, and
cannot load bfloat16 (journal/transport.md).
"""

import struct
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import ml_dtypes
import msgspec
import numpy as np

from kinetic.interfaces import Tensors

_HEADER_LENGTH = struct.Struct("<Q")
_METADATA_KEY = "__metadata__"
_DTYPES: dict[str, np.dtype[Any]] = {
    "BOOL": np.dtype("?"),
    "BF16": np.dtype(ml_dtypes.bfloat16),
    "C64": np.dtype("<c8"),
    **{f"F{8 * size}": np.dtype(f"<f{size}") for size in (2, 4, 8)},
    **{f"{kind.upper()}{8 * size}": np.dtype(f"<{kind}{size}") for kind in "iu" for size in (1, 2, 4, 8)},
}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}


class _TensorEntry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]  # from the end of the header


def encode_tensors(tensors: Tensors, metadata: Mapping[str, str] | None = None) -> Iterator[memoryview]:
    """Yield the header and then each tensor's memory. Wider types come first, so that every tensor is aligned."""
    names = sorted(tensors, key=lambda name: (-tensors[name].itemsize, name))
    entries: dict[str, object] = {_METADATA_KEY: metadata} if metadata else {}
    offset = 0
    for name in names:
        tensor = tensors[name]
        if tensor.dtype not in _DTYPE_NAMES:
            raise ValueError(f"the tensor {name!r} has dtype {tensor.dtype}, which a safetensors file cannot hold")
        entries[name] = _TensorEntry(_DTYPE_NAMES[tensor.dtype], tensor.shape, (offset, offset + tensor.nbytes))
        offset += tensor.nbytes
    header = msgspec.json.encode(entries)
    header += b" " * (-(_HEADER_LENGTH.size + len(header)) % 64)
    yield memoryview(_HEADER_LENGTH.pack(len(header)) + header)
    for name in names:
        yield np.ascontiguousarray(tensors[name]).reshape(-1).view(np.uint8).data


def decode_tensors(data: memoryview) -> Tensors:
    """Return views of `data`, whose checksum the caller has verified."""
    return read_tensors(lambda start, end: data[start:end], lambda _: True)


def read_tensors(read_range: Callable[[int, int], memoryview], is_selected: Callable[[str], bool]) -> Tensors:
    """Read only the header and the selected tensors. `read_range` returns the bytes from `start` to `end`."""
    header_end, tensors = _HEADER_LENGTH.size + _HEADER_LENGTH.unpack(read_range(0, _HEADER_LENGTH.size))[0], {}
    entries = msgspec.json.decode(read_range(_HEADER_LENGTH.size, header_end), type=dict[str, msgspec.Raw])
    entries.pop(_METADATA_KEY, None)
    for name, raw in entries.items():
        entry = msgspec.json.decode(raw, type=_TensorEntry)
        if is_selected(name):
            start, end = (header_end + offset for offset in entry.data_offsets)
            tensors[name] = np.frombuffer(read_range(start, end), _DTYPES[entry.dtype]).reshape(entry.shape)
    return tensors
