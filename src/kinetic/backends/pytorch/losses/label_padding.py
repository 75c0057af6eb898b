"""Selects the value with which Kinetic pads the labels (journal/label-padding.md)."""

import inspect
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import numpy as np
import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.losses.ctc import CtcRecorder, list_targets
from kinetic.backends.pytorch.losses.sums import Loss, collect_loss_modules
from kinetic.backends.pytorch.passes.seeding import CPU, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import borrow_module, run_chain
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.interfaces import IGNORED_LABEL, Batch


def is_zero_padding_scored(pipeline: Pipeline, profile: ChainProfile, batch: Batch) -> bool:
    """Return whether the loss scores fewer labels of `batch` if they are padded with -100 than with 0.

    Any other model keeps 0: it may use the labels as indices, or take 0 for their padding.
    """
    loss = Loss(pipeline, profile)
    if not (loss.takes_batch or loss.kind == "ctc" or "lengths" in loss.signature.parameters):
        return False  # It gets only the rows that have labels.
    mask = batch.padding_masks.get("labels")
    if mask is None or not mask.any():  # Other examples may have labels of other lengths.
        mask = np.zeros(batch.labels.shape, bool)
        mask[-1, -1] = True
    batch = replace(batch, padding_masks={"labels": mask})
    with suppress(Exception):  # -100 is an invalid index. The dry run has reported any error that 0 causes too.
        masked, unmasked = (
            _count_scored_labels(pipeline, loss, replace(batch, padding_values={"labels": value}))
            for value in (IGNORED_LABEL, 0)
        )
        return masked != unmasked and all(first <= second for first, second in zip(masked, unmasked, strict=True))
    return False


def _count_scored_labels(pipeline: Pipeline, loss: Loss, batch: Batch) -> tuple[float, int, int]:
    """Return the loss's count, the output vectors with a gradient, and the tokens of its CTC calls.

    It runs on the CPU, because an invalid index disables a CUDA device.
    """
    with _CtcTargetCheck(), (recorder := CtcRecorder()):
        run = run_chain(pipeline, batch, [CPU] * len(pipeline.stages), has_backward=False)
        outputs = [item.detach().requires_grad_(item.is_floating_point()) for item in run.outputs[-1]]
        arguments = loss.create_arguments(loss.signature, [item.clone() for item in outputs], run.targets)
        with seed_generators(0, CPU), borrow_module(collect_loss_modules(pipeline), CPU):
            total, count = loss.compute_total(arguments) if loss.takes_batch else (loss.call_function(arguments), 0.0)
            gradients = torch.autograd.grad(total, [item for item in outputs if item.requires_grad], allow_unused=True)
    vector_count = sum(int(item.ne(0).any(-1).sum()) for item in gradients if item is not None)
    return count, vector_count, sum(len(row) for call in recorder.calls for row in list_targets(call))


class _CtcTargetCheck(TorchFunctionMode):
    """PyTorch's CTC loss does not check its targets, and accesses other memory for a negative one."""

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func is functional.ctc_loss:
            rows = list_targets(inspect.getcallargs(func, *args, **kwargs or {}))
            if any(token < 0 for row in rows for token in row):
                raise IndexError("a CTC target is negative")
        return func(*args, **kwargs or {})
