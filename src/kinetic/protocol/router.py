"""The sending end of a hop: credits, the choice of a receiver, and resending.

A transfer stays here until its receiver reports it complete. Nothing is resent because it is merely late: probes ask
each receiver which tickets it has lost. Only a receiver that is silent or gone loses its transfers to another.
"""

import heapq
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from pyroaring import BitMap

from kinetic.protocol.context import Context, StallTimer
from kinetic.protocol.invariants import require_empty, require_equal
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.messages import Acknowledge, Forward, Probe, ProbeReply


@dataclass(slots=True, eq=False)
class Link:
    address: str
    heard_at: float
    probed_at: float = float("-inf")
    is_down: bool = False
    tickets: BitMap = field(default_factory=BitMap)
    unaccepted: dict[int, int] = field(default_factory=dict)  # epoch by ticket


@dataclass(slots=True, eq=False)
class Transfer:
    batch: int
    cut: int
    ticket: int = -1
    output: bytes = b""
    link: Link | None = None


T = TypeVar("T", bound=Transfer)


class Router(Generic[T]):
    def __init__(self, context: Context, session: int, link_count: int) -> None:
        self._context = context
        self._session = session
        self._link_count = link_count
        self._window = context.plan.link_window
        self.transfers: dict[int, T] = {}
        self._queue: list[tuple[int, int]] = []  # a heap of (batch, ticket)
        self._members: list[str] = []  # in order of preference
        self._links: dict[str, Link] = {}
        self._routes: list[Link] = []  # the responsive links that get new transfers
        self._stall_timer = StallTimer(context)

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    def get_silence_seconds(self) -> float:
        return min((self._context.now - link.heard_at for link in self._links.values()), default=0.0)

    def set_members(self, members: list[tuple[int, str]]) -> None:
        """Prefer the receivers that follow this worker's slot, so that the links of all senders form a ring."""
        slot, slot_count = self._context.member.slot, self._context.plan.replica_count
        addresses = [address for _, address in sorted(members, key=lambda member: (member[0] - slot) % slot_count)]
        if addresses != self._members:
            self._members = addresses
            self._select_routes()

    def submit_transfer(self, transfer: T) -> None:
        self.transfers[transfer.ticket] = transfer
        heapq.heappush(self._queue, (transfer.batch, transfer.ticket))
        self._dispatch_transfers()

    def adopt_transfer(self, transfer: T, address: str) -> None:
        """Track a transfer that the receiver at `address` has already accepted from an earlier sender."""
        if link := self._links.get(address):
            self.transfers[transfer.ticket] = transfer
            transfer.link = link
            link.tickets.add(transfer.ticket)

    def cancel_transfer(self, transfer: T) -> None:
        self.transfers.pop(transfer.ticket, None)
        self._detach_transfer(transfer)

    def handle_acknowledge(self, sender: str, message: Acknowledge) -> list[T]:
        """Return the transfers that are complete, which the router then forgets."""
        if message.session != self._session:
            return []
        if link := self._mark_heard(sender):
            for ticket in message.accepted:
                link.unaccepted.pop(ticket, None)
        complete = []
        for ticket in message.complete:
            if transfer := self.transfers.pop(ticket, None):
                self._detach_transfer(transfer)
                complete.append(transfer)
        if self._queue:
            self._dispatch_transfers()
        return complete

    def handle_probe_reply(self, sender: str, message: ProbeReply) -> None:
        if message.session != self._session or not (link := self._mark_heard(sender)):
            return
        accepted = decode_ids(message.accepted)
        link.unaccepted = {ticket: epoch for ticket, epoch in link.unaccepted.items() if ticket not in accepted}
        self._requeue_tickets(decode_ids(message.missing) & link.tickets)
        self._dispatch_transfers()

    def handle_disconnect(self, address: str) -> None:
        if (link := self._links.get(address)) and not link.is_down:
            link.is_down = True
            self._select_routes()

    def handle_tick(self) -> None:
        now, plan = self._context.now, self._context.plan
        stall_seconds = self._stall_timer.measure_stall()
        for link in list(self._links.values()):
            link.heard_at = min(now, link.heard_at + stall_seconds)
            if now - link.probed_at >= plan.heartbeat_seconds * (1 if link.is_down else 2):
                link.probed_at = now
                self._context.send_message(link.address, Probe(self._session, encode_ids(link.tickets)))
            if now - link.heard_at > 2 * plan.failure_timeout_seconds:
                self.handle_disconnect(link.address)
            if link.address not in self._members and not link.tickets:
                self._links.pop(link.address, None)

    def check_invariants(self) -> None:
        """Each transfer is on exactly one link or in the queue, so that none is forgotten."""
        tickets_by_link: defaultdict[Link | None, BitMap] = defaultdict(BitMap)
        for ticket, transfer in self.transfers.items():
            tickets_by_link[transfer.link].add(ticket)
        queued = BitMap(ticket for _, ticket in self._queue)
        require_empty("tickets that are neither sent nor queued", tickets_by_link.pop(None, BitMap()) - queued)
        for link in self._links.values():
            require_equal(f"tickets sent to {link.address}", link.tickets, tickets_by_link.pop(link, BitMap()))
            require_empty(f"credit of {link.address} without a transfer", BitMap(link.unaccepted) - link.tickets)
        require_empty("tickets on removed links", list(tickets_by_link.values()))

    def _mark_heard(self, address: str) -> Link | None:
        link = self._links.get(address)
        if link:
            link.heard_at = self._context.now
            if link.is_down:
                link.is_down = False
                self._select_routes()
        return link

    def _select_routes(self) -> None:
        self._routes = []
        for address in self._members:
            if address not in self._links:
                self._links[address] = Link(address, self._context.now)
            if not self._links[address].is_down:
                self._routes.append(self._links[address])
                if len(self._routes) == self._link_count:
                    break
        if self._routes:
            for link in self._links.values():
                if link.is_down:
                    self._requeue_tickets(link.tickets.copy())
            self._dispatch_transfers()

    def _requeue_tickets(self, tickets: BitMap) -> None:
        for ticket in tickets:
            transfer = self.transfers[ticket]
            self._detach_transfer(transfer)
            heapq.heappush(self._queue, (transfer.batch, ticket))

    def _detach_transfer(self, transfer: T) -> None:
        if link := transfer.link:
            link.tickets.discard(transfer.ticket)
            link.unaccepted.pop(transfer.ticket, None)
            transfer.link = None

    def _dispatch_transfers(self) -> None:
        queue = self._queue
        while queue and self._routes:
            transfer = self.transfers.get(queue[0][1])
            if transfer and not transfer.link:
                epoch = self._context.plan.get_epoch(transfer.batch, transfer.cut)
                link = self._find_credit(epoch)
                if not link:
                    return
                transfer.link = link
                link.tickets.add(transfer.ticket)
                link.unaccepted[transfer.ticket] = epoch
                message = Forward(self._session, transfer.ticket, transfer.batch, transfer.cut, transfer.output)
                self._context.send_message(link.address, message)
            heapq.heappop(queue)

    def _find_credit(self, epoch: int) -> Link | None:
        routes = self._routes
        link = routes[0]
        if len(routes) > 1:
            routes.append(routes.pop(0))  # ties rotate
            link = min(routes, key=lambda route: len(route.unaccepted))
        if len(link.unaccepted) < self._window:
            return link
        # Later epochs use no credit of this one, because the receiver may hold them back until this one arrives.
        for link in routes:
            if sum(other <= epoch for other in link.unaccepted.values()) < self._window:
                return link
        return None
