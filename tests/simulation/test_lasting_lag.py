"""The lead before a stage that stays slow reaches its limit and then drains, at no cost in time."""

import math

import pytest

from kinetic.protocol import backlog
from tests.simulation.faults import Faults
from tests.simulation.progress import run_for, run_until
from tests.simulation.runs import finish_job, start_training
from tests.simulation.scenario import create_cluster

STALENESS_STEPS = 60


def start_job(step_count, stage_count=4, replica_count=1, **changes):
    shape = {"stage_count": stage_count, "replica_count": replica_count, "batches_per_step": replica_count}
    limits = {"max_staleness_steps": STALENESS_STEPS, "lead_fraction_max": 1 / 4}
    microbatch_count = 2 * replica_count * step_count
    return start_training(create_cluster(microbatch_count=microbatch_count, **shape, **limits, **changes))


def set_slowdown(cluster, stage, slowdown):
    for machine in cluster.get_machines(stage):
        machine.slowdown = slowdown


def get_lead_steps(cluster):
    record = cluster.commit_records[0]
    return record.step - record.feedback_step


def sample_leads(cluster, is_done):
    """Run until `is_done()`, and return the first stage's leads."""
    leads = []
    run_until(cluster, lambda: leads.append(get_lead_steps(cluster)) or is_done())
    return leads


def drain_backlog(cluster, stage):
    set_slowdown(cluster, stage, 4)
    run_until(cluster, lambda: get_lead_steps(cluster) == STALENESS_STEPS)
    assert not cluster.commit_records[0].is_draining
    run_until(cluster, lambda: get_lead_steps(cluster) < cluster.plan.round_trip_steps)
    assert cluster.commit_records[0].is_draining


@pytest.mark.parametrize(
    ("stage", "changes"),
    [(1, {}), (3, {}), (2, {"jitter": 0.9}), (2, {"replica_count": 3, "reduction": "tree"}), (6, {"stage_count": 8})],
)
def test_lead_drains_to_that_without_lag_and_the_job_takes_no_longer(monkeypatch, stage, changes):
    baseline, cluster = (start_job(600, **changes) for _ in range(2))
    usual_leads = sample_leads(baseline, lambda: baseline.commit_records[0].step >= 100)
    set_slowdown(cluster, stage, 4)
    leads = sample_leads(cluster, cluster.is_finished)
    assert max(leads) == STALENESS_STEPS and max(leads[len(leads) // 2 :]) <= max(usual_leads)
    monkeypatch.setattr(backlog, "_LASTING_FRACTION", math.inf)
    undrained = start_job(600, **changes)
    set_slowdown(undrained, stage, 4)
    run_until(undrained, undrained.is_finished)
    assert cluster.scheduler.now <= 1.01 * undrained.scheduler.now
    finish_job(cluster)


def test_stage_trains_to_k_in_an_outage_after_its_lead_has_drained():
    cluster = start_job(2000)
    drain_backlog(cluster, 2)
    Faults(cluster).inject_stage_cutoff(20, stage=3)
    cluster.scheduler.run_for(15)
    assert get_lead_steps(cluster) == STALENESS_STEPS
    cluster.checkers.pushback.check_upstream_at_limit(3)


def test_lead_reaches_k_again_when_the_lag_returns():
    cluster = start_job(4000)
    drain_backlog(cluster, 2)
    set_slowdown(cluster, 2, 1)
    run_for(cluster, 10)
    drain_backlog(cluster, 2)


def test_lag_that_moves_on_keeps_its_lead():
    cluster = start_job(4000)
    for stage in (1, 2, 3) * 4:
        set_slowdown(cluster, stage, 4)
        for _ in range(6):
            run_for(cluster, 1)
            assert not cluster.commit_records[0].is_draining
        set_slowdown(cluster, stage, 1)
