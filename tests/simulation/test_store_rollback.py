"""The store loses its newest records, or all of them. The checkers still know every commit that was acknowledged."""

from types import SimpleNamespace

import pytest

from kinetic.errors import KineticError
from kinetic.protocol.records import COMMIT_RECORD_PREFIX
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles
from tests.simulation.faults import Faults
from tests.simulation.progress import run_until
from tests.simulation.runs import check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster

SNAPSHOT_AGES = ["empty", "same term", "earlier term"]


def await_commits(cluster):
    steps = {stage: record.commit.state.step for stage, record in cluster.commit_records.items()}
    run_until(
        cluster,
        lambda: all(
            record.commit.state.step > steps[stage] + 20 and record.commit.id.number > 3
            for stage, record in cluster.commit_records.items()
        ),
    )


def create_restored_cluster(seed, replica_count, snapshot_age):
    """Return a cluster whose commit records have just gone back. The runtime rewrites the workers' own records."""
    cluster = start_training(create_cluster(seed, replica_count=replica_count, microbatch_count=800))
    snapshot = {} if snapshot_age == "empty" else dict(cluster.store.records)
    if snapshot_age == "earlier term":
        Faults(cluster).restart_machine(cluster.get_leader(1), 0.1, is_power_loss=False)
    await_commits(cluster)
    records = cluster.store.records
    for key in [key for key in records if key.startswith(COMMIT_RECORD_PREFIX)]:
        del records[key]
        records |= {key: snapshot[key]} if snapshot else {}
    return cluster


def restart_processes(cluster):
    for machine in cluster.machines:
        cluster.stop_process(machine, is_power_loss=False)
        cluster.scheduler.call_later(0.5, cluster.start_process, machine)


@pytest.mark.parametrize("snapshot_age", SNAPSHOT_AGES)
@pytest.mark.parametrize(("seed", "replica_count"), [(0, 1), (1, 2), (2, 3)])
def test_running_job_keeps_every_saved_step(seed, replica_count, snapshot_age):
    cluster = create_restored_cluster(seed, replica_count, snapshot_age)
    finish_job(cluster)
    check_audit(cluster)


@pytest.mark.parametrize("snapshot_age", SNAPSHOT_AGES)
def test_restarted_job_continues_from_the_commit_records_on_its_disks(tmp_path, snapshot_age):
    cluster = create_restored_cluster(0, 2, snapshot_age)
    restart_processes(cluster)
    store = SimpleNamespace(
        get_records=lambda _: cluster.store.records,
        swap_record=lambda key, _, value: cluster.store.write_record(key, value),
    )
    files = CommitRecordFiles(tmp_path)
    for disk in cluster.disks.values():
        for stage, commit_record in disk.commit_records.items():
            files.save_commit_record(stage, commit_record)
    files.repair_store(store)
    finish_job(cluster)
    check_audit(cluster)


@pytest.mark.parametrize("snapshot_age", SNAPSHOT_AGES)
def test_job_fails_and_changes_no_file_if_no_worker_repairs_the_store(snapshot_age):
    cluster = create_restored_cluster(0, 1, snapshot_age)
    restart_processes(cluster)
    expected = [dict(disk.files) for disk in cluster.disks.values()]
    with pytest.raises(KineticError, match="the store is older than the disks"):
        cluster.scheduler.run_for(30)
    assert [disk.files for disk in cluster.disks.values()] == expected
