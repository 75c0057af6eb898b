"""Detects a `forward` that modifies parameters. A clamp or a moving average changes none at the initial weights."""

import math
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
from torch import nn

from kinetic.errors import ConfigError

_IDLE_RATIO = 99  # the checks take at most 1% of the time


def create_modification_error(name: str) -> ConfigError:
    return ConfigError(
        f"forward modified parameter {name!r}, which only the optimizer may do: "
        "use torch.nn.utils.parametrize for a constraint, or a buffer for statistics"
    )


class ParameterWriteChecker:
    def __init__(self, module: nn.Module) -> None:
        self._module, self._due_at = module, -math.inf

    @contextmanager
    def check_pass(self) -> Iterator[None]:
        if time.monotonic() < self._due_at:
            yield
            return
        expected = self._compute_checksums()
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
