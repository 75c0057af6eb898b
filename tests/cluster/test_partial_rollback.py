"""The store and one stage's versions return to a backup."""

import shutil

import pytest

from kinetic import api
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import TERM_MAX
from tests.cluster.support import run_command

SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1, "limits.max_unsaved_steps": 20}


def resume_with_one_newer_stage(job, newer_stage):
    """Return the result of `kinetic train`."""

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
    for pattern in ("store", f"workers/*/versions/{1 - newer_stage:04d}"):  # A leader may borrow the other's disk.
        for path in job.run_directory.glob(pattern):
            shutil.rmtree(path)
        for path in backup_directory.glob(pattern):
            shutil.copytree(path, job.run_directory / path.relative_to(backup_directory))
    return job.run_training()


@pytest.mark.parametrize("rule", ["synthetic", "backprop"])
@pytest.mark.parametrize(
    ("newer_stage", "reason"),
    [(0, "lacks batches that the first stage has recorded as complete"), (1, "stage 1 has seen a later one")],
)
def test_run_is_refused_until_the_loss_is_accepted_and_then_applies_every_batch(create_job, newer_stage, reason, rule):
    """Also bug 449, in which no resume could continue such a job."""
    job = create_job(SETTINGS | {"training.rule": rule})
    result = resume_with_one_newer_stage(job, newer_stage)
    message = result.stderr.splitlines()[-1]
    assert result.returncode == 1 and message.startswith("Error: ") and reason in message and "--accept-loss" in message
    result = run_command("recover", job.run_directory)
    assert result.returncode == 1 and reason in result.stdout
    result = run_command("recover", job.run_directory, "--accept-loss")
    assert result.returncode == 0 and reason in result.stdout
    job.start_training()
    records = job.wait_for_progress()
    complete = decode_ids(records[0].commit.state.complete)
    assert complete <= decode_ids(job.run.read_commit_records()[1].commit.state.applied)
    assert not job.run.read_control().failure
    violations = api.audit_run(job.location).violations
    assert any(item.stage == 1 - newer_stage and "was acknowledged" in item.message for item in violations), violations


def test_copied_run_passes_the_audit_with_terms_above_32_bits(create_job):
    """Bug 953. Its version tags hold only the low half."""
    job = create_job(SETTINGS)

    def train_briefly():
        command = job.start_training()
        job.wait_for_progress()
        job.wait_for_progress()
        command.process.terminate()
        command.wait_for_exit()

    train_briefly()
    original_directory = job.run_directory.rename(job.directory / "original")
    shutil.copytree(original_directory, job.run_directory, symlinks=True)
    train_briefly()
    assert all(record.commit.state.weights_term > TERM_MAX for record in job.run.read_commit_records().values())
    job.assert_audit_passes()
    assert all(stage.term <= TERM_MAX for stage in api.get_status(job.location).stages)  # exact as a float
