"""Finds out which spares and other idle workers are running. They write no heartbeat, and their records remain."""

import asyncio
import math
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import compress

from kinetic.network.admission import probe_process
from kinetic.protocol.records import WorkerRecord

_PROBE_PERIOD_SECONDS, _PROBE_TIMEOUT_SECONDS = 10.0, 1.0
_LEADER_PROBE_COUNT = 4


class SpareProber:
    def __init__(self, period_seconds: float = _PROBE_PERIOD_SECONDS) -> None:
        self._period_seconds, self._probed_at = period_seconds, -math.inf
        self._silent_addresses: set[str] = set()

    def select_live_workers(
        self, workers: Sequence[WorkerRecord], leader_addresses: Sequence[str]
    ) -> list[WorkerRecord]:
        """Return the workers that answer. Return all if no leader does either: a firewall may block this client."""
        if workers and time.monotonic() - self._probed_at > self._period_seconds:
            addresses = [*(worker.member.address for worker in workers), *leader_addresses[:_LEADER_PROBE_COUNT]]
            answering = probe_addresses(addresses)
            self._silent_addresses = set(addresses) - answering if answering else set()
            self._probed_at = time.monotonic()
        return [worker for worker in workers if worker.member.address not in self._silent_addresses]


def probe_addresses(addresses: Sequence[str]) -> set[str]:
    """Return the addresses at which a process answers."""
    with ThreadPoolExecutor(1) as executor:  # The caller's thread may be running an event loop.
        return executor.submit(lambda: asyncio.run(_select_answering(addresses))).result()


async def _select_answering(addresses: Sequence[str]) -> set[str]:
    states = await asyncio.gather(*(probe_process(address, _PROBE_TIMEOUT_SECONDS) for address in addresses))
    return set(compress(addresses, states))
