"""Gives each call of a job's model factory the small files that it reads, as they were when the job was checked.

Every evaluation and every restarted worker calls the factory again, and the user may have edited them by then.
"""

import hashlib
import logging
import os
import pkgutil
import sys
import sysconfig
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

from kinetic.backends.patching import limit_to_thread, redirect_files, replace_attribute

logger = logging.getLogger(__name__)

_NATIVE_READERS = ("safetensors.numpy.safe_open", "safetensors.torch.safe_open")  # They raise no audit event.
_CAPTURED_READERS = (  # They do not call the `open` that `redirect_files` replaces.
    "numpy.lib._datasource.open",
    "tarfile.bltn_open",
    "bz2._builtin_open",
    "torch.UntypedStorage.from_file",
)
_SUFFIXES = (".json", ".jsonnet", ".yaml", ".yml", ".toml", ".ini", ".cfg", ".conf", ".gin", ".xml", ".txt")
_LIBRARY_PATH_PARTS = ("-packages/", f"{sysconfig.get_path('stdlib')}/", f"{Path(__file__).parents[1]}/")
_SNAPSHOT_BYTES_MAX = 4 << 20  # of the text files, and again of the binary ones
_PATH_COUNT_MAX = 64  # bounds the job record

Snapshot = dict[str, bytes]  # by absolute path
snapshots: dict[str, Snapshot] = {}  # by digest; they may hold secrets, so only child processes get them
_opened_paths: ContextVar[dict[str, bool] | None] = ContextVar("opened_paths", default=None)  # whether it was written


def is_text_file(path: str) -> bool:
    return path.endswith((*_SUFFIXES, ".py"))


def register_snapshot(snapshot: Snapshot) -> str:
    if not snapshot:
        return ""
    digest = hashlib.sha256(msgspec.msgpack.encode(snapshot, order="sorted")).hexdigest()
    snapshots[digest] = snapshot
    return digest


def select_snapshots(chain: Mapping[str, Any] | None) -> dict[str, Snapshot]:
    """Return the entry of `snapshots` for a profile's `chain`. A program may have checked many other jobs."""
    digest = (chain or {}).get("files_digest", "")
    return {digest: snapshots[digest]} if digest in snapshots else {}


def compute_file_digests(snapshot: Snapshot, read_paths: list[str]) -> dict[str, str]:
    """Digest the files in `snapshot`, and the first 4 MiB of the other binary files in `read_paths`."""
    paths = sorted(snapshot, key=is_text_file, reverse=True)
    paths += [path for path in read_paths if path not in snapshot and not is_text_file(path)]
    return {
        path: hashlib.sha256(snapshot[path]).hexdigest() if path in snapshot else _compute_prefix_digest(path)
        for path in paths[:_PATH_COUNT_MAX]
    }


def list_changed_files(digests: Mapping[str, str]) -> list[str]:
    """A missing file does not count, because another machine has other paths."""
    return [path for path, digest in digests.items() if _compute_prefix_digest(path) not in ("", digest)]


def _compute_prefix_digest(path: str) -> str:
    with suppress(OSError):
        if Path(path).is_file():
            with Path(path).open("rb") as file:
                return hashlib.sha256(file.read(_SNAPSHOT_BYTES_MAX)).hexdigest()
    return ""


def list_outdated_paths(snapshot: Snapshot) -> list[str]:
    """Return the files that are missing, or have other contents than in `snapshot`."""
    return [path for path, data in snapshot.items() if _read_file(path, len(data)) != data]


def read_file_states(paths: Iterable[str]) -> dict[str, tuple[int, int, int]]:
    states = {}
    for path in paths:
        with suppress(OSError):
            status = Path(path).stat()
            states[path] = status.st_ino, status.st_size, status.st_mtime_ns
    return states


@contextmanager
def freeze_files(snapshot: Snapshot, *, is_recording: bool, read_paths: list[str] | None = None) -> Iterator[None]:
    """Make the block read the contents in `snapshot`. `is_recording` adds the other small files that it only reads.

    It also adds the last files of any kind to `read_paths`.
    """
    copies: dict[str, Path] = {}
    changed = list_outdated_paths(snapshot)
    with ExitStack() as stack:
        opened = stack.enter_context(_trace_opened_paths()) if is_recording or changed else {}
        for name in (*_NATIVE_READERS, *(_CAPTURED_READERS if changed else ())):
            _redirect_reader(name, copies, stack)
        if is_recording:
            stack.enter_context(_record_files(snapshot, [] if read_paths is None else read_paths, opened))
        if changed:
            directory = stack.enter_context(tempfile.TemporaryDirectory())
            copies |= {path: Path(directory, f"{index}{Path(path).suffix}") for index, path in enumerate(changed)}
            for path, copy in copies.items():
                copy.write_bytes(snapshot[path])
            stack.enter_context(redirect_files(lambda path, _: copies.get(str(path), path)))
        yield
    for path in changed:
        if path in opened and not path.endswith(".py"):  # The code of a source file's copy has the original path.
            logger.warning("model.factory loads %s, which has changed, in a way that bypasses its snapshot", path)


def _redirect_reader(name: str, copies: Mapping[str, Path], stack: ExitStack) -> None:
    owner_name, _, attribute = name.rpartition(".")
    function = getattr(owner := pkgutil.resolve_name(owner_name), attribute)

    def call_reader(*args: Any, **kwargs: Any) -> Any:
        if args and isinstance(args[0], str | Path):
            if copy := copies.get(str(Path(args[0]).absolute())):
                args = str(copy), *args[1:]
            if name in _NATIVE_READERS:
                _record_open("open", (args[0], "r", os.O_RDONLY))
        return function(*args, **kwargs)

    replace_attribute(owner, attribute, limit_to_thread(function, call_reader, stack), stack)


@contextmanager
def _trace_opened_paths() -> Iterator[dict[str, bool]]:
    _install_audit_hook()
    token = _opened_paths.set(opened := dict[str, bool]())
    try:
        yield opened
    finally:
        _opened_paths.reset(token)


@contextmanager
def _record_files(snapshot: Snapshot, read_paths: list[str], opened: Mapping[str, bool]) -> Iterator[None]:
    earlier_states = read_file_states(path for path in read_paths if not is_text_file(path))
    yield
    paths = [path for path, is_written in opened.items() if not is_written and path not in snapshot]
    user_paths = [path for path in paths if _is_user_file(path)]
    read_paths[:] = list(dict.fromkeys(read_paths + user_paths))[-_PATH_COUNT_MAX:]
    source_paths = [path for path in user_paths if path.endswith(".py")]
    _add_files(snapshot, [path for path in paths if path.endswith(_SUFFIXES)] + source_paths, is_text=True)
    states = read_file_states(path for path in user_paths if not is_text_file(path))
    _add_files(snapshot, sorted(states, key=lambda path: states[path][1]), is_text=False)  # the smallest first
    for path, _ in earlier_states.items() - read_file_states(earlier_states).items():
        snapshot.pop(path, None)  # The block has written it in native code, as `torch.save` does.


def _add_files(snapshot: Snapshot, paths: list[str], *, is_text: bool) -> None:
    byte_count = sum(len(contents) for path, contents in snapshot.items() if is_text_file(path) == is_text)
    for path in paths:
        if (contents := _read_file(path, _SNAPSHOT_BYTES_MAX - byte_count)) is not None:
            snapshot[path] = contents
            byte_count += len(contents)


def _read_file(path: str, byte_count_max: int) -> bytes | None:
    with suppress(OSError):
        if Path(path).is_file() and Path(path).stat().st_size <= byte_count_max:
            return Path(path).read_bytes()
    return None


@cache
def _install_audit_hook() -> None:
    """Unlike a replacement of `open`, it is not captured by the libraries that a factory imports."""
    sys.addaudithook(_record_open)


def _is_user_file(path: str) -> bool:
    is_excluded = path.startswith(("/proc/", "/sys/", "/dev/")) or any(part in path for part in _LIBRARY_PATH_PARTS)
    return not is_excluded and "/__pycache__/" not in path and os.path.isfile(path)  # noqa: PTH113 (it never raises)


def _record_open(event: str, arguments: tuple[Any, ...]) -> None:
    """A module with cached bytecode is executed without opening its source."""
    if event in ("open", "exec") and (opened := _opened_paths.get()) is not None:
        with suppress(OSError):  # The working directory may have been deleted.
            path = str(Path(str(getattr(arguments[0], "co_filename", arguments[0]))).absolute())
            is_written = event == "open" and bool(arguments[2] & (os.O_WRONLY | os.O_RDWR))
            opened[path] = opened.get(path, False) or is_written
