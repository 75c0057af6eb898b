"""Starts, restarts and stops a machine's worker processes.

The supervisor is a fresh interpreter, so that thread limits are set before NumPy loads. It forks the workers, which
therefore start at once and share its pages. The kernel kills it when its launcher dies, and the workers when it dies.
It must have no second thread, whose locks would stay held in a forked worker.

After SIGTERM, a cluster's supervisor returns `ExitCode.EVACUATED` only if every worker has. A worker that ends without
having tried is replaced by a process that only evacuates its disk. If it ended before the signal, the launcher does.
"""

import ctypes
import gc
import importlib.util
import logging
import mmap
import os
import resource
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct
from msgspec.structs import replace

from kinetic.errors import KineticError
from kinetic.job.access import Access, read_control, update_control
from kinetic.job.fenced_store import FencedStore
from kinetic.job.model_sources import freeze_sources
from kinetic.job.planning import select_spill_threshold
from kinetic.job.record import Job
from kinetic.job.user_process import ENVIRONMENT_DEFAULTS, THREAD_LIMITS, get_user_process
from kinetic.learning.settings import ModelSettings
from kinetic.learning.threads import set_thread_count
from kinetic.native.loader import load_kernels
from kinetic.resources import count_cores
from kinetic.storage.disk import read_identity
from kinetic.streams import ignore_write_errors, print_without_blocking
from kinetic.text import escape_text
from kinetic.worker.failures import WorkerRestartError
from kinetic.worker.forks import die_with_parent, isolate_forks, mark_descendants, terminate_orphans
from kinetic.worker.logs import flush_logs
from kinetic.worker.slots import SlotFinder
from kinetic.worker.standby_budget import measure_standby_bytes
from kinetic.worker.stop_wait import compute_stop_seconds
from kinetic.worker.watchdog import Activity, Watchdog
from kinetic.worker.worker import ExitCode, WorkerSpec, run_worker

_PR_SET_CHILD_SUBREAPER = 36
_CRASH_COUNT_MAX = 5  # of one worker, since a batch that it ran was last saved
_ERROR_BYTES_MAX = 1024

logger = logging.getLogger(__name__)


class Assignment(Struct, frozen=True):
    access: Access
    job: Job
    workers: list[WorkerSpec]
    sources: dict[str, bytes]  # by file, the user's modules with which the launcher has checked the job


@dataclass(frozen=True, slots=True)
class _Child:
    spec: WorkerSpec
    crash_count: int
    activity: Activity
    watchdog: Watchdog
    error_text: mmap.mmap  # shared with the worker, which writes the exception that ends it

    def describe_exit(self, exit_code: int) -> str:
        text = self.error_text[:].rstrip(b"\0").decode(errors="ignore")
        return text or (f"{signal.strsignal(-exit_code)}" if exit_code < 0 else f"exit code {exit_code}")


def list_shared_modules(model: ModelSettings) -> list[str]:
    """Return the slow imports of the workers of `model`, which can precede their fork."""
    if not (model.factory and importlib.util.find_spec("torch")):  # The launcher reports a missing PyTorch.
        return []
    # `torch.optim` imports the compiler, and autograd a part of it. That import might initialize CUDA.
    return ["kinetic.backends.pytorch.model", *["torch._dynamo"] * (model.device == "cpu")]


@contextmanager
def prepare_supervisor(shared_modules: Sequence[str] = ()) -> Iterator["subprocess.Popen[bytes]"]:
    """Yield a process for `start_supervisor`. It imports and compiles while the launcher checks the job."""
    # The supervisor inherits the mask, so Ctrl-C cannot interrupt its imports.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
    try:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, str(os.getpid()), *shared_modules],
            stdin=subprocess.PIPE,
            # A file that a worker opens would take the descriptor of a closed stream.
            stdout=None if sys.__stdout__ else subprocess.DEVNULL,
            stderr=None if sys.__stderr__ else subprocess.DEVNULL,
            env={**ENVIRONMENT_DEFAULTS, **os.environ, **THREAD_LIMITS},
        )
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    with process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def start_supervisor(
    process: "subprocess.Popen[bytes]", access: Access, job: Job, workers: list[WorkerSpec]
) -> Iterator[None]:
    """Run the workers while the context is open. On exit they save their steps and stop."""
    sources = user_process.sources if (user_process := get_user_process()) else {}
    threshold_bytes = select_spill_threshold(job.config, job.plan.buffer_bytes, job.spill_threshold_bytes, len(workers))
    job = replace(job, spill_threshold_bytes=threshold_bytes)
    try:
        if process.stdin:
            with suppress(BrokenPipeError), process.stdin:  # The caller reports its exit code.
                process.stdin.write(msgspec.json.encode(Assignment(access, job, workers, sources)))
        yield
    finally:
        try:
            while process.poll() is None:  # The supervisor limits the time that its workers take to exit.
                process.terminate()
                process.send_signal(signal.SIGCONT)
                with suppress(subprocess.TimeoutExpired):
                    process.wait(job.plan.failure_timeout_seconds)
        finally:
            process.kill()
            process.wait()


def _fork_worker(assignment: Assignment, child: _Child) -> int:
    parent_pid, spec, activity = os.getpid(), child.spec, child.activity
    if pid := os.fork():
        return pid
    exit_code = ExitCode.CRASHED
    try:
        die_with_parent(parent_pid)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        isolate_forks()
        mark_descendants()
        set_thread_count(max(1, count_cores() // len(assignment.workers)))
        exit_code = run_worker(assignment.access, assignment.job, spec, activity)
    except WorkerRestartError as error:
        exit_code = ExitCode.CRASHED if error.is_crash else ExitCode.EVICTED
        child.error_text.write(str(error).encode()[:_ERROR_BYTES_MAX])
        print_without_blocking(f"Warning: restarting the worker of {spec.data_directory}: {error}")
    except KineticError as error:
        exit_code = ExitCode.FAILED
        child.error_text.write(escape_text(str(error)).encode()[:_ERROR_BYTES_MAX])
        print_without_blocking(f"Error: {error}")
    except BaseException as error:
        child.error_text.write(escape_text(f"{type(error).__name__}: {error}").encode()[:_ERROR_BYTES_MAX])
        if assignment.access.run_directory and logging.getLogger().handlers:  # otherwise the log goes to stderr too
            logger.exception("the worker has crashed")
        print_without_blocking(traceback.format_exc()[-3000:].rstrip())
    finally:
        activity.mark_return()
        with suppress(OSError, ValueError):  # An exception here would continue in the supervisor's code.
            flush_logs()
            sys.stdout.flush()
            sys.stderr.flush()
        os._exit(exit_code)


def _read_cpu_seconds(pid: int) -> float | None:
    """Include the descendants, since a pass may wait for a compiler or a decoder."""
    with suppress(psutil.Error):
        worker = psutil.Process(pid)
        return sum(sum(process.cpu_times()[:4]) for process in (worker, *worker.children(recursive=True)))
    return None


def _kill_hung_workers(workers: dict[int, _Child], elapsed_seconds: float) -> None:
    for pid, child in workers.items():
        if psutil.Process(pid).status() not in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP):
            child.watchdog.add_time(elapsed_seconds, _read_cpu_seconds(pid) if child.watchdog.needs_cpu_time else None)
        if reason := child.watchdog.describe_hang():
            action = "killing" if child.activity.is_exiting else "restarting"
            print_without_blocking(f"Warning: {action} the worker of {child.spec.data_directory}: {reason}")
            os.kill(pid, signal.SIGKILL)


def _list_late_workers(workers: dict[int, _Child], job: Job) -> list[int]:
    """Count one more failure timeout of the exit, and return the process ids of the workers that have timed out."""
    period_seconds = job.plan.failure_timeout_seconds
    timeout_seconds = 5 + period_seconds + compute_stop_seconds(job)
    return [pid for pid, child in workers.items() if child.watchdog.add_exit_time(period_seconds) > timeout_seconds]


def _open_store(assignment: Assignment) -> "closing[FencedStore]":
    return closing(FencedStore(assignment.access.open_store(), assignment.job, is_worker=True))


def _is_run_stopped(assignment: Assignment) -> bool:
    with suppress(KineticError), _open_store(assignment) as store:
        return read_control(store)[0].is_stopped
    return False


def _fork_exit_announcement(assignment: Assignment) -> None:
    """Make other leaving machines wait for a leader here whose step holds the interpreter lock."""
    parent_pid = os.getpid()
    if os.fork():
        return
    try:
        die_with_parent(parent_pid)
        with _open_store(assignment) as store:
            for spec in assignment.workers:
                if identity := read_identity(Path(spec.data_directory)):
                    finder = SlotFinder(store, assignment.job.plan, identity.worker_id, spec.stage)
                    finder.announce_exit(is_released=False)
    finally:  # The workers report an unavailable store.
        os._exit(0)


def _record_failure(assignment: Assignment, failure: str) -> None:
    """A run on one machine ends with its workers. On a cluster, spares can replace them."""
    if assignment.access.run_directory:
        with suppress(KineticError), _open_store(assignment) as store:
            update_control(store, lambda old: replace(old, failure=old.failure or failure))


def _describe_worker(spec: WorkerSpec) -> str:
    return (f"stage {spec.slot.stage}: " if spec.slot else "") + f"the worker of {spec.data_directory}"


def _supervise_workers(assignment: Assignment) -> ExitCode:
    plan, signals = assignment.job.plan, {signal.SIGTERM, signal.SIGCHLD, signal.SIGALRM}
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    signal.setitimer(signal.ITIMER_REAL, plan.failure_timeout_seconds, plan.failure_timeout_seconds)  # not inherited
    workers: dict[int, _Child] = {}  # by process id
    result: ExitCode | None = None  # set once the workers have been told to stop
    failure: str | None = None
    is_cluster = not assignment.access.run_directory
    departures: list[ExitCode] = []  # `EVACUATED` or `NOT_EVACUATED`, for each worker that has left

    def start_worker(spec: WorkerSpec, crash_count: int) -> None:
        spec, activity = replace(spec, started_at=time.monotonic()), Activity()
        child = _Child(
            spec, crash_count, activity, Watchdog(plan, activity, crash_count), mmap.mmap(-1, _ERROR_BYTES_MAX)
        )
        workers[_fork_worker(assignment, child)] = child

    def stop_workers(exit_code: ExitCode) -> ExitCode:
        for pid, child in workers.items():
            child.activity.extend_exit()
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        return exit_code

    def require_evacuation(child: _Child, exit_code: int) -> None:
        """Handle the end of a worker that was told to stop."""
        if not is_cluster or result != ExitCode.STOPPED:
            return
        crash_count = child.crash_count + 1 if child.spec.is_leaving else 0
        is_permanent = exit_code == ExitCode.NOT_EVACUATED or (child.spec.is_leaving and exit_code == ExitCode.FAILED)
        if exit_code == ExitCode.EVACUATED:
            departures.append(ExitCode.EVACUATED)
        elif is_permanent or crash_count >= _CRASH_COUNT_MAX:
            departures.append(ExitCode.NOT_EVACUATED)
        else:
            start_worker(replace(child.spec, is_leaving=True), crash_count)

    for spec in assignment.workers:
        start_worker(replace(spec, standby_bytes=measure_standby_bytes(assignment.job, len(assignment.workers))), 0)
    if assignment.workers[0].is_leaving:
        result = ExitCode.STOPPED
    while workers:
        number = signal.sigwait(signals)
        if number == signal.SIGTERM and result is None:
            result = stop_workers(ExitCode.STOPPED)
            if is_cluster:
                _fork_exit_announcement(assignment)
        elif number == signal.SIGALRM:
            _kill_hung_workers(workers, plan.failure_timeout_seconds)
            for pid in _list_late_workers(workers, assignment.job) if result is not None else ():
                os.kill(pid, signal.SIGKILL)  # It is not awaited, since it may be blocked on a hung disk.
                require_evacuation(workers.pop(pid), ExitCode.FAILED)
        has_reaped_child = False  # SIGSTOP and SIGCONT also cause SIGCHLD, but leave no orphan.
        while workers and (status := os.waitpid(-1, os.WNOHANG))[0]:
            has_reaped_child = True
            if not (child := workers.pop(status[0], None)):
                continue
            exit_code = os.waitstatus_to_exitcode(status[1])
            cause = child.describe_exit(exit_code)
            if exit_code >= 0 and not child.activity.has_returned:
                exit_code = ExitCode.CRASHED
            if result is not None:
                require_evacuation(child, exit_code)
            elif exit_code in (ExitCode.EVACUATED, ExitCode.NOT_EVACUATED):  # Only this worker has got SIGTERM.
                departures.append(ExitCode(exit_code))
            elif exit_code == ExitCode.FAILED:
                failure = f"{_describe_worker(child.spec)} has failed: {cause}"
                result = stop_workers(ExitCode.FAILED)
            elif exit_code != ExitCode.STOPPED or not (is_cluster or _is_run_stopped(assignment)):
                crash_count = 0 if child.activity.has_progressed else child.crash_count
                # SIGKILL counts, since the kernel sends it to a process that has run out of memory.
                crash_count += exit_code not in (-signal.SIGTERM, ExitCode.STOPPED, ExitCode.EVICTED)
                if crash_count < _CRASH_COUNT_MAX:
                    # A standby may have exhausted the memory of the machine or of its GPU.
                    is_suspect = child.activity.has_standby_work and exit_code != ExitCode.EVICTED
                    standby_bytes = child.spec.standby_bytes // 4 if is_suspect else child.spec.standby_bytes
                    start_worker(
                        replace(child.spec, standby_bytes=standby_bytes if crash_count < 2 else 0), crash_count
                    )
                    continue
                reason = f"has crashed {crash_count} times without training a batch (last: {cause})"
                failure = f"{_describe_worker(child.spec)} {reason}"
                print_without_blocking(f"Error: {failure}")
                result = stop_workers(ExitCode.CRASHED)
        if has_reaped_child:
            terminate_orphans(workers)
    terminate_orphans(workers)
    if failure:  # Only now, so that the other workers have saved their steps.
        _record_failure(assignment, failure)
    if result or ExitCode.NOT_EVACUATED in departures:
        return result or ExitCode.NOT_EVACUATED
    return ExitCode.EVACUATED if len(departures) == len(assignment.workers) else ExitCode.STOPPED


def main() -> ExitCode:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the launcher turns Ctrl-C into an orderly stop
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is inherited as ignored, the kernel discards exit codes.
    # The workers inherit these, so that a `print` in the user's code survives a logout.
    sys.stdout, sys.stderr = (stream and ignore_write_errors(stream) for stream in (sys.stdout, sys.stderr))
    die_with_parent(int(sys.argv[1]))
    load_kernels()  # once, so that no worker loads LLVM
    for name in sys.argv[2:]:
        importlib.import_module(name)
    del sys.argv[1:]
    assignment = msgspec.json.decode(sys.stdin.buffer.read(), type=Assignment)
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    freeze_sources(assignment.sources)  # A worker that restarts must not import an edit.
    # A full collection would touch every shared page, and later every buffered batch.
    gc.freeze()
    gc.set_threshold(20_000, 20, 100)
    return _supervise_workers(assignment)


if __name__ == "__main__":
    sys.exit(main())
