"""A `stop` that arrives while a resume is checking the model and the data stays in force."""

import pytest

from kinetic import api
from kinetic.errors import KineticError
from kinetic.job import registration
from tests.cluster.support import THROTTLED
from tests.etcd import EtcdCluster

SETTINGS = THROTTLED | {"model.stages": 1, "cluster.replicas": 1}


def assert_stop_outlasts_resume(job, monkeypatch, resume_job):
    verify_data = registration.verify_data

    def stop_and_verify_data(*arguments, **options):
        api.stop_run(job.location)
        return verify_data(*arguments, **options)

    with monkeypatch.context() as patches:
        patches.setattr(registration, "verify_data", stop_and_verify_data)
        with pytest.raises(KineticError, match="stays stopped"):
            resume_job()
    assert job.run.read_control().is_stopped


def test_local_run_does_not_start(create_job, monkeypatch):
    job = create_job(SETTINGS, 8)
    assert job.run_training().returncode == 0
    assert_stop_outlasts_resume(job, monkeypatch, lambda: api.train_model(job.job_file, job.run_directory))
    assert job.run_training().returncode == 0


def test_cluster_job_stays_stopped(create_job, monkeypatch, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job = create_job(
            SETTINGS | {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        )
        machine = job.start_worker("machine")
        job.wait_for_progress()
        api.stop_run(job.job_file)
        assert machine.wait_for_exit() == 0
        assert_stop_outlasts_resume(job, monkeypatch, lambda: api.resume_run(job.job_file))
        api.resume_run(job.job_file)
        assert not job.run.read_control().is_stopped
