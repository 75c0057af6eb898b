"""The byte formats of version files and step record blocks, and the rule for deleting version files."""

import hashlib
import zlib
from collections.abc import Iterable

import msgspec
import numpy as np
import safetensors.numpy

from kinetic.interfaces import Tensors
from kinetic.protocol.records import FORMAT_VERSION, CommitId, RecordBlock, StageState

_STATE_TENSOR = "state"
# Superseded files that a disk keeps, so that a reader of a recent head still finds its file.
_SUPERSEDED_FILE_COUNT = 4


def encode_version(state: StageState, tensors: Tensors) -> bytes:
    encoded_state = np.frombuffer(msgspec.msgpack.encode(state), np.uint8)
    return safetensors.numpy.save({**tensors, _STATE_TENSOR: encoded_state}, {"format_version": str(FORMAT_VERSION)})


def decode_version(data: bytes) -> tuple[StageState, Tensors]:
    tensors = safetensors.numpy.load(data)
    return msgspec.msgpack.decode(tensors.pop(_STATE_TENSOR).tobytes(), type=StageState), tensors


def compute_checksum(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def encode_block(block: RecordBlock) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(block), 1)


def decode_block(data: bytes) -> RecordBlock:
    return msgspec.msgpack.decode(zlib.decompress(data), type=RecordBlock)


def select_obsolete_files(files: Iterable[CommitId], confirmed: CommitId, pins: Iterable[CommitId]) -> list[CommitId]:
    """Return the files that no present or future head names, given the `confirmed` commit and `pins` of any head."""
    return sorted({file for file in files if file < confirmed}.difference(pins))[:-_SUPERSEDED_FILE_COUNT]
