"""The pacer on its own."""

from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.pacer import Pacer
from kinetic.protocol.records import Head, Member, ProcessLoad
from kinetic.protocol.replica import Replica
from tests.simulation.scenario import DEFAULT_PLAN


def test_pacing_continues_while_no_head_lists_a_replica():
    member = Member("worker", "address", "host", 0)
    context = Context(replace(DEFAULT_PLAN, stage_count=1), 0, member, 1, now=0.0, load=ProcessLoad(capacity=10))
    pacer = Pacer(context)
    for replicas in [(Replica(context, None).create_report(),), ()]:
        context.now += 1
        pacer.update_rate({0: Head(1, member, replicas=replicas)}, 0)
    for _ in range(100):
        pacer.record_issue()
    assert not pacer.is_issue_due()
