"""Collects one copy of each step record block from all disks, and selects the acknowledged ones."""

import hashlib
import os
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import IO

import msgspec
from msgspec import Struct

from kinetic.protocol.records import CommitId, RecordBlock
from kinetic.protocol.version_format import decode_block
from kinetic.runtime.storage.disk import split_segment

_LEGACY_SEGMENT_HEADER = b"kinetic records 1\n"  # releases 0.1.0 and 0.2.0
# A block is a MessagePack map. Its first three fields link the chain, and end within this many bytes.
_HEADER_BYTES_MAX = 128
_THREE_FIELD_MAP, _FOURTH_KEY = b"\x83", b"\xa6before"


class _BlockHeader(Struct):
    stage: int
    id: CommitId
    parent: CommitId | None


@dataclass(slots=True)
class _Entry:
    offset: int
    size: int
    is_legacy: bool
    copy_count: int = 1
    parent: CommitId | None = None


_HEADER_DECODER = msgspec.msgpack.Decoder(_BlockHeader)


class BlockIndex:
    """The compressed blocks stay in `spool`, a temporary file, since a long run's exceed the memory."""

    def __init__(self, spool: IO[bytes], segments: Iterable[bytes]) -> None:
        self._spool = spool
        self._entries: defaultdict[int, dict[CommitId, _Entry]] = defaultdict(dict)  # by stage
        self.conflicts: list[tuple[int, CommitId]] = []  # stages and ids whose copies differ
        self.damaged_count = 0
        for entry in self._spool_blocks(segments):
            try:
                header = self._read_header(entry)
            except (zlib.error, msgspec.DecodeError):
                self.damaged_count += 1
                continue
            entry.parent = header.parent
            if self._entries[header.stage].setdefault(header.id, entry) is not entry:
                self.conflicts.append((header.stage, header.id))

    def iterate_chain(self, stage: int, head_id: CommitId) -> Iterator[tuple[RecordBlock, bool]]:
        """Yield the available ancestors of `head_id` and that block itself, oldest first, each with `is_legacy`.

        A leader names only a confirmed commit as a parent. So the walk continues behind a missing block at the newest
        earlier block that is the parent of any other.
        """
        entries = self._entries.pop(stage, {})
        parents = {entry.parent for entry in entries.values()}
        chain: list[_Entry] = []
        expected_id: CommitId | None = head_id
        for commit_id in sorted(entries, reverse=True):
            if expected_id and (commit_id == expected_id or (commit_id < expected_id and commit_id in parents)):
                chain.append(entries[commit_id])
                expected_id = entries[commit_id].parent
        for entry in reversed(chain):
            try:
                yield decode_block(self._read_block(entry)), entry.is_legacy
            except (zlib.error, msgspec.DecodeError):
                self.damaged_count += 1

    def _spool_blocks(self, segments: Iterable[bytes]) -> Iterable[_Entry]:
        entries: dict[bytes, _Entry] = {}  # by digest
        for segment in segments:
            is_legacy = segment.startswith(_LEGACY_SEGMENT_HEADER)
            for data in split_segment(segment):
                if entry := entries.get(digest := hashlib.sha256(data).digest()[:16]):
                    entry.copy_count += 1
                else:
                    entries[digest] = _Entry(self._spool.tell(), len(data), is_legacy)
                    self._spool.write(data)
        self._spool.flush()
        return entries.values()

    def _read_block(self, entry: _Entry) -> bytes:
        return os.pread(self._spool.fileno(), entry.size, entry.offset)

    def _read_header(self, entry: _Entry) -> _BlockHeader:
        """Copies that agree vouch for each other. Only a single one needs zlib's checksum, which covers all of it."""
        data = self._read_block(entry)
        is_single = entry.copy_count == 1
        start = zlib.decompress(data) if is_single else zlib.decompressobj().decompress(data, _HEADER_BYTES_MAX)
        return _HEADER_DECODER.decode(_THREE_FIELD_MAP + start[1 : start.find(_FOURTH_KEY)])
