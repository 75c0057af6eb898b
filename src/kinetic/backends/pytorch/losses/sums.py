"""Losses over frames, clips and transcripts, as sums that can be added over batches."""

import inspect
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from kinetic.backends.pytorch.losses.batch_functions import (
    BATCH_REMEDY,
    add_lengths,
    list_batch_sizes,
    list_batch_tensors,
    split_result,
    takes_batch,
)
from kinetic.backends.pytorch.losses.ctc import compute_ctc_loss
from kinetic.backends.pytorch.losses.denominators import EMPTY_COUNT, Arguments, ClassWeights, count_rows
from kinetic.backends.pytorch.passes.boundary import ALL_INPUTS, Targets
from kinetic.backends.pytorch.passes.frames import (
    arrange_frames,
    create_frame_mask,
    find_exact_lengths,
    pool_frames,
    resample_frames,
    restore_clip_axis,
)
from kinetic.backends.pytorch.passes.named_inputs import (
    copy_named_inputs,
    get_signature,
    list_requested_names,
    reject_partial_inputs,
)
from kinetic.backends.pytorch.pipeline import LossFunction, LossName, Pipeline
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.data.factory.seeding import iterate_objects
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL

_BUILT_IN_LOSSES: dict[str, Callable[..., Tensor]] = {
    "cross_entropy": lambda outputs, labels: functional.cross_entropy(outputs, labels),
    "regression": lambda outputs, labels: functional.mse_loss(outputs, labels),
    "ctc": compute_ctc_loss,
}
_RANGE_MARGIN = 1e-6  # keeps a saturated activation inside its open interval
HEAD_ACTIVATIONS: dict[str, Callable[[Tensor], Tensor]] = {
    "identity": lambda values: values,
    "softplus": lambda values: functional.softplus(values) + _RANGE_MARGIN,
    "tanh": lambda values: values.tanh() * (1 - _RANGE_MARGIN),
    "sigmoid": lambda values: values.sigmoid() * (1 - 2 * _RANGE_MARGIN) + _RANGE_MARGIN,
    "softmax": lambda values: values.softmax(-1) * (1 - 2 * _RANGE_MARGIN) + _RANGE_MARGIN,
    "log_softmax": lambda values: values.log_softmax(-1),
}


def select_label_kind(loss: LossName | LossFunction | None, targets: Targets) -> LossName:
    """Return the name of the built-in loss that fits the labels.

    Integer labels with their own lengths are transcripts, unless `loss` is for frames: then they are subsampled.
    """
    if isinstance(loss, nn.CTCLoss) or loss is functional.ctc_loss:
        raise ConfigError('PyTorch\'s CTC loss needs time-major log-probabilities: use loss="ctc", or wrap it')
    if not (loss is None or callable(loss) or loss in _BUILT_IN_LOSSES):
        raise ConfigError(f"Pipeline.loss must be a function or one of {list(_BUILT_IN_LOSSES)}, got {loss!r}")
    kind: LossName = "regression" if targets.labels.is_floating_point() else "cross_entropy"
    if kind == "cross_entropy" and targets.label_lengths is not None and _accepts_transcripts(loss):
        kind = "ctc"
    if isinstance(loss, str) and loss != kind:
        raise ConfigError(f"Pipeline.loss is {loss!r}, but the data set's labels are for {kind!r}")
    return kind


def _accepts_transcripts(loss: LossName | LossFunction | None) -> bool:
    if not callable(loss) or loss is functional.cross_entropy:
        return loss in (None, "ctc")
    kinds = [parameter.kind for parameter in get_signature(loss).parameters.values()]
    return len(kinds) >= 4 or inspect.Parameter.VAR_POSITIONAL in kinds


def collect_loss_modules(pipeline: Pipeline) -> nn.Module:
    """Return the modules that must be on the device of the loss's arguments: its own, and a last stage that it uses."""
    modules = [pipeline.loss] if isinstance(pipeline.loss, nn.Module) else []
    own_layers = [layer for module in modules for layer in module.modules()]
    stage = pipeline.stages[-1]
    ids = set(map(id, (*stage.modules(), *stage.parameters()))).difference(map(id, own_layers))
    ids.difference_update(id(parameter) for module in modules for parameter in module.parameters())
    if any(id(value) in ids for _, value in iterate_objects({"loss": pipeline.loss})):
        modules.append(stage)
    return nn.ModuleList(modules)


def move_module(module: nn.Module, device: torch.device) -> None:
    """`to` would also reallocate the weights of a recurrent layer that is on `device` already."""
    if any(tensor.device != device for tensor in (*module.parameters(), *module.buffers())):
        module.to(device)


class Loss:
    """The loss of `pipeline`, applied to the last stage's outputs."""

    def __init__(self, pipeline: Pipeline, profile: ChainProfile) -> None:
        self.profile, self.kind, self._axes = profile, profile.label_kind, profile.frame_axes[-1]
        self.function = pipeline.loss if callable(pipeline.loss) else _BUILT_IN_LOSSES[self.kind]
        self.module = pipeline.loss if isinstance(pipeline.loss, nn.Module) else nn.Module()
        self.signature, self._count_labels = get_signature(self.function), pipeline.count_labels
        self.takes_batch = takes_batch(self.function)
        self._class_weights = ClassWeights(self.call_function, self.module, profile)
        self._used_modules = collect_loss_modules(pipeline)

    def prepare_targets(self, targets: Targets, device: torch.device) -> Targets:
        """Complete the targets of a new batch with the loss's denominator, or with its estimate."""
        reject_partial_inputs(self.profile.input_names[: -1 if self.takes_batch else None], targets)
        if self.takes_batch:
            targets = add_lengths(targets) if self.profile.has_clips else targets
            name, ratio = self.profile.count_estimate
            return replace(targets, label_count=ratio * list_batch_sizes(targets).get(name, len(targets.labels)))
        if targets.lengths is None and self.profile.has_clips:
            targets = convert_to_clips(targets, has_frame_values=self.profile.has_frame_values)
        if self._count_labels is not None:
            labels = targets.labels if targets.labels.is_floating_point() else targets.labels.long()
            count = float(self._count_labels(labels, targets.row_lengths))
        elif self.profile.denominator == "class_weights":
            count = self._class_weights.sum_weights(targets, device)
        else:
            count = count_rows(self.profile.denominator, targets, is_transcript=self.kind == "ctc")
        return replace(targets, label_count=max(count, EMPTY_COUNT))

    def compute_sum(self, tensors: Sequence[Tensor], targets: Targets) -> Tensor:
        """Return the loss times its denominator, so that the gradients of a step's batches can be added."""
        if self.takes_batch:
            return self.compute_total(self.create_arguments(self.signature, tensors, targets))[0]
        if targets.label_count == EMPTY_COUNT:
            return 0 * tensors[0].sum(dtype=torch.float32)
        return self.call_function(self.create_arguments(self.signature, tensors, targets)) * targets.label_count

    def compute_total(self, arguments: Arguments) -> tuple[Tensor, float]:
        """Return the sum and the count of a loss that takes the batch."""
        total, count = split_result(self._apply_function(arguments))
        return (_require_scalar(total), count) if count else (0 * arguments.outputs.sum(), EMPTY_COUNT)

    def find_scored_labels(self, labels: Tensor) -> Tensor:
        """Return a mask of the class labels that the loss does not ignore."""
        ignored_label = getattr(self.function, "ignore_index", None)
        is_scored = labels.ne(ignored_label if isinstance(ignored_label, int) else IGNORED_LABEL)
        if self.profile.denominator == "class_weights":
            is_scored &= self._class_weights.list_weights(labels, labels.device).to(labels.device) != 0
        return is_scored

    def is_built_in_value(self, arguments: Arguments, mean_loss: float) -> bool:
        """Return whether `mean_loss` is the plain cross-entropy or mean squared error of `arguments`."""
        outputs, labels = arguments.outputs, arguments.labels
        if self.kind == "cross_entropy" and outputs.ndim == 2 and labels.shape == outputs.shape[:1]:
            is_defined = bool(((labels >= 0) & (labels < outputs.shape[1])).all())
        else:
            is_defined = self.kind == "regression" and labels.shape == outputs.shape
        return is_defined and math.isclose(_BUILT_IN_LOSSES[self.kind](outputs, labels), mean_loss, rel_tol=1e-3)

    def call_function(self, arguments: Arguments) -> Tensor:
        """Return the mean loss."""
        if self.takes_batch:
            total, count = self.compute_total(arguments)
            return total / count
        return _require_scalar(self._apply_function(arguments))

    def _apply_function(self, arguments: Arguments) -> Any:
        move_module(self._used_modules, arguments.outputs.device)
        return arguments.apply_function(self.function, is_flat="loss" in self.profile.flat_target_names)

    def list_input_names(self, signature: inspect.Signature, targets: Targets) -> list[str]:
        if "batch" in signature.parameters:
            return [ALL_INPUTS, *targets.extras]
        return list_requested_names(signature, 4 if self.kind == "ctc" else 2, targets)

    def create_arguments(self, signature: inspect.Signature, tensors: Sequence[Tensor], targets: Targets) -> Arguments:
        """Return the arguments of the loss or the metric that has `signature`."""
        if "batch" in signature.parameters:
            return self._create_batch_arguments(tensors, targets)
        tensors = restore_clip_axis(tensors, targets)
        outputs, labels = _widen_floats(tensors[0]), targets.labels.to(tensors[0].device)
        labels = labels if labels.is_floating_point() else labels.long()
        named = copy_named_inputs(self.list_input_names(signature, targets), targets, outputs.device)
        if (row_lengths := targets.row_lengths) is None:
            if self.function is _BUILT_IN_LOSSES["regression"] and outputs.ndim == 3 and 1 in outputs.shape[1:]:
                outputs = outputs.flatten(1)  # one value for each frame of clips that have one length
            return _remove_ignored_rows(Arguments(outputs, labels, named), targets)
        frames, clip_axis = arrange_frames(outputs, self._axes, targets), self._axes[0] if self._axes else 0
        if len(frames) != len(labels):
            raise ConfigError(f"expected outputs for each of {len(labels)} clips, got shape {tuple(outputs.shape)}")
        if self.kind == "ctc":
            lengths = find_exact_lengths(tensors, targets, frames.shape[1]) if self._axes else None
            if lengths is None and self.profile.uses_ctc:
                raise ConfigError(
                    f"the time dimension changed from {targets.input_time} to {frames.shape[1]}: "
                    "return the new lengths as an integer tensor of shape (clips,) after the activations"
                )
            if self.function is compute_ctc_loss:
                outputs, clip_axis = frames, 0
            return Arguments(outputs, labels, named, (lengths, row_lengths), clip_axis)
        is_valid = create_frame_mask(row_lengths, labels)
        if self._axes is None:
            if (labels != labels[:, :1])[is_valid].any():
                raise ConfigError("the model has one output for each clip, but a clip's frames have different labels")
            return _remove_ignored_rows(Arguments(outputs, labels[:, 0], named), targets)
        if "lengths" in signature.parameters:
            if self.profile.is_time_last and labels.ndim == outputs.ndim == 3 and self._axes == (0, 2):
                labels = labels.transpose(1, 2).contiguous()  # a `Batch` has time-major targets
            return Arguments(outputs, labels, named | {"lengths": row_lengths.to(outputs.device)}, (), clip_axis)
        if frames.shape[1] != labels.shape[1]:
            raise ConfigError(
                f"frame labels need one output for each of the {labels.shape[1]} frames, got {frames.shape[1]}. "
                f"A loss or a metric that aligns them needs the batch. {BATCH_REMEDY}"
            )
        named = {name: _select_frames(name, value, is_valid) for name, value in named.items()}
        return _remove_ignored_rows(Arguments(frames[is_valid], labels[is_valid], named), targets)

    def _create_batch_arguments(self, tensors: Sequence[Tensor], targets: Targets) -> Arguments:
        device, batch = tensors[0].device, list_batch_tensors(targets)
        named = copy_named_inputs(batch, replace(targets, extras=batch), device)
        outputs, *others = (_widen_floats(item) if item.is_floating_point() else item for item in tensors)
        clip_axis = self._axes[0] if self._axes else None
        return Arguments(outputs, named.pop("labels"), named, (), clip_axis, tuple(item.to(device) for item in others))


class FrameHeadLoss(Loss):
    """The loss for the built-in head, whose outputs have its own stage's frames and not the last stage's."""

    def compute_sum(self, tensors: Sequence[Tensor], targets: Targets) -> Tensor:
        activation = HEAD_ACTIVATIONS[self.profile.head_activation]
        if targets.lengths is None:
            return super().compute_sum([activation(tensors[0])], targets)
        frames, lengths = tensors
        if self._axes is None:
            return super().compute_sum([activation(pool_frames(frames, lengths))], targets)
        if self.kind != "ctc":
            frames = resample_frames(frames, targets.labels.shape[1])
        return super().compute_sum([activation(frames).movedim((0, 1), self._axes), lengths], targets)


def convert_to_clips(targets: Targets, *, has_frame_values: bool = False) -> Targets:
    """Treat padded examples with one label each, or one float a frame, as clips. Their lengths are an extra input."""
    labels = targets.labels
    labels = (
        labels[..., None] if has_frame_values else labels[:, None].expand(-1, targets.input_time, *labels.shape[1:])
    )
    collated_labels = targets.labels if targets.collated_labels is None else targets.collated_labels
    return replace(targets, labels=labels, lengths=targets.extras["lengths"].long(), collated_labels=collated_labels)


def _require_scalar(value: object) -> Tensor:
    if not isinstance(value, Tensor) or value.ndim:
        found = tuple(value.shape) if isinstance(value, Tensor) else type(value).__name__
        raise ConfigError(f"Pipeline.loss must return a scalar tensor, got {found}")
    return _widen_floats(value)


def _widen_floats(values: Tensor) -> Tensor:
    return values.to(torch.promote_types(values.dtype, torch.float32))


def _remove_ignored_rows(arguments: Arguments, targets: Targets) -> Arguments:
    if targets.labels.is_floating_point() or IGNORED_LABEL not in targets.labels:
        return arguments
    return arguments.select_rows((arguments.labels != IGNORED_LABEL).nonzero()[:, 0])


def _select_frames(name: str, values: Tensor, is_valid: Tensor) -> Tensor:
    if values.ndim == 1:
        values = values[:, None].expand_as(is_valid)
    if values.shape[:2] != is_valid.shape:
        raise ConfigError(
            f"{name} has shape {tuple(values.shape)}; a function of frames needs a value for each clip or each frame. "
            f"Other inputs need the batch. {BATCH_REMEDY}"
        )
    return values[is_valid]
