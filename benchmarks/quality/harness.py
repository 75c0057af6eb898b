"""Trains a chain in one process through the product's `StageModel` and `StageOptimizer`, with artificial delays."""

from collections import deque
from collections.abc import Callable
from typing import Any

from kinetic.interfaces import Model

# Maps (stage, step) to the age in steps that a forward pass must reach before its true gradient arrives.
DelaySchedule = Callable[[int, int], int]


def parse_delay(text: str, stage_count: int, step_count: int) -> DelaySchedule:
    """Return the schedule "KIND:STEPS", or a fixed delay for a plain number.

    tapered: STEPS at the first stage, falling linearly towards the last.
    jump:    10, but STEPS from a quarter to three fifths of the run: no feedback for a while, and later a burst.
    wave:    rises to STEPS while feedback arrives at a quarter of its rate, then falls, repeatedly.
    burst:   all feedback arrives at once every STEPS steps.
    """
    kind, _, number = text.rpartition(":")
    steps = int(number)
    schedules: dict[str, DelaySchedule] = {
        "": lambda stage, step: steps,
        "tapered": lambda stage, step: steps * (stage_count - 1 - stage) // (stage_count - 1),
        "jump": lambda stage, step: steps if step_count / 4 < step < step_count * 3 / 5 else 10,
        "wave": lambda stage, step: int(steps * (1 - 0.97 * abs(1 - step / (1.3 * steps) % 2))),
        "burst": lambda stage, step: step % steps,
    }
    if kind not in schedules:
        raise ValueError(f"delay is {text!r}; expected a number, or one of {list(schedules)[1:]} and ':STEPS'")
    return schedules[kind]


class Chain:
    """One replica for each stage. Step t runs microbatch t forward, then every backward pass that is due."""

    def __init__(self, model: Model, step_count: int, get_delay: DelaySchedule) -> None:
        self.model, self.step_count, self._get_delay = model, step_count, get_delay
        self.stages = [model.create_stage(stage) for stage in range(model.stage_count)]
        self.optimizers = [model.create_optimizer(stage, None) for stage in range(model.stage_count)]
        self._stashes: list[deque[tuple[int, Any]]] = [deque() for _ in self.stages]
        self._gradients: list[deque[bytes]] = [deque() for _ in self.stages]
        self.step = 0

    def run_step(self) -> None:
        payload, ids = b"", range(self.step, self.step + 1)
        for stage, optimizer, stashes in zip(self.stages, self.optimizers, self._stashes, strict=True):
            weights = stage.load_weights(optimizer.dump_weights())
            payload, stash = stage.forward(weights, ids, payload, accumulate=True, is_backlogged=False)
            if stage is not self.stages[-1]:
                stashes.append((self.step, stash))
        if len(self.stages) > 1:
            self._gradients[-2].append(payload)
        for index in reversed(range(len(self.stages))):
            self._run_backward(index)
            self.optimizers[index].add_update(self.stages[index].take_update(is_remote=False))
            self.optimizers[index].apply_terms(self.step, self.step / self.step_count)
        self.step += 1

    def _run_backward(self, index: int) -> None:
        stage, stashes, gradients = self.stages[index], self._stashes[index], self._gradients[index]
        newest_due = self.step - self._get_delay(index, self.step)
        forward_steps = []
        while gradients and stashes[0][0] <= newest_due:
            forward_step, stash = stashes.popleft()
            gradient = stage.backward(stash, gradients.popleft(), accumulate=True)
            if index:
                self._gradients[index - 1].append(gradient)
            forward_steps.append(forward_step)
        if forward_steps:
            mean_step = sum(forward_steps) / len(forward_steps)
            terms = stage.take_feedback(is_remote=False)
            self.optimizers[index].add_feedback(terms, self.step - mean_step)

    def get_parameters(self) -> dict[str, Any]:
        tensors = (item for optimizer in self.optimizers for item in optimizer.dump_state().items())
        return {name.removeprefix("model/"): tensor for name, tensor in tensors if name.startswith("model/")}
