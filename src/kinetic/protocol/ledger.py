"""Sets of batch indices, as compressed bitmaps."""

import struct

from pyroaring import AbstractBitMap, BitMap

from kinetic.protocol.plan import Plan

# The Roaring format takes 14 bytes for every 65,536 indices of a range, so a long prefix is stored as its length.
_PREFIX_HEADER = struct.Struct("<4sI")
_PREFIX_MAGIC = b"KIDS"  # no Roaring bitmap starts with it
_PREFIX_COUNT_MIN = 1 << 20


def encode_ids(ids: AbstractBitMap) -> bytes:
    """The size depends on the gaps in `ids`, and not on the length of the prefix that it contains."""
    header = b""
    if ids.contains_range(0, _PREFIX_COUNT_MIN):
        prefix_count = ids.flip(0, len(ids) + 1).min()
        header, ids = _PREFIX_HEADER.pack(_PREFIX_MAGIC, prefix_count), ids.flip(0, prefix_count)
    ids.run_optimize()
    return header + ids.serialize()


def decode_ids(data: bytes) -> BitMap:
    if not data.startswith(_PREFIX_MAGIC):
        return BitMap.deserialize(data)
    ids = BitMap.deserialize(data[_PREFIX_HEADER.size :])
    ids.add_range(0, _PREFIX_HEADER.unpack_from(data)[1])
    return ids


EMPTY_IDS = encode_ids(BitMap())


def contains_prefix(ids: BitMap, count: int) -> bool:
    """Return whether `ids` contains every index below `count`."""
    return ids.range_cardinality(0, count) == count


def find_missing_id(ids: BitMap, start: int) -> int:
    """Return the lowest index from `start` on that `ids` lacks."""
    return (BitMap(range(start, start + len(ids) + 1)) - ids).min() if start in ids else start


def count_microbatches(plan: Plan, batches: BitMap) -> int:
    """Return the number of microbatches in `batches` plus those that were complete before batch 0."""
    count = plan.first_microbatch + len(batches) * plan.batch_microbatches
    last_batch = plan.batch_count - 1
    if batches and last_batch in batches:
        count -= plan.batch_microbatches - len(plan.get_microbatch_ids(last_batch))
    return count
