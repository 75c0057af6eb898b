"""Divergence, a worse result, the best checkpoint, early stopping and the metrics callback, in real runs."""

import json
import re
import shlex

import pytest

from kinetic import api
from kinetic.errors import ConfigError, TrainingError
from tests.cluster.support import (
    MICROBATCH_FRAMES,
    assert_refusal,
    read_manifest,
    run_command,
    wait_until,
    write_shards,
)
from tests.cluster.test_monitor import read_log
from tests.etcd import EtcdCluster

MODEL_SOURCE = """
import json
from pathlib import Path

import torch
from torch import nn

from kinetic.pytorch import Pipeline


class Fault(nn.Module):
    # Files beside this module switch faults on, in training only.
    def forward(self, logits):
        if self.training and Path(__file__).with_name("nan").exists():
            return logits * torch.nan
        if self.training and Path(__file__).with_name("ascend").exists():
            return 2 * logits.detach() - logits
        return logits


def build_model(feature_count, class_count):
    stages = [nn.Linear(feature_count, 12), nn.Sequential(nn.Linear(12, class_count), Fault())]
    return Pipeline(stages, verify_passes=False)  # The probes would stop a pass that depends on those files.


def log_metrics(metrics, step):
    with Path(__file__).with_name("metrics.jsonl").open("a") as file:
        print(json.dumps([step, metrics]), file=file)
"""
SETTINGS = {"model.stages": 2, "cluster.replicas": 1, "data.path": "shards", "training.learning_rate": 0.01}
PERIODIC = {"monitor.checkpoint_seconds": 0.1, "monitor.checkpoint_count": 1}


@pytest.fixture
def create_faulty_job(create_job):
    def create(settings, *arguments):
        job = create_job(SETTINGS | {"model.factory": "faulty_model:build_model"} | settings, *arguments)
        (job.directory / "faulty_model.py").write_text(MODEL_SOURCE)
        write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
        return job

    return create


def list_checkpoint_losses(job):
    entries = read_log(job.run_directory, "held_out")
    return [entry["metrics"]["loss"] for entry in entries if entry["message"].startswith("Checkpoint")]


def test_failure_names_a_retained_healthy_checkpoint_and_a_command_that_continues_from_it(create_faulty_job):
    job = create_faulty_job(PERIODIC | {"training.rule": "backprop", "predictor.drift_monitor": False})
    training = job.start_training()
    wait_until(lambda: any(loss < 0.5 for loss in list_checkpoint_losses(job)), training.read_output)
    (job.directory / "ascend").touch()
    wait_until(lambda: sum(loss > 2 for loss in list_checkpoint_losses(job)) >= 3, training.read_output)
    (job.directory / "nan").touch()
    assert training.wait_for_exit() == 1
    output = training.read_output()
    assert "NaN" in output and "Traceback" not in output
    healthy_path = re.search(r"The last healthy checkpoint is (\S+),", output)[1]
    assert json.loads(run_command("evaluate", healthy_path, "--json").stdout)["loss"] < 0.65
    assert healthy_path in read_log(job.run_directory, "error")[-1]["message"]
    assert len(list((job.run_directory / "checkpoints").glob("periodic-*"))) <= 4

    for name in ("ascend", "nan"):
        (job.directory / name).unlink()
    command = re.search(r"`kinetic (train .*)`", output)[1].replace("NEW_DIRECTORY", str(job.directory / "continued"))
    microbatch_count = read_manifest(job.directory / healthy_path)["microbatch_count"] + 100
    result = run_command(*shlex.split(command), f"--set=training.total_frames={microbatch_count * MICROBATCH_FRAMES}")
    assert result.returncode == 0, result.stderr


def test_worse_result_is_written_and_reported_for_new_resumed_and_restored_runs(create_faulty_job):
    job = create_faulty_job({}, 200)
    assert job.run_training().returncode == 0

    worse_job = create_faulty_job({}, 240)
    (worse_job.directory / "ascend").touch()
    result = worse_job.run_training()
    assert result.returncode == 1
    assert "training made the model worse" in result.stderr and "no healthy checkpoint" in result.stderr
    assert read_manifest(worse_job.final_directory)["microbatch_count"] == 240
    assert "training made the model worse" in worse_job.run_training().stderr

    result = worse_job.run_training(
        "--run-dir",
        job.directory / "restored",
        "--from",
        job.final_directory,
        f"--set=training.total_frames={600 * MICROBATCH_FRAMES}",
    )
    assert result.returncode == 1 and "after 200 microbatches" in result.stderr
    assert f"The last healthy checkpoint is {job.final_directory}," in result.stderr


def test_api_raises_for_a_worse_result(create_job):
    job = create_job({"cluster.replicas": 1, "training.learning_rate": 10, "training.decay_fraction": 0}, 40)
    with pytest.raises(TrainingError, match="made the model worse") as raised:
        api.train_model(job.job_file, job.run_directory)
    assert raised.value.healthy_checkpoint is None and job.final_directory.exists()


def test_early_stopping_ends_with_the_best_checkpoint_and_calls_the_callback(create_faulty_job):
    settings = {"monitor.best_metric": "accuracy", "monitor.early_stopping_steps": 40}
    job = create_faulty_job(PERIODIC | settings | {"monitor.callback": "faulty_model:log_metrics"})
    result = job.run_training()
    assert result.returncode == 0 and "Early stopping" in result.stderr, result.stderr
    best_directory = job.run_directory / "checkpoints" / "best"
    assert f"Best checkpoint: {best_directory}" in result.stdout and not job.final_directory.exists()
    entries = read_log(job.run_directory, "held_out")
    best_accuracy = max(entry["metrics"]["accuracy"] for entry in entries if entry["message"].startswith("Checkpoint"))
    assert json.loads(run_command("evaluate", best_directory, "--json").stdout)["accuracy"] == best_accuracy

    calls = [json.loads(line) for line in (job.directory / "metrics.jsonl").read_text().splitlines()]
    steps = [step for step, _ in calls]
    assert steps == sorted(steps)
    logged_losses = [metrics["held_out/loss"] for _, metrics in calls if "held_out/loss" in metrics]
    assert logged_losses == [entry["metrics"]["loss"] for entry in entries]
    assert job.run_training().stdout == result.stdout


def test_final_result_and_disk_use_are_logged_although_the_callback_fails(create_job):
    job, calls = create_job({"cluster.replicas": 1}, 100), []

    def log_metrics(metrics, step):
        calls.append((step, metrics))
        raise ConnectionError("no route")

    api.train_model(job.job_file, job.run_directory, on_metrics=log_metrics)
    start, final = read_log(job.run_directory, "held_out")
    assert (start["saved_microbatches"], final["saved_microbatches"]) == (0, 100)
    assert final["message"].startswith("Final")
    assert final["metrics"] == pytest.approx(api.evaluate_checkpoint(job.final_directory))
    assert calls[-1][0] == 100 and calls[-1][1]["held_out/loss"] == final["metrics"]["loss"]
    assert ["no route" in entry["message"] for entry in read_log(job.run_directory, "error")] == [True]
    assert (job.run_directory / "checkpoints" / "best").resolve() == job.final_directory
    assert any(entry["message"].startswith("Disk use") for entry in read_log(job.run_directory, "transition"))


def test_bad_monitor_settings_are_refused(create_job):
    job = create_job({"cluster.replicas": 1})
    assert_refusal(job.run_training("--set=monitor.callback=missing_module:log"), "monitor.callback", "missing_module")
    assert_refusal(job.run_training("--set=monitor.best_metric=bleu"), "best_mode")
    assert not job.run_directory.exists()
    with pytest.raises(ConfigError, match="the held-out metrics are loss, accuracy"):
        api.train_model(job.job_file, job.run_directory, overrides=["monitor.best_metric=word_error_rate"])


@pytest.mark.parametrize("is_failing", [False, True])
def test_monitor_stops_a_cluster_early_or_reports_its_failure(create_faulty_job, tmp_path, is_failing):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        settings |= {"cluster.durable_copies": 1} | ({} if is_failing else {"monitor.early_stopping_steps": 20})
        job = create_faulty_job(PERIODIC | settings)
        workers = job.start_worker("machine", "--processes", 2)
        wait_until(lambda: list(job.directory.glob("machine/*/identity.json")), job.describe_state)
        monitor = job.start_command("monitor", job.job_file, "--output", job.run_directory)
        if is_failing:
            wait_until(lambda: list_checkpoint_losses(job), monitor.read_output)
            (job.directory / "nan").touch()
        assert [monitor.wait_for_exit(), workers.wait_for_exit()] == [int(is_failing)] * 2, monitor.read_output()
        expected_text = "The last healthy checkpoint is" if is_failing else "Best checkpoint:"
        assert f"{expected_text} {job.run_directory / 'checkpoints'}" in monitor.read_output()


GROWING_NOISE_SOURCE = """
import torch
from torch import nn


class GrowingNoise(nn.Module):
    # The noise grows with pass_count, so the loss rises at any learning rate.
    def __init__(self):
        super().__init__()
        self.register_buffer("pass_count", torch.tensor(0))

    def forward(self, logits):
        self.pass_count += 1
        return logits + torch.randn_like(logits) * self.pass_count / 500


def build_model(feature_count, class_count):
    return [nn.Linear(feature_count, 12), nn.Sequential(nn.ReLU(), nn.Linear(12, class_count), GrowingNoise())]
"""


def test_run_whose_loss_rises_at_any_rate_exits_with_the_reason_and_can_be_resumed(create_faulty_job):
    job = create_faulty_job({"training.microbatches_per_step": 1, "training.learning_rate": 0.002})
    (job.directory / "faulty_model.py").write_text(GROWING_NOISE_SOURCE)
    result = job.run_training()
    assert result.returncode == 1 and "Traceback" not in result.stderr, result.stderr
    assert "training diverged" in result.stderr and "There is no healthy checkpoint" in result.stderr
    failed_step = job.run.read_commit_records()[1].commit.state.step

    (job.directory / "faulty_model.py").write_text(GROWING_NOISE_SOURCE.replace("/ 500", "* 0"))
    job.start_training()
    job.wait_for_commit_records(lambda commit_records: commit_records[1].commit.state.step > failed_step + 1200)
