"""What ordinary training recipes bring: pretrained or tied weights, embeddings, metrics and very large models."""

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from torch import nn

from kinetic.backends.pytorch.model import PytorchModel
from kinetic.backends.pytorch.passes.boundary import decode_gradients
from kinetic.backends.pytorch.validation import dry_run as checks
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch, ModelProfile
from kinetic.pytorch import Pipeline, split_sequential
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, SampleDataset, convert_to_tensors, create_model


def build_stages(change=None):
    stages = [nn.Linear(FEATURE_COUNT, 16), nn.Linear(16, 16), nn.Linear(16, CLASS_COUNT)]
    with torch.no_grad():
        (change or id)(stages[1])
    return stages


def draw_fixed_matrix(size=16):
    return torch.randn(size, size, generator=torch.Generator().manual_seed(0))


def reopen_model(model, profile, **options):
    return PytorchModel(model._builder.model, model._training, model._predictor, model._dataset, profile, **options)


@pytest.mark.parametrize(
    ("change", "is_random"),
    [
        (None, True),
        (lambda layer: layer.weight.zero_(), True),
        (lambda layer: layer.register_buffer("positions", draw_fixed_matrix(8)), True),
        (lambda layer: layer.register_buffer("quantized", (9 * draw_fixed_matrix(64)).to(torch.int8)), False),
        (lambda layer: layer.weight.copy_(draw_fixed_matrix()), False),
        (lambda layer: layer.weight.add_(draw_fixed_matrix()), False),
        (lambda layer: layer.requires_grad_(False).weight.copy_(draw_fixed_matrix()), False),
    ],
)
def test_only_a_model_whose_weights_all_depend_on_the_seed_trusts_heads_without_feedback(change, is_random):
    chain = Chain(lambda: build_stages(change))
    assert chain.model.profile.has_random_weights == is_random
    initial, leader = chain.get_parameters()["0.weight"], chain.leaders[0]
    for step in range(12):  # the heads' warm-up is a tenth of these 100 steps
        assert np.array_equal(chain.get_parameters()["0.weight"], initial) or (is_random and step == 11)
        chain.run_forward(step)
        leader.add_update(chain.stages[0].take_update(is_remote=True))
        leader.apply_update(step, step / 100)
    assert np.array_equal(chain.get_parameters()["0.weight"], initial) != is_random
    assert chain.stages[0].load_weights(leader.dump_weights()).interim_trust == pytest.approx(
        is_random * leader.get_metrics()["trust"], rel=1e-2
    )
    assert (leader.get_metrics()["trust"] > 0) == is_random


def test_a_worker_builds_only_its_own_lazy_stage_with_the_same_weights(tmp_path):
    built = []

    def build_pipeline():
        return [lambda index=index: built.append(index) or build_stages()[index] for index in range(3)]

    path = str(tmp_path / "model.safetensors")
    save_file(Chain(build_pipeline, seed=5).get_parameters(), path)
    for settings in ({}, {"initial_weights": path}):
        chain = Chain(build_pipeline, model=settings)
        built.clear()
        worker_model = reopen_model(chain.model, chain.model.profile, is_validated=True)
        worker_model.create_stage(1)
        assert worker_model.create_optimizer(1, None).dump_weights() == chain.leaders[1].dump_weights()
        assert built == [1]
        assert worker_model.create_optimizer(1, None).dump_weights() == chain.leaders[1].dump_weights()
    assert chain.train_steps(range(40)).evaluate_model()["accuracy"] > 0.9


@pytest.mark.parametrize(
    ("factory", "message"),
    [
        (lambda: [lambda: nn.Linear(6, 6), nn.Linear(6, 4)], "must return"),
        (lambda: [lambda: None], "function of stage 0.*NoneType"),
        (lambda: Pipeline([lambda: nn.Linear(6, 4)], model=nn.Linear(6, 4)), "Pipeline.model cannot be set"),
        (lambda: Pipeline(build_stages(), metrics={"loss": max}), "other than"),
        (lambda: Pipeline(build_stages(), metrics={"broken": lambda outputs: 0}), "metrics\\['broken'\\]"),
    ],
)
def test_invalid_lazy_stages_and_metrics_are_refused_at_start(factory, message):
    with pytest.raises(ConfigError, match=message):
        create_model(factory)


def build_tied_layers():
    model = nn.Sequential(*(nn.Linear(6, 6) for _ in range(5)), nn.Linear(6, CLASS_COUNT))
    model[3].weight = model[1].weight
    return model


def test_the_split_keeps_tied_weights_in_one_stage_if_it_can():
    assert [list(stage._modules) for stage in split_sequential(build_tied_layers(), 3)] == [
        ["0"],
        ["1", "2", "3"],
        ["4", "5"],
    ]
    parameters = Chain(build_tied_layers, model={"stages": 4}).train_steps(range(3)).get_parameters()
    np.testing.assert_array_equal(parameters["1.weight"], parameters["3.weight"])
    parameters = Chain(build_tied_layers, model={"stages": 5}).train_steps(range(3)).get_parameters()
    np.testing.assert_array_equal(parameters["1.weight"], parameters["3.weight"])


def test_stages_may_share_a_frozen_weight_as_a_language_model_with_adapters_does():
    def build_model():
        model = build_tied_layers()
        model[1].weight.requires_grad_(False)
        return model

    states = Chain(lambda: list(build_model()), rule="backprop").train_steps(range(3)).dump_states()
    chain, model = Chain(lambda: list(build_model()), states=states, seed=1, rule="backprop"), build_model()
    model.load_state_dict(convert_to_tensors(chain.get_parameters()))
    batch = chain.dataset.read_microbatches(range(1))
    expected = nn.functional.cross_entropy(
        model(torch.tensor(batch.features)), torch.tensor(batch.labels).long()
    ).item()
    assert decode_gradients(chain.run_forward(0)[0], torch.device("cpu"))[0] == pytest.approx(expected)
    assert chain.model.evaluate(chain.get_parameters(), [batch])["loss"] == pytest.approx(expected)


class Transposition(nn.Linear):
    def forward(self, values):
        return super().forward(values).T if self.out_features == 7 else super().forward(values.T)


@pytest.mark.parametrize(
    ("seconds", "rule", "expected"),
    [
        ([1, 1, 1, 1, 1, 1.2], "synthetic", [3]),
        ([5e-4, 0, 0, 0, 0, 0], "synthetic", [3]),
        ([3, 2, 1, 1, 1, 1], "synthetic", [2]),
        ([5, 1, 1, 1, 1, 1], "backprop", [1]),
        ([14, 1, 4, 1, 1, 1], "synthetic", [2]),  # no head fits the output of layer 0
    ],
)
def test_a_sequential_is_split_by_measured_time_and_a_profile_fixes_the_split(seconds, rule, expected, monkeypatch):
    def build_model():
        layers = [Transposition(6, 7), Transposition(7, 6), *(nn.Linear(6, 6) for _ in range(3)), nn.Linear(6, 7)]
        for layer, duration in zip(layers, seconds, strict=True):
            layer.duration = duration
        return nn.Sequential(*layers)

    measure_layer = checks.measure_layer
    monkeypatch.setattr(checks, "measure_layer", lambda layer, *rest: (layer.duration, measure_layer(layer, *rest)[1]))
    model = create_model(build_model, model={"stages": 2}, rule=rule)
    assert model.profile.split_indices == expected
    monkeypatch.delattr(checks, "measure_layer")
    for profile, layer_count in ((model.profile, expected[0]), (ModelProfile(), 3)):
        names = reopen_model(model, profile).create_optimizer(0, None).dump_state()
        assert sum(name.startswith("model/") for name in names) == 2 * layer_count


@pytest.mark.parametrize("is_sparse", [False, True])
@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_embeddings_of_integer_tokens_train(dtype, is_sparse, monkeypatch):
    def read_tokens(self, ids):
        tokens = np.random.default_rng(ids.start).integers(0, 20, (4, 5 + ids.start % 3))
        return Batch(tokens.astype(dtype), (tokens % CLASS_COUNT).astype(np.int32), np.array([5, 4, 5, 3]))

    def build_pipeline():
        return Pipeline([nn.Embedding(20, 8, sparse=is_sparse), nn.Linear(8, CLASS_COUNT)], pass_lengths=False)

    monkeypatch.setattr(SampleDataset, "read_microbatches", read_tokens)
    chain = Chain(build_pipeline, learning_rate=0.05, wire_dtype="bfloat16")
    assert chain.train_steps(range(60), delay=2).evaluate_model()["accuracy"] == 1


def test_user_metrics_are_means_over_the_held_out_set():
    metrics = {
        "hits": lambda outputs, labels: (outputs.argmax(1) == labels).float().mean(),
        "rows_per_batch": lambda outputs, labels: (len(labels), 1),
    }
    chain = Chain(lambda: Pipeline(build_stages(), metrics=metrics))
    batches = [chain.dataset.read_microbatches(ids) for ids in (range(1), range(1, 4))]
    result = chain.model.evaluate(chain.get_parameters(), batches)
    assert (result["hits"], result["rows_per_batch"]) == (pytest.approx(result["accuracy"]), 32)


@pytest.mark.parametrize(
    ("tokens", "decode_tokens", "expected"),
    [
        (["<blank>", "a", "b", " "], None, 1 / 2),
        (["<pad>", "a", "b", "|"], None, 1 / 2),
        (["<blank>", "a", "b", "<space>", "<unk>"], None, 1 / 2),
        (["<blank>", "a", "b", "_", "[UNK]"], None, 1 / 2),
        (["<blank>", "a", "b", "c", "<unk>"], None, 1.0),
        (["<blank>", "a@@", "b", "c"], None, 1 / 3),
        (["<blank>", "a", "b</w>", "c</w>"], None, 1 / 3),
        (["<blank>", "one", "two", "three", "<|end|>"], None, 1 / 5),
        (["<blank>", "▁a", "b", "▁c"], None, 1 / 3),
        (["<blank>", "one", "two", "three"], None, 1 / 5),
        (["<blank>", "one", "##s", "two"], None, 1 / 3),
        (None, lambda ids: "".join(map(str, ids)), 1.0),
        (None, None, None),
    ],
)
def test_word_error_rate(tokens, decode_tokens, expected, monkeypatch):
    class Scores(nn.Linear):
        def forward(self, features):
            return features[..., :CLASS_COUNT] + 0 * super().forward(features)

    monkeypatch.setattr(SampleDataset, "tokens", tokens, raising=False)
    chain = Chain(lambda: Pipeline([Scores(6, 4)], pass_lengths=False, decode_tokens=decode_tokens), "transcripts")
    features = np.eye(FEATURE_COUNT, dtype=np.float32)[np.array([[1, 1, 2, 0, 3, 1, 0, 0]])]  # decodes to 1 2 3 1
    batch = Batch(features, np.array([[1, 2, 3, 1, 2]], np.int32), np.array([8]), np.array([5]))
    result = chain.model.evaluate(chain.get_parameters(), [batch])
    assert (result["error_rate"], result.get("word_error_rate")) == (1 / 5, expected)


def compute_ctc_with_last_blank(logits, labels, *lengths):
    log_probabilities = logits.roll(-1, -1).log_softmax(-1).transpose(0, 1)
    return nn.CTCLoss(blank=CLASS_COUNT - 1)(log_probabilities, labels - 1, *lengths)


def compute_token_loss(logits, labels, *_):
    return nn.functional.cross_entropy(logits[:, : labels.shape[1]].mT, labels, ignore_index=0)


def test_error_rates_follow_the_blank_of_a_custom_ctc_loss_and_are_absent_without_ctc():
    def evaluate_with(loss):
        return Chain(lambda: Pipeline(build_stages(), loss=loss, pass_lengths=False), "transcripts").evaluate_model()

    assert evaluate_with(compute_ctc_with_last_blank)["error_rate"] == evaluate_with(None)["error_rate"]
    assert list(evaluate_with(compute_token_loss)) == ["loss"]


class MergingAdapter(nn.Linear):
    """Like loralib's layers, it adds its update to the frozen weight in `eval`, and subtracts it in `train`."""

    def __init__(self):
        super().__init__(FEATURE_COUNT, CLASS_COUNT, bias=False)
        self.weight.requires_grad, self.update = False, nn.Parameter(torch.zeros_like(self.weight))

    def train(self, mode=True):
        self.weight.data += (self.training - mode) * self.update.data
        return super().train(mode)

    def forward(self, features):
        return features @ (self.weight + self.training * self.update).T


def test_each_evaluation_merges_the_adapter_of_its_own_parameters():
    chain = Chain(lambda: [MergingAdapter()])
    batch = chain.dataset.read_microbatches(range(4))
    for step in range(3):
        parameters = chain.train_steps([step]).get_parameters()
        logits = torch.tensor(batch.features @ (parameters["0.weight"] + parameters["0.update"]).T)
        expected = nn.functional.cross_entropy(logits, torch.tensor(batch.labels).long())
        assert chain.model.evaluate(parameters, [batch])["loss"] == pytest.approx(expected.item())


class NoisyLinear(nn.Linear):
    class_generator = np.random.default_rng()

    def __init__(self):
        super().__init__(FEATURE_COUNT, 16)
        self.generator = torch.Generator()

    def forward(self, features):
        return super().forward(features) * torch.rand(16, generator=self.generator) * self.class_generator.random()


def test_a_recomputed_pass_draws_the_same_values_from_the_generators_of_a_module():
    retained, recomputed = (
        Chain(lambda: [NoisyLinear(), nn.Linear(16, CLASS_COUNT)], rule="delayed")
        .train_steps(range(5), delay=2, is_backlogged=is_backlogged)
        .get_parameters()
        for is_backlogged in (False, True)
    )
    np.testing.assert_equal(retained, recomputed)
