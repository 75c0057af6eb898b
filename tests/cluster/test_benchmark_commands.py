"""A tiny run of each benchmark command that the docs name. The results are checked for their form, not their speed."""

import io
import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import numpy as np
import pytest
import soundfile
import torch

from tests.cluster.support import TIMEOUT_SECONDS, wait_until, write_shards

ROOT_DIRECTORY = Path(__file__).parents[2]
TINY_TRIAL = "stages=3 width=16 total_frames=16384 snapshot_count=2"
TINY_CONFORMER = [
    *("digits.tar", "deep_conformer", "--data-fraction=0.005", "--set=model.stages=3"),
    *("--set=model.arguments={width=16, block_count=3}", "--set=training.total_frames=12640"),
]
NEEDS_NAMESPACES = pytest.mark.skipif(
    os.geteuid() != 0 or not (shutil.which("ip") and shutil.which("etcd") and Path("/dev/net/tun").exists()),
    reason="needs root, ip, etcd and /dev/net/tun",
)
NEEDS_CUDA = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")


def create_case(module, arguments, expected_pattern, marks=()):
    return pytest.param(module, arguments, expected_pattern, marks=marks, id=module)


CASES = [
    create_case("audit_speed", ["run", "--microbatches=8000", "--steps=100", "--processes=1"], "verified: True"),
    create_case("bare_passes", ["job.toml", "--seconds=0"], r'"microbatches_per_second": [\d.]+'),
    create_case(
        "compare", ["--repeats=1", f"--grid=system=synthetic,pipeline {TINY_TRIAL}"], r"pipeline, lag none: duration_s="
    ),
    create_case("data_checks", ["recordings", "--seconds=0.01", "--scale=0.01"], r"files, 150, augmented \| [\d.]+-"),
    create_case("detection", ["--methods", "sleep", "--stages=2", "--episodes=1"], r"sleep \| [01] of 1 "),
    create_case("duty_cycle", ["--repeats=1"], r"factor 10.0: [\d.]+% of nominal"),
    create_case(
        "elastic",
        [
            "steady=4",
            "double=2",
            "--stages=3",
            "--replicas=1",
            "--width=16",
            "--microbatch-frames=16",
            "--warm-up-seconds=0",
        ],
        r"double \| 6 .*\n.*audit passed",
    ),
    create_case("link_throughput", ["--payload-bytes=100000"], r"tls: [\d.]+ GB/s"),
    create_case("plan_accuracy", ["model.stages=2 model.width=8", "--seconds=0.5"], r'"ratio": [\d.]+'),
    create_case("quality.device_job", ["--device=cpu", "--width=16", "--frames=16", "--batches=1"], "audit passed"),
    create_case("quality.device_stage", ["32", "1"], r"\d+% of the bare rate", NEEDS_CUDA),
    create_case("quality.kernels", ["16x16"], r"\d+% of the GEMM rate"),
    create_case("quality.large_job", ["--width=16", "--steps=8"], r"held-out loss [\d.]+; audit passed"),
    create_case("quality.large_stage", ["--width=16"], r"saved state [\d.]+ copies"),
    create_case(
        "quality.one_process",
        ["--output-directory=run", "--seconds=0.1", "--evaluations=1", "--stages=2", "--eager", "--bfloat16"],
        r'"frames": \d+, "loss": [\d.]+',
    ),
    create_case(
        "quality.suite", ["task=dense_regression length=0.02 lag=3,none"], r"dense_regression \| lag=none .*\| [\d.]+ "
    ),
    create_case("real_models", TINY_CONFORMER, r'"steps": 10, .*"frames_per_second"'),
    create_case("real_models.roofline", TINY_CONFORMER, r'"all_passes_ms": [\d.]+'),
    create_case("roofline", [f"system=synthetic {TINY_TRIAL} total_frames=300000"], r'"gemm_fraction":[\d.]+'),
    create_case(
        "slow_network",
        ["--parameters=1e3", "--stages=2", "--replicas=2", "--seconds=2", "--congestion-control=reno"],
        r'"steps": \[\d+, \d+\].*"is_audit_verified": true',
        NEEDS_NAMESPACES,
    ),
    create_case(
        "zones",
        ["declared", "--stages=2", "--replicas=2", "--microbatches=2", "--settle-seconds=1", "--seconds=1"],
        r'"goodput": \d+.*"audit_violations": 0',
        NEEDS_NAMESPACES,
    ),
    create_case("tune", ["--data=shards", f"system=single_process {TINY_TRIAL}"], r"single_process: \d\.\d"),
]
# These have their own tests below, or in test_benchmark_trials.py.
OTHER_MODULES = {
    *("quality.run", "quality.plot", "task_shards", "multi_machine.compare", "multi_machine.time_use"),
    *("multi_machine.inject", "multi_machine.timeline", "multi_machine.summarize", "multi_machine.plot"),
}


def create_command(module, *arguments):
    return [sys.executable, "-m", f"benchmarks.{module}", *map(str, arguments)]


@pytest.fixture
def run_benchmark(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("TMPDIR", str(tmp_path))

    def run(module, *arguments):
        command = create_command(module, *arguments)
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    return run


def write_digit_archive(path):
    """Write tones under the file names of the spoken digits, with one take for each split."""
    with tarfile.open(path, "w") as archive:
        for take in (0, 5, 10):
            for digit in range(10):
                file = io.BytesIO()
                soundfile.write(file, 0.5 * np.sin(np.arange(3000) * 0.2 * (digit + 1)), 8000, format="wav")
                member = tarfile.TarInfo(f"recordings/{digit}_tone_{take}.wav")
                member.size = len(file.getvalue())
                archive.addfile(member, io.BytesIO(file.getvalue()))


def test_every_documented_benchmark_has_a_test():
    paths = [ROOT_DIRECTORY / "README.md", *ROOT_DIRECTORY.glob("[deb]*/**/*.md")]
    documented = {name for path in paths for name in re.findall(r"-m benchmarks\.([\w.]+\w)", path.read_text())}
    assert "compare" in documented
    assert documented <= {case.id for case in CASES} | OTHER_MODULES


@pytest.mark.parametrize(("module", "arguments", "expected_pattern"), CASES)
def test_benchmark_prints_its_result(run_benchmark, tmp_path, module, arguments, expected_pattern):
    write_digit_archive(tmp_path / "digits.tar")
    shutil.unpack_archive(tmp_path / "digits.tar", tmp_path, filter="data")
    write_shards(tmp_path / "shards", 4096)
    (tmp_path / "job.toml").write_text("model.stages = 4\ntraining.total_frames = 4096")
    output = run_benchmark(module, *arguments)
    assert re.search(expected_pattern, output), output


def test_quality_experiment_is_recorded_and_plotted(run_benchmark, tmp_path):
    run_benchmark("quality.run", "--output=results.jsonl", "--processes=1", "task=depth stages=3 steps=72 delay=2")
    run_benchmark("quality.plot", "results.jsonl", "plot.png")
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


def test_timeline_of_a_lagging_cluster_job_is_summarized_and_plotted(
    run_benchmark, create_job, cluster_settings, tmp_path
):
    job = create_job(cluster_settings | {"model.stages": 2, "cluster.replicas": 2}, microbatch_count=2000)
    job.block_completion()
    timeline_path = tmp_path / "timeline.jsonl"
    for index in range(4):
        job.start_worker(f"machine-{index}")
    job.wait_for_replicas()
    commands = (
        create_command("multi_machine.timeline", job.job_file, timeline_path, "--period-s=0.05", "--snapshots=2"),
        create_command(
            "multi_machine.inject", job.job_file, job.directory / "machine-0/0", f"--start-time={time.time()}"
        ),
    )
    with subprocess.Popen(commands[0]) as timeline, subprocess.Popen(commands[1]) as injector:
        try:
            wait_until(lambda: timeline_path.exists() and timeline_path.read_text())
            for _ in range(3):
                job.wait_for_progress()
            job.allow_completion()
            assert timeline.wait(TIMEOUT_SECONDS) == 0
            assert injector.poll() is None
        finally:
            timeline.kill()
            injector.terminate()
    assert json.loads(run_benchmark("multi_machine.summarize", timeline_path))["goodput"] > 0
    (tmp_path / "faults.json").write_text("{}")
    run_benchmark("multi_machine.plot", timeline_path, "faults.json", "plot.png")
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")


def test_time_use_of_a_running_job_is_recorded_and_reported(run_benchmark, tmp_path):
    log_path = tmp_path / "use.jsonl"
    log_path.touch()

    def has_whole_interval():
        lines = map(json.loads, log_path.read_text().split("\n")[:-1])
        return any(line["time"] - line["times"].get("first pass", line["time"]) > 6 for line in lines)

    settings = "--set=model.stages=2", "--set=model.width=16", "--set=training.total_frames=10000000000"
    command = create_command("multi_machine.time_use", "record", log_path, "train", "--run-dir=run", *settings)
    with subprocess.Popen(command, cwd=tmp_path) as process:
        try:
            wait_until(has_whole_interval)
        finally:
            process.terminate()
    output = run_benchmark("multi_machine.time_use", "report", log_path)
    assert re.search(r"\| first pass \| [\d.]+ \|", output), output
    assert float(re.search(r"\| passes \| ([\d.]+) \|", output)[1]) > 0
