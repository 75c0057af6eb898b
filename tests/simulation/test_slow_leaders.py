"""When a slow leader hands over (bugs 780 and 854). All times are simulated."""

import pytest

from tests.simulation import busy_hosts, standbys


def test_slow_leader_of_a_sole_stage_hands_over():
    cluster = busy_hosts.start_cluster(1, 8)
    (leader := cluster.get_leader(0)).process.busy_factor = 5
    cluster.scheduler.run_for(3)
    assert cluster.get_leader(0) is not leader, "a leader that runs a fifth of the time has kept its term"


def test_large_stage_stops_handing_over_if_each_new_leader_is_slow():
    """The simulator's commits take no processor time, so the test slows each leader for the first 6 s of its term."""
    costs = {"weights_bytes": 40_000_000, "bytes_per_second": 1e9, "pass_seconds": 0.2, "step_seconds": 0.1}
    cluster, start_times = standbys.start_cluster(2, 8, **costs), {}
    while len(start_times) <= 5 and cluster.scheduler.now - min(start_times.values(), default=1e9) < 40:
        now = cluster.scheduler.now
        is_new_term = now - start_times.setdefault(cluster.commit_records[0].term, now) < 6
        for machine in cluster.get_machines(0):
            machine.is_contended = is_new_term and machine is cluster.get_leader(0)
            machine.slowdown = 5 if machine.is_contended else 1
        cluster.scheduler.run_for(0.05)
    assert len(start_times) <= 5, "stage 0 has handed over 5 times within 40 s"


@pytest.mark.parametrize(("weights_bytes", "seconds"), [(50_000, 0.5), (40_000_000, 15)])
def test_successor_that_stays_slow_hands_over_too(weights_bytes, seconds):
    """Only the larger state has a grace period, which ends."""
    cluster = standbys.start_cluster(2, 8, weights_bytes=weights_bytes, bytes_per_second=1e10, has_standbys=False)
    for _ in range(2):
        leader, deadline = cluster.get_leader(0), cluster.scheduler.now + seconds
        leader.is_contended, leader.slowdown = True, 8
        while cluster.get_leader(0) in (None, leader):
            assert cluster.scheduler.now < deadline
            cluster.scheduler.run_for(0.02)
