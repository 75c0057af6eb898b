"""State that layers keep outside their saved tensors: caches and stored terms."""

import pytest
import torch
from safetensors.torch import save_file
from torch import nn
from torch.nn import functional

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors
from tests.unit.test_pytorch_backward import Layer, create_factory
from tests.unit.test_pytorch_recipes import reopen_model


def assert_loss_matches_pytorch(chain, stages):
    model, batch = nn.Sequential(*stages).eval(), chain.dataset.read_microbatches(range(1))
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    expected = functional.cross_entropy(model(torch.tensor(batch.features)), torch.tensor(batch.labels).long())
    assert chain.model.evaluate(chain.get_parameters(), [batch])["loss"] == pytest.approx(expected.item())


class Normalizer(nn.Linear):
    def __init__(self):
        super().__init__(FEATURE_COUNT, CLASS_COUNT)
        self.register_buffer("deviation", torch.ones(FEATURE_COUNT))
        self.inverse = 1 / self.deviation
        self.register_load_state_dict_post_hook(lambda layer, _: setattr(layer, "inverse", 1 / layer.deviation))

    def forward(self, features):
        return super().forward(features * self.inverse)


def test_load_hooks_run_for_initial_weights_evaluation_and_a_restore(tmp_path):
    path = tmp_path / "initial.safetensors"
    save_file(nn.Sequential(Normalizer()).state_dict() | {"0.deviation": torch.arange(1.0, 7)}, path)
    chain = Chain(lambda: [Normalizer()], model={"initial_weights": str(path)}).train_steps(range(5))
    assert_loss_matches_pytorch(chain, [Normalizer()])
    # A restore inherits the setting, which selects the rule for pretrained weights. Only the state has the deviation.
    save_file(nn.Sequential(Normalizer()).state_dict(), path)
    restored = Chain(lambda: [Normalizer()], model={"initial_weights": str(path)}, states=chain.dump_states())
    assert restored.train_steps([5]).evaluate_model() == chain.train_steps([5]).evaluate_model()


@pytest.mark.parametrize(
    "convert",
    [
        lambda state: state["weights"],
        lambda state: {name.removeprefix("backbone."): item for name, item in state.items() if "backbone" in name},
        lambda state: {name: 2 * item for name, item in state.items()},
    ],
)
def test_a_model_may_override_load_state_dict_for_another_format(convert):
    class ConvertedModel(nn.Sequential):
        def load_state_dict(self, state):
            return super().load_state_dict(convert(state), strict=False)

    def build_pipeline(model_type=ConvertedModel):
        stage = model_type(nn.Linear(FEATURE_COUNT, 8), nn.BatchNorm1d(8), nn.Linear(8, CLASS_COUNT))
        return Pipeline([stage], model=model_type(stage))

    expected = Chain(lambda: build_pipeline(nn.Sequential)).train_steps(range(3))
    restored = Chain(build_pipeline, states=expected.dump_states())
    assert restored.train_steps([3]).evaluate_model() == expected.train_steps([3]).evaluate_model()


def test_an_evaluation_uses_no_cache_of_earlier_weights():
    def apply_cached_kernel(layer, values):
        if layer.training or not hasattr(layer, "kernel"):
            layer.kernel = layer.linear.weight.tanh()
        return values @ layer.kernel

    factory = create_factory(apply_cached_kernel)
    chain = Chain(factory)
    chain.evaluate_model()
    assert_loss_matches_pytorch(chain.train_steps(range(10)), factory().stages)


@pytest.mark.parametrize("convert", [torch.clone, torch.Tensor.item])
def test_a_head_may_call_a_loss_that_reads_a_stored_weight_penalty(convert):
    def store_penalty(layer, values):
        layer.penalty = convert(layer.linear.weight.square().mean())
        return layer.linear(values)

    def build_pipeline():
        stages = [nn.Linear(FEATURE_COUNT, FEATURE_COUNT), Layer(store_penalty)]
        return Pipeline(stages, loss=lambda *arguments: functional.cross_entropy(*arguments) + stages[1].penalty)

    chain = Chain(build_pipeline)
    chain.stages[0] = reopen_model(chain.model, chain.model.profile, is_validated=True).create_stage(0)
    assert chain.evaluate_model()["loss"] > chain.train_steps(range(10)).evaluate_model()["loss"]
