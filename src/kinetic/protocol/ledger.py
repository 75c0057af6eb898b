"""Sets of batch indices, as compressed bitmaps."""

import struct
from typing import Self

from pyroaring import AbstractBitMap, BitMap

from kinetic.protocol.plan import Plan

# The Roaring format takes 14 bytes for every 65,536 indices of a range, so a long prefix is stored as its length.
_PREFIX_HEADER = struct.Struct("<4sI")
_PREFIX_MAGIC = b"KIDS"  # no Roaring bitmap starts with it
_PREFIX_COUNT_MIN = 1 << 20
EMPTY_IDS = BitMap().serialize()


class Ledger:
    """The stored form in memory: every index below `prefix_count`, and a bitmap of the later ones.

    Each operation on a whole `BitMap` costs time for every 65,536 indices, so code that runs at each step uses this
    class. Methods with the names of `BitMap`'s have the same results.
    """

    __slots__ = ("_later_ids", "prefix_count")

    def __init__(self, data: bytes) -> None:
        """`data` is a result of `encode_ids`."""
        has_prefix = data.startswith(_PREFIX_MAGIC)
        self.prefix_count: int = _PREFIX_HEADER.unpack_from(data)[1] if has_prefix else 0
        self._later_ids = BitMap.deserialize(data[_PREFIX_HEADER.size :] if has_prefix else data)
        if not has_prefix:  # Format version 3 stored no prefix.
            self.add_prefix(0)

    def __len__(self) -> int:
        return self.prefix_count + len(self._later_ids)

    def __contains__(self, index: int) -> bool:
        return index < self.prefix_count or index in self._later_ids

    def __ior__(self, other: "Ledger | AbstractBitMap") -> Self:
        if isinstance(other, Ledger):
            self._later_ids |= other._later_ids
            self.add_prefix(other.prefix_count)
        else:
            self._later_ids |= other
            self.add_prefix(0)
        return self

    def add_prefix(self, count: int) -> None:
        """Add every index below `count`."""
        ids, count = self._later_ids, max(count, self.prefix_count)
        if count < _PREFIX_COUNT_MIN:
            if count:
                ids.add_range(0, count)
            if not ids.contains_range(0, _PREFIX_COUNT_MIN):
                return
        self.prefix_count = _find_missing_id(ids, count)
        ids.remove_range(0, self.prefix_count)

    def max(self) -> int:
        return self._later_ids.max() if self._later_ids or not self.prefix_count else self.prefix_count - 1

    def intersect(self, batches: BitMap) -> bool:
        return self._later_ids.intersect(batches) or batches.range_cardinality(0, self.prefix_count) > 0

    def select_missing(self, batches: BitMap) -> BitMap:
        """Return those of `batches` that it lacks."""
        missing = batches - self._later_ids
        missing.remove_range(0, self.prefix_count)
        return missing

    def find_missing_id(self, start: int) -> int:
        """Return the lowest index from `start` on that it lacks."""
        return _find_missing_id(self._later_ids, max(start, self.prefix_count))

    def contains_prefix(self, count: int) -> bool:
        """Return whether it contains every index below `count`."""
        return count <= self.prefix_count or self.prefix_count + self._later_ids.range_cardinality(0, count) == count

    def expand_ids(self) -> BitMap:
        ids = self._later_ids.copy()
        ids.add_range(0, self.prefix_count)
        return ids

    def encode_ids(self) -> bytes:
        self._later_ids.run_optimize()
        header = _PREFIX_HEADER.pack(_PREFIX_MAGIC, self.prefix_count) if self.prefix_count else b""
        return header + self._later_ids.serialize()


def _find_missing_id(ids: BitMap, start: int) -> int:
    return (BitMap(range(start, start + len(ids) + 1)) - ids).min() if start in ids else start


def encode_ids(ids: AbstractBitMap | Ledger) -> bytes:
    """The size depends on the gaps in `ids`, and not on the length of the prefix that it contains."""
    if isinstance(ids, Ledger):
        return ids.encode_ids()
    ledger = Ledger(EMPTY_IDS)
    ledger |= ids
    return ledger.encode_ids()


def decode_ids(data: bytes) -> BitMap:
    return Ledger(data).expand_ids()


def contains_prefix(ids: BitMap, count: int) -> bool:
    """Return whether `ids` contains every index below `count`."""
    return ids.range_cardinality(0, count) == count


def count_microbatches(plan: Plan, batches: BitMap) -> int:
    """Return the number of microbatches in `batches` plus those that were complete before batch 0."""
    count = plan.first_microbatch + len(batches) * plan.batch_microbatches
    last_batch = plan.batch_count - 1
    if batches and last_batch in batches:
        count -= plan.batch_microbatches - len(plan.get_microbatch_ids(last_batch))
    return count
