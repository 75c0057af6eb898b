"""The built-in head for a loss that takes the batch. It imitates the shapes of all the last stage's outputs."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor

from kinetic.backends.pytorch.heads.frame import FrameHead, get_frame_shape
from kinetic.backends.pytorch.losses.sums import HEAD_ACTIVATIONS
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import (
    Sample,
    arrange_frames,
    create_frame_mask,
    find_frame_axes,
    get_returned_lengths,
    pool_frames,
    resample_frames,
)
from kinetic.backends.pytorch.validation.profile import ChainProfile, OutputLayout, OutputRole
from kinetic.errors import ConfigError


def find_output_layouts(samples: Sequence[Sample]) -> list[OutputLayout]:
    """Describe each output of the last stage."""
    layouts, (tensors, targets) = [], samples[0]
    for index, tensor in enumerate(tensors):
        axes = find_frame_axes([([items[index], *items[1:]], item_targets) for items, item_targets in samples])
        frames = [arrange_frames(items[index], axes, item_targets) for items, item_targets in samples]
        role: OutputRole = "zeros"
        if all(values.shape[:1] == item.labels.shape[:1] for values, (_, item) in zip(frames, samples, strict=True)):
            if tensor.is_floating_point():
                role = "values"
            elif targets.lengths is not None and get_returned_lengths([tensor, tensor], targets) is not None:
                role = "lengths"
            elif axes and tensor.ndim == 2:
                role = "mask" if frames[0][0, 0] else "padding_mask"
        sources = [
            name
            for name in (_list_axis_sizes(targets) if axes else ())
            if all(
                _list_axis_sizes(item).get(name) == values.shape[1]
                for values, (_, item) in zip(frames, samples, strict=True)
            )
        ]
        layouts.append(
            OutputLayout(
                role=role,
                dtype=str(tensor.dtype).removeprefix("torch."),
                shape=get_frame_shape(frames[0], targets) if role == "values" else tuple(tensor.shape),
                axes=axes,
                time_source=sources[0] if sources else None,
                constant_time=frames[0].shape[1] if axes and len({item.shape[1] for item in frames}) == 1 else None,
                activation=_select_activation(tensor) if role == "values" else "identity",
            )
        )
    return layouts


def _list_axis_sizes(targets: Targets) -> dict[str, int]:
    """Return the sizes in a batch that the time axis of an output may have."""
    tensors = {"labels": targets.labels, **targets.extras}
    sizes = {f"{name}.{axis}": item.shape[axis] for name, item in tensors.items() for axis in range(1, item.ndim)}
    return {"features": targets.input_time} | sizes


def _select_activation(values: Tensor) -> str:
    """Return a key of `HEAD_ACTIVATIONS` with the range of `values`."""
    if values.ndim > 1 and values.shape[-1] > 1 and values.float().logsumexp(-1).abs().max() < 0.02:
        return "log_softmax"
    return "identity" if values.min() < 0 else "sigmoid" if values.max() <= 1 else "softplus"


class BatchHead(FrameHead):
    """One output layer computes the values of all floating-point outputs. The others follow from the lengths."""

    def __init__(
        self, profile: ChainProfile, stage: int, *, hidden_width: int | None, parameter_budget: int, seed: int
    ) -> None:
        self._layouts, self._has_output_time = profile.output_layouts, profile.has_output_time[stage]
        self._activations = [profile.head_activation, *(layout.activation for layout in self._layouts[1:])]
        if self._layouts[0].role != "values":
            raise ConfigError(
                "the built-in predictor needs a last output with a row for each example, got shape "
                f"{self._layouts[0].shape}. Reshape it in the loss, or set Pipeline.create_head"
            )
        self._widths = [math.prod(layout.shape) * (layout.role == "values") for layout in self._layouts]
        inputs, shape = profile.head_inputs[stage], (sum(self._widths),)
        super().__init__(inputs, shape, hidden_width=hidden_width, parameter_budget=parameter_budget, seed=seed)

    def forward(self, tensors: Sequence[Tensor], targets: Targets) -> list[Tensor]:
        values, *lengths = super().forward(tensors, targets)
        parts, outputs = torch.split(values, self._widths, -1), []
        for part, layout, activation in zip(parts, self._layouts, self._activations, strict=True):
            if layout.role == "values":
                part = self._fit_time(part, layout, targets, *lengths) if lengths else part
                part = HEAD_ACTIVATIONS[activation](part.reshape(*part.shape[:-1], *layout.shape))
            elif layout.role == "zeros":
                part = values.new_zeros(layout.shape, dtype=getattr(torch, layout.dtype))
            else:
                time = self._get_time(layout if layout.axes else self._layouts[0], targets, values.shape[1])
                part = -(-lengths[0].to(values.device) * time // values.shape[1])
                if layout.role != "lengths":
                    part = create_frame_mask(part.cpu(), values.new_empty(0, time)) == (layout.role == "mask")
                part = part.to(getattr(torch, layout.dtype))
            outputs.append(part.movedim((0, 1), layout.axes) if layout.axes and layout.role != "zeros" else part)
        return outputs

    def _fit_time(self, frames: Tensor, layout: OutputLayout, targets: Targets, lengths: Tensor) -> Tensor:
        if layout.axes is None:
            return pool_frames(frames, lengths)
        return resample_frames(frames, self._get_time(layout, targets, frames.shape[1]))

    def _get_time(self, layout: OutputLayout, targets: Targets, own_time: int) -> int:
        """Only the later stages know a subsampled time. Its loss, such as CTC, gets this stage's frames instead."""
        if layout.time_source in (sizes := _list_axis_sizes(targets)):
            return sizes[layout.time_source]
        return own_time if self._has_output_time else layout.constant_time or own_time
