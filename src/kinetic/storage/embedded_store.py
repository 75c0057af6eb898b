"""The store of a single-machine run: immutable revision files, published with link(2).

No operation holds a lock between system calls, so a process that is stopped or killed at any instruction blocks
nobody, not even a writer of the same key. SQLite cannot provide that (journal/store.md).

Layout: `v1/key-<quoted key>/<revision>` holds a value, and `<revision>.<random>` beside it is a pending write.

1. A key's directory is renamed into position with revision 1 inside and is never empty again, so one creator wins.
2. A swap from revision r writes a pending file, verifies that r is current, and links the file as r + 1. link(2)
   fails if that name exists, so one writer wins.
3. The winner deletes obsolete pending files first, and then old revisions in ascending order. A writer that is
   stopped between verification and link therefore finds either the target present or its source deleted, and cannot
   recreate a deleted revision (the ABA problem).
4. A published file keeps its pending name until its directory is synced. A reader that sees two links syncs the
   directory itself, so it never returns a revision that a power loss could undo.
"""

import copy
import os
import secrets
import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from errno import EEXIST, ENOTEMPTY
from pathlib import Path
from urllib.parse import quote, unquote

from kinetic.errors import StoreUnavailableError
from kinetic.protocol.host import Guard
from kinetic.storage.files import create_directory, open_directory, sync_directory
from kinetic.storage.store import GuardedStore, GuardError, Record

_FORMAT_DIRECTORY = "v1"
_KEY_PREFIX = "key-"
_READ_ATTEMPTS_MAX = 1000


def open_embedded_store(path: Path) -> GuardedStore:
    """Open the store in the directory `path`, creating it if necessary. The file system must support hard links."""
    return RevisionFileStore(path)


def get_key_directory(store_path: Path, key: str) -> Path:
    return store_path / _FORMAT_DIRECTORY / _encode_key(key)


def delete_empty_keys(path: Path) -> None:
    """Delete the keys without a revision, which a copy of a store that is in use has if a swap overtook the copying.

    It is safe beside writers: the swap of a deleted pending file fails, and rmdir(2) refuses a key with a revision.
    """
    for directory in (path / _FORMAT_DIRECTORY).glob(f"{_KEY_PREFIX}*"):
        with suppress(OSError):  # A read of the key reports it.
            if not any(name.isdecimal() for name in _list_names(directory)):
                for pending_path in directory.glob("*.*"):
                    pending_path.unlink()
                directory.rmdir()


class RevisionFileStore:
    def __init__(self, path: Path) -> None:
        self._path = path.absolute()
        self._root = self._path / _FORMAT_DIRECTORY
        with self._translate_errors():
            create_directory(self._root)

    def get_records(self, keys: Sequence[str], *guards: Guard) -> dict[str, Record]:
        with self._check_guards(guards) as store:
            return {key: record for key in keys if (record := store._read_record(key)) is not None}

    def list_records(self, prefix: str, *guards: Guard) -> dict[str, Record]:
        name_prefix = _encode_key(prefix)
        with self._check_guards(guards) as store:
            names = sorted(name for name in _list_names(store._root) if name.startswith(name_prefix))
            return store.get_records([unquote(name.removeprefix(_KEY_PREFIX)) for name in names])

    def swap_record(self, key: str, expected_revision: int, value: bytes, *guards: Guard) -> int | None:
        with self._check_guards(guards) as store:
            directory = store._root / _encode_key(key)
            if expected_revision == 0:
                is_published = store._create_key(directory, value)
            else:
                is_published = _publish_successor(directory, expected_revision, value)
            if not is_published:
                return None
            revision = expected_revision + 1
            _sync_publication(directory, revision)
            _delete_obsolete_files(directory, revision)
            return revision

    def delete_record(self, key: str, expected_revision: int, *guards: Guard) -> None:
        """Do nothing: a key's directory is never empty again, and one machine's workers keep their keys."""

    def add_process_key(self, prefix: str, *guards: Guard) -> None:
        """Do nothing: no process serves this store, so a run recovers it at every start instead."""

    def share_process_key(self, prefix: str, *, asks_all: bool) -> bool:
        return True

    def compact_history(self) -> None:
        """Do nothing: every swap deletes the revisions that it supersedes."""

    def close(self) -> None:
        """Do nothing: no file stays open between calls."""

    @contextmanager
    def _check_guards(self, guards: Sequence[Guard]) -> Iterator["RevisionFileStore"]:
        """Yield the store in which `guards` held, even if another one is moved to its path during the request."""
        with self._translate_errors():
            if not guards:
                yield self
                return
            with open_directory(self._root) as root:
                store = copy.copy(self)
                store._root = root
                for guard in (guard for guard in guards if not guard.is_per_process):
                    record = store._read_record(guard.key)
                    if not record or not record.value.startswith(guard.value_prefix):
                        raise GuardError
                yield store

    def _read_record(self, key: str) -> Record | None:
        directory = self._root / _encode_key(key)
        for _ in range(_READ_ATTEMPTS_MAX):
            try:
                names = _list_names(directory)
            except FileNotFoundError:
                self._root.stat()  # A deleted store is an error, not an absent key.
                return None
            revision = max((int(name) for name in names if name.isdecimal()), default=0)
            # A concurrent swap may delete the listed revision, or hide every revision from one listing.
            with suppress(FileNotFoundError), (directory / str(revision)).open("rb", buffering=0) as file:
                if os.fstat(file.fileno()).st_nlink > 1:
                    _sync_publication(directory, revision)
                return Record(file.readall(), revision)
        raise StoreUnavailableError(
            f"The store in {self._path} contains no readable revision of key {key!r}. If it was copied while its run "
            "was training, `kinetic recover` rebuilds it."
        )

    def _create_key(self, directory: Path, value: bytes) -> bool:
        staging_directory = self._root / f"staging-{secrets.token_hex(8)}"
        staging_directory.mkdir()
        try:
            _write_synced_file(staging_directory / "1.pending", value)
            os.link(staging_directory / "1.pending", staging_directory / "1")
            sync_directory(staging_directory)
            staging_directory.rename(directory)
        except OSError as error:
            shutil.rmtree(staging_directory, ignore_errors=True)
            if error.errno in (EEXIST, ENOTEMPTY):
                return False
            raise
        return True

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise StoreUnavailableError(f"Cannot access the store in {self._path}: {error}") from error


def _encode_key(key: str) -> str:
    return _KEY_PREFIX + quote(key, safe="")


def _list_names(directory: Path) -> list[str]:
    return os.listdir(directory)  # noqa: PTH208 (iterdir would build a Path for each of thousands of keys)


def _publish_successor(directory: Path, expected_revision: int, value: bytes) -> bool:
    target_path = directory / str(expected_revision + 1)
    pending_path = directory / f"{target_path.name}.{secrets.token_hex(8)}"
    try:
        _write_synced_file(pending_path, value)
        # The order matters: revisions are deleted in ascending order, so if the expected revision still exists after
        # the target was found absent, the target had not been created yet.
        if not target_path.exists() and (directory / str(expected_revision)).exists():
            os.link(pending_path, target_path)
            return True
    except (FileExistsError, FileNotFoundError):
        pass  # Another writer won, or the key is absent.
    except OSError:
        pending_path.unlink(missing_ok=True)
        raise
    pending_path.unlink(missing_ok=True)
    return False


def _delete_obsolete_files(directory: Path, current_revision: int) -> None:
    names = _list_names(directory)
    for name in names:
        revision_text, separator, _ = name.partition(".")
        if separator and revision_text.isdecimal() and int(revision_text) <= current_revision:
            (directory / name).unlink(missing_ok=True)
    for revision in sorted(int(name) for name in names if name.isdecimal()):
        if revision < current_revision:
            (directory / str(revision)).unlink(missing_ok=True)


def _write_synced_file(path: Path, value: bytes) -> None:
    with path.open("xb") as file:
        file.write(value)
        file.flush()
        os.fsync(file.fileno())


def _sync_publication(key_directory: Path, revision: int) -> None:
    """Sync the directory entry that published `revision`: the key's directory itself for revision 1."""
    sync_directory(key_directory.parent if revision == 1 else key_directory)
