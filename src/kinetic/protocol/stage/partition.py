"""Decides whether a leader is on the smaller side of a partition in which both sides reach the store.

Such a leader must not replace the copies that it cannot reach: they are what lets the larger side continue its stage.
Every leader weighs the same few stages by their replicas, and probes their leaders, so both sides reach one verdict.
A stage that writes no heartbeat counts for neither side. A wrong verdict costs only time and unsaved steps.
"""

import math
from collections.abc import Callable
from functools import partial

import msgspec

from kinetic.protocol.context import Context
from kinetic.protocol.host import Records
from kinetic.protocol.records import CommitRecord, get_commit_record_key

_COMPARED_STAGE_COUNT = 9
_ROUND_HEARTBEATS = 2  # the period of the rounds, and the timeout of their probes
_SILENT_ROUND_COUNT = 2  # without a heartbeat, after which a stage has failed
_SETTLING_ROUND_COUNT = 4  # Until the links across a partition have timed out, a record lists replicas beyond it.
_YIELDING_ROUND_COUNT = 12  # after which no replica of the larger side is going to claim the term


class PartitionDetector:
    def __init__(self, context: Context, count_replicas: Callable[[], int], on_verdict: Callable[[], None]) -> None:
        """`count_replicas` returns the number of this stage's own replicas that the leader hears."""
        self._context, self._plan, self._host = context, context.plan, context.host
        self._count_replicas, self._on_verdict = count_replicas, on_verdict
        stages = range(0, self._plan.stage_count, math.ceil(self._plan.stage_count / _COMPARED_STAGE_COUNT))
        self._has_own_vote, self._stages = context.stage in stages, [item for item in stages if item != context.stage]
        self._round_seconds = _ROUND_HEARTBEATS * self._plan.heartbeat_seconds
        self._round_at = self._allowed_until = -math.inf
        self._check_count = self._round_count = 0
        self._is_checking = self._is_reading = False
        self._records: dict[int, tuple[CommitRecord, int, int]] = {}  # with the revision, and the round of its change
        self._reached_addresses: set[str] = set()
        self.is_yielding = False  # a replica that cannot reach this leader may claim the term

    def can_move_copies(self) -> bool:
        """Return whether copies may leave a disk that does not answer. If not, `on_verdict` follows once they may."""
        if self._host.now < self._allowed_until or not (self._stages and self._plan.has_handover):
            return True
        if not self._is_checking:
            self._is_checking, self._check_count, self._round_count = True, self._check_count + 1, 0
            self._records, self._reached_addresses, self._round_at = {}, set(), -math.inf
            self.handle_tick()
        return False

    def handle_tick(self) -> None:
        if self._is_checking and not self._is_reading and self._host.now - self._round_at >= self._round_seconds:
            self._is_reading, self._round_at = True, self._host.now
            keys = list(map(get_commit_record_key, self._stages))
            self._host.read_records(keys, partial(self._handle_records, self._check_count))

    def close(self) -> None:
        self._is_checking, self._allowed_until = False, math.inf

    def _handle_records(self, check_number: int, records: Records | None) -> None:
        self._is_reading = False
        if records is None or not (self._is_checking and check_number == self._check_count):
            return
        for stage in self._stages:
            value, revision = records.get(get_commit_record_key(stage), (None, 0))
            if value and (stage not in self._records or revision != self._records[stage][1]):
                self._records[stage] = msgspec.msgpack.decode(value, type=CommitRecord), revision, self._round_count
        self._update_verdict(is_settled=self._round_count >= _SETTLING_ROUND_COUNT)
        self._round_count += 1
        addresses = dict.fromkeys(record.leader.address for record, _, _ in self._records.values())
        for address in addresses if self._is_checking else ():
            if address not in self._reached_addresses:
                on_answer = partial(self._handle_answer, check_number, address)
                self._host.probe_process(address, self._round_seconds, on_answer)

    def _handle_answer(self, check_number: int, address: str, is_running: bool) -> None:
        if is_running and self._is_checking and check_number == self._check_count:
            self._reached_addresses.add(address)
            self._update_verdict(is_settled=False)

    def _update_verdict(self, *, is_settled: bool) -> None:
        votes = {self._context.stage: max(1, self._count_replicas())} if self._has_own_vote else {}
        other_zones: set[str] = set()
        for stage, (record, _, changed_round) in self._records.items():
            count = max(1, sum(not member.is_standby for member in record.get_members()))
            if record.leader.address in self._reached_addresses:
                votes[stage] = count
            elif self._round_count - changed_round < _SILENT_ROUND_COUNT:
                votes[stage] = -count
                other_zones.add(record.leader.zone)
        balance = sum(votes.values())
        is_larger = not votes or balance > 0 or (is_settled and not balance and votes[min(votes)] > 0)
        # If one other zone took this zone's stages, this zone would count as lost, and that one would save alone.
        is_other_zone = len(other_zones) == 1 and self._context.member.zone not in other_zones
        is_larger |= is_settled and is_other_zone and self._plan.durable_zones > 1
        if is_larger or self._round_count >= _SETTLING_ROUND_COUNT + _YIELDING_ROUND_COUNT:
            # A verdict lasts as long as it has taken, so that checks delay at most half of the commits.
            self._allowed_until = self._host.now + max(1, self._round_count) * self._round_seconds
            self._is_checking = self.is_yielding = False
            self._on_verdict()
        elif is_settled and not self.is_yielding:
            self._host.log_event("this leader is cut off from most workers, and offers its term to them", "warning")
            self.is_yielding = True
