"""Train PyTorch stages of a given size with default settings, and compare the goodput with their bare passes.

    python -m benchmarks.stage_size --parameters 20e6 --replicas 4 --frames 2048 --steps 40

The workers get one core each. It prints one line of JSON; `pass_share` is the time that the first stage's forward and
backward passes take in one process, over the time of a saved step. `busy_share` is the share of their time that the
first stage's replicas spend in those passes, which does not depend on how much busy cores slow each other.
"""

import argparse
import itertools
import json
import math
import os
import statistics
import tempfile
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil
import torch
from torch import nn

from kinetic import api
from kinetic.runtime.job import Job, create_job_model, open_job_dataset
from kinetic.runtime.run import Run

LAYER_COUNT = 6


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


def pin_workers(worker_count: int, run: Run) -> None:
    """Give each worker a core of its own, as on one-core machines, and leave any other cores to this process."""
    while len(workers := run.read_workers()) < worker_count:
        time.sleep(0.1)
    cores = sorted(os.sched_getaffinity(0))
    assignments = {worker.pid: [core] for worker, core in zip(workers.values(), itertools.cycle(cores))}
    for pid, assigned_cores in (assignments | {os.getpid(): cores[worker_count:] or cores}).items():
        for thread in psutil.Process(pid).threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, assigned_cores)
    torch.set_num_threads(max(1, len(cores) - worker_count))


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
    saved_at: dict[int, float] = {}  # when each step was first seen saved at every stage
    peak_bytes, restart_counts, busy_shares = [0], {}, []

    def record_heads(run: Run) -> None:
        heads_by_stage = run.read_heads()
        heads, first_head = heads_by_stage.values(), heads_by_stage.get(0)
        if first_head and options.steps // 2 <= first_head.step < options.steps - 1:  # the reports are moving averages
            busy_shares.extend(report.pass_share for report in first_head.replicas)
        saved_at.setdefault(
            min((head.commit.state.step if head.commit else 0 for head in heads), default=0), time.time()
        )
        for report in (report for head in heads for report in head.replicas):
            peak_bytes[0] = max(peak_bytes[0], report.load.peak_rss_bytes)
            restart_counts[report.member] = report.restart_count

    with tempfile.TemporaryDirectory() as directory:
        checkpoint = api.train_model(
            None,
            Path(directory, "run"),
            overrides=["monitor.evaluate_seconds=none", *list_overrides(options, options.steps)],
            on_start=partial(pin_workers, options.stages * options.replicas),
            on_poll=record_heads,
        )
        with Run(Path(directory, "run")) as run:
            job, terms = run.job, [head.term for head in run.read_heads().values()]
        is_verified, loss = api.audit_run(run.location).is_verified, api.evaluate_checkpoint(checkpoint)["loss"]
    first_step = min(step for step in saved_at if step)
    step_seconds = (saved_at[options.steps] - saved_at[first_step]) / max(1, options.steps - first_step)
    pass_seconds = time_bare_passes(job)
    result = {
        "step_seconds": round(step_seconds, 4),
        "pass_seconds": round(pass_seconds, 4),
        "pass_share": round(pass_seconds / step_seconds, 3) if step_seconds else None,
        "busy_share": round(statistics.mean(busy_shares), 3) if busy_shares else None,
        "elections": sum(terms) - len(terms),
        "restarts": sum(restart_counts.values()),
        "peak_rss_mib": peak_bytes[0] >> 20,
        "held_out_loss": round(loss, 4),
        "is_audit_clean": is_verified,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
