"""A stage commits from a restored store before the machines that know its later commits have started."""

import shutil

import pytest

from kinetic import api
from tests.cluster.support import THROTTLED, hash_files, stop_processes, wait_until
from tests.cluster.test_store_restore import copy_store_data
from tests.etcd import EtcdCluster

SHAPE = {"model.stages": 1, "cluster.replicas": 4, "cluster.durable_copies": 2}


@pytest.fixture
def etcd(tmp_path):
    with EtcdCluster(tmp_path / "etcd") as cluster:
        yield cluster


@pytest.fixture
def job(etcd, create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
    return create_job(THROTTLED | SHAPE | access)


def wait_for_step(job, step):
    return job.wait_for_commit_records(lambda records: records[0].commit.state.step > step)[0]


def wait_for_fork_report(job, commands):
    assert "forked" in wait_until(lambda: job.run.read_control().failure, job.describe_state)
    assert all(command.wait_for_exit() == 1 for command in commands)


def assert_versions_are_kept(job, records):
    checksums = {digest.hex() for name in "abcd" for digest in hash_files(job.directory / name).values()}
    assert {record.commit.sha256 for record in records} <= checksums


def assert_resume_keeps_longer_branch(job, records):
    shorter, longer = sorted(records, key=lambda record: record.commit.state.step)
    api.resume_run(job.job_file)
    commands = [job.start_worker(name) for name in "abcd"]
    wait_for_step(job, longer.commit.state.step + 50)
    job.wait_for_replicas()
    assert f'from step {longer.commit.state.step}"' in "".join(command.read_output() for command in commands)
    directories = [job.directory / name / "0/forks" for name in "abcd"]
    wait_until(lambda: any(bytes.fromhex(shorter.commit.sha256) in hash_files(path).values() for path in directories))
    assert not job.run.read_control().failure
    violations = api.audit_run(job.location).violations
    assert ["forked" in finding.message for finding in violations] == [True], violations


def create_fork(job, etcd, tmp_path, late_role, longer_branch):
    """Return the last records of the late machines' branch and of the store's."""
    machines = {name: job.start_worker(name) for name in "abcd"}
    job.wait_for_replicas()
    api.stop_run(job.job_file)
    assert not any(machine.wait_for_exit() for machine in machines.values())
    api.resume_run(job.job_file)
    snapshot_commit, workers = job.run.read_commit_records()[0].commit, job.run.read_workers()
    copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
    worker_ids = sorted(workers, key=lambda worker_id: worker_id not in snapshot_commit.locations)
    names = [workers[worker_id].member.host for worker_id in worker_ids]
    early_names, late_names = names[::2], names[1::2]  # Each pair has a copy of `snapshot_commit`.

    commands = [job.start_worker(name) for name in late_names]
    wait_for_step(job, snapshot_commit.state.step + 100)
    api.stop_run(job.job_file)
    assert not any(command.wait_for_exit() for command in commands)
    late_record = job.run.read_commit_records()[0]
    copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")

    commands = [job.start_worker(name) for name in early_names]
    wait_for_step(job, (snapshot_commit if longer_branch == "late" else late_record.commit).state.step)
    for command in commands:
        command.kill_group()
    (late_name,) = (name for name in late_names if (name == late_record.leader.host) == (late_role == "leader"))
    wait_for_fork_report(job, [job.start_worker(late_name)])
    records = late_record, job.run.read_commit_records()[0]
    assert_versions_are_kept(job, records)
    return records


@pytest.mark.parametrize("longer_branch", ["late", "stored"])
@pytest.mark.parametrize("late_role", ["leader", "follower"])
def test_late_machine_fails_the_job_and_resume_keeps_the_longer_branch(job, etcd, tmp_path, late_role, longer_branch):
    assert_resume_keeps_longer_branch(job, create_fork(job, etcd, tmp_path, late_role, longer_branch))


def test_resume_keeps_the_longer_branch_without_its_last_leader(job, etcd, tmp_path):
    records = create_fork(job, etcd, tmp_path, "follower", "late")
    shutil.rmtree(job.directory / records[0].leader.host)
    assert_resume_keeps_longer_branch(job, records)


def test_commits_of_a_leader_that_was_paused_across_a_restore_are_not_discarded_silently(job, etcd, tmp_path):
    machines = {name: job.start_worker(name) for name in "abcd"}
    record, workers = job.wait_for_replicas()[0], job.run.read_workers()
    paused_workers = [workers[record.leader.worker_id], workers[min(workers.keys() - record.commit.locations)]]
    late_names = machines.keys() - {worker.member.host for worker in paused_workers}
    with stop_processes([worker.pid for worker in paused_workers]):
        with stop_processes([worker.pid for worker in workers.values() if worker not in paused_workers]):
            copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
            snapshot_step = wait_for_step(job, 0).commit.state.step
        wait_for_step(job, snapshot_step + 20)
        for name in late_names:
            machines.pop(name).kill_group()
        late_record = job.run.read_commit_records()[0]
        copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")

    wait_for_step(job, late_record.commit.state.step)
    wait_for_fork_report(job, [*machines.values(), *map(job.start_worker, late_names)])
    records = late_record, job.run.read_commit_records()[0]
    assert_versions_are_kept(job, records)
    assert_resume_keeps_longer_branch(job, records)
