"""Finds the stage's leader through the store, and replaces one whose heartbeat has stopped.

Timeouts decide only when a replica tries. The compare-and-swap decides whether it may, so safety needs no clock.
"""

from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from kinetic.protocol.context import Context, ReadRecords, Records, SwapRecord
from kinetic.protocol.records import CONTROL_KEY, Control, Head, get_head_key

_BACKOFF_TERMS_MAX = 4


class Election:
    def __init__(
        self, context: Context, on_leader: Callable[[int, str], None], on_elected: Callable[[Head, int], None]
    ) -> None:
        self._context = context
        self._key = get_head_key(context.stage)
        self._on_leader = on_leader
        self._on_elected = on_elected
        self.control = Control()
        self._is_busy = False
        self._polled_at = float("-inf")
        self._revision = -1
        self._unchanged_since = context.now
        self._suspended_until = float("-inf")
        self._offered_term = 0  # the term whose leader has asked this replica to take over

    def suspend_claims(self) -> None:
        self._suspended_until = self._context.now + 3 * self._context.plan.failure_timeout_seconds

    def accept_handover(self, term: int) -> None:
        self._offered_term = term

    def handle_tick(self, term: int, silence_seconds: float, is_store_silent: bool) -> None:
        """Poll the store only while the leader is in doubt, so that store traffic does not grow with replicas."""
        heartbeat_seconds = self._context.plan.heartbeat_seconds
        is_urgent = silence_seconds >= 2 * heartbeat_seconds or self._offered_term == term
        if not is_urgent and not is_store_silent:
            return
        # In an outage of the store every replica of the job polls, so those whose leader answers do it slowly.
        if not self._is_busy and self._context.now - self._polled_at >= heartbeat_seconds * (0.5 if is_urgent else 3):
            self._is_busy, self._polled_at = True, self._context.now
            self._context.actions.append(ReadRecords([self._key, CONTROL_KEY], self._handle_records))

    def _handle_records(self, records: Records | None) -> None:
        context = self._context
        self._is_busy = False
        if records is None:
            self._revision = -1  # an outage of the store does not count against the leader
            return
        if CONTROL_KEY in records:
            self.control = msgspec.msgpack.decode(records[CONTROL_KEY][0], type=Control)
        if self._key not in records:
            self._claim_term(Head(1, context.member), 0)
            return
        value, revision = records[self._key]
        head = msgspec.msgpack.decode(value, type=Head)
        if revision != self._revision:
            self._revision, self._unchanged_since = revision, context.now
        is_own = head.leader.worker_id == context.member.worker_id
        # Polling began after two silent heartbeat periods, which count towards the failure timeout.
        timeout = context.plan.failure_timeout_seconds - 2 * context.plan.heartbeat_seconds
        if head.commit:
            # Followers resend their unsaved terms to a new leader, which delays its heartbeats. With a fixed timeout,
            # each successor would be replaced before its first commit (journal/reduction.md).
            uncommitted_term_count = min(_BACKOFF_TERMS_MAX, head.term - head.commit.id.term)
            timeout += 2 * context.plan.failure_timeout_seconds * uncommitted_term_count
        is_dead = self._polled_at - self._unchanged_since > timeout
        if (is_own or is_dead or head.term == self._offered_term) and context.now >= self._suspended_until:
            self._claim_term(replace(head, term=head.term + 1, leader=context.member), revision)
        else:
            self._on_leader(head.term, head.leader.address)

    def _claim_term(self, head: Head, expected_revision: int) -> None:
        def handle_swap(revision: int | None) -> None:
            self._is_busy = False
            if revision is not None:
                self._on_elected(head, revision)

        self._is_busy = True
        self._context.actions.append(
            SwapRecord(self._key, expected_revision, msgspec.msgpack.encode(head), handle_swap)
        )
