"""Evaluates in a process of its own.

Building the model and reading held-out examples seed the global random number generators, from which a callback in
another thread of the same process could draw.
"""

import os
import subprocess
import sys
from collections.abc import Callable
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from kinetic.backends.factory_files import select_snapshots, snapshots
from kinetic.config import JobConfig
from kinetic.errors import KineticError
from kinetic.interfaces import ModelProfile, Tensors
from kinetic.runtime.evaluation import Evaluation, Evaluator, create_initial_parameters
from kinetic.runtime.model_sources import freeze_sources, read_imported_sources
from kinetic.runtime.process.forks import die_with_parent, isolate_forks
from kinetic.runtime.user_modules import activate_import_paths
from kinetic.streams import ignore_write_errors

_POLL_SECONDS = 0.1


class EvaluatorProcess:
    """Use it from one thread. The process starts on demand, and does not outlive that thread."""

    def __init__(self, config: JobConfig, import_paths: list[str], profile: ModelProfile) -> None:
        self._arguments, self._working_directory = (config, import_paths, profile), Path.cwd()
        self._sources, self._chain = read_imported_sources(), profile.chain
        self._child: tuple[subprocess.Popen[bytes], Connection] | None = None

    def evaluate_parameters(
        self, parameters: Tensors | None, *, on_batch: Callable[[], None], **options: Any
    ) -> Evaluation:
        """Like `Evaluator.evaluate_parameters`. `parameters` None stands for the initial weights."""
        try:
            connection = self._child[1] if self._child else self._start_process()
            connection.send((parameters, options))
            while not connection.poll(_POLL_SECONDS):
                on_batch()
            result: Evaluation | str = connection.recv()
        except BaseException as error:
            self.close()
            if isinstance(error, EOFError | ConnectionError):
                raise KineticError("the process that evaluates has exited") from error
            raise
        if isinstance(result, str):
            raise KineticError(result)
        return result

    def close(self) -> None:
        if self._child:
            (process, connection), self._child = self._child, None
            process.kill()
            process.wait()
            connection.close()

    def _start_process(self) -> Connection:
        connection, child_connection = Pipe()
        with child_connection:
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, str(child_connection.fileno()), str(os.getpid())],
                stdin=subprocess.DEVNULL,
                cwd=self._working_directory,
                pass_fds=[child_connection.fileno()],
                start_new_session=True,  # Ctrl-C is for the parent.
            )
        self._child = process, connection
        connection.send((*self._arguments, self._sources, select_snapshots(self._chain)))
        return connection


def main() -> None:
    die_with_parent(int(sys.argv[2]))
    isolate_forks()
    sys.stdout, sys.stderr = (stream and ignore_write_errors(stream) for stream in (sys.stdout, sys.stderr))
    connection, evaluator = Connection(int(sys.argv[1])), None
    config, import_paths, profile, sources, parent_snapshots = connection.recv()
    freeze_sources(sources)
    snapshots.update(parent_snapshots)
    activate_import_paths(import_paths)
    while True:
        parameters, options = connection.recv()
        try:
            evaluator = evaluator or Evaluator(config, import_paths, profile)
            if parameters is None:
                parameters = create_initial_parameters(config, import_paths, profile)
            connection.send(evaluator.evaluate_parameters(parameters, **options))
        except Exception as error:  # The user's exceptions may not be picklable.
            connection.send(str(error) if isinstance(error, KineticError) else f"{type(error).__name__}: {error}")
        del parameters


if __name__ == "__main__":
    main()
