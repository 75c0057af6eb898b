"""Writes scalars to a TensorBoard event file."""

import secrets
import time
from collections.abc import Mapping
from pathlib import Path


class EventFile:
    """Each call appends synchronously: TensorBoard's own writer thread ends at its first error, such as a full disk."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / f"events.out.tfevents.{int(time.time())}.{secrets.token_hex(4)}"

    def write_scalars(self, step: int, scalars: Mapping[str, float]) -> None:
        from tensorboard.compat.proto.event_pb2 import Event  # only `train` and `monitor` need the package
        from tensorboard.summary.writer.record_writer import RecordWriter

        values = [{"tag": tag, "simple_value": value} for tag, value in scalars.items()]
        self._path.parent.mkdir(exist_ok=True)
        with self._path.open("ab") as file:
            writer = RecordWriter(file)
            if not file.tell():
                writer.write(Event(wall_time=time.time(), file_version="brain.Event:2").SerializeToString())
            writer.write(Event(wall_time=time.time(), step=step, summary={"value": values}).SerializeToString())
