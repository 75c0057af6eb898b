"""A replica's data path: forward passes, late backward passes, contributions and recovery.

An attempt is held until its batch is saved in both of this stage's ledgers and complete downstream. Until then the
replica can recompute any of its terms, and the upstream replica holds the attempt too. So any loss is repaired from the
nearest survivor, and an attempt that is released at the first stage is complete at every stage.
"""

import itertools
import math
from collections import Counter, deque

from pyroaring import BitMap

from kinetic.errors import NonFiniteError
from kinetic.interfaces import StageModel
from kinetic.protocol.attempt import Attempt, Upstream, Version
from kinetic.protocol.buffer import Buffer
from kinetic.protocol.context import Context
from kinetic.protocol.contributor import Contributor
from kinetic.protocol.inbox import Inbox
from kinetic.protocol.invariants import require_equal
from kinetic.protocol.leader_view import LeaderView
from kinetic.protocol.messages import Acknowledge, Backward, Sync
from kinetic.protocol.records import TAG, ReplicaReport
from kinetic.protocol.router import Router
from kinetic.protocol.version_wait import VersionWait

_LINK_COUNT = 4
_SAVED_GRADIENT_COUNT = 32  # gradients arrive in bursts, and this many may be spread over the waits for versions


class Replica:
    def __init__(self, context: Context, model: StageModel) -> None:
        plan = context.plan
        self._context = context
        self._plan = plan
        self._model = model
        self._is_last = context.stage == plan.stage_count - 1
        self._has_predictor = plan.has_predictor(context.stage)
        self._updates_on_forward = self._has_predictor or self._is_last
        self.inbox = Inbox(context, self._requeue_abandoned)
        self.router: Router[Attempt] = Router(context, context.session, _LINK_COUNT)
        self.leader = LeaderView(context, model)
        self._updates, self._feedback = self.leader.updates, self.leader.feedback
        self._version_wait = VersionWait(context, self.leader)
        self._backward_quota = 0  # backward passes that precede the next forward pass
        self._tickets = itertools.count()
        self._buffer = Buffer(plan, self.leader, context.spill)
        self._awaiting: dict[int, Attempt] = {}  # forwarded and not returned, by ticket
        self._unsaved: list[Attempt] = []  # has its gradient; its forward version is not saved yet
        self._returnable: deque[Attempt] = deque()
        self._finishing: list[Attempt] = []  # waits only for this stage's ledgers
        self.forward_count = self.backward_count = self._recompute_count = self._replay_count = 0
        self._round_trips: Counter[int] = Counter()

    def handle_backward(self, message: Backward) -> None:
        attempt = self._awaiting.get(message.ticket)
        if message.session == self._context.session and attempt and attempt.gradient is None:
            self._receive_gradient(attempt, message.gradient, message.tags)

    def handle_acknowledge(self, sender: str, message: Acknowledge) -> None:
        for attempt in self.router.handle_acknowledge(sender, message):
            if attempt.gradient is None:  # the gradient was lost on the way
                self.router.submit_transfer(attempt)
            else:
                attempt.is_complete_downstream = True
                if attempt.is_returned:
                    self._release_if_saved(attempt)

    def handle_sync(self, sender: str, message: Sync) -> None:
        previous_term, previous_saved_step = self.leader.synced_term, self.leader.saved_step
        if not self.leader.handle_sync(sender, message):
            return
        self.router.set_members(message.downstream)
        if message.term != previous_term:
            self._recover_attempts(message, previous_saved_step)
        unsaved, self._unsaved = self._unsaved, []
        for attempt in unsaved:
            self._queue_return(attempt)
        finishing, self._finishing = self._finishing, []
        for attempt in finishing:
            self._release_if_saved(attempt)

    def handle_tick(self) -> None:
        self.inbox.handle_tick()
        self.router.handle_tick()
        self.leader.flush_idle_contributions(self._buffer.byte_count)

    def run_work(self) -> bool:
        """Run one forward or backward pass. Return whether there may be more to do."""
        if not self.leader.is_ready():
            return False
        # A replica that waits for each version keeps its backward passes for that wait.
        is_feedback_due = self._backward_quota > 0 and not (self._updates.open and self._version_wait.is_active)
        has_worked = (is_feedback_due and self._run_feedback()) or self._run_update() or self._run_feedback()
        self.leader.flush_full_contributions(self._buffer.byte_count, is_drained=not (self.inbox or self._awaiting))
        return has_worked and bool(self._returnable or self.inbox or self._updates.retries or self._feedback.retries)

    def create_report(self) -> ReplicaReport:
        attempt = self.inbox.get_oldest()
        oldest = next(iter(self._awaiting.values()), None)
        pause = self.leader.get_update_pause(None) if self.leader.is_ready() else "leader"
        if attempt and not pause:
            pause = self._buffer.get_hold_reason(attempt)
        return ReplicaReport(
            member=self._context.member,
            pause=None if pause == "barrier" else pause,
            buffer_bytes=self._buffer.byte_count,
            inbox_batches=len(self.inbox),
            outbox_batches=self.router.queue_length,
            oldest_feedback_steps=max(0, self.leader.step - oldest.version.message.step)
            if oldest and oldest.version
            else 0,
            downstream_silence_seconds=round(self.router.get_silence_seconds(), 1),
            forward_count=self.forward_count,
            recompute_count=self._recompute_count,
            replay_count=self._replay_count,
            round_trips=dict(self._round_trips),
            load=self._context.load,
        )

    def check_invariants(self) -> None:
        """Each attempt in the buffer is in the collections that its state calls for, and in no other."""
        held = self._buffer.attempts.values()
        for name, attempts, expected in (
            ("awaiting", self._awaiting.values(), [a for a in held if not a.is_returned]),
            ("sent", self.router.transfers.values(), [a for a in held if not a.is_complete_downstream]),
            (
                "unsaved or returnable",
                [*self._unsaved, *self._returnable],
                [a for a in held if a.gradient is not None and not a.is_returned],
            ),
            ("finishing", self._finishing, [a for a in held if a.is_returned and a.is_complete_downstream]),
        ):
            require_equal(f"{name} tickets", sorted(a.ticket for a in attempts), sorted(a.ticket for a in expected))
        self.inbox.check_invariants(held)
        for part in (self._buffer, self.router, self._updates, self._feedback):
            part.check_invariants()

    def _run_feedback(self) -> bool:
        if self._feedback.retries:
            self._retry_feedback(self._feedback.retries.popleft())
        elif self._returnable:
            self._run_backward(self._returnable.popleft())
        else:
            self._backward_quota = 0
            return False
        self._backward_quota = max(0, self._backward_quota - 1)
        return True

    def _run_update(self) -> bool:
        if not (self.inbox or self._updates.retries) or self.leader.is_leader_behind:
            return False
        if not (self._updates.retries and self._retry_update()):
            if not self.inbox or self._version_wait.should_wait():
                return False
            if not (attempt := self.inbox.pop_oldest(self._is_eligible)):
                return False
            self._run_forward(attempt)
        # Two backward passes for each forward pass make a backlog of gradients shrink.
        is_saving = self._version_wait.is_active and len(self._returnable) < _SAVED_GRADIENT_COUNT
        self._backward_quota += 1 if is_saving else 2
        return True

    def _is_eligible(self, attempt: Attempt) -> bool:
        if self._buffer.get_hold_reason(attempt):
            return False
        if not self.leader.get_update_pause(attempt.batch) or not self._updates.needs_batch(attempt.batch):
            return True
        # A paused stage with no feedback on its way forwards one batch with its update deferred, to get some.
        if not (self._has_predictor and self._feedback.is_settled):
            return False
        if not (newest := next(reversed(self._awaiting.values()), None)):
            return True
        # The awaited gradients may be stuck behind a later stage's step, which is kept open for a batch in this inbox.
        is_overdue = self._context.now - newest.forwarded_at > 2 * self._plan.failure_timeout_seconds
        return is_overdue and len(self._updates.retries) <= self._plan.batches_per_step

    def _call_forward(self, attempt: Attempt, version: Version, *, accumulate: bool) -> None:
        """Run the model on the attempt. The first pass of an attempt defines its output and stash."""
        ids = self._plan.get_microbatch_ids(attempt.batch)
        try:
            result = self._model.forward(
                version.weights, ids, attempt.payload, accumulate=accumulate, is_backlogged=self._buffer.is_backlogged
            )
        except NonFiniteError as error:
            raise self._locate_error(error, attempt.batch) from None
        if attempt.stash is None:
            attempt.output, attempt.stash = result

    def _call_backward(self, attempt: Attempt, contributor: Contributor, *, is_retry: bool) -> bytes:
        if attempt.gradient is None or attempt.version is None:
            raise RuntimeError(f"backward pass of batch {attempt.batch} without a gradient")
        accumulate = contributor.needs_batch(attempt.batch)
        try:
            result = self._model.backward(attempt.stash, attempt.gradient, accumulate=accumulate)
        except NonFiniteError as error:
            raise self._locate_error(error, attempt.batch) from None
        if accumulate:
            contributor.add_attempt(attempt, attempt.version.message, is_retry=is_retry)
        return result

    def _locate_error(self, error: NonFiniteError, batch: int) -> NonFiniteError:
        return NonFiniteError(f"{self._plan.describe_batches([batch])}: {error}")

    def _run_forward(self, attempt: Attempt) -> None:
        version = self.leader.get_version()
        needs_update = self._updates.needs_batch(attempt.batch)
        accumulate = needs_update and self._updates_on_forward and not self.leader.get_update_pause(attempt.batch)
        if is_spilling := self._buffer.is_spilling:
            self._spill_inputs(attempt, version)
        self._call_forward(attempt, version, accumulate=accumulate)
        if is_spilling:
            attempt.output = self._buffer.spill_bytes(attempt.output)
        if accumulate:
            self._updates.add_attempt(attempt, version.message)
        elif not needs_update:
            self._replay_count += 1
        elif self._updates_on_forward:
            self._updates.retries.append(attempt)
        self.forward_count += 1
        if evictions := self._buffer.select_evictions(attempt):
            self._restart_attempts(evictions)
        attempt.ticket, attempt.forwarded_at = next(self._tickets), self._context.now
        self._buffer.add_attempt(attempt, version)
        self._awaiting[attempt.ticket] = attempt
        if self._is_last:
            attempt.is_complete_downstream = True
            self._receive_gradient(attempt, attempt.output, b"")
        else:
            self.router.submit_transfer(attempt)

    def _spill_inputs(self, attempt: Attempt, version: Version) -> None:
        """Replace what the stash will refer to, before the forward pass."""
        attempt.payload = self._buffer.spill_bytes(attempt.payload)
        if not version.reference_count:
            version.message.data = self._buffer.spill_bytes(version.message.data)
            version.weights = self._model.load_weights(version.message.data)

    def _receive_gradient(self, attempt: Attempt, gradient: bytes, tags: bytes) -> None:
        if attempt.version:
            attempt.gradient = gradient
            attempt.tags = TAG.pack(attempt.version.message.weights_term, attempt.version.message.step) + tags
            self._queue_return(attempt)

    def _queue_return(self, attempt: Attempt) -> None:
        """A gradient trains predictors only once the weights that its tag names can no longer be rolled back.

        The first stage need not wait: its gradient trains only its own predictor, which is rolled back with them.
        """
        is_unsaved = attempt.version and attempt.version.message.step > self.leader.saved_step
        if is_unsaved and self._context.stage and self._plan.rule == "synthetic":
            self._unsaved.append(attempt)
        else:
            self._returnable.append(attempt)

    def _run_backward(self, attempt: Attempt) -> None:
        if self._is_last:
            gradient = attempt.output
        else:
            contributor = self._feedback if self._has_predictor else self._updates
            gradient = self._call_backward(attempt, contributor, is_retry=False)
        if self._context.stage:
            self.inbox.return_gradient(attempt, gradient, attempt.tags)
        else:
            milliseconds = max(1.0, 1000 * (self._context.now - attempt.forwarded_at))
            self._round_trips[int(8 * math.log2(milliseconds))] += 1
        self.backward_count += 1
        attempt.is_returned = True
        del self._awaiting[attempt.ticket]
        if attempt.is_complete_downstream:
            self._release_if_saved(attempt)

    def _retry_feedback(self, attempt: Attempt) -> None:
        if attempt.is_returned and self._feedback.needs_batch(attempt.batch):
            self._recompute_count += 1
            self._call_backward(attempt, self._feedback, is_retry=True)

    def _retry_update(self) -> bool:
        """Recompute or discard one refused, lost or deferred update. Return whether one could be handled."""
        retries = self._updates.retries
        for index, attempt in enumerate(retries):
            if attempt.version is None or not self._updates.needs_batch(attempt.batch):
                pass
            elif pause := self.leader.get_update_pause(attempt.batch):
                # The batch's own feedback ends the pause only if it comes from recent weights.
                is_stale = self.leader.step + 1 - attempt.version.message.step > self._plan.pause_staleness_steps
                if pause != "staleness" or not is_stale or attempt.batch in self._feedback.accepted:
                    continue
                # Duplicates too: the leader refuses their feedback, whose retries would keep this batch in the inbox.
                self._restart_attempts(
                    [other for other in self._buffer.attempts.values() if other.batch == attempt.batch]
                )
            elif self._plan.rule == "backprop" and self._buffer.get_hold_reason(attempt) == "barrier":
                continue
            elif self._updates_on_forward:
                self._recompute_count += 1
                version = self.leader.get_version()
                self._call_forward(attempt, version, accumulate=True)
                self._updates.add_attempt(attempt, version.message, is_retry=True)
            elif attempt.is_returned:
                self._recompute_count += 1
                self._call_backward(attempt, self._updates, is_retry=True)
            del retries[index]
            return True
        return False

    def _recover_attempts(self, sync: Sync, previous_saved_step: int) -> None:
        """Start a new term: repeat forward passes whose weights were rolled back, and all unsaved terms."""
        rolled_back = []
        for attempt in self._buffer.attempts.values():
            version = attempt.version.message if attempt.version else None
            if (
                self._plan.rule == "synthetic"
                and version
                and version.step > previous_saved_step
                and (version.weights_term != sync.base_term or version.step > sync.base_step)
            ):
                rolled_back.append(attempt)
                continue
            if self._updates.needs_batch(attempt.batch):
                self._updates.retries.append(attempt)
            if self._has_predictor and attempt.is_returned and self._feedback.needs_batch(attempt.batch):
                self._feedback.retries.append(attempt)
        self._restart_attempts(rolled_back)

    def _requeue_abandoned(self, upstream: Upstream, tickets: BitMap) -> None:
        """Cancel superseded attempts, or every later failure downstream would replay them as well as their successors.

        An attempt with an unsettled contribution stays, because a duplicate may rely on it to retry.
        """
        self._restart_attempts(
            [
                attempt
                for attempt in self._awaiting.values()
                if attempt.upstream is upstream
                and attempt.upstream_ticket in tickets
                and (not self._updates_on_forward or attempt.batch in self._updates.accepted)
            ]
        )

    def _restart_attempts(self, attempts: list[Attempt]) -> None:
        """Discard the attempts' forward passes and put them back into the inbox."""
        for attempt in attempts:
            self.router.cancel_transfer(attempt)
            self._awaiting.pop(attempt.ticket, None)
            self._buffer.remove_attempt(attempt)
            self.inbox.push_attempt(attempt)
        self._unsaved = [attempt for attempt in self._unsaved if attempt.version]
        self._returnable = deque(attempt for attempt in self._returnable if attempt.version)
        self._finishing = [attempt for attempt in self._finishing if attempt.version]

    def _release_if_saved(self, attempt: Attempt) -> None:
        if attempt.batch in self._updates.saved and (not self._has_predictor or attempt.batch in self._feedback.saved):
            self._buffer.remove_attempt(attempt)
            self.inbox.mark_complete(attempt)
        else:
            self._finishing.append(attempt)
