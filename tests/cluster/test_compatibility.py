"""Runs, checkpoints and shards of each earlier release, from `create_release_fixture.py`."""

import json
import shutil
import sys
import tarfile
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from kinetic import api
from tests.cluster.support import assert_refusal, read_manifest

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
MODELS_BY_COMMIT = {
    "069e239": ("dense", "pytorch"),
    "50aaeb8": ("dense", "pytorch", "user_optimizer"),
    "480e38d": ("dense", "scheduler", "data_factory"),
    "41aa943": ("dense", "scheduler", "averaged", "data_factory"),
    "3c89303": ("dense", "soap", "rate_hook", "scheduler", "averaged", "data_factory"),
    "de1dd7b2": ("dense", "soap", "own_rate", "scheduler", "averaged", "data_factory"),
}
# The changelog's upgrade step for code that assigns `lr`.
RATE_HOOK_UPGRADE = """

def create_registered_optimizer(parameters, learning_rate, stateful):
    optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
    stateful["counts"] = counts = {"step": 0}

    def assign_rate(optimizer, *_):
        counts["step"] += 1
        optimizer.param_groups[0]["lr"] = 0.01 * 0.995 ** counts["step"]

    optimizer.register_step_pre_hook(assign_rate)
    return optimizer


def build_with_rate_hook(feature_count, class_count):
    stages = build_stages(feature_count, class_count)
    return Pipeline(stages, create_optimizer=create_registered_optimizer, owns_learning_rate=True)
"""
FIXTURE_NAMES = [f"{commit}-{model}" for commit, models in MODELS_BY_COMMIT.items() for model in models]


@pytest.fixture(params=FIXTURE_NAMES)
def released_job(request, create_job, tmp_path, monkeypatch):
    """Return a job whose directory holds `job.toml`, the killed `run`, an earlier `checkpoint` and `expected.json`."""
    commit, model = request.param.split("-")
    job = create_job()
    with tarfile.open(FIXTURE_DIRECTORY / f"{commit}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    shutil.copytree(tmp_path / model, job.directory, dirs_exist_ok=True)
    if model == "rate_hook":
        path = job.directory / "release_model.py"
        path.write_text(path.read_text() + RATE_HOOK_UPGRADE)
    monkeypatch.syspath_prepend(job.directory)
    yield job
    sys.modules.pop("release_model", None)  # each release has its own


def read_expected(job):
    return json.loads((job.directory / "expected.json").read_text())


def evaluate_checkpoint(job, directory, job_file=None):
    shard_directory = job.directory / "shards"
    return api.evaluate_checkpoint(directory, shard_directory if shard_directory.exists() else None, job=job_file)


def assert_job_completes(job, *arguments):
    result = job.run_training("--set=limits.max_unsaved_steps=1000", *arguments)
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()
    microbatch_count = read_manifest(job.directory / "checkpoint")["job"]["plan"]["microbatch_count"]
    assert read_manifest(job.final_directory)["microbatch_count"] == microbatch_count
    # BatchNorm counts the applied microbatches independently of the ledgers.
    for name, tensor in load_file(job.final_directory / "model.safetensors").items():
        assert not name.endswith("num_batches_tracked") or tensor == microbatch_count, name
    assert evaluate_checkpoint(job, job.final_directory)["loss"] < read_expected(job)["metrics"]["loss"]


def test_interrupted_run_reports_the_same_status_and_resumes(released_job):
    expected, status = read_expected(released_job), released_job.get_status()
    assert status["completed_microbatches"] == expected["completed_microbatches"]
    assert status["saved_microbatches"] == expected["saved_microbatches"]
    assert [stage["saved_step"] for stage in status["stages"]] == expected["saved_steps"]
    released_job.assert_audit_passes()
    assert_job_completes(released_job)


@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("released_job", ["50aaeb8-dense", "41aa943-dense", "41aa943-scheduler"], indirect=True)
def test_damaged_commit_record_is_rebuilt_from_the_version_files(released_job, stage):
    key_directory = released_job.run_directory / f"store/v1/key-heads%2F{stage:04d}"
    for path in key_directory.glob("[0-9]*"):
        path.write_bytes(b"")
    assert_refusal(released_job.run_training(), f"{key_directory} is damaged", "Move it out")
    shutil.rmtree(key_directory)
    assert_job_completes(released_job)


def test_checkpoint_evaluates_to_the_same_metrics_and_restores(released_job):
    checkpoint_directory = released_job.directory / "checkpoint"
    # A factory that this account has never run needs the job file; see test_untrusted_records.py.
    job_file = released_job.job_file if "factory" in released_job.job_file.read_text() else None
    expected_metrics = read_expected(released_job)["metrics"]
    metrics = evaluate_checkpoint(released_job, checkpoint_directory, job_file)
    assert {name: metrics[name] for name in expected_metrics} == pytest.approx(expected_metrics, abs=1e-4)
    shutil.rmtree(released_job.run_directory)
    assert_job_completes(released_job, "--from", checkpoint_directory)


@pytest.mark.parametrize("released_job", ["41aa943-scheduler"], indirect=True)
def test_upgraded_run_refuses_a_changed_model_once_it_has_saved(released_job):
    assert released_job.run_training("--set=limits.max_unsaved_steps=1000").returncode == 0
    with (released_job.directory / "release_model.py").open("a") as file:
        file.write("\nfrom torch import nn, zeros\nreset = nn.Linear.reset_parameters\n")
        file.write("nn.Linear.reset_parameters = lambda self: reset(self) or self.register_buffer('new', zeros(1))\n")
    assert_refusal(released_job.run_training("--set=limits.max_unsaved_steps=1000"), "has a new tensor")


@pytest.mark.parametrize("released_job", ["3c89303-rate_hook"], indirect=True)
def test_run_whose_hook_assigns_the_rate_names_the_upgrade_step(released_job):
    path = released_job.directory / "release_model.py"
    path.write_text(path.read_text().removesuffix(RATE_HOOK_UPGRADE))
    assert_refusal(released_job.run_training(), "owns_learning_rate=True")
    metrics = evaluate_checkpoint(released_job, released_job.directory / "checkpoint", released_job.job_file)
    assert metrics["loss"] == pytest.approx(read_expected(released_job)["metrics"]["loss"], abs=1e-4)
