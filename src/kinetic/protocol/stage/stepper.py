"""The leader's ledgers and optimizer steps.

P1 and P2 rest on `accept_contribution`: a sum is taken whole or not at all, and never if one of its batches is
in its ledger. The ledgers change at once and the optimizer later, in the same order, so a snapshot that is queued
behind it matches them. P3 rests on `is_stale`, since the predictor's feedback is kept here, with the optimizer.

The *open step* follows from the number of applied batches alone, so it survives a restore with another step size. Sums
that miss their step join the next one, and those that overtake it join the open one.

The *staleness limit* is the lowest of the plan's lag limit, the `BacklogLimit` and the optimizer's `LeadLimit`. In an
*outage*, when true gradients are overdue, it rises to the plan's staleness limit. It falls only when weights are
published, since they tell the replicas whether the stage needs feedback. The job's last step waits for all feedback,
as no later one follows.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.errors import NonFiniteError
from kinetic.interfaces import Arrival, LeadLimit, StageOptimizer
from kinetic.protocol.backlog import BacklogLimit
from kinetic.protocol.context import Context
from kinetic.protocol.invariants import require_empty, require_equal
from kinetic.protocol.ledger import Ledger, decode_ids, encode_ids
from kinetic.protocol.messages import Contribution, Kind, StepperState, Weights
from kinetic.protocol.records import StageState, StepRecord
from kinetic.protocol.stage.sequence import PassSequence

_HANG_RATIO = 8  # a step is hung after this many failure timeouts, and as many times the longest step
_TIMED_STEP_COUNT = 15
_OUTAGE_INTERVALS = 4  # an outage starts a failure timeout after this many usual intervals between true gradients
_PIN_TIMEOUTS = 4  # a stalled commit may be about to succeed when a stage reaches a cut


def decode_ledgers(state: StageState) -> list[Ledger]:
    """Return the ledger of each `Kind`."""
    interim = Ledger(state.fed_back)
    interim |= Ledger(state.interim)
    return [Ledger(state.applied), interim, Ledger(state.fed_back)]


class Stepper:
    def __init__(
        self,
        context: Context,
        term: int,
        state: StageState,
        optimizer: StageOptimizer,
        publish: Callable[[Weights], None],
        transferred: StepperState | None = None,
    ) -> None:
        self._plan, self._host, self._stage, self._term = context.plan, context.host, context.stage, term
        self._has_predictor = context.plan.has_predictor(context.stage)
        is_delayed = context.plan.rule == "delayed" and context.stage < context.plan.stage_count - 1
        self._lead_steps = context.plan.max_staleness_steps if is_delayed else 1  # of forward passes over the steps
        self.optimizer, self._publish = optimizer, publish
        self.pass_sequence = PassSequence(optimizer, is_enabled=context.plan.has_standbys)
        self._weights_term, self.pinned_cut = state.weights_term, state.pinned_cut
        self.step, self.sequence, self.feedback_step = state.step, state.sequence, state.feedback_step
        self.applied, self.accepted = Ledger(state.applied), decode_ledgers(state)
        self.cuts: set[int] = set()  # announced and not yet reached
        self._blocked_cut, self._blocked_at = 0, math.inf
        # A late replay announces no cut. A cut is pinned only if no batch of its step is known to be one.
        self._cut_batches = decode_ids(state.applied)
        self._interim = decode_ids(state.interim)
        self.metrics: dict[str, float] = {}
        self._lead_limit = LeadLimit()  # as of the newest published weights
        self._backlog_limit = BacklogLimit(context.plan)
        self._feedback_at, self._is_outage = context.host.now, False  # when `feedback_step` last rose
        self._feedback_intervals = deque[float](maxlen=_TIMED_STEP_COUNT)
        self.warning: str | None = None
        self._records: list[StepRecord] = []  # since the last snapshot
        self._corrections: StepRecord | None = None  # the newest record, while it holds only corrections
        self._open_batches: list[int] = []
        self._open_step = self._buffer_bytes = 0
        self._queued_at: deque[float] = deque()  # for each step that is not published yet
        self._awaited_pass_at = -math.inf  # when the optimizer last waited for a pass, which is no hang of the step
        self._longest_step_seconds: float | None = None
        self._step_seconds = deque[float](maxlen=_TIMED_STEP_COUNT)
        if transferred:
            self.cuts, self._cut_batches = set(transferred.cuts), decode_ids(transferred.cut_batches)
            self._feedback_at -= transferred.feedback_age_seconds
        self._advance_open_step()
        self._queue_publication(None)

    @property
    def staleness_steps(self) -> int:
        """The age of the newest true gradient: by its tag, or by its batch's own step, since a replay has a new tag."""
        fed_back = self.accepted[Kind.FEEDBACK]
        own_step = fed_back.max() // self._plan.batches_per_step if fed_back else 0
        return max(self.step - self.feedback_step, self._open_step - own_step)

    @property
    def staleness_limit(self) -> int:
        if self._is_outage and self._lead_limit.covers_outage:
            return self._plan.get_staleness_limit(self._open_step)
        lag_limit, lead_steps = self._lag_limit, self._lead_limit.steps
        return lag_limit if lead_steps is None else min(lag_limit, lead_steps + 1)

    @property
    def is_stale(self) -> bool:
        return self._has_predictor and self.staleness_steps >= self.staleness_limit

    @property
    def is_draining(self) -> bool:
        return not self._is_outage and self._lag_limit < self._plan.get_lag_limit(self._open_step)

    @property
    def is_finished(self) -> bool:
        return len(self.applied) == self._plan.batch_count

    @property
    def step_limit(self) -> int:
        plan = self._plan
        if self.is_stale:  # in a ledger of release 0.2.0, only a later step may still have feedback to give
            batch = self.accepted[Kind.FEEDBACK].find_missing_id(self._open_step * plan.batches_per_step)
            return min(batch // plan.batches_per_step + 1, plan.step_count)
        return min(
            self._open_step + self._lead_steps, plan.step_count, *(cut // plan.batches_per_step for cut in self.cuts)
        )

    @property
    def optimizer_seconds(self) -> float:
        """The usual time from a step's last sum to its weights."""
        return statistics.median_low(self._step_seconds or [0.0])

    @property
    def is_hung(self) -> bool:
        longest_seconds = math.inf if self._longest_step_seconds is None else self._longest_step_seconds
        timeout = _HANG_RATIO * max(self._plan.failure_timeout_seconds, longest_seconds)
        return bool(self._queued_at) and self._host.now - max(self._queued_at[0], self._awaited_pass_at) > timeout

    @property
    def running_seconds(self) -> float:
        """The age of the oldest step that is not published. It is 0 until a step has ended and can be compared."""
        return self._host.now - self._queued_at[0] if self._queued_at and self._step_seconds else 0.0

    def handle_tick(self) -> None:
        self._is_outage |= self._is_feedback_overdue()
        if self.optimizer.is_awaiting_pass():
            self._awaited_pass_at = self._host.now

    def add_cut(self, cut: int) -> None:
        if self._open_step * self._plan.batches_per_step < cut < self._plan.batch_count:
            self.cuts.add(cut)

    def discard_reached_cut(self) -> None:
        """Let a step that has waited too long for its pin close without one. The exporter requests another cut."""
        if (cut := len(self.accepted[Kind.UPDATE])) != self._blocked_cut:
            self._blocked_cut, self._blocked_at = cut, self._host.now
        if self._host.now - self._blocked_at > _PIN_TIMEOUTS * self._plan.failure_timeout_seconds:
            self.cuts.discard(cut)

    def accept_contribution(self, message: Contribution, on_added: Callable[[None], None]) -> bool:
        kind, batches, optimizer = message.kind, BitMap(message.batches), self.optimizer
        if len(batches) != len(message.batches) or self.accepted[kind].intersect(batches):
            return False
        if kind == Kind.UPDATE:
            if self._has_predictor and self.step + 1 - min(message.steps) > self._plan.max_staleness_steps:
                return False
            if not self.pass_sequence.admit_update(message.data):
                return False
            self._open_batches += message.batches
            self.accepted[kind] |= batches
            for batch in message.cut_batches:
                self._cut_batches.add(batch)
                self.add_cut(self._plan.get_step_end(batch // self._plan.batches_per_step))
            self._discard_overtaken_cuts()
            add_sums = partial(optimizer.add_update, message.data)
        else:
            add_late_sums = optimizer.add_feedback if kind == Kind.FEEDBACK else optimizer.add_interim
            add_sums = partial(add_late_sums, message.data, self._count_arrival(message, batches))
        self._buffer_bytes = max(self._buffer_bytes, message.buffer_bytes)
        label = "add sum", self._stage, min(message.batches, default=0)
        self._host.run_step(partial(self._call_optimizer, add_sums, message.batches), on_added, label)
        return True

    def close_due_step(self, *, can_pin: bool) -> bool:
        """Make the open step if it is due, and return whether it was. After a cut's step, take a snapshot at once."""
        if not self._open_batches or self.is_stale or not self._is_step_due(can_pin) or self._lacks_feedback():
            return False
        plan, batches = self._plan, self._open_batches
        progress = (plan.first_microbatch + len(self.applied) * plan.batch_microbatches) / plan.microbatch_count
        apply_update = partial(self.optimizer.apply_update, self.step, min(progress, 1.0))
        self.step, self.sequence, self._weights_term = self.step + 1, self.sequence + 1, self._term
        self.applied |= BitMap(batches)
        record = StepRecord(self.step, self.sequence, batches, self.feedback_step, [], [], self._buffer_bytes)
        if self._has_predictor and self.staleness_limit < plan.max_staleness_steps:
            record.staleness_limit = self.staleness_limit
        self._records.append(record)
        self._open_batches, self._buffer_bytes, self._corrections = [], 0, None
        is_cut = (cut := len(self.applied)) in self.cuts and self.applied.contains_prefix(cut)
        if is_cut and self._cut_batches.contains_range(cut - plan.batches_per_step, cut):
            self.pinned_cut = cut
        self._advance_open_step()
        self._queue_publication(partial(self._call_optimizer, apply_update, batches))
        return True

    def take_snapshot(self, state: StageState) -> tuple[StageState, list[StepRecord]]:
        """Return `state` with the current ledgers, and the records since the previous call."""
        records, self._records, self._corrections = self._records, [], None
        return replace(
            state,
            weights_term=self._weights_term,
            step=self.step,
            sequence=self.sequence,
            feedback_step=self.feedback_step,
            applied=encode_ids(self.applied),
            fed_back=encode_ids(self.accepted[Kind.FEEDBACK]),
            interim=encode_ids(self._interim),
            pinned_cut=self.pinned_cut,
        ), records

    def dump_state(self) -> StepperState:
        self._cut_batches.remove_range(0, self.pinned_cut)
        return StepperState(sorted(self.cuts), encode_ids(self._cut_batches), self._host.now - self._feedback_at)

    def update_metrics(self) -> None:
        self._host.run_step(self.optimizer.get_metrics, partial(setattr, self, "metrics"))
        self._host.run_step(self.optimizer.get_notice, partial(setattr, self, "warning"))

    def check_invariants(self) -> None:
        updates, applied = self.accepted[Kind.UPDATE].expand_ids(), self.applied.expand_ids()
        require_equal("batches of the open step", sorted(self._open_batches), list(updates - applied))
        require_empty("batches that are applied but not accepted", applied - updates)

    def _open_correction_record(self) -> StepRecord:
        if not self._corrections:
            self.sequence += 1
            self._corrections = StepRecord(self.step, self.sequence, [], 0, [], [], 0)
            self._records.append(self._corrections)
        return self._corrections

    def _count_arrival(self, message: Contribution, batches: BitMap) -> Arrival:
        """Enter late sums in the ledgers, and return what those held for their batches."""
        count = len(message.batches)
        own_steps = sum(batch // self._plan.batches_per_step for batch in message.batches)
        arrival = Arrival(
            batch_count=count,
            delay_steps=self.step - sum(message.steps) / count,
            estimate_age_steps=self._open_step - own_steps / count,
            interim_count=self._interim.intersection_cardinality(batches),
            awaiting_count=len(self._interim),
        )
        record, staleness_steps = self._open_correction_record(), self.staleness_steps
        self.accepted[Kind.INTERIM] |= batches
        if message.kind == Kind.FEEDBACK:
            record.fed_back += message.batches
            record.tags += message.tags
            self.accepted[Kind.FEEDBACK] |= batches
            self._interim -= batches
            if max(message.steps) > self.feedback_step:
                self._feedback_intervals.append(self._host.now - self._feedback_at)
                self.feedback_step, self._feedback_at = max(message.steps), self._host.now
            if not self._stage and (step_count := staleness_steps - self.staleness_steps):
                self._backlog_limit.update_limit(message.backlog_steps, staleness_steps, step_count)
        else:
            record.interim += message.batches
            self._interim |= batches
        return arrival

    def _discard_overtaken_cuts(self) -> None:
        """Under `delayed`, a step that waited for a cut which it cannot pin would merge every step in flight."""
        if self.cuts and self._plan.rule == "delayed":
            self.cuts = {cut for cut in self.cuts if cut > self.accepted[Kind.UPDATE].max()}

    def _is_step_due(self, can_pin: bool) -> bool:
        plan, accepted = self._plan, self.accepted[Kind.UPDATE]
        end = plan.get_step_end(self._open_step)
        if len(accepted) in self.cuts and not can_pin:
            return False
        if end == plan.batch_count or end in self.cuts:
            return accepted.contains_prefix(end)
        return len(accepted) >= self._open_step * plan.batches_per_step + plan.quorum

    def _needs_all_feedback(self) -> bool:
        return self._has_predictor and self._plan.awaits_all_feedback(self._open_step)

    def _lacks_feedback(self) -> bool:
        return self._needs_all_feedback() and len(self.accepted[Kind.FEEDBACK]) < self._plan.batch_count

    def _is_feedback_overdue(self) -> bool:
        usual_seconds = statistics.median_high(self._feedback_intervals or [0.0])
        timeout_seconds = self._plan.failure_timeout_seconds + _OUTAGE_INTERVALS * usual_seconds
        return self._host.now - self._feedback_at > timeout_seconds

    def _advance_open_step(self) -> None:
        plan = self._plan
        self.cuts = {cut for cut in self.cuts if not self.applied.contains_prefix(cut)}
        closed_count = (len(self.applied) - plan.quorum) // plan.batches_per_step + 1
        cut_steps = (cut // plan.batches_per_step - 1 for cut in self.cuts)
        self._open_step = min(closed_count, plan.step_count - 1, *cut_steps)
        self._lag_limit = min(plan.get_lag_limit(self._open_step), self._backlog_limit.steps)

    def _queue_publication(self, apply_update: Callable[[], None] | None) -> None:
        plan, weights_term, step, step_limit = self._plan, self._weights_term, self.step, self.step_limit
        open_step = plan.step_count if self.is_finished else self._open_step
        # Near K, a term that is computed early and arrives late would be refused.
        is_near_limit = self._has_predictor and self.staleness_steps + plan.window_steps >= self.staleness_limit
        allows_overlap = plan.has_overlap and not is_near_limit and step_limit * plan.batches_per_step not in self.cuts

        def create_weights() -> tuple[dict[str, float], LeadLimit, bytes]:
            if apply_update:
                apply_update()
            return self.optimizer.get_metrics(), self.optimizer.get_lead_limit(), self.optimizer.dump_weights()

        def publish_weights(result: tuple[dict[str, float], LeadLimit, bytes]) -> None:
            # A run is judged by the metrics that accompany its last commit.
            self.metrics, self._lead_limit, data = result
            self._is_outage = self._is_outage and self._is_feedback_overdue()
            is_trusted = self._lead_limit.steps is None
            seconds = self._host.now - self._queued_at.popleft()
            if apply_update:
                self._step_seconds.append(seconds)
                self._longest_step_seconds = max(self._longest_step_seconds or 0.0, seconds)
            needs_feedback = not self.is_finished and (self.is_stale or self._needs_all_feedback())
            has_overlap = allows_overlap and is_trusted
            # The staleness limit may just have fallen.
            limit = max(step_limit, self.step_limit) if self.is_stale and self.step == step else step_limit
            weights = Weights(weights_term, step, open_step, limit, has_overlap, is_trusted, needs_feedback, data)
            if plan.has_handover:
                weights.ledgers = [encode_ids(ids) for ids in (self.applied, *self.accepted[1:])]
            self._publish(weights)

        self._queued_at.append(self._host.now)
        self._host.run_step(create_weights, publish_weights, ("optimizer step", self._stage, step))

    def _call_optimizer(self, function: Callable[[], None], batches: list[int]) -> None:
        try:
            function()
        except NonFiniteError as error:
            raise self._plan.locate_error(error, batches) from None
