"""A worker's part in a recovery, in which it reaches the disks through their workers."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from typing import Any, TypeVar

from kinetic.errors import KineticError
from kinetic.job.access import Access
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job
from kinetic.job.recovery.host import ThreadedHost
from kinetic.job.restore import read_start_state
from kinetic.protocol.host import CopyRequest, CopyResult
from kinetic.protocol.records import Roster
from kinetic.protocol.recovery.coordinator import Coordinator
from kinetic.protocol.recovery.state import DiskReport
from kinetic.storage.versions import VersionService

_TRUST_TIMEOUTS = 2  # the period, in failure timeouts, with which a leader looks for members that have restarted

T = TypeVar("T")


class _WorkerHost(ThreadedHost):
    def __init__(self, store: FencedStore, versions: VersionService) -> None:
        super().__init__(store)
        self._versions, self._loop = versions, asyncio.get_running_loop()

    def survey_disk(
        self, address: str, epoch: int, lists_pins: bool, on_result: Callable[[DiskReport | None], None]
    ) -> None:
        self._call_disk(self._versions.survey_disk(address, epoch, lists_pins), on_result)

    def inspect_disk(self, address: str, on_result: Callable[[DiskReport | None], None]) -> None:
        self._call_disk(self._versions.inspect_disk(address), on_result)

    def write_roster(self, address: str, roster: Roster, on_result: Callable[[str | None], None]) -> None:
        self._call_disk(self._versions.write_roster(address, roster), on_result)

    def copy_version(self, address: str, request: CopyRequest, on_result: Callable[[CopyResult], None]) -> None:
        self._call_disk(self._versions.copy_version(address, request), on_result)

    def _call_disk(self, request: Coroutine[Any, Any, T], on_result: Callable[[T], None]) -> None:
        self._await_future(asyncio.run_coroutine_threadsafe(request, self._loop), on_result)


async def await_epoch(
    job: Job,
    store: FencedStore,
    versions: VersionService,
    address: str,
    on_wait: Callable[[], Awaitable[None]],
    **flags: bool,
) -> int:
    """Take part in a recovery if the store needs one. Meanwhile `on_wait` is called periodically, and may raise.

    `flags` are those of `Coordinator`.
    """
    host = _WorkerHost(store, versions)
    name = f"process {os.getpid()} of {address}"
    coordinator = Coordinator(job.plan, host, name, read_start_state=partial(read_start_state, job), **flags)
    result = asyncio.create_task(asyncio.to_thread(host.run_procedure, coordinator.await_epoch()))
    try:
        while not result.done():
            await on_wait()
            await asyncio.wait([result], timeout=job.plan.failure_timeout_seconds)
        return result.result()
    finally:
        result.cancel()
        host.abort_procedure(KineticError("the worker is exiting"))


async def share_trust_periodically(access: Access, job: Job, is_leading: Callable[[], bool]) -> None:
    """Extend the trust to each member of etcd that has restarted, so that a rolling restart needs no recovery."""
    # It has its own client, because the timeouts of a frozen member would lengthen those of the worker's requests.
    with closing(FencedStore(access.open_store(), job, is_worker=True)) as store:
        while True:
            await asyncio.sleep(_TRUST_TIMEOUTS * job.plan.failure_timeout_seconds)
            if is_leading():
                with suppress(KineticError):  # The worker's other requests report it.
                    await asyncio.to_thread(store.check_trust, asks_all=True)
