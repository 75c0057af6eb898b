"""A pass that hangs in every process of its worker."""

from types import SimpleNamespace

import pytest

from kinetic.worker.supervisor import _CRASH_COUNT_MAX
from kinetic.worker.watchdog import PASS_QUEUE, Activity, Watchdog

PLAN = SimpleNamespace(failure_timeout_seconds=1.5)


@pytest.mark.xfail(strict=True, reason="bug 34: a pass in an endless loop fails the job only after 5.7 hours")
def test_pass_that_always_hangs_fails_the_job_within_an_hour():
    elapsed_seconds = 0.0
    for crash_count in range(_CRASH_COUNT_MAX):
        watchdog = Watchdog(PLAN, activity := Activity(), crash_count)
        activity.toggle_job(PASS_QUEUE)
        while not watchdog.describe_hang():
            watchdog.add_time(PLAN.failure_timeout_seconds)
            elapsed_seconds += PLAN.failure_timeout_seconds
    assert elapsed_seconds < 3600
