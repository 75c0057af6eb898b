"""Training, checkpoints and exit codes do not depend on the terminal, the callback or the text of an error."""

import errno
import os
import re
import shlex
import signal
import subprocess
import sys
import time

import psutil
import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.config import list_differences
from kinetic.errors import ConfigError, StoreUnavailableError
from kinetic.job.access import update_control
from kinetic.job.fenced_store import FencedStore
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.training.scores import ScoreTable, read_metrics
from tests.cluster.support import TIMEOUT_SECONDS, read_manifest, run_command, wait_until

SETTINGS = {"model.stages": 2, "cluster.replicas": 1}
ERROR_SOURCE = r'ValueError("cannot read " + os.fsdecode(b"caf\xe9") + "\x1b[2J")'
ESCAPED_MESSAGE = r"cannot read caf\udce9\x1b[2J"


def write_recipe(job, source):
    (job.directory / "recipe.py").write_text(source)


def test_run_completes_after_the_reader_of_its_output_has_exited(create_job):
    job = create_job(SETTINGS, 200)
    reader, writer = os.pipe()
    os.close(reader)
    command = [sys.executable, "-m", "kinetic", "train", job.job_file, "--run-dir", job.run_directory]
    with os.fdopen(writer, "w") as output:
        assert subprocess.run(command, stdout=output, stderr=output, timeout=TIMEOUT_SECONDS).returncode == 0
    assert read_manifest(job.final_directory)["microbatch_count"] == 200


def test_checkpoints_continue_while_the_callback_blocks(create_job):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 0.2, "monitor.callback": "recipe:log_metrics"})
    write_recipe(job, "import time\ndef log_metrics(metrics, step):\n    time.sleep(1000)")
    training = job.start_training()
    wait_until(lambda: list(job.run_directory.glob("checkpoints/periodic-*[6-9]")), training.read_output)


def test_undecodable_error_of_the_callback_is_logged(create_job):
    job = create_job(SETTINGS | {"monitor.callback": "recipe:log_metrics"}, 200)
    write_recipe(job, f"import os\ndef log_metrics(metrics, step):\n    raise {ERROR_SOURCE}")
    result = job.run_training()
    assert result.returncode == 0 and ESCAPED_MESSAGE in result.stderr, result.stderr


def test_undecodable_error_of_a_stage_fails_the_job_and_is_escaped(create_job):
    pytest.importorskip("torch")
    job = create_job(SETTINGS | {"model.factory": "recipe:build_model"})
    source = f"""
import os, sys
from torch import nn

class Reader(nn.Linear):
    def forward(self, values):
        if sys.argv[0].endswith("supervisor.py"):
            raise {ERROR_SOURCE}
        return super().forward(values)

def build_model(feature_count, class_count):
    return [nn.Linear(feature_count, 8), Reader(8, class_count)]
"""
    write_recipe(job, source)
    for output in (job.run_training().stderr, run_command("status", job.location).stdout):
        assert ESCAPED_MESSAGE in " ".join(output.split()) and "\x1b" not in output, output
    assert job.get_status()["state"] == "failed"


@pytest.mark.parametrize("is_repeated", [False, True])
def test_interrupt_during_a_long_held_out_batch_exits_130(create_job, is_repeated):
    pytest.importorskip("torch")
    job = create_job(SETTINGS | {"model.factory": "recipe:build_model"})
    source = """
import pathlib, torch, traceback
from kinetic.pytorch import Pipeline

def compute_metric(outputs, labels):
    while "evaluate_parameters" in str(traceback.extract_stack()):
        pathlib.Path(__file__).with_name("is_evaluating").touch()
        torch.ones(256, 256) @ torch.ones(256, 256)
    return 0.0

def build_model(feature_count, class_count):
    stages = [torch.nn.Linear(feature_count, 8), torch.nn.Linear(8, class_count)]
    return Pipeline(stages, metrics={"error_rate": compute_metric})
"""
    write_recipe(job, source)
    training = job.start_training()
    wait_until((job.directory / "is_evaluating").exists, training.read_output)
    job.wait_for_progress()
    children = psutil.Process(training.process.pid).children()
    for _ in range(1 + 4 * is_repeated):
        training.process.send_signal(signal.SIGINT)
        time.sleep(0.05)
    assert training.wait_for_exit() == 130, training.read_output()
    wait_until(lambda: not any(child.is_running() and child.status() != "zombie" for child in children))


def test_script_without_a_main_guard_is_refused(tmp_path):
    (tmp_path / "experiment.py").write_text("""
import numpy as np
from kinetic import api
from kinetic.data import Corpus

def build_data():
    examples = [(np.full(4, index % 2, np.float32), index % 2) for index in range(500)]
    return Corpus(examples, examples, class_count=2)

api.train_model(None, "run", overrides=["model.stages=2", "data.factory=experiment:build_data"])
""")
    command = [sys.executable, "experiment.py"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and 'if __name__ == "__main__"' in result.stderr, result.stderr
    assert not (tmp_path / "run").exists()


def test_random_draws_of_the_caller_do_not_change_the_held_out_split(tmp_path):
    (tmp_path / "experiment.py").write_text("""
import random, time
import numpy as np
from kinetic import api
from kinetic.data import Corpus

def build_data():
    features = np.random.default_rng(0).standard_normal((1000, 8), np.float32)
    time.sleep(0.5)  # stands for reading the manifests
    splits = [], []
    for example in zip(features, features.argmax(1).tolist()):
        splits[random.random() < 0.1].append(example)
    return Corpus(*splits, class_count=8)

if __name__ == "__main__":
    overrides = ["model.stages=2", "data.factory=experiment:build_data"]
    path = api.train_model(None, "run", overrides=overrides, on_poll=lambda _: random.random())
    print(api.evaluate_checkpoint(path)["loss"])
""")
    output = subprocess.check_output([sys.executable, "experiment.py"], cwd=tmp_path, timeout=TIMEOUT_SECONDS)
    assert read_metrics(tmp_path / "run" / "checkpoints" / "final")["loss"] == pytest.approx(float(output))


def test_resume_before_the_first_checkpoint_keeps_the_held_out_scores(create_job):
    job = create_job(SETTINGS | {"monitor.evaluate_seconds": 0.2}, 2000)
    job.block_completion()
    training = job.start_training()
    wait_until(lambda: "microbatches: held-out" in training.read_output(), training.read_output)
    training.process.terminate()
    assert training.wait_for_exit() == 130

    def read_lowest_sample():
        return ScoreTable(job.final_directory.parent, job.run.job.run_id, job.run.config.monitor).lowest_sample

    expected = read_lowest_sample()
    result = job.run_training("--set=monitor.evaluate_seconds=none")
    assert expected and read_lowest_sample() == expected
    assert result.returncode == 0 and "Start: held-out" not in result.stderr  # TensorBoard would drop the later points


def test_recovery_command_keeps_the_settings_of_an_extended_run(create_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job = create_job(SETTINGS, 400)
    assert job.run_training().returncode == 0
    extension = create_job(SETTINGS | {"training.microbatches_per_step": 8, "monitor.evaluate_seconds": 99}, 2000)
    extension.block_completion()
    training = extension.start_training("--from", job.final_directory)
    extension.wait_for_commit_records(lambda _: True)
    update_control(extension.run.store, lambda control: replace(control, failure="stage 0: an injected error"))
    assert training.wait_for_exit() == 1
    result = run_command(*shlex.split(re.search(r"run `kinetic (train .*?)`", training.read_output())[1]))
    assert result.returncode == 0, result.stderr
    config = Checkpoint(tmp_path / "NEW_DIRECTORY" / "checkpoints" / "final").manifest.job.config
    assert list(list_differences(extension.run.job.config, config)) == ["training.learning_rate"]


def test_result_is_exported_from_a_read_only_run_directory(create_job, monkeypatch):
    job = create_job(SETTINGS, 40)
    assert job.run_training().returncode == 0

    def refuse_write(*_):
        raise StoreUnavailableError(os.strerror(errno.EROFS))

    monkeypatch.setattr(FencedStore, "swap_record", refuse_write)  # File modes do not restrict root.
    api.export_checkpoint(job.location, job.directory / "result", is_final=True, timeout_seconds=10)
    assert read_manifest(job.directory / "result")["files"] == read_manifest(job.final_directory)["files"]


def test_factory_in_the_main_module_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="cannot be imported by a worker"):
        api.train_model(None, tmp_path / "run", overrides=["data.factory=__main__:build_data"])


def test_workers_print_and_restart_after_the_reader_of_their_output_has_exited(create_job):
    pytest.importorskip("torch")
    job = create_job(SETTINGS | {"model.factory": "recipe:build_model", "cluster.failure_timeout_seconds": 0.3}, 100)
    source = """
import pathlib, sys, time
from torch import nn

class Layer(nn.Linear):
    def forward(self, values):
        marker = pathlib.Path(__file__).with_name("has_hung")
        if sys.argv[0].endswith("supervisor.py") and not marker.exists():
            marker.touch()
            time.sleep(1000)
        return super().forward(values)

def build_model(feature_count, class_count):
    print("Building the model", flush=True)
    return [nn.Linear(feature_count, 8), Layer(8, class_count)]
"""
    write_recipe(job, source)
    reader, writer = os.pipe()
    os.close(reader)
    command = [sys.executable, "-m", "kinetic", "train", job.job_file, "--run-dir", job.run_directory]
    with os.fdopen(writer, "w") as output:
        assert subprocess.run(command, stdout=output, stderr=output, timeout=TIMEOUT_SECONDS).returncode == 0
    assert (job.directory / "has_hung").exists()


def test_worker_restarts_if_the_caller_ignores_sigchld(create_job):
    job = create_job(SETTINGS)
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        job.start_training()
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)
    job.wait_for_progress()
    os.kill(job.get_pids(1)[0], signal.SIGKILL)
    job.wait_for_commit_records(lambda records: records[1].term > 1)
    job.wait_for_progress()


def test_sys_exit_in_the_callback_is_logged_and_training_completes(create_job):
    job = create_job(SETTINGS | {"monitor.callback": "recipe:log_metrics"}, 200)
    write_recipe(job, "import sys\ndef log_metrics(metrics, step):\n    sys.exit()")
    result = job.run_training()
    assert result.returncode == 0 and "callback failed: SystemExit" in result.stderr, result.stderr
    assert read_manifest(job.final_directory)["microbatch_count"] == 200


def test_sys_exit_in_the_import_of_the_callback_fails_the_command(create_job):
    job = create_job(SETTINGS | {"monitor.callback": "recipe:log_metrics"}, 200)
    write_recipe(job, "import sys\nsys.exit()")
    result = job.run_training()
    assert result.returncode and "cannot import monitor.callback" in result.stderr, result.stderr


def test_cancelled_task_in_the_callback_is_logged_and_training_completes(create_job):
    job = create_job(SETTINGS | {"monitor.callback": "recipe:log_metrics"}, 200)
    write_recipe(job, "import asyncio\ndef log_metrics(metrics, step):\n    raise asyncio.CancelledError")
    result = job.run_training()
    assert result.returncode == 0 and "callback failed: CancelledError" in result.stderr, result.stderr
