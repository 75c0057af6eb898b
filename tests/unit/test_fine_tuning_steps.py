"""A pretrained stage that does not follow its head descends its true gradients, without normalization."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks.quality.harness import Chain
from kinetic.backends.pytorch.validation.provenance import has_trained_weights
from kinetic.pytorch import Pipeline
from tests import pytorch_support
from tests.learning_support import copy_state
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, create_model

RELEASED_AVERAGE_COUNT = 12  # the length of "optimizer/averages" in release 0.3.0


def build_random_pipeline(origin="seed"):
    if origin == "seed":
        torch.manual_seed(0)
    stages = [nn.Sequential(nn.Linear(width, 16), nn.Tanh(), nn.Dropout(0.1)) for width in (FEATURE_COUNT, 16)]
    if origin == "fixed matrix":
        stages[1][0].requires_grad_(False).weight.copy_(torch.ones(16, 16).tril() / 8)
    return Pipeline([*stages, nn.Linear(16, CLASS_COUNT)], pass_lengths=False)


@cache
def pretrain_weights():
    model = nn.Sequential(*build_random_pipeline().stages)
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    for features in torch.randn(200, 32, FEATURE_COUNT):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(features), (features.sum(1) > 0).long()).backward()
        optimizer.step()
    return model.state_dict()


def build_pretrained_pipeline():
    pipeline = build_random_pipeline()
    nn.Sequential(*pipeline.stages).load_state_dict(pretrain_weights())
    return pipeline


def create_chain(factory=build_pretrained_pipeline, **training):
    return Chain(create_model(factory, "transcripts", **training), 10_000, lambda stage, step: 0)


def train_parameters(chain):
    for _ in range(40):
        chain.run_step()
    return np.concatenate([values.ravel() for values in chain.get_parameters().values()])


def reload_optimizers(chain, average_count=None):
    for stage, optimizer in enumerate(chain.optimizers):
        state = copy_state(optimizer)
        state["optimizer/averages"] = state["optimizer/averages"][:average_count]
        chain.optimizers[stage] = chain.model.create_optimizer(stage, state)


@pytest.mark.parametrize("whitening", [False, True])
@pytest.mark.parametrize("wire_dtype", ["float32", "bfloat16"])
def test_pretrained_stages_without_delay_reach_the_weights_of_backpropagation(wire_dtype, whitening):
    settings = {"wire_dtype": wire_dtype, "whitening": whitening, "lookahead_steps": 2}
    chains = [create_chain(rule=rule, **settings) for rule in ("synthetic", "backprop")]
    for _ in range(2):
        np.testing.assert_array_equal(*map(train_parameters, chains))
        reload_optimizers(chains[0])


def test_state_of_an_earlier_release_keeps_the_scale_of_its_moments():
    chain, reference = create_chain(), create_chain()
    reload_optimizers(chain, RELEASED_AVERAGE_COUNT)
    assert not np.allclose(train_parameters(chain), train_parameters(reference), atol=0.01)


@pytest.mark.parametrize("origin", ["seed", "fixed matrix"])
def test_untrained_weights_that_ignore_the_seed_get_normalized_gradients(origin):
    chain, reference = (create_chain(lambda: build_random_pipeline(origin)) for _ in range(2))
    reload_optimizers(reference, RELEASED_AVERAGE_COUNT)
    np.testing.assert_array_equal(train_parameters(chain), train_parameters(reference))


@pytest.mark.parametrize("width", [8, 16, 64, 512])
@pytest.mark.parametrize("name", ["normal_", "uniform_", "trunc_normal_", "xavier_uniform_", "orthogonal_", "eye_"])
def test_initializers_do_not_produce_trained_weights(name, width):
    layer = nn.Linear(width, 2 * width)
    for seed in range(20):
        torch.manual_seed(seed)
        getattr(nn.init, name)(layer.weight)
        assert not has_trained_weights(layer)


def test_positional_encodings_are_no_trained_weights():
    model = nn.Sequential(nn.Linear(32, 32), nn.Linear(32, 32))
    for layer in model:
        layer.register_buffer("encoding", torch.outer(torch.arange(64), 0.75 ** torch.arange(32)).sin())
    assert not has_trained_weights(model)
    for layer in model:
        layer.table = nn.Parameter(layer.encoding, requires_grad=False)
        layer.positions = nn.Embedding.from_pretrained(layer.encoding)
    assert not has_trained_weights(model)


@pytest.mark.parametrize("has_scheduler", [False, True])
def test_schedule_of_a_stage_starts_with_its_first_gradient(has_scheduler):
    def create_scheduler(optimizer, _):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step))

    def build_pipeline():
        return replace(build_pretrained_pipeline(), create_scheduler=create_scheduler if has_scheduler else None)

    options = {"step_count": 1000, "microbatches_per_step": 1, "warmup_steps": 20}
    chain, passes, first_rates, last_rates = pytorch_support.Chain(build_pipeline, **options), [], [], []
    for step in range(9):
        passes.append(chain.run_forward(step))
        if step >= 3:
            chain.run_backward(*passes.pop(0))
        chain.apply_update(step)
        first_rates.append(chain.leaders[0].get_metrics()["learning_rate"])
        last_rates.append(chain.leaders[-1].get_metrics()["learning_rate"])
    assert first_rates[3:] == pytest.approx(last_rates[:-3]) and len(set(last_rates)) == 9
