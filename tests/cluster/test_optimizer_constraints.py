"""The rule's additions keep a hook's bounds and an optimizer's weight decay on running workers (bugs 960 and 1063)."""

import numpy as np
from safetensors.numpy import load_file

from kinetic.storage.checkpoint_format import MODEL_NAME
from tests.cluster.support import MICROBATCH_FRAMES, write_shards

SOURCE = """
import torch
from torch import nn
from kinetic.data import Corpus
from kinetic.pytorch import Pipeline

BOUNDS = torch.linspace(0.05, 0.3, 96).reshape(12, 8)


class BoundedLinear(nn.Linear):
    def forward(self, values):
        assert (self.weight.abs() <= BOUNDS).all()
        return super().forward(values)


def build_bounded_model(class_count):
    def create_optimizer(parameters, learning_rate):
        optimizer = torch.optim.AdamW(parameters.values(), learning_rate)
        if "0.weight" in parameters:
            optimizer.register_step_post_hook(lambda *_: parameters["0.weight"].data.clamp_(-BOUNDS, BOUNDS))
        return optimizer

    layer = BoundedLinear(8, 12)
    nn.init.uniform_(layer.weight, -0.04, 0.04)
    return Pipeline([layer, nn.Linear(12, class_count)], create_optimizer=create_optimizer, verify_passes=False)


class RegularizedSgd(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                parameter -= group["lr"] * (parameter.grad + parameter)


def build_regularized_model():
    create_optimizer = lambda parameters, rate: RegularizedSgd(parameters.values(), {"lr": rate})
    return Pipeline([nn.Linear(8, 2, bias=False)], create_optimizer=create_optimizer)


def build_regression():
    features = torch.randn(2304, 8, generator=torch.Generator().manual_seed(0)) * torch.tensor([4] + [1] * 7)
    examples = list(zip(features, features[:, :2] + features[:, 2:4]))
    return Corpus(examples[:2048], examples[2048:])
"""


def run_training(create_job, settings, microbatch_count):
    job = create_job(settings, microbatch_count)
    (job.directory / "recipe.py").write_text(SOURCE)
    write_shards(job.directory / "shards", 64 * MICROBATCH_FRAMES)
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    return load_file(job.final_directory / MODEL_NAME)


def test_no_replica_runs_a_pass_with_weights_beyond_the_bounds_of_a_hook(create_job):
    settings = {"model.factory": "recipe:build_bounded_model", "model.stages": 2, "cluster.replicas": 2}
    weights = run_training(create_job, settings | {"data.path": "shards", "training.learning_rate": 0.02}, 400)
    assert np.isclose(np.abs(weights["0.weight"]).ravel(), np.linspace(0.05, 0.3, 96)).any()


def test_weight_decay_of_an_optimizer_class_has_the_optimum_of_backpropagation(create_job):
    settings = {"model.factory": "recipe:build_regularized_model", "data.factory": "recipe:build_regression"}
    settings |= {"model.stages": 1, "cluster.replicas": 1, "training.learning_rate": 0.01}
    actual, expected = (
        run_training(create_job, settings | {"training.rule": rule}, 2400)["0.weight"]
        for rule in ("synthetic", "backprop")
    )
    assert np.linalg.norm(actual - expected) < 0.03 * np.linalg.norm(expected)
