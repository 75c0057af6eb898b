"""Finds the stage's leader through the store, and replaces one that hands over, fails a probe or stops its heartbeat.

Timeouts decide only when a replica tries. The compare-and-swap decides whether it may, so safety needs no clock.
"""

import math
from collections.abc import Callable
from functools import partial

import msgspec
from msgspec.structs import replace

from kinetic.errors import KineticError
from kinetic.protocol.context import Context
from kinetic.protocol.host import Records
from kinetic.protocol.messages import Handover, Sync
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import (
    CONTROL_KEY,
    LOADING_REASON,
    UNCOMMITTED_TERMS_MAX,
    CommitRecord,
    Control,
    Member,
    get_commit_record_key,
)
from kinetic.protocol.recovery.witness import SavedProgress
from kinetic.protocol.stage.leader_probe import LeaderProbe

MISSED_HEARTBEAT_COUNT = 3
STORE_SILENCE_TIMEOUTS = 4  # a leader that its replicas still hear is replaced after this many failure timeouts
_WORKING_TIMEOUT_RATIO = 16  # bounds the extension of the isolation timeout, since a stall may have other causes
_VACANCY_TIMEOUTS = 8  # for which a standby that has heard no leader leaves a stage to its own machines
OVERDUE_PASS_COUNT = 4  # a worker whose link is open may be silent for this many of the longest passes


def compute_silence_timeout(plan: Plan, longest_pass_seconds: float) -> float:
    """Return for how long a healthy worker may send nothing. `longest_pass_seconds` is 0 if no pass has ended."""
    return max(MISSED_HEARTBEAT_COUNT * plan.heartbeat_seconds, OVERDUE_PASS_COUNT * (longest_pass_seconds or math.inf))


class Election:
    def __init__(
        self,
        context: Context,
        on_leader: Callable[[int, str], None],
        on_elected: Callable[[CommitRecord, int, Handover | None, Member | None], None],
    ) -> None:
        self._context, self._plan, self._host = context, context.plan, context.host
        self._key = get_commit_record_key(context.stage)
        self._on_leader, self._on_elected = on_leader, on_elected
        self.control = Control()
        self.offered_term = 0  # the term whose leader has asked this replica to take over
        self._offer: Handover | None = None
        self.successor: Member | None = None  # whom the leader has named, until its first sync or a closed link
        self._probe = LeaderProbe(context)
        # A leader whose pass holds the interpreter lock writes no heartbeat, but its links and new dials stay open.
        self.suspected_term = 0  # the term whose leader's link has closed, or who says that it cannot reach the store
        self._is_busy = self._was_silent = self.is_claiming = False
        self._polled_at = self._suspended_until = float("-inf")
        self._revision, self._unchanged_since = -1, context.host.now
        self._progress: tuple[int, int] | None = None  # the term and step of a leader that this replica cannot reach
        self._progressed_at = self._worked_at = context.host.now
        self._isolation_timeout_min = STORE_SILENCE_TIMEOUTS * context.plan.failure_timeout_seconds
        self._isolation_timeout, self._saved_at = self._isolation_timeout_min, -math.inf
        self._synced_saved_step = -1  # the highest that a leader has announced

    @property
    def has_transferred_steps(self) -> bool:
        """Whether it holds the unsaved steps of a leader, whose term it has yet to claim."""
        return self._offer is not None and len(self._offer.data) > 0

    def record_sync(self, sync: Sync) -> None:
        self._progress, self._was_silent = None, False
        self._probe.record_sync()
        if sync.revision > self._context.witness.progress.revision:
            self._host.continuity.record_contact(self._host.now)
        self._context.witness.record_progress(sync.term, sync.saved_step, sync.revision)
        if (step_count := sync.saved_step - self._synced_saved_step) > 0:
            step_seconds, self._saved_at = (self._host.now - self._saved_at) / step_count, self._host.now
            self._isolation_timeout = max(self._isolation_timeout_min, min(self._isolation_timeout, 2 * step_seconds))
        self._synced_saved_step = max(self._synced_saved_step, sync.saved_step)

    def suspend_claims(self, seconds: float) -> None:
        self._suspended_until = max(self._suspended_until, self._host.now + seconds)

    def record_deposal(self) -> None:
        self._probe.backoff.add_failure(self._host.now)
        self.suspend_claims(2 * self._plan.failure_timeout_seconds)

    def accept_offer(self, term: int, offer: Handover) -> None:
        if term > self.offered_term:
            self.offered_term, self._offer = term, offer
            self.poll_now()

    def poll_now(self) -> None:
        """Read the commit record at once, or after the request that is in flight."""
        self._polled_at = -math.inf
        self.poll_store(is_leader_heard=False)

    def poll_store(self, *, is_leader_heard: bool, is_leader_silent: bool = False) -> None:
        """Call it only while the leader is in doubt, so that store traffic does not grow with the replicas."""
        plan, now = self._plan, self._host.now
        # In an outage of the store every replica of the job polls, so those whose leader answers do it slowly.
        period_seconds = plan.heartbeat_seconds * (3 if is_leader_heard else 0.5)
        is_due = now - self._polled_at >= period_seconds or (is_leader_silent and not self._was_silent)
        if self._is_busy or self.is_claiming or not is_due:
            return
        is_slow = self._host.detector.is_slow  # then it lets the others claim the term first
        timeout = MISSED_HEARTBEAT_COUNT * plan.heartbeat_seconds * (2 if is_slow else 1)
        if self._context.member.is_standby and self._context.replica_count > 1:  # the stage's own replicas go first
            timeout += plan.failure_timeout_seconds
        if is_leader_heard:
            timeout = STORE_SILENCE_TIMEOUTS * plan.failure_timeout_seconds
        self._is_busy, self._polled_at, self._was_silent = True, now, is_leader_silent
        on_records = partial(self._handle_records, timeout, self._context.witness.progress, is_leader_silent)
        self._host.read_records([self._key, CONTROL_KEY], on_records)

    def _handle_records(self, timeout: float, known: SavedProgress, is_silent: bool, records: Records | None) -> None:
        member, now = self._context.member, self._host.now
        self._is_busy = False
        if records is None or self.is_claiming:
            self._revision = -1  # an outage of the store does not count against the leader
            return
        if self._polled_at == -math.inf:  # The record may be older than the event that has asked for it.
            self.poll_now()
            return
        if CONTROL_KEY in records:
            self.control = msgspec.msgpack.decode(records[CONTROL_KEY][0], type=Control)
        may_claim = member.can_lead and self._suspended_until < math.inf
        may_claim &= not self.control.is_stopped  # a new term would discard the steps that the leader is saving
        value, revision = records.get(self._key, (None, 0))
        commit_record = msgspec.msgpack.decode(value, type=CommitRecord) if value else None
        known.require_current_record(commit_record, revision)
        self._context.witness.record_progress(0, -1, revision)
        self._host.continuity.record_contact(now)
        if not commit_record:
            if may_claim and not member.is_standby:
                self._claim_term(CommitRecord(1, member), 0)
            return
        if revision != self._revision:
            self._revision, self._unchanged_since = revision, now
        is_own, is_dead = (
            commit_record.leader.worker_id == member.worker_id,
            self._polled_at - self._unchanged_since > timeout,
        )
        is_suspected = commit_record.term == self.suspected_term
        if member.is_standby and (commit_record.is_vacant or self._synced_saved_step < 0):
            # The stage's own machines may merely be later, and a standby has no initial weights.
            seconds = self._polled_at - self._unchanged_since
            has_failed = bool(commit_record.commit) and seconds > _VACANCY_TIMEOUTS * self._plan.failure_timeout_seconds
            has_failed &= commit_record.is_vacant or (is_suspected and is_dead)
        elif member.is_standby:
            has_failed = is_suspected and is_dead
        else:
            has_failed = (is_suspected and (is_dead or self._is_isolated(commit_record))) or commit_record.is_vacant
        has_version = self._synced_saved_step >= 0 or bool(commit_record.commit)  # After a recovery it has had no sync.
        has_failed |= is_suspected and commit_record.is_yielding and has_version
        is_dead |= is_suspected and commit_record.is_yielding
        if (may_claim or self.has_transferred_steps) and commit_record.term == self.offered_term:
            self._claim_next_term(commit_record, revision)
            return
        self._offer, may_claim = None, may_claim and now >= self._suspended_until
        # A successor whose own claim has timed out, and has landed nevertheless, must claim again.
        if may_claim and ((is_own and self.successor in (None, member)) or has_failed):
            self._claim_next_term(commit_record, revision, commit_record.leader if is_dead else None)
            return
        if not (is_own or commit_record.is_vacant):
            self._on_leader(commit_record.term, commit_record.leader.address)
        suspect = self.successor if is_own else commit_record.leader
        if may_claim and suspect and (is_suspected or is_silent) and self._is_next(commit_record):
            claim_term = partial(self._claim_early, commit_record, revision, suspect)
            self._probe.probe_process(suspect.address, commit_record.step_seconds, claim_term)

    def _is_next(self, record: CommitRecord) -> bool:
        """Return whether this replica may claim a term early. A standby leaves that to the stage's own replicas."""
        has_replica = any(not (item.is_standby or item == record.leader) for item in record.get_members())
        is_allowed = not self._context.member.is_standby or (self._synced_saved_step >= 0 and not has_replica)
        return is_allowed and not record.is_vacant

    def _claim_early(self, commit_record: CommitRecord, revision: int, deposed: Member) -> None:
        if self._host.now >= self._suspended_until and not self.is_claiming:
            self._claim_next_term(commit_record, revision, deposed, is_early=True)

    def _claim_next_term(
        self, record: CommitRecord, revision: int, deposed: Member | None = None, *, is_early: bool = False
    ) -> None:
        if record.count_uncommitted_terms() + 1 >= UNCOMMITTED_TERMS_MAX:
            raise KineticError(
                f"{UNCOMMITTED_TERMS_MAX} leaders in a row have saved nothing. Repair the disks, and on a cluster "
                "run `kinetic recover --force` before you resume."
            )
        member, deposed = self._context.member, None if record.is_vacant else deposed
        # The new leader waits for the listed replicas, and the previous stage dials them.
        replicas = tuple(report for report in record.replicas if report.member != deposed)
        deposed = deposed if deposed and deposed.address != member.address else None
        is_handover = record.term == self.offered_term and self._offer is not None and self._offer.transfer is not None
        record = replace(record, term=record.term + 1, handover_count=record.handover_count + is_handover)
        # Until the first heartbeat the reports are the previous leader's, so they must not pass for the stage's state.
        record = replace(record, leader=member, replicas=replicas, pause_reason=LOADING_REASON, is_yielding=False)
        self._claim_term(record, revision, deposed, is_early)

    def _is_isolated(self, commit_record: CommitRecord) -> bool:
        """Return whether the leader makes no step and lacks half of its stage, although it reaches the store."""
        now, progress = self._host.now, (commit_record.term, commit_record.step)
        # A replica whose slot this worker has taken no longer counts.
        member = self._context.member
        replica_count = sum(
            report.member.slot != member.slot or report.member.worker_id == member.worker_id
            for report in commit_record.replicas
            if not report.member.is_standby
        )
        if progress != self._progress or 2 * replica_count > self._context.replica_count:
            self._progress, self._progressed_at = progress, now
        # A new term would repeat the passes of a long step, so a leader with links to both neighbours gets more time.
        if any(report.has_attempts and not report.downstream_silence_seconds for report in commit_record.replicas):
            self._worked_at = min(now, self._progressed_at + _WORKING_TIMEOUT_RATIO * self._isolation_timeout)
        if now - max(self._progressed_at, self._worked_at) <= self._isolation_timeout:
            return False
        self._isolation_timeout *= 2  # the stall may have another cause, or a step may take longer than this
        return True

    def _claim_term(
        self, record: CommitRecord, expected_revision: int, deposed: Member | None = None, is_early: bool = False
    ) -> None:
        def handle_swap(revision: int | None) -> None:
            self.is_claiming = False
            if revision is None:
                if is_early or self._offer:  # The leader's last heartbeat, or another candidate, was first.
                    self.poll_now()
                return
            offer, self._offer = self._offer if record.term == self.offered_term + 1 else None, None
            self._on_elected(record, revision, offer, deposed)

        self.is_claiming = True
        self._host.swap_record(self._key, expected_revision, msgspec.msgpack.encode(record), handle_swap)
