"""The user's `torch.optim` optimizers and learning-rate schedulers, in place of the built-in AdamW."""

import math
import zlib
from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np
import torch
from torch import nn, optim
from torch.optim import Optimizer

from kinetic.backends.pytorch.optimizers.factory import (
    OptimizerOptions,
    build_optimizers,
    has_attached_code,
    has_code_after_step,
    has_replaced_step,
    has_user_code,
)
from kinetic.backends.pytorch.optimizers.registered_state import SharedObjects, dump_objects, load_objects
from kinetic.backends.pytorch.optimizers.schedule_snapshots import dump_snapshots, load_snapshots
from kinetic.backends.pytorch.optimizers.schedulers import compute_schedule_checksum
from kinetic.backends.pytorch.optimizers.state import OptimizerState, count_saved_optimizers
from kinetic.backends.pytorch.optimizers.weight_writes import WeightWriteDetector
from kinetic.backends.pytorch.passes.seeding import CPU, derive_seed, seed_generators
from kinetic.backends.pytorch.torch_internals import get_step_pre_hooks, list_step_hooks
from kinetic.data.factory.seeding import find_generators
from kinetic.errors import DataError
from kinetic.interfaces import Tensors
from kinetic.learning.adamw import GradientTransform
from kinetic.learning.layout import Array, Layout
from kinetic.learning.schedule import StepRate, has_whitening, select_lookahead_steps
from kinetic.learning.settings import TrainingSettings
from kinetic.learning.wire import check_finite

# These add `weight_decay` times the weights to the gradient, unless they have `decoupled_weight_decay`.
_COUPLED_CLASSES = (
    *(optim.ASGD, optim.Adadelta, optim.Adagrad, optim.Adam, optim.Adamax),
    *(optim.NAdam, optim.RAdam, optim.RMSprop, optim.SGD),
)


class TorchUpdater:
    """An `Updater` with one or more optimizers. `model_parameters` are the module's own.

    A scheduler is replayed up to the job's progress, so a resumed or restored job follows its current hyperparameters,
    length and step size. The replay of an unchanged one starts from its newest snapshot.
    """

    def __init__(
        self,
        layout: Layout,
        weights: Array,
        gradient: Array,
        *,
        options: OptimizerOptions,
        training: TrainingSettings,
        model_parameters: Mapping[str, nn.Parameter],
        microbatch_count: int,
    ) -> None:
        self.job_steps, self.options = microbatch_count / training.microbatches_per_step, options
        self._weights, self._gradient, self._step_count = weights, gradient, math.ceil(self.job_steps)
        self._needs_change = bool(select_lookahead_steps(training, 1.0)) or has_whitening(training)
        parameters = {name: nn.Parameter(torch.from_numpy(view)) for name, view in layout.split_buffer(weights).items()}
        self._views = [parameter.data for parameter in parameters.values()]
        self._gradients = list(
            zip(parameters.values(), map(torch.from_numpy, layout.list_views(gradient)), strict=True)
        )
        for name, parameter in parameters.items():  # attributes such as `_no_weight_decay` select parameter groups
            vars(parameter).update(vars(model_parameters[name]))
        self.parameters, self._shared = parameters, SharedObjects(options.stateful)
        self.build_optimizers = partial(build_optimizers, options, training, self._step_count)
        with self._shared.acquire_objects():
            self._owners, self.stateful = self.build_optimizers(parameters)
        self.optimizers = [owner.optimizer for owner in self._owners]
        self._states = [
            OptimizerState(owner.optimizer, index, parameters, owner.rate_source)
            for index, owner in enumerate(self._owners)
        ]
        self.has_user_code = any(map(has_user_code, self.optimizers))
        self.is_scale_invariant = not self.has_user_code and all(
            type(item) is torch.optim.AdamW for item in self.optimizers
        )
        self._seed = derive_seed(training.seed, zlib.crc32(" ".join(parameters).encode()))
        roots = [[item.step, *list_step_hooks(item)] for item in self.optimizers] if self.has_user_code else []
        self._generators = find_generators({"step": roots})
        self.is_awaiting_generators = False
        self._write_detector = WeightWriteDetector(weights, list(parameters.values()))
        self._write_detector.has_write = any(map(has_replaced_step, self.optimizers))  # It includes the step's writes.
        self.has_code_after_step = any(map(has_code_after_step, self.optimizers))

    @property
    def has_hook_writes(self) -> bool:
        """Whether the code after any step of this object may have constrained the weights."""
        return self._write_detector.has_write

    def advance_schedulers(self, progress: float) -> None:
        """`progress` is the applied fraction of the job. A step that closed without all its batches counts in full."""
        step = min(math.ceil(progress * self.job_steps - 1e-6), self._step_count - 1)
        with self._shared.acquire_objects():
            for owner in self._owners:
                owner.advance_schedulers(step)

    def describe_schedule(self) -> tuple[int, int]:
        """Return the job's steps, and a checksum of the schedulers that Kinetic advances. Discard this updater."""
        schedulers = [item for owner in self._owners for item in getattr(owner, "schedulers", ())]
        return self._step_count, compute_schedule_checksum(schedulers, self._step_count)

    def get_learning_rate(self, schedule_factor: float) -> float | None:
        """Return that of the first parameter group, or None if its optimizer has no `lr`."""
        owner = self._owners[0]
        rate = owner.optimizer.param_groups[0].get("lr")
        return None if rate is None else float(rate) * (schedule_factor if owner.rate_source == "training" else 1.0)

    def apply_gradient(
        self, scale: float, has_gradient: Sequence[bool], rate: StepRate, transform: GradientTransform | None = None
    ) -> None:
        if not any(has_gradient):
            return
        self._gradient *= scale
        for (parameter, view), is_used in zip(self._gradients, has_gradient, strict=True):
            parameter.grad = view if is_used else None
        previous = self._weights.copy() if self._needs_change else None
        if not self.has_user_code:
            self._step_optimizers(rate, transform)
        else:  # This excludes concurrent passes, which have seeded the same generators.
            self.is_awaiting_generators = True
            with seed_generators(derive_seed(self._seed, rate.step), CPU, self._generators):
                self.is_awaiting_generators = False
                self._step_optimizers(rate, transform)
        for (parameter, _), view in zip(self._gradients, self._views, strict=True):
            if parameter.data_ptr() != view.data_ptr():  # the optimizer assigned to `data`
                parameter.data = view.copy_(parameter.data)
        check_finite(self._weights, "the weights after the step of Pipeline.create_optimizer")
        if previous is not None:
            np.subtract(self._weights, previous, self._gradient)

    def _step_optimizers(self, rate: StepRate, transform: GradientTransform | None) -> None:
        with self._shared.acquire_objects():
            for owner in self._owners:
                hooks = get_step_pre_hooks(owner.optimizer)
                if transform and has_attached_code(owner.optimizer):
                    # A subclass calls the hooks again in `super().step()`, so the first call empties the list.
                    hooks[__name__] = partial(self._transform_gradients, [transform])
                elif transform:
                    self._transform_gradients([transform], owner.optimizer)
                with self._write_detector.observe_hooks(owner.optimizer):
                    owner.step_optimizer(rate)
                hooks.pop(__name__, None)

    def _transform_gradients(self, transforms: list[GradientTransform], optimizer: Optimizer, *_: object) -> None:
        if not transforms:
            return
        owned_ids = {id(item) for group in optimizer.param_groups for item in group["params"] if item.grad is not None}
        for parameter, view in self._gradients:
            if id(parameter) in owned_ids and parameter.grad is not view and parameter.grad is not None:
                parameter.grad = view.copy_(parameter.grad.detach())  # a hook has assigned another tensor
        # The decay must be transformed with the gradient, or their balance changes. The optimizer adds it afterwards.
        _add_coupled_decay(optimizer, 1)
        transforms.pop()([id(parameter) in owned_ids for parameter, _ in self._gradients])
        _add_coupled_decay(optimizer, -1)

    def dump_state(self) -> Tensors:
        tensors = {name: values for state in self._states for name, values in state.dump_state().items()}
        tensors |= dump_snapshots([owner.snapshot for owner in self._owners])
        with self._shared.acquire_objects():
            return tensors | dump_objects(self.stateful, self.parameters)

    def load_state(self, state: Tensors) -> None:
        if not (saved_count := count_saved_optimizers(state)):  # the stage was frozen
            return
        if saved_count != len(self._states):
            raise DataError(f"the saved state is for {saved_count} optimizers, but the stage has {len(self._states)}")
        for optimizer_state in self._states:
            optimizer_state.load_state(state)
        for owner, snapshot in zip(self._owners, load_snapshots(state), strict=False):
            owner.snapshot = snapshot
        with self._shared.acquire_objects():
            load_objects(self.stateful, state, self.parameters)


@torch.no_grad()
def _add_coupled_decay(optimizer: Optimizer, sign: int) -> None:
    if not isinstance(optimizer, _COUPLED_CLASSES):
        return
    for group in optimizer.param_groups:
        if (decay := group["weight_decay"]) and not group.get("decoupled_weight_decay"):
            for parameter in group["params"]:
                if parameter.grad is not None:
                    parameter.grad.add_(parameter, alpha=(-sign if group.get("maximize") else sign) * decay)
