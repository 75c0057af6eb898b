"""Bugs 501 and 720: a disk keeps and reports the saved steps of a branch that the job has left."""

from collections import Counter

import pytest

from kinetic.protocol import lineage
from kinetic.protocol.records import NO_COMMIT_ID
from tests.simulation import environment
from tests.simulation.forks import run_with_fork, run_with_restored_leader
from tests.simulation.model import Violation
from tests.simulation.rollbacks import restore_memory_snapshot
from tests.simulation.test_rollbacks import start_machines, start_stage
from tests.simulation.test_store_recovery import list_holders, stop_machines

SEEDS = range(6)


def ignore_holder_table(monkeypatch):
    monkeypatch.setattr(environment, "find_unlisted_id", lambda *_: NO_COMMIT_ID)


@pytest.fixture(params=[True, False], ids=["holder table", "branches only"])
def holder_table(request, monkeypatch):
    """A recovery can drop the table, so the branches must suffice."""
    if not request.param:
        ignore_holder_table(monkeypatch)


def test_late_disks_keep_the_steps_that_an_unnoticed_rollback_has_lost(holder_table):
    assert sum(run_with_fork(seed)["forks"] for seed in SEEDS)


def test_late_disks_keep_the_steps_of_a_lost_history_that_lasts_until_the_rollback(holder_table):
    statistics = sum((run_with_fork(seed, may_end_early=False) for seed in SEEDS), Counter())
    assert statistics["forks"] > statistics["single commits"]


def test_late_disks_keep_the_lost_steps_after_more_branches_than_a_version_names(holder_table):
    runs = (run_with_fork(seed, may_end_early=False, has_long_absence=True) for seed in SEEDS)
    assert any(statistics["long absences"] for statistics in runs)


def test_checker_notices_disks_that_compare_only_commit_ids(monkeypatch):
    ignore_holder_table(monkeypatch)
    monkeypatch.setattr(lineage, "_differs_at", lambda *_: False)
    with pytest.raises(Violation, match="lost versions was deleted"):
        for seed in SEEDS:
            run_with_fork(seed)


def test_late_disk_keeps_a_lost_branch_that_starts_with_commits_without_a_step():
    """Bug 1361."""
    assert run_with_fork(7003749)["forks"]


def test_checker_notices_an_ancestor_among_the_lost_files(monkeypatch):
    def select_all_files(files, *arguments):
        return sorted(files) if lineage.select_lost_files(files, *arguments) else []

    monkeypatch.setattr(environment, "select_lost_files", select_all_files)
    with pytest.raises(Violation, match="although the job has its steps"):
        for seed in SEEDS:
            run_with_fork(seed)


def test_late_disk_keeps_a_commit_whose_id_a_restored_leader_has_repeated():
    assert sum(run_with_restored_leader(seed)["repeated commits"] for seed in range(12))


def test_checker_notices_disks_that_ignore_the_holder_table(monkeypatch):
    ignore_holder_table(monkeypatch)
    with pytest.raises(Violation, match="would delete the lost commit"):
        for seed in range(12):
            run_with_restored_leader(seed)


def read_visible_state(cluster, machines):
    """Return all that `machines` can read while the others are down."""
    return dict(cluster.store.records), [(dict(item.disk.files), item.disk.state) for item in machines]


def pause_two_machines(*, has_rollback):
    """The other two are destroyed, or else save steps until the store is restored with its memory."""
    cluster = start_stage(4)
    idle_machine = next(machine for machine in cluster.machines if machine not in list_holders(cluster, 0))
    paused = [cluster.get_leader(0), idle_machine]
    others = [machine for machine in cluster.machines if machine not in paused]
    for machine in paused:
        machine.process.pause_for(3.5)
    cluster.scheduler.run_for(0.1)  # for the requests in flight
    records = dict(cluster.store.records)
    stop_machines(cluster, [] if has_rollback else others)
    cluster.scheduler.run_for(3)
    if has_rollback:
        stop_machines(cluster, others)
        restore_memory_snapshot(cluster, records)
    return cluster, paused


def fail_power(*, has_rollback):
    """One holder is destroyed, or else the three save steps until the store and the other two are rolled back."""
    cluster = start_stage(5, durable_copies=3)
    *restored, late = holders = list_holders(cluster, 0)
    records, snapshots = dict(cluster.store.records), [(dict(item.disk.files), item.disk.state) for item in restored]
    stop_machines(cluster, [machine for machine in cluster.machines if not (has_rollback and machine in holders)])
    cluster.scheduler.run_for(2)
    stop_machines(cluster, holders)
    for machine, snapshot in zip(restored, snapshots, strict=True):
        machine.disk.files, machine.disk.state = snapshot
    cluster.store.replace_server(records)
    start_machines(cluster, machines := [machine for machine in cluster.machines if machine is not late])
    return cluster, machines


@pytest.mark.parametrize("inject_fault", [pause_two_machines, fail_power])
def test_job_outlasts_the_ordinary_fault_that_leaves_the_same_state_as_an_unnoticed_rollback(inject_fault):
    """These are the pairs of executions in journal/branches.md. A fix of bug 501 or 720 must tell them apart."""
    ordinary, rolled_back = inject_fault(has_rollback=False), inject_fault(has_rollback=True)
    assert read_visible_state(*ordinary) == read_visible_state(*rolled_back)
    saved_step, lost_step = (item[0].commit_records[0].commit.state.step for item in (ordinary, rolled_back))
    assert saved_step < lost_step
    ordinary[0].scheduler.run_for(20)
    assert ordinary[0].commit_records[0].commit.state.step > lost_step
