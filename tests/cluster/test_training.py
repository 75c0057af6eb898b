"""Whole jobs without faults, and input that must be refused."""

import math
import re

import numpy as np
import pytest

from kinetic import api
from kinetic.errors import ConfigError
from kinetic.job.record import open_job_dataset
from kinetic.protocol.ledger import decode_ids
from tests.cluster.support import assert_refusal, hash_files, read_manifest, run_command, write_shards


def assert_finished(job, microbatch_count):
    """Assert that each stage's ledgers hold every batch, and that the step records hold each one once."""
    with job.check_promises() as report:
        pass
    assert report["is_complete"]
    assert read_manifest(job.final_directory)["microbatch_count"] == microbatch_count


@pytest.mark.parametrize("rule", ["synthetic", "backprop", "delayed"])
def test_each_rule_learns_over_several_epochs_with_an_uneven_last_microbatch(create_job, tmp_path, rule):
    data_directory = write_shards(tmp_path / "data", frame_count=1605)  # 100 microbatches of 16 frames and one of 5
    settings = {"training.rule": rule, "data.path": data_directory, "training.epochs": 7}
    settings |= {"training.learning_rate": 5e-3, "limits.max_staleness_steps": 16, "cluster.commit_seconds": 0.02}
    job = create_job(settings, None)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    assert_finished(job, 707)
    assert run_command("audit", job.run_directory).returncode == 0
    metrics = api.evaluate_checkpoint(job.final_directory, data_directory)
    assert metrics["loss"] < math.log(4) / 2 and metrics["accuracy"] > 0.75


@pytest.mark.parametrize(
    ("rule", "stage_count", "replica_count", "microbatch_count"),
    [("synthetic", 5, 1, 2), ("backprop", 4, 2, 3), ("delayed", 3, 1, 1), ("synthetic", 1, 1, 9)],
)
def test_api_finishes_a_tiny_job(create_job, rule, stage_count, replica_count, microbatch_count):
    settings = {"training.rule": rule, "model.stages": stage_count, "cluster.replicas": replica_count}
    job = create_job(settings, microbatch_count)
    assert api.train_model(job.job_file, job.run_directory) == job.final_directory
    assert_finished(job, microbatch_count)
    assert math.isfinite(api.evaluate_checkpoint(job.final_directory)["loss"])


def test_finished_run_is_unchanged_by_a_rerun_and_refuses_another_shape_or_data(create_job, tmp_path):
    job = create_job({"data.path": write_shards(tmp_path / "data", 320), "cluster.replicas": 1}, 20)
    api.train_model(job.job_file, job.run_directory)
    final_hashes = hash_files(job.final_directory)
    assert api.train_model(None, job.run_directory) == job.final_directory
    assert hash_files(job.final_directory) == final_hashes
    run_hashes = hash_files(job.run_directory)
    assert_refusal(job.run_training("--set", "model.width=24"), "model.width is 24 but was 16")
    for override, expected_text in [
        ("model.stages=4", "model.stages"),
        ("training.rule=delayed", "training.rule"),
        ("training.seed=1", "training.seed"),
        ("data.microbatch_frames=8", "data.microbatch_frames"),
        (f"data.path={write_shards(tmp_path / 'other', 320, seed=1)}", "differs from the data"),
    ]:
        with pytest.raises(ConfigError, match=expected_text):
            api.train_model(job.job_file, job.run_directory, overrides=[override])
    assert hash_files(job.run_directory) == run_hashes


@pytest.mark.parametrize(
    ("settings", "expected_text"),
    [
        ({"training.learning_rat": 0.1}, "learning_rat"),
        ({"model.width": "wide"}, "model.width"),
        ({"limits.buffer_bytes": "4KiB"}, "limits.buffer_bytes"),
        ({"data.path": "missing"}, "missing"),
    ],
)
def test_bad_setting_is_refused_before_any_worker_starts(create_job, settings, expected_text):
    job = create_job(settings)
    assert_refusal(job.run_training(), expected_text)
    assert not job.run_directory.exists()


@pytest.mark.parametrize(
    ("name", "damage_file", "expected_text"),
    [
        ("features", lambda path: path.write_bytes(b""), "is empty"),
        ("features", lambda path: path.write_bytes(path.read_bytes()[:-100]), "truncated"),
        ("labels", lambda path: np.save(path, np.load(path)[:-1]), "63 labels"),
        ("labels", lambda path: np.save(path, np.load(path) - 1), "out of range"),
    ],
)
def test_bad_shard_is_refused_before_any_worker_starts(create_job, tmp_path, name, damage_file, expected_text):
    path = write_shards(tmp_path / "data", 64) / "train" / f"0000.{name}.npy"
    damage_file(path)
    job = create_job({"data.path": tmp_path / "data"})
    assert_refusal(job.run_training(), str(path), expected_text)
    assert not job.run_directory.exists()


@pytest.mark.parametrize(("rule", "value"), [("synthetic", np.nan), ("backprop", np.inf), ("synthetic", 1e30)])
def test_non_finite_input_is_located_and_never_saved(create_job, tmp_path, rule, value):
    path = write_shards(tmp_path / "data", 3200) / "train" / "0000.features.npy"
    features = np.load(path)
    np.save(path, np.where(np.arange(3200)[:, None] == 1234, value, features).astype(np.float32))
    job = create_job({"data.path": tmp_path / "data", "training.rule": rule, "cluster.replicas": 1}, 200)
    result = job.run_training()
    assert result.returncode == 1 and "Traceback" not in result.stderr
    location = re.search(r"stage 0: microbatch (\d+) to (\d+)", result.stderr)
    assert location, result.stderr
    ids = range(int(location[1]), int(location[2]) + 1)
    assert np.isfinite(value) or f"{path} has the value {value} in row 1234" in result.stderr
    np.save(path, np.nan_to_num(np.load(path), nan=1e30))
    assert not (open_job_dataset(job.run.config).read_microbatches(ids).features < 1e9).all()
    for log_path in job.run_directory.rglob("log.jsonl"):
        assert log_path.read_text().count("serving stage") == 1
    commits = job.assert_saved_versions_are_finite()
    assert not any(ids.start // len(ids) in decode_ids(commit.state.applied) for commit in commits.values())

    np.save(path, features)
    api.train_model(job.job_file, job.run_directory)
    assert_finished(job, 200)
