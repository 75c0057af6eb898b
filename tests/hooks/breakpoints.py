"""Suspends a supervisor or its worker at the start of one function, until SIGTERM or `Breakpoint.resume`."""

import os
import pkgutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from tests.hooks import create_hook_environment

_DIRECTORY_VARIABLE, _FUNCTION_VARIABLE = "KINETIC_TEST_BREAKPOINT_DIRECTORY", "KINETIC_TEST_BREAKPOINT_FUNCTION"


class Breakpoint:
    """It suspends the first call of `function_name` ("module:attribute.attribute") after each `enable`."""

    def __init__(self, directory: Path, function_name: str) -> None:
        self._directory, self._function_name, self._request_path = directory, function_name, directory / "breakpoint"

    def create_environment(self) -> dict[str, str]:
        environment = {_DIRECTORY_VARIABLE: str(self._directory), _FUNCTION_VARIABLE: self._function_name}
        return environment | create_hook_environment(f"{__name__}:install_breakpoint")

    def enable(self) -> None:
        self._request_path.touch()

    def resume(self, pid: int) -> None:
        self._request_path.with_suffix(f".{pid}").unlink()

    def find_suspended_pid(self) -> int | None:
        return next((int(path.suffix[1:]) for path in self._directory.glob("breakpoint.*")), None)

    def install(self) -> None:
        module_name, _, attribute_path = self._function_name.partition(":")
        owner_name, _, name = attribute_path.rpartition(".")
        owner = pkgutil.resolve_name(f"{module_name}:{owner_name}")
        function, send_signal = getattr(owner, name), os.kill

        def call_after_breakpoint(*arguments, **options):
            with suppress(FileNotFoundError):
                path = self._request_path.rename(self._request_path.with_suffix(f".{os.getpid()}"))
                while path.exists():
                    time.sleep(0.01)
            return function(*arguments, **options)

        def send_signal_and_resume(pid, number):
            is_suspended = self.find_suspended_pid() == pid
            send_signal(pid, number)
            if is_suspended and number == signal.SIGTERM:
                self.resume(pid)

        setattr(owner, name, call_after_breakpoint)
        os.kill = send_signal_and_resume


def install_breakpoint() -> None:
    Breakpoint(Path(os.environ[_DIRECTORY_VARIABLE]), os.environ[_FUNCTION_VARIABLE]).install()
