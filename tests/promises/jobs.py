"""Starts a job on this machine, and sends signals to its workers."""

import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from kinetic.job.run import Run


@contextmanager
def launch_job(
    output_directory: Path, overrides: Iterable[str], environment: Mapping[str, str] | None = None
) -> Iterator["subprocess.Popen[bytes]"]:
    """Run `kinetic train` in `output_directory/run` while the context is open."""
    command = [sys.executable, "-m", "kinetic", "train", f"--run-dir={output_directory / 'run'}"]
    command += [f"--set={text}" for text in overrides]
    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "train.log").open("xb") as log:
        launcher = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, **(environment or {})})
    try:
        yield launcher
    finally:
        launcher.terminate()
        launcher.wait()


def list_overrides(settings: Mapping[str, object]) -> list[str]:
    return [f"{key}={value}" for key, value in settings.items()]


def list_pids(run: Run, stage: int) -> list[int]:
    """Return the process ids of the stage's own replicas, the leader's first."""
    commit_record, workers = run.read_commit_records()[stage], run.read_workers()
    members = sorted(commit_record.get_members(), key=lambda member: member.worker_id != commit_record.leader.worker_id)
    return [workers[member.worker_id].pid for member in members if not member.is_standby]


def inject_random_fault(run: Run, launcher_pid: int, generator: random.Random, stop_s_max: float) -> str:
    """Kill, or stop for up to `stop_s_max`, a leader, its followers, its stage or every worker. Describe the fault."""
    stage = generator.randrange(run.plan.stage_count)
    pids, all_pids = list_pids(run, stage), [worker.pid for worker in run.read_workers().values()]
    targets = {"leader": pids[:1], "followers": pids[1:], "stage": pids, "job": all_pids}
    target = generator.choice(list(targets))
    stop_s = None if generator.random() < 0.5 else generator.uniform(0, stop_s_max)
    interrupt_workers(launcher_pid, targets[target], stop_s)
    return f"{'kill' if stop_s is None else 'stop'} {target}"


def interrupt_workers(launcher_pid: int, pids: list[int], stop_s: float | None) -> None:
    """Stop those of `pids` that descend from the launcher for `stop_s`, or kill them if it is None."""
    processes = [item for item in psutil.Process(launcher_pid).children(recursive=True) if item.pid in pids]

    def send_signal(number: int) -> None:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    if stop_s is None:
        send_signal(signal.SIGKILL)
        return
    send_signal(signal.SIGSTOP)
    try:
        time.sleep(stop_s)
    finally:
        send_signal(signal.SIGCONT)
