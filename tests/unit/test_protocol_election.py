"""When a follower claims the term of a leader whose heartbeat has stopped."""

import msgspec
import pytest

from kinetic.protocol.context import Context, ReadRecords
from kinetic.protocol.election import Election
from kinetic.protocol.records import Commit, CommitId, Head, Member, StageState, get_head_key
from tests.simulation.scenario import DEFAULT_PLAN


@pytest.mark.parametrize(("term", "expected_seconds"), [(1, 0.7), (2, 2.7), (3, 4.7), (30, 8.7)])
def test_each_term_without_a_commit_lengthens_the_timeout(term, expected_seconds):
    context = Context(DEFAULT_PLAN, 0, Member("follower", "follower", "host", 1), 1, now=0.0)
    election = Election(context, lambda *_: None, lambda *_: None)
    head = Head(term, Member("leader", "leader", "host", 0), Commit(CommitId(1, 1), "", (), StageState()))
    while not context.actions and context.now < 20:
        election.handle_tick(term, float("inf"), False)
        if context.actions and isinstance(context.actions[0], ReadRecords):
            context.actions.pop().on_result({get_head_key(0): (msgspec.msgpack.encode(head), 1)})
        context.now += 0.01
    assert context.now == pytest.approx(expected_seconds, abs=0.15)
