"""Makes each pass of the built-in model wait as for a GPU, so that many workers on a few cores are bound by passes."""

import os
import time
from collections.abc import Sequence

from kinetic.backends.dense.model import DenseModel
from tests.hooks import create_hook_environment

_SECONDS_VARIABLE = "KINETIC_TEST_PASS_SECONDS"


def create_environment(pass_seconds: Sequence[float]) -> dict[str, str]:
    """`pass_seconds` has each stage's delay of a forward or a backward pass. The last stage has only the former."""
    variables = {_SECONDS_VARIABLE: ",".join(map(str, pass_seconds))}
    return variables | create_hook_environment(f"{__name__}:install_pass_delays")


def install_pass_delays() -> None:
    pass_seconds, create_stage = list(map(float, os.environ[_SECONDS_VARIABLE].split(","))), DenseModel.create_stage

    def add_delay(run_pass, seconds):
        def run_delayed_pass(*arguments, **options):
            time.sleep(seconds)
            return run_pass(*arguments, **options)

        return run_delayed_pass

    def create_delayed_stage(model, index):
        stage = create_stage(model, index)
        stage.forward, stage.backward = (
            add_delay(item, pass_seconds[index]) for item in (stage.forward, stage.backward)
        )
        return stage

    DenseModel.create_stage, DenseModel.is_brief = create_delayed_stage, lambda *_: False
