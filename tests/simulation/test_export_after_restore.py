"""The real exporter against a simulated job whose store was restored from a snapshot."""

from contextlib import closing

import pytest

from kinetic.job.checkpoints import _fetch_cut
from kinetic.job.export_lease import ExportLease
from kinetic.protocol.records import CONTROL_KEY
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_export import SimulatedRun


@pytest.mark.parametrize("lost_request_count", [1, 3])
@pytest.mark.parametrize("is_commit_record_old", [False, True])
def test_checkpoint_has_every_step_that_was_saved_before_its_request(lost_request_count, is_commit_record_old):
    def wait_for(reason):
        assert cluster.scheduler.now < 60, f"still waiting for {reason}"
        vars(run).pop("read_commit_revisions", None)  # The leaders have rewritten their commit records.
        cluster.scheduler.run_for(0.2)

    def export_step():
        with closing(ExportLease(run, 1000)) as lease:
            return _fetch_cut(run, lease, False, wait_for)[0][0].state.step

    cluster = start_training(create_cluster(microbatch_count=10**5))
    run = SimulatedRun(cluster)
    export_step()
    control_record, commit_revisions = cluster.store.records[CONTROL_KEY], run.read_commit_revisions()
    for _ in range(lost_request_count):
        export_step()
    cluster.scheduler.run_for(2)
    saved_step, cluster.store.records[CONTROL_KEY] = cluster.commit_records[0].commit.state.step, control_record
    if is_commit_record_old:
        run.read_commit_revisions = lambda: commit_revisions
    assert export_step() >= saved_step


@pytest.mark.parametrize("restore_poll", range(1, 7))
@pytest.mark.parametrize("has_snapshot", [False, True])
def test_export_outlasts_a_recovery(has_snapshot, restore_poll):
    def wait_for(reason):
        nonlocal poll_count
        assert cluster.scheduler.now < 60, f"still waiting for {reason}"
        if (poll_count := poll_count + 1) == restore_poll:
            cluster.store.replace_server(snapshot)
        cluster.scheduler.run_for(0.1)

    cluster, poll_count = start_training(create_cluster(microbatch_count=10**5)), 0
    snapshot = dict(cluster.store.records) if has_snapshot else {}
    cluster.scheduler.run_for(2)
    saved_step, run = min(record.commit.state.step for record in cluster.commit_records.values()), SimulatedRun(cluster)
    with closing(ExportLease(run, 1000)) as lease:
        assert _fetch_cut(run, lease, False, wait_for)[0][0].state.step >= saved_step
