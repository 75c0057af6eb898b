"""The outputs of `train` and `monitor` after restarts, copies and changes around them."""

import json
import os
import re
import shlex
import shutil
import tarfile

import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.errors import KineticError
from kinetic.job.access import update_control
from kinetic.monitor.outputs.log import LOG_NAME, LogReader
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.training import retention
from tests.cluster.support import MICROBATCH_FRAMES, assert_refusal, run_command, wait_until, write_shards
from tests.cluster.test_compatibility import FIXTURE_DIRECTORY
from tests.etcd import EtcdCluster

SETTINGS = {"model.stages": 2, "cluster.replicas": 1}
# The first checkpoint stays the best.
EARLY_STOPPING = {"monitor.checkpoint_seconds": 0.2, "monitor.best_mode": "max", "monitor.early_stopping_steps": 20}


@pytest.fixture
def create_cluster_job(create_job, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:

        def create(name, settings, *arguments):
            cluster = {"cluster.store": etcd.build_url() + name, "cluster.credentials": tmp_path / "credentials"}
            return create_job(SETTINGS | cluster | {"cluster.durable_copies": 1} | settings, *arguments)

        yield create


def test_result_is_in_the_run_directory_after_a_callback_changes_directory(create_job, tmp_path, monkeypatch):
    job = create_job(SETTINGS, 40)
    monkeypatch.chdir(job.directory)
    path = api.train_model("job.toml", "run", on_metrics=lambda *_: os.chdir(tmp_path))
    assert path == job.final_directory and path.exists() and not (tmp_path / "run").exists()


def test_unusable_path_raises_a_kinetic_error(create_job):
    job = create_job(SETTINGS, 40)
    with pytest.raises(KineticError, match=r"job\.toml"):
        api.train_model(job.job_file, job.job_file / "run")
    with pytest.raises(KineticError, match=r"job\.toml"):
        api.create_credentials(job.job_file / "credentials")


@pytest.mark.parametrize("is_restore", [False, True])
def test_narrow_run_of_480e38d_continues_with_its_old_head_width(tmp_path, is_restore):
    with tarfile.open(FIXTURE_DIRECTORY / "480e38d.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    job_file = tmp_path / "dense" / "job.toml"
    width, command = api.load_config(job_file).model.width, ["train", job_file, "--set=limits.max_unsaved_steps=1000"]
    run_directory = job_file.with_name("restored" if is_restore else "run")
    command += ["--run-dir", run_directory, *(["--from", job_file.with_name("checkpoint")] if is_restore else [])]
    assert_refusal(run_command(*command, f"--set=predictor.hidden_width={width + 1}"), "predictor.hidden_width")
    result = run_command(*command, f"--set=predictor.hidden_width={width}")
    assert result.returncode == 0, result.stderr
    assert len(Checkpoint(run_directory / "checkpoints" / "final").get_stage(0)[1]["predictor/up"]) == width


@pytest.mark.parametrize("is_deleted", [False, True])
def test_same_command_resumes_after_the_link_best_has_moved(create_job, is_deleted):
    first, second, extension = (create_job(SETTINGS, count) for count in (40, 48, 400))
    directory = extension.directory / "source"
    directory.mkdir()
    for name, job in (("first", first), ("second", second)):
        api.train_model(job.job_file, job.run_directory).rename(directory / name)
    (link := directory / "best").symlink_to("first")
    assert extension.run_training("--from", link).returncode == 0
    link.unlink()
    link.symlink_to("second")
    if is_deleted:
        shutil.rmtree(directory / "first")
    assert_refusal(extension.run_training("--from", directory / "second"), "was not started from")
    result = extension.run_training("--from", link)
    assert result.returncode == 0, result.stderr


def test_best_becomes_a_link_again_after_a_copy_has_followed_it(create_job, tmp_path):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 0.2}, 3000)
    job.block_completion()
    training = job.start_training()
    wait_until(job.final_directory.with_name("best").exists, training.read_output)
    training.process.terminate()
    training.wait_for_exit()
    directory = shutil.copytree(job.run_directory, tmp_path / "copy") / "checkpoints"
    digest = Checkpoint(directory / "best").digest
    api.train_model(job.job_file, directory.parent)
    assert (directory / "best").is_symlink() and Checkpoint(directory / "superseded-000001").digest == digest


def test_interrupted_periodic_checkpoint_is_not_left_without_its_marker(create_job, monkeypatch):
    job, paths = create_job(SETTINGS | {"monitor.checkpoint_seconds": 0.2}), []
    mark_checkpoint = retention.mark_checkpoint

    def fail_once(path, *arguments):
        paths.append(path)
        if len(paths) == 1:
            raise OSError("stands for a kill")
        mark_checkpoint(path, *arguments)

    def interrupt(_):
        if len(paths) > 2:
            raise KeyboardInterrupt

    monkeypatch.setattr(retention, "mark_checkpoint", fail_once)
    with pytest.raises(KeyboardInterrupt):
        api.train_model(job.job_file, job.run_directory, on_poll=interrupt)
    checkpoints = list(job.final_directory.parent.glob("periodic-*"))
    assert checkpoints and all((path / retention.MARKER_NAME).exists() for path in checkpoints)


def test_restart_does_not_delay_the_next_checkpoint(create_job):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 3600})
    training = job.start_training()
    path = job.run_directory / LOG_NAME
    wait_until(lambda: path.exists() and path.stat().st_size, training.read_output)
    training.process.terminate()
    training.wait_for_exit()
    path.write_text(re.sub(r'"time":([0-9.]+)', lambda match: f'"time":{float(match[1]) - 3600}', path.read_text()))
    wait_until(job.final_directory.with_name("periodic-000001").exists, job.start_training().read_output)


def test_early_stopping_ends_training_while_the_callback_blocks(create_job):
    job = create_job(SETTINGS | EARLY_STOPPING | {"monitor.callback": "recipe:log_metrics"})
    (marker := job.directory / "is_blocked").touch()
    source = (
        f"import os, time\ndef log_metrics(*_):\n    while os.path.exists({str(marker)!r}):\n        time.sleep(0.1)"
    )
    (job.directory / "recipe.py").write_text(source)
    training = job.start_training()
    wait_until(lambda: job.run.read_control().is_stopped, training.read_output)
    wait_until(lambda: len(training.list_descendants()) <= 1, training.read_output)  # the supervisor, as a zombie
    marker.unlink()
    assert training.wait_for_exit() == 0 and "Early stopping" in training.read_output(), training.read_output()


def test_checkpoints_from_before_a_rollback_cause_no_early_stop(create_job, tmp_path):
    job = create_job(SETTINGS | EARLY_STOPPING)

    def train_without_checkpoints():
        training = job.start_training("--set=monitor.checkpoint_seconds=3600", "--set=monitor.evaluate_seconds=0.2")
        wait_until(lambda: training.read_output().count("held-out") >= 5 or training.process.poll() is not None)
        training.process.terminate()
        assert training.wait_for_exit() == 130, training.read_output()

    train_without_checkpoints()
    for name in ("store", "workers"):
        shutil.copytree(job.run_directory / name, tmp_path / "backup" / name)
    assert "Early stopping" in job.run_training().stderr
    for name in ("store", "workers"):
        shutil.rmtree(job.run_directory / name)
        (tmp_path / "backup" / name).rename(job.run_directory / name)
    train_without_checkpoints()


def test_same_command_resumes_after_an_export_has_replaced_its_start_checkpoint(create_job):
    first, extension = create_job(SETTINGS, 40), create_job(SETTINGS, 400)
    start_directory = api.train_model(first.job_file, first.run_directory)
    assert extension.run_training("--from", start_directory).returncode == 0
    shutil.rmtree(start_directory)
    shutil.copytree(extension.final_directory, start_directory)
    assert_refusal(extension.run_training("--from", extension.final_directory), "was not started from")
    assert_refusal(extension.run_training("--from", extension.final_directory.with_name("best")), "was not started")
    (link := extension.directory / "latest").symlink_to(shutil.copytree(start_directory, first.directory / "export"))
    for path in (start_directory, link):
        result = extension.run_training("--from", path)
        assert result.returncode == 0, result.stderr


def test_monitor_directory_serves_an_early_stop_twice_and_then_another_job(create_cluster_job, tmp_path):
    job, output = create_cluster_job("first", EARLY_STOPPING), tmp_path / "output"
    job.start_worker("machine", "--processes", 2)
    for _ in range(2):
        result = run_command("monitor", job.job_file, "--output", output)
        assert result.returncode == 0 and "Early stopping" in result.stderr, result.stderr
    directory = output / "checkpoints"
    best, run_id = (directory / "best").resolve(), job.run.job.run_id
    other = create_cluster_job("second", {})
    other.start_worker("machine", "--processes", 2)
    monitor = other.start_command("monitor", other.job_file, "--output", output)
    wait_until(lambda: "Start: held-out" in monitor.read_output(), monitor.read_output)
    assert not (directory / "best").exists() and (directory / f"best-{run_id}").resolve() == best
    assert (directory / f"scores-{run_id}.json").exists()


def test_monitor_refuses_shards_with_another_split(create_cluster_job):
    job = create_cluster_job("job", {"data.path": "shards"}, 40)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    job.start_worker("machine", "--processes", 2)
    job.wait_for_commit_records(lambda _: True)
    for name, seed in (("other", 1), ("copy", 0)):
        write_shards(job.directory / name, 64 * MICROBATCH_FRAMES, seed)
        (job_file := job.directory / f"{name}.toml").write_text(
            job.job_file.read_text().replace('"shards"', f'"{name}"')
        )
        result = run_command("monitor", job_file, "--output", job.directory / f"{name}-output")
        assert result.returncode == seed and ("may have been trained on" in result.stderr) == seed, result.stderr


DATA_SOURCE = """
import random, time
import numpy as np
from kinetic.data import Corpus

class Examples:
    def __init__(self, count, delay_seconds):
        self.count, self.delay_seconds = count, delay_seconds

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        time.sleep(self.delay_seconds)  # stands for decoding
        return np.eye(4, dtype=np.float32)[index % 4] + random.random(), index % 4

def build_data():
    return Corpus(Examples(256, 0), Examples(100, 0.01), class_count=4)

def log_metrics(metrics, step):
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline and "held_out/loss" not in metrics:
        random.random()
        time.sleep(0.001)
"""


def test_random_draws_of_a_callback_do_not_change_held_out_examples(create_job):
    job = create_job(SETTINGS | {"data.factory": "recipe:build_data", "monitor.checkpoint_seconds": 0.2})
    (job.directory / "recipe.py").write_text(DATA_SOURCE)
    training = job.start_training("--set=monitor.callback=recipe:log_metrics", "--set=monitor.checkpoint_count=1000")
    reader, entries = LogReader(job.run_directory / LOG_NAME, None), []

    def list_scores():
        entries.extend(reader.read_new_entries())
        return [entry for entry in entries if entry.type == "held_out" and entry.message.startswith("Checkpoint")]

    wait_until(lambda: len(list_scores()) >= 3, training.read_output)
    training.process.terminate()
    assert training.wait_for_exit() == 130
    entry = list_scores()[2]
    result = run_command("evaluate", job.final_directory.with_name(entry.message.split()[1].rstrip(":")), "--json")
    assert json.loads(result.stdout)["loss"] == pytest.approx(entry.metrics["loss"], rel=1e-6)


def test_recovery_command_works_for_a_checkpoint_from_another_account(create_job, tmp_path, monkeypatch):
    settings = SETTINGS | {"data.factory": "recipe:build_data"}
    job, extension = create_job(settings, 200), create_job(settings, 400)
    for item in (job, extension):
        (item.directory / "recipe.py").write_text(DATA_SOURCE)
    assert job.run_training().returncode == 0
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-account"))
    extension.block_completion()
    training = extension.start_training("--from", job.final_directory)
    extension.wait_for_commit_records(lambda _: True)
    update_control(extension.run.store, lambda control: replace(control, failure="stage 0: an injected error"))
    assert training.wait_for_exit() == 1
    result = run_command(*shlex.split(re.search(r"run `kinetic (train .*?)`", training.read_output())[1]))
    assert result.returncode == 0, result.stderr
    assert_refusal(run_command("evaluate", job.final_directory), "allowlist")  # It must not get the extension's module.


def test_recovery_command_works_for_an_own_checkpoint_that_is_not_in_the_allowlist(create_job, tmp_path, monkeypatch):
    job = create_job(SETTINGS | {"data.factory": "recipe:build_data", "monitor.checkpoint_seconds": 0.2}, 2000)
    (job.directory / "recipe.py").write_text(DATA_SOURCE)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    job.block_completion()
    training = job.start_training()
    wait_until(job.final_directory.with_name("best").exists, training.read_output)
    shutil.rmtree(tmp_path / "state")
    update_control(job.run.store, lambda control: replace(control, failure="stage 0: an injected error"))
    assert training.wait_for_exit() == 1
    result = run_command(*shlex.split(re.search(r"run `kinetic (train .*?)`", training.read_output())[1]))
    assert result.returncode == 0, result.stderr


def test_export_whose_callback_blocks_does_not_stop_periodic_checkpoints(create_job, tmp_path):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 0.2})
    training, reasons = job.start_training(), []
    wait_until(job.final_directory.with_name("best").exists, training.read_output)

    def get_newest_number():
        return max(int(path.name[-6:]) for path in job.final_directory.parent.glob("periodic-*"))

    def block_once(reason):
        if not reasons:
            reasons.append(reason)
            expected_number = get_newest_number() + 4
            wait_until(lambda: get_newest_number() >= expected_number, training.read_output)

    api.export_checkpoint(job.run_directory, tmp_path / "requested", on_wait=block_once)
    assert reasons and Checkpoint(tmp_path / "requested").manifest.microbatch_count


def test_retention_continues_while_resumes_evaluate_again(create_job):
    job = create_job(SETTINGS | {"data.factory": "recipe:build_data", "monitor.checkpoint_seconds": 0.2})
    marker, directory = job.directory / "is_slow", job.final_directory.parent
    condition = (
        f"self.delay_seconds and 'evaluate_parameters' in str(traceback.extract_stack()) and os.path.exists('{marker}')"
    )
    source = DATA_SOURCE.replace("sleep(self.delay_seconds)", f"sleep(1000 if {condition} else 0)")
    (job.directory / "recipe.py").write_text("import os, traceback" + source)
    for number in (3, 9, 15, 21):
        training = job.start_training()
        wait_until(lambda number=number: any(int(path.name[-6:]) >= number for path in directory.glob("periodic-*")))
        wait_until((directory / "best").exists, training.read_output)
        training.kill_group()
        marker.touch()
    assert len(list(directory.glob("periodic-*"))) <= 6
