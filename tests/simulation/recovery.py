"""Restored and lost stores: their faults, the `RecoveryHost` of a process, the operator, and the roster's checker."""

import msgspec

from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.recovery.common_cut import INEXACT_RISK
from kinetic.protocol.recovery.state import (
    ACCEPTANCE_KEY,
    STATE_KEY,
    STATUS_KEY,
    RecoveryState,
    decode_state,
    decode_status,
)
from kinetic.protocol.roster import ROSTER_KEY, RosterRecord
from kinetic.protocol.version_format import compute_checksum
from tests.simulation.model import Violation


class RecoveryHost:
    def __init__(self, cluster, process):
        self._cluster, self._process, files = cluster, process, process.files
        self.copy_version, self.write_roster = files.copy_version, files.write_roster
        self.survey_disk, self.inspect_disk = files.survey_disk, files.inspect_disk

    @property
    def now(self):
        return self._process.now

    @property
    def wall_time(self):
        return 1.8e9 + self._cluster.scheduler.now

    def log_event(self, text, level="info"):
        self._cluster.print_trace(self._process.address, text)

    def call_later(self, seconds, on_result):
        process = self._process
        process.scheduler.call_later(seconds / process.machine.clock_rate, process.queue_event, on_result, None)

    def read_records(self, keys, on_result):
        self._cluster.store.start_read(self._process, keys, on_result)

    def list_records(self, prefix, on_result):
        def list_records(server):
            return {key: record for key, record in server.records.items() if key.startswith(prefix)}

        self._cluster.store.start_request(self._process, list_records, on_result)

    def swap_record(self, key, revision, value, on_result, guards=()):
        self._cluster.store.start_swap(self._process, (key, revision, value, guards), on_result)

    def check_trust(self, on_result):
        self._cluster.store.start_request(self._process, lambda server: server.is_trusted, on_result)

    def add_trust(self, guards, on_result):
        def add_trust(server):
            server.is_trusted |= (is_allowed := server.satisfies(guards))
            return is_allowed

        self._cluster.store.start_request(self._process, add_trust, on_result, is_write=True)


def read_roster(server):
    return msgspec.json.decode(server.records.get(ROSTER_KEY, (b"{}",))[0], type=RosterRecord)


def decode_commit_record(records, stage):
    value = records.get(get_commit_record_key(stage))
    return value and msgspec.msgpack.decode(value[0], type=CommitRecord)


def get_saved_position(record):
    return record and (record.term, record.commit_id)


def count_quorum(roster, copy_count):
    return max(1, min(copy_count, len(set(roster.hosts.values())) - roster.absent_count - copy_count + 1))


class RosterChecker:
    """Every listed disk is in the active roster, and a quorum of each roster's domains has synced its successor."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._synced_ids = {}  # the workers that have synced a roster, by its id

    def record_write(self, disk, roster):
        self._synced_ids.setdefault(roster.id, set()).add(disk.worker_id)

    def check_commit_record(self, server, stage, record):
        if record.commit and (unlisted := set(record.commit.locations) - server.roster.hosts.keys()):
            raise Violation("roster", f"stage {stage} lists {sorted(unlisted)}, which are not in {server.roster}")

    def check_roster(self, server):
        previous, server.roster = server.roster, read_roster(server).active
        roster = server.roster
        if roster == previous or decode_state(server.records)[0].coordinator:
            return
        self._cluster.statistics["roster removals"] += len(roster.hosts) < len(previous.hosts)
        synced_hosts = {host for name, host in previous.hosts.items() if name in self._synced_ids.get(roster.id, ())}
        if previous.hosts and len(synced_hosts) < count_quorum(previous, self._cluster.plan.durable_copies):
            raise Violation("roster", f"{roster} is active, but only {sorted(synced_hosts)} of {previous} have it")
        for stage, record in server.commit_records.items():
            self.check_commit_record(server, stage, record)


class Operator:
    """Runs `kinetic recover` once the faults have ended, and accepts only risks that are real.

    Those are a lost or damaged quorum of the roster, and a lost pin of `backprop`'s common cut.
    Every remaining disk has reported by then, so no saved step may be lost either way.
    """

    def __init__(self, cluster, faults):
        self._cluster, self._faults = cluster, faults
        self._poll_store()

    def _poll_store(self):
        cluster, timeout_seconds = self._cluster, self._cluster.plan.failure_timeout_seconds
        cluster.scheduler.call_later(timeout_seconds / 2, self._poll_store)
        if cluster.scheduler.now <= self._faults.ends_at:
            return
        store = cluster.store
        state, record = decode_state(store.records)[0], read_roster(store.server)
        reasons = [item.pause_reason or "" for item in cluster.commit_records.values() if not item.is_vacant]
        is_pin_awaited = any("run `kinetic recover --force`" in reason for reason in reasons) and self._has_lost_pin()
        is_blocked = is_pin_awaited or (record.pending and self._lacks_quorum(record))
        if not state.coordinator and store.server.is_trusted and is_blocked:
            self._faults.counts["forced recovery"] += 1
            self._write_record(STATE_KEY, RecoveryState(state.epoch, "the operator"))
        status = decode_status(store.records, STATUS_KEY, state)
        is_waiting = all(machine.process and machine.process.epoch is None for machine in cluster.machines)
        is_new = status.risks != decode_status(store.records, ACCEPTANCE_KEY, state).risks
        if state.coordinator and status.risks and is_new and is_waiting and all(map(self._is_real, status.risks)):
            self._faults.counts["accepted risk"] += 1
            cluster.checkers.alignment.has_consent |= INEXACT_RISK in status.risks
            cluster.scheduler.call_later(2 * timeout_seconds, self._write_record, ACCEPTANCE_KEY, status)
            self._faults.ends_at = cluster.scheduler.now + 3 * timeout_seconds

    def _write_record(self, key, value):
        self._cluster.print_trace("operator", value)
        self._cluster.store.write_record(key, msgspec.json.encode(value))
        self._faults.ends_at = max(self._faults.ends_at, self._cluster.scheduler.now)

    def _is_real(self, risk):
        if risk != INEXACT_RISK:
            return self._has_lost_quorum()
        return self._cluster.is_resumed or self._cluster.checkers.alignment.has_consent or self._has_lost_pin()

    def _has_lost_pin(self):
        """Return whether no machine has an intact copy of some stage's pin of a common cut."""
        records = self._cluster.commit_records
        cuts = {record.common_cut for record in records.values()}
        pins = [pin for record in records.values() for pin in record.pins if pin.state.pinned_cut in cuts]
        checksums = {compute_checksum(data) for item in self._cluster.machines for data in item.disk.files.values()}
        return any(pin.sha256 not in checksums for pin in pins)

    def _lacks_quorum(self, record):
        """Return whether too few disks remain for the pending roster to become active."""
        roster = record.active if record.active.hosts else record.pending
        live_hosts = {machine.disk.host for machine in self._cluster.machines if machine.disk.worker_id in roster.hosts}
        return len(live_hosts) < count_quorum(roster, self._cluster.plan.durable_copies)

    def _has_lost_quorum(self):
        disks = {machine.disk.worker_id: machine.disk for machine in self._cluster.machines}
        if not (rosters := [disk.state.roster for disk in disks.values() if disk.state.roster]):
            return True
        roster = max(rosters, key=lambda roster: roster.id)
        is_damaged = self._cluster.checkers.durability.has_damaged_file
        lost_hosts = {
            host
            for name, host in roster.hosts.items()
            if name not in disks or is_damaged(disks[name]) or disks[name].state.is_restored
        }
        stored = self._cluster.store.records
        has_lost_record = any(
            get_saved_position(record) != get_saved_position(decode_commit_record(stored, stage))
            for stage, record in self._cluster.commit_records.items()
        )
        has_lost_record |= any(  # An interrupted recovery has saved a version that no record names.
            commit_id.number == 0 and commit_id.term > self._cluster.commit_records[stage].epoch
            for disk in disks.values()
            for stage, commit_id in disk.files
        )
        restarted_hosts = set()
        if not roster.hosts.keys() <= disks.keys():  # Those disks might be snapshots.
            restarted_hosts = {
                machine.disk.host
                for machine in self._cluster.machines
                if machine.disk.worker_id in roster.hosts and not machine.process.is_current
            } - lost_hosts
        restarted_count = len(restarted_hosts) if has_lost_record else min(1, len(restarted_hosts))
        return len(lost_hosts) + restarted_count >= count_quorum(roster, self._cluster.plan.durable_copies)
