"""Writes checkpoints to object storage, which has no rename: a prefix is a checkpoint once it has its manifest."""

from collections.abc import Iterable
from contextlib import suppress

from upath import UPath

from kinetic.errors import ConfigError
from kinetic.paths import convert_storage_errors
from kinetic.storage.checkpoint_format import DATA_FILE_NAMES, MANIFEST_NAME


def list_names(prefix: UPath) -> list[str]:
    """Return the names directly below `prefix`, or its own name if it is an object."""
    with convert_storage_errors(f"list {prefix}"):
        prefix.fs.invalidate_cache()
        try:
            paths = prefix.fs.ls(prefix.path, detail=False)
        except FileNotFoundError:
            prefix.fs.ls(UPath(prefix.anchor, protocol=prefix.protocol).path)  # A missing bucket is an error.
            return []
    return [path.rstrip("/").rpartition("/")[2] for path in paths if path != f"{prefix.path}/"]


def require_empty_prefix(prefix: UPath) -> None:
    if names := set(list_names(prefix)):
        cause = "; it holds an unfinished upload, which you may delete" if names <= set(DATA_FILE_NAMES) else ""
        raise ConfigError(f"the output {prefix} already exists{cause}")


def upload_files(prefix: UPath, files: Iterable[tuple[str, Iterable[bytes | memoryview]]]) -> None:
    """Create `files` in their order. Of two uploads to one prefix, the second fails at its first file."""
    created_paths: list[UPath] = []
    try:
        for name, parts in files:
            with convert_storage_errors(f"write {prefix / name}"):
                file = prefix.fs.open((prefix / name).path, "xb")
                try:
                    for part in parts:
                        file.write(part)
                except BaseException:
                    with suppress(Exception):
                        file.discard()  # Closing the file would create a truncated object.
                    file.closed = True
                    raise
                file.close()
            created_paths.append(prefix / name)
    except BaseException:
        with suppress(Exception):
            for path in created_paths:
                path.unlink()
        raise


def delete_checkpoint(prefix: UPath) -> None:
    """Delete only a checkpoint's own files, and the manifest first."""
    with convert_storage_errors(f"delete {prefix}"):
        names = list_names(prefix)
        for name in (MANIFEST_NAME, *DATA_FILE_NAMES):
            if name in names:
                (prefix / name).unlink()
