"""Commands on a job whose workers are not running."""

import shutil

import pytest

from kinetic import api
from kinetic.errors import KineticError
from tests.cluster.support import read_manifest
from tests.etcd import EtcdCluster


def create_cluster_job(create_job, etcd, directory):
    api.create_credentials(directory / "credentials")
    settings = {"cluster.store": etcd.build_url(), "cluster.credentials": directory / "credentials"}
    return create_job(settings | {"model.stages": 1, "cluster.replicas": 1}, microbatch_count=8)


def test_export_of_a_finished_run_without_its_version_files_fails_instead_of_waiting(create_job, tmp_path):
    job = create_job({"model.stages": 1, "cluster.replicas": 1}, microbatch_count=8)
    api.train_model(job.job_file, job.run_directory)
    shutil.rmtree(job.run_directory / "workers")
    with pytest.raises(KineticError, match="every copy of the version of stage 0"):
        api.export_checkpoint(job.run_directory, tmp_path / "final", timeout_seconds=0)


def test_monitor_waits_for_the_first_worker(create_job, tmp_path):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job, machines = create_cluster_job(create_job, etcd, tmp_path), []

        def start_worker(reason):
            if "first worker" in reason and not machines:
                machines.append(job.start_worker("machine"))

        checkpoint = api.monitor_run(job.job_file, tmp_path / "output", on_wait=start_worker)
    assert read_manifest(checkpoint)["microbatch_count"] == 8


def test_finished_cluster_job_that_was_stopped_is_exported_after_a_resume(create_job, tmp_path, caplog):
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job = create_cluster_job(create_job, etcd, tmp_path)
        machine = job.start_worker("machine")
        api.export_checkpoint(job.job_file, tmp_path / "expected", is_final=True)
        api.stop_run(job.job_file)
        assert machine.wait_for_exit() == 0
        with pytest.raises(KineticError, match="run `kinetic resume`, start the workers"):
            api.export_checkpoint(job.job_file, tmp_path / "final", is_final=True, timeout_seconds=600)
        api.run_workers(job.job_file, job.directory / "machine")
        assert "The job is stopped, so no worker was started" in caplog.text
        api.resume_run(job.job_file)
        job.start_worker("machine")
        api.export_checkpoint(job.job_file, tmp_path / "final", is_final=True)
    assert read_manifest(tmp_path / "final")["files"] == read_manifest(tmp_path / "expected")["files"]
