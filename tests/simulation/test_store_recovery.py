"""The store is restored or lost. The checkers still know every commit that was acknowledged."""

from functools import partial

import pytest
from msgspec.structs import replace

from kinetic.errors import KineticError
from kinetic.protocol import records
from kinetic.protocol.recovery import epochs, selection, verification
from kinetic.protocol.recovery.state import STATUS_KEY, DiskState, decode_status
from kinetic.protocol.roster import ROSTER_KEY, compute_quorum
from kinetic.protocol.stage import commit_record_writer, election, leader
from kinetic.protocol.zones import Spread
from tests.simulation.copies import await_copies, destroy_disks, replace_host
from tests.simulation.departures import Departure, remove_machines, start_replacements
from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.recovery import read_roster
from tests.simulation.runs import check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster


def await_commits(cluster):
    steps = {stage: record.commit.state.step for stage, record in cluster.commit_records.items()}
    run_until(
        cluster,
        lambda: all(
            record.commit.state.step > steps[stage] + 20 and record.commit.id.number > 3
            for stage, record in cluster.commit_records.items()
        ),
    )


def stop_machines(cluster, machines):
    for machine in machines:
        cluster.stop_process(machine, is_power_loss=False)


def list_holders(cluster, stage):
    commit = cluster.commit_records[stage].commit
    return [machine for machine in cluster.machines if (stage, commit.id) in machine.disk.files]


def read_risks(cluster):
    return decode_status(cluster.store.records, STATUS_KEY, cluster.store.server.state).risks


@pytest.mark.parametrize("restarts_workers", [False, True])
@pytest.mark.parametrize("snapshot_age", ["empty", "same term", "earlier term"])
@pytest.mark.parametrize("replica_count", [1, 2, 3])
def test_job_keeps_every_saved_step(replica_count, snapshot_age, restarts_workers):
    cluster = start_training(create_cluster(replica_count, replica_count=replica_count, microbatch_count=600))
    snapshot = {} if snapshot_age == "empty" else dict(cluster.store.records)
    if snapshot_age == "earlier term":
        Faults(cluster).restart_machine(cluster.get_leader(1), 0.1, is_power_loss=False)
    await_commits(cluster)
    cluster.store.replace_server(snapshot)
    for machine in cluster.machines if restarts_workers else ():
        Faults(cluster).restart_machine(machine, cluster.random.random(), is_power_loss=False)
    finish_job(cluster)
    check_audit(cluster)
    assert cluster.statistics["recoveries"] == 1


def restore_without_the_newest_holders(*, keeps_process=False):
    """Return a cluster in which only stopped machines have the newest version, and those machines."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=4, microbatch_count=10**4))
    run_for(cluster, 1)
    early_machines = list_holders(cluster, 0)
    stop_machines(cluster, early_machines[:1])
    snapshot = dict(cluster.store.records)
    run_for(cluster, 3)
    stop_machines(cluster, late_machines := list_holders(cluster, 0))
    roster = cluster.store.server.roster
    cluster.store.replace_server(snapshot)
    cluster.store.server.is_trusted, cluster.store.server.roster = keeps_process, roster
    cluster.start_process(early_machines[0])
    return cluster, late_machines


def test_recovery_waits_for_any_time_and_changes_no_disk():
    cluster, late_machines = restore_without_the_newest_holders()
    cluster.scheduler.run_for(1)
    expected = [(dict(disk.files), disk.state) for disk in cluster.disks.values()]
    cluster.scheduler.run_for(100)
    assert [(disk.files, disk.state) for disk in cluster.disks.values()] == expected
    *domain_risks, witness_risk = read_risks(cluster)
    assert [risk.split()[2] for risk in domain_risks] == [machine.disk.host for machine in late_machines]
    assert "a worker has seen step" in witness_risk
    cluster.start_process(late_machines[0])
    cluster.scheduler.run_for(10)
    assert "may be snapshots" in read_risks(cluster)[-1]  # Only the other one could show that.
    cluster.start_process(late_machines[1])
    await_commits(cluster)


def ignore_volume_snapshots(monkeypatch):
    """Plant the rule that a disk whose worker has restarted is up to date."""
    describe_missing_domains = selection.describe_missing_domains

    def trust_restarted_disks(roster, reports, *arguments, **options):
        reports = [replace(report, is_current=True) for report in reports]
        return describe_missing_domains(roster, reports, *arguments, **options)

    for module in (selection, verification):
        monkeypatch.setattr(module, "describe_missing_domains", trust_restarted_disks)


@pytest.mark.parametrize("domain_count", [3, 5])
def test_checkers_notice_a_recovery_that_does_not_wait(monkeypatch, domain_count):
    monkeypatch.setattr(selection, "compute_quorum_spread", lambda *_: Spread(domain_count))
    if domain_count == 3:  # The wait for possible snapshots would mask a quorum that is too large by one.
        ignore_volume_snapshots(monkeypatch)
    monkeypatch.setattr(DiskState, "add_saved_steps", lambda state, *_: state)
    with pytest.raises(Violation, match="rolled back saved step"):
        restore_without_the_newest_holders()[0].scheduler.run_for(10)


@pytest.mark.parametrize("has_fence", [True, False])
def test_leader_of_a_replaced_store_saves_nothing_after_the_recovery(monkeypatch, has_fence):
    """It stays on the previous store. Its disk takes part in the recovery, since no handshake compares the epochs."""
    if not has_fence:
        monkeypatch.setattr(DiskState, "is_fenced", lambda *_: False)
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, durable_copies=1, microbatch_count=10**4))
    store, old_leader = cluster.store, cluster.get_leader(0)
    previous = store.server
    store.replace_server(previous.records)
    previous.is_running, store.old_servers = True, {old_leader.address: previous}
    epoch, files = old_leader.process.epoch, old_leader.process.files
    for machine in cluster.machines:
        if machine is not old_leader:
            stop_machines(cluster, [machine])
            cluster.start_process(machine)
            call_service = machine.process.files._call_service
            machine.process.files._call_service = lambda address, *arguments, call=call_service: (
                files._call_service if address == old_leader.address else call
            )(address, *arguments)
    if has_fence:
        run_for(cluster, 5)
        assert old_leader.process.epoch == epoch and cluster.commit_records[0].epoch > epoch
    else:
        with pytest.raises(Violation, match="P1"):
            run_for(cluster, 5)


def test_leader_starts_a_recovery_if_a_trusted_store_goes_back_in_time():
    cluster = start_training(create_cluster(microbatch_count=10**4))
    snapshot = dict(cluster.store.records)
    await_commits(cluster)
    cluster.store.server.records = snapshot
    run_until(cluster, lambda: cluster.statistics["recoveries"] == 1)
    await_commits(cluster)


def test_coordinator_that_dies_at_any_moment_is_replaced():
    for index in range(25):
        cluster = start_training(create_cluster(index, stage_count=2, microbatch_count=200))
        cluster.store.replace_server({})
        while not (cluster.store.server.state and cluster.store.server.state.epoch):
            cluster.scheduler.run_for(0.002)
        cluster.scheduler.run_for(0.006 * index)
        if name := cluster.store.server.state.coordinator.partition(" ")[0]:
            stop_machines(cluster, [machine for machine in cluster.machines if machine.address == name])
        run_until(cluster, cluster.is_finished)
        check_audit(cluster)


def test_roster_follows_the_machines_so_that_a_recovery_awaits_no_former_one():
    cluster = start_training(create_cluster(microbatch_count=10**5, pass_seconds=0.1))
    snapshot = dict(cluster.store.records)
    for host in [machine.disk.host for machine in cluster.machines]:
        replace_host(cluster, host)
        await_copies(cluster)
        run_for(cluster, 2)
    worker_ids = {machine.disk.worker_id for machine in cluster.machines}
    run_for(cluster, 20)
    assert read_roster(cluster.store.server).active.hosts.keys() == worker_ids
    assert {key.removeprefix("disks/") for key in cluster.store.records if key.startswith("disks/")} == worker_ids
    cluster.store.replace_server(snapshot)
    await_commits(cluster)


@pytest.mark.parametrize("has_guards", [True, False])
def test_commit_does_not_list_a_disk_that_has_left_the_roster_meanwhile(monkeypatch, has_guards):
    if not has_guards:
        monkeypatch.setattr(commit_record_writer, "list_location_guards", lambda *_: [])
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    run_for(cluster, 1)
    holders = list_holders(cluster, 0)
    (unused,) = (machine for machine in cluster.machines if machine not in holders)
    del cluster.store.records[f"disks/{unused.disk.worker_id}"]  # A keeper has begun to remove it.
    next(machine for machine in holders if machine is not cluster.get_leader(0)).disk.is_full = True
    deadline = cluster.scheduler.now + 10
    while unused.disk.worker_id not in cluster.commit_records[0].commit.locations:
        assert cluster.scheduler.now < deadline
        cluster.scheduler.run_for(0.001)
    assert (f"disks/{unused.disk.worker_id}" in cluster.store.records) == has_guards


def test_quorum_falls_when_all_machines_leave_and_rises_when_they_return():
    cluster = start_training(create_cluster(microbatch_count=10**4))
    run_for(cluster, 1)
    for machine in cluster.machines:
        Departure(cluster, machine, partial(stop_machines, cluster, [machine]))
    cluster.scheduler.run_for(10)
    assert not cluster.get_processes() and compute_quorum(read_roster(cluster.store.server).active, 2) == 1
    for machine in cluster.machines:
        cluster.start_process(machine)
    run_for(cluster, 10)
    assert compute_quorum(read_roster(cluster.store.server).active, 2) == 2


@pytest.mark.parametrize("seed", range(3))
def test_disks_that_have_left_delay_no_recovery_soon_after_their_replacements_join(seed):
    """Bug 510. Too few stay for them to leave the roster themselves."""
    shape = {"stage_count": 1, "replica_count": 3, "durable_copies": 3}
    cluster = start_training(create_cluster(seed, microbatch_count=10**4, **shape))
    run_for(cluster, 1)
    remove_machines(cluster, machines := cluster.machines[:2])
    start_replacements(cluster, machines)
    cluster.scheduler.run_for(4)
    cluster.store.replace_server({})
    await_commits(cluster)


def test_commits_and_changes_of_leader_do_not_write_the_roster():
    cluster = start_training(create_cluster(microbatch_count=10**4))
    run_for(cluster, 2)
    expected = cluster.store.records[ROSTER_KEY]
    for _ in range(3):
        Faults(cluster).restart_machine(cluster.get_leader(1), 0.1, is_power_loss=False)
        run_for(cluster, 3)
    assert cluster.commit_records[1].term > 3 and cluster.store.records[ROSTER_KEY] == expected


def test_roster_without_a_quorum_admits_no_disk_and_names_the_remedy():
    cluster = start_training(create_cluster(stage_count=1, replica_count=3, microbatch_count=10**4))
    run_for(cluster, 1)
    destroy_disks(cluster, lost := [machine for machine in cluster.machines if machine is not cluster.get_leader(0)])
    Faults(cluster).start_spare(0, lost[0].slot)
    cluster.scheduler.run_for(10)
    assert "kinetic recover --force" in cluster.commit_records[0].pause_reason


def test_store_from_before_the_first_roster_does_not_name_the_disks():
    cluster = create_cluster(stage_count=2, replica_count=1, durable_copies=1)
    while not cluster.commit_records:
        cluster.scheduler.run_for(0.001)
    snapshot, (first_stage,) = dict(cluster.store.records), cluster.commit_records
    stop_machines(cluster, first_machines := cluster.get_machines(first_stage))
    cluster.scheduler.run_for(3)
    stop_machines(cluster, cluster.machines)
    cluster.store.replace_server(snapshot)
    first_machines[0].disk.state = DiskState()  # It was unreachable for the other stage's leader.
    cluster.start_process(first_machines[0])
    cluster.scheduler.run_for(5)
    assert "no disk that has reported knows the job's other disks" in read_risks(cluster)


@pytest.mark.parametrize("seed", range(10))
def test_job_starts_although_its_first_leaders_cannot_reach_each_other(seed):
    cluster = create_cluster(seed, stage_count=2)
    cluster.network.add_partition(lambda sender, receiver: sender[1] != receiver[1])
    cluster.scheduler.run_for(5)
    assert all(record.commit for record in cluster.commit_records.values())


def limit_uncommitted_terms(monkeypatch, count):
    for module in (records, epochs, election, leader):
        monkeypatch.setattr(module, "UNCOMMITTED_TERMS_MAX", count)


def restart_leader(cluster):
    Faults(cluster).restart_machine(cluster.get_leader(0), 0.1, is_power_loss=False)
    cluster.scheduler.run_for(2)


def test_idle_stage_commits_before_its_terms_could_reach_the_next_epoch(monkeypatch):
    limit_uncommitted_terms(monkeypatch, 6)
    finish_job(cluster := create_cluster(stage_count=1))
    for _ in range(20):
        restart_leader(cluster)
    assert cluster.commit_records[0].term > 20
    cluster.store.replace_server({})
    cluster.scheduler.run_for(3)
    assert 20 < cluster.commit_records[0].epoch < 40


def test_stage_that_cannot_commit_claims_no_term_of_the_next_epoch(monkeypatch):
    limit_uncommitted_terms(monkeypatch, 6)
    cluster = start_training(create_cluster(stage_count=1, microbatch_count=10**4))
    for disk in cluster.disks.values():
        disk.is_full = True
    with pytest.raises(KineticError, match="6 leaders in a row have saved nothing"):
        [restart_leader(cluster) for _ in range(6)]


def test_recovery_refuses_an_epoch_that_a_tag_cannot_hold():
    cluster = start_training(create_cluster())
    disk = cluster.machines[0].disk
    disk.state = replace(disk.state, epoch=records.TERM_MAX - 100)
    cluster.store.replace_server({})
    with pytest.raises(KineticError, match="has used all"):
        cluster.scheduler.run_for(5)


def test_replaced_coordinator_joins_the_job_without_waiting_for_its_copies():
    cluster, senders = start_training(create_cluster(microbatch_count=10**4)), []

    def delay_first_coordinator(sender, receiver, message):
        if type(message) is tuple and message[0] == "serve_copy" and message[1].source_id:
            senders.append(sender)
            return 10**6 if sender == senders[0] else None
        return None

    cluster.network.filters.append(delay_first_coordinator)
    cluster.store.replace_server({})
    run_until(cluster, lambda: senders)
    first_coordinator = cluster.network.processes[senders[0]]
    cluster.store.replace_server({})
    run_until(cluster, lambda: cluster.statistics["recoveries"])
    cluster.scheduler.run_for(3 * cluster.plan.failure_timeout_seconds)
    assert first_coordinator.node


@pytest.mark.parametrize("stage", range(4))
def test_standby_continues_a_stage_without_a_machine_after_a_recovery(stage):
    """Bug 952."""
    settings = {"stage_count": 4, "replica_count": 1, "has_standbys": True, "microbatch_count": 10**5}
    run_for(cluster := start_training(create_cluster(stage, **settings)), 3)
    stop_machines(cluster, cluster.get_machines(stage))
    run_until(cluster, lambda: len(read_roster(cluster.store.server).active.hosts) == 3)
    cluster.store.replace_server({})
    cluster.scheduler.run_for(20 * cluster.plan.failure_timeout_seconds)
    assert cluster.statistics["recoveries"] == 1 and not cluster.commit_records[stage].is_vacant
    await_commits(cluster)
