"""This machine's part of a Kinetic trial on a cluster. `benchmarks.multi_machine.compare` starts it.

Each rank runs `kinetic worker`. No batch is issued until every stage has saved its initial weights, so the first
stage's workers start last, once the observer has seen all others. The clock is that of `benchmarks.kinetic_trial`.
"""

import subprocess
import sys
import time
from functools import partial
from pathlib import Path

from benchmarks.kinetic_trial import (
    build_result,
    compute_metrics,
    get_workers,
    record_snapshots,
    require_no_failure,
    wait_for_commit_records,
    wait_for_start,
    write_job_file,
)
from benchmarks.multi_machine.timeline import open_run
from benchmarks.trial import Placement, Result, Trial, build_job, run_injector, run_trial_process
from kinetic import api
from kinetic.job.run import Run

READY_KEY = "benchmark/ready"
START_TIME_KEY = "benchmark/start_time"
POLL_INTERVAL_S = 0.1


def wait_for_value(run: Run, key: str) -> bytes:
    while not (records := run.store.get_records([key])):
        time.sleep(POLL_INTERVAL_S)
    return records[key].value


def serve_rank(trial: Trial, rank: int, job_file: Path) -> None:
    stage, host = rank // trial.replicas, f"rank-{rank}"
    command = [sys.executable, "-m", "kinetic", "worker", str(job_file), f"--data-dir={job_file.parent / 'data'}"]
    if stage == 0:
        with open_run(job_file) as run:
            wait_for_value(run, READY_KEY)
    worker = subprocess.Popen([*command, f"--stage={stage}", f"--failure-domain={host}"])
    with open_run(job_file) as run:
        start_time = float(wait_for_value(run, START_TIME_KEY))
        pids = {}
        while not pids:
            workers = get_workers(run, run.read_commit_records())
            pids = {slot: record.pid for slot, record in workers.items() if record.member.host == host}
    with run_injector(trial, pids, start_time):
        if worker.wait():
            raise RuntimeError(f"`kinetic worker` of rank {rank} exited with status {worker.returncode}")


def observe_job(trial: Trial, job_file: Path) -> Result:
    with open_run(job_file) as run:
        check_health = partial(require_no_failure, run)
        try:
            replica_count = trial.process_count - trial.replicas
            wait_for_commit_records(
                run,
                check_health,
                lambda commit_records: (
                    sum(len(commit_record.replicas) for commit_record in commit_records.values()) >= replica_count
                ),
            )
            run.store.swap_record(READY_KEY, 0, b"1")
            start_time = wait_for_start(run, check_health)
            run.store.swap_record(START_TIME_KEY, 0, str(start_time).encode())
            recorder = record_snapshots(trial, run, check_health, start_time, POLL_INTERVAL_S)
            wait_for_commit_records(run, check_health, run.is_complete)
            return build_result(trial, run, recorder, compute_metrics(run.read_commit_records()))
        finally:
            api.stop_run(job_file)


def run_trial(trial: Trial, directory: Path, placement: Placement) -> Result | None:
    if trial.stages < 2:
        raise ValueError(f"a trial on a cluster needs stages >= 2, got {trial.stages}")
    job_file = directory / "job.toml"
    write_job_file(build_job(trial), placement.store, placement.credentials, job_file)
    if placement.rank < trial.process_count:
        return serve_rank(trial, placement.rank, job_file)
    return observe_job(trial, job_file)


if __name__ == "__main__":
    run_trial_process(run_trial)
