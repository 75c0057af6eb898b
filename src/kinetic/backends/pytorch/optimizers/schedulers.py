"""Finds the user's learning-rate schedulers."""

import zlib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from numbers import Real
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from kinetic.backends.pytorch.torch_internals import tree_leaves
from kinetic.data.factory.seeding import iterate_objects
from kinetic.errors import ConfigError

_SAMPLED_STEP_COUNT = 64


def select_schedulers(
    captured: Sequence[LRScheduler], optimizer: torch.optim.Optimizer, returned: LRScheduler | None
) -> list[LRScheduler]:
    """Return `returned`, and the other schedulers of `optimizer` that no scheduler holds and so steps itself."""
    if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler in captured):
        raise ConfigError("ReduceLROnPlateau is not supported: a stage's steps cannot wait for a held-out metric")
    candidates = dict.fromkeys([*captured, *([returned] if returned else [])])
    nested_ids = {id(item) for scheduler in candidates for item in _list_members(scheduler) if item is not scheduler}
    return [
        item for item in candidates if item is returned or (item.optimizer is optimizer and id(item) not in nested_ids)
    ]


def discard_unreturned_schedulers(captured: list[LRScheduler], start: int, result: object) -> None:
    """If a factory's `result` has a scheduler, remove those from `start` on that it does not refer to."""
    if any(isinstance(item, LRScheduler) for item in tree_leaves(result)):
        used_ids = {id(item) for _, item in iterate_objects({"result": result})}
        captured[start:] = [scheduler for scheduler in captured[start:] if id(scheduler) in used_ids]


def _list_members(scheduler: LRScheduler) -> list[Any]:
    """Return the objects in the attributes of `scheduler`, and the owners of the methods there."""
    return [getattr(item, "__self__", item) for item in tree_leaves(vars(scheduler))]


def compute_schedule_checksum(schedulers: Sequence[LRScheduler], step_count: int) -> int:
    """Cover the rates of new schedulers at evenly spaced steps. The schedulers are unusable afterwards.

    PyTorch's own classes compute a rate from the previous one, so their attributes count too. Those of another class
    may hold a clock.
    """
    steps, seen_ids = range(0, step_count, max(1, step_count // _SAMPLED_STEP_COUNT)), set[int]()

    def describe_value(value: Any) -> str:
        if isinstance(value, Real):
            return f"{float(value):.6g}"
        if isinstance(value, LRScheduler) and id(value) not in seen_ids:
            seen_ids.add(id(value))
            attributes = describe_value(vars(value)) if type(value).__module__.startswith("torch.") else ""
            return attributes + describe_value(_sample_rates(value, steps))
        if isinstance(value, Mapping):
            value = [f"{describe_value(key)}={describe_value(item)}" for key, item in value.items()]
            return " ".join(sorted(value))
        # The order of the parameter groups may be that of a set.
        return " ".join(sorted(map(describe_value, value))) if isinstance(value, list | tuple) else ""

    return zlib.crc32(describe_value(list(schedulers)).encode())


def _sample_rates(scheduler: LRScheduler, steps: range) -> dict[int, Any]:
    rates = {}
    with suppress(Exception):  # A scheduler may define only `step`, or need consecutive steps.
        for step in steps:
            vars(scheduler).update(last_epoch=step, _step_count=step + 1, _get_lr_called_within_step=True)
            rates[step] = scheduler.get_lr()
    return rates


def require_scheduler(scheduler: object) -> LRScheduler:
    if not isinstance(scheduler, LRScheduler):
        raise ConfigError(f"expected a torch.optim.lr_scheduler.LRScheduler, got {type(scheduler).__name__}")
    return scheduler


@contextmanager
def capture_schedulers() -> Iterator[list[LRScheduler]]:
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
