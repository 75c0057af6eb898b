"""Selects the value with which Kinetic pads the labels for a loss of the batch (journal/label-padding.md)."""

import inspect
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import torch
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.losses.batch_functions import list_batch_tensors, split_result
from kinetic.backends.pytorch.losses.ctc import CtcRecorder, list_targets
from kinetic.backends.pytorch.losses.sums import collect_loss_modules
from kinetic.backends.pytorch.passes.named_inputs import copy_named_inputs
from kinetic.backends.pytorch.passes.seeding import CPU, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import borrow_module, run_chain
from kinetic.data.factory.collation import keep_collated_labels
from kinetic.interfaces import Batch


def is_zero_padding_scored(pipeline: Pipeline, batch: Batch) -> bool:
    """Return whether the loss scores fewer labels of `batch` if they are padded with -100 than with 0.

    Any other model keeps 0: it may use the labels as indices, or take 0 for their padding.
    """
    if batch.label_padding_mask is None:
        return False
    with suppress(Exception):  # -100 is an invalid index. The dry run reports any error that 0 causes too.
        batch = keep_collated_labels(batch)
        masked = _count_scored_labels(pipeline, batch)
        unmasked = _count_scored_labels(pipeline, replace(batch, label_padding_mask=None))
        return masked != unmasked and all(first <= second for first, second in zip(masked, unmasked, strict=True))
    return False


def _count_scored_labels(pipeline: Pipeline, batch: Batch) -> tuple[float, int, int]:
    """Return the loss's count, the output vectors with a gradient, and the tokens of its CTC calls.

    It runs on the CPU, because an invalid index disables a CUDA device.
    """
    assert callable(pipeline.loss)
    run = run_chain(pipeline, batch, [CPU] * len(pipeline.stages), has_backward=False)
    outputs = [item.detach().requires_grad_(item.is_floating_point()) for item in run.outputs[-1]]
    items, recorder = list_batch_tensors(run.targets), CtcRecorder()
    items = copy_named_inputs(items, replace(run.targets, extras=items), CPU)
    copies = tuple(item.float().clone() if item.requires_grad else item for item in outputs)
    with seed_generators(0, CPU), borrow_module(collect_loss_modules(pipeline), CPU), _CtcTargetCheck(), recorder:
        total, count = split_result(pipeline.loss(copies if len(copies) > 1 else copies[0], batch=items))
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
