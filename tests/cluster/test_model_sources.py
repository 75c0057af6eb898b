"""Every process of a job runs the same model, also if its file is edited or another has the same name."""

import os
import signal
import subprocess
import sys

import pytest

from kinetic import api
from kinetic.training.scores import read_metrics
from tests.cluster.support import THROTTLED, TIMEOUT_SECONDS, assert_refusal, run_command, wait_until
from tests.etcd import EtcdCluster

SOURCE = """
import os
from pathlib import Path

from torch import nn


def build_model(feature_count, class_count):
    Path(__file__).with_name(f"ACTIVATION-{os.getpid()}").touch()
    return [nn.Sequential(nn.Linear(feature_count, 16), nn.ACTIVATION()), nn.Linear(16, class_count)]
"""
SETTINGS = {"model.factory": "model:build_model", "model.stages": 2, "cluster.replicas": 1, **THROTTLED}
SWEEP = """
import sys
from concurrent.futures import ThreadPoolExecutor
from kinetic import api

def train_other_job(run):
    with ThreadPoolExecutor() as executor:
        print(executor.submit(api.train_model, "second/job.toml", "second/run").exception())

if __name__ == "__main__":
    path = api.train_model("first/job.toml", "first/run", on_start=train_other_job)
    print(read_metrics(path)["loss"], api.evaluate_checkpoint(path)["loss"])
    assert "torch" not in sys.modules and "model" not in sys.modules
"""


def write_model(directory, activation, name="model"):
    directory.mkdir(exist_ok=True)
    (directory / f"{name}.py").write_text(SOURCE.replace("ACTIVATION", activation))


@pytest.fixture
def create_cluster_job(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        settings = {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
        yield lambda *arguments: create_job(SETTINGS | settings | {"cluster.durable_copies": 1}, *arguments)


def test_restarted_worker_ignores_an_edit(create_job):
    job = create_job(SETTINGS)
    write_model(job.directory, "ReLU")
    training = job.start_training()
    term = job.wait_for_progress()[0].term
    wait_until(lambda: "binds" in training.read_output(), training.read_output)
    assert not (job.directory / f"ReLU-{training.process.pid}").exists()  # The command itself calls no factory.
    write_model(job.directory, "Sigmoid")
    os.kill(job.get_pids(0)[0], signal.SIGKILL)
    job.wait_for_commit_records(lambda commit_records: commit_records[0].commit.id.term > term)
    assert (job.directory / f"ReLU-{job.get_pids(0)[0]}").exists() and not list(job.directory.glob("Sigmoid-*"))


def test_edit_during_the_checks_takes_effect_only_with_a_resume(create_job):
    job = create_job(SETTINGS, 40)
    edit = f"Path(__file__).write_text({SOURCE.replace('ACTIVATION', 'Sigmoid')!r})"
    (job.directory / "model.py").write_text(
        SOURCE.replace("ACTIVATION", "ReLU").replace("    return", f"    {edit}\n    return")
    )
    assert job.run_training().returncode == 0 and not list(job.directory.glob("Sigmoid-*"))
    assert_refusal(run_command("evaluate", job.final_directory), "module model was edited")


def test_machine_and_monitor_refuse_an_edit_until_a_resume(create_cluster_job):
    job = create_cluster_job()
    write_model(job.directory, "ReLU")
    machine = job.start_worker("first", "--processes", 2)
    job.wait_for_progress()
    (job.directory / "model.py").write_text("# A comment changes nothing.\n" + SOURCE.replace("ACTIVATION", "ReLU"))
    spare = job.start_worker("spare")
    wait_until(lambda: len(job.run.read_workers()) == 3, job.describe_state)

    write_model(job.directory, "Sigmoid")
    for command, option in (("worker", "--data-dir"), ("monitor", "--output")):
        assert_refusal(run_command(command, job.job_file, option, job.directory / command), "module model differs")
    api.stop_run(job.job_file)
    assert machine.wait_for_exit() == spare.wait_for_exit() == 0
    result = run_command("resume", job.job_file)
    assert result.returncode == 0 and "edited source" in result.stderr, result.stderr
    job.start_worker("first", "--processes", 2)
    job.start_worker("spare")  # It may have got a slot, and with it the only copy of a version.
    job.wait_for_progress()


def test_export_from_another_directory_does_not_redirect_evaluation(create_cluster_job, tmp_path, monkeypatch):
    job = create_cluster_job(40)
    for name, activation in (("project", "ReLU"), ("other", "Sigmoid")):
        write_model(tmp_path / name, activation)
    monkeypatch.chdir(tmp_path / "project")
    job.start_worker("first", "--processes", 2)
    wait_until(lambda: job.run.read_workers(), job.describe_state)
    monkeypatch.chdir(tmp_path / "other")
    assert run_command("checkpoint", job.job_file, "--final", "--output", tmp_path / "final").returncode == 0
    assert run_command("evaluate", tmp_path / "final").returncode == 0
    assert not list((tmp_path / "other").glob("Sigmoid-*"))


def test_concurrent_calls_may_have_modules_of_one_name(tmp_path):
    for directory, activation, name in (
        ("first", "ReLU", "model"),
        ("second", "Tanh", "model"),
    ):
        write_model(tmp_path / directory, activation, name)
        job_text = f'model.factory = "{name}:build_model"\ntraining.total_frames = 8000'
        (tmp_path / directory / "job.toml").write_text(job_text)
    script = "from kinetic.training.scores import read_metrics\n" + SWEEP
    options = {"cwd": tmp_path, "capture_output": True, "text": True, "timeout": 2 * TIMEOUT_SECONDS}
    result = subprocess.run([sys.executable, "-c", script], **options, check=False)
    assert result.returncode == 0, result.stderr
    second_error, losses = result.stdout.splitlines()
    assert second_error == "None"
    assert [len(list((tmp_path / name).glob("Tanh-*"))) > 0 for name in ("first", "second")] == [False, True]
    reported_loss, actual_loss = map(float, losses.split())
    assert reported_loss == pytest.approx(actual_loss)


def test_evaluate_refuses_an_edit_that_changes_the_model_unless_the_job_file_is_given(create_job):
    job = create_job(SETTINGS, 40)
    write_model(job.directory, "ReLU")
    assert job.run_training().returncode == 0
    (job.directory / "model.py").write_text(SOURCE.replace("ACTIVATION", "ReLU") + "UNUSED = 1")
    result = run_command("evaluate", job.final_directory)
    assert result.returncode == 0 and "edited" not in result.stderr, result.stderr
    write_model(job.directory, "Sigmoid")
    assert_refusal(run_command("evaluate", job.final_directory), "module model was edited", "--job")
    result = run_command("evaluate", job.final_directory, "--job", job.job_file)
    assert result.returncode == 0 and "edited source" in result.stderr, result.stderr


FILE_CORPUS_SOURCE = """
from kinetic.data import Corpus

class FileExamples(list):
    def __getitem__(self, index):
        return [float(Path("gain.txt").read_text()) * (index % 2), 1.0], index % 2

def build_data():
    return Corpus(FileExamples(range(2000)), FileExamples(range(64)), class_count=2)
"""


def test_callback_cannot_redirect_relative_data_paths_and_the_held_out_split_may_be_edited(tmp_path, monkeypatch):
    for directory, gain in ((tmp_path, "1"), (tmp_path / "other", "-1")):
        directory.mkdir(exist_ok=True)
        (directory / "gain.txt").write_text(gain)
    (tmp_path / "model.py").write_text(source := SOURCE.replace("ACTIVATION", "ReLU") + FILE_CORPUS_SOURCE)
    (tmp_path / "job.toml").write_text('model.factory = "model:build_model"\ndata.factory = "model:build_data"')
    monkeypatch.chdir(tmp_path)
    hooks = dict.fromkeys(("on_start", "on_update", "on_poll", "on_metrics"), lambda *_: os.chdir(tmp_path / "other"))
    path = api.train_model("job.toml", "run", **hooks)
    os.chdir(tmp_path)
    assert read_metrics(path) == pytest.approx(api.evaluate_checkpoint(path))
    (tmp_path / "model.py").write_text(source.replace("range(64)", "range(1)"))
    assert api.evaluate_checkpoint(path)["loss"] != pytest.approx(read_metrics(path)["loss"])
