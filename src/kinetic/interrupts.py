"""Turns SIGTERM and SIGINT into a `KeyboardInterrupt` that reaches the command.

A module may discard any exception while it is imported, as `numpy.random` does, and Python discards those of
finalizers and fork hooks. So the interrupt is raised after the import, or raised again after the finalizer.
"""

import signal
import sys
import time
import traceback
from types import FrameType

_RETRY_SECONDS = 0.01
_IMPORT_TIMEOUT_SECONDS = 5.0  # after which a slow or blocked import is interrupted


class _Interrupts:
    def __init__(self) -> None:
        self._pending_deadline: float | None = None
        self._report_unraisable = sys.unraisablehook

    def handle_signal(self, _number: int, frame: FrameType | None) -> None:
        """A second signal does not wait for the import."""
        if self._pending_deadline is not None or not _may_discard_exception(frame):
            self._raise_interrupt()
        self._defer_interrupt()

    def handle_unraisable(self, unraisable: "sys.UnraisableHookArgs") -> None:
        if unraisable.exc_type is KeyboardInterrupt:
            self._defer_interrupt()
        else:
            self._report_unraisable(unraisable)

    def _defer_interrupt(self) -> None:
        self._pending_deadline = time.monotonic() + _IMPORT_TIMEOUT_SECONDS
        signal.signal(signal.SIGALRM, self._handle_alarm)
        signal.setitimer(signal.ITIMER_REAL, _RETRY_SECONDS, _RETRY_SECONDS)

    def _handle_alarm(self, _number: int, frame: FrameType | None) -> None:
        deadline = self._pending_deadline
        if deadline is not None and (time.monotonic() > deadline or not _may_discard_exception(frame)):
            self._raise_interrupt()

    def _raise_interrupt(self) -> None:
        self._pending_deadline = None
        signal.setitimer(signal.ITIMER_REAL, 0)
        raise KeyboardInterrupt


def _may_discard_exception(frame: FrameType | None) -> bool:
    return frame is not None and any(
        caller.f_code.co_filename == "<frozen importlib._bootstrap>"
        or caller.f_code is _Interrupts.handle_unraisable.__code__
        for caller, _ in traceback.walk_stack(frame)
    )


def install_interrupt_handlers() -> None:
    """SIGINT stays ignored if the process has inherited that, as a shell's background job does."""
    interrupts = _Interrupts()
    sys.unraisablehook = interrupts.handle_unraisable
    signal.signal(signal.SIGTERM, interrupts.handle_signal)
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, interrupts.handle_signal)
