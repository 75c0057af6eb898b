"""The part of the dry run that checks the optimizers, which get copies of the model's parameters."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.building.parameters import create_layout
from kinetic.backends.pytorch.optimizers.factory import has_attached_code
from kinetic.backends.pytorch.optimizers.hook_checks import (
    UpdaterFactory,
    find_hook_variables,
    list_effective_counters,
    read_hook_counts,
)
from kinetic.backends.pytorch.optimizers.updater import TorchUpdater
from kinetic.backends.pytorch.torch_internals import tree_leaves
from kinetic.backends.pytorch.validation.layer_counters import Counts, list_increments
from kinetic.data.factory.seeding import iterate_objects
from kinetic.errors import ConfigError
from kinetic.learning.layout import Array
from kinetic.learning.schedule import StepRate

_SAVED_STEP_COUNT, _TRIAL_STEP_COUNT = 3, 5
_STATEFUL_REMEDY = (
    'Give create_optimizer a parameter `stateful` and register them, as in `stateful["counts"] = counts = '
    '{"step": 0}`, or pass module-level ones in Pipeline(stateful=...) (docs/contract.md)'
)


def check_updater(
    create_updater: UpdaterFactory, model_parameters: Mapping[str, nn.Parameter], model: nn.Module, *, is_new_job: bool
) -> TorchUpdater:
    """Refuse optimizers that would behave differently on `model_parameters`, or after a change of leader.

    Return an updater with weights of 0. Later values of a hook's counters are tried only if `is_new_job`, because
    the hook may then overwrite a file that it saved during the job.
    """
    layout = create_layout(model_parameters)
    # The zero pages of these buffers are never touched, so they take no memory.
    updater = create_updater(np.zeros(layout.size, np.float32), np.zeros(layout.size, np.float32))
    expected = [owner.optimizer for owner in updater.build_optimizers(model_parameters)[0]]
    if _list_groups(updater.optimizers, updater.parameters) != _list_groups(expected, model_parameters):
        raise ConfigError(
            "its parameter groups depend on the identity of the model's parameters, but it gets copies: select by name"
        )
    updater.dump_state()
    has_own_code = any(has_attached_code(item) or _refers_to_model(item, model) for item in updater.optimizers)
    if has_own_code or updater.options.owns_learning_rate or updater.stateful:
        weights = layout.join_tensors({name: item.numpy(force=True) for name, item in model_parameters.items()})
        _check_failover(create_updater, weights, model, is_new_job=is_new_job)
    return updater


def _check_failover(create_updater: UpdaterFactory, weights: Array, model: nn.Module, *, is_new_job: bool) -> None:
    """Require that new optimizers that load the saved state make the same steps as those that saved it."""
    gradient, increments = np.zeros_like(weights), list[Counts]()

    def run_steps(updater: TorchUpdater, steps: range) -> list[Any]:
        """Return the rates after `steps`."""
        for step in steps:
            np.random.default_rng(step).standard_normal(dtype=np.float32, out=gradient)
            with _ModelAccessGuard(model):
                updater.advance_schedulers(step / updater.job_steps)
                counts = read_hook_counts(find_hook_variables(updater))
                updater.apply_gradient(0.01, [True] * len(updater.parameters), StepRate(step, 1.0, 1.0))
                increments.append(list_increments(counts, read_hook_counts(find_hook_variables(updater))))
        return [float(group.get("lr") or 0) for item in updater.optimizers for group in item.param_groups]

    updater = create_updater(weights, gradient)
    steps = range(min(_TRIAL_STEP_COUNT, math.ceil(updater.job_steps)))
    run_steps(updater, steps[:_SAVED_STEP_COUNT])
    state, saved_weights = {name: values.copy() for name, values in updater.dump_state().items()}, weights.copy()
    expected_rates, expected_weights = run_steps(updater, steps[_SAVED_STEP_COUNT:]), weights.copy()
    weights[:] = saved_weights
    updater = create_updater(weights, gradient)
    updater.load_state(state)
    rates = run_steps(updater, steps[_SAVED_STEP_COUNT:])
    is_equal = rates == expected_rates and np.allclose(weights, expected_weights, rtol=1e-5, atol=1e-7)
    if len(steps) > _SAVED_STEP_COUNT and not is_equal:
        difference = "other weights" if rates == expected_rates else f"lr = {rates} instead of {expected_rates}"
        raise ConfigError(
            f"its step depends on variables that are not saved: after {_SAVED_STEP_COUNT} trial steps, a new optimizer "
            f"that loads the saved state continues with {difference}. {_STATEFUL_REMEDY}"
        )
    if is_new_job and len(steps) == _TRIAL_STEP_COUNT:
        steady = dict(increments[1].items() & increments[2].items())
        del updater, state, expected_weights
        if steady and (names := list_effective_counters(create_updater, saved_weights, steady)):
            raise ConfigError(
                f"a later step depends on counters that are not saved ({', '.join(names[:8])}), so each new leader "
                f"would start them anew. {_STATEFUL_REMEDY}"
            )


def _list_groups(optimizers: Sequence[torch.optim.Optimizer], parameters: Mapping[str, nn.Parameter]) -> list[set[str]]:
    names = {id(parameter): name for name, parameter in parameters.items()}
    groups = [group["params"] for optimizer in optimizers for group in optimizer.param_groups]
    return [{names[id(parameter)] for parameter in group} for group in groups]


def _refers_to_model(optimizer: torch.optim.Optimizer, model: nn.Module) -> bool:
    model_ids = {*map(id, model.modules()), *map(id, model.parameters())}
    return any(id(value) in model_ids for _, value in iterate_objects({"step": optimizer.step}))


class _ModelAccessGuard(TorchFunctionMode):
    def __init__(self, model: nn.Module) -> None:
        self._names = {id(tensor): name for name, tensor in model.state_dict(keep_vars=True).items()}

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        for value in tree_leaves((args, kwargs)):
            if id(value) in self._names:
                raise ConfigError(
                    f"a step hook uses {self._names[id(value)]!r} of the model, but the optimizer steps a copy of "
                    "the weights. Use the parameters that are passed in, or Pipeline.average_decay for a moving "
                    "average. No process has the global gradient norm: training.clip_norm clips each stage's"
                )
        return func(*args, **kwargs or {})
