"""When a slow leader hands over, with scripted loads."""

import pytest
from msgspec.structs import replace

from kinetic.protocol.context import Context
from kinetic.protocol.followers import Followers
from kinetic.protocol.messages import Handover, Report
from kinetic.protocol.records import Member, ProcessLoad
from kinetic.protocol.replica import Replica
from tests.simulation.scenario import DEFAULT_PLAN

FAST, SLOW = ProcessLoad(work_seconds=0.01), ProcessLoad(work_seconds=0.1)
THROTTLED = replace(SLOW, slowdown=10.0)


def create_leader(previous_load):
    context = Context(DEFAULT_PLAN, 0, Member("worker", "leader", "host", 0), 1, now=0.0, load=previous_load)
    followers, report = Followers(context), replace(Replica(context, None).create_report(), load=FAST)
    followers.handle_report("follower", Report(1, 2, 0, 0, 0, report))
    return context, followers


def measure_handover_seconds(context, followers, load, *, is_saved=True):
    """Return the time until the leader offers its term, or None if it does not within 20 s."""
    started_at, context.load = context.now, load
    while not context.outgoing and context.now < started_at + 20:
        followers.advance_handover(1, is_saved=is_saved)
        context.now += 0.02
    assert context.outgoing in ([], [("follower", Handover(1))])
    return context.now - started_at if context.outgoing else None


@pytest.mark.parametrize(
    ("previous_load", "load", "expected_seconds"),
    [(FAST, THROTTLED, 0.5), (ProcessLoad(), SLOW, 2), (SLOW, SLOW, 2), (FAST, SLOW, None), (FAST, FAST, None)],
    ids=["throttled", "first leader", "slow as a follower too", "slowed by leading", "fast"],
)
def test_time_until_a_new_leader_hands_over(previous_load, load, expected_seconds):
    assert measure_handover_seconds(*create_leader(previous_load), load) == pytest.approx(expected_seconds, abs=0.1)


def test_leader_that_becomes_slow_later_hands_over():
    context, followers = create_leader(FAST)
    assert measure_handover_seconds(context, followers, FAST) is None
    assert measure_handover_seconds(context, followers, SLOW) == pytest.approx(2, abs=0.1)


def test_offer_waits_for_unsaved_steps_for_one_failure_timeout():
    assert measure_handover_seconds(*create_leader(FAST), THROTTLED, is_saved=False) == pytest.approx(1.5, abs=0.1)
