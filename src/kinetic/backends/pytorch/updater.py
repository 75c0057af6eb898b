"""The user's `torch.optim` optimizer and learning-rate schedulers, in place of the built-in AdamW."""

import inspect
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor, nn
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from kinetic.backends.pytorch.pipeline import OptimizerFactory, SchedulerFactory
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array, Layout
from kinetic.learning.schedule import StepRate, get_lookahead_steps
from kinetic.learning.settings import TrainingSettings
from kinetic.learning.wire import check_finite

STRUCTURE_NAME = "optimizer/torch/structure"
_TENSOR_EXTENSION = 1  # MessagePack extension code; the data is the name of a saved array


class TorchUpdater:
    """An `Updater`. `step_count` is the number of steps in the whole job.

    A scheduler is advanced to the stage's step before each update. That step is its whole saved state, so a resumed
    job replays it with the job's current hyperparameters.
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
        step_count: int,
    ) -> None:
        self._weights, self._gradient, self._step_count = weights, gradient, step_count
        self._has_lookahead = bool(get_lookahead_steps(training))
        parameters = {name: nn.Parameter(torch.from_numpy(view)) for name, view in layout.split_buffer(weights).items()}
        self._gradients = list(
            zip(parameters.values(), map(torch.from_numpy, layout.list_views(gradient)), strict=True)
        )
        with _capture_schedulers() as schedulers:
            self._optimizer = _call_optimizer_factory(create_optimizer, parameters, training, step_count)
            if create_scheduler:
                _require_scheduler(create_scheduler(self._optimizer, step_count))
        self._schedulers, self._scheduler_step = _select_schedulers(schedulers, self._optimizer), 0
        self.is_scale_invariant = type(self._optimizer) is torch.optim.AdamW
        names = {id(parameter): name for name, parameter in parameters.items()}
        members = [item for group in self._optimizer.param_groups for item in group["params"]]
        if any(id(item) not in names for item in members):
            raise ConfigError("the optimizer must be built on the parameters that are passed in, not on the model's")
        self._names = [names[id(item)] for item in members]  # by the index that `state_dict` uses
        self._initial_groups = [dict(group) for group in self._optimizer.param_groups]

    def apply_gradient(self, scale: float, has_gradient: Sequence[bool], rate: StepRate) -> None:
        self._advance_schedulers(rate.step)
        if not any(has_gradient):
            return
        self._gradient *= scale
        for (parameter, view), is_used in zip(self._gradients, has_gradient, strict=True):
            parameter.grad = view if is_used else None
        previous = self._weights.copy() if self._has_lookahead else None
        groups = self._optimizer.param_groups
        rates = [group["lr"] for group in groups]
        for group in groups:
            group["lr"] = group["lr"] * rate.rule_factor * (1.0 if self._schedulers else rate.schedule_factor)
        self._optimizer.step()
        for group, learning_rate in zip(groups, rates, strict=True):
            group["lr"] = learning_rate
        check_finite(self._weights, "the weights after the step of Pipeline.create_optimizer")
        if previous is not None:
            np.subtract(self._weights, previous, self._gradient)

    def dump_state(self) -> Tensors:
        """Return the state of each parameter, and the entries of the groups that the optimizer has changed itself."""
        arrays: Tensors = {}

        def extract_tensor(value: Any) -> msgspec.msgpack.Ext:
            if not isinstance(value, Tensor):
                raise ConfigError(f"cannot save a value of type {type(value).__name__} in the optimizer's state_dict")
            name = f"optimizer/torch/{len(arrays)}"
            arrays[name] = value.contiguous().numpy(force=True)
            return msgspec.msgpack.Ext(_TENSOR_EXTENSION, name.encode())

        changes = [
            {key: value for key, value in group.items() if value is not initial.get(key) and key != "lr"}
            for group, initial in zip(self._optimizer.param_groups, self._initial_groups, strict=True)
        ]
        content = {"state": self._optimizer.state_dict()["state"], "names": self._names, "changes": changes}
        encoded = msgspec.msgpack.encode((type(self._optimizer).__name__, content), enc_hook=extract_tensor)
        arrays[STRUCTURE_NAME] = np.frombuffer(encoded, np.uint8)
        return arrays

    def load_state(self, state: Tensors) -> None:
        saved_type, content = msgspec.msgpack.decode(
            state[STRUCTURE_NAME].tobytes(), ext_hook=lambda _, name: torch.tensor(state[bytes(name).decode()])
        )
        if saved_type != type(self._optimizer).__name__:
            raise DataError(
                f"the saved state is for {saved_type}, but the optimizer is {type(self._optimizer).__name__}"
            )
        groups = self._optimizer.state_dict()["param_groups"]
        if "names" not in content:  # releases 0.1.0 and 0.2.0 saved the whole `state_dict`
            content |= _migrate_groups(content["param_groups"], groups, self._names)
        saved_indices = {name: index for index, name in enumerate(content["names"])}
        kept = {key: value for key, value in content["state"].items() if not isinstance(key, int)}
        for index, name in enumerate(self._names):  # the groups may have changed
            if saved_indices.get(name) in content["state"]:
                kept[index] = content["state"][saved_indices[name]]
        self._optimizer.load_state_dict({"state": kept, "param_groups": groups})
        self._initial_groups = [dict(group) for group in self._optimizer.param_groups]
        for group, changes in zip(self._optimizer.param_groups, content["changes"], strict=False):
            group.update(changes)

    def _advance_schedulers(self, step: int) -> None:
        # A scheduler warns if it steps before its optimizer, as it does on a resume and while the stage is held.
        vars(self._optimizer)["_opt_called"] = True
        while self._schedulers and self._scheduler_step < min(step, self._step_count - 1):
            self._scheduler_step += 1
            for scheduler in self._schedulers:
                scheduler.step()


def _call_optimizer_factory(
    create_optimizer: OptimizerFactory | None,
    parameters: dict[str, nn.Parameter],
    training: TrainingSettings,
    step_count: int,
) -> torch.optim.Optimizer:
    if create_optimizer is None:
        groups = [
            {"params": [item for item in parameters.values() if (item.ndim > 1) == is_decayed], "weight_decay": decay}
            for is_decayed, decay in ((True, training.weight_decay), (False, 0.0))
        ]
        return torch.optim.AdamW(groups, training.learning_rate, training.betas, fused=True)
    options = {"step_count": step_count} if "step_count" in inspect.signature(create_optimizer).parameters else {}
    result: Any = create_optimizer(parameters, training.learning_rate, **options)
    if isinstance(result, tuple) and len(result) == 2:
        result, scheduler = result
        _require_scheduler(scheduler)
    if not isinstance(result, torch.optim.Optimizer):
        raise ConfigError(f"expected a torch.optim.Optimizer, got {type(result).__name__}")
    if isinstance(result, torch.optim.SparseAdam | torch.optim.LBFGS):
        raise ConfigError(f"{type(result).__name__} is not supported: gradients are dense, and there is no closure")
    return result


def _require_scheduler(scheduler: object) -> None:
    if not isinstance(scheduler, LRScheduler):
        raise ConfigError(f"expected a torch.optim.lr_scheduler.LRScheduler, got {type(scheduler).__name__}")


@contextmanager
def _capture_schedulers() -> Iterator[list[LRScheduler]]:
    """Collect every scheduler that is created. An optimizer has no reference to its schedulers, and some of them do not
    call the base class's constructor, but all assign their `optimizer` attribute."""
    schedulers: list[LRScheduler] = []

    def set_attribute(scheduler: LRScheduler, name: str, value: object) -> None:
        if name == "optimizer" and scheduler not in schedulers:
            schedulers.append(scheduler)
        object.__setattr__(scheduler, name, value)

    LRScheduler.__setattr__ = set_attribute  # type: ignore[method-assign,assignment]
    try:
        yield schedulers
    finally:
        del LRScheduler.__setattr__


def _select_schedulers(schedulers: list[LRScheduler], optimizer: torch.optim.Optimizer) -> list[LRScheduler]:
    """Return the schedulers of `optimizer` that no `SequentialLR` or `ChainedScheduler` steps."""
    if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler in schedulers):
        raise ConfigError("ReduceLROnPlateau is not supported: a stage's steps cannot wait for a held-out metric")
    nested = [item for scheduler in schedulers for item in getattr(scheduler, "_schedulers", ())]
    return [scheduler for scheduler in schedulers if scheduler.optimizer is optimizer and scheduler not in nested]


def _migrate_groups(saved: list[dict[str, Any]], groups: list[dict[str, Any]], names: list[str]) -> dict[str, Any]:
    if [group["params"] for group in saved] != [group["params"] for group in groups]:
        raise DataError("the optimizer's parameter groups differ from those of the saved state")
    changes = [
        {key: value for key, value in old.items() if key not in new} for old, new in zip(saved, groups, strict=True)
    ]
    return {"names": names, "changes": changes}
