"""Keep Lhotse from running the commands and pickles that a manifest can hold.

`has_command` finds those of a split's cuts before training. `block_commands` also covers the manifests that only the
user's code sees, such as the noise of a `CutMix`, and the file names that Lhotse pastes into a decoder's command.
"""

import re
import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any

from kinetic.errors import DataError

_LOADER_MODULES = ("lhotse.audio", "lhotse.features", "lhotse.array", "lhotse.image", "lhotse.shar.lazy_pointer")
# Lhotse's own decoder commands, with a file name in which the shell interprets nothing.
_DECODER_COMMAND = re.compile(
    r"sph2pipe -f wav -p -t [\d.e:-]+ [\w/.][\w/.,+=@%:-]*"
    r"|ffmpeg -threads 1( -(ss|t) [\d.e-]+)* -i '[^']*' -ar \d+ -f f32le -threads 1 pipe:1"
)
_ARRAY_CONSTRUCTOR = re.compile(r"numpy\.(ndarray|dtype|_?core\.(multiarray\._reconstruct|numeric\._frombuffer))")
_active_scopes: list[None] = []  # not thread-local, because Lhotse loads audio in thread pools


def has_command(value: Any) -> bool:
    """Search a cut with its tracks, transforms and custom fields."""
    if isinstance(value, list | tuple):
        return any(map(has_command, value))
    fields = vars(value) if hasattr(type(value), "__dataclass_fields__") and hasattr(value, "__dict__") else value
    if not isinstance(fields, dict):
        return False
    location = fields.get("storage_path", fields.get("source") if "channels" in fields else None)
    if isinstance(location, str):
        is_kaldi_command = fields.get("storage_type") == "kaldiio" and _has_kaldi_command(location)
        return is_kaldi_command or fields.get("type") == "command" or location.startswith("pipe:")
    return any(has_command(item) for item in fields.values() if not isinstance(item, str | float | int | None))


def _has_kaldi_command(location: str) -> bool:
    return "|" in location or (location.endswith(".scp") and _has_pipe_character(location))


@cache
def _has_pipe_character(path: str) -> bool:
    return b"|" in Path(path).read_bytes()


@contextmanager
def block_commands() -> Iterator[None]:
    _install_audit_hook()
    _active_scopes.append(None)
    try:
        yield
    finally:
        _active_scopes.pop()


@cache
def _install_audit_hook() -> None:
    sys.addaudithook(_check_event)


def _check_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("subprocess.Popen", "pickle.find_class") or not _active_scopes:
        return
    modules = [str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe(1))]
    caller = next(name for name in modules if name != "subprocess")
    if not (caller.startswith("lhotse.") and any(name.startswith(_LOADER_MODULES) for name in modules)):
        return
    is_pickle = event == "pickle.find_class"
    command = ".".join(arguments) if is_pickle else str(arguments[1][-1])
    if not (_ARRAY_CONSTRUCTOR if is_pickle else _DECODER_COMMAND).fullmatch(command):
        raise DataError(f"a Lhotse manifest holds the command {command!r}, which is never run")
