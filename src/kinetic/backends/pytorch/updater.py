"""The user's `torch.optim` optimizer and learning-rate schedulers, in place of the built-in AdamW."""

import inspect
import math
import zlib
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

from kinetic.backends.pytorch.hook_state import HookState
from kinetic.backends.pytorch.optimizer_state import OptimizerState, count_saved_optimizers
from kinetic.backends.pytorch.pipeline import OptimizerFactory, SchedulerFactory
from kinetic.backends.pytorch.schedulers import (
    ScheduledOptimizer,
    capture_schedulers,
    discard_unreturned_schedulers,
    has_user_code,
    require_scheduler,
    select_schedulers,
)
from kinetic.backends.pytorch.seeding import CPU, derive_seed, read_generator_states, seed_generators
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout
from kinetic.learning.schedule import StepRate, get_lookahead_steps
from kinetic.learning.settings import TrainingSettings
from kinetic.learning.wire import check_finite


class TorchUpdater:
    """An `Updater` with one or more optimizers. `model_parameters` are the module's own.

    A scheduler's whole saved state is the job's progress, so a resumed or restored job replays it with the job's
    current hyperparameters, length and step size.
    """

    def __init__(
        self,
        layout: Layout,
        weights: Array,
        gradient: Array,
        *,
        create_optimizer: OptimizerFactory | None,
        create_scheduler: SchedulerFactory | None,
        training: TrainingSettings,
        model_parameters: Mapping[str, nn.Parameter],
        microbatch_count: int,
        rate_assigning_indices: Sequence[int] = (),  # the result of `detect_rate_assignments` in the dry run
    ) -> None:
        self._job_steps = microbatch_count / training.microbatches_per_step
        self._weights, self._gradient, self._step_count = weights, gradient, math.ceil(self._job_steps)
        self._has_lookahead = bool(get_lookahead_steps(training))
        parameters = {name: nn.Parameter(torch.from_numpy(view)) for name, view in layout.split_buffer(weights).items()}
        self._views = [parameter.data for parameter in parameters.values()]
        self._gradients = list(
            zip(parameters.values(), map(torch.from_numpy, layout.list_views(gradient)), strict=True)
        )
        for name, parameter in parameters.items():  # attributes such as `_no_weight_decay` select parameter groups
            vars(parameter).update(vars(model_parameters[name]))
        self.parameters = parameters
        self.create_optimizers = partial(_call_optimizer_factory, create_optimizer, training, self._step_count)
        self._create_scheduler, self._rate_assigning_indices = create_scheduler, rate_assigning_indices
        self._step_microbatches, self._microbatch_count = training.microbatches_per_step, microbatch_count
        self._build_optimizers()
        self.is_scale_invariant = all(
            type(item) is torch.optim.AdamW and not has_user_code(item) for item in self.optimizers
        )
        self.is_adam = all(isinstance(item, torch.optim.Adam | torch.optim.AdamW) for item in self.optimizers)
        groups = [group for item in self.optimizers for group in item.param_groups]
        self.is_adaptive = all("eps" in group or "betas" in group for group in groups)
        self.momentum = max(map(_get_momentum, groups))
        self._seed = derive_seed(training.seed, zlib.crc32(" ".join(parameters).encode()))
        # Whether a step draws random numbers; None until the first one has shown it.
        self._is_random: bool | None = None if any(map(has_user_code, self.optimizers)) else False
        self.is_awaiting_generators = False

    def _build_optimizers(self) -> None:
        parameters, create_scheduler = self.parameters, self._create_scheduler
        with capture_schedulers() as captured:
            self.optimizers, returned = self.create_optimizers(dict(parameters), captured), list[LRScheduler | None]()
            for optimizer in self.optimizers:
                start = len(captured)
                returned.append(
                    require_scheduler(create_scheduler(optimizer, self._step_count)) if create_scheduler else None
                )
                discard_unreturned_schedulers(captured, start, returned[-1])
        # This precedes `ScheduledOptimizer`, which wraps the hooks.
        self._hook_state = HookState(self.optimizers, parameters, self._step_microbatches, self._microbatch_count)
        self._scheduled = [
            ScheduledOptimizer(
                optimizer,
                select_schedulers(captured, optimizer, scheduler),
                assigns_first_rate=index in self._rate_assigning_indices,
            )
            for index, (optimizer, scheduler) in enumerate(zip(self.optimizers, returned, strict=True))
        ]
        self._states = [OptimizerState(item, index, parameters) for index, item in enumerate(self.optimizers)]

    def detect_rate_assignments(self) -> list[int]:
        return [index for index, optimizer in enumerate(self._scheduled) if optimizer.detect_rate_assignment()]

    def advance_schedulers(self, progress: float) -> None:
        """`progress` is the applied fraction of the job. A step that closed without all its batches counts in full."""
        step = min(math.ceil(progress * self._job_steps - 1e-6), self._step_count - 1)
        for optimizer in self._scheduled:
            optimizer.advance_schedulers(step)

    def apply_gradient(self, scale: float, has_gradient: Sequence[bool], rate: StepRate) -> None:
        if not any(has_gradient):
            return
        self._gradient *= scale
        for (parameter, view), is_used in zip(self._gradients, has_gradient, strict=True):
            parameter.grad = view if is_used else None
        previous = self._weights.copy() if self._has_lookahead else None
        if self._is_random is False:
            self._step_optimizers(rate)
        else:  # This excludes concurrent passes, which have seeded the same generators.
            self.is_awaiting_generators = True
            with seed_generators(derive_seed(self._seed, rate.step), CPU):
                self.is_awaiting_generators = False
                states = read_generator_states()
                self._step_optimizers(rate)
                self._is_random = self._is_random or states != read_generator_states()
        for (parameter, _), view in zip(self._gradients, self._views, strict=True):
            if parameter.data_ptr() != view.data_ptr():  # the optimizer assigned to `data`
                parameter.data = view.copy_(parameter.data)
        check_finite(self._weights, "the weights after the step of Pipeline.create_optimizer")
        if previous is not None:
            np.subtract(self._weights, previous, self._gradient)

    def _step_optimizers(self, rate: StepRate) -> None:
        for optimizer in self._scheduled:
            optimizer.step_optimizer(rate.rule_factor, rate.schedule_factor)
        self._hook_state.step_count += 1

    def dump_state(self) -> Tensors:
        tensors = {name: values for state in self._states for name, values in state.dump_state().items()}
        return tensors | self._hook_state.dump_state()

    def load_state(self, state: Tensors, replay_error: Exception | None = None) -> None:
        if not (saved_count := count_saved_optimizers(state)):  # the stage was frozen
            return
        if saved_count != len(self._states):
            raise DataError(f"the saved state is for {saved_count} optimizers, but the stage has {len(self._states)}")
        for optimizer_state in self._states:
            optimizer_state.load_state(state)
        if error := self._hook_state.load_state(state, replay_error):
            weights = self._weights.copy()  # The factory may modify them.
            self._build_optimizers()
            self._weights[:] = weights
            self.load_state(state, error)


def _get_momentum(group: Mapping[str, Any]) -> float:
    values = group.get("momentum"), group.get("beta1"), *tree_leaves(group.get("betas"))[:1]
    return max((float(value) for value in values if isinstance(value, float | torch.Tensor)), default=0.0)


def _call_optimizer_factory(
    create_optimizer: OptimizerFactory | None,
    training: TrainingSettings,
    step_count: int,
    parameters: dict[str, nn.Parameter],
    captured: list[LRScheduler] | None = None,
) -> list[torch.optim.Optimizer]:
    if create_optimizer is None:
        groups = [
            {"params": [item for item in parameters.values() if (item.ndim > 1) == is_decayed], "weight_decay": decay}
            for is_decayed, decay in ((True, training.weight_decay), (False, 0.0))
        ]
        return [torch.optim.AdamW(groups, training.learning_rate, training.betas, fused=True)]
    options = {"step_count": step_count} if "step_count" in inspect.signature(create_optimizer).parameters else {}
    result: Any = create_optimizer(parameters, training.learning_rate, **options)
    discard_unreturned_schedulers(captured or [], 0, result)
    optimizers = [item for item in tree_leaves(result) if not isinstance(item, LRScheduler)]
    for optimizer in optimizers or [result]:
        name = type(optimizer).__name__
        if not isinstance(optimizer, torch.optim.Optimizer):
            raise ConfigError(f"expected a torch.optim.Optimizer, or a list of optimizers and schedulers, got {name}")
        if isinstance(optimizer, torch.optim.SparseAdam | torch.optim.LBFGS) or hasattr(optimizer, "second_step"):
            raise ConfigError(f"{name} is not supported: gradients are dense, and a step cannot repeat the passes")
        if hasattr(optimizer, "eval"):
            raise ConfigError(f"{name} is not supported: its eval() would not be called. Use Pipeline.average_decay")
        for group in (optimizer.defaults, *optimizer.param_groups):
            if group.get("capturable"):  # It selects kernels for CUDA graphs, and the optimizer runs on the host.
                group["capturable"] = False
    return optimizers
