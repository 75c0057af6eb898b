"""The leader's optimizer steps and ledgers.

P1 and P2 rest on `accept_contribution`: a contribution is taken whole or not at all, and never if one of its batches
is in the ledger or in the open step. P3 rests on the staleness check there, which is made against the open step.
"""

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.errors import NonFiniteError
from kinetic.interfaces import StageOptimizer
from kinetic.protocol.context import Context
from kinetic.protocol.invariants import require_empty, require_equal
from kinetic.protocol.ledger import contains_prefix, decode_ids, encode_ids
from kinetic.protocol.messages import Contribution, Weights
from kinetic.protocol.records import TAG, StageState, StepRecord


class Stepper:
    def __init__(self, context: Context, term: int, state: StageState, optimizer: StageOptimizer) -> None:
        self._context = context
        self._plan = context.plan
        self._term = term
        self._has_predictor = context.plan.has_predictor(context.stage)
        self.optimizer = optimizer
        self._weights_term = state.weights_term
        self.step, self.sequence, self.feedback_step = state.step, state.sequence, state.feedback_step
        self.applied, self.fed_back = decode_ids(state.applied), decode_ids(state.fed_back)
        self.accepted_updates, self.accepted_feedback = self.applied.copy(), self.fed_back.copy()
        self.records: list[StepRecord] = []  # since the last snapshot
        self._open_updates: list[Contribution] = []
        self._open_batches: list[int] = []
        self._step_batches: list[int] = []  # of the newest weight step
        self._update_accepted_at = 0.0
        self._open_feedback: list[int] = []
        self._open_tags: list[bytes] = []
        self._feedback_terms: list[tuple[bytes, float]] = []  # with their delay in steps
        self._open_feedback_step = self.feedback_step
        self._feedback_opened_at = 0.0
        self._buffer_bytes = 0

    @property
    def open_batch_count(self) -> int:
        return len(self._open_batches)

    def is_acceptable(self, contribution: Contribution) -> bool:
        """Return whether `accept_contribution` would take a replica's contribution now. Its terms are not read."""
        if contribution.is_feedback:
            ledger, is_current = self.accepted_feedback, self._is_feedback_current(contribution)
        else:
            ledger, is_current = self.accepted_updates, self._is_update_current(contribution)
        return is_current and not ledger.intersect(BitMap(contribution.batches))

    def accept_contribution(self, contribution: Contribution) -> bool:
        """Add a contribution of the current term to the open step, or return False."""
        ledger = self.accepted_feedback if contribution.is_feedback else self.accepted_updates
        batches = BitMap(contribution.batches)
        if len(batches) != len(contribution.batches) or ledger.intersect(batches):
            return False
        if not (self._accept_feedback if contribution.is_feedback else self._accept_update)(contribution):
            return False
        ledger |= batches
        self._buffer_bytes = max(self._buffer_bytes, contribution.buffer_bytes)
        return True

    def apply_due_terms(self, *, is_paused: bool, cut: int) -> bool:
        """Make a step or a predictor update if one is due, and return whether one was made."""
        if self._open_batches and not is_paused and self._is_step_due(cut):
            self._apply_terms(with_updates=True)
        elif self._open_feedback and (
            is_paused
            or self.step + 1 - self.feedback_step > self._plan.pause_staleness_steps
            or self._context.now - self._feedback_opened_at > 2 * self._plan.heartbeat_seconds
        ):
            self._apply_terms(with_updates=False)
        else:
            return False
        return True

    def create_weights(self) -> Weights:
        data = self.optimizer.dump_weights()
        version = self._term, self.sequence, self._weights_term, self.step, self.feedback_step
        return Weights(*version, len(self.applied), data, self._step_batches)

    def update_state(self, state: StageState) -> StageState:
        return replace(
            state,
            weights_term=self._weights_term,
            step=self.step,
            sequence=self.sequence,
            feedback_step=self.feedback_step,
            applied=encode_ids(self.applied),
            fed_back=encode_ids(self.fed_back),
        )

    def check_invariants(self) -> None:
        """An accepted batch is either in its ledger or, once, in the open step."""
        for name, accepted, ledger, open_batches in (
            ("updates", self.accepted_updates, self.applied, self._open_batches),
            ("feedback", self.accepted_feedback, self.fed_back, self._open_feedback),
        ):
            require_equal(f"batches of the open {name}", sorted(open_batches), list(accepted ^ ledger))
            require_empty(f"{name} in the ledger but not accepted", ledger - accepted)

    def _is_update_current(self, contribution: Contribution) -> bool:
        plan = self._plan
        if self._has_predictor:
            if self.step + 1 - contribution.oldest_feedback_step > plan.max_staleness_steps:
                return False
        elif plan.rule == "backprop":
            epoch = len(self.applied) // plan.batches_per_step
            if any(batch // plan.batches_per_step != epoch for batch in contribution.batches):
                return False
        # A retry is accepted at any age, or a replica that is always slow would recompute forever.
        is_old = self.step - contribution.oldest_step > plan.max_contribution_age_steps
        return not is_old or plan.rule != "synthetic" or contribution.is_retry

    def _is_feedback_current(self, contribution: Contribution) -> bool:
        # Past K, an unapplied batch keeps its one feedback for a forward pass that is recent enough to end the pause.
        oldest_step = self.step + 1 - self._plan.max_staleness_steps
        return (
            self._open_feedback_step >= oldest_step
            or any(TAG.unpack_from(tags)[1] >= oldest_step for tags in contribution.tags)
            or all(batch in self.accepted_updates for batch in contribution.batches)
        )

    def _accept_update(self, contribution: Contribution) -> bool:
        if not self._is_update_current(contribution):
            return False
        self._open_updates.append(contribution)
        self._open_batches += contribution.batches
        self._update_accepted_at = self._context.now
        return True

    def _accept_feedback(self, contribution: Contribution) -> bool:
        if not self._is_feedback_current(contribution):
            return False
        forward_steps = [TAG.unpack_from(tags)[1] for tags in contribution.tags]
        if not self._open_feedback:
            self._feedback_opened_at = self._context.now
        self._open_feedback += contribution.batches
        self._open_tags += contribution.tags
        self._open_feedback_step = max(self._open_feedback_step, *forward_steps)
        # The terms wait with the open step, so that a snapshot never holds terms that its ledgers lack.
        self._feedback_terms.append((contribution.terms, self.step - sum(forward_steps) / len(forward_steps)))
        return True

    def _is_step_due(self, cut: int) -> bool:
        plan = self._plan
        # The last step that K allows waits for every batch that is already fed back, which no later step could take.
        is_last_allowed = self._has_predictor and self.step + 1 - self._open_feedback_step >= plan.max_staleness_steps
        if is_last_allowed and not self.accepted_feedback <= self.accepted_updates:
            return False
        if len(self._open_batches) >= plan.batches_per_step or len(self.accepted_updates) == plan.batch_count:
            return True
        if len(self.accepted_updates) == cut and contains_prefix(self.accepted_updates, cut):
            return True
        if plan.rule == "backprop":  # after a restore with another step size, the first step is partial
            return len(self.accepted_updates) % plan.batches_per_step == 0
        return self._context.now - self._update_accepted_at > 2 * plan.heartbeat_seconds

    def _apply_terms(self, *, with_updates: bool) -> None:
        updates, batches = (self._open_updates, self._open_batches) if with_updates else ([], [])
        plan = self._plan
        progress = (plan.first_microbatch + len(self.applied) * plan.batch_microbatches) / plan.microbatch_count
        try:
            for terms, delay_steps in self._feedback_terms:
                self.optimizer.add_feedback(terms, delay_steps)
            for contribution in updates:
                self.optimizer.add_update(contribution.terms)
            self.optimizer.apply_terms(self.step, min(progress, 1.0))
        except NonFiniteError as error:
            raise NonFiniteError(f"{plan.describe_batches(batches or self._open_feedback)}: {error}") from None
        if with_updates:
            self.step += 1
            self._weights_term = self._term
            self.applied.update(batches)
            self._open_updates, self._open_batches, self._step_batches = [], [], batches
        self.sequence += 1
        self.fed_back.update(self._open_feedback)
        self.feedback_step = self._open_feedback_step
        used = min((contribution.oldest_feedback_step for contribution in updates), default=0)
        self.records.append(
            StepRecord(
                self.step, self.sequence, batches, used, self._open_feedback, self._open_tags, self._buffer_bytes
            )
        )
        self._open_feedback, self._open_tags, self._feedback_terms, self._buffer_bytes = [], [], [], 0
