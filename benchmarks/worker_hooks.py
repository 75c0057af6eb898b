"""Instruments the workers of a trial from outside the product: step times, a common start, and a slow link.

A supervisor calls the `install_` functions before it forks its workers. They share files with the observer.
"""

import asyncio
import itertools
import mmap
import os
import struct
import time
from collections import deque
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from kinetic.network.connection import Connection
from kinetic.protocol.stage.allocator import Allocator
from kinetic.protocol.stage.stepper import Stepper
from tests.hooks import create_hook_environment

_DIRECTORY_VARIABLE, _START_NAME = "KINETIC_BENCHMARK_DIRECTORY", "start.json"
_STEP = struct.Struct("<IId")  # the stage, the step and its Unix time
_STEP_COUNT_MAX = 1 << 18  # of one process


class Start(msgspec.Struct):
    delay_s: float  # of each direction of a slow link
    slow_addresses: dict[int, set[str]]  # by process id, the peers behind a slow link


def create_environment(directory: Path, *hooks: Callable[[], None]) -> dict[str, str]:
    variables = [create_hook_environment(f"{__name__}:{hook.__name__}").items() for hook in hooks]
    return {_DIRECTORY_VARIABLE: str(directory), **dict(itertools.chain(*variables))}


def write_start(directory: Path, start: Start) -> None:
    (path := directory / f"{_START_NAME}.partial").write_bytes(msgspec.json.encode(start))
    path.rename(directory / _START_NAME)


def read_steps(directory: Path) -> np.ndarray:
    """Return every step that a leader has made, in the order of time. Those that were rolled back are included."""
    dtype = [("stage", "<u4"), ("step", "<u4"), ("time", "<f8")]
    steps = np.concatenate([np.fromfile(path, dtype) for path in directory.glob("*.steps")])
    return np.sort(steps[steps["step"] > 0], order="time")


def install_step_log() -> None:
    """A shared mapping costs no system call for a step, and survives SIGKILL."""
    close_due_step = Stepper.close_due_step

    @cache  # A supervisor makes no step, so each worker has its own.
    def open_log() -> mmap.mmap:
        with Path(os.environ[_DIRECTORY_VARIABLE], f"{os.getpid()}.steps").open("w+b") as file:
            file.truncate(_STEP.size * _STEP_COUNT_MAX)
            return mmap.mmap(file.fileno(), 0)

    def close_logged_step(stepper: Stepper, **options: Any) -> bool:
        if is_closed := close_due_step(stepper, **options):
            open_log().write(_STEP.pack(stepper._stage, stepper.step, time.time()))
        return is_closed

    Stepper.close_due_step = close_logged_step


def install_start_barrier() -> None:
    """The first stage issues no batch before `write_start`."""
    assign_batches = Allocator.assign_batches

    def assign_batches_after_start(*arguments: Any) -> None:
        if _read_start():
            assign_batches(*arguments)

    Allocator.assign_batches = assign_batches_after_start


def install_slow_links() -> None:
    connection_made = Connection.connection_made

    def connect_delayed_stream(connection: Connection, transport: Any) -> None:
        connection_made(connection, DelayedStream(connection, transport))

    Connection.connection_made = connect_delayed_stream


class DelayedStream:
    """Delays the writes and the close of a transport whose peer is behind the slow link, and keeps their order."""

    def __init__(self, connection: Connection, transport: asyncio.Transport) -> None:
        self._connection, self._transport = connection, transport
        self.queue: deque[Callable[[], None]] = deque()

    def __getattr__(self, name: str) -> Any:
        method, delay_s = getattr(self._transport, name), name.startswith(("write", "close")) and self.get_delay()
        return partial(self._queue_call, delay_s, method) if delay_s else method

    def get_delay(self) -> float:
        start = _read_start()
        return (
            start.delay_s
            if start and self._connection.probe_address in start.slow_addresses.get(os.getpid(), ())
            else 0.0
        )

    def _queue_call(self, delay_s: float, method: Callable[..., None], *arguments: Any) -> None:
        self.queue.append(partial(method, *arguments))
        asyncio.get_running_loop().call_later(delay_s, self._run_oldest_call)

    def _run_oldest_call(self) -> None:
        call = self.queue.popleft()
        if not self._transport.is_closing():
            call()


def _read_start() -> Start | None:
    try:
        return _load_start()
    except FileNotFoundError:
        return None


@cache
def _load_start() -> Start:
    return msgspec.json.decode(Path(os.environ[_DIRECTORY_VARIABLE], _START_NAME).read_bytes(), type=Start)
