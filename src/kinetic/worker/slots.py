"""Assigns a cluster's workers to (stage, slot) pairs. Safety does not depend on it: leaders admit the replicas."""

import asyncio
import itertools
import math
import random
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import TypeVar

import msgspec

from kinetic.errors import KineticError, StoreUnavailableError
from kinetic.network.admission import probe_process
from kinetic.protocol.plan import Plan
from kinetic.protocol.pool_record import NO_STAGE, POOL_KEY, PoolRecord, decode_pool_record
from kinetic.protocol.records import (
    COMMIT_RECORD_PREFIX,
    WORKER_PREFIX,
    CommitId,
    CommitRecord,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.protocol.zones import get_zone
from kinetic.storage.store import Record, Store
from kinetic.worker.balancer import Balancer
from kinetic.worker.slot_policy import RENEWAL_TIMEOUTS, SLOT_PREFIX, Holder, Slot, SlotPolicy
from kinetic.worker.spare_queue import SPARE_PREFIX, SpareQueue, decode_spares

# A slot's record is the holder's id, and at times one of these suffixes.
_STARTING_SUFFIX = b" starting"  # with the job's resume id, from the machine's start until its worker claims the slot
_ZONE_SUFFIX = b" zone="  # with the zone, from the claim on, so that the next claims of a starting job can count it
_LEAVING_SUFFIX = b" leaving"  # The supervisor has got SIGTERM. The worker may be too busy to say so.
_EXPIRED_SUFFIX = b" expired"  # The pool has been divided without the holder, so a new spare need not wait for it.
_RELEASED_SUFFIX = b" released"  # The holder has left. It gets the slot back unless a spare has taken it.
_DELETED_SPARE_COUNT = 32  # in one observation, so that it stays short

__all__ = ["Slot", "SlotFinder", "is_worker_leaving", "read_holders", "renew_slots"]

T = TypeVar("T")


class SlotFinder:
    def __init__(self, store: Store, plan: Plan, worker_id: str, stage: int | None) -> None:
        self._store, self._plan, self._worker_id = store, plan, worker_id
        self._stages = range(plan.stage_count) if stage is None else [stage]
        self._prefix = SLOT_PREFIX if stage is None else f"{SLOT_PREFIX}{stage:04d}/"
        self._is_elastic = plan.is_elastic and stage is None
        self.spare_queue = SpareQueue(store, plan, worker_id)
        self._reset_policy()
        self._commit_ids: dict[int, CommitId] = {}  # by stage, at the previous observation
        self._random, self._lock = random.SystemRandom(), threading.Lock()
        self._move_check_at, self._zone = math.inf, ""
        self.zone_stages = range(plan.stage_count)  # as of the last claim

    @property
    def standby_rank(self) -> tuple[int, int] | None:
        """See `SpareQueue`. A spare that does not register knows of no other."""
        return self.spare_queue.standby_rank if self._is_elastic else (0, 1)

    def is_holder(self, slot: Slot) -> bool:
        record = self._store.get_records([slot.key]).get(slot.key)
        return record is not None and _decode_holder(record).worker_id == self._worker_id

    def renew_slot(self, slot: Slot) -> None:
        """Rewrite the record of `slot` if this worker holds it, which restarts the timeout of every spare."""
        record = self._store.get_records([slot.key]).get(slot.key)
        if record and _decode_holder(record).worker_id == self._worker_id:
            self._store.swap_record(slot.key, record.revision, record.value)

    def announce_start(self, resume_id: str = "") -> Slot | None:
        """Return this worker's slot, unless a start has failed since the resume. Failures must not reserve it."""
        records, value = (
            self._store.list_records(self._prefix),
            self._worker_id.encode() + _STARTING_SUFFIX + resume_id.encode(),
        )
        slot = next(iter(self._list_own_slots(_decode_holders(records))), None)
        if not slot or records[slot.key].value == value:
            return None
        self._store.swap_record(slot.key, records[slot.key].revision, value)
        return slot

    def claim_slot(self, host: str) -> Slot | None:
        """Return this worker's earlier slot, or one that the balancer or `SlotPolicy` chooses. A spare polls this."""
        with self._use_policy():
            self._zone = get_zone(host)
            slot = self._find_slot(host)
            self.zone_stages = self._policy.find_zone_stages(self._zone)
            if slot:
                self._schedule_move_check(sum(self._policy.pool.replica_counts))
                with suppress(StoreUnavailableError):  # The record expires anyway.
                    self.spare_queue.delete_record()
            return slot

    def follow_move(self, slot: Slot) -> bool:
        """Return whether the pool record has moved this worker from `slot`. It then restarts and calls `claim_slot`."""
        with self._use_policy():
            pool = self._read_pool_record()[0]
            is_dismissed = pool.moves.get(self._worker_id, ())[:2] == (slot.stage, NO_STAGE)
            if not (is_dismissed or self._take_assigned_slot(pool, slot.stage)):
                return False
            holder = _decode_holders(self._store.get_records([slot.key])).get(slot)
            if holder and holder.worker_id == self._worker_id:
                self._store.swap_record(slot.key, holder.revision, _RELEASED_SUFFIX)
            return True

    def announce_exit(self, *, is_released: bool) -> None:
        """Mark this worker's slot. Once it `is_released`, a spare takes it without waiting."""
        value = self._worker_id.encode() + (_RELEASED_SUFFIX if is_released else _LEAVING_SUFFIX)
        with self._lock:  # A cancelled claim may still be running in its thread.
            self.spare_queue.delete_record()
            while not all(
                self._store.swap_record(slot.key, holder.revision, value)
                for slot, holder in read_holders(self._store, self._prefix).items()
                if holder.worker_id == self._worker_id and not holder.is_released
            ):
                pass  # The worker and its supervisor both write it.

    @property
    def is_move_check_due(self) -> bool:
        return self._get_time() >= self._move_check_at

    def watch_job(self, slot: Slot) -> bool:
        """Watch the job, and return whether this worker has left `slot` for an unserved stage, like `follow_move`."""
        with self._use_policy():
            own_slots = self._list_own_slots(holders := read_holders(self._store, self._prefix))
            if own_slots == [slot]:  # Otherwise an earlier request has timed out after it took effect.
                self._observe_job(holders)
                if not ((target := self._policy.select_move(slot)) and self._take_slot(target, holders)):
                    self._move_check_count += 1
                    self._move_check_at = self._get_time() + self._plan.failure_timeout_seconds
                    counts = self._policy.count_present_holders()
                    is_decided = self._policy.has_seen_every_stage or counts[slot.stage] < 2
                    if self._move_check_count > 1 and is_decided and not self._balancer.is_deciding:
                        self._schedule_move_check(counts.total())
                    return False
            if slot in own_slots:  # Without this worker's id, so that it does not get the slot back.
                self._store.swap_record(slot.key, holders[slot].revision, _RELEASED_SUFFIX)
            return True

    def _find_slot(self, host: str) -> Slot | None:
        queue = self.spare_queue
        if queue.is_registered and ((slot := self._poll_queue(host)) or not queue.is_watcher):
            return slot
        for conflict_count in itertools.count():
            holders = read_holders(self._store, self._prefix)
            if not (slots := self._list_own_slots(holders)[:1]):
                is_queued = self._is_elastic and not queue.is_registered and self._is_job_running()
                if is_queued and ((slot := self._poll_queue(host)) or not queue.is_watcher):
                    return slot
                self._observe_job(holders)
                ranked_slots = self._policy.rank_slots(host)
                slots = [slot for rank, slot in ranked_slots if conflict_count > 1 or rank == ranked_slots[0][0]]
            elif self._is_elastic:  # Its size sets the period of the watches.
                self._policy.pool = self._read_pool_record()[0]
            if not slots:
                break
            # The choice widens after each conflict, since all of a job's workers may be starting at once.
            choice_count = self._plan.stage_count * 8 ** (conflict_count - 1) if conflict_count else 1
            if self._take_slot(slot := self._random.choice(slots[:choice_count]), holders):
                return slot
        return None

    def _is_job_running(self) -> bool:
        records = self._store.get_records([get_commit_record_key(0)]).values()
        commit_records = (msgspec.msgpack.decode(record.value, type=CommitRecord) for record in records)
        return any(record.step and not record.is_vacant for record in commit_records)

    def _poll_queue(self, host: str) -> Slot | None:
        if not (slot := self._take_assigned_slot(pool := self._read_pool_record()[0], None)):
            self.spare_queue.renew_record(self._get_time(), host)
        if slot or not self.spare_queue.is_watcher:
            self._reset_policy()
            self._policy.pool = pool
        return slot

    def _read_pool_record(self) -> tuple[PoolRecord, int]:
        records = self._store.get_records([POOL_KEY]) if self._plan.is_elastic else {}
        return decode_pool_record(self._plan, records), records[POOL_KEY].revision if records else 0

    def _take_assigned_slot(self, pool: PoolRecord, source_stage: int | None) -> Slot | None:
        if not (move := pool.moves.get(self._worker_id)) or move.source_stage != source_stage:
            return None
        slot = Slot(move.stage, move.slot)
        is_taken = self._store.swap_record(slot.key, move.revision, self._encode_claim())
        return slot if is_taken or self.is_holder(slot) else None  # An earlier request may have timed out.

    def _schedule_move_check(self, worker_count: int) -> None:
        """Each worker watches the job so rarely that about two start in a failure timeout, whatever the job's size."""
        self._reset_policy()
        if (self._is_elastic or len(self._stages) > 1) and self._plan.replica_count_max > 1:
            timeout_count = 1 + self._random.uniform(0, worker_count)
            self._move_check_at = self._get_time() + timeout_count * self._plan.failure_timeout_seconds

    def _reset_policy(self) -> None:
        self._policy, self._move_check_count = SlotPolicy(self._plan, self._stages), 0
        self._balancer = Balancer(self._plan, self._policy)

    @contextmanager
    def _use_policy(self) -> Iterator[None]:
        with self._lock:
            try:
                yield
            except StoreUnavailableError:  # An outage of the store does not count against the holders.
                self._reset_policy()
                raise

    def _list_own_slots(self, holders: Mapping[Slot, Holder]) -> list[Slot]:
        return [
            slot
            for slot, holder in sorted(holders.items())
            if holder.worker_id == self._worker_id and slot.number < self._plan.replica_count_max
        ]

    def _take_slot(self, slot: Slot, holders: Mapping[Slot, Holder]) -> bool:
        revision = holders[slot].revision if slot in holders else 0
        return self._store.swap_record(slot.key, revision, self._encode_claim()) is not None

    def _encode_claim(self) -> bytes:
        return self._worker_id.encode() + (_ZONE_SUFFIX + self._zone.encode() if self._zone else b"")

    def _observe_job(self, holders: Mapping[Slot, Holder]) -> None:
        policy, now, (pool, pool_revision) = self._policy, self._get_time(), self._read_pool_record()
        holders = {slot: holder for slot, holder in holders.items() if slot.number < self._plan.replica_count_max}
        records = {
            int(key.removeprefix(COMMIT_RECORD_PREFIX)): (msgspec.msgpack.decode(value, type=CommitRecord), revision)
            for key, (value, revision) in self._store.list_records(COMMIT_RECORD_PREFIX).items()
        }
        isolated_stages = self._find_isolated_stages({stage: record for stage, (record, _) in records.items()})
        policy.add_observation(now, holders, records, isolated_stages, pool)
        addresses: dict[int | Slot, str] = {
            stage: records[stage][0].leader.address for stage in policy.list_silent_stages()
        }
        slots = {WORKER_PREFIX + holders[slot].worker_id: slot for slot in policy.list_silent_holders()}
        for key, record in self._store.get_records(list(slots)).items():
            addresses[slots[key]] = msgspec.msgpack.decode(record.value, type=WorkerRecord).member.address
        for subject, reply in self._probe_processes(addresses).items():
            if reply == "busy" and isinstance(subject, Slot):
                policy.mark_present([subject])
            elif reply == "busy" and isinstance(subject, int):
                policy.mark_heard(subject)
        if self._is_elastic and any(record.step for record, _ in records.values()):
            spares = decode_spares(self._store.list_records(SPARE_PREFIX))
            commit_records = [records[stage][0] for stage in sorted(records)]
            if (proposal := self._balancer.propose_record(now, commit_records, spares, self._worker_id)) != pool:
                self._publish_pool_record(proposal, pool_revision)
            for worker_id, revision in itertools.islice(self._balancer.expired_spares.items(), _DELETED_SPARE_COUNT):
                self._store.delete_record(SPARE_PREFIX + worker_id, revision)

    def _publish_pool_record(self, pool: PoolRecord, revision: int) -> None:
        is_published = self._store.swap_record(POOL_KEY, revision, msgspec.msgpack.encode(pool))
        if is_published and pool.number != self._policy.pool.number:
            assigned_slots = {Slot(move.stage, move.slot) for move in pool.moves.values()}
            for slot, holder in self._policy.list_expired_holders():
                if slot not in assigned_slots:
                    self._store.swap_record(slot.key, holder.revision, holder.worker_id.encode() + _EXPIRED_SUFFIX)

    def _find_isolated_stages(self, records: Mapping[int, CommitRecord]) -> set[int]:
        """Return the stages whose sole replica cannot save and is unreachable, unlike another leader.

        A replica that holds the only copy is left out, since no other worker could continue.
        """
        previous_ids = self._commit_ids
        self._commit_ids = {stage: record.commit.id for stage, record in records.items() if record.commit}
        stalled_stages = {
            stage
            for stage, record in records.items()
            if record.commit
            and record.commit.id == previous_ids.get(stage)
            and record.commit.locations != (record.leader.worker_id,)
            and (record.pause_reason or record.copy_count == 1)
        }
        if self._plan.replica_count > 1 or not stalled_stages:  # Followers replace an isolated leader by election.
            return set()
        replies = self._probe_processes({stage: record.leader.address for stage, record in records.items()})
        return {stage for stage in stalled_stages if not replies[stage]} if any(replies.values()) else set()

    def _get_time(self) -> float:
        return time.monotonic()

    def _probe_processes(self, addresses: Mapping[T, str]) -> dict[T, str | None]:
        async def probe_all() -> list[str | None]:
            timeout_seconds = self._plan.failure_timeout_seconds
            return list(await asyncio.gather(*(probe_process(item, timeout_seconds) for item in addresses.values())))

        return dict(zip(addresses, asyncio.run(probe_all()), strict=True)) if addresses else {}


def _decode_holder(record: Record) -> Holder:
    worker_id, zone = record.value.partition(b" ")[0].decode(), record.value.partition(_ZONE_SUFFIX)[2].decode()
    is_released, is_expired = map(record.value.endswith, (_RELEASED_SUFFIX, _EXPIRED_SUFFIX))
    return Holder(worker_id, record.revision, is_released, zone, is_expired)


def _decode_holders(records: Mapping[str, Record]) -> dict[Slot, Holder]:
    return {Slot(*map(int, key.split("/")[1:])): _decode_holder(record) for key, record in records.items()}


def read_holders(store: Store, prefix: str = SLOT_PREFIX) -> dict[Slot, Holder]:
    return _decode_holders(store.list_records(prefix))


def is_worker_leaving(store: Store, worker_id: str) -> bool:
    return any(
        record.value == worker_id.encode() + _LEAVING_SUFFIX for record in store.list_records(SLOT_PREFIX).values()
    )


@contextmanager
def renew_slots(
    plan: Plan, slots: Sequence[tuple[SlotFinder, Slot]], timeout_seconds: float = math.inf
) -> Iterator[None]:
    """Keep `slots` from spares while their workers are starting, and so are in no commit record."""
    is_closed, deadline = threading.Event(), time.monotonic() + timeout_seconds

    def renew_periodically() -> None:
        while not is_closed.wait(RENEWAL_TIMEOUTS * plan.failure_timeout_seconds) and time.monotonic() < deadline:
            with suppress(KineticError):  # The caller's own next request reports it.
                for finder, slot in slots:
                    finder.renew_slot(slot)

    threading.Thread(target=renew_periodically, name="slot renewal", daemon=True).start()
    try:
        yield
    finally:
        is_closed.set()
