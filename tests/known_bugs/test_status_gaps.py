"""Open bugs of `status` and the dashboard."""

import pytest

from kinetic.protocol.records import ProcessLoad
from tests.known_bugs.support import PromiseError, check_promise
from tests.monitor_support import BUFFER_BYTES, SyntheticRun
from tests.simulation.standbys import scale_slowdown
from tests.simulation.test_lost_time import Job
from tests.unit.test_monitor_status import read_status


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 880: a standby's passes count for its lender's stage")
def test_bottleneck_is_the_slow_stage_and_not_the_one_that_lends_a_standby(tmp_path):
    with SyntheticRun(tmp_path / "run") as run:
        for stage, utilization in enumerate((0.5, 0.6, 0.5, 0.95)):
            run.change_replicas(stage, load=ProcessLoad(utilization=utilization), pass_share=0.5)
        run.change_replicas(1, slowdown=4.0)
        run.change_commit_record(1, is_lagging=True)
        run.activate_standby(3, 1)
        stage = read_status(run).bottleneck_stage
    check_promise(stage == 1, f"the bottleneck is stage {stage}; expected stage 1")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 1066: a stage without input is shown as running")
def test_stage_without_input_shows_a_reason(tmp_path):
    with SyntheticRun(tmp_path / "run") as run:
        run.change_replicas(0, pause="buffer", buffer_bytes=BUFFER_BYTES)
        run.change_replicas(1, downstream_silence_seconds=20.0)
        stages = read_status(run).stages
    assert (stages[0].state, stages[1].waiting_batches, stages[2].state) == ("paused", 0, "unresponsive")
    check_promise(stages[1].reason, f"stage 1 is {stages[1].state} without a reason")


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 881: later failures take over the time lost to lag")
def test_failures_after_lag_are_charged_no_more_than_their_duration():
    """The times are simulated."""
    job = Job(1, outruns_slower_stages=False)
    scale_slowdown(job.cluster, 1, 5)
    job.run_for(20)
    scale_slowdown(job.cluster, 1, 1 / 5)
    for stages in ([2], [0, 1]):
        for stage in stages:
            job.cluster.get_leader(stage).process.pause_for(10)
        job.run_for(20)
    lost = job.get_lost_time()
    message = f"failures of 20 s are charged {lost.failure_seconds} s, and lag {lost.lag_seconds} s"
    check_promise(lost.failure_seconds < 22, message)
