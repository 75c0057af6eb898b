"""Keeps a worker from leading until the disks confirm its stage's commit record.

A restored store names an old commit, or that of any former leader. Later ones may be on machines that start late.
"""

import asyncio
import logging
import time
from contextlib import suppress

import msgspec

from kinetic.errors import StoreUnavailableError
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import WORKER_PREFIX, CommitId, CommitRecord, Member, WorkerRecord, get_commit_record_key
from kinetic.protocol.rollback import (
    ROLLBACK_REASON,
    ROLLBACK_TIMEOUTS,
    RestoreId,
    create_rollback_error,
    get_position,
    get_restore_id,
)
from kinetic.runtime.access import read_control
from kinetic.runtime.network.network import Network
from kinetic.runtime.process.slots import read_holder_ids
from kinetic.runtime.process.stage_builder import JobEndedError
from kinetic.runtime.storage.store import Store
from kinetic.runtime.storage.transfer import TransferError, fetch_identity, open_channel

ABSENCE_TIMEOUTS = 8  # after this many failure timeouts without a leader, a running worker may have missed a restore
_REPLY_TIMEOUTS = 2  # a worker whose pass holds the interpreter lock keeps its links open
_NEIGHBOR_COUNT = 8  # of workers in earlier stages, and in later ones, whose disks a leader may have borrowed

logger = logging.getLogger(__name__)


async def wait_for_disk_quorum(
    plan: Plan,
    stage: int,
    store: Store,
    network: Network,
    started_at: float,
    *,
    is_new_disk: bool,
    running_term: int = 0,
) -> RestoreId | None:
    """Wait until no disk knows a later commit than the store, and return the restore that this confirms, if any.

    A machine that was `started_at` recently waits for every silent disk, unless the stage has a leader. A
    record that is known to be restored also needs fewer than `durable_copies` silent failure domains, at any time.
    Only slot holders count if this worker has led `running_term`, without a pause, until it restored the record.
    """
    timeout_seconds = ROLLBACK_TIMEOUTS * plan.failure_timeout_seconds
    refused_at: dict[CommitId, float] = {}
    refusals: dict[CommitId, dict[str, bool]] = {}  # each disk's newest reply, since it may archive a forked branch
    locations: dict[int, object] = {}  # by revision
    previous_names = ""
    while True:
        try:
            record, revision = await asyncio.to_thread(_read_commit_record, store, stage)
            control, _ = await asyncio.to_thread(read_control, store)
            is_restored = _is_restored(record, control.resumed_terms.get(stage, 0))
            disks, free_slot_count = await asyncio.to_thread(_list_candidate_disks, plan, stage, store, record)
            spares = await asyncio.to_thread(_list_spares, store) if is_restored else []
            holders, disks = set(disks), disks + spares
            commit, commit_id = record.commit if record else None, get_position(record)[0]
            replies = await asyncio.gather(*(_has_later_commit(network, disk, stage, commit_id) for disk in disks))
            silent_disks = [disk for disk, reply in zip(disks, replies, strict=True) if reply is None]
            newest_replies = refusals.setdefault(commit_id, {})
            newest_replies |= {
                disk.worker_id: reply for disk, reply in zip(disks, replies, strict=True) if reply is not None
            }
            # Spares may have left and slots stayed free long ago, so each counts only beside a silent slot holder.
            holder_count = len({disk.host for disk in silent_disks if disk in holders})
            silent_count = min(len({disk.host for disk in silent_disks}) + free_slot_count, 2 * holder_count)
            if record and 0 < record.restored_term == running_term and record.leader.address == network.address:
                silent_count = holder_count
            newest_record, newest_revision = await asyncio.to_thread(_read_commit_record, store, stage)
            is_rolled_back = max([revision, *locations]) > min(revision, newest_revision)
            locations |= {revision: _list_locations(record), newest_revision: _list_locations(newest_record)}
            # Another stage's repair also rewrites the record, but it changes the locations and adds no commit.
            has_heartbeat, now = len(locations) > len(set(locations.values())), time.monotonic()
            has_leader = (has_heartbeat or get_position(newest_record)[0] != commit_id) and not _is_restored(
                newest_record, control.resumed_terms.get(stage, 0)
            )
            has_silent_disk = silent_disks or (free_slot_count and (commit or not is_new_disk))
            if is_rolled_back:
                started_at, locations = now, {}
            elif get_position(newest_record)[0] != commit_id:
                if has_leader:
                    return None
            elif any(newest_replies.values()):
                if now - refused_at.setdefault(commit_id, now) > timeout_seconds:
                    raise create_rollback_error(commit.state.step if commit else -1)
            elif not is_restored or silent_count < plan.durable_copies:
                if has_leader or not has_silent_disk or now - started_at > timeout_seconds:
                    return get_restore_id(record)
            elif (names := ", ".join(disk.address for disk in silent_disks) or "the free slots") != previous_names:
                previous_names = names
                logger.warning(
                    "The store was restored, and stage %d waits for workers that may hold later commits: %s. If they "
                    "are lost, run `kinetic stop` and `kinetic resume` to continue without them.",
                    *(stage, names),
                )
            if control.is_stopped or control.failure:
                raise JobEndedError(control)
        except StoreUnavailableError:
            started_at, locations = time.monotonic(), {}
        await asyncio.sleep(plan.failure_timeout_seconds / 2)


def _read_commit_record(store: Store, stage: int) -> tuple[CommitRecord | None, int]:
    key = get_commit_record_key(stage)
    value, revision = store.get_records([key]).get(key, (None, 0))
    return msgspec.msgpack.decode(value, type=CommitRecord) if value else None, revision


def _list_locations(record: CommitRecord | None) -> tuple[tuple[str, ...], ...]:
    return tuple(version.locations for version in record.list_versions()) if record else ()


def _is_restored(record: CommitRecord | None, resumed_term: int) -> bool:
    """Return whether a worker wrote `record` back to a restored store, and neither a leader nor a resume followed."""
    return (restore_id := get_restore_id(record)) is not None and restore_id.restored_term >= resumed_term


def _list_spares(store: Store) -> list[Member]:
    """A spare may have taken a slot after the snapshot."""
    records = store.list_records(WORKER_PREFIX).values()
    workers = [msgspec.msgpack.decode(value, type=WorkerRecord) for value, _ in records]
    return [worker.member for worker in workers if worker.stage is None]


def _list_candidate_disks(
    plan: Plan, stage: int, store: Store, record: CommitRecord | None
) -> tuple[list[Member], int]:
    """Also return the number of free slots, which unknown workers may have held after the snapshot."""
    distance = _NEIGHBOR_COUNT // plan.replica_count
    stages = range(plan.stage_count)[max(0, stage - distance) : stage + distance + 1]
    worker_ids = set(holder_ids := read_holder_ids(store, plan, stages))
    if record:
        worker_ids |= {member.worker_id for member in record.get_members()}
        worker_ids |= set(record.commit.locations if record.commit else ())
    workers = store.get_records([WORKER_PREFIX + worker_id for worker_id in sorted(worker_ids)])
    disks = [msgspec.msgpack.decode(value, type=WorkerRecord).member for value, _ in workers.values()]
    return disks, len(stages) * plan.replica_count - len(holder_ids)


async def _has_later_commit(network: Network, disk: Member, stage: int, commit_id: CommitId) -> bool | None:
    """Return None if `disk` does not answer."""
    with suppress(TimeoutError):
        async with asyncio.timeout(_REPLY_TIMEOUTS * network.failure_timeout_seconds):
            reply = await fetch_identity(network, disk.address)
            if not reply or reply.worker_id != disk.worker_id:
                return None
            try:
                with open_channel(network, disk.address) as channel:
                    await channel.open_version(stage, commit_id, is_newest=True)
            except TransferError as error:
                return ROLLBACK_REASON in str(error)
            return False
    return None
