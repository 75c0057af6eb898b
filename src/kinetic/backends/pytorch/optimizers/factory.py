"""Calls the user's optimizer and scheduler factories for one stage, and checks what they return."""

import inspect
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn
from torch.optim.lr_scheduler import LRScheduler

from kinetic.backends.pytorch.optimizers.rate_owners import RateOwningOptimizer, ScheduledOptimizer
from kinetic.backends.pytorch.optimizers.registered_state import require_stateful
from kinetic.backends.pytorch.optimizers.schedulers import (
    capture_schedulers,
    discard_unreturned_schedulers,
    require_scheduler,
    select_schedulers,
)
from kinetic.backends.pytorch.pipeline import OptimizerFactory, Pipeline, SchedulerFactory
from kinetic.backends.pytorch.torch_internals import get_step_post_hooks, list_step_hooks, tree_leaves
from kinetic.errors import ConfigError
from kinetic.learning.settings import TrainingSettings

_TWO_OWNERS_MESSAGE = (
    "With Pipeline(owns_learning_rate=True), Kinetic advances no scheduler. Remove that flag, or create the scheduler "
    "in create_optimizer, advance it in a step hook and return only the optimizer"
)


@dataclass(frozen=True)
class OptimizerOptions:
    """The optimizer's fields of a `Pipeline`, which can be kept without its modules."""

    create_optimizer: OptimizerFactory | None
    create_scheduler: SchedulerFactory | None
    owns_learning_rate: bool
    stateful: Mapping[str, Any]


def read_optimizer_options(pipeline: Pipeline) -> OptimizerOptions | None:
    """Return None for the built-in optimizer and schedule."""
    require_stateful(pipeline.stateful)
    if pipeline.owns_learning_rate and pipeline.create_scheduler:
        raise ConfigError(f"Pipeline.create_scheduler is set. {_TWO_OWNERS_MESSAGE}")
    if (pipeline.owns_learning_rate or pipeline.stateful) and not pipeline.create_optimizer:
        raise ConfigError(
            "Pipeline.owns_learning_rate and Pipeline.stateful need Pipeline.create_optimizer, because they describe "
            "its steps. Keep the state of a forward pass or a loss in a buffer"
        )
    if not (pipeline.create_optimizer or pipeline.create_scheduler):
        return None
    return OptimizerOptions(
        pipeline.create_optimizer, pipeline.create_scheduler, pipeline.owns_learning_rate, pipeline.stateful
    )


def build_optimizers(
    options: OptimizerOptions, training: TrainingSettings, step_count: int, parameters: Mapping[str, nn.Parameter]
) -> tuple[list[ScheduledOptimizer | RateOwningOptimizer], dict[str, Any]]:
    """Return the optimizers of `parameters`, and the other objects whose state must be saved, by name."""
    stateful, returned = dict(options.stateful), list[LRScheduler | None]()
    with capture_schedulers() as captured:
        if options.create_optimizer:
            names = inspect.signature(options.create_optimizer).parameters
            offered = {"step_count": step_count, "stateful": stateful}
            arguments = {name: value for name, value in offered.items() if name in names}
            result: Any = options.create_optimizer(dict(parameters), training.learning_rate, **arguments)
        else:
            result = _create_adamw(parameters, training)
        discard_unreturned_schedulers(captured, 0, result)
        optimizers = [item for item in tree_leaves(result) if not isinstance(item, LRScheduler)]
        for optimizer in optimizers or [result]:
            _prepare_optimizer(optimizer)
            start, create = len(captured), options.create_scheduler
            returned.append(require_scheduler(create(optimizer, step_count)) if create else None)
            discard_unreturned_schedulers(captured, start, returned[-1])
    require_stateful(stateful)
    schedulers = [select_schedulers(captured, *pair) for pair in zip(optimizers, returned, strict=True)]
    owners: list[ScheduledOptimizer | RateOwningOptimizer]
    if options.owns_learning_rate:
        if len(optimizers) < len(tree_leaves(result)):
            raise ConfigError(f"create_optimizer returns a scheduler. {_TWO_OWNERS_MESSAGE}")
        owners, restored = list(map(RateOwningOptimizer, optimizers)), optimizers
        unnamed = [item for item in tree_leaves(schedulers) if id(item) not in map(id, stateful.values())]
        stateful |= {f"scheduler {index}": item for index, item in enumerate(unnamed)}
    else:  # A scheduler is replayed, so loading its state would advance it twice.
        owners, restored = list(map(ScheduledOptimizer, optimizers, schedulers)), [*optimizers, *captured]
    return owners, {name: item for name, item in stateful.items() if id(item) not in map(id, restored)}


def has_user_code(optimizer: torch.optim.Optimizer) -> bool:
    return has_attached_code(optimizer) or not type(optimizer).__module__.startswith("torch.optim")


def has_attached_code(optimizer: torch.optim.Optimizer) -> bool:
    return has_replaced_step(optimizer) or bool(list_step_hooks(optimizer))


def has_code_after_step(optimizer: torch.optim.Optimizer) -> bool:
    """Only such code can bound the weights that passes use. The step itself may undo a pre hook's constraint."""
    return has_replaced_step(optimizer) or bool(get_step_post_hooks(optimizer))


def has_replaced_step(optimizer: torch.optim.Optimizer) -> bool:
    """The wrapper of a scheduler does not count."""
    step = vars(optimizer).get("step")
    while getattr(step, "__globals__", {}).get("__name__", "").startswith("torch."):
        step = getattr(step, "__wrapped__", None)
    return step not in (None, inspect.unwrap(type(optimizer).step))


def _create_adamw(parameters: Mapping[str, nn.Parameter], training: TrainingSettings) -> torch.optim.AdamW:
    groups = [
        {"params": [item for item in parameters.values() if (item.ndim > 1) == is_decayed], "weight_decay": decay}
        for is_decayed, decay in ((True, training.weight_decay), (False, 0.0))
    ]
    return torch.optim.AdamW(groups, training.learning_rate, training.betas, fused=True)


def _prepare_optimizer(optimizer: object) -> None:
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
