"""Run one Kinetic trial: `python -m benchmarks.kinetic_trial TRIAL_JSON DIRECTORY` writes DIRECTORY/result.json.

The clock starts when every stage has saved its initial weights, which precedes the first microbatch. It stops when the
last microbatch's update is saved at every stage. Snapshots hold saved weights only. A failed audit fails the trial.
"""

import json
import os
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil

from benchmarks import worker_hooks
from benchmarks.clips import write_pareto_clips
from benchmarks.schedules import CLIP_SCHEDULE_NAMES, Slot
from benchmarks.snapshots import SnapshotRecorder
from benchmarks.trial import (
    Result,
    Trial,
    build_job,
    compute_step_metrics,
    evaluate_snapshots,
    run_injector,
    run_trial_process,
    split_cores,
)
from kinetic import api
from kinetic.errors import KineticError
from kinetic.job.record import open_job_dataset
from kinetic.job.run import Run
from kinetic.monitor.status.lost_time import compute_lost_time
from kinetic.protocol.records import CommitRecord, WorkerRecord
from kinetic.worker.launcher import launch_local_run

POLL_INTERVAL_S = 0.02


def get_workers(run: Run, commit_records: Mapping[int, CommitRecord]) -> dict[Slot, WorkerRecord]:
    """Return the worker of each (stage, replica index), where replica 0 is the stage's leader unless a guest leads."""
    slots, workers = {}, run.read_workers()
    for stage, commit_record in commit_records.items():
        stage_workers = [worker for worker in workers.values() if worker.stage == stage]
        ordered = sorted(stage_workers, key=lambda worker: worker.member != commit_record.leader)
        slots |= {(stage, replica): worker for replica, worker in enumerate(ordered)}
    return slots


def get_pids(run: Run) -> dict[Slot, int]:
    return {slot: worker.pid for slot, worker in get_workers(run, run.read_commit_records()).items()}


def read_cpu_seconds(pids: Mapping[Slot, int]) -> dict[int, float]:
    """A killed worker that has not restarted yet is left out."""
    return {pid: sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids.values() if psutil.pid_exists(pid)}


def require_no_failure(run: Run) -> None:
    if failure := run.read_control().failure:
        raise KineticError(f"the job failed at {failure}")


def wait_for_commit_records(
    run: Run,
    check_health: Callable[[], None],
    predicate: Callable[[dict[int, CommitRecord]], bool],
    interval_s: float = POLL_INTERVAL_S / 4,
) -> float:
    """Return the last Unix time at which `predicate` is known to have been false, or else the time of the call."""
    false_at = time.time()
    while True:
        read_at = time.time()
        if predicate(run.read_commit_records()):
            return false_at
        false_at = read_at
        check_health()
        time.sleep(interval_s)


def wait_for_start(run: Run, check_health: Callable[[], None]) -> float:
    """Wait until every stage has saved its initial weights. Return the Unix time at which the clock starts."""
    stage_count = run.plan.stage_count
    return wait_for_commit_records(
        run,
        check_health,
        lambda commit_records: (
            sum(bool(commit_record.commit) for commit_record in commit_records.values()) == stage_count
        ),
    )


def compute_metrics(commit_records: Mapping[int, CommitRecord]) -> dict[str, float]:
    """Round trips are the upper edges of the histogram buckets that hold the median and the 99th percentile."""
    counts = sum((Counter(replica.round_trips) for replica in commit_records[0].replicas), Counter())
    buckets = np.percentile(list(counts.elements()) or [0], [50, 99], method="higher")
    replicas = [replica for commit_record in commit_records.values() for replica in commit_record.replicas]
    return {
        "round_trip_p50_ms": round(2 ** ((buckets[0] + 1) / 8)),
        "round_trip_p99_ms": round(2 ** ((buckets[1] + 1) / 8)),
        "step_count_min": min(commit_record.step for commit_record in commit_records.values()),
        "failover_count": sum(record.term - record.epoch - 1 for record in commit_records.values()),
        "restart_count": sum(replica.restart_count for replica in replicas),
        "interim_count": sum(replica.interim_count for replica in replicas),
    }


def compute_lost_metrics(run: Run) -> dict[str, float]:
    """Return what the job reports as lost, for a comparison with the duration of a run without lag."""
    lost = compute_lost_time(run.plan, run.read_commit_records())
    return {f"lost_{name}_s": getattr(lost, f"{name}_seconds") for name in ("lag", "failure", "other") if lost}


def record_snapshots(
    trial: Trial, run: Run, check_health: Callable[[], None], start_time: float, interval_s: float = POLL_INTERVAL_S
) -> SnapshotRecorder:
    """Poll until every batch is saved at every stage."""
    recorder = SnapshotRecorder(run, start_time, trial.snapshot_count)
    while not recorder.is_finished:
        check_health()
        time.sleep(interval_s)
        recorder.record_commits(run.read_commit_records())
    return recorder


def count_frames(run: Run) -> int:
    if run.config.data.unit != "clips":
        return run.plan.microbatch_count * run.config.data.microbatch_frames
    dataset = open_job_dataset(run.config)
    batches = (dataset.read_microbatches(range(index, index + 1)) for index in range(run.plan.microbatch_count))
    return sum(int(batch.lengths.sum()) for batch in batches)


def build_result(trial: Trial, run: Run, recorder: SnapshotRecorder, metrics: dict[str, float]) -> Result:
    """Audit and evaluate a complete run. On a cluster, its workers must still be running."""
    if not (audit := api.audit_run(run.location)).is_verified:
        findings = (audit.violations, audit.unverified_ranges, audit.unverified_checks)
        return Result(trial, error=f"the audit failed: {msgspec.json.encode(findings).decode()}")
    return Result(
        trial,
        duration_s=recorder.snapshots[-1][0],
        frame_count=count_frames(run),
        curve=evaluate_snapshots(trial, recorder.snapshots),
        numerics_shares=recorder.compute_numerics_shares(),
        metrics=metrics | compute_lost_metrics(run),
    )


def create_job(trial: Trial, directory: Path) -> dict[str, dict[str, Any]]:
    """Return the tables of the job file. Write the clips of a schedule that has them to `directory`."""
    job = build_job(trial)
    if trial.lag in CLIP_SCHEDULE_NAMES:
        if trial.data_path is None:
            raise ValueError(f"lag={trial.lag} needs data_path, because the built-in generator has no clips")
        write_pareto_clips(Path(trial.data_path), directory / "clips", trial.microbatch_frames, trial.seed)
        job["data"] |= {"path": str(directory / "clips"), "unit": "clips"}
    return job


def write_job_file(tables: dict[str, dict[str, Any]], store: str, credentials: str, path: Path) -> None:
    tables = tables | {"cluster": tables["cluster"] | {"store": store, "credentials": credentials}}
    lines = [f"{table}.{key} = {json.dumps(value)}\n" for table in tables for key, value in tables[table].items()]
    path.write_text("".join(lines), encoding="utf-8")


def run_trial(trial: Trial, directory: Path) -> Result:
    config, run_directory = msgspec.convert(create_job(trial, directory), api.JobConfig), directory / "run"
    os.environ.update(worker_hooks.create_environment(directory, worker_hooks.install_step_log))
    all_cores, (system_cores, other_cores) = os.sched_getaffinity(0), split_cores(trial)
    os.sched_setaffinity(0, system_cores)  # inherited by the workers, including restarted ones
    with launch_local_run(config, run_directory, [], None) as (run, check_health):
        os.sched_setaffinity(0, all_cores)
        start_time = wait_for_start(run, check_health)
        while len(pids := get_pids(run)) < trial.process_count:
            check_health()
        start_cpu_s = read_cpu_seconds(pids)
        with run_injector(trial, pids, start_time):
            os.sched_setaffinity(0, other_cores)
            recorder = record_snapshots(trial, run, check_health, start_time)
            pids = get_pids(run)
            end_cpu_s = read_cpu_seconds(pids)
        wait_for_commit_records(run, check_health, run.is_complete)
        metrics = compute_metrics(run.read_commit_records()) | compute_step_metrics(worker_hooks.read_steps(directory))
    os.sched_setaffinity(0, all_cores)
    with Run(run_directory) as run:
        result = build_result(trial, run, recorder, metrics)
    cpu_s = np.array([end_cpu_s.get(pid, 0.0) - start_cpu_s.get(pid, 0.0) for _, pid in sorted(pids.items())])
    result.busy_fractions = (cpu_s.reshape(trial.stages, -1).mean(axis=1) / recorder.snapshots[-1][0]).round(3).tolist()
    return result


if __name__ == "__main__":
    run_trial_process(run_trial)
