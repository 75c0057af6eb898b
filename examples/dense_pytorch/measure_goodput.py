"""Train the dense chain with NumPy and through the PyTorch adapter, alternately, and print each run's goodput."""

import argparse
import functools
import operator
import tempfile
import time
from pathlib import Path

from kinetic import api
from kinetic.job.run import Run
from kinetic.protocol.ledger import decode_ids

JOB_FILE = Path(__file__).with_name("job.toml")
WARMUP_FRACTION = 0.1


def count_saved_microbatches(run: Run) -> int:
    applied = [
        decode_ids(commit_record.commit.state.applied)
        for commit_record in run.read_commit_records().values()
        if commit_record.commit
    ]
    if len(applied) < run.plan.stage_count:
        return 0
    return len(functools.reduce(operator.and_, applied)) * run.plan.batch_microbatches


def measure_run(overrides: list[str]) -> str:
    samples: list[tuple[float, int]] = []
    with tempfile.TemporaryDirectory() as run_directory:
        checkpoint = api.train_model(
            JOB_FILE,
            run_directory,
            overrides=overrides,
            on_poll=lambda run: samples.append((time.monotonic(), count_saved_microbatches(run))),
        )
        is_verified = api.audit_run(run_directory).is_verified
        loss = api.evaluate_checkpoint(checkpoint)["loss"]
    total = samples[-1][1]
    start_time, start_count = next(sample for sample in samples if sample[1] >= WARMUP_FRACTION * total)
    stop_time = next(sample_time for sample_time, count in samples if count == total)
    goodput = (total - start_count) / (stop_time - start_time)
    return f"{goodput:,.0f} microbatches/s, held-out loss {loss:.4f}, audit {'passed' if is_verified else 'FAILED'}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=64)
    parser.add_argument("--frames", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    implementations = {
        "NumPy": ["model.factory=none", "model.arguments={}", f"model.width={arguments.width}"],
        "PyTorch": [f"model.arguments.width={arguments.width}"],
    }
    for seed in range(arguments.repeats):
        for name, overrides in implementations.items():
            result = measure_run([*overrides, f"training.total_frames={arguments.frames}", f"training.seed={seed}"])
            print(f"{name}, seed {seed}: {result}", flush=True)


if __name__ == "__main__":
    main()
