"""Keeps the processes that a user's code starts from acting as, or outliving, the process that started them."""

import ctypes
import os
import signal
import threading
import time
from collections.abc import Container
from contextlib import suppress

import psutil

_PARENT_POLL_SECONDS = 0.1
_PR_SET_PDEATHSIG = 1
# Linux does not enforce this limit. Unlike an environment variable, it survives `env -i` and a new process title.
_OWNER_LIMIT = psutil.RLIMIT_LOCKS


def die_with_parent(parent_pid: int) -> None:
    """Make the kernel kill this process when the thread that started it ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def isolate_forks() -> None:
    """Make each later fork of this process handle SIGTERM by default, and exit when its parent has.

    An inherited handler would ignore `Pool.terminate`, and pass the signal to the parent's event loop. Inherited
    sockets would keep a dead worker's port and links open.
    """
    state = threading.local()

    def block_signal() -> None:
        state.mask, state.parent_pid = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM}), os.getpid()

    def restore_mask() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, state.mask)

    def initialize_child() -> None:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        threading.Thread(target=_exit_with_parent, args=(state.parent_pid,), daemon=True).start()
        restore_mask()

    os.register_at_fork(before=block_signal, after_in_parent=restore_mask, after_in_child=initialize_child)


def _exit_with_parent(parent_pid: int) -> None:
    """PR_SET_PDEATHSIG would kill this process as soon as the thread that forked it ends."""
    while os.getppid() == parent_pid:
        time.sleep(_PARENT_POLL_SECONDS)
    os._exit(1)


def mark_descendants() -> None:
    """Let `terminate_orphans` recognize the programs that this worker starts, also once their parent has exited."""
    process = psutil.Process()
    with suppress(psutil.Error, OSError, ValueError):  # A sandbox may refuse it. Unmarked programs keep running.
        process.rlimit(_OWNER_LIMIT, (process.pid, process.rlimit(_OWNER_LIMIT)[1]))


def terminate_orphans(worker_pids: Container[int]) -> None:
    """Terminate the processes that this subreaper has adopted, except a running worker's and those in another session.

    SIGKILL would keep the resource tracker of `multiprocessing` from deleting a dead worker's shared memory.
    """
    process = psutil.Process()
    for child in process.children():
        with suppress(psutil.Error, OSError):
            is_orphan = child.pid not in worker_pids and os.getsid(child.pid) == os.getsid(0)
            owner_pid = child.rlimit(_OWNER_LIMIT)[0]
            if is_orphan and owner_pid not in worker_pids and owner_pid != process.rlimit(_OWNER_LIMIT)[0]:
                child.terminate()
