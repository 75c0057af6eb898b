"""Selects the value with which Kinetic pads the labels and the extra inputs (journal/label-padding.md)."""

import inspect
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.losses.ctc import CtcRecorder, list_targets
from kinetic.backends.pytorch.losses.padding_invariance import compare_padding_errors, measure_padding_errors
from kinetic.backends.pytorch.losses.sums import Loss, collect_loss_modules
from kinetic.backends.pytorch.passes.seeding import CPU, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import borrow_module, run_chain
from kinetic.backends.pytorch.validation.probe import use_evaluation_mode
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.interfaces import IGNORED_LABEL, Batch

_FIXED_NAMES = ("attention_mask", "lengths")
_MASKED_LOGIT = -10_000  # finite in float16, so that a row of padding gives no NaN
_COMPARISON_NAMES = ("eq", "ne", "__eq__", "__ne__", "not_equal")
_CONSTANT_COUNT_MAX = 4
_OUTPUT_OFFSET = 10  # beyond the margin of a hinge loss


def select_padding_values(
    pipeline: Pipeline, profile: ChainProfile, batch: Batch, *, pads_labels: bool
) -> dict[str, int]:
    """Return a value for each array of `batch` with which the model then ignores more padding.

    That is -100 or a constant of the loss, such as its `ignore_index`; 1 for a boolean; and a low logit for an additive
    mask. Any other array keeps 0: the model may use it as indices, or take 0 for its padding.
    """
    loss = Loss(pipeline, profile)
    # Any other loss gets only the rows that have labels.
    gets_padding = callable(pipeline.loss) and (
        loss.takes_batch or loss.kind == "ctc" or "lengths" in loss.signature.parameters
    )
    arrays = {
        name: array
        for name, array in batch.extras.items()
        if name in batch.padding_masks and name not in _FIXED_NAMES and not (array.dtype == bool and array[:, :1].any())
    }
    arrays |= {"labels": batch.labels} if pads_labels and gets_padding else {}
    arrays = {name: array for name, array in arrays.items() if name not in batch.padding_values}
    if not arrays:
        return {}
    masks, collated_masks = {name: _get_trial_mask(batch, name) for name in arrays}, batch.padding_masks
    batch, constants = replace(batch, padding_masks={**batch.padding_masks, **masks}), _ConstantRecorder()
    frame_mask = _find_frame_mask(batch, {name: mask for name, mask in masks.items() if name != "labels"})

    def fill_padding(values: dict[str, int]) -> Batch:
        return replace(
            batch, padding_values={**batch.padding_values, **dict.fromkeys(arrays, 0), **values}
        ).fill_padding()

    @cache
    def measure_errors(*items: tuple[str, int]) -> NDArray[np.float64]:
        assert frame_mask is not None
        trial = replace(fill_padding(dict(items)), padding_masks=collated_masks)
        return measure_padding_errors(partial(_compute_outputs, pipeline), trial, frame_mask)

    def compare_with_zeros(*items: tuple[str, int]) -> int:
        is_zero_input = any(not arrays[name].any() for name, _ in items)
        return compare_padding_errors(measure_errors(*items), measure_errors(), is_zero_input=is_zero_input)

    @cache
    def count_trial_effects(*items: tuple[str, int]) -> NDArray[np.float64]:
        """A count is infinite if its trial raises, as it does for -100 as an index."""
        trial, counts = fill_padding(dict(items)), np.full(4, np.inf)
        with suppress(Exception):  # The dry run has reported any error that 0 causes too.
            with nullcontext() if items else constants:
                counts[:3] = _score_labels(pipeline, loss, trial)[:3] if gets_padding else 0
            counts[3] = 0 if frame_mask is None else compare_with_zeros(*items)
        return counts

    def preserves_outputs(name: str, value: int) -> bool:
        """A large input can saturate the loss, whose zero gradients would look like ignored padding."""
        if name == "labels":
            return bool(count_trial_effects((name, value))[3] == count_trial_effects()[3])
        with suppress(Exception):
            return _are_close(*(_compute_outputs(pipeline, fill_padding({name: item})) for item in (0, value)))
        return False

    def compute_results(name: str, value: int) -> list[torch.Tensor]:
        """One element gets `value`, and the others offset it, so that a sum is not clamped with every value."""
        mask = np.zeros_like(masks[name])
        mask.flat[masks[name].argmax()] = True
        others = fill_padding({name: int(value < 0)})
        trial = replace(others, padding_masks={name: mask}, padding_values={name: value}).fill_padding()
        scores = _score_labels(pipeline, loss, trial) if gets_padding else ()
        return [*_compute_outputs(pipeline, trial), torch.tensor(scores, dtype=torch.float64)]

    def is_used_as_number(name: str, value: int) -> bool:
        """Return whether `value` lowers a count by its magnitude, as in the sum of a mask or a saturated activation.

        A sentinel is either the only value that the loss ignores, or one of a range whose values have equal results.
        """
        expected, counts, doubled = (
            count_trial_effects(*items) for items in ((), [(name, value)], [(name, 2 * value)])
        )
        is_only_ignored_value = _is_lower(counts[:3], expected[:3]) and not _is_lower(doubled[:3], expected[:3])
        if not _is_lower(counts, expected) or is_only_ignored_value or np.isinf(doubled).any():
            return False
        sign = int(np.sign(value))
        smallest = sign if _is_lower(count_trial_effects((name, value - sign)), expected) else value
        with suppress(Exception):
            return not _are_close(compute_results(name, smallest), compute_results(name, 2 * value))
        return True

    def select_value(name: str, array: NDArray[Any]) -> int | None:
        """Prefer a value that lowers a count by itself. A constant of the loss must not change a stage's outputs."""
        expected, values = count_trial_effects(), [1 if array.dtype == bool else IGNORED_LABEL]
        if array.dtype.kind == "f":
            trials = (fill_padding({name: factor * _MASKED_LOGIT}) for factor in (1, 2))
            has_mask_values = ((array == 0) | (array <= _MASKED_LOGIT / 10)).all()
            values = [_MASKED_LOGIT] if has_mask_values and _is_additive_mask(pipeline, *trials) else []
        if array.dtype != bool and not (values and _is_lower(count_trial_effects((name, values[0])), expected)):
            others = list(constants.values)[:_CONSTANT_COUNT_MAX]
            values += [value for value in others if preserves_outputs(name, value)]
        values = [value for value in values if (count_trial_effects((name, value)) <= expected).all()]
        if array.dtype != bool:  # `_is_additive_mask` has tested the magnitude of `_MASKED_LOGIT`.
            values = [value for value in values if value == _MASKED_LOGIT or not is_used_as_number(name, value)]
        return max(values, key=lambda value: _is_lower(count_trial_effects((name, value)), expected), default=None)

    candidates = {name: value for name, array in arrays.items() if (value := select_value(name, array)) is not None}

    def count_effects(*names: str) -> NDArray[np.float64]:
        return count_trial_effects(*((name, candidates[name]) for name in names))

    selected = list(candidates)
    if not (selected and (count_effects(*selected) <= count_effects()).all()):
        return {}
    # An array without an effect of its own is still needed if it scores the same outputs as another.
    for name in [name for name in selected if (count_effects(name) == count_effects()).all()]:
        others = [item for item in selected if item != name]
        selected = others if (count_effects(*others) <= count_effects(*selected)).all() else selected
    return {name: candidates[name] for name in selected}


def _is_lower(counts: NDArray[np.float64], other: NDArray[np.float64]) -> bool:
    return bool((counts <= other).all() and (counts < other).any())


def _are_close(first: Sequence[torch.Tensor], second: Sequence[torch.Tensor]) -> bool:
    return all(left.allclose(right, equal_nan=True) for left, right in zip(first, second, strict=True))


def _find_frame_mask(batch: Batch, masks: dict[str, NDArray[np.bool_]]) -> NDArray[np.bool_] | None:
    """Return the padded frames, from the padding of an input with a value for each frame or each pair of frames."""
    row_count, time = len(batch.features), batch.features.shape[batch.time_axis]
    for name in sorted(masks, key=lambda name: batch.extras[name].dtype.kind == "f"):
        if masks[name].shape == (row_count, time) or _has_frames_last(batch, name):
            return np.asarray(masks[name].reshape(row_count, -1, time).all(1))
    return None


def _has_frames_last(batch: Batch, name: str) -> bool:
    """Return whether an extra input has the dtype and the shape of an additive mask."""
    array, time = batch.extras.get(name), batch.features.shape[batch.time_axis]
    return array is not None and array.dtype.kind == "f" and array.shape[-1] == time


def _get_trial_mask(batch: Batch, name: str) -> NDArray[np.bool_]:
    """If `batch` has no padding, other examples may, so the last label or half of an extra input stands in for it."""
    mask = batch.padding_masks.get(name)
    if mask is None or not mask.any():
        shape = batch.extras.get(name, batch.labels).shape
        mask = np.zeros(shape, bool)
        if _has_frames_last(batch, name):
            mask[-1, ..., (shape[-1] + 1) // 2 :] = True
        else:
            mask[-1, -1 if name == "labels" else (shape[1] + 1) // 2 :] = True
    return mask


def _is_additive_mask(pipeline: Pipeline, masked: Batch, doubled: Batch) -> bool:
    """Return whether the padding `_MASKED_LOGIT` reaches a softmax, and twice that value has the same effect."""
    with suppress(Exception), (check := _MaskedLogitCheck()):
        pairs = zip(_compute_outputs(pipeline, masked), _compute_outputs(pipeline, doubled), strict=True)
        return check.has_masked_logit and all(
            (left.double() - right.double()).norm() <= 0.1 * left.double().norm() for left, right in pairs
        )
    return False


def _compute_outputs(pipeline: Pipeline, batch: Batch) -> Sequence[torch.Tensor]:
    # In training mode, dropout and BatchNorm would change every output.
    with use_evaluation_mode(list(pipeline.stages)), torch.enable_grad(), _CtcTargetCheck():
        return run_chain(pipeline, batch, [CPU] * len(pipeline.stages), has_backward=False).outputs[-1]


def _score_labels(pipeline: Pipeline, loss: Loss, batch: Batch) -> tuple[float, int, int, float]:
    """Return the loss's count, the output values with a gradient, the tokens of its CTC calls, and its value.

    It runs on the CPU, because an invalid index disables a CUDA device.
    """

    def differentiate_loss(outputs: list[torch.Tensor]) -> tuple[float, float, torch.Tensor]:
        arguments = loss.create_arguments(loss.signature, [item.clone() for item in outputs], run.targets)
        with seed_generators(0, CPU), borrow_module(collect_loss_modules(pipeline), CPU):
            total, count = loss.compute_total(arguments) if loss.takes_batch else (loss.call_function(arguments), 0.0)
            inputs = [item for item in outputs if item.requires_grad]
            gradients = torch.autograd.grad(total, inputs, materialize_grads=True)
        return total.item(), count, torch.cat([item.flatten() for item in gradients])

    with _CtcTargetCheck(), (recorder := CtcRecorder()):
        run = run_chain(pipeline, batch, [CPU] * len(pipeline.stages), has_backward=False)
        outputs = [item.detach().requires_grad_(item.is_floating_point()) for item in run.outputs[-1]]
        total, count, gradient = differentiate_loss(outputs)
    is_scored = gradient.ne(0)
    # A hinge or a saturated activation has no gradient for some outputs, while an ignored label has none for any.
    for offset in (-_OUTPUT_OFFSET, _OUTPUT_OFFSET):
        with suppress(Exception), _CtcTargetCheck():  # The loss may accept only a range of outputs.
            shifted = [item + offset if item.requires_grad else item for item in outputs]
            is_scored |= differentiate_loss(shifted)[2].nan_to_num().ne(0)
    return count, int(is_scored.sum()), sum(len(row) for call in recorder.calls for row in list_targets(call)), total


class _ConstantRecorder(TorchFunctionMode):
    """Collects each `ignore_index`, and each whole number with which a tensor is compared."""

    def __init__(self) -> None:
        super().__init__()
        self.values: dict[int, None] = {}

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        is_comparison = getattr(func, "__name__", "") in _COMPARISON_NAMES and len(args) == 2
        value = args[1] if is_comparison else (kwargs or {}).get("ignore_index")
        if type(value) in (int, float) and value and float(value).is_integer() and abs(value) < 2**30:
            self.values[int(value)] = None
        return func(*args, **kwargs or {})


class _MaskedLogitCheck(TorchFunctionMode):
    has_masked_logit = False

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if any(word in getattr(func, "__name__", "") for word in ("softmax", "attention")):
            tensors = (item for item in (*args, *(kwargs or {}).values()) if isinstance(item, torch.Tensor))
            self.has_masked_logit |= any(((item.float() / _MASKED_LOGIT - 1).abs() < 0.01).any() for item in tensors)
        return func(*args, **kwargs or {})


class _CtcTargetCheck(TorchFunctionMode):
    """PyTorch's CTC loss does not check its targets, and accesses other memory for one that is no class."""

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func is functional.ctc_loss:
            call = inspect.getcallargs(func, *args, **kwargs or {})
            if any(not 0 <= token < call["log_probs"].shape[-1] for row in list_targets(call) for token in row):
                raise IndexError("a CTC target is no class")
        return func(*args, **kwargs or {})
