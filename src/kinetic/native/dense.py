"""The passes of the dense chain, in the two ways of `kinetic.native.matrices`.

The compiled `native.run_dense_pass` takes a chunk of rows through all layers, so that activations stay in the cache.

Activations are feature-major, so that every kernel is vectorized over rows at any width. Array names end in their
dimensions: W is the width, H the hidden width, C the class count, F the feature count and R the row count. Weight
matrices are (outputs, inputs).
"""

from typing import TYPE_CHECKING, NamedTuple

from kinetic import native
from kinetic.native.epilogue import Epilogue
from kinetic.native.matrices import Array, multiply_operands, view_matrix

if TYPE_CHECKING:  # `kernels` imports Numba
    from kinetic.native.kernels import Bytes, Labels, Matrix, MutableBytes, MutableMatrix, MutableVector

NORM_EPSILON = 1e-6
BLOCK_ROW_COUNT = 64  # of an encoded boundary
# The rows of `workspace`. A branch takes three: its normalized input, that input's scales, and its hidden layer.
_X, _TEMPORARY, _GRADIENT, _HIDDEN_GRADIENT, _NORMALIZED, _SCALE, _SUMS, _TRANSPOSED, _LEFT, _RIGHT = range(10)
_BLOCK, _HEAD, _SECOND_BLOCK, WORKSPACE_ROW_COUNT = 10, 13, 16, 19
PACKED_ROW_COUNT = 14  # of `packed`: seven weight matrices and their transposes


class _Memory(NamedTuple):
    workspace: Array
    is_packed: bool  # whether the operands of products are rounded to 16 bits


class _Operand(NamedTuple):
    matrix: Array
    scale: float  # of a packed matrix


class _Linear(NamedTuple):
    """The left operands of a layer's two products, packed if the pass is, and the sum of its weight gradient."""

    weights: _Operand
    transposed: _Operand  # without the bias
    gradient: Array


class _Branch(NamedTuple):
    """One evaluation of `down @ relu(up @ [rms_norm(x); 1])`, up to the ReLU. The last column of `up` is the bias."""

    up: _Linear
    down: _Linear
    normalized_WR: Array
    scale_R: Array
    hidden_HR: Array


def count_row_bytes(width: int, item_bytes: int) -> int:
    """Return the size of one row in an encoded boundary. Integers have a scale."""
    return width * item_bytes + 4 * (item_bytes < 4)


def _pack_rows(matrix: Array, vector: Array) -> _Operand:
    out = view_matrix(vector, (len(matrix) + 1) // 2, matrix.shape[1])
    return _Operand(out, native.pack_rows(matrix, out))


def _pack_columns(matrix: Array, vector: Array) -> _Operand:
    out = view_matrix(vector, len(matrix), (matrix.shape[1] + 1) // 2)
    return _Operand(out, native.pack_columns(matrix, out))


def _transpose_matrix(matrix: Array, workspace: Array) -> Array:
    out = view_matrix(workspace[_TRANSPOSED], matrix.shape[1], len(matrix))
    native.transpose_matrix(matrix, out)
    return out


def _create_linear(weights: Array, gradient: Array, packed: Array, bias_count: int) -> _Linear:
    left, right = _Operand(weights, 1.0), _Operand(weights, 1.0)
    if len(packed):
        left, right = _pack_columns(weights, packed[0]), _pack_rows(weights, packed[1])
    return _Linear(left, _Operand(right.matrix.T[: weights.shape[1] - bias_count], right.scale), gradient)


def _multiply_weights(
    memory: _Memory, left: _Operand, right: Array, index: int, epilogue: int, operand: Array
) -> Array:
    """Return `left @ right` after `epilogue`, in row `index` of the workspace. Only MASK and ADD read `operand`."""
    out = view_matrix(memory.workspace[index], len(left.matrix), right.shape[1])
    operand = operand if epilogue == Epilogue.MASK or epilogue == Epilogue.ADD else out
    if memory.is_packed:
        right, scale = _pack_rows(right, memory.workspace[_RIGHT])
        native.multiply_matrices(left.matrix, right, out, epilogue, operand, True, left.scale * scale)
    else:
        multiply_operands(left.matrix, right, out, epilogue, operand)
    return out


def _sum_weight_gradient(memory: _Memory, gradient: Array, inputs: Array, out: Array, epilogue: int) -> None:
    """Write `gradient @ inputs.T` to `out`, or add it."""
    workspace = memory.workspace
    if memory.is_packed:  # packing first halves the transposition
        left, right = _pack_columns(gradient, workspace[_LEFT]), _pack_columns(inputs, workspace[_RIGHT])
        transposed = _transpose_matrix(right.matrix, workspace)
        native.multiply_matrices(left.matrix, transposed, out, epilogue, out, True, left.scale * right.scale)
    else:
        multiply_operands(gradient, _transpose_matrix(inputs, workspace), out, epilogue, out)


def _evaluate_branch(memory: _Memory, up: _Linear, down: _Linear, x_WR: Array, index: int) -> _Branch:
    width, row_count = x_WR.shape
    augmented = view_matrix(memory.workspace[index], width + 1, row_count)
    scale_R = memory.workspace[index + 1][:row_count]
    augmented[width][:] = 1
    native.normalize_columns(x_WR, augmented[:width], scale_R, NORM_EPSILON)
    hidden_HR = _multiply_weights(memory, up.weights, augmented, index + 2, Epilogue.RELU, augmented)
    return _Branch(up, down, augmented[:width], scale_R, hidden_HR)


def _backpropagate_branch(memory: _Memory, branch: _Branch, gradient_WR: Array, epilogue: int) -> Array:
    """Sum the weight gradients, and return the gradient before the ReLU."""
    up, down, hidden_HR = branch.up, branch.down, branch.hidden_HR
    gradient_HR = _multiply_weights(memory, down.transposed, gradient_WR, _HIDDEN_GRADIENT, Epilogue.MASK, hidden_HR)
    if len(up.gradient):
        _sum_weight_gradient(memory, gradient_HR, branch.normalized_WR, up.gradient[:, :-1], epilogue)
        native.sum_rows(gradient_HR, up.gradient[:, -1], epilogue)
        _sum_weight_gradient(memory, gradient_WR, hidden_HR, down.gradient, epilogue)
    return gradient_HR


def _backpropagate_input(memory: _Memory, branch: _Branch, gradient_HR: Array, gradient_WR: Array) -> Array:
    """Return the gradient of a residual block's input, from those before its ReLU and of its output."""
    result_WR = _multiply_weights(memory, branch.up.transposed, gradient_HR, _X, Epilogue.NONE, gradient_WR)
    sums_R = memory.workspace[_SUMS][: len(branch.scale_R)]
    native.backpropagate_norm(result_WR, branch.normalized_WR, branch.scale_R, sums_R)
    native.add_matrix(result_WR, gradient_WR)
    return result_WR


def _backpropagate_loss(
    memory: _Memory, out: _Linear, x_WR: Array, labels_R: Array, targets_RC: Array, epilogue: int
) -> tuple[float, Array]:
    """Return the summed loss of `out @ rms_norm(x)` and its gradient for `x`, and sum that for `out`."""
    workspace, (width, row_count) = memory.workspace, x_WR.shape
    normalized_WR = view_matrix(workspace[_NORMALIZED], width, row_count)
    scale_R, sums_R = workspace[_SCALE][:row_count], workspace[_SUMS][:row_count]
    native.normalize_columns(x_WR, normalized_WR, scale_R, NORM_EPSILON)
    outputs_CR = _multiply_weights(memory, out.weights, normalized_WR, _HIDDEN_GRADIENT, Epilogue.NONE, x_WR)
    if len(targets_RC):
        loss_sum = native.backpropagate_squared_error(outputs_CR, targets_RC)
    else:
        loss_sum = native.backpropagate_cross_entropy(outputs_CR, labels_R, sums_R)
    if len(out.gradient):
        _sum_weight_gradient(memory, outputs_CR, normalized_WR, out.gradient, epilogue)
    gradient_WR = _multiply_weights(memory, out.transposed, outputs_CR, _GRADIENT, Epilogue.NONE, x_WR)
    native.backpropagate_norm(gradient_WR, normalized_WR, scale_R, sums_R)
    return loss_sum, gradient_WR


def run_dense_pass(
    x: "Bytes",
    output_gradient: "Bytes",
    output: "MutableBytes",
    x_gradient: "MutableBytes",
    features_RF: "Matrix",
    labels_R: "Labels",
    targets_RC: "Matrix",
    up: "MutableMatrix",
    down: "MutableMatrix",
    head_up: "MutableMatrix",
    head_down: "MutableMatrix",
    out: "MutableMatrix",
    second_up: "MutableMatrix",
    second_down: "MutableMatrix",
    up_gradient: "MutableMatrix",
    down_gradient: "MutableMatrix",
    head_up_gradient: "MutableMatrix",
    head_down_gradient: "MutableMatrix",
    out_gradient: "MutableMatrix",
    second_up_gradient: "MutableMatrix",
    second_down_gradient: "MutableMatrix",
    input_gradient: "MutableMatrix",
    square_sums: "MutableVector",
    workspace: "MutableMatrix",
    packed: "MutableMatrix",
    chunk_rows: int,
    activation_bytes: int,
    gradient_bytes: int,
) -> float:
    """Run a residual block and backpropagate through it. Write each result that is not empty; return the summed loss.

    The first four are encoded boundaries, whose items have `activation_bytes` or `gradient_bytes`. `square_sums` gets
    the sums of squares of `output` and of `x_gradient`.

    The gradient is that of the loss of the layer `out`, which follows a head if `head_up` is given, and that head's
    second block if `second_up` is. Without `out` it is `output_gradient`. `input_gradient` is that of the layer that
    projected `features_RF` to `x`. The loss is the squared error if there are `targets_RC`. With `packed`, the operands
    of the products are rounded to 16 bits.
    """
    if chunk_rows < 1 or len(workspace) != WORKSPACE_ROW_COUNT or len(packed) not in (0, PACKED_ROW_COUNT):
        raise ValueError
    if len(square_sums) != 2 or not len(down) or min(activation_bytes, gradient_bytes) < 1:
        raise ValueError
    memory, width, loss_sum = _Memory(workspace, len(packed) > 0), len(down), 0.0
    row_count, square_sums[:] = len(x) // count_row_bytes(width, activation_bytes), 0
    up_layer, down_layer = (
        _create_linear(up, up_gradient, packed, 1),
        _create_linear(down, down_gradient, packed[2:], 0),
    )
    head_up_layer = _create_linear(head_up, head_up_gradient, packed[4:], 1)
    head_down_layer = _create_linear(head_down, head_down_gradient, packed[6:], 0)
    out_layer = _create_linear(out, out_gradient, packed[8:], 0)
    second_up_layer = _create_linear(second_up, second_up_gradient, packed[10:], 1)
    second_down_layer = _create_linear(second_down, second_down_gradient, packed[12:], 0)
    for start in range(0, row_count, chunk_rows):
        stop, epilogue = min(start + chunk_rows, row_count), Epilogue.ADD if start else Epilogue.NONE
        values_WR, sums_R = view_matrix(workspace[_X], width, stop - start), workspace[_SUMS][: stop - start]
        native.decode_boundary(values_WR, x, activation_bytes, start)
        second = head = block = _evaluate_branch(memory, up_layer, down_layer, values_WR, _BLOCK)
        if len(output) or len(out):
            left = block.down.weights
            values_WR = _multiply_weights(memory, left, block.hidden_HR, _TEMPORARY, Epilogue.ADD, values_WR)
        if len(output):
            square_sums[0] += native.encode_boundary(values_WR, output, activation_bytes, start)
        if len(head_up):
            head = _evaluate_branch(memory, head_up_layer, head_down_layer, values_WR, _HEAD)
            left = head.down.weights
            values_WR = _multiply_weights(memory, left, head.hidden_HR, _TEMPORARY, Epilogue.ADD, head.normalized_WR)
        if len(second_up):
            second = _evaluate_branch(memory, second_up_layer, second_down_layer, values_WR, _SECOND_BLOCK)
            values_WR = _multiply_weights(memory, second.down.weights, second.hidden_HR, _X, Epilogue.ADD, values_WR)
        if len(out):
            labels, targets = labels_R[start:stop], targets_RC[start:stop]
            loss, gradient_WR = _backpropagate_loss(memory, out_layer, values_WR, labels, targets, epilogue)
            loss_sum += loss
        elif len(output_gradient):
            gradient_WR = view_matrix(workspace[_GRADIENT], width, stop - start)
            native.decode_boundary(gradient_WR, output_gradient, gradient_bytes, start)
        else:
            continue
        if len(second_up):
            gradient_HR = _backpropagate_branch(memory, second, gradient_WR, epilogue)
            gradient_WR = _backpropagate_input(memory, second, gradient_HR, gradient_WR)
        if len(head_up):
            gradient_HR, left = _backpropagate_branch(memory, head, gradient_WR, epilogue), head.up.transposed
            gradient_WR = _multiply_weights(memory, left, gradient_HR, _TEMPORARY, Epilogue.ADD, gradient_WR)
            native.backpropagate_norm(gradient_WR, head.normalized_WR, head.scale_R, sums_R)
        gradient_HR = _backpropagate_branch(memory, block, gradient_WR, epilogue)
        if len(x_gradient) or len(input_gradient):
            result_WR = _backpropagate_input(memory, block, gradient_HR, gradient_WR)
            if len(x_gradient):
                square_sums[1] += native.encode_boundary(result_WR, x_gradient, gradient_bytes, start)
            if len(input_gradient):  # It is never packed, because the features may have very different scales.
                multiply_operands(result_WR, features_RF[start:stop], input_gradient, epilogue, input_gradient)
    return loss_sum


def project_features(
    features_RF: "Matrix",
    input_WF: "Matrix",
    x: "MutableBytes",
    workspace: "MutableMatrix",
    chunk_rows: int,
    item_bytes: int,
) -> float:
    """Encode `input @ features.T` as the boundary `x`, and return its sum of squares."""
    if chunk_rows < 1 or len(workspace) != WORKSPACE_ROW_COUNT:
        raise ValueError
    square_sum = 0.0
    for start in range(0, len(features_RF), chunk_rows):
        chunk_FR = _transpose_matrix(features_RF[start : start + chunk_rows], workspace)
        x_WR = view_matrix(workspace[_X], len(input_WF), chunk_FR.shape[1])
        multiply_operands(input_WF, chunk_FR, x_WR, Epilogue.NONE, x_WR)
        square_sum += native.encode_boundary(x_WR, x, item_bytes, start)
    return square_sum
