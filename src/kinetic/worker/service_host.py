"""The part of a `Host` that reaches the store and the disks. Nodes and the evacuation each have their own."""

import asyncio
import logging
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any, Literal, TypeVar

from kinetic.errors import StoreUnavailableError
from kinetic.job.fenced_store import FencedStore
from kinetic.protocol.continuity import Continuity
from kinetic.protocol.host import CheckResult, CopyRequest, CopyResult, Guard, Records
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitId, Roster
from kinetic.protocol.recovery.state import DiskReport
from kinetic.storage.versions import VersionService
from kinetic.worker.tracer import Tracer

# In failure timeouts. A pass that holds the interpreter lock keeps its links open, but must not block the roster.
_ROSTER_TIMEOUTS = 8

T = TypeVar("T")
logger = logging.getLogger(__name__)


class ServiceHost(ABC):
    def __init__(self, plan: Plan, store: FencedStore, versions: VersionService) -> None:
        self._plan, self._store, self.versions = plan, store, versions
        self._loop = asyncio.get_running_loop()
        self._store_threads = ThreadPoolExecutor(3, "store")
        self._tasks: set[asyncio.Task[None]] = set()
        self._tracer, self.continuity = Tracer(), Continuity()

    @property
    def now(self) -> float:
        return time.monotonic()

    def log_event(self, text: str, level: Literal["info", "warning"] = "info") -> None:
        logger.log(logging.WARNING if level == "warning" else logging.INFO, "%s", text)
        self._tracer.begin_event("log", text).ended_at = time.monotonic()

    def call_later(self, seconds: float, on_result: Callable[[None], None]) -> None:
        self._loop.call_later(seconds, self._deliver_event, on_result, None)

    def list_records(self, prefix: str, on_result: Callable[[Records | None], None]) -> None:
        self._store_threads.submit(self._call_store, partial(self._store.list_records, prefix), on_result)

    def read_records(self, keys: list[str], on_result: Callable[[Records | None], None]) -> None:
        self._store_threads.submit(self._call_store, partial(self._store.get_records, keys), on_result)

    def swap_record(
        self,
        key: str,
        revision: int,
        value: bytes,
        on_result: Callable[[int | None], None],
        guards: Sequence[Guard] = (),
    ) -> None:
        if not self.continuity.is_intact(self.now):
            self.call_later(self._plan.heartbeat_seconds / 2, on_result)
            return
        on_result = self._tracer.wrap_callback("swap record", key, on_result)
        request = partial(self._store.swap_record, key, revision, value, *guards)
        self._store_threads.submit(self._call_store, request, on_result)

    def copy_version(self, address: str, request: CopyRequest, on_result: Callable[[CopyResult], None]) -> None:
        on_result = self._tracer.wrap_callback("copy version", address, on_result)
        self._start_task(self.versions.copy_version(address, request), on_result)

    def acknowledge_version(self, address: str, stage: int, commit_id: CommitId) -> None:
        self.versions.acknowledge_version(address, stage, commit_id)

    def write_roster(self, address: str, roster: Roster, on_result: Callable[[str | None], None]) -> None:
        async def write_with_timeout() -> str | None:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    return await self.versions.write_roster(address, roster)
            return None

        timeout_seconds = _ROSTER_TIMEOUTS * self._plan.failure_timeout_seconds
        self._start_task(write_with_timeout(), on_result)

    def inspect_disk(self, address: str, on_result: Callable[[DiskReport | None], None]) -> None:
        self._start_task(self.versions.inspect_disk(address), on_result)

    def check_versions(
        self,
        address: str,
        stage: int,
        checksums: list[tuple[CommitId, str]],
        on_result: Callable[[CheckResult | None], None],
    ) -> None:
        self._start_task(self.versions.check_versions(address, stage, checksums), on_result)

    def _start_task(self, awaitable: Awaitable[T], on_result: Callable[[T], None]) -> None:
        async def await_result() -> None:
            try:
                self._deliver_event(on_result, await awaitable)
            except Exception as error:
                self._handle_error(error)

        task = self._loop.create_task(await_result())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _call_store(self, request: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        result = None
        try:
            result = request()
        except StoreUnavailableError as error:
            logger.warning("%s", error)
            time.sleep(self._plan.heartbeat_seconds / 2)
        except Exception as error:
            self._loop.call_soon_threadsafe(self._handle_error, error)
        self._loop.call_soon_threadsafe(self._deliver_event, on_result, result)

    @abstractmethod
    def _deliver_event(self, function: Callable[..., object], *arguments: object) -> None: ...

    @abstractmethod
    def _handle_error(self, error: Exception) -> None: ...
