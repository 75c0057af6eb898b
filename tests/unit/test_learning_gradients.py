"""Checks every hand-written gradient against PyTorch autograd."""

import numpy as np
import pytest

from kinetic.backends.dense import head
from kinetic.backends.dense.passes import EMPTY, Matrices, PassRunner
from kinetic.learning.adamw import AdamW
from kinetic.learning.layout import Layout
from kinetic.learning.schedule import StepRate
from kinetic.learning.wire import decode_floats, encode_floats
from kinetic.native.dense import NORM_EPSILON
from tests.dense_support import decode_boundary, encode_boundary
from tests.learning_support import CLASS_COUNT, ROW_COUNT, WIDTH, ToyDataset, build_model, decode_sums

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


def compute_head_loss(x, labels, up, down, out, *second_block):
    x = normalize_rows(x) + apply_branch(x, up, down)
    x = x + apply_branch(x, *second_block) if second_block else x
    return compute_loss_sum(normalize_rows(x) @ out.T, labels)


def convert_arrays(arrays):
    return [torch.tensor(np.array(array), dtype=torch.float64, requires_grad=True) for array in arrays]


def flatten_tensors(tensors):
    return np.concatenate([tensor.detach().numpy().ravel() for tensor in tensors])


def assert_close(actual, expected, tolerance=1e-4):
    assert np.linalg.norm(expected) > 0
    assert np.linalg.norm(np.ravel(actual) - np.ravel(expected)) < tolerance * np.linalg.norm(expected)


@pytest.mark.parametrize("is_regression", [False, True])
@pytest.mark.parametrize("has_second_block", [False, True])
def test_head_gradients_match_autograd(is_regression, has_second_block):
    layout = head.create_head_layout(WIDTH, 6, CLASS_COUNT, has_second_block=has_second_block)
    generator = np.random.default_rng(0)
    parameters = layout.list_views(0.3 * generator.standard_normal(layout.size, np.float32))
    x_WR, flat = generator.standard_normal((WIDTH, ROW_COUNT), np.float32), np.empty(layout.size, np.float32)
    labels = ToyDataset(is_regression).read_microbatches(range(1)).labels
    x, *tensors = convert_arrays([x_WR.T, *parameters])
    expected_loss = compute_head_loss(x, labels, *tensors)
    expected_synthetic, *expected = torch.autograd.grad(expected_loss, [x, *tensors])

    identity_block = np.zeros((2, WIDTH + 1), np.float32), np.zeros((WIDTH, 2), np.float32)
    weights, gradients = Matrices(*identity_block, *parameters), Matrices(EMPTY, EMPTY, *layout.list_views(flat))
    runner, synthetic = PassRunner(weights, allows_packing=False), encode_boundary(np.zeros_like(x_WR))
    loss = runner.run_pass(weights, encode_boundary(x_WR), labels=labels, gradients=gradients, x_gradient=synthetic)
    assert loss == pytest.approx(expected_loss.item())
    assert_close(decode_boundary(synthetic, WIDTH).T, expected_synthetic.numpy())
    assert_close(flat, flatten_tensors(expected))


def run_reference(states, batch):
    """Return each stage's parameters, input and output, and the loss."""
    x, stages = torch.tensor(batch.features, dtype=torch.float64), []
    for state in states:
        parameters = convert_arrays(value for name, value in state.items() if name.startswith("model/"))
        x = x @ parameters[2].T if "model/input" in state else x
        stages.append((parameters, x, x := x + apply_branch(x, *parameters[:2])))
    return stages, compute_loss_sum(normalize_rows(x) @ stages[-1][0][-1].T, batch.labels)


def run_product(model, is_backlogged=False, interim_stage=None):
    """Pass microbatch 0 forward and back, and return the stages and their states."""
    stages = [model.create_stage(index) for index in range(model.stage_count)]
    optimizers = [model.create_optimizer(index, None) for index in range(model.stage_count)]
    payload, saved_contexts = b"", []
    for stage, optimizer in zip(stages, optimizers, strict=True):
        weights = stage.load_weights(optimizer.dump_weights())
        payload, saved_context = stage.forward(
            weights,
            range(1),
            payload,
            accumulate=True,
            is_backlogged=is_backlogged,
            needs_interim=len(saved_contexts) == interim_stage,
        )
        saved_contexts.append(saved_context)
    interim = saved_contexts[interim_stage or 0].take_interim()
    for index in reversed(range(interim_stage or 0)):
        interim = stages[index].backward(saved_contexts[index], interim, accumulate=True, is_interim=True)
    assert interim == b""
    for stage, saved_context in zip(stages[-2::-1], saved_contexts[-2::-1], strict=True):
        stage.load_weights(
            bytes(saved_context.weights.items.nbytes + 8)
        )  # a newer version must not affect the backward pass
        payload = stage.backward(saved_context, payload, accumulate=True)
    assert payload == b""
    return stages, [optimizer.dump_state() for optimizer in optimizers]


@pytest.mark.parametrize("is_regression", [False, True])
@pytest.mark.parametrize(("rule", "stage_count"), [("synthetic", 1), ("backprop", 4), ("delayed", 2)])
def test_true_weight_gradients_match_autograd(rule, stage_count, is_regression):
    dataset = ToyDataset(is_regression)
    stages, states = run_product(build_model(stage_count, dataset, rule=rule, wire_dtype="float32"))
    references, loss = run_reference(states, dataset.read_microbatches(range(1)))
    for stage, (parameters, _, _) in zip(stages, references, strict=True):
        vector, statistics = decode_sums(stage.take_update(is_remote=True))
        assert_close(
            vector[: -len(parameters)], flatten_tensors(torch.autograd.grad(loss, parameters, retain_graph=True))
        )
        assert statistics[:2] == pytest.approx([ROW_COUNT, loss.item()], rel=1e-5)


@pytest.mark.parametrize("is_regression", [False, True])
def test_each_gradient_with_the_default_bfloat16_products_matches_autograd(is_regression):
    """A bfloat16 operand has a relative error of up to 2**-8, and a product has two operands."""
    dataset = ToyDataset(is_regression)
    (stage,), states = run_product(build_model(1, dataset))
    ((parameters, _, _),), loss = run_reference(states, dataset.read_microbatches(range(1)))
    vector, statistics = decode_sums(stage.take_update(is_remote=False))
    gradients = np.split(vector, np.cumsum([parameter.numel() for parameter in parameters]))[:-1]
    for actual, expected in zip(gradients, torch.autograd.grad(loss, parameters), strict=True):
        assert_close(actual, expected.numpy(), tolerance=2**-7)
    assert statistics.loss_sum == pytest.approx(loss.item(), rel=1e-3)


@pytest.mark.parametrize("is_backlogged", [False, True])
@pytest.mark.parametrize("interim_stage", [None, 2])
def test_update_interim_and_feedback_sums_match_autograd(is_backlogged, interim_stage):
    dataset = ToyDataset()
    model = build_model(4, dataset, wire_dtype="float32")
    stages, states = run_product(model, is_backlogged, interim_stage)
    batch = dataset.read_microbatches(range(1))
    references, loss = run_reference(states, batch)
    heads = [convert_arrays(state[f"predictor/{name}"] for name in ("up", "down", "out")) for state in states[:-1]]
    interim_loss = compute_head_loss(references[2][2], batch.labels, *heads[2])
    for index, (parameters, _, output) in enumerate(references[:-1]):
        local_loss = compute_head_loss(output, batch.labels, *heads[index])
        update = flatten_tensors(torch.autograd.grad(local_loss, parameters + heads[index], retain_graph=True))
        true = flatten_tensors(torch.autograd.grad(loss, parameters, retain_graph=True))
        assert_close(decode_sums(stages[index].take_update(is_remote=False))[0][: update.size], update)
        feedback, statistics = decode_sums(stages[index].take_feedback(is_remote=False))
        assert_close(feedback[: true.size], true)

        synthetic = update[: true.size]
        squares = [statistics.synthetic_square, statistics.gradient_square]
        assert squares == pytest.approx([synthetic @ synthetic, true @ true], rel=1e-3)
        assert statistics.weight_product == pytest.approx(true @ flatten_tensors(parameters), rel=1e-3, abs=1e-4)
        assert abs(statistics.product - synthetic @ true) < 0.15 * np.linalg.norm(synthetic) * np.linalg.norm(true)

        interim, interim_statistics = decode_sums(stages[index].take_interim(is_remote=False))
        has_interim = index < (interim_stage or 0)
        assert interim_statistics.row_count == has_interim * ROW_COUNT
        if has_interim:
            expected = flatten_tensors(torch.autograd.grad(interim_loss, parameters, retain_graph=True))
            assert_close(interim[: true.size], expected)


def test_adamw_matches_pytorch():
    generator, layout = np.random.default_rng(0), Layout({"matrix": (3, 4), "vector": (5,)})
    weights = generator.standard_normal(layout.size, np.float32)
    matrix, vector = tensors = convert_arrays(layout.list_views(weights))
    groups = [{"params": [matrix]}, {"params": [vector], "weight_decay": 0.0}]
    reference = torch.optim.AdamW(groups, lr=0.01, betas=(0.9, 0.99), weight_decay=0.3)
    gradient = np.empty_like(weights)
    adamw = AdamW(layout, weights, gradient, learning_rate=0.01, betas=(0.9, 0.99), weight_decay=0.3)
    for step in range(300):
        gradient[:] = generator.standard_normal(layout.size, np.float32)
        matrix.grad, vector.grad = map(torch.tensor, layout.list_views(gradient.astype(np.float64)))
        if step % 3 == 0:
            matrix.grad = None
        reference.step()
        adamw.apply_gradient(1.0, [matrix.grad is not None, True], StepRate(step, 1.0, 1.0))
    assert_close(weights, flatten_tensors(tensors), 1e-5)


def test_bfloat16_conversion_matches_pytorch():
    values = (np.random.default_rng(0).standard_normal((30, 40)) * np.logspace(-15, 15, 40)).astype(np.float32).T
    decoded = decode_floats(encode_floats(b"abcd", values, "bfloat16"), 4, "bfloat16")
    np.testing.assert_array_equal(decoded, torch.tensor(values).bfloat16().float().numpy().ravel())
