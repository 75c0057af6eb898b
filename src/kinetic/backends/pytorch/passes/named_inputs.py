"""The batch inputs that a stage, a loss or a metric requests through the names of its parameters."""

import inspect
import re
from collections.abc import Callable, Collection, Container
from typing import Any, TypeVar

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.building.ties import TiedStage
from kinetic.backends.pytorch.huggingface.inputs import LENGTHS_MASK_NAME
from kinetic.backends.pytorch.huggingface.stage import ModelStage
from kinetic.backends.pytorch.passes.boundary import ALL_INPUTS, Targets, convert_batch
from kinetic.backends.pytorch.pipeline import StageWithLoss
from kinetic.backends.pytorch.torch_internals import get_uncompiled
from kinetic.data.factory.collation import LEFT_PADDING_ERROR
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Batch

# A parameter with a default does not get these, because a Hugging Face model would then return its own loss.
_TARGET_NAMES = ("labels", "label_lengths")
_LENGTHS_PATTERN = re.compile(r"len(s|gths?)?(?![a-z])")  # as in `seq_len` or `xlens`, but not `valence`
_REJECTED_PREFIX = "-"  # among the names of requested inputs, it marks an exception to `ALL_INPUTS`
_REJECTED_PATTERN = re.compile(r"got (?:an unexpected|multiple values for) (?:keyword )?argument '([^']+)'")

Result = TypeVar("Result")


def get_signature(function: Callable[..., Any]) -> inspect.Signature:
    if isinstance(function, StageWithLoss):
        return get_signature(function.stage)
    if isinstance(function, TiedStage):  # Its tied inputs bind none of the stage's parameters.
        signature, kind = get_signature(function.stage), inspect.Parameter.POSITIONAL_ONLY
        tied = [inspect.Parameter(f"_tied_{index}", kind) for index in range(function.received_count)]
        return signature.replace(parameters=[*tied, *signature.parameters.values()])
    function = get_uncompiled(function)
    if isinstance(function, ModelStage):
        return function.forward_signature
    try:
        return inspect.signature(function.forward if isinstance(function, nn.Module) else function)
    except ValueError:  # a built-in function or a traced module
        return inspect.signature(lambda *_: None)


def list_requested_names(signature: inspect.Signature, positional_count: int, targets: Targets) -> list[str]:
    """Return the parameters that `positional_count` arguments leave unbound. Any batch may have a value for one."""
    return [
        name
        for index, (name, item) in enumerate(signature.parameters.items())
        if item.kind is item.KEYWORD_ONLY or (item.kind is item.POSITIONAL_OR_KEYWORD and index >= positional_count)
        if name in targets.extras or name not in _TARGET_NAMES or item.default is item.empty
    ]


def list_stage_names(signature: inspect.Signature, positional_count: int, targets: Targets) -> list[str]:
    """Like `list_requested_names`, but a stage with `**kwargs` requests every extra input."""
    has_keywords = any(item.kind is item.VAR_KEYWORD for item in signature.parameters.values())
    return list_requested_names(signature, positional_count, targets) + [ALL_INPUTS] * has_keywords


def call_with_accepted_inputs(
    call: Callable[[dict[str, Tensor]], Result], names: list[str], targets: Targets, device: torch.device
) -> Result:
    """Call `call` with the inputs `names`, and append an exception to `names` for each one that `**kwargs` rejects.

    A wrapper passes its `**kwargs` on, and only a call shows which of them the wrapped function accepts.
    """
    while True:
        inputs = copy_named_inputs(names, targets, device)
        try:
            return call(inputs)
        except TypeError as error:
            match = _REJECTED_PATTERN.search(str(error))
            if not match or match[1] not in inputs or match[1] in names or _REJECTED_PREFIX + match[1] in names:
                raise
            names.append(_REJECTED_PREFIX + match[1])


def expand_names(names: Collection[str], targets: Targets) -> list[str]:
    """Replace `ALL_INPUTS` by the extra inputs of `targets`. Kinetic derives `lengths`, so that one must be named."""
    others = [name for name in targets.extras if name != "lengths" and f"{_REJECTED_PREFIX}{name}" not in names]
    return [*names, *others] if ALL_INPUTS in names else list(names)


def reject_partial_inputs(input_names: Collection[Container[str]], targets: Targets) -> None:
    if keys := sorted(key for key in targets.partial_keys if any(key in names for names in input_names)):
        raise DataError(
            f"only some examples of a batch have the input {keys[0]!r}, which a stage or the loss takes; "
            "give every example a value for it"
        )


def convert_first_inputs(
    module: nn.Module, batch: Batch, device: torch.device, *, pass_lengths: bool
) -> tuple[list[Tensor], Targets]:
    """Like `convert_batch`, but a second parameter of `module` that names a mask or an extra input gets no lengths."""
    if batch.has_left_padding and LENGTHS_MASK_NAME not in get_signature(module).parameters:  # not of Transformers
        raise DataError(f"reading {(batch.names or ['a batch'])[0]}: {LEFT_PADDING_ERROR}")
    tensors, targets = convert_batch(batch, device, pass_lengths=pass_lengths)
    parameters = list(get_signature(module).parameters.values())[1:2] if len(tensors) == 2 else []
    for item in parameters:
        is_lengths = item.name == "lengths" or (item.name not in targets.extras and _LENGTHS_PATTERN.search(item.name))
        if item.kind is not item.POSITIONAL_OR_KEYWORD or is_lengths:
            break
        if item.name == "attention_mask" and item.name not in targets.extras:
            tensors[1] = (torch.arange(targets.input_time, device=device) < tensors[1][:, None]).long()
        elif item.name in targets.extras or ("mask" in item.name and item.default is None):
            del tensors[1]
    return tensors, targets


def list_lengths_aliases(signature: inspect.Signature, targets: Targets) -> list[str]:
    """Return `["NAME=lengths"]` if the first stage's second parameter takes the extra input `lengths` by another name.

    A parameter with a default, such as an LSTM's `hx`, does so only if its name refers to lengths.
    """
    return [
        f"{name}=lengths"
        for name, item in list(signature.parameters.items())[1:2]
        if "lengths" in targets.extras and "lengths" not in signature.parameters
        if item.kind is item.POSITIONAL_OR_KEYWORD and name not in (*targets.extras, *_TARGET_NAMES, "attention_mask")
        if item.default is item.empty or (item.default is None and _LENGTHS_PATTERN.search(name) and "max" not in name)
    ]


def reject_dropped_inputs(module: nn.Module, dropped_keys: Container[str]) -> None:
    """The first stage would otherwise get the lengths in place of a value that is not an array."""
    for name, item in list(get_signature(module).parameters.items())[1:2]:
        if name in dropped_keys and name != "lengths" and item.default is item.empty:
            raise ConfigError(
                f"stage 0 needs {name!r} of a batch; expected a numeric array with a row for each example"
            )


def copy_named_inputs(names: Collection[str], targets: Targets, device: torch.device) -> dict[str, Tensor]:
    values = {"labels": targets.labels, "label_lengths": targets.label_lengths, **targets.extras}
    lengths = targets.extras.get("lengths", targets.lengths)
    if LENGTHS_MASK_NAME in names and "attention_mask" not in values and lengths is not None:
        mask = torch.arange(targets.input_time) < lengths[:, None]
        values[LENGTHS_MASK_NAME] = None if mask.all() else mask.long()
    return {
        name.partition("=")[0]: value.to(device, torch.int64 if value.dtype == torch.int32 else value.dtype, copy=True)
        for name in expand_names(names, targets)
        if (value := values.get(name.rpartition("=")[2])) is not None
    }
