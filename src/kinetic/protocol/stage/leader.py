"""One term of a stage's leader: loads the commit record, then steps, publishes and commits until it is fenced."""

import math
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.interfaces import StageOptimizer, Tensors
from kinetic.protocol.context import Context, ignore_event
from kinetic.protocol.host import Link
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.locations import merge_locations
from kinetic.protocol.messages import (
    Contribution,
    Handover,
    Join,
    Kind,
    Refusal,
    Report,
    Sync,
    Transfer,
    Weights,
)
from kinetic.protocol.records import (
    LOADING_REASON,
    UNCOMMITTED_TERMS_MAX,
    Commit,
    CommitRecord,
    Control,
    Member,
    StageState,
    StepRecord,
)
from kinetic.protocol.replica.history import WeightsHistory
from kinetic.protocol.routing import Routing
from kinetic.protocol.stage.allocator import Allocator
from kinetic.protocol.stage.candidates import list_candidate_addresses, update_candidates
from kinetic.protocol.stage.commit_record_writer import CommitRecordWriter
from kinetic.protocol.stage.committer import Committer
from kinetic.protocol.stage.election import STORE_SILENCE_TIMEOUTS
from kinetic.protocol.stage.followers import Follower, Followers, compute_usual_stall_share
from kinetic.protocol.stage.handover import HandoverCoordinator
from kinetic.protocol.stage.loader import Loader
from kinetic.protocol.stage.partition import PartitionDetector
from kinetic.protocol.stage.pin_keeper import PinKeeper
from kinetic.protocol.stage.recomputation import Recomputation, select_start_pin
from kinetic.protocol.stage.repairer import Repairer
from kinetic.protocol.stage.roster_keeper import RosterKeeper
from kinetic.protocol.stage.router import Router
from kinetic.protocol.stage.step_monitor import StepMonitor
from kinetic.protocol.stage.stepper import Stepper, decode_ledgers
from kinetic.protocol.stage.store_poller import StorePoller, is_stall
from kinetic.protocol.stage.timekeeper import Timekeeper
from kinetic.protocol.standby.pool import StandbyPool
from kinetic.protocol.subscription import Publisher, Subscription, count_bytes
from kinetic.protocol.version_format import decode_version

CreateOptimizer = Callable[[Tensors | None], StageOptimizer]
ReadInitialState = Callable[[], tuple[StageState, Tensors | None]]

_COMMITS_PER_HORIZON = 4
_STALL_TIMEOUTS = 4  # the failure timeouts without a tick from which a stall of this process can look like a hung step
_SYNC_SECONDS_PER_FOLLOWER = 0.0005
_DISK_TEST_PERIODS = 20  # between an idle stage's test commits, since a nearly full disk accepts some writes
_IDLE_COMMIT_PERIODS = 2  # a version that differs only in its feedback waits this long for a step to join it
_BACKPROP_COMMIT_PERIODS = 1.5  # so that the cut of each period is usually its only commit


class Leader:
    def __init__(
        self,
        context: Context,
        commit_record: CommitRecord,
        revision: int,
        create_optimizer: CreateOptimizer,
        read_initial_state: ReadInitialState,
        keeper: RosterKeeper,
        history: WeightsHistory,
        on_transfer: Callable[[], None],
        offer: Handover | None = None,
        deposed: Member | None = None,
    ) -> None:
        """`offer` is the previous leader's. `deposed` is that leader if it has failed."""
        self._context, self._plan, self._host = context, context.plan, context.host
        self._create_optimizer, self._keeper, self._history = create_optimizer, keeper, history
        self.term = self._first_term = commit_record.term
        self._early_complete = BitMap()  # reported before the allocator exists
        self._transfer = offer.transfer if offer else None
        self._unsaved_records: list[StepRecord] = []  # of the commits in flight
        self.publisher = Publisher(context.plan.window_bytes, self._handle_contribution)
        self._writer = CommitRecordWriter(
            context, commit_record, revision, self._describe_commit_record, self._handle_saved
        )
        self.followers = Followers(context)
        self._partition = PartitionDetector(
            context, self.followers.count_heard_replicas, lambda: self._committer.request_copies()
        )
        self._committer: Committer = Committer(context, self._writer, keeper, self._get_first_record, self._partition)
        keeper.on_update = self._committer.request_copies
        self._repairer = Repairer(
            context, context.stage, lambda: self._writer.confirmed, self._committer.get_disks, self._set_locations
        )
        self._failed_disk_ids: frozenset[str] = frozenset()  # as other stages list them
        self._tested_disk_ids = self._failed_disk_ids  # those that were already listed at the newest commit
        self._saved_id = commit_record.commit.id if commit_record.commit else None
        self.standbys = StandbyPool(context, self.followers)
        self._timekeeper = Timekeeper(context, commit_record)
        self._step_monitor = StepMonitor(context)
        self._router = Router(context, commit_record, is_transferred=self._transfer is not None)
        # They wait while the leader loads, pauses or leaves, because a refusal would restart their attempts in a loop.
        self._contributions: deque[tuple[Subscription, Contribution]] = deque()
        self._starting_state: StageState | None = None  # of the newest optimizer that is being created
        self._stepper: Stepper | None = None
        self._allocator: Allocator | None = None
        self._base = commit_record.commit.state if commit_record.commit else StageState(step=-1)
        self._snapshot = self._base  # the state of the newest commit, confirmed or not
        self._handover = handover = HandoverCoordinator(context, self.followers, self.standbys, on_transfer)
        self._poller = StorePoller(
            context,
            self._base.upstream_id,
            self._committer.get_disks,
            lambda: not handover.is_leaving,
            self._handle_poll,
        )
        self._pins = PinKeeper(context, self._writer, self._committer, self._poller, self.followers, history)
        self._started_at = self._synced_at = self._ticked_at = self._host.now
        self._sync: Sync | None = None  # the newest
        self._member_syncs: dict[Follower, Sync] = {}  # its variants, which name the relays
        self._sync_due_at = math.inf
        self._stalled_at = self._resumed_at = self._assignment_due_at = float("-inf")
        self._has_unsaved_completion = self._has_unsynced_follower = self._is_scattered = False
        # Until they have joined, or for a failure timeout, their batches and disks do not count as lost.
        self._awaited_ids = {member.worker_id for member in commit_record.get_members() if not member.is_standby} - {
            commit_record.leader.worker_id
        }
        self._recomputation: Recomputation | None = None  # while the leader steps from a version before the saved one
        self._recomputed_cut = -1  # from which it has done so
        self._router.deposed_address = deposed.address if deposed else None
        if self._transfer:
            self._committer.is_branch_due = self._transfer.is_branch_due
            self.standbys.load_state(self._transfer.followers)
            self._awaited_ids.clear()
            handover.overload_count, handover.is_elected = self._transfer.overload_count, False
            self._repairer.continue_after(self._transfer.repair_seconds)
            self._writer.swapped_at = self._host.now  # The claim counts as a heartbeat.
        self._loader: Loader | None = None
        if offer and offer.transfer and offer.data:
            self._base, tensors = decode_version(offer.data)
            self._first_term = offer.transfer.first_term
            self._start_optimizer(self._base, tensors)
        else:
            self._load_saved_version(commit_record, read_initial_state, deposed)

    @property
    def control(self) -> Control:
        return self._poller.control

    @property
    def is_fenced(self) -> bool:
        return self._writer.is_fenced

    @property
    def saved_step(self) -> int:
        commit = self._writer.confirmed.commit
        return commit.state.step if commit else -1

    @property
    def is_lagging(self) -> bool:
        """Whether the stage is slow, or cannot step for a reason of its own."""
        if not self._stepper:
            return self._router.is_lagging or self._first_term == self.term
        if self._router.is_lagging or self._is_paused(self._stepper):
            return True
        return is_stall(self._plan, self._stepper.running_seconds, self._router.step_seconds)

    @property
    def routing(self) -> Routing:
        return self._router.routing

    @property
    def is_finished(self) -> bool:
        return self._stepper is not None and self._stepper.is_finished

    @property
    def has_members(self) -> bool:
        """Whether the replicas of the previous term, or in the first term all, have joined or are no longer awaited."""
        is_first_term = self.term == self._writer.confirmed.epoch + 1
        is_incomplete = self._awaited_ids or (is_first_term and len(self.followers.members) < self._plan.replica_count)
        return not is_incomplete or self._host.now - self._started_at > self._plan.failure_timeout_seconds

    def close(self) -> None:
        self._writer.is_fenced = self._repairer.is_closed = True
        if self._writer.has_removed_disk:
            self._keeper.forget_disks()
        self._poller.close()
        self._partition.close()
        self._handover.is_closed = True
        self._stepper = self._allocator = self._recomputation = None
        self._contributions.clear()
        self._committer.close()
        self._keeper.on_update = ignore_event
        self.publisher.close()
        for follower in self.standbys.list_followers():
            follower.link.close()

    @property
    def is_saving(self) -> bool:
        """Whether a commit is in flight, and neither its disks nor the store keep failing."""
        timeout_seconds = STORE_SILENCE_TIMEOUTS * self._plan.failure_timeout_seconds
        is_failing = self._committer.describe_stall() or self._writer.get_silence_seconds() > timeout_seconds
        return not (self._committer.is_idle or is_failing)

    def prepare_exit(self) -> bool:
        """Stop making steps. Once all are saved, ask a follower to take over and return True."""
        self._handover.is_leaving = self._handover.is_exiting = True
        if self._update_routing():  # A standby may have to take over.
            self._send_syncs()
        stepper = None if self._recomputation else self._stepper
        if self._handover.is_transferring or not (self._is_saved(stepper) if stepper else self._is_base_saved()):
            return False
        self._handover.offer_term()
        return True

    def suspend_handovers(self, end_time: float) -> None:
        self._handover.suspended_until = end_time

    def should_resign(self) -> bool:
        """Return whether a handover, step or snapshot has failed, or another replica might reach the disks or store."""
        if self._committer.has_lost_snapshot or self._handover.is_overdue:
            return True
        if self._host.detector.is_output_blocked and self._has_candidate():  # A transfer would not arrive.
            return True
        if self._stepper and self._stepper.pass_sequence.has_gap:
            return True
        if self._stepper and self._stepper.is_hung and self._has_candidate() and not self._has_recent_stall():
            return True
        loader = (self._recomputation and self._recomputation.loader) or self._loader
        is_alone = self._plan.replica_count > 1 and (loader is not None or not self.followers.list_others())
        commit, stall_seconds = self._writer.confirmed.commit, (loader or self._committer).stall.seconds
        if is_alone:  # before the first commit, the other workers may simply not have started
            stall_seconds = max(stall_seconds if commit else 0.0, self._writer.get_silence_seconds())
        elif not (commit and commit.id.term == self.term and self.followers.list_others()):
            return False  # so disks that fail for every replica cost one election
        return stall_seconds > STORE_SILENCE_TIMEOUTS * self._plan.failure_timeout_seconds

    def add_follower(self, link: Link, message: Join) -> None:
        member = message.replica.member
        known = (item for item in self.standbys.list_followers() if item.report.member.worker_id == member.worker_id)
        follower, held = next(known, None), decode_ids(message.held)
        if follower and (follower.has_joined or follower.report.member != member):
            follower.link.close()
            self._remove_follower(follower)
            follower = None
        is_expected = follower is not None  # from the previous leader's transfer
        if follower:
            if self._allocator:  # The batches that it was assigned in this term have not reached it.
                self._allocator.take_back_batches(follower)
            follower.link, follower.held, follower.reported_at = link, held, self._host.now
            follower.is_silent, follower.synced_at = False, None
        else:
            self.standbys.add_follower(follower := Follower(link, message.replica, held, self._host.now))
            self._handover.record_new_follower()
        link.on_message = partial(self._handle_report, follower)
        link.on_close = partial(self._remove_follower, follower)
        if is_expected and self._context.is_large and self._sync:  # The table lists it, so no other one needs a sync.
            link.send(self._member_syncs.get(follower, self._sync))
            return
        self._sync_due_at = -math.inf if is_expected else self._sync_due_at
        if member.address == self._router.deposed_address:
            self._router.deposed_address = None
        self._has_unsynced_follower |= member.worker_id in self._awaited_ids
        self._awaited_ids.discard(member.worker_id)
        self._update_disks()
        if not (is_expected and self._context.is_large):  # `advance` does it once for all joins that have arrived.
            self._update_routing()
        self._request_syncs()

    def handle_tick(self) -> None:
        now = self._host.now
        self._ticked_at, self._stalled_at, self._resumed_at = now, self._get_last_stall_end(), self._get_resume_time()
        if now - self._started_at > self._plan.failure_timeout_seconds:
            self._router.deposed_address = None
            for follower in [item for item in self.standbys.list_followers() if not item.has_joined]:
                self._remove_follower(follower)
        if self.has_members and self._context.is_large:
            update_candidates(self.standbys.list_followers(), self._context.member)
        if self._loader:
            self._loader.handle_tick()
        if self._recomputation:
            self._recomputation.handle_tick()
        if self._stepper:
            self._stepper.handle_tick()
        if self._plan.rule != "backprop" and self._pins.is_space_low():
            self._pins.release_unrequested_pins(self._snapshot.requested_cut)
        applied_count = len(self._stepper.applied) if self._stepper and not self._recomputation else None
        self._timekeeper.handle_tick(applied_count, self.followers.members)
        self._writer.handle_tick()
        self._keeper.handle_tick(self._writer.confirmed.epoch, self._committer.list_candidates())
        self._committer.request_copies()
        if not self._handover.is_leaving:
            self._repairer.handle_tick()
        if self._repairer.needs_disks:  # The verdict precedes the repair, which starts a round later.
            self._partition.can_move_copies()
        self._partition.handle_tick()
        is_stalled = self._committer.describe_stall() is not None
        needs_all_stages = is_stalled or (self._plan.rule == "backprop" and not self._context.stage)
        if self._allocator and self._plan.rule == "delayed":
            records = self._writer.confirmed, *self._poller.commit_records.values()
            needs_all_stages |= self._allocator.release_overdue_cut(now, records)
        self._poller.poll_store(
            self._snapshot.pinned_cut, needs_all_stages=needs_all_stages, needs_disks=self._repairer.needs_disks
        )
        if self._update_routing() or now - self._synced_at >= self._plan.heartbeat_seconds:
            self._send_syncs()
        elif self._sync:
            self.standbys.send_due_syncs(self._sync)
        self._update_successor()
        if self._handover.successor and self._handover.is_exiting:
            self.prepare_exit()
        if self._handover.successor or self._handover.is_transferring:
            return
        if self._allocator and self._pins.can_place_advance_cut():
            seconds = self._committer.period_seconds_min
            self._allocator.place_advance_cut(self.followers.members, self._pins.list_pinned_cuts(), now, seconds)
        elif (
            self._allocator and self._plan.rule == "backprop" and self._committer.can_save() and not self._recomputation
        ):
            seconds = self._committer.period_seconds
            self._allocator.place_periodic_cut(self.followers.members, self._pins.list_pinned_cuts(), now, seconds)

    def advance(self) -> None:
        """Make the step, the assignments and the commit that are due."""
        if self._host.now >= self._sync_due_at:
            self._sync_due_at = math.inf
            self._update_routing()
            self._send_syncs()
        if not (stepper := self._stepper) or self._handover.is_transferring:
            return
        if self._context.is_large and self._start_due_transfer(stepper):  # The successor adds the many sums sooner.
            return
        committer, recomputation = self._committer, self._recomputation
        while not (self._handover.is_leaving or self._is_paused(stepper)):
            can_pin = not stepper.cuts or committer.is_idle
            can_pin = can_pin or (self._committer.can_save() and committer.can_queue and not self._handover.successor)
            if not (can_pin or self._committer.can_save()):
                stepper.discard_reached_cut()
            if stepper.close_due_step(can_pin=can_pin):
                if stepper.pinned_cut != self._snapshot.pinned_cut and not recomputation:
                    self._commit_changes(stepper)
            elif self._contributions:  # one at a time, since the next may belong to the next step
                self._accept_contribution(stepper, *self._contributions.popleft())
            else:
                break
        if self._start_due_transfer(stepper):
            return
        if len(members := self.followers.members) > 1 and self._step_monitor.check_followers(stepper.step, members):
            self._update_routing()
            self._send_syncs()
        # Until its first sync, a follower would run its batches with the previous term's weights.
        is_deferred = (
            self._handover.is_leaving or self._has_unsynced_follower or self._host.now < self._assignment_due_at
        )
        if self._allocator and self.has_members and not is_deferred:
            self._allocator.assign_batches(self.followers.members, self._router.routing)
        if recomputation:
            recomputation.handle_progress(stepper.step)
        elif committer.is_idle and self._is_commit_due(stepper):
            self._commit_changes(stepper)

    def check_invariants(self) -> None:
        if self._stepper:
            self._stepper.check_invariants()

    def _is_saved(self, stepper: Stepper) -> bool:
        return self._committer.is_idle and self._snapshot.sequence == stepper.sequence

    def _is_base_saved(self) -> bool:
        """Return whether the steps that the previous leader has transferred are saved."""
        commit = self._writer.confirmed.commit
        return not commit or commit.state.sequence >= self._base.sequence

    def _update_successor(self) -> None:
        """A new leader first makes a step, if it has work, so that handovers cannot keep the stage from stepping."""
        stepper, is_new = self._stepper, self._host.now - self._started_at < self._plan.heartbeat_seconds
        is_ready = stepper and not (stepper.is_finished or (is_new and stepper.step == self._base.step))
        record = self._writer.confirmed  # A successor would repeat a recomputation until the common cut has advanced.
        if is_ready and record.commit and (record.common_cut or 0) > self._recomputed_cut and not self._recomputation:
            self._handover.update_successor(self.publisher.weights_bytes, self._committer.copy_seconds)

    def _start_due_transfer(self, stepper: Stepper) -> bool:
        if self._handover.has_wait_ended():
            self._update_successor()
        if is_due := self._handover.successor is not None and self._can_transfer(stepper):
            self._transfer_term(stepper)
        return is_due

    def _can_transfer(self, stepper: Stepper) -> bool:
        commit = self._writer.confirmed.commit
        if not (commit and self._committer.can_save()) or self._handover.is_exiting or self.control.is_stopped:
            return False
        if self._handover.is_leaving:
            return self._is_saved(stepper)
        return self._is_base_saved() and commit.state.pinned_cut == stepper.pinned_cut

    def _transfer_term(self, stepper: Stepper) -> None:
        state, records = self._take_snapshot(stepper, [])
        transfer = Transfer(
            self._first_term,
            self._unsaved_records + records,
            self.standbys.dump_state(),
            stepper.dump_state(),
            self._allocator.dump_state(self._host.now) if self._allocator else None,
            self._repairer.get_due_seconds(),
            self._handover.count_overloaded_leaders(),
            self._committer.is_branch_due,
        )
        save_state = partial(self._start_commit, stepper, state, records)
        self._handover.transfer_term(transfer, state, stepper.optimizer.dump_state, save_state)

    def _get_last_stall_end(self) -> float:
        is_stall = self._host.now - self._ticked_at > _STALL_TIMEOUTS * self._plan.failure_timeout_seconds
        return self._host.now if is_stall else self._stalled_at

    def _get_resume_time(self) -> float:
        """Return the end of the last gap between ticks that was long enough for a follower to claim the next term."""
        is_gap = self._host.now - self._ticked_at > self._plan.failure_timeout_seconds
        return self._host.now if is_gap else self._resumed_at

    def _has_recent_stall(self) -> bool:
        """A step that has held the interpreter lock is about to return, and resigning would discard unsaved steps."""
        return self._host.now - self._get_last_stall_end() < self._plan.failure_timeout_seconds

    def _has_candidate(self) -> bool:
        """Return whether a follower would claim the term. One that is exiting too no longer sends reports."""
        timeout_seconds = (
            STORE_SILENCE_TIMEOUTS * self._plan.failure_timeout_seconds if self._handover.is_leaving else math.inf
        )
        return not self.control.is_stopped and any(
            self._host.now - follower.reported_at < timeout_seconds for follower in self.followers.list_others()
        )

    def _load_saved_version(
        self, commit_record: CommitRecord, read_initial_state: ReadInitialState, deposed: Member | None
    ) -> None:
        context, history = self._context, self._history
        on_loaded: Callable[[Tensors], None] = partial(self._start_optimizer, self._snapshot)
        if pin := select_start_pin(commit_record):
            first_step = pin.state.pinned_cut // self._plan.batches_per_step
            if not history.has_steps(range(first_step, first_step + self._snapshot.step - pin.state.step)):
                self._recomputation = Recomputation(
                    context, lambda: self._writer.confirmed, self._snapshot, pin, self._start_optimizer
                )
                self._base, on_loaded, self._transfer = pin.state, self._recomputation.start, None
                self._recomputed_cut = pin.state.pinned_cut
        commit = commit_record.commit
        self._loader = Loader(context, commit, commit_record.replicas, on_loaded, deposed=deposed) if commit else None
        if not commit_record.commit:
            self._host.run_step(read_initial_state, self._start_initial_state)

    def _start_initial_state(self, initial: tuple[StageState, Tensors | None]) -> None:
        self._snapshot = replace(initial[0], weights_term=self.term)
        if self._plan.rule == "backprop":  # Every stage starts at this cut, and its first commit pins it.
            cut = len(decode_ids(self._snapshot.applied))
            self._snapshot = replace(self._snapshot, pinned_cut=cut, initial_cut=cut)
            self._writer.propose_commit_record(replace(self._writer.proposed, common_cut=cut))
        self._start_optimizer(self._snapshot, initial[1])

    def _start_optimizer(self, state: StageState, tensors: Tensors | None) -> None:
        if self.is_fenced:
            return
        if self._recomputation:
            self._base, self._stepper, self._allocator = state, None, None
            self._recomputation = None if state is self._snapshot else self._recomputation
        self._starting_state = state
        on_optimizer = partial(self._start_stepping, state, self._host.now)
        self._host.run_step(partial(self._create_optimizer, tensors), on_optimizer)

    def _publish_recomputed(self, weights: Weights) -> None:
        if weights.step < self._snapshot.step:
            self.publisher.publish_weights(weights)

    def _start_stepping(self, state: StageState, started_at: float, optimizer: StageOptimizer) -> None:
        if self.is_fenced or state is not self._starting_state:
            return
        self._loader = None
        publish = self._publish_recomputed if self._recomputation else self.publisher.publish_weights
        transfer, self._transfer = self._transfer, None
        self._handover.setup_seconds = self._host.now - started_at
        self._stepper = Stepper(
            self._context, self.term, state, optimizer, publish, transfer.stepper if transfer else None
        )
        if transfer and state != self._snapshot:
            records = [record for record in transfer.records if record.sequence > self._snapshot.sequence]
            self._start_commit(self._stepper, state, records)
        if self._context.stage == 0:
            self._allocator = Allocator(self._context, self._snapshot, self._stepper, self._pins.list_pinned_cuts())
            self._has_unsaved_completion = self._allocator.set_common_cut(self._writer.proposed.common_cut or 0)
            self._has_unsaved_completion |= bool(self._allocator.complete.select_missing(self._early_complete))
            for follower in self.followers.members:
                self._allocator.add_complete(follower, self._early_complete)
            if transfer and transfer.allocator:
                self._allocator.load_state(transfer.allocator, self._host.now)
            if self._plan.rule == "backprop":  # The first poll may have ended, and no batch is issued without a limit.
                self._has_unsaved_completion |= self._pins.update_common_cut(self._allocator)
        if self._recomputation:
            self._host.log_event(f"recomputing the weights from step {state.step} to saved step {self.saved_step}")
        else:
            self._host.log_event(f"leading term {self.term} from step {state.step}")
        self._update_routing()  # With the ledger, it can take batches from stalled followers.
        self._send_syncs()
        record = self._writer.confirmed
        is_commit_due = not record.commit or 2 * record.count_uncommitted_terms() > UNCOMMITTED_TERMS_MAX
        if state.pinned_cut < len(self._stepper.applied) == record.common_cut and not self._stepper.is_finished:
            self._stepper.pinned_cut, is_commit_due = record.common_cut, True  # A recovery has chosen this version.
        if is_commit_due and self._committer.is_idle and not self._recomputation:
            self._commit_changes(self._stepper)

    def _remove_follower(self, follower: Follower) -> None:
        if not follower.report.member.is_standby:
            self._host.log_event(f"replica {follower.report.member.address} has left the stage", "warning")
            self._committer.is_branch_due = True
        (self.standbys.idle if follower in self.standbys.idle else self.followers.members).remove(follower)
        if self._allocator:
            self._allocator.take_back_batches(follower)
        # After a pause it may have left for a later term, which the next heartbeat detects before passes are repeated.
        self._assignment_due_at = self._get_resume_time() + self._plan.heartbeat_seconds
        if self._handover.remove_follower(follower):  # The others learn of the new term once their links close.
            self._writer.is_fenced = True
        self._update_disks()
        self._update_routing()
        self._request_syncs()

    def _handle_report(self, follower: Follower, message: Report) -> None:
        has_changed = follower.report.time_share != message.replica.time_share
        has_changed |= follower.is_silent or follower.report.is_slow != message.replica.is_slow
        has_changed |= follower.is_unresponsive
        if message.replica.is_slow and not follower.report.is_slow:
            follower.slowed_at = self._host.now
        follower.is_asked = follower.is_unresponsive = False
        was_leaving = follower.report.load.is_leaving
        has_changed |= was_leaving != message.replica.load.is_leaving
        has_changed |= follower.report.is_full != message.replica.is_full
        follower.report, follower.reported_at, follower.is_silent = message.replica, self._host.now, False
        if follower.report.load.is_leaving != was_leaving:
            self._update_disks()
        returned = follower.held if message.replica.pause == "stranded" else BitMap(message.returned)
        if allocator := self._allocator:
            count = len(allocator.complete)
            allocator.add_complete(follower, decode_ids(message.complete))
            self._has_unsaved_completion |= len(allocator.complete) > count
            allocator.take_back_batches(follower, returned)
        else:
            follower.held = follower.held - returned
            self._early_complete |= decode_ids(message.complete)
        if has_changed and (follower not in self.standbys.idle or self._update_routing()):
            self._request_syncs()

    def _handle_contribution(self, subscription: Subscription, message: Contribution) -> None:
        self._contributions.append((subscription, message))

    def _accept_contribution(self, stepper: Stepper, subscription: Subscription, message: Contribution) -> None:
        byte_count = count_bytes(message)
        if not stepper.accept_contribution(message, lambda _: subscription.return_credit(byte_count)):
            subscription.return_credit(byte_count)
            subscription.link.send(Refusal(message.kind, message.batches, self._encode_ledgers()[message.kind]))

    def _is_paused(self, stepper: Stepper) -> bool:
        return stepper.step - max(0, self.saved_step) >= self._plan.max_unsaved_steps

    def _is_commit_due(self, stepper: Stepper) -> bool:
        plan, snapshot, periods = self._plan, self._snapshot, self._committer.count_elapsed_periods()
        if unsaved_count := stepper.step - snapshot.step:
            is_awaited = unsaved_count * _COMMITS_PER_HORIZON >= plan.max_unsaved_steps or stepper.is_finished
            is_periodic = periods >= (_BACKPROP_COMMIT_PERIODS if plan.rule == "backprop" else 1)
            return is_awaited or is_periodic or self._handover.is_leaving
        if stepper.sequence != snapshot.sequence:
            is_awaited = len(stepper.accepted[Kind.FEEDBACK]) == plan.batch_count
            return is_awaited or periods >= _IDLE_COMMIT_PERIODS or self._handover.is_leaving
        if self._allocator and self._has_unsaved_completion:
            return len(self._allocator.complete) == plan.batch_count or periods >= _IDLE_COMMIT_PERIODS
        commit = self._writer.confirmed.commit
        if periods < 1 or not commit:
            return False
        # A spare replaces a failing disk only once every stage has failed to write to it.
        if self._failed_disk_ids and periods >= _DISK_TEST_PERIODS:
            return True
        return self._repairer.is_lost(commit) or not self._failed_disk_ids <= self._tested_disk_ids

    def _take_snapshot(self, stepper: Stepper, pinned_cuts: list[int]) -> tuple[StageState, list[StepRecord]]:
        state, records = stepper.take_snapshot(self._snapshot)
        if self._allocator:
            state, self._has_unsaved_completion = self._allocator.update_state(state, pinned_cuts), False
        return replace(state, upstream_id=self._poller.upstream_id), records

    def _commit_changes(self, stepper: Stepper) -> None:
        # A commit that waits serves no request with an earlier pin, which might be released before it.
        cuts = self._pins.list_pinned_cuts() if self._committer.is_idle else []
        self._start_commit(stepper, *self._take_snapshot(stepper, cuts))

    def _start_commit(self, stepper: Stepper, state: StageState, records: list[StepRecord]) -> None:
        self._snapshot = self._committer.start_commit(self._snapshot, state, records, stepper.optimizer.dump_state)
        self._tested_disk_ids = self._failed_disk_ids
        self._unsaved_records += records

    def _set_locations(self, base: Commit, changed: Commit) -> None:
        if not self._partition.is_yielding:  # The next round of repairs finds the same copies.
            self._writer.propose_commit_record(merge_locations(self._writer.proposed, base, changed))

    def _handle_saved(self) -> None:
        if (commit := self._writer.confirmed.commit) and commit.id != self._saved_id:
            self._saved_id = commit.id
            self._repairer.record_commit(commit.id)
            self._unsaved_records = [item for item in self._unsaved_records if item.sequence > commit.state.sequence]
        elif commit and self._loader:  # Only its locations have changed.
            self._loader.commit = commit
        self._committer.request_copies()
        self._send_syncs()
        if self._handover.is_exiting:
            self.prepare_exit()

    def _update_routing(self) -> bool:
        optimizer_seconds = self._stepper.optimizer_seconds if self._stepper else 0.0
        self.followers.mark_members(self._step_monitor.usual_seconds)
        has_changed = self.standbys.update_members(is_complete=self.has_members)
        accepted = self._stepper.accepted[Kind.UPDATE] if self._stepper else None
        self._router.is_sequential = self._stepper is not None and self._stepper.pass_sequence.is_sequential
        has_changed |= self._router.update_routing(
            self.followers.members, optimizer_seconds, accepted, is_complete=self.has_members
        )
        if self._allocator:
            self._allocator.take_back_late_batches(self.followers.members, self._router.routing)
        return has_changed

    def _update_disks(self) -> None:
        commit_records = self._poller.list_following_records()
        self._failed_disk_ids = frozenset(name for record in commit_records for name in record.failed_disks)
        self._tested_disk_ids &= self._failed_disk_ids
        self._committer.set_disks(
            self.followers.get_reports(),
            (report for commit_record in commit_records for report in commit_record.replicas),
            is_stopped=self.control.is_stopped,
        )

    def _encode_ledgers(self) -> list[bytes]:
        return [encode_ids(ids) for ids in (self._stepper.accepted if self._stepper else decode_ledgers(self._base))]

    def _get_first_record(self) -> CommitRecord | None:
        """Return the newest known commit record of the first stage."""
        return self._poller.first_record if self._context.stage else self._writer.confirmed

    def _request_syncs(self) -> None:
        """Lag changes many replicas at once, and a sync for each change would cost quadratic time."""
        if self._sync_due_at == math.inf:
            self._sync_due_at = self._synced_at + _SYNC_SECONDS_PER_FOLLOWER * len(self.followers.members)
            if self._sync_due_at > self._host.now:
                self._host.wake_after(self._sync_due_at - self._host.now)

    def _is_transfer_due(self) -> bool:
        """Return whether a candidate is about to take over. A table of this leader would only cause dials to it."""
        self._update_successor()
        successor, stepper = self._handover.successor, self._stepper
        is_heard = self._host.now - self._synced_at < self._plan.heartbeat_seconds
        if not (successor and successor.is_candidate and is_heard and stepper):
            return False
        return self._handover.is_transferring or self._can_transfer(stepper)

    def _send_syncs(self) -> None:
        if self._is_transfer_due():
            return
        self._synced_at, self._has_unsynced_follower = self._host.now, False
        commit = self._writer.confirmed.commit
        next_commit_record = self._poller.commit_records.get(self._context.stage + 1)
        saved = self._base if self._recomputation else commit.state if commit else StageState()
        reports = self.followers.get_reports()
        self._history.allows_inexact_replays = self._writer.confirmed.allows_inexact_replays
        self._sync = sync = Sync(
            term=self.term,
            first_term=self._first_term,
            base_term=self._base.weights_term,
            base_step=self._base.step,
            saved_step=saved.step if commit else -1,
            accepted=self._encode_ledgers(),
            saved_updates=saved.applied,
            saved_feedback=saved.fed_back,
            saved_complete=saved.complete,
            common_cut=self._writer.confirmed.common_cut or 0,
            routing=self._router.routing,
            is_lagging=self.is_lagging,
            may_shed=self._router.lacks_capacity or not self._stepper or self._is_paused(self._stepper),
            usual_capacity=self.followers.compute_usual_capacity(),
            usual_contention=self._poller.usual_contention,
            downstream=[report.member.address for report in next_commit_record.replicas] if next_commit_record else [],
            downstream_standbys=[item.address for item in next_commit_record.standbys] if next_commit_record else [],
            is_downstream_reachable=any(not report.downstream_silence_seconds for report in reports),
            is_downstream_stalled=self._poller.is_downstream_stalled,
            is_sequential=self._router.is_sequential,
            is_store_silent=self._writer.get_silence_seconds() > self._plan.failure_timeout_seconds,
            revision=self._context.witness.progress.revision,
            parent=self._context.member.address,
            children=[],
            quota=(self._context.quota.number, self._context.quota.replica_count),
            usual_stall_share=compute_usual_stall_share(self.standbys.list_followers()),
            candidates=list_candidate_addresses(self.standbys.list_followers()),
        )
        if self._context.reduction_replica_count >= self._plan.scatter_replicas_min:
            self._is_scattered |= self._history.newest_bytes >= (self._plan.scatter_bytes_min or math.inf)
        if self._is_scattered:
            sync.children, sync.reducers = self.followers.list_reducers()
        syncs = [sync] * len(reports)
        for group in () if self._is_scattered else self.followers.list_groups():
            for index in group:
                syncs[index] = replace(sync, parent=reports[group[0]].member.address, children=group)
        self._member_syncs = dict(zip(self.followers.members, syncs, strict=True))
        for follower, message in self._member_syncs.items():
            follower.link.send(message)
        self.standbys.send_due_syncs(sync)

    def _describe_commit_record(self, commit_record: CommitRecord) -> CommitRecord:
        routing, reports = self._router.routing, self.followers.get_reports()
        if (copy_count := self._repairer.copy_count) is None and self._first_term < self.term:
            copy_count = commit_record.copy_count
        shares = tuple(count / routing.ends[-1] for count in routing.list_counts()[: len(reports)])
        commit_record = replace(
            commit_record, replicas=reports, is_lagging=self.is_lagging, shares=shares, overdue=routing.overdue
        )
        commit_record = replace(commit_record, copy_count=copy_count, step_seconds=self._router.step_seconds)
        commit_record = replace(
            commit_record, has_low_disk=self._pins.has_low_disk(), time_account=self._timekeeper.account
        )
        commit_record = replace(commit_record, history_limit=self._pins.compute_history_limit())
        commit_record = replace(
            commit_record, standbys=self.standbys.list_idle_members(), is_yielding=self._partition.is_yielding
        )
        if not (stepper := self._stepper):
            loader = self._recomputation if self._recomputation and self._recomputation.loader else self._loader
            return replace(commit_record, pause_reason=loader.describe_wait() if loader else LOADING_REASON)
        reason = self._committer.describe_stall()
        if self._recomputation:
            reason = self._recomputation.describe_wait()
        elif self._partition.is_yielding:
            reason = "the leader is cut off from most workers, and waits for one of them to take over"
        elif not reason and self._handover.is_leaving:
            reason = "the leader is handing over"
        elif not reason and self._is_paused(stepper):
            reason = f"max_unsaved_steps={self._plan.max_unsaved_steps} steps are not yet saved"
        feedback_step = stepper.step - stepper.staleness_steps
        commit_record = replace(commit_record, step=stepper.step, feedback_step=feedback_step, pause_reason=reason)
        failed_disks = self._committer.list_failed_disks()
        commit_record = replace(
            commit_record, optimizer_seconds=stepper.optimizer_seconds, is_draining=stepper.is_draining
        )
        return replace(commit_record, metrics=stepper.metrics, warning=stepper.warning, failed_disks=failed_disks)

    def _handle_poll(self, records: Iterable[CommitRecord]) -> None:
        other_seconds = [record.step_seconds for record in self._poller.commit_records.values()]
        self.standbys.compare_stages(other_seconds + [self._poller.upstream_step_seconds] * bool(self._context.stage))
        self._timekeeper.handle_poll(self.control, records)
        self._router.upstream_step_seconds = self._poller.upstream_step_seconds
        self._update_disks()
        self._keeper.handle_tick(self._writer.confirmed.epoch, self._committer.list_candidates())
        self._committer.request_copies()
        if self._handover.is_transferring:
            return
        if self._stepper:
            self._stepper.update_metrics()
        if self._plan.rule == "backprop":
            self._has_unsaved_completion |= self._pins.update_common_cut(self._allocator)
        if self._allocator and self._stepper and not self._recomputation:
            self._has_unsaved_completion |= self._allocator.place_cut(
                self.control, self.followers.members, self._pins.list_pinned_cuts(), can_save=self._committer.can_save()
            )
            self._pins.update_sample(self._allocator, self._stepper)
