"""No step waits for a slow follower or relay. All times are simulated."""

from itertools import pairwise

import pytest

from kinetic.protocol.stage.divider import Divider
from tests.simulation.busy_hosts import CASES, start_cluster
from tests.simulation.runs import await_checkpoint, check_audit

REPLICA_COUNT = 9


def start_stages(case):
    """Return a cluster whose checker requires that a step without overlap has exactly its own batches and weights."""
    cluster = start_cluster(2, REPLICA_COUNT, **CASES[case])
    check_step, count = cluster.checkers.check_step, cluster.plan.batches_per_step

    def check_exact_step(state):
        check_step(state)
        expected = [(batch, state.step - 1) for batch in range((state.step - 1) * count, state.step * count)]
        assert case == "overlap" or sorted((item.batch, item.state.step) for item in state.updates) == expected

    cluster.checkers.check_step = check_exact_step
    return cluster


def find_process(cluster, stage, role):
    followers = cluster.get_leader(stage).process.node.leader.followers.list_others()
    follower = next(item for item in followers if item.is_relay == (role == "relay"))
    return cluster.network.processes[follower.report.member.address]


def record_step_times(cluster, seconds):
    """Return the times of the last stage's steps, between the start and the end of the interval."""
    times, check_step = [cluster.scheduler.now], cluster.checkers.check_step

    def record_step(state):
        check_step(state)
        if state.stage == cluster.plan.stage_count - 1:
            times.append(cluster.scheduler.now)

    cluster.checkers.check_step = record_step
    cluster.scheduler.run_for(seconds)
    cluster.checkers.check_step = check_step
    return [*times, cluster.scheduler.now]


def find_longest_gap(times):
    return max(end - start for start, end in pairwise(times))


@pytest.mark.parametrize("role", ["follower", "relay"])
@pytest.mark.parametrize(("case", "stage"), [("exact steps", 0), ("exact steps", 1), ("overlap", 1), ("backprop", 1)])
def test_stage_keeps_its_rate_while_a_host_becomes_busy_and_recovers(case, stage, role):
    cluster = start_stages(case)
    usual_count, process = len(record_step_times(cluster, 1)), find_process(cluster, stage, role)
    process.busy_factor = 8
    times = record_step_times(cluster, 1)
    process.busy_factor = 1
    times += record_step_times(cluster, 1)
    assert len(times) > 0.85 * 2 * usual_count
    assert find_longest_gap(times) < 0.08
    checkers = cluster.checkers
    assert all(count == checkers.forwarded[stage].bit_count() for stage, count in checkers.forward_counts.items())
    routing = cluster.get_leader(stage).process.node.leader.routing
    assert routing.list_counts()[routing.addresses.index(process.address)]


@pytest.mark.parametrize("role", ["follower", "relay"])
@pytest.mark.parametrize(
    ("case", "stage"), [("exact steps", 0), ("exact steps", 1), ("overlap", 1), ("backprop", 0), ("backprop", 1)]
)
def test_others_run_the_batches_of_a_frozen_host_and_a_checkpoint_stays_exact(case, stage, role):
    """The pause is too short to make the host overdue."""
    cluster = start_stages(case)
    cluster.request_checkpoint()
    cluster.scheduler.run_for(0.2)
    find_process(cluster, stage, role).pause_for(0.6)
    assert find_longest_gap(record_step_times(cluster, 1.5)) < 0.2
    await_checkpoint(cluster)
    assert not cluster.statistics["missed cuts"]
    check_audit(cluster)


@pytest.mark.parametrize("counts", [[10, 6], [6, 10], [13, 3], [11, 5]])
def test_shares_that_vary_by_step_do_not_wait_for_a_tick(monkeypatch, counts):
    """A link's credit follows the step's share, so it can fall below the batches whose acknowledgement is deferred."""
    divide_cycle = Divider.divide_cycle

    def divide_unevenly(divider, followers, active):
        is_last = len(followers) == 2 and followers[0].report.member.address == "s1r0"
        return counts if is_last else divide_cycle(divider, followers, active)

    monkeypatch.setattr(Divider, "divide_cycle", divide_unevenly)
    cluster = start_cluster(2, 2, **CASES["exact steps"])
    assert find_longest_gap(record_step_times(cluster, 2)) < 0.03
