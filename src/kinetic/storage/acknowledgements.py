"""Records in a data directory which of a stage's version files is the newest that the store has acknowledged.

Without that record, the file of a commit that a rollback of the store has lost would look like one that was in flight.
The record is the name of an empty file, so an update is one atomic rename.
"""

import re
import threading
from pathlib import Path

from kinetic.protocol.records import NO_COMMIT_ID, CommitId
from kinetic.storage.files import create_directory, sync_directory

_NAME_PATTERN = re.compile(r"([0-9]{4,})-([0-9]+)-([0-9]+)")


class AcknowledgementDirectory:
    """Blocking and thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._lock = directory, threading.Lock()
        matches = filter(None, (_NAME_PATTERN.fullmatch(path.name) for path in directory.glob("*")))
        self._ids = dict(sorted((int(match[1]), CommitId(int(match[2]), int(match[3]))) for match in matches))

    def get_commit_id(self, stage: int) -> CommitId:
        return self._ids.get(stage, NO_COMMIT_ID)

    def write_commit_id(self, stage: int, commit_id: CommitId) -> None:
        """Do nothing if `stage` has the same or a later one."""
        with self._lock:
            if commit_id <= (previous_id := self.get_commit_id(stage)):
                return
            try:
                self._get_path(stage, previous_id).rename(self._get_path(stage, commit_id))
            except FileNotFoundError:
                create_directory(self._directory)
                self._get_path(stage, commit_id).touch()
            self._ids[stage] = commit_id
        sync_directory(self._directory)

    def delete_commit_id(self, stage: int) -> None:
        with self._lock:
            self._get_path(stage, self._ids.pop(stage, NO_COMMIT_ID)).unlink(missing_ok=True)

    def _get_path(self, stage: int, commit_id: CommitId) -> Path:
        return self._directory / f"{stage:04d}-{commit_id.term}-{commit_id.number}"
