"""Bug 501: a data directory or the store goes back in time, and the store's process id does not show it."""

import pytest
from msgspec.structs import replace

from kinetic.protocol.recovery import coordinator, selection
from tests.simulation.copies import destroy_disks
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_store_recovery import (
    await_commits,
    list_holders,
    read_risks,
    restore_without_the_newest_holders,
    stop_machines,
)


def roll_back_one_holder(*, is_file_copy):
    """Stop both holders of the newest version, and return the cluster and them. The first has an old disk."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    run_for(cluster, 1)
    rolled_back, silent = list_holders(cluster, 0)
    files, state = dict(rolled_back.disk.files), rolled_back.disk.state
    run_for(cluster, 2)
    stop_machines(cluster, [rolled_back, silent])
    rolled_back.disk.files, rolled_back.disk.state = files, replace(state, is_restored=is_file_copy)
    return cluster, rolled_back, silent


@pytest.mark.parametrize(("is_file_copy", "reason"), [(True, "copied or restored"), (False, "a worker has seen step")])
def test_recovery_waits_if_one_copy_is_rolled_back_and_the_other_is_silent(is_file_copy, reason):
    """A copy of the files needs no witness. A snapshot of the volume needs one, which is the third worker."""
    cluster, rolled_back, silent = roll_back_one_holder(is_file_copy=is_file_copy)
    if is_file_copy:
        stop_machines(cluster, [machine for machine in cluster.machines if machine.process])
    cluster.store.replace_server({})
    for machine in cluster.machines:
        if machine is not silent and not machine.process:
            cluster.start_process(machine)
    cluster.scheduler.run_for(10)
    assert any(reason in risk for risk in read_risks(cluster))
    cluster.start_process(silent)
    await_commits(cluster)
    assert not (rolled_back.disk.state.is_restored or any(disk.state.saved_steps for disk in cluster.disks.values()))


def test_restored_disk_catches_up_only_once_it_has_every_version_that_lists_it():
    cluster, rolled_back, silent = roll_back_one_holder(is_file_copy=True)
    cluster.start_process(rolled_back)
    cluster.scheduler.run_for(10)
    assert rolled_back.disk.state.is_restored
    cluster.start_process(silent)
    run_until(cluster, lambda: not rolled_back.disk.state.is_restored)


def test_follower_starts_a_recovery_after_a_memory_snapshot_of_the_store():
    cluster, late_machines = restore_without_the_newest_holders(keeps_process=True)
    cluster.scheduler.run_for(10)
    assert read_risks(cluster)
    start_machines(cluster, late_machines)
    await_commits(cluster)


def start_machines(cluster, machines):
    for machine in machines:
        cluster.start_process(machine)


def restore_memory_snapshot(cluster, records):
    """The store keeps its process id."""
    server = cluster.store.server
    cluster.store.replace_server(records)
    cluster.store.server.is_trusted, cluster.store.server.roster = True, server.roster
    cluster.store.server.commit_records = server.commit_records


def start_cold_on_a_volume_snapshot():
    cluster, _, silent = roll_back_one_holder(is_file_copy=False)
    stop_machines(cluster, cluster.machines)
    cluster.store.replace_server({})
    start_machines(cluster, [machine for machine in cluster.machines if machine is not silent])
    cluster.scheduler.run_for(20)
    return cluster, silent


def start_cold_on_a_memory_snapshot():
    cluster, late_machines = restore_without_the_newest_holders(keeps_process=True)
    stop_machines(cluster, cluster.machines)
    start_machines(cluster, [machine for machine in cluster.machines if machine not in late_machines])
    cluster.scheduler.run_for(20)
    return cluster, late_machines[0]


def start_cold_one_commit_behind():
    """The disks cannot tell whether their newest file was acknowledged."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    records, commit = dict(cluster.store.records), cluster.commit_records[0].commit
    while cluster.commit_records[0].commit.id == commit.id:
        cluster.scheduler.run_for(0.001)
    stop_machines(cluster, cluster.machines)
    restore_memory_snapshot(cluster, records)
    start_machines(cluster, cluster.machines)
    cluster.scheduler.run_for(10)
    return cluster


@pytest.mark.parametrize("start_cold", [start_cold_on_a_volume_snapshot, start_cold_on_a_memory_snapshot])
def test_job_without_a_running_witness_waits_for_the_late_holder(start_cold):
    cluster, late_machine = start_cold()
    assert f"failure domain {late_machine.disk.host} has a disk that has not reported" in read_risks(cluster)
    start_machines(cluster, cluster.machines)
    await_commits(cluster)


def test_cold_start_of_an_intact_store_changes_no_epoch_although_its_machines_are_late():
    cluster = start_training(create_cluster(stage_count=1, replica_count=4))
    run_until(cluster, cluster.is_finished)
    stop_machines(cluster, cluster.machines)
    for machine in cluster.machines:
        cluster.start_process(machine)
        cluster.scheduler.run_for(5)
        processes = cluster.get_processes()
        assert {process.epoch for process in processes} == {0 if len(processes) >= 3 else None}


def test_cold_start_keeps_the_only_commit_that_the_store_lacks():
    await_commits(start_cold_one_commit_behind())


@pytest.mark.parametrize(
    "start_cold", [start_cold_on_a_volume_snapshot, start_cold_on_a_memory_snapshot, start_cold_one_commit_behind]
)
def test_checkers_notice_a_cold_start_that_trusts_a_snapshot(monkeypatch, start_cold):
    async def trust_store(*_, **__):
        return True

    monkeypatch.setattr(coordinator, "verify_store", trust_store)
    monkeypatch.setattr(selection, "_describe_unverified_domains", lambda *_: [])
    with pytest.raises(Violation, match="P1"):
        start_cold()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("replica_count", "restarts_store"), [(3, False), (5, False), (5, True)])
def test_power_failure_that_destroys_all_copies_but_one_needs_no_operator(seed, replica_count, restarts_store):
    settings = {"stage_count": 1, "replica_count": replica_count, "durable_copies": 3, "fsync_seconds": 0.1}
    cluster = start_training(create_cluster(seed, microbatch_count=10**4, **settings))
    run_for(cluster, 2 + cluster.random.random())
    lost_machines = list_holders(cluster, 0)[:2]
    stop_machines(cluster, cluster.machines)
    destroy_disks(cluster, lost_machines)
    if restarts_store:
        cluster.store.replace_server(cluster.store.records)
    for machine in lost_machines:
        cluster.machines.remove(machine)
        Faults(cluster).start_spare(0, machine.slot)
    start_machines(cluster, cluster.machines)
    await_commits(cluster)


@pytest.mark.parametrize("seed", range(3))
def test_running_job_with_a_dead_machine_outlasts_the_loss_of_its_store(seed):
    cluster = start_training(create_cluster(seed, stage_count=1, replica_count=6, microbatch_count=10**4))
    run_for(cluster, 1)
    assert not all(disk.state.roster for disk in cluster.disks.values())  # Those disks must count as current too.
    stop_machines(cluster, list_holders(cluster, 0)[:1])
    cluster.store.replace_server({})
    await_commits(cluster)


def test_worker_that_restarts_in_a_running_job_starts_no_recovery():
    """Its leader blocks all threads, so no commit record changes."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    run_for(cluster, 1)
    cluster.get_leader(0).process.block_for(10)
    Faults(cluster).restart_machine(cluster.find_machine(0, is_leader=False), 0.1, is_power_loss=False)
    cluster.scheduler.run_for(10)
    await_commits(cluster)
    assert not cluster.statistics["recoveries"]


def test_leader_without_new_commits_notices_a_memory_snapshot():
    cluster = start_training(create_cluster(stage_count=1, replica_count=2))
    run_until(cluster, cluster.is_finished)
    cluster.scheduler.run_for(2)
    records = dict(cluster.store.records)
    cluster.scheduler.run_for(1)
    restore_memory_snapshot(cluster, records)
    cluster.scheduler.run_for(5)
    assert cluster.statistics["recoveries"] == 1
