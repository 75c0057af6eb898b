"""Rollbacks that the job cannot notice (bugs 501 and 720). Disks that return must keep and report the lost steps."""

import math
from collections import Counter
from random import Random
from unittest.mock import Mock

from kinetic.protocol.lineage import BRANCH_COUNT
from kinetic.protocol.version_format import compute_checksum, decode_version, select_unlisted_files
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.recovery import decode_commit_record
from tests.simulation.rollbacks import restore_memory_snapshot
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_store_recovery import list_holders

_ANNOUNCEMENT_SECONDS = 0.02  # bounds the time of the store's reply to the leader
_BRANCH_SECONDS = 2


class ForkChecker:
    """It replaces the checkers, which allow no loss, and prunes the disks as a worker does.

    It knows each version's ancestors from the model's states, and so independently of `lineage`.
    """

    def __init__(self, cluster):
        self._cluster, self.kept_files = cluster, set()
        # A rollback can make the store name a version that every disk has deleted.
        self._versions = {
            compute_checksum(data): data for disk in cluster.disks.values() for data in disk.files.values()
        }
        self._parents = {}  # by checksum, that of the store's commit when a leader first wrote the version
        cluster.checkers.durability = Mock(record_write=self._record_write)
        cluster.checkers.check_commit_record = cluster.checkers.check_step = lambda *_: None
        cluster.roster_checker = Mock()
        self._prune_disks()

    def is_lost(self, data):
        """Return whether the saved version is no descendant of the version in `data`."""
        state, commit = self._load_state(data), self._cluster.commit_records[0].commit
        ancestor = self._load_state(self._versions[commit.sha256])
        while ancestor not in (None, state):
            ancestor = ancestor.parent
        return ancestor is None

    def _record_write(self, _disk, request, data, _deleted_keys):
        if request.sha256 not in self._versions and (commit := self._cluster.commit_records[0].commit):
            self._parents[request.sha256] = commit.sha256 if commit.id == request.confirmed else None
        self._versions[request.sha256] = data

    def _is_other_commit(self, data):
        """Return whether the commit in `data` is provably no ancestor of the saved one, whatever its steps."""
        checksum, ancestor = compute_checksum(data), self._cluster.commit_records[0].commit.sha256
        while ancestor in self._parents and ancestor != checksum:
            ancestor = self._parents[ancestor]
        return checksum in self._parents and ancestor not in (None, checksum)

    def _load_state(self, data):
        return self._cluster.registry.load_state(decode_version(data)[1])

    def _prune_disks(self):
        cluster = self._cluster
        cluster.scheduler.call_later(0.5, self._prune_disks)
        record = decode_commit_record(cluster.store.records, 0)
        for process in cluster.get_processes():
            disk = process.disk
            if process.is_blocked or not cluster.store.server.serves_epoch(process.epoch):
                continue
            self.keep_files(disk, disk.list_lost_files(0, record, cluster.branch_logs[0]))
            if disk.get_acknowledged_id(0) > record.commit_id:
                process.force_recovery()
                continue
            for commit_id in select_unlisted_files([key[1] for key in disk.files], record, disk.worker_id):
                del disk.files[0, commit_id]

    def keep_files(self, disk, keys):
        """A lost branch may start with commits without a step. Only those may accompany the files with lost steps."""
        has_lost_steps = any(self.is_lost(disk.files[key]) for key in keys)
        for key in keys:
            data = disk.files.pop(key)
            if not (self.is_lost(data) or (has_lost_steps and self._is_other_commit(data))):
                raise Violation("P1", f"{disk.worker_id} reports {key} as lost, although the job has its steps")
            self.kept_files.add(data)


def run_with_fork(seed, *, may_end_early=True, has_long_absence=False):
    """Two of a stage's machines continue alone, and then the others do, from a memory snapshot of the store.

    With `may_end_early`, a third of the seeds lose only one commit. A tenth have a long absence in any case.
    """
    random = Random(seed)
    settings = {"stage_count": 1, "replica_count": random.randint(4, 6), "microbatch_count": 10**5}
    run_for(cluster := start_training(create_cluster(seed, **settings)), 1 + random.random())
    may_lead = random.random() < 0.2  # Its followers then usually notice the rollback.
    late = random.sample([item for item in cluster.machines if may_lead or item is not cluster.get_leader(0)], 2)
    file_count_max = random.choice([2 if may_end_early else math.inf, math.inf, math.inf])  # with the snapshot's
    late = list_holders(cluster, 0) if file_count_max == 2 else late  # A new leader would first commit without a step.
    absent = [machine for machine in cluster.machines if machine not in late]
    checker, records, seconds = ForkChecker(cluster), dict(cluster.store.records), random.uniform(2.5, 3.4)
    cluster.checkers.durability.record_missed_files = checker.keep_files
    if random.random() < 0.5:
        Faults(cluster).cut_off_machines(absent, seconds + 0.1)
    else:
        for machine in absent:
            machine.process.pause_for(seconds + 0.1)
    restored_at, saved_at = cluster.scheduler.now + seconds, {}  # by the file's data
    while cluster.scheduler.now < restored_at:
        cluster.scheduler.run_for(0.01)
        commit = cluster.commit_records[0].commit
        data = cluster.disks[commit.locations[0]].files[0, commit.id]
        age_seconds = cluster.scheduler.now - saved_at.setdefault(data, cluster.scheduler.now)
        is_announced = age_seconds > _ANNOUNCEMENT_SECONDS + cluster.scenario.fsync_seconds
        if is_announced and len(saved_at) >= file_count_max:
            break

    delay_seconds, is_paused = random.choice([0.5, 3, 10, 20]), random.random() < 0.4
    branch_count = BRANCH_COUNT + 4 if random.random() < 0.1 or has_long_absence else 0
    early_seconds, delay_seconds = restored_at - cluster.scheduler.now, delay_seconds + branch_count * _BRANCH_SECONDS
    for machine in late:
        if is_paused:
            machine.process.pause_for(early_seconds + delay_seconds)
        else:
            cluster.stop_process(machine, is_power_loss=random.random() < 0.5)
            cluster.scheduler.call_later(early_seconds + delay_seconds, cluster.start_process, machine)
    cluster.scheduler.run_for(max(0, early_seconds))
    restore_memory_snapshot(cluster, records)
    returns_at = cluster.scheduler.now + delay_seconds
    for _ in range(branch_count):
        cluster.scheduler.run_for(_BRANCH_SECONDS)
        if (leader := cluster.get_leader(0)) in absent and leader.process:
            Faults(cluster).restart_machine(leader, 0.1, is_power_loss=False)
    delay_seconds = returns_at - cluster.scheduler.now
    for _ in range(random.choice([0, 3])):  # These elections reuse the lost terms.
        cluster.scheduler.run_for(delay_seconds / 4)
        if (leader := cluster.get_leader(0)) in absent and leader.process:
            Faults(cluster).restart_machine(leader, 0.1, is_power_loss=False)
    cluster.scheduler.run_for(delay_seconds + 10)

    lost_files = list(filter(checker.is_lost, saved_at))
    is_waiting = bool(cluster.store.server.state.coordinator)  # for the operator, and then no file is deleted
    present_files = checker.kept_files | {data for item in late if is_waiting for data in item.disk.files.values()}
    has_proof = len(lost_files) > (not is_announced)  # Until then, a single one looks like a commit in flight.
    if has_proof and lost_files[-1] not in present_files:
        raise Violation("P1", f"the newest of {len(lost_files)} lost versions was deleted")
    statistics = Counter({"forks": has_proof, "waits": is_waiting, "kept files": len(checker.kept_files)})
    statistics["single commits"] = has_proof and len(lost_files) == 1
    statistics["long absences"] = has_proof and len(cluster.branch_logs[0]) > BRANCH_COUNT + 2
    return statistics


def run_with_restored_leader(seed):
    """All machines but one return to a snapshot with their memory. That one keeps a lost commit, and is late.

    A seed is deterministic, so a second cluster at the time of the snapshot stands for the restored one.
    """
    random = Random(seed)
    settings = {"stage_count": 1, "replica_count": random.randint(4, 5), "durable_copies": 2, "microbatch_count": 10**5}
    lost, restored, seconds = create_cluster(seed, **settings), create_cluster(seed, **settings), 1 + random.random()
    for cluster in (lost, restored):
        run_for(start_training(cluster), seconds)
    first_id, leader = lost.commit_records[0].commit_id, lost.get_leader(0)
    if random.random() < 0.7:  # Another disk then becomes a holder in the lost history only.
        next(machine for machine in list_holders(lost, 0) if machine is not leader).process.pause_for(10)
    run_until(lost, lambda: lost.commit_records[0].commit_id > first_id)
    disk = next(lost.disks[name] for name in lost.commit_records[0].commit.locations if name != leader.disk.worker_id)
    lost.scheduler.run_for(_ANNOUNCEMENT_SECONDS + lost.scenario.fsync_seconds)
    commit_id = disk.get_acknowledged_id(0)

    next(item for item in restored.machines if item.disk.worker_id == disk.worker_id).process.pause_for(100)
    restored.get_leader(0).process.pause_for(0.01 * random.random())  # Its timing is not repeated exactly.
    checksums, ends_at = {restored.commit_records[0].commit.sha256}, restored.scheduler.now + random.choice([1, 5])
    while restored.scheduler.now < ends_at or restored.commit_records[0].commit_id <= commit_id:
        restored.scheduler.run_for(0.01)
        checksums.add(restored.commit_records[0].commit.sha256)
    is_lost = compute_checksum(disk.files[0, commit_id]) not in checksums
    if is_lost and (0, commit_id) not in disk.list_lost_files(0, restored.commit_records[0], restored.branch_logs[0]):
        raise Violation("P1", f"{disk.worker_id} would delete the lost commit {commit_id}")
    return Counter({"repeated commits": is_lost})
