"""The sending end of a hop.

A sender gives each batch, oldest first, to the receiver that the next stage's routing table names, as far as credit
allows. So a backlog stays here, and follows the newest table. Nothing is resent unless its receiver has lost it.

The *window* limits the steps whose batches wait here or in an inbox. It is open while the next stage lags, and wider
while a receiver is slow, so that the earlier stages train on through a takeover by standbys.
"""

import heapq
import itertools
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from kinetic.protocol.backlog import BacklogMeter
from kinetic.protocol.context import Context
from kinetic.protocol.host import Link
from kinetic.protocol.invariants import require_equal
from kinetic.protocol.ledger import Ledger
from kinetic.protocol.messages import Acknowledge, Backward, Cancel, Forward, OpenHop, Receipt, Route
from kinetic.protocol.replica.attempt import Attempt, AttemptQueue, skip_dropped
from kinetic.protocol.routing import Routing

_LINK_COUNT = 2  # that stay open without batches, so that a failed receiver has a substitute at once
_STANDBY_LINK_COUNT, _STANDBY_LINKS_PER_STAGE = 3, 8  # the most that stay open to idle standbys
# A slow receiver adds these to the window. They are fewer than the default backlog that starts interim gradients.
_TAKEOVER_STEPS = 8
_RATE_TICK_COUNT, _TRANSIT_STEPS_MAX = 8, 64
_IDLE_TIMEOUTS = 8  # any other link is closed after this many failure timeouts without a batch


@dataclass(slots=True, eq=False)
class _Receiver:
    address: str
    link: Link
    opened_at: float
    used_at: float
    route: Route | None = None  # None until it is ready
    attempts: dict[int, Attempt] = field(default_factory=dict)  # by ticket
    unaccepted: dict[int, int] = field(default_factory=dict)  # steps by ticket
    credit_ticket: int = -1  # of the newest batch with `needs_credit`
    gradient_bytes: int = 0  # received since the last receipt

    @property
    def is_ready(self) -> bool:
        """An idle standby announces tables that do not list it."""
        return self.route is not None and self.address in self.route.routing.addresses


def _is_deposed(receiver: _Receiver, routing: Routing) -> bool:
    """Return whether `receiver` follows a leader of an earlier term than `routing`, which can save no batch."""
    is_outdated = (
        receiver.route is not None and receiver.is_ready and 0 < receiver.route.routing.version[0] < routing.version[0]
    )
    return is_outdated and receiver.address not in routing.addresses


class Outbox:
    def __init__(
        self,
        context: Context,
        *,
        on_gradient: Callable[[Attempt, Backward], None],
        on_complete: Callable[[Attempt], None],
        on_lost: Callable[[Attempt], None],
        on_lag_change: Callable[[], None],
    ) -> None:
        self._context, self._plan = context, context.plan
        self._on_gradient, self._on_complete = on_gradient, on_complete
        self._on_lost, self._on_lag_change = on_lost, on_lag_change
        self._share_max = 2 * self._plan.get_share(self._plan.replica_count)  # on any one link
        self._tickets = itertools.count()
        self._queue: AttemptQueue = []
        self._ring: list[str] = []  # the next stage's replicas, from this sender's rank on
        self._standby_addresses: list[str] = []
        self._routing: Routing | None = None
        self._join_deadline = -math.inf
        self._receivers: dict[str, _Receiver] = {}  # by address
        self._failed_at: dict[str, float] = {}  # by address, until a link to it is ready again
        self._accepted_step = 0  # the newest of any batch that has left a receiver's inbox
        self._disconnected_at: float | None = context.host.now
        self._is_window_open = self.has_lag_downstream = True
        self._window_steps = self._plan.window_steps  # plus the steps on their way to another zone and back
        self._takeover_steps = 0  # further ones, which wait here and never in an inbox
        self._accepted_steps: deque[tuple[float, int]] = deque(maxlen=_RATE_TICK_COUNT)  # with the time of each tick
        self._silent_ticks = 0  # since the last message of any receiver
        self._is_stalled = self._skips_steps = False
        self._submitted_step, self._backlog_meter = 0, BacklogMeter(context.plan)

    def __len__(self) -> int:
        return len(self._queue)

    @property
    def is_connected(self) -> bool:
        return self._disconnected_at is None

    def get_silence_seconds(self) -> float:
        return 0.0 if self._disconnected_at is None else self._context.host.now - self._disconnected_at

    def get_backlog_steps(self, step: int) -> int:
        """Return by how many steps the oldest batch that waits here precedes `step`."""
        return step - self._queue[0][2].step if skip_dropped(self._queue) else 0

    def measure_lasting_backlog(self, step: int) -> int:
        """Observe a true gradient of `step`. Return the steps that wait here if the next stage's lag is lasting."""
        backlog_steps = self.get_backlog_steps(self._submitted_step + 1)
        now = self._context.host.now
        return self._backlog_meter.measure_backlog(now, step, backlog_steps, is_lagging=self._is_window_open)

    def admits_step(self, step: int) -> bool:
        """Return whether the window has space for a batch of `step`."""
        window_steps = self._window_steps + self._takeover_steps
        oldest_step = step - window_steps
        if self._is_window_open or oldest_step < self._accepted_step:
            return True
        sent_steps = (other for receiver in self._receivers.values() for other in receiver.unaccepted.values())
        return self.get_backlog_steps(step) < window_steps and oldest_step < min(sent_steps, default=step)

    def admits_overlap(self, step: int) -> bool:
        """A sender that has had no recent batch does not know whether the other senders' windows are full."""
        lead_steps_max = self._window_steps + self._takeover_steps + self._plan.round_steps
        return self._is_window_open or step - self._accepted_step <= lead_steps_max

    def set_members(self, rank: int, addresses: list[str], standby_addresses: list[str], *, skips_steps: bool) -> None:
        """`skips_steps` is that of this sender's own stage's `Routing`."""
        self._skips_steps = skips_steps
        start = rank % max(1, len(addresses))
        self._ring = addresses[start:] + addresses[:start]
        count = min(_STANDBY_LINK_COUNT, _STANDBY_LINKS_PER_STAGE // self._plan.replica_count)
        start = rank % self._plan.replica_count % max(1, len(standby_addresses))
        self._standby_addresses = (standby_addresses[start:] + standby_addresses[:start])[:count]
        known = {*addresses, *self._standby_addresses, *(self._routing.addresses if self._routing else ())}
        self._failed_at = {address: time for address, time in self._failed_at.items() if address in known}
        self._open_links()

    def handle_tick(self, *, is_heartbeat_overdue: bool) -> None:
        """A receiver whose pass holds the interpreter lock keeps its links open, but cannot announce its lag."""
        self._silent_ticks += 1
        is_silent = self._silent_ticks * self._plan.tick_seconds > self._plan.failure_timeout_seconds
        if self._is_stalled != (is_heartbeat_overdue and is_silent):
            self._is_stalled = not self._is_stalled
            self._update_lag()
        self._close_deposed_links()
        self._open_links()
        self._update_window()
        now = self._context.host.now
        for receiver in list(self._receivers.values()):
            if receiver.attempts:
                receiver.used_at = now
            elif now - receiver.used_at > _IDLE_TIMEOUTS * self._plan.failure_timeout_seconds:
                self._remove_receiver(receiver)
        self._dispatch_attempts()

    def submit_attempt(self, attempt: Attempt) -> None:
        attempt.ticket, attempt.receiver = next(self._tickets), None
        self._submitted_step = max(self._submitted_step, attempt.step)
        heapq.heappush(self._queue, (attempt.batch, attempt.ticket, attempt))
        self._dispatch_attempts()

    def cancel_attempt(self, attempt: Attempt) -> None:
        """Forget a dropped attempt. If it is queued, it is skipped later. Only the receiver returns its credit."""
        if receiver := attempt.receiver:
            self._detach_attempt(receiver, attempt.ticket)
            receiver.link.send(Cancel([attempt.ticket]))

    def check_invariants(self, expected: list[Attempt]) -> None:
        """Each attempt that is incomplete downstream is queued or on one link, so that none is forgotten."""
        attempts = [item[2] for item in self._queue if not item[2].is_dropped]
        attempts += (attempt for receiver in self._receivers.values() for attempt in receiver.attempts.values())
        require_equal(
            "sent tickets", sorted(item.ticket for item in attempts), sorted(item.ticket for item in expected)
        )

    def _update_window(self) -> None:
        """Batches in transit are no waiting work. With a fixed window, 40 ms would allow only 75 steps a second."""
        host, samples = self._context.host, self._accepted_steps
        samples.append((host.now, self._accepted_step))
        step_rate = (samples[-1][1] - samples[0][1]) / max(samples[-1][0] - samples[0][0], self._plan.tick_seconds)
        addresses = self._routing.addresses if self._routing and host.detector.remote_round_trips else ()
        seconds = max((host.detector.remote_round_trips.get(address, 0.0) for address in addresses), default=0.0)
        self._window_steps = self._plan.window_steps + min(_TRANSIT_STEPS_MAX, round(seconds * step_rate))

    def _open_links(self) -> None:
        """Keep links to the first receivers of the ring, and to one more for each that has failed or is not ready.

        Between large stages the ready ones go first, since each change of either stage's members shifts the ring.
        """
        for address in self._standby_addresses:
            if receiver := self._open_link(address):
                receiver.used_at = self._context.host.now
        usable_count = 0
        ready = {key for key, item in self._receivers.items() if item.is_ready} if self._context.is_large else set()
        for address in sorted(self._ring, key=lambda address: address not in ready):
            if receiver := self._open_link(address):
                receiver.used_at = self._context.host.now
                usable_count += address not in self._failed_at
            if usable_count == _LINK_COUNT * (1 if self.is_connected else 2):
                break

    def _open_link(self, address: str) -> _Receiver | None:
        context, now = self._context, self._context.host.now
        is_due = now - self._failed_at.get(address, -math.inf) >= self._plan.heartbeat_seconds
        if address not in self._receivers and is_due:
            link = context.host.open_link(address)  # also to a standby in this process
            self._receivers[address] = receiver = _Receiver(address, link, now, now)
            link.on_message = partial(self._handle_message, receiver)
            link.on_close = partial(self._handle_close, receiver)
            link.send(OpenHop(context.stage + 1))
        return self._receivers.get(address)

    def _handle_message(self, receiver: _Receiver, message: Backward | Acknowledge | Route) -> None:
        self._silent_ticks = 0
        match message:
            case Backward():
                receiver.gradient_bytes += len(message.gradient)
                if receiver.gradient_bytes >= self._plan.window_bytes:
                    receiver.link.send(Receipt(receiver.gradient_bytes))
                    receiver.gradient_bytes = 0
                if attempt := receiver.attempts.get(message.ticket):
                    self._on_gradient(attempt, message)
            case Acknowledge():
                self._handle_acknowledge(receiver, message)
            case Route():
                self._handle_route(receiver, message)

    def _handle_route(self, receiver: _Receiver, message: Route) -> None:
        receiver.route = message
        self._failed_at.pop(receiver.address, None)
        if not self._routing or message.routing.version > self._routing.version:
            if self._routing and message.routing.version[0] > self._routing.version[0]:
                self._join_deadline = self._context.host.now + self._plan.failure_timeout_seconds / 2
            self._routing = message.routing
            self._reroute_stalled_batches(message.routing)
        self._update_lag()
        self._close_deposed_links()
        if any(other.is_ready and other.address not in self._routing.overdue for other in self._receivers.values()):
            for address in self._routing.overdue:
                if (overdue := self._receivers.get(address)) and overdue.attempts:
                    self._handle_close(overdue)
        self._dispatch_attempts()

    def _reroute_stalled_batches(self, routing: Routing) -> None:
        """The receiver keeps its other attempts, whose replay would repeat passes at every later stage."""
        for receiver in filter(None, map(self._receivers.get, routing.stalled)):
            accepted = Ledger(routing.accepted)
            for attempt in [item for item in receiver.attempts.values() if item.batch not in accepted]:
                self.cancel_attempt(attempt)
                self._on_lost(attempt)

    def _close_deposed_links(self) -> None:
        """A new term's first table may lack a standby that is joining, so the check waits for `_join_deadline`."""
        if not self._routing or self._context.host.now < self._join_deadline:
            return
        deposed = [receiver for receiver in self._receivers.values() if _is_deposed(receiver, self._routing)]
        for receiver in deposed:
            receiver.route = None  # so that none is a substitute for another
        for receiver in deposed:
            self._handle_close(receiver)

    def _handle_acknowledge(self, receiver: _Receiver, message: Acknowledge) -> None:
        for ticket in message.accepted:
            step = receiver.unaccepted.pop(ticket, 0)
            if step > self._accepted_step and ticket in receiver.attempts:
                self._accepted_step = step
        for ticket in message.lost:
            receiver.unaccepted.pop(ticket, None)
        for tickets, callback in ((message.complete, self._on_complete), (message.lost, self._on_lost)):
            for ticket in tickets:
                if attempt := self._detach_attempt(receiver, ticket):
                    callback(attempt)
        self._dispatch_attempts()

    def _handle_close(self, receiver: _Receiver) -> None:
        self._failed_at[receiver.address] = self._context.host.now
        self._remove_receiver(receiver)

    def _remove_receiver(self, receiver: _Receiver) -> None:
        receiver.link.close()
        del self._receivers[receiver.address]
        self._update_lag()
        for ticket in list(receiver.attempts):
            if attempt := self._detach_attempt(receiver, ticket):
                self._on_lost(attempt)
        self._open_links()
        self._dispatch_attempts()

    def _update_lag(self) -> None:
        routes = [receiver.route for receiver in self._receivers.values() if receiver.route and receiver.is_ready]
        if routes or self.is_connected:
            self._disconnected_at = None if routes else self._context.host.now
        self._is_window_open = self._is_stalled or not routes or any(route.is_lagging for route in routes)
        self._takeover_steps = _TAKEOVER_STEPS if any(route.is_slow for route in routes) else 0
        self.has_lag_downstream = self._is_window_open or any(route.has_lag_downstream for route in routes)
        self._on_lag_change()

    def _detach_attempt(self, receiver: _Receiver, ticket: int) -> Attempt | None:
        if attempt := receiver.attempts.pop(ticket, None):
            attempt.receiver = None
        return attempt

    def _dispatch_attempts(self) -> None:
        queue, routing, window_steps = self._queue, self._routing, self._window_steps
        while routing and self.is_connected and skip_dropped(queue):
            attempt = queue[0][2]
            address, share = routing.select_replica(attempt.batch)
            receiver = self._receivers.get(address) or self._open_link(address)
            if not (
                receiver and receiver.route and (receiver.is_ready or receiver.route.routing.version < routing.version)
            ):
                if receiver and self._is_connecting(receiver):
                    break
                receiver, share = self._select_substitute(routing), 1
                if not receiver:  # A new table has just removed the last ready one.
                    break
            credit = window_steps * min(share, self._share_max)
            # A lost batch passes an inbox that is full of later steps, which cannot run before it.
            # The credit falls with the share, so a batch waits only if an acknowledgement is certain to follow.
            is_full = len(receiver.unaccepted) >= credit and receiver.credit_ticket in receiver.unaccepted
            if is_full and attempt.step >= min(receiver.unaccepted.values()):
                break
            heapq.heappop(queue)
            attempt.receiver, receiver.attempts[attempt.ticket] = receiver, attempt
            receiver.unaccepted[attempt.ticket] = attempt.step
            # An acknowledgement may wait for the link's next batch, unless that could be several steps later.
            needs_credit = self._skips_steps or routing.skips_steps
            needs_credit |= 2 * len(receiver.unaccepted) > credit
            needs_credit |= 2 * (attempt.step - self._accepted_step) > window_steps
            receiver.credit_ticket = attempt.ticket if needs_credit else receiver.credit_ticket
            receiver.link.send(
                Forward(attempt.ticket, attempt.batch, attempt.cuts, share, needs_credit, attempt.output)
            )

    def _is_connecting(self, receiver: _Receiver) -> bool:
        """Batches wait for a new link, since a substitute may be the slow replica that the receiver relieves."""
        is_new = self._context.host.now - receiver.opened_at < self._plan.heartbeat_seconds
        return is_new and receiver.address not in self._failed_at

    def _select_substitute(self, routing: Routing) -> _Receiver | None:
        """Return the ready receiver that would finish a further batch first."""
        counts = dict(zip(routing.addresses, routing.list_counts(), strict=True))
        ready = [receiver for receiver in self._receivers.values() if receiver.is_ready]
        return max(ready, key=lambda item: counts.get(item.address, 0) / (len(item.unaccepted) + 1), default=None)
