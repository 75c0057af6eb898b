"""A thread that runs a node's passes or steps, so that the control thread answers its peers however long they take."""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

from kinetic.worker.load_meter import LoadMeter
from kinetic.worker.watchdog import PASS_QUEUE, SETUP_QUEUE, Activity

Job = tuple[Callable[[], Any], Callable[[Any], None]]  # a function, and the callback for its result
T = TypeVar("T")


def call_job(function: Callable[[], T]) -> T:
    """Call `function`, and convert `SystemExit` and its relatives, which would end the thread silently."""
    try:
        return function()
    except Exception:
        raise
    except BaseException as error:
        raise RuntimeError(f"the model's or the data's code raised {error!r}") from error


class JobThread:
    """`call_node(callback, result)` and `on_error` run on the event loop. The thread ends with the process."""

    def __init__(
        self,
        queue: int,
        meter: LoadMeter,
        activity: Activity,
        call_node: Callable[[Callable[[Any], None], Any], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        self._queue, self._meter, self._activity = queue, meter, activity
        self._call_node, self._on_error = call_node, on_error
        self._loop = asyncio.get_running_loop()
        self._calls: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self.thread = threading.Thread(
            target=self._run_calls, name="passes" if queue == PASS_QUEUE else "steps", daemon=True
        )
        self.thread.start()
        self._clock_id, self._processor_seconds = time.pthread_getcpuclockid(self.thread.ident or 0), 0.0

    def read_processor_seconds(self) -> float:
        with suppress(OSError):  # The thread ends when a job raises.
            self._processor_seconds = time.clock_gettime(self._clock_id)
        return self._processor_seconds

    def submit_job(self, job: Job) -> None:
        self._calls.put(partial(self._run_job, *job))

    async def run_setup(self, function: Callable[[], T]) -> T:
        """Call `function` on this thread, so that its thread-local settings hold for the jobs."""
        future: Future[T] = Future()

        def call_function() -> None:
            self._activity.toggle_job(SETUP_QUEUE)
            try:
                future.set_result(call_job(function))
            except Exception as error:
                future.set_exception(error)
            self._activity.toggle_job(SETUP_QUEUE)

        future.set_running_or_notify_cancel()
        self._calls.put(call_function)
        return await asyncio.wrap_future(future)

    def _run_calls(self) -> None:
        try:
            while True:
                self._calls.get()()  # no variable, so that an idle thread holds no payload
        except Exception as error:
            self._loop.call_soon_threadsafe(self._on_error, error)

    def _run_job(self, function: Callable[[], Any], on_result: Callable[[Any], None]) -> None:
        meter, started_at, thread_seconds = self._meter, time.monotonic(), time.thread_time()
        if self._queue == PASS_QUEUE:
            meter.running_since = started_at
        self._activity.toggle_job(self._queue)
        result = call_job(function)
        self._activity.toggle_job(self._queue)
        meter.job_process_seconds += time.thread_time() - thread_seconds
        if self._queue == PASS_QUEUE:
            meter.running_since = None
            meter.busy_seconds += time.monotonic() - started_at
        self._loop.call_soon_threadsafe(self._call_node, on_result, result)
