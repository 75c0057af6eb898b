"""A process's protocol state in one stage: a replica, and at times a leader or a relay."""

import math
from collections import deque
from collections.abc import Callable
from functools import partial

from pyroaring import BitMap

from kinetic.interfaces import StageModel, SumReducer
from kinetic.protocol.context import Backoff, Context, LocalLink, ignore_event
from kinetic.protocol.host import Host, Link
from kinetic.protocol.ledger import EMPTY_IDS, encode_ids
from kinetic.protocol.messages import (
    Assign,
    Handover,
    Join,
    Message,
    OpenExchange,
    OpenHop,
    Redirect,
    Report,
    ReportRequest,
    Subscribe,
    Sync,
    WeightsRequest,
)
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitRecord, Control, Member
from kinetic.protocol.replica.buffer import Spill
from kinetic.protocol.replica.inbox import HopInbox, SourceInbox
from kinetic.protocol.replica.replica import Replica
from kinetic.protocol.scatter.links import Scatter, ScatterLink
from kinetic.protocol.stage.early_joins import EarlyJoins
from kinetic.protocol.stage.election import MISSED_HEARTBEAT_COUNT, STORE_SILENCE_TIMEOUTS, Election
from kinetic.protocol.stage.leader import CreateOptimizer, Leader, ReadInitialState
from kinetic.protocol.stage.relay import Relay
from kinetic.protocol.stage.roster_keeper import RosterKeeper

_LEADERLESS_TIMEOUTS = 3  # longer than an election, so that a stage keeps its batches through one
_FAILED_HANDOVER_TIMEOUTS = 4
_SILENT_HEARTBEATS = 1.6  # syncs are up to a heartbeat and a tick apart


class Node:
    """Hosts drive it through a `standby.group.NodeGroup`."""

    def __init__(
        self,
        plan: Plan,
        stage: int,
        member: Member,
        host: Host,
        model: StageModel,
        create_optimizer: CreateOptimizer,
        read_initial_state: ReadInitialState,
        reducer: SumReducer,
        spill: Spill | None = None,
    ) -> None:
        self.context = context = Context(plan, stage, member, host, self._open_link, self._open_scatter_link)
        self._host, self._scatter = host, Scatter(context, reducer)
        self.replica = Replica(context, model, spill)
        self.replica.history.is_leading = lambda: self.leader is not None
        self._create_leader = partial(
            Leader,
            context,
            create_optimizer=create_optimizer,
            read_initial_state=read_initial_state,
            keeper=RosterKeeper(context),
            history=self.replica.history,
            on_transfer=self._finish_transfer,
        )
        self._local_messages: deque[tuple[LocalLink, Message | None]] = deque()
        self.leader: Leader | None = None
        self.is_slot_contested = False  # another worker has asked to join in this node's slot
        self._relay: Relay | None = None
        self.is_idle = False  # it is an idle standby that hears its leader, and needs no call of `advance`
        self.batch_share = 0.0  # of the stage's batches
        self.on_share_change: Callable[[], None] = ignore_event
        self._election = Election(context, self._follow_leader, self._start_term)
        self._transferred_term = -1  # the newest that this node has handed over
        self._handover_backoff = Backoff(_FAILED_HANDOVER_TIMEOUTS * plan.failure_timeout_seconds)
        self._leader_link: Link | None = None
        self._leader_term, self._leader_address = 0, ""
        self._early_joins = EarlyJoins(context, plan.failure_timeout_seconds)
        self._early_subscriptions = EarlyJoins(context, plan.heartbeat_seconds)  # to this node as a relay
        self._sync: Sync | None = None  # the newest on `_leader_link`
        self.synced_at = self._reported_at = host.now
        self._report_deadline = math.inf  # A process that exits may serve its disk long after it has left the stage.
        self._reported_state: tuple[bool, bool, bool, float, bool] | None = None

    def get_control(self) -> Control:
        return self.leader.control if self.leader else self._election.control

    @property
    def is_leader_silent(self) -> bool:
        heard_at = max(self.synced_at, self.replica.leader_heard_at)
        return self._host.now - heard_at > _SILENT_HEARTBEATS * self.context.plan.heartbeat_seconds

    def get_states(self) -> dict[str, str | None]:
        """Return what a trace shows of this node, by track."""
        if self.is_idle:
            return {}
        leader, role = self.leader, "leader" if self.leader else "relay" if self._relay else "follower"
        return {
            "role": f"{role} in term {self.replica.term}{', lagging' if leader and leader.is_lagging else ''}",
            "waits": self.replica.get_wait_reason(),
            "commits": f"commit after step {leader.saved_step}" if leader and leader.is_saving else None,
        }

    def set_time_share(self, time_share: float) -> None:
        if time_share != self.replica.time_share:
            self.replica.time_share = time_share
            self.send_due_report()

    def accept_link(self, link: Link, message: Message) -> None:
        """Take a link that another worker has opened with `message`, or close it if this node is not what it seeks."""
        replica, leader = self.replica, self.leader
        match message:
            case OpenHop() if isinstance(replica.inbox, HopInbox) and not replica.is_stranded:
                replica.inbox.add_link(link)
            case OpenExchange():
                self._scatter.exchange.add_link(link)
            case WeightsRequest():
                replica.history.answer_request(link, message)
            # A sole replica updates the model's buffers in sequence, so it admits no second one.
            case Join() if self._contests_slot(message.replica.member) and not isinstance(link, LocalLink):
                self.is_slot_contested = True
                link.close()
            case Join() if leader:
                leader.add_follower(link, message)
            case Join() if message.is_redirected or self._election.is_claiming:
                self._early_joins.add_link(link, message)
            case Subscribe(is_relayed=False) if leader and leader.term == message.term:
                leader.publisher.add_link(link)
            case Subscribe(is_scattered=True) if not (leader and leader.term == message.term):
                link.close()
            case Subscribe(is_relayed=True) if self._sync and self._sync.term == message.term:
                if not self._relay or self._relay.is_closed:
                    self._relay = Relay(self.context, self._sync, self._leader_address, self._scatter)
                self._relay.publisher.add_link(ScatterLink(self._scatter, link) if message.is_scattered else link)
            case Subscribe(is_relayed=True) if self._leader_link and 0 < replica.term < message.term:
                self._early_subscriptions.add_link(link, message)  # The sender would retry only a tick later.
            case _:
                link.close()

    def handle_tick(self) -> None:
        plan, now, sync, replica = self.context.plan, self._host.now, self._sync, self.replica
        if self.leader and self.leader.should_resign():
            self._end_term("this leader cannot step, read its snapshot, or reach the store, disks or its successor")
            self._election.suspend_claims(STORE_SILENCE_TIMEOUTS * plan.failure_timeout_seconds)
        if replica.is_stranded:
            self._update_share()
        is_silent = self.is_leader_silent
        is_sync_overdue = now - self.synced_at > MISSED_HEARTBEAT_COUNT * plan.heartbeat_seconds
        self._early_joins.handle_tick(may_await_transfer=sync is not None and is_sync_overdue)
        self._early_subscriptions.handle_tick()
        if self.leader:
            self.leader.handle_tick()
        elif not sync or sync.term == self._election.offered_term:
            self._election.poll_store(is_leader_heard=False, is_leader_silent=is_silent)
        elif sync.is_store_silent or is_silent or now - self.synced_at > 2 * plan.heartbeat_seconds:
            # The commit record's silence is then known when the link closes.
            self._election.poll_store(is_leader_heard=True, is_leader_silent=is_silent)
        if self._relay and not self._relay.publisher.sent_steps:  # it would receive every version for nobody
            self._relay.close()
            self._relay = None
        elif self._relay:
            self._relay.handle_tick()
        self._prepare_links()
        has_leader = sync or (self._election.successor and self._leader_link)  # A successor closes it if it fails.
        self._scatter.gatherer.handle_tick()
        replica.handle_tick(
            is_leader_silent=not (sync or self._election.successor) or is_sync_overdue,
            is_leader_lost=not has_leader
            and now - self.synced_at > _LEADERLESS_TIMEOUTS * plan.failure_timeout_seconds,
            is_downstream_reachable=sync is not None and sync.is_downstream_reachable,
        )
        self.send_due_report()

    def advance(self, *, can_start_pass: bool = True) -> None:
        """Deliver the messages within this process, and start whatever work has become possible."""
        messages = self._local_messages
        while True:
            while messages:
                link, message = messages.popleft()
                link.deliver_message(message)
            if self.leader and self.leader.is_fenced:
                self._end_term("it has ended")
                self._election.record_deposal()
            elif self.leader:
                self.leader.advance()
            if self._relay:
                self._relay.send_due_sums()
            if can_start_pass and not messages:
                self.replica.start_work()
            if not messages:
                return

    def prepare_exit(self) -> bool:
        """Claim no further term. Return whether this node has no unsaved steps, so that it may exit."""
        self._election.suspend_claims(math.inf)
        self._report_deadline = self._host.now + self.context.plan.failure_timeout_seconds
        self.send_due_report()
        return self.leader.prepare_exit() if self.leader else not self._election.has_transferred_steps

    def check_invariants(self) -> None:
        """Raise `InvariantError` if the state is inconsistent. Only tests call this, since it visits every attempt."""
        self.replica.check_invariants()
        if self.leader:
            self.leader.check_invariants()

    def _contests_slot(self, member: Member) -> bool:
        is_same_slot = member.slot == self.context.member.slot and not member.is_standby
        return self.context.plan.replica_count == 1 and is_same_slot

    def _update_share(self) -> None:
        address, sync = self.context.member.address, self._sync
        self.is_idle = sync is not None and not (self.leader or self._relay) and self.replica.is_idle
        batch_share = sync.routing.get_count(address) / sync.routing.ends[-1] if sync else 0.0
        if batch_share != self.batch_share and (not sync or sync.routing.version[0]):
            self.batch_share = batch_share
            self.on_share_change()

    def send_due_report(self) -> None:
        replica, now = self.replica, self._host.now
        if now > self._report_deadline:
            return
        state = replica.is_stranded, replica.is_slow, replica.is_full, replica.time_share, self._host.load.is_leaving
        is_due = state != self._reported_state or now - self._reported_at >= self.context.plan.heartbeat_seconds
        source = replica.inbox if isinstance(replica.inbox, SourceInbox) else None
        is_due |= source is not None and bool(source.returned)
        if self._leader_link and is_due:
            self._reported_at, self._reported_state = now, state
            complete, returned = EMPTY_IDS, list[int]()
            if source is not None:
                complete, returned, source.returned = encode_ids(source.complete), source.returned, []
            self._leader_link.send(Report(replica.create_report(has_leader=self._sync is not None), complete, returned))

    def _open_link(self, address: str) -> Link:
        if address != self.context.member.address:
            return self._host.open_link(address)
        link = LocalLink(self._local_messages)
        link.peer.on_message = partial(self.accept_link, link.peer)
        return link

    def _prepare_links(self) -> None:
        """A follower has a link to its leader for syncs, and a second for weights unless those come from a relay."""
        count = 1 if self.context.has_relays and not self._relay else 2
        for address in self._sync.candidates if self._sync else ():
            if address != self.context.member.address:
                self._host.prepare_links(address, count)

    def _open_scatter_link(self, address: str) -> Link:
        return ScatterLink(self._scatter, self._open_link(address))

    def _start_term(
        self, commit_record: CommitRecord, revision: int, offer: Handover | None, deposed: Member | None
    ) -> None:
        self._end_term("this node has claimed a later one")
        self.leader = leader = self._create_leader(commit_record, revision, offer=offer, deposed=deposed)
        self.replica.history.claimed_term = commit_record.term
        if commit_record.term == self._transferred_term + 1:  # The successor has not claimed it.
            self._handover_backoff.add_failure(self._host.now)
        leader.suspend_handovers(self._handover_backoff.ends_at)
        self._close_leader_link()
        self._follow_leader(commit_record.term, self.context.member.address)
        self._election.successor = self.context.member if offer else None
        self._early_joins.deliver_messages(self.accept_link)
        leader.handle_tick()

    def _end_term(self, reason: str) -> None:
        if self.leader:
            self._host.log_event(f"leaving term {self.leader.term}: {reason}", "warning")
            self._close_leader()

    def _finish_transfer(self) -> None:
        self._transferred_term = self.leader.term if self.leader else -1
        self._close_leader()

    def _close_leader(self) -> None:
        if self.leader:
            self.leader.close()
            self.leader = self._scatter.offered_weights = None

    def _follow_leader(self, term: int, address: str, successor: Member | None = None) -> None:
        if self._election.successor and term == self._leader_term and address != self._leader_address:
            self._close_leader_link()  # Another replica has claimed the successor's term.
        if self._leader_link and term <= self._leader_term:
            return
        self._close_leader_link()
        self._leader_link = link = self._open_link(address)
        self._leader_term, self._leader_address, self._election.successor = term, address, successor
        self._reported_state = None  # The previous leader may have missed the last report.
        link.on_message, link.on_close = self._handle_leader_message, self._handle_leader_close
        inbox = self.replica.inbox
        held = BitMap(inbox.attempts) | inbox.complete if isinstance(inbox, SourceInbox) else BitMap()
        link.send(
            Join(self.context.stage, self.replica.create_report(has_leader=False), encode_ids(held), bool(successor))
        )

    def _close_leader_link(self) -> None:
        if self._leader_link:
            self._leader_link.close()
        self._leader_link = self._sync = None
        self._election.successor = None
        self.is_idle = False

    def _handle_leader_close(self) -> None:
        self._election.suspected_term, had_sync = self._leader_term, self._sync is not None
        self._close_leader_link()
        self.replica.handle_leader_close()
        if not self.leader and had_sync:  # after a handover, the store already names the successor
            self._election.poll_now()
        elif not self.leader:
            self._election.poll_store(is_leader_heard=False)

    def _handle_leader_message(self, message: Sync | ReportRequest | Assign | Handover | Redirect) -> None:
        replica = self.replica
        match message:
            case Sync() if message.term < replica.term:
                self._close_leader_link()
            case Sync():
                is_new_term = message.term > replica.term
                self._sync, self._leader_term, self.synced_at = message, message.term, self._host.now
                self._election.suspected_term = message.term if message.is_store_silent else 0
                if self._relay and self._relay.sync.term != message.term:
                    self._relay.close()
                    self._relay = None
                elif self._relay:
                    self._relay.handle_sync(message)
                self._scatter.gatherer.handle_sync(message)
                self._election.successor = None
                self._election.record_sync(message)
                self.context.update_quota(*message.quota)
                replica.handle_sync(message, self._leader_address)
                if is_new_term:
                    self._early_subscriptions.deliver_messages(self.accept_link)
                self._update_share()
                self.send_due_report()
            case ReportRequest():
                self._reported_at = -math.inf
                self.send_due_report()
            case Assign() if isinstance(replica.inbox, SourceInbox) and not replica.is_stranded:
                replica.inbox.handle_assign(message)
            case Handover():
                if message.transfer:  # Its sender no longer leads.
                    self._close_leader_link()
                    self._election.successor = self.context.member
                self._election.accept_offer(self._leader_term, message)
            case Redirect():
                self._follow_leader(self._leader_term + 1, message.successor.address, message.successor)
