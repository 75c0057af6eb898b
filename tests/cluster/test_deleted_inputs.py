"""A restart needs no input that the job has finished using."""

import os
import shutil
import signal
from unittest.mock import Mock

import numpy as np
import pytest

from kinetic import api
from kinetic.errors import ConfigError, DataError, JobNotStartedError, StoreUnavailableError
from tests.cluster.support import THROTTLED, assert_refusal, run_command, wait_until
from tests.cluster.test_store_recovery import create_cluster_job, etcd  # noqa: F401 (fixtures)


@pytest.fixture
def shard_settings(tmp_path):
    for split in ("train", "validation"):
        (directory := tmp_path / "shards" / split).mkdir(parents=True)
        features = np.random.default_rng(len(split)).normal(size=(512, 8)).astype(np.float32)
        np.save(directory / "00000.features.npy", features)
        np.save(directory / "00000.labels.npy", features.argmax(axis=1))
    return {"data.path": tmp_path / "shards", "model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}


def test_finished_job_exports_its_model_without_its_data(create_job, cluster_settings, shard_settings, tmp_path):
    job = create_job(cluster_settings | shard_settings, microbatch_count=64)

    def export_model(name):
        api.export_checkpoint(job.job_file, tmp_path / name, is_final=True, timeout_seconds=120)
        return (tmp_path / name / "model.safetensors").read_bytes()

    machine = job.start_worker("machine", "--processes", 2)
    expected = export_model("expected")
    shutil.rmtree(tmp_path / "shards")
    os.kill(job.get_pids(1)[0], signal.SIGKILL)
    wait_until(lambda: "is not a directory" in machine.read_output(), job.describe_state)
    assert export_model("restarted") == expected
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    api.resume_run(job.job_file)
    job.start_worker("machine", "--processes", 2)
    assert export_model("resumed") == expected


def test_finished_job_resumes_with_other_data_but_not_other_settings(
    create_job, cluster_settings, shard_settings, tmp_path
):
    job = create_job(cluster_settings | shard_settings, microbatch_count=64)
    machine = job.start_worker("machine", "--processes", 2)
    job.wait_for_commit_records(lambda records: job.run.is_complete(records))
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    job_text = job.job_file.read_text()
    job.job_file.write_text(job_text + "training.seed = 5\n")
    with pytest.raises(ConfigError, match="seed"):
        api.resume_run(job.job_file)
    job.job_file.write_text(job_text)
    for path in (tmp_path / "shards" / "train").iterdir():
        np.save(path, np.load(path)[:400])
    api.resume_run(job.job_file)
    job.start_worker("machine", "--processes", 2)
    api.export_checkpoint(job.job_file, tmp_path / "final", is_final=True, timeout_seconds=120)
    assert (tmp_path / "final" / "model.safetensors").exists()


def test_worker_with_a_missing_checkpoint_waits_for_the_store(create_job, cluster_settings, tmp_path, monkeypatch):
    open_run = Mock(side_effect=[StoreUnavailableError("etcd is down"), JobNotStartedError("no job")])
    monkeypatch.setattr(api, "Run", open_run)
    with pytest.raises(DataError, match="cannot read the checkpoint"):
        api.run_workers(create_job(cluster_settings).job_file, tmp_path / "disk", from_checkpoint=tmp_path / "missing")
    assert open_run.call_count == 2


def test_unfinished_job_still_needs_its_data(create_job, cluster_settings, shard_settings, tmp_path):
    job = create_job(THROTTLED | cluster_settings | shard_settings)
    machine = job.start_worker("machine", "--processes", 2)
    job.wait_for_progress()
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == 0
    shutil.rmtree(tmp_path / "shards")
    with pytest.raises(DataError, match="is not a directory"):
        api.resume_run(job.job_file)
    assert job.start_worker("machine", "--processes", 2).wait_for_exit() == 1


@pytest.mark.parametrize(("is_cluster", "is_partial"), [(False, False), (True, False), (True, True)])
def test_same_command_resumes_after_its_start_checkpoint_is_deleted(create_job, request, is_cluster, is_partial):
    shape = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}
    source = create_job(shape, microbatch_count=256)
    assert source.run_training().returncode == 0
    job = create_job(THROTTLED | shape | (request.getfixturevalue("cluster_settings") if is_cluster else {}))

    def start_job():
        arguments = "--from", source.final_directory
        return job.start_worker("a", "--processes", 2, *arguments) if is_cluster else job.start_training(*arguments)

    command = start_job()
    job.wait_for_progress()
    command.process.terminate()
    command.wait_for_exit()
    (source.final_directory / "model.safetensors").unlink()
    if not is_partial:
        shutil.rmtree(source.final_directory)
    start_job()
    job.wait_for_progress()
    assert_refusal(create_job(shape).run_training("--from", source.final_directory), "cannot read the checkpoint")


def test_worker_joins_after_the_link_to_the_start_checkpoint_is_removed(create_job, cluster_settings):
    shape = {"model.stages": 2, "cluster.replicas": 1, "cluster.durable_copies": 1}
    source = create_job(shape, microbatch_count=256)
    assert source.run_training().returncode == 0
    (link := source.final_directory.with_name("link")).symlink_to("final")
    job = create_job(THROTTLED | shape | cluster_settings)
    job.start_worker("first", "--from", link)
    assert job.run.job.checkpoint_path
    link.unlink()
    machine = job.start_worker("second", "--from", link)
    wait_until(lambda: machine.process.poll() or len(job.run.read_workers()) == 2)
    assert machine.process.poll() is None, machine.read_output()
    job.wait_for_progress()


def restart_without_data_or_store(job, machine, data_directory, etcd):  # noqa: F811
    machine.kill_group()
    shutil.rmtree(data_directory)
    etcd.replace_data(None)
    machine = job.start_worker("a", "--processes", 2)
    wait_until(lambda: machine.process.poll() is not None or "rebuilt from" in machine.read_output())
    assert "rebuilt from" in machine.read_output()
    return machine


def test_finished_job_rebuilds_an_empty_store_without_its_data(create_cluster_job, shard_settings, etcd):  # noqa: F811
    """Bug 911."""
    job = create_cluster_job(shard_settings, microbatch_count=64)
    machine = job.start_worker("a", "--processes", 2)
    job.wait_for_commit_records(lambda records: job.run.is_complete(records))
    machine = restart_without_data_or_store(job, machine, shard_settings["data.path"], etcd)
    result = run_command("checkpoint", job.job_file, "--final", "-o", job.directory / "final")
    assert result.returncode == 0, result.stderr
    wait_until(lambda: "The job has finished" in machine.read_output(), machine.read_output)
    assert machine.process.poll() is None


def test_unfinished_job_reports_its_missing_data_after_the_recovery(create_cluster_job, shard_settings, etcd):  # noqa: F811
    """Bug 911."""
    job = create_cluster_job(shard_settings)
    machine = job.start_worker("a", "--processes", 2)
    job.wait_for_progress()
    machine = restart_without_data_or_store(job, machine, shard_settings["data.path"], etcd)
    assert machine.wait_for_exit() == 1
    message = machine.read_output().splitlines()[-1]
    assert message.startswith("Error: ") and str(shard_settings["data.path"]) in message
