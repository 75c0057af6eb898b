"""The first stage's leader issues batches and places checkpoint cuts.

It issues only below a limit that is already saved. A cut at the current limit is therefore above every batch that
any leader has issued, and no batch above the cut is issued before the cut is saved.
"""

from collections import deque
from collections.abc import Mapping

from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.messages import Acknowledge, ProbeReply
from kinetic.protocol.pacer import Pacer
from kinetic.protocol.records import Head, StageState
from kinetic.protocol.router import Router, Transfer

# Every allocator uses this session and the batch index as the ticket, so that a new one recognizes held batches.
ALLOCATOR_SESSION = 0


class Allocator:
    def __init__(self, context: Context, state: StageState) -> None:
        plan = context.plan
        self._context = context
        self._plan = plan
        self.router: Router[Transfer] = Router(context, ALLOCATOR_SESSION, link_count=2 * plan.replica_count)
        self._complete = decode_ids(state.complete)
        self._issue_limit, self._cut, self._checkpoint_request = state.issue_limit, state.cut, state.checkpoint_request
        self._saved = state
        self._next_batch = 0
        self._issue_times: deque[float] = deque()  # of the last failure timeout
        # Until then, replicas tell a new leader what they already hold.
        self._starts_at = context.now + (3 * plan.heartbeat_seconds if state.issue_limit else 0)
        self._is_chain_ready = state.step > 0
        self._pacer = Pacer(context)

    def handle_acknowledge(self, sender: str, message: Acknowledge) -> None:
        self.router.handle_acknowledge(sender, message)
        self._complete.update(message.complete)

    def handle_probe_reply(self, sender: str, message: ProbeReply) -> None:
        self.router.handle_probe_reply(sender, message)
        held = decode_ids(message.accepted) - self._complete
        held.remove_range(0, self._next_batch)
        for batch in held:
            if batch not in self.router.transfers:
                self.router.adopt_transfer(self._create_transfer(batch), sender)

    def handle_heads(self, heads: Mapping[int, Head], checkpoint_request: int) -> None:
        states = [head.commit.state for head in heads.values() if head.commit]
        if len(states) < self._plan.stage_count:
            return
        self._is_chain_ready = True
        is_previous_cut_pinned = all(state.pinned_cut >= self._cut for state in states)
        is_placeable = self._cut < self._issue_limit < self._plan.batch_count
        if checkpoint_request > self._checkpoint_request and is_previous_cut_pinned and is_placeable:
            self._cut, self._checkpoint_request = self._issue_limit, checkpoint_request
            self._context.log_event(f"checkpoint cut before {self._plan.describe_batches([self._cut])}")
        self._pacer.update_rate(heads, len(self._complete))

    def issue_batches(self, applied_count: int) -> None:
        plan, now = self._plan, self._context.now
        if not self._is_chain_ready or now < self._starts_at:
            return
        limit = self._saved.issue_limit
        if plan.rule == "backprop" and applied_count < plan.batch_count:
            limit = min(limit, (applied_count // plan.batches_per_step + 1) * plan.batches_per_step)
        elif plan.rule == "delayed":
            limit = min(limit, applied_count + plan.max_staleness_steps * plan.batches_per_step)
        while self._next_batch < limit and not self.router.queue_length and self._pacer.is_issue_due():
            batch = self._next_batch
            self._next_batch += 1
            if batch not in self._complete and batch not in self.router.transfers:
                self.router.submit_transfer(self._create_transfer(batch))
                self._pacer.record_issue()
                self._issue_times.append(now)

    def update_state(self, state: StageState) -> StageState:
        plan = self._plan
        while self._issue_times and self._issue_times[0] < self._context.now - plan.failure_timeout_seconds:
            self._issue_times.popleft()
        step_count = 8 + (self._next_batch + len(self._issue_times)) // plan.batches_per_step
        self._issue_limit = max(self._issue_limit, min(step_count * plan.batches_per_step, plan.batch_count))
        return replace(
            state,
            complete=encode_ids(self._complete),
            issue_limit=self._issue_limit,
            cut=self._cut,
            checkpoint_request=self._checkpoint_request,
        )

    def handle_saved(self, state: StageState) -> None:
        self._saved = state

    def _create_transfer(self, batch: int) -> Transfer:
        return Transfer(batch, self._saved.cut if batch >= self._saved.cut else 0, ticket=batch)
