"""Writes scalars to a TensorBoard event file."""

import io
import secrets
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from kinetic.monitor.outputs.log import Entry
from kinetic.storage.files import append_record


class EventFile:
    """Each call appends synchronously: TensorBoard's own writer thread ends at its first error, such as a full disk."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / f"events.out.tfevents.{int(time.time())}.{secrets.token_hex(4)}"

    def write_scalars(self, step: int, scalars: Mapping[str, float]) -> None:
        from tensorboard.compat.proto.event_pb2 import Event  # only `train` and `monitor` need the package
        from tensorboard.summary.writer.record_writer import RecordWriter

        values = [{"tag": tag, "simple_value": value} for tag, value in scalars.items()]
        self._path.parent.mkdir(parents=True, exist_ok=True)
        writer = RecordWriter(buffer := io.BytesIO())
        if not (self._path.exists() and self._path.stat().st_size):
            writer.write(Event(wall_time=time.time(), file_version="brain.Event:2").SerializeToString())
        writer.write(Event(wall_time=time.time(), step=step, summary={"value": values}).SerializeToString())
        append_record(self._path, buffer.getvalue())


class EventDirectory:
    """TensorBoard discards a curve's points from the step of each new one on, so no curve may go back.

    A held-out score of earlier weights goes to a subdirectory, which TensorBoard shows as another run. So does
    everything of a further job that uses the same directory.
    """

    def __init__(self, directory: Path, run_id: str, earlier_entries: Sequence[Entry]) -> None:
        is_first_run = not earlier_entries or earlier_entries[0].run_id == run_id
        self._directory = directory if is_first_run else directory / f"run-{run_id}"
        self._files: dict[int, EventFile] = {}
        self._held_out_steps: list[int] = []  # the newest of each curve
        for entry in earlier_entries:
            if (entry.run_id, entry.type) == (run_id, "held_out"):
                self._select_curve(entry.saved_microbatches)

    def write_scalars(self, step: int, scalars: Mapping[str, float], *, is_held_out: bool) -> None:
        index = self._select_curve(step) if is_held_out else 0
        if index not in self._files:
            self._files[index] = EventFile(self._directory / f"earlier-{index}" if index else self._directory)
        self._files[index].write_scalars(step, scalars)

    def _select_curve(self, step: int) -> int:
        steps = self._held_out_steps
        index = next((index for index, newest_step in enumerate(steps) if newest_step <= step), len(steps))
        steps[index : index + 1] = [step]
        return index
