"""Detects and repairs a commit record that has gone back in time, as after the store is restored from a backup.

In a store that has lost nothing, a stage's commit id and term never fall.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from kinetic.errors import KineticError
from kinetic.protocol.records import CommitId, CommitRecord

NO_COMMIT_ID = CommitId(0, 0)
ROLLBACK_REASON = "the store is older than the disks"  # part of a disk's refusal of an old commit
ROLLBACK_TIMEOUTS = 10  # the wait, in failure timeouts, for the previous leader to repair a restored store


class RestoreId(NamedTuple):
    restored_term: int
    commit_id: CommitId


def get_position(commit_record: CommitRecord | None) -> tuple[CommitId, int]:
    """Return the commit id and the term, which order a stage's commit records."""
    if commit_record is None:
        return NO_COMMIT_ID, 0
    return commit_record.commit.id if commit_record.commit else NO_COMMIT_ID, commit_record.term


def create_restored_record(
    stored: CommitRecord | None, known: CommitRecord, *, is_commit_unconfirmed: bool = False
) -> CommitRecord:
    """Return `known` with a new term, which fences any leader that has continued from the older `stored`."""
    term = max(known.term, stored.term if stored else 0)
    return replace(known, term=term + 1, restored_term=term, is_commit_unconfirmed=is_commit_unconfirmed)


def get_restore_id(commit_record: CommitRecord | None) -> RestoreId | None:
    """Return None unless a worker wrote `commit_record` back to a restored store, and no leader has claimed it."""
    if not commit_record or not 0 < commit_record.restored_term == commit_record.term - 1:
        return None
    return RestoreId(commit_record.restored_term, get_position(commit_record)[0])


def find_acknowledged_id(file_ids: Iterable[CommitId]) -> CommitId:
    """Return the newest commit that the version files prove acknowledged: a leader makes one commit at a time."""
    return max((CommitId(term, number - 1) for term, number in file_ids if number > 1), default=NO_COMMIT_ID)


def create_rollback_error(stored_step: int) -> KineticError:
    """`stored_step` is -1 if the store names no commit."""
    return KineticError(
        f"{ROLLBACK_REASON}: it names {f'saved step {stored_step}' if stored_step >= 0 else 'no saved step'}, but a "
        "later commit was acknowledged. No version file was changed. Resume with the data directory of this stage's "
        "last leader or with the newest store, or start a new run from a checkpoint."
    )
