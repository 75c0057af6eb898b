import pytest

from kinetic.config import load_config
from kinetic.job.planning import create_plan, size_buffer

CLUSTER = ["cluster.store=etcd://localhost:2379/job", "model.stages=12"]
FACTORY = ["model.factory=models:build_model"]
GIB = 1 << 30


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [([], 2000), (FACTORY, 2000), (["training.rule=delayed"], 24), (["limits.max_staleness_steps=500"], 500)],
)
def test_default_staleness_limit_depends_only_on_the_rule(overrides, expected):
    plan = create_plan(load_config(None, CLUSTER + overrides), 800, GIB, None, None)
    assert plan.max_staleness_steps == expected


@pytest.mark.parametrize(
    ("overrides", "parameter_count", "expected"),
    [
        ([], 16_000, (GIB, None)),
        ([], 20_000_000, (40 * 40_000_000, 320_000_000)),
        (["limits.buffer_bytes=2GiB"], 20_000_000, (2 * GIB, None)),
        (["limits.spill_threshold_bytes=1MiB"], 16_000, (GIB, 1 << 20)),
    ],
)
def test_default_buffer_of_a_large_stage_holds_a_round_trip_of_versions_on_disk(overrides, parameter_count, expected):
    assert size_buffer(load_config(None, CLUSTER + overrides), parameter_count) == expected


@pytest.mark.parametrize(
    ("overrides", "state_bytes", "expected"),
    [([], 10**6, 0.25), ([], 10**8, 10), ([], 10**10, 30), (["cluster.commit_seconds=2"], 10**9, 2)],
)
def test_default_commit_period_grows_with_the_saved_state(overrides, state_bytes, expected):
    plan = create_plan(load_config(None, CLUSTER + overrides), 800, GIB, None, None, state_bytes=state_bytes)
    assert plan.commit_seconds == expected


def test_commit_period_on_one_machine_does_not_delay_lag_detection():
    plan = create_plan(load_config(None, ["model.stages=2"]), 800, GIB, None, None)
    assert (plan.commit_seconds, plan.tick_seconds) == (0.5, 0.05)
