"""Tree reduction: a replica that merges its group's sums for the leader, and passes the weights on to the group."""

from kinetic.protocol.context import Context
from kinetic.protocol.messages import Contribution, Kind, Refusal, Subscribe, Sync, Weights
from kinetic.protocol.scatter.links import Scatter, is_remote_sum
from kinetic.protocol.share_timer import ShareTimer
from kinetic.protocol.subscription import Publisher, Subscription, count_bytes


class Relay:
    """If its link to the leader closes, it closes its group's links, whose sums then count as lost."""

    def __init__(self, context: Context, sync: Sync, leader_address: str, scatter: Scatter) -> None:
        self._plan, self._host, self._scatter = context.plan, context.host, scatter
        self._timer = ShareTimer(context)
        self.handle_sync(sync)
        self.publisher = Publisher(context.plan.window_bytes, self._handle_contribution)
        self._parent = Subscription(
            context.open_link(leader_address),
            context.plan.window_bytes,
            on_message=self._handle_message,
            on_credit=self.send_due_sums,
            on_close=self.close,
        )
        self._parent.link.send(Subscribe(context.stage, sync.term, False))
        self._pending: list[list[tuple[Subscription, Contribution]]] = [[] for _ in Kind]
        self._is_due = [False for _ in Kind]
        self._needs_feedback = False
        self._received_at = self._updated_at = self._host.now  # of the newest sum, and of the newest update
        self._contributors: dict[int, set[Subscription]] = {}  # of updates, by step
        self._is_summing = self.is_closed = False

    def close(self) -> None:
        self.is_closed, self._pending = True, [[] for _ in Kind]
        self._parent.link.close()
        self.publisher.close()

    def handle_sync(self, sync: Sync) -> None:
        self.sync = sync
        self._timer.handle_sync(sync)

    def handle_tick(self) -> None:
        """After a whole step's time without a contribution, no sum waits for the rest of the group."""
        if self._timer.has_expired(self._received_at, self._plan.failure_timeout_seconds):
            self._is_due = [bool(pending) for pending in self._pending]

    def send_due_sums(self) -> None:
        if self._is_summing or self.is_closed:
            return
        updates, interim, feedback = self._pending
        is_late_due = self._is_due[Kind.INTERIM] or self._is_due[Kind.FEEDBACK] or self._needs_feedback
        if updates and not self._is_due[Kind.UPDATE]:
            self._is_due[Kind.UPDATE] = self._timer.has_expired(self._updated_at, self._plan.failure_timeout_seconds)
        if updates and self._is_due[Kind.UPDATE] and self._parent.has_reserve:
            self._merge_sums(Kind.UPDATE)
        elif (interim or feedback) and is_late_due and self._parent.has_credit:
            self._merge_sums(Kind.INTERIM if interim else Kind.FEEDBACK)

    def _handle_contribution(self, child: Subscription, message: Contribution) -> None:
        """A sum is due once every child with batches in the step has contributed, or one has contributed twice."""
        pending, step = self._pending[message.kind], message.batches[0] // self._plan.batches_per_step
        is_repeated = any(other is child for other, _ in pending)
        pending.append((child, message))
        self._received_at, count = self._host.now, len(pending)
        if message.kind == Kind.UPDATE:  # A part of the step's updates may have been sent already.
            (contributors := self._contributors.setdefault(step, set())).add(child)
            self._updated_at, count = self._received_at, max(count, len(contributors))
        child_count = sum(self.sync.routing.count_batches(index, step) > 0 for index in self.sync.children)
        self._is_due[message.kind] |= is_repeated or count >= min(child_count, len(self.publisher.sent_steps))

    def _handle_message(self, message: Weights | Refusal) -> None:
        if isinstance(message, Weights):
            self._timer.record_step()
            self._contributors = {
                step: item for step, item in self._contributors.items() if step >= message.open_step - 1
            }
            self._needs_feedback = message.needs_feedback
            self._parent.return_credit(count_bytes(message))
            self.publisher.publish_weights(message)
        else:
            for child in self.publisher.sent_steps:
                child.link.send(message)

    def _merge_sums(self, kind: Kind) -> None:
        parts: list[tuple[Subscription, Contribution]] = []
        batches: list[int] = []
        pending = [item for item in self._pending[kind] if self._scatter.admit_sum(item[1].data)]
        self._pending[kind], self._is_summing = [], bool(pending)
        for child, message in pending:
            # The leader would refuse a sum that repeats a batch, so the second copy goes separately.
            can_join = set(batches).isdisjoint(message.batches)
            if parts and kind == Kind.UPDATE:  # more batches than a step has would merge two steps
                can_join &= len(batches) + len(message.batches) <= self._plan.batches_per_step
            (parts if can_join else self._pending[kind]).append((child, message))
            batches += message.batches if can_join else ()
        messages = sorted((message for _, message in parts), key=lambda message: not is_remote_sum(message.data))
        batches = [batch for message in messages for batch in message.batches]
        self._is_due[kind] = bool(self._pending[kind])

        def send_sum(data: bytes | None) -> None:
            self._is_summing = False
            if self.is_closed:
                return
            if data is None:
                self._pending[kind], self._is_due[kind] = parts + self._pending[kind], True
                return
            for child, message in parts:
                child.return_credit(count_bytes(message))
            steps = [step for message in messages for step in message.steps]
            tags = [tags for message in messages for tags in message.tags]
            cut_batches = [batch for message in messages for batch in message.cut_batches]
            buffer_bytes = max(message.buffer_bytes for message in messages)
            backlog_steps = max(message.backlog_steps for message in messages)
            total = Contribution(kind, batches, steps, tags, cut_batches, buffer_bytes, data, backlog_steps)
            self._parent.send_data(total)

        if sums := [message.data for message in messages]:
            self._scatter.merge_sums(sums, min(batches), send_sum, is_feedback=kind != Kind.UPDATE)
