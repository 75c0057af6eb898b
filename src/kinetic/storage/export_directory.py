"""Writes a checkpoint to a URL, or to a new or empty directory, from which it first removes a killed export."""

import fcntl
import os
import shutil
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from kinetic.errors import ConfigError
from kinetic.interfaces import Tensors
from kinetic.job.record import Job
from kinetic.paths import Location
from kinetic.protocol.records import Commit
from kinetic.storage.checkpoint_format import (
    DATA_FILE_NAMES,
    MANIFEST_NAME,
    encode_checkpoint,
    require_unused,
    write_checkpoint,
)
from kinetic.storage.files import sync_directory
from kinetic.storage.object_storage import abort_multipart_uploads, require_unused_prefix, upload_files

_PARTIAL_NAME = ".partial"


def prepare_output(directory: Location) -> None:
    """Raise `ConfigError` unless `write_output` may use `directory`."""
    if not isinstance(directory, Path):
        require_unused_prefix(directory)
        return
    if directory.is_dir():
        with _lock_output(directory):
            _remove_killed_export(directory)
    require_unused(directory)


def write_output(directory: Location, job: Job, commits: Mapping[int, Commit], versions: Mapping[int, Tensors]) -> None:
    """An existing directory is filled and not replaced: it may be a working directory or a mount point."""
    if not isinstance(directory, Path):
        upload_files(directory, encode_checkpoint(job, commits, versions))
        abort_multipart_uploads(directory, lambda subdirectory: not subdirectory)
        return
    if not directory.is_dir():
        write_checkpoint(directory, job, commits, versions)
        return
    with _lock_output(directory):
        require_unused(directory)
        partial_directory = directory / _PARTIAL_NAME
        write_checkpoint(partial_directory, job, commits, versions)
        # The manifest comes last, since a directory without one is not a checkpoint.
        for path in sorted(partial_directory.iterdir(), key=lambda path: path.name == MANIFEST_NAME):
            path.rename(directory / path.name)
            sync_directory(directory)
        partial_directory.rmdir()


def _remove_killed_export(directory: Path) -> None:
    """Remove nothing if the directory has any other entry."""
    entries, partial_directory = set(directory.iterdir()), directory / _PARTIAL_NAME
    directories, files = set(directory.glob(f".{_PARTIAL_NAME}.partial-*")), set()
    if (partial_directory / MANIFEST_NAME).is_file():
        directories.add(partial_directory)
        files = entries & {directory / name for name in DATA_FILE_NAMES if not (partial_directory / name).exists()}
    if entries == directories | files:
        for path in files:
            path.unlink()
        for path in directories:
            shutil.rmtree(path)


@contextmanager
def _lock_output(directory: Path) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigError(f"another export is writing to {directory}") from None
        except OSError:  # Some network file systems cannot lock a directory.
            pass
        yield
    finally:
        os.close(descriptor)
