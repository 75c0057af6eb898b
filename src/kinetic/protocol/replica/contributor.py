"""A replica's view of its stage's ledgers, the sums that it sends to them, and the weights that it gets back.

The view may lag behind the leader's. That costs a refusal and a restart, but no batch is counted twice.

A sum is *pending* until the leader has counted it, and an update until its step is made. A leader that hands over saves
exactly that much. Pending sums are sent again on the next subscription unless their weights were rolled back, so a
handover, a lost link or another replica's refused part of a relay's sum repeats no pass. Only the newest few updates
that the leader has accepted stay pending, and a handover replays the batches of the others.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

from pyroaring import BitMap

from kinetic.interfaces import StageModel
from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.ledger import EMPTY_IDS, Ledger
from kinetic.protocol.messages import Contribution, Kind, Refusal, Subscribe, Sync, Weights
from kinetic.protocol.replica.attempt import Attempt, Version
from kinetic.protocol.share_timer import ShareTimer
from kinetic.protocol.stage.election import compute_silence_timeout
from kinetic.protocol.subscription import Subscription, count_bytes

_LATE_PERIOD_STEPS_MAX = 4
_LONG_CHAIN_STAGES = 8  # from which that period adds little to the delay, so that a sole replica uses it too
_PROMPT_UPDATES_MAX = 3  # pending updates, from which an incomplete share waits longer
_GAP_TIMEOUTS_MAX = 16  # bounds that wait, in failure timeouts
_ACCEPTED_UPDATES_MAX = 5  # that stay pending, so that a handover need not repeat their passes


@dataclass(slots=True, eq=False)
class _PendingSum:
    message: Contribution  # its `data` is empty until the model has returned it
    subscription: Subscription | None = None  # None while it is unsent


class Contributor:
    """`on_loss` is called whenever `needs_batch` may have become true again."""

    def __init__(
        self, context: Context, model: StageModel, on_loss: Callable[[], None], on_weights: Callable[[Weights], None]
    ) -> None:
        self._context, self._plan, self._host = context, context.plan, context.host
        self._take_sums = (model.take_update, model.take_interim, model.take_feedback)
        self._on_loss, self._on_weights = on_loss, on_weights
        self._accepted = [Ledger(EMPTY_IDS) for _ in Kind]
        self._claimed: list[set[int]] = [set() for _ in Kind]  # open, pending or sent, and not known to be accepted
        self._open: list[list[Attempt]] = [[] for _ in Kind]  # in the model's accumulators
        self._pending: list[_PendingSum] = []
        self._pass_counts: Counter[int] = Counter()  # by step, of the passes that can add to the update
        self._is_taking = self._is_update_due = self._is_stalled = False
        self._synced_step, self._has_new_update = -1, False
        # Late sums feed filters that are slower than their delay, so they are sent only every few steps.
        self._late_period_steps = min(_LATE_PERIOD_STEPS_MAX, math.isqrt(2 * (self._plan.stage_count - context.stage)))
        self._subscription: Subscription | None = None
        self._retired: dict[Subscription, str] = {}  # with their former parents, until no sum is pending on them
        self._term = 0
        self._leader_address = self._parent_address = ""
        self._is_scattered = False  # the parent is a relay in the leader's process
        self._closed_at = self.received_at = float("-inf")  # the latter, of a sync or weights
        self._failing_since: float | None = None  # when the parent last failed, if no weights have come since
        self.version: Version | None = None  # the newest of the current term
        self._weights_id: tuple[int, int] | None = None  # the term and step of the newest of any term
        self._claimed_at = self._host.now  # the start of the newest pass that can add to the update
        # The two longest gaps between such passes while updates accumulate. The longest may be an outage.
        self._gap_seconds = self._longest_gap_seconds = 0.0
        self.timer = ShareTimer(context)
        self._share = 1  # of the newest attempt's step
        self.backlog_steps = 0  # as of the newest true gradient; see `Backward`

    @property
    def has_sums(self) -> bool:
        return bool(self._pending) or any(self._open)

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

    def is_leader_overdue(self, longest_pass_seconds: float) -> bool:
        """Return whether the leader may have failed, so that a pass with its weights would probably be repeated."""
        return self._host.now - self.received_at > compute_silence_timeout(self._plan, longest_pass_seconds)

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
            self._measure_gap()
        if not self.needs_batch(kind, attempt.batch):
            return False
        self._claimed[kind].add(attempt.batch)
        self._open[kind].append(attempt)
        self._is_update_due |= self.is_update_full
        return True

    def handle_sync(self, message: Sync, leader_address: str, *, needs_weights: bool) -> None:
        ledgers, self.received_at = [Ledger(data) for data in message.accepted], self._host.now
        self.timer.handle_sync(message)
        if message.term != self._term:
            self._start_term(message, leader_address)
        for kind, accepted in enumerate(ledgers):
            self._accepted[kind] |= accepted
            self._claimed[kind] = {batch for batch in self._claimed[kind] if batch not in accepted}
        step = self.version.message.step if self.version else -1
        self._is_stalled = step == self._synced_step or not self._has_new_update
        self._synced_step, self._has_new_update = step, False
        self._settle_sums([Ledger(message.saved_updates), *ledgers[1:]])
        self._release_accepted_updates()
        if not self._subscription:
            self._claimed = [self._list_held_batches(kind) for kind in Kind]
            self._on_loss()
        is_scattered = message.reducers is not None and self._is_remote()
        if message.parent != self._parent_address or is_scattered != self._is_scattered:
            self._is_scattered = is_scattered
            self._retired |= {self._subscription: self._parent_address} if self._subscription else {}
            self._subscription = self._failing_since = None
            self._parent_address, self._closed_at = message.parent, float("-inf")
        for subscription, address in list(self._retired.items()):
            # A relay whose pass holds the interpreter lock keeps its links open, but forwards nothing.
            is_blocked = address in message.routing.overdue + message.routing.stalled and address != leader_address
            if is_blocked or all(item.subscription is not subscription for item in self._pending):
                self._close_subscription(subscription)
        if needs_weights or self.has_sums:
            self._open_subscription()
            self._send_pending_sums()
        else:
            self.end_subscription()
            self.version = None

    def end_subscription(self) -> None:
        for subscription in filter(None, (self._subscription, *self._retired)):
            self._close_subscription(subscription)

    def send_update(self, buffer_bytes: int, *, is_final: bool) -> None:
        """Send the open update if it completes this replica's share of a step, or if `is_final`."""
        is_final = is_final and self._is_partial_update_due()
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
        is_long_chain = self._plan.replica_count == 1 and self._plan.stage_count >= _LONG_CHAIN_STAGES
        is_deferred = (is_long_chain or self._is_remote()) and weights is not None and weights.is_trusted
        due_count = self._share * (self._late_period_steps if is_deferred else 1)
        is_feedback_due = is_urgent or len(feedback) >= due_count
        # The leader refuses an interim gradient after the true one, so interim sums go first.
        if interim and (is_feedback_due or len(interim) >= due_count):
            self._send_sums(Kind.INTERIM, buffer_bytes)
        elif is_feedback_due:
            self._send_sums(Kind.FEEDBACK, buffer_bytes)

    def _count_pending_updates(self) -> int:
        return sum(item.message.kind == Kind.UPDATE for item in self._pending)

    def _is_partial_update_due(self) -> bool:
        """Each pending update has the size of the weights, so a further part waits out the gap between batches."""
        if self._count_pending_updates() < _PROMPT_UPDATES_MAX:
            return True
        timeout_seconds = min(2 * self._gap_seconds, _GAP_TIMEOUTS_MAX * self._plan.failure_timeout_seconds)
        return self.timer.alarm.wake_by(self._claimed_at + timeout_seconds)

    def _measure_gap(self) -> None:
        gaps = [self._gap_seconds, self._longest_gap_seconds, self._host.now - self._claimed_at]
        is_accumulating, self._claimed_at = self._count_pending_updates() >= _PROMPT_UPDATES_MAX, self._host.now
        self._gap_seconds, self._longest_gap_seconds = sorted(gaps)[-2:] if is_accumulating else (0.0, 0.0)

    def _count_pass(self, attempt: Attempt) -> None:
        counts, self._share, self._has_new_update = self._pass_counts, attempt.share, True
        counts[attempt.step] += 1
        if counts[attempt.step] >= attempt.share:
            self._is_update_due = True
            self._pass_counts = Counter({step: count for step, count in counts.items() if step > attempt.step})

    def _start_term(self, message: Sync, leader_address: str) -> None:
        self.end_subscription()
        steps = [attempt.weights_step for attempts in self._open for attempt in attempts]
        steps += (step for item in self._pending for step in item.message.steps)
        weights_term, step = self._weights_id or (message.base_term, -1)
        is_rolled_back = weights_term != message.base_term or max([step, *steps]) > message.base_step
        if is_rolled_back and self._term < message.first_term:
            self._weights_id = None
            for kind in Kind:
                if self._open[kind]:
                    self._host.run_pass(partial(self._take_sums[kind], is_remote=False), ignore_event)
            self._open, self._pending = [[] for _ in Kind], []
        self._term, self._leader_address, self._parent_address = message.term, leader_address, ""
        self._accepted, self.version = [Ledger(EMPTY_IDS) for _ in Kind], None

    def _list_held_batches(self, kind: Kind) -> set[int]:
        pending = (item.message.batches for item in self._pending if item.message.kind == kind)
        return {attempt.batch for attempt in self._open[kind]}.union(*pending)

    def _release_claims(self, kind: Kind, batches: Iterable[int]) -> None:
        self._claimed[kind] -= set(batches) - self._list_held_batches(kind)
        self._on_loss()

    def _settle_sums(self, ledgers: list[Ledger]) -> None:
        self._pending = [item for item in self._pending if not _is_counted(item, ledgers[item.message.kind])]

    def _release_accepted_updates(self) -> None:
        """Each has the size of the weights, and a step whose batches arrive far apart has one for each batch."""
        accepted = self._accepted[Kind.UPDATE]
        updates = [item for item in self._pending if item.message.kind == Kind.UPDATE]
        for item in [item for item in updates if _is_counted(item, accepted)][:-_ACCEPTED_UPDATES_MAX]:
            self._pending.remove(item)

    def _is_remote(self) -> bool:
        return self._leader_address != self._context.member.address

    def _send_sums(self, kind: Kind, buffer_bytes: int) -> None:
        subscription, attempts = self._subscription, self._open[kind]
        if not attempts or not subscription or (self._is_taking and kind != Kind.UPDATE):
            return
        if not _has_credit(subscription, kind):
            return
        self._open[kind], self._is_taking = [], True
        self._is_stalled &= kind != Kind.FEEDBACK
        batches, steps = [item.batch for item in attempts], [item.weights_step for item in attempts]
        tags = [item.tags for item in attempts] if kind == Kind.FEEDBACK else []
        cut_batches = [item.batch for item in attempts if item.cuts and max(item.cuts) > item.batch]
        message = Contribution(kind, batches, steps, tags, cut_batches, buffer_bytes, b"", self.backlog_steps)
        self._pending.append(_PendingSum(message))

        def send_contribution(data: bytes) -> None:
            self._is_taking, message.data = False, data
            self._send_pending_sums()

        label = "take sum", self._context.stage, min(batches)
        self._host.run_pass(partial(self._take_sums[kind], is_remote=self._is_remote()), send_contribution, label)

    def _send_pending_sums(self) -> None:
        if not (subscription := self._subscription):
            return
        for item in [item for item in self._pending if not item.subscription and item.message.data]:
            message = item.message
            accepted_count = sum(map(self._accepted[message.kind].__contains__, message.batches))
            if not accepted_count and _has_credit(subscription, message.kind):
                item.subscription = subscription
                subscription.send_data(message)
                if not self._plan.has_handover:  # no `Weights.ledgers` would release it
                    self._pending.remove(item)
            elif 0 < accepted_count < len(message.batches):  # the leader would refuse it
                self._pending.remove(item)
                self._release_claims(message.kind, message.batches)

    def _open_subscription(self) -> None:
        now, plan = self._host.now, self._plan
        if self._subscription or now - self._closed_at < plan.tick_seconds:
            return
        has_failed = self._failing_since is not None and now - self._failing_since > plan.failure_timeout_seconds
        address = self._leader_address if has_failed else self._parent_address
        is_scattered = self._is_scattered and not has_failed
        subscription: Subscription = Subscription(
            (self._context.open_scatter_link if is_scattered else self._context.open_link)(address),
            plan.window_bytes,
            on_message=lambda message: self._handle_message(subscription, message),
            on_credit=self._send_pending_sums,
            on_close=lambda: self._handle_close(subscription),
        )
        self._subscription = subscription
        is_relayed = is_scattered or address != self._leader_address
        subscription.link.send(Subscribe(self._context.stage, self._term, is_relayed, is_scattered))

    def _handle_message(self, subscription: Subscription, message: Weights | Refusal) -> None:
        if isinstance(message, Refusal):
            self._handle_refusal(subscription, message)
            return
        if subscription is self._subscription:  # a former parent gets no credit for further weights
            subscription.return_credit(count_bytes(message))
            self._failing_since = None
        if message.ledgers:
            self._settle_sums(ledgers := [Ledger(data) for data in message.ledgers])
            for kind, ledger in enumerate(ledgers):
                self._accepted[kind] |= ledger
        if not self.version or message.step > self.version.message.step:
            self.version, self.received_at = Version(message), self._host.now
            self._weights_id = message.weights_term, message.step
            self.timer.record_step()
            self._on_weights(message)

    def _handle_refusal(self, subscription: Subscription, message: Refusal) -> None:
        kind, refused = message.kind, BitMap(message.batches)
        self._accepted[kind] |= Ledger(message.accepted)
        for item in self._pending.copy():
            if (
                item.subscription is subscription
                and item.message.kind == kind
                and BitMap(item.message.batches) <= refused
            ):
                item.subscription = None
                if not self._accepted[kind].intersect(refused):  # no part is a repeat, so it would be refused again
                    self._pending.remove(item)
        self._send_pending_sums()
        self._release_claims(kind, refused)

    def _handle_close(self, subscription: Subscription) -> None:
        """The next sync says whether the sums that were sent on it have arrived, and whether they are still valid."""
        if subscription is self._subscription:
            self._closed_at = self._host.now
            if self._failing_since is None:
                self._failing_since = self._closed_at
        self._close_subscription(subscription)

    def _close_subscription(self, subscription: Subscription) -> None:
        subscription.link.close()
        if subscription is self._subscription:
            self._subscription = None
        else:
            del self._retired[subscription]
        for item in self._pending:
            if item.subscription is subscription:
                item.subscription = None


def _is_counted(item: _PendingSum, ledger: Ledger) -> bool:
    return all(map(ledger.__contains__, item.message.batches))


def _has_credit(subscription: Subscription, kind: Kind) -> bool:
    return subscription.has_reserve if kind == Kind.UPDATE else subscription.has_credit
