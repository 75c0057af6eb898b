"""A range of tar shards that has no sample trains nothing, and every sample is trained once an epoch."""

import numpy as np
import pytest

from kinetic import api
from kinetic.job.record import open_job_dataset
from kinetic.storage.checkpoint_format import Checkpoint
from tests.tar_support import write_shards

SAMPLE_COUNT, EPOCH_COUNT = 100, 2
SOURCE = """
import io

import numpy as np
import torch
from torch import nn

from kinetic.data import Corpus, WebDatasetShards
from kinetic.pytorch import Pipeline


def decode_sample(sample):
    features = np.load(io.BytesIO(sample["npy"]))
    features[0] /= 128
    return features, np.full(len(features), int(sample["txt"]))


def build_corpus(pattern):
    shards = WebDatasetShards(pattern, decode_sample)
    return Corpus(shards, shards, class_count=4)


class CountingLayer(nn.Linear):
    def __init__(self, input_width, output_width):
        super().__init__(input_width, output_width)
        self.register_buffer("counts", torch.zeros(100, dtype=torch.int64))

    def forward(self, values):
        numbers = (128 * values[:, 0, 0]).round().long().clamp(0, 99)
        if self.training:
            self.counts += numbers.bincount(minlength=100)
        return super().forward(values)


def build_model():
    return Pipeline([CountingLayer(64, 8), nn.Linear(8, 8), nn.Linear(8, 4)], pass_lengths=False)
"""


@pytest.mark.parametrize(
    "changes",
    [
        {"model.factory": "tar_recipe:build_model", "cluster.replicas": 1, "training.microbatches_per_step": 1},
        {"model.factory": "tar_recipe:build_model", "cluster.replicas": 1, "training.rule": "backprop"},
        {"cluster.replicas": 2},
    ],
    ids=["synthetic", "backprop", "built-in"],
)
def test_each_sample_is_trained_once_an_epoch(create_job, tmp_path, monkeypatch, changes):
    write_shards(tmp_path, SAMPLE_COUNT, long_number=37)
    settings = {"data.factory": "tar_recipe:build_corpus", "data.arguments.pattern": f"{tmp_path}/*.tar"}
    settings |= {"data.microbatch_frames": 1, "data.bucket_clips": False, "training.epochs": EPOCH_COUNT}
    job = create_job(settings | {"cluster.batch_microbatches": 1} | changes, None)
    (job.directory / "tar_recipe.py").write_text(SOURCE)
    final = Checkpoint(api.train_model(job.job_file, job.run_directory))
    job.assert_audit_passes()
    monkeypatch.syspath_prepend(job.directory)
    dataset = open_job_dataset(job.run.config)
    assert not all(dataset.read_training_batch(range(index, index + 1)) for index in range(dataset.microbatch_count))
    if "model.factory" in changes:
        assert np.array_equal(final.parameters["0.counts"], [EPOCH_COUNT] * SAMPLE_COUNT)
