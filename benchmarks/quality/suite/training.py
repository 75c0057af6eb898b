"""Trains one job of the suite, in one process or on running workers."""

import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from safetensors.numpy import load_file
from threadpoolctl import threadpool_limits

from benchmarks.kinetic_trial import get_pids, wait_for_start
from benchmarks.quality.harness import Chain
from benchmarks.schedules import CUT_OFF_LENGTH_S, LATE_STAGE_POSITIONS
from kinetic import api
from kinetic.data.datasets import open_dataset
from kinetic.interfaces import Dataset, Model, Tensors
from kinetic.job.record import create_job_model
from kinetic.job.run import Run
from kinetic.worker.launcher import launch_local_run

Measurements = dict[str, float]
_REPOSITORY_PATH = str(Path(__file__).resolve().parents[3])
_POLL_SECONDS, _SCHEDULE_SECONDS = 0.05, 3600
_OUTAGE_PROGRESS = (0.001, 0.5, 0.93)


def open_job(config: api.JobConfig) -> tuple[Model, Dataset]:
    training = config.training
    dataset = open_dataset(config.data, seed=training.seed, total_frames=training.total_frames, epochs=None)
    return create_job_model(config, dataset, []), dataset


def evaluate_parameters(config: api.JobConfig, parameters: Tensors) -> float:
    model, dataset = open_job(config)
    with threadpool_limits(1):
        return model.evaluate(parameters, dataset.iterate_validation())["loss"]


def train_in_process(config: api.JobConfig, delay_steps: int) -> Tensors:
    """The delay falls from `delay_steps` at the first stage to 0 at the last, within the stages' lead limits."""
    model, dataset = open_job(config)
    microbatch_count, last_stage = config.training.microbatches_per_step, model.stage_count - 1

    def get_delay(stage: int, step: int) -> int:
        return delay_steps and int(
            min(-(delay_steps * (stage - last_stage) // last_stage), chain.get_lead_limit(stage))
        )

    chain = Chain(model, dataset.microbatch_count // microbatch_count, get_delay, microbatch_count=microbatch_count)
    with threadpool_limits(1):
        while chain.step < chain.step_count:
            chain.run_step()
    return chain.get_parameters()


def train_on_workers(config: api.JobConfig, lag: str, directory: Path) -> tuple[Tensors, Measurements]:
    """`lag` is a name of `benchmarks.schedules`, or "outages". The run must pass the audit."""
    measurements, leads, outage_starts = Measurements(), [0], list(_OUTAGE_PROGRESS if lag == "outages" else ())
    with launch_local_run(config, directory / "run", [_REPOSITORY_PATH], None) as (run, check_health):
        start_time, plan = wait_for_start(run, check_health), run.plan
        while len(get_pids(run)) < plan.stage_count * plan.replica_count:
            check_health()
        with nullcontext() if outage_starts else _inject_lag(run, lag, config.training.seed):
            while not run.is_complete(commit_records := run.read_commit_records()):
                check_health()
                record = commit_records[0]
                leads.append(record.step - record.feedback_step)
                if outage_starts and record.step >= outage_starts[0] * plan.step_count:
                    stall_seconds, lead_steps = _stop_last_stage(run, check_health)
                    print(f"outage at {outage_starts.pop(0)}: stall of {stall_seconds:.1f} s, lead of {lead_steps}")
                    measurements["stall_seconds"] = max(stall_seconds, measurements.get("stall_seconds", 0))
                time.sleep(_POLL_SECONDS)
        measurements |= {"seconds": time.time() - start_time, "lead_steps": statistics.median(leads)}
        api.export_checkpoint(run.location, directory / "final", is_final=True)
        if not (audit := api.audit_run(run.location)).is_verified:
            raise RuntimeError(f"the audit failed: {audit}")
    return load_file(directory / "final/model.safetensors"), measurements


@contextmanager
def _inject_lag(run: Run, lag: str, seed: int) -> Iterator[None]:
    command = [sys.executable, "-m", "benchmarks.lag", lag, f"--seed={seed}", f"--duration-s={_SCHEDULE_SECONDS}"]
    command += [f"--stages={run.plan.stage_count}", f"--replicas={run.plan.replica_count}"]
    command += ["--period-s=0.2"] if lag in LATE_STAGE_POSITIONS else []  # a twentieth of it must be a time slice
    command += [f"{stage}:{replica}:{pid}" for (stage, replica), pid in get_pids(run).items()]
    with subprocess.Popen([*command, f"--start-time={time.time()}"]) as injector:
        try:
            yield
        finally:
            injector.terminate()


def _stop_last_stage(run: Run, check_health: Callable[[], None]) -> tuple[float, int]:
    """Return the first stage's longest time without a step in `CUT_OFF_LENGTH_S`, and its lead at the end."""
    pids = [pid for (stage, _), pid in get_pids(run).items() if stage == run.plan.stage_count - 1]
    step, stall_seconds = -1, 0.0
    stopped_at = stepped_at = time.monotonic()
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        while (now := time.monotonic()) < stopped_at + CUT_OFF_LENGTH_S:
            check_health()
            stall_seconds = max(stall_seconds, now - stepped_at)
            if (record := run.read_commit_records()[0]).step > step:
                step, stepped_at = record.step, now
            time.sleep(_POLL_SECONDS)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    return stall_seconds, record.step - record.feedback_step
