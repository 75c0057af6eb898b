"""The compiled kernels against NumPy, their argument checks, and the cache of their object code."""

import hashlib
import mmap
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from kinetic import native
from kinetic.errors import KineticError, NonFiniteError
from kinetic.learning.wire import check_finite
from kinetic.native import dense, loader, whitening
from kinetic.native.epilogue import Epilogue


def draw_array(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def compute_expected_product(left, right, epilogue, operand):
    product = left.astype(np.float64) @ right
    return [product, product.clip(0), product * (operand > 0), product + operand][epilogue]


@pytest.mark.parametrize("epilogue", Epilogue)
@pytest.mark.parametrize("is_transposed", [False, True])
def test_products_match_numpy_and_write_only_their_output(epilogue, is_transposed):
    for row_count in (1, 4, 5, 6, 8, 10, 13):
        for column_count in (1, 15, 16, 17, 33, 48, 63, 64, 65, 150):
            left = draw_array(7, row_count).T if is_transposed else draw_array(row_count, 7)
            right, operand = draw_array(7, column_count), draw_array(row_count, column_count)
            expected = np.full((row_count + 8, column_count + 70), 9, np.float32)
            padded = expected.copy()
            expected[1:-7, 1:-69] = compute_expected_product(left, right, epilogue, operand)
            native.multiply_matrices(left, right, padded[1:-7, 1:-69], epilogue, operand, False, 1.0)
            np.testing.assert_allclose(padded, expected, atol=1e-5)


def multiply_packed(left, right):
    packed_left = np.empty((len(left), (len(right) + 1) // 2), np.float32)
    packed_right, out = (np.empty((size, right.shape[1]), np.float32) for size in (packed_left.shape[1], len(left)))
    scale = native.pack_columns(left, packed_left) * native.pack_rows(right, packed_right)
    native.multiply_matrices(packed_left, packed_right, out, Epilogue.RELU, out, True, scale)
    return out


@pytest.mark.parametrize("term_count", [1, 2, 33, 512])
@pytest.mark.parametrize("magnitude", [0, 1e-12, 1, 1e15])
def test_packed_products_have_the_precision_of_bfloat16_and_do_not_overflow(term_count, magnitude):
    for left, right in [
        (draw_array(9, term_count), draw_array(term_count, 70)),
        (np.full((9, term_count), -3, np.float32), np.full((term_count, 70), -7, np.float32)),  # the largest sums
    ]:
        expected = (magnitude * left.astype(np.float64) @ right).clip(0)
        error = multiply_packed(np.float32(magnitude) * left, right) - expected
        assert np.linalg.norm(error) <= 2**-7 * np.linalg.norm(expected)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_packed_products_of_a_value_that_is_not_finite_are_not_finite(value):
    left, right = np.ones((2, 5, 5), np.float32)
    left[1, 2] = value
    assert not np.isfinite(multiply_packed(left, right)).all() and not np.isfinite(multiply_packed(right, left)).all()


@pytest.mark.parametrize("epilogue", Epilogue)
def test_large_products_use_blas_with_the_same_epilogue(epilogue):
    left, right, operand, product = draw_array(5, 7), draw_array(7, 9), draw_array(5, 9), np.empty((5, 9), np.float32)
    dense.multiply_operands(left, right, product, epilogue, operand)
    np.testing.assert_allclose(product, compute_expected_product(left, right, epilogue, operand), atol=1e-5)


def test_products_do_not_read_past_their_inputs(tmp_path):
    path = tmp_path / "page"
    path.write_bytes(bytes(2 * mmap.PAGESIZE))
    with path.open("r+b") as file:
        page = np.frombuffer(mmap.mmap(file.fileno(), 0), np.float32, mmap.PAGESIZE // 4)
        file.truncate(mmap.PAGESIZE)  # reading the second page now raises SIGBUS
    matrix = page[-25:].reshape(5, 5)
    matrix[:] = draw_array(5, 5)
    out = np.empty((5, 5), np.float32)
    native.multiply_matrices(matrix, matrix, out, Epilogue.ADD, matrix, False, 1.0)
    np.testing.assert_allclose(out, matrix @ matrix + matrix, atol=1e-5)


@pytest.mark.parametrize("shape", [(1, 1), (3, 40), (16, 16), (17, 47), (64, 15), (65, 128)])
def test_transposition_matches_numpy(shape):
    matrix, out = draw_array(*shape), np.empty(shape[::-1], np.float32)
    native.transpose_matrix(matrix, out)
    np.testing.assert_array_equal(out, matrix.T)


@pytest.mark.parametrize(("rank", "size"), [(1, 1), (5, 5), (16, 33), (16, 700)])
def test_orthonormalization_matches_numpy_and_completes_the_basis_of_dependent_rows(rank, size):
    products, basis, variances = draw_array(rank, size), np.empty((rank, size), np.float32), np.empty(rank, np.float32)
    expected_basis, triangle = np.linalg.qr(products.T)
    native.orthonormalize_rows(products, basis, variances)
    np.testing.assert_allclose(basis, expected_basis.T, atol=1e-5)
    np.testing.assert_allclose(variances, np.abs(triangle.diagonal()), rtol=1e-4)
    np.testing.assert_allclose(products, basis * variances[:, None], rtol=1e-6)
    products[1::2], products[::2] = 0, products[0]
    native.orthonormalize_rows(products, basis, variances)
    np.testing.assert_allclose(basis @ basis.T, np.eye(rank), atol=1e-5)


def test_gather_copies_windows_and_refuses_starts_outside_the_source():
    source, out = draw_array(10, 3), np.empty((3, 6), np.float32)
    native.gather_windows(source.ravel(), np.array([8, 0, 4]), 3, out)
    np.testing.assert_array_equal(out, source[[8, 9, 0, 1, 4, 5]].reshape(3, 6))
    for start in (-1, 9, 2**62):
        with pytest.raises(ValueError, match="gather_windows"):
            native.gather_windows(source.ravel(), np.array([0, start, 0]), 3, out)


def list_valid_calls():
    def vector():
        return np.ones(6, np.float32)

    def matrix():
        return np.ones((6, 6), np.float32)

    bits, labels = np.ones(6, np.uint16), np.zeros(6, np.int64)
    dense_workspace = np.ones((dense.WORKSPACE_ROW_COUNT, 36), np.float32)
    states = [np.ones(whitening.count_state_values(size, 2)[0], np.float32) for size in (2, 3)]
    tensor, workspace = (vector(), 2, *states), np.ones((whitening.WORKSPACE_ROW_COUNT, 6), np.float32)
    block_workspace = np.ones((whitening.WORKSPACE_ROW_COUNT, 16), np.float32)
    return {
        "extrapolate_weights": (vector(), vector(), 1.0),
        "average_cosine": (vector(), 1, np.ones(7, np.float32), 0.5),
        "replace_nonzero": (vector(), vector(), 1.0),
        "replace_change": (vector(), vector(), vector(), 1.0),
        "subtract_mean": (vector(), vector(), vector(), *[0.5] * 3),
        "add_decayed": (matrix(), matrix(), 0.5),
        "compute_exponents": (matrix(), vector(), vector(), 0.5, 0.1),
        "orthonormalize_rows": (matrix(), matrix(), vector()),
        "update_transforms": tensor,
        "whiten_gradient": (*tensor, workspace, 1),
        "whiten_change": (*tensor, workspace, vector(), 1.0),
        "whiten_gradient_blocks": (*tensor, block_workspace, 1),
        "whiten_change_blocks": (*tensor, block_workspace, vector(), 1.0),
        "observe_gradient": (*tensor, workspace, vector(), 0.5, 0.5, True),
        "sum_products": (vector(), vector()),
        "sum_products_bfloat16": (bits, vector()),
        "mix_gradient": (vector(), vector(), vector(), vector(), *[0.5] * 9),
        "release_corrections": (vector(), vector(), vector(), *[0.5] * 4),
        "add_scaled": (vector(), vector(), 1.0),
        "add_scaled_bfloat16": (vector(), bits, 1.0),
        "apply_epilogue": (vector(), 1, vector()),
        "backpropagate_norm": (matrix(), matrix(), vector(), vector()),
        "backpropagate_cross_entropy": (matrix(), labels.astype(np.int32), vector()),
        "backpropagate_squared_error": (matrix(), matrix()),
        "add_matrix": (matrix(), matrix()),
        "project_features": (matrix(), matrix(), np.ones(6 * 16, np.uint8), dense_workspace, 6, 2),
        "compute_soap_change": (matrix(), matrix(), matrix(), vector(), *[0.5] * 5),
        "decode_bfloat16": (bits, vector()),
        "decode_boundary": (matrix(), np.ones(6 * 10, np.uint8), 1, 0),
        "encode_boundary": (matrix(), np.ones(6 * 24, np.uint8), 4, 0),
        "encode_bfloat16": (vector(), bits),
        "find_column_maxima": (matrix(), vector(), vector()),
        "look_up_levels": (vector(), np.ones(5, np.float32), vector()),
        "gather_windows": (vector(), labels, 1, matrix()),
        "multiply_matrices": (matrix(), matrix(), matrix(), 0, matrix(), False, 1.0),
        "pack_columns": (np.ones((6, 5), np.float32), np.ones((6, 3), np.float32)),
        "pack_rows": (matrix(), np.ones((3, 6), np.float32)),
        "normalize_columns": (matrix(), matrix(), vector(), 1.0),
        "step_adamw": (vector(), vector(), vector(), vector(), *[1.0] * 6),
        "sum_rows": (matrix(), vector(), 0),
        "transpose_matrix": (matrix(), matrix()),
    }


@pytest.mark.parametrize("name", sorted(list_valid_calls()))
def test_kernels_refuse_each_invalid_argument(name):
    any_size = {
        "add_to_sketch",
        "answer_during_stalls",
        "has_avx2",
        "has_fast_packing",
        "run_dense_pass",  # see test_dense_passes.py
        "scale_basis",
        "scale_values",
        "sum_squares",
        "sum_squares_bfloat16",
    }
    assert set(loader.load_kernels()) == {*list_valid_calls(), *any_size}
    kernel, arguments = getattr(native, name), list_valid_calls()[name]
    kernel(*arguments)
    with pytest.raises(TypeError):
        kernel(*arguments[:-1])
    for index, argument in enumerate(arguments):
        invalid_values = [None, "text"]
        if isinstance(argument, np.ndarray):
            short = argument[:-1] if argument.ndim == 1 or name in ("sum_rows", "gather_windows") else argument[:, :-1]
            swapped = argument.astype(argument.dtype.newbyteorder())
            invalid_values += [short.copy(), argument[None], argument.astype(np.uint32)]
            invalid_values += [swapped] if argument.itemsize > 1 else []
        for value in invalid_values:
            with pytest.raises((TypeError, ValueError)):
                kernel(*arguments[:index], value, *arguments[index + 1 :])


def test_kernels_refuse_read_only_and_strided_outputs_and_release_their_arguments():
    values, matrix = np.ones(6, np.float32), np.ones((6, 6), np.float32)
    reference_count = sys.getrefcount(values)
    for out in (np.frombuffer(bytes(12), np.uint16), np.ones(12, np.uint16)[::2], np.ones(5, np.uint16)):
        with pytest.raises(ValueError, match=r"read-only|contiguous|sizes"):
            native.encode_bfloat16(values, out)
    native.sum_squares(values)
    assert sys.getrefcount(values) == reference_count
    with pytest.raises(ValueError, match="multiply_matrices"):
        native.multiply_matrices(matrix, matrix, matrix.copy().T, 0, matrix, False, 1.0)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("index", [0, 70, 132])
def test_non_finite_values_propagate(value, index):
    values = draw_array(1, 133)
    values[0, index] = value
    with pytest.raises(NonFiniteError):
        check_finite(values, "the values")
    logits, labels, hidden = np.vstack([values, -values]), np.zeros(133, np.int32), np.empty((2, 133), np.float32)
    assert not np.isfinite(native.backpropagate_cross_entropy(logits, labels, hidden[0]))
    native.multiply_matrices(np.array([[1], [-1]], np.float32), values, hidden, Epilogue.RELU, hidden, False, 1.0)
    assert not np.isfinite(hidden[:, index]).all()


@pytest.fixture
def compiler_calls(monkeypatch):
    calls = []
    monkeypatch.setattr(loader, "_run_compiler", lambda: calls.append(None) or b"code")
    return calls


def test_concurrent_callers_compile_once(tmp_path, compiler_calls):
    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(loader.read_object_code, [tmp_path / "cache" / "kernels.bin"] * 64)) == {b"code"}
    assert len(compiler_calls) == 1


def test_a_damaged_or_foreign_cache_file_is_not_loaded(tmp_path, compiler_calls, monkeypatch):
    path = tmp_path / "kernels.bin"
    loader.read_object_code(path)
    for content in (b"", path.read_bytes()[:-1]):
        path.write_bytes(content)
        assert loader.read_object_code(path) == loader.read_object_code(path) == b"code"
    assert len(compiler_calls) == 3
    monkeypatch.setattr(os, "geteuid", lambda: path.stat().st_uid + 1)
    loader.read_object_code(path)
    assert len(compiler_calls) == 4


@pytest.mark.parametrize("mode", [0o620, 0o602])
def test_a_cache_file_that_others_can_write_is_replaced(tmp_path, compiler_calls, mode):
    path = tmp_path / "kernels.bin"
    path.write_bytes(hashlib.sha256(b"other").digest() + b"other")
    path.chmod(mode)
    previous_umask = os.umask(0)
    try:
        assert loader.read_object_code(path) == loader.read_object_code(path) == b"code"
    finally:
        os.umask(previous_umask)
    assert len(compiler_calls) == 1 and path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("mode", [0o770, 0o1777])
def test_a_cache_directory_that_others_can_write_is_not_used(tmp_path, compiler_calls, mode):
    path = tmp_path / "kernels.bin"
    path.write_bytes(hashlib.sha256(b"other").digest() + b"other")
    path.chmod(0o600)
    assert loader.read_object_code(path) == b"other"
    tmp_path.chmod(mode)
    assert loader.read_object_code(path) == b"code"
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("suffix", [".bin", ".lock", ".tmp"])
def test_symbolic_links_in_the_cache_are_not_followed(tmp_path, compiler_calls, suffix):
    target_path, content = tmp_path / "target", hashlib.sha256(b"other").digest() + b"other"
    target_path.write_bytes(content)
    (tmp_path / f"kernels{suffix}").symlink_to(target_path)
    assert loader.read_object_code(tmp_path / "kernels.bin") == b"code"
    assert target_path.read_bytes() == content


def test_kernels_are_compiled_without_a_usable_cache_directory(tmp_path, compiler_calls):
    (tmp_path / "file").touch()
    assert loader.read_object_code(tmp_path / "file" / "kinetic" / "kernels.bin") == b"code"


def test_processors_have_separate_cache_files():
    assert len({loader.get_cache_path(*cpu) for cpu in (("a", "+avx2"), ("a", "-avx2"), ("b", "+avx2"))}) == 3


def test_a_compiler_failure_is_reported_and_not_cached(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "executable", "false")
    with pytest.raises(KineticError, match="compiler exited with status 1"):
        loader.read_object_code(tmp_path / "kernels.bin")
    assert not (tmp_path / "kernels.bin").exists()


def test_a_first_use_compiles_without_importing_numba(tmp_path):
    script = (
        "import sys, numpy; from kinetic import native;"
        "print(native.sum_squares(numpy.ones(3, numpy.float32)), 'numba' in sys.modules)"
    )
    environment = os.environ | {"XDG_CACHE_HOME": str(tmp_path), "NUMBA_DISABLE_JIT": "1"}
    for expected_notice_count in (1, 0):  # bug 885
        result = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, check=True)
        assert result.stdout.split() == [b"3.0", b"False"]
        assert result.stderr.count(b"Compiling the kernels") == expected_notice_count
    assert len(list(tmp_path.glob("kinetic/*.bin"))) == 1


def test_cross_entropy_matches_numpy_at_any_scale_of_the_logits():
    logits, labels = draw_array(7, 300) * np.logspace(-3, 4, 300, dtype=np.float32), np.arange(300, dtype=np.int32) % 7
    logarithms = logits - np.logaddexp.reduce(logits.astype(np.float64))
    loss_sum = native.backpropagate_cross_entropy(logits, labels, np.empty(300, np.float32))
    assert loss_sum == pytest.approx(-logarithms[labels, range(300)].sum())
    np.testing.assert_allclose(logits, np.exp(logarithms) - np.eye(7)[:, labels], atol=3e-7)
