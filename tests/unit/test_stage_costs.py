"""The balancer's estimate of the stages' costs."""

import pytest
from msgspec.structs import replace

from kinetic.protocol.records import CommitRecord, Member, ProcessLoad, ReplicaReport
from kinetic.worker.stage_costs import CostMeter
from tests.simulation.scenario import DEFAULT_PLAN

REPLICA_COUNT, COSTS = 20, (1.0, 1.0, 1.0, 1.0)


def create_record(changes_by_slot):
    reports = []
    for slot in range(REPLICA_COUNT):
        member = Member(f"worker{slot}", f"address{slot}", f"host{slot}", slot)
        report = ReplicaReport(member, None, 0, 0, 0, 0, 0.0, 0, 0, 0, 0, {}, ProcessLoad())
        reports.append(
            replace(report, **{"capacity": 100, "pass_share": 0.4, "overhead_share": 0.2} | changes_by_slot(slot))
        )
    return CommitRecord(1, reports[0].member, replicas=tuple(reports))


def measure_cost(changes_by_slot):
    meter = CostMeter(replace(DEFAULT_PLAN, stage_count=len(COSTS), replica_count=REPLICA_COUNT))
    records = [create_record(changes_by_slot if stage == 1 else lambda _: {}) for stage in range(len(COSTS))]
    for now in range(20):
        meter.add_observation(now, records, COSTS)
    return meter.select_costs(COSTS, 5)[1]


def test_lagging_stage_keeps_its_cost_although_one_idle_replica_has_no_verdict():
    """Bug 1180."""
    assert measure_cost(lambda slot: {"pass_share": 0.05, "slowdown": 4.0 if slot else 1.0}) == 1.0


def test_stage_with_a_few_slow_replicas_gets_the_cost_of_the_others():
    assert measure_cost(lambda slot: {"capacity": 50, "slowdown": 4.0 if slot < 5 else 1.0}) == pytest.approx(2.0)
