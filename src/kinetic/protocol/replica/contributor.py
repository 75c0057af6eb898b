"""A replica's view of its stage's ledgers, the sums that it sends to them, and the weights that it gets back.

The view may lag behind the leader's. That costs a refusal and a restart, but no batch is counted twice.
"""

import math
from collections import Counter
from collections.abc import Callable
from functools import partial

from pyroaring import BitMap

from kinetic.interfaces import StageModel
from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.messages import Contribution, Kind, Refusal, Subscribe, Sync, Weights
from kinetic.protocol.replica.attempt import Attempt, Version
from kinetic.protocol.subscription import Subscription, count_bytes

_LATE_PERIOD_STEPS_MAX = 4


class Contributor:
    """`on_loss` is called whenever `needs_batch` may have become true again."""

    def __init__(self, context: Context, model: StageModel, on_loss: Callable[[], None]) -> None:
        self._context, self._plan, self._host = context, context.plan, context.host
        self._take_sums = (model.take_update, model.take_interim, model.take_feedback)
        self._on_loss = on_loss
        self._accepted = [BitMap() for _ in Kind]
        self._claimed: list[set[int]] = [set() for _ in Kind]  # open or sent, and not known to be accepted
        self._open: list[list[Attempt]] = [[] for _ in Kind]  # in the model's accumulators
        self._pass_counts: Counter[int] = Counter()  # by step, of the passes that can add to the update
        self._is_taking = self._is_update_due = self._is_stalled = False
        self._synced_step, self._has_new_update = -1, False
        # Late sums feed filters that are slower than their delay, so they cross the network only every few steps.
        self._late_period_steps = min(_LATE_PERIOD_STEPS_MAX, math.isqrt(2 * (self._plan.stage_count - context.stage)))
        self._subscription: Subscription | None = None
        # Closing a link loses the sums on it, so a former parent's stays open until its claims are accepted.
        self._retired: dict[Subscription, list[set[int]]] = {}
        self._term = 0
        self._leader_address = self._parent_address = ""
        self._closed_at = float("-inf")
        self._failing_since: float | None = None  # when the parent last failed, if no weights have come since
        self.version: Version | None = None  # the newest of the current term
        self._share = 1  # of the newest attempt's step

    @property
    def has_open_update(self) -> bool:
        return bool(self._open[Kind.UPDATE])

    @property
    def is_update_full(self) -> bool:
        """An update with more batches than a step has would merge two steps."""
        return len(self._open[Kind.UPDATE]) >= self._plan.batches_per_step

    @property
    def is_mid_share(self) -> bool:
        return self.has_open_update and not self._is_update_due

    def is_open_step(self, step: int) -> bool:
        """Return whether the open update is empty or belongs to `step`."""
        return all(attempt.step == step for attempt in self._open[Kind.UPDATE][:1])

    def needs_batch(self, kind: Kind, batch: int) -> bool:
        is_needed = batch not in self._claimed[kind] and batch not in self._accepted[kind]
        return is_needed and (kind != Kind.INTERIM or self.needs_batch(Kind.FEEDBACK, batch))

    def claim_batch(self, kind: Kind, attempt: Attempt) -> bool:
        """Record that the attempt's pass of `kind` begins. Return whether it must accumulate its sums."""
        attempt.kinds.append(kind)
        if kind == Kind.UPDATE:
            self._count_pass(attempt)
        if not self.needs_batch(kind, attempt.batch):
            return False
        self._claimed[kind].add(attempt.batch)
        self._open[kind].append(attempt)
        self._is_update_due |= self.is_update_full
        return True

    def handle_sync(self, message: Sync, leader_address: str) -> None:
        is_new_term = message.term != self._term
        for kind in Kind:
            accepted = decode_ids(message.accepted[kind])
            if is_new_term:
                if self._open[kind]:
                    self._host.run_pass(partial(self._take_sums[kind], is_remote=False), ignore_event)
                self._accepted[kind], self._open[kind], self.version = accepted, [], None
            else:
                self._accepted[kind] |= accepted
            self._claimed[kind] = {batch for batch in self._claimed[kind] if batch not in accepted}
        step = self.version.message.step if self.version else -1
        self._is_stalled = step == self._synced_step or not self._has_new_update
        self._synced_step, self._has_new_update = step, False
        if is_new_term:
            self._term, self._leader_address = message.term, leader_address
            self.end_subscription()
        elif message.parent != self._parent_address and self._subscription:
            self._retired[self._subscription] = [self._claimed[kind] - self._list_open_batches(kind) for kind in Kind]
            self._subscription = None
        if is_new_term or message.parent != self._parent_address:
            self._parent_address, self._closed_at, self._failing_since = message.parent, float("-inf"), None
        for subscription, claims in list(self._retired.items()):
            if all(claims[kind].isdisjoint(self._claimed[kind]) for kind in Kind):
                subscription.link.close()
                del self._retired[subscription]
        self._open_subscription()

    def send_update(self, buffer_bytes: int, *, is_final: bool) -> None:
        """Send the open update if it completes this replica's share of a step, or if `is_final`."""
        self._is_update_due = (self._is_update_due or is_final) and self.has_open_update
        if self._is_update_due:
            self._send_sums(Kind.UPDATE, buffer_bytes)
            self._is_update_due = self.has_open_update

    def send_corrections(self, buffer_bytes: int, *, is_idle: bool) -> None:
        """Send open interim or feedback sums if they are many, or if no more are coming."""
        interim, feedback = self._open[Kind.INTERIM], self._open[Kind.FEEDBACK]
        if not (interim or feedback):
            return
        weights = self.version.message if self.version else None
        is_urgent = is_idle and (self._is_stalled or bool(weights and weights.needs_feedback))
        is_deferred = self._is_remote() and weights is not None and weights.is_trusted
        due_count = self._share * (self._late_period_steps if is_deferred else 1)
        is_feedback_due = is_urgent or len(feedback) >= due_count
        # The leader refuses an interim gradient after the true one, so interim sums go first.
        if interim and (is_feedback_due or len(interim) >= due_count):
            self._send_sums(Kind.INTERIM, buffer_bytes)
        elif is_feedback_due:
            self._send_sums(Kind.FEEDBACK, buffer_bytes)

    def _count_pass(self, attempt: Attempt) -> None:
        counts, self._share, self._has_new_update = self._pass_counts, attempt.share, True
        counts[attempt.step] += 1
        if counts[attempt.step] >= attempt.share:
            self._is_update_due = True
            self._pass_counts = Counter({step: count for step, count in counts.items() if step > attempt.step})

    def _list_open_batches(self, kind: Kind) -> set[int]:
        return {attempt.batch for attempt in self._open[kind]}

    def _is_remote(self) -> bool:
        return self._leader_address != self._context.member.address

    def _send_sums(self, kind: Kind, buffer_bytes: int) -> None:
        subscription, attempts = self._subscription, self._open[kind]
        if not attempts or not subscription or (self._is_taking and kind != Kind.UPDATE):
            return
        if not (subscription.has_reserve if kind == Kind.UPDATE else subscription.has_credit):
            return
        self._open[kind], self._is_taking = [], True
        self._is_stalled &= kind != Kind.FEEDBACK

        def send_contribution(data: bytes) -> None:
            self._is_taking = False
            if subscription is self._subscription or subscription in self._retired:
                batches, steps = [item.batch for item in attempts], [item.weights_step for item in attempts]
                tags = [item.tags for item in attempts] if kind == Kind.FEEDBACK else []
                cut_batches = [item.batch for item in attempts if item.cuts and max(item.cuts) > item.batch]
                subscription.send_data(Contribution(kind, batches, steps, tags, cut_batches, buffer_bytes, data))

        self._host.run_pass(partial(self._take_sums[kind], is_remote=self._is_remote()), send_contribution)

    def _open_subscription(self) -> None:
        now, plan = self._host.now, self._plan
        if self._subscription or now - self._closed_at < plan.tick_seconds:
            return
        has_failed = self._failing_since is not None and now - self._failing_since > plan.failure_timeout_seconds
        address = self._leader_address if has_failed else self._parent_address
        subscription: Subscription = Subscription(
            self._context.open_link(address),
            plan.window_bytes,
            on_message=lambda message: self._handle_message(subscription, message),
            on_credit=ignore_event,
            on_close=lambda: self._handle_close(subscription),
        )
        self._subscription = subscription
        subscription.link.send(Subscribe(self._context.stage, self._term, address != self._leader_address))

    def _handle_message(self, subscription: Subscription, message: Weights | Refusal) -> None:
        if isinstance(message, Refusal):
            self._accepted[message.kind] |= decode_ids(message.accepted)
            self._claimed[message.kind] -= set(message.batches) - self._list_open_batches(message.kind)
            self._on_loss()
        else:
            if subscription is self._subscription:  # a former parent gets no credit for further weights
                subscription.return_credit(count_bytes(message))
                self._failing_since = None
            for kind, data in enumerate(message.accepted):
                self._accepted[kind] |= decode_ids(data)
            if not self.version or message.step > self.version.message.step:
                self.version = Version(message)

    def _handle_close(self, subscription: Subscription) -> None:
        if claims := self._retired.pop(subscription, None):
            for kind in Kind:
                self._claimed[kind] -= claims[kind] - self._list_open_batches(kind)
            self._on_loss()
            return
        self._closed_at = self._host.now
        if self._failing_since is None:
            self._failing_since = self._closed_at
        self.end_subscription()

    def end_subscription(self) -> None:
        """Whatever was sent and is not known to be accepted counts as lost."""
        for subscription in filter(None, (self._subscription, *self._retired)):
            subscription.link.close()
        self._subscription, self._retired = None, {}
        self._claimed = [self._list_open_batches(kind) for kind in Kind]
        self._on_loss()
