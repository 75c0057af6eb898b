"""Assigns a cluster's workers to (stage, slot) pairs. Safety does not depend on it: a surplus replica is harmless."""

import asyncio
import random
import time
from typing import NamedTuple

import msgspec

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, CommitRecord, get_commit_record_key
from kinetic.runtime.network.admission import probe_process
from kinetic.runtime.storage.store import Record, Store

_SLOT_PREFIX = "slots/"
# A spare takes a slot whose holder has been absent for this many failure timeouts, which outlasts a restart.
_REPLACEMENT_TIMEOUTS = 7


class Slot(NamedTuple):
    stage: int
    number: int

    @property
    def key(self) -> str:
        return f"{_SLOT_PREFIX}{self.stage:04d}/{self.number:04d}"


class SlotFinder:
    def __init__(self, store: Store, plan: Plan, worker_id: str, stage: int | None) -> None:
        self._store, self._plan = store, plan
        self._worker_id = worker_id.encode()
        stages = range(plan.stage_count) if stage is None else [stage]
        self._slots = [Slot(stage, number) for number in range(plan.replica_count) for stage in stages]
        self._prefix = _SLOT_PREFIX if stage is None else f"{_SLOT_PREFIX}{stage:04d}/"
        self._absent_since: dict[tuple[Slot, int], float] = {}  # by slot and the revision of its record
        self._commit_record_revisions: dict[str, int] = {}

    def is_holder(self, slot: Slot) -> bool:
        record = self._store.get_records([slot.key]).get(slot.key)
        return record is not None and record.value == self._worker_id

    def claim_slot(self) -> Slot | None:
        """Return this worker's earlier slot, a free one, or a dead replica's. A spare calls this periodically."""
        # Every stage gets a first replica before any gets a second, unless many workers are competing.
        choice_count = self._plan.stage_count
        while True:
            records = self._store.list_records(self._prefix)
            for slot in self._slots:
                if slot.key in records and records[slot.key].value == self._worker_id:
                    return slot
            free_slots = [slot for slot in self._slots if slot.key not in records]
            if not free_slots:
                break
            if choice_count == self._plan.stage_count:
                free_slots = [slot for slot in free_slots if slot.number == free_slots[0].number]
            slot = random.SystemRandom().choice(free_slots[:choice_count])
            if self._store.swap_record(slot.key, 0, self._worker_id):
                return slot
            choice_count *= 8
        for slot, revision in self._find_dead_slots(records):
            if self._store.swap_record(slot.key, revision, self._worker_id):
                return slot
        return None

    def _find_dead_slots(self, holders: dict[str, Record]) -> list[tuple[Slot, int]]:
        records, now = self._store.list_records(COMMIT_RECORD_PREFIX), time.monotonic()
        commit_records = {
            key: msgspec.msgpack.decode(record.value, type=CommitRecord) for key, record in records.items()
        }
        present_ids = {
            member.worker_id for commit_record in commit_records.values() for member in commit_record.get_members()
        }
        absent = []
        for slot in self._slots:
            key, holder = get_commit_record_key(slot.stage), holders[slot.key]
            if key not in commit_records or records[key].revision == self._commit_record_revisions.get(key):
                is_absent = slot.number == 0  # one spare is enough to find out whether a silent stage can continue
            else:
                is_absent = holder.value.decode() not in present_ids  # it may have moved to another stage
            if is_absent:
                absent.append((slot, holder.revision))
        self._commit_record_revisions = {key: record.revision for key, record in records.items()}
        self._absent_since = {item: self._absent_since.get(item, now) for item in absent}
        timeout = _REPLACEMENT_TIMEOUTS * self._plan.failure_timeout_seconds
        overdue = [item for item, since in self._absent_since.items() if now - since > timeout]
        return [
            item
            for item in overdue
            if not self._is_leader_busy(commit_records.get(get_commit_record_key(item[0].stage)))
        ]

    def _is_leader_busy(self, commit_record: CommitRecord | None) -> bool:
        """A leader whose pass holds the interpreter lock leaves its commit record unchanged, although it is running."""
        timeout_seconds = self._plan.failure_timeout_seconds
        return (
            commit_record is not None
            and asyncio.run(probe_process(commit_record.leader.address, timeout_seconds)) == "busy"
        )
