"""Runs a command's calls of the user's factories in a new interpreter, on its main thread.

That process imports the user's modules as a worker does, whatever the caller has imported, seeded or edited before. It
validates the job and then evaluates it, so PyTorch and the user's libraries are imported once, and not by the caller.
"""

import logging
import math
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext, suppress
from contextvars import ContextVar
from functools import partial
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple, ParamSpec, TypeVar

from kinetic.errors import FileAccessError, KineticError
from kinetic.job.model_sources import freeze_sources
from kinetic.job.user_modules import activate_import_paths
from kinetic.resources import count_cores
from kinetic.streams import ignore_write_errors
from kinetic.worker.forks import die_with_parent, isolate_forks

P = ParamSpec("P")
T = TypeVar("T")

# Sums round differently with more threads, and threads that wait for each other are very slow on a busy machine.
THREAD_LIMITS = dict.fromkeys(("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"), "1")
ENVIRONMENT_DEFAULTS = {
    "OMP_WAIT_POLICY": "PASSIVE",  # Threads that spin on shared cores make a pass 100 times slower.
    # Without these, glibc returns each freed tensor to the kernel, and the next one pays for page faults.
    "MALLOC_MMAP_THRESHOLD_": str(16 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(32 << 20),
    "MALLOC_ARENA_MAX": "2",
    "THP_MEM_ALLOC_ENABLE": "1",  # larger tensors are still returned, so PyTorch asks for huge pages, as NumPy does
}
_COMMAND = f"from {__name__} import serve_calls; serve_calls()"  # `-m` would define its classes twice
_LIMIT_NAME = "KINETIC_CALLER_THREADS"
_POLL_SECONDS = 0.1
_EXIT_SECONDS = 3.0  # for the user's exit handlers
_PROGRESS_SECONDS = 1.0  # the least time between two progress messages of a call
_CALL_TIMEOUTS = 400  # the failure timeouts that a worker has to build its model, which a call may have to do too


def count_threads() -> int:
    """Return the number of compute threads that the command may use while no worker runs."""
    limit = os.environ.get(_LIMIT_NAME) or os.environ.get("OMP_NUM_THREADS", "")
    return (limit.isdecimal() and int(limit)) or count_cores()


class _Reply(NamedTuple):
    value: Any
    error: KineticError | None
    sources: dict[str, bytes]  # of the user's modules that the call has imported


class _CancelledError(BaseException):
    """It passes through the handlers of errors in the user's code."""


class UserProcess:
    """The process starts on demand, also after `close` or a crash, and then imports the same sources as before."""

    def __init__(self, import_paths: list[str]) -> None:
        self.sources: dict[str, bytes] = {}  # by file, the user's modules as they were first imported
        self._import_paths, self._working_directory = import_paths, Path.cwd()
        self._child: tuple[subprocess.Popen[bytes], Connection] | None = None
        self._lock = threading.Lock()  # held during a call
        self._parent_thread = ThreadPoolExecutor(1)  # The process dies with the thread that started it.
        self._timeout_seconds, self._has_timed_out = math.inf, False

    def limit_calls(self, failure_timeout_seconds: float) -> None:
        """Kill the running or a later call once it has made no progress for `_CALL_TIMEOUTS` failure timeouts.

        That call raises `KineticError`, and so does each further one. Calling `on_wait` is progress. `math.inf` resets.
        """
        self._timeout_seconds, self._has_timed_out = _CALL_TIMEOUTS * failure_timeout_seconds, False

    def call_function(self, function: Callable[..., T], on_wait: Callable[[], None] | None = None) -> T:
        """`on_wait` may raise to cancel. With it, `function` gets an argument `on_wait` that then raises too."""
        with self._lock:
            if on_wait:
                on_wait()
            self._check_timeout(0.0)
            process, connection = self._child = self._child or self._parent_thread.submit(self._start_process).result()
            try:
                connection.send((function, on_wait is not None))
                reply, cancellation = _receive_reply(connection, on_wait, self._check_timeout)
            except BaseException as error:
                self._child = None
                _stop_process(process, connection, 1.0 if isinstance(error, EOFError | ConnectionError) else 0.0)
                if isinstance(error, EOFError | ConnectionError):
                    if on_wait:
                        on_wait()  # `close` may have cancelled the call.
                    code = process.returncode
                    cause = signal.strsignal(-code) if code < 0 else f"exit code {code}"
                    raise KineticError(f"the process that runs the job's factories has ended: {cause}") from None
                raise
        self.sources |= reply.sources
        if failure := cancellation or reply.error:
            raise failure
        value: T = reply.value
        return value

    def close(self) -> None:
        """End the process. A call that another thread is making raises `KineticError`."""
        while not self._lock.acquire(timeout=_POLL_SECONDS):
            if child := self._child:
                child[0].kill()
        try:
            if child := self._child:
                self._child = None
                _stop_process(*child, _EXIT_SECONDS)
        finally:
            self._lock.release()

    def _check_timeout(self, silent_seconds: float) -> None:
        self._has_timed_out |= silent_seconds > self._timeout_seconds
        if self._has_timed_out:
            raise KineticError(f"a call of the job's model or data has not returned for {self._timeout_seconds:g} s")

    def _start_process(self) -> tuple["subprocess.Popen[bytes]", Connection]:
        connection, child_connection = Pipe()
        with child_connection:
            process = subprocess.Popen(
                [sys.executable, "-P", "-c", _COMMAND, str(child_connection.fileno()), str(os.getpid())],
                # A file that the process opens would take the descriptor of a closed stream.
                stdin=None if sys.__stdin__ else subprocess.DEVNULL,
                stdout=None if sys.__stdout__ else subprocess.DEVNULL,
                stderr=None if sys.__stderr__ else subprocess.DEVNULL,
                cwd=self._working_directory,
                env={**ENVIRONMENT_DEFAULTS, **os.environ, **THREAD_LIMITS, _LIMIT_NAME: str(count_threads())},
                pass_fds=[child_connection.fileno()],
                start_new_session=True,  # Ctrl-C is for the parent.
            )
        with suppress(ConnectionError):  # The first call reports it.
            connection.send((sys.path, self._import_paths, self.sources))
        return process, connection


def _receive_reply(
    connection: Connection, on_wait: Callable[[], None] | None, check_timeout: Callable[[float], None]
) -> tuple[_Reply, BaseException | None]:
    """Return the reply, and what `on_wait` has raised. Killing a cancelled process would cost the next call a start."""
    cancellation: BaseException | None = None
    progressed_at = time.monotonic()
    while True:
        if connection.poll(_POLL_SECONDS):
            if (message := connection.recv()) is None:
                progressed_at = time.monotonic()
            elif not isinstance(message, logging.LogRecord):
                return message, cancellation
            elif (logger := logging.getLogger(message.name)).isEnabledFor(message.levelno):
                logger.handle(message)
            continue
        check_timeout(time.monotonic() - progressed_at)
        if on_wait and not cancellation:
            try:
                on_wait()
            except KeyboardInterrupt:
                raise
            except BaseException as error:
                cancellation = error
                connection.send(None)


def _stop_process(process: "subprocess.Popen[bytes]", connection: Connection, timeout_seconds: float) -> None:
    connection.close()
    try:
        with suppress(subprocess.TimeoutExpired):
            process.wait(timeout_seconds)
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()


_current_process: ContextVar[UserProcess | None] = ContextVar("user_process", default=None)
get_user_process = _current_process.get


@contextmanager
def use_user_process(import_paths: list[str] | None) -> Iterator[None]:
    """Select the process for this thread's calls of `call_user_code`. A job without factories has None."""
    token = _current_process.set(process := None if import_paths is None else UserProcess(import_paths))
    try:
        with closing(process) if process else nullcontext():
            yield
    finally:
        _current_process.reset(token)


@contextmanager
def limit_user_code(failure_timeout_seconds: float) -> Iterator[None]:
    """Apply `UserProcess.limit_calls` to the selected process while the context is open."""
    if process := get_user_process():
        process.limit_calls(failure_timeout_seconds)
    try:
        yield
    finally:
        if process:
            process.limit_calls(math.inf)


def call_user_code(function: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> T:
    """Call `function` in the selected process, or else in this one. Its arguments and its result are pickled."""
    process = get_user_process()
    return process.call_function(partial(function, *args, **kwargs)) if process else function(*args, **kwargs)


class _LogForwarder(logging.Handler):
    def __init__(self, connection: Connection) -> None:
        super().__init__()
        self._connection, self._pid = connection, os.getpid()

    def send_message(self, message: object) -> None:
        self.acquire()
        try:
            self._connection.send(message)
        finally:
            self.release()

    def emit(self, record: logging.LogRecord) -> None:
        if os.getpid() == self._pid:  # A fork shares the connection.
            fields = {"msg": self.format(record), "args": None, "exc_info": None, "exc_text": None}
            self.send_message(logging.makeLogRecord(vars(record) | fields))


def _convert_error(error: BaseException) -> KineticError:
    """The parent cannot import the user's exception classes."""
    if isinstance(error, KineticError) and type(error).__module__.startswith("kinetic."):
        return error
    if isinstance(error, OSError):
        return FileAccessError(str(error))
    return KineticError(f"{type(error).__name__}: {error}\n{''.join(traceback.format_exception(error))}")


def serve_calls() -> None:
    """The main function of the process."""
    descriptor, parent_pid = map(int, sys.argv[1:])
    del sys.argv[1:]
    die_with_parent(parent_pid)
    os.set_inheritable(descriptor, False)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is inherited as ignored, the kernel discards exit codes.
    isolate_forks()
    sys.stdout, sys.stderr = (ignore_write_errors(stream) for stream in (sys.stdout, sys.stderr))
    forwarder, logger = _LogForwarder(connection := Connection(descriptor)), logging.getLogger("kinetic")
    os.register_at_fork(after_in_child=connection.close)  # The parent sees this process's end only once it is closed.
    logger.addHandler(forwarder)
    logger.setLevel(logging.INFO)
    logger.propagate = False

    reported_at = -math.inf

    def raise_if_cancelled() -> None:
        nonlocal reported_at
        if connection.poll():
            raise _CancelledError
        if time.monotonic() - reported_at > _PROGRESS_SECONDS:
            reported_at = time.monotonic()
            forwarder.send_message(None)

    with suppress(EOFError, ConnectionError):
        sys.path[:], import_paths, sources = connection.recv()
        sources = freeze_sources(sources)
        activate_import_paths(import_paths)
        while True:
            if request := connection.recv():  # None is a cancellation.
                known_files, value, failure = set(sources), None, None
                try:
                    value = request[0](on_wait=raise_if_cancelled) if request[1] else request[0]()
                except BaseException as error:
                    failure = _convert_error(error)
                new_sources = {file: source for file, source in sources.items() if file not in known_files}
                forwarder.send_message(_Reply(value, failure, new_sources))
                del request, value, failure
