"""Open bugs of the changelog's upgrade steps."""

import tarfile

import pytest

from kinetic.config import load_config
from tests.cluster.support import run_command
from tests.cluster.test_compatibility import FIXTURE_DIRECTORY
from tests.known_bugs.support import PromiseError, check_promise


@pytest.mark.xfail(strict=True, raises=PromiseError, reason="bug 111: predictor.hidden_width makes a resume fail")
def test_narrow_run_of_480e38d_resumes_with_its_old_head_width(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "480e38d.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    job_file = tmp_path / "dense" / "job.toml"
    width = load_config(job_file).model.width
    assert width < 64
    options = f"--set=predictor.hidden_width={width}", "--set=limits.max_unsaved_steps=1000"
    result = run_command("train", job_file, "--run-dir", job_file.with_name("run"), *options)
    check_promise("predictor.hidden_width is" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
