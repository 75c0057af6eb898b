"""What a replica knows of its leader: the term, the newest weights, the ledgers, and when to contribute."""

from kinetic.interfaces import StageModel
from kinetic.protocol.attempt import Version
from kinetic.protocol.context import Context
from kinetic.protocol.contributor import Contributor
from kinetic.protocol.messages import Report, Sync, Weights
from kinetic.protocol.plan import UNSETTLED_UPDATES_MAX
from kinetic.protocol.records import ReplicaReport
from kinetic.protocol.slice_exchange import SliceExchange


class LeaderView:
    def __init__(self, context: Context, model: StageModel) -> None:
        self._context = context
        self._plan = context.plan
        self._model = model
        self._has_predictor = context.plan.has_predictor(context.stage)
        self._contribution_batches = max(1, context.plan.batches_per_step // context.plan.replica_count)
        self.updates = Contributor(context, is_feedback=False, take_terms=self._take_update)
        self.feedback = Contributor(context, is_feedback=True, take_terms=self._take_feedback)
        self.term = 0  # the highest that is known
        self.address: str | None = None
        self.heard_at = float("-inf")
        self.synced_term = 0  # the term of the fields below
        self.saved_step = -1
        self.pinned_cut = 0
        self.is_store_silent = False
        self.unapplied_batch: int | None = None  # the last batch of the newest full update, until weights list it
        self.contributed_at = 0.0  # when that update was sent
        self._pause_reason: str | None = None
        self._sync_number = 0
        self._weights: Weights | None = None
        self._version: Version | None = None
        self._contribution_number = 0
        self.exchange: SliceExchange | None = None  # under tree and sharded reduction
        self._owners: list[str] = []

    @property
    def step(self) -> int:
        return self._weights.step if self._weights else 0

    @property
    def is_leader_behind(self) -> bool:
        """Whether further updates would only queue in a slow leader's sockets, ahead of this replica's reports."""
        return (
            self.updates.pending_count >= UNSETTLED_UPDATES_MAX and self._plan.rule == "synthetic" and self._is_remote
        )

    @property
    def _is_remote(self) -> bool:
        return self.address != self._context.member.address

    def is_ready(self) -> bool:
        return (
            self._weights is not None
            and self.synced_term == self.term
            and (not self._is_remote or self._context.now - self.heard_at < self._plan.failure_timeout_seconds)
        )

    def follow_leader(self, term: int, address: str) -> None:
        if term > self.term:
            self.term, self.address = term, address

    def handle_sync(self, sender: str, message: Sync) -> bool:
        """Return whether the message was adopted."""
        if message.session != self._context.session:
            return False
        if message.term < self.term or (message.term, message.number) <= (self.synced_term, self._sync_number):
            return False
        self.follow_leader(message.term, sender)
        if message.term != self.synced_term:
            self.updates.discard_contributions()
            self.feedback.discard_contributions()
            self._weights = self.unapplied_batch = None
        self.synced_term, self._sync_number, self.heard_at = message.term, message.number, self._context.now
        self.saved_step, self.pinned_cut = message.saved_step, message.pinned_cut
        self._pause_reason, self.is_store_silent = message.pause_reason, message.is_store_silent
        self._owners = message.owners
        self.updates.settle_contributions(message.accepted_updates, message.saved_updates, message.contribution_number)
        self.feedback.settle_contributions(
            message.accepted_feedback, message.saved_feedback, message.contribution_number
        )
        return True

    def handle_weights(self, message: Weights, *, is_relayed: bool = False) -> None:
        """Relayed weights do not show that the leader reaches this replica."""
        if message.term == self.synced_term and (not self._weights or message.sequence > self._weights.sequence):
            self._weights = message
            if self.unapplied_batch in message.batches:
                self.unapplied_batch = None
            if not is_relayed:
                self.heard_at = self._context.now

    def get_version(self) -> Version:
        """Return the newest weights. They are decoded on first use, since a slow replica skips many versions."""
        if self._weights is None:
            raise RuntimeError("the replica has no weights")
        if not self._version or self._version.message is not self._weights:
            self._version = Version(self._weights, self._model.load_weights(self._weights.data))
        return self._version

    def get_barrier_epoch(self) -> int:
        """Return the step whose batches the `backprop` rule may run."""
        weights = self._weights
        if weights and weights.applied_count == self._plan.batch_count:
            return self._plan.batch_count
        return weights.applied_count // self._plan.batches_per_step if weights else -1

    def get_update_pause(self, batch: int | None) -> str | None:
        """Return why an update must not be computed now, for `batch` or for new work in general."""
        if self._pause_reason or not self._has_predictor or not self._weights:
            return self._pause_reason
        staleness_steps = self._weights.step + 1 - self._weights.feedback_step
        if staleness_steps <= self._plan.pause_staleness_steps:
            return None
        # A batch that is already fed back cannot refresh the predictor, so it may use the margin below K.
        if staleness_steps <= self._plan.max_staleness_steps and batch is not None and batch in self.feedback.accepted:
            return None
        return "staleness"

    def flush_full_contributions(self, buffer_bytes: int, *, is_drained: bool) -> None:
        updates, feedback = self.updates, self.feedback
        is_update_due = bool(updates.open) and (
            len(updates.open) >= self._contribution_batches
            or (is_drained and self._plan.rule == "backprop" and self._plan.replica_count > 1)
            or (self._has_aging_updates() and self._plan.rule == "synthetic")
        )
        # Feedback goes just ahead of an update, so that one optimizer call applies both.
        if feedback.open and (
            (is_update_due and (not self._is_remote or len(feedback.open) >= 2 * self._contribution_batches))
            or len(feedback.open) >= 4 * self._contribution_batches
            or self.get_update_pause(None)
        ):
            self._send_contribution(feedback, buffer_bytes)
        if is_update_due:
            self.unapplied_batch, self.contributed_at = updates.open[-1].batch, self._context.now
            self._send_contribution(updates, buffer_bytes)

    def flush_idle_contributions(self, buffer_bytes: int) -> None:
        for contributor in (self.feedback, self.updates):
            if contributor.open and self._context.now - contributor.added_at > self._plan.heartbeat_seconds:
                self._send_contribution(contributor, buffer_bytes, is_idle=True)

    def send_report(self, cut: int, replica: ReplicaReport) -> None:
        if self.address:
            sequence = self._weights.sequence if self._weights and self.synced_term == self.term else -1
            report = Report(self.term, self._context.session, self._contribution_number, sequence, cut, replica)
            self._context.send_message(self.address, report)

    def _has_aging_updates(self) -> bool:
        return self.step - self.updates.oldest_step > self._plan.max_contribution_age_steps // 4

    def _send_contribution(self, contributor: Contributor, buffer_bytes: int, *, is_idle: bool = False) -> None:
        if self.address:
            self._contribution_number += 1
            contribution = contributor.create_contribution(self.synced_term, self._contribution_number, buffer_bytes)
            # An idle or paused stage has no further offers to fill a round.
            if self._owners and self.exchange and not is_idle and not self.get_update_pause(None):
                contribution = self.exchange.scatter_terms(contribution, self._owners)
            self._context.send_message(self.address, contribution)

    def _take_update(self) -> bytes:
        return self._model.take_update(is_remote=self._is_remote)

    def _take_feedback(self) -> bytes:
        return self._model.take_feedback(is_remote=self._is_remote)
