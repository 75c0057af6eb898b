"""One worker's protocol state: a replica, and while it is elected a leader. Drivers call only this class."""

from functools import partial

from kinetic.interfaces import StageModel, TermReducer
from kinetic.protocol import messages
from kinetic.protocol.allocator import ALLOCATOR_SESSION
from kinetic.protocol.context import Context
from kinetic.protocol.election import Election
from kinetic.protocol.leader import CreateOptimizer, Leader, ReadInitialState
from kinetic.protocol.records import Control, Head
from kinetic.protocol.replica import Replica
from kinetic.protocol.slice_exchange import SliceExchange


class Node:
    """After any event (a message, a disconnect, a store result, a tick) the driver calls `run_work` until it is False.

    It may deliver further events between those calls. Ticks are due every `Plan.tick_seconds`.
    """

    def __init__(
        self,
        context: Context,
        model: StageModel,
        create_optimizer: CreateOptimizer,
        read_initial_state: ReadInitialState,
        reducer: TermReducer | None = None,
    ) -> None:
        """Only tree and sharded reduction need `reducer`."""
        self.context = context
        self._create_optimizer = create_optimizer
        self._read_initial_state = read_initial_state
        self.replica = Replica(context, model)
        self.leader: Leader | None = None
        self._view = self.replica.leader
        self._reducer = None if context.plan.reduction == "leader" else reducer
        if self._reducer:
            on_weights = partial(self._view.handle_weights, is_relayed=True)
            self._view.exchange = SliceExchange(context, self._reducer, on_weights)
        self._election = Election(context, self._follow_leader, self._start_term)
        self._reported_at = float("-inf")
        self._reported_cut = 0

    def get_control(self) -> Control:
        return self.leader.control if self.leader else self._election.control

    def handle_message(self, sender: str, message: messages.Message) -> None:
        replica, leader = self.replica, self.leader
        allocator = leader.allocator if leader else None
        match message:
            case messages.Forward():
                replica.inbox.handle_forward(sender, message)
            case messages.Backward():
                replica.handle_backward(message)
            case messages.Contribution() if leader:
                leader.handle_contribution(sender, message)
            case messages.Weights():
                self._view.handle_weights(message)
            case messages.Acknowledge() if message.session != ALLOCATOR_SESSION:
                replica.handle_acknowledge(sender, message)
            case messages.Acknowledge() if allocator:
                allocator.handle_acknowledge(sender, message)
            case messages.Sync():
                replica.handle_sync(sender, message)
            case messages.Report() if leader:
                leader.handle_report(sender, message)
            case messages.Probe() if not self._is_isolated():
                replica.inbox.handle_probe(sender, message)
            case messages.ProbeReply() if message.session != ALLOCATOR_SESSION:
                replica.router.handle_probe_reply(sender, message)
            case messages.ProbeReply() if allocator:
                allocator.handle_probe_reply(sender, message)
            case messages.VersionWritten() if leader:
                leader.committer.handle_written(sender, message)
            case messages.VersionRead() if leader:
                leader.handle_version_read(sender, message)
            case messages.Handover():
                self._election.accept_handover(message.term)
            case messages.TermsSlice() | messages.WeightsSlice() | messages.SumRequest() if self._view.exchange:
                self._view.exchange.handle_message(sender, message)
            case messages.SumReply() if leader:
                leader.handle_sum(sender, message)

    def handle_disconnect(self, address: str) -> None:
        self.replica.router.handle_disconnect(address)
        if leader := self.leader:
            leader.committer.handle_disconnect(address)
            if leader.collector:
                leader.collector.handle_disconnect(address)
            if leader.allocator:
                leader.allocator.router.handle_disconnect(address)

    def handle_tick(self) -> None:
        context, leader = self.context, self.leader
        if leader and (leader.committer.is_fenced or self._view.term > leader.term):
            context.log_event(f"term {leader.term} has ended", "warning")
            self.leader = None
        elif leader and leader.should_resign():
            context.log_event(
                f"resigning from term {leader.term}: it cannot reach the store or enough disks", "warning"
            )
            self.leader = None
            self._election.suspend_claims()
        if self.leader:
            self.leader.handle_tick()
        else:
            self._election.handle_tick(self._view.term, context.now - self._view.heard_at, self._view.is_store_silent)
        self.replica.handle_tick()
        if self._view.exchange:
            self._view.exchange.handle_tick()
        has_new_cut = self.replica.inbox.newest_cut > self._reported_cut
        if has_new_cut or context.now - self._reported_at >= context.plan.heartbeat_seconds:
            self._send_report()

    def run_work(self) -> bool:
        """Do a bounded amount of numerical work, and return whether more may be waiting."""
        if self.leader:
            self.leader.issue_batches()
        return self.replica.run_work()

    def check_invariants(self) -> None:
        """Raise `InvariantError` if the state is inconsistent. Only tests call this, since it visits every attempt."""
        self.replica.check_invariants()
        if self.leader:
            self.leader.check_invariants()

    def _is_isolated(self) -> bool:
        """A replica that cannot reach its leader answers no probes, so that its senders route around it."""
        return self.context.now - self._view.heard_at > 3 * self.context.plan.failure_timeout_seconds

    def _send_report(self) -> None:
        self._reported_at, self._reported_cut = self.context.now, self.replica.inbox.newest_cut
        self._view.send_report(self._reported_cut, self.replica.create_report())

    def _follow_leader(self, term: int, address: str) -> None:
        if term > self._view.term:
            self._view.follow_leader(term, address)
            self._send_report()

    def _start_term(self, head: Head, revision: int) -> None:
        self.leader = Leader(
            self.context, head, revision, self._create_optimizer, self._read_initial_state, self._reducer
        )
        self._follow_leader(head.term, self.context.member.address)
        self.leader.handle_tick()
