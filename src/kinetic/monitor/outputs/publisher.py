"""Sends the monitor's entries to its log, to TensorBoard and to the user's functions."""

from asyncio import CancelledError
from collections.abc import Callable, Sequence
from pathlib import Path

from kinetic.errors import ConfigError
from kinetic.job.user_modules import import_object
from kinetic.monitor.outputs.log import LOG_NAME, Entry, LogReader, append_entries, create_entry
from kinetic.monitor.outputs.tensorboard import EventDirectory
from kinetic.monitor.status.schema import RunStatus

TENSORBOARD_NAME = "tensorboard"
# Points are spaced by the job's progress, which bounds the event files however long the job takes.
_POINT_COUNTS_MAX = {"training": 10_000, "stages": 500}

UpdateHandler = Callable[[RunStatus, list[Entry]], None]
MetricsHandler = Callable[[dict[str, float], int], object]


def import_callback(name: str, import_paths: list[str]) -> MetricsHandler:
    try:
        callback: MetricsHandler = import_object(name, import_paths)
    except (Exception, SystemExit) as error:  # the import runs the user's code
        raise ConfigError(f"cannot import monitor.callback {name!r}: {type(error).__name__}: {error}") from error
    if not callable(callback):
        raise ConfigError(f'monitor.callback is {name!r}; expected a function, as "package:function"')
    return callback


class Publisher:
    """Use it from one thread. A destination that fails adds one `error` entry, and still gets later entries."""

    def __init__(self, output_directory: Path, on_update: UpdateHandler, callbacks: Sequence[MetricsHandler]) -> None:
        self._log_path, self._on_update, self._callbacks = output_directory / LOG_NAME, on_update, callbacks
        self._event_directory: EventDirectory | None = None
        self.require_same_directory: Callable[[], None] = lambda: None  # set once the directory is locked
        self._point_indices: dict[str, int] = {}
        self._callback_step = 0
        self._has_write_failed = False
        self._failed_callback_indices: set[int] = set()

    def publish_entries(self, status: RunStatus, entries: list[Entry]) -> None:
        entries = entries + [error for entry in entries for error in self._call_callbacks(status, entry)]
        self._on_update(status, entries + self.write_entries(status, entries))

    def read_entries(self, run_id: str) -> list[Entry]:
        """Return the run's logged entries, or none if the log is unreadable. The next write reports that."""
        try:
            return LogReader(self._log_path, run_id).read_new_entries()
        except OSError:
            return []

    def write_entries(self, status: RunStatus, entries: list[Entry]) -> list[Entry]:
        """Write to the files only, and return any new error."""
        if not entries:
            return []
        had_failed, self._has_write_failed = self._has_write_failed, False
        try:
            self.require_same_directory()
            if not self._event_directory:
                earlier_entries = LogReader(self._log_path, None).read_new_entries()
                directory = self._log_path.with_name(TENSORBOARD_NAME)
                self._event_directory = EventDirectory(directory, status.run_id, earlier_entries)
            append_entries(self._log_path, entries)
            for entry in entries:
                self._write_scalars(self._event_directory, status, entry)
        except OSError as error:
            self._has_write_failed = True
            if not had_failed:
                return [create_entry(status, "error", message=f"Cannot write the monitor's log: {error}")]
        return []

    def _write_scalars(self, directory: EventDirectory, status: RunStatus, entry: Entry) -> None:
        if entry.type == "training" and not self._is_point_due("training", status):
            return
        scalars = _name_metrics(entry)
        if entry.type == "training" and self._is_point_due("stages", status):
            scalars |= {
                f"stage_{name}/{stage.stage:03d}": value
                for stage in status.stages
                for name, value in {"staleness_steps": stage.staleness_steps, **stage.metrics}.items()
            }
        if scalars:
            directory.write_scalars(entry.saved_microbatches, scalars, is_held_out=entry.type == "held_out")

    def _is_point_due(self, name: str, status: RunStatus) -> bool:
        index = _POINT_COUNTS_MAX[name] * status.saved_microbatches // status.total_microbatches
        is_due, self._point_indices[name] = index != self._point_indices.get(name), index
        return is_due

    def _call_callbacks(self, status: RunStatus, entry: Entry) -> list[Entry]:
        if not entry.metrics:
            return []
        # An evaluation ends after training has moved on, and Weights & Biases ignores a step below an earlier one.
        self._callback_step = max(self._callback_step, status.saved_microbatches, entry.saved_microbatches)
        metrics = _name_metrics(entry) | {f"{entry.type}/microbatches": entry.saved_microbatches}
        errors = []
        for index, callback in enumerate(self._callbacks):
            try:
                callback(dict(metrics), self._callback_step)
                self._failed_callback_indices.discard(index)
            except (Exception, SystemExit, CancelledError) as error:  # a logger's outage must not stop training
                if index not in self._failed_callback_indices:
                    message = f"The metrics callback failed: {type(error).__name__}: {error}"
                    errors.append(create_entry(status, "error", message=message))
                self._failed_callback_indices.add(index)
        return errors


def _name_metrics(entry: Entry) -> dict[str, float]:
    return {f"{entry.type}/{name}": value for name, value in entry.metrics.items()}
