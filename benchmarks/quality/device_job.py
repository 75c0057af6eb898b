"""Compares a job of large stages on one device with a plain loop on it: python -m benchmarks.quality.device_job

Both train the model of `large_stage` with AdamW, on the same number of frames a step. The plain loop keeps one batch on
the device, so it pays for neither data nor saves. Each stage of the job is a process.
"""

import argparse
import tempfile
import time

import torch
from torch import nn

from benchmarks.quality.large_stage import WIDTH, build_stages
from kinetic.api import audit_run, evaluate_checkpoint, train_model

FEATURE_COUNT, CLASS_COUNT = 40, 10


def measure_plain_loop(arguments: argparse.Namespace) -> float:
    """Return the seconds of a step."""
    model = nn.Sequential(*build_stages(FEATURE_COUNT, CLASS_COUNT, arguments.width, arguments.stages))
    optimizer = torch.optim.AdamW(model.to(arguments.device).parameters(), 1e-5)
    inputs = torch.randn(arguments.frames, FEATURE_COUNT, device=arguments.device)
    labels = torch.randint(CLASS_COUNT, (arguments.frames,), device=arguments.device)
    times = []
    for _ in range(6):
        optimizer.zero_grad()
        for _ in range(arguments.batches):
            (loss := nn.functional.cross_entropy(model(inputs), labels)).backward()
        optimizer.step()
        loss.item()  # waits for the device
        times.append(time.monotonic())
    return (times[-1] - times[1]) / (len(times) - 2)


def measure_job(arguments: argparse.Namespace) -> tuple[float, str]:
    """Return the seconds of a step after the first quarter, and the job's result."""
    overrides = [
        "model.factory=benchmarks.quality.large_stage:build_stages",
        f"model.arguments={{width={arguments.width}, stage_count={arguments.stages}}}",
        f"model.device={arguments.device}",
        f"data.microbatch_frames={arguments.frames}",
        f"training.total_frames={arguments.steps * arguments.batches * arguments.frames}",
        f"training.microbatches_per_step={arguments.batches}",
        "training.learning_rate=1e-5",
        *arguments.set,
    ]
    step_times = {}
    with tempfile.TemporaryDirectory() as directory:
        checkpoint = train_model(
            None,
            directory,
            overrides=overrides,
            on_update=lambda status, _: step_times.setdefault(status.stages[-1].step, time.monotonic()),
        )
        loss, is_verified = evaluate_checkpoint(checkpoint)["loss"], audit_run(directory).is_verified
    last = max(step_times)
    first = min([step for step in step_times if arguments.steps // 4 <= step < last] or [0])
    result = f"held-out loss {loss:.4f}; audit {'passed' if is_verified else 'FAILED'}"
    return (step_times[last] - step_times[first]) / (last - first), result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--stages", type=int, default=4)
    parser.add_argument("--width", type=int, default=WIDTH)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--frames", type=int, default=8192, help="of a microbatch")
    parser.add_argument("--batches", type=int, default=12, help="of a step")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    arguments = parser.parse_args()
    plain_seconds = measure_plain_loop(arguments)
    print(f"plain loop: {plain_seconds:.3f} s a step", flush=True)
    seconds, result = measure_job(arguments)
    print(f"job: {seconds:.3f} s a step, {plain_seconds / seconds:.0%} of the plain loop's rate; {result}")


if __name__ == "__main__":
    main()
