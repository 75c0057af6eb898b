"""The receiving end of a hop: the attempts that await a forward pass, and what a replica tells its senders."""

import heapq
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable

from pyroaring import BitMap

from kinetic.protocol.attempt import Attempt, Upstream
from kinetic.protocol.context import Context
from kinetic.protocol.invariants import require_empty, require_equal
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.messages import Acknowledge, Backward, Forward, Probe, ProbeReply


class Inbox:
    def __init__(self, context: Context, requeue_attempts: Callable[[Upstream, BitMap], None]) -> None:
        self._context = context
        self._requeue_attempts = requeue_attempts  # moves the forwarded attempts of these tickets back, where it can
        self._upstreams: dict[int, Upstream] = {}
        self._queue: list[tuple[int, int, Attempt]] = []  # a heap, oldest batch first
        self._arrival_numbers = itertools.count()
        self._acknowledge_threshold = context.plan.link_window // 2
        self.newest_cut = 0

    def __len__(self) -> int:
        return len(self._queue)

    def handle_forward(self, sender: str, message: Forward) -> None:
        upstream = self._get_upstream(sender, message.session)
        if message.ticket in upstream.held:
            return
        upstream.held.add(message.ticket)
        upstream.queued.add(message.ticket)
        self.newest_cut = max(self.newest_cut, message.cut)
        self.push_attempt(
            Attempt(
                message.batch, message.cut, upstream=upstream, upstream_ticket=message.ticket, payload=message.payload
            )
        )

    def handle_probe(self, sender: str, message: Probe) -> None:
        upstream = self._get_upstream(sender, message.session)
        self._send_acknowledgement(upstream)  # first, or completed tickets would be reported as lost
        tickets = decode_ids(message.tickets)
        if self._context.stage:  # a new allocator lists no tickets, and adopts those in the reply
            self._discard_attempts(upstream, upstream.held - tickets)
        missing = tickets - upstream.held
        reply = ProbeReply(message.session, encode_ids(missing), encode_ids(upstream.held - upstream.queued))
        self._context.send_message(sender, reply)

    def handle_tick(self) -> None:
        now, plan = self._context.now, self._context.plan
        heard_at = max((upstream.heard_at for upstream in self._upstreams.values()), default=now)
        for upstream in list(self._upstreams.values()):
            if now - upstream.acknowledged_at > plan.commit_seconds / 3:
                self._send_acknowledgement(upstream)
            # While other senders are heard, a silent one's batches are being replayed through them.
            if heard_at - upstream.heard_at > 2 * plan.failure_timeout_seconds:
                self._discard_attempts(upstream, upstream.held.copy())
            if now - upstream.heard_at > 10 * plan.failure_timeout_seconds:
                self._discard_attempts(upstream, upstream.queued.copy())
                if not upstream.held:
                    del self._upstreams[upstream.session]

    def push_attempt(self, attempt: Attempt) -> None:
        heapq.heappush(self._queue, (attempt.batch, next(self._arrival_numbers), attempt))

    def get_oldest(self) -> Attempt | None:
        return self._queue[0][2] if self._queue else None

    def pop_oldest(self, is_eligible: Callable[[Attempt], bool]) -> Attempt | None:
        """Remove the oldest eligible attempt and return its credit to the sender."""
        queue = self._queue
        if is_eligible(queue[0][2]):
            attempt = heapq.heappop(queue)[2]
        elif item := min((item for item in queue[1:] if is_eligible(item[2])), default=None):
            queue.remove(item)
            heapq.heapify(queue)
            attempt = item[2]
        else:
            return None
        upstream = attempt.upstream
        upstream.queued.discard(attempt.upstream_ticket)
        upstream.accepted.append(attempt.upstream_ticket)
        if len(upstream.accepted) >= self._acknowledge_threshold:
            self._send_acknowledgement(upstream)
        return attempt

    def return_gradient(self, attempt: Attempt, gradient: bytes, tags: bytes) -> None:
        upstream = attempt.upstream
        self._context.send_message(
            upstream.address, Backward(upstream.session, attempt.upstream_ticket, gradient, tags)
        )
        if upstream.complete or self._context.plan.replica_count > 1:
            self._send_acknowledgement(upstream)  # shares the gradient's write

    def mark_complete(self, attempt: Attempt) -> None:
        attempt.upstream.held.discard(attempt.upstream_ticket)
        attempt.upstream.complete.append(attempt.upstream_ticket)

    def check_invariants(self, forwarded: Iterable[Attempt]) -> None:
        """A sender is told that a ticket is held exactly while its attempt is queued here or is in `forwarded`."""
        queued = [item[2] for item in self._queue]
        require_empty("queued batches with a version", [attempt.batch for attempt in queued if attempt.version])
        tickets: defaultdict[Upstream, list[int]] = defaultdict(list)
        for attempt in itertools.chain(queued, forwarded):
            tickets[attempt.upstream].append(attempt.upstream_ticket)
        for upstream in self._upstreams.values():
            require_equal(
                f"tickets held for {upstream.address}", list(upstream.held), sorted(tickets.pop(upstream, []))
            )
            require_empty(f"credit of {upstream.address} without an attempt", upstream.queued - upstream.held)
        require_empty("tickets of removed senders", list(tickets.values()))

    def _get_upstream(self, address: str, session: int) -> Upstream:
        upstream = self._upstreams.get(session)
        if not upstream:
            for previous in self._upstreams.values():
                if previous.address == address:
                    self._discard_attempts(previous, previous.held.copy())
            upstream = self._upstreams[session] = Upstream(session, address, self._context.now)
        upstream.address, upstream.heard_at = address, self._context.now
        return upstream

    def _discard_attempts(self, upstream: Upstream, tickets: BitMap) -> None:
        """Discard attempts that their sender has given up. If it has not, its next probe finds them missing."""
        if not tickets:
            return
        self._requeue_attempts(upstream, tickets)
        queue, self._queue = self._queue, []
        for item in queue:
            if item[2].upstream is upstream and item[2].upstream_ticket in tickets:
                upstream.held.discard(item[2].upstream_ticket)
                upstream.queued.discard(item[2].upstream_ticket)
            else:
                heapq.heappush(self._queue, item)

    def _send_acknowledgement(self, upstream: Upstream) -> None:
        if upstream.accepted or upstream.complete:
            self._context.send_message(
                upstream.address, Acknowledge(upstream.session, upstream.accepted, upstream.complete)
            )
            upstream.accepted, upstream.complete = [], []
            upstream.acknowledged_at = self._context.now
