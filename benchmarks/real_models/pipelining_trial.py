"""A timed trial of torch.distributed.pipelining, with one single-threaded process for each replica of each stage."""

import copy
import multiprocessing
import os
import time
from functools import partial

import numpy as np
import safetensors.torch
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.pipelining import PipelineStage
from torch.distributed.pipelining.schedules import PipelineScheduleMulti, get_schedule_class

from benchmarks.real_models.placement import Placement
from benchmarks.real_models.plain import PlainModel, create_optimizer
from kinetic.api import JobConfig
from kinetic.pytorch import compute_ctc_loss

START_DELAY_SECONDS = 1.0  # lets the start time reach every rank, and the injectors start
STORE_VALUE_BYTES_MAX = 4 << 20  # a TCPStore refuses messages of more than 8 MiB


class UnpaddedStage(nn.Module):
    """All clips fill the time dimension, so their lengths need not be sent."""

    def __init__(self, stage: nn.Module) -> None:
        super().__init__()
        self.stage = stage

    def forward(self, values: Tensor) -> Tensor:
        return self.stage(values, torch.full((len(values),), values.shape[1]))[0].contiguous()


def compute_loss(logits: Tensor, labels: Tensor) -> Tensor:
    return compute_ctc_loss(logits, labels, torch.full((len(logits),), logits.shape[1]), (labels > 0).sum(1))


def average_gradients(module: nn.Module, group: dist.ProcessGroup) -> None:
    """Use one all-reduce in bfloat16, which is also the type of Kinetic's gradient sums on the wire."""
    gradients = [parameter.grad for parameter in module.parameters()]
    vector = nn.utils.parameters_to_vector(gradients).div_(group.size()).bfloat16()
    dist.all_reduce(vector, group=group)
    for gradient, part in zip(gradients, vector.split([item.numel() for item in gradients]), strict=True):
        gradient.copy_(part.view_as(gradient))


def train_rank(config: JobConfig, placement: Placement, schedule_name: str, rank: int) -> None:
    torch.set_num_threads(1)
    store, plain, (stage_index, replica) = placement.open_store(), PlainModel(config), placement.get_slot(rank)
    dist.init_process_group("gloo", store=dist.PrefixStore("gloo", store), rank=rank, world_size=placement.world_size)
    ranks = np.arange(placement.world_size).reshape(placement.stage_count, -1)
    chain_group, replica_group = (dist.new_subgroups_by_enumeration(item.tolist())[0] for item in (ranks.T, ranks))
    module = UnpaddedStage(plain.stages[stage_index])
    stage = PipelineStage(module, stage_index, placement.stage_count, torch.device("cpu"), group=chain_group)
    schedule_class = get_schedule_class(schedule_name)
    stages = [stage] if issubclass(schedule_class, PipelineScheduleMulti) else stage
    microbatch_count = config.training.microbatches_per_step // placement.replica_count
    schedule = schedule_class(stages, microbatch_count, loss_fn=compute_loss)
    optimizer, scheduler = create_optimizer(module.parameters(), config.training, plain.step_count)

    def accumulate_gradient(step: int) -> None:
        start = (step * placement.replica_count + replica) * microbatch_count
        ids = range(start, start + microbatch_count)
        batch = plain.dataset.read_microbatches(ids) if stage.is_first or stage.is_last else None
        arguments = [torch.tensor(batch.features)] if stage.is_first else []
        optimizer.zero_grad()
        schedule.step(
            *arguments, target=torch.tensor(batch.labels).long() if stage.is_last else None, return_outputs=False
        )
        if placement.replica_count > 1:
            average_gradients(module, replica_group)

    initial_state = copy.deepcopy(module.state_dict())
    accumulate_gradient(0)  # infers the shapes before the clock starts
    module.load_state_dict(initial_state)  # the inference passes uninitialized tensors through BatchNorm
    store.set(f"ready/{rank}", "")
    time.sleep(max(0.0, float(store.get("start_time")) - time.time()))
    start_cpu_seconds = time.process_time()
    for step in range(plain.step_count):
        accumulate_gradient(step)
        nn.utils.clip_grad_norm_(module.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
    store.set(f"cpu_seconds/{rank}", str(time.process_time() - start_cpu_seconds))
    if replica == 0:
        data = safetensors.torch.save(module.stage.state_dict())
        for start in [*range(0, len(data), STORE_VALUE_BYTES_MAX), len(data)]:  # the last chunk is empty
            store.queue_push(f"weights/{stage_index}", data[start : start + STORE_VALUE_BYTES_MAX])
    store.wait(["stop"])
    os._exit(0)  # an orderly shutdown of the process group can hang once other ranks have left


def run_trial(
    config: JobConfig, placement: Placement, store: dist.TCPStore, plain: PlainModel | None, schedule_name: str
) -> dict[str, float]:
    """Return the measurements. `plain`, which only the observer has, gets the trained weights."""
    if config.training.microbatches_per_step % placement.replica_count:
        raise SystemExit("training.microbatches_per_step must be a multiple of cluster.replicas")
    context, all_ranks = multiprocessing.get_context("spawn"), range(placement.world_size)
    processes = {
        placement.get_slot(rank): context.Process(
            target=train_rank, args=(config, placement, schedule_name, rank), daemon=True
        )
        for rank in placement.ranks
    }
    for process in processes.values():
        process.start()
    if placement.is_observer:
        store.wait([f"ready/{rank}" for rank in all_ranks])
        store.set("start_time", str(time.time() + START_DELAY_SECONDS))
    start_time, result = float(store.get("start_time")), {}
    with placement.run_injector({slot: process.pid for slot, process in processes.items()}, start_time):
        if plain:
            result["cpu_seconds"] = sum(map(float, store.multi_get([f"cpu_seconds/{rank}" for rank in all_ranks])))
            result["seconds"] = time.time() - start_time
            for index, stage in enumerate(plain.stages):
                chunks = iter(partial(store.queue_pop, f"weights/{index}", True), b"")
                stage.load_state_dict(safetensors.torch.load(b"".join(chunks)))
            store.set("stop", "")
        for process in processes.values():
            process.join()
    return result
