"""Workers whose store is emptied, restored, resumed or replaced, and workers that start slowly."""

import os
import shutil
import signal

import pytest

from kinetic import api
from kinetic.errors import KineticError
from kinetic.protocol.records import WORKER_PREFIX
from tests.cluster.support import THROTTLED, hash_files, stop_processes, wait_until
from tests.etcd import EtcdCluster

SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1, **THROTTLED}
BLOCKING_FACTORY = """
import os
import sys
import time
from pathlib import Path

import numpy as np

from kinetic.data import Corpus


def build_data():
    role = "worker" if "supervisor" in sys.argv[0] else "launcher"
    while "IS_BLOCKED" in os.environ and Path(__file__).with_name(f"block-{role}").exists():
        time.sleep(0.05)
    examples = [(np.full(8, index % 4, np.float32), index % 4) for index in range(200)]
    return Corpus(examples[:160], examples[160:], class_count=4)
"""


@pytest.fixture
def etcd(tmp_path):
    with EtcdCluster(tmp_path / "etcd") as cluster:
        yield cluster


@pytest.fixture
def cluster_job(etcd, create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    return create_job(SETTINGS | {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"})


def exchange_etcd_data(etcd):
    """Restart etcd with its other data directory, which is empty at first."""
    etcd.stop_member(0)
    current, other = etcd.directory / "member0", etcd.directory / "other"
    other.mkdir(mode=0o700, exist_ok=True)
    moved = current.rename(etcd.directory / "moved")
    other.rename(current)
    moved.rename(other)
    etcd.start_member(0)
    etcd.wait_until_healthy()


def train_and_stop(job):
    launcher = job.start_training()
    for _ in range(3):
        job.wait_for_progress()
    launcher.process.terminate()
    launcher.wait_for_exit()


def test_running_workers_keep_their_steps_in_an_empty_store_and_when_its_older_data_returns(cluster_job, etcd):
    cluster_job.start_worker("machine", "--processes", 2)
    for _ in range(2):
        saved = cluster_job.wait_for_progress()[1]
        exchange_etcd_data(etcd)
        record = cluster_job.wait_for_commit_records(lambda records, term=saved.term: records[1].epoch > term)[1]
        assert record.commit.state.step >= saved.commit.state.step
    cluster_job.wait_for_progress()
    cluster_job.assert_audit_passes()


def test_worker_that_misses_a_stop_and_a_resume_exits_without_a_write(cluster_job):
    job, machine = cluster_job, cluster_job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    with stop_processes(job.get_pids(0) + job.get_pids(1)):
        api.stop_run(job.job_file)
        job.settings["limits.max_staleness_steps"] = 2
        job.write_job_file()
        api.resume_run(job.job_file)
        expected = job.run.read_commit_revisions()
    wait_until(lambda: machine.process.poll() is not None or job.run.read_commit_revisions() != expected)
    assert job.run.read_commit_revisions() == expected
    assert machine.wait_for_exit() == 1 and "the job was resumed" in machine.read_output()
    job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    job.assert_audit_passes()


def test_suspended_run_changes_nothing_in_a_later_run_at_its_path(create_job):
    job, successor = create_job(SETTINGS), create_job(SETTINGS)
    launcher = job.start_training()
    train_and_stop(successor)
    job.wait_for_progress()
    with stop_processes([launcher.process.pid, *(process.pid for process in launcher.list_descendants())]):
        job.run_directory.rename(job.directory / "old")
        successor.run_directory.rename(job.run_directory)
        expected = hash_files(job.run_directory)
        os.killpg(launcher.process.pid, signal.SIGTERM)
    launcher.wait_for_exit()
    assert hash_files(job.run_directory) == expected


def test_restored_store_fails_the_audit_until_a_resume_brings_it_forward(create_job):
    job = create_job(SETTINGS)
    train_and_stop(job)
    store_directory = job.run_directory / "store"
    backup_directory = shutil.copytree(store_directory, job.directory / "backup")
    train_and_stop(job)
    saved_step = job.run.read_commit_records()[1].commit.state.step
    shutil.rmtree(store_directory)
    backup_directory.rename(store_directory)
    with pytest.raises(KineticError, match="nothing was audited"):
        api.audit_run(job.location)
    job.start_training()
    job.wait_for_commit_records(lambda commit_records: commit_records[1].commit.state.step > saved_step)
    job.assert_audit_passes()


def test_start_in_a_stopped_job_does_not_count_as_a_failed_start(cluster_job):
    job = cluster_job
    machine = job.start_worker("first", "--processes", 2)
    job.wait_for_progress()
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    slots = job.run.store.list_records("slots/")
    assert job.start_worker("first", "--processes", 2).wait_for_exit() == 0
    assert job.run.store.list_records("slots/") == slots


def test_running_leader_whose_slot_a_spare_has_taken_becomes_a_spare_and_serves_its_copy(cluster_job):
    job = cluster_job
    job.settings["model.stages"] = 1
    job.write_job_file()
    machine = job.start_worker("machine")
    holder_id = job.wait_for_progress()[0].leader.worker_id
    spare, store = job.start_worker("spare"), job.run.store
    wait_until(lambda: "waiting as a spare" in spare.read_output(), spare.read_output)
    (spare_id,) = {key.removeprefix(WORKER_PREFIX) for key in store.list_records(WORKER_PREFIX)} - {holder_id}
    ((key, record),) = store.list_records("slots/").items()
    assert store.swap_record(key, record.revision, spare_id.encode())
    wait_until(lambda: "waiting as a spare" in machine.read_output(), machine.read_output)
    job.wait_for_commit_records(lambda records: records[0].leader.worker_id == spare_id)
    assert job.wait_for_progress()[0].leader.worker_id == spare_id
    job.assert_audit_passes()


def test_starting_machine_renews_its_slot_and_a_spare_does_not_take_it(cluster_job):
    def wait_for_renewals(renewal_count):
        revisions = set()
        wait_until(lambda: revisions.add(read_slot().revision) or len(revisions) > renewal_count)

    def read_slot():
        return job.run.store.list_records("slots/").get("slots/0000/0000")

    job = cluster_job
    job.settings |= {
        "model.stages": 1,
        "data.factory": "blocking_data:build_data",
        "cluster.failure_timeout_seconds": 1,
    }
    job.write_job_file()
    (job.directory / "blocking_data.py").write_text(BLOCKING_FACTORY)
    (job.directory / "block-worker").touch()
    job.environment["IS_BLOCKED"] = "1"
    machine = job.start_worker("machine")
    holder_id = wait_until(read_slot).value
    machine.kill_group()
    (job.directory / "block-launcher").touch()
    job.start_worker("machine")
    wait_for_renewals(1)
    (job.directory / "block-launcher").unlink()
    del job.environment["IS_BLOCKED"]
    spare = job.start_worker("spare")
    wait_until(lambda: "waiting as a spare" in spare.read_output(), spare.read_output)
    wait_for_renewals(6)  # longer than the spare's timeout
    (job.directory / "block-worker").unlink()
    job.wait_for_progress()
    assert read_slot().value == holder_id


def test_worker_whose_data_directory_is_deleted_restarts_and_saves_again(create_job):
    job = create_job(SETTINGS | {"cluster.durable_copies": 2})
    job.start_training()
    job.wait_for_progress()
    directory = job.run_directory / "workers" / "0001-00"
    with stop_processes(job.get_pids(1)):
        wait_until(lambda: shutil.rmtree(directory, ignore_errors=True) or not directory.exists())
    for _ in range(2):
        job.wait_for_progress()
    assert list(directory.glob("versions/*/*.safetensors"))
