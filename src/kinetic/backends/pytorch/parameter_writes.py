"""Detects a `forward` that modifies parameters. A clamp or a moving average changes none at the initial weights."""

import math
import time
import zlib
from collections.abc import Collection, Iterator
from contextlib import contextmanager

import numpy as np
from torch import nn

from kinetic.errors import ConfigError

_IDLE_RATIO = 99  # the checks take at most 1% of the time


def create_modification_error(name: str) -> ConfigError:
    return ConfigError(
        f"forward modified parameter {name!r}, which only the optimizer may do: "
        "apply a constraint to a copy, as in weight.clamp(max=1), and keep statistics in a buffer of the same name"
    )


class ParameterWriteChecker:
    def __init__(self, module: nn.Module) -> None:
        self._module, self._due_at = module, -math.inf
        self._frozen_names = {name for name, parameter in module.named_parameters() if not parameter.requires_grad}
        self._frozen_checksums: dict[str, int] = {}  # before the first pass

    @contextmanager
    def check_pass(self, assigned_names: Collection[str]) -> Iterator[None]:
        """`assigned_names` are the frozen parameters whose values a leader has sent, which ends their comparison."""
        if assigned_names:
            self._frozen_names, self._frozen_checksums = set(), {}
        if time.monotonic() < self._due_at:
            yield
            return
        expected = self._compute_checksums() | self._frozen_checksums
        self._frozen_checksums = {name: checksum for name, checksum in expected.items() if name in self._frozen_names}
        yield
        for name, checksum in self._compute_checksums().items():
            if checksum != expected.get(name):
                raise create_modification_error(name)

    def _compute_checksums(self) -> dict[str, int]:
        started_at = time.thread_time()
        checksums = {
            name: zlib.crc32(np.ravel(parameter.numpy(force=True)).data)
            for name, parameter in self._module.named_parameters()
        }
        self._due_at = time.monotonic() + 2 * _IDLE_RATIO * (time.thread_time() - started_at)
        return checksums
