"""The choices of `kinetic plan`, from given costs."""

import tomllib

import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.commands.planning import format_plan
from kinetic.errors import ConfigError
from kinetic.sizing import advice
from kinetic.sizing.measurement import StageCost

FREE_LINKS = api.Assumptions(round_trip_ms=0, megabytes_per_second=1e9, message_ms=0, megabyte_ms=0)
COST = StageCost(
    **dict.fromkeys(("take_seconds", "merge_seconds", "add_seconds", "load_seconds", "step_seconds"), 0.0),
    **dict.fromkeys(("input_bytes", "output_bytes", "input_gradient_bytes", "output_gradient_bytes"), 10_000),
    **dict.fromkeys(("sum_bytes", "weights_bytes", "buffered_bytes", "saved_bytes", "parameter_count"), 100_000),
    forward_seconds=0.006,
    backward_seconds=0.004,
    process_bytes=200 << 20,
)


@pytest.fixture
def create_plan(tmp_path, monkeypatch):
    (job_file := tmp_path / "job.toml").write_text(
        "model.stages = 4\nmodel.width = 8\ntraining.total_frames = 2_000_000_000\ncluster.batch_microbatches = 1"
    )
    monkeypatch.setattr(advice, "measure_handling_seconds", lambda _: 0.0)

    def create(machine_count, *overrides, costs=(COST,) * 4, assumptions=FREE_LINKS, **options):
        monkeypatch.setattr(advice, "measure_stages", lambda *_: list(costs))
        return api.plan_job(job_file, machine_count, overrides=overrides, assumptions=assumptions, **options)

    return create


def test_rate_without_other_costs_is_that_of_the_slowest_stages_passes(create_plan):
    costs = [COST, replace(COST, forward_seconds=0.016), COST, COST]
    expected = create_plan(4, "training.microbatches_per_step=8", costs=costs).expected
    assert (
        expected.microbatches_per_second == pytest.approx(50 / 1.15, rel=0.02)
        and expected.limit == "processor of stage 1"
    )


def test_costly_stage_gets_more_of_a_clusters_workers(create_plan):
    costs = [COST, replace(COST, forward_seconds=0.026), COST, COST]
    plan = create_plan(12, "training.microbatches_per_step=48", costs=costs)
    assert [stage.replica_count for stage in plan.stages] == [2, 6, 2, 2]


@pytest.mark.parametrize(
    ("changes", "limit"), [({"round_trip_ms": 200}, "reduction"), ({"megabytes_per_second": 0.5}, "bandwidth")]
)
def test_slow_links_limit_the_rate(create_plan, changes, limit):
    arguments = 16, "training.microbatches_per_step=8"
    expected = create_plan(*arguments, assumptions=replace(FREE_LINKS, **changes)).expected
    assert expected.limit.startswith(limit)
    assert expected.steps_per_second < create_plan(*arguments).expected.steps_per_second / 4


def test_backprop_waits_for_the_whole_chain(create_plan):
    expected = create_plan(4, "training.microbatches_per_step=1", "training.rule=backprop").expected
    assert expected.steps_per_second == pytest.approx(25 / 1.15, rel=0.02) and expected.limit == "round trip"


def test_step_grows_while_that_costs_few_steps_a_second(create_plan):
    plans = [create_plan(16, assumptions=replace(FREE_LINKS, round_trip_ms=value)) for value in (0, 400)]
    assert plans[0].expected.microbatches_per_step == 4 and plans[1].expected.microbatches_per_step >= 32


def test_limits_cover_the_outage_and_spill_beyond_the_memory(create_plan):
    plan = create_plan(4, "training.microbatches_per_step=4", outage_seconds=100, memory="1GiB")
    step_count = 100 * plan.expected.steps_per_second
    assert step_count < plan.settings["limits.max_staleness_steps"] < 1.5 * step_count
    assert int(plan.settings["limits.buffer_bytes"].removesuffix("MiB")) << 20 > step_count * 500_000
    assert plan.outage_seconds >= 100 and plan.memory_bytes < 1 << 30 and plan.disk_bytes > 0 and not plan.warnings


def test_short_job_gets_a_lead_that_does_not_raise_its_loss(create_plan):
    overrides = "training.microbatches_per_step=1", "data.microbatch_frames=100", "training.total_frames=320_000"
    assert create_plan(4, *overrides).settings["limits.max_staleness_steps"] == 200
    assert "over 1/16" in create_plan(4, *overrides, outage_seconds=90).warnings[0]


def test_output_is_a_job_file_that_keeps_the_given_limits(create_plan, tmp_path):
    plan = create_plan(9, "limits.max_staleness_steps=77", "limits.buffer_bytes=5MiB", memory="100MiB")
    (path := tmp_path / "planned.toml").write_text(format_plan(plan))
    config = api.load_config(path)
    assert (config.cluster.replicas, config.limits.max_staleness_steps, config.limits.buffer_bytes) == (2, 77, "5MiB")
    assert tomllib.loads(path.read_text()).keys() == {"model", "training", "cluster", "limits"}
    assert "needs more than its 100MiB" in plan.warnings[0] and config.limits.outrun_slow_stages is True


def test_planned_limits_apply_only_in_an_outage(create_plan, tmp_path):
    (path := tmp_path / "planned.toml").write_text(format_plan(create_plan(4)))
    limits = api.load_config(path).limits
    assert limits.max_staleness_steps and limits.buffer_bytes and limits.outrun_slow_stages is False


@pytest.mark.parametrize(
    ("machine_count", "options", "message"),
    [
        (3, {}, "4 stages, which need at least as many workers; got 3"),
        (5000, {}, "expected 1 to 4096 workers"),
        (4, {"outage_seconds": float("nan")}, "outage_seconds is nan"),
        (4, {"memory": "lots"}, "memory is 'lots'"),
    ],
)
def test_invalid_arguments_are_named(create_plan, machine_count, options, message):
    with pytest.raises(ConfigError, match=message):
        create_plan(machine_count, **options)
    with pytest.raises(ConfigError, match="megabytes_per_second is 0"):
        api.Assumptions(megabytes_per_second=0)
