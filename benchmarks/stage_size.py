"""Train PyTorch stages of a given size with default settings, and compare the goodput with their bare passes.

    python -m benchmarks.stage_size --parameters 20e6 --replicas 4 --frames 2048 --steps 40

The workers get one core each. It prints one line of JSON; `pass_share` is the time that the first stage's forward and
backward passes take in one process, over the time of a step.
"""

import argparse
import itertools
import json
import math
import os
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import torch
from torch import nn

from kinetic import api
from kinetic.config import load_config
from kinetic.runtime.evaluation import create_evaluator
from kinetic.runtime.job import Job, create_job_model, list_import_paths, open_job_dataset
from kinetic.runtime.process.launcher import launch_local_run
from kinetic.runtime.run import Run

LAYER_COUNT = 6
POLL_SECONDS = 0.1
WARM_UP_STEPS = 4
EVALUATION_FRAMES = 4096


def build_model(feature_count: int, class_count: int, stage_count: int, width: int) -> list[nn.Module]:
    def build_layers() -> list[nn.Module]:
        return [item for _ in range(LAYER_COUNT) for item in (nn.Linear(width, width), nn.LayerNorm(width), nn.SiLU())]

    stages = [nn.Sequential(*build_layers()) for _ in range(stage_count)]
    stages[0].insert(0, nn.Linear(feature_count, width))
    stages[-1].append(nn.Linear(width, class_count))
    return list(stages)


def time_bare_passes(job: Job) -> float:
    """Return the median seconds of the first stage's forward and backward pass of one batch."""
    torch.set_num_threads(1)
    model = create_job_model(job.config, open_job_dataset(job.config), [], job.model_profile, is_validated=True)
    stages = [model.create_stage(stage) for stage in range(model.stage_count)]
    weights = [
        item.load_weights(model.create_optimizer(stage, None).dump_weights()) for stage, item in enumerate(stages)
    ]
    payload, stashes = b"", []
    for stage, handle in zip(stages, weights, strict=True):
        payload, stash = stage.forward(handle, range(1), payload, accumulate=False, is_backlogged=False)
        stashes.append(stash)
    for stage, stash in zip(stages[-2:0:-1], stashes[-2:0:-1], strict=True):
        payload = stage.backward(stash, payload, accumulate=False)
    durations = []
    for _ in range(3):
        started_at = time.monotonic()
        stash = stages[0].forward(weights[0], range(1), b"", accumulate=True, is_backlogged=False)[1]
        stages[0].backward(stash, payload, accumulate=True)
        durations.append(time.monotonic() - started_at)
        stages[0].take_update(is_remote=False)
        stages[0].take_feedback(is_remote=False)
    return statistics.median(durations)


def pin_workers(run: Run, worker_count: int) -> None:
    """Give each worker a core of its own, as on one-core machines."""
    while len(workers := run.read_workers()) < worker_count:
        time.sleep(POLL_SECONDS)
    for worker, core in zip(workers.values(), itertools.cycle(sorted(os.sched_getaffinity(0)))):
        for thread in psutil.Process(worker.pid).threads():
            os.sched_setaffinity(thread.id, [core])


def add_job_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--parameters", type=float, default=20e6, help="of each stage's hidden layers")
    parser.add_argument("--stages", type=int, default=2)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--frames", type=int, default=2048, help="of each replica and step")
    parser.add_argument("--set", action="append", default=[], dest="overrides", metavar="TABLE.KEY=VALUE")


def list_overrides(options: argparse.Namespace, step_count: int) -> list[str]:
    return [
        "model.factory=benchmarks.stage_size:build_model",
        f"model.arguments.width={8 * int(math.sqrt(options.parameters / LAYER_COUNT) / 8)}",
        f"model.stages={options.stages}",
        f"cluster.replicas={options.replicas}",
        f"data.microbatch_frames={options.frames}",
        f"training.microbatches_per_step={options.replicas}",
        f"training.total_frames={step_count * options.replicas * options.frames}",
        "training.learning_rate=2e-4",
        *options.overrides,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_job_options(parser)
    parser.add_argument("--steps", type=int, default=40)
    options = parser.parse_args()
    if options.steps < WARM_UP_STEPS + 2:
        parser.error(f"--steps must be at least {WARM_UP_STEPS + 2}")
    config, import_paths = load_config(None, list_overrides(options, options.steps)), list_import_paths(None)
    reached_at: dict[int, float] = {}  # when each step was first seen at every stage
    with tempfile.TemporaryDirectory() as directory:
        with launch_local_run(config, Path(directory), import_paths, None) as (run, check_health):
            pin_workers(run, options.stages * options.replicas)
            while not run.is_complete(commit_records := run.read_commit_records()):
                check_health()
                step = min((commit_record.step for commit_record in commit_records.values()), default=0)
                if WARM_UP_STEPS <= step < options.steps:
                    reached_at.setdefault(step, time.monotonic())
                time.sleep(POLL_SECONDS)
            job, parameters = run.job, run.fetch_saved_parameters()
        is_verified = api.audit_run(directory).is_verified
    loss = create_evaluator(job.config, import_paths)(parameters, EVALUATION_FRAMES)["loss"]
    reports = [report for commit_record in commit_records.values() for report in commit_record.replicas]
    first_step, last_step = min(reached_at), max(reached_at)
    step_seconds = (reached_at[last_step] - reached_at[first_step]) / max(1, last_step - first_step)
    pass_seconds = time_bare_passes(job)
    result = {
        "step_seconds": round(step_seconds, 4),
        "pass_seconds": round(pass_seconds, 4),
        "pass_share": round(pass_seconds / step_seconds, 3) if step_seconds else None,
        "elections": sum(commit_record.term - 1 for commit_record in commit_records.values()),
        "restarts": sum(report.restart_count for report in reports),
        "peak_rss_mib": max(report.load.peak_rss_bytes for report in reports) >> 20,
        "held_out_loss": round(loss, 4),
        "is_audit_clean": is_verified,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
