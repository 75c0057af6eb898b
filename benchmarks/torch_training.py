"""One rank of a PyTorch trial, on one machine or on a cluster.

Imports, compilation, warm-up steps and, with several processes, the reading of the data happen before the clock starts.
"""

import gc
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.pipelining import PipelineStage
from torch.distributed.pipelining.schedules import PipelineScheduleMulti, get_schedule_class
from torch.nn.functional import cross_entropy

from benchmarks.torch_model import Block, FlatOptimizer
from benchmarks.trial import Result, Snapshot, Trial, evaluate_snapshots, open_job, summarize_step_times

WARMUP_STEP_COUNT = 2
CHUNK_ROWS = 1024  # of one pass through the whole model, whose activations then fit in the processor's cache

Rows = tuple[Tensor, Tensor]  # features and labels
StepFunction = Callable[[Tensor, Tensor], None]


@dataclass
class RankReport:
    snapshots: list[Snapshot]
    step_times: list[float]
    cpu_s: float


class StepReader:
    """The features and labels of each step: the rows that Kinetic reads for the same microbatch ids.

    A pipeline needs microbatches of one shape. Its best way to train a frame classifier on clips of uneven lengths is
    to cut their frames into equal microbatches, so under the `clip_lengths` schedule it reads single frames as usual.
    """

    def __init__(self, trial: Trial, rank: int | None = None) -> None:
        """With `rank`, only that rank's rows are kept in memory."""
        self._trial, self._dataset, self._rank = trial, open_job(trial)[1], rank
        self.step_count = self._dataset.microbatch_count // trial.microbatches_per_step
        self._preloaded: list[Rows] = []
        if trial.system != "single_process":  # tuning runs many single processes at once, which would exhaust memory
            with ThreadPoolExecutor(4) as pool:
                self._preloaded = list(pool.map(self._load_step, range(self.step_count)))

    def read_step(self, step: int, rank: int) -> Rows:
        rows = self._preloaded[step] if self._preloaded else self._load_step(step)
        return self._select_rows(rows, rank) if self._rank is None else rows

    def _load_step(self, step: int) -> Rows:
        size = self._trial.microbatches_per_step
        batch = self._dataset.read_microbatches(range(step * size, (step + 1) * size))
        indices = np.arange(self._trial.step_frames) % len(batch.labels)  # pads the short last microbatch of an epoch
        rows = torch.from_numpy(batch.features[indices]), torch.from_numpy(batch.labels[indices]).long()
        if self._rank is None:
            return rows
        features, labels = self._select_rows(rows, self._rank)
        return features.clone(), labels.clone()

    def _select_rows(self, rows: Rows, rank: int) -> Rows:
        trial = self._trial
        is_pipeline = trial.system == "pipeline"
        share_count = trial.replicas if is_pipeline else trial.process_count
        start, stop = (trial.step_frames * (rank % share_count + offset) // share_count for offset in (0, 1))
        needs_features = not is_pipeline or rank < trial.replicas
        return rows[0][start : stop if needs_features else start], rows[1][start:stop]


def create_pipeline_step(trial: Trial, module: nn.Module, rank: int) -> tuple[StepFunction, dist.ProcessGroup | None]:
    """Return the function that accumulates one step's gradient, and the group of the stage's replicas."""
    if trial.microbatches_per_step % trial.replicas:
        raise ValueError(f"{trial.microbatches_per_step} microbatches do not divide among {trial.replicas} replicas")
    ranks = np.arange(trial.process_count).reshape(trial.stages, trial.replicas)
    chain_group = dist.new_subgroups_by_enumeration(ranks.T.tolist())[0]
    replica_group = dist.new_subgroups_by_enumeration(ranks.tolist())[0] if trial.replicas > 1 else None
    stage = PipelineStage(module, rank // trial.replicas, trial.stages, torch.device("cpu"), group=chain_group)
    schedule_class = get_schedule_class(trial.pipeline_schedule)
    stages = [stage] if issubclass(schedule_class, PipelineScheduleMulti) else stage
    schedule = schedule_class(stages, trial.microbatches_per_step // trial.replicas, loss_fn=cross_entropy)

    def accumulate_gradient(features: Tensor, labels: Tensor) -> None:
        arguments = [features] if stage.is_first else []
        schedule.step(*arguments, target=labels if stage.is_last else None, return_outputs=False)

    return accumulate_gradient, replica_group


def create_local_step(trial: Trial, module: nn.Module, rank: int) -> tuple[StepFunction, dist.ProcessGroup | None]:
    """Like `create_pipeline_step`, for a process that holds the whole model."""

    def accumulate_gradient(features: Tensor, labels: Tensor) -> None:
        chunk_count = -(-len(labels) // CHUNK_ROWS)
        for inputs, targets in zip(features.chunk(chunk_count), labels.chunk(chunk_count), strict=True):
            (cross_entropy(module(inputs), targets, reduction="sum") / len(labels)).backward()

    return accumulate_gradient, dist.group.WORLD if trial.process_count > 1 else None


class RankTrainer:
    """Every rank of the default process group must create one and call `train_model`."""

    def __init__(self, trial: Trial, rank: int, reader: StepReader) -> None:
        self._trial, self._rank, self._reader = trial, rank, reader
        model, _, training = open_job(trial)
        is_pipeline = trial.system == "pipeline"
        blocks = [Block(model, stage) for stage in ([rank // trial.replicas] if is_pipeline else range(trial.stages))]
        module = blocks[0] if is_pipeline else nn.Sequential(*blocks)
        if trial.is_compiled:
            module.compile(dynamic=False)
        create_step = create_pipeline_step if is_pipeline else create_local_step
        self._accumulate_gradient, group = create_step(trial, module, rank)
        for _ in range(WARMUP_STEP_COUNT):
            self._accumulate_gradient(*reader.read_step(0, rank))
        self._optimizer = FlatOptimizer(module, training, trial, group)  # without those gradients
        self._recorded_blocks = [] if rank % (trial.replicas if is_pipeline else trial.process_count) else blocks
        gc.freeze()

    def train_model(self, start_time: float) -> RankReport:
        """Run every step, starting at the Unix time `start_time`."""
        step_count = self._reader.step_count
        snapshot_steps = set(np.linspace(0, step_count - 1, self._trial.snapshot_count + 1)[1:].round().tolist())
        time.sleep(max(0.0, start_time - time.time()))
        snapshots, step_times, start_cpu_s = [], [], time.process_time()
        for step in range(step_count):
            self._accumulate_gradient(*self._reader.read_step(step, self._rank))
            self._optimizer.step(step, step / step_count)
            step_times.append(time.time())
            if step in snapshot_steps:
                with self._optimizer.suspend_lookahead():
                    items = [item for block in self._recorded_blocks for item in block.copy_parameters().items()]
                snapshots.append((time.time() - start_time, dict(items)))
        cpu_s = time.process_time() - start_cpu_s
        dist.barrier()
        return RankReport(snapshots, step_times, cpu_s)


def merge_reports(trial: Trial, reports: Sequence[RankReport]) -> Result:
    """Evaluate the reports of all ranks, which must be in the order of the ranks."""
    snapshots = [
        (max(time_s for time_s, _ in parts), {key: value for _, part in parts for key, value in part.items()})
        for parts in zip(*(report.snapshots for report in reports), strict=True)
    ]
    duration_s = snapshots[-1][0]
    cpu_s = np.array([report.cpu_s for report in reports]).reshape(-1, min(trial.replicas, len(reports))).mean(axis=1)
    return Result(
        trial,
        duration_s=duration_s,
        frame_count=open_job(trial)[1].microbatch_count // trial.microbatches_per_step * trial.step_frames,
        curve=evaluate_snapshots(trial, snapshots),
        busy_fractions=(cpu_s / duration_s).round(3).tolist(),
        metrics=summarize_step_times(np.diff([report.step_times for report in reports]).ravel()),
    )
