"""The built-in head of a PyTorch stage: the dense chain's head, applied to each frame of all the stage's outputs."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn import functional

from kinetic.backends.dense import head as dense_head
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import (
    Sample,
    arrange_frames,
    find_frame_axes,
    find_lengths,
    resample_frames,
)
from kinetic.backends.pytorch.validation.profile import HeadInput
from kinetic.errors import ConfigError
from kinetic.native.dense import NORM_EPSILON

WIDTH_MAX = 4096  # of each input; larger frames are averaged down
_PARAMETER_BUDGET_MIN = 1 << 18  # beside a stage of any size whose parameters are all trained
_OUTPUT_RANK_MAX = 64


def get_frame_shape(values: Tensor, targets: Targets) -> tuple[int, ...]:
    """Return the shape of one frame in (frames, ...) or (clips, time, ...)."""
    return tuple(values.shape[1 if targets.lengths is None else 2 :])


def find_head_inputs(samples: Sequence[Sample]) -> list[HeadInput]:
    """Describe a stage's first output, and each other floating-point output that has values for every example."""
    inputs, (tensors, targets) = [], samples[0]
    for index, tensor in enumerate(tensors):
        axes = find_frame_axes([([items[index], *items[1:]], item_targets) for items, item_targets in samples])
        frames = arrange_frames(tensor, axes, targets)
        if index == 0 or (tensor.is_floating_point() and _has_examples(frames, targets)):
            inputs.append(HeadInput(index, axes, get_frame_shape(frames, targets)))
    return inputs


def compute_parameter_budget(stage: nn.Module) -> int:
    """Return the limit on the head's parameters: half of those that a large stage trains."""
    total_count = sum(parameter.numel() for parameter in stage.parameters())
    trained_count = sum(parameter.numel() for parameter in stage.parameters() if parameter.requires_grad)
    return max(_PARAMETER_BUDGET_MIN, total_count // 2) * trained_count // max(1, total_count)


class FrameHead(nn.Module):
    """Each input is resampled to the frames of the first and normalized, and all are concatenated.

    An output layer that would take more than half of `parameter_budget` gets a lower rank. A constant random matrix
    then expands its result, so the trained parameters do not grow with a vocabulary.
    """

    up: nn.Parameter
    down: nn.Parameter
    out: nn.Parameter
    expansion: Tensor | None

    def __init__(
        self,
        inputs: Sequence[HeadInput],
        output_shape: tuple[int, ...],
        *,
        hidden_width: int | None,
        parameter_budget: int,
        seed: int,
    ) -> None:
        super().__init__()
        self._inputs, self._output_shape = inputs, output_shape
        width, output_width = sum(_get_width(item.frame_shape) for item in inputs), math.prod(output_shape)
        row_budget, rank, expansion = parameter_budget // (width + 1), output_width, None
        if output_width > max(1, row_budget // 2):
            rank = max(1, min(_OUTPUT_RANK_MAX, row_budget // 2))
            expansion = torch.randn(output_width, rank, generator=torch.Generator().manual_seed(seed)) / rank**0.5
        self.register_buffer("expansion", expansion, persistent=False)
        hidden_width = hidden_width or max(1, min(dense_head.select_hidden_width(width), (row_budget - rank) // 2))
        layout = dense_head.create_head_layout(width, hidden_width, rank)
        for name, values in layout.split_buffer(dense_head.create_head_weights(layout, seed)).items():
            self.register_parameter(name, nn.Parameter(torch.from_numpy(values)))

    def require_expected_shape(self, tensors: Sequence[Tensor], targets: Targets) -> None:
        """`forward` resamples frames of another shape, because an axis may vary only after the dry run's batches."""
        first, frame_shape = arrange_frames(tensors[0], self._inputs[0].axes, targets), self._inputs[0].frame_shape
        if get_frame_shape(first, targets) != frame_shape or not _has_examples(first, targets):
            leading = "frames" if targets.lengths is None else "clips, time"
            raise ConfigError(
                f"the built-in predictor needs activations of shape ({leading}, ...) with constant trailing "
                f"dimensions {frame_shape}, got {tuple(first.shape)} for {len(targets.labels)} examples. "
                "Change the layout or set Pipeline.create_head"
            )

    def forward(self, tensors: Sequence[Tensor], targets: Targets) -> list[Tensor]:
        """Return the outputs of each frame, and for clips their lengths."""
        first, *others = (arrange_frames(tensors[item.index], item.axes, targets) for item in self._inputs)
        frame_shape = get_frame_shape(first, targets)
        if not _has_examples(first, targets):
            self.require_expected_shape(tensors, targets)
        # An additive mask holds -inf or the lowest float, whose square overflows.
        others = [frames.float().nan_to_num().clamp(-1e9, 1e9) for frames in others]
        leading_shape = first.shape[: first.ndim - len(frame_shape)]
        parts = [
            _convert_to_rows(frames, targets, leading_shape, _get_width(item.frame_shape))
            for item, frames in zip(self._inputs, [first, *others], strict=True)
        ]
        values = torch.cat(parts, 1)
        hidden = functional.linear(values, self.up[:, :-1], self.up[:, -1]).relu()
        values = functional.linear(_normalize_rows(values + functional.linear(hidden, self.down)), self.out)
        if self.expansion is not None:
            values = functional.linear(values, self.expansion)
        lengths = [] if targets.lengths is None else [find_lengths([first, *tensors[1:]], targets)]
        return [values.view(*leading_shape, *self._output_shape), *lengths]


def _has_examples(frames: Tensor, targets: Targets) -> bool:
    return frames.shape[:1] == targets.labels.shape[:1] and frames.numel() > 0


def _get_width(frame_shape: tuple[int, ...]) -> int:
    return math.prod(frame_shape) if math.prod(frame_shape) <= WIDTH_MAX else min(WIDTH_MAX, max(frame_shape))


def _normalize_rows(values: Tensor) -> Tensor:
    return functional.rms_norm(values, values.shape[1:], eps=NORM_EPSILON)


def _convert_to_rows(frames: Tensor, targets: Targets, leading_shape: torch.Size, width: int) -> Tensor:
    """Return a row of `width` normalized values for each frame of `leading_shape`.

    Any shape is accepted, because that of an output such as an attention mask may differ from the dry run's.
    """
    if not _has_examples(frames, targets):
        return torch.zeros(leading_shape.numel(), width, device=frames.device)
    values, frame_shape = frames.float(), get_frame_shape(frames, targets)
    if math.prod(frame_shape) > WIDTH_MAX and len(frame_shape) > 1:  # all axes but the longest
        values = values.mean(sorted(range(-len(frame_shape), 0), key=frame_shape.__getitem__)[:-1])
    if targets.lengths is not None:
        values = resample_frames(values, leading_shape[1])
    values = values.reshape(leading_shape.numel(), -1)
    return _normalize_rows(values if values.shape[1] == width else functional.adaptive_avg_pool1d(values, width))
