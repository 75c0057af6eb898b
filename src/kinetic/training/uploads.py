"""Copies a run's periodic and final checkpoints to object storage, with the links `latest` and `best`.

A periodic checkpoint's name there ends in its digest, so a monitor on a new machine overwrites none.
"""

import logging
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from upath import UPath

from kinetic.errors import ConfigError, DataError, FileAccessError, KineticError
from kinetic.job.record import Job
from kinetic.paths import convert_storage_errors, parse_location
from kinetic.storage.checkpoint_format import DATA_FILE_NAMES, MANIFEST_NAME, Checkpoint
from kinetic.storage.object_storage import delete_checkpoint, list_names, upload_files
from kinetic.training.retention import list_checkpoints
from kinetic.training.scores import BEST_NAME, FINAL_NAME

_RUN_ID_NAME, _LATEST_NAME = "run-id", "latest"
_POLL_SECONDS, _RETRY_SECONDS = 0.5, 10.0
_CHUNK_BYTES = 8 << 20

logger = logging.getLogger(__name__)


def open_upload_prefix(url: str | None, job: Job | None) -> UPath | None:
    """Refuse a prefix that holds anything but the uploads of the run of `job`."""
    if url is None:
        return None
    if isinstance(prefix := parse_location("upload_url", url), Path):
        raise ConfigError(f"upload_url is {url!r}; expected a URL such as s3://bucket/prefix")
    if names := list_names(prefix):
        with convert_storage_errors(f"read {prefix / _RUN_ID_NAME}"):
            if not job or _RUN_ID_NAME not in names or (prefix / _RUN_ID_NAME).read_text() != job.run_id:
                raise ConfigError(f"{prefix} is not empty, and was not written by this run; upload to another prefix")
    return prefix


@contextmanager
def upload_checkpoints(prefix: UPath | None, directory: Path, run_id: str, keep_count: int) -> Iterator[None]:
    """Upload the checkpoints of `directory` while the context is open, and the remaining ones when the job ends."""
    if prefix is None:
        yield
        return
    uploader, closed = _Uploader(prefix, directory, run_id, keep_count), threading.Event()

    def try_upload() -> bool:
        try:
            uploader.upload_changes()
        except KineticError as error:
            logger.warning("The upload to %s failed: %s", prefix, error)
            return False
        return True

    def repeat_uploads() -> None:
        while not closed.wait(_POLL_SECONDS if try_upload() else _RETRY_SECONDS):
            pass

    threading.Thread(target=repeat_uploads, daemon=True).start()
    try:
        yield
    except KineticError:  # A failed job's last healthy checkpoint is the one that the user needs.
        try_upload()
        raise
    finally:
        closed.set()
    try:
        uploader.upload_changes()
    except KineticError as error:
        raise FileAccessError(
            f"{error}. The checkpoints are in {directory}; repeat the command to upload them"
        ) from error


class _Uploader:
    def __init__(self, prefix: UPath, directory: Path, run_id: str, keep_count: int) -> None:
        self._prefix, self._directory, self._run_id, self._keep_count = prefix, directory, run_id, keep_count
        self._lock = threading.Lock()
        self._uploaded_names: dict[tuple[Path, int], str] = {}  # by the directory and its manifest's inode
        self._damaged_paths: set[Path] = set()
        self._texts: dict[str, str] = {}  # the small objects that have been written

    def upload_changes(self) -> None:
        """Upload the newest checkpoint first. Without a change, this makes no request."""
        with self._lock, convert_storage_errors(f"upload the checkpoints of {self._directory}"):
            self._write_text(_RUN_ID_NAME, self._run_id)
            final, best = self._directory / FINAL_NAME, self._directory / BEST_NAME
            paths = list_checkpoints(self._directory, self._run_id) + [final] * final.exists()
            has_latest = False
            for path in reversed(paths):
                if path not in self._damaged_paths and (name := self._upload_checkpoint(path)):
                    if not has_latest:
                        self._write_text(_LATEST_NAME, name)
                    if best.is_symlink() and best.readlink().name == path.name:
                        self._write_text(BEST_NAME, name)
                    has_latest = True
            # Only what retention has deleted is deleted here too. The newest stay even if the user clears the disk.
            for key, name in sorted(self._uploaded_names.items(), key=lambda item: item[1])[: -self._keep_count]:
                if name != FINAL_NAME and key[0] not in paths and name not in self._texts.values():
                    delete_checkpoint(self._prefix / name)
                    del self._uploaded_names[key]

    def _upload_checkpoint(self, path: Path) -> str | None:
        """Return its name in object storage, or None if it is damaged or retention has just deleted it."""
        try:
            key = path, (path / MANIFEST_NAME).stat().st_ino
            if key in self._uploaded_names:
                return self._uploaded_names[key]
            checkpoint = Checkpoint(path)
        except (FileNotFoundError, DataError) as error:
            if path.name == FINAL_NAME:
                raise
            if path.exists():
                logger.warning("A checkpoint is not uploaded: %s", error)
                self._damaged_paths.add(path)
            return None
        count = checkpoint.manifest.microbatch_count
        name = FINAL_NAME if path.name == FINAL_NAME else f"microbatch-{count:012d}-{checkpoint.digest[:8]}"
        target = self._prefix / name
        digest = Checkpoint(target, is_lazy=True).digest if MANIFEST_NAME in list_names(target) else None
        if digest != checkpoint.digest:
            if digest:  # the result of steps that a rollback has undone
                target.fs.copy(target.path, (self._prefix / f"superseded-{digest[:8]}").path, recursive=True)
            delete_checkpoint(target)
            names = [item for item in DATA_FILE_NAMES if item in checkpoint.manifest.files or (path / item).exists()]
            upload_files(target, ((item, _read_chunks(path / item)) for item in (*names, MANIFEST_NAME)))
        self._uploaded_names[key] = name
        return name

    def _write_text(self, name: str, text: str) -> None:
        if self._texts.get(name) != text:
            (self._prefix / name).write_text(text)
            self._texts[name] = text


def _read_chunks(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        yield from iter(partial(file.read, _CHUNK_BYTES), b"")
