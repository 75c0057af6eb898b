"""Heads of PyTorch stages: small substitutes for all later stages, whose loss gives the synthetic gradient."""

from collections.abc import Iterable, Sequence

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.buffers.saved_tensors import FixedState, allow_single_frame_batches
from kinetic.backends.pytorch.building.naming import (
    HEAD_PREFIX,
    name_head_tensors,
    select_tensors,
    select_trainable,
    sort_names,
)
from kinetic.backends.pytorch.building.parameters import FlatParameters, create_layout
from kinetic.backends.pytorch.heads.frame import FrameHead
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import Targets, convert_outputs, get_differentiable
from kinetic.backends.pytorch.passes.loss_scale import LossScaler
from kinetic.backends.pytorch.passes.named_inputs import copy_named_inputs, get_signature, list_requested_names
from kinetic.backends.pytorch.passes.seeding import seed_generators
from kinetic.interfaces import Tensors


def load_fixed_tensors(module: nn.Module, saved: Tensors) -> None:
    """Load the buffers and frozen parameters of a head, which may be copies of the model's initial weights."""
    for name, tensor in select_tensors(module, name_head_tensors(module)).items():
        if not tensor.requires_grad and name in saved and saved[name].shape == tensor.shape:
            tensor.copy_(torch.tensor(saved[name]))


class Head:
    """A `FrameHead` or the user's module, with the loss."""

    def __init__(
        self, module: nn.Module, loss: Loss, device: torch.device, order: Iterable[str], tied_count: int
    ) -> None:
        """`order` has the saved names in the order of the job's flat vectors. The last `tied_count` outputs of the
        stage are tied parameters, which the head does not get."""
        self._tied_count = tied_count
        self._module, self._loss, self._device = module, loss, device
        names = sort_names(name_head_tensors(module), order)
        self.names, self.tensors = names, select_tensors(module.cpu(), names)
        self.fixed_state = FixedState(module, names)
        parameters = {name.removeprefix(HEAD_PREFIX): item for name, item in select_trainable(module, names).items()}
        self.layout = create_layout(parameters)
        self.initial_weights = self.layout.join_tensors(
            {name: parameter.numpy(force=True) for name, parameter in parameters.items()}
        )
        allow_single_frame_batches(module.to(device))
        self.parameters = FlatParameters(parameters, device)
        self._scaler = LossScaler(is_enabled=loss.profile.uses_float16)

    def check_sample(self, outputs: Sequence[Tensor], targets: Targets) -> None:
        if isinstance(self._module, FrameHead):
            self._module.require_expected_shape(outputs, targets)
        self.predict_gradients(outputs, targets, 0)

    def predict_gradients(
        self, outputs: Sequence[Tensor], targets: Targets, seed: int
    ) -> tuple[float, Sequence[Tensor | None], Sequence[Tensor | None]]:
        """Return the mean loss, the synthetic gradients of `get_differentiable(outputs)`, and the head's gradients."""
        tensors = [item.detach().requires_grad_(item.requires_grad or index == 0) for index, item in enumerate(outputs)]
        sources = get_differentiable(tensors)
        with seed_generators(seed ^ 1, self._device):
            loss_sum = self._loss.compute_sum(self._run_module(tensors[: -self._tied_count or None], targets), targets)
            gradients = self._scaler.compute_gradients(
                [loss_sum], [torch.ones_like(loss_sum)], [*sources, *self.parameters.parameters]
            )
        return loss_sum.item() / targets.label_count, gradients[: len(sources)], gradients[len(sources) :]

    def _run_module(self, tensors: list[Tensor], targets: Targets) -> list[Tensor]:
        if isinstance(self._module, FrameHead):
            return self._module.forward(tensors, targets)
        names = list_requested_names(get_signature(self._module), len(tensors), targets)
        named_inputs = copy_named_inputs(names, targets, self._device)
        return convert_outputs(self._module(*(tensor.clone() for tensor in tensors), **named_inputs))
