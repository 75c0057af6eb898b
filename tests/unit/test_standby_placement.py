"""Which standbys each process keeps, and how many fit in its memory."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kinetic.interfaces import ModelProfile
from kinetic.protocol.standby.placement import place_standbys
from kinetic.worker import standby_budget
from kinetic.worker.slots import Slot
from tests.simulation.scenario import DEFAULT_PLAN

GIB = 1 << 30


@pytest.mark.parametrize(("stage_count", "replica_count"), [(2, 1), (3, 2), (24, 1), (12, 2), (6, 20), (48, 20)])
def test_every_replica_has_a_standby_and_each_stage_spreads_them(stage_count, replica_count):
    plan, host_stages = replace(DEFAULT_PLAN, stage_count=stage_count, replica_count=replica_count), {}
    for stage in range(stage_count):
        for slot in range(replica_count):
            stages, count = place_standbys(plan, stage, slot)
            assert sorted([stage, *stages]) == list(range(stage_count))
            assert count <= 2 + (stage == stage_count - 1) * -(-stage_count // replica_count)
            for other in stages[:count]:
                host_stages.setdefault(other, Counter())[stage] += 1
    for stage in range(stage_count):
        assert host_stages[stage].total() >= replica_count
        assert len(host_stages[stage]) >= min(replica_count, stage_count - 1)


@pytest.mark.parametrize(
    ("state_gib", "slot", "expected"),
    [
        (0.001, Slot(7, 0), (7, True)),
        (0.001, Slot(1, 0), (2, True)),
        (0.001, None, (8, True)),
        (1, Slot(7, 0), (2, True)),
        (3, Slot(7, 0), (1, False)),
        (4, Slot(7, 0), (0, False)),
        (4, None, (1, True)),
    ],
)
def test_standbys_fit_in_the_memory_that_the_own_stage_leaves(monkeypatch, state_gib, slot, expected):
    monkeypatch.setattr(standby_budget, "read_memory_limit", lambda: 22 * GIB)
    job = SimpleNamespace(
        plan=replace(DEFAULT_PLAN, stage_count=8, replica_count=1, has_standbys=True, buffer_bytes=GIB),
        model_profile=ModelProfile(state_bytes=int(state_gib * GIB)),
        spill_threshold_bytes=None,
        config=SimpleNamespace(model=SimpleNamespace(factory=None)),
    )
    placement, can_lead = standby_budget.plan_standbys(job, slot, "id", standby_budget.measure_standby_bytes(job, 2))
    assert (placement.standby_count, can_lead) == expected
