"""The two owners of an optimizer's `lr`: Kinetic by default, and the user's code with `Pipeline.owns_learning_rate`."""

from collections.abc import Sequence
from typing import Any, Literal

import torch
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler

from kinetic.backends.pytorch.optimizers.schedule_snapshots import SNAPSHOT_STEPS, ScheduleRecorder, ScheduleSnapshot
from kinetic.backends.pytorch.torch_internals import STEP_FLAG_NAME, get_step_post_hooks
from kinetic.errors import ConfigError
from kinetic.learning.schedule import StepRate

RateSource = Literal["training", "scheduler", "user"]  # "training" is the schedule of the `[training]` table
RATE_REMEDY = (
    "Define the schedule with Pipeline(create_scheduler=...), or set Pipeline(owns_learning_rate=True) and register "
    "the schedule's variables in `stateful` (docs/contract.md)"
)


class ScheduledOptimizer:
    """Kinetic advances the schedulers, and multiplies `lr` by a step's factors for the duration of that step."""

    def __init__(self, optimizer: torch.optim.Optimizer, schedulers: Sequence[LRScheduler]) -> None:
        self.optimizer, self.schedulers, self._scheduler_step = optimizer, schedulers, 0
        self.rate_source: RateSource = "scheduler" if schedulers else "training"
        self._recorder = ScheduleRecorder(optimizer, schedulers)
        self.snapshot: ScheduleSnapshot | None = None

    def advance_schedulers(self, step: int) -> None:
        # A scheduler warns if it steps before its optimizer, as it does on a resume and while the stage is held.
        vars(self.optimizer)[STEP_FLAG_NAME] = True
        is_ahead = self.snapshot and self._scheduler_step < self.snapshot.step < step
        if self.snapshot and is_ahead and self._recorder.load_snapshot(self.snapshot):
            self._scheduler_step = self.snapshot.step
        while self.schedulers and self._scheduler_step < step:
            # A step follows each snapshot, and sets what else a scheduler sets, such as the momentum.
            if self._scheduler_step and self._scheduler_step % SNAPSHOT_STEPS == 0:
                self.snapshot = self._recorder.create_snapshot(self._scheduler_step)
            self._scheduler_step += 1
            for scheduler in self.schedulers:
                scheduler.step()

    def step_optimizer(self, rate: StepRate) -> None:
        factor = rate.rule_factor * (1.0 if self.schedulers else rate.schedule_factor)
        groups, epochs = list(self.optimizer.param_groups), self._list_scheduler_epochs()
        scheduled = [group.get("lr") for group in groups]  # None if the optimizer computes its rate, as Adafactor can
        scaled = [None if item is None else item * factor for item in scheduled]
        values = list(map(_get_rate_value, scaled))  # a tensor can change in place
        assign_rates(groups, scaled)
        self.optimizer.step()
        name = type(self.optimizer).__name__
        if self._list_scheduler_epochs() != epochs:  # `StepLR` assigns the same object in most steps
            raise ConfigError(
                f"{name}.step or a step hook advances a scheduler that Kinetic also advances. Remove that call, and "
                "define the schedule in steps, as Pipeline(create_scheduler=...) does. To keep the call, set "
                "Pipeline(owns_learning_rate=True) (docs/contract.md)"
            )
        for index, (group, item, value) in enumerate(zip(groups, scaled, values, strict=True)):
            if group.get("lr") is not item or _get_rate_value(item) != value:
                raise ConfigError(
                    f'{name}.step or a step hook assigns param_groups[{index}]["lr"] in step {rate.step}, but Kinetic '
                    f"sets it for each step. {RATE_REMEDY}"
                )
        assign_rates(groups, scheduled)

    def _list_scheduler_epochs(self) -> list[int | None]:
        return [getattr(scheduler, "last_epoch", None) for scheduler in self.schedulers]


class RateOwningOptimizer:
    """Kinetic never writes `lr`. The rule's factor scales the change of the weights instead.

    That happens before the user's post hooks, so that a constraint that they apply to the weights still holds.
    """

    rate_source: RateSource = "user"
    snapshot: ScheduleSnapshot | None = None

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self.optimizer, self._factor = optimizer, 1.0
        self._previous: list[tuple[Tensor, Tensor]] = []  # each parameter and its values, until the change is scaled

    def advance_schedulers(self, step: int) -> None:
        """The user's code advances its own schedulers."""

    def step_optimizer(self, rate: StepRate) -> None:
        if rate.rule_factor == 1:
            self.optimizer.step()
            return
        parameters = [item for group in self.optimizer.param_groups for item in group["params"]]
        self._factor, self._previous = rate.rule_factor, [(item, item.detach().clone()) for item in parameters]
        hooks = get_step_post_hooks(self.optimizer)
        ordered_hooks = {__name__: self._scale_change, **hooks}
        hooks.clear()
        hooks.update(ordered_hooks)
        self.optimizer.step()
        del hooks[__name__]
        self._scale_change()  # a wrapper's `step` may call no hooks

    def _scale_change(self, *_: object) -> None:
        while self._previous:
            parameter, values = self._previous.pop()
            parameter.data.copy_(values.lerp_(parameter.data, self._factor))


def _get_rate_value(learning_rate: Tensor | float | None) -> float | None:
    return None if learning_rate is None else float(learning_rate)


def assign_rates(groups: Sequence[dict[str, Any]], learning_rates: Sequence[Any]) -> None:
    for group, learning_rate in zip(groups, learning_rates, strict=True):
        if learning_rate is not None:
            group["lr"] = learning_rate
