"""The checkpoints that `train` and `monitor` report and retain are those of the job that they follow."""

import asyncio
import json
import shutil

import pytest

from kinetic import api
from kinetic.training.scores import read_metrics
from tests.cluster.support import hash_files, read_manifest, run_command, wait_until
from tests.etcd import EtcdCluster

SETTINGS = {"model.stages": 2, "cluster.replicas": 1}


def stop_training(training):
    training.process.terminate()
    assert training.wait_for_exit() == 130, training.read_output()


def assert_final_is_the_result(job):
    api.export_checkpoint(job.location, job.directory / "expected", is_final=True)
    assert read_manifest(job.final_directory)["files"] == read_manifest(job.directory / "expected")["files"]
    assert read_metrics(job.final_directory) == pytest.approx(api.evaluate_checkpoint(job.final_directory))


def test_monitor_follows_its_job_after_the_job_file_is_edited(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = SETTINGS | {"cluster.credentials": tmp_path / "credentials", "cluster.durable_copies": 1}
        job = create_job(settings | {"cluster.store": etcd.build_url(), "monitor.checkpoint_seconds": 0.2}, 2000)
        other_job = create_job(settings | {"cluster.store": etcd.build_url() + "-other"}, 40)
        job.block_completion()
        workers = [item.start_worker("machine", "--processes", 2) for item in (job, other_job)]
        monitor_arguments = "monitor", job.job_file, "--output", job.run_directory
        monitor = job.start_command(*monitor_arguments)
        wait_until(lambda: "periodic-000001" in monitor.read_output(), monitor.read_output)
        shutil.copy(other_job.job_file, job.job_file)
        wait_until(lambda: "periodic-000004" in monitor.read_output(), monitor.read_output)
        job.allow_completion()
        assert monitor.wait_for_exit() == 0, monitor.read_output()
        job.write_job_file()
        manifests = [read_manifest(path.parent) for path in job.run_directory.glob("checkpoints/*/manifest.json")]
        assert {manifest["job"]["run_id"] for manifest in manifests} == {job.run.job.run_id}

        api.stop_run(job.job_file)
        workers[0].wait_for_exit()
        result = run_command(*monitor_arguments)  # The result is recognized without the workers' disks.
        assert result.returncode == 0 and "renamed" not in result.stderr, result.stderr


def test_result_of_a_cluster_is_exported_inside_an_event_loop(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = SETTINGS | {"cluster.credentials": tmp_path / "credentials", "cluster.durable_copies": 1}
        job = create_job(settings | {"cluster.store": etcd.build_url()}, 40)
        job.start_worker("machine", "--processes", 2)

        async def run_monitor():
            return api.monitor_run(job.job_file, job.run_directory)

        assert read_manifest(asyncio.run(run_monitor()))["microbatch_count"] == 40


def test_earlier_export_named_final_is_renamed_and_not_reported(create_job):
    job = create_job(SETTINGS, 2000)
    job.block_completion()
    training = job.start_training()
    job.wait_for_progress()
    api.export_checkpoint(job.location, job.final_directory)
    earlier_manifest = read_manifest(job.final_directory)
    job.allow_completion()
    assert training.wait_for_exit() == 0, training.read_output()
    assert_final_is_the_result(job)
    assert read_manifest(job.final_directory.with_name("superseded-000001")) == earlier_manifest

    hashes = hash_files(job.final_directory)
    assert job.run_training().returncode == 0
    assert hash_files(job.final_directory) == hashes
    assert not job.final_directory.with_name("superseded-000002").exists()


def test_result_of_undone_steps_is_not_reported_after_a_backup_is_restored(create_job):
    job = create_job(SETTINGS, 2000)
    job.block_completion()
    training = job.start_training()
    job.wait_for_progress()
    stop_training(training)
    backup_directory = shutil.copytree(job.run_directory, job.directory / "backup")
    assert job.run_training("--set=training.learning_rate=0.0002").returncode == 0
    undone_directory = job.run_directory.rename(job.directory / "undone")
    backup_directory.rename(job.run_directory)
    assert job.run_training().returncode == 0
    shutil.rmtree(job.final_directory.parent)
    (undone_directory / "checkpoints").rename(job.final_directory.parent)
    assert job.run_training().returncode == 0
    assert_final_is_the_result(job)


def test_checkpoints_are_scored_before_retention_after_the_scores_are_deleted(create_job):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 0.2, "monitor.best_mode": "max"})
    directory = job.final_directory.parent
    training = job.start_training("--set=monitor.checkpoint_count=1000")
    wait_until((directory / "periodic-000004" / "periodic.json").exists, training.read_output)
    stop_training(training)
    paths = sorted(path.parent for path in directory.glob("periodic-*/periodic.json"))
    # With `best_mode = "max"` an early checkpoint stays the best, as in a run that overfits.
    best_path = max(paths, key=lambda path: api.evaluate_checkpoint(path)["loss"])
    assert best_path != paths[-1]

    (directory / "scores.json").unlink()
    training = job.start_training("--set=monitor.checkpoint_count=1")
    wait_until(lambda: sum(path.exists() for path in paths) <= 1, training.read_output)
    stop_training(training)
    assert (directory / "best").resolve() == best_path and best_path.exists()
    assert best_path.name in [score["name"] for score in json.loads((directory / "scores.json").read_text())["scores"]]
