"""Train and evaluate a job's model in one ordinary PyTorch process, on the microbatches that Kinetic reads."""

import time
from collections.abc import Iterable
from pathlib import Path

import torch
from msgspec.structs import replace
from rapidfuzz.distance import Levenshtein
from torch import Tensor, nn

from benchmarks.real_models.tasks import HELD_OUT_COUNTS
from kinetic.api import JobConfig
from kinetic.backends.pytorch.building.factory import call_factory
from kinetic.backends.pytorch.pipeline import get_unsplit_model
from kinetic.interfaces import Batch
from kinetic.job.record import open_job_dataset
from kinetic.learning.settings import TrainingSettings
from kinetic.pytorch import compute_ctc_loss, split_sequential


def create_optimizer(
    parameters: Iterable[Tensor], training: TrainingSettings, step_count: int
) -> tuple[torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler]:
    """Return AdamW and the schedule that the `[training]` table describes."""
    trainable = [parameter for parameter in parameters if parameter.requires_grad]
    groups = [
        {"params": [parameter for parameter in trainable if parameter.ndim > 1]},
        {"params": [parameter for parameter in trainable if parameter.ndim <= 1], "weight_decay": 0.0},
    ]
    optimizer = torch.optim.AdamW(
        groups, training.learning_rate, training.betas, weight_decay=training.weight_decay, fused=True
    )
    warmup_steps = max(1, min(training.warmup_steps, step_count / 10))
    decay_steps = max(1, training.decay_fraction * step_count)
    return optimizer, torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: min(1, (step + 1) / warmup_steps, (step_count - step) / decay_steps)
    )


class PlainModel:
    """The factory's module must be importable."""

    def __init__(self, config: JobConfig) -> None:
        self._config, self.dataset = config, open_job_dataset(config)
        torch.manual_seed(config.training.seed)
        pipeline = call_factory(config.model, self.dataset, config.training.seed)
        is_split = not isinstance(pipeline.stages, nn.Sequential)
        self.stages = nn.ModuleList(
            pipeline.stages if is_split else split_sequential(pipeline.stages, config.model.stages)
        )
        self.model = get_unsplit_model(pipeline)
        self.step_count = self.dataset.microbatch_count // config.training.microbatches_per_step

    def count_frames(self) -> int:
        return sum(int(self._read_step(step).lengths.sum()) for step in range(self.step_count))

    def train_model(self) -> dict[str, float]:
        optimizer, scheduler = create_optimizer(self.model.parameters(), self._config.training, self.step_count)
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        for step in range(self.step_count):
            self._run_forward(self._read_step(step))[0].backward()
            nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            optimizer.step()
            optimizer.zero_grad()
            scheduler.step()
        return {"seconds": time.monotonic() - start_time, "cpu_seconds": time.process_time() - start_cpu_seconds}

    def evaluate_splits(self) -> dict[str, dict[str, float]]:
        results = {}
        for split in HELD_OUT_COUNTS:
            data = replace(self._config.data, path=str(Path(self._config.data.path).with_name(split)))
            results[split] = self._evaluate_batches(
                open_job_dataset(replace(self._config, data=data)).iterate_validation()
            )
        return results

    def _read_step(self, step: int) -> Batch:
        size = self._config.training.microbatches_per_step
        return self.dataset.read_microbatches(range(step * size, (step + 1) * size))

    @torch.no_grad()
    def _evaluate_batches(self, batches: Iterable[Batch]) -> dict[str, float]:
        """Return the CTC loss per token, and the token error rate of greedy decoding."""
        self.stages.eval()
        loss_sum = error_count = token_count = 0
        for batch in batches:
            loss, logits, lengths = self._run_forward(batch)
            for path, length, labels, label_length in zip(
                logits.argmax(-1), lengths, batch.labels, batch.label_lengths, strict=True
            ):
                tokens = [token for token in path[:length].unique_consecutive().tolist() if token]
                error_count += Levenshtein.distance(tokens, labels[:label_length].tolist())
            loss_sum += loss.item() * int(batch.label_lengths.sum())
            token_count += int(batch.label_lengths.sum())
        return {"loss": round(loss_sum / token_count, 5), "error_rate": round(error_count / token_count, 5)}

    def _run_forward(self, batch: Batch) -> tuple[Tensor, Tensor, Tensor]:
        values, lengths = torch.tensor(batch.features), torch.tensor(batch.lengths).long()
        for stage in self.stages:
            values, lengths = stage(values, lengths)
        labels, label_lengths = torch.tensor(batch.labels).long(), torch.tensor(batch.label_lengths).long()
        return compute_ctc_loss(values, labels, lengths, label_lengths), values, lengths
