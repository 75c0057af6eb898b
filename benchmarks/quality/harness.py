"""Trains a chain in one process through the product's `StageModel` and `StageOptimizer`, with artificial delays."""

import math
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from statistics import fmean
from typing import Any, NamedTuple

from kinetic.interfaces import Arrival, Model

# Maps (stage, step) to the age in steps that a forward pass must reach before its true gradient arrives.
DelaySchedule = Callable[[int, int], int]
BASE_DELAY_STEPS = 8  # of the first stage without lag


def parse_delay(text: str, stage_count: int, step_count: int) -> DelaySchedule:
    """Return the schedule "KIND:STEPS", or a fixed delay for a plain number.

    tapered: STEPS at the first stage, falling linearly towards the last.
    hops:    STEPS for each later stage, plus 5, as on a cluster with short steps.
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
        "hops": lambda stage, step: steps * (stage_count - 1 - stage) + 5,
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
    microbatch: int
    gradient: bytes


class StageSums(NamedTuple):
    """One replica's sums of one stage and step."""

    update: bytes
    interim: tuple[bytes, Arrival] | None
    feedback: tuple[bytes, Arrival] | None


class Chain:
    """One replica for each stage. A step runs its microbatches forward, then every backward pass that is due.

    `interim_stage` sends an interim gradient for every batch, as the stage before a lagging one does. The first
    `stale_count` of a step's `microbatch_count` microbatches use the previous step's weights.
    """

    def __init__(
        self,
        model: Model,
        step_count: int,
        get_delay: DelaySchedule,
        interim_stage: int | None = None,
        *,
        microbatch_count: int = 1,
        stale_count: int = 0,
        is_shedding: Callable[[int, int], bool] = lambda stage, microbatch: False,
    ) -> None:
        self.model, self.step_count, self._get_delay, self._interim_stage = model, step_count, get_delay, interim_stage
        self.microbatch_count, self._stale_count, self._is_shedding = microbatch_count, stale_count, is_shedding
        self.stages = [model.create_stage(stage) for stage in range(model.stage_count)]
        self.optimizers = [model.create_optimizer(stage, None) for stage in range(model.stage_count)]
        self._saved_contexts: list[dict[int, Any]] = [{} for _ in self.stages]
        self._true_messages: list[deque[_Message]] = [deque() for _ in self.stages]
        self._interim_messages: list[deque[_Message]] = [deque() for _ in self.stages]
        self._awaiting: list[set[int]] = [set() for _ in self.stages]  # have an interim gradient and no true one
        self._weights: list[Any] = []
        self.step = 0

    def run_step(self) -> None:
        weights = [optimizer.dump_weights() for optimizer in self.optimizers]
        for index, sums in enumerate(self.run_passes(weights, range(self.microbatch_count))):
            self.step_optimizer(index, [sums])
        self.step += 1

    def run_passes(self, encoded_weights: Sequence[bytes], offsets: Iterable[int]) -> list[StageSums]:
        """Run the microbatches at `offsets` within the step, and the backward passes that are due."""
        weights = [stage.load_weights(data) for stage, data in zip(self.stages, encoded_weights, strict=True)]
        previous_weights, self._weights = self._weights or weights, weights
        for offset in offsets:
            microbatch = self.step * self.microbatch_count + offset
            self._run_forward(microbatch, previous_weights if offset < self._stale_count else weights)
        sums = []
        for index, stage in reversed(list(enumerate(self.stages))):
            interim = None
            if self._interim_stage is not None and index < self._interim_stage:
                delay_steps = compute_hop_delay(index, self._interim_stage, len(self.stages))
                if arrival := self._run_backward(index, delay_steps, is_interim=True):
                    interim = stage.take_interim(is_remote=False), arrival
            arrival = self._run_backward(index, self._get_delay(index, self.step), is_interim=False)
            feedback = (stage.take_feedback(is_remote=False), arrival) if arrival else None
            sums.append(StageSums(stage.take_update(is_remote=False), interim, feedback))
        return sums[::-1]

    def step_optimizer(self, index: int, replica_sums: Iterable[StageSums]) -> None:
        optimizer = self.optimizers[index]
        for sums in replica_sums:
            if sums.interim:
                optimizer.add_interim(*sums.interim)
            if sums.feedback:
                optimizer.add_feedback(*sums.feedback)
            optimizer.add_update(sums.update)
        optimizer.apply_update(self.step, self.step / self.step_count)

    def _run_forward(self, microbatch: int, weights: Sequence[Any]) -> None:
        payload, ids = b"", range(microbatch, microbatch + 1)
        for index, stage in enumerate(self.stages):
            options = {
                "needs_interim": index == self._interim_stage,
                "is_shedding": self._is_shedding(index, microbatch),
            }
            payload, saved_context = stage.forward(
                weights[index], ids, payload, accumulate=True, is_backlogged=False, **options
            )
            if stage is not self.stages[-1]:
                self._saved_contexts[index][microbatch] = saved_context
            if options["needs_interim"] and (gradient := saved_context.take_interim()):
                self._interim_messages[index - 1].append(_Message(microbatch, gradient))
        if len(self.stages) > 1:
            self._true_messages[-2].append(_Message(microbatch, payload))

    def _run_backward(self, index: int, delay_steps: int, *, is_interim: bool) -> Arrival | None:
        """Run the passes that are due, and return their `Arrival` if there were any."""
        queues = self._interim_messages if is_interim else self._true_messages
        queue, saved_contexts, awaiting, delays = queues[index], self._saved_contexts[index], self._awaiting[index], {}
        while queue and (delay := self.step - queue[0].microbatch // self.microbatch_count) >= delay_steps:
            message = queue.popleft()
            saved_context = saved_contexts[message.microbatch] if is_interim else saved_contexts.pop(message.microbatch)
            gradient = self.stages[index].backward(
                saved_context, message.gradient, accumulate=True, is_interim=is_interim
            )
            if index:
                queues[index - 1].append(_Message(message.microbatch, gradient))
            delays[message.microbatch] = delay
        if not delays:
            return None
        mean_delay, awaiting_count = fmean(delays.values()), len(awaiting)
        interim_count = len(awaiting.intersection(delays))
        (awaiting.update if is_interim else awaiting.difference_update)(delays)
        return Arrival(len(delays), mean_delay, mean_delay, interim_count, awaiting_count=awaiting_count)

    def get_lead_limit(self, stage: int) -> float:
        """Return the longest delay at `stage` that its own optimizer and those of the earlier stages allow."""
        limits = (optimizer.get_lead_limit().steps for optimizer in self.optimizers[: stage + 1])
        return min((steps for steps in limits if steps is not None), default=math.inf)

    def get_parameters(self, stages: slice = slice(None)) -> dict[str, Any]:
        tensors = (item for optimizer in self.optimizers[stages] for item in optimizer.dump_state().items())
        return {name.removeprefix("model/"): tensor for name, tensor in tensors if name.startswith("model/")}
