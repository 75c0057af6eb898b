"""Run one PyTorch trial: `python -m benchmarks.torch_trial TRIAL_JSON DIRECTORY` writes DIRECTORY/result.json.

Imports, compilation, warm-up steps and, with several processes, the reading of the data happen before the clock starts.
"""

import gc
import multiprocessing
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.pipelining import PipelineStage
from torch.distributed.pipelining.schedules import PipelineScheduleMulti, get_schedule_class
from torch.nn.functional import cross_entropy

from benchmarks.torch_model import Block, FlatAdamW
from benchmarks.trial import SNAPSHOT_COUNT, Result, Trial, evaluate_snapshots, open_job, run_injector, split_cores
from kinetic.interfaces import Tensors

WARMUP_STEP_COUNT = 2
START_DELAY_S = 0.3  # lets the injector start before time 0

StepFunction = Callable[[Tensor, Tensor], None]


@dataclass
class RankReport:
    snapshots: list[tuple[float, Tensors]]
    cpu_s: float


class StepReader:
    """The features and labels of each step: the rows that Kinetic reads for the same microbatch ids."""

    def __init__(self, trial: Trial) -> None:
        self._trial, self._dataset = trial, open_job(trial)[1]
        self.step_count = self._dataset.microbatch_count // trial.microbatches_per_step
        self._preloaded: list[tuple[Tensor, Tensor]] = []
        if trial.system != "single_process":  # tuning runs many single processes at once, which would exhaust memory
            with ThreadPoolExecutor(4) as pool:
                self._preloaded = list(pool.map(self.read_step, range(self.step_count)))

    def read_step(self, step: int) -> tuple[Tensor, Tensor]:
        if self._preloaded:
            return self._preloaded[step]
        size = self._trial.microbatches_per_step
        batch = self._dataset.read_microbatches(range(step * size, (step + 1) * size))
        rows = np.arange(self._trial.step_frames) % len(batch.labels)  # pads the short last microbatch of an epoch
        return torch.from_numpy(batch.features[rows]), torch.from_numpy(batch.labels[rows]).long()


def create_pipeline_step(trial: Trial, module: nn.Module, rank: int) -> tuple[StepFunction, dist.ProcessGroup | None]:
    """Return the function that accumulates one step's gradient, and the group of the stage's replicas."""
    ranks = np.arange(trial.process_count).reshape(trial.stages, trial.replicas)
    chain_group = dist.new_subgroups_by_enumeration(ranks.T.tolist())[0]
    replica_group = dist.new_subgroups_by_enumeration(ranks.tolist())[0] if trial.replicas > 1 else None
    stage = PipelineStage(module, rank // trial.replicas, trial.stages, torch.device("cpu"), group=chain_group)
    schedule_class = get_schedule_class(trial.pipeline_schedule)
    stages = [stage] if issubclass(schedule_class, PipelineScheduleMulti) else stage
    schedule = schedule_class(stages, trial.microbatches_per_step // trial.replicas, loss_fn=cross_entropy)

    def accumulate_gradient(features: Tensor, labels: Tensor) -> None:
        arguments = [features.chunk(trial.replicas)[rank % trial.replicas]] if stage.is_first else []
        target = labels.chunk(trial.replicas)[rank % trial.replicas] if stage.is_last else None
        schedule.step(*arguments, target=target, return_outputs=False)

    return accumulate_gradient, replica_group


def create_local_step(trial: Trial, module: nn.Module, rank: int) -> tuple[StepFunction, dist.ProcessGroup | None]:
    """Like `create_pipeline_step`, for a process that holds the whole model."""

    def accumulate_gradient(features: Tensor, labels: Tensor) -> None:
        rows = slice(rank, None, trial.process_count)
        cross_entropy(module(features[rows]), labels[rows]).backward()

    return accumulate_gradient, dist.group.WORLD if trial.process_count > 1 else None


def train_rank(trial: Trial, rank: int, reader: StepReader, directory: Path, pipe: Connection) -> None:
    os.sched_setaffinity(0, split_cores(trial)[0])
    dist.init_process_group("gloo", (directory / "rendezvous").as_uri(), rank=rank, world_size=trial.process_count)
    model, _, training = open_job(trial)
    is_pipeline = trial.system == "pipeline"
    blocks = [Block(model, stage) for stage in ([rank // trial.replicas] if is_pipeline else range(trial.stages))]
    module = blocks[0] if is_pipeline else nn.Sequential(*blocks)
    if trial.is_compiled:
        module.compile(dynamic=False)
    accumulate_gradient, group = (create_pipeline_step if is_pipeline else create_local_step)(trial, module, rank)
    for _ in range(WARMUP_STEP_COUNT):
        accumulate_gradient(*reader.read_step(0))
    optimizer = FlatAdamW(module, training, group)  # after the warm-up, whose gradients it discards
    gc.freeze()
    is_recorded = rank % (trial.replicas if is_pipeline else trial.process_count) == 0
    snapshot_steps = set(np.linspace(0, reader.step_count - 1, SNAPSHOT_COUNT + 1)[1:].round().astype(int).tolist())

    pipe.send(None)
    start_time = pipe.recv()
    time.sleep(max(0.0, start_time - time.time()))
    snapshots, start_cpu_s = [], time.process_time()
    for step in range(reader.step_count):
        accumulate_gradient(*reader.read_step(step))
        optimizer.apply_gradient(step, step / reader.step_count)
        if step in snapshot_steps:
            parameters = {
                key: value for block in blocks if is_recorded for key, value in block.copy_parameters().items()
            }
            snapshots.append((time.time() - start_time, parameters))
    cpu_s = time.process_time() - start_cpu_s
    dist.barrier()
    pipe.send(RankReport(snapshots, cpu_s))
    pipe.recv()  # the process must exist for as long as the injector runs


def receive_messages(pipes: list[Connection], processes: list[Any]) -> list[Any]:
    """Return one message from each pipe, or raise if a process exits first."""
    for pipe in pipes:
        if wait([pipe, *(process.sentinel for process in processes)]) != [pipe]:
            raise RuntimeError("a PyTorch rank exited before the end of the trial")
    return [pipe.recv() for pipe in pipes]


def run_trial(trial: Trial, directory: Path) -> Result:
    if trial.system == "pipeline" and trial.microbatches_per_step % trial.replicas:
        raise ValueError(f"{trial.microbatches_per_step} microbatches do not divide among {trial.replicas} replicas")
    reader = StepReader(trial)
    context = multiprocessing.get_context("fork")  # the ranks share the imported modules and the preloaded data
    pipes, processes = [], []
    try:
        for rank in range(trial.process_count):
            pipe, child_pipe = context.Pipe()
            process = context.Process(target=train_rank, args=(trial, rank, reader, directory, child_pipe))
            process.start()
            pipes.append(pipe)
            processes.append(process)
        receive_messages(pipes, processes)
        start_time = time.time() + START_DELAY_S
        pids = {divmod(rank, trial.replicas): process.pid for rank, process in enumerate(processes)}
        with run_injector(trial, pids, start_time):
            for pipe in pipes:
                pipe.send(start_time)
            reports = receive_messages(pipes, processes)
    finally:
        for process in processes:
            process.kill()
    snapshots = [
        (max(time_s for time_s, _ in parts), {key: value for _, part in parts for key, value in part.items()})
        for parts in zip(*(report.snapshots for report in reports), strict=True)
    ]
    duration_s = snapshots[-1][0]
    cpu_s = np.array([report.cpu_s for report in reports]).reshape(-1, min(trial.replicas, len(reports))).mean(axis=1)
    return Result(
        trial,
        duration_s=duration_s,
        frame_count=reader.step_count * trial.step_frames,
        curve=evaluate_snapshots(trial, snapshots),
        busy_fractions=(cpu_s / duration_s).round(3).tolist(),
    )


if __name__ == "__main__":
    torch.set_num_threads(1)
    output_directory = Path(sys.argv[2])
    trial_result = run_trial(msgspec.json.decode(sys.argv[1], type=Trial), output_directory)
    (output_directory / "result.json").write_bytes(msgspec.json.encode(trial_result))
