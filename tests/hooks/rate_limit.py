"""Keeps a finite job from finishing before a test has injected its faults, at any speed of the machine.

While a marker file of age t exists, the first stage issues at most the fraction 0.9 t / (t + 5 s) of the steps. That
limit always rises, so a test can still wait for progress. `set_fraction_limit` replaces it with a constant.
"""

import os
import time
from pathlib import Path

from kinetic.protocol.stage.allocator import Allocator
from tests.hooks import create_hook_environment

_PATH_VARIABLE = "KINETIC_TEST_RATE_LIMIT_PATH"
_FRACTION_MAX = 0.9
_HALF_LIMIT_SECONDS = 5.0


def create_environment(marker_path: Path) -> dict[str, str]:
    return {_PATH_VARIABLE: str(marker_path)} | create_hook_environment(f"{__name__}:install_rate_limit")


def set_fraction_limit(marker_path: Path, fraction: float) -> None:
    (partial_path := marker_path.with_suffix(".partial")).write_text(str(fraction))
    partial_path.replace(marker_path)


def _is_fraction_allowed(fraction: float) -> bool:
    marker_path = Path(os.environ[_PATH_VARIABLE])
    try:
        age_seconds, text = time.time() - marker_path.stat().st_mtime, marker_path.read_text()
    except FileNotFoundError:
        return True
    return fraction < (float(text) if text else _FRACTION_MAX * age_seconds / (age_seconds + _HALF_LIMIT_SECONDS))


def install_rate_limit() -> None:
    assign_batches = Allocator.assign_batches

    def assign_allowed_batches(allocator, *arguments):
        if _is_fraction_allowed(allocator._stepper.step_limit / allocator._plan.step_count):
            assign_batches(allocator, *arguments)

    Allocator.assign_batches = assign_allowed_batches
