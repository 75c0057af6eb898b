"""No process trains or scores another model after an edit of a file that the factory reads."""

import json
import os
import shutil
import signal

import pytest
from safetensors.torch import save_file
from torch import nn

from kinetic import api
from kinetic.errors import ConfigError
from kinetic.job.evaluation import Evaluator
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.training.scores import read_metrics
from kinetic.training.training_losses import measure_step_losses
from tests.cluster.support import THROTTLED, assert_refusal, run_command, wait_until

SETTINGS = {"model.factory": "model:build_model", "model.stages": 2, "cluster.replicas": 1, **THROTTLED}
SOURCE = """
import json
import os
from pathlib import Path

from torch import nn


def build_model(feature_count, class_count):
    settings = json.loads(Path(__file__).with_name("settings.json").read_text())
    Path(__file__).with_name(f"{settings['activation']}-{os.getpid()}").touch()
    first = nn.Sequential(nn.Linear(feature_count, 16), getattr(nn, settings["activation"])())
    last = nn.Linear(16, class_count)
    nn.init.constant_(last.weight, float(settings["weight"]))
    return [first, last]
"""


def write_model(directory, activation="ReLU", weight="0"):
    if not (directory / "model.py").exists():
        (directory / "model.py").write_text(SOURCE)
    (directory / "settings.json").write_text(json.dumps({"activation": activation, "weight": weight}))


def test_restarted_worker_refuses_an_edited_configuration_until_a_resume(create_job):
    job = create_job(SETTINGS, 400)
    write_model(job.directory)
    job.block_completion()
    command = job.start_training()
    job.wait_for_progress()
    write_model(job.directory, "Sigmoid")
    os.kill(job.get_pids(0)[0], signal.SIGKILL)
    assert command.wait_for_exit() == 1 and "stage 0 that computes other outputs" in command.read_output()
    job.allow_completion()
    result = job.run_training()
    assert result.returncode == 0 and "continues with a changed model" in result.stderr, result.stderr
    loss = api.evaluate_checkpoint(job.final_directory)["loss"]
    assert read_metrics(job.final_directory)["loss"] == pytest.approx(loss)


def test_only_the_machine_with_another_configuration_leaves_a_cluster(create_job, cluster_settings):
    job = create_job(SETTINGS | cluster_settings | {"model.stages": 2, "cluster.durable_copies": 1})
    write_model(job.directory)
    first = job.start_worker("first", "--stage", 0)
    second = job.start_worker("second", "--stage", 1)
    job.wait_for_progress()
    write_model(job.directory, "Sigmoid")
    assert_refusal(run_command("worker", job.job_file, "--data-dir", job.directory / "third"), "other outputs")
    os.kill(job.get_pids(0)[0], signal.SIGKILL)
    assert first.wait_for_exit() == 1 and "other outputs" in first.read_output()
    assert not job.run.read_control().failure
    write_model(job.directory)
    term = job.run.read_commit_records()[0].term
    job.start_worker("first", "--stage", 0)
    job.wait_for_commit_records(lambda commit_records: commit_records[0].commit.id.term > term)
    api.stop_run(job.job_file)
    assert second.wait_for_exit() == 0


def test_a_restore_does_not_take_a_zero_matrix_for_pretrained_weights(create_job):
    job = create_job(SETTINGS, 40)
    write_model(job.directory)
    assert job.run_training().returncode == 0 and job.run.job.model_profile.has_random_weights
    restored = create_job(SETTINGS, 80)
    write_model(restored.directory)
    assert restored.run_training("--from", job.final_directory).returncode == 0
    assert restored.run.job.model_profile.has_random_weights


def test_evaluate_accepts_a_factory_that_leaves_its_tensors_to_initial_weights(create_job):
    job = create_job(SETTINGS | {"model.initial_weights": "initial.safetensors"}, 40)
    write_model(job.directory, weight="nan")
    model = nn.Sequential(nn.Sequential(nn.Linear(64, 16)), nn.Linear(16, 30))
    state = {name: tensor.fill_(0.01) for name, tensor in model.state_dict().items()}
    save_file(state, job.directory / "initial.safetensors")
    job.run_training()
    loss = api.evaluate_checkpoint(job.final_directory, job=job.job_file)["loss"]
    assert read_metrics(job.final_directory)["loss"] == pytest.approx(loss)


def test_evaluations_ignore_edits_of_the_source_and_the_configuration(create_job):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 0.2})
    write_model(job.directory)
    job.start_training()
    job.wait_for_progress()

    def list_scores():
        path = job.run_directory / "checkpoints" / "scores.json"
        return {score["name"] for score in json.loads(path.read_text())["scores"]} if path.exists() else set()

    wait_until(list_scores, job.describe_state)
    (job.directory / "model.py").write_text(SOURCE.replace("settings['activation']", "'Sigmoid'"))
    write_model(job.directory, "Sigmoid")
    earlier_names = list_scores()
    wait_until(lambda: len(list_scores() - earlier_names) > 1, job.describe_state)
    assert not list(job.directory.glob("Sigmoid-*"))


HIGH_RATE = {"training.learning_rate": 0.05, "training.warmup_steps": 0}


@pytest.mark.parametrize(
    ("file_name", "settings", "microbatch_count"),
    [
        ("settings.json", HIGH_RATE, 200),
        ("settings.bin", HIGH_RATE, 200),
        ("settings.json", {}, 40),  # nearly untrained, so that the edit hardly changes the loss
    ],
)
def test_evaluate_refuses_only_a_configuration_that_changes_the_model(
    create_job, file_name, settings, microbatch_count
):
    def write_settings(*arguments, **options):
        write_model(job.directory, *arguments, **options)
        padding = b" " * (5 << 20) * file_name.endswith(".bin")
        (job.directory / file_name).write_bytes((job.directory / "settings.json").read_bytes() + padding)

    job = create_job(SETTINGS | settings, microbatch_count)
    (job.directory / "model.py").write_text(SOURCE.replace("settings.json", file_name))
    write_settings()
    path = api.train_model(job.job_file, job.run_directory)
    write_settings(weight="1")
    for directory in (path, shutil.copytree(path, job.directory / "copy-without-score")):
        assert api.evaluate_checkpoint(directory)["loss"] == pytest.approx(read_metrics(path)["loss"])
    write_settings("Sigmoid")
    with pytest.raises(ConfigError, match="has changed the model's outputs"):
        api.evaluate_checkpoint(path)
    assert api.evaluate_checkpoint(path, job=job.job_file)["loss"] != pytest.approx(read_metrics(path)["loss"])


def test_restarted_worker_refuses_an_edit_of_a_file_that_an_import_reads(create_job):
    job, statement = create_job(SETTINGS), SOURCE.splitlines()[9]
    assert "settings.json" in statement
    (job.directory / "model.py").write_text(SOURCE.replace(statement, "") + statement.strip())
    write_model(job.directory)
    command = job.start_training()
    job.wait_for_progress()
    write_model(job.directory, "Sigmoid")
    os.kill(job.get_pids(0)[0], signal.SIGKILL)
    assert command.wait_for_exit() == 1 and "stage 0 that computes other outputs" in command.read_output()


@pytest.mark.parametrize("average_decay", [None, 0.999])
def test_collapse_test_outlasts_a_file_that_the_factory_loads(create_job, average_decay):
    settings = {"training.learning_rate": 0.01, "training.warmup_steps": 0, "training.rule": "backprop"}
    job = create_job(SETTINGS | settings, 40)
    result = f"Pipeline([first, nn.Sequential(*[nn.Linear(16, 16)] * 2, last)], average_decay={average_decay})"
    source = "from kinetic.pytorch import Pipeline" + SOURCE.replace("[first, last]", result)
    (job.directory / "model.py").write_text(source)
    write_model(job.directory)
    assert job.run_training().returncode == 0
    record, checkpoint = job.run.job, Checkpoint(job.final_directory)
    evaluator = Evaluator(record.config, record.import_paths, record.model_profile)
    evaluator.evaluate_parameters(checkpoint.parameters)
    expected = measure_step_losses(evaluator, record, checkpoint)
    (job.directory / "settings.json").unlink()
    assert expected and measure_step_losses(evaluator, record, checkpoint) == pytest.approx(expected, rel=1e-3)
