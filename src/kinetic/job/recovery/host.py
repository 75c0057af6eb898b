"""The runtime's `RecoveryHost`, apart from how it reaches the disks."""

import logging
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from queue import SimpleQueue
from typing import Any, Literal, TypeVar

from kinetic.errors import StoreUnavailableError
from kinetic.job.fenced_store import FencedStore
from kinetic.protocol.host import Guard, Records
from kinetic.protocol.procedures import Procedure

_THREAD_COUNT = 8

T = TypeVar("T")
logger = logging.getLogger(__name__)


class ThreadedHost:
    """Requests run on other threads, and their callbacks on the thread that calls `run_procedure`."""

    def __init__(self, store: FencedStore) -> None:
        self._store, self._threads = store, ThreadPoolExecutor(_THREAD_COUNT, "recovery")
        self._events: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self.store_error: StoreUnavailableError | None = None  # the newest

    def run_procedure(self, steps: Coroutine[Any, Any, T]) -> T:
        results: list[T] = []
        Procedure(steps, results.append)
        while not results:
            self._events.get()()
        return results[0]

    def abort_procedure(self, error: Exception) -> None:
        """Make `run_procedure` raise `error`. Any thread may call it."""
        future = Future[None]()
        future.set_exception(error)
        self._events.put(future.result)

    @property
    def now(self) -> float:
        return time.monotonic()

    @property
    def wall_time(self) -> float:
        return time.time()

    def log_event(self, text: str, level: Literal["info", "warning"] = "info") -> None:
        logger.log(logging.WARNING if level == "warning" else logging.INFO, "%s", text)

    def call_later(self, seconds: float, on_result: Callable[[None], None]) -> None:
        timer = threading.Timer(seconds, self._events.put, [partial(on_result, None)])
        timer.daemon = True
        timer.start()

    def read_records(self, keys: list[str], on_result: Callable[[Records | None], None]) -> None:
        self._call_store(partial(self._store.get_records, keys), on_result)

    def list_records(self, prefix: str, on_result: Callable[[Records | None], None]) -> None:
        self._call_store(partial(self._store.list_records, prefix), on_result)

    def swap_record(
        self,
        key: str,
        revision: int,
        value: bytes,
        on_result: Callable[[int | None], None],
        guards: Sequence[Guard] = (),
    ) -> None:
        self._call_store(partial(self._store.swap_record, key, revision, value, *guards), on_result)

    def check_trust(self, on_result: Callable[[bool | None], None]) -> None:
        self._call_store(self._store.check_trust, on_result)

    def add_trust(self, guards: Sequence[Guard], on_result: Callable[[bool | None], None]) -> None:
        self._call_store(partial(self._store.add_trust, guards), on_result)

    def _call_store(self, request: Callable[[], T], on_result: Callable[[T | None], None]) -> None:
        def send_request() -> T | None:
            try:
                return request()
            except StoreUnavailableError as error:
                self.store_error = error
                return None

        self._await_future(self._threads.submit(send_request), on_result)

    def _await_future(self, future: Future[T], on_result: Callable[[T], None]) -> None:
        future.add_done_callback(lambda done: self._events.put(lambda: on_result(done.result())))
