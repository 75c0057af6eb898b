"""Saved versions keep their copies on real workers, and former holders free their disks."""

import shutil

from kinetic import api
from kinetic.protocol.records import TERM_MAX
from kinetic.protocol.version_format import compute_checksum
from tests.cluster.support import THROTTLED, read_manifest, stop_processes, wait_until
from tests.etcd import EtcdCluster
from tests.hooks.breakpoints import Breakpoint


def count_copies(job, stage, commit):
    """Return the number of machines with a valid file."""
    paths = job.directory.glob(f"*/*/versions/{stage:04d}/{commit.id.term}-{commit.id.number}.safetensors")
    return len({path.parents[3] for path in paths if compute_checksum(path.read_bytes()) == commit.sha256})


def wait_for_copies(job):
    job.wait_for_commit_records(
        lambda commit_records: all(count_copies(job, stage, item.commit) == 3 for stage, item in commit_records.items())
    )
    wait_until(lambda: job.get_status()["copy_warning"] is None, job.describe_state)


def test_finished_job_exports_the_same_model_after_every_copy_is_lost_in_turn(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(settings | {"model.stages": 3, "cluster.replicas": 1}, microbatch_count=8)
        machines = [job.start_worker(f"old{stage}", "--stage", stage) for stage in range(3)]
        api.export_checkpoint(job.job_file, tmp_path / "expected", is_final=True)
        wait_for_copies(job)

        machines[0].kill_group()
        shutil.rmtree(job.directory / "old0")
        wait_until(lambda: "only 2 of durable_copies=3" in (job.get_status()["reason"] or ""), job.describe_state)
        job.start_worker("new0", "--stage", 0)
        wait_for_copies(job)

        shutil.rmtree(job.directory / "old1/0/versions")
        wait_for_copies(job)

        for path in job.directory.glob("old2/0/versions/*/*.safetensors"):
            with path.open("r+b") as file:
                file.write(b"damaged")
        wait_for_copies(job)
        api.export_checkpoint(job.job_file, tmp_path / "final", is_final=True)
    assert read_manifest(tmp_path / "final")["files"] == read_manifest(tmp_path / "expected")["files"]


def test_copy_warning_lasts_until_the_step_records_have_followed_the_version(create_job, cluster_settings):
    job = create_job(cluster_settings | {"model.stages": 1, "cluster.durable_copies": 2}, microbatch_count=8)
    transfer = Breakpoint(job.directory, "kinetic.storage.record_index:RecordIndex.read_blocks")
    job.environment |= transfer.create_environment()
    machines = {name: job.start_worker(name) for name in "ab"}
    leader_name = job.wait_for_commit_records(job.run.is_complete)[0].leader.host
    (follower_name,) = machines.keys() - {leader_name}
    transfer.enable()
    machines[follower_name].process.terminate()
    machines[follower_name].wait_for_exit()
    shutil.rmtree(job.directory / follower_name)
    job.start_worker("c")
    pid = wait_until(transfer.find_suspended_pid, job.describe_state)
    job.wait_for_commit_records(lambda records: records[0].copy_count == 2)
    assert api.get_status(job.location).copy_warning
    wait_until(lambda: "step records" in str(api.get_status(job.location).copy_warning), job.describe_state)
    transfer.resume(pid)
    wait_until(lambda: api.get_status(job.location).copy_warning is None, job.describe_state)
    machines[leader_name].kill_group()
    shutil.rmtree(job.directory / leader_name)
    job.assert_audit_passes()


def test_step_records_follow_the_version_after_a_recovery_of_copied_directories(create_job, cluster_settings):
    """Bug 1360. That recovery's terms exceed 32 bits."""
    job = create_job(cluster_settings | THROTTLED | {"model.stages": 1, "cluster.durable_copies": 2})
    machines = {name: job.start_worker(name) for name in "ab"}
    job.wait_for_replicas()
    for name, machine in machines.items():
        machine.kill_group()
        shutil.copytree((job.directory / name).rename(job.directory / f"original-{name}"), job.directory / name)
    machines = {name: job.start_worker(name) for name in "ab"}
    job.wait_for_commit_records(lambda records: records[0].commit.state.weights_term > TERM_MAX)
    for name, machine in machines.items():
        job.start_worker(f"new-{name}")
        machine.process.terminate()
        assert machine.wait_for_exit() == 0, machine.read_output()
        shutil.rmtree(job.directory / name)
        job.wait_for_progress()
    job.assert_audit_passes()


def test_former_holder_deletes_its_version_files(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 3, "cluster.durable_copies": 2})
    job.start_training()
    commit_record = job.wait_for_replicas()[0]
    workers = job.run.read_workers()
    holder_id = next(name for name in commit_record.commit.locations if name != commit_record.leader.worker_id)
    with stop_processes([workers[holder_id].pid]):  # The third disk gets its copies meanwhile.
        job.wait_for_commit_records(lambda commit_records: holder_id not in commit_records[0].commit.locations)
    wait_until(lambda: len({path.parent for path in job.run_directory.glob("workers/*/versions/*/*.safetensors")}) == 2)
    job.wait_for_progress()


def test_original_keeps_its_versions_if_an_old_copy_has_its_identity_during_a_recovery(create_job, tmp_path):
    """Bug 803. The store names no version, and the recovery waits for the second machine."""
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(settings | {"model.stages": 1, "cluster.durable_copies": 2}, microbatch_count=8)
        machines = [job.start_worker(name) for name in ("original", "late")]
        job.wait_for_commit_records(job.run.is_complete)
        for machine in machines:
            machine.kill_group()
        shutil.copytree(job.directory / "original", job.directory / "copy", ignore=shutil.ignore_patterns("0000"))
        etcd.replace_data(None)
        copy = job.start_worker("copy")
        wait_until(lambda: "the recovery waits" in copy.read_output(), job.describe_state)
        original = job.start_worker("original")
        assert original.wait_for_exit() == 1 and "stop the other and start this one again" in original.read_output()


def test_original_gives_its_versions_to_an_old_copy_that_has_taken_its_identity(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(settings | {"model.stages": 1, "cluster.replicas": 1}, microbatch_count=8)
        original = job.start_worker("original")
        api.export_checkpoint(job.job_file, tmp_path / "expected", is_final=True)
        (job.directory / "copy/0").mkdir(parents=True)
        shutil.copy(job.directory / "original/0/identity.json", job.directory / "copy/0")
        with stop_processes(job.get_pids(0)):
            job.start_worker("copy")
            wait_until(lambda: [worker.member.host for worker in job.run.read_workers().values()] == ["copy"])
        assert original.wait_for_exit() == 1 and "with an empty data directory" in original.read_output()
        shutil.rmtree(job.directory / "original")
        assert count_copies(job, 0, job.run.read_commit_records()[0].commit) == 1
        api.export_checkpoint(job.job_file, tmp_path / "final", is_final=True)
    assert read_manifest(tmp_path / "final")["files"] == read_manifest(tmp_path / "expected")["files"]
