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
UNMEASURED = ProcessLoad()
TICK_SECONDS = 0.02


class ScriptedStage:
    """A new leader and one fast follower, which sent `leader_bytes` and `follower_bytes` before the term."""

    def __init__(self, previous_load=UNMEASURED, leader_bytes=0, follower_bytes=0):
        member, load = Member("worker", "leader", "host", 0), replace(previous_load, bytes_sent=leader_bytes)
        self.context = Context(DEFAULT_PLAN, 0, member, 1, now=0.0, load=load)
        self.followers = Followers(self.context)
        self.report = Replica(self.context, None).create_report()
        self.follower_bytes = follower_bytes

    def measure_handover_seconds(self, load, tick_bytes=(0, 0), *, is_saved=True):
        """Return the time until the leader offers its term, or None if it does not within 20 s.

        `tick_bytes` is what the leader and the follower send in each tick.
        """
        context, started_at = self.context, self.context.now
        while not context.outgoing and context.now < started_at + 20:
            context.load = replace(load, bytes_sent=context.load.bytes_sent + tick_bytes[0])
            self.follower_bytes += tick_bytes[1]
            report = replace(self.report, load=replace(FAST, bytes_sent=self.follower_bytes))
            self.followers.handle_report("follower", Report(1, 2, 0, 0, 0, report))
            self.followers.advance_handover(1, is_saved=is_saved)
            context.now += TICK_SECONDS
        assert context.outgoing in ([], [("follower", Handover(1))])
        return context.now - started_at if context.outgoing else None


@pytest.mark.parametrize(
    ("previous_load", "load", "expected_seconds"),
    [(FAST, THROTTLED, 0.5), (UNMEASURED, SLOW, 2), (SLOW, SLOW, 2), (FAST, SLOW, None), (FAST, FAST, None)],
    ids=["throttled", "first leader", "slow as a follower too", "slowed by leading", "fast"],
)
def test_time_until_a_new_leader_hands_over(previous_load, load, expected_seconds):
    assert ScriptedStage(previous_load).measure_handover_seconds(load) == pytest.approx(expected_seconds, abs=0.1)


@pytest.mark.parametrize(
    ("load", "tick_bytes", "expected_seconds"),
    [
        pytest.param(FAST, (100, 1000), None, id="fast with less traffic than the follower"),
        pytest.param(SLOW, (100, 1000), 2, id="slow with less traffic than the follower"),
        pytest.param(SLOW, (2000, 1000), 2, id="slower than its traffic explains"),
        pytest.param(SLOW, (19_000, 1000), None, id="slowed by its traffic"),
        pytest.param(SLOW, (19_000, 0), None, id="slowed by its traffic with stale reports"),
        pytest.param(THROTTLED, (3000, 1000), 0.5, id="throttled with the traffic of 4 replicas"),
        pytest.param(THROTTLED, (19_000, 1000), 0.5, id="throttled with the traffic of 20 replicas"),
    ],
)
def test_traffic_raises_the_handover_threshold(load, tick_bytes, expected_seconds):
    assert ScriptedStage().measure_handover_seconds(load, tick_bytes) == pytest.approx(expected_seconds, abs=0.1)


def test_traffic_of_earlier_terms_does_not_count():
    assert ScriptedStage(leader_bytes=10**9).measure_handover_seconds(SLOW, (1000, 1000)) == pytest.approx(2, abs=0.1)
    assert ScriptedStage(follower_bytes=10**9).measure_handover_seconds(SLOW, (19_000, 1000)) is None


def test_leader_that_becomes_slow_later_hands_over():
    stage = ScriptedStage(FAST)
    assert stage.measure_handover_seconds(FAST) is None
    assert stage.measure_handover_seconds(SLOW) == pytest.approx(2, abs=0.1)


def test_offer_waits_for_unsaved_steps_for_one_failure_timeout():
    stage = ScriptedStage(FAST)
    assert stage.measure_handover_seconds(THROTTLED, is_saved=False) == pytest.approx(1.5, abs=0.1)
