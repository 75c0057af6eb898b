"""Measures the workers of a job with large PyTorch stages: python -m benchmarks.quality.large_job

It trains the model of `large_stage` on this machine, and prints each worker's memory and traffic. Memory is the median
and the peak of the anonymous resident size above `IDLE_BYTES`, in float32 copies of a stage's parameters. Traffic is
in bfloat16 copies a step, and includes commits.
"""

import argparse
import math
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import suppress

import psutil

from benchmarks.quality.large_stage import LAYER_COUNT, WIDTH
from kinetic.api import audit_run, evaluate_checkpoint, train_model

IDLE_BYTES = 215 << 20  # a worker of this job with --width 8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--width", type=int, default=WIDTH)
    parser.add_argument("--frames", type=int, default=32, help="of each replica in a step")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    arguments = parser.parse_args()
    overrides = [
        "model.factory=benchmarks.quality.large_stage:build_stages",
        f"model.arguments={{width={arguments.width}}}",
        f"data.microbatch_frames={arguments.frames}",
        f"training.total_frames={arguments.steps * arguments.replicas * arguments.frames}",
        f"training.microbatches_per_step={arguments.replicas}",
        "training.learning_rate=1e-5",
        f"cluster.replicas={arguments.replicas}",
        "cluster.move_workers=false",
        *arguments.set,
    ]
    memory_bytes, sent_bytes, step_times = defaultdict(list), {}, {}

    def record_status(status, _entries) -> None:
        step_times.setdefault(status.stages[-1].step, time.monotonic())
        for stage in status.stages:
            for replica in stage.replicas:
                key = stage.stage, "leader" if replica.is_leader else "follower", replica.worker_id
                with suppress(psutil.Error):
                    if replica.pid and stage.step:
                        memory = psutil.Process(replica.pid).memory_info()
                        memory_bytes[key].append((memory.rss - memory.shared - IDLE_BYTES, replica.buffer_bytes))
                        sent_bytes[key] = replica.bytes_sent / stage.step

    started_at = time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        loss = evaluate_checkpoint(train_model(None, directory, overrides=overrides, on_update=record_status))["loss"]
        is_verified = audit_run(directory).is_verified
    copy_bytes = 4 * LAYER_COUNT * arguments.width * (arguments.width + 3)
    for key, values in sorted(memory_bytes.items()):
        totals, buffers = ([value / copy_bytes for value in column] for column in zip(*values, strict=True))
        memory = f"{statistics.median(totals):.1f} copies, peak {max(totals):.1f}"
        memory += f", of which the buffer has {statistics.median(buffers):.1f} and {max(buffers):.1f}"
        print(f"stage {key[0]} {key[1]}: {memory}; sends {2 * sent_bytes[key] / copy_bytes:.1f} copies a step")
    first, last = min(step for step in step_times if step >= arguments.steps // 4), max(step_times)
    step_seconds = (step_times[last] - step_times[first]) / (last - first) if last > first else math.nan
    first_step_at = min(at for step, at in step_times.items() if step)
    print(f"{first_step_at - started_at:.0f} s to start, {time.monotonic() - step_times[last]:.0f} s to finish")
    print(f"{step_seconds:.3f} s a step; held-out loss {loss:.4f}; audit {'passed' if is_verified else 'FAILED'}")


if __name__ == "__main__":
    main()
