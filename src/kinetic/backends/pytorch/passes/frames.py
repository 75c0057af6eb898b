"""The clip and time axes of activations, and the lengths of their clips."""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.nn import functional

from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.validation.profile import FrameAxes
from kinetic.errors import ConfigError

Sample = tuple[Sequence[Tensor], Targets]  # a stage's outputs for one batch


def find_frame_axes(samples: Sequence[Sample]) -> FrameAxes:
    """Return the axes of a stage's first output. Time is the axis that varies, or else the one that fits a length."""
    rank = max(tensors[0].ndim for tensors, _ in samples)
    samples = [sample for sample in samples if sample[0][0].ndim == rank]  # `squeeze()` may have removed an axis
    if samples[0][1].lengths is None or rank < 2:
        return None
    is_time_major = any(len(tensors[0]) != len(targets.labels) for tensors, targets in samples)
    clip_axis = int(is_time_major and all(tensors[0].shape[1] == len(targets.labels) for tensors, targets in samples))
    axes = [axis for axis in range(rank) if axis != clip_axis]
    varying = [axis for axis in axes if len({tensors[0].shape[axis] for tensors, _ in samples}) > 1]
    fitting = [axis for axis in axes if all(sample[0][0].shape[axis] in _list_times(*sample) for sample in samples)]
    if fitting and samples[0][1].is_time_last:  # of axes with equal sizes, time is where the features have it
        shape = samples[0][0][0].shape
        fitting = [axis for axis in reversed(fitting) if shape[axis] == shape[fitting[0]]]
    candidates = varying or fitting or (axes if rank > 2 else [])
    return (clip_axis, candidates[0]) if candidates else None


def _list_times(tensors: Sequence[Tensor], targets: Targets) -> list[int]:
    lengths = get_returned_lengths(tensors, targets)
    return [targets.input_time, *targets.labels.shape[1:2], *([] if lengths is None else [int(lengths.max())])]


def restore_clip_axis(tensors: Sequence[Tensor], targets: Targets) -> list[Tensor]:
    """Give the first output of a batch of one example the axis of examples, if `squeeze()` has removed it."""
    first, *others = tensors
    return [first[None] if len(targets.labels) == 1 and 1 not in first.shape else first, *others]


def arrange_frames(values: Tensor, axes: FrameAxes, targets: Targets) -> Tensor:
    """Return a view of shape (clips, time, ...), in which a pooled clip has one frame. Frame data stays as it is."""
    if targets.lengths is None:
        return values
    if axes is not None and values.ndim <= max(axes):
        raise ConfigError(
            f"an output for {len(targets.labels)} clips has the shape {tuple(values.shape)}, without the axes of clips "
            "and time that it has for other batches; call squeeze with a dimension"
        )
    return values.reshape(-1, 1, *values.shape[1:]) if axes is None else values.movedim(axes, (0, 1))


def get_returned_lengths(tensors: Sequence[Tensor], targets: Targets) -> Tensor | None:
    for tensor in tensors[1:]:
        if tensor.shape == targets.labels.shape[:1] and tensor.dtype in (torch.int32, torch.int64):
            return tensor.cpu().long()
    return None


def find_exact_lengths(tensors: Sequence[Tensor], targets: Targets, time: int) -> Tensor | None:
    """Return the clips' lengths in an output of `time` frames, or None if the model changed them and returned none."""
    lengths = get_returned_lengths(tensors, targets)
    if lengths is None:
        return targets.lengths if time == targets.input_time else None
    if int(lengths.max()) > time:
        raise ConfigError(f"the returned lengths reach {int(lengths.max())}, but the time dimension is {time}")
    return lengths


def find_lengths(tensors: Sequence[Tensor], targets: Targets) -> Tensor:
    """Return the clips' lengths in `tensors[0]`, (clips, time, ...): the returned ones, or the input's, scaled."""
    assert targets.lengths is not None
    time, lengths = tensors[0].shape[1], get_returned_lengths(tensors, targets)
    if lengths is not None and int(lengths.max()) <= time:
        return lengths
    return -(-targets.lengths * time // targets.input_time)


def create_frame_mask(lengths: Tensor, values: Tensor) -> Tensor:
    """Return (clips, time), true at the frames of `values` that are not padding."""
    return (torch.arange(values.shape[1]) < lengths[:, None]).to(values.device)


def pool_frames(values: Tensor, lengths: Tensor) -> Tensor:
    """Return each clip's mean over the frames of `values` that are not padding."""
    weights = create_frame_mask(lengths, values) / lengths.clamp(min=1).to(values.device)[:, None]
    return torch.einsum("ct,ct...->c...", weights, values)


def resample_frames(values: Tensor, time: int) -> Tensor:
    """Average or repeat the frames of `values`, (clips, time, ...), so that there are `time` of them."""
    if values.shape[1] == time:
        return values
    channels = values.reshape(*values.shape[:2], -1).transpose(1, 2)
    return functional.adaptive_avg_pool1d(channels, time).transpose(1, 2).reshape(len(values), time, *values.shape[2:])
