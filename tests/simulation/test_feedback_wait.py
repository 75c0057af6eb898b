"""Steps that wait for true gradients: without trust, at the lead limit, and at the end of a job."""

import pytest

from kinetic.interfaces import LeadLimit
from tests.simulation import runs
from tests.simulation.faults import Faults
from tests.simulation.legacy import install_commit_record
from tests.simulation.model import FakeOptimizer, State
from tests.simulation.progress import run_until
from tests.simulation.runs import finish_job, run_seed, start_training
from tests.simulation.scenario import change_scenario, create_cluster, draw_scenario


@pytest.fixture
def states(monkeypatch):
    """Collect the state after each step of the first stage."""
    states, apply_update = [], FakeOptimizer.apply_update

    def record_update(optimizer, step, progress):
        apply_update(optimizer, step, progress)
        if (state := optimizer.dump_weights().value).stage == 0:
            states.append(state)

    monkeypatch.setattr(FakeOptimizer, "apply_update", record_update)
    return states


def cut_off_last_stage(cluster):
    faults = Faults(start_training(cluster))
    faults.inject_stage_cutoff(40, stage=2)
    cluster.scheduler.run_for(39)
    return faults


def get_lead_steps(state):
    """Return by how many steps the step that produced `state` followed that of the newest true gradient."""
    return state.step - 1 - max(0, state.had_feedback.bit_length() - 1) // 2


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize("lead_steps", [1, 3])
def test_stage_without_trust_leads_by_its_own_limit_also_in_an_outage(states, monkeypatch, replica_count, lead_steps):
    monkeypatch.setattr(FakeOptimizer, "get_lead_limit", lambda _: LeadLimit(lead_steps, covers_outage=False))
    cluster = create_cluster(replica_count=replica_count, microbatch_count=400)
    faults = cut_off_last_stage(cluster)
    assert {report.pause for report in cluster.commit_records[0].replicas} == {"feedback"}
    finish_job(cluster, faults)
    assert len(states) >= 100 and max(map(get_lead_steps, states)) == lead_steps


@pytest.mark.parametrize("replica_count", [1, 2])
@pytest.mark.parametrize(("lead_limit", "expected_steps"), [(LeadLimit(), 8), (LeadLimit(2), 2)])
def test_short_lead_before_a_slow_stage_does_not_limit_the_lead_in_an_outage(
    states, monkeypatch, replica_count, lead_limit, expected_steps
):
    monkeypatch.setattr(FakeOptimizer, "get_lead_limit", lambda _: lead_limit)
    limits = {"has_lag_limit": True, "max_staleness_steps": 50, "has_standbys": False}
    cluster = start_training(create_cluster(replica_count=replica_count, microbatch_count=3200, **limits))
    for machine in cluster.get_machines(2):
        machine.slowdown = 8
    cluster.scheduler.run_for(20)
    assert max(map(get_lead_steps, states)) == expected_steps
    faults = Faults(cluster)
    faults.inject_stage_cutoff(20, stage=2)
    cluster.scheduler.run_for(19)
    assert get_lead_steps(states[-1]) == 49
    cluster.scheduler.run_for(40)
    assert get_lead_steps(states[-1]) <= expected_steps
    for machine in cluster.machines:
        machine.slowdown = 1
    finish_job(cluster, faults)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_lead_leaves_steps_for_the_late_gradients_and_none_arrives_after_the_last_step(states, replica_count):
    cluster = create_cluster(lead_fraction_max=1 / 4, replica_count=replica_count, microbatch_count=800)
    faults = cut_off_last_stage(cluster)
    record = cluster.commit_records[0]
    assert record.step - record.feedback_step == pytest.approx((200 - record.step) / 4, abs=1)
    finish_job(cluster, faults)
    assert states[-1].had_feedback == states[-1].applied == (1 << 400) - 1


def test_stage_trains_through_an_outage_near_the_end_of_the_job_until_its_last_step(states):
    cluster = create_cluster(lead_fraction_max=1 / 16, has_lag_limit=True, replica_count=1, microbatch_count=1600)
    run_until(start_training(cluster), lambda: states[-1].step >= 378)
    faults = cut_off_last_stage(cluster)
    assert cluster.commit_records[0].step == 399 > cluster.commit_records[0].feedback_step + 15
    finish_job(cluster, faults)
    assert states[-1].had_feedback == states[-1].applied == (1 << 800) - 1


def test_long_lead_before_a_slow_stage_reaches_k_and_falls_while_the_stage_keeps_training(states):
    limits = {"lead_fraction_max": 1 / 4, "max_staleness_steps": 80, "outruns_slower_stages": True}
    cluster = start_training(create_cluster(replica_count=1, microbatch_count=2400, has_standbys=False, **limits))
    for machine in cluster.get_machines(2):
        machine.slowdown = 8
    finish_job(cluster)
    leads = list(map(get_lead_steps, states))
    assert max(leads[:120]) == 79 and max(leads[200:]) == cluster.plan.window_steps and len(leads) == 600


def test_stage_of_release_0_2_0_resumes_beyond_its_own_limit_with_its_next_step_fed_back():
    cluster = create_cluster(stage_count=2, microbatch_count=80, trust=0.0, lead_steps_max=1)
    state = State(0, None, 9, 1, 5, applied=0b1111_0011_1111, fed_back=0b1111_1111)
    install_commit_record(cluster, state, complete=0b11_1111)
    install_commit_record(cluster, State(1, None, 3, 1, 0, applied=0b1111_1111), complete=0)
    finish_job(cluster)


@pytest.mark.parametrize("allows_old_weights", [False, True])
def test_steps_apply_gradients_of_old_weights_only_if_the_plan_allows_it(states, allows_old_weights):
    cluster = create_cluster(allows_old_weights=allows_old_weights, jitter=0.9, microbatch_count=400)
    finish_job(start_training(cluster))
    is_aligned = all({item.batch // 2 for item in state.updates} == {state.step - 1} for state in states)
    assert is_aligned != allows_old_weights
    assert cluster.plan.has_overlap == allows_old_weights


@pytest.mark.parametrize("first_seed", range(0, 60, 20))
def test_promises_hold_under_faults_while_trust_changes(first_seed, monkeypatch):
    def start_run(scenario, random, is_tracing):
        cluster = runs.Cluster(scenario, random, is_tracing=is_tracing)
        runs.run_with_faults(cluster)
        return cluster, "runs with faults"

    def draw_limited_scenario(random):
        scenario = draw_scenario(random)
        allows_old_weights = scenario.plan.rule == "delayed" or random.random() < 0.5
        limits = {"lead_fraction_max": 1 / 4, "has_lag_limit": random.random() < 0.5}
        return change_scenario(scenario, allows_old_weights=allows_old_weights, **limits)

    monkeypatch.setattr(runs, "start_run", start_run)
    monkeypatch.setattr(runs, "draw_scenario", draw_limited_scenario)
    monkeypatch.setattr(
        FakeOptimizer, "get_metrics", lambda self: {"trust": float((self._state.step // 7 + self._state.stage) % 3 > 0)}
    )
    for seed in range(first_seed, first_seed + 20):
        assert run_seed(seed)["runs with faults"]
