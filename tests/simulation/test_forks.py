"""Bugs 501 and 720: a disk keeps and reports the saved steps of a branch that the job has left."""

import pytest

from kinetic.protocol import lineage
from tests.simulation.forks import run_with_fork
from tests.simulation.model import Violation

SEEDS = range(6)


def test_late_disks_keep_the_steps_that_an_unnoticed_rollback_has_lost():
    assert sum(run_with_fork(seed)["forks"] for seed in SEEDS)


def test_checker_notices_disks_that_compare_only_commit_ids(monkeypatch):
    monkeypatch.setattr(lineage, "_differs_at", lambda *_: False)
    with pytest.raises(Violation, match="lost versions was deleted"):
        for seed in SEEDS:
            run_with_fork(seed)
