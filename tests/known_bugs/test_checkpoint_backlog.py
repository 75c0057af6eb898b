"""A request should wait for about an eighth of a lagging stage's backlog. All times are simulated."""

from contextlib import closing

import pytest

from kinetic.runtime.access import read_control
from kinetic.runtime.export_lease import ExportLease
from kinetic.runtime.storage.embedded_store import open_embedded_store
from tests.cluster.support import wait_until
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.runs import await_checkpoint
from tests.simulation.test_checkpoint_latency import count_saved_batches, start_backlog

SLOW_COMMITS = pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 265: each advance cut needs a commit")


@pytest.mark.parametrize("fsync_seconds", [0.01, pytest.param(0.5, marks=SLOW_COMMITS)])
def test_request_waits_for_a_part_of_a_backlog_that_formed_within_one_commit_period(fsync_seconds):
    costs = {"pass_seconds": 0.002, "fsync_seconds": fsync_seconds}
    cluster = start_backlog(1, 6, stage_count=2, max_staleness_steps=400, commit_seconds=10, **costs)
    applied_count = cluster.commit_records[1].step * cluster.plan.batches_per_step
    assert count_saved_batches(cluster) and cluster.checkers.window.get_lead_steps() > 300
    cluster.request_checkpoint()
    await_checkpoint(cluster)
    step_count = (cluster.checkpoints[0].cut - applied_count) // cluster.plan.batches_per_step
    check_promise(step_count <= 400 / 4, f"the request waited for {step_count} steps of a backlog of 400")


def test_cut_of_a_killed_exporter_is_reused(tmp_path):
    with closing(open_embedded_store(tmp_path)) as store, closing(ExportLease(store, 0.01)) as lease:
        killed_lease = ExportLease(store, 0.01)
        assert killed_lease.issue_request()
        killed_lease._is_closed.set()  # The entry stays in the store.
        killed_lease._thread.join()
        wait_until(lease.issue_request)
        check_promise(read_control(store)[0].rejected_cut == 0, "the request asks for a cut after 40")
