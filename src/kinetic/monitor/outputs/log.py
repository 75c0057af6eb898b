"""The monitor's JSON Lines log of metrics and events.

A full log becomes `monitor.jsonl.1`. The file that it replaces is merged into `monitor.jsonl.history`, which covers all
earlier time with evenly spaced entries, so the files are bounded and the loss curve keeps its start.
"""

import math
import time
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from kinetic.monitor.status.schema import RunStatus
from kinetic.storage.files import append_record, write_file
from kinetic.text import escape_text

LOG_NAME = "monitor.jsonl"
_LOG_BYTES_MAX = 16 << 20
_HISTORY_INTERVAL_COUNT = 5000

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
        message=message and escape_text(message),
    )


def create_training_entry(status: RunStatus) -> Entry:
    rates, norms, trusts = (
        [stage.metrics[name] for stage in status.stages if name in stage.metrics]
        for name in ("learning_rate", "gradient_norm", "trust")
    )
    metrics = {
        "loss": status.loss,
        "learning_rate": rates[-1] if rates else None,
        "gradient_norm": math.hypot(*norms) or None,
        "trust": sum(trusts) / len(trusts) if trusts else None,
        "microbatches_per_second": status.microbatches_per_second,
        "staleness_steps": status.gradient_delay_steps,
        "buffer_bytes": max(stage.buffer_bytes for stage in status.stages),
        "paused_stages": sum(stage.state == "paused" for stage in status.stages),
    }
    return create_entry(status, "training", metrics={key: value for key, value in metrics.items() if value is not None})


def append_entries(path: Path, entries: list[Entry]) -> None:
    if path.exists() and path.stat().st_nlink > 1:  # A backup made with hard links must not change.
        write_file(path, path.read_bytes())
    if append_record(path, msgspec.json.Encoder().encode_lines(entries)) > _LOG_BYTES_MAX:
        history_path, previous_path = _get_history_path(path), _get_previous_path(path)
        if old_entries := _read_entries(history_path) + _read_entries(previous_path):
            write_file(history_path, msgspec.json.Encoder().encode_lines(_downsample_entries(old_entries)))
        path.replace(previous_path)


def _downsample_entries(entries: list[Entry]) -> list[Entry]:
    """Keep the first entry of each type in each interval. Intervals are powers of two, so later ones contain them."""
    span_seconds = max(entry.time for entry in entries) - min(entry.time for entry in entries)
    interval_seconds = 1 << int(span_seconds / _HISTORY_INTERVAL_COUNT).bit_length()
    kept: dict[object, Entry] = {}
    for entry in entries:
        kept.setdefault((entry.run_id, entry.type, entry.time // interval_seconds), entry)
    return list(kept.values())


def _read_entries(path: Path) -> list[Entry]:
    try:
        return _decode_entries(path.read_bytes())
    except FileNotFoundError:
        return []


def _decode_entries(data: bytes) -> list[Entry]:
    entries = []
    for line in data.split(b"\n")[:-1]:
        with suppress(ValueError, msgspec.DecodeError):  # a crash or a full disk can truncate a line
            entries.append(msgspec.json.decode(line, type=Entry))
    return entries


class LogReader:
    """Follows a log that may not exist yet and may be rotated."""

    def __init__(self, path: Path, run_id: str | None) -> None:
        """With `run_id` None, it returns the entries of every run."""
        self._path, self._run_id = path, run_id
        self._offsets: dict[bytes, int] = {}  # by each file's first line, because a new file may reuse an inode

    def read_new_entries(self) -> list[Entry]:
        entries = [] if self._offsets else _read_entries(_get_history_path(self._path))
        offsets = {}
        for path in (_get_previous_path(self._path), self._path):
            with suppress(FileNotFoundError), path.open("rb") as file:
                first_line = file.readline()
                start = file.seek(self._offsets.get(first_line, 0))
                data = file.read()
                offsets[first_line] = start + data.rfind(b"\n") + 1
                entries += _decode_entries(data)
        self._offsets |= offsets
        return [entry for entry in entries if self._run_id in (None, entry.run_id)]


def _get_previous_path(path: Path) -> Path:
    return path.with_name(path.name + ".1")


def _get_history_path(path: Path) -> Path:
    return path.with_name(path.name + ".history")
