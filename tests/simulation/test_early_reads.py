"""The first stage reads the next step's examples while it waits for the weights."""

import pytest

from tests.simulation import runs
from tests.simulation.scenario import change_scenario, create_cluster, draw_scenario


@pytest.mark.parametrize("replica_count", [1, 4])
def test_reads_take_no_time_of_a_step_whose_optimizer_is_as_slow(replica_count):
    def measure_job_seconds(**changes):
        shape = {"replica_count": replica_count, "batches_per_step": replica_count}
        options = {"microbatch_count": 80 * replica_count, "step_seconds": 0.12, "allows_old_weights": False}
        cluster = create_cluster(**shape, **options, **changes)
        runs.finish_job(cluster)
        runs.check_audit(cluster)
        return cluster.scheduler.now

    baseline_seconds = measure_job_seconds()
    assert measure_job_seconds(read_share=4) > 1.3 * baseline_seconds
    assert measure_job_seconds(read_share=4, reads_ahead=True) < 1.05 * baseline_seconds


@pytest.mark.parametrize("seed", range(12))
def test_promises_hold_under_random_faults(seed, monkeypatch):
    def draw_reading_scenario(random):
        scenario = draw_scenario(random)
        return change_scenario(scenario, reads_ahead=scenario.plan.rule == "synthetic", read_share=0.1)

    monkeypatch.setattr(runs, "draw_scenario", draw_reading_scenario)
    runs.run_seed(seed)
