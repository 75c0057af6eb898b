"""Run directories and checkpoints that commit 069e239 wrote. `create_release_fixture.py` generated the archive."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from kinetic import api
from tests.cluster.create_release_fixture import MICROBATCH_COUNT, SETTINGS_BY_MODEL
from tests.cluster.support import read_manifest

ARCHIVE_PATH = Path(__file__).parent / "fixtures" / "069e239.tar.xz"


@pytest.fixture(params=SETTINGS_BY_MODEL)
def released_job(request, create_job, tmp_path, monkeypatch):
    """Return a job whose directory holds the killed `run`, its earlier `checkpoint`, and `expected.json`."""
    job = create_job(SETTINGS_BY_MODEL[request.param], MICROBATCH_COUNT)
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    shutil.copytree(tmp_path / request.param, job.directory, dirs_exist_ok=True)
    monkeypatch.syspath_prepend(job.directory)
    return job


def read_expected(job):
    return json.loads((job.directory / "expected.json").read_text())


def assert_job_completes(job, *arguments):
    result = job.run_training("--set=limits.max_unsaved_steps=1000", *arguments)
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()
    assert read_manifest(job.final_directory)["microbatch_count"] == MICROBATCH_COUNT
    assert api.evaluate_checkpoint(job.final_directory)["loss"] < read_expected(job)["metrics"]["loss"]


def test_interrupted_run_reports_the_same_status_and_resumes(released_job):
    expected, status = read_expected(released_job), released_job.get_status()
    assert status["completed_microbatches"] == expected["completed_microbatches"]
    assert status["saved_microbatches"] == expected["saved_microbatches"]
    assert [stage["saved_step"] for stage in status["stages"]] == expected["saved_steps"]
    released_job.assert_audit_passes()
    assert_job_completes(released_job)


def test_checkpoint_evaluates_to_the_same_metrics_and_restores(released_job):
    checkpoint_directory = released_job.directory / "checkpoint"
    expected_metrics = read_expected(released_job)["metrics"]
    assert api.evaluate_checkpoint(checkpoint_directory) == pytest.approx(expected_metrics, abs=1e-4)
    shutil.rmtree(released_job.run_directory)
    assert_job_completes(released_job, "--from", checkpoint_directory)
