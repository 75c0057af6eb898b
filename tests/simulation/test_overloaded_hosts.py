"""A process that its standbys make slow stops taking their work. All times are simulated."""

from tests.simulation.progress import run_for
from tests.simulation.standbys import scale_slowdown, start_cluster


def test_stage_stops_moving_between_hosts_that_become_slow_under_it():
    cluster = start_cluster(3, 1, batches_per_step=1, outruns_slower_stages=False)
    scale_slowdown(cluster, 1, 8)
    for _ in range(300):
        for machine in (cluster.machines[0], cluster.machines[2]):
            machine.is_contended = any(host.node.leader for host in machine.process.hosts if host.stage == 1)
            machine.slowdown = 8 if machine.is_contended else 1
        run_for(cluster, 0.1)
    assert 2 < cluster.commit_records[1].term < 30
