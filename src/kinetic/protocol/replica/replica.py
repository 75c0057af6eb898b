"""A replica's data path: forward passes, late backward passes and recovery.

An attempt computes each of its sums once. If one is lost, or its weights are rolled back, the attempt is dropped and
its sender is told. A sender that still has its output sends that again, and any other drops its own attempt in turn,
back to the data. Ledgers make the repeated passes harmless. An attempt is reported complete once its batch is saved in
this stage's ledgers and complete downstream, so one that ends at the first stage is complete at every stage.

The leader refuses a whole feedback sum if it repeats one batch. A replay therefore must not overtake the earlier
attempt's feedback at other stages, or each refusal would cause several more. So an attempt that has lost only its
feedback restarts once it is complete downstream, or once its stage cannot step without feedback.
"""

import heapq
import math
import zlib
from collections import Counter
from functools import partial

from kinetic.interfaces import StageModel
from kinetic.protocol.context import Context
from kinetic.protocol.invariants import require_empty
from kinetic.protocol.ledger import EMPTY_IDS, Ledger
from kinetic.protocol.messages import Backward, Kind, Route, Sync
from kinetic.protocol.records import TAG, Pause, ReplicaReport, get_short_term
from kinetic.protocol.replica.attempt import Attempt, Version
from kinetic.protocol.replica.buffer import Buffer, Spill
from kinetic.protocol.replica.contributor import Contributor
from kinetic.protocol.replica.gradient_queue import GradientQueue
from kinetic.protocol.replica.history import WeightsHistory
from kinetic.protocol.replica.inbox import HopInbox, SourceInbox
from kinetic.protocol.replica.outbox import Outbox
from kinetic.protocol.replica.passes import ForwardResult, Passes
from kinetic.protocol.replica.speed import PassKind, SpeedMeter
from kinetic.protocol.routing import Routing

# True gradients arrive in a burst after an outage. At this many for each forward pass it drains, and steps continue.
_BACKWARD_RATIO = 1.5
_RECONNECT_TIMEOUTS = 2  # after an outage of the whole stage, a dial in progress must time out and be repeated
_START_TIMEOUTS = 8
_READ_BATCHES_MAX = 16  # whose examples wait for their forward passes, outside the buffer
_CUT_REPLAY_STEPS_MAX = 50  # a batch that is replayed with weights this much newer no longer announces its cut


class Replica:
    def __init__(self, context: Context, model: StageModel, spill: Spill | None) -> None:
        plan = context.plan
        self._context, self._plan, self._host = context, plan, context.host
        self._is_last = context.stage == plan.stage_count - 1
        self._has_predictor = plan.has_predictor(context.stage)
        self._updates_on_forward = self._has_predictor or self._is_last
        self.inbox = (HopInbox if context.stage else SourceInbox)(plan, self._drop_attempt, self._is_replay)
        self._outbox = Outbox(
            context,
            on_gradient=self._handle_gradient,
            on_complete=self._handle_complete,
            on_lost=self._handle_lost,
            on_lag_change=self._relay_lag_change,
        )
        self._buffer = Buffer(plan, spill)
        self._passes = Passes(context, model, self._buffer)
        self.history = WeightsHistory(context, spill)
        on_loss = partial(self._restart_lost_attempts, Kind.UPDATE)
        self._contributor = Contributor(context, model, on_loss, self.history.add_weights)
        self._meter = SpeedMeter(context)
        self._sync: Sync | None = None
        self._attempts: dict[Attempt, None] = {}  # from the start of the forward pass until completion
        # The last stage needs no credit for gradients: each precedes the credit for a further batch on its link.
        self._returnable = GradientQueue(self.inbox.has_gradient_credit)
        self._interim = GradientQueue(self.inbox.has_gradient_credit)
        self._finishing: list[Attempt] = []  # waits only for this stage's ledgers
        self.term, self._is_listed = 0, not context.member.is_standby
        self._saved_step, self._common_cut = -1, 0
        self._saved_updates, self._saved_feedback = Ledger(EMPTY_IDS), Ledger(EMPTY_IDS)
        self._has_started = self._is_leader_silent = self.is_stranded = self.has_saved_batch = False
        self._added_at = context.host.now  # the end of the last pass that added to the update
        self._reconnect_deadline = -math.inf
        self.time_share = 1.0  # see `ReplicaReport`
        self.blocked_at = math.inf  # since when other work occupies the pass thread, which makes the replica overdue
        self._had_lag_downstream, self._lag_change_quota = False, 0
        self._backward_quota = 0.0
        self._replay_quota = 0
        self.forward_count = self._interim_count = self._restart_count = self._replay_count = 0
        self._round_trips: Counter[int] = Counter()

    @property
    def leader_heard_at(self) -> float:
        return self._contributor.received_at

    @property
    def is_idle(self) -> bool:
        """Whether it is a standby that the routing table does not list, and that has finished its work."""
        return not (self._is_listed or self._attempts or len(self.inbox) or self._contributor.has_sums or self.is_busy)

    @property
    def is_slow(self) -> bool:
        return self._host.detector.is_slow

    @property
    def is_full(self) -> bool:
        """See `ReplicaReport`."""
        is_lagged = self._has_predictor and self._outbox.has_lag_downstream
        return is_lagged and self._get_pause(self._contributor.version) == "buffer"

    @property
    def is_busy(self) -> bool:
        return self._meter.is_running

    def handle_sync(self, message: Sync, leader_address: str) -> None:
        self.history.handle_sync(message, leader_address)
        self._meter.usual_capacity = message.usual_capacity
        self._host.detector.set_usual_stall_share(message.usual_stall_share)
        if message.usual_contention:
            self._host.detector.set_usual_contention(message.usual_contention)
        previous_term, self.term = self.term, message.term
        if previous_term < message.first_term:
            retained_step = min(self._saved_step, message.base_step - 1)
            for attempt in list(self._attempts):
                is_ancestor = attempt.weights_term == message.base_term and attempt.weights_step <= message.base_step
                if attempt.weights_step > retained_step and not is_ancestor:
                    self._restart_attempt(attempt)
        has_new_table = self._sync is not None and message.routing.version > self._sync.routing.version
        self._sync, self._saved_step, self._is_leader_silent = message, message.saved_step, False
        self._common_cut, saved_updates = message.common_cut, Ledger(message.saved_updates)
        if not self.has_saved_batch:  # A replay of a batch that was saved before is no progress.
            saved = (attempt.batch for attempt in self._attempts if attempt.batch in saved_updates)
            self.has_saved_batch = any(batch not in self._saved_updates for batch in saved)
        self._saved_updates, self._saved_feedback = saved_updates, Ledger(message.saved_feedback)
        address, addresses = self._context.member.address, message.routing.addresses
        self._is_listed = address in addresses
        self._has_started |= self._context.member.is_standby and message.saved_step > 0
        self._contributor.handle_sync(message, leader_address, needs_weights=self._is_listed or bool(self._attempts))
        rank = addresses.index(address) if self._is_listed else zlib.crc32(address.encode())
        skips_steps = message.routing.skips_steps
        self._outbox.set_members(rank, message.downstream, message.downstream_standbys, skips_steps=skips_steps)
        self._announce_route()
        if (
            has_new_table or self.is_full or not self._is_listed
        ):  # A batch may have been on its way when the table changed.
            self._return_surplus(message.routing)
        if self._is_listed and self._host.load.is_leaving and not message.routing.get_count(address):
            self._return_unfinished_attempts()
        if (version := self._contributor.version) and version.message.needs_feedback:
            self._restart_lost_attempts(Kind.FEEDBACK)
        finishing, self._finishing = self._finishing, []
        for attempt in finishing:
            self._finish_attempt(attempt)
        if isinstance(self.inbox, SourceInbox):
            self.inbox.forget_batches(Ledger(message.saved_complete))

    def handle_verdict(self) -> None:
        """Tell the senders at once, since a large stage's slow leader needs long to make a new table."""
        if self._context.is_large:
            self._announce_route()

    def handle_leader_close(self) -> None:
        """Start no forward pass until a sync or weights arrive, since a rollback would repeat it."""
        self._is_leader_silent, self._contributor.received_at = True, -math.inf

    def handle_tick(self, *, is_leader_silent: bool, is_leader_lost: bool, is_downstream_reachable: bool) -> None:
        """A replica that alone cannot reach its leader or the next stage leaves its batches to the others."""
        now, timeout = self._host.now, self._plan.failure_timeout_seconds
        is_silent = self._get_silence_seconds() > timeout
        if is_silent and not (is_downstream_reachable or is_leader_silent):
            self._reconnect_deadline = now + _RECONNECT_TIMEOUTS * timeout
        is_cut_off = is_silent and is_downstream_reachable and now > self._reconnect_deadline
        is_blocked = self._host.detector.is_input_blocked or self._host.detector.is_output_blocked
        self.is_stranded = is_leader_lost or is_cut_off or is_blocked
        if self.is_stranded:
            self.inbox.give_up_attempts()
        version = self._contributor.version
        self._meter.take_sample(version.message.step if version else None)
        self._is_leader_silent, self._lag_change_quota = is_leader_silent, 2  # one change each way
        self._buffer.retry_spill(self._host)
        self._outbox.handle_tick(is_heartbeat_overdue=self._sync is not None and self._sync.is_downstream_stalled)
        self._announce_route()
        if isinstance(self.inbox, HopInbox):
            self.inbox.send_acknowledgements()

    def start_work(self) -> None:
        """Send the sums that are due and start the next pass, unless one is running."""
        contributor, version = self._contributor, self._contributor.version
        if self._plan.rule == "backprop":
            self.history.limit_bytes(self._buffer.free_bytes, self._buffer.free_memory_bytes)
            self._buffer.history_bytes = self.history.byte_count if self.history.is_leading() else 0
            while (oldest := self.inbox.get_oldest()) and oldest.batch < self._common_cut:  # every stage has saved it
                self.inbox.pop_attempt(oldest)
                self.inbox.report_complete(oldest)
        if self._meter.is_running or not (self._has_started or (version and self._start_chain(version))):
            return
        attempt = self._select_forward(version) if version else None
        if attempt and version:
            version = self._select_version(attempt, version)
            attempt = attempt if version else None
        returnable, has_interim = self._returnable.find_next(), self._interim.find_next() is not None
        has_backward = has_interim or returnable is not None
        is_adding = has_backward
        if self._updates_on_forward:  # a replay adds nothing, so the open update does not wait for it
            is_adding = attempt is not None and not self._is_replay(attempt.batch)
        elif returnable and not contributor.is_open_step(returnable.step):
            contributor.send_update(self._buffer.recorded_bytes, is_final=True)  # each step has its own sums
            has_backward = not contributor.has_open_update
        is_final = contributor.is_mid_share and not is_adding and self._is_share_final(version)
        contributor.send_update(self._buffer.recorded_bytes, is_final=is_final)
        if is_adding and self._updates_on_forward and contributor.is_update_full:  # it awaits credit
            attempt = None
        contributor.send_corrections(self._buffer.recorded_bytes, is_idle=not (attempt or has_backward))
        is_mid_step = self._updates_on_forward and is_adding and contributor.has_open_update
        is_backward_due = (has_interim or self._backward_quota >= 1) and not is_mid_step
        if attempt and version and not (has_backward and (is_backward_due or _is_early(attempt, version))):
            self._start_forward(attempt, version)
        elif has_backward:
            self._start_backward()
        elif self._plan.reads_ahead and not (self._context.stage or contributor.has_open_update):
            self._start_read()

    def create_report(self, *, has_leader: bool) -> ReplicaReport:
        version, awaited = self._contributor.version, next(iter(self._buffer.attempts), None)
        return ReplicaReport(
            member=self._context.member,
            pause=self._get_pause(version if has_leader else None),
            buffer_bytes=self._buffer.byte_count,
            inbox_batches=len(self.inbox),
            outbox_batches=len(self._outbox),
            oldest_feedback_steps=max(0, version.message.step - awaited.weights_step) if version and awaited else 0,
            downstream_silence_seconds=math.ceil(10 * self._get_silence_seconds()) / 10,
            forward_count=self.forward_count,
            interim_count=self._interim_count,
            restart_count=self._restart_count,
            replay_count=self._replay_count,
            round_trips=dict(self._round_trips),
            load=self._host.load,
            capacity=self._meter.capacity,
            slowdown=self._host.detector.slowdown,
            pass_share=self._meter.pass_share,
            overhead_share=self._meter.overhead_share,
            running_seconds=max(self._meter.running_seconds, self._host.now - self.blocked_at),
            longest_pass_seconds=self._meter.longest_seconds,
            is_shedding=self._is_shedding(),
            time_share=self.time_share,
            noise_seconds=self._host.detector.noise_seconds,
            is_full=self.is_full,
            has_attempts=bool(self._attempts),
            stall_share=round(self._host.detector.stall_share, 3),
            long_stall_share=round(self._host.detector.long_stall_share, 3),
        )

    def get_wait_reason(self) -> str | None:
        """Return why no pass runs. With "ready", one could, but the process is handling other events."""
        version, oldest = self._contributor.version, self.inbox.get_oldest()
        if self.is_busy:
            return None
        if self._returnable.find_next() or self._interim.find_next():
            return "ready"
        if oldest and version and self._can_forward(oldest, version):
            return "credit" if self._contributor.is_update_full else "ready"
        return self._get_pause(version) or ("credit" if self._returnable else "weights" if oldest else "input")

    def check_invariants(self) -> None:
        self._buffer.check_invariants()
        require_empty("dropped batches", [attempt.batch for attempt in self._attempts if attempt.is_dropped])
        require_empty("buffered batches", [item.batch for item in self._buffer.attempts if item not in self._attempts])
        lost_batches = [attempt.batch for attempt in self._attempts if self._has_lost_sum(attempt, Kind.UPDATE)]
        require_empty("batches with lost updates", lost_batches)
        sent = [attempt for attempt in self._attempts if attempt.ticket >= 0 and not attempt.is_complete_downstream]
        self._outbox.check_invariants(sent)

    def _get_pause(self, version: Version | None) -> Pause | None:
        if self.is_stranded or not version:
            return "stranded" if self.is_stranded else "leader"
        oldest = self.inbox.get_oldest()
        if oldest and self._can_forward(oldest, version):
            return None
        if not self._has_space(version):
            return "buffer"
        if oldest and not self._is_in_window(oldest, version):  # `needs_feedback` stays set until the next step
            return "window"
        if not (weights := version.message).needs_feedback:
            return None
        is_last_step = self._plan.awaits_all_feedback(weights.step_limit - 1)
        return "staleness" if weights.is_trusted and not is_last_step else "feedback"

    def _get_silence_seconds(self) -> float:
        return 0.0 if self._is_last else self._outbox.get_silence_seconds()

    def _start_chain(self, version: Version) -> bool:
        """A new chain starts from its end, so that the first gradients are not late by the stages' loading time.

        A stage that is still missing after `_START_TIMEOUTS` counts as cut off.
        """
        is_missing = self._get_silence_seconds() > _START_TIMEOUTS * self._plan.failure_timeout_seconds
        self._has_started = self._is_last or version.message.step > 0 or self._outbox.is_connected or is_missing
        self._announce_route()
        return self._has_started

    def _relay_lag_change(self) -> None:
        """A change arrives over several links at different times, so without a limit each hop would multiply it."""
        if self._outbox.has_lag_downstream != self._had_lag_downstream and self._lag_change_quota:
            self._lag_change_quota -= 1
            self._announce_route()

    def _announce_route(self) -> None:
        if self._has_started and self._sync and isinstance(self.inbox, HopInbox):
            is_waiting = self._get_pause(self._contributor.version) == "window"  # so its speed is not the limit
            is_waiting &= len(self._sync.routing.addresses) <= self._context.replica_count  # or for a standby's host
            is_lagging = (self._sync.is_lagging and not is_waiting) or self._is_leader_silent
            self._had_lag_downstream = self._outbox.has_lag_downstream
            has_lag_downstream = self._outbox.has_lag_downstream and not self._is_last
            flags = is_lagging, has_lag_downstream, self.is_slow and self._context.is_large
            self.inbox.announce_route(Route(self._sync.routing, *(flag and self._is_listed for flag in flags)))

    def _return_surplus(self, routing: Routing) -> None:
        """A replica whose share has fallen by more than half does not keep the other replicas' steps waiting."""
        address = self._context.member.address
        share = routing.get_count(address) / routing.cycle_steps
        for attempt in self.inbox.list_queued():
            if 2 * share < attempt.share and routing.select_replica(attempt.batch)[0] != address:
                self.inbox.return_attempt(attempt)

    def _return_unfinished_attempts(self) -> None:
        """An exiting process runs no pass and takes no sum, so the others would wait until its links have closed."""
        for attempt in list(self._attempts):
            if not (attempt.is_returned and attempt.batch in self._saved_updates):
                self.inbox.return_attempt(attempt)

    def _is_share_final(self, version: Version | None) -> bool:
        """Return whether to stop waiting for the rest of a share, which a failure or a new table may have rerouted."""
        seconds_max = max(self._plan.failure_timeout_seconds, self._meter.get_batch_seconds())
        batch_seconds = min(1 / (self._meter.capacity or math.inf), seconds_max)  # A hung pass lowers the capacity.
        if self._contributor.timer.has_expired(self._added_at, self._plan.tick_seconds / 2, batch_seconds):
            return True
        return not (self._has_space(version) if self._updates_on_forward else self._buffer.attempts)

    def _is_shedding(self) -> bool:
        """A lagging stage skips its synthetic passes and steps from late gradients, provided that those arrive.

        So does the standby of a sole replica in a shared process, which would otherwise slow the whole chain.
        """
        is_lagging = self.is_slow and self._sync is not None and self._sync.may_shed
        is_lagging |= self.time_share < 1 and self._context.replica_count == 1 and self._context.member.is_standby
        can_shed = self._plan.allows_shedding and self._has_predictor
        return is_lagging and can_shed and not self._outbox.has_lag_downstream

    def _has_space(self, version: Version | None, attempt_count: int = 1) -> bool:
        return self._buffer.has_space(None if self._is_last else version, attempt_count)

    def _is_in_window(self, attempt: Attempt, version: Version) -> bool:
        if not self._has_predictor:
            return True
        is_overlap = _is_early(attempt, version) and version.message.allows_overlap
        if is_overlap and not self._outbox.admits_overlap(attempt.step):
            return False
        return self._outbox.admits_step(attempt.step)

    def _can_forward(self, attempt: Attempt, version: Version) -> bool:
        weights = version.message
        if _is_early(attempt, version):
            follows_cut = any(cut <= attempt.batch for cut in attempt.cuts)
            if attempt.step > weights.step_limit or follows_cut or not weights.allows_overlap:
                return False
        if not self._has_space(version) and attempt.step >= self._buffer.get_oldest_step():
            return False
        return self._is_in_window(attempt, version)

    def _is_replay(self, batch: int) -> bool:
        return not self._contributor.needs_batch(Kind.UPDATE, batch)

    def _select_forward(self, version: Version) -> Attempt | None:
        """Take the oldest batch, but alternate between replays and new steps while the buffer has space for both."""
        if self._is_leader_silent and self._contributor.is_leader_overdue(self._meter.longest_seconds):
            return None
        is_new_due = self.inbox.has_replays and (not self._replay_quota or self._contributor.is_mid_share)
        if is_new_due and self._buffer.attempts and self._has_space(version, len(self.inbox)):
            attempt = self.inbox.get_oldest(is_new=True)
            if attempt and not _is_early(attempt, version) and self._can_forward(attempt, version):
                return attempt
        attempt = self.inbox.get_oldest()
        return attempt if attempt and self._can_forward(attempt, version) else None

    def _select_version(self, attempt: Attempt, newest: Version) -> Version | None:
        """Return None while a replay waits for the weights of its own step, or for their space."""
        weights = self.history.find_weights(attempt.step, newest.message)
        if weights is newest.message:
            return newest
        version = self._buffer.find_version(weights) if weights else None
        return version if version and self._can_forward(attempt, version) else None

    def _start_read(self) -> None:
        """Use the wait for the next weights. The forward pass reads its examples itself if there was no time."""
        queued = heapq.nsmallest(_READ_BATCHES_MAX, self.inbox.list_queued(), key=lambda item: item.batch)
        if attempt := next((item for item in queued if item.step == queued[0].step and not item.read_clocks), None):
            self._meter.start_pass()
            self._passes.run_read(attempt, partial(self._finish_read, attempt))

    def _finish_read(self, attempt: Attempt, examples: object) -> None:
        attempt.examples, attempt.read_clocks = examples, self._meter.suspend_pass()

    def _start_forward(self, attempt: Attempt, version: Version) -> None:
        self.inbox.pop_attempt(attempt)
        while not self._has_space(version):  # it holds later steps only
            self._restart_attempt(self._buffer.select_eviction())
        plan, contributor, weights = self._plan, self._contributor, version.message
        attempt.weights_term, attempt.weights_step = weights.weights_term, weights.step
        self._attempts[attempt] = None
        self._replay_count += (is_replay := self._is_replay(attempt.batch))
        self._replay_quota = max(0, self._replay_quota + (-1 if is_replay else 1)) if self.inbox.has_replays else 0
        if self._has_predictor and weights.step_limit > attempt.step + _CUT_REPLAY_STEPS_MAX:
            attempt.cuts = ()  # later stages would pin weights that fit this stage's present ones, not its pin
        if plan.interim_backlog_steps is not None and self._has_predictor and self._context.stage:
            is_backlogged = self._outbox.get_backlog_steps(attempt.step) >= plan.interim_backlog_steps
            attempt.has_interim = is_backlogged and self.inbox.has_gradient_credit(attempt)
        accumulate = self._updates_on_forward and contributor.claim_batch(Kind.UPDATE, attempt)
        is_shedding = accumulate and not attempt.has_interim and self._is_shedding()
        self._backward_quota = self._backward_quota + _BACKWARD_RATIO if self._returnable else 0.0
        self._meter.start_pass(attempt.read_clocks)
        on_result = partial(self._finish_forward, attempt, version, is_replay=is_replay, is_shedding=is_shedding)
        self._passes.run_forward(attempt, version, accumulate, is_shedding, on_result)

    def _finish_forward(
        self, attempt: Attempt, version: Version, result: ForwardResult, *, is_replay: bool, is_shedding: bool
    ) -> None:
        payload, output, saved_context, _ = result
        kind: PassKind = (
            "replay"
            if is_replay
            else "headless"
            if saved_context is not None and saved_context.is_head_unused
            else "forward"
        )
        self._meter.finish_pass(None if is_shedding else kind, len(payload) + len(output))
        self.forward_count, attempt.examples = self.forward_count + 1, None
        if self._updates_on_forward:
            self._added_at = self._host.now
        if attempt.is_dropped:
            return
        attempt.payload, attempt.output, attempt.saved_context, interim = result
        attempt.forwarded_at = self._host.now
        self._buffer.add_attempt(attempt, None if self._is_last else version)
        while self._buffer.is_overfull:
            self._restart_attempt(self._buffer.select_eviction())
        if attempt not in self._attempts:
            return
        if self._is_last:
            attempt.is_complete_downstream = True
            attempt.tags = TAG.pack(get_short_term(attempt.weights_term), attempt.weights_step)
            self._release_gradient(attempt, attempt.output)
            return
        self._outbox.submit_attempt(attempt)
        attempt.has_interim = bool(interim)  # a head without trust sends none, and lets later ones through
        if interim:
            self._interim_count += 1
            self._return_gradient(attempt, interim, None)

    def _handle_gradient(self, attempt: Attempt, message: Backward) -> None:
        if message.tags is not None:
            attempt.gradient, attempt.output = message.gradient, b""
            attempt.tags = TAG.pack(get_short_term(attempt.weights_term), attempt.weights_step) + message.tags
            if self._has_predictor and self._plan.lead_fraction_max:
                backlog_steps = self._outbox.measure_lasting_backlog(attempt.step)
                self._contributor.backlog_steps = max(message.backlog_steps, backlog_steps)
            if self._returnable and self._buffer.is_spilling:
                self._passes.spill_gradient(attempt)
            self._returnable.add_attempt(attempt)
        # An interim gradient stops at the previous backlogged boundary.
        elif not attempt.has_interim and self._buffer.add_interim(attempt, message.gradient):
            attempt.has_interim = True
            self._interim.add_attempt(attempt)

    def _start_backward(self) -> None:
        while attempt := (interim := self._interim.find_next()) or self._returnable.find_next():
            if is_interim := interim is not None:
                self._interim.pop_attempt(attempt)
                gradient, kind, is_obsolete = attempt.interim_gradient, Kind.INTERIM, attempt.gradient is not None
            else:
                self._returnable.pop_attempt(attempt)
                gradient, is_obsolete = attempt.gradient or b"", False
                kind = Kind.FEEDBACK if self._has_predictor else Kind.UPDATE
                self._backward_quota = max(0.0, self._backward_quota - 1)
            if not (attempt.is_dropped or is_obsolete):
                self._meter.start_pass()
                accumulate = self._contributor.claim_batch(kind, attempt)
                on_result = partial(self._finish_backward, attempt, kind, accumulate, len(gradient))
                self._passes.run_backward(attempt, gradient, accumulate, is_interim, on_result)
                return
            self._buffer.release_interim(attempt)
        self.start_work()

    def _finish_backward(self, attempt: Attempt, kind: Kind, is_whole: bool, input_bytes: int, gradient: bytes) -> None:
        self._meter.finish_pass("backward" if is_whole else None, input_bytes + len(gradient))
        if kind == Kind.UPDATE:
            self._added_at = self._host.now
        if attempt.is_dropped:
            return
        if kind == Kind.INTERIM:
            self._buffer.release_interim(attempt)
            self._return_gradient(attempt, gradient, None)
        else:
            self._release_gradient(attempt, gradient)

    def _return_gradient(self, attempt: Attempt, gradient: bytes, tags: bytes | None) -> None:
        if isinstance(self.inbox, HopInbox):
            self.inbox.return_gradient(attempt, gradient, tags, self._contributor.backlog_steps)
        elif tags is not None:
            milliseconds = max(1.0, 1000 * (self._host.now - attempt.forwarded_at))
            self._round_trips[int(8 * math.log2(milliseconds))] += 1

    def _release_gradient(self, attempt: Attempt, gradient: bytes) -> None:
        self._return_gradient(attempt, gradient, attempt.tags)
        self._buffer.release_attempt(attempt)
        attempt.is_returned = True
        self._finish_attempt(attempt)

    def _handle_complete(self, attempt: Attempt) -> None:
        attempt.is_complete_downstream = True
        if attempt.gradient is None and not attempt.is_returned:  # it precedes the common cut, and ran no further
            self._drop_attempt(attempt)
            self.inbox.report_complete(attempt)
        else:
            self._finish_attempt(attempt)

    def _finish_attempt(self, attempt: Attempt) -> None:
        if attempt.is_dropped or not (attempt.is_returned and attempt.is_complete_downstream):
            return
        is_saved = attempt.batch in self._saved_updates
        is_saved &= not self._has_predictor or attempt.batch in self._saved_feedback
        if attempt.batch < self._common_cut if self._plan.rule == "backprop" else is_saved:
            del self._attempts[attempt]
            self.has_saved_batch = True
            self.inbox.report_complete(attempt)
        elif self._has_lost_sum(attempt, Kind.FEEDBACK):
            self._restart_attempt(attempt)
        else:
            self._finishing.append(attempt)

    def _handle_lost(self, attempt: Attempt) -> None:
        if attempt.gradient is None and not attempt.is_returned:
            self._outbox.submit_attempt(attempt)
        else:
            self._restart_attempt(attempt)

    def _has_lost_sum(self, attempt: Attempt, kind: Kind) -> bool:
        return kind in attempt.kinds and self._contributor.needs_batch(kind, attempt.batch)

    def _restart_lost_attempts(self, kind: Kind) -> None:
        """A lost interim gradient needs no replay: the true gradient then corrects the synthetic one."""
        sync = self._sync
        is_excluded = sync and sync.is_sequential and not sync.routing.get_count(self._context.member.address)
        for attempt in [attempt for attempt in self._attempts if self._has_lost_sum(attempt, kind)]:
            # A replica of the first stage would repeat the batch itself, and the leader would refuse it again.
            (self.inbox.return_attempt if is_excluded else self._restart_attempt)(attempt)

    def _restart_attempt(self, attempt: Attempt) -> None:
        self._drop_attempt(attempt)
        self.inbox.report_lost(attempt)

    def _drop_attempt(self, attempt: Attempt) -> None:
        """The queues skip a dropped attempt. Sums that it has accumulated stay valid."""
        attempt.is_dropped = True
        self._restart_count += self._attempts.pop(attempt, True) is None
        self._outbox.cancel_attempt(attempt)
        self._buffer.release_attempt(attempt)


def _is_early(attempt: Attempt, version: Version) -> bool:
    """Return whether the step before the attempt's has yet to produce its weights."""
    return attempt.step >= version.message.step_limit
