"""Bug 720: machines that return after an unnoticed rollback of the store keep and report their saved steps."""

import shutil
import time
from contextlib import suppress

import msgspec
import pytest

from kinetic import api
from kinetic.errors import KineticError
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.version_format import compute_checksum
from tests.cluster.support import THROTTLED, stop_processes, wait_until
from tests.cluster.test_store_recovery import (  # noqa: F401 (fixtures)
    assert_job_continues,
    create_cluster_job,
    etcd,
    kill_machines,
    resume_two_followers,
    start_machines,
    stop_job,
    wait_for_roster,
)


@pytest.mark.parametrize("has_election", [False, True])
def test_late_machines_keep_the_steps_of_a_record_that_was_restored_within_a_short_pause(
    create_job, cluster_settings, has_election
):
    settings = {"model.stages": 1, "cluster.replicas": 4, "cluster.durable_copies": 2}
    job = create_job(cluster_settings | THROTTLED | settings | {"cluster.failure_timeout_seconds": 3})
    machines = start_machines(job, "abcd")
    wait_for_roster(job, machines)
    workers, store, key = job.run.read_workers(), job.run.store, get_commit_record_key(0)
    with stop_processes([worker.pid for worker in workers.values()]):
        old_value = store.get_records([key])[key].value
        old_record = msgspec.msgpack.decode(old_value, type=CommitRecord)
        late_names = resume_two_followers(workers, old_record)
        job.wait_for_commit_records(lambda records: records[0].commit.id > (old_record.term + 1, 2))
        kill_machines(machines, late_names)
        lost_commit = job.run.read_commit_records()[0].commit
        wait_until(lambda: store.swap_record(key, store.get_records([key])[key].revision, old_value))

    def has_passed_lost_steps():
        """On a loaded machine the pause is a gap, and the job waits for the operator."""
        if job.run.read_commit_records()[0].commit.state.step > lost_commit.state.step:
            return True
        api.recover_run(job.job_file, accept_loss=True)
        return False

    wait_until(has_passed_lost_steps, job.describe_state)
    if has_election:  # The job then uses the lost term again.
        record = job.run.read_commit_records()[0]
        kill_machines(machines, [record.leader.host])
        start_machines(job, [record.leader.host])
        job.wait_for_commit_records(lambda records: records[0].commit.id > max(lost_commit.id, (record.term + 1, 0)))
    start_machines(job, late_names)
    for name in late_names:
        wait_until(lambda name=name: f"missed on {name}," in (api.get_status(job.job_file).copy_warning or ""))
        paths = (job.directory / name).glob("0/missed/*.safetensors")
        assert lost_commit.sha256 in [compute_checksum(path.read_bytes()) for path in paths]
    job.wait_for_progress()


def test_job_continues_from_a_single_commit_that_its_record_has_lost(create_job, cluster_settings):
    """Only the second stage's machines have seen the commit. The first stage's heartbeats confirm the store."""
    settings = {"model.stages": 2, "cluster.replicas": 2, "cluster.durable_copies": 2, "cluster.move_workers": False}
    job = create_job(cluster_settings | THROTTLED | settings | {"cluster.failure_timeout_seconds": 3})
    wait_for_roster(job, machines := start_machines(job, "abcd"))
    store, key, workers = job.run.store, get_commit_record_key(1), job.run.read_workers().values()
    pids = [[worker.pid for worker in workers if worker.stage == stage] for stage in range(2)]
    names = [worker.member.host for worker in workers if worker.stage == 1]

    def has_announced_child(parent_id):
        commit = job.run.read_commit_records()[1].commit
        name = f"0/acknowledged/0001-{commit.id.term}-{commit.id.number}"
        is_announced = all((job.directory / item / name).exists() for item in names)
        return is_announced and commit.state.lineage.parent_id == parent_id

    def kill_holders_after_one_commit():
        """Roll back and return that commit, or return None if the stage has saved none or several."""
        job.wait_for_progress()
        with stop_processes(pids[0]):
            value, deadline = store.get_records([key])[key].value, time.monotonic() + 2
            parent_id = msgspec.msgpack.decode(value, type=CommitRecord).commit_id
            wait_until(lambda: has_announced_child(parent_id) or time.monotonic() > deadline)
            with stop_processes(pids[1]):
                if has_announced_child(parent_id):
                    kill_machines(machines, names)
                    lost_commit = job.run.read_commit_records()[1].commit
                    wait_until(lambda: store.swap_record(key, store.get_records([key])[key].revision, value))
                    return lost_commit
        return None

    lost_commit = wait_until(kill_holders_after_one_commit, job.describe_state)
    start_machines(job, names)
    records = job.wait_for_commit_records(lambda records: records[1].commit.id.term > lost_commit.id.term)
    assert records[1].epoch and records[1].commit.state.step >= lost_commit.state.step
    job.wait_for_progress()
    assert not api.get_status(job.job_file).copy_warning
    job.assert_audit_passes()


@pytest.mark.parametrize("is_listed", [False, True])
def test_late_disk_keeps_an_announced_commit_unless_the_holder_table_lists_it(create_cluster_job, is_listed):  # noqa: F811
    """The job's history lacks the disk's entry if a leader was restored to a time before that disk became a holder."""
    job = create_cluster_job({"model.stages": 1, "cluster.replicas": 5, "cluster.durable_copies": 2})
    wait_for_roster(job, machines := start_machines(job, "abcde"))
    record = job.wait_for_progress()[0]
    late_id = next(name for name in record.commit.locations if name != record.leader.worker_id)
    late_name = job.run.read_workers()[late_id].member.host

    def list_announced_files():
        names = (path.name.removeprefix("0000-") for path in directory.glob("acknowledged/*"))
        return [path for name in names for path in directory.glob(f"versions/0000/{name}.safetensors")]

    directory = job.directory / late_name / "0"
    wait_until(list_announced_files, job.describe_state)
    kill_machines(machines, late_name)
    job.wait_for_commit_records(lambda records: late_id not in records[0].commit.locations)
    job.wait_for_progress()
    record, key = stop_job(job, machines)[0], get_commit_record_key(0)
    assert late_id in record.holders.commit_ids and late_id not in record.commit.locations
    if not is_listed:
        del record.holders.commit_ids[late_id]
        assert job.run.store.swap_record(
            key, job.run.store.get_records([key])[key].revision, msgspec.msgpack.encode(record)
        )
    expected_names = {f"0000-{path.name}" for path in list_announced_files() if not is_listed}
    api.resume_run(job.job_file)
    machines = start_machines(job, "abcde")
    wait_until(lambda: "serving stage" in machines[late_name].read_output(), job.describe_state)
    job.wait_for_progress()
    kept_names = {path.name for path in directory.glob("missed/*")}
    assert expected_names <= kept_names and bool(kept_names) != is_listed


def test_second_restore_of_a_backup_outranks_a_late_disk_of_the_first(create_cluster_job, etcd):  # noqa: F811
    """Bug 953."""

    def restore_machines(names):
        etcd.replace_data(None)
        for name in names:
            shutil.rmtree(job.directory / name)
            shutil.copytree(job.directory / "backup" / name, job.directory / name)
        return start_machines(job, names)

    def has_accepted_loss():
        with suppress(KineticError):  # The store has no job yet.
            return api.recover_run(job.job_file, accept_loss=True).is_recovered
        return False

    job = create_cluster_job({"model.stages": 1, "cluster.replicas": 3, "cluster.durable_copies": 2})
    backup_records = wait_for_roster(job, machines := start_machines(job, "abc"))
    kill_machines(machines, "abc")
    for name in "abc":
        shutil.copytree(job.directory / name, job.directory / "backup" / name)
    machines = restore_machines("abc")
    assert_job_continues(job, backup_records)
    lost_record = job.wait_for_progress()[0]
    late_name = job.run.read_workers()[lost_record.commit.locations[0]].member.host
    kill_machines(machines, "abc")
    machines = restore_machines([name for name in "abc" if name != late_name])
    wait_until(has_accepted_loss, job.describe_state)
    assert job.wait_for_progress()[0].epoch > lost_record.term
    machines |= start_machines(job, late_name)
    wait_until(lambda: f"missed on {late_name}," in (api.get_status(job.job_file).copy_warning or ""))
    assert not [item for item in api.audit_run(job.location).violations if "was acknowledged" not in item.message]
    saved_step = job.wait_for_progress()[0].commit.state.step
    kill_machines(machines, "abc")
    etcd.replace_data(None)
    start_machines(job, "abc")
    assert job.wait_for_progress()[0].commit.state.step > saved_step
