"""The leader's ledgers and optimizer steps.

P1 and P2 rest on `accept_contribution`: a contribution is taken whole or not at all, and never if one of its batches is
in its ledger. The ledgers change at once and the optimizer later, in the same order, so a snapshot that is queued
behind it matches them. P3 rests on `is_stale`, since the predictor's feedback is kept here, with the optimizer.

The *open step* is the first whose batches lack a quorum in `applied`. It follows from that ledger alone, so it survives
a restore with another step size. Terms that miss their step join the next one.
"""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.errors import NonFiniteError
from kinetic.interfaces import Arrival, StageOptimizer
from kinetic.protocol.context import Context
from kinetic.protocol.invariants import require_empty, require_equal
from kinetic.protocol.ledger import contains_prefix, decode_ids, encode_ids, find_missing_id
from kinetic.protocol.messages import Contribution, Kind, Weights
from kinetic.protocol.records import StageState, StepRecord

_GRACE_RATIO = 0.5  # a step waits for its stragglers for this share of the time that its quorum took


def decode_ledgers(state: StageState) -> list[BitMap]:
    """Return the ledger of each `Kind`."""
    fed_back = decode_ids(state.fed_back)
    return [decode_ids(state.applied), decode_ids(state.interim) | fed_back, fed_back]


class Stepper:
    def __init__(
        self,
        context: Context,
        term: int,
        state: StageState,
        optimizer: StageOptimizer,
        publish: Callable[[Weights], None],
    ) -> None:
        self._plan, self._host, self._term = context.plan, context.host, term
        self._has_predictor = context.plan.has_predictor(context.stage)
        is_delayed = context.plan.rule == "delayed" and context.stage < context.plan.stage_count - 1
        self._lead_steps = context.plan.max_staleness_steps if is_delayed else 1  # of forward passes over the steps
        self.optimizer, self._publish = optimizer, publish
        self._weights_term, self.pinned_cut = state.weights_term, state.pinned_cut
        self.step, self.sequence, self.feedback_step = state.step, state.sequence, state.feedback_step
        self.applied, self.accepted = decode_ids(state.applied), decode_ledgers(state)
        self.cuts: set[int] = set()  # announced and not yet reached
        self.horizon_steps = context.plan.max_unsaved_steps
        self.metrics: dict[str, float] = {}
        self.warning: str | None = None
        self._records: list[StepRecord] = []  # since the last snapshot
        self._corrections: StepRecord | None = None  # the newest record, while it holds only corrections
        self._open_batches: list[int] = []
        self._open_step = min(
            find_missing_id(self.applied, 0) // self._plan.batches_per_step, self._plan.step_count - 1
        )
        self._buffer_bytes = 0
        self._published_at = self._host.now
        self._quorum_seconds = float("inf")  # of the previous step
        self._close_at: float | None = None
        self._advance_open_step()
        self._queue_publication(None)

    @property
    def staleness_steps(self) -> int:
        """The age of the newest true gradient: by its tag, or by its batch's own step, since a replay has a new tag."""
        fed_back = self.accepted[Kind.FEEDBACK]
        own_step = fed_back.max() // self._plan.batches_per_step if fed_back else 0
        return max(self.step - self.feedback_step, self._open_step - own_step)

    @property
    def is_stale(self) -> bool:
        return self._has_predictor and self.staleness_steps >= self._plan.max_staleness_steps

    @property
    def is_finished(self) -> bool:
        return len(self.applied) == self._plan.batch_count

    @property
    def step_limit(self) -> int:
        plan = self._plan
        if self.is_stale:  # in a ledger of release 0.2.0, only a later step may still have feedback to give
            batch = find_missing_id(self.accepted[Kind.FEEDBACK], self._open_step * plan.batches_per_step)
            return min(batch // plan.batches_per_step + 1, plan.step_count)
        return min(
            self._open_step + self._lead_steps, plan.step_count, *(cut // plan.batches_per_step for cut in self.cuts)
        )

    def add_cut(self, cut: int) -> None:
        if self._open_step * self._plan.batches_per_step < cut < self._plan.batch_count:
            self.cuts.add(cut)

    def accept_contribution(self, message: Contribution, on_added: Callable[[None], None]) -> bool:
        kind, batches, optimizer = message.kind, BitMap(message.batches), self.optimizer
        if len(batches) != len(message.batches) or self.accepted[kind].intersect(batches):
            return False
        if kind == Kind.UPDATE:
            if self._has_predictor and self.step + 1 - min(message.steps) > self._plan.max_staleness_steps:
                return False
            self._open_batches += message.batches
            self.horizon_steps = message.horizon_steps
            self.add_cut(message.cut)
            add_terms = partial(optimizer.add_update, message.data)
        else:
            self._record_correction(message)
            own_steps = sum(batch // self._plan.batches_per_step for batch in message.batches)
            arrival = Arrival(
                len(batches),
                self.step - sum(message.steps) / len(batches),
                self._open_step - own_steps / len(batches),
                interim_count=self.accepted[Kind.INTERIM].intersection_cardinality(batches),
                awaiting_count=len(self.accepted[Kind.INTERIM]) - len(self.accepted[Kind.FEEDBACK]),
            )
            self.accepted[Kind.INTERIM] |= batches
            add_terms = partial(
                optimizer.add_feedback if kind == Kind.FEEDBACK else optimizer.add_interim, message.data, arrival
            )
        self.accepted[kind] |= batches
        self._buffer_bytes = max(self._buffer_bytes, message.buffer_bytes)
        self._host.run_step(partial(self._call_optimizer, add_terms, message.batches), on_added)
        return True

    def close_due_step(self, *, can_pin: bool) -> bool:
        """Make the open step if it is due, and return whether it was. After a cut's step, take a snapshot at once."""
        if not self._open_batches or self.is_stale or not self._is_step_due(can_pin):
            return False
        plan, batches = self._plan, self._open_batches
        progress = (plan.first_microbatch + len(self.applied) * plan.batch_microbatches) / plan.microbatch_count
        apply_terms = partial(self.optimizer.apply_terms, self.step, min(progress, 1.0))
        self.step, self.sequence, self._weights_term = self.step + 1, self.sequence + 1, self._term
        self.applied.update(batches)
        self._records.append(
            StepRecord(self.step, self.sequence, batches, self.feedback_step, [], [], self._buffer_bytes)
        )
        self._open_batches, self._buffer_bytes, self._corrections, self._close_at = [], 0, None, None
        if len(self.applied) in self.cuts and contains_prefix(self.applied, len(self.applied)):
            self.pinned_cut = len(self.applied)
        self._advance_open_step()
        self._queue_publication(partial(self._call_optimizer, apply_terms, batches))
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
            interim=encode_ids(self.accepted[Kind.INTERIM] - self.accepted[Kind.FEEDBACK]),
            pinned_cut=self.pinned_cut,
        ), records

    def update_metrics(self) -> None:
        self._host.run_step(self.optimizer.get_metrics, partial(setattr, self, "metrics"))
        self._host.run_step(self.optimizer.get_notice, partial(setattr, self, "warning"))

    def check_invariants(self) -> None:
        updates = self.accepted[Kind.UPDATE]
        require_equal("batches of the open step", sorted(self._open_batches), list(updates - self.applied))
        require_empty("batches that are applied but not accepted", self.applied - updates)

    def _record_correction(self, message: Contribution) -> None:
        if not (record := self._corrections):
            self.sequence += 1
            record = self._corrections = StepRecord(self.step, self.sequence, [], 0, [], [], 0, [])
            self._records.append(record)
        if message.kind == Kind.FEEDBACK:
            record.fed_back += message.batches
            record.tags += message.tags
            self.feedback_step = max(self.feedback_step, *message.steps)
        else:
            record.interim += message.batches

    def _is_step_due(self, can_pin: bool) -> bool:
        plan, accepted, now = self._plan, self.accepted[Kind.UPDATE], self._host.now
        start, end = self._open_step * plan.batches_per_step, plan.get_step_end(self._open_step)
        if len(accepted) in self.cuts and not can_pin:
            return False
        if end == plan.batch_count or end in self.cuts:
            return contains_prefix(accepted, end)
        count = accepted.range_cardinality(start, end)
        if count >= plan.quorum and self._close_at is None:
            # The shorter of two steps, so that an outage does not lengthen the wait.
            previous_seconds, self._quorum_seconds = self._quorum_seconds, now - self._published_at
            grace_seconds = _GRACE_RATIO * min(previous_seconds, self._quorum_seconds)
            self._close_at = now + grace_seconds
            if count < end - start:
                self._host.wake_after(grace_seconds)
        return count == end - start or (self._close_at is not None and now >= self._close_at)

    def _advance_open_step(self) -> None:
        plan, applied = self._plan, self.applied
        while self._open_step < plan.step_count - 1:
            start, end = self._open_step * plan.batches_per_step, plan.get_step_end(self._open_step)
            if applied.range_cardinality(start, end) < plan.quorum:
                return
            if end in self.cuts and not contains_prefix(applied, end):
                return
            self.cuts.discard(end)
            self._open_step += 1

    def _queue_publication(self, apply_terms: Callable[[], None] | None) -> None:
        weights_term, step, step_limit = self._weights_term, self.step, self.step_limit

        def create_weights() -> bytes:
            if apply_terms:
                apply_terms()
            return self.optimizer.dump_weights()

        def publish_weights(data: bytes) -> None:
            self._published_at = self._host.now
            self._publish(Weights(weights_term, step, step_limit, self.is_stale, data))

        self._host.run_step(create_weights, publish_weights)

    def _call_optimizer(self, function: Callable[[], None], batches: list[int]) -> None:
        try:
            function()
        except NonFiniteError as error:
            raise self._plan.locate_error(error, batches) from None
