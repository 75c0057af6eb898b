"""This machine's part of a PyTorch trial on a cluster. `benchmarks.multi_machine.compare` starts it.

The observer serves the key-value store through which the ranks meet, get the start time and return their snapshots.
"""

import os
import time
from datetime import timedelta
from pathlib import Path

import msgspec
import safetensors.numpy
import torch
import torch.distributed as dist

from benchmarks.torch_training import RankReport, RankTrainer, StepReader, merge_reports
from benchmarks.trial import TRIAL_TIMEOUT_S, Placement, Result, Trial, run_injector, run_trial_process

START_DELAY_S = 1.0  # lets the start time reach every rank, and the injectors start


def open_store(placement: Placement, *, is_server: bool) -> dist.TCPStore:
    timeout = timedelta(seconds=TRIAL_TIMEOUT_S)
    return dist.TCPStore(placement.observer_host, placement.port, is_master=is_server, timeout=timeout)


def train_rank(trial: Trial, placement: Placement) -> None:
    rank, reader = placement.rank, StepReader(trial, placement.rank)
    store = open_store(placement, is_server=False)
    dist.init_process_group("gloo", store=dist.PrefixStore("gloo", store), rank=rank, world_size=trial.process_count)
    trainer = RankTrainer(trial, rank, reader)
    store.set(f"ready/{rank}", "")
    start_time = float(store.get("start_time"))
    with run_injector(trial, {divmod(rank, trial.replicas): os.getpid()}, start_time):
        report = trainer.train_model(start_time)
    for index, (_, parameters) in enumerate(report.snapshots):  # one key each, because a value has a size limit
        store.set(f"snapshot/{rank}/{index}", safetensors.numpy.save(parameters))
    times_s = [time_s for time_s, _ in report.snapshots]
    store.set(f"report/{rank}", msgspec.json.encode((times_s, report.step_times, report.cpu_s)))
    os._exit(0)  # an orderly shutdown of the process groups can hang once other ranks have left


def read_report(store: dist.TCPStore, rank: int) -> RankReport:
    times_s, step_times, cpu_s = msgspec.json.decode(store.get(f"report/{rank}"))
    parameters = [safetensors.numpy.load(store.get(f"snapshot/{rank}/{index}")) for index in range(len(times_s))]
    return RankReport(list(zip(times_s, parameters, strict=True)), step_times, cpu_s)


def run_trial(trial: Trial, directory: Path, placement: Placement) -> Result | None:
    if placement.rank < trial.process_count:
        return train_rank(trial, placement)
    store, ranks = open_store(placement, is_server=True), range(trial.process_count)
    store.wait([f"ready/{rank}" for rank in ranks])
    store.set("start_time", str(time.time() + START_DELAY_S))
    return merge_reports(trial, [read_report(store, rank) for rank in ranks])


if __name__ == "__main__":
    torch.set_num_threads(1)
    run_trial_process(run_trial)
