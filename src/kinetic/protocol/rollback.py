"""Detects and repairs a commit record that has gone back in time, as after the store is restored from a backup.

In a store that has lost nothing, a stage's commit id and term never fall.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from kinetic.protocol.records import CommitId, CommitRecord

NO_COMMIT_ID = CommitId(0, 0)


def get_position(commit_record: CommitRecord | None) -> tuple[CommitId, int]:
    """Return the commit id and the term, which order a stage's commit records."""
    if commit_record is None:
        return NO_COMMIT_ID, 0
    return commit_record.commit.id if commit_record.commit else NO_COMMIT_ID, commit_record.term


def create_restored_record(stored: CommitRecord | None, known: CommitRecord) -> CommitRecord:
    """Return `known` with a new term, which fences any leader that has continued from the older `stored`."""
    return replace(known, term=max(known.term, stored.term if stored else 0) + 1)


def find_acknowledged_id(file_ids: Iterable[CommitId]) -> CommitId:
    """Return the newest commit that the version files prove acknowledged: a leader makes one commit at a time."""
    return max((CommitId(term, number - 1) for term, number in file_ids if number > 1), default=NO_COMMIT_ID)
