"""Finds the saved versions that a recovery has missed, on a disk that reports only after it.

A recovery misses one only if its loss was accepted, or if several disks were rolled back. The roster records from
which commit each stage has continued, and later commits have terms of the new epoch. So any file between those two
ids is not part of the job's history.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

from kinetic.protocol.plan import Plan
from kinetic.protocol.records import NO_COMMIT_ID, CommitId, Restart, Roster
from kinetic.protocol.recovery.selection import Selection
from kinetic.protocol.version_format import find_acknowledged_id

RESTART_COUNT = 16  # of the newest restarts, and of earlier ones with an accepted loss, that the roster keeps


def list_restarts(plan: Plan, selection: Selection, epoch: int) -> tuple[Restart, ...]:
    """Return `Roster.restarts` for the recovery of `epoch`."""
    versions = map(selection.versions.get, range(plan.stage_count))
    restart = Restart(epoch, tuple(item.id if item else NO_COMMIT_ID for item in versions), bool(selection.risks))
    restarts = (*selection.roster.restarts, restart)
    accepted = [item for item in restarts[:-RESTART_COUNT] if item.has_accepted_loss]
    return (*accepted[-RESTART_COUNT:], *restarts[-RESTART_COUNT:])


def has_lost_admission(worker_id: str, own: Roster | None, stored: Roster) -> bool:
    """Return whether the disk with the roster `own` has joined in a history that the store was rolled back from."""
    return own is not None and own.id >= stored.id and worker_id in own.hosts.keys() - stored.hosts.keys()


def select_missed_files(
    roster: Roster, file_ids: Iterable[tuple[int, CommitId]], is_valid: Callable[[int, CommitId], bool]
) -> list[tuple[int, CommitId]]:
    """Return the stage and id of the files that a recovery has missed, and that may have been saved.

    Unless a loss was accepted, a file whose parent the recovery has selected was only in flight.
    """
    missed = defaultdict[tuple[int, Restart], list[CommitId]](list)
    for stage, file_id in file_ids:
        for restart in roster.restarts:
            if restart.commit_ids[stage] < file_id < CommitId(restart.epoch, 0) and is_valid(stage, file_id):
                missed[stage, restart].append(file_id)
                break
    return sorted(
        (stage, file_id)
        for (stage, restart), commit_ids in missed.items()
        if restart.has_accepted_loss or find_acknowledged_id(commit_ids) > restart.commit_ids[stage]
        for file_id in commit_ids
    )
