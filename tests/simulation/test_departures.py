"""Machines that get SIGTERM move their copies before they exit."""

from functools import partial

import pytest

from kinetic.protocol.evacuation import Evacuation
from tests.simulation.copies import await_copies, destroy_disks
from tests.simulation.departures import Departure, check_last_copies, list_holders, remove_machines, start_replacements
from tests.simulation.model import Violation
from tests.simulation.progress import run_until
from tests.simulation.runs import check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_copies import count_all_copies, create_finished_cluster
from tests.simulation.test_scripted import take_checkpoint
from tests.simulation.test_standbys import start_chain


def create_running_cluster(seed=0):
    cluster = create_cluster(
        seed, stage_count=2, replica_count=5, durable_copies=3, host_count=10, microbatch_count=600
    )
    take_checkpoint(start_training(cluster))
    assert not cluster.is_finished()
    return cluster


@pytest.mark.parametrize("seed", range(3))
def test_versions_and_pins_have_all_their_copies_when_their_holders_have_left(seed):
    cluster = create_running_cluster(seed)
    remove_machines(cluster, list_holders(cluster, 1))
    assert set(count_all_copies(cluster).values()) == {3}
    finish_job(cluster)
    check_audit(cluster)


def test_checker_reports_holders_that_exit_without_moving_their_copies(monkeypatch):
    monkeypatch.setattr(Evacuation, "list_unsettled_stages", lambda evacuation, since: [])
    monkeypatch.setattr(Evacuation, "handle_tick", lambda evacuation: None)
    cluster = create_running_cluster()
    with pytest.raises(Violation, match="last copy"):
        remove_machines(cluster, list_holders(cluster, 1))


def test_one_distant_disk_that_stays_gets_every_version():
    cluster = create_finished_cluster("a b c d e f g h i j")
    expected = dict.fromkeys(count_all_copies(cluster), 1)
    remove_machines(cluster, cluster.machines[1:])
    assert count_all_copies(cluster) == expected


@pytest.mark.parametrize("seed", range(3))
def test_distant_disk_that_stays_gets_a_commit_whose_swap_follows_the_first_evacuation(seed, monkeypatch):
    cluster = start_training(create_cluster(seed, replica_count=3, durable_copies=3, microbatch_count=600))
    leader, staying_machine, delayed_results = cluster.get_leader(0), cluster.get_machines(2)[0], []
    committer = leader.process.node.leader._committer
    monkeypatch.setattr(committer, "_handle_copy", lambda *arguments: delayed_results.append(arguments))
    run_until(cluster, lambda: len(delayed_results) == 3)
    saved_id = cluster.commit_records[0].commit.id

    def deliver_results():
        monkeypatch.undo()
        while delayed_results:
            leader.process.queue_event(committer._handle_copy, *delayed_results.pop(0))

    def start_exit(machine):
        if machine is leader:
            deliver_results()
        cluster.scheduler.call_later(0.1, destroy_disks, cluster, [machine])

    for machine in (item for item in cluster.machines if item is not staying_machine):
        Departure(cluster, machine, partial(start_exit, machine))
    cluster.scheduler.call_later(3.5 * cluster.plan.failure_timeout_seconds, deliver_results)
    cluster.scheduler.run_for(15 * cluster.plan.failure_timeout_seconds)
    assert [machine for machine in cluster.machines if machine.process] == [staying_machine]
    assert cluster.commit_records[0].commit.id > saved_id
    check_last_copies(cluster)


def test_copies_move_within_a_failure_domain_and_bypass_full_and_blocked_disks():
    cluster = create_finished_cluster("abcabcabc")
    holders = list_holders(cluster, 0)
    others = [machine for machine in cluster.machines if machine not in holders]
    others[0].disk.is_full = True
    next(item for item in others if item.disk.host != others[0].disk.host).process.block_for(10)
    remove_machines(cluster, holders)
    assert set(count_all_copies(cluster).values()) == {3}


def test_spares_get_the_versions_of_a_job_whose_machines_all_leave():
    cluster = create_finished_cluster("a b c")
    expected, machines = dict.fromkeys(count_all_copies(cluster), 3), list(cluster.machines)
    start_replacements(cluster, machines)
    remove_machines(cluster, machines)
    assert count_all_copies(cluster) == expected


@pytest.mark.parametrize("has_store", [True, False])
def test_all_machines_exit_without_a_long_wait_if_none_stays(has_store):
    cluster, ready_machines = create_running_cluster(), []
    cluster.store.outages.append(lambda address: not has_store)
    for machine in cluster.machines:
        Departure(cluster, machine, lambda machine=machine: ready_machines.append(machine))
    cluster.scheduler.run_for((2 if has_store else 23) * cluster.plan.failure_timeout_seconds)
    assert len(ready_machines) == len(cluster.machines)


@pytest.mark.parametrize("is_copying", [False, True])
@pytest.mark.parametrize("leaving_count", [1, 3])
def test_every_copy_waits_for_a_disk_that_is_restarting(leaving_count, is_copying, monkeypatch):
    cluster = create_finished_cluster("abcd")
    holders = list_holders(cluster, 0)
    (machine,) = set(cluster.machines) - set(holders)

    def restart_machine(*_):
        cluster.stop_process(machine, is_power_loss=False)
        cluster.scheduler.call_later(2 * cluster.plan.failure_timeout_seconds, cluster.start_process, machine)

    if is_copying:
        monkeypatch.setattr(machine.process.files, "serve_copy", restart_machine)
    else:
        restart_machine()
    remove_machines(cluster, holders[:leaving_count])
    assert set(count_all_copies(cluster).values()) == {4 - leaving_count}


@pytest.mark.parametrize("spread_seconds", [0, 2])
@pytest.mark.parametrize(
    ("stage_count", "replica_count", "leaving_count"), [(5, 1, 3), (5, 1, 4), (2, 2, 3), (3, 10, 28)]
)
def test_replacements_join_without_the_operator(stage_count, replica_count, leaving_count, spread_seconds):
    shape = {"stage_count": stage_count, "replica_count": replica_count}
    cluster = start_training(create_cluster(durable_copies=3, microbatch_count=200, **shape))
    remove_machines(cluster, machines := cluster.machines[:leaving_count], spread_seconds=spread_seconds)
    start_replacements(cluster, machines)
    finish_job(cluster)
    await_copies(cluster)


@pytest.mark.parametrize("has_copy", [False, True])
def test_copies_bypass_a_spare_that_serves_a_stage_as_a_standby(has_copy):
    """Bug 970. The spare is not in the roster, so no commit record can list it."""
    cluster = start_chain(3, spare_count=1, durable_copies=3, microbatch_count=400)
    *machines, spare = cluster.machines
    run_until(cluster, cluster.is_finished)
    spare.disk.files |= machines[0].disk.files if has_copy else {}
    Departure(cluster, machines[0], partial(destroy_disks, cluster, machines[:1]))
    run_until(cluster, lambda: any(item.leader.address == spare.address for item in cluster.commit_records.values()))
    cluster.scheduler.run_for(2 * cluster.plan.failure_timeout_seconds)
    start_replacements(cluster, machines[:1])
    cluster.scheduler.run_for(10 * cluster.plan.failure_timeout_seconds)
    assert not machines[0].process and set(count_all_copies(cluster).values()) == {3}
    assert has_copy or not spare.disk.files


def test_disk_whose_last_copy_is_superseded_and_deleted_is_no_longer_needed():
    """Bug 711. No further round runs for a stage without files, so the previous round's result must not count."""
    cluster = start_training(create_cluster(stage_count=1, replica_count=1, durable_copies=1, microbatch_count=8))
    finish_job(cluster)
    (machine,), exits = cluster.machines, []
    evacuation = Departure(cluster, machine, partial(exits.append, machine))._evacuation
    run_until(cluster, lambda: exits)
    assert evacuation.list_endangered_stages() == [0]
    machine.disk.files.clear()
    assert evacuation.list_endangered_stages() == []
