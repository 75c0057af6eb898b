"""Commands on a job whose workers have exited."""

import shutil

import pytest

from kinetic import api
from kinetic.errors import KineticError
from tests.cluster.support import read_manifest, wait_until
from tests.etcd import EtcdCluster


def test_export_of_a_finished_run_without_its_version_files_fails_instead_of_waiting(create_job, tmp_path):
    job = create_job({"model.stages": 1, "cluster.replicas": 1}, microbatch_count=8)
    api.train_model(job.job_file, job.run_directory)
    shutil.rmtree(job.run_directory / "workers")
    with pytest.raises(KineticError, match="every copy of the version of stage 0"):
        api.export_checkpoint(job.run_directory, tmp_path / "final", timeout_seconds=0)


def test_finished_cluster_job_that_was_stopped_is_exported_after_a_resume(create_job, tmp_path, caplog):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        job = create_job(settings | {"model.stages": 1, "cluster.replicas": 1}, microbatch_count=8)
        machine = job.start_worker("machine")
        wait_until(lambda: list(job.directory.glob("machine/*/identity.json")), job.describe_state)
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
