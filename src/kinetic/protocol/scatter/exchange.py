"""The links between a stage's replicas, on which each requests chunks and serves its own or those of others."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from weakref import WeakValueDictionary

from kinetic.interfaces import SumReducer
from kinetic.protocol.context import Context
from kinetic.protocol.host import Link
from kinetic.protocol.messages import (
    Cancel,
    Chunk,
    ChunkFailure,
    ChunkRequest,
    Contribution,
    OpenExchange,
    Source,
    Weights,
)

_CACHED_STRIPE_COUNT = 2  # of weights, for the subscribers that ask later


@dataclass(slots=True, eq=False, weakref_slot=True)
class OfferedMessage:
    """Its chunks are served for as long as a reference to it exists."""

    source: Source
    message: Contribution | Weights
    chunks: list[bytes]
    reducers: list[str]


@dataclass(slots=True, eq=False)
class Fetch:
    address: str
    ticket: int
    missing: set[int]
    on_chunk: Callable[[int, bytes], None]
    on_failure: Callable[["Fetch", str], None]  # gets the address of the replica that has failed


@dataclass(slots=True, eq=False)
class _Stripe:
    """The chunks that this replica pulls for others."""

    request: ChunkRequest
    clients: list[tuple[Link, int]] = field(default_factory=list)  # with their tickets
    fetches: list[Fetch] = field(default_factory=list)
    terms: dict[int, dict[Source, bytes]] = field(default_factory=dict)  # of the incomplete chunks, by index
    chunks: dict[int, bytes] = field(default_factory=dict)


class Exchange:
    def __init__(self, context: Context, reducer: SumReducer) -> None:
        self._context, self._reducer = context, reducer
        self._created_at, self._numbers = context.host.now, itertools.count()
        self._offered: WeakValueDictionary[Source, OfferedMessage] = WeakValueDictionary()
        self._links: dict[str, Link] = {}
        self._fetches: dict[int, Fetch] = {}  # by ticket
        self._stripes: list[_Stripe] = []  # oldest first

    def offer_message(
        self, message: Contribution | Weights, chunks: list[bytes], reducers: list[str]
    ) -> OfferedMessage:
        source = Source(self._context.member.address, self._created_at, next(self._numbers))
        self._offered[source] = offered = OfferedMessage(source, message, chunks, reducers)
        return offered

    def start_fetch(
        self,
        address: str,
        sources: list[Source],
        indices: list[int],
        on_chunk: Callable[[int, bytes], None],
        on_failure: Callable[[Fetch, str], None],
        *,
        is_sum: bool,
    ) -> Fetch:
        """Ask `address` for the totals of the chunks `indices` of `sources`."""
        if address not in self._links:
            self._links[address] = link = self._context.open_link(address)
            link.on_message, link.on_close = self._handle_reply, partial(self._handle_close, address)
            link.send(OpenExchange(self._context.stage))
        fetch = Fetch(address, next(self._numbers), set(indices), on_chunk, on_failure)
        self._fetches[fetch.ticket] = fetch
        self._links[address].send(ChunkRequest(fetch.ticket, sources, indices, is_sum))
        return fetch

    def cancel_fetch(self, fetch: Fetch) -> None:
        if self._fetches.pop(fetch.ticket, None) and (link := self._links.get(fetch.address)):
            link.send(Cancel([fetch.ticket]))

    def add_link(self, link: Link) -> None:
        link.on_message, link.on_close = partial(self._handle_request, link), partial(self._remove_clients, link, None)

    def _handle_reply(self, message: Chunk | ChunkFailure) -> None:
        if not (fetch := self._fetches.get(message.ticket)):
            return
        if isinstance(message, ChunkFailure):
            del self._fetches[fetch.ticket]
            fetch.on_failure(fetch, message.address)
            return
        fetch.missing.remove(message.index)
        if not fetch.missing:
            del self._fetches[fetch.ticket]
        fetch.on_chunk(message.index, message.data)

    def _handle_close(self, address: str) -> None:
        del self._links[address]
        for ticket in [ticket for ticket, fetch in self._fetches.items() if fetch.address == address]:
            self._handle_reply(ChunkFailure(ticket, address))

    def _handle_request(self, link: Link, message: ChunkRequest | Cancel) -> None:
        if isinstance(message, Cancel):
            self._remove_clients(link, message.tickets)
        elif [source.address for source in message.sources] != [self._context.member.address]:
            stripe = self._find_stripe(message) or self._start_stripe(message)
            stripe.clients.append((link, message.ticket))
            for index, data in stripe.chunks.items():
                link.send(Chunk(message.ticket, index, data))
            self._release_stripes()
        elif offered := self._offered.get(message.sources[0]):
            for index in message.indices:
                link.send(Chunk(message.ticket, index, offered.chunks[index]))
        else:
            link.send(ChunkFailure(message.ticket, self._context.member.address))

    def _find_stripe(self, request: ChunkRequest) -> _Stripe | None:
        key = request.sources, request.indices
        return next((item for item in self._stripes if (item.request.sources, item.request.indices) == key), None)

    def _start_stripe(self, request: ChunkRequest) -> _Stripe:
        self._stripes.append(stripe := _Stripe(request))
        for source in request.sources:
            callbacks = partial(self._add_term, stripe, source), partial(self._fail_stripe, stripe)
            stripe.fetches.append(
                self.start_fetch(source.address, [source], request.indices, *callbacks, is_sum=request.is_sum)
            )
        return stripe

    def _add_term(self, stripe: _Stripe, source: Source, index: int, data: bytes) -> None:
        """The terms are added in the order of the request, so the total does not depend on the order of arrival."""
        sources, terms = stripe.request.sources, stripe.terms.setdefault(index, {})
        terms[source] = data
        if len(terms) < len(sources):
            return
        del stripe.terms[index]
        if len(sources) == 1:
            self._send_chunk(stripe, index, data)
        else:
            merge_chunks = partial(self._reducer.merge_chunks, index, [terms[source] for source in sources])
            label = "merge chunks", self._context.stage, index
            self._context.host.run_step(merge_chunks, partial(self._send_chunk, stripe, index), label)

    def _send_chunk(self, stripe: _Stripe, index: int, data: bytes) -> None:
        stripe.chunks[index] = data
        for link, ticket in stripe.clients:
            link.send(Chunk(ticket, index, data))
        self._release_stripes()

    def _fail_stripe(self, stripe: _Stripe, _: Fetch, address: str) -> None:
        for link, ticket in stripe.clients:
            link.send(ChunkFailure(ticket, address))
        self._remove_stripe(stripe)

    def _remove_clients(self, link: Link, tickets: list[int] | None) -> None:
        for stripe in self._stripes:
            stripe.clients = [
                item for item in stripe.clients if item[0] is not link or (tickets and item[1] not in tickets)
            ]
        self._release_stripes()

    def _release_stripes(self) -> None:
        """Remove those that nobody awaits, except the newest of weights."""
        idle = [item for item in self._stripes if not item.clients or len(item.chunks) == len(item.request.indices)]
        cached = [item for item in idle if not item.request.is_sum][-_CACHED_STRIPE_COUNT:]
        for stripe in idle:
            stripe.clients.clear()
            if stripe not in cached:
                self._remove_stripe(stripe)

    def _remove_stripe(self, stripe: _Stripe) -> None:
        self._stripes.remove(stripe)
        for fetch in stripe.fetches:
            self.cancel_fetch(fetch)
        stripe.clients.clear()
        stripe.fetches.clear()  # Their callbacks refer to the stripe, and a cycle would keep its chunks in memory.
