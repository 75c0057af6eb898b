"""Pulls all chunks of a version or of a total through the reducers, and avoids the replicas that are slow or failed."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from kinetic.protocol.context import Backoff, Context
from kinetic.protocol.messages import Source, Sync
from kinetic.protocol.scatter.exchange import Exchange, Fetch

_REDUCER_COUNT_MAX = 32  # bounds a replica's links
# Closed links and the leader's syncs show most faults. This many failure timeouts without a chunk show the others.
_SILENCE_TIMEOUTS = 4
_BACKOFF_TIMEOUTS = 4


@dataclass(slots=True, eq=False)
class Gather:
    sources: list[Source]
    chunk_count: int
    is_sum: bool
    on_result: Callable[[list[bytes] | None], None]  # gets None after a failure
    progressed_at: float
    fetches: list[Fetch] = field(default_factory=list)
    chunks: dict[int, bytes] = field(default_factory=dict)


class Gatherer:
    def __init__(self, context: Context, exchange: Exchange) -> None:
        self._host, self._exchange = context.host, exchange
        self._timeout_seconds = context.plan.failure_timeout_seconds
        self._fast_addresses: list[str] = []
        self._backoffs = defaultdict[str, Backoff](lambda: Backoff(_BACKOFF_TIMEOUTS * self._timeout_seconds))
        self._gathers: list[Gather] = []

    def is_usable(self, address: str) -> bool:
        return address in self._fast_addresses and self._host.now >= self._backoffs[address].ends_at

    def list_reducers(self) -> list[str]:
        return list(filter(self.is_usable, self._fast_addresses))[:_REDUCER_COUNT_MAX]

    def handle_sync(self, sync: Sync) -> None:
        self._fast_addresses = [sync.routing.addresses[index] for index in sync.reducers or ()]
        self.handle_tick()

    def handle_tick(self) -> None:
        for gather in self._gathers.copy():
            is_silent = self._host.now - gather.progressed_at > _SILENCE_TIMEOUTS * self._timeout_seconds
            for fetch in [fetch for fetch in gather.fetches if fetch.missing]:
                addresses = {fetch.address, *(source.address for source in gather.sources)}
                if not gather.is_sum:  # Nothing is faster than the leader's own copy.
                    addresses.remove(gather.sources[0].address)
                if addresses and is_silent:
                    self._suspect_replica(fetch.address)
                if gather in self._gathers and not all(map(self.is_usable, addresses)):
                    self._replace_fetch(gather, fetch)

    def start_gather(
        self,
        sources: list[Source],
        chunk_count: int,
        reducers: list[str],
        on_result: Callable[[list[bytes] | None], None],
        *,
        is_sum: bool,
    ) -> Gather:
        self._gathers.append(gather := Gather(sources, chunk_count, is_sum, on_result, self._host.now))
        for index, address in enumerate(reducers[:chunk_count]):
            indices = list(range(index, chunk_count, len(reducers)))
            self._start_fetch(gather, address if self.is_usable(address) else sources[0].address, indices)
        return gather

    def cancel_gather(self, gather: Gather) -> None:
        self._gathers.remove(gather)
        for fetch in gather.fetches:
            self._exchange.cancel_fetch(fetch)
        gather.fetches.clear()  # Their callbacks refer to the gather, and a cycle would keep its chunks in memory.

    def _start_fetch(self, gather: Gather, address: str, indices: list[int]) -> None:
        callbacks = partial(self._add_chunk, gather), partial(self._handle_failure, gather)
        gather.progressed_at = self._host.now
        gather.fetches.append(
            self._exchange.start_fetch(address, gather.sources, indices, *callbacks, is_sum=gather.is_sum)
        )

    def _add_chunk(self, gather: Gather, index: int, data: bytes) -> None:
        gather.chunks[index], gather.progressed_at = data, self._host.now
        if len(gather.chunks) == gather.chunk_count:
            self.cancel_gather(gather)
            gather.on_result([gather.chunks[index] for index in range(gather.chunk_count)])

    def _handle_failure(self, gather: Gather, fetch: Fetch, address: str) -> None:
        """If a reducer cannot reach a source, either may be at fault."""
        self._suspect_replica(fetch.address)
        self._suspect_replica(address)
        self._replace_fetch(gather, fetch)

    def _replace_fetch(self, gather: Gather, fetch: Fetch) -> None:
        """The leader can serve any chunk of its weights. Any other failure ends the gather."""
        if gather.is_sum or fetch.address == gather.sources[0].address:
            self.cancel_gather(gather)
            gather.on_result(None)
        else:
            gather.fetches.remove(fetch)
            self._exchange.cancel_fetch(fetch)
            self._start_fetch(gather, gather.sources[0].address, sorted(fetch.missing))

    def _suspect_replica(self, address: str) -> None:
        if self._host.now >= self._backoffs[address].ends_at:
            self._backoffs[address].add_failure(self._host.now)
