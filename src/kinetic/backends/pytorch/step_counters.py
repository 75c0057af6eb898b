"""The step counts that an optimizer's own `step` keeps in its groups and attributes, for a replay of its hooks."""

import inspect
from collections.abc import Sequence
from typing import Any

from torch.optim import Optimizer


class StepCounters:
    def __init__(self, optimizers: Sequence[Optimizer], step_count: int) -> None:
        """`optimizers` have loaded the state that they saved after `step_count` steps."""
        self._step_count = step_count
        self._counters = [
            (optimizer, namespace, key)
            for optimizer in optimizers
            for namespace in (*optimizer.param_groups, vars(optimizer))
            for key in namespace.keys() & _list_code_names(optimizer)
            if type(namespace[key]) in (int, float) and namespace[key] == step_count
        ]
        self._values: dict[Optimizer, int] = {}

    def advance_counters(self, optimizer: Optimizer, fraction: float) -> None:
        """Set the counters to `fraction` of their saved values. One that a hook has changed is the hook's own."""
        previous = self._values.get(optimizer, 0)
        self._values[optimizer] = value = round(fraction * self._step_count)
        self._counters = [
            (owner, namespace, key)
            for owner, namespace, key in self._counters
            if owner is not optimizer or (namespace.get(key) or 0) == previous
        ]
        for owner, namespace, key in self._counters:
            if owner is optimizer:
                namespace[key] = value


def _list_code_names(optimizer: Optimizer) -> set[Any]:
    """Return the attribute names and constants in the methods of the optimizer's classes outside PyTorch."""
    classes = [base for base in type(optimizer).__mro__ if not base.__module__.startswith("torch.")]
    methods = [inspect.unwrap(item) for base in classes for item in vars(base).values() if inspect.isfunction(item)]
    codes = [method.__code__ for method in methods if inspect.isfunction(method) and method.__name__ != "__init__"]
    return {name for code in codes for name in (*code.co_names, *code.co_consts)}
