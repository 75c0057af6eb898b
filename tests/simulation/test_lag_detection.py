"""The verdicts of simulated workers. All times are simulated."""

import pytest

from tests.simulation.host import NodeHost
from tests.simulation.progress import run_for
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster

ENDLESS = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6, "outruns_slower_stages": False, "has_standbys": False}


def list_slow_machines(cluster):
    return [machine for machine in cluster.machines if machine.process.detector.is_slow]


@pytest.mark.parametrize("is_contended", [False, True])
def test_only_the_slowed_worker_is_slow_within_a_few_passes_and_until_it_recovers(is_contended):
    cluster = start_training(create_cluster(replica_count=1, pass_seconds=0.005, **ENDLESS))
    run_for(cluster, 2)
    machine = cluster.machines[1]
    for slowdown, expected in ((4, [machine]), (1, [])):
        machine.slowdown, machine.is_contended = slowdown, is_contended
        cluster.scheduler.run_for(0.1 if expected else 0.3)
        for _ in range(20):  # Its neighbours are pushed back and starved.
            assert list_slow_machines(cluster) == expected
            cluster.scheduler.run_for(0.1)


def test_replica_whose_device_is_slow_from_its_start_is_slow_beside_its_peers():
    cluster = create_cluster(replica_count=3, batches_per_step=12, pass_seconds=0.005, **ENDLESS)
    (machine := cluster.get_machines(1)[2]).slowdown = 5
    for other in cluster.get_machines(2):  # a larger stage
        other.slowdown = 5
    run_for(cluster, 10)
    assert list_slow_machines(cluster) == [machine]


def test_passes_that_the_process_delays_with_its_own_threads_are_no_lag(monkeypatch):
    monkeypatch.setattr(NodeHost, "competing_seconds", property(lambda host: 0.75 * host.process.now))
    cluster = start_training(create_cluster(replica_count=1, pass_seconds=0.005, **ENDLESS))
    run_for(cluster, 2)
    cluster.machines[1].slowdown = 4
    for _ in range(20):
        cluster.scheduler.run_for(0.1)
        assert not list_slow_machines(cluster)
