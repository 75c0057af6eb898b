"""Finds the number by which a loss divides its sum.

A step's loss in PyTorch is S / N, with both summed over the step's batches, so a batch's mean must be weighted by its
own N. That may count labels, clips or class weights. It is measured, not declared: appending rows to a batch multiplies
the gradient of the original rows by N / (N + the N of the appended rows).
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import create_frame_mask
from kinetic.backends.pytorch.validation.profile import ChainProfile, Denominator
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL

EMPTY_COUNT = 1e-6  # the denominator of a batch without labels, whose loss sum is 0
UNKNOWN_DENOMINATOR_REMEDY = (
    "so the losses of a step's microbatches cannot be combined into the step's loss. Write it as "
    "`loss(outputs, batch)` and return (sum, count). Or set Pipeline.count_labels to its denominator, or to "
    "`lambda *_: 1` to average the microbatches' losses as gradient accumulation does"
)
_WEIGHT_MIN = 1e-6  # a measured class weight below it is a rounding error


@dataclass(frozen=True, slots=True)
class Arguments:
    """The arguments of a loss or a metric. Each has one row for each frame or example, or for each padded clip."""

    outputs: Tensor
    labels: Tensor
    named: dict[str, Tensor] = field(default_factory=dict)
    lengths: tuple[Any, ...] = ()  # with transcripts: those of the outputs (None if unknown) and of the labels
    clip_axis: int | None = None  # of `outputs`, if the rows are padded clips
    # For a function that takes the batch, the last stage's further outputs. `named` is then the rest of the batch.
    other_outputs: tuple[Tensor, ...] | None = None

    def apply_function(self, function: Callable[..., Any], *, is_flat: bool) -> Any:
        """`is_flat` removes the targets' axis of size 1, which is the second one if they are channel-first."""
        if self.other_outputs is not None:
            outputs = (self.outputs, *self.other_outputs) if self.other_outputs else self.outputs
            return function(outputs, batch={"labels": self.labels, **self.named})
        labels = self.labels.squeeze(-1 if self.labels.shape[-1] == 1 else 1) if is_flat else self.labels
        lengths = (None if values is None else values.to(self.outputs.device) for values in self.lengths)
        return function(self.outputs, labels, *lengths, **self.named)

    def copy_to(self, device: torch.device) -> "Arguments":
        """Return copies of all tensors, which a function may modify."""

        def copy_tensor(values: Any) -> Any:
            return None if values is None else values.to(device, copy=True)

        return Arguments(
            copy_tensor(self.outputs),
            copy_tensor(self.labels),
            {name: copy_tensor(values) for name, values in self.named.items()},
            tuple(map(copy_tensor, self.lengths)),
            self.clip_axis,
            self.other_outputs and tuple(map(copy_tensor, self.other_outputs)),
        )

    def select_rows(self, indices: Tensor) -> "Arguments":
        def select(values: Tensor, axis: int = 0) -> Tensor:
            return values.index_select(axis, indices.to(values.device))

        return Arguments(
            select(self.outputs, self.clip_axis or 0),
            select(self.labels),
            {name: select(values) for name, values in self.named.items()},
            tuple(None if values is None else select(values) for values in self.lengths),
            self.clip_axis,
        )


MeanFunction = Callable[[Arguments], Tensor]


def join_arguments(parts: Sequence[Arguments], label_padding: int) -> Arguments:
    """Return the rows of all `parts`, padded to one shape."""
    first = parts[0]
    return Arguments(
        _join_tensors([part.outputs for part in parts], 0.5, first.clip_axis or 0),
        _join_tensors([part.labels for part in parts], label_padding),
        {name: _join_tensors([part.named[name] for part in parts]) for name in first.named},
        tuple(
            None if any(values is None for values in items) else _join_tensors(items)
            for items in zip(*(part.lengths for part in parts), strict=True)
        ),
        first.clip_axis,
    )


def _join_tensors(tensors: Sequence[Tensor], padding: float = 0, axis: int = 0) -> Tensor:
    shape = [max(sizes) for sizes in zip(*(values.shape for values in tensors), strict=True)]

    def pad_tensor(values: Tensor) -> Tensor:
        sizes = [(shape[index] - values.shape[index]) * (index != axis) for index in range(values.ndim)]
        widths = [width for size in reversed(sizes) for width in (0, size)]
        return functional.pad(values, widths, value=padding) if any(sizes) else values

    return torch.cat(list(map(pad_tensor, tensors)), axis)


def draw_values(shape: Sequence[int], device: torch.device) -> Tensor:
    """Return fixed values between 0 and 1, which are valid as logits and as probabilities."""
    return torch.rand(tuple(shape), generator=torch.Generator().manual_seed(0)).to(device)


def list_labels(targets: Targets) -> Tensor:
    """Return the labels without padding and without `IGNORED_LABEL`."""
    labels, lengths = targets.labels, targets.row_lengths
    labels = labels if lengths is None else labels[create_frame_mask(lengths, labels)]
    return labels if labels.is_floating_point() else labels[labels != IGNORED_LABEL]


def count_rows(denominator: Denominator, targets: Targets, *, is_transcript: bool) -> int:
    if targets.lengths is None:
        return len(list_labels(targets))
    # An empty transcript has a loss too.
    return max(int(_count_by_clip(targets, is_transcript)[denominator].sum()), int(is_transcript))


def _count_by_clip(targets: Targets, is_transcript: bool) -> dict[Denominator, Tensor]:
    assert targets.lengths is not None and targets.row_lengths is not None
    labels, counts = targets.labels, targets.row_lengths
    if not labels.is_floating_point():
        counts = (create_frame_mask(counts, labels) & (labels != IGNORED_LABEL)).sum(1)
    return {
        "labels": counts,
        "clips": (counts > 0) | is_transcript,
        "labels_and_end": counts + 1,
        "labels_after_first": (counts - 1).clamp(min=0),
        "input_frames": targets.lengths,
    }


class ClassWeights:
    """The loss's weight of each class, relative to the profile's reference class. Each is measured on first use."""

    def __init__(self, compute_mean: MeanFunction, module: nn.Module, profile: ChainProfile) -> None:
        self._compute_mean, self._module, self._profile = compute_mean, module, profile
        self._weights: dict[int, float] = {}

    def sum_weights(self, targets: Targets, device: torch.device) -> float:
        if self._profile.has_clips and self._profile.frame_axes[-1] is None:
            targets = Targets(targets.labels[:, 0], None, None, 0)
        total = float(self.list_weights(list_labels(targets), device).sum())
        if math.isnan(total):
            raise ConfigError(
                "Pipeline.loss is not a weighted mean for this batch's classes: set Pipeline.count_labels"
            )
        return total

    def list_weights(self, labels: Tensor, device: torch.device) -> Tensor:
        classes, indices = torch.unique(labels.cpu(), return_inverse=True)
        for label in set(classes.tolist()).difference(self._weights):
            self._weights[label] = self._measure_weight(label, device)
        return torch.tensor([self._weights[label] for label in classes.tolist()], dtype=torch.float64)[indices]

    def _measure_weight(self, label: int, device: torch.device) -> float:
        profile = self._profile
        outputs = draw_values(profile.output_shape, device)
        labels = torch.tensor([profile.reference_class, label], device=device)
        arguments = Arguments(outputs.expand(2, *outputs.shape), labels)
        rows = torch.tensor([0, 0]), torch.tensor([1])  # a loss might squeeze a single reference row
        with prepare_measurement(self._module):
            weight = 2 * measure_ratio(self._compute_mean, arguments, *rows, profile.loss_tolerance)
        return 0.0 if weight < _WEIGHT_MIN else float(f"{weight:.6g}")


@contextmanager
def prepare_measurement(module: nn.Module) -> Iterator[None]:
    """Turn off dropout and updates of buffers, without the side effects that an override of `train` may have.

    Also fill the matrices that are zero, through which the outputs would get no gradient.
    """
    matrices = [parameter for parameter in module.parameters() if parameter.ndim > 1 and not parameter.any()]
    for matrix in matrices:
        matrix.data.copy_(draw_values(matrix.shape, matrix.device) / matrix.shape[-1])
    buffers = [(layer, *item) for layer in module.modules() for item in layer.named_buffers(recurse=False)]
    for layer, name, buffer in buffers:
        setattr(layer, name, buffer.clone())
    # cuDNN has no backward pass for a recurrent layer in evaluation mode.
    dropouts = {layer: layer.dropout for layer in module.modules() if isinstance(layer, nn.RNNBase)}
    layers = [layer for layer in module.modules() if layer.training and layer not in dropouts]
    for layer in layers:
        layer.training = False
    for layer in dropouts:
        layer.dropout = 0.0
    try:
        yield
    finally:
        for matrix in matrices:
            matrix.data.zero_()
        for layer in layers:
            layer.training = True
        for layer, dropout in dropouts.items():
            layer.dropout = dropout
        for layer, name, buffer in buffers:
            setattr(layer, name, buffer)


def measure_ratio(
    compute_mean: MeanFunction, arguments: Arguments, rows: Tensor, appended_rows: Tensor, tolerance: float
) -> float:
    """Return N of `appended_rows` over N of `rows`, or NaN if the loss is no weighted mean over rows."""
    alone = compute_row_gradients(compute_mean, arguments.select_rows(rows))
    joined = compute_row_gradients(compute_mean, arguments.select_rows(torch.cat([rows, appended_rows])))[: len(rows)]
    return compare_gradients(alone, joined, tolerance)


def compare_gradients(alone: Tensor, joined: Tensor, tolerance: float) -> float:
    """Return the ratio of `measure_ratio` from the gradients of the same rows without and with the appended ones."""
    factor = float((alone * joined).sum(dtype=torch.float64) / joined.square().sum(dtype=torch.float64))
    return factor - 1 if (alone - factor * joined).norm() <= min(10 * tolerance, 0.05) * alone.norm() else math.nan


def compute_row_gradients(compute_mean: MeanFunction, arguments: Arguments) -> Tensor:
    """Return the gradient of the outputs as (rows, values)."""
    return compute_output_gradient(compute_mean, arguments).reshape(len(arguments.labels), -1)


def compute_output_gradient(compute_mean: MeanFunction, arguments: Arguments) -> Tensor:
    """Return the gradient of the outputs with the rows first. The loss gets copies, which it may modify."""
    outputs = arguments.outputs.detach().requires_grad_()
    with torch.enable_grad():
        mean = compute_mean(replace(arguments, outputs=outputs).copy_to(outputs.device))
        # A loss may return a constant if it masks every row.
        gradients = torch.autograd.grad(mean, outputs, materialize_grads=True) if mean.requires_grad else None
    return (gradients[0] if gradients else torch.zeros_like(outputs)).movedim(arguments.clip_axis or 0, 0)


def list_candidates(arguments: Arguments, targets: Targets, *, is_pooled: bool) -> dict[Denominator, Tensor]:
    """Return each row's share of N under each denominator that could apply, the most usual one first."""
    if arguments.clip_axis is not None:
        return _count_by_clip(targets, bool(arguments.lengths))
    return {"clips" if is_pooled else "labels": torch.ones(len(arguments.labels))}


def list_fitting_denominators(
    compute_mean: MeanFunction, arguments: Arguments, candidates: dict[Denominator, Tensor], tolerance: float
) -> Sequence[Denominator]:
    """Append a third of the rows, and the rows with the least and the greatest share under each candidate."""
    rows = torch.arange(len(arguments.labels))
    extremes = {
        int(select(shares.double())) for shares in candidates.values() for select in (torch.argmin, torch.argmax)
    }
    subsets = [rows[::3], *(torch.tensor([index]) for index in extremes)]
    ratios = [measure_ratio(compute_mean, arguments, rows, subset, tolerance) for subset in subsets]
    return [
        denominator
        for denominator, shares in candidates.items()
        if all(
            abs(ratio - shares[subset].sum() / shares.sum()) <= tolerance * (0.1 + ratio)
            for ratio, subset in zip(ratios, subsets, strict=True)
        )
    ]
