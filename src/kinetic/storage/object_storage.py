"""Writes checkpoints to object storage, which has no rename: the manifest is written after the verified data files.

An error does not prove that a request had no effect, and a request that has timed out may still arrive. So the outcome
of a write is read from the store, and no write depends on an earlier deletion (journal/object-storage.md).
"""

import errno
import hashlib
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any

from upath import UPath

from kinetic.errors import ConfigError, FileAccessError
from kinetic.paths import Location, convert_storage_errors
from kinetic.storage.checkpoint_format import DATA_FILE_NAMES, MANIFEST_NAME, TENSOR_FILE_NAMES

FILE_NAMES = (*DATA_FILE_NAMES, MANIFEST_NAME)  # in the order of writing
_CHUNK_BYTES = 8 << 20

Parts = Iterable[bytes | memoryview]
ObjectInfo = dict[str, Any]  # an entry of an fsspec listing, with the object's size and its ETag or time


def list_objects(prefix: UPath) -> dict[str, ObjectInfo]:
    """Return the entries directly below `prefix` by name, or its own entry if it is an object."""
    with convert_storage_errors(f"list {prefix}"):
        prefix.fs.invalidate_cache()
        try:
            entries = prefix.fs.ls(prefix.path, detail=True)
        except FileNotFoundError as error:
            if "NoSuchBucket" in str(error.__cause__):  # s3fs raises the same type for an empty prefix.
                raise
            return {}
        finally:
            prefix.fs.invalidate_cache()  # A later read would take the object's size and ETag from this listing.
    return {
        entry["name"].rstrip("/").rpartition("/")[2]: entry for entry in entries if entry["name"] != f"{prefix.path}/"
    }


def has_all_files(names: Collection[str]) -> bool:
    return all(name in names for name in (*TENSOR_FILE_NAMES, MANIFEST_NAME))


def require_unused_prefix(prefix: UPath) -> None:
    """The files of an unfinished upload are accepted, since `upload_files` continues only from identical ones."""
    if (names := list_objects(prefix).keys()) - set(FILE_NAMES) or has_all_files(names):
        raise ConfigError(f"the output {prefix} already exists")


def read_chunks(path: Location) -> Iterator[bytes]:
    with path.open("rb") as file:
        yield from iter(partial(file.read, _CHUNK_BYTES), b"")


def hash_parts(parts: Parts) -> str:
    digest = hashlib.sha256()
    for part in parts:
        digest.update(part)
    return digest.hexdigest()


class HashCache:
    """Downloads an object to compute its SHA-256, and again only if its entry in the listing has changed."""

    def __init__(self) -> None:
        self._entries: dict[str, dict[str, tuple[ObjectInfo, str]]] = {}

    def read_hashes(self, prefix: UPath, names: Collection[str]) -> dict[str, str]:
        """Return the SHA-256 of each of `names` that exists below `prefix`."""
        objects = {name: info for name, info in list_objects(prefix).items() if name in names}
        entries = self._entries.setdefault(prefix.path, {})
        for name, info in objects.items():
            if name not in entries or entries[name][0] != info:
                with convert_storage_errors(f"read {prefix / name}"):
                    entries[name] = info, hash_parts(read_chunks(prefix / name))
        return {name: entries[name][1] for name in objects}

    def remove_prefix(self, prefix: UPath) -> None:
        self._entries.pop(prefix.path, None)


def upload_files(
    prefix: UPath, files: Iterable[tuple[str, Parts]], *, overwrite: bool = False, cache: HashCache | None = None
) -> None:
    """Write `files` in their order, each after the earlier ones have been read back.

    Without `overwrite`, an existing object with other contents is an error, and a failure deletes the objects that this
    call is known to have created.
    """
    cache, hashes, created_names = cache or HashCache(), dict[str, str](), list[str]()
    existing_names = () if overwrite else list_objects(prefix)
    may_have_manifest = False
    try:
        for name, parts in files:
            may_have_manifest |= name == MANIFEST_NAME
            commit_error = None
            with convert_storage_errors(f"write {prefix / name}"):
                if name in existing_names:
                    hashes[name] = hash_parts(parts)
                else:
                    hashes[name], commit_error = _write_object(prefix / name, parts, "wb" if overwrite else "xb")
                    created_names += [] if commit_error or overwrite else [name]
                stored = cache.read_hashes(prefix, hashes)
                if commit_error and name not in stored:
                    raise commit_error
            if other_name := next((item for item in hashes if stored.get(item) != hashes[item]), None):
                raise FileAccessError(
                    f"cannot write {prefix / other_name}: the object has other contents or was deleted. If no other "
                    f"process writes to {prefix}, it holds an unfinished upload, which you may delete"
                ) from commit_error
    except BaseException:
        with suppress(Exception):
            if created_names and not may_have_manifest and not has_all_files(list_objects(prefix)):
                for name in created_names:
                    prefix.fs.rm_file((prefix / name).path)
        raise


def _write_object(path: UPath, parts: Parts, mode: str) -> tuple[str, Exception | None]:
    """Return the SHA-256 of `parts`, and the error of the request that commits the object, which may have succeeded."""
    digest, file = hashlib.sha256(), path.fs.open(path.path, mode)

    def discard_file() -> None:
        with suppress(Exception):
            file.discard()
        file.closed = True

    try:
        for part in parts:
            digest.update(part)
            file.write(part)
    except BaseException:
        discard_file()  # Closing the file would create a truncated object.
        raise
    try:
        file.close()
    except Exception as error:
        discard_file()
        return digest.hexdigest(), error
    return digest.hexdigest(), None


def abort_multipart_uploads(prefix: UPath, is_selected: Callable[[str], bool]) -> bool:
    """Abort the incomplete S3 uploads of checkpoint files below `prefix`. Return False if a request has failed.

    `is_selected` gets the file's directory, relative to `prefix`. A killed writer or a lost response leaves such an
    upload, which no listing of objects shows. The credentials need not permit these requests.
    """
    filesystem: Any = prefix.fs
    if not hasattr(filesystem, "abort_mpu"):
        return True
    bucket, _, key_prefix = f"{prefix.path.rstrip('/')}/".partition("/")
    try:
        for upload in filesystem.call_s3("list_multipart_uploads", Bucket=bucket, Prefix=key_prefix).get("Uploads", []):
            directory, _, name = upload["Key"].removeprefix(key_prefix).rpartition("/")
            if upload["Key"].startswith(key_prefix) and name in FILE_NAMES and is_selected(directory):
                filesystem.abort_mpu(bucket, upload["Key"], upload["UploadId"])
    except Exception:
        return False
    return True


def read_text(path: UPath) -> str:
    with convert_storage_errors(f"read {path}"):
        return bytes(path.fs.cat_file(path.path)).decode(errors="replace").strip()


def swap_text(path: UPath, text: str, previous: ObjectInfo | None) -> str:
    """Write a small object if it is still as listed in `previous`. Return its text, which may be another writer's."""
    options = {"mode": "create"} if not previous else {"IfMatch": previous["ETag"]} if "ETag" in previous else {}
    with convert_storage_errors(f"write {path}"):
        try:
            path.fs.pipe_file(path.path, text.encode(), **options)
        except Exception as error:
            if list_objects(path.parent).get(path.name) != previous:
                return read_text(path)
            if getattr(error, "errno", None) != errno.ENOSYS:  # HTTP 501, from a store without `If-Match`
                raise
            path.fs.pipe_file(path.path, text.encode())
    return text


def delete_checkpoint(prefix: UPath) -> None:
    """Delete only a checkpoint's own files, and the manifest first."""
    with convert_storage_errors(f"delete {prefix}"):
        names = list_objects(prefix)
        for name in reversed(FILE_NAMES):
            if name in names:
                prefix.fs.rm_file((prefix / name).path)
