"""The compiled passes, which work in chunks of rows, against the same source with BLAS on all rows at once."""

import numpy as np
import pytest

from kinetic.backends.dense.passes import Matrices, PassRunner
from kinetic.errors import DataError
from kinetic.native import matrices
from tests.dense_support import decode_boundary, encode_boundary

WIDTH, CLASS_COUNT, FEATURE_COUNT = 19, 5, 7
HEAD_SHAPES = (9, WIDTH + 1), (WIDTH, 9), (CLASS_COUNT, WIDTH), (11, WIDTH + 1), (WIDTH, 11)
SHAPES = (38, WIDTH + 1), (WIDTH, 38), *HEAD_SHAPES, (WIDTH, FEATURE_COUNT)


def draw_array(*shape):
    return 0.3 * np.random.default_rng(shape).standard_normal(shape, np.float32)


def draw_boundary(row_count):
    return encode_boundary(draw_array(WIDTH, row_count))


def draw_matrices():
    return Matrices(*(draw_array(*shape) for shape in SHAPES))


def create_arguments(row_count, labels=None):
    return {
        "labels": np.arange(row_count, dtype=np.int32) % CLASS_COUNT if labels is None else labels,
        "features_RF": draw_array(row_count, FEATURE_COUNT),
        "gradients": draw_matrices(),
        "output": draw_boundary(row_count),
        "x_gradient": draw_boundary(row_count),
    }


def compute_results(row_count, source, allows_packing):
    weights = draw_matrices()
    for up in (
        weights.up,
        weights.head_up,
        weights.second_up,
    ):  # no unit is near its threshold, where rounding would switch it
        up[:, -1] = np.resize([8, -8], len(up))
    arguments = create_arguments(row_count, draw_array(row_count, CLASS_COUNT) if source == "targets" else None)
    if source == "gradient":
        weights = Matrices(weights.up, weights.down, input=weights.input)
        arguments["output_gradient"] = draw_boundary(row_count)
    runner = PassRunner(weights, allows_packing=allows_packing)
    runner.project_features(weights.input, arguments["features_RF"], x := draw_boundary(row_count))
    loss_sum = runner.run_pass(weights, x, **arguments)
    return [
        loss_sum,
        *(decode_boundary(arguments[name], WIDTH) for name in ("output", "x_gradient")),
        *arguments["gradients"],
    ]


@pytest.mark.parametrize("row_count", [1, 63, 64, 65, 333])
@pytest.mark.parametrize("source", ["classes", "targets", "gradient"])
@pytest.mark.parametrize(("allows_packing", "tolerance"), [(False, 1e-5), (True, 0.02)])
def test_compiled_passes_match_blas(monkeypatch, row_count, source, allows_packing, tolerance):
    results = compute_results(row_count, source, allows_packing)
    monkeypatch.setattr(matrices, "COMPILED_MATRIX_SIZE_MAX", 0)
    for actual, expected in zip(results, compute_results(row_count, source, False), strict=True):
        assert np.linalg.norm(actual - expected) <= tolerance * np.linalg.norm(expected)


def test_bfloat16_rounding_leaves_weight_gradients_unbiased():
    weights = Matrices(*map(np.abs, draw_matrices()[:2]))
    x_WR, gradient_WR = np.random.default_rng(0).uniform(1, 2, (2, WIDTH, 1023)).astype(np.float32)
    weights.up[:], results = np.round(16 * weights.up), [Matrices(*draw_matrices()[:2]) for _ in range(2)]
    for allows_packing, gradients in zip((True, False), results, strict=True):
        runner = PassRunner(weights, allows_packing=allows_packing)
        runner.run_pass(
            weights, encode_boundary(x_WR), output_gradient=encode_boundary(gradient_WR), gradients=gradients
        )
    np.testing.assert_allclose(results[0].down, results[1].down, rtol=2**-6 / 1023**0.5)


@pytest.mark.parametrize("label", [-1, CLASS_COUNT, 2**31 - 1])
def test_a_label_out_of_range_is_a_data_error(label):
    weights, labels = draw_matrices(), np.array([0, label, 1], np.int32)
    with pytest.raises(DataError, match="labels from 0 to 4"):
        PassRunner(weights, allows_packing=False).run_pass(weights, draw_boundary(3), labels=labels)


def test_a_pass_refuses_each_array_that_is_too_small():
    weights, x, arguments = draw_matrices(), draw_boundary(70), create_arguments(70)
    runner, arguments = PassRunner(weights, allows_packing=False), arguments | {"weights": weights, "x": x}
    for name, value in arguments.items():
        invalid_values = [value[:-1]]
        if isinstance(value, Matrices):
            invalid_values = [value._replace(**{field: matrix[:-1]}) for field, matrix in value._asdict().items()]
        for invalid_value in invalid_values[:-1] if name == "weights" else invalid_values:  # it does not read `input`
            with pytest.raises((ValueError, DataError), match=r"sizes|dimension|labels"):
                runner.run_pass(**arguments | {name: invalid_value})
    with pytest.raises(ValueError, match="size"):
        PassRunner(Matrices(down=weights.head_down, out=weights.out), allows_packing=False).run_pass(**arguments)
