"""Backward hooks, and state outside parameters, against plain PyTorch."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from kinetic.errors import ConfigError
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors, create_model
from tests.unit.test_pytorch_recipes import reopen_model


class StatefulLayer(nn.Linear):
    def __init__(self, transform):
        super().__init__(FEATURE_COUNT, 8)
        self.transform, self.step, self.temperature, self.cache = transform, 0, 2.0, None
        self.register_buffer("unsaved_step", torch.tensor(0), persistent=False)
        self.register_buffer("saved_step", torch.tensor(0))

    def forward(self, features):
        return self.transform(self, super().forward(features))


def create_sgd(parameters, learning_rate):
    return torch.optim.SGD(parameters.values(), 0.1)


def create_factory(transform, **options):
    options = {"create_optimizer": create_sgd} | options
    return lambda: Pipeline([StatefulLayer(transform), nn.Linear(8, CLASS_COUNT)], **options)


@pytest.mark.parametrize("is_hook", [False, True])
def test_clipping_by_the_global_norm_is_refused(is_hook):
    def build_pipeline():
        model = nn.Sequential(nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, CLASS_COUNT))

        def clip_gradients(*_):
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)

        class ClippingOptimizer(torch.optim.SGD):
            def step(self):
                clip_gradients()
                super().step()

        def create_optimizer(parameters, learning_rate):
            optimizer = (torch.optim.SGD if is_hook else ClippingOptimizer)(parameters.values(), learning_rate)
            if is_hook:
                optimizer.register_step_pre_hook(clip_gradients)
            return optimizer

        return Pipeline(list(model), create_optimizer=create_optimizer)

    with pytest.raises(ConfigError, match="No process has the global gradient norm"):
        create_model(build_pipeline)


def count_for_log(layer, values):
    layer.step, layer.cache = layer.step + 1, values
    layer.temperature = 0.99 * layer.temperature + values.mean().item()
    return values


def cache_positions(layer, values):
    if layer.step < len(values):
        layer.step, layer.unsaved_step = len(values), torch.arange(len(values))
    return values + layer.unsaved_step[: len(values), None].sin()


def anneal_with_buffer(layer, values):
    layer.saved_step += 1
    return values * 0.9 ** layer.saved_step.item()


def clip_gradient_norm(layer, values):
    values.register_hook(lambda gradient: gradient * (0.02 / gradient.norm()).clamp(max=1))
    return values


class AuxiliaryLoss(torch.autograd.Function):
    """Adds a term to the loss from inside a layer, as mixtures of experts do."""

    @staticmethod
    def forward(context, values, loss):
        return values.clone()

    @staticmethod
    def backward(context, gradient):
        return gradient, torch.ones(())


def add_auxiliary_loss(layer, values):
    return AuxiliaryLoss.apply(values, values.square().mean())


def build_with_parameter_hook():
    pipeline = create_factory(lambda _, values: values)()
    pipeline.stages[0].weight.register_hook(lambda gradient: gradient.clamp(-0.05, 0.05))
    return pipeline


class SummedWeights(nn.Linear):
    """Autograd returns one gradient tensor for both of its matrices."""

    def __init__(self):
        super().__init__(FEATURE_COUNT, CLASS_COUNT)
        self.update = nn.Parameter(torch.zeros_like(self.weight))

    def forward(self, features):
        return functional.linear(features, self.weight + self.update, self.bias)


@pytest.mark.parametrize(
    ("factory", "microbatch_count"),
    [
        (create_factory(count_for_log), 3),
        (create_factory(cache_positions), 3),
        (create_factory(anneal_with_buffer), 1),
        (create_factory(clip_gradient_norm), 1),
        (create_factory(clip_gradient_norm), 3),
        (create_factory(add_auxiliary_loss), 3),
        (build_with_parameter_hook, 1),
        (lambda: Pipeline([SummedWeights()], create_optimizer=create_sgd), 3),
    ],
)
def test_training_equals_gradient_accumulation_in_pytorch(factory, microbatch_count):
    chain, model = (
        Chain(factory, rule="backprop", microbatches_per_step=microbatch_count),
        nn.Sequential(*factory().stages),
    )
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    optimizer = create_sgd(dict(model.named_parameters()), None)
    for step in range(5):
        optimizer.zero_grad()
        for index in range(step * microbatch_count, (step + 1) * microbatch_count):
            chain.run_backward(*chain.run_forward(index, is_backlogged=index % 2))
            batch = chain.dataset.read_microbatches(range(index, index + 1))
            loss = functional.cross_entropy(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long())
            (loss / microbatch_count).backward()
        chain.apply_update(step)
        optimizer.step()
    for name, expected in model.state_dict().items():
        np.testing.assert_allclose(chain.get_parameters()[name], expected, atol=1e-5)


def test_float16_gradients_do_not_underflow_in_a_large_step():
    def measure_change(transform):
        chain = Chain(create_factory(transform), rule="backprop", microbatches_per_step=2**22)
        return chain.get_parameters()["0.weight"] - chain.train_steps([0]).get_parameters()["0.weight"]

    expected = measure_change(lambda _, values: values)
    np.testing.assert_allclose(measure_change(lambda _, values: values.half().float()), expected, atol=1e-4)


def test_a_loss_may_read_an_auxiliary_term_that_the_last_stage_stores():
    def store_penalty(layer, values):
        layer.cache = values.square().mean()
        return values

    def build_pipeline():
        stages = [
            nn.Linear(FEATURE_COUNT, FEATURE_COUNT),
            nn.Linear(FEATURE_COUNT, FEATURE_COUNT),
            StatefulLayer(store_penalty),
        ]
        return Pipeline(
            stages, loss=lambda outputs, labels: functional.cross_entropy(outputs, labels) + stages[2].cache
        )

    chain, pipeline = Chain(build_pipeline), build_pipeline()
    chain.stages[0] = reopen_model(chain.model, chain.model.profile, is_validated=True).create_stage(0)  # as a worker
    chain.train_steps(range(10), delay=1)
    model, batch = nn.Sequential(*pipeline.stages), chain.dataset.read_microbatches(range(1))
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    expected = pipeline.loss(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long())
    assert chain.model.evaluate(chain.get_parameters(), [batch])["loss"] == pytest.approx(expected.item())


@pytest.mark.parametrize("reader", ["stage 1", "the loss"])
def test_a_value_that_an_earlier_stage_passes_through_an_attribute_is_refused(reader):
    mixup = SimpleNamespace(weight=1.0)

    def draw_weight(*_):
        mixup.weight = np.random.beta(2, 2)

    def build_pipeline():
        stages = [
            nn.Linear(FEATURE_COUNT, FEATURE_COUNT),
            StatefulLayer(lambda _, values: values * (mixup.weight if reader == "stage 1" else 1)),
        ]
        stages[0].register_forward_hook(draw_weight)
        return Pipeline(stages, loss=lambda *arguments: mixup.weight * functional.cross_entropy(*arguments))

    with pytest.raises(ConfigError, match=r"stage 1 or the loss.*separate processes"):
        create_model(build_pipeline)
