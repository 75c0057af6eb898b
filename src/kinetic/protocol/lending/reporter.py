"""Tells the broker the load of the stage that this process leads.

The broker is the last stage's own replica of the highest slot. Leaders that briefly disagree on it make two brokers,
each of which lends among the stages that it hears.
"""

import math
from itertools import compress

import msgspec

from kinetic.protocol.host import Host, Link, Records
from kinetic.protocol.lending.policy import estimate_own_capacity
from kinetic.protocol.messages import ReplicaSpeed, StageLoad
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitRecord, ReplicaReport, get_commit_record_key
from kinetic.protocol.stage.leader import Leader

_WARM_UP_PASSES = 16  # earlier ones compete with the opening of links, and define no usual speed
_URGENT_RATIO = 1.2  # a stage whose capacity has changed by this factor reports at once


class LoadReporter:
    def __init__(self, plan: Plan, host: Host) -> None:
        self._plan, self._host = plan, host
        self._link: Link | None = None
        self._broker_address = ""
        self._lookup_at = self._sent_at = -math.inf
        self._sent_capacity = 0.0

    def report_load(self, stage: int, leader: Leader) -> None:
        """Call it at every tick, and when a replica has become slow."""
        plan, now = self._plan, self._host.now
        if now >= self._lookup_at:
            self._lookup_at = math.inf
            self._host.read_records([get_commit_record_key(plan.stage_count - 1)], self._handle_records)
        if not self._link:
            return
        reports, relays = leader.followers.get_reports(), {group[0] for group in leader.followers.list_groups()}
        routing = leader.routing
        routed_addresses = set(compress(routing.addresses, routing.list_counts()))
        is_warm = 2 * sum(report.forward_count >= _WARM_UP_PASSES for report in reports) >= len(reports)
        replicas = [
            ReplicaSpeed(
                report.member.address,
                report.capacity if self._is_measured(report, is_stage_warm=is_warm) else 0.0,
                report.slowdown,
                is_active=report.member.address in routed_addresses,
                is_guest=plan.is_guest(report.member.slot),
                is_lendable=index not in relays and report.member != leader.followers.leader,
            )
            for index, report in enumerate(reports)
            if leader.followers.members[index].is_present
        ]
        capacity = estimate_own_capacity(replicas)
        is_urgent = max(capacity, self._sent_capacity) > _URGENT_RATIO * min(capacity, self._sent_capacity)
        is_urgent |= any(replica.is_guest and replica.is_active for replica in replicas)
        if leader.has_members and (is_urgent or now - self._sent_at >= 2 * plan.heartbeat_seconds):
            self._sent_at, self._sent_capacity = now, capacity
            self._link.send(StageLoad(stage, leader.term, replicas, not leader.is_finished, is_urgent))

    def close_link(self) -> None:
        if self._link:
            self._link.close()
            self._link, self._lookup_at = None, min(self._lookup_at, self._host.now + self._plan.heartbeat_seconds)

    def _is_measured(self, report: ReplicaReport, *, is_stage_warm: bool) -> bool:
        """A stage's own replicas count together, so that the noise of the first does not stand for all."""
        return report.forward_count >= _WARM_UP_PASSES or (
            is_stage_warm and not self._plan.is_guest(report.member.slot)
        )

    def _handle_records(self, records: Records | None) -> None:
        plan, now = self._plan, self._host.now
        commit_records = [msgspec.msgpack.decode(value, type=CommitRecord) for value, _ in (records or {}).values()]
        members = [
            member
            for commit_record in commit_records
            for member in commit_record.get_members()
            if not plan.is_guest(member.slot)
        ]
        is_complete = len(members) >= plan.replica_count
        self._lookup_at = now + (2 * plan.failure_timeout_seconds if is_complete else 2 * plan.heartbeat_seconds)
        if members and not (self._link and members[-1].address == self._broker_address):
            self.close_link()
            self._broker_address, self._sent_at = members[-1].address, -math.inf
            self._link = self._host.open_link(self._broker_address)
            self._link.on_close = self.close_link
