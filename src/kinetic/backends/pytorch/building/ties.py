"""Trainable parameters that several stages use (journal/tied-weights.md).

The first of those stages owns, steps and saves the parameter, and returns it after its other outputs. So the later uses
get the weight version of the batch's own forward pass, and their gradient returns as part of its true gradient.
"""

from collections.abc import Container, Sequence
from dataclasses import replace
from typing import Any

from torch import Tensor, nn

from kinetic.backends.pytorch.passes.boundary import convert_outputs
from kinetic.backends.pytorch.pipeline import Pipeline, get_unsplit_model
from kinetic.backends.pytorch.torch_internals import copy_layer, get_children, remove_tensor, set_children


class TiedStage(nn.Module):
    """A stage whose last inputs are the values of the parameters `received`, and whose last outputs those of `sent`."""

    def __init__(
        self, stage: nn.Module, received: Sequence[nn.Parameter], sent: Sequence[nn.Parameter], received_names: set[str]
    ) -> None:
        super().__init__()
        self.received_names = received_names
        indices = {id(parameter): index for index, parameter in enumerate(received)}
        self.received_count, self.sent_count = len(received), len(sent)
        self._sources = [indices.get(id(parameter), parameter) for parameter in sent]
        self._uses: list[tuple[nn.Module, str, int]] = []  # a layer, its attribute, and the index of its value
        self._copies: dict[nn.Module, nn.Module] = {}
        self.stage = self._remove_parameters(stage, indices)

    def forward(self, *tensors: Tensor, **named_inputs: Tensor) -> tuple[Tensor, ...]:
        count = len(tensors) - self.received_count
        for layer, name, index in self._uses:  # They stay, because checkpointing reads them in the backward pass.
            vars(layer)[name] = tensors[count + index]
        outputs = convert_outputs(self.stage(*tensors[:count], **named_inputs))
        for original, layer in self._copies.items():  # The loss may read an attribute that the pass has assigned.
            names = vars(layer).keys() - {"_modules", "_parameters", *dict(original.named_parameters("", False, False))}
            vars(original).update({name: vars(layer)[name] for name in names})
        return *outputs, *(tensors[count + item] if isinstance(item, int) else item[...] for item in self._sources)

    def _remove_parameters(self, module: nn.Module, indices: dict[int, int]) -> nn.Module:
        """Copy the layers that contain such a parameter, because the unsplit model must keep it."""
        if module in self._copies or not any(id(item) in indices for item in module.parameters()):
            return self._copies.get(module, module)
        layer = self._copies[module] = copy_layer(module)
        children: dict[str, Any] = dict(get_children(module))
        set_children(
            layer,
            {name: item if item is None else self._remove_parameters(item, indices) for name, item in children.items()},
        )
        for name, parameter in module.named_parameters(recurse=False, remove_duplicate=False):
            if id(parameter) in indices:
                remove_tensor(layer, name)
                vars(layer)[name] = parameter.detach()
                self._uses.append((layer, name, indices[id(parameter)]))
        return layer


def connect_tied_stages(pipeline: Pipeline, saved_names: Sequence[Container[str]] = ()) -> Pipeline:
    """`saved_names` are each stage's in the job so far. The later users of a frozen parameter have their own copies,
    unless the job has trained it: then only its owner has the values."""
    users: dict[nn.Parameter, list[int]] = {}
    for index, stage in enumerate(pipeline.stages):
        for parameter in stage.parameters():
            users.setdefault(parameter, []).append(index)
    ranges, names = {item: range(indices[0], indices[-1]) for item, indices in users.items()}, _list_aliases(pipeline)

    def is_sent(parameter: nn.Parameter) -> bool:
        if parameter.requires_grad or len(saved_names) != len(pipeline.stages):
            return parameter.requires_grad
        return not any(name in saved_names[users[parameter][-1]] for name in names[parameter])

    tied = sorted(
        (item for item in ranges if ranges[item] and item in names and is_sent(item)), key=lambda item: max(names[item])
    )
    stages = list(pipeline.stages)
    for index, stage in enumerate(stages):
        received, sent = ([item for item in tied if boundary in ranges[item]] for boundary in (index - 1, index))
        if received or sent:
            stages[index] = TiedStage(stage, received, sent, {name for item in received for name in names[item]})
    return replace(pipeline, stages=stages)


def _list_aliases(pipeline: Pipeline) -> dict[nn.Parameter, list[str]]:
    aliases: dict[nn.Parameter, list[str]] = {}
    for name, parameter in get_unsplit_model(pipeline).named_parameters(remove_duplicate=False):
        aliases.setdefault(parameter, []).append(name)
    return aliases


def list_tied_names(pipeline: Pipeline) -> list[str]:
    """Return the names of the parameters that have several."""
    return sorted(name for names in _list_aliases(pipeline).values() if len(names) > 1 for name in names)


def list_received_names(stage: nn.Module) -> set[str]:
    return stage.received_names if isinstance(stage, TiedStage) else set()


def count_tied_outputs(stage: nn.Module) -> int:
    return stage.sent_count if isinstance(stage, TiedStage) else 0
