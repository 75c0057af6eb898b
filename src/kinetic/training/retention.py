"""Names periodic checkpoints and deletes old ones.

A checkpoint may be deleted only if it holds a marker with this run's id and its own name, and only the files that the
marker lists are removed. A renamed, copied or unmarked checkpoint is therefore never touched.
"""

import os
import re
import shutil
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from kinetic.storage.checkpoint_format import MANIFEST_NAME
from kinetic.storage.files import write_file

MARKER_NAME = "periodic.json"
UPLOAD_NAME_PATTERN = re.compile(r"microbatch-[0-9]{12,}-[0-9a-f]{8}")  # A downloaded checkpoint keeps this name.
_NAME_PATTERN = re.compile(rf"periodic-([0-9]{{6,}})|{UPLOAD_NAME_PATTERN.pattern}")
_FORMAT_VERSION = 1


class _Marker(Struct):
    format_version: int
    run_id: str
    name: str
    files: list[str]


def choose_checkpoint_path(directory: Path) -> Path:
    return directory / f"periodic-{max((number for number, _ in _list_numbered(directory)), default=0) + 1:06d}"


def get_partial_path(path: Path) -> Path:
    """Return the name of the checkpoint `path` while it is written or deleted."""
    return path.with_name(f".{path.name}.partial-retention")


def remove_partial_checkpoints(directory: Path) -> None:
    """Remove what a killed monitor has left. Another user's directory may remain."""
    for pattern in (".periodic-*.partial-*", "..periodic-*.partial-*", ".final.partial-*", ".microbatch-*.partial-*"):
        for path in directory.glob(pattern):
            shutil.rmtree(path, ignore_errors=True)


def mark_checkpoint(path: Path, run_id: str, name: str | None = None) -> None:
    """`name` is the one that the directory `path` is about to get."""
    marker = _Marker(_FORMAT_VERSION, run_id, name or path.name, sorted(file.name for file in path.iterdir()))
    write_file(path / MARKER_NAME, msgspec.json.encode(marker))


def list_checkpoints(directory: Path, run_id: str) -> list[Path]:
    """Return the run's marked checkpoints: the downloaded ones, and then the others, oldest first."""
    return [path for _, path in _list_numbered(directory) if _read_marker(path, run_id)]


def delete_old_checkpoints(directory: Path, run_id: str, keep_count: int, protected: Collection[Path] = ()) -> None:
    """Delete the oldest until `keep_count` remain, but never the newest, a read-only one or one in `protected`."""
    markers = [(path, marker) for _, path in _list_numbered(directory) if (marker := _read_marker(path, run_id))]
    candidates = [(path, marker) for path, marker in markers[:-1] if path not in protected and _is_writable(path)]
    for path, marker in candidates[: max(0, len(markers) - keep_count)]:
        if {file.name for file in path.iterdir()} <= {*marker.files, MARKER_NAME}:
            shutil.rmtree(path.rename(get_partial_path(path)))
            continue
        # Without its manifest, a partly deleted directory is no longer a checkpoint.
        (path / MANIFEST_NAME).unlink(missing_ok=True)
        for file in path.iterdir():
            if file.name in marker.files:
                file.unlink()
        (path / MARKER_NAME).unlink()


def _is_writable(path: Path) -> bool:
    """The mode also counts for root, whom `os.access` always admits."""
    return bool(path.stat().st_mode & 0o222) and os.access(path, os.W_OK)


def _list_numbered(directory: Path) -> list[tuple[int, Path]]:
    return sorted(
        (int(match[1] or 0), path) for path in directory.glob("*") if (match := _NAME_PATTERN.fullmatch(path.name))
    )


def _read_marker(path: Path, run_id: str) -> _Marker | None:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        marker = msgspec.json.decode((path / MARKER_NAME).read_bytes(), type=_Marker)
        is_own = (marker.format_version, marker.run_id, marker.name) == (_FORMAT_VERSION, run_id, path.name)
        if is_own and not path.is_symlink():
            return marker
    return None
