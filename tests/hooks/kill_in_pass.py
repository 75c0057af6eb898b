"""Kills a worker between a forward pass and the use of its result, so that the kill certainly loses work."""

import os
import signal
from pathlib import Path

import psutil

from kinetic.protocol.replica.passes import Passes
from kinetic.protocol.routing import divide_batches
from kinetic.protocol.stage.divider import Divider
from tests.hooks import create_hook_environment

_DIRECTORY_VARIABLE = "KINETIC_TEST_KILL_DIRECTORY"


def create_environment(directory: Path) -> dict[str, str]:
    return {_DIRECTORY_VARIABLE: str(directory)} | create_hook_environment(f"{__name__}:install_kill_in_pass")


def get_request_path(directory: Path, pid: int) -> Path:
    """The worker is killed after its first pass that ends while this file exists."""
    return directory / f"kill-{pid}"


def count_runs_of_lost_pass(directory: Path, pid: int) -> int:
    """Return how often any worker ran the pass, by stage and batch, that process `pid` ran last."""
    passes = [line.split() for line in (directory / "passes").read_text().splitlines()]
    lost_pass = next(fields[1:] for fields in reversed(passes) if fields[0] == str(pid))
    return sum(fields[1:] == lost_pass for fields in passes)


def install_kill_in_pass() -> None:
    directory, initialize, run_forward = Path(os.environ[_DIRECTORY_VARIABLE]), Passes.__init__, Passes.run_forward

    def store_stage(passes, context, *arguments):
        initialize(passes, context, *arguments)
        passes.stage = context.stage

    def run_logged_forward(passes, attempt, *arguments):
        def handle_result(result):
            with (directory / "passes").open("a") as log:
                log.write(f"{os.getpid()} {passes.stage} {attempt.batch}\n")
            if get_request_path(directory, os.getpid()).exists():
                os.kill(os.getpid(), signal.SIGKILL)
            arguments[-1](result)

        run_forward(passes, attempt, *arguments[:-1], handle_result)

    def divide_cycle_with_target(divider, followers, active, divide_cycle=Divider.divide_cycle):
        """On a loaded machine a worker may get no batches, so shares are equal while one is waiting to be killed."""
        equal = [float(item.is_present and not item.report.member.is_standby) for item in followers]
        paths = directory.glob("kill-*")
        if any(equal) and any(psutil.pid_exists(int(path.name.removeprefix("kill-"))) for path in paths):
            return divide_batches(divider._cycle_batches, equal)
        return divide_cycle(divider, followers, active)

    Divider.divide_cycle = divide_cycle_with_target
    Passes.__init__, Passes.run_forward = store_stage, run_logged_forward
