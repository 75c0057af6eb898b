"""Heads of PyTorch stages: small substitutes for all later stages, whose loss gives the synthetic gradient."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn import functional

from kinetic.backends.dense import head as dense_head
from kinetic.backends.dense.layers import NORM_EPSILON
from kinetic.backends.pytorch.boundary import Targets, convert_outputs
from kinetic.backends.pytorch.buffers import allow_single_frame_batches
from kinetic.backends.pytorch.frames import find_lengths
from kinetic.backends.pytorch.losses import Loss
from kinetic.backends.pytorch.parameters import FlatParameters, compute_gradients, create_layout
from kinetic.backends.pytorch.seeding import seed_generators
from kinetic.errors import ConfigError

WIDTH_MAX = 4096  # of the built-in head's input; larger frames are averaged down
_HIDDEN_PARAMETER_COUNT_MIN = 1 << 18  # what the hidden layer may take beside a stage of any size


def get_frame_shape(values: Tensor, targets: Targets) -> tuple[int, ...]:
    """Return the shape of one frame in (frames, ...) or (clips, time, ...)."""
    return tuple(values.shape[1 if targets.lengths is None else 2 :])


class FrameHead(nn.Module):
    """The dense chain's head, applied to each frame.

    A frame of more than `WIDTH_MAX` values is averaged over all its axes but the longest, and then down to that width.
    By default, the hidden layer of a wide head has at most half as many parameters as the stage.
    """

    up: nn.Parameter
    down: nn.Parameter
    out: nn.Parameter

    def __init__(
        self,
        frame_shape: tuple[int, ...],
        output_shape: tuple[int, ...],
        *,
        hidden_width: int | None,
        stage_parameter_count: int,
        seed: int,
    ) -> None:
        super().__init__()
        self.frame_shape, self._output_shape = frame_shape, output_shape
        self._averaged_axes: list[int] = []
        self._width = math.prod(frame_shape)
        if self._width > WIDTH_MAX:
            self._averaged_axes = sorted(range(-len(frame_shape), 0), key=frame_shape.__getitem__)[:-1]
            self._width = min(WIDTH_MAX, max(frame_shape))
        hidden_width_max = max(_HIDDEN_PARAMETER_COUNT_MIN, stage_parameter_count // 2) // (2 * self._width)
        hidden_width = hidden_width or min(dense_head.select_hidden_width(self._width), hidden_width_max)
        layout = dense_head.create_head_layout(self._width, hidden_width, math.prod(output_shape))
        for name, values in layout.split_buffer(dense_head.create_head_weights(layout, seed)).items():
            self.register_parameter(name, nn.Parameter(torch.from_numpy(values)))

    def forward(self, values: Tensor) -> Tensor:
        leading_shape = values.shape[: values.ndim - len(self.frame_shape)]
        values = values.float().mean(self._averaged_axes) if self._averaged_axes else values.float()
        values = values.reshape(math.prod(leading_shape), -1)
        if values.shape[1] > self._width:
            values = functional.adaptive_avg_pool1d(values, self._width)
        values = functional.rms_norm(values, [self._width], eps=NORM_EPSILON)
        hidden = functional.linear(values, self.up[:, :-1], self.up[:, -1]).relu()
        values = functional.rms_norm(values + functional.linear(hidden, self.down), [self._width], eps=NORM_EPSILON)
        return functional.linear(values, self.out).view(*leading_shape, *self._output_shape)


class Head:
    """A `FrameHead` or the user's module, with the loss. Its buffers are local to each replica and are not saved."""

    def __init__(self, module: nn.Module, loss: Loss, device: torch.device) -> None:
        self._module, self._loss, self._device = module, loss, device
        parameters = {name: parameter for name, parameter in module.named_parameters() if parameter.requires_grad}
        self.layout = create_layout(parameters)
        self.initial_weights = self.layout.join_tensors(
            {name: parameter.numpy(force=True) for name, parameter in parameters.items()}
        )
        allow_single_frame_batches(module.to(device))
        self.parameters = FlatParameters(parameters, device)

    def predict_gradient(
        self, outputs: Sequence[Tensor], targets: Targets, seed: int
    ) -> tuple[float, Tensor | None, Sequence[Tensor | None]]:
        """Return the mean loss, the synthetic gradient of the stage's first output, and the head's own gradients."""
        values, *others = (tensor.detach() for tensor in outputs)
        values.requires_grad_()
        if isinstance(self._module, FrameHead):
            results = self._run_frame_head(self._module, [values, *others], targets)
            loss_sum = self._loss.compute_sum(results, targets)
        else:
            with seed_generators(seed ^ 1, self._device):
                results = convert_outputs(self._module(*(tensor.clone() for tensor in [values, *others])))
                loss_sum = self._loss.compute_sum(results, targets)
        sources = [values, *self.parameters.parameters]
        synthetic, *gradients = compute_gradients([loss_sum], [torch.ones_like(loss_sum)], sources)
        return loss_sum.item() / targets.label_count, synthetic, gradients

    def _run_frame_head(self, module: FrameHead, tensors: list[Tensor], targets: Targets) -> list[Tensor]:
        values = tensors[0]
        if get_frame_shape(values, targets) != module.frame_shape or values.shape[:1] != targets.labels.shape[:1]:
            leading = "frames" if targets.lengths is None else "clips, time"
            raise ConfigError(
                f"the built-in predictor needs activations of shape ({leading}, ...) with constant trailing "
                f"dimensions {module.frame_shape}, got {tuple(values.shape)} for {len(targets.labels)} examples. "
                "Change the layout or set Pipeline.create_head"
            )
        return [module(values), *([] if targets.lengths is None else [find_lengths(tensors, targets)])]
