"""Subscriptions whose large messages travel in chunks, and the merging of sums that stay at their senders."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from kinetic.interfaces import SumReducer
from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.host import Link
from kinetic.protocol.messages import Contribution, Message, Offer, Release, Source, Weights
from kinetic.protocol.scatter.exchange import Exchange, OfferedMessage
from kinetic.protocol.scatter.gather import Gather, Gatherer

_ATTEMPT_COUNT_MAX = 3  # of a sum, before its sender sends it whole


@dataclass(slots=True, eq=False)
class _RemoteSum:
    """The `data` of a contribution that its sender has offered."""

    link: "ScatterLink"
    offer: Offer
    attempt_count: int = 0

    def __len__(self) -> int:
        return self.offer.byte_count


def is_remote_sum(data: object) -> bool:
    return isinstance(data, _RemoteSum)


class Scatter:
    """One node's part in the reduce-scatter. Its relay also merges ordinary sums with it."""

    def __init__(self, context: Context, reducer: SumReducer) -> None:
        self.context, self.reducer = context, reducer
        self.exchange = Exchange(context, reducer)
        self.gatherer = Gatherer(context, self.exchange)
        self.offered_weights: OfferedMessage | None = None  # all subscribers get the same offer of a version

    def offer_message(self, message: Contribution | Weights) -> OfferedMessage | None:
        """Return None if `message` is to be sent whole."""
        chunk_bytes = self.context.plan.chunk_bytes
        if isinstance(message, Contribution):
            chunks = self.reducer.split_sum(message.data, chunk_bytes)
            return self.exchange.offer_message(message, chunks, []) if chunks else None
        if not (self.offered_weights and self.offered_weights.message is message):
            chunks, reducers = self.reducer.split_weights(message.data, chunk_bytes), self.gatherer.list_reducers()
            self.offered_weights = self.exchange.offer_message(message, chunks, reducers) if reducers else None
        return self.offered_weights

    def admit_sum(self, data: object) -> bool:
        """Return whether a merge can use `data`. If not, its sender sends the whole contribution, unless it is lost."""
        if not isinstance(data, _RemoteSum):
            return True
        is_usable = data.link.is_open and self.gatherer.is_usable(data.offer.source.address)
        if is_usable and data.attempt_count < _ATTEMPT_COUNT_MAX:
            return True
        data.link.send(Release(data.offer.source, needs_data=True))
        return False

    def merge_sums(
        self, sums: list[bytes], index: int, on_result: Callable[[bytes | None], None], *, is_feedback: bool
    ) -> None:
        """Add `sums`, which have just been admitted, and of which the remote ones come first.

        The result is None after a failure. `index` is for traces.
        """
        remote = cast(list[_RemoteSum], list(filter(is_remote_sum, sums)))
        local = sums[len(remote) :]

        def add_local_sums(chunks: list[bytes]) -> bytes:
            totals = [self.reducer.join_sum(chunks)] if chunks else []
            return self.reducer.merge_sums([*totals, *local], is_feedback=is_feedback)

        def handle_chunks(chunks: list[bytes] | None) -> None:
            if chunks is None:
                on_result(None)
                return
            for item in remote:
                item.link.send(Release(item.offer.source, needs_data=False))
            label = "merge sums", self.context.stage, index
            self.context.host.run_step(partial(add_local_sums, chunks), on_result, label)

        if not remote:
            handle_chunks([])
            return
        for item in remote:
            item.attempt_count += 1
        sources = [item.offer.source for item in remote]
        reducers = self.gatherer.list_reducers() if len(sources) > 1 else [sources[0].address]
        self.gatherer.start_gather(sources, remote[0].offer.chunk_count, reducers, handle_chunks, is_sum=True)


class ScatterLink:
    """Either end of a subscription, as a `Link`. Later messages may overtake one that travels in chunks."""

    def __init__(self, scatter: Scatter, link: Link) -> None:
        self._scatter, self._link, self.is_open = scatter, link, True
        self.on_message: Callable[[Any], None] = ignore_event
        self.on_close: Callable[[], None] = ignore_event
        self._offered: dict[Source, OfferedMessage] = {}
        self._gathers: dict[Source, Gather] = {}  # of weights
        link.on_message, link.on_close = self._handle_message, self._handle_close

    def send(self, message: Message) -> None:
        if not self.is_open:
            return
        if isinstance(message, Contribution | Weights) and (offered := self._scatter.offer_message(message)):
            self._offered[offered.source] = offered
            header = replace(message, data=b"")
            message = Offer(header, offered.source, len(message.data), len(offered.chunks), offered.reducers)
        self._link.send(message)

    def close(self) -> None:
        self._link.close()
        self.is_open, self.on_message, self.on_close = False, ignore_event, ignore_event
        self._offered.clear()
        while self._gathers:
            self._scatter.gatherer.cancel_gather(self._gathers.popitem()[1])

    def _handle_close(self) -> None:
        on_close = self.on_close
        self.close()
        on_close()

    def _handle_message(self, message: Message) -> None:
        match message:
            case Release():
                offered = self._offered.pop(message.source)
                if message.needs_data:
                    self._link.send(offered.message)
            case Offer(header=Contribution()):
                if self._scatter.admit_sum(data := _RemoteSum(self, message)):
                    self.on_message(replace(message.header, data=data))
            case Offer():
                on_result = partial(self._join_weights, message)
                self._gathers[message.source] = self._scatter.gatherer.start_gather(
                    [message.source], message.chunk_count, message.reducers, on_result, is_sum=False
                )
            case _:
                self.on_message(message)

    def _join_weights(self, offer: Offer, chunks: list[bytes] | None) -> None:
        del self._gathers[offer.source]
        self.send(Release(offer.source, needs_data=chunks is None))
        if chunks is not None:
            join_chunks = partial(self._scatter.reducer.join_weights, chunks)
            self._scatter.context.host.run_step(
                join_chunks, lambda data: self.on_message(replace(offer.header, data=data))
            )
