"""The dense chain's head: a small model of the loss, whose derivative is the synthetic gradient.

With `n = rms_norm(h)`, the logits are `out @ rms_norm(n + down @ relu(up @ [n; 1]))`. The PyTorch back end's built-in
head has the same parameters and initial values.
"""

import math

import numpy as np

from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout

OUTPUT_GAIN = 0.1
NARROW_HIDDEN_WIDTH_MAX = 64  # up to this size, the hidden layer of a dense chain's head is twice the width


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


def create_head_layout(width: int, hidden_width: int, class_count: int) -> Layout:
    return Layout({"up": (hidden_width, width + 1), "down": (width, hidden_width), "out": (class_count, width)})


def create_head_weights(layout: Layout, seed: int) -> Array:
    generator = create_shared_generator(seed)
    gains = {"out": OUTPUT_GAIN, "up": 1.4, "down": 0.1}  # `out` comes first, as in `create_shared_generator`
    tensors = {name: draw_matrix(generator, layout.shapes[name], gain) for name, gain in gains.items()}
    tensors["up"][:, -1] = 0
    return layout.join_tensors(tensors)


def widen_saved_head(state: Tensors, layout: Layout, seed: int) -> Tensors:
    """Migrate the narrower default head of releases before 0.3.0. The new units start without an output."""
    saved_width = len(state.get("predictor/up", ()))
    if "predictor/out" not in state or not 0 < saved_width < layout.shapes["up"][0]:
        return state
    saved_layout = Layout({name: state[f"predictor/{name}"].shape for name in layout.shapes})
    buffers = np.zeros((3, layout.size), np.float32)  # the weights and both moments
    buffers[0, layout.slices["up"]] = create_head_weights(layout, seed)[layout.slices["up"]]
    buffers[2] = state["optimizer/predictor_moments"][1].mean()
    saved_buffers = saved_layout.join_tensors(state, "predictor/"), *state["optimizer/predictor_moments"]
    for buffer, saved_buffer in zip(buffers, saved_buffers, strict=True):
        for view, saved in zip(layout.list_views(buffer), saved_layout.list_views(saved_buffer), strict=True):
            view[: len(saved), : saved.shape[1]] = saved
    return state | layout.split_buffer(buffers[0], "predictor/") | {"optimizer/predictor_moments": buffers[1:]}
