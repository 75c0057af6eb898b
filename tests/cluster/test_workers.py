"""`kinetic worker` with a real etcd and mutual TLS. Each command stands for one machine."""

import shutil

import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.errors import ConfigError
from kinetic.network.credentials import compute_authority_digest
from tests.cluster.support import (
    MICROBATCH_FRAMES,
    THROTTLED,
    assert_refusal,
    read_manifest,
    run_command,
    stop_processes,
    wait_until,
)
from tests.etcd import EtcdCluster


@pytest.fixture
def etcd(request, tmp_path):
    with EtcdCluster(tmp_path / "etcd", member_count=getattr(request, "param", 1)) as cluster:
        yield cluster


@pytest.fixture
def job(etcd, create_job, tmp_path):
    assert run_command("credentials", tmp_path / "credentials").returncode == 0
    settings = {
        "model.stages": 2,
        "cluster.store": etcd.build_url(),
        "cluster.credentials": tmp_path / "credentials",
    }
    return create_job(settings | THROTTLED)


def start_machines(job, machine_count=4):
    machines = {f"machine-{index}": job.start_worker(f"machine-{index}") for index in range(machine_count)}
    job.wait_for_replicas()
    return machines


def test_spare_takes_the_slot_of_a_dead_leader_whose_disk_is_lost(job):
    job.settings["cluster.failure_timeout_seconds"] = 0.75  # a spare waits for several timeouts
    job.write_job_file()
    machines = start_machines(job)
    with job.check_promises():
        spare = job.start_worker("spare")
        wait_until(lambda: "waiting as a spare" in spare.read_output(), spare.read_output)
        leader = job.wait_for_progress()[1].leader
        machines[leader.host].kill_group()
        shutil.rmtree(job.directory / leader.host)
        job.wait_for_commit_records(
            lambda commit_records: (
                ("spare", leader.slot) in [(member.host, member.slot) for member in commit_records[1].get_members()]
            )
        )
        job.wait_for_progress()
        assert read_manifest(job.export_checkpoint("checkpoint"))["microbatch_count"] > 0
        lenders = [[item["lent_by_stage"] for item in stage["replicas"]] for stage in job.get_status()["stages"]]
        assert [stages.count(None) for stages in lenders] == [2, 2]
        job.assert_audit_passes()


def test_spare_replaces_a_follower_without_which_the_stage_cannot_save(job):
    job.settings |= {"model.stages": 1, "cluster.replicas": 3, "cluster.failure_timeout_seconds": 0.75}
    job.write_job_file()
    machines = start_machines(job, 3)
    with job.check_promises():
        leader = job.run.read_commit_records()[0].leader
        next(machine for name, machine in machines.items() if name != leader.host).kill_group()
        job.wait_for_commit_records(
            lambda commit_records: "only 2 of durable_copies=3" in (commit_records[0].pause_reason or "")
        )
        job.start_worker("spare")
        job.wait_for_progress()


@pytest.mark.parametrize("etcd", [3], indirect=True)
def test_training_survives_the_loss_of_an_etcd_member_and_of_quorum(job, etcd):
    machines = start_machines(job)
    with job.check_promises():
        etcd.stop_member(0)
        job.wait_for_progress()
        etcd.stop_member(1)
        offsets = {machine: len(machine.read_output()) for machine in machines.values()}
        wait_until(  # until the leaders of both stages have noticed
            lambda: sum("is unavailable" in machine.read_output()[offset:] for machine, offset in offsets.items()) >= 2,
            job.describe_state,
        )
        etcd.start_member(0)
        etcd.wait_until_healthy()
        job.wait_for_replicas()
        job.wait_for_progress()
    assert all(machine.process.poll() is None for machine in machines.values())


def test_credentials_of_another_job_get_no_data_and_no_slot(job, create_job, tmp_path):
    start_machines(job)
    api.create_credentials(tmp_path / "other-credentials")
    other_job = create_job(job.settings | {"cluster.credentials": tmp_path / "other-credentials"})
    result = run_command("worker", other_job.job_file, "--data-dir", tmp_path / "other-machine")
    assert_refusal(result, "not the credentials of the running job")
    assert len(job.run.read_workers()) == 4
    with pytest.raises(ConfigError, match="not the credentials of the running job"):
        list(other_job.run.fetch_segments(job.run.read_workers().values()))
    # A client that passes the comparison, which is only there for its message, is still refused by TLS.
    digest = compute_authority_digest(tmp_path / "other-credentials")
    other_job.run.job = replace(other_job.run.job, authority_digest=digest)
    assert not list(other_job.run.fetch_segments(job.run.read_workers().values()))
    assert list(job.run.fetch_segments(job.run.read_workers().values()))
    job.wait_for_progress()


def test_copied_data_directory_is_refused_while_the_original_runs(job):
    machines = start_machines(job)
    workers = job.run.read_workers()
    (job.directory / "clone" / "0").mkdir(parents=True)
    shutil.copy(job.directory / "machine-0" / "0" / "identity.json", job.directory / "clone" / "0")
    clone = job.start_worker("clone")
    assert clone.wait_for_exit() == 1 and "one is a copy of the other" in clone.read_output()
    assert job.run.read_workers() == workers
    # A copy that cannot reach the original counts as its moved disk, and the original leaves when it returns.
    with stop_processes([worker.pid for worker in workers.values() if worker.member.host == "machine-0"]):
        clone = job.start_worker("clone")
        job.wait_for_commit_records(
            lambda commit_records: any(
                m.host == "clone" for commit_record in commit_records.values() for m in commit_record.get_members()
            )
        )
        job.wait_for_progress()
    assert machines["machine-0"].wait_for_exit() == 1
    assert "one is a copy of the other" in machines["machine-0"].read_output()
    job.wait_for_progress()


def test_stop_and_resume_keep_progress_and_adopt_new_settings(job):
    machines = start_machines(job)
    with job.check_promises():
        assert_refusal(run_command("resume", job.job_file), "not stopped")
        job.settings["training.learning_rate"] = 1e-3
        job.write_job_file()
        assert_refusal(run_command("worker", job.job_file, "--data-dir", job.directory / "new"), "learning_rate")
        assert run_command("stop", job.job_file).returncode == 0
        assert [machine.wait_for_exit() for machine in machines.values()] == [0] * 4, job.describe_state()
        assert run_command("resume", job.job_file).returncode == 0
        start_machines(job)
        job.wait_for_progress()


def test_job_finishes_after_every_machine_is_killed_and_a_lost_store_is_refused(job, etcd):
    job.settings["training.total_frames"] = MICROBATCH_FRAMES * 600
    job.write_job_file()
    job.block_completion()
    job.log_passes()
    machines = start_machines(job)
    with job.check_promises() as report:
        job.kill_in_pass(job.get_pids(0)[0])
        for machine in machines.values():
            machine.kill_group()
        assert not job.run.is_complete(job.run.read_commit_records())
        job.allow_completion()
        start_machines(job)
        result = run_command("checkpoint", job.job_file, "--final", "--output", job.directory / "final")
        assert result.returncode == 0, result.stderr
    assert report["is_complete"]
    job.assert_lost_passes_were_repeated()
    assert read_manifest(job.directory / "final")["microbatch_count"] == 600
    job.settings["cluster.store"] = etcd.build_url("empty")
    job.write_job_file()
    assert_refusal(run_command("worker", job.job_file, "--data-dir", job.directory / "machine-0"), "store has no job")
