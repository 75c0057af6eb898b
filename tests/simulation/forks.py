"""Rollbacks that the job cannot notice (bugs 501 and 720). Disks that return must keep and report the lost steps."""

from collections import Counter
from random import Random
from unittest.mock import Mock

from kinetic.protocol.version_format import decode_version, find_acknowledged_id, select_unlisted_files
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for
from tests.simulation.recovery import decode_commit_record
from tests.simulation.rollbacks import restore_memory_snapshot
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster


class ForkChecker:
    """It replaces the checkers, which allow no loss, and prunes the disks as a worker does.

    It knows each version's ancestors from the model's states, and so independently of `lineage`.
    """

    def __init__(self, cluster):
        self._cluster, self.kept_files = cluster, set()
        cluster.checkers.durability = Mock()
        cluster.checkers.check_commit_record = cluster.checkers.check_step = lambda *_: None
        cluster.roster_checker = Mock()
        self._prune_disks()

    def is_lost(self, data):
        """Return whether the saved version is no descendant of the version in `data`."""
        state, commit = self._load_state(data), self._cluster.commit_records[0].commit
        files = (disk.files.get((0, commit.id)) for disk in map(self._cluster.disks.get, commit.locations))
        ancestor = self._load_state(next(filter(None, files)))
        while ancestor not in (None, state):
            ancestor = ancestor.parent
        return ancestor is None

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
            self.keep_files(disk, disk.list_lost_files(0, record))
            if find_acknowledged_id(commit_id for _, commit_id in disk.files) > record.commit_id:
                process.force_recovery()
                continue
            for commit_id in select_unlisted_files([key[1] for key in disk.files], record, disk.worker_id):
                del disk.files[0, commit_id]

    def keep_files(self, disk, keys):
        for key in keys:
            if not self.is_lost(data := disk.files.pop(key)):
                raise Violation("P1", f"{disk.worker_id} reports {key} as lost, although the job has its steps")
            self.kept_files.add(data)


def run_with_fork(seed):
    """Two of a stage's machines continue alone, and then the others do, from a memory snapshot of the store."""
    random = Random(seed)
    settings = {"stage_count": 1, "replica_count": random.randint(4, 6), "microbatch_count": 10**5}
    run_for(cluster := start_training(create_cluster(seed, **settings)), 1 + random.random())
    may_lead = random.random() < 0.2  # Its followers then usually notice the rollback.
    late = random.sample([item for item in cluster.machines if may_lead or item is not cluster.get_leader(0)], 2)
    absent = [machine for machine in cluster.machines if machine not in late]
    checker, records, seconds = ForkChecker(cluster), dict(cluster.store.records), random.uniform(2.5, 3.4)
    cluster.checkers.durability.record_missed_files = checker.keep_files
    if random.random() < 0.5:
        Faults(cluster).cut_off_machines(absent, seconds + 0.1)
    else:
        for machine in absent:
            machine.process.pause_for(seconds + 0.1)
    saved_files = []
    for _ in range(round(100 * seconds)):
        cluster.scheduler.run_for(0.01)
        commit = cluster.commit_records[0].commit
        data = cluster.disks[commit.locations[0]].files[0, commit.id]
        saved_files += [data] * (data not in saved_files)

    delay_seconds, is_paused = random.choice([0.5, 3, 10, 20]), random.random() < 0.4
    for machine in late:
        if is_paused:
            machine.process.pause_for(delay_seconds)
        else:
            cluster.stop_process(machine, is_power_loss=random.random() < 0.5)
            cluster.scheduler.call_later(delay_seconds, cluster.start_process, machine)
    restore_memory_snapshot(cluster, records)
    for _ in range(random.choice([0, 3])):  # These elections reuse the lost terms.
        cluster.scheduler.run_for(delay_seconds / 4)
        if (leader := cluster.get_leader(0)) in absent and leader.process:
            Faults(cluster).restart_machine(leader, 0.1, is_power_loss=False)
    cluster.scheduler.run_for(delay_seconds + 10)

    lost_files = list(filter(checker.is_lost, saved_files))
    is_waiting = bool(cluster.store.server.state.coordinator)  # for the operator, and then no file is deleted
    present_files = checker.kept_files | {data for item in late if is_waiting for data in item.disk.files.values()}
    if len(lost_files) > 1 and lost_files[-1] not in present_files:  # A single one looks like a commit in flight.
        raise Violation("P1", f"the newest of {len(lost_files)} lost versions was deleted")
    return Counter({"forks": len(lost_files) > 1, "waits": is_waiting, "kept files": len(checker.kept_files)})
