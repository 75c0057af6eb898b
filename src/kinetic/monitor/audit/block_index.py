"""Collects one copy of each step record block from all disks, and selects the acknowledged ones."""

import os
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec

from kinetic.protocol.records import CommitId
from kinetic.protocol.version_format import StoredBlock, decode_block_header, decode_stored_block
from kinetic.storage.disk import hash_block, read_segment_version, split_segment

_PREFETCH_COUNT = 48  # two rounds of `Run.fetch_segments`
_Location = tuple[int, int, int]  # a block's offset and size in the spool, and its segment's format version


class Chain(NamedTuple):
    """A stage's acknowledged blocks, oldest first. Any process of this machine can read them."""

    spool_path: Path
    locations: list[_Location]

    def read_blocks(self) -> Iterator[tuple[StoredBlock, int]]:
        """Yield each block that can be decoded, and its format version."""
        with self.spool_path.open("rb") as spool:
            for offset, size, format_version in self.locations:
                try:
                    block = decode_stored_block(os.pread(spool.fileno(), size, offset))
                except msgspec.DecodeError:
                    continue
                yield block, format_version


class BlockIndex:
    """The compressed blocks go to the new file `spool_path`, since a long run's exceed the memory."""

    def __init__(self, spool_path: Path, segments: Iterable[bytes]) -> None:
        self._spool_path = spool_path
        # By stage and commit id: the parent's id and the location.
        self._entries: defaultdict[int, dict[tuple[int, int], tuple[tuple[int, int] | None, _Location]]]
        self._entries = defaultdict(dict)
        self.conflicts: list[tuple[int, CommitId]] = []  # stages and ids whose copies differ
        self.damaged_count = self.byte_count = 0
        with spool_path.open("wb") as spool:
            for data, format_version in _iterate_distinct_blocks(segments):
                if not (header := decode_block_header(data)):
                    self.damaged_count += 1
                    continue
                entry = header.parent, (self.byte_count, len(data), format_version)
                if self._entries[header.stage].setdefault(header.id, entry) is entry:
                    self.byte_count += spool.write(data)
                else:
                    self.conflicts.append((header.stage, CommitId(*header.id)))

    def select_chain(self, stage: int, newest_id: CommitId) -> Chain:
        """Return the block `newest_id` and its available ancestors.

        A leader names only a confirmed commit as a parent. So the walk continues behind a missing block at the newest
        earlier block that is the parent of any other.
        """
        entries = self._entries[stage]
        parents = self._list_acknowledged_ids(stage)
        locations = []
        expected_id: tuple[int, int] | None = newest_id
        for commit_id in sorted(entries, reverse=True):
            if expected_id and (commit_id == expected_id or (commit_id < expected_id and commit_id in parents)):
                expected_id, location = entries[commit_id]
                locations.append(location)
        return Chain(self._spool_path, locations[::-1])

    def find_lost_commit(self, stage: int, newest_id: CommitId) -> CommitId | None:
        """Return the newest acknowledged commit that is provably neither `newest_id` nor one of its ancestors."""
        entries, acknowledged_ids = self._entries[stage], self._list_acknowledged_ids(stage)
        expected_id: tuple[int, int] = newest_id
        for commit_id in sorted(acknowledged_ids | entries.keys(), reverse=True):
            if commit_id > expected_id and commit_id in acknowledged_ids:
                return CommitId(*commit_id)
            if commit_id in entries and (commit_id == expected_id or commit_id in acknowledged_ids):
                expected_id = entries[commit_id][0] or (0, 0)
        return None

    def _list_acknowledged_ids(self, stage: int) -> set[tuple[int, int]]:
        """Return the parents of the leaders' blocks. A recovery, whose blocks have number 0, may adopt any commit."""
        return {parent for (_, number), (parent, _) in self._entries[stage].items() if parent and number}


def _iterate_distinct_blocks(segments: Iterable[bytes]) -> Iterator[tuple[bytes, int]]:
    digests: set[bytes] = set()
    for segment in _prefetch_segments(iter(segments)):
        if format_version := read_segment_version(segment):
            for data in split_segment(segment):
                if (digest := hash_block(data)) not in digests:
                    digests.add(digest)
                    yield data, format_version


def _prefetch_segments(segments: Iterator[bytes]) -> Iterator[bytes]:
    """Keep the link busy while earlier segments are indexed."""
    executor = ThreadPoolExecutor(1)
    try:
        futures = deque(executor.submit(next, segments, None) for _ in range(_PREFETCH_COUNT))
        while (segment := futures.popleft().result()) is not None:
            futures.append(executor.submit(next, segments, None))
            yield segment
    finally:
        executor.shutdown(cancel_futures=True)
