"""Workers whose address changes, whose identity file is lost, and whose leaders notice a stop late."""

import time

import pytest

from kinetic import api
from kinetic.storage.disk import IDENTITY_NAME
from tests.cluster.support import THROTTLED, stop_processes, wait_until
from tests.etcd import EtcdCluster

SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}


@pytest.fixture
def create_cluster_job(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        yield lambda settings: create_job(SETTINGS | access | settings)


def test_workers_of_one_machine_share_a_failure_domain_whatever_they_advertise(create_cluster_job):
    job = create_cluster_job(THROTTLED)
    for host in ("127.0.0.1", "127.0.0.2"):
        job.start_command("worker", job.job_file, "--data-dir", job.directory / host, "--advertise", host)
    wait_until(lambda: len(job.run.read_workers()) == 2, job.describe_state)
    assert len({record.member.host for record in job.run.read_workers().values()}) == 1


def test_worker_continues_when_its_previous_address_still_reaches_it(create_cluster_job):
    job = create_cluster_job(THROTTLED)
    machine = job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    machine.kill_group()
    job.start_worker("machine", "--processes", 2, "--advertise", "127.0.0.2")
    job.wait_for_progress()


def test_worker_recovers_its_id_after_its_identity_file_is_deleted(create_cluster_job):
    job = create_cluster_job(THROTTLED)
    machine = job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    machine.kill_group()
    expected_ids = job.run.read_workers().keys()
    for index in "01":
        (job.directory / "machine" / index / IDENTITY_NAME).unlink()
    machine = job.start_worker("machine", "--processes", 2)
    wait_until(lambda: "serving stage" in machine.read_output() or len(job.run.read_workers()) > 2)
    assert job.run.read_workers().keys() == expected_ids
    job.wait_for_progress()


def test_stop_keeps_the_disks_available_for_a_leader_that_notices_it_late(create_cluster_job):
    limits = {"limits.max_unsaved_steps": 10**6, "cluster.commit_seconds": 600, "cluster.failure_timeout_seconds": 3}
    job = create_cluster_job({"cluster.durable_copies": 2, **limits})
    machines = [job.start_worker(f"machine{stage}", "--stage", stage) for stage in range(2)]
    job.wait_for_commit_records(lambda records: all(item.step > item.commit.state.step for item in records.values()))
    with stop_processes(job.get_pids(0)):
        api.stop_run(job.job_file)
        deadline = time.monotonic() + 3 * job.run.plan.failure_timeout_seconds
        wait_until(lambda: machines[1].process.poll() is not None or time.monotonic() > deadline)
    assert [machine.wait_for_exit() for machine in machines] == [0, 0]
    assert [item.step - item.commit.state.step for item in job.run.read_commit_records().values()] == [0, 0]


@pytest.mark.parametrize("durable_copies", [2, 3])
def test_leader_that_notices_stop_late_saves_to_the_disk_of_a_follower_that_has_left(
    create_cluster_job, durable_copies
):
    limits = {"limits.max_unsaved_steps": 10**6, "cluster.commit_seconds": 600, "cluster.failure_timeout_seconds": 3}
    job = create_cluster_job({"cluster.replicas": 2, "cluster.durable_copies": durable_copies, **limits})
    machines = {}
    for stage in range(2):  # in this order, so that the first commit of stage 0 is on its follower's disk
        machines |= {name: job.start_worker(name, "--stage", stage) for name in (f"first{stage}", f"second{stage}")}
        wait_until(lambda stage=stage: len(getattr(job.run.read_commit_records().get(stage), "replicas", ())) == 2)
    records = job.wait_for_commit_records(
        lambda records: all(item.step > item.commit.state.step for item in records.values())
    )
    with stop_processes(job.get_pids(0)[:1]):
        api.stop_run(job.job_file)
        deadline = time.monotonic() + 5 * job.run.plan.failure_timeout_seconds
        wait_until(lambda: time.monotonic() > deadline)
    assert [machine.wait_for_exit() for machine in machines.values()] == [0] * 4
    record = job.run.read_commit_records()[0]
    assert record.commit.state.step == record.step >= records[0].step, job.describe_state()


def test_leader_that_notices_stop_late_saves_to_another_stage_if_its_follower_is_dead(create_cluster_job):
    limits = {"limits.max_unsaved_steps": 10**6, "cluster.commit_seconds": 600, "cluster.failure_timeout_seconds": 3}
    job = create_cluster_job({"cluster.replicas": 2, "cluster.durable_copies": 2, **limits})
    machines = {name: job.start_worker(name, "--stage", 0) for name in "ab"}
    wait_until(lambda: getattr(job.run.read_commit_records().get(0), "commit", None), job.describe_state)
    machines |= {name: job.start_worker(name, "--stage", 1) for name in "cd"}
    records = job.wait_for_commit_records(
        lambda records: all(item.step > item.commit.state.step for item in records.values())
    )
    with stop_processes(job.get_pids(0)[:1]):
        machines.pop("b" if records[0].leader.host == "a" else "a").kill_group()
        api.stop_run(job.job_file)
        deadline = time.monotonic() + 4 * job.run.plan.failure_timeout_seconds
        wait_until(lambda: time.monotonic() > deadline)
    assert [machine.wait_for_exit() for machine in machines.values()] == [0] * 3
    record = job.run.read_commit_records()[0]
    assert record.commit.state.step == record.step >= records[0].step, job.describe_state()


def test_status_warns_about_the_copies_of_a_stage_without_a_leader(create_cluster_job):
    job = create_cluster_job(THROTTLED)
    machines = [job.start_worker(f"machine{stage}", "--stage", stage) for stage in range(2)]
    job.wait_for_progress()
    machines[1].kill_group()
    assert "verified the copies" in str(job.get_status()["copy_warning"])


def test_resume_with_fewer_replicas_does_not_advise_removing_the_only_copy(create_cluster_job, caplog):
    job = create_cluster_job(THROTTLED | {"model.stages": 1, "cluster.replicas": 2})
    machine = job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    job.settings["cluster.replicas"] = 1
    job.write_job_file()
    api.resume_run(job.job_file)
    assert "delete no data directory" in caplog.text and "one at a time" not in caplog.text
