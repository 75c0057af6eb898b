"""Compares a worker's disk with the store, since either may have been restored from a backup."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from kinetic.errors import KineticError, StoreUnavailableError
from kinetic.job.fenced_store import FencedStore
from kinetic.protocol.lineage import BRANCH_COUNT, LOGGED_BRANCH_COUNT, BranchLog, extend_branch_log, get_commit_lineage
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import BRANCH_LOG_PREFIX, NO_COMMIT_ID, CommitRecord, Roster, get_commit_record_key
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


def read_records_for_disk(disk: Disk, store: FencedStore, stages: list[int]) -> dict[int, CommitRecord]:
    """Return the commit records of `stages`, after giving `disk` the branch logs that a comparison with them needs."""
    records = read_commit_records(store, stages)
    for stage in records.keys() & disk.get_newest_ids().keys():
        if _has_unlogged_branches(disk, stage, get_commit_lineage(records[stage].commit).branches):
            records[stage] = _update_branch_log(disk, store, stage)
    return records


def _has_unlogged_branches(disk: Disk, stage: int, branches: BranchLog) -> bool:
    """A log starts while a version still names all branches, and each process compares it with the store's once."""
    return len(branches) >= BRANCH_COUNT // 2 and branches[-1] != disk.shared_branches.get(stage)


def _update_branch_log(disk: Disk, store: FencedStore, stage: int) -> CommitRecord:
    """Give `disk` and `store` the longer of their logs, up to the commit record that is returned."""
    key, revision, stored_log = _read_branch_log(store, stage)
    record = read_commit_records(store, [stage])[stage]  # It is read second, so it is at least as new as that log.
    lineage = get_commit_lineage(record.commit)
    log = max((extend_branch_log(item, lineage) for item in (stored_log, disk.get_branch_log(stage))), key=len)
    disk.state_file.record_branch_log(stage, log)
    with suppress(StoreUnavailableError):  # The next check repeats it.
        if log == stored_log or store.swap_record(key, revision, msgspec.msgpack.encode(log)):
            disk.shared_branches[stage] = log[-1]
    return record


def _read_branch_log(store: FencedStore, stage: int) -> tuple[str, int, BranchLog]:
    """Return its key, its revision and the log."""
    key = f"{BRANCH_LOG_PREFIX}{stage:04d}"
    value, revision = store.get_records([key]).get(key, (msgspec.msgpack.encode(()), 0))
    return key, revision, msgspec.msgpack.decode(value, type=BranchLog)


def restore_branch_logs(disk: Disk, store: FencedStore) -> None:
    """Append the later branches of `disk` to the logs of `store`, which may have been emptied or restored.

    Call it before `disk` takes part in a recovery, since the other disks compare their files as soon as that ends.
    """
    for stage in disk.get_newest_ids():
        while log := disk.get_branch_log(stage):
            key, revision, stored_log = _read_branch_log(store, stage)
            if stored_log and stored_log[-1] not in log[:-1]:
                break
            later_branches = log[log.index(stored_log[-1]) + 1 :] if stored_log else log
            value = msgspec.msgpack.encode((*stored_log, *later_branches)[-LOGGED_BRANCH_COUNT:])
            if store.swap_record(key, revision, value):
                break


def read_roster(store: Store) -> Roster | None:
    """Return the pending roster, or else the active one."""
    if not (stored := store.get_records([ROSTER_KEY]).get(ROSTER_KEY)):
        return None
    record = msgspec.json.decode(stored.value, type=RosterRecord)
    return record.pending or record.active


def check_late_disk(disk: Disk, store: FencedStore, epoch: int, directory: Path) -> str | None:
    """Keep the versions that the job has continued without, and return a warning while `directory` has any."""
    if ((stages := list(disk.get_newest_ids())) or disk.list_segments()) and disk.epoch <= epoch:
        disk.keep_missed_versions(read_roster(store), read_records_for_disk(disk, store, stages))
    return describe_missed_versions(disk, directory)


def has_unsuperseded_versions(disk: Disk, store: FencedStore) -> bool:
    """Return whether `disk` may have saved steps that no version in the store's commit records contains."""
    newest_ids = disk.get_newest_ids()
    records = read_records_for_disk(disk, store, list(newest_ids))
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
        f"saved steps of stage {', '.join(map(str, stages))} may be lost: the job's known history lacks the "
        f"versions in {directory / MISSED_NAME} on {disk.host}, whose disk was absent for some time. Delete that "
        "directory and restart its worker to end this warning"
    )


def check_disk(disk: Disk, store: FencedStore, plan: Plan) -> None:
    """Require the commits that `disk` proves acknowledged, prune its idle stages, and mark it as caught up.

    A stage that has written within a failure timeout is skipped, since its commits check and delete its files.
    """
    expected = {stage: disk.get_acknowledged_id(stage) for stage in disk.list_idle_stages(plan.failure_timeout_seconds)}
    is_behind = disk.state_file.is_restored or not disk.state_file.is_current
    is_behind |= not disk.state_file.state.roster and bool(disk.get_newest_ids())  # for `has_lost_admission`
    stages = [
        stage
        for stage in disk.get_newest_ids()
        if stage in expected or _has_unlogged_branches(disk, stage, disk.get_newest_branches(stage))
    ]
    records = read_records_for_disk(disk, store, list(range(plan.stage_count)) if is_behind else stages)
    disk.keep_missed_versions(None, records)
    for stage, commit_id in expected.items():
        stored_id = records[stage].commit_id if stage in records else NO_COMMIT_ID
        if min(commit_id, disk.get_acknowledged_id(stage)) > stored_id:  # The proof may just have moved to `missed/`.
            raise StoreRollbackError(f"the store lacks commit {commit_id.term}-{commit_id.number} of stage {stage}")
    for stage in expected.keys() & records.keys():
        disk.delete_unlisted_files(stage, records[stage])
        commit_id, holders = records[stage].commit_id, records[stage].holders
        is_listed = holders is not None and holders.commit_ids.get(disk.worker_id) == commit_id
        with suppress(OSError):  # The next write reports it.
            disk.record_acknowledgement(stage, commit_id, is_listed=is_listed)  # Its leader may have failed first.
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
