"""The disks are restored from a backup of the running job, or a job that started from a checkpoint loses a stage."""

from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.recovery import selection
from kinetic.protocol.recovery.state import ACCEPTANCE_KEY, STATUS_KEY, decode_status
from tests.simulation.cluster import Cluster
from tests.simulation.model import Violation
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import await_checkpoint, check_audit, finish_job, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_store_recovery import await_commits, list_holders, stop_machines


def read_status(cluster):
    return decode_status(cluster.store.records, STATUS_KEY, cluster.store.server.state)


def export_checkpoint(cluster):
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    return cluster.checkpoints[-1]


def restore_live_backup(seed):
    """The backup lists the files, and copies those that remain some commits later. A pin outlasts that time."""
    random = Random(seed)
    shape = {"stage_count": random.randint(1, 3), "replica_count": random.randint(2, 3)}
    cluster = start_training(create_cluster(seed, microbatch_count=10**5, **shape))
    if seed % 2:
        export_checkpoint(cluster)
    records, listings = dict(cluster.store.records), [set(machine.disk.files) for machine in cluster.machines]
    for _ in range(2):
        await_commits(cluster)
    stop_machines(cluster, cluster.machines)
    for machine, listing in zip(cluster.machines, listings, strict=True):
        for key in machine.disk.files.keys() - listing:
            del machine.disk.files[key]
        machine.disk.state = replace(machine.disk.state, is_restored=True)
    cluster.store.replace_server(records if seed % 4 > 1 else {})
    for machine in cluster.machines:
        cluster.start_process(machine)
    return cluster


@pytest.mark.parametrize("seed", range(12))
def test_backup_that_has_missed_the_newest_versions_is_refused_with_the_reason(seed):
    """Bug 805."""
    cluster = restore_live_backup(seed)
    cluster.scheduler.run_for(20)
    status = read_status(cluster)
    assert not cluster.statistics["recoveries"]
    for stage in range(cluster.plan.stage_count):
        assert any(f"stage {stage}" in reason for reason in (*status.obstacles, *status.risks))


def test_checkers_notice_a_recovery_that_ignores_the_evidence(monkeypatch):
    monkeypatch.setattr(selection, "_find_lost_commits", lambda *_: ())
    with pytest.raises(Violation, match="rolled back saved step"):
        restore_live_backup(1).scheduler.run_for(20)


def create_restored_cluster(seed):
    shape = {"stage_count": 3, "replica_count": 1, "durable_copies": 1, "has_standbys": False}
    source = start_training(create_cluster(seed, microbatch_count=2000, **shape))
    await_commits(source)
    return Cluster(source.scenario, Random(seed), export_checkpoint(source))


@pytest.mark.parametrize("stage", range(3))
def test_stage_that_has_saved_never_returns_to_the_start_checkpoint(stage):
    """Bug 806."""
    await_commits(cluster := start_training(create_restored_cluster(stage)))
    stop_machines(cluster, cluster.machines)
    for machine in list_holders(cluster, stage):
        machine.disk.files = {}
    cluster.store.replace_server({})
    for machine in cluster.machines:
        cluster.start_process(machine)
    for _ in range(2):
        cluster.scheduler.run_for(10)
        cluster.store.write_record(ACCEPTANCE_KEY, msgspec.json.encode(read_status(cluster)))
    assert f"a valid version of stage {stage}" in read_status(cluster).obstacles[0]


@pytest.mark.parametrize("stage", [1, 2])
def test_stage_that_has_not_saved_continues_from_the_start_checkpoint(stage):
    cluster = create_restored_cluster(stage)
    (machine,) = cluster.get_machines(stage)
    cluster.store.outages.append(lambda address: address == machine.address)
    run_until(cluster, lambda: 0 in cluster.commit_records and cluster.commit_records[0].commit)
    run_for(cluster, 2)
    assert decode_ids(cluster.commit_records[0].commit.state.complete) and stage not in cluster.commit_records
    cluster.store.replace_server({})
    cluster.store.outages.clear()
    finish_job(cluster)
    check_audit(cluster)
