"""The first stage's wait for the next version, with a scripted view of the leader."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.records import Member, ProcessLoad
from kinetic.protocol.version_wait import VersionWait
from tests.simulation.scenario import DEFAULT_PLAN


def create_wait(stage=0, **plan_changes):
    context = Context(replace(DEFAULT_PLAN, **plan_changes), stage, Member("worker", "address", "host", 0), 1, now=0.0)
    context.load = ProcessLoad(work_seconds=0.01)
    leader = SimpleNamespace(step=0, unapplied_batch=7, contributed_at=0.0)
    return VersionWait(context, leader), context, leader


def test_replica_waits_until_its_contribution_is_in_a_version():
    wait, _, leader = create_wait()
    assert wait.should_wait()
    leader.unapplied_batch = None
    assert not wait.should_wait()


def test_wait_ends_at_the_requested_time():
    wait, context, _ = create_wait()
    assert wait.should_wait()
    context.now = context.wake_at
    assert not wait.should_wait()


@pytest.mark.parametrize("changes", [{"stage": 1}, {"replica_count": 1}, {"rule": "delayed"}])
def test_only_shared_first_stages_of_the_synthetic_rule_wait(changes):
    assert not create_wait(**changes)[0].should_wait()


def test_waits_that_keep_timing_out_are_suspended_and_tried_again():
    wait, context, leader = create_wait()
    waited_steps = []
    for leader.step in range(1100):
        leader.contributed_at = context.now
        if wait.should_wait():
            waited_steps.append(leader.step)
            context.now = context.wake_at
            assert not wait.should_wait()
        context.now += 0.02
    assert waited_steps == [start + index for start in (0, 32, 64, 128, 256, 512, 1024) for index in range(6)]
