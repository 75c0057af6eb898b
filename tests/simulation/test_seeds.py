"""Random jobs under random faults. `python -m tests.simulation SEED --trace` shows a failing seed in detail."""

from collections import Counter

import pytest

from tests.simulation.scenario import run_seed

SEED_COUNT = 300
REDUCTION_SEED_COUNT = 40
SEEDS_PER_TEST = 20


def run_seeds(first_seed, reduction):
    statistics = Counter()
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        try:
            statistics += run_seed(seed, reduction=reduction)
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    return statistics


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_promises_hold_and_the_job_finishes(first_seed):
    run_seeds(first_seed, "leader")


@pytest.mark.parametrize("reduction", ["tree", "sharded"])
@pytest.mark.parametrize("first_seed", range(0, REDUCTION_SEED_COUNT, SEEDS_PER_TEST))
def test_promises_hold_under_other_reductions(first_seed, reduction):
    assert run_seeds(first_seed, reduction)["sums"]


def test_a_seed_determines_its_run(capsys):
    traces = []
    for _ in range(2):
        for seed in range(4):
            run_seed(seed, is_tracing=True)
        traces.append(capsys.readouterr().out)
    assert " fault: " in traces[0]
    assert traces[0] == traces[1]
