"""Compares a worker's disk with the store, since either may have been restored from a backup."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from kinetic.errors import KineticError
from kinetic.job.fenced_store import FencedStore
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import NO_COMMIT_ID, CommitRecord, Roster, get_commit_record_key
from kinetic.protocol.recovery.state import STATE_KEY, RecoveryState, decode_state
from kinetic.protocol.recovery.witness import StoreRollbackError, has_listed_versions
from kinetic.protocol.roster import ROSTER_KEY, RosterRecord
from kinetic.storage.disk import MISSED_NAME, Disk
from kinetic.storage.store import Store


def force_recovery(store: FencedStore, requester: str) -> None:
    """Mark the store as recovering. `requester` does not coordinate, so a worker takes over."""
    while True:
        state, revision = decode_state(store.get_records([STATE_KEY]))
        if store.swap_record(STATE_KEY, revision, msgspec.json.encode(RecoveryState(state.epoch, requester))):
            return


def read_commit_records(store: FencedStore, stages: list[int]) -> dict[int, CommitRecord]:
    keys = {get_commit_record_key(stage): stage for stage in stages}
    records = store.get_records(list(keys)) if keys else {}
    return {keys[key]: msgspec.msgpack.decode(record.value, type=CommitRecord) for key, record in records.items()}


def read_roster(store: Store) -> Roster | None:
    """Return the pending roster, or else the active one."""
    if not (stored := store.get_records([ROSTER_KEY]).get(ROSTER_KEY)):
        return None
    record = msgspec.json.decode(stored.value, type=RosterRecord)
    return record.pending or record.active


def check_late_disk(disk: Disk, store: FencedStore, epoch: int, directory: Path) -> str | None:
    """Keep the versions that the job has continued without, and return a warning while `directory` has any."""
    if ((stages := list(disk.get_newest_ids())) or disk.list_segments()) and disk.epoch <= epoch:
        disk.keep_missed_versions(read_roster(store), read_commit_records(store, stages))
    return describe_missed_versions(disk, directory)


def has_unsuperseded_versions(disk: Disk, store: FencedStore) -> bool:
    """Return whether `disk` may have saved steps that no version in the store's commit records contains."""
    newest_ids = disk.get_newest_ids()
    records = read_commit_records(store, list(newest_ids))
    if any(stage not in records or commit_id > records[stage].commit_id for stage, commit_id in newest_ids.items()):
        return True
    is_recovering = decode_state(store.get_records([STATE_KEY]))[0].coordinator or not store.check_trust()
    if is_recovering and any(commit_id < records[stage].commit_id for stage, commit_id in newest_ids.items()):
        return True  # The recovery may find no copy of that later version.
    return bool(disk.list_missed_stages() or disk.list_missed_files(read_roster(store), records))


def describe_missed_versions(disk: Disk, directory: Path) -> str | None:
    if not (stages := disk.list_missed_stages()):
        return None
    return (
        f"saved steps of stage {', '.join(map(str, stages))} may be lost: the job has continued without the later "
        f"versions in {directory / MISSED_NAME} on {disk.host}, whose disk was absent at the time. Delete that "
        "directory and restart its worker to end this warning"
    )


def check_disk(disk: Disk, store: FencedStore, plan: Plan) -> None:
    """Require the commits that `disk` proves acknowledged, prune its idle stages, and mark it as caught up.

    A stage that has written within a failure timeout is skipped, since its commits check and delete its files.
    """
    expected = {stage: disk.get_acknowledged_id(stage) for stage in disk.list_idle_stages(plan.failure_timeout_seconds)}
    is_behind = disk.state_file.is_restored or not disk.state_file.is_current
    is_behind |= not disk.state_file.state.roster and bool(disk.get_newest_ids())  # for `has_lost_admission`
    records = read_commit_records(store, list(range(plan.stage_count) if is_behind else expected))
    disk.keep_missed_versions(None, records)
    for stage, commit_id in expected.items():
        stored_id = records[stage].commit_id if stage in records else NO_COMMIT_ID
        if min(commit_id, disk.get_acknowledged_id(stage)) > stored_id:  # The proof may just have moved to `missed/`.
            raise StoreRollbackError(f"the store lacks commit {commit_id.term}-{commit_id.number} of stage {stage}")
    for stage in expected.keys() & records.keys():
        disk.delete_unlisted_files(stage, records[stage])
    is_due = is_behind and has_listed_versions(disk.worker_id, disk.list_version_ids(), records)
    if is_due and (roster := read_roster(store)):
        disk.state_file.write_roster(roster, is_caught_up=True)


async def check_disk_periodically(
    disk: Disk, store: FencedStore, plan: Plan, on_rollback: Callable[[StoreRollbackError], None]
) -> None:
    while True:
        while not store.has_epoch:  # A recovery may need the files that an untrusted record calls obsolete.
            await asyncio.sleep(plan.tick_seconds)
        try:
            with suppress(KineticError, OSError):  # The worker's other requests to the store and the disk report these.
                await asyncio.to_thread(check_disk, disk, store, plan)
        except StoreRollbackError as error:
            on_rollback(error)
        await asyncio.sleep(2 * plan.failure_timeout_seconds)
