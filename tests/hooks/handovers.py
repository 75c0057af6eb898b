"""Makes leaders hand over to a random follower as soon as they can."""

import os
import random
from pathlib import Path

from kinetic.protocol.stage.handover import HandoverCoordinator
from tests.hooks import create_hook_environment

_PATH_VARIABLE = "KINETIC_TEST_HANDOVER_PATH"


def create_environment(path: Path) -> dict[str, str]:
    """The handovers continue while `path` exists."""
    return {_PATH_VARIABLE: str(path)} | create_hook_environment(f"{__name__}:install_handovers")


def install_handovers() -> None:
    path, find_successor = Path(os.environ[_PATH_VARIABLE]), HandoverCoordinator._find_successor

    def find_random_successor(coordinator, *arguments):
        others = [item for item in coordinator._followers.list_others() if item.is_present and item.has_joined]
        return random.choice(others) if others and path.exists() else find_successor(coordinator, *arguments)

    HandoverCoordinator._find_successor = find_random_successor
