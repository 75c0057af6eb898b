"""Bug 501: a data directory or the store goes back in time, and the store's process id does not show it."""

from functools import partial

import pytest
from msgspec.structs import replace

from kinetic.protocol.continuity import Continuity
from kinetic.protocol.recovery import coordinator, selection, verification
from tests.simulation.copies import destroy_disks
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.recovery import Operator
from tests.simulation.rollbacks import restore_memory_snapshot, run_with_rollback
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


def start_stage(replica_count, seed=0, **changes):
    settings = {"stage_count": 1, "replica_count": replica_count, "microbatch_count": 10**5}
    run_for(cluster := start_training(create_cluster(seed, **settings | changes)), 1)
    return cluster


def start_cold_on_snapshots_of_the_store_and_a_holder(*, has_memory=False):
    """Everything that answers agrees, as after an ordinary power failure."""
    cluster = start_stage(3)
    restored, late = list_holders(cluster, 0)
    records, files, state = dict(cluster.store.records), dict(restored.disk.files), restored.disk.state
    stop_machines(cluster, [machine for machine in cluster.machines if machine not in (restored, late)])
    run_for(cluster, 2)
    stop_machines(cluster, [restored, late])
    restored.disk.files, restored.disk.state = files, state
    if has_memory:
        restore_memory_snapshot(cluster, records)
    else:
        cluster.store.replace_server(records)
    start_machines(cluster, [machine for machine in cluster.machines if machine is not late])
    cluster.scheduler.run_for(20)
    return cluster, late


def resume_on_a_memory_snapshot(*, is_cut_off=False, seconds=5):
    """The leader and a follower are paused or cut off from the snapshot until its restore."""
    cluster = start_stage(4)
    idle_machine = next(machine for machine in cluster.machines if machine not in list_holders(cluster, 0))
    absent_machines, records = [cluster.get_leader(0), idle_machine], dict(cluster.store.records)
    if is_cut_off:
        Faults(cluster).cut_off_machines(absent_machines, seconds)
    for machine in () if is_cut_off else absent_machines:
        machine.process.pause_for(seconds)
    cluster.scheduler.run_for(seconds - 0.5)
    late_machines = list_holders(cluster, 0)
    assert not any(machine in absent_machines for machine in late_machines)
    stop_machines(cluster, late_machines)
    restore_memory_snapshot(cluster, records)
    cluster.scheduler.run_for(20)
    return cluster, late_machines[0]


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


ROLLBACKS = [
    start_cold_on_a_volume_snapshot,
    start_cold_on_a_memory_snapshot,
    start_cold_on_snapshots_of_the_store_and_a_holder,
    partial(start_cold_on_snapshots_of_the_store_and_a_holder, has_memory=True),
    resume_on_a_memory_snapshot,
    partial(resume_on_a_memory_snapshot, is_cut_off=True, seconds=8),
]


@pytest.mark.parametrize("start_cold", ROLLBACKS)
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
        assert {process.epoch for process in processes} == {0 if len(processes) == 4 else None}


def test_cold_start_keeps_the_only_commit_that_the_store_lacks():
    await_commits(start_cold_one_commit_behind())


@pytest.mark.parametrize("start_cold", [*ROLLBACKS, start_cold_one_commit_behind])
def test_checkers_notice_a_cold_start_that_trusts_a_snapshot(monkeypatch, start_cold):
    async def trust_store(*_, **__):
        return True

    monkeypatch.setattr(coordinator, "verify_store", trust_store)
    monkeypatch.setattr(selection, "describe_missing_domains", lambda *_, **__: [])
    monkeypatch.setattr(Continuity, "start_tracking", lambda *_: None)
    with pytest.raises(Violation, match="P1"):
        start_cold()


@pytest.mark.parametrize("seed", range(20))
def test_snapshots_of_the_store_and_of_one_disk_lose_no_saved_step(seed):
    run_with_rollback(seed)


def count_copies(cluster, is_selected):
    return sum(is_selected(file_id) for machine in cluster.machines for _, file_id in machine.disk.files)


def lose_power(seed, replica_count, lost_count, restarts_store, *, has_commit_in_flight=False):
    """Destroy `lost_count` of the three copies, and start the other machines and spares."""
    settings = {"stage_count": 1, "replica_count": replica_count, "durable_copies": 3, "fsync_seconds": 0.1}
    cluster = start_training(create_cluster(seed, microbatch_count=10**4, **settings))
    run_for(cluster, 2 + cluster.random.random())
    while has_commit_in_flight and count_copies(cluster, cluster.commit_records[0].commit_id.__lt__) < 2:
        cluster.scheduler.run_for(0.0005)
    lost_machines = list_holders(cluster, 0)[:lost_count]
    stop_machines(cluster, cluster.machines)
    destroy_disks(cluster, lost_machines)
    if restarts_store:
        cluster.store.replace_server(cluster.store.records)
    for machine in lost_machines:
        cluster.machines.remove(machine)
        Faults(cluster).start_spare(0, machine.slot)
    start_machines(cluster, cluster.machines)
    return cluster


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("restarts_store", [False, True])
@pytest.mark.parametrize(("replica_count", "lost_count"), [(3, 0), (5, 0), (5, 1)])
def test_power_failure_needs_no_operator_unless_one_rollback_could_hide_a_write(
    seed, replica_count, lost_count, restarts_store
):
    await_commits(lose_power(seed, replica_count, lost_count, restarts_store))


@pytest.mark.parametrize("seed", range(2))
def test_recovery_after_a_power_failure_needs_no_operator_if_it_is_interrupted(seed):
    """Bug 1200: the first attempt has copied a commit that was in flight, under an id that the store does not know."""
    cluster = lose_power(seed, 5, 1, restarts_store=True, has_commit_in_flight=True)
    while not count_copies(cluster, lambda file_id: file_id.number == 0):
        cluster.scheduler.run_for(0.01)
    stop_machines(cluster, cluster.machines)
    start_machines(cluster, cluster.machines)
    await_commits(cluster)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("replica_count", "restarts_store"), [(3, False), (5, False), (5, True)])
def test_power_failure_that_destroys_all_copies_but_one_waits_for_the_operator(seed, replica_count, restarts_store):
    """The last copy may be a snapshot. Here it is none, so the checkers require every saved step."""
    cluster = lose_power(seed, replica_count, 2, restarts_store)
    commit = cluster.commit_records[0].commit
    cluster.scheduler.run_for(20)
    assert cluster.commit_records[0].commit == commit
    assert sum("has a disk that has not reported" in risk for risk in read_risks(cluster)) == 2
    Operator(cluster, Faults(cluster))
    await_commits(cluster)


def test_recovery_waits_for_a_dead_follower_if_the_other_holder_has_restarted():
    """The running follower may have missed the last commit, which only these two can have."""
    cluster = start_stage(3)
    records, leader = dict(cluster.store.records), cluster.get_leader(0)
    run_for(cluster, 1)
    stop_machines(cluster, [leader, follower := cluster.find_machine(0, is_leader=False)])
    cluster.store.replace_server(records)
    cluster.start_process(leader)
    cluster.scheduler.run_for(20)
    assert read_risks(cluster)[0] == f"failure domain {follower.disk.host} has a disk that has not reported"
    cluster.start_process(follower)
    await_commits(cluster)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("lost_count", [0, 2])
@pytest.mark.parametrize("fault", ["outage", "pause"])
def test_gap_of_all_workers_costs_no_recovery_and_no_election(seed, fault, lost_count):
    cluster = start_stage(4, seed, stage_count=3, durable_copies=3)
    terms = [record.term for record in cluster.commit_records.values()]
    stop_machines(cluster, [cluster.find_machine(stage, is_leader=False) for stage in range(lost_count)])
    cluster.store.outages.append(lambda _: fault == "outage")
    for process in cluster.get_processes() if fault == "pause" else ():
        process.pause_for(10)
    cluster.scheduler.run_for(10)
    cluster.store.outages.clear()
    await_commits(cluster)
    assert all(process.continuity.gap_count for process in cluster.get_processes())
    assert not cluster.statistics["recoveries"]
    assert fault == "pause" or [record.term for record in cluster.commit_records.values()] == terms


@pytest.mark.parametrize(("replica_count", "lost_count"), [(3, 1), (9, 4)])
def test_majority_continues_after_an_outage_of_the_store_in_which_the_leader_and_others_die(replica_count, lost_count):
    cluster = start_stage(replica_count, durable_copies=3)
    cluster.store.outages.append(lambda _: True)
    cluster.scheduler.run_for(1)
    leader = cluster.get_leader(0)
    lost_machines = [leader, *(item for item in cluster.machines if item not in list_holders(cluster, 0))][:lost_count]
    stop_machines(cluster, lost_machines)
    cluster.scheduler.run_for(9)
    cluster.store.outages.clear()
    cluster.machines.remove(leader)
    cluster.scheduler.run_for(5)
    Faults(cluster).start_spare(0, leader.slot)
    await_commits(cluster)
    assert not cluster.statistics["recoveries"]


def test_large_roster_is_verified_after_an_outage_a_restart_and_a_power_failure(monkeypatch):
    monkeypatch.setattr(verification, "_INSPECTED_DISK_COUNT", 4)
    monkeypatch.setattr(verification, "_SAMPLED_DISK_COUNT", 2)
    cluster = start_stage(6, durable_copies=3)
    cluster.store.outages.append(lambda _: True)
    cluster.scheduler.run_for(10)
    cluster.store.outages.clear()
    await_commits(cluster)
    cluster.get_leader(0).process.block_for(10)  # No commit record changes.
    Faults(cluster).restart_machine(cluster.find_machine(0, is_leader=False), 0.1, is_power_loss=False)
    cluster.scheduler.run_for(10)
    stop_machines(cluster, cluster.machines)
    assert not cluster.statistics["recoveries"]
    start_machines(cluster, cluster.machines)
    await_commits(cluster)
    assert not cluster.commit_records[0].epoch


def test_job_saves_although_each_pass_holds_the_interpreter_lock_for_longer_than_a_gap():
    cluster = create_cluster(stage_count=1, replica_count=2, pass_seconds=6, passes_hold_lock=True)
    cluster.scheduler.run_for(400)
    assert cluster.commit_records[0].commit.state.step > 5 and not cluster.statistics["recoveries"]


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
