"""The part of `benchmarks.detection` that runs in the workers. A shared file names the one that is slowed."""

import mmap
import os
import struct
import time
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

from benchmarks import worker_hooks
from kinetic.network.connection import Connection
from kinetic.protocol.lag import LagDetector
from kinetic.worker.driver import Driver

DIRECTORY_VARIABLE = "KINETIC_DETECTION_DIRECTORY"
FAULT = struct.Struct("<Idd")  # a process id, the factor of its passes, and the delay of its messages


@cache
def open_fault() -> mmap.mmap:
    with Path(os.environ[DIRECTORY_VARIABLE], "fault").open("r+b") as file:
        return mmap.mmap(file.fileno(), 0)


def read_own_fault() -> tuple[float, float]:
    pid, factor, delay_s = FAULT.unpack(open_fault())
    return (factor, delay_s) if pid == os.getpid() else (1.0, 0.0)


class _DelayedStream(worker_hooks.DelayedStream):
    def get_delay(self) -> float:
        return read_own_fault()[1] or (1e-6 if self.queue else 0.0)


def install_detection_hooks() -> None:
    update_verdict, run_pass, connection_made = LagDetector._update_verdict, Driver.run_pass, Connection.connection_made

    def log_verdict(detector: LagDetector, now: float) -> None:
        was_slow = detector.is_slow
        update_verdict(detector, now)
        if detector.is_slow != was_slow:
            with Path(os.environ[DIRECTORY_VARIABLE], "changes").open("a") as file:
                file.write(f"{time.time()} {os.getpid()} {int(detector.is_slow)}\n")

    def call_slowly(function: Callable[[], Any]) -> Any:
        started_at, result = time.monotonic(), function()
        if (factor := read_own_fault()[0]) > 1:
            time.sleep((factor - 1) * (time.monotonic() - started_at))
        return result

    LagDetector._update_verdict = log_verdict
    Driver.run_pass = lambda driver, function, *arguments: run_pass(driver, partial(call_slowly, function), *arguments)
    Connection.connection_made = lambda connection, transport: connection_made(
        connection, _DelayedStream(connection, transport)
    )
