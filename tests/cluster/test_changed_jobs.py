"""A running job's checkpoint is restored with other stages and another microbatch size."""

import numpy as np
import pytest

from kinetic import api
from kinetic.job.record import open_job_dataset
from kinetic.protocol.ledger import decode_ids
from kinetic.storage.checkpoint_format import Checkpoint
from tests.cluster.support import THROTTLED, assert_refusal, read_manifest, write_shards
from tests.cluster.test_checkpoints import list_trained_ids

FRAME_COUNT = 4000
MODEL = """
from torch import nn

def build_model(feature_count, class_count):
    blocks = (nn.Sequential(nn.Linear(16, 16), nn.BatchNorm1d(16), nn.ReLU()) for _ in range(3))
    return nn.Sequential(nn.Linear(feature_count, 16), *blocks, nn.Linear(16, class_count))
"""


def export_undrained_checkpoint(job):
    launcher = job.start_training()
    job.wait_for_progress()
    directories = (job.export_checkpoint(f"checkpoint{index}") for index in range(20))
    directory = next(directory for directory in directories if not read_manifest(directory)["is_drained"])
    launcher.kill_group()
    return directory


def count_epochs(checkpoint):
    return checkpoint.manifest.microbatch_count * 16 // FRAME_COUNT + 2


def test_built_in_model_continues_with_larger_microbatches_and_replays_its_feedback(create_job, tmp_path):
    settings = {"data.path": write_shards(tmp_path / "shards", FRAME_COUNT), "cluster.replicas": 1, **THROTTLED}
    checkpoint = Checkpoint(export_undrained_checkpoint(create_job(settings | {"training.epochs": 10**4}, None)))
    settings |= {"training.epochs": count_epochs(checkpoint), "data.microbatch_frames": 56}
    result = create_job(settings | {"model.stages": 4}, None).run_training("--from", checkpoint.directory)
    assert_refusal(result, "model.stages is 4 but was 3, and the built-in model has one block a stage")

    job = create_job(settings, None)
    api.train_model(job.job_file, job.run_directory, from_checkpoint=checkpoint.directory)
    job.assert_audit_passes()
    dataset, commit = open_job_dataset(job.run.config), job.run.read_commit_records()[0].commit
    ids = sorted(list_trained_ids(job, 0, commit, "applied"))
    assert ids == list(range(checkpoint.manifest.microbatch_count, dataset.microbatch_count))
    earlier = open_job_dataset(checkpoint.manifest.job.config).read_microbatches(range(ids[0]))
    features = np.concatenate([earlier.features, dataset.read_microbatches(range(ids[0], ids[-1] + 1)).features])
    assert np.unique(features, axis=0, return_counts=True)[1].tolist() == [count_epochs(checkpoint)] * FRAME_COUNT


def list_lacking_ids(checkpoint, names):
    """Return the microbatches whose true gradient any parameter of `names` lacks."""
    plan, batches = checkpoint.manifest.job.plan, set()
    for stage, entry in enumerate(checkpoint.manifest.stages[:-1]):
        if set(names) & set(entry.parameter_names):
            state = checkpoint.get_state(stage)
            batches.update(decode_ids(state.applied) - decode_ids(state.fed_back))
    return [microbatch_id for batch in sorted(batches) for microbatch_id in plan.get_microbatch_ids(batch)]


@pytest.mark.parametrize("stage_count", [3, 1])
def test_pytorch_model_continues_with_other_stages(create_job, tmp_path, stage_count):
    settings = {"data.path": write_shards(tmp_path / "shards", FRAME_COUNT), "cluster.replicas": 1, **THROTTLED}
    settings |= {"model.factory": "model:build_model", "model.stages": 4, "cluster.move_workers": False}
    first_job = create_job(settings | {"training.epochs": 10**4}, None)
    (first_job.directory / "model.py").write_text(MODEL)
    checkpoint = Checkpoint(export_undrained_checkpoint(first_job))

    epoch_count = max(count_epochs(checkpoint), 4)  # The accuracy must not depend on when the checkpoint was taken.
    settings |= {"training.epochs": epoch_count, "data.microbatch_frames": 24, "model.stages": stage_count}
    job = create_job(settings, None)
    (job.directory / "model.py").write_text(MODEL)
    final = Checkpoint(api.train_model(job.job_file, job.run_directory, from_checkpoint=checkpoint.directory))
    job.assert_audit_passes()
    count = final.manifest.microbatch_count
    for stage, record in job.run.read_commit_records().items():
        ids = list(range(checkpoint.manifest.microbatch_count, count))
        expected = list_lacking_ids(checkpoint, final.manifest.stages[stage].parameter_names) + ids
        applied, fed_back = (
            sorted(list_trained_ids(job, stage, record.commit, name)) for name in ("applied", "fed_back")
        )
        assert (applied, fed_back) == ((expected, []) if stage == stage_count - 1 else (ids, expected))
        assert (
            final.get_stage(stage)[1]["optimizer/counts"].min() > len(ids) / 4 + 1
        )  # It includes the first run's steps.
    assert [final.parameters[f"{index}.1.num_batches_tracked"] for index in (1, 2, 3)] == [count] * 3
    assert api.evaluate_checkpoint(final.directory)["accuracy"] > 0.88
