"""Detects a rollback that keeps the store's process id, such as a virtual machine's snapshot with memory."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from kinetic.protocol.records import CommitId, CommitRecord


class StoreRollbackError(Exception):
    """The store lacks, or may lack, a write that it has acknowledged. The host starts a recovery."""


class SavedProgress(NamedTuple):
    """The highest values that a stage's commit record is known to have had in this epoch."""

    term: int = 0
    step: int = -1
    revision: int = 0

    def require_current_record(self, record: CommitRecord | None, revision: int) -> None:
        """`record` must come from a read that began after these values were known."""
        term, step = (record.term, record.commit.state.step if record.commit else -1) if record else (0, -1)
        if term < self.term or step < self.step or revision < self.revision:
            raise StoreRollbackError(f"it has {SavedProgress(term, step, revision)} after {self}")


class Witness:
    """A node's memory of its stage's `SavedProgress`. Its worker reports the step to the next recovery."""

    def __init__(self) -> None:
        self.progress = SavedProgress()

    def record_progress(self, term: int, step: int, revision: int) -> None:
        known = self.progress
        if term > known.term or step > known.step or revision > known.revision:
            self.progress = SavedProgress(max(term, known.term), max(step, known.step), max(revision, known.revision))


def has_listed_versions(
    worker_id: str, file_ids: Collection[tuple[int, CommitId]], records: Mapping[int, CommitRecord]
) -> bool:
    """Return whether a disk has each saved version whose commit lists it. `records` are those of all stages."""
    return all(
        (stage, record.commit.id) in file_ids
        for stage, record in records.items()
        if record.commit and worker_id in record.commit.locations
    )
