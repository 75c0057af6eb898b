import time
from types import SimpleNamespace

from kinetic.job.checkpoints import _describe_stage


def test_stage_whose_commit_record_has_just_been_deleted_counts_as_silent():
    run = SimpleNamespace(plan=SimpleNamespace(stage_count=1, failure_timeout_seconds=1000))
    assert _describe_stage(run, 0, {}, {0: (7, time.monotonic())}) == "stage 0, whose leader does not answer"
