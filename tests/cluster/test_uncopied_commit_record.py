"""A leader dies after its swap but before it has copied the record to its disk, and then the store is restored."""

import pytest

from kinetic.protocol.records import get_commit_record_key
from kinetic.runtime.storage.commit_record_files import CommitRecordFiles
from kinetic.runtime.storage.disk import DiskReader, read_identity
from tests.cluster.support import wait_until
from tests.known_bugs.support import PromiseError, check_promise

KEY = get_commit_record_key(0)
SETTINGS = {"model.stages": 1, "cluster.replicas": 1, "limits.max_unsaved_steps": 10**8, "cluster.commit_seconds": 1000}
KNOWN_BUG = pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 427: the restore looks like a crash")


@pytest.mark.parametrize("snapshot_term", [1, pytest.param(2, marks=KNOWN_BUG)])
def test_restored_store_regains_the_last_commit(create_job, snapshot_term):
    job, saved_step = create_job(SETTINGS), 0
    directory = job.run_directory / "workers/0000-00"
    copy_path, log_path = directory / "commit-records/0000", directory / "log.jsonl"
    for term in (1, 2):
        command = job.start_training()
        job.wait_for_commit_records(lambda records, term=term: records[0].commit.id.term == term)
        job.wait_for_commit_records(lambda records, step=saved_step: records[0].step > step + 100)
        if term == snapshot_term:
            snapshot = job.run.store.get_records([KEY])[KEY].value
        if term == 2:
            wait_until(lambda: CommitRecordFiles(directory).list_commit_ids() == [(0, (2, 1))])
            record_copy = copy_path.read_bytes()
        command.process.terminate()  # The leader makes one more commit.
        command.wait_for_exit()
        saved_step = job.run.read_commit_records()[0].commit.state.step
    copy_path.write_bytes(record_copy)
    assert job.run.store.swap_record(KEY, job.run.store.get_records([KEY])[KEY].revision, snapshot)
    job.start_training()
    wait_until(lambda: log_path.read_text().count("leading term") == 3, job.describe_state)
    check_promise(f'from step {saved_step}"' in log_path.read_text(), f"the stage has lost saved step {saved_step}")
    job.assert_audit_passes()


@pytest.mark.parametrize("has_leader_copy", [True, pytest.param(False, marks=KNOWN_BUG)])
def test_restored_store_regains_the_last_commit_of_two_replicas(create_job, has_leader_copy):
    job = create_job(SETTINGS | {"cluster.replicas": 2, "cluster.durable_copies": 2})

    def list_directories():
        return list(job.run_directory.glob("workers/0000-*"))

    def read_logs():
        return "".join((path / "log.jsonl").read_text() for path in list_directories())

    command = job.start_training()
    job.wait_for_commit_records(lambda records: records[0].commit.id.term)
    command.process.terminate()
    command.wait_for_exit()
    snapshot, term = job.run.store.get_records([KEY])[KEY].value, job.run.read_commit_records()[0].term
    command = job.start_training()
    record = job.wait_for_commit_records(
        lambda records: records[0].commit.id.term > term and records[0].step > records[0].commit.state.step + 100
    )[0]
    (directory,) = (path for path in list_directories() if read_identity(path).worker_id == record.leader.worker_id)
    wait_until(lambda: CommitRecordFiles(directory).list_commit_ids() == [(0, record.commit.id)])
    record_copy = (directory / "commit-records/0000").read_bytes()
    command.process.terminate()  # The leader makes one more commit.
    command.wait_for_exit()
    commit, term_count = job.run.read_commit_records()[0].commit, read_logs().count("leading term")
    (directory / "commit-records/0000").write_bytes(record_copy)
    assert all(DiskReader(path).get_version_path(0, commit.id).exists() for path in list_directories())
    if not has_leader_copy:
        for number in range(record.commit.id.number + 1, commit.id.number + 1):
            DiskReader(directory).get_version_path(0, commit.id._replace(number=number)).unlink()
    assert job.run.store.swap_record(KEY, job.run.store.get_records([KEY])[KEY].revision, snapshot)
    job.start_training()
    wait_until(lambda: read_logs().count("leading term") > term_count, job.describe_state)
    check_promise(f'from step {commit.state.step}"' in read_logs(), f"saved step {commit.state.step} is lost")
