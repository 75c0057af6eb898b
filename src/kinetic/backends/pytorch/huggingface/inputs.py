"""The inputs of a batch that a model's `forward` gets."""

import inspect
from inspect import Parameter
from typing import Any

from torch import Tensor

LENGTHS_MASK_NAME = "lengths_mask"  # the input with the mask of a padded batch that has lengths but no `attention_mask`


class ModelInputs:
    """A `forward` with `**kwargs` is taken to pass them on, and so to accept the parameters of its base classes."""

    def __init__(self, model: Any) -> None:
        self._main_name: str = model.main_input_name
        parameters = list(inspect.signature(model.forward).parameters.values())
        self._has_keywords = any(item.kind is item.VAR_KEYWORD for item in parameters)
        for base in type(model).__mro__ if self._has_keywords else ():
            if forward := vars(base).get("forward"):
                parameters += list(inspect.signature(forward).parameters.values())[1:]
        self._names = {item.name for item in parameters if item.kind in (item.POSITIONAL_OR_KEYWORD, item.KEYWORD_ONLY)}

    def create_signature(self, *, has_labels: bool) -> inspect.Signature:
        """Return the signature of a stage. It does not depend on the inputs that the first batches happen to have."""
        names = sorted({*self._names, "lengths", LENGTHS_MASK_NAME} - {self._main_name, "labels"})
        names += ["labels"] * has_labels
        parameters = [Parameter("_tensors", Parameter.VAR_POSITIONAL)]
        parameters += [Parameter(name, Parameter.KEYWORD_ONLY) for name in names]
        return inspect.Signature(parameters + [Parameter("_inputs", Parameter.VAR_KEYWORD)] * self._has_keywords)

    def create_arguments(self, features: Tensor, inputs: dict[str, Tensor]) -> dict[str, Any]:
        """Return the keyword arguments of `forward`, given the named inputs of a stage."""
        arguments: dict[str, Any] = {**inputs, self._main_name: features}
        if "lengths" not in self._names:
            arguments.pop("lengths", None)
        if (mask := arguments.pop(LENGTHS_MASK_NAME, None)) is not None and "attention_mask" in self._names:
            arguments["attention_mask"] = mask
        return arguments | ({"use_cache": False} if "use_cache" in self._names else {})
