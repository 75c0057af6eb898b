"""Run one trial of torchft's DiLoCo: `python -m benchmarks.diloco_trial TRIAL_JSON DIRECTORY`.

Each process is one replica group with the whole model, and trains its share of every step's rows alone. Every
`Trial.sync_steps` steps a quorum averages the changes and applies them with Nesterov momentum. A process that is more
than `Trial.join_timeout_s` late is left out of that round, loses its work, and fetches the state of another.
torchft's servers listen on all interfaces.
"""

import gc
import os
import time
from datetime import timedelta
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.functional import cross_entropy
from torchft import Manager, ProcessGroupGloo
from torchft.coordination import LighthouseServer
from torchft.local_sgd import DiLoCo

from benchmarks.torch_model import Block, FlatOptimizer
from benchmarks.torch_training import WARMUP_STEP_COUNT, StepReader
from benchmarks.torch_trial import receive_messages, start_clock, start_ranks
from benchmarks.trial import (
    TRIAL_TIMEOUT_S,
    Result,
    Trial,
    evaluate_snapshots,
    open_job,
    run_trial_process,
    split_cores,
)

HOST = "127.0.0.1"
QUORUM_TICK_MS = 5


class TimedProcessGroup(ProcessGroupGloo):
    """Each change of the quorum builds a new Gloo group, which connects all pairs of its members."""

    def __init__(self) -> None:
        super().__init__(timedelta(seconds=TRIAL_TIMEOUT_S))
        self.configure_seconds: list[float] = []

    def configure(self, *arguments: Any) -> None:
        start_time = time.time()
        super().configure(*arguments)
        self.configure_seconds.append(time.time() - start_time)


def create_manager(
    rank: int, lighthouse_address: str, store: dist.TCPStore, group: TimedProcessGroup, optimizer: FlatOptimizer
) -> Manager:
    return Manager(
        group,
        optimizer.load_state,
        optimizer.dump_state,
        min_replica_size=1,
        use_async_quorum=False,
        quorum_timeout=timedelta(seconds=TRIAL_TIMEOUT_S),
        rank=0,
        world_size=1,
        store_addr=HOST,
        store_port=store.port,
        lighthouse_addr=lighthouse_address,
        replica_id=f"replica_{rank}",
        hostname=HOST,
        init_sync=False,
    )


def train_rank(trial: Trial, rank: int, reader: StepReader, directory: Path, pipe: Connection) -> None:
    os.sched_setaffinity(0, split_cores(trial)[0])
    model, _, training = open_job(trial)
    blocks = [Block(model, stage) for stage in range(trial.stages)]
    module = nn.Sequential(*blocks)

    def accumulate_gradient(step: int) -> None:
        features, labels = reader.read_step(step, rank)
        cross_entropy(module(features), labels).backward()

    for _ in range(WARMUP_STEP_COUNT):
        accumulate_gradient(0)
    optimizer, group = FlatOptimizer(module, training, trial, None), TimedProcessGroup()
    store = dist.TCPStore(HOST, 0, is_master=True, wait_for_workers=False)
    manager = create_manager(rank, pipe.recv(), store, group, optimizer)
    flat_module = nn.ParameterList([optimizer.weights])  # shares their memory, so a round makes one all-reduce
    outer_optimizer = torch.optim.SGD(
        flat_module.parameters(), trial.outer_learning_rate, trial.outer_momentum, nesterov=trial.outer_momentum > 0
    )
    round_count, snapshots = reader.step_count // trial.sync_steps, []
    snapshot_rounds = np.linspace(0, round_count, trial.snapshot_count + 1)[1:].round()
    gc.freeze()
    pipe.send(None)
    start_time = pipe.recv()
    time.sleep(max(0.0, start_time - time.time()))
    with DiLoCo(manager, [flat_module], optimizer, outer_optimizer, trial.sync_steps, pin_memory=False):
        while (round_index := manager.current_step()) < round_count:
            for step in range(round_index * trial.sync_steps, (round_index + 1) * trial.sync_steps):
                accumulate_gradient(step)
                optimizer.step(step, step / (round_count * trial.sync_steps))
            if np.any((round_index < snapshot_rounds) & (snapshot_rounds <= manager.current_step())):
                with optimizer.suspend_lookahead():
                    parameters = dict(item for block in blocks for item in block.copy_parameters().items())
                snapshots.append((time.time() - start_time, parameters))
    pipe.send((snapshots, manager.batches_committed(), group.configure_seconds))
    pipe.recv()  # the process must exist for as long as the injector runs


def run_trial(trial: Trial, directory: Path) -> Result:
    """The first process to finish gives the result, since one that missed the last round never gets a quorum."""
    with start_ranks(trial, train_rank, directory) as (pipes, processes):
        lighthouse = LighthouseServer(f"{HOST}:0", 1, round(1000 * trial.join_timeout_s), QUORUM_TICK_MS)
        for pipe in pipes:
            pipe.send(lighthouse.address())
        with start_clock(trial, pipes, processes):
            ready = wait([*pipes, *(process.sentinel for process in processes)])
            first_pipe = next((pipe for pipe in pipes if pipe in ready), pipes[0])
            ((snapshots, share_count, configure_seconds),) = receive_messages([first_pipe], processes)
        lighthouse.shutdown()
    return Result(
        trial,
        duration_s=snapshots[-1][0],
        frame_count=share_count * trial.sync_steps * trial.step_frames // trial.process_count,
        curve=evaluate_snapshots(trial, snapshots),
        metrics={"quorums": len(configure_seconds), "configure_s": sum(configure_seconds)},
    )


if __name__ == "__main__":
    torch.set_num_threads(1)
    run_trial_process(run_trial)
