"""Assembles a stage's state from the stages of a checkpoint that split the model differently.

All that belongs to a parameter or a buffer follows its name. The head and the rule's measurements start anew.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor

from kinetic.backends.pytorch.buffers.counters import APPLIED_IDS_NAME
from kinetic.backends.pytorch.losses.skipped_clips import SKIPPED_CLIPS_NAME
from kinetic.backends.pytorch.optimizers.averaging import TRAINED_NAME
from kinetic.backends.pytorch.optimizers.outstanding import join_waiting_gradients
from kinetic.backends.pytorch.optimizers.registered_state import join_objects
from kinetic.backends.pytorch.optimizers.state import count_saved_optimizers, get_state_prefix, has_arrays
from kinetic.backends.pytorch.optimizers.state_encoding import StateEncoder, decode_state
from kinetic.backends.pytorch.optimizers.state_layout import LAYOUT_NAME, decode_layouts, encode_layouts
from kinetic.backends.signature import StageSignature
from kinetic.errors import DataError
from kinetic.interfaces import Tensors
from kinetic.learning.divergence import STATE_NAME as DIVERGENCE_NAME
from kinetic.learning.layout import Layout
from kinetic.learning.optimizer import create_initial_averages, read_normalization_factor

_WHITENING_PREFIX = "optimizer/whitening/"
_CHANGED_NAME, _MICROBATCH_NAME = "optimizer/changed_tensors", "optimizer/buffer_microbatch"
_MOMENT_POWERS = {"exp_avg": 1, "exp_avg_sq": 2, "max_exp_avg_sq": 2}  # of the gradient, in `torch.optim.AdamW`


def regroup_state(
    sources: Sequence[Tensors], signature: StageSignature, *, is_last: bool, is_normalized: bool
) -> Tensors:
    """`sources` are the states that have tensors of `signature`, in the order of their stages."""
    if any(LAYOUT_NAME not in source for source in sources):
        raise DataError("it is of an earlier release; restore it and save a checkpoint before you change model.stages")
    names, state = signature.tensors, Tensors()
    kept_names = {f"{_WHITENING_PREFIX}step_count", APPLIED_IDS_NAME}
    kept_names |= {DIVERGENCE_NAME, SKIPPED_CLIPS_NAME} if is_last else set()
    for source in sources:
        for key, values in source.items():
            name = key.removeprefix(_WHITENING_PREFIX).rpartition("/")[0] if key.startswith(_WHITENING_PREFIX) else None
            if key in kept_names or name in names or (key.startswith("model/") and key.removeprefix("model/") in names):
                state[key] = values
    changed = (msgspec.msgpack.decode(item[_CHANGED_NAME].tobytes()) for item in sources if _CHANGED_NAME in item)
    state[_CHANGED_NAME] = np.frombuffer(msgspec.msgpack.encode([name for item in changed for name in item]), np.uint8)
    state[_MICROBATCH_NAME] = np.array(max((int(item.get(_MICROBATCH_NAME, -1)) for item in sources), default=-1))
    pairs = [(source, decode_layouts(source)[0]) for source in sources]
    pairs = [(source, saved) for source, saved in pairs if saved.shapes.keys() & names.keys()]
    layout = Layout({name: shape for _, saved in pairs for name, shape in saved.shapes.items() if name in names})
    state |= encode_layouts(layout, Layout({})) | create_initial_averages(pairs[0][0] if pairs else None)
    state |= join_waiting_gradients(pairs, layout)
    if pairs and TRAINED_NAME in pairs[0][0]:
        state[TRAINED_NAME] = np.sum([layout.convert_buffer(item[TRAINED_NAME], saved) for item, saved in pairs], 0)
    # Each saved stage has divided its gradients by its own norm, so the moments are converted to plain gradients.
    is_scaled = is_normalized and signature.is_scale_invariant
    factors = [1 / read_normalization_factor(source) if is_scaled else 1.0 for source, _ in pairs]
    if pairs and count_saved_optimizers(pairs[0][0]):
        return state | _join_optimizers([source for source, _ in pairs], layout, factors)
    return state | _join_moments(pairs, layout, factors)


def _join_moments(pairs: list[tuple[Tensors, Layout]], layout: Layout, factors: list[float]) -> Tensors:
    """Return the state of the built-in AdamW."""
    moments, counts, state = np.zeros((2, layout.size), np.float32), dict[str, float](), Tensors()
    for (source, saved), factor in zip(pairs, factors, strict=True):
        moments += layout.convert_buffer(source["optimizer/moments"], saved) * np.array([[factor], [factor**2]], "f")
        counts |= dict(zip(saved.shapes, source["optimizer/counts"], strict=True))
        state["optimizer/betas"] = source["optimizer/betas"]
    return state | {
        "optimizer/moments": moments,
        "optimizer/counts": np.array([counts[name] for name in layout.shapes]),
    }


def _join_optimizers(sources: list[Tensors], layout: Layout, factors: list[float]) -> Tensors:
    """Return the state of the user's optimizers and of `stateful`."""
    state = join_objects(sources)
    if len(counts := set(map(count_saved_optimizers, sources))) > 1:
        raise DataError("saved stages with different numbers of optimizers cannot be joined")
    parameters = {name: torch.empty(0) for name in layout.shapes}  # The encoding needs only their identities.
    for prefix in map(get_state_prefix, range(counts.pop())):
        saved = [decode_state(source[f"{prefix}structure"].tobytes(), source, parameters) for source in sources]
        if len(type_names := {type_name for type_name, _ in saved}) > 1:
            raise DataError(f"saved stages with the optimizers {' and '.join(sorted(type_names))} cannot be joined")
        encoder = StateEncoder(prefix, parameters)
        content = _join_contents([content for _, content in saved], parameters, factors)
        encoded = encoder.encode_value([type_names.pop(), content])
        state |= encoder.arrays | {f"{prefix}structure": np.frombuffer(encoded, np.uint8)}
    return state


def _join_contents(contents: list[dict[str, Any]], parameters: Mapping[str, Tensor], factors: list[float]) -> Any:
    """Join results of `OptimizerState._get_content`. Values of a whole optimizer are those of the last one."""
    names, last = list[str](), contents[-1]
    states = {key: value for key, value in last["state"].items() if not isinstance(key, int)}
    for content, factor in zip(contents, factors, strict=True):
        shared = {key: value for key, value in content["state"].items() if not isinstance(key, int)}
        if keys := [
            key for key, value in (content["entries"] | content["attributes"] | shared).items() if has_arrays(value)
        ]:
            raise DataError(f"the optimizer's entry {keys[0]!r} holds tensors, which cannot be matched to parameters")
        for index, name in enumerate(content["names"]):
            if name in parameters and index in content["state"]:
                states[len(names)] = values = content["state"][index]
                for key in _MOMENT_POWERS.keys() & values.keys() if factor != 1 else ():
                    values[key] *= factor ** _MOMENT_POWERS[key]
            names += [name] * (name in parameters)
    return last | {
        "state": states,
        "names": names,
        "is_verbatim": all(content["is_verbatim"] for content in contents),
        **{key: [item for content in contents for item in content[key]] for key in ("group_names", "changes")},
        "wrapper_state": {key: value for content in contents for key, value in content["wrapper_state"].items()},
        "wrapped": {
            name: _join_contents([content["wrapped"][name] for content in contents], parameters, factors)
            for name in last["wrapped"]
        },
    }
