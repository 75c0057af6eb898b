"""Checks every hand-written gradient against PyTorch autograd."""

import numpy as np
import pytest

from kinetic.interfaces import Batch
from kinetic.learning import predictors
from kinetic.learning.adamw import AdamW
from kinetic.learning.kernels import NORM_EPSILON
from kinetic.learning.layout import Layout
from kinetic.learning.predictors import HeadPredictor, RegressionPredictor
from kinetic.learning.terms import decode_terms
from kinetic.learning.wire import decode_floats, encode_floats
from tests.learning_support import CLASS_COUNT, ROW_COUNT, WIDTH, ToyDataset, build_model

torch = pytest.importorskip("torch")
functional = torch.nn.functional


def normalize_rows(x):
    return functional.rms_norm(x, x.shape[-1:], eps=NORM_EPSILON)


def apply_branch(x, up, down):
    return functional.linear(normalize_rows(x), up[:, :-1], up[:, -1]).relu() @ down.T


def compute_loss_sum(outputs, labels):
    labels = torch.tensor(labels)
    if labels.is_floating_point():
        return ((outputs - labels) ** 2).mean(dim=1).sum()
    return functional.cross_entropy(outputs, labels.long(), reduction="sum")


def compute_head_loss(x, labels, up, down, out):
    return compute_loss_sum(normalize_rows(normalize_rows(x) + apply_branch(x, up, down)) @ out.T, labels)


def convert_arrays(arrays):
    return [torch.tensor(np.array(array), dtype=torch.float64, requires_grad=True) for array in arrays]


def flatten_tensors(tensors):
    return np.concatenate([tensor.detach().numpy().ravel() for tensor in tensors])


def assert_close(actual, expected, tolerance=1e-4):
    assert np.linalg.norm(expected) > 0
    assert np.linalg.norm(np.ravel(actual) - np.ravel(expected)) < tolerance * np.linalg.norm(expected)


def draw_case(predictor, is_regression):
    generator = np.random.default_rng(0)
    parameters = predictor.layout.list_views(0.3 * generator.standard_normal(predictor.layout.size, np.float32))
    activations, true_gradient = generator.standard_normal((2, ROW_COUNT, WIDTH), np.float32)
    labels = ToyDataset(is_regression).read_microbatches(range(1)).labels
    return parameters, activations, labels, true_gradient, np.empty(predictor.layout.size, np.float32)


@pytest.mark.parametrize("is_regression", [False, True])
def test_head_gradients_match_autograd(is_regression, monkeypatch):
    monkeypatch.setattr(predictors, "MATCH_STEP", 1e-4)
    head = HeadPredictor(WIDTH, CLASS_COUNT, 6)
    parameters, activations, labels, true_gradient, flat = draw_case(head, is_regression)
    x, *tensors = convert_arrays([activations, *parameters])
    expected_loss = compute_head_loss(x, labels, *tensors)
    expected_synthetic, *expected = torch.autograd.grad(expected_loss, [x, *tensors], create_graph=True)

    loss, synthetic = head.predict_gradient(parameters, activations, labels, head.layout.list_views(flat))
    assert loss == pytest.approx(expected_loss.item())
    assert_close(synthetic, expected_synthetic.detach().numpy())
    assert_close(flat, flatten_tensors(expected))

    head.match_gradient(parameters, activations, labels, true_gradient - synthetic, head.layout.list_views(flat))
    match_loss = ((torch.tensor(true_gradient) - expected_synthetic) ** 2).sum() / 2
    assert_close(flat, flatten_tensors(torch.autograd.grad(match_loss, tensors)), 1e-2)


@pytest.mark.parametrize("is_regression", [False, True])
def test_regression_predictor_gradients_match_autograd(is_regression):
    predictor = RegressionPredictor(WIDTH, CLASS_COUNT, 6)
    parameters, activations, labels, true_gradient, flat = draw_case(predictor, is_regression)
    up, down, linear = tensors = convert_arrays(parameters)
    targets = torch.tensor(labels if is_regression else np.eye(CLASS_COUNT)[labels])
    inputs = torch.cat([normalize_rows(torch.tensor(activations)), targets, torch.ones(ROW_COUNT, 1)], dim=1).double()
    expected = inputs @ linear.T + (inputs @ up.T).relu() @ down.T

    synthetic = predictor.predict_gradient(parameters, activations, labels, None)[1]
    error = true_gradient - synthetic
    predictor.match_gradient(parameters, activations, labels, error, predictor.layout.list_views(flat))
    assert_close(synthetic, expected.detach().numpy())
    match_loss = ((torch.tensor(true_gradient) - expected) ** 2).sum() / 2
    assert_close(flat, flatten_tensors(torch.autograd.grad(match_loss, tensors)))


def run_reference(states, batch):
    """Return each stage's parameters, input and output, and the loss."""
    x, stages = torch.tensor(batch.features, dtype=torch.float64), []
    for state in states:
        parameters = convert_arrays(value for name, value in state.items() if name.startswith("model/"))
        x = x @ parameters[2].T if "model/input" in state else x
        stages.append((parameters, x, x := x + apply_branch(x, *parameters[:2])))
    return stages, compute_loss_sum(normalize_rows(x) @ stages[-1][0][-1].T, batch.labels)


def run_product(model, is_backlogged=False):
    """Pass microbatch 0 forward and back, and return the stages and their states."""
    stages = [model.create_stage(index) for index in range(model.stage_count)]
    optimizers = [model.create_optimizer(index, None) for index in range(model.stage_count)]
    payload, stashes = b"", []
    for stage, optimizer in zip(stages, optimizers, strict=True):
        weights = stage.load_weights(optimizer.dump_weights())
        payload, stash = stage.forward(weights, range(1), payload, accumulate=True, is_backlogged=is_backlogged)
        stashes.append(stash)
    for stage, stash in zip(stages[-2::-1], stashes[-2::-1], strict=True):
        stage.load_weights(bytes(len(stash.weights)))  # a newer version must not affect the backward pass
        payload = stage.backward(stash, payload, accumulate=True)
    assert payload == b""
    return stages, [optimizer.dump_state() for optimizer in optimizers]


@pytest.mark.parametrize("is_regression", [False, True])
@pytest.mark.parametrize(("rule", "stage_count"), [("synthetic", 1), ("backprop", 4), ("delayed", 2)])
def test_true_weight_gradients_match_autograd(rule, stage_count, is_regression):
    dataset = ToyDataset(is_regression)
    stages, states = run_product(build_model(stage_count, dataset, rule=rule, wire_dtype="float32"))
    references, loss = run_reference(states, dataset.read_microbatches(range(1)))
    for stage, (parameters, _, _) in zip(stages, references, strict=True):
        vector, statistics = decode_terms(stage.take_update(is_remote=True))
        assert_close(vector, flatten_tensors(torch.autograd.grad(loss, parameters, retain_graph=True)))
        assert statistics[:2] == pytest.approx([ROW_COUNT, loss.item()], rel=1e-5)


@pytest.mark.parametrize("is_backlogged", [False, True])
@pytest.mark.parametrize("match_weight", [0.0, 0.1])
@pytest.mark.parametrize("stash_activations", [False, True])
def test_update_and_feedback_terms_sum_to_the_true_gradient(is_backlogged, match_weight, stash_activations):
    dataset, settings = ToyDataset(), {"match_weight": match_weight, "transport_weight": 5.0}
    model = build_model(4, dataset, settings, wire_dtype="float32", stash_activations=stash_activations)
    stages, states = run_product(model, is_backlogged)
    batch = dataset.read_microbatches(range(1))
    references, loss = run_reference(states, batch)
    for index, (parameters, x, output) in enumerate(references[:-1]):
        head = convert_arrays(states[index][f"predictor/{name}"] for name in ("up", "down", "out"))
        local_loss = compute_head_loss(output, batch.labels, *head)
        if index:
            mean_square = torch.autograd.grad(local_loss, output, retain_graph=True)[0].square().mean()
            local_loss = local_loss + 5.0 * mean_square * (output - x).square().sum() / 2
        expected_update = flatten_tensors(torch.autograd.grad(local_loss, parameters + head, retain_graph=True))
        true = flatten_tensors(torch.autograd.grad(loss, parameters, retain_graph=True))

        update = decode_terms(stages[index].take_update(is_remote=False))[0]
        feedback = decode_terms(stages[index].take_feedback(is_remote=False))[0]
        assert_close(update, expected_update)
        assert_close(update[: true.size] + feedback[: true.size], true)
        assert feedback.size == (update.size if match_weight else true.size)


@pytest.mark.parametrize("is_backlogged", [False, True])
@pytest.mark.parametrize("stash_activations", [False, True])
def test_sampled_feedback_is_the_scaled_feedback_of_the_leading_rows(is_backlogged, stash_activations):
    class LeadingRows(ToyDataset):
        def read_microbatches(self, ids):
            batch = super().read_microbatches(ids)
            return Batch(batch.features[: ROW_COUNT // 4], batch.labels[: ROW_COUNT // 4])

    # The transport penalty's curvature is a mean over all rows of a batch, so it differs between the two.
    settings, training = {"transport_weight": 0.0}, {"wire_dtype": "float32", "stash_activations": stash_activations}
    model = build_model(4, ToyDataset(), settings | {"feedback_fraction": 0.25}, **training)
    sampled = run_product(model, is_backlogged)[0]
    reference = run_product(build_model(4, LeadingRows(), settings, wire_dtype="float32"))[0]
    for stages in zip(sampled[:-1], reference[:-1], strict=True):
        actual, expected = (decode_terms(stage.take_feedback(is_remote=False)) for stage in stages)
        assert_close(actual[0], 4 * expected[0])
        assert actual[1][0] == ROW_COUNT


def test_adamw_matches_pytorch():
    generator, layout = np.random.default_rng(0), Layout({"matrix": (3, 4), "vector": (5,)})
    weights = generator.standard_normal(layout.size, np.float32)
    matrix, vector = tensors = convert_arrays(layout.list_views(weights))
    groups = [{"params": [matrix]}, {"params": [vector], "weight_decay": 0.0}]
    reference = torch.optim.AdamW(groups, lr=0.01, betas=(0.9, 0.99), weight_decay=0.3)
    adamw = AdamW(layout, weights, (0.9, 0.99), 0.3)
    for update_count in range(1, 300):
        gradient = generator.standard_normal(layout.size, np.float32)
        matrix.grad, vector.grad = map(torch.tensor, layout.list_views(gradient.astype(np.float64)))
        reference.step()
        adamw.apply_gradient(gradient, 0.01, update_count)
    assert_close(weights, flatten_tensors(tensors), 1e-5)


def test_bfloat16_conversion_matches_pytorch():
    values = (np.random.default_rng(0).standard_normal((30, 40)) * np.logspace(-15, 15, 40)).astype(np.float32).T
    decoded = decode_floats(encode_floats(b"abcd", values, "bfloat16"), 4, "bfloat16")
    np.testing.assert_array_equal(decoded, torch.tensor(values).bfloat16().float().numpy().ravel())
