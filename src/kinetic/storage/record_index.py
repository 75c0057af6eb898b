"""Which step record blocks a disk has. It follows the log's files, so it also notices deleted and changed ones."""

import secrets
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from kinetic.protocol.records import NO_COMMIT_ID, CommitId
from kinetic.protocol.version_format import BlockHeader, decode_block_header
from kinetic.storage.commit_id_set import CommitIdSet
from kinetic.storage.disk import Disk, read_segment_version, split_segment

_LENGTH_BYTES = 4  # before each block


@dataclass(slots=True)
class _Segment:
    inode: int
    byte_count: int = 0
    changed_at_ns: int = 0
    offset: int = 0  # the end of the last whole block
    ids: defaultdict[int, CommitIdSet] = field(default_factory=lambda: defaultdict(CommitIdSet))  # by stage


class RecordIndex:
    """Blocking, and for one thread. Blocks are named by stage and commit id."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._segments: dict[Path, _Segment] = {}
        self._ids: defaultdict[int, CommitIdSet] = defaultdict(CommitIdSet)  # by stage
        # By stage. `record_bytes` has displaced blocks below it, so a repair would only displace others.
        self._id_minimums: dict[int, CommitId] = {}
        self.log_id = secrets.token_hex(8)  # changes whenever blocks are lost

    def read_ids(self) -> dict[int, CommitIdSet]:
        self._read_changes()
        return {stage: ids.copy() for stage, ids in self._ids.items() if ids}

    def select_missing_ids(self, stage: int, ids: CommitIdSet) -> CommitIdSet:
        self._read_changes()
        return (ids - self._ids[stage]).select_from(self._id_minimums.get(stage, NO_COMMIT_ID))

    def add_blocks(self, stage: int, format_version: int, blocks: list[bytes]) -> None:
        """Append those of `blocks` that are missing, since several disks may send the same."""
        blocks_by_id = {header.id: block for block in blocks if (header := decode_block_header(block))}
        if ids := self.select_missing_ids(stage, CommitIdSet(blocks_by_id)):
            self._disk.append_blocks([blocks_by_id[block_id] for block_id in ids], format_version)

    def read_blocks(self, stage: int, ids: CommitIdSet) -> tuple[int, list[bytes], CommitIdSet]:
        """Return the format version and the blocks of the first segment with some of `ids`, and the remaining ids."""
        for path, segment in self._segments.items():
            if selected_ids := ids & segment.ids[stage]:
                data = path.read_bytes()
                blocks = [
                    block
                    for header, block in _iterate_blocks(data)
                    if header.stage == stage and header.id in selected_ids
                ]
                return read_segment_version(data) or 0, blocks, ids - selected_ids
        return 0, [], CommitIdSet()

    def _read_changes(self) -> None:
        previous_segments, self._segments = self._segments, {}
        is_first = not previous_segments
        for path in self._disk.list_segments():
            with suppress(OSError):  # The writer may have deleted it, and an unreadable one counts as lost.
                status, segment = path.stat(), previous_segments.get(path)
                is_same = segment and (segment.inode, segment.byte_count, segment.changed_at_ns) == (
                    status.st_ino,
                    status.st_size,
                    status.st_ctime_ns,
                )
                has_grown = segment and segment.inode == status.st_ino and segment.byte_count < status.st_size
                if not (segment and (is_same or has_grown)):
                    segment = _Segment(status.st_ino)
                if not is_same:
                    self._read_tail(path, segment)
                    segment.byte_count, segment.changed_at_ns = status.st_size, status.st_ctime_ns
                self._segments[path] = segment
        is_full = sum(segment.byte_count for segment in self._segments.values()) > self._disk.record_bytes
        if is_full and is_first:
            self._id_minimums = {stage: ids.get_minimum() for stage, ids in self._ids.items() if ids}
        lost_paths = [path for path, segment in previous_segments.items() if self._segments.get(path) is not segment]
        if lost_paths:
            self.log_id, self._ids = secrets.token_hex(8), defaultdict(CommitIdSet)
            for segment in self._segments.values():
                for stage, ids in segment.ids.items():
                    self._ids[stage].update(ids)
        for path in lost_paths:
            for stage, ids in previous_segments[path].ids.items():
                if is_full and ids and path not in self._segments:
                    term, number = ids.get_maximum()
                    next_id = CommitId(term, number + 1)
                    self._id_minimums[stage] = max(self._id_minimums.get(stage, NO_COMMIT_ID), next_id)

    def _read_tail(self, path: Path, segment: _Segment) -> None:
        with path.open("rb") as file:
            first_line = file.readline(64)
            segment.offset = file.seek(segment.offset or len(first_line))
            data = first_line + file.read()
        for block in split_segment(data):
            segment.offset += _LENGTH_BYTES + len(block)
            if header := decode_block_header(block):
                segment.ids[header.stage].add(header.id)
                self._ids[header.stage].add(header.id)


def _iterate_blocks(segment: bytes) -> Iterator[tuple[BlockHeader, bytes]]:
    return ((header, block) for block in split_segment(segment) if (header := decode_block_header(block)))
