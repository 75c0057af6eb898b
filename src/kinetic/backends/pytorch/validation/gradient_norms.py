"""Measures each stage's gradient norm before the job, for the first steps of `training.global_clip_norm`."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import get_differentiable
from kinetic.backends.pytorch.passes.loss_scale import LossScaler
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import DryRun, run_chain
from kinetic.interfaces import Batch


def measure_gradient_norms(
    pipeline: Pipeline, loss: Loss, batch: Batch, run: DryRun, devices: Sequence[torch.device]
) -> list[float]:
    """Return the norms for the mean loss of `batch`, or 0 where one is not finite. `run` has its prepared targets.

    Each stage's forward pass is repeated, so that only one stage's graph is in memory.
    """
    norms: list[float] = []
    output_gradients: list[Tensor | None] = []

    def backpropagate_stage(module: nn.Module, inputs: list[Tensor], tensors: list[Tensor]) -> None:
        outputs = get_differentiable(tensors)
        if not norms:
            outputs = [loss.compute_sum(tensors, run.targets) / run.targets.label_count]
            output_gradients.append(torch.ones_like(outputs[0]))
        gradients = LossScaler(is_enabled=loss.profile.uses_float16).compute_gradients(
            outputs,
            [None if item is None else item.to(outputs[0].device) for item in output_gradients],
            [*inputs, *module.parameters()],
        )
        output_gradients[:] = gradients[: len(inputs)]
        parts = [item.to_dense().float().norm().item() for item in gradients[len(inputs) :] if item is not None]
        norms.insert(0, math.hypot(*parts))

    for stage in reversed(range(len(pipeline.stages))):
        run_chain(pipeline, batch, devices, (run, stage), has_backward=False, after_forward=backpropagate_stage)
    return [norm if math.isfinite(norm) else 0.0 for norm in norms]
