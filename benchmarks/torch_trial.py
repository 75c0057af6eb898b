"""Run one PyTorch trial: `python -m benchmarks.torch_trial TRIAL_JSON DIRECTORY` writes DIRECTORY/result.json."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from benchmarks.torch_training import RankTrainer, StepReader, merge_reports
from benchmarks.trial import Result, Trial, run_injector, run_trial_process, split_cores

START_DELAY_S = 0.3  # lets the injector start before time 0


def train_rank(trial: Trial, rank: int, reader: StepReader, directory: Path, pipe: Connection) -> None:
    os.sched_setaffinity(0, split_cores(trial)[0])
    dist.init_process_group("gloo", (directory / "rendezvous").as_uri(), rank=rank, world_size=trial.process_count)
    trainer = RankTrainer(trial, rank, reader)
    pipe.send(None)
    pipe.send(trainer.train_model(pipe.recv()))
    pipe.recv()  # the process must exist for as long as the injector runs


def receive_messages(pipes: list[Connection], processes: list[Any]) -> list[Any]:
    """Return one message from each pipe, or raise if a process exits first."""
    for pipe in pipes:
        if wait([pipe, *(process.sentinel for process in processes)]) != [pipe]:
            raise RuntimeError("a PyTorch rank exited before the end of the trial")
    return [pipe.recv() for pipe in pipes]


@contextlib.contextmanager
def start_ranks(
    trial: Trial, target: Callable[..., None], directory: Path
) -> Iterator[tuple[list[Connection], list[Any]]]:
    """Yield a pipe to each process that runs `target`, and the processes. They are killed on exit."""
    reader = StepReader(trial)
    context = multiprocessing.get_context("fork")  # the ranks share the imported modules and the preloaded data
    pipes, processes = [], []
    try:
        for rank in range(trial.process_count):
            pipe, child_pipe = context.Pipe()
            process = context.Process(target=target, args=(trial, rank, reader, directory, child_pipe))
            process.start()
            pipes.append(pipe)
            processes.append(process)
        yield pipes, processes
    finally:
        for process in processes:
            process.kill()


@contextlib.contextmanager
def start_clock(trial: Trial, pipes: list[Connection], processes: list[Any]) -> Iterator[None]:
    """Wait until every rank is ready, send them the start time, and inject the lag while the context is open."""
    receive_messages(pipes, processes)
    start_time = time.time() + START_DELAY_S
    pids = {divmod(rank, trial.replicas): process.pid for rank, process in enumerate(processes)}
    with run_injector(trial, pids, start_time):
        for pipe in pipes:
            pipe.send(start_time)
        yield


def run_trial(trial: Trial, directory: Path) -> Result:
    with start_ranks(trial, train_rank, directory) as (pipes, processes), start_clock(trial, pipes, processes):
        reports = receive_messages(pipes, processes)
    return merge_reports(trial, reports)


if __name__ == "__main__":
    torch.set_num_threads(1)
    run_trial_process(run_trial)
