"""A spare's record in the store, from which the balancer learns of it.

Only the first few spares watch the job. The others read one small record in each failure timeout, and wait for a move.
"""

import math
from collections import Counter
from collections.abc import Mapping

import msgspec
from msgspec import Struct

from kinetic.protocol.plan import Plan
from kinetic.protocol.zones import get_zone
from kinetic.storage.store import Record, Store

SPARE_PREFIX = "spares/"
SPARE_RENEWAL_TIMEOUTS = 1.5  # A spare polls once in a failure timeout, so every second poll renews its record.
_WATCHER_COUNT = 4
_STANDBY_HOST_COUNT = 32  # of the spares; further ones keep no standby


class SpareRecord(Struct, frozen=True, array_like=True):
    host: str
    first_revision: int  # orders the spares; 0 in the first write, whose revision it is


def decode_spares(records: Mapping[str, Record]) -> dict[str, tuple[str, int]]:
    """Return each spare's failure domain and revision by worker id. The oldest of each zone, then domain, lead."""
    spares = {key: msgspec.msgpack.decode(value, type=SpareRecord) for key, (value, _) in records.items()}
    counts, zones, ranks = Counter[str](), set[str](), {}
    for key in sorted(spares, key=lambda key: spares[key].first_revision or records[key].revision):
        host = spares[key].host
        ranks[key] = get_zone(host) in zones, counts[host]
        counts[host] += 1
        zones.add(get_zone(host))
    keys = sorted(ranks, key=ranks.__getitem__)
    return {key.removeprefix(SPARE_PREFIX): (spares[key].host, records[key].revision) for key in keys}


class SpareQueue:
    def __init__(self, store: Store, plan: Plan, worker_id: str) -> None:
        self._store, self._worker_id, self._key = store, worker_id, SPARE_PREFIX + worker_id
        self._timeout_seconds = plan.failure_timeout_seconds
        self._first_revision = self._revision = self._index = self._spare_count = self._listing_count = 0
        self._renewal_due_at = self._listing_due_at = -math.inf

    @property
    def is_registered(self) -> bool:
        return self._revision > 0

    @property
    def is_watcher(self) -> bool:
        return self._index < _WATCHER_COUNT

    @property
    def standby_rank(self) -> tuple[int, int] | None:
        """This spare's index among those that keep standbys, and their number. None while it should build none.

        The first listing may lack spares that have started at the same time.
        """
        is_host = self._listing_count > 1 and self._index < _STANDBY_HOST_COUNT
        return (self._index, min(self._spare_count, _STANDBY_HOST_COUNT)) if is_host else None

    def renew_record(self, now: float, host: str) -> None:
        """Register or renew this spare. Its period between listings grows with its index, which bounds their sum."""
        if now >= self._renewal_due_at:
            value = msgspec.msgpack.encode(SpareRecord(host, self._first_revision))
            while not (revision := self._store.swap_record(self._key, self._revision, value)):
                self._revision = self._store.get_records([self._key]).get(self._key, Record(b"", 0)).revision
            self._first_revision, self._revision = self._first_revision or revision, revision
            self._renewal_due_at = now + SPARE_RENEWAL_TIMEOUTS * self._timeout_seconds
        if now >= self._listing_due_at or (self._listing_count == 1 and self._index < _STANDBY_HOST_COUNT):
            worker_ids = [*decode_spares(self._store.list_records(SPARE_PREFIX)), self._worker_id]
            self._index, self._spare_count = worker_ids.index(self._worker_id), len(set(worker_ids))
            self._listing_count += 1
            self._listing_due_at = now + self._timeout_seconds * self._index / 2

    def delete_record(self) -> None:
        if self._revision:
            self._store.delete_record(self._key, self._revision)
            self._revision, self._renewal_due_at = 0, -math.inf
