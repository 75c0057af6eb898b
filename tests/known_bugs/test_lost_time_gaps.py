"""Open bugs of the reported lost time, on the simulator. All times are simulated."""

import pytest

from kinetic.monitor.status.lost_time import compute_lost_time
from tests.known_bugs.support import PromiseError, check_promise
from tests.simulation.standbys import measure_goodput, scale_slowdown, start_cluster
from tests.simulation.test_lost_time import Job


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 590: the lag-free rate is never seen")
def test_job_whose_lag_always_moves_reports_its_loss_within_five_percent():
    cluster = start_cluster(4, 1, pass_seconds=0.02)
    usual_rate, true_seconds = measure_goodput(start_cluster(4, 1, pass_seconds=0.02), 4), 0.0
    for stage in (0, 2, 1, 3):
        scale_slowdown(cluster, stage, 2)
        true_seconds += 3 * (1 - measure_goodput(cluster, 3) / usual_rate)
        scale_slowdown(cluster, stage, 1 / 2)
    seconds = compute_lost_time(cluster.plan, cluster.commit_records).lag_seconds
    check_promise(seconds > 0.95 * true_seconds, f"lag_seconds is {seconds:.1f}; expected {true_seconds:.1f}")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 591: a slow link is charged to no stage")
def test_slow_link_is_charged_to_a_stage():
    job = Job(1, activation_bytes=200_000)
    job.cluster.get_machines(1)[0].bytes_per_second = 2e6
    job.run_for(20)
    true_seconds = job.get_true_loss()
    assert true_seconds > 5
    seconds = sum(cause.lag_seconds + cause.failure_seconds for cause in job.get_lost_time().stages)
    check_promise(seconds > 0.5 * true_seconds, f"the stages are charged {seconds:.1f} of {true_seconds:.1f} s")
