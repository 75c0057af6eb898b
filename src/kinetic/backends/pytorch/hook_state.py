"""The saved state of the step hooks and step wrappers that assign a learning rate.

Their variables are restored all together, and only under the settings that they were saved with. Otherwise the hooks
are replayed from their initial state, as schedulers are. No variable is interpreted or converted.
"""

import ast
import logging
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
from torch import Tensor
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from kinetic.backends.pytorch.hook_variables import DELETED, ENCODING_ERRORS, HookVariables, VariableName
from kinetic.backends.pytorch.rate_assignments import has_rate_assignment
from kinetic.backends.pytorch.schedulers import OWN_RATE_KEY, list_step_hooks
from kinetic.backends.pytorch.seeding import CPU, seed_generators
from kinetic.backends.pytorch.step_counters import StepCounters
from kinetic.errors import ConfigError
from kinetic.interfaces import Tensors

logger = logging.getLogger(__name__)

_PREFIX = "optimizer/hooks/"
_RECORD_NAME = f"{_PREFIX}record"
_COUNTS_NAME = f"{_PREFIX}counts"  # of microbatches and of steps; saved even if no variable has changed
_NUMBER_COUNT_MAX = 64


class _HookRecord(msgspec.Struct):
    step_count: int
    step_microbatches: int
    microbatch_count: int  # of the job
    rates: list[float]  # the initial ones of the groups
    numbers: dict[VariableName, str]  # the `repr` of each initial one; empty if only the key is a number
    changed_names: list[VariableName]  # of the variables that the factory created
    values: bytes | None = None  # of all changed variables; None if one of them cannot be saved
    paths: list[str] = []  # of the objects that `values` needs


class HookState:
    def __init__(
        self,
        optimizers: Sequence[Optimizer],
        parameters: Mapping[str, Tensor],
        step_microbatches: int,
        microbatch_count: int,
    ) -> None:
        self.step_count, self._optimizers = 0, optimizers
        self._step_offset = 0  # the optimizers' steps minus `step_count`, which follows a change of the step size
        self._hooks = [(hook, item) for item in optimizers for hook in list_step_hooks(item)]
        self._hook_tables = [
            (item, dict(item._optimizer_step_pre_hooks), dict(item._optimizer_step_post_hooks)) for item in optimizers
        ]
        self._wrappers = [item.step for item in optimizers if "step" in vars(item) and has_rate_assignment(item.step)]
        self._rate_hooks = [hook for hook, _ in self._hooks if has_rate_assignment(hook)] + self._wrappers
        self._variables = HookVariables(self._rate_hooks, optimizers, parameters)
        self._iterator_names = set(self._variables.list_iterators())
        self._groups = [group for item in optimizers for group in item.param_groups if group.get("lr") is not None]
        self._initial_groups = [group | {"lr": _copy_array(group["lr"])} for group in self._groups]
        self._initial_attributes = [dict(vars(item)) for item in optimizers]
        values = self._variables.read_values()
        self._checksums = {name: self._variables.compute_checksum(value) for name, value in values.items()}
        self._loaded_names: set[VariableName] = set()  # a global may have had its loaded value from an earlier term
        self._initial_names = list(filter(self._variables.has_constant_key, values))
        numbers = {name: "" for name in self._initial_names if type(name[1]) is not str}
        numbers |= {name: repr(values[name]) for name in self._initial_names if _is_numeric(values[name])}
        rates = [float(group["lr"]) for group in self._groups]
        self._initial = _HookRecord(0, step_microbatches, microbatch_count, rates, numbers, [])

    def dump_state(self) -> Tensors:
        self._variables.update_references()
        counts = np.array([self.step_count * self._initial.step_microbatches, self.step_count + self._step_offset])
        state: Tensors = {_COUNTS_NAME: counts} if self._rate_hooks else {}
        if not (changes := self._read_changes()) and not self._iterator_names:
            return state
        names = [name for name in self._initial_names if name in changes]
        record = msgspec.structs.replace(self._initial, step_count=self.step_count, changed_names=names)
        arrays: Tensors = {}
        with suppress(*ENCODING_ERRORS):
            record.values, arrays, paths = self._variables.encode_value(changes, _PREFIX)
            record.paths = sorted({*paths, *(path for path, _ in changes)})
        return state | arrays | {_RECORD_NAME: np.frombuffer(msgspec.msgpack.encode(record), np.uint8)}

    def load_state(self, state: Tensors, replay_error: Exception | None = None) -> Exception | None:
        """Call this after the optimizers have loaded their state.

        A failed replay may have closed an iterator. Then return its error, to be the `replay_error` of new hooks.
        """
        if _COUNTS_NAME in state:
            microbatch_count, optimizer_step_count = state[_COUNTS_NAME].tolist()
            self.step_count = microbatch_count // self._initial.step_microbatches
            self._step_offset = optimizer_step_count - self.step_count
        if _RECORD_NAME not in state or not self._rate_hooks:
            return None
        saved = msgspec.msgpack.decode(state[_RECORD_NAME].tobytes(), type=_HookRecord)
        self.step_count = saved.step_count * saved.step_microbatches // self._initial.step_microbatches
        if _COUNTS_NAME not in state:
            self._step_offset = saved.step_count - self.step_count
        self._variables.update_references()
        data = saved.values if self._variables.has_paths(saved.paths) else None
        is_same_job = _get_job_settings(saved) == _get_job_settings(self._initial)
        is_replayable = not self._variables.has_irreplaceable_iterator()
        if not is_replayable:
            data = data if is_same_job else None
            logger.warning(
                "A module-level iterator of a step hook that assigns lr does not continue at its saved position. Use "
                "Pipeline.create_scheduler for the schedule."
            )
        elif is_same_job:
            self._rewind_variables(saved.changed_names)
        if is_replayable and (not data or self._iterator_names or not self._has_same_settings(saved)):
            if not (error := replay_error or self._replay_hooks(saved)):
                return None
            if self._iterator_names and not replay_error:
                return error
            data = data if is_same_job else None  # A number such as a timestamp differs in every process.
            if not data or self._iterator_names:
                logger.warning(
                    "Variables of a step hook that assigns lr start anew: the saved ones are incomplete or for other "
                    "settings, and replaying the hook failed (%r). Use Pipeline.create_scheduler for the schedule.",
                    error,
                )
        if data:
            values = self._variables.decode_value(data, state)
            self._variables.assign_values(values)
            self._loaded_names |= set(values)
        return None

    def _rewind_variables(self, names: list[VariableName]) -> None:
        """Give module-level variables their first values, since they have those of this process's previous term."""
        values = self._variables.read_first_values(names)
        self._variables.assign_values(values)
        self._initial.numbers |= {name: repr(value) for name, value in values.items() if _is_numeric(value)}
        self._initial_names = list(dict.fromkeys([*self._initial_names, *values]))
        self._loaded_names |= set(values)

    def _read_changes(self) -> dict[VariableName, Any]:
        values = dict.fromkeys([*self._checksums, *self._loaded_names], DELETED) | self._variables.read_values()
        return {
            name: value
            for name, value in values.items()
            if name in self._loaded_names
            or name not in self._checksums
            or self._variables.compute_checksum(value) != self._checksums[name]
        }

    def _has_same_settings(self, saved: _HookRecord) -> bool:
        """In a job of the same length, a changing variable's initial value counts only if it may be a rate."""
        initial, added_names = self._initial, self._variables.list_added_names()
        ignored = saved.changed_names if saved.microbatch_count == initial.microbatch_count else []
        names = (saved.numbers.keys() & initial.numbers.keys()) - added_names
        names -= {name for name in names.intersection(ignored) if not _may_be_rate(initial.numbers[name])}
        has_same_numbers = all(saved.numbers[name] == initial.numbers[name] for name in names)
        other_names = (saved.numbers.keys() ^ initial.numbers.keys()).difference(ignored, added_names)
        has_same_numbers &= not any(type(key) is not str for _, key in other_names)  # such as milestones
        return has_same_numbers and (saved.step_microbatches, saved.rates) == (initial.step_microbatches, initial.rates)

    def _replay_hooks(self, saved: _HookRecord) -> Exception | None:
        """Recompute the variables, and what the hooks assign in groups and optimizers. A failure changes neither."""
        variables = self._variables
        initial_values = {name: _copy_array(value) for name, value in variables.read_values().items()}
        # The state of earlier steps is unknown, so a hook that reads it must fail.
        starts = [*self._initial_groups, *(attributes | {"state": None} for attributes in self._initial_attributes)]
        namespaces = [*self._groups, *map(vars, self._optimizers)]
        guard = _TensorAccessGuard(self._optimizers)
        counters = StepCounters(self._optimizers, self.step_count + self._step_offset)
        loaded, failure = _replace_contents(namespaces, starts), None
        variables.delete_values(added_names := variables.list_added_names())
        self._loaded_names |= added_names
        try:
            self._call_hooks(saved.changed_names, guard, counters)
        except Exception as error:
            failure = error
            names = self._read_changes().keys() | added_names
            variables.delete_values(names - initial_values.keys())
            variables.assign_values({name: initial_values[name] for name in names & initial_values.keys()})
        else:
            for content, namespace, start in zip(loaded, namespaces, starts, strict=True):
                content.update(
                    {key: item for key, item in namespace.items() if key != "lr" and item is not start.get(key)}
                )
            for content, group, start, rate in zip(loaded, self._groups, starts, self._initial.rates, strict=False):
                is_assigned = group["lr"] is not start["lr"] or float(group["lr"]) != rate
                if OWN_RATE_KEY in content:
                    content[OWN_RATE_KEY] = float(group["lr"]) if is_assigned else None
        variables.assign_values({name: initial_values[name] for name in added_names - variables.read_values().keys()})
        _replace_contents(namespaces, loaded)
        return failure

    def _call_hooks(self, names: list[VariableName], guard: TorchFunctionMode, counters: StepCounters) -> None:
        """Call the hooks for each trained step. One that assigns no rate takes part if it shares one of `names`."""
        if self._wrappers:
            raise ConfigError("it replaces optimizer.step")
        hooks = [
            item for item in self._hooks if item[0] in self._rate_hooks or self._variables.is_shared(item[0], names)
        ]

        def call_hooks(optimizer: Optimizer, registered: Mapping[int, Any]) -> None:
            for hook in registered.values():
                if (hook, optimizer) in hooks:
                    hook(optimizer, (optimizer,), {})

        with seed_generators(0, CPU), guard:
            for step in range(1, self.step_count + 1):
                for optimizer, pre_hooks, post_hooks in self._hook_tables:
                    call_hooks(optimizer, pre_hooks)
                    counters.advance_counters(optimizer, step / self.step_count)
                    call_hooks(optimizer, post_hooks)


def _get_job_settings(record: _HookRecord) -> tuple[int, int, list[float]]:
    return record.step_microbatches, record.microbatch_count, record.rates


def _is_numeric(value: Any) -> bool:
    """Return whether `value` is a number, or a short collection of them, such as milestones."""
    items = value if type(value) in (list, tuple, set) else [value]
    return len(items) <= _NUMBER_COUNT_MAX and all(isinstance(item, int | float) for item in items)


def _may_be_rate(text: str) -> bool:
    """Return whether `text` is the `repr` of floats in (0, 1]. Other numbers may be timestamps or process ids."""
    with suppress(ValueError, SyntaxError):  # no literal, as for inf or an enumeration
        items = tree_leaves(ast.literal_eval(text))
        return bool(items) and all(type(item) is float and 0 < item <= 1 for item in items)
    return False


def _replace_contents(namespaces: list[dict[str, Any]], contents: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Return the previous contents."""
    previous = list(map(dict, namespaces))
    for namespace, content in zip(namespaces, contents, strict=True):
        namespace.clear()
        namespace.update(content)
    return previous


def _copy_array(value: Any) -> Any:
    return value.clone() if type(value) is Tensor else value.copy() if type(value) is np.ndarray else value


class _TensorAccessGuard(TorchFunctionMode):
    """A replay has neither the gradients nor the weights and optimizer state of the earlier steps."""

    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self._state_ids = set(map(id, tree_leaves([list(item.state.items()) for item in optimizers])))
        weights = [weight for item in optimizers for group in item.param_groups for weight in group["params"]]
        self._weight_pointers = {weight.untyped_storage().data_ptr() for weight in weights}

    def _is_training_tensor(self, tensor: Tensor) -> bool:
        is_weight = tensor.requires_grad or tensor.untyped_storage().data_ptr() in self._weight_pointers
        return is_weight or id(tensor) in self._state_ids

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        for item in tree_leaves((args, kwargs)):
            if isinstance(item, Tensor) and self._is_training_tensor(item):
                raise ConfigError(f"it uses a tensor of shape {tuple(item.shape)}")
        return func(*args, **kwargs or {})
