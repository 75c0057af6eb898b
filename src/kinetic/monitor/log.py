"""The monitor's JSON Lines log of metrics and events."""

import time
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from kinetic.monitor.status import RunStatus

LOG_NAME = "monitor.jsonl"
_LOG_BYTES_MAX = 16 << 20  # one older file of this size is kept as well

EntryType = Literal["training", "held_out", "transition", "checkpoint", "error"]


class Entry(Struct, frozen=True, kw_only=True, omit_defaults=True):
    format_version: Literal[1]
    run_id: str
    time: float  # seconds since the Unix epoch, on the monitor's machine
    type: EntryType
    saved_microbatches: int
    metrics: dict[str, float] = {}
    message: str | None = None


def create_entry(
    status: RunStatus, entry_type: EntryType, *, metrics: dict[str, float] | None = None, message: str | None = None
) -> Entry:
    return Entry(
        format_version=1,
        run_id=status.run_id,
        time=round(time.time(), 3),
        type=entry_type,
        saved_microbatches=status.saved_microbatches,
        metrics=metrics or {},
        message=message,
    )


def create_training_entry(status: RunStatus) -> Entry:
    metrics = {
        "loss": status.loss,
        "microbatches_per_second": status.microbatches_per_second,
        "staleness_steps": max(stage.staleness_steps for stage in status.stages),
        "buffer_bytes": max(stage.buffer_bytes for stage in status.stages),
        "paused_stages": sum(stage.state == "paused" for stage in status.stages),
    }
    return create_entry(status, "training", metrics={key: value for key, value in metrics.items() if value is not None})


def append_entries(path: Path, entries: list[Entry]) -> None:
    with path.open("ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(entries))
        is_full = file.tell() > _LOG_BYTES_MAX
    if is_full:
        path.replace(_get_previous_path(path))


class LogReader:
    """Follows a log that may not exist yet and may be rotated."""

    def __init__(self, path: Path, run_id: str) -> None:
        self._path, self._run_id = path, run_id
        self._offsets: dict[int, int] = {}  # by inode

    def read_new_entries(self) -> list[Entry]:
        entries, offsets = [], {}
        for path in (_get_previous_path(self._path), self._path):
            with suppress(FileNotFoundError), path.open("rb") as file:
                inode = path.stat().st_ino
                start = file.seek(self._offsets.get(inode, 0))
                data = file.read()
                offsets[inode] = start + data.rfind(b"\n") + 1
                for line in data.split(b"\n")[:-1]:
                    with suppress(ValueError, msgspec.DecodeError):  # a crash or a full disk can truncate a line
                        entries.append(msgspec.json.decode(line, type=Entry))
        self._offsets = offsets
        return [entry for entry in entries if entry.run_id == self._run_id]


def _get_previous_path(path: Path) -> Path:
    return path.with_name(path.name + ".1")
