"""The printed bound on a job's disk use."""

from types import SimpleNamespace

import pytest

from kinetic.monitor.units import format_bytes
from kinetic.storage.disk import SMALL_VERSION_BYTES
from kinetic.training.disk_use import describe_disk_use


@pytest.mark.parametrize(
    ("durable_copies", "rule", "evaluate_seconds", "file_count"),
    [(1, "synthetic", 0, 6), (3, "synthetic", 0, 16), (3, "synthetic", 30, 19), (3, "backprop", 0, 22)],
)
def test_bound_counts_one_snapshot_for_each_leader_and_each_pin(
    tmp_path, durable_copies, rule, evaluate_seconds, file_count
):
    stage_count, state_bytes = 2, 1 << 30
    plan = SimpleNamespace(
        stage_count=stage_count,
        replica_count=2,
        buffer_bytes=0,
        advance_pin_count=0,
        rule=rule,
        durable_copies=durable_copies,
    )
    job = SimpleNamespace(plan=plan, model_profile=SimpleNamespace(state_bytes=state_bytes), spill_threshold_bytes=None)
    config = SimpleNamespace(
        monitor=SimpleNamespace(checkpoint_count=0, checkpoint_seconds=0, evaluate_seconds=evaluate_seconds),
        limits=SimpleNamespace(record_bytes=1 << 20),
        cluster=SimpleNamespace(store=None),
    )
    expected_bytes = stage_count * (file_count * state_bytes + durable_copies * SMALL_VERSION_BYTES)
    assert f": {format_bytes(expected_bytes)} of version files" in describe_disk_use(job, config, tmp_path)
