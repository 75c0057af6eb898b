"""Trains a chain in one process through the product's `StageModel` and `StageOptimizer`, with artificial delays."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from statistics import fmean
from typing import Any

from kinetic.interfaces import Arrival, Model

# Maps (stage, step) to the age in steps that a forward pass must reach before its true gradient arrives.
DelaySchedule = Callable[[int, int], int]
BASE_DELAY_STEPS = 8  # of the first stage without lag


def parse_delay(text: str, stage_count: int, step_count: int) -> DelaySchedule:
    """Return the schedule "KIND:STEPS", or a fixed delay for a plain number.

    tapered: STEPS at the first stage, falling linearly towards the last.
    jump:    10, but STEPS from a quarter to three fifths of the run: no feedback for a while, and later a burst.
    wave:    rises to STEPS while feedback arrives at a quarter of its rate, then falls, repeatedly.
    burst:   all feedback arrives at once every STEPS steps.
    quarter, middle, last: STEPS more than "tapered:8" before the stage at that position, which is the one that lags.
    """
    kind, _, number = text.rpartition(":")
    steps, lagging_stage = int(number), get_lagging_stage(text, stage_count)
    schedules: dict[str, DelaySchedule] = {
        "": lambda stage, step: steps,
        "tapered": lambda stage, step: steps * (stage_count - 1 - stage) // (stage_count - 1),
        "jump": lambda stage, step: steps if step_count / 4 < step < step_count * 3 / 5 else 10,
        "wave": lambda stage, step: int(steps * (1 - 0.97 * abs(1 - step / (1.3 * steps) % 2))),
        "burst": lambda stage, step: step % steps,
    }
    if lagging_stage is not None:
        return lambda stage, step: (
            compute_hop_delay(stage, stage_count - 1, stage_count) + steps * (stage < lagging_stage)
        )
    if kind not in schedules:
        raise ValueError(f"delay is {text!r}; expected a number, or a kind of `parse_delay` and ':STEPS'")
    return schedules[kind]


def get_lagging_stage(text: str, stage_count: int) -> int | None:
    positions = {"quarter": max(1, stage_count // 4), "middle": stage_count // 2, "last": stage_count - 1}
    return positions.get(text.partition(":")[0])


def compute_hop_delay(stage: int, source: int, stage_count: int) -> int:
    """Return the steps that a gradient from `source` takes to come back to `stage` without lag."""
    return BASE_DELAY_STEPS * (source - stage) // (stage_count - 1)


@dataclass(slots=True)
class _Message:
    forward_step: int
    gradient: bytes


class Chain:
    """One replica for each stage. Step t runs microbatch t forward, then every backward pass that is due.

    `interim_stage` sends an interim gradient for every batch, as the stage before a lagging one does.
    """

    def __init__(
        self, model: Model, step_count: int, get_delay: DelaySchedule, interim_stage: int | None = None
    ) -> None:
        self.model, self.step_count, self._get_delay, self._interim_stage = model, step_count, get_delay, interim_stage
        self.stages = [model.create_stage(stage) for stage in range(model.stage_count)]
        self.optimizers = [model.create_optimizer(stage, None) for stage in range(model.stage_count)]
        self._stashes: list[dict[int, Any]] = [{} for _ in self.stages]
        self._true_messages: list[deque[_Message]] = [deque() for _ in self.stages]
        self._interim_messages: list[deque[_Message]] = [deque() for _ in self.stages]
        self.step = 0

    def run_step(self) -> None:
        payload, ids = b"", range(self.step, self.step + 1)
        for index, (stage, optimizer) in enumerate(zip(self.stages, self.optimizers, strict=True)):
            weights, needs_interim = stage.load_weights(optimizer.dump_weights()), index == self._interim_stage
            payload, stash = stage.forward(
                weights, ids, payload, accumulate=True, is_backlogged=False, needs_interim=needs_interim
            )
            if stage is not self.stages[-1]:
                self._stashes[index][self.step] = stash
            if needs_interim and (gradient := stash.take_interim()):
                self._interim_messages[index - 1].append(_Message(self.step, gradient))
        if len(self.stages) > 1:
            self._true_messages[-2].append(_Message(self.step, payload))
        for index, (stage, optimizer) in reversed(list(enumerate(zip(self.stages, self.optimizers, strict=True)))):
            if self._interim_stage is not None and index < self._interim_stage:
                delay_steps = compute_hop_delay(index, self._interim_stage, len(self.stages))
                if (arrival := self._run_backward(index, delay_steps, is_interim=True)) is not None:
                    optimizer.add_interim(stage.take_interim(is_remote=False), arrival)
            if (arrival := self._run_backward(index, self._get_delay(index, self.step), is_interim=False)) is not None:
                optimizer.add_feedback(stage.take_feedback(is_remote=False), arrival)
            optimizer.add_update(stage.take_update(is_remote=False))
            optimizer.apply_terms(self.step, self.step / self.step_count)
        self.step += 1

    def _run_backward(self, index: int, delay_steps: int, *, is_interim: bool) -> Arrival | None:
        """Run the passes that are due, and return their `Arrival` if there were any."""
        queues, stashes, delays = (
            self._interim_messages if is_interim else self._true_messages,
            self._stashes[index],
            [],
        )
        while queues[index] and (step := queues[index][0].forward_step) <= self.step - delay_steps:
            stash, gradient = stashes[step] if is_interim else stashes.pop(step), queues[index].popleft().gradient
            gradient = self.stages[index].backward(stash, gradient, accumulate=True, is_interim=is_interim)
            if index:
                queues[index - 1].append(_Message(step, gradient))
            delays.append(self.step - step)
        return Arrival(len(delays), fmean(delays), fmean(delays)) if delays else None

    def get_parameters(self) -> dict[str, Any]:
        tensors = (item for optimizer in self.optimizers for item in optimizer.dump_state().items())
        return {name.removeprefix("model/"): tensor for name, tensor in tensors if name.startswith("model/")}
