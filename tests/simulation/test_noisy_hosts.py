"""A job on shared hardware, all of whose processes stall now and then. See journal/noisy-hosts.md."""

from random import Random

import pytest

from tests.simulation.progress import run_until
from tests.simulation.scenario import create_cluster

REPLICA_COUNT = 8
# The share of time and the mean length of a process's stalls.
USUAL_STALLS, FREQUENT_STALLS = (0.15, 0.008), (0.4, 0.02)


def repeat_stalls(cluster, machine, random, share, mean_seconds):
    seconds = random.expovariate(1 / mean_seconds)
    machine.process.pause_for(seconds)
    gap_seconds = random.uniform(0.5, 1.5) * mean_seconds * (1 - share) / share
    cluster.scheduler.call_later(seconds + gap_seconds, repeat_stalls, cluster, machine, random, share, mean_seconds)


def get_leader(cluster, stage=0):
    return next(host.node.leader for host in cluster.get_leader(stage).process.hosts if host.stage == stage)


def count_terms(cluster):
    return sum(record.term for record in cluster.commit_records.values())


@pytest.fixture
def noisy_job():
    """The first stage's leader and one of its followers stall far more often than the other machines."""
    settings = {"stage_count": 2, "replica_count": REPLICA_COUNT, "batches_per_step": REPLICA_COUNT}
    settings |= {"microbatch_count": 10**6, "failure_timeout_seconds": 1.5, "max_staleness_steps": 2000}
    settings |= {"pass_seconds": 0.002, "step_seconds": 0.002, "latency_seconds": 0.01, "reduction": "tree"}
    cluster = create_cluster(0, **settings, has_standbys=True, outruns_slower_stages=False, allows_old_weights=False)
    run_until(cluster, lambda: all(history.applied for history in cluster.checkers.histories))
    leader, random = cluster.get_leader(0), Random(0)
    noisy = [leader, next(machine for machine in cluster.machines if machine.stage == 0 and machine is not leader)]
    for machine in cluster.machines:
        repeat_stalls(cluster, machine, random, *(FREQUENT_STALLS if machine in noisy else USUAL_STALLS))
    cluster.scheduler.run_for(8)
    return cluster, noisy


def test_noisy_hosts_get_no_role_and_cause_no_further_handovers_or_standbys(noisy_job):
    cluster, noisy = noisy_job
    term_count, noisy_addresses = count_terms(cluster), {machine.address for machine in noisy}
    for _ in range(40):
        cluster.scheduler.run_for(0.1)
        leader = get_leader(cluster)
        assert leader.followers.leader.address not in noisy_addresses
        assert len(leader.followers.members) == REPLICA_COUNT
        assert [leader.routing.get_count(address) for address in noisy_addresses] == [0, 0]
    assert count_terms(cluster) == term_count


def test_stage_that_is_four_times_slower_gets_standbys_among_noisy_hosts(noisy_job):
    cluster, _ = noisy_job
    for machine in cluster.machines:
        if machine.stage == 0:
            machine.slowdown, machine.is_contended = 4.0, True
    cluster.scheduler.run_for(1.5)
    leader = get_leader(cluster)
    own = [item.report.member.address for item in leader.followers.members if not item.report.member.is_standby]
    assert leader.followers.leader.is_standby
    assert not any(map(leader.routing.get_count, own))
