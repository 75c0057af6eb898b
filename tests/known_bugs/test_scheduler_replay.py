"""A new leader's first step in a long job with a user's scheduler that has no snapshot."""

import pytest

from tests.known_bugs.support import PromiseError, check_promise
from tests.unit.test_schedule_snapshots import create_counting_scheduler, resume_schedule


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1110: a function with state is replayed from step 0")
def test_cost_of_a_new_leader_is_independent_of_the_step():
    results = [resume_schedule(create_counting_scheduler, step) for step in (100, 10_100)]
    (early_count, late_count), has_replayed_rates = zip(*results, strict=True)
    assert all(has_replayed_rates)
    check_promise(late_count <= 2 * early_count, f"{late_count} steps at step 10,100, and {early_count} at step 100")
