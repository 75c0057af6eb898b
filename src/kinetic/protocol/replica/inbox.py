"""The attempts that await a forward pass, and what a replica tells those who gave them to it."""

import heapq
import itertools
from abc import ABC, abstractmethod
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from pyroaring import BitMap

from kinetic.protocol.host import Link
from kinetic.protocol.ledger import Ledger
from kinetic.protocol.messages import Acknowledge, Assign, Backward, Cancel, Forward, Receipt, Route
from kinetic.protocol.plan import Plan
from kinetic.protocol.replica.attempt import Attempt, AttemptQueue, select_oldest_queue, skip_dropped

_GRADIENT_WINDOW_RATIO = 8  # a link's credit for gradients, in units of `Plan.window_bytes`


class Inbox(ABC):
    """Two queues with the oldest batch first: new batches, and replays, whose update the stage already has.

    `drop_attempt` is called for each attempt that its origin has given up.
    """

    def __init__(self, plan: Plan, drop_attempt: Callable[[Attempt], None], is_replay: Callable[[int], bool]) -> None:
        self._plan = plan
        self._drop_attempt, self._is_replay = drop_attempt, is_replay
        self._new_queue: AttemptQueue = []
        self._replay_queue: AttemptQueue = []
        self._arrival_numbers = itertools.count()

    def __len__(self) -> int:
        """Dropped attempts are skipped lazily, and a replica without weights never asks for the oldest."""
        return len(skip_dropped(self._new_queue)) + len(skip_dropped(self._replay_queue))

    @property
    def has_replays(self) -> bool:
        return bool(self._replay_queue)

    def has_gradient_credit(self, attempt: Attempt) -> bool:
        """Return whether the link of `attempt` has credit. Without it, a gradient would queue outside the buffer."""
        return True

    def get_oldest(self, *, is_new: bool = False) -> Attempt | None:
        queue = skip_dropped(self._new_queue) if is_new else select_oldest_queue(self._new_queue, self._replay_queue)
        return queue[0][2] if queue else None

    def pop_attempt(self, attempt: Attempt) -> None:
        """Remove a result of `get_oldest`."""
        is_new = self._new_queue and self._new_queue[0][2] is attempt
        heapq.heappop(self._new_queue if is_new else self._replay_queue)

    def list_queued(self) -> list[Attempt]:
        return [item[2] for item in self._new_queue + self._replay_queue if not item[2].is_dropped]

    def return_attempt(self, attempt: Attempt) -> None:
        """Let the origin of a queued attempt route its batch again."""
        self._drop_attempt(attempt)
        self.report_lost(attempt)

    def _push_attempt(self, attempt: Attempt) -> None:
        queue = self._replay_queue if self._is_replay(attempt.batch) else self._new_queue
        heapq.heappush(queue, (attempt.batch, next(self._arrival_numbers), attempt))

    @abstractmethod
    def report_lost(self, attempt: Attempt) -> None:
        """Ask for the batch of a dropped attempt again."""

    @abstractmethod
    def report_complete(self, attempt: Attempt) -> None: ...

    @abstractmethod
    def give_up_attempts(self) -> None:
        """Drop every attempt, and leave its batch to other replicas."""


class SourceInbox(Inbox):
    """The first stage's. Its attempts outlive a leader, whose successor learns of them from `Join`."""

    def __init__(self, plan: Plan, drop_attempt: Callable[[Attempt], None], is_replay: Callable[[int], bool]) -> None:
        super().__init__(plan, drop_attempt, is_replay)
        self.attempts: dict[int, Attempt] = {}  # by batch
        self.complete = BitMap()  # until a leader has saved that
        self.returned: list[int] = []  # until the next report

    def handle_assign(self, message: Assign) -> None:
        step_batches = self._plan.batches_per_step
        batches = [batch for batch in message.batches if batch not in self.attempts]
        shares = Counter(batch // step_batches for batch in batches)
        for batch in batches:
            step = batch // step_batches
            cuts = tuple(cut for cut in message.cuts if cut in (step * step_batches, self._plan.get_step_end(step)))
            self._add_attempt(Attempt(batch, step, cuts, shares[step]))

    def forget_batches(self, saved_complete: Ledger) -> None:
        """A batch that was assigned twice, around a failure, needs no second attempt once the first is complete."""
        self.complete = saved_complete.select_missing(self.complete)
        for batch in (batches := BitMap(self.attempts)) - saved_complete.select_missing(batches):
            self._drop_attempt(self.attempts.pop(batch))

    def return_attempt(self, attempt: Attempt) -> None:
        self._drop_attempt(self.attempts.pop(attempt.batch))
        self.returned.append(attempt.batch)

    def report_lost(self, attempt: Attempt) -> None:
        self._add_attempt(Attempt(attempt.batch, attempt.step, attempt.cuts, attempt.share))

    def report_complete(self, attempt: Attempt) -> None:
        del self.attempts[attempt.batch]
        self.complete.add(attempt.batch)

    def give_up_attempts(self) -> None:
        while self.attempts:
            self._drop_attempt(self.attempts.popitem()[1])

    def _add_attempt(self, attempt: Attempt) -> None:
        self.attempts[attempt.batch] = attempt
        self._push_attempt(attempt)


@dataclass(slots=True, eq=False)
class _Sender:
    link: Link
    attempts: dict[int, Attempt] = field(default_factory=dict)  # by ticket
    unsent: Acknowledge = field(default_factory=lambda: Acknowledge([], [], []))
    gradient_sizes: deque[int] = field(default_factory=deque)  # of those without a receipt
    gradient_bytes: int = 0  # their sum


class HopInbox(Inbox):
    """A later stage's. An attempt lasts only as long as the link on which it arrived."""

    def __init__(self, plan: Plan, drop_attempt: Callable[[Attempt], None], is_replay: Callable[[int], bool]) -> None:
        super().__init__(plan, drop_attempt, is_replay)
        self._senders: list[_Sender] = []
        self._route: Route | None = None
        self._gradient_count_max = plan.window_steps * plan.get_share(plan.replica_count)

    def has_gradient_credit(self, attempt: Attempt) -> bool:
        sender: _Sender = attempt.sender
        limit_bytes = _GRADIENT_WINDOW_RATIO * self._plan.window_bytes
        return sender.gradient_bytes < limit_bytes or len(sender.gradient_sizes) < self._gradient_count_max

    def add_link(self, link: Link) -> None:
        sender = _Sender(link)
        link.on_message, link.on_close = partial(self._handle_message, sender), partial(self._remove_sender, sender)
        self._senders.append(sender)
        if self._route:
            link.send(self._route)

    def announce_route(self, route: Route) -> None:
        """The first call tells the senders that this replica is ready."""
        previous, self._route = self._route, route
        for sender in self._senders if route != previous else ():
            sender.link.send(route)

    def pop_attempt(self, attempt: Attempt) -> None:
        super().pop_attempt(attempt)
        attempt.sender.unsent.accepted.append(attempt.sender_ticket)
        if attempt.needs_credit:
            self._send_acknowledgement(attempt.sender)

    def return_gradient(self, attempt: Attempt, gradient: bytes, tags: bytes | None, backlog_steps: int) -> None:
        attempt.sender.gradient_sizes.append(len(gradient))
        attempt.sender.gradient_bytes += len(gradient)
        attempt.sender.link.send(Backward(attempt.sender_ticket, gradient, tags, backlog_steps))

    def report_lost(self, attempt: Attempt) -> None:
        del attempt.sender.attempts[attempt.sender_ticket]
        attempt.sender.unsent.lost.append(attempt.sender_ticket)
        self._send_acknowledgement(attempt.sender)

    def report_complete(self, attempt: Attempt) -> None:
        del attempt.sender.attempts[attempt.sender_ticket]
        attempt.sender.unsent.complete.append(attempt.sender_ticket)

    def send_acknowledgements(self) -> None:
        for sender in self._senders:
            self._send_acknowledgement(sender)

    def give_up_attempts(self) -> None:
        for sender in self._senders.copy():
            sender.link.close()
            self._remove_sender(sender)

    def _handle_message(self, sender: _Sender, message: Forward | Cancel | Receipt) -> None:
        match message:
            case Forward():
                step = message.batch // self._plan.batches_per_step
                attempt = Attempt(message.batch, step, message.cuts, message.share, message.payload)
                attempt.sender, attempt.sender_ticket, attempt.needs_credit = (
                    sender,
                    message.ticket,
                    message.needs_credit,
                )
                sender.attempts[message.ticket] = attempt
                self._push_attempt(attempt)
            case Receipt():
                remaining_bytes = sender.gradient_bytes - message.byte_count
                while sender.gradient_bytes > remaining_bytes:
                    sender.gradient_bytes -= sender.gradient_sizes.popleft()
            case Cancel():
                sender.unsent.accepted += message.tickets
                for ticket in message.tickets:
                    if cancelled := sender.attempts.pop(ticket, None):
                        self._drop_attempt(cancelled)

    def _remove_sender(self, sender: _Sender) -> None:
        self._senders.remove(sender)
        for attempt in sender.attempts.values():
            self._drop_attempt(attempt)

    def _send_acknowledgement(self, sender: _Sender) -> None:
        unsent = sender.unsent
        if unsent.accepted or unsent.complete or unsent.lost:
            sender.link.send(unsent)
            sender.unsent = Acknowledge([], [], [])
