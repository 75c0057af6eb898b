"""Followers of other stages serve a slow stage without a restart, and return when it has recovered."""

import pytest

from tests.cluster.support import slow_processes, write_shards


def list_working_guests(commit_record):
    return [report for report in commit_record.replicas if report.member.is_standby and report.forward_count > 20]


@pytest.mark.parametrize("stage", [0, 3])
def test_slow_stage_borrows_a_follower_and_returns_it(create_job, stage):
    job = create_job({"model.stages": 4, "model.width": 64, "data.microbatch_frames": 256, "data.path": "shards"})
    write_shards(job.directory / "shards", 4096)
    job.start_training()
    with job.check_promises():
        job.wait_for_replicas()
        workers = job.run.read_workers()
        with slow_processes([worker.pid for worker in workers.values() if worker.stage == stage], 10):
            job.wait_for_commit_records(lambda commit_records: list_working_guests(commit_records[stage]))
            job.export_checkpoint("checkpoint")
        job.wait_for_commit_records(
            lambda commit_records: sorted(member.slot for member in commit_records[stage].get_members()) == [0, 1]
        )
        job.wait_for_progress()
        assert job.run.read_workers() == workers
    job.assert_audit_passes()
