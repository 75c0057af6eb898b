"""Limits the built-in head's outputs to the range that the loss expects from the model's last layer."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.losses.denominators import compute_output_gradient, prepare_measurement
from kinetic.backends.pytorch.losses.sums import HEAD_ACTIVATIONS, Loss
from kinetic.backends.pytorch.passes.frames import Sample, arrange_frames


class _BinaryLossDetector(TorchFunctionMode):
    """On CUDA, `binary_cross_entropy` checks its input with an assertion that disables the device."""

    is_used = False

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        self.is_used |= func is torch.nn.functional.binary_cross_entropy
        return func(*args, **kwargs or {})


def select_head_activation(loss: Loss, sample: Sample) -> str:
    """Return the first key of `HEAD_ACTIVATIONS` on whose values the loss and its gradient are finite."""
    (outputs, *others), targets = sample
    frames = arrange_frames(outputs.float(), loss.profile.frame_axes[-1], targets)
    if loss.profile.output_shape[-1:] > (1,) and frames.logsumexp(-1).abs().max() < 0.02:
        return "log_softmax"  # a loss such as NLLLoss is finite on other values, but has no minimum
    if loss.profile.output_shape[-1:] > (1,) and frames.min() >= 0 and (frames.sum(-1) - 1).abs().max() < 0.02:
        return "softmax"
    values = 5 * torch.randn(outputs.shape, generator=torch.Generator().manual_seed(0)).to(outputs.device)

    def has_finite_results(activations: torch.Tensor) -> bool:
        arguments = loss.create_arguments(loss.signature, [activations.clone(), *others], targets)
        gradient = compute_output_gradient(loss.call_function, arguments)
        return bool(gradient.isfinite().all() and loss.call_function(arguments).isfinite())

    with _BinaryLossDetector() as detector, suppress(Exception), prepare_measurement(loss.module):
        has_finite_results(outputs)
    if detector.is_used and 0 <= frames.min() <= frames.max() <= 1:
        return "sigmoid"
    for name, activation in HEAD_ACTIVATIONS.items():
        with suppress(Exception), prepare_measurement(loss.module):  # a loss may check its input's range
            if has_finite_results(activation(values)) and has_finite_results(activation(-values)):
                return name
    return "identity"
