"""Loss scaling for backward passes that compute in float16."""

from collections.abc import Sequence

import torch
from torch import Tensor

from kinetic.backends.pytorch.building.parameters import compute_gradients

_INITIAL_SCALE, _SCALE_MIN, _SCALE_MAX = 2.0**16, 2.0**-24, 2.0**60
_GROWTH_INTERVAL = 200
_CALIBRATION_FACTOR, _UNDERFLOW_ERROR_MAX = 2.0**8, 0.005


class LossScaler:
    """Like `torch.amp.GradScaler`, but it repeats a backward pass that overflows, because no batch may be skipped.

    `microbatch_count` is the number by which the caller has divided the loss.
    """

    def __init__(self, *, is_enabled: bool, microbatch_count: int = 1) -> None:
        self._is_enabled, self._pass_count = is_enabled, 0
        self._is_calibrated = False
        self._scale = _INITIAL_SCALE * (1 << (microbatch_count.bit_length() - 1))

    def compute_gradients(
        self, outputs: Sequence[Tensor], output_gradients: Sequence[Tensor | None], sources: Sequence[Tensor]
    ) -> Sequence[Tensor | None]:
        """Return the unscaled gradients of `sources`. They are not finite if no scale gives finite ones."""
        if not self._is_enabled:
            return compute_gradients(outputs, output_gradients, sources)
        if not self._is_calibrated:
            self._calibrate_scale(outputs, output_gradients, sources)
        self._pass_count += 1
        if self._pass_count % _GROWTH_INTERVAL == 0:
            self._scale = min(2 * self._scale, _SCALE_MAX)
        while True:
            results = compute_gradients(outputs, _scale_gradients(output_gradients, self._scale), sources)
            if self._scale <= _SCALE_MIN or all(item is None or item.to_dense().isfinite().all() for item in results):
                return _scale_gradients(results, 1 / self._scale)
            self._scale, self._pass_count = self._scale / 2, 0

    def _calibrate_scale(
        self, outputs: Sequence[Tensor], output_gradients: Sequence[Tensor | None], sources: Sequence[Tensor]
    ) -> None:
        """Raise the scale while that uncovers gradients that underflow. A restart therefore needs no saved scale."""
        previous: Tensor | None = None
        scale = self._scale
        while scale <= _SCALE_MAX:
            results = compute_gradients(outputs, _scale_gradients(output_gradients, scale), sources)
            if not (parts := [item.to_dense().float().flatten() / scale for item in results if item is not None]):
                return
            current = torch.cat(parts)
            if not current.isfinite().all():
                break
            if previous is not None and current.any():
                # The result of a hook that clips only shrinks with a higher scale.
                error, norm = (current - previous).double().norm(), current.double().norm()
                if error <= _UNDERFLOW_ERROR_MAX * norm or norm < 0.5 * previous.double().norm():
                    break
                self._scale = scale
            previous, scale = current, scale * _CALIBRATION_FACTOR
        self._is_calibrated = True


def _scale_gradients(gradients: Sequence[Tensor | None], scale: float) -> list[Tensor | None]:
    return [None if gradient is None else gradient.float() * scale for gradient in gradients]
