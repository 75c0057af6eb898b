"""The byte formats of version files and step record blocks, and the rules for deleting version files."""

import hashlib
import struct
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from functools import reduce
from itertools import islice

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import asdict, replace

from kinetic.interfaces import Tensors
from kinetic.protocol.records import FORMAT_VERSION, NO_COMMIT_ID, TAG, CommitId, CommitRecord, RecordBlock, StageState
from kinetic.protocol.tag_format import PackedTags, pack_tags, parse_tags, serialize_tags, unpack_tags
from kinetic.protocol.tensor_format import decode_tensors, encode_tensors, read_tensors

_STATE_TENSOR = "state"
_CHECKSUM_TENSOR = "~crc32"  # of all bytes before it; this name and its type put it at the end of the file
_CHECKSUM_BYTES = 4
_CHECKSUM_RESIDUE = zlib.crc32(bytes(_CHECKSUM_BYTES))  # the CRC-32 of any data followed by its little-endian CRC-32


def iterate_version_parts(state: StageState, tensors: Tensors) -> Iterator[memoryview]:
    """Yield the consecutive parts of a version file, which refer to the memory of `tensors`."""
    encoded_state = np.frombuffer(msgspec.msgpack.encode(state), np.uint8)
    tensors = {**tensors, _STATE_TENSOR: encoded_state, _CHECKSUM_TENSOR: np.zeros(_CHECKSUM_BYTES, np.uint8)}
    checksum = 0
    for part in islice(encode_tensors(tensors, {"format_version": str(FORMAT_VERSION)}), len(tensors)):
        checksum = zlib.crc32(part, checksum)
        yield part
    yield memoryview(checksum.to_bytes(_CHECKSUM_BYTES, "little"))


def encode_version(state: StageState, tensors: Tensors) -> bytes:
    return b"".join(iterate_version_parts(state, tensors))


def decode_version(data: bytes | memoryview) -> tuple[StageState, Tensors]:
    """The tensors are writable. They refer to the memory of `data` if that is writable too."""
    view = memoryview(data)
    tensors = decode_tensors(memoryview(bytearray(view)) if view.readonly else view)
    tensors.pop(_CHECKSUM_TENSOR, None)
    return msgspec.msgpack.decode(tensors.pop(_STATE_TENSOR).tobytes(), type=StageState), tensors


def decode_version_state(read_range: Callable[[int, int], memoryview]) -> tuple[StageState, bool] | None:
    """Like `verify_version`, but it reads no other tensor, so it notices only some damage."""
    return _decode_state(read_range, (_STATE_TENSOR, _CHECKSUM_TENSOR).__contains__)


def verify_version(data: bytes | memoryview) -> tuple[StageState, bool] | None:
    """Return a file's state and whether it has a checksum, as from format version 5, or None if it is damaged."""
    view = memoryview(data)
    if not (result := _decode_state(lambda start, end: view[start:end], lambda _: True)):
        return None
    if has_valid_checksum([view]):
        return result[0], True
    return None if result[1] else result


def has_valid_checksum(chunks: Iterable[bytes | memoryview]) -> bool:
    """Return whether the file that consists of `chunks` ends with the CRC-32 of its other bytes."""
    return reduce(lambda checksum, chunk: zlib.crc32(chunk, checksum), chunks, 0) == _CHECKSUM_RESIDUE


def _decode_state(
    read_range: Callable[[int, int], memoryview], is_selected: Callable[[str], bool]
) -> tuple[StageState, bool] | None:
    try:
        tensors = read_tensors(read_range, is_selected)
        return msgspec.msgpack.decode(tensors[_STATE_TENSOR].tobytes(), type=StageState), _CHECKSUM_TENSOR in tensors
    except (struct.error, ValueError, KeyError, TypeError, OverflowError, msgspec.DecodeError):
        return None


def compute_checksum(data: bytes | memoryview) -> str:
    return hashlib.sha256(data).hexdigest()


class StoredBlock(RecordBlock):
    # If it is present, it has the tags of every fed-back batch, and the records have none.
    packed_tags: PackedTags | None = None


def encode_block(block: RecordBlock) -> bytes:
    stored = StoredBlock(**asdict(block))
    tags = [data for record in block.records for data in record.tags]
    has_equal_sizes = len(set(map(len, tags))) == 1 and tags[0] and len(tags[0]) % TAG.size == 0
    # Tags that do not form a matrix are stored as they are, and the audit reports them.
    if has_equal_sizes and all(len(record.tags) == len(record.fed_back) for record in block.records):
        stored.packed_tags = pack_tags(parse_tags(tags))
        stored.records = [replace(record, tags=[]) for record in block.records]
    return zlib.compress(msgspec.msgpack.encode(stored), 1)


class BlockHeader(Struct, gc=False):
    stage: int
    id: tuple[int, int]
    parent: tuple[int, int] | None


_HEADER_DECODER = msgspec.msgpack.Decoder(BlockHeader)


def decode_block_header(data: bytes) -> BlockHeader | None:
    """Return None for a damaged block."""
    with suppress(zlib.error, msgspec.DecodeError):
        return _HEADER_DECODER.decode(zlib.decompress(data))
    return None


def decode_stored_block(data: bytes) -> StoredBlock:
    return msgspec.msgpack.decode(zlib.decompress(data), type=StoredBlock)


def unpack_block(block: StoredBlock) -> RecordBlock:
    fields = asdict(block)
    if packed_tags := fields.pop("packed_tags"):
        tags = iter(serialize_tags(unpack_tags(packed_tags)))
        fields["records"] = [replace(record, tags=list(islice(tags, len(record.fed_back)))) for record in block.records]
    return RecordBlock(**fields)


def decode_block(data: bytes) -> RecordBlock:
    return unpack_block(decode_stored_block(data))


def find_logged_ids(blocks: Iterable[bytes]) -> dict[int, CommitId]:
    """Return each stage's newest commit that the encoded `blocks` prove acknowledged, as the parent of a leader's."""
    logged_ids: dict[int, CommitId] = {}
    for header in filter(None, map(decode_block_header, blocks)):
        if header.parent and header.id[1]:  # A recovery, whose commits have number 0, may adopt an unacknowledged one.
            logged_ids[header.stage] = max(CommitId(*header.parent), logged_ids.get(header.stage, NO_COMMIT_ID))
    return logged_ids


def find_acknowledged_id(file_ids: Collection[CommitId], known_id: CommitId = NO_COMMIT_ID) -> CommitId:
    """Return the newest commit that the version files prove acknowledged: a leader makes one commit at a time.

    `known_id` is known to be acknowledged, and counts if it is among `file_ids`.
    """
    parent_id = max((CommitId(term, number - 1) for term, number in file_ids if number > 1), default=NO_COMMIT_ID)
    return max(parent_id, known_id) if known_id in file_ids else parent_id


def select_obsolete_files(files: Iterable[CommitId], confirmed: CommitId, pins: Iterable[CommitId]) -> list[CommitId]:
    """Return the files that no present or future commit record names, given any one's `confirmed` and `pins`.

    The newest of them is left out, so that a client that has just read a commit record still finds its file.
    """
    return sorted({file for file in files if file < confirmed}.difference(pins))[:-1]


def select_abandoned_files(files: Iterable[CommitId], confirmed: CommitId | None, term: int) -> list[CommitId]:
    """Return the files of commits that earlier terms left unacknowledged. The leader of `term` names `confirmed`."""
    return sorted(file for file in files if file.term < term and (confirmed is None or file > confirmed))


def select_unlisted_files(files: Iterable[CommitId], commit_record: CommitRecord, worker_id: str) -> list[CommitId]:
    """Return the files that a disk which gets no further commits need not keep.

    It keeps a pin that does not list it, since a repair or an evacuation may list it at any later time.
    """
    commit = commit_record.commit
    if not commit:
        return []
    pins = {pin.id for pin in commit_record.pins}
    if worker_id in commit.locations:  # Advance pins can be released without a commit.
        return select_obsolete_files(files, commit.id, pins)
    return sorted(file for file in files if file < commit.id and file not in pins)
