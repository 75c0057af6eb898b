"""`status` tells the truth about processes that have ended."""

import signal
import time
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest

from kinetic import api
from kinetic.monitor.status import spares
from kinetic.monitor.status.observer import Observer
from tests.cluster.support import THROTTLED, is_running, wait_until
from tests.etcd import EtcdCluster

SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_spare_that_has_exited_is_not_listed(create_job, tmp_path, signal_number):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job = create_job(
            SETTINGS | {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        )
        job.start_worker("active", "--processes", 2)
        job.wait_for_progress()

        def list_spare_hosts():
            return sorted(spare.host for spare in api.get_status(job.location).spares)

        spare, _ = job.start_worker("exited"), job.start_worker("running")
        wait_until(lambda: list_spare_hosts() == ["exited", "running"], job.describe_state)
        (address,) = (item.member.address for item in job.run.read_workers().values() if item.member.host == "exited")
        spare.process.send_signal(signal_number)
        spare.wait_for_exit()
        wait_until(lambda: list_spare_hosts() == ["running"], job.describe_state)
        job.start_worker("successor", "--port", address.rpartition(":")[2])
        wait_until(lambda: "successor" in list_spare_hosts(), job.describe_state)
        assert "exited" not in list_spare_hosts()


def test_run_whose_worker_keeps_crashing_has_failed(create_job):
    job = create_job(SETTINGS)
    training = job.start_training()
    job.wait_for_progress()
    supervisor = psutil.Process(job.get_pids(0)[0]).parent()

    def kill_workers():
        with suppress(psutil.NoSuchProcess):
            for worker in supervisor.children():
                worker.kill()
        return training.process.poll() is not None

    wait_until(kill_workers, training.read_output)
    assert training.wait_for_exit() == 1 and "healthy checkpoint" in training.read_output()
    status = api.get_status(job.location)
    assert status.state == "failed" and "has crashed 5 times" in status.reason
    job.start_training()
    job.wait_for_progress()


def test_run_whose_supervisor_is_killed_has_failed(create_job):
    job = create_job(SETTINGS)
    training = job.start_training()
    job.wait_for_progress()
    psutil.Process(job.get_pids(0)[0]).parent().kill()
    assert training.wait_for_exit() == 1 and api.get_status(job.location).state == "failed"


def test_finished_job_reports_a_removed_holder_before_its_leader_has_noticed(create_job, cluster_settings, monkeypatch):
    shape = {"model.stages": 1, "cluster.replicas": 2, "cluster.failure_timeout_seconds": 12}
    job = create_job(cluster_settings | shape, microbatch_count=16)
    machines = {name: job.start_worker(name) for name in ("first", "second")}
    records = job.wait_for_commit_records(lambda records: job.run.is_complete(records) and records[0].copy_count == 2)
    observer = Observer(job.run)
    wait_until(lambda: observer.read_status().copy_warning is None)
    (follower,) = (item for item in job.run.read_workers().values() if item.member.host != records[0].leader.host)
    process = psutil.Process(follower.pid)
    machines[follower.member.host].kill_group()
    wait_until(lambda: not is_running(process))
    assert "only 1 of durable_copies=2" in str(Observer(job.run).read_status().copy_warning)
    monkeypatch.setattr(spares, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 1))  # the next refresh
    assert "only 1 of durable_copies=2" in str(observer.read_status().copy_warning)


def test_resumed_job_warns_about_its_copies_until_a_leader_has_verified_them(create_job, cluster_settings):
    job = create_job(cluster_settings | SETTINGS | THROTTLED)
    machine = job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    api.resume_run(job.job_file)
    assert "no running leader has verified" in str(Observer(job.run).read_status().copy_warning)
    job.start_worker("machine", "--processes", 2)
    wait_until(lambda: job.get_status()["copy_warning"] is None, job.describe_state)
