"""Detects a rollback that keeps the store's process id, such as a virtual machine's snapshot with memory."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from kinetic.protocol.records import CommitId, CommitRecord


class StoreRollbackError(Exception):
    """The store lacks a write that it has acknowledged. The host starts a recovery."""


class SavedProgress(NamedTuple):
    """The highest values that a stage's commit record is known to have had in this epoch."""

    term: int = 0
    step: int = -1

    def require_current_record(self, record: CommitRecord | None) -> None:
        """`record` must come from a read that began after these values were known."""
        term, step = (record.term, record.commit.state.step if record.commit else -1) if record else SavedProgress()
        if term < self.term or step < self.step:
            raise StoreRollbackError(f"the store has term {term} and saved step {step} after {self.term}, {self.step}")


class Witness:
    """A node's memory of its stage's `SavedProgress`. Its worker reports the step to the next recovery."""

    def __init__(self) -> None:
        self.progress = SavedProgress()

    def record_progress(self, term: int, step: int) -> None:
        if term > self.progress.term or step > self.progress.step:
            self.progress = SavedProgress(max(term, self.progress.term), max(step, self.progress.step))


def has_listed_versions(
    worker_id: str, file_ids: Collection[tuple[int, CommitId]], records: Mapping[int, CommitRecord]
) -> bool:
    """Return whether a disk has each saved version whose commit lists it. `records` are those of all stages."""
    return all(
        (stage, record.commit.id) in file_ids
        for stage, record in records.items()
        if record.commit and worker_id in record.commit.locations
    )
