"""Record what clients see of a job while faults are injected into it, then check the record.

    python -m tests.promises.observe RUN --output DIR [--duration-s 600]

RUN is a run directory or a cluster's job file. Observation ends after --duration-s, on SIGTERM or Ctrl-C, or when the
job is complete. Remove all faults before then, and keep a cluster's workers running until this command has exited.
The report goes to DIR/report.json, and the exit code is 1 if a promise was violated.

Disk use is measured only for workers on the same machine. On a cluster, also run this command with --only-usage on the
workers' machines, copy their output directories into DIR, and run `python -m tests.promises.check DIR`.
"""

import argparse
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

from kinetic.errors import KineticError
from kinetic.job.run import Run
from tests.promises import check, events, samplers

Sampler = Callable[[Run], Iterator[events.Event]]

DEFAULT_PERIODS_S = {
    "commit_records": 0.05,
    "status": 5.0,
    "versions": 5.0,
    "blocks": 60.0,
    "checkpoints": 30.0,
    "usage": 5.0,
}
OPEN_TIMEOUT_S = 300.0
END_TIMEOUT_S = 60.0


def open_run(location: Path) -> Run:
    """Wait until the job exists and the store answers."""
    deadline = time.monotonic() + OPEN_TIMEOUT_S
    while True:
        try:
            return Run(location)
        except KineticError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class Observer:
    """Records into `output_directory` while the context is open. A sampler without a positive period does not run."""

    def __init__(
        self, location: Path, output_directory: Path, periods_s: dict[str, float], checkpoint_timeout_s: float = 120
    ) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        if any(output_directory.iterdir()):
            raise KineticError(f"the output directory {output_directory} is not empty")
        self._output_directory = output_directory
        self._periods_s = {name: period_s for name, period_s in periods_s.items() if period_s}
        self._samplers: dict[str, Sampler] = {
            "commit_records": samplers.CommitRecordSampler(),
            "status": samplers.sample_status,
            "versions": samplers.sample_versions,
            "blocks": samplers.BlockSampler(),
            "checkpoints": samplers.CheckpointSampler(output_directory / "checkpoints", checkpoint_timeout_s),
            "usage": samplers.sample_usage,
            "end": samplers.sample_end,
        }
        self.run = open_run(location)
        self._is_stopping, self._is_stopping_commit_records = threading.Event(), threading.Event()
        self._threads = {
            name: threading.Thread(target=self._repeat_sampler, args=(name, open_run(location)), daemon=True)
            for name in self._periods_s
        }

    def __enter__(self) -> Self:
        if "commit_records" in self._periods_s:
            start = events.Start(self.run.job.run_id, self.run.plan, samplers.measure_admission_bytes(self.run))
            events.append_event(self._get_path("commit_records"), start)
        for thread in self._threads.values():
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopping.set()
        # Commit records are read until a pending checkpoint has ended, or that wait would count as a gap in saved
        # progress.
        for name, thread in self._threads.items():
            if name != "commit_records":
                thread.join()
        self._is_stopping_commit_records.set()
        for thread in self._threads.values():
            thread.join()
        deadline = time.monotonic() + END_TIMEOUT_S
        with self.run:
            # In this order, the blocks cover the final commit records, and the final commit records cover all earlier
            # samples.
            for name in (
                ("commit_records", "commit_records", "end", "blocks") if "commit_records" in self._periods_s else ()
            ):
                while not self._call_sampler(name, self.run) and time.monotonic() < deadline:
                    time.sleep(0.5)

    def _get_path(self, name: str) -> Path:
        return self._output_directory / f"{name}.events.jsonl"

    def _call_sampler(self, name: str, run: Run) -> bool:
        try:
            for event in self._samplers[name](run):
                events.append_event(self._get_path(name), event)
        except Exception as error:
            is_expected = isinstance(error, KineticError)
            message = str(error) if is_expected else traceback.format_exc()
            events.append_event(self._get_path(name), events.Failure(name, message, is_expected))
            return False
        return True

    def _repeat_sampler(self, name: str, run: Run) -> None:
        is_stopping = self._is_stopping_commit_records if name == "commit_records" else self._is_stopping
        with run:
            while not is_stopping.wait(self._periods_s[name]):
                self._call_sampler(name, run)


def is_job_complete(run: Run) -> bool:
    try:
        return run.is_complete(run.read_commit_records())
    except KineticError:
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path, metavar="RUN")
    parser.add_argument("--output", type=Path, required=True, help="a new or empty directory")
    parser.add_argument("--duration-s", type=float, default=float("inf"))
    parser.add_argument("--only-usage", action="store_true", help="record only this machine's disk and memory use")
    parser.add_argument("--checkpoint-timeout-s", type=float, default=120.0)
    for name, period_s in DEFAULT_PERIODS_S.items():
        parser.add_argument(f"--{name}-s", type=float, default=period_s, help=f"period; 0: never (default {period_s})")
    check.add_limit_arguments(parser)
    options = parser.parse_args()
    names = ["usage"] if options.only_usage else list(DEFAULT_PERIODS_S)
    periods_s = {name: getattr(options, f"{name}_s") for name in names}
    is_interrupted = threading.Event()
    try:
        with Observer(options.run, options.output, periods_s, options.checkpoint_timeout_s) as observer:
            for number in (signal.SIGINT, signal.SIGTERM):
                signal.signal(number, lambda *_: is_interrupted.set())
            deadline = time.monotonic() + options.duration_s
            while time.monotonic() < deadline and not is_job_complete(observer.run) and not is_interrupted.wait(1):
                pass
    except KineticError as error:
        parser.error(str(error))
    if not options.only_usage:
        sys.exit(check.write_report(options.output, check.parse_limits(options)))


if __name__ == "__main__":
    main()
