"""What a single replica does early in a lag, scripted on the simulator. All times are simulated."""

from tests.simulation.progress import run_for
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.test_window import ENDLESS, set_slowdown


def start_chain():
    cluster = start_training(create_cluster(stage_count=5, replica_count=1, batches_per_step=1, **ENDLESS))
    run_for(cluster, 5)
    return cluster, cluster.plan.failure_timeout_seconds


def create_report(cluster, stage):
    return cluster.get_hosts(stage)[0].node.replica.create_report(has_leader=True)


def test_a_lagging_stage_defers_true_gradients_only_early_in_its_lag():
    cluster, timeout = start_chain()
    set_slowdown(cluster, 3, 4)
    run_for(cluster, 1.5 * timeout)
    assert create_report(cluster, 3).oldest_feedback_steps > 5 * cluster.plan.window_steps
    run_for(cluster, 10 * timeout)
    report = create_report(cluster, 3)
    assert report.is_shedding and report.oldest_feedback_steps <= cluster.plan.window_steps


def test_a_lagging_stage_does_not_wait_for_a_later_backlog_to_drain():
    cluster, timeout = start_chain()
    set_slowdown(cluster, 4, 4)
    run_for(cluster, 4 * timeout)
    set_slowdown(cluster, 4, 1)
    set_slowdown(cluster, 1, 4)
    run_for(cluster, 1.5 * timeout)
    window = cluster.checkers.window
    assert min(window.get_lead_steps(1, 2), window.get_lead_steps(3, 4)) > 3 * cluster.plan.window_steps


def test_a_lagging_stage_keeps_its_window_before_a_stage_that_is_always_slower():
    cluster = create_cluster(stage_count=5, replica_count=1, batches_per_step=1, **ENDLESS)
    set_slowdown(cluster, 4, 12)
    run_for(cluster, 10)
    set_slowdown(cluster, 1, 3)
    cluster.checkers.shed_counts.clear()
    run_for(cluster, 2 * cluster.plan.failure_timeout_seconds)
    assert cluster.checkers.shed_counts[1]
    assert cluster.checkers.window.get_lead_steps(1, 2) <= cluster.checkers.window.lead_steps_max
