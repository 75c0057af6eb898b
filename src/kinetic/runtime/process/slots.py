"""Assigns a cluster's workers to (stage, slot) pairs. Safety does not depend on it: leaders admit the replicas."""

import asyncio
import math
import random
import threading
import time
from collections import Counter
from collections.abc import Container, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import reduce
from itertools import compress, starmap
from typing import NamedTuple

import msgspec

from kinetic.errors import KineticError, StoreUnavailableError
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import (
    COMMIT_RECORD_PREFIX,
    WORKER_PREFIX,
    CommitId,
    CommitRecord,
    Member,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.runtime.network.admission import probe_process
from kinetic.runtime.storage.store import Record, Store

SLOT_PREFIX = "slots/"
# A spare takes a slot whose holder has been absent for this many failure timeouts, which outlasts a restart.
_REPLACEMENT_TIMEOUTS = 7
_FREE_SLOT_TIMEOUTS = 3 * _REPLACEMENT_TIMEOUTS  # the longest that a worker leaves a slot free for a silent stage's
_RENEWAL_TIMEOUTS = 2  # the period with which a starting worker renews its slot
# With the job's resume id, it follows the holder's id from its machine's start until its worker claims the slot.
_STARTING_SUFFIX = b" starting"


class Slot(NamedTuple):
    stage: int
    number: int

    @property
    def key(self) -> str:
        return f"{SLOT_PREFIX}{self.stage:04d}/{self.number:04d}"


class SlotFinder:
    def __init__(self, store: Store, plan: Plan, worker_id: str, stage: int | None) -> None:
        self._store, self._plan = store, plan
        self._worker_id = worker_id.encode()
        stages = range(plan.stage_count) if stage is None else [stage]
        self._slots = [Slot(stage, number) for number in range(plan.replica_count) for stage in stages]
        self._prefix = SLOT_PREFIX if stage is None else f"{SLOT_PREFIX}{stage:04d}/"
        self._absent_since: dict[tuple[Slot, int], float] = {}  # by slot and the revision of its record
        self._polled_records: dict[str, Record] = {}  # the commit records at the previous poll for dead slots
        self._commit_ids: dict[str, CommitId] = {}  # by commit record key, at the previous poll
        self._initial_records: dict[str, Record] = {}  # the slots and commit records, at `_observed_at`
        self._observed_at = 0.0
        self._silent_positions: dict[int, tuple[int, int]] = {}  # the term and step of each stage that is still silent
        self._checked_at = -math.inf

    def is_holder(self, slot: Slot) -> bool:
        record = self._store.get_records([slot.key]).get(slot.key)
        return record is not None and _get_holder_id(record) == self._worker_id

    def renew_slot(self, slot: Slot) -> None:
        """Rewrite the record of `slot` if this worker holds it, which restarts the timeout of every spare."""
        record = self._store.get_records([slot.key]).get(slot.key)
        if record and _get_holder_id(record) == self._worker_id:
            self._store.swap_record(slot.key, record.revision, record.value)

    def announce_start(self, resume_id: str = "") -> Slot | None:
        """Return this worker's slot, unless a start has failed since the resume. Failures must not reserve it."""
        records, suffix = self._store.list_records(self._prefix), _STARTING_SUFFIX + resume_id.encode()
        if not (slot := self._find_own_slot(records)) or records[slot.key].value.endswith(suffix):
            return None
        self._store.swap_record(slot.key, records[slot.key].revision, self._worker_id + suffix)
        return slot

    def claim_slot(self, host: str) -> Slot | None:
        """Return this worker's earlier slot, a free one, or a dead replica's. A spare calls this periodically.

        A dead stage has priority over a further replica of a live one.
        If the job cannot save without the failure domain `host`, it takes a slot whose disk is failing or redundant.
        """
        try:
            return self._claim_slot(host)
        except StoreUnavailableError:
            self._absent_since.clear()  # an outage of the store does not count against the holders
            self._initial_records = {}
            raise

    @property
    def is_move_check_due(self) -> bool:
        elapsed_seconds = time.monotonic() - self._checked_at
        return bool(self._silent_positions) and elapsed_seconds >= self._plan.failure_timeout_seconds

    def release_surplus_slot(self, slot: Slot) -> bool:
        """Free `slot` if its stage has another replica, and a stage has stayed silent since before the claim.

        A worker that chose among several silent stages could not know whose machines would start later.
        """
        self._checked_at = time.monotonic()
        holders = self._store.list_records(self._prefix)
        commit_records = _decode_commit_records(self._store.list_records(COMMIT_RECORD_PREFIX))
        live_stages = {
            other.stage
            for other in self._slots
            if other.key in holders and holders[other.key] != self._initial_records.get(other.key)
        }
        # The repair of a silent stage's copies changes the revision of its commit record, but not these fields.
        self._silent_positions = {
            stage: (record.term, record.step)
            for stage, record in commit_records.items()
            if stage not in live_stages and self._silent_positions.get(stage) == (record.term, record.step)
        }
        members = commit_records[slot.stage].get_members() if slot.stage in commit_records else []
        is_listed = any(member.worker_id.encode() == self._worker_id for member in members)
        is_surplus = is_listed and any(member.slot < slot.number for member in members)
        holder = holders.get(slot.key)
        if not (self._silent_positions and is_surplus and holder and _get_holder_id(holder) == self._worker_id):
            return not holder  # An earlier deletion may have timed out after it took effect.
        self._store.delete_record(slot.key, holder.revision)
        return True

    def _claim_slot(self, host: str) -> Slot | None:
        # Every stage gets a first replica before any gets a second, unless many workers are competing.
        choice_count = self._plan.stage_count
        while True:
            records = self._store.list_records(self._prefix)
            if slot := self._find_own_slot(records):
                if self._store.swap_record(slot.key, records[slot.key].revision, self._worker_id):
                    return slot
                continue
            free_slots = [slot for slot in self._slots if slot.key not in records]
            if not free_slots:
                break
            if free_slots[0].number and self._prefix == SLOT_PREFIX:
                if (silent_stages := self._find_silent_stages(records)) is None:
                    self._find_dead_slots(records, host)  # The holders' timeouts run during the wait.
                    return None
                if (
                    not (preferred_slots := [slot for slot in free_slots if slot.stage in silent_stages])
                    and silent_stages
                ):
                    return self._claim_dead_slot(records, host, silent_stages)
                free_slots = preferred_slots or free_slots
            if choice_count == self._plan.stage_count:
                free_slots = [slot for slot in free_slots if slot.number == free_slots[0].number]
            slot = random.SystemRandom().choice(free_slots[:choice_count])
            if self._store.swap_record(slot.key, 0, self._worker_id):
                return slot
            choice_count *= 8
        return self._claim_dead_slot(records, host, range(self._plan.stage_count))

    def _claim_dead_slot(self, holders: dict[str, Record], host: str, stages: Container[int]) -> Slot | None:
        for slot, revision in self._find_dead_slots(holders, host):
            if slot.stage in stages and self._store.swap_record(slot.key, revision, self._worker_id):
                return slot
        return None

    def _find_silent_stages(self, holders: dict[str, Record]) -> set[int] | None:
        """Return the stages without a heartbeat or a slot renewal since the first call, which returns None.

        No stage is silent before the job's first step, or `_FREE_SLOT_TIMEOUTS` after the first call.
        """
        records, timeout_seconds = self._store.list_records(COMMIT_RECORD_PREFIX), self._plan.failure_timeout_seconds
        commit_records = _decode_commit_records(records)
        if not any(record.step for record in commit_records.values()):
            return set()
        if not self._initial_records:
            self._initial_records, self._observed_at = holders | records, time.monotonic()
            return None
        if time.monotonic() - self._observed_at > _FREE_SLOT_TIMEOUTS * timeout_seconds:
            return set()
        changed_keys = {key for key, holder in holders.items() if holder != self._initial_records.get(key)}
        changed_keys |= _find_heartbeat_keys(self._initial_records, records)
        live_stages = {
            slot.stage for slot in self._slots if {slot.key, get_commit_record_key(slot.stage)} & changed_keys
        }
        stages = sorted(commit_records.keys() - live_stages)
        if len(stages) > 1 and time.monotonic() - self._observed_at < _REPLACEMENT_TIMEOUTS * timeout_seconds:
            return None  # The machines of all but one may be about to start.

        async def probe_leaders() -> set[int]:
            probes = (probe_process(commit_records[stage].leader.address, timeout_seconds) for stage in stages)
            return set(compress(stages, (reply != "busy" for reply in await asyncio.gather(*probes))))

        silent_stages = asyncio.run(probe_leaders())
        self._silent_positions = {
            stage: (commit_records[stage].term, commit_records[stage].step) for stage in silent_stages
        }
        return silent_stages

    def _find_own_slot(self, records: dict[str, Record]) -> Slot | None:
        keys = {key for key, record in records.items() if _get_holder_id(record) == self._worker_id}
        return next((slot for slot in self._slots if slot.key in keys), None)

    def _find_dead_slots(self, holders: dict[str, Record], host: str) -> list[tuple[Slot, int]]:
        now, records = time.monotonic(), self._store.list_records(COMMIT_RECORD_PREFIX)
        commit_records = {
            key: msgspec.msgpack.decode(record.value, type=CommitRecord) for key, record in records.items()
        }
        live_keys, self._polled_records = _find_heartbeat_keys(self._polled_records, records), records
        live_keys -= self._find_isolated_stages(commit_records)
        members = {
            (self._get_home_slot(key, member), member.worker_id.encode()): (key, member)
            for key, commit_record in commit_records.items()
            for member in commit_record.get_members()
        }
        listings = {
            slot: members.get((slot, _get_holder_id(holders[slot.key]))) for slot in self._slots if slot.key in holders
        }
        # One spare is enough to find out whether a silent stage can continue.
        absent = [slot for slot, item in listings.items() if not item or not (slot.number or item[0] in live_keys)]
        holding_members = {slot: item[1] for slot, item in listings.items() if item}
        surplus: list[Slot] = []
        if len(holding_members) == len(listings) and len(commit_records) == self._plan.stage_count:
            surplus = self._find_surplus_slots(list(commit_records.values()), holding_members, host)[-1:]
        # The timers outlast a poll without a heartbeat, which a pass that holds the interpreter lock can cause.
        items = [(slot, holders[slot.key].revision) for slot in absent + surplus]
        self._absent_since = {item: self._absent_since.get(item, now) for item in items}
        self._excuse_busy_holders([item for item in items if item[0] not in surplus], holders, now)
        timeout = _REPLACEMENT_TIMEOUTS * self._plan.failure_timeout_seconds
        # A stage that may be dead needs the spare more than a failure domain does.
        if any(now - since > timeout / 2 for (slot, _), since in self._absent_since.items() if slot not in surplus):
            items = items[: len(absent)]
        return [
            (slot, revision)
            for slot, revision in items
            if now - self._absent_since[slot, revision] > timeout
            and (
                (key := get_commit_record_key(slot.stage)) in live_keys
                or not (slot.number or self._is_leader_busy(commit_records.get(key)))
            )
        ]

    def _find_surplus_slots(
        self, commit_records: list[CommitRecord], holding_members: dict[Slot, Member], host: str
    ) -> list[Slot]:
        """If the job cannot save without the failure domain `host`, return the slots whose disks it does not need."""
        failed_ids = set.intersection(*(set(record.failed_disks) for record in commit_records))
        hosts = {member.worker_id: member.host for record in commit_records for member in record.get_members()}
        counts = Counter(other_host for worker_id, other_host in hosts.items() if worker_id not in failed_ids)
        if host in counts or len(counts) >= self._plan.durable_copies:
            return []
        failed_slots = [slot for slot, member in holding_members.items() if member.worker_id in failed_ids]
        return failed_slots or [slot for slot, member in holding_members.items() if counts[member.host] > 1]

    def _find_isolated_stages(self, commit_records: dict[str, CommitRecord]) -> set[str]:
        """Return the keys of the stages whose sole replica cannot save and is unreachable, unlike another leader.

        A replica that holds the only copy is left out, since no other worker could continue.
        """
        previous_ids = self._commit_ids
        self._commit_ids = {key: record.commit.id for key, record in commit_records.items() if record.commit}
        stalled_keys = {
            key
            for key, record in commit_records.items()
            if record.commit
            and record.commit.id == previous_ids.get(key)
            and record.commit.locations != (record.leader.worker_id,)
            and (record.pause_reason or record.copy_count == 1)
        }
        if self._plan.replica_count > 1 or not stalled_keys:  # Followers replace an isolated leader by election.
            return set()

        async def probe_leaders() -> set[str]:
            timeout_seconds = self._plan.failure_timeout_seconds
            probes = (probe_process(record.leader.address, timeout_seconds) for record in commit_records.values())
            return set(compress(commit_records, await asyncio.gather(*probes)))

        reachable_keys = asyncio.run(probe_leaders())
        return stalled_keys - reachable_keys if reachable_keys else set()

    def _get_home_slot(self, commit_record_key: str, member: Member) -> Slot:
        """A guest's slot number encodes the stage and the slot from which it is lent."""
        quotient, number = divmod(member.slot, self._plan.replica_count)
        return Slot(quotient - 1 if quotient else int(commit_record_key.removeprefix(COMMIT_RECORD_PREFIX)), number)

    def _excuse_busy_holders(self, absent: list[tuple[Slot, int]], holders: dict[str, Record], now: float) -> None:
        """Restart the timeout of a holder that cannot renew its slot because its build holds the interpreter lock."""
        timeout_seconds = self._plan.failure_timeout_seconds
        items = {
            WORKER_PREFIX + _get_holder_id(holders[item[0].key]).decode(): item
            for item in absent
            if now - self._absent_since[item] > 2 * _RENEWAL_TIMEOUTS * timeout_seconds
        }

        async def probe_holder(key: str, record: Record) -> None:
            address = msgspec.msgpack.decode(record.value, type=WorkerRecord).member.address
            if await probe_process(address, timeout_seconds) == "busy":
                self._absent_since[items[key]] = now

        async def probe_holders(records: dict[str, Record]) -> None:
            await asyncio.gather(*starmap(probe_holder, records.items()))

        asyncio.run(probe_holders(self._store.get_records(list(items))))

    def _is_leader_busy(self, commit_record: CommitRecord | None) -> bool:
        """A leader whose pass holds the interpreter lock leaves its commit record unchanged, although it is running."""
        timeout_seconds = self._plan.failure_timeout_seconds
        return (
            commit_record is not None
            and asyncio.run(probe_process(commit_record.leader.address, timeout_seconds)) == "busy"
        )


def _decode_commit_records(records: dict[str, Record]) -> dict[int, CommitRecord]:
    return {
        int(key.removeprefix(COMMIT_RECORD_PREFIX)): msgspec.msgpack.decode(record.value, type=CommitRecord)
        for key, record in records.items()
    }


def _find_heartbeat_keys(previous_records: dict[str, Record], records: dict[str, Record]) -> set[str]:
    """Return the keys of the commit records that their own stage's leader has written since `previous_records`."""

    def is_repair(*pair: Record) -> bool:
        old, new = (msgspec.msgpack.decode(record.value, type=CommitRecord) for record in pair)
        return old != new and reduce(CommitRecord.replace_version, new.list_versions(), old) == new

    return {
        key
        for key, record in records.items()
        if not (previous := previous_records.get(key)) or (record != previous and not is_repair(previous, record))
    }


def _get_holder_id(record: Record) -> bytes:
    return record.value.partition(_STARTING_SUFFIX)[0]


def read_holder_ids(store: Store, plan: Plan, stages: range) -> set[str]:
    keys = [Slot(stage, number).key for stage in stages for number in range(plan.replica_count)]
    return {_get_holder_id(record).decode() for record in store.get_records(keys).values()}


@contextmanager
def renew_slots(
    plan: Plan, slots: Sequence[tuple[SlotFinder, Slot]], timeout_seconds: float = math.inf
) -> Iterator[None]:
    """Keep `slots` from spares while their workers are starting, and so are in no commit record."""
    is_closed, deadline = threading.Event(), time.monotonic() + timeout_seconds

    def renew_periodically() -> None:
        while not is_closed.wait(_RENEWAL_TIMEOUTS * plan.failure_timeout_seconds) and time.monotonic() < deadline:
            with suppress(KineticError):  # The caller's own next request reports it.
                for finder, slot in slots:
                    finder.renew_slot(slot)

    threading.Thread(target=renew_periodically, name="slot renewal", daemon=True).start()
    try:
        yield
    finally:
        is_closed.set()
