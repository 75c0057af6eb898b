"""Saved versions keep their copies, and disks keep a bounded number of files."""

from collections import Counter

import pytest
from msgspec.structs import replace

from kinetic.protocol.stage.repairer import Repairer
from tests.simulation.copies import await_copies, count_copies, destroy_disks, replace_every_disk, replace_host
from tests.simulation.model import Violation
from tests.simulation.runs import check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_scripted import take_checkpoint


def create_finished_cluster(hosts, seed=0):
    """`hosts` has a word for each stage, and in it the failure domain of each replica."""
    words = hosts.split()
    shape = {"stage_count": len(words), "replica_count": len(words[0])}
    cluster = create_cluster(seed, durable_copies=3, microbatch_count=240, pass_seconds=0.01, **shape)
    for machine, host in zip(cluster.machines, "".join(words), strict=True):
        machine.disk.host = host
    take_checkpoint(cluster)
    finish_job(cluster)
    return cluster


def count_all_copies(cluster):
    return {
        (stage, version.sha256): count_copies(cluster, stage, version)
        for stage, commit_record in cluster.commit_records.items()
        for version in (commit_record.commit, *commit_record.pins)
    }


def list_states(cluster):
    """`upstream_id` and `lineage` are left out, since they name commits."""
    return [replace(record.commit.state, upstream_id=None, lineage=None) for record in cluster.commit_records.values()]


def list_reported_counts(cluster):
    return [commit_record.copy_count for commit_record in cluster.commit_records.values()]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("hosts", ["a b c", "aaaaa bbbbb ccccc", "a a a a a a b c", "ab cd ef", "a " * 22 + "b c"])
def test_finished_job_survives_the_replacement_of_every_disk(hosts, seed):
    cluster = create_finished_cluster(hosts, seed)
    expected = dict.fromkeys(count_all_copies(cluster), 3)
    for _ in range(2):
        replace_every_disk(cluster)
    assert count_all_copies(cluster) == expected
    assert max(len(commit_record.commit.locations) for commit_record in cluster.commit_records.values()) <= 6
    check_audit(cluster)


def test_checker_reports_copies_that_are_not_repaired(monkeypatch):
    monkeypatch.setattr(Repairer, "handle_tick", lambda repairer: None)
    with pytest.raises(Violation, match=r"copies: .* has 2 of 3 copies"):
        replace_every_disk(create_finished_cluster("a b c"))


@pytest.mark.parametrize("dead_stages", [[2], [2, 3], [5, 0]])
def test_stages_without_a_replica_keep_their_copies(dead_stages):
    cluster = create_finished_cluster("a b c d e f")
    expected = dict.fromkeys(count_all_copies(cluster), 3)
    destroy_disks(cluster, [machine for machine in cluster.machines if machine.stage in dead_stages])
    cluster.machines = [machine for machine in cluster.machines if machine.process]
    await_copies(cluster)
    replace_every_disk(cluster)
    assert count_all_copies(cluster) == expected


@pytest.mark.parametrize("is_deleted", [False, True])
def test_files_that_a_running_worker_loses_are_copied_again(is_deleted):
    cluster = create_finished_cluster("a b c")
    expected = dict.fromkeys(count_all_copies(cluster), 3)
    for machine in cluster.machines:
        machine.disk.files = {} if is_deleted else dict.fromkeys(machine.disk.files, b"damaged")
        await_copies(cluster)
    assert count_all_copies(cluster) == expected


def test_leader_saves_its_state_again_if_every_copy_is_lost():
    cluster = create_finished_cluster("a b c")
    states = list_states(cluster)
    for machine in cluster.machines:
        machine.disk.files.clear()
    await_copies(cluster)
    assert list_states(cluster) == states


def test_too_few_failure_domains_each_get_a_copy_and_the_leaders_report_it():
    cluster = create_finished_cluster("abc abc")
    cluster.scheduler.run_for(3)
    assert list_reported_counts(cluster) == [3, 3]
    destroy_disks(cluster, [machine for machine in cluster.machines if machine.disk.host == "c"])
    for host in "ab":
        replace_host(cluster, host)
        await_copies(cluster)
        cluster.scheduler.run_for(5)
        assert list_reported_counts(cluster) == [2, 2]
    replace_host(cluster, "c")
    await_copies(cluster)
    cluster.scheduler.run_for(1)
    assert list_reported_counts(cluster) == [3, 3] and set(count_all_copies(cluster).values()) == {3}


def test_repair_bypasses_full_disks():
    cluster = create_finished_cluster("abcdefghij")
    locations = cluster.commit_records[0].commit.locations
    others = [machine for machine in cluster.machines if machine.disk.worker_id not in locations]
    for machine in others[:-1]:
        machine.disk.is_full = True
    destroy_disks(cluster, [next(machine for machine in cluster.machines if machine not in others)])
    await_copies(cluster)
    assert others[-1].disk.worker_id in cluster.commit_records[0].commit.locations


def test_elections_during_an_outage_add_no_version_files():
    cluster = create_cluster(durable_copies=3, host_count=3, microbatch_count=400)
    lost_machines = [machine for machine in start_training(cluster).machines if machine.disk.host == "host0"]
    for machine in lost_machines:
        cluster.stop_process(machine, is_power_loss=False)
    cluster.scheduler.run_for(80)
    assert max(commit_record.term for commit_record in cluster.commit_records.values()) > 6
    file_counts = Counter((disk.worker_id, stage) for disk in cluster.disks.values() for stage, _ in disk.files)
    assert max(file_counts.values()) <= 3  # the saved version, its parent and one that awaits its last copy
    for machine in lost_machines:
        cluster.start_process(machine)
    finish_job(cluster)
