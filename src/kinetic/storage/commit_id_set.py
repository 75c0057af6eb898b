"""A compressed set of one stage's commit ids."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec
from pyroaring import BitMap64

from kinetic.protocol.records import CommitId

_NUMBER_BITS, _KEY_BITS = 32, 64


def _split_id(commit_id: tuple[int, int]) -> tuple[int, int]:
    """Return the high half of the term, and the other 64 bits. The pairs sort as the ids do."""
    return divmod(commit_id[0] << _NUMBER_BITS | commit_id[1], 1 << _KEY_BITS)


def _join_id(history_time: int, key: int) -> CommitId:
    return CommitId(*divmod(history_time << _KEY_BITS | key, 1 << _NUMBER_BITS))


class CommitIdSet:
    """An id has 96 bits, so there is one nonempty bitmap for each history time; see `recovery.epochs`."""

    def __init__(self, commit_ids: Iterable[tuple[int, int]] = ()) -> None:
        self._bitmaps = defaultdict[int, BitMap64](BitMap64)
        for commit_id in commit_ids:
            self.add(commit_id)

    @classmethod
    def _from_bitmaps(cls, bitmaps: dict[int, BitMap64]) -> "CommitIdSet":
        result = cls()
        result._bitmaps.update((history_time, bitmap) for history_time, bitmap in bitmaps.items() if bitmap)
        return result

    @classmethod
    def deserialize(cls, data: bytes) -> "CommitIdSet":
        values = msgspec.msgpack.decode(data, type=dict[int, bytes])
        return cls._from_bitmaps({history_time: BitMap64.deserialize(value) for history_time, value in values.items()})

    def serialize(self) -> bytes:
        return msgspec.msgpack.encode({history_time: item.serialize() for history_time, item in self._bitmaps.items()})

    def add(self, commit_id: tuple[int, int]) -> None:
        history_time, key = _split_id(commit_id)
        self._bitmaps[history_time].add(key)

    def update(self, other: "CommitIdSet") -> None:
        for history_time, bitmap in other._bitmaps.items():
            self._bitmaps[history_time] |= bitmap

    def copy(self) -> "CommitIdSet":
        return self - CommitIdSet()

    def get_minimum(self) -> CommitId:
        return _join_id(history_time := min(self._bitmaps), self._bitmaps[history_time].min())

    def get_maximum(self) -> CommitId:
        return _join_id(history_time := max(self._bitmaps), self._bitmaps[history_time].max())

    def select_from(self, first_id: CommitId) -> "CommitIdSet":
        """Return the ids that are at least `first_id`."""
        first_time, first_key = _split_id(first_id)
        bitmaps = {time: bitmap.copy() for time, bitmap in self._bitmaps.items() if time >= first_time}
        bitmaps.get(first_time, BitMap64()).remove_range(0, first_key)
        return self._from_bitmaps(bitmaps)

    def __sub__(self, other: "CommitIdSet") -> "CommitIdSet":
        return self._from_bitmaps(
            {time: bitmap - other._bitmaps.get(time, BitMap64()) for time, bitmap in self._bitmaps.items()}
        )

    def __and__(self, other: "CommitIdSet") -> "CommitIdSet":
        history_times = self._bitmaps.keys() & other._bitmaps.keys()
        return self._from_bitmaps({time: self._bitmaps[time] & other._bitmaps[time] for time in history_times})

    def __contains__(self, commit_id: tuple[int, int]) -> bool:
        history_time, key = _split_id(commit_id)
        return key in self._bitmaps.get(history_time, ())

    def __iter__(self) -> Iterator[CommitId]:
        return (_join_id(time, key) for time in sorted(self._bitmaps) for key in self._bitmaps[time])

    def __bool__(self) -> bool:
        return bool(self._bitmaps)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, CommitIdSet) and self._bitmaps == other._bitmaps
