"""Failures that reach the replicas of a stage one after another. All times are simulated."""

import pytest

from tests.simulation.faults import Faults
from tests.simulation.model import Violation
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_job
from tests.simulation.scenario import create_cluster


@pytest.mark.parametrize("seed", range(3))
def test_replicas_that_restart_after_their_leader_cause_one_replay(seed):
    """A replaced store restarts the leader first, since only it sends requests. The followers then poll the store."""
    shape = {"stage_count": 2, "replica_count": 5, "batches_per_step": 10, "microbatch_count": 80}
    cluster = create_cluster(seed, pass_seconds=0.0002, latency_seconds=0.0002, fsync_seconds=0.3, **shape)
    run_until(cluster, lambda: cluster.checkers.forward_counts[1] >= cluster.plan.batch_count)
    assert not cluster.checkers.complete
    leader = cluster.get_leader(1)
    cluster.store.outages.append(lambda _: True)  # It grants no term until it is rebuilt.
    for machine in sorted(cluster.get_machines(1), key=lambda machine: machine is not leader):
        cluster.stop_process(machine, is_power_loss=False)
        cluster.scheduler.run_for(0.02)
    assert cluster.checkers.forward_counts == {0: 2 * cluster.plan.batch_count, 1: cluster.plan.batch_count}


def lose_a_batch_repeatedly(seed):
    shape = {"stage_count": 2, "replica_count": 5, "batches_per_step": 3, "batch_microbatches": 1}
    cluster = create_cluster(seed, microbatch_count=4, pass_seconds=0.001, latency_seconds=0.02, **shape)
    cluster.request_checkpoint()
    (faults := Faults(cluster)).inject_batch_loss(8, stage=1)
    finish_job(cluster, faults)
    return cluster, faults


def test_each_broken_link_allows_one_more_pass_of_the_batches_that_it_carried():
    runs = list(map(lose_a_batch_repeatedly, range(10)))
    for cluster, faults in runs:
        cluster.checkers.check_repeated_work(2, faults.interrupted_count)
    cluster, faults = max(runs, key=lambda run: run[0].checkers.forward_counts[1])
    assert cluster.checkers.forward_counts[1] > 8 * cluster.plan.batch_count
    cluster.checkers.forward_counts[1] *= 2
    with pytest.raises(Violation, match="replay"):
        cluster.checkers.check_repeated_work(2, faults.interrupted_count)
