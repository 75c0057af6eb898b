"""Run one rank of a PyTorch pipeline trial on this machine. Rank 0 prints the result as JSON.

    python -m benchmarks.multi_machine.torch_rank "GRID" RANK tcp://RANK_0_HOST:PORT

GRID holds `key=value` fields of benchmarks.trial.Trial. Set GLOO_SOCKET_IFNAME to the interface that reaches the other
machines, whose clocks must be synchronised for the lag schedule.
"""

import os
import sys
import time

import msgspec
import numpy as np
import torch
import torch.distributed as dist

from benchmarks.torch_model import Block, FlatAdamW
from benchmarks.torch_trial import WARMUP_STEP_COUNT, StepReader, create_pipeline_step
from benchmarks.trial import Result, Trial, evaluate_snapshots, open_job, parse_grid, run_injector

SNAPSHOT_COUNT = 12
START_DELAY_S = 2.0


def train_rank(trial: Trial, rank: int) -> Result | None:
    reader, (model, _, training) = StepReader(trial), open_job(trial)
    stage, replica = divmod(rank, trial.replicas)
    block = Block(model, stage)
    accumulate_gradient, group = create_pipeline_step(trial, block, rank)
    for _ in range(WARMUP_STEP_COUNT):
        accumulate_gradient(*reader.read_step(0))
    optimizer = FlatAdamW(block, training, group)
    snapshot_steps = set(np.linspace(0, reader.step_count - 1, SNAPSHOT_COUNT + 1)[1:].round().astype(int).tolist())
    dist.barrier()
    start_times, snapshots = [time.time() + START_DELAY_S], []
    dist.broadcast_object_list(start_times)
    with run_injector(trial, {(stage, replica): os.getpid()}, start_times[0]):
        time.sleep(max(0.0, start_times[0] - time.time()))
        for step in range(reader.step_count):
            accumulate_gradient(*reader.read_step(step))
            optimizer.apply_gradient(step, step / reader.step_count)
            if step in snapshot_steps:
                snapshots.append((time.time() - start_times[0], block.copy_parameters() if replica == 0 else {}))
    reports = [None] * trial.process_count if rank == 0 else None
    dist.gather_object(snapshots, reports)
    dist.barrier()
    if not reports:
        return None
    merged = [
        (max(time_s for time_s, _ in parts), {name: value for _, part in parts for name, value in part.items()})
        for parts in zip(*reports, strict=True)
    ]
    frame_count = reader.step_count * trial.step_frames
    return Result(trial, duration_s=merged[-1][0], frame_count=frame_count, curve=evaluate_snapshots(trial, merged))


def main() -> None:
    (trial,), rank = parse_grid(sys.argv[1]), int(sys.argv[2])
    torch.set_num_threads(1)
    dist.init_process_group("gloo", sys.argv[3], rank=rank, world_size=trial.process_count)
    if result := train_rank(trial, rank):
        print(msgspec.json.encode(result).decode(), flush=True)
    os._exit(0)  # an orderly shutdown of the process groups can hang once other ranks have left


if __name__ == "__main__":
    main()
