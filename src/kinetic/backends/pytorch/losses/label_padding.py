"""Selects the value with which Kinetic pads the labels and the extra inputs (journal/label-padding.md)."""

import inspect
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.losses.ctc import CtcRecorder, list_targets
from kinetic.backends.pytorch.losses.sums import Loss, collect_loss_modules
from kinetic.backends.pytorch.passes.seeding import CPU, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import borrow_module, run_chain
from kinetic.backends.pytorch.validation.probe import use_evaluation_mode
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.interfaces import IGNORED_LABEL, Batch

_FIXED_NAMES = ("attention_mask", "lengths")


def select_padding_values(
    pipeline: Pipeline, profile: ChainProfile, batch: Batch, *, pads_labels: bool
) -> dict[str, int]:
    """Return -100, or 1 for a boolean, for each array of `batch` with which the model then ignores more padding.

    Any other array keeps 0: the model may use it as indices, or take 0 for its padding.
    """
    loss = Loss(pipeline, profile)
    # Any other loss gets only the rows that have labels.
    gets_padding = callable(pipeline.loss) and (
        loss.takes_batch or loss.kind == "ctc" or "lengths" in loss.signature.parameters
    )
    candidates = {
        name: 1 if array.dtype == bool else IGNORED_LABEL
        for name, array in batch.extras.items()
        if name in batch.padding_masks and name not in _FIXED_NAMES and not (array.dtype == bool and array[:, :1].any())
    }
    candidates |= {"labels": IGNORED_LABEL} if pads_labels and gets_padding else {}
    candidates = {name: value for name, value in candidates.items() if name not in batch.padding_values}
    masks = {name: _get_trial_mask(batch, name) for name in candidates}
    batch = replace(batch, padding_masks={**batch.padding_masks, **masks})
    frames_shape = len(batch.features), batch.features.shape[batch.time_axis]
    frame_mask = next((mask for name, mask in masks.items() if name != "labels" and mask.shape == frames_shape), None)

    @cache
    def count_effects(*names: str) -> NDArray[np.float64]:
        """A count is infinite if its trial raises, as it does for -100 as an index."""
        values = {**batch.padding_values, **{name: value * (name in names) for name, value in candidates.items()}}
        trial, counts = replace(batch, padding_values=values).fill_padding(), np.full(4, np.inf)
        with suppress(Exception):  # The dry run has reported any error that 0 causes too.
            counts[:3] = _count_scored_labels(pipeline, loss, trial) if gets_padding else 0
            counts[3] = 0 if frame_mask is None else _count_affected_outputs(pipeline, trial, frame_mask)
        return counts

    selected = [name for name in candidates if (count_effects(name) <= count_effects()).all()]
    if not (selected and (count_effects(*selected) <= count_effects()).all()):
        return {}
    # An array without an effect of its own is still needed if it scores the same outputs as another.
    for name in [name for name in selected if (count_effects(name) == count_effects()).all()]:
        others = [item for item in selected if item != name]
        selected = others if (count_effects(*others) <= count_effects(*selected)).all() else selected
    return {name: candidates[name] for name in selected}


def _get_trial_mask(batch: Batch, name: str) -> NDArray[np.bool_]:
    """If `batch` has no padding, other examples may, so the last label or half of an extra input stands in for it."""
    mask = batch.padding_masks.get(name)
    if mask is None or not mask.any():
        shape = batch.extras.get(name, batch.labels).shape
        mask = np.zeros(shape, bool)
        mask[-1, -1 if name == "labels" else (shape[1] + 1) // 2 :] = True
    return mask


def _count_affected_outputs(pipeline: Pipeline, batch: Batch, frame_mask: NDArray[np.bool_]) -> int:
    """Return the number of output values that depend on the features in the later half of the padding.

    A convolution may read the earlier half despite any mask.
    """
    features, indices = batch.features.copy(), frame_mask.cumsum(1)
    np.moveaxis(features, batch.time_axis, 1)[2 * indices > indices[:, -1:]] = features.max()
    # In training mode, dropout and BatchNorm would change every output.
    with use_evaluation_mode(list(pipeline.stages)), torch.enable_grad(), _CtcTargetCheck():
        first, second = (
            run_chain(pipeline, item, [CPU] * len(pipeline.stages), has_backward=False).outputs[-1]
            for item in (batch, replace(batch, features=features))
        )
    return sum(int(left.ne(right).sum()) for left, right in zip(first, second, strict=True))


def _count_scored_labels(pipeline: Pipeline, loss: Loss, batch: Batch) -> tuple[float, int, int]:
    """Return the loss's count, the output values with a gradient, and the tokens of its CTC calls.

    It runs on the CPU, because an invalid index disables a CUDA device.
    """
    with _CtcTargetCheck(), (recorder := CtcRecorder()):
        run = run_chain(pipeline, batch, [CPU] * len(pipeline.stages), has_backward=False)
        outputs = [item.detach().requires_grad_(item.is_floating_point()) for item in run.outputs[-1]]
        arguments = loss.create_arguments(loss.signature, [item.clone() for item in outputs], run.targets)
        with seed_generators(0, CPU), borrow_module(collect_loss_modules(pipeline), CPU):
            total, count = loss.compute_total(arguments) if loss.takes_batch else (loss.call_function(arguments), 0.0)
            gradients = torch.autograd.grad(total, [item for item in outputs if item.requires_grad], allow_unused=True)
    value_count = sum(int(item.ne(0).sum()) for item in gradients if item is not None)
    return count, value_count, sum(len(row) for call in recorder.calls for row in list_targets(call))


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
