"""The store and all data directories but one return to a backup."""

import shutil

from kinetic import api
from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import wait_until

SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1, "limits.max_unsaved_steps": 20}


def resume_with_one_newer_directory(job, newer_stage):
    """Return the command once it has exited, or has completed batches that no stage had applied before."""

    def count_applied_batches():
        return max(len(decode_ids(record.commit.state.applied)) for record in job.run.read_commit_records().values())

    def train_until_step(step):
        command = job.start_training()
        job.wait_for_commit_records(lambda records: all(item.commit.state.step > step for item in records.values()))
        job.wait_for_progress()
        command.process.terminate()
        command.wait_for_exit()
        return max(record.commit.state.step for record in job.run.read_commit_records().values())

    backup_step, backup_directory = train_until_step(0), job.directory / "backup"
    shutil.copytree(job.run_directory, backup_directory, symlinks=True)
    train_until_step(backup_step + 100)
    batch_count = count_applied_batches()
    for name in ("store", f"workers/{1 - newer_stage:04d}-00"):
        shutil.rmtree(job.run_directory / name)
        shutil.copytree(backup_directory / name, job.run_directory / name)
    command = job.start_training()
    wait_until(
        lambda: (
            command.process.poll() is not None
            or len(decode_ids(job.run.read_commit_records()[0].commit.state.complete)) > batch_count
        ),
        job.describe_state,
    )
    return command


def test_job_fails_if_only_the_first_stage_is_newer_than_the_backup(create_job):
    command = resume_with_one_newer_directory(create_job(SETTINGS), 0)
    assert command.process.poll() == 1
    assert "lacks batches that the first stage has recorded as complete" in command.read_output()


def test_job_fails_once_if_only_the_last_stage_is_newer_than_the_backup(create_job):
    command = resume_with_one_newer_directory(job := create_job(SETTINGS), 1)
    assert command.wait_for_exit() == 1
    assert "stage 0: it has continued from a restored store or backup" in command.read_output()
    job.start_training()
    job.wait_for_progress()
    assert not job.run.read_control().failure
    assert any("forked" in finding.message for finding in api.audit_run(job.location).violations)
