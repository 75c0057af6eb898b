"""Run one Kinetic trial: `python -m benchmarks.kinetic_trial TRIAL_JSON DIRECTORY` writes DIRECTORY/result.json.

The clock starts when every stage has saved its initial weights, which precedes the first microbatch. It stops when the
last microbatch's update is saved at every stage. Snapshots hold saved weights only. A failed audit fails the trial.
"""

import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.lag import Slot
from benchmarks.trial import (
    SNAPSHOT_COUNT,
    Result,
    Trial,
    build_job,
    evaluate_snapshots,
    open_job,
    run_injector,
    split_cores,
)
from kinetic import api
from kinetic.interfaces import Tensors
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import Head
from kinetic.runtime.launcher import launch_local_run
from kinetic.runtime.run import Run

POLL_INTERVAL_S = 0.02


def get_pids(run: Run, heads: Mapping[int, Head]) -> dict[Slot, int]:
    """Return the process id of each (stage, replica index), where replica 0 is the stage's leader."""
    pids, workers = {}, run.read_workers()
    for stage, head in heads.items():
        stage_pids = {worker_id: worker.pid for worker_id, worker in workers.items() if worker.stage == stage}
        ordered_pids = [stage_pids.pop(head.leader.worker_id), *stage_pids.values()]
        pids |= {(stage, replica): pid for replica, pid in enumerate(ordered_pids)}
    return pids


def read_cpu_seconds(pids: Mapping[Slot, int]) -> dict[int, float]:
    return {pid: sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids.values()}


def wait_for_heads(run: Run, check_health: Callable[[], None], predicate: Callable[[dict[int, Head]], bool]) -> None:
    while not predicate(run.read_heads()):
        check_health()
        time.sleep(POLL_INTERVAL_S / 4)


def compute_window_frames(trial: Trial, run: Run) -> float:
    """Return how many frames K and the buffer allow to await their true gradient at one stage."""
    model, _, training = open_job(trial)
    row_bytes = trial.width * (2 if training.wire_dtype == "bfloat16" else 4) + 4
    # A replica holds the input, the output, space for the gradient and the weights of the forward pass.
    step_bytes = 3 * row_bytes * trial.step_frames / trial.replicas + len(
        model.create_optimizer(1, None).dump_weights()
    )
    return min(run.plan.max_staleness_steps, run.plan.buffer_bytes / step_bytes) * trial.step_frames


def compute_round_trip_metrics(head: Head) -> dict[str, float]:
    """Return the upper edges of the histogram buckets that hold the median and the 99th percentile."""
    counts = sum((Counter(replica.round_trips) for replica in head.replicas), Counter())
    buckets = np.percentile(list(counts.elements()), [50, 99], method="higher")
    return {
        f"round_trip_p{rank}_ms": round(2 ** ((bucket + 1) / 8)) for rank, bucket in zip((50, 99), buckets, strict=True)
    }


def record_snapshots(run: Run, check_health: Callable[[], None], start_time: float) -> list[tuple[float, Tensors]]:
    """Poll until every batch is saved at every stage. Return (seconds since `start_time`, parameters)."""
    snapshots, snapshot_index, saved_count = [], 0, 0
    while saved_count < run.plan.batch_count:
        check_health()
        time.sleep(POLL_INTERVAL_S)
        heads = run.read_heads().values()
        ledgers = [decode_ids(head.commit.state.applied) for head in heads]
        saved_count = len(ledgers[0].intersection(*ledgers))
        if (index := SNAPSHOT_COUNT * saved_count // run.plan.batch_count) > snapshot_index:
            snapshot_index, parameters = index, run.fetch_saved_parameters()
            snapshots.append((time.time() - start_time, parameters))
    return snapshots


def run_trial(trial: Trial, directory: Path) -> Result:
    config, run_directory = msgspec.convert(build_job(trial), api.JobConfig), directory / "run"
    all_cores, (system_cores, other_cores) = os.sched_getaffinity(0), split_cores(trial)
    os.sched_setaffinity(0, system_cores)  # inherited by the workers, including restarted ones
    with launch_local_run(config, run_directory, [], None) as (run, check_health):
        os.sched_setaffinity(0, all_cores)
        wait_for_heads(
            run, check_health, lambda heads: sum(bool(head.commit) for head in heads.values()) == trial.stages
        )
        start_time = time.time()
        while len(pids := get_pids(run, run.read_heads())) < trial.process_count:
            check_health()
        start_cpu_s = read_cpu_seconds(pids)
        with run_injector(trial, pids, start_time):
            os.sched_setaffinity(0, other_cores)
            snapshots = record_snapshots(run, check_health, start_time)
            pids = get_pids(run, run.read_heads())
            end_cpu_s = read_cpu_seconds(pids)
        wait_for_heads(run, check_health, run.is_complete)
        metrics = compute_round_trip_metrics(run.read_heads()[0])
        if trial.system == "synthetic":
            metrics["window_frames"] = compute_window_frames(trial, run)
        frame_count = run.plan.microbatch_count * trial.microbatch_frames
    os.sched_setaffinity(0, all_cores)
    if not (audit := api.audit_run(run_directory)).is_verified:
        findings = (audit.violations, audit.unverified_ranges, audit.unverified_checks)
        return Result(trial, error=f"the audit failed: {msgspec.json.encode(findings).decode()}")
    duration_s = snapshots[-1][0]
    cpu_s = np.array([end_cpu_s[pid] - start_cpu_s.get(pid, 0.0) for _, pid in sorted(pids.items())])
    return Result(
        trial,
        duration_s=duration_s,
        frame_count=frame_count,
        curve=evaluate_snapshots(trial, snapshots),
        busy_fractions=(cpu_s.reshape(trial.stages, -1).mean(axis=1) / duration_s).round(3).tolist(),
        metrics=metrics,
    )


if __name__ == "__main__":
    output_directory = Path(sys.argv[2])
    trial_result = run_trial(msgspec.json.decode(sys.argv[1], type=Trial), output_directory)
    (output_directory / "result.json").write_bytes(msgspec.json.encode(trial_result))
