"""Machines that get SIGTERM move their versions and step records, and give their slots to spares."""

import re
import shutil

import pytest

from kinetic import api
from tests.cluster.support import THROTTLED, read_manifest, wait_until
from tests.cluster.test_copies import wait_for_copies
from tests.etcd import EtcdCluster
from tests.promises.replacement import run_trial


def start_spare(job, name):
    spare = job.start_worker(name)
    wait_until(lambda: "waiting as a spare" in spare.read_output(), spare.read_output)
    return spare


def list_own_members(job, record):
    return {member for member in record.get_members() if not member.is_standby}


def wait_for_own_members(job):
    return {stage: list_own_members(job, record) for stage, record in job.wait_for_replicas().items()}


def remove_machines(job, machines, *, is_signalled=False):
    """Send SIGTERM to `machines`, which are by name, and delete their disks once they have exited."""
    for machine in () if is_signalled else machines.values():
        machine.process.terminate()
    for name, machine in machines.items():
        assert machine.wait_for_exit() == 0 and "keep this data" not in machine.read_output(), job.describe_state()
        shutil.rmtree(job.directory / name)


def test_job_continues_after_all_holders_of_a_stage_leave_together(create_job, cluster_settings):
    settings = {"model.stages": 1, "cluster.replicas": 4, "cluster.durable_copies": 2}
    job = create_job(cluster_settings | THROTTLED | settings)
    machines = {name: job.start_worker(name) for name in "abcd"}
    job.wait_for_replicas()
    with job.check_promises():
        job.export_checkpoint("checkpoint")
        record, workers = job.run.read_commit_records()[0], job.run.read_workers()
        remove_machines(job, {(name := workers[item].member.host): machines[name] for item in record.commit.locations})
        job.wait_for_progress()
    assert job.run.fetch_versions({0: job.run.read_commit_records()[0].pins[-1]})
    job.assert_audit_passes()


def test_spares_get_the_result_of_a_job_whose_machines_all_leave_together(create_job, cluster_settings, tmp_path):
    job = create_job(cluster_settings | {"model.stages": 2, "cluster.replicas": 1}, microbatch_count=200)
    machines = {name: job.start_worker(name) for name in "ab"}
    api.export_checkpoint(job.job_file, tmp_path / "expected", is_final=True)
    for name in "cd":
        start_spare(job, name)
    remove_machines(job, machines)
    api.export_checkpoint(job.job_file, tmp_path / "final", is_final=True)
    assert read_manifest(tmp_path / "final")["files"] == read_manifest(tmp_path / "expected")["files"]
    job.assert_audit_passes()


def test_spare_that_restarts_for_a_slot_gets_its_copy_before_the_holders_exit(create_job, cluster_settings):
    settings = {"model.stages": 3, "cluster.replicas": 1, "cluster.durable_copies": 3}
    job = create_job(cluster_settings | THROTTLED | settings)
    machines = {name: job.start_worker(name) for name in "abc"}
    job.wait_for_replicas()
    spare = start_spare(job, "d")
    job.wait_for_commit_records(
        lambda records: any(item.host == "d" for record in records.values() for item in record.standbys)
    )
    job.export_checkpoint("checkpoint")
    remove_machines(job, {"a": machines["a"]})
    records, workers = job.run.read_commit_records(), job.run.read_workers()
    for version in (version for record in records.values() for version in record.list_versions()):
        assert {workers[item].member.host for item in version.locations} >= set("bcd"), job.describe_state()
    assert "restarting for stage" in spare.read_output()


@pytest.mark.parametrize("has_standbys", [True, False])
def test_all_machines_leave_without_waiting_for_each_other_and_get_their_slots_back(
    create_job, cluster_settings, request, has_standbys
):
    if not has_standbys:
        request.getfixturevalue("without_standbys")
    job = create_job(cluster_settings | THROTTLED | {"model.stages": 2})
    machines = [job.start_worker(name) for name in "abcd"]
    expected, workers = wait_for_own_members(job), job.run.read_workers()
    for machine in machines:
        machine.process.terminate()
    for machine in machines:
        exit_code, output = machine.wait_for_exit(), machine.read_output()
        reasons = re.findall(r"could not be moved \((.*?) of stages", output)
        assert exit_code == output.count("could not be moved") == len(reasons), job.describe_state()
        assert set(reasons) <= {"no disk that stays has the saved versions"}, job.describe_state()
    kept_names = {name for name, machine in zip("abcd", machines, strict=True) if machine.process.returncode}
    for record in job.run.read_commit_records().values():
        holder_names = {workers[worker_id].member.host for worker_id in record.commit.locations}
        assert holder_names & kept_names, job.describe_state()
    for name in "dcba":
        job.start_worker(name)
    job.wait_for_progress()
    assert wait_for_own_members(job) == expected
    if not has_standbys:  # An active standby may be a further member at any time.
        assert {stage: set(record.get_members()) for stage, record in job.wait_for_replicas().items()} == expected


def test_stage_without_a_worker_gets_one_from_another_stage(create_job, cluster_settings):
    settings = {"model.stages": 2, "cluster.durable_copies": 2, "cluster.failure_timeout_seconds": 0.75}
    job = create_job(cluster_settings | THROTTLED | settings)
    machines = {name: job.start_worker(name) for name in "abcd"}
    remove_machines(job, {member.host: machines.pop(member.host) for member in wait_for_own_members(job)[1]})
    # A guest alone could make the progress.
    job.wait_for_commit_records(
        lambda records: any(item.host in machines for item in list_own_members(job, records[1]))
    )
    job.wait_for_progress()
    job.assert_audit_passes()


@pytest.mark.parametrize("microbatch_count", [200, 10**8], ids=["finished", "running"])
def test_audit_verifies_every_step_after_each_disk_is_lost_in_turn(create_job, cluster_settings, microbatch_count):
    job = create_job(cluster_settings | THROTTLED | {"cluster.replicas": 1}, microbatch_count)
    machines = [job.start_worker(f"old{stage}", "--stage", stage) for stage in range(3)]
    job.wait_for_commit_records(lambda records: all(record.commit.state.step >= 50 for record in records.values()))
    for stage, machine in enumerate(machines):
        machine.kill_group()
        shutil.rmtree(job.directory / f"old{stage}")
        job.start_worker(f"new{stage}", "--stage", stage)
        job.wait_for_commit_records(lambda records, stage=stage: records[stage].leader.host == f"new{stage}")
        wait_for_copies(job)
    job.assert_audit_passes()


def test_holders_that_leave_while_the_store_is_down_wait_for_its_recovery(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(settings | THROTTLED | {"model.stages": 1, "cluster.replicas": 4, "cluster.durable_copies": 2})
        machines = {name: job.start_worker(name) for name in "abcd"}
        commit, workers = job.wait_for_replicas()[0].commit, job.run.read_workers()
        holders = {(name := workers[worker_id].member.host): machines[name] for worker_id in commit.locations}
        etcd.pause_member(0)
        for machine in holders.values():
            machine.process.terminate()
        etcd.replace_data(None)
        remove_machines(job, holders, is_signalled=True)
        job.wait_for_progress()
        job.assert_audit_passes()


def test_job_trains_through_a_restore_a_deletion_of_the_store_and_the_loss_of_a_third_of_its_machines(tmp_path):
    settings = {"model.stages": 3, "cluster.replicas": 2, "cluster.durable_copies": 2, "model.width": 16}
    settings |= THROTTLED | {"data.microbatch_frames": 16, "training.total_frames": 40_000}
    result = run_trial(tmp_path / "trial", settings, has_faults=True)
    assert result["is_audit_verified"] and result["violations"] == [] and result["exit_codes"] == [0, 0], result
