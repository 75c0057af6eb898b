"""Matches a saved state to a stage by name, also if other parameters are trainable now, or have another order."""

import re

import msgspec
import numpy as np

from kinetic.backends.pytorch.building.definition import StageDefinition
from kinetic.backends.pytorch.building.ties import list_received_names
from kinetic.errors import DataError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout

LAYOUT_NAME = "optimizer/layout"
_RULE_VECTOR_PATTERN = re.compile(r"predictor/[^/]+/[^/]+")  # those of float32; the rule's scalars are float64


def encode_layouts(layout: Layout, head_layout: Layout) -> Tensors:
    return {LAYOUT_NAME: np.frombuffer(msgspec.msgpack.encode([layout.shapes, head_layout.shapes]), np.uint8)}


def read_layouts(state: Tensors, definition: StageDefinition) -> list[Layout]:
    """Return the layouts of the stage's and the head's saved vectors. Format version 3 did not record them."""
    if LAYOUT_NAME not in state:
        return [definition.layout, definition.head_layout]
    return decode_layouts(state)


def decode_layouts(state: Tensors) -> list[Layout]:
    layouts = msgspec.msgpack.decode(state[LAYOUT_NAME].tobytes(), type=list[dict[str, tuple[int, ...]]])
    return list(map(Layout, layouts))


def require_known_tensors(state: Tensors, definition: StageDefinition) -> None:
    """Refuse a state with weights that the stage would discard."""
    # It has saved its own copy of a tied parameter while that was frozen.
    known_names = {*definition.signature.tensors, *list_received_names(definition.module)}
    for name in state:
        if name.startswith("model/") and name.removeprefix("model/") not in known_names:
            raise DataError(
                f"the saved state has the tensor {name.removeprefix('model/')!r}, but stage {definition.index} of "
                "model.factory no longer has it"
            )


def convert_vectors(state: Tensors, definition: StageDefinition) -> Tensors:
    """Return `state` with its flat vectors in the layouts of `definition`. A newly trainable parameter gets zeros."""
    saved, saved_head = read_layouts(state, definition)
    layout, head_layout, state = definition.layout, definition.head_layout, dict(state)
    moments = state.get("optimizer/moments")
    if LAYOUT_NAME not in state and moments is not None and moments.shape[-1] != layout.size:
        raise DataError(
            f"stage {definition.index} was saved by an earlier release with other trainable parameters. Resume or "
            "restore it and save one step with the unchanged model, and then freeze or unfreeze parameters"
        )
    if list(saved.shapes.items()) != list(layout.shapes.items()):
        _convert_moments(state, "optimizer/", saved, layout)
        state.pop("optimizer/lookahead_weights", None)
        state.pop("optimizer/lookahead_weights_range", None)
        for name, values in state.items():
            if name == "optimizer/late_flags":
                state[name] = _convert_scalars(values, saved, layout)
            elif _RULE_VECTOR_PATTERN.fullmatch(name) and values.dtype == np.float32:
                state[name] = layout.convert_buffer(values, saved)
    if list(saved_head.shapes.items()) != list(head_layout.shapes.items()):
        _convert_moments(state, "optimizer/predictor_", saved_head, head_layout)
        state.pop("optimizer/predictor_lookahead", None)
    return state


def _convert_moments(state: Tensors, prefix: str, saved: Layout, layout: Layout) -> None:
    moments_name, counts_name = f"{prefix}moments", f"{prefix}counts"
    if not layout.size:  # a frozen stage has the built-in AdamW, whichever optimizer it had before
        state[moments_name], state[counts_name] = np.zeros((2, 0), np.float32), np.zeros(len(layout.shapes))
    elif moments_name in state:
        state[moments_name] = layout.convert_buffer(state[moments_name], saved)
        state[counts_name] = _convert_scalars(state[counts_name], saved, layout)


def _convert_scalars(values: Array, saved: Layout, layout: Layout) -> Array:
    """Convert an array with one value for each parameter."""
    values_by_name = dict(zip(saved.shapes, values, strict=True))
    return np.array([values_by_name.get(name, 0) for name in layout.shapes], values.dtype)
