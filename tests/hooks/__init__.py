"""Runs test code in the workers of a `kinetic` command."""

import os
import pkgutil
from pathlib import Path

_VARIABLE_PREFIX = "KINETIC_TEST_HOOK_"


def create_hook_environment(function_name: str) -> dict[str, str]:
    """Return the environment variables with which a supervisor calls `function_name` ("module:function") at start-up.

    The results for several functions can be merged.
    """
    package_directory = Path(__file__).absolute().parent
    paths = [package_directory / "startup", package_directory.parents[1], os.environ.get("PYTHONPATH")]
    return {
        _VARIABLE_PREFIX + function_name.partition(":")[2].upper(): function_name,
        "PYTHONPATH": os.pathsep.join(map(str, filter(None, paths))),
    }


def install_hooks() -> None:
    for name, function_name in dict(os.environ).items():
        if name.startswith(_VARIABLE_PREFIX):
            pkgutil.resolve_name(function_name)()
