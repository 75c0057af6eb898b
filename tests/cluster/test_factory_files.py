"""A job's model depends neither on later edits of its configuration files, nor on how it is built again."""

import importlib.util
import json
import os
import py_compile
import runpy
import shutil
import signal
import time

import pytest
from safetensors.torch import save_file
from torch import nn

from kinetic import api
from kinetic.backends.factory_files import compute_file_digests, freeze_files, list_changed_files
from kinetic.errors import ConfigError
from kinetic.runtime.evaluation import Evaluator
from kinetic.runtime.storage.checkpoint_format import Checkpoint
from kinetic.training.scores import read_metrics
from kinetic.training.training_losses import measure_step_losses
from tests.cluster.support import THROTTLED, TIMEOUT_SECONDS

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


def test_evaluations_and_restarted_workers_ignore_an_edited_configuration(create_job):
    job = create_job(SETTINGS, 400)
    write_model(job.directory)
    job.block_completion()
    command = job.start_training()
    term = job.wait_for_progress()[0].term
    write_model(job.directory, "Sigmoid")
    os.kill(job.get_pids(0)[0], signal.SIGKILL)
    job.wait_for_commit_records(lambda commit_records: commit_records[0].commit.id.term > term)
    job.allow_completion()
    assert command.wait_for_exit() == 0 and not list(job.directory.glob("Sigmoid-*")), command.read_output()
    write_model(job.directory)
    loss = api.evaluate_checkpoint(job.final_directory, job=job.job_file)["loss"]
    assert read_metrics(job.final_directory)["loss"] == pytest.approx(loss)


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


def test_the_evaluator_process_ignores_edits_of_the_source_and_the_configuration(create_job):
    job = create_job(SETTINGS)
    write_model(job.directory)
    scores_path, deadline = job.run_directory / "checkpoints" / "scores.json", time.monotonic() + TIMEOUT_SECONDS

    def edit_files(_):
        if (job.directory / "model.py").read_text() == SOURCE:
            (job.directory / "model.py").write_text(SOURCE.replace("settings['activation']", "'Sigmoid'"))
            write_model(job.directory, "Sigmoid")
        assert time.monotonic() < deadline
        if scores_path.exists() and json.loads(scores_path.read_text())["scores"]:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        api.train_model(job.job_file, job.run_directory, on_poll=edit_files)
    assert not list(job.directory.glob("Sigmoid-*"))


def test_evaluate_refuses_only_a_configuration_that_changes_the_model(create_job):
    job = create_job(SETTINGS, 40)
    write_model(job.directory)
    path = api.train_model(job.job_file, job.run_directory)
    write_model(job.directory, weight="1")
    assert api.evaluate_checkpoint(path)["loss"] == pytest.approx(read_metrics(path)["loss"])
    write_model(job.directory, "Sigmoid")
    with pytest.raises(ConfigError, match=r"settings\.json was edited after training"):
        api.evaluate_checkpoint(path)


def record_and_edit_first_file(directory):
    """Return a snapshot of 100 files, the paths that were read last, and the first and largest file."""
    paths, read_paths = [directory / f"{index}.bin" for index in range(100)], []
    for path in paths:
        path.write_bytes(b"first" if path == paths[0] else b"1")
    with freeze_files(snapshot := {}, is_recording=True, read_paths=read_paths):
        for path in paths:
            path.read_bytes()
    paths[0].write_bytes(b"edited")
    return snapshot, read_paths, paths[0]


def test_a_snapshot_has_the_first_of_many_small_files(tmp_path):
    snapshot, _, path = record_and_edit_first_file(tmp_path)
    with freeze_files(snapshot, is_recording=False):
        assert path.read_bytes() == b"first"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 345: the job record has the digests of 64 files")
def test_evaluate_detects_an_edit_of_one_of_many_small_files(tmp_path):
    snapshot, read_paths, path = record_and_edit_first_file(tmp_path)
    assert list_changed_files(compute_file_digests(snapshot, read_paths)) == [str(path)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 456: a snapshot has no links or listings")
@pytest.mark.parametrize("find_path", [lambda link: link.resolve(), lambda link: min(link.parent.glob("*.txt"))])
def test_factory_finds_the_same_file_after_its_directory_has_changed(tmp_path, find_path):
    for name in "ab":
        (tmp_path / f"{name}.txt").write_text(name)
    (link := tmp_path / "current").symlink_to("a.txt")
    with freeze_files(snapshot := {}, is_recording=True):
        find_path(link).read_text()
    link.resolve().unlink()
    link.unlink()
    link.symlink_to("b.txt")
    with freeze_files(snapshot, is_recording=False):
        assert find_path(link).read_text() == "a"


def load_module(path):
    spec = importlib.util.spec_from_file_location("settings", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return vars(module)


def load_copied_module(path):
    """`transformers` loads remote code from a copy."""
    return runpy.run_path(shutil.copyfile(path, f"{path}.copy.py"))


@pytest.mark.parametrize("load_globals", [load_module, runpy.run_path, load_copied_module])
def test_source_that_a_factory_loads_by_path_keeps_its_contents(tmp_path, load_globals):
    (path := tmp_path / "settings.py").write_text("ACTIVATION = 'ReLU'")
    py_compile.compile(path)
    with freeze_files(snapshot := {}, is_recording=True):
        load_globals(str(path))
    path.write_text("ACTIVATION = 'Sigmoid'")
    with freeze_files(snapshot, is_recording=False):
        assert load_globals(str(path))["ACTIVATION"] == "ReLU"
    assert load_globals(str(path))["ACTIVATION"] == "Sigmoid"


SHARED_MODULE_SOURCE = """
import json
import os
from pathlib import Path

import numpy as np
from torch import nn

from kinetic.data import Corpus
from kinetic.pytorch import Pipeline

SETTINGS = json.loads(Path(__file__).with_name("settings.json").read_text())


def build_corpus():
    examples = [(np.full((8, 4), index % 5, np.float32), np.full(8, index % 2)) for index in range(400)]
    return Corpus(examples, examples[:8])


def build_model(feature_count, class_count):
    Path(__file__).with_name(f"{SETTINGS['activation']}-{os.getpid()}").touch()
    return Pipeline([nn.Linear(feature_count, 16), nn.Linear(16, class_count)], pass_lengths=False)
"""


def test_restarted_worker_ignores_an_edit_of_a_file_that_an_import_reads(create_job):
    job = create_job(SETTINGS | {"data.factory": "model:build_corpus"})
    (job.directory / "model.py").write_text(SHARED_MODULE_SOURCE)
    write_model(job.directory)
    job.start_training()
    term = job.wait_for_progress()[0].term
    write_model(job.directory, "Sigmoid")
    os.kill(job.get_pids(0)[0], signal.SIGKILL)
    job.wait_for_commit_records(lambda commit_records: commit_records[0].commit.id.term > term)
    assert not list(job.directory.glob("Sigmoid-*"))


@pytest.mark.parametrize("padding_bytes", [0, 5 << 20])
def test_evaluate_refuses_only_a_binary_file_that_changes_the_recorded_loss(create_job, padding_bytes):
    def write_binary_settings(*arguments, **options):
        write_model(job.directory, *arguments, **options)
        contents = (job.directory / "settings.json").read_bytes() + b" " * padding_bytes
        (job.directory / "settings.bin").write_bytes(contents)

    job = create_job(SETTINGS, 40)
    (job.directory / "model.py").write_text(SOURCE.replace("settings.json", "settings.bin"))
    write_binary_settings()
    path = api.train_model(job.job_file, job.run_directory)
    write_binary_settings(weight="1")
    for directory in (path, shutil.copytree(path, job.directory / "copy-without-score")):
        assert api.evaluate_checkpoint(directory)["loss"] == pytest.approx(read_metrics(path)["loss"])
    write_binary_settings("Sigmoid")
    with pytest.raises(ConfigError, match=r"settings\.bin was edited after training"):
        api.evaluate_checkpoint(path)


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
    record.model_profile.chain["files_digest"] = ""  # as for a file that is too large for a snapshot
    evaluator = Evaluator(record.config, record.import_paths, record.model_profile)
    evaluator.evaluate_parameters(checkpoint.parameters)
    expected = measure_step_losses(record, checkpoint, evaluator)
    (job.directory / "settings.json").unlink()
    assert expected and measure_step_losses(record, checkpoint, evaluator) == pytest.approx(expected, rel=1e-3)
