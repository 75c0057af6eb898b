"""Earlier stages train to a declared limit in front of any slow stage, also with standbys. All times are simulated."""

import pytest

from tests.simulation.faults import Faults
from tests.simulation.progress import run_for
from tests.simulation.runs import finish_job, run_with_slow_stage, start_training
from tests.simulation.scenario import create_cluster
from tests.simulation.standbys import measure_goodput, start_cluster

ENDLESS = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6}


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(("stage", "slowdown"), [(1, 2), (2, 10), (3, 4)])  # the last stage has no backward pass
def test_earlier_stages_train_to_their_limit_before_a_stage_that_is_slow_from_its_start(stage, slowdown, replica_count):
    shape = {"stage_count": 4, "replica_count": replica_count, "batches_per_step": replica_count}
    cluster = create_cluster(max_staleness_steps=100, **shape, **ENDLESS)
    for machine in cluster.get_machines(stage):
        machine.slowdown = slowdown
    run_for(cluster, 30)
    record = cluster.commit_records[0]
    assert record.step - record.feedback_step >= 99
    assert [index for index in range(4) if cluster.commit_records[index].is_lagging] == [stage]


def test_stage_with_a_slow_optimizer_is_slow(monkeypatch):
    cluster = start_training(create_cluster(replica_count=1, max_staleness_steps=100, **ENDLESS))
    monkeypatch.setattr(cluster.machines[1].process.steps, "_unit_seconds", 0.2)
    run_for(cluster, 30)
    assert cluster.checkers.window.get_lead_steps(0, 1) > 90


def test_window_binds_before_a_stage_that_is_less_than_twice_as_slow():
    cluster = create_cluster(replica_count=1, **ENDLESS)
    cluster.machines[1].slowdown = 1.4
    cluster.checkers.window.end_lag()
    run_for(cluster, 30)


@pytest.mark.parametrize("is_slow_from_start", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_window_stays_open_before_a_slow_stage_that_uses_standbys(seed, is_slow_from_start):
    settings = {"replica_count": 4, "microbatch_count": 1800, "has_standbys": True}
    settings["outruns_slower_stages"] = is_slow_from_start
    baseline, cluster = (create_cluster(seed, **settings) for _ in range(2))
    run_with_slow_stage(baseline, cluster, 1, is_slow_from_start=is_slow_from_start)
    assert cluster.standby_pass_counts[1]


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("missing_stage", [1, 3])
def test_earlier_stages_train_to_their_limit_before_a_stage_that_has_not_started(missing_stage, replica_count):
    limits = {"max_staleness_steps": 50, "microbatch_count": 400, "durable_copies": 1}
    cluster = create_cluster(stage_count=4, replica_count=replica_count, **limits)
    machines = cluster.get_machines(missing_stage)
    cluster.machines = [machine for machine in cluster.machines if machine not in machines]
    cluster.scheduler.run_for(25)
    assert missing_stage not in cluster.commit_records
    assert [history.newest.step for history in cluster.checkers.histories[:missing_stage]] == [50] * missing_stage
    cluster.checkers.pushback.check_upstream_at_limit(missing_stage)
    cluster.machines += machines
    for machine in machines:
        cluster.start_process(machine)
    finish_job(cluster)


@pytest.mark.parametrize("limits", [{"lead_fraction_max": 1 / 4}, {"lead_fraction_max": 1 / 16}, {"trust": 0.0}])
def test_earlier_stages_stop_at_the_documented_lead_or_for_their_own_true_gradients(limits):
    cluster = start_training(create_cluster(microbatch_count=1600, **limits))
    Faults(cluster).inject_stage_cutoff(30, stage=2)
    cluster.scheduler.run_for(25)
    cluster.checkers.pushback.check_upstream_at_limit(2)


def test_slow_build_of_standbys_takes_a_small_share_of_the_time():
    goodput = measure_goodput(start_cluster(3, 2, pass_seconds=0.02), 3)
    cluster = start_cluster(3, 2, pass_seconds=0.02, build_seconds=5)
    cluster.scheduler.run_for(5)
    assert all(len(process.hosts) == 2 for process in cluster.get_processes())
    assert measure_goodput(cluster, 30) > 0.95 * goodput
