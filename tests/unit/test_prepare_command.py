"""`kinetic prepare` as a process: its output, its parallelism and its interruption."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pytest
import soundfile

from kinetic.data.datasets import validate_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import DataError

EXAMPLE_SCRIPT = Path(__file__).parents[2] / "examples/spoken_digits/write_manifests.py"
PREPARE_COMMAND = [sys.executable, "-c", "from kinetic.cli import main; main()", "prepare"]


@pytest.fixture
def manifests(tmp_path):
    generator = np.random.default_rng(0)
    for digit in range(10):
        for take in range(4, 12):
            soundfile.write(tmp_path / f"{digit}_speaker_{take}.wav", generator.uniform(-0.3, 0.3, 4000), 8000)
    subprocess.run([sys.executable, EXAMPLE_SCRIPT, tmp_path, tmp_path / "manifests"], check=True)
    return tmp_path / "manifests"


def run_prepare(manifest, output_directory, *options):
    command = [*PREPARE_COMMAND, manifest, "--output", output_directory, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


@pytest.mark.parametrize(("name", "class_count"), [("clips.csv", 10), ("frames.jsonl", 30), ("transcripts.jsonl", 16)])
def test_example_manifests_are_prepared(manifests, tmp_path, name, class_count):
    result = run_prepare(manifests / name, tmp_path / "shards")
    assert result.returncode == 0, result.stderr
    assert "train: 70 clips, 3,360 frames\nvalidation: 10 clips, 480 frames" in result.stdout
    assert "70/70" in result.stderr
    assert validate_dataset(DataSettings(path=str(tmp_path / "shards"))).class_count == class_count


def test_output_is_independent_of_the_process_count(manifests, tmp_path):
    for count in ("1", "2"):
        result = run_prepare(
            manifests / "clips.csv", tmp_path / count, "--augmented-copies=5", "--process-count", count
        )
        assert result.returncode == 0, result.stderr
    assert read_files(tmp_path / "1") == read_files(tmp_path / "2")


def test_existing_output_is_left_unchanged(manifests):
    expected = read_files(manifests)
    result = run_prepare(manifests / "clips.csv", manifests)
    assert result.returncode != 0
    assert "is not empty" in " ".join(result.stderr.split())
    assert "Traceback" not in result.stderr
    assert read_files(manifests) == expected


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_no_dataset_and_no_process(manifests, tmp_path, signal_number):
    manifest, output_directory = manifests / "clips.csv", tmp_path / "shards"
    command = [*PREPARE_COMMAND, manifest, "--output", output_directory, "--augmented-copies=1000", "--process-count=2"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: any(output_directory.glob(".*/train*/*.features.npy")))
            children = psutil.Process(process.pid).children()
            os.kill(process.pid, signal.SIGSTOP)
            assert "another prepare" in " ".join(run_prepare(manifest, output_directory).stderr.split())
            os.kill(process.pid, signal_number)
            process.send_signal(signal.SIGCONT)
            assert process.wait(60) != 0
        finally:
            process.kill()
    assert len(children) >= 2
    wait_until(lambda: not any(map(is_running, children)))
    for directory in (output_directory, *output_directory.glob(".*")):
        with pytest.raises(DataError, match="is not a directory"):
            validate_dataset(DataSettings(path=str(directory)))
    assert run_prepare(manifest, output_directory).returncode == 0
    assert sorted(path.name for path in output_directory.iterdir()) == ["metadata.json", "train", "validation"]
