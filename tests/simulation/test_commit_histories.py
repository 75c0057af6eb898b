"""No fault but a rollback of the store makes a stage's histories fork."""

import pytest

from kinetic.protocol.commit_history import get_history, is_prefix
from kinetic.protocol.rollback import get_position
from tests.simulation.checkers import Checkers
from tests.simulation.runs import run_seed


@pytest.mark.parametrize("seed", range(300, 330))
def test_each_stored_history_extends_every_earlier_one(monkeypatch, seed):
    check_commit_record, earlier_histories = Checkers.check_commit_record, {}

    def check_history(checkers, stage, previous, record):
        history, by_term = get_history(record), earlier_histories.setdefault((checkers, stage), {})
        assert history[-1][:2] == get_position(record)[0]
        assert all(is_prefix(earlier, history) for earlier in by_term.values())
        by_term[history[-1].term] = history
        check_commit_record(checkers, stage, previous, record)

    monkeypatch.setattr(Checkers, "check_commit_record", check_history)
    run_seed(seed)
    assert earlier_histories
