"""Detects a `forward` that modifies parameters. A clamp or a moving average changes none at the initial weights."""

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.errors import ConfigError


def create_modification_error(name: str) -> ConfigError:
    return ConfigError(
        f"forward modified parameter {name!r}, which only the optimizer may do: "
        "apply a constraint to a copy, as in weight.clamp(max=1), and keep statistics in a buffer of the same name"
    )


class ParameterWriteChecker:
    """Loading a weight version would discard a write, so each load compares the checksums of the previous one."""

    def __init__(self, module: nn.Module) -> None:
        layers = dict(module.named_modules(remove_duplicate=False))  # TorchScript has no `get_submodule`
        paths = {name: name.rpartition(".") for name, _ in module.named_parameters()}
        self._locations = {name: (layers[path], attribute) for name, (path, _, attribute) in paths.items()}
        self._checksums: list[int] | None = None

    def record_checksums(self) -> None:
        self._checksums = self._compute_checksums()

    def require_unchanged(self) -> None:
        if self._checksums is not None:
            for name, old, new in zip(self._locations, self._checksums, self._compute_checksums(), strict=True):
                if old != new:
                    raise create_modification_error(name)

    def _compute_checksums(self) -> list[int]:
        """Add the values' bits as 64-bit integers, which takes one read of the memory and one transfer."""
        parameters: list[Tensor] = [getattr(*location).detach() for location in self._locations.values()]
        if all(item.is_cpu for item in parameters):
            words = [item.numpy().ravel("K").view(np.uint32) for item in parameters]
            return [
                int(item[: len(item) & ~1].view(np.uint64).sum()) + int(item[-1]) if len(item) else 0 for item in words
            ]
        return torch.stack([item.view(torch.int32).sum(dtype=torch.int64) for item in parameters]).tolist()
