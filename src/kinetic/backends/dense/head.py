"""The dense chain's head: a small model of the loss, whose derivative is the synthetic gradient.

With `n = rms_norm(h)`, the logits are `out @ rms_norm(n + down @ relu(up @ [n; 1]))`. The PyTorch back end's built-in
head has the same parameters and initial values. An optional second residual block precedes the last normalization.
"""

import math

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout

OUTPUT_GAIN = 0.1
NARROW_HIDDEN_WIDTH_MAX = 64  # up to this size, the hidden layer of a dense chain's head is twice the width
_PARAMETER_NAMES = "up", "down", "out", "second_up", "second_down"
_MOMENTS_NAME = "optimizer/predictor_moments"


def draw_matrix(generator: np.random.Generator, shape: tuple[int, ...], gain: float) -> Array:
    """Return a normal (outputs, inputs) matrix that multiplies the scale of its input by `gain`."""
    return generator.standard_normal(shape, np.float32) * np.float32(gain / math.sqrt(shape[-1]))


def create_shared_generator(seed: int) -> np.random.Generator:
    """Return the generator whose first draw is the output matrix of every head and of the dense chain.

    Heads that start alike keep asking for the same features in the same directions of the residual stream.
    """
    return np.random.default_rng((seed, 0, 1))


def select_hidden_width(width: int) -> int:
    return max(min(width, 128), width // 2)


def create_head_layout(width: int, hidden_width: int, class_count: int, *, has_second_block: bool = False) -> Layout:
    up_shape, down_shape = (hidden_width, width + 1), (width, hidden_width)
    second_shapes = {"second_up": up_shape, "second_down": down_shape} if has_second_block else {}
    return Layout({"up": up_shape, "down": down_shape, "out": (class_count, width)} | second_shapes)


def create_head_weights(layout: Layout, seed: int) -> Array:
    generator = create_shared_generator(seed)
    gains = {"out": OUTPUT_GAIN, "up": 1.4, "down": 0.1}  # `out` comes first, as in `create_shared_generator`
    if "second_up" in layout.shapes:
        gains |= {"down": 1.0, "second_up": 1.4, "second_down": 1.0}
    tensors = {name: draw_matrix(generator, layout.shapes[name], gain) for name, gain in gains.items()}
    for name in tensors.keys() & {"up", "second_up"}:
        tensors[name][:, -1] = 0
    return layout.join_tensors(tensors)


def migrate_saved_head(state: Tensors, layout: Layout, seed: int, *, allows_widening: bool) -> Tensors:
    """Convert a saved head with another block count, or the narrower default head of releases before 0.3.0.

    New units start without an output, so the head keeps its function unless it loses a block.
    """
    names = [name for name in _PARAMETER_NAMES if f"predictor/{name}" in state]
    if "out" not in names or "up" not in names:
        return state
    saved_layout = Layout({name: state[f"predictor/{name}"].shape for name in names})
    missing_width = layout.shapes["up"][0] - saved_layout.shapes["up"][0]
    if saved_layout.shapes == layout.shapes or missing_width < 0 or (missing_width and not allows_widening):
        return state
    buffers = np.zeros((3, layout.size), np.float32)  # the weights and both moments
    initial_weights = create_head_weights(layout, seed)
    for name in layout.shapes.keys() & {"up", "second_up"}:
        buffers[0, layout.slices[name]] = initial_weights[layout.slices[name]]
    buffers[2] = state[_MOMENTS_NAME][1].mean()
    saved_buffers = saved_layout.join_tensors(state, "predictor/"), *state[_MOMENTS_NAME]
    for buffer, saved_buffer in zip(buffers, saved_buffers, strict=True):
        for view, saved in zip(layout.list_views(buffer), saved_layout.list_views(saved_buffer), strict=False):
            view[: len(saved), : saved.shape[1]] = saved
    # Format 5 has "steps" in place of "counts". Both have one row for each parameter.
    count_names = state.keys() & {"optimizer/predictor_counts", "optimizer/predictor_steps"}
    counts = {name: state[name].take(range(len(layout.shapes)), axis=0, mode="clip") for name in count_names}
    return state | layout.split_buffer(buffers[0], "predictor/") | {_MOMENTS_NAME: buffers[1:]} | counts
