"""A stage that stalls without closing a link lags, so the earlier stages keep training. All times are simulated."""

import pytest

from tests.simulation.progress import run_for
from tests.simulation.runs import start_training
from tests.simulation.scenario import create_cluster

ENDLESS = {"microbatch_count": 10**6, "max_unsaved_steps": 10**6, "max_staleness_steps": 2000}


@pytest.mark.parametrize(("stall", "replica_count"), [("lock", 1), ("step", 1), ("step", 2)])
@pytest.mark.parametrize("stage", [1, 2])
def test_earlier_stages_train_during_a_stall(stage, stall, replica_count):
    cluster = start_training(create_cluster(replica_count=replica_count, **ENDLESS))
    for _ in range(2):
        run_for(cluster, 5)
        process, seconds = cluster.get_leader(stage).process, 7 * cluster.plan.failure_timeout_seconds
        if stall == "lock":
            process.block_for(seconds)
        else:
            process.steps.start_hang()
            cluster.scheduler.call_later(seconds, process.steps.end_hang)
        run_for(cluster, seconds / 2)
        step = cluster.commit_records[0].step
        run_for(cluster, seconds / 2)
        assert cluster.commit_records[0].step > step + 20
    run_for(cluster, 60)
    assert cluster.checkers.window.get_lead_steps() <= 2 * cluster.checkers.window.lead_steps_max


@pytest.mark.parametrize("costs", [{"pass_seconds": 1, "passes_hold_lock": True}, {"step_seconds": 1}], ids=str)
def test_stage_whose_passes_or_steps_are_always_long_does_not_lag(costs):
    cluster = create_cluster(stage_count=2, replica_count=1, outruns_slower_stages=False, **ENDLESS, **costs)
    cluster.machines[1].slowdown = 8
    run_for(cluster, 600)
    assert cluster.commit_records[1].step > 10
    assert cluster.checkers.window.get_lead_steps() <= cluster.checkers.window.lead_steps_max
