"""Sums and sketches of gradients that stay on an accelerator. A sum reaches the host only when it is taken."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from kinetic.backends.pytorch.torch_internals import add_tensors, compute_norms
from kinetic.learning.accumulator import SKETCH_SIZE
from kinetic.learning.layout import Array
from kinetic.learning.sums import Statistics, add_statistics, create_sums
from kinetic.learning.wire import require_finite


class DeviceSum:
    """A `GradientSum` of flat tensors. Its memory is allocated by the first gradient."""

    def __init__(self, sizes: Sequence[int], device: torch.device) -> None:
        self._sizes, self._device = list(sizes), device
        self._vector: Tensor | None = None
        self._flags, self._statistics = [False] * len(sizes), Statistics()

    def add_gradients(self, gradients: Sequence[Any], statistics: Statistics, factor: float = 1.0) -> None:
        self._statistics = add_statistics(self._statistics, statistics)
        if not statistics.has_vector:
            return
        if self._vector is None:
            self._vector = torch.zeros(sum(self._sizes), device=self._device)
        pairs = [
            pair for pair in zip(torch.split(self._vector, self._sizes), gradients, strict=True) if pair[1] is not None
        ]
        if pairs:
            add_tensors([part for part, _ in pairs], [gradient for _, gradient in pairs], alpha=factor)
        self._flags = [flag or gradient is not None for flag, gradient in zip(self._flags, gradients, strict=True)]

    def take_encoded(self, dtype_name: str, trailer: bytes = b"") -> bytes:
        vector, flags, statistics = self._vector, self._flags, self._statistics
        self._vector, self._flags, self._statistics = None, [False] * len(flags), Statistics()

        def write_items(items: Array) -> None:
            if vector is not None:
                dtype = getattr(torch, dtype_name)
                out = torch.from_numpy(items.view(np.uint8)).view(dtype)
                out[: len(vector)].copy_(vector.to(dtype))
                out[len(vector) :] = torch.tensor(flags)

        size = 0 if vector is None else len(vector) + len(flags)
        return create_sums(size, write_items, statistics, dtype_name, trailer)


class DeviceOperations:
    """`GradientOperations` for flat tensors. `size` is the stage's parameter count."""

    def __init__(self, size: int, device: torch.device) -> None:
        self._device, self._generator = device, torch.Generator(device)
        self._signs = self._draw_signs(0, -(-size // SKETCH_SIZE), SKETCH_SIZE)

    def create_sum(self, sizes: Sequence[int]) -> DeviceSum:
        return DeviceSum(sizes, self._device)

    def check_gradients(self, gradients: Sequence[Any]) -> None:
        if tensors := [gradient for gradient in gradients if gradient is not None]:
            require_finite(torch.stack(compute_norms(tensors)).square().sum().item(), "the weight gradient")

    def sketch_gradients(self, gradients: Sequence[Any], sizes: Sequence[int], seed: int) -> tuple[Array, float]:
        padding = self._signs.numel() - sum(sizes)
        parts = [
            torch.zeros(size, device=self._device) if gradient is None else gradient
            for gradient, size in zip([*gradients, None], [*sizes, padding], strict=True)
        ]
        blocks = torch.cat(parts).view(-1, SKETCH_SIZE)
        square_sum = require_finite(torch.linalg.vector_norm(blocks).square().item(), "the weight gradient")
        sketch = self._draw_signs(seed + 1, len(blocks)).float() @ blocks.mul_(self._signs)
        return sketch.numpy(force=True), square_sum

    def _draw_signs(self, seed: int, *shape: int) -> Tensor:
        generator = self._generator.manual_seed(seed)
        return 2 * torch.randint(2, shape, generator=generator, device=self._device, dtype=torch.int8) - 1
