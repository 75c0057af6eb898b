"""Backpropagation of the built-in model on one core for a fixed processor time: the baseline of a cluster job.

    python -m benchmarks.quality.one_process --seconds 8500 --output-directory runs/one-process

It has the teacher generator, the initial weights and the held-out set of a job with the default seed. The passes are
compiled PyTorch, and the optimizers are Kinetic's. Compilation and evaluation do not count towards the time.
"""

import argparse
import json
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import torch
from safetensors.numpy import save_file
from threadpoolctl import threadpool_limits
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

from benchmarks.torch_model import Block, FlatOptimizer
from kinetic.backends.models import create_model
from kinetic.data.generator import TRAINING_FRAMES_MAX, GeneratedDataset
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings

GROUP_BLOCK_COUNT = 4  # of one compiled graph; the middle groups share theirs


def create_forward(blocks: list[Block], arguments: argparse.Namespace) -> Callable[[Tensor], Tensor]:
    """With `--bfloat16` the products are rounded, and the residual stream stays in float32."""

    def run_group(group: list[Block], x: Tensor) -> Tensor:
        with torch.autocast("cpu", enabled=arguments.bfloat16):
            for block in group:
                x = block(x).float()
        return x

    compiled = torch.compile(run_group, dynamic=False, disable=arguments.eager)

    def run_forward(x: Tensor) -> Tensor:
        for start in range(0, len(blocks), GROUP_BLOCK_COUNT):
            x = compiled(blocks[start : start + GROUP_BLOCK_COUNT], x)
        return x

    return run_forward


def train_model(arguments: argparse.Namespace) -> None:
    training = TrainingSettings(
        rule="backprop",
        optimizer="soap",
        learning_rate=arguments.learning_rate,
        weight_decay=arguments.weight_decay,
        betas=(0.9, 0.99),
        decay_fraction=0.9,
        whitening=arguments.whitening,
    )
    dataset = GeneratedDataset(arguments.pass_frames, training.seed, TRAINING_FRAMES_MAX // 2, "teacher")
    model = create_model(
        ModelSettings(stages=arguments.stages, width=arguments.width), training, PredictorSettings(), dataset
    )
    blocks = [Block(model, stage) for stage in range(arguments.stages)]
    forward, pass_count = create_forward(blocks, arguments), arguments.step_frames // arguments.pass_frames

    def accumulate_gradient(step: int) -> None:
        for index in range(step * pass_count, (step + 1) * pass_count):
            batch = dataset.read_microbatches(range(index, index + 1))
            logits = forward(torch.from_numpy(batch.features))
            (cross_entropy(logits, torch.from_numpy(batch.labels).long()) / pass_count).backward()

    accumulate_gradient(0)  # compiles; the optimizer discards this gradient
    optimizer = FlatOptimizer(nn.Sequential(*blocks), training, SimpleNamespace(output_rate_factor=3), None)
    arguments.output_directory.mkdir(parents=True)
    step, seconds = 0, 0.0
    for evaluation in range(1, arguments.evaluations + 1):
        start_seconds = time.process_time() - seconds
        while seconds < arguments.seconds * evaluation / arguments.evaluations:
            accumulate_gradient(step)
            optimizer.step(step, seconds / arguments.seconds)
            step, seconds = step + 1, time.process_time() - start_seconds
        parameters = {name: tensor for block in blocks for name, tensor in block.copy_parameters().items()}
        save_file(parameters, arguments.output_directory / "model.safetensors")
        row = {"cpu_seconds": round(seconds, 1), "frames": step * pass_count * arguments.pass_frames}
        line = json.dumps(row | model.evaluate(parameters, dataset.iterate_validation()))
        print(line, flush=True)
        with (arguments.output_directory / "curve.jsonl").open("a") as file:
            print(line, file=file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--evaluations", type=int, default=50)
    parser.add_argument("--stages", type=int, default=48)
    parser.add_argument("--width", type=int, default=64)
    parser.add_argument("--step-frames", type=int, default=4096)
    parser.add_argument("--pass-frames", type=int, default=1024)
    parser.add_argument("--learning-rate", type=float, default=0.002)
    parser.add_argument("--weight-decay", type=float, default=0.06)
    parser.add_argument("--whitening", action="store_true")
    parser.add_argument("--bfloat16", action="store_true", help="faster on processors with AMX or AVX512-BF16")
    parser.add_argument("--eager", action="store_true", help="do not compile, which needs a C++ compiler")
    torch.set_num_threads(1)
    with threadpool_limits(1):
        train_model(parser.parse_args())


if __name__ == "__main__":
    main()
