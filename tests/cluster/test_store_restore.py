"""A cluster whose store is restored from a backup while its workers are down."""

import os
import re
import shutil
import signal
import time

import pytest

from kinetic import api
from kinetic.errors import KineticError
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.rollback import ROLLBACK_TIMEOUTS
from kinetic.runtime.process.restore_wait import ABSENCE_TIMEOUTS
from tests.cluster.support import THROTTLED, stop_processes, wait_until
from tests.etcd import EtcdCluster


def copy_store_data(etcd, source_directory, destination_directory):
    etcd.stop_member(0)
    shutil.rmtree(destination_directory, ignore_errors=True)
    shutil.copytree(source_directory, destination_directory)
    etcd.start_member(0)
    etcd.wait_until_healthy()


@pytest.mark.parametrize("starts_leader_before_resume", [False, True])
def test_follower_without_the_last_leader_fails_and_resume_loses_no_saved_step(
    create_job, tmp_path, starts_leader_before_resume
):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 1, "cluster.replicas": 2, "cluster.durable_copies": 2})
        machines = {name: job.start_worker(name) for name in ("first", "second")}
        job.wait_for_replicas()
        copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        for _ in range(4):
            job.wait_for_progress()
        api.stop_run(job.job_file)
        assert [machine.wait_for_exit() for machine in machines.values()] == [0, 0]
        record = job.run.read_commit_records()[0]
        saved_state = record.commit.state
        (follower_name,) = machines.keys() - {record.leader.host}
        copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")

        follower = job.start_worker(follower_name)
        assert follower.wait_for_exit() == 1
        assert "Resume with the data directory of this stage's last leader" in follower.read_output()
        if starts_leader_before_resume:
            assert job.start_worker(record.leader.host).wait_for_exit() == 1
        api.resume_run(job.job_file)
        leader = job.start_worker(record.leader.host)
        job.wait_for_commit_records(lambda records: records[0].commit.state.step >= saved_state.step)
        follower = job.start_worker(follower_name)
        job.wait_for_commit_records(lambda records: records[0].commit.state.step > saved_state.step)
        outputs = leader.read_output() + follower.read_output()
        assert f'from step {saved_state.step}"' in outputs, outputs
        job.assert_audit_passes()


def test_finished_job_is_complete_only_when_every_stage_has_restored_its_record(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        shape = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}
        job = create_job(access | shape, microbatch_count=2000)

        def start_stage(stage):
            return job.start_worker(f"machine{stage}", "--stage", str(stage))

        job.block_completion()
        machines = [start_stage(0), start_stage(1)]
        job.wait_for_replicas()
        copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        job.allow_completion()
        api.export_checkpoint(job.job_file, tmp_path / "expected", is_final=True)
        api.stop_run(job.job_file)
        assert [machine.wait_for_exit() for machine in machines] == [0, 0]
        copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")

        start_stage(0)
        batch_count = job.run.plan.batch_count
        job.wait_for_commit_records(lambda records: len(decode_ids(records[0].commit.state.complete)) == batch_count)
        assert not api.get_status(job.job_file).is_complete
        with pytest.raises(KineticError, match="still waiting for the job to finish"):
            api.export_checkpoint(job.job_file, tmp_path / "restored", is_final=True, timeout_seconds=0)
        start_stage(1)
        api.export_checkpoint(job.job_file, tmp_path / "restored", is_final=True)
        restored, expected = ((tmp_path / name / "model.safetensors").read_bytes() for name in ("restored", "expected"))
        assert restored == expected


@pytest.mark.parametrize("scenario", ["late leader", "late disks", "snapshot at the failover"])
def test_former_leader_does_not_continue_from_its_own_last_commit(create_job, tmp_path, scenario):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        shape = {"model.stages": 2, "cluster.replicas": 2, "cluster.durable_copies": 2, "cluster.move_workers": False}
        job = create_job(THROTTLED | access | shape)

        def start_machines(names):
            return {name: job.start_worker(name, "--stage", "abcd".index(name) // 2) for name in names}

        machines = start_machines("abcd")
        job.wait_for_replicas()
        copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        job.wait_for_progress()
        for name in "ab":
            machines.pop(name).kill_group()
        record = job.run.read_commit_records()[0]
        former_name, term = record.leader.host, record.term
        if scenario == "snapshot at the failover":
            copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        (last_name,) = set("ab") - {former_name}
        machines |= start_machines(last_name)
        for _ in range(3):
            job.wait_for_progress()
        api.stop_run(job.job_file)
        assert [machine.wait_for_exit() for machine in machines.values()] == [0, 0, 0]
        saved_step = job.run.read_commit_records()[0].commit.state.step
        holder_names = {name for name in machines if any((job.directory / name).glob("0/versions/0000/*"))}
        copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")

        late_names = holder_names if scenario == "late disks" else {last_name}
        machines = start_machines(set("abcd") - late_names)
        former_leader = machines[former_name]
        if scenario == "late disks":
            wait_until(lambda: re.search("may hold later commits|leading term", former_leader.read_output()))
            assert "leading term" not in former_leader.read_output()
            assert "the store was restored" in api.get_status(job.job_file).reason
        else:
            wait_until(lambda: job.run.read_control().failure or job.run.read_commit_records()[0].commit.id.term > term)
            assert "the store is older than the disks" in str(job.run.read_control().failure)
            assert all(machine.wait_for_exit() == 1 for machine in machines.values())
            api.resume_run(job.job_file)
            late_names = "abcd"
        machines |= start_machines(late_names)
        job.wait_for_commit_records(lambda records: records[0].commit.state.step > saved_step)
        assert f'from step {saved_step}"' in machines["a"].read_output() + machines["b"].read_output()
        job.wait_for_replicas()
        job.assert_audit_passes()


def test_empty_disk_does_not_restart_a_stage_that_the_snapshot_lacks(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 3, "cluster.replicas": 1, "cluster.durable_copies": 2})

        def start_stages(stages):
            return [job.start_worker(f"machine{stage}", "--stage", stage) for stage in stages]

        machines = start_stages([0, 1])
        wait_until(lambda: len(job.run.read_commit_records()) == 2, job.describe_state)
        copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        machines += start_stages([2])
        for _ in range(3):
            job.wait_for_progress()
        api.stop_run(job.job_file)
        assert [machine.wait_for_exit() for machine in machines] == [0, 0, 0]
        copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")
        shutil.rmtree(job.directory / "machine2")

        def has_last_stage_commit():
            return getattr(job.run.read_commit_records().get(2), "commit", None)

        start_stages([0, 1, 2])
        wait_until(lambda: job.run.read_control().failure or has_last_stage_commit(), job.describe_state)
        assert not has_last_stage_commit()
        assert "the store is older than the disks" in job.run.read_control().failure


def test_leader_that_was_paused_across_a_restore_waits_for_the_later_disks(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 1, "cluster.replicas": 4, "cluster.durable_copies": 2})
        machines = {name: job.start_worker(name) for name in "abcd"}
        job.wait_for_replicas()
        copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
        former_leader = job.wait_for_progress()[0].leader
        former_machine = machines.pop(former_leader.host)
        with stop_processes([job.run.read_workers()[former_leader.worker_id].pid]):
            for _ in range(3):
                job.wait_for_progress()
            api.stop_run(job.job_file)
            assert [machine.wait_for_exit() for machine in machines.values()] == [0, 0, 0]
            saved_step, offset = job.run.read_commit_records()[0].commit.state.step, len(former_machine.read_output())
            copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")

        pattern = re.compile("may hold later commits|leading term")
        assert wait_until(lambda: pattern.search(former_machine.read_output(), offset))[0] != "leading term"
        commands = [former_machine, *map(job.start_worker, machines)]
        job.wait_for_commit_records(lambda records: records[0].commit.state.step > saved_step)
        assert f'from step {saved_step}"' in "".join(command.read_output() for command in commands)


def test_follower_that_was_paused_across_a_restore_waits_for_the_later_disks(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 1, "cluster.replicas": 3, "cluster.durable_copies": 2})
        machines = {name: job.start_worker(name) for name in "abc"}
        record = job.wait_for_replicas()[0]
        follower = job.run.read_workers()[min(set(record.commit.locations) - {record.leader.worker_id})]
        paused_machine = machines.pop(follower.member.host)
        with stop_processes([follower.pid]):
            resumes_at = time.monotonic() + (ABSENCE_TIMEOUTS + 1) * job.run.plan.failure_timeout_seconds
            copy_store_data(etcd, etcd.directory / "member0", tmp_path / "backup")
            for _ in range(3):
                job.wait_for_progress()
            api.stop_run(job.job_file)
            assert [machine.wait_for_exit() for machine in machines.values()] == [0, 0]
            saved_step, offset = job.run.read_commit_records()[0].commit.state.step, len(paused_machine.read_output())
            copy_store_data(etcd, tmp_path / "backup", etcd.directory / "member0")
            wait_until(lambda: time.monotonic() > resumes_at)

        pattern = re.compile("asking the disks|leading term")
        assert wait_until(lambda: pattern.search(paused_machine.read_output(), offset))[0] != "leading term"
        commands = [paused_machine, *map(job.start_worker, machines)]
        job.wait_for_commit_records(lambda records: records[0].commit.state.step > saved_step)
        assert f'from step {saved_step}"' in "".join(command.read_output() for command in commands)


def test_follower_that_is_paused_while_it_asks_the_disks_asks_again(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 1, "cluster.replicas": 3, "cluster.durable_copies": 3})
        machines = {name: job.start_worker(name) for name in "abc"}
        job.wait_for_replicas()
        record = job.wait_for_commit_records(lambda records: len(records[0].commit.locations) == 3)[0]
        follower = job.run.read_workers()[min(set(record.commit.locations) - {record.leader.worker_id})]
        paused_machine = machines.pop(follower.member.host)

        def has_claimed_term():
            return job.run.read_commit_records()[0].leader.worker_id == follower.member.worker_id

        def has_asked_disks():
            return "asking the disks" in paused_machine.read_output()[offset:]

        for timeout_count in (3, ROLLBACK_TIMEOUTS + 1):  # The store may be restored during either pause.
            with stop_processes([follower.pid]):
                while machines:
                    machines.popitem()[1].kill_group()
                time.sleep(timeout_count * job.run.plan.failure_timeout_seconds)  # the duration of the fault
                offset = len(paused_machine.read_output())
            wait_until(lambda: has_asked_disks() or has_claimed_term())
            assert has_asked_disks()
        wait_until(has_claimed_term)


def test_restarted_worker_waits_for_silent_disks_as_a_started_machine_does(create_job, cluster_settings):
    job = create_job(THROTTLED | cluster_settings | {"model.stages": 1, "cluster.replicas": 2})
    machines = {name: job.start_worker(name) for name in "ab"}
    job.wait_for_replicas()
    record = job.wait_for_commit_records(lambda records: len(records[0].commit.locations) == 2)[0]
    follower = job.run.read_workers()[min(set(record.commit.locations) - {record.leader.worker_id})]
    timeout_seconds = ROLLBACK_TIMEOUTS * job.run.plan.failure_timeout_seconds
    os.kill(follower.pid, signal.SIGSTOP)
    machines[record.leader.host].kill_group()
    time.sleep(timeout_seconds)  # the duration of the fault, in which the store may be restored
    term, restarted_at = job.run.read_commit_records()[0].term, time.monotonic()
    os.kill(follower.pid, signal.SIGKILL)
    wait_until(lambda: job.run.read_commit_records()[0].term > term, job.describe_state)
    assert time.monotonic() - restarted_at > timeout_seconds


def test_running_spare_waits_for_silent_disks_after_an_outage_of_the_store(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        access = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(THROTTLED | access | {"model.stages": 1, "cluster.replicas": 1})
        leader = job.start_worker("leader")
        term, spare = job.wait_for_replicas()[0].term, job.start_worker("spare")
        wait_until(lambda: "waiting as a spare" in spare.read_output())
        timeout_seconds = job.run.plan.failure_timeout_seconds
        etcd.stop_member(0)
        leader.kill_group()
        time.sleep(ROLLBACK_TIMEOUTS * timeout_seconds)  # the duration of the fault, in which the store may be restored
        restarted_at = time.monotonic()
        etcd.start_member(0)
        job.wait_for_commit_records(lambda records: records[0].leader.host == "spare" and records[0].term > term)
        assert time.monotonic() - restarted_at > ROLLBACK_TIMEOUTS * timeout_seconds
