"""A new leader's first step in a long job with a user's scheduler that has no snapshot."""

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.unit.test_schedule_snapshots import STEP_COUNT, create_counting_scheduler, create_updater, resume_schedule


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1110: a function with state is replayed from step 0")
def test_cost_of_a_new_leader_is_independent_of_the_step():
    results = [resume_schedule(create_counting_scheduler, step) for step in (100, 10_100)]
    (early_count, late_count), has_replayed_rates = zip(*results, strict=True)
    assert all(has_replayed_rates)
    (updater := create_updater(create_counting_scheduler, 1)).advance_schedulers(10_100 / STEP_COUNT)
    groups = updater.optimizers[0].param_groups  # The function counts one call for each.
    assert groups[0]["lr"] == groups[0]["initial_lr"] * (1 / (10_100 * len(groups) + 1))
    check_promise(late_count <= 2 * early_count, f"{late_count} steps at step 10,100, and {early_count} at step 100")
