"""A follower's half of tree and sharded reduction: sends, holds and sums slices of terms, and relays slices of weights.

An owner decides nothing and needs no term or role. It holds whatever slices arrive, by session and contribution
number, and sums exactly those that a leader names. Any of this state may be lost.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from kinetic.interfaces import TermReducer
from kinetic.protocol.context import Context
from kinetic.protocol.messages import Contribution, SumReply, SumRequest, TermsSlice, Weights, WeightsSlice

# In failure timeouts. An owner waits half as long as the leader, which therefore learns whose slice is missing.
_REQUEST_TIMEOUTS, _SLICE_TIMEOUTS = 0.5, 4
_PARTIAL_VERSIONS_MAX = 8


@dataclass(slots=True)
class _PendingRequest:
    sender: str
    message: SumRequest
    missing: set[tuple[int, int]]  # the session and number of each slice that has not arrived
    started_at: float  # of its timeout


class SliceExchange:
    def __init__(self, context: Context, reducer: TermReducer, on_weights: Callable[[Weights], None]) -> None:
        self._context = context
        self._plan = context.plan
        self._reducer, self._on_weights = reducer, on_weights
        self._slices: dict[tuple[int, int], tuple[bytes, float]] = {}  # with the arrival time, by session and number
        self._requests: list[_PendingRequest] = []
        self._weights: dict[tuple[int, int], dict[int, bytes]] = {}  # slices by index, by term and sequence

    def scatter_terms(self, contribution: Contribution, owners: list[str]) -> Contribution:
        """Send the contribution's terms to `owners`, and return the offer for the leader."""
        slices = self._reducer.split_terms(contribution.terms, len(owners), is_feedback=contribution.is_feedback)
        for owner, terms in zip(owners, slices, strict=True):
            self._context.send_message(owner, TermsSlice(contribution.session, contribution.number, terms))
        return replace(contribution, terms=b"", owners=owners)

    def handle_message(self, sender: str, message: TermsSlice | SumRequest | WeightsSlice) -> None:
        match message:
            case TermsSlice():
                self._add_slice(message)
            case SumRequest():
                missing = {key for key in message.contributions if key not in self._slices}
                self._requests.append(_PendingRequest(sender, message, missing, self._context.now))
                self._answer_requests()
            case WeightsSlice():
                self._relay_weights(message)

    def handle_tick(self) -> None:
        """Report the slices that did not arrive, and discard those of offers that were refused or lost."""
        self._answer_requests()
        expired_at = self._context.now - _SLICE_TIMEOUTS * self._plan.failure_timeout_seconds
        self._slices = {key: value for key, value in self._slices.items() if value[1] > expired_at}

    def count_slices(self) -> int:
        return len(self._slices)

    def _add_slice(self, message: TermsSlice) -> None:
        self._slices[message.session, message.number] = message.terms, self._context.now
        for pending in self._requests:
            pending.missing.discard((message.session, message.number))
            # On a congested link, a slice waits behind its sender's earlier ones.
            if any(session == message.session and number > message.number for session, number in pending.missing):
                pending.started_at = self._context.now
        self._answer_requests()

    def _answer_requests(self) -> None:
        timeout_seconds = _REQUEST_TIMEOUTS * self._plan.failure_timeout_seconds
        requests, self._requests = self._requests, []
        for pending in requests:
            if pending.missing and self._context.now - pending.started_at <= timeout_seconds:
                self._requests.append(pending)
                continue
            request, terms = pending.message, b""
            missing = [index for index, key in enumerate(request.contributions) if key not in self._slices]
            if not missing:
                slices = [self._slices.pop(key)[0] for key in request.contributions]
                terms = self._reducer.sum_terms(slices, is_feedback=request.is_feedback)
            self._context.send_message(pending.sender, SumReply(request.term, request.round, missing, terms))

    def _relay_weights(self, message: WeightsSlice) -> None:
        """A leader cuts each sequence once, so the slices of one term and sequence always fit together."""
        if message.receivers:
            relayed = replace(message, receivers=[])
            for address in message.receivers:
                if address != self._context.member.address:
                    self._context.send_message(address, relayed)
        version = message.weights.term, message.weights.sequence
        slices = self._weights.setdefault(version, {})
        slices[message.index] = message.weights.data
        if len(slices) == message.count:
            self._weights = {other: value for other, value in self._weights.items() if other > version}
            self._on_weights(replace(message.weights, data=b"".join(slices[index] for index in range(message.count))))
        elif len(self._weights) > _PARTIAL_VERSIONS_MAX:
            del self._weights[min(self._weights)]
