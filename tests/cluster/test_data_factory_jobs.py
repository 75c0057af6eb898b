"""Jobs whose data comes from `data.factory`, on real worker processes."""

import json
import re

import pytest

from tests.cluster.support import assert_refusal, run_command

pytest.importorskip("torch")

RECIPE_SOURCE = """
import os

import torch
from torch import nn

from kinetic.data import Corpus


class Sequences(torch.utils.data.Dataset):
    def __init__(self, count):
        self.count = count

    def __len__(self):
        return self.count

    def __getitem__(self, index):
        tokens = torch.randint(12, (5 + index % 9,))
        return tokens, tokens % 3


def build_tokens(count):
    return Corpus(Sequences(count), Sequences(20), class_count=3)


def build_frames(count):
    features = torch.randn(count, 6)
    frames = torch.utils.data.TensorDataset(features, features[:, :3].argmax(1))
    return Corpus(*torch.utils.data.random_split(frames, [0.9, 0.1]))


def build_invalid(count, is_missing):
    features, labels = torch.randn(count, 6), torch.arange(count) % 3
    features[301, 0], labels[301] = (torch.nan, 0) if is_missing else (0, 7)
    examples = list(zip(features, labels))
    return Corpus(examples, examples[:20], class_count=3)


def build_unrepeatable(count):
    return Corpus(Sequences(count + os.getpid() % 1000), Sequences(20), class_count=3)


def build_short_clip(count):
    examples = [(torch.randn(3 if index == 23 else 30, 8), index % 3) for index in range(count)]
    return Corpus(examples, examples[:20], class_count=3)


class Classifier(nn.Conv1d):
    def forward(self, values):
        return super().forward(values.transpose(1, 2)).mean(2)


def build_convolution(class_count):
    from kinetic.pytorch import Pipeline

    return Pipeline([nn.Linear(8, 8), Classifier(8, class_count, 5)], pass_lengths=False)


def build_model(class_count):
    from kinetic.pytorch import Pipeline

    return Pipeline([nn.Embedding(12, 8), nn.Linear(8, class_count)], pass_lengths=False)
"""


@pytest.fixture
def create_recipe_job(create_job):
    def create(factory, settings):
        defaults = {"data.factory": f"recipe:{factory}", "data.arguments.count": 400, "training.learning_rate": 0.03}
        job = create_job(defaults | {"model.stages": 2, "training.epochs": 8} | settings, None)
        (job.directory / "recipe.py").write_text(RECIPE_SOURCE)
        return job

    return create


@pytest.mark.parametrize(
    ("factory", "settings"),
    [("build_tokens", {"model.factory": "recipe:build_model"}), ("build_frames", {"data.arguments.count": 4000})],
)
def test_job_trains_on_the_corpus_of_a_factory(create_recipe_job, factory, settings):
    job = create_recipe_job(factory, settings)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()
    assert json.loads(run_command("evaluate", job.final_directory, "--json").stdout)["accuracy"] > 0.8


def test_factory_that_differs_between_processes_is_refused(create_recipe_job):
    result = create_recipe_job("build_unrepeatable", {"model.factory": "recipe:build_model"}).run_training()
    assert result.returncode != 0
    assert "returned other examples or tokens" in " ".join(result.stderr.split())


def test_resume_with_other_feature_values_is_refused(create_recipe_job):
    job = create_recipe_job("build_frames", {"training.epochs": 1, "cluster.replicas": 1})
    assert job.run_training().returncode == 0
    (job.directory / "recipe.py").write_text(RECIPE_SOURCE.replace("torch.randn(", "3 * torch.randn("))
    assert_refusal(job.run_training(), "differs from the data that was trained on")


def test_built_in_model_refuses_tokens(create_recipe_job):
    result = create_recipe_job("build_tokens", {}).run_training()
    assert result.returncode != 0 and "Traceback" not in result.stderr
    assert "model.factory" in result.stderr


@pytest.mark.parametrize("is_missing", [True, False])
def test_invalid_example_does_not_advise_a_lower_learning_rate(create_recipe_job, is_missing):
    job = create_recipe_job("build_invalid", {"data.arguments.is_missing": is_missing, "data.microbatch_frames": 2})
    result = run_command("train", job.job_file, "--run-dir", job.directory / "run")
    assert result.returncode == 1 and "the job failed at stage 0" in result.stderr and "train[301]" in result.stderr
    assert "Correct the cause" in result.stderr and "learning_rate" not in result.stderr


def test_exception_of_a_later_stage_names_the_examples_and_not_the_learning_rate(create_recipe_job):
    job = create_recipe_job(
        "build_short_clip", {"model.factory": "recipe:build_convolution", "cluster.batch_microbatches": 1}
    )
    result = run_command("train", job.job_file, "--run-dir", job.directory / "run")
    assert result.returncode == 1 and "the job failed at stage 1" in result.stderr and "Kernel size" in result.stderr
    assert re.search(r"forward pass of microbatch \d+, .*: train\[23\] \(length 3\)", result.stderr)
    assert "Correct the cause" in result.stderr and "learning_rate" not in result.stderr


DATABASE_RECIPE_SOURCE = """
import sqlite3

import torch

from kinetic.data import Corpus

torch.library.define("recipe::identity", "(Tensor values) -> Tensor")  # A second import would fail.
connection = sqlite3.connect(":memory:")


class Rows:
    def __len__(self):
        return 300

    def __getitem__(self, index):
        (label,) = connection.execute("select ? % 3", [index]).fetchone()
        return torch.eye(3)[label] + 0.1 * torch.randn(3), label


def build_data(count):
    return Corpus(Rows(), Rows())


def build_model():
    return [torch.nn.Linear(3, 8), torch.nn.Linear(8, 3)]
"""


@pytest.mark.parametrize("settings", [{}, {"model.factory": "recipe:build_model"}])
def test_job_trains_on_a_connection_that_an_import_opens(create_recipe_job, settings):
    job = create_recipe_job("build_data", settings | {"cluster.replicas": 1})
    (job.directory / "recipe.py").write_text(DATABASE_RECIPE_SOURCE)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    assert json.loads(run_command("evaluate", job.final_directory, "--json").stdout)["accuracy"] > 0.9
