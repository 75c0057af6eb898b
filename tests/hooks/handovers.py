"""Makes leaders hand over to a random follower as soon as they can, and cuts workers off from all others."""

import os
import random
from pathlib import Path

from kinetic.network.connection import Connection
from kinetic.protocol.stage.handover import HandoverCoordinator
from tests.hooks import create_hook_environment

_DIRECTORY_VARIABLE = "KINETIC_TEST_HANDOVER_DIRECTORY"


def create_environment(directory: Path) -> dict[str, str]:
    return {_DIRECTORY_VARIABLE: str(directory)} | create_hook_environment(f"{__name__}:install_handovers")


def get_partition_path(directory: Path, pid: int) -> Path:
    """While this file exists, the worker resets all of its links. It still reaches the store."""
    return directory / f"partition-{pid}"


def install_handovers() -> None:
    directory, find_successor = Path(os.environ[_DIRECTORY_VARIABLE]), HandoverCoordinator._find_successor

    def find_random_successor(coordinator):
        others = [item for item in coordinator._followers.list_others() if item.is_present and item.has_joined]
        return random.choice(others) if others else find_successor(coordinator)

    def add_partition(method):
        def call_method(connection, *arguments, **options):
            method(connection, *arguments, **options)
            if get_partition_path(directory, os.getpid()).exists():
                connection.abort("the test has cut this worker off")

        return call_method

    HandoverCoordinator._find_successor = find_random_successor
    Connection.connection_made = add_partition(Connection.connection_made)
    Connection.check_liveness = add_partition(Connection.check_liveness)
