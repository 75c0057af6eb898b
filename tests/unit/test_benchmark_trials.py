"""Tiny real runs of the benchmark's trials. They check results, never speed."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from pyroaring import BitMap

from benchmarks.clips import write_pareto_clips
from benchmarks.compare import expand_suite, load_suites
from benchmarks.quality.tasks import DepthTask
from benchmarks.runner import run_trial
from benchmarks.schedules import draw_slow_link
from benchmarks.snapshots import SnapshotRecorder
from benchmarks.task_shards import PURPOSES, write_task_shards
from benchmarks.trial import KINETIC_RULES, Placement, Trial, build_job
from kinetic import api
from kinetic.backends.dense.stage import select_frames
from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.protocol.ledger import encode_ids
from tests.etcd import HOST, EtcdCluster, reserve_port

FRAME_COUNT, CLIP_FRAMES = 20_000, 100


def create_trial(system, **fields):
    return Trial(system, stages=2, width=16, total_frames=16_384, learning_rate=0.01, snapshot_count=4, **fields)


def run_cluster_trial(trial, store="", credentials=""):
    with reserve_port() as reservation, ThreadPoolExecutor(trial.process_count + 1) as pool:
        port, ranks = reservation.getsockname()[1], range(trial.process_count + 1)
        results = list(
            pool.map(lambda rank: run_trial(trial, 300, Placement(rank, HOST, port, store, credentials)), ranks)
        )
    assert [result.error for result in results] == [None] * len(ranks)
    return results[-1]


@pytest.fixture
def shard_directory(tmp_path):
    """Shards with one context frame on each side, in which a frame's label is the sign of its feature."""
    directory = tmp_path / "frames"
    clips = np.random.default_rng(0).standard_normal((FRAME_COUNT // CLIP_FRAMES, CLIP_FRAMES), np.float32)
    arrays = {
        "features": np.pad(clips, ((0, 0), (1, 1)), mode="edge").reshape(-1, 1),
        "labels": (clips.ravel() > 0).astype(np.int32),
        "lengths": np.full(len(clips), CLIP_FRAMES),
        "window_starts": np.arange(FRAME_COUNT) + 2 * (np.arange(FRAME_COUNT) // CLIP_FRAMES),
    }
    for split in ("train", "validation"):
        (directory / split).mkdir(parents=True)
        for name, array in arrays.items():
            np.save(directory / split / f"0000.{name}.npy", array)
    (directory / "metadata.json").write_text('{"format_version": 1, "context_frames": 1}')
    return directory


@pytest.mark.parametrize("name", load_suites())
def test_suite_has_valid_job_settings(name):
    trials = [trial for _, trial in expand_suite(load_suites()[name])]
    configs = [msgspec.convert(build_job(trial), api.JobConfig) for trial in trials]
    assert {config.training.rule for config in configs} >= {trial.system for trial in trials} & set(KINETIC_RULES)


def test_snapshot_aligns_stages_and_waits_for_the_slowest():
    def fetch_versions(commits):
        return {stage: {f"model/{stage}": commit.count} for stage, commit in commits.items() if commit.count != 3}

    def record_counts(*counts):
        states = [SimpleNamespace(applied=encode_ids(BitMap(range(count)))) for count in counts]
        commits = [SimpleNamespace(state=state, count=count) for state, count in zip(states, counts, strict=True)]
        recorder.record_commits(
            {stage: SimpleNamespace(commit=commit, replicas=()) for stage, commit in enumerate(commits)}
        )
        return [parameters for _, parameters in recorder.snapshots]

    run = SimpleNamespace(plan=SimpleNamespace(stage_count=2, batch_count=6), fetch_versions=fetch_versions)
    recorder = SnapshotRecorder(run, 0.0, 2)
    assert record_counts(4, 0) == []
    assert record_counts(6, 3) == []  # the second stage's version cannot be fetched
    assert record_counts(6, 5) == [{"0": 4, "1": 5}]
    assert not recorder.is_finished
    assert record_counts(6, 6) == [{"0": 4, "1": 5}, {"0": 6, "1": 6}]
    assert recorder.is_finished


def test_pareto_clips_keep_each_frame_with_its_label(shard_directory, tmp_path):
    write_pareto_clips(shard_directory, tmp_path / "clips", 16, seed=0)
    settings = DataSettings(path=str(tmp_path / "clips"), microbatch_frames=16, unit="clips")
    dataset = open_dataset(settings, seed=0, total_frames=None, epochs=1)
    batch = dataset.read_microbatches(range(dataset.microbatch_count))
    assert batch.lengths.mean() == pytest.approx(16, abs=0.1)
    assert batch.lengths.max() > 10 * np.median(batch.lengths)
    np.testing.assert_array_equal(batch.labels, batch.features[..., 1] > 0)


def test_task_shards_share_no_rows(tmp_path):
    for purpose in PURPOSES:
        write_task_shards("depth", purpose, 1000, tmp_path / purpose)
    rows = np.concatenate([np.load(path) for path in tmp_path.glob("*/*/*.features.npy")])
    assert len(np.unique(rows, axis=0)) == len(rows) == 2 * (1000 + 32_768)


def test_pareto_clips_of_task_shards_keep_labels(tmp_path):
    write_task_shards("depth", "tune", 1000, tmp_path / "frames")
    write_pareto_clips(tmp_path / "frames", tmp_path / "clips", 16, seed=0)
    settings = DataSettings(path=str(tmp_path / "clips"), microbatch_frames=16, unit="clips")
    batch = select_frames(open_dataset(settings, seed=0, total_frames=None, epochs=1).read_microbatches(range(8)))
    np.testing.assert_array_equal(batch.labels, DepthTask(0, 1, 1).compute_labels(batch.features))


def test_kinetic_trial_trains_on_pareto_clips(shard_directory):
    result = run_trial(create_trial("synthetic", lag="clip_lengths", data_path=str(shard_directory)))
    assert result.error is None
    assert result.frame_count % 64  # the clips' frames are counted, not whole microbatches
    assert result.final_loss < 0.4


def test_kinetic_trial_on_cluster_records_audited_curve(shard_directory, tmp_path):
    api.create_credentials(tmp_path / "credentials")
    trial = create_trial("synthetic", lag="mild", data_path=str(shard_directory))
    with EtcdCluster(tmp_path / "etcd") as etcd:
        result = run_cluster_trial(trial, etcd.build_url(), str(tmp_path / "credentials"))
    assert len(result.curve) == 4
    assert result.final_loss < 0.4


def test_etcd_trial_has_its_slow_link(shard_directory):
    fields = {"data_path": str(shard_directory), "overrides": {"cluster.move_workers": False}}  # No standby avoids it.
    result = run_trial(create_trial("backprop", uses_etcd=True, lag="slow_link", **fields))
    assert result.error is None
    assert result.metrics["step_ms"] > 0.9 * 1000 * draw_slow_link("slow_link", 2, seed=0).round_trip_s
    assert result.final_loss < 0.4


def test_pipeline_on_cluster_has_same_losses_as_single_process():
    pytest.importorskip("torch")
    expected = run_trial(create_trial("single_process"))
    result = run_cluster_trial(create_trial("pipeline"))
    assert [loss for _, loss in result.curve] == pytest.approx([loss for _, loss in expected.curve], abs=1e-3)


def test_data_parallel_has_same_losses_as_single_process():
    pytest.importorskip("torch")
    expected, result = (run_trial(create_trial(name, replicas=3)) for name in ("single_process", "data_parallel"))
    assert [loss for _, loss in result.curve] == pytest.approx([loss for _, loss in expected.curve], abs=3e-3)


def test_peer_learns_like_kinetic_backprop_with_the_same_optimizer():
    pytest.importorskip("torch")
    overrides = {"training.optimizer": "soap", "training.whitening": True}
    expected, result = (run_trial(create_trial(name, overrides=overrides)) for name in ("backprop", "single_process"))
    assert result.final_loss == pytest.approx(expected.final_loss, rel=0.02)


def test_diloco_that_averages_every_step_without_momentum_learns_from_every_rank():
    pytest.importorskip("torchft")
    fields = {"sync_steps": 1, "outer_learning_rate": 1.0, "outer_momentum": 0.0, "join_timeout_s": 120.0}
    expected, result = run_trial(create_trial("single_process")), run_trial(create_trial("diloco", **fields))
    assert result.error is None
    assert result.frame_count == expected.frame_count
    assert [loss for _, loss in result.curve] == pytest.approx([loss for _, loss in expected.curve], rel=0.05)
