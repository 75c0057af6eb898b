"""Steps that wait for true gradients: without trust, at the lead limit, and at the end of a job."""

import pytest

from tests.simulation import runs
from tests.simulation.faults import Faults
from tests.simulation.model import FakeOptimizer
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


@pytest.mark.parametrize("replica_count", [1, 2])
def test_stage_without_trust_applies_no_batch_before_its_true_gradient(states, replica_count):
    cluster = create_cluster(trust=0.0, replica_count=replica_count, microbatch_count=400)
    faults = cut_off_last_stage(cluster)
    assert {report.pause for report in cluster.commit_records[0].replicas} == {"feedback"}
    finish_job(cluster, faults)
    assert len(states) >= 100 and not any(state.applied & ~state.had_feedback for state in states)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_lead_leaves_steps_for_the_late_gradients_and_none_arrives_after_the_last_step(states, replica_count):
    cluster = create_cluster(lead_fraction_max=1 / 4, replica_count=replica_count, microbatch_count=800)
    faults = cut_off_last_stage(cluster)
    record = cluster.commit_records[0]
    assert record.step - record.feedback_step == pytest.approx((200 - record.step) / 4, abs=1)
    finish_job(cluster, faults)
    assert states[-1].had_feedback == states[-1].applied == (1 << 400) - 1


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
        return change_scenario(scenario, lead_fraction_max=1 / 4, allows_old_weights=allows_old_weights)

    monkeypatch.setattr(runs, "start_run", start_run)
    monkeypatch.setattr(runs, "draw_scenario", draw_limited_scenario)
    monkeypatch.setattr(
        FakeOptimizer, "get_metrics", lambda self: {"trust": float((self._state.step // 7 + self._state.stage) % 3 > 0)}
    )
    for seed in range(first_seed, first_seed + 20):
        assert run_seed(seed)["runs with faults"]
