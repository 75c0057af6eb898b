"""Refuses user code whose results depend on the clock, or on a file that every pass changes or reads further.

The check repeats a pass with a later time, and with extrapolated copies of those files. Only the calling thread sees
either, and no file of the user's gets what that pass writes.
"""

import datetime
import io
import logging
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import IO, Any

from kinetic.backends.patching import limit_to_thread, redirect_files, replace_attribute
from kinetic.backends.pytorch.unsaved_state import STATE_REMEDY, iterate_entries
from kinetic.data.factory.seeding import iterate_objects
from kinetic.errors import ConfigError

_CLOCK_NAMES = ("time", "monotonic", "perf_counter", "process_time")
_CLOCK_OFFSET_SECONDS = 31_234_567  # about a year, and no multiple of a usual period
_FILE_BYTES_MAX = 1 << 24
_INTEGER_PATTERN = re.compile(rb"(\d{1,18})")


def require_no_external_state(roots: Mapping[str, Any], has_changed: Callable[[], bool], call_count: int) -> None:
    """`has_changed` repeats a pass, and returns whether its results differ from the first ones."""
    contents: dict[Path, bytes] = {}  # before a pass

    def record_file(path: Path, is_written: bool) -> Path:
        if is_written and path not in contents and path.is_file() and path.stat().st_size <= _FILE_BYTES_MAX:
            contents[path] = b""  # `read_bytes` comes back here
            contents[path] = path.read_bytes()
        return path

    entries = [entry for _, item in iterate_objects(roots) for entry in iterate_entries(item)]
    _require_no_file_positions([value for _, _, value, _ in entries], has_changed, call_count)
    open_files = [(value, assign_value) for owner, _, value, assign_value in entries if _is_written_file(owner, value)]
    for file, _ in open_files:
        file.flush()
        record_file(Path(file.name).absolute(), True)
    with redirect_files(record_file):
        has_changed()
    for file, _ in open_files:
        file.flush()
    with tempfile.TemporaryDirectory() as directory:
        copies = {path: Path(directory, str(index)) for index, path in enumerate(contents) if path.is_file()}

        def is_changed() -> bool:
            with (
                suppress(Exception),
                _reopen_files(open_files, copies),
                redirect_files(lambda path, _: copies.get(path, path)),
            ):
                return has_changed()
            return False  # an extrapolated value may be invalid

        for path, copy in copies.items():
            shutil.copyfile(path, copy)
        with _advance_clocks(roots):
            if is_changed():
                raise ConfigError("its result depends on a clock, so replicas would differ. Count passes in a buffer")
        for path, copy in copies.items():
            copy.write_bytes(_extrapolate_contents(contents[path], path.read_bytes(), call_count))
            if is_changed():
                raise ConfigError(f"its result depends on the file {path}, which each pass changes. {STATE_REMEDY}")


def _require_no_file_positions(values: list[Any], has_changed: Callable[[], bool], call_count: int) -> None:
    """Move each read-only file that a pass advances to its position in the last of `call_count` passes."""
    for file in values:
        if type(file) not in (io.TextIOWrapper, io.BufferedReader, io.FileIO) or file.closed or file.writable():
            continue
        is_changed = False
        with suppress(Exception), ExitStack() as stack:  # it may be a pipe, or its later data may be invalid
            read_position, set_position, end = _select_position_functions(file)
            start = read_position()
            stack.callback(set_position, start)
            has_changed()
            if (distance := read_position() - start) > 0:
                set_position(start + distance * (min(call_count, (end - start) // distance) - 1))
                is_changed = has_changed()
        if is_changed:
            raise ConfigError(f"its result depends on its position in the file {file.name}. {STATE_REMEDY}")


def _select_position_functions(file: IO[Any]) -> tuple[Callable[[], int], Callable[[int], object], int]:
    """Return `tell`, `seek` and the last position. They count lines if `next` has disabled a text file's `tell`."""
    with suppress(OSError):
        file.tell()
        return file.tell, file.seek, Path(file.name).stat().st_size
    if not file.seekable():
        raise io.UnsupportedOperation(f"{file.name} has no position")

    def seek_line(index: int | None) -> int:
        file.seek(0)
        return sum(1 for _ in islice(file, index))

    remaining_count, line_count = sum(1 for _ in file), seek_line(None)
    seek_line(line_count - remaining_count)
    return lambda: seek_line(line_count - sum(1 for _ in file)), seek_line, line_count


def _is_written_file(owner: object, value: Any) -> bool:
    """The file of a logging handler is shared with Kinetic's other threads."""
    is_file = type(value) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
    if not is_file or isinstance(owner, logging.Handler) or value.closed or not value.writable():
        return False
    return isinstance(name := getattr(value, "name", None), str | Path) and Path(name).is_file()


@contextmanager
def _reopen_files(files: list[tuple[IO[Any], Callable[[Any], None]]], copies: Mapping[Path, Path]) -> Iterator[None]:
    """Call the setter of each file with its copy, which is open at the same distance from its end."""
    with ExitStack() as stack:
        for file, assign_value in files:
            if copy := copies.get(path := Path(file.name).absolute()):
                replacement = stack.enter_context(copy.open("r+" if isinstance(file, io.TextIOWrapper) else "rb+"))
                replacement.seek(max(0, file.tell() + copy.stat().st_size - path.stat().st_size))
                stack.callback(assign_value, file)
                assign_value(replacement)
        yield


def _extrapolate_contents(start: bytes, end: bytes, count: int) -> bytes:
    """Continue the integers that one pass has changed, or repeat what it has appended, for `count` passes."""
    start_parts, parts = _INTEGER_PATTERN.split(start), _INTEGER_PATTERN.split(end)
    if start_parts[::2] == parts[::2]:
        pairs = zip(start_parts[1::2], parts[1::2], strict=True)
        parts[1::2] = [new if old == new else b"%d" % (int(new) + count * (int(new) - int(old))) for old, new in pairs]
        return b"".join(parts)
    suffix = end[len(start) :] if end.startswith(start) else b""
    return end + suffix * min(count, _FILE_BYTES_MAX // (len(suffix) or 1))


@contextmanager
def _advance_clocks(roots: Mapping[str, Any]) -> Iterator[None]:
    """Replace the functions of `time`, also where `roots` refer to them, and their references to `datetime`."""

    def read_clock(function: Callable[[], Any], offset: int) -> Any:
        return function() + offset

    class LaterDatetime(datetime.datetime):
        @classmethod
        def now(cls, tz: datetime.tzinfo | None = None) -> Any:
            return datetime.datetime.fromtimestamp(time.time(), tz)

    later_module = type(datetime)("datetime")
    vars(later_module).update(vars(datetime), datetime=LaterDatetime)
    replacements: dict[int, Any] = {id(datetime): later_module, id(datetime.datetime): LaterDatetime}
    entries = [entry for _, item in iterate_objects(roots) for entry in iterate_entries(item)]
    with ExitStack() as stack:
        for name in (*_CLOCK_NAMES, *(f"{name}_ns" for name in _CLOCK_NAMES)):
            function, offset = getattr(time, name), _CLOCK_OFFSET_SECONDS * (10**9 if name.endswith("_ns") else 1)
            replacements[id(function)] = limit_to_thread(function, partial(read_clock, function, offset), stack)
            replace_attribute(time, name, replacements[id(function)], stack)
        for owner, _, value, assign_value in entries:
            if id(value) in replacements and not _is_library_namespace(owner):
                stack.callback(assign_value, value)
                assign_value(replacements[id(value)])
        yield


def _is_library_namespace(owner: object) -> bool:
    """The globals of the standard library are shared with Kinetic's other threads."""
    return isinstance(owner, dict) and str(owner.get("__name__")).partition(".")[0] in sys.stdlib_module_names
