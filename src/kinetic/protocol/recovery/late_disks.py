"""Finds the saved versions that a recovery has missed, on a disk that reports only after it.

A recovery misses one only if its loss was accepted, or if several disks were rolled back. The roster records from
which commit each stage has continued, and later commits have terms of the new epoch. So any file between those two
ids is not part of the job's history.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec.structs import replace

from kinetic.protocol.lineage import is_outranked
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import NO_COMMIT_ID, CommitId, CommitRecord, Restart, Roster
from kinetic.protocol.recovery.selection import Selection
from kinetic.protocol.recovery.state import DiskReport
from kinetic.protocol.version_format import find_acknowledged_id

RESTART_COUNT = 16  # of the newest restarts, and of earlier ones with an accepted loss, that the roster keeps


def list_restarts(plan: Plan, selection: Selection, epoch: int) -> tuple[Restart, ...]:
    """Return `Roster.restarts` for the recovery of `epoch`."""
    versions = map(selection.versions.get, range(plan.stage_count))
    restart = Restart(epoch, tuple(item.id if item else NO_COMMIT_ID for item in versions), bool(selection.risks))
    restarts = (*selection.roster.restarts, restart)
    accepted = [item for item in restarts[:-RESTART_COUNT] if item.has_accepted_loss]
    return (*accepted[-RESTART_COUNT:], *restarts[-RESTART_COUNT:])


def exclude_outranked_branches(reports: Sequence[DiskReport], stored: Mapping[int, CommitRecord]) -> list[DiskReport]:
    """Leave out the files that would win by their ids, although the job has left their branch; see `is_outranked`.

    The store names the job's branch, unless it lacks a recovery.
    """
    epoch, reports = max((report.roster.epoch for report in reports if report.roster), default=0), list(reports)
    for stage, record in stored.items():
        if record.commit and record.epoch >= epoch:
            remaining = [_exclude_stage(report, stage, record) for report in reports]
            files = (file for report in remaining for file in report.versions if file.stage == stage)
            reports = remaining if any(file.id >= record.commit_id for file in files) else reports
    return reports


def _exclude_stage(report: DiskReport, stage: int, record: CommitRecord) -> DiskReport:
    file = next((file for file in report.versions if file.stage == stage), None)
    if not (file and file.id >= record.commit_id and is_outranked(file.id, file.state, record)):
        return report
    return replace(
        report,
        file_ids=[key for key in report.file_ids if key[0] != stage],
        versions=[item for item in report.versions if item.stage != stage],
        pins=tuple(item for item in report.pins if item.stage != stage),
        logged_ids={key: commit_id for key, commit_id in report.logged_ids.items() if key != stage},
    )


def has_missed_restart(own: Roster | None, stored: Roster | None) -> bool:
    """Return whether the disk with the roster `own` knows neither the store's last recovery nor a later one."""
    if not (stored and stored.restarts):
        return False
    return not own or (own.epoch <= stored.epoch and stored.restarts[-1] not in own.restarts)


def has_conflicting_restart(own: Roster | None, stored: Roster | None) -> bool:
    """Return whether the disk with the roster `own` has taken part in another recovery with the store's epoch."""
    return bool(own and stored and own.epoch == stored.epoch and has_missed_restart(own, stored))


def has_lost_admission(worker_id: str, own: Roster | None, stored: Roster) -> bool:
    """Return whether the disk with the roster `own` has joined in a history that the store was rolled back from."""
    return own is not None and own.id >= stored.id and worker_id in own.hosts.keys() - stored.hosts.keys()


def select_missed_files(
    roster: Roster,
    file_ids: Iterable[tuple[int, CommitId]],
    is_valid: Callable[[int, CommitId], bool],
    get_acknowledged_id: Callable[[int], CommitId],
) -> list[tuple[int, CommitId]]:
    """Return the stage and id of the files that a recovery has missed, and that may have been saved.

    Unless a loss was accepted, a file whose parent the recovery has selected was only in flight, or else its
    disk has learned of its acknowledgement.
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
        if restart.has_accepted_loss
        or find_acknowledged_id(commit_ids, get_acknowledged_id(stage)) > restart.commit_ids[stage]
        for file_id in commit_ids
    )
