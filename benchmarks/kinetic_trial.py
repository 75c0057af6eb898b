"""Run one Kinetic trial: `python -m benchmarks.kinetic_trial TRIAL_JSON DIRECTORY` writes DIRECTORY/result.json.

The clock starts when every stage has saved its initial weights, which precedes the first microbatch. It stops when the
last microbatch's update is saved at every stage. Snapshots hold saved weights only. A failed audit fails the trial.
"""

import os
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.clips import write_pareto_clips
from benchmarks.schedules import CLIP_SCHEDULE_NAMES, Slot
from benchmarks.snapshots import SnapshotRecorder
from benchmarks.trial import (
    Result,
    Trial,
    build_job,
    evaluate_snapshots,
    open_job,
    run_injector,
    run_trial_process,
    split_cores,
)
from kinetic import api
from kinetic.protocol.records import CommitRecord, WorkerRecord
from kinetic.runtime.job import open_job_dataset
from kinetic.runtime.process.launcher import launch_local_run
from kinetic.runtime.run import Run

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


def wait_for_commit_records(
    run: Run, check_health: Callable[[], None], predicate: Callable[[dict[int, CommitRecord]], bool]
) -> float:
    """Return the last Unix time at which `predicate` is known to have been false, or else the time of the call."""
    false_at = time.time()
    while True:
        read_at = time.time()
        if predicate(run.read_commit_records()):
            return false_at
        false_at = read_at
        check_health()
        time.sleep(POLL_INTERVAL_S / 4)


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


def compute_window_frames(trial: Trial, run: Run) -> float:
    """Return how many frames K and the buffer allow to await their true gradient at one stage."""
    model, _, training = open_job(trial)
    row_bytes = trial.width * (2 if training.wire_dtype == "bfloat16" else 4) + 4
    # A replica holds the input, the output, space for the gradient and the weights of the forward pass.
    step_bytes = 3 * row_bytes * trial.step_frames / trial.replicas + len(
        model.create_optimizer(1, None).dump_weights()
    )
    return min(run.plan.max_staleness_steps, run.plan.buffer_bytes / step_bytes) * trial.step_frames


def compute_metrics(commit_records: Mapping[int, CommitRecord]) -> dict[str, float]:
    """Round trips are the upper edges of the histogram buckets that hold the median and the 99th percentile."""
    counts = sum((Counter(replica.round_trips) for replica in commit_records[0].replicas), Counter())
    buckets = np.percentile(list(counts.elements()), [50, 99], method="higher")
    replicas = [replica for commit_record in commit_records.values() for replica in commit_record.replicas]
    return {
        "round_trip_p50_ms": round(2 ** ((buckets[0] + 1) / 8)),
        "round_trip_p99_ms": round(2 ** ((buckets[1] + 1) / 8)),
        "step_count_min": min(commit_record.step for commit_record in commit_records.values()),
        "failover_count": sum(commit_record.term - 1 for commit_record in commit_records.values()),
        "restart_count": sum(replica.restart_count for replica in replicas),
        "interim_count": sum(replica.interim_count for replica in replicas),
    }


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
        metrics=metrics,
    )


def create_config(trial: Trial, directory: Path) -> api.JobConfig:
    job = build_job(trial)
    if trial.lag in CLIP_SCHEDULE_NAMES:
        if trial.data_path is None:
            raise ValueError(f"lag={trial.lag} needs data_path, because the built-in generator has no clips")
        write_pareto_clips(Path(trial.data_path), directory / "clips", trial.microbatch_frames, trial.seed)
        job["data"] |= {"path": str(directory / "clips"), "unit": "clips"}
    return msgspec.convert(job, api.JobConfig)


def run_trial(trial: Trial, directory: Path) -> Result:
    config, run_directory = create_config(trial, directory), directory / "run"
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
        metrics = compute_metrics(run.read_commit_records())
    os.sched_setaffinity(0, all_cores)
    with Run(run_directory) as run:
        result = build_result(trial, run, recorder, metrics)
        if not result.error and trial.system == "synthetic":
            result.metrics["window_frames"] = compute_window_frames(trial, run)
    cpu_s = np.array([end_cpu_s.get(pid, 0.0) - start_cpu_s.get(pid, 0.0) for _, pid in sorted(pids.items())])
    result.busy_fractions = (cpu_s.reshape(trial.stages, -1).mean(axis=1) / recorder.snapshots[-1][0]).round(3).tolist()
    return result


if __name__ == "__main__":
    run_trial_process(run_trial)
