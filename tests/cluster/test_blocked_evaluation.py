"""Checkpoints while an evaluation is blocked in the user's code, or ends long after its checkpoint."""

import json
import time

import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.errors import TrainingError
from kinetic.job import user_process
from kinetic.job.access import update_control
from kinetic.monitor.outputs.log import LOG_NAME
from kinetic.monitor.outputs.progress import ProgressDisplay
from kinetic.training import service
from kinetic.training.selection import CheckpointSelector
from tests.cluster.support import TIMEOUT_SECONDS, wait_until
from tests.cluster.test_output_directory import DATA_SOURCE, SETTINGS

BLOCKING_SOURCE = """
import os, time, traceback

def is_evaluating():
    return any(frame.name == "evaluate_parameters" for frame in traceback.extract_stack())

def block_evaluation():
    while is_evaluating() and os.path.exists(os.environ["BLOCK_PATH"]):
        time.sleep(0.1)
"""


@pytest.fixture
def job(create_job):
    job = create_job(SETTINGS | {"data.factory": "recipe:build_data"}, 2000)
    source = DATA_SOURCE.replace("time.sleep(self.delay_seconds)", "block_evaluation()")
    assert source != DATA_SOURCE
    (job.directory / "recipe.py").write_text(BLOCKING_SOURCE + source)
    (job.directory / "is_blocked").touch()
    job.environment["BLOCK_PATH"] = str(job.directory / "is_blocked")
    return job


def test_final_checkpoint_does_not_wait_for_an_evaluation(job):
    training = job.start_training()
    wait_until(lambda: "Waiting for an evaluation" in training.read_output(), training.read_output)
    assert job.final_directory.exists()
    (job.directory / "is_blocked").unlink()
    assert training.wait_for_exit() == 0, training.read_output()


HANGING_SOURCE = """
import time, traceback
from pathlib import Path
from torch import nn

class HangingLinear(nn.Linear):
    def forward(self, inputs):
        names, directory = {{frame.name for frame in traceback.extract_stack()}}, Path(__file__).parent
        if {function!r} in names and (directory / "run").exists() and not (directory / "has_returned").exists():
            (directory / "has_blocked").touch()
            time.sleep({seconds})
            (directory / "has_returned").touch()
        return super().forward(inputs)

def build_model(feature_count, class_count):
    return [HangingLinear(feature_count, class_count)]
"""


def create_hanging_job(create_job, monkeypatch, function, *arguments):
    """Return a job whose model blocks in the calls of `function` after its start, for as long as a test may take."""
    pytest.importorskip("torch")
    monkeypatch.setattr(user_process, "_CALL_TIMEOUTS", 8, raising=False)
    settings = SETTINGS | {"model.stages": 1, "model.factory": "recipe:build_model", "monitor.checkpoint_seconds": 0.2}
    job = create_job(settings | {"predictor.drift_monitor": False}, *arguments)
    (job.directory / "recipe.py").write_text(HANGING_SOURCE.format(function=function, seconds=TIMEOUT_SECONDS))
    return job


def test_failure_is_reported_although_every_evaluation_blocks(create_job, monkeypatch):
    """Bug 1300."""
    job = create_hanging_job(create_job, monkeypatch, "_evaluate_parameters")

    def fail_job(run):
        if (job.directory / "has_blocked").exists() and list(job.final_directory.parent.glob("periodic-*")):
            update_control(run.store, lambda control: replace(control, failure="stage 0: an injected failure"))

    with pytest.raises(TrainingError, match="an injected failure"):
        api.train_model(job.job_file, job.run_directory, on_poll=fail_job)
    assert not (job.directory / "has_returned").exists()
    assert "has not returned for" in (job.run_directory / LOG_NAME).read_text()


def test_job_is_followed_and_evaluated_although_the_pass_for_its_summary_blocks(create_job, monkeypatch):
    """Bug 1300."""
    job = create_hanging_job(create_job, monkeypatch, "measure_footprints", 200)
    path = api.train_model(job.job_file, job.run_directory, on_start=ProgressDisplay().print_summary)
    assert path == job.final_directory and "Final: held-out" in (job.run_directory / LOG_NAME).read_text()
    assert (job.directory / "has_blocked").exists() and not (job.directory / "has_returned").exists()


def test_restarts_before_the_first_score_do_not_suspend_retention(job):
    settings = "monitor.checkpoint_seconds=0.2", "monitor.checkpoint_count=1", "training.total_frames=1000000000"
    directory = job.final_directory.parent

    def list_numbers():
        return sorted(int(path.name[-6:]) for path in directory.glob("periodic-*"))

    for _ in range(4):
        expected_number = max(list_numbers(), default=0) + 2
        training = job.start_training(*(f"--set={setting}" for setting in settings))
        wait_until(lambda number=expected_number: max(list_numbers(), default=0) >= number, training.read_output)
        training.kill_group()
    assert len(list_numbers()) <= 2  # The kill may precede the deletion of the previous one.


def test_entry_for_the_best_checkpoint_does_not_restart_the_checkpoint_timer(create_job):
    job = create_job(SETTINGS | {"monitor.checkpoint_seconds": 3600})
    training, path = job.start_training(), job.run_directory / LOG_NAME
    wait_until(lambda: path.exists() and path.stat().st_size, training.read_output)
    training.process.terminate()
    training.wait_for_exit()
    first = json.loads(path.read_text().splitlines()[0]) | {"time": time.time() - 3600}
    best = first | {"time": time.time(), "type": "checkpoint", "message": "Best checkpoint periodic-000000"}
    path.write_text("".join(json.dumps(entry, separators=(",", ":")) + "\n" for entry in (first, best)))
    wait_until(job.final_directory.with_name("periodic-000001").exists, job.start_training().read_output)


def test_retention_keeps_the_target_of_best_while_an_evaluation_is_pending(create_job, tmp_path):
    job = create_job(SETTINGS | {"monitor.checkpoint_count": 1})
    job.start_training()
    job.wait_for_progress()
    selector = CheckpointSelector(job.run, job.run.config, tmp_path)
    for loss in (2.0, 1.0, 0.5):
        path = selector.take_checkpoint(lambda _: None)
        selector.score_checkpoint(path, lambda: None, 1).metrics["loss"] = loss
        selector.link_best()
        selector.pending_paths = [path]
    assert (selector.directory / "best").exists()


def test_failed_periodic_checkpoint_is_repeated_before_the_next_period(create_job, monkeypatch):
    job, errors = create_job(SETTINGS | {"monitor.checkpoint_seconds": 3600}), [OSError("an injected error")]
    take_checkpoint = CheckpointSelector.take_checkpoint

    def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return take_checkpoint(*arguments)

    def stop_after_checkpoint(_):
        wait_until(job.final_directory.with_name("periodic-000001").exists, job.describe_state)
        raise StopIteration

    monkeypatch.setattr(CheckpointSelector, "take_checkpoint", fail_once)
    monkeypatch.setattr(service, "_read_checkpoint_age", lambda *_: 3600)
    monkeypatch.setattr(service, "_RETRY_SECONDS", 0.1, raising=False)
    with pytest.raises(StopIteration):
        api.train_model(job.job_file, job.run_directory, on_poll=stop_after_checkpoint)
