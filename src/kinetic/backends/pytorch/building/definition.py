"""What the passes and the optimizer both need to know about one stage."""

from collections.abc import Callable, Mapping

import torch
from torch import nn

from kinetic.backends.pytorch.buffers.saved_tensors import FixedState
from kinetic.backends.pytorch.building.naming import select_tensors, select_trainable
from kinetic.backends.pytorch.building.parameters import create_layout
from kinetic.backends.pytorch.heads.selection import Head
from kinetic.backends.signature import StageSignature, TensorSignature
from kinetic.learning.layout import Array, Layout


def create_signature(module: nn.Module, names: Mapping[str, list[str]], head: Head | None) -> StageSignature:
    """`names` has the saved names of each tensor of `module`, in the order of the flat vectors."""
    tensors = select_tensors(module, names) | (head.tensors if head else {})
    first_names = {id(tensor): name for name, tensor in reversed(tensors.items())}
    return StageSignature(
        {
            name: TensorSignature(
                str(tensor.dtype).removeprefix("torch."),
                tuple(tensor.shape),
                tensor.requires_grad,
                first_names[id(tensor)],
            )
            for name, tensor in tensors.items()
        }
    )


class StageDefinition:
    """One stage's module and its initial values, under their names in the unsplit model.

    The first optimizer takes over the initial weights, and a follower releases them once the stage has stepped. A later
    optimizer gets them from `rebuild`, which calls the factory again. Without `rebuild` they are kept.
    """

    def __init__(
        self,
        index: int,
        module: nn.Module,
        names: Mapping[str, list[str]],
        head: Head | None,
        device: torch.device,
        rebuild: Callable[[], "StageDefinition"] | None,
    ) -> None:
        self._rebuild = rebuild
        self.index, self.module, self.head, self.device = index, module, head, device
        self.head_layout = head.layout if head else Layout({})
        self.aliases = {f"model/{alias}": f"model/{first}" for first, *others in names.values() for alias in others}
        self.aliases |= {alias: first for first, *others in (head.names.values() if head else ()) for alias in others}
        self.trainable, self.signature = select_trainable(module, names), create_signature(module, names, head)
        self.layout = create_layout(self.trainable)
        self.initial_weights: Array | None = self.layout.join_tensors(
            {name: parameter.numpy(force=True) for name, parameter in self.trainable.items()}
        )
        self.fixed_state = FixedState(module, names)
        self.head_state = head.fixed_state if head else FixedState(nn.Module(), {})

    def release_initial_weights(self) -> None:
        if self._rebuild is not None:
            self.initial_weights = None

    def take_initial_weights(self) -> Array:
        if self._rebuild is None:
            assert self.initial_weights is not None
            return self.initial_weights.copy()
        weights, self.initial_weights = self.initial_weights, None
        return self._rebuild().take_initial_weights() if weights is None else weights
