"""The buffers of a replica's forward passes.

A stage's only replica starts each pass from the result of the previous one, as plain PyTorch does, and sends the
differences. Several replicas start each pass from the values of its weight version, with counters advanced to the
pass's microbatch, and send changes under each buffer's `BufferRule`.
BatchNorm always sends its batch statistics.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.buffers.changes import (
    ASSIGN_RULE,
    INITIALIZE_RULE,
    SUM_RULE,
    BufferChange,
    BufferRule,
    apply_change,
    create_change,
    create_mean_change,
    get_weights,
)
from kinetic.backends.pytorch.buffers.counters import PassPosition, advance_counters
from kinetic.backends.pytorch.buffers.policy import BufferPolicy
from kinetic.backends.pytorch.buffers.resets import (
    EXTREMUM_KINDS,
    create_dominant_values,
    create_neutral_values,
    create_term_change,
    measure_extrema,
)
from kinetic.backends.pytorch.buffers.saved_tensors import BufferSums, FixedState, values_decoder
from kinetic.backends.pytorch.building.loading import load_module_state
from kinetic.backends.pytorch.torch_internals import get_write_count, set_forward_hooks
from kinetic.backends.spilling import spill_array
from kinetic.errors import NonFiniteError
from kinetic.interfaces import Tensors

T = TypeVar("T")

_REPLAY_COUNT_MAX = 8  # of partly replayed steps, since the replays of several steps can alternate
# The start values of recent passes are kept for replays, within this size or else for this many steps.
_RECENT_BYTES, _RECENT_STEP_COUNT_MIN = 16 << 20, 2
_ARRAY_OVERHEAD_BYTES = 512
_MOMENTUM_HOOK_ID = -2  # constant, so that a cached layer gets only one


@dataclass(slots=True)
class BufferEffect:
    """What one pass did to the buffers."""

    microbatch: int
    start_values: Tensors  # those that differ from the weight version's
    results: Tensors = field(default_factory=dict)  # of the buffers in `changes`
    changes: dict[str, BufferChange] = field(default_factory=dict)
    batch_norm_sums: BufferSums = field(default_factory=dict)

    @property
    def nbytes(self) -> int:
        arrays = [*self.start_values.values(), *(change.values for change in self.changes.values())]
        return sum(array.nbytes for array in arrays)

    def spill_values(self, spill_bytes: Callable[[bytes], bytes]) -> None:
        self.start_values = {name: spill_array(values, spill_bytes) for name, values in self.start_values.items()}
        for name, change in self.changes.items():
            self.changes[name] = change._replace(values=spill_array(change.values, spill_bytes))


def _get_write_stamp(buffer: Tensor) -> tuple[int, int]:
    return buffer.data_ptr(), get_write_count(buffer)


def _set_compiled_momentum(layer: Any, *_: object) -> None:
    """A momentum of None would break a compiled graph, so a compiled call overwrites copies of the statistics."""
    if layer.training and torch.compiler.is_compiling():
        layer.momentum, layer.kinetic_statistics = 1.0, (layer.running_mean, layer.running_var)
        layer.running_mean, layer.running_var = layer.running_mean.clone(), layer.running_var.clone()


def _average_compiled_calls(layer: Any, *_: object) -> None:
    """Compute in tensors what a momentum of None gives, since the compiler would specialize on a changing float."""
    if layer.kinetic_statistics:
        (mean, variance), count = layer.kinetic_statistics, layer.num_batches_tracked
        layer.running_mean = mean + (layer.running_mean - mean) / count
        layer.running_var = variance + (layer.running_var - variance) / count
    layer.momentum, layer.kinetic_statistics = None, ()


class ReplicaBuffers:
    """Loads the buffers before each forward pass, and records what the pass did to them."""

    def __init__(
        self, state: FixedState, device: torch.device, policy: BufferPolicy, replayed_step_microbatches: int = 0
    ) -> None:
        """`replayed_step_microbatches` is the size of a step if replays must repeat their first passes, or else 0."""
        self._state, self._device, self._policy = state, device, policy
        self._buffers: dict[str, Tensor] = {name: getattr(*owner) for name, owner in state.owners.items()}
        self._write_stamps: dict[str, tuple[int, int]] = {}  # before the newest pass
        self._values = state.initial
        self.changed_frozen: set[str] = set()
        self._current: Tensors = {}  # the results of the only replica's counted and pending passes
        self._pending: dict[int, BufferEffect] = {}  # by microbatch; they are counted with their backward passes
        self._replay_results: dict[int, Tensors] = {}  # by the microbatch that follows the replay, oldest first
        self._recent_starts: dict[int, Tensors] = {}  # the start values of the newest passes, by microbatch
        self._recent_count_max = 0
        if replayed_step_microbatches and policy.is_sequential and state.has_custom_buffers:
            pass_bytes = sum(state.initial[name].nbytes + _ARRAY_OVERHEAD_BYTES for name in state.owners)
            self._recent_count_max = max(
                _RECENT_STEP_COUNT_MIN * replayed_step_microbatches, _RECENT_BYTES // pass_bytes
            )
        self._version_leader_id = b""
        self._leader_ids = {b""}  # of the versions so far; a replay can use a version of an earlier leader
        self._last_microbatch = self._version_microbatch = -1
        for layer in state.batch_norms:
            vars(layer)["kinetic_statistics"] = ()
            set_forward_hooks(layer, _MOMENTUM_HOOK_ID, _set_compiled_momentum, _average_compiled_calls, prepend=True)

    def load_values(self, data: memoryview) -> None:
        """Select the values in a result of `LeaderBuffers.encode_values`."""
        initial = self._state.initial
        fingerprints, changed, self._version_leader_id, self._version_microbatch = values_decoder.decode(data)
        self._state.require_same_values(fingerprints, changed)
        self._values = initial | {
            name: np.frombuffer(values, initial[name].dtype).reshape(initial[name].shape)
            for name, values in changed.items()
        }
        previous, self.changed_frozen = self.changed_frozen, changed.keys() & self._state.frozen.keys()
        for name in previous | self.changed_frozen:
            # Not in place, because `initial` shares the memory of the factory's parameters.
            self._state.frozen[name].data = torch.tensor(self._values[name], device=self._device)

    @property
    def leader_id(self) -> bytes:
        """Identifies the optimizer that published the selected values. It is empty without custom buffers."""
        return self._version_leader_id

    def copy_values(self) -> Tensors:
        """Return the selected values of the buffers, without a reference to their weight version."""
        return {name: self._values[name].copy() for name in self._buffers}

    def run_load_hooks(self, module: nn.Module) -> None:
        """Let `module` derive its unsaved state from the selected values, if they are not those of the factory."""
        if any(values is not self._state.initial[name] for name, values in self._values.items()):
            self.repeat_pass(lambda: load_module_state(module, module.state_dict()), {})

    def run_pass(
        self, function: Callable[[], T], ids: range, position: PassPosition, replay_stop: int | None = None
    ) -> tuple[T, BufferEffect]:
        """Call `function`, which makes a new forward pass. No later pass sees its effect until that is kept.

        `replay_stop` is set if the pass may be a replay with the weight version of its own step. It is the step's next
        microbatch, or -1 if the pass is the step's last.
        """
        if self._version_leader_id not in self._leader_ids:  # the unsaved passes were rolled back
            self._leader_ids.add(self._version_leader_id)
            self._last_microbatch = self._version_microbatch
            self._current, self._pending, self._recent_starts = {}, {}, {}
        if effect := self._pending.get(ids.start):
            output = self.repeat_pass(function, effect.start_values)
        elif replay_stop is not None and self._policy.is_sequential and ids.start <= self._last_microbatch:
            output, effect = self._replay_pass(function, ids.start, replay_stop)
        else:
            output, effect = self._measure_new_pass(function, ids.start, position)
        self._recent_starts.pop(ids.start, None)
        self._recent_starts[ids.start] = effect.start_values
        if len(self._recent_starts) > self._recent_count_max:
            del self._recent_starts[next(iter(self._recent_starts))]
        return output, effect

    def _measure_new_pass(
        self, function: Callable[[], T], microbatch: int, position: PassPosition
    ) -> tuple[T, BufferEffect]:
        def run_trial(trial_values: Tensors) -> Tensors:
            with suppress(NonFiniteError):  # of the outputs, so the buffers have been updated
                self.repeat_pass(function, self._advance_counters(position.offset) | trial_values)
            return self._state.read_buffers()

        extrema = {
            name: rule
            for name, rule in self._policy.rules.items()
            if rule.is_resettable and rule.kind in EXTREMUM_KINDS and name in self._buffers
        }
        neutral = {name: create_neutral_values(rule, self._values[name]) for name, rule in extrema.items()}
        terms = measure_extrema(neutral, run_trial)
        output, start_values = self._run_new_pass(function, position)
        results = self._state.read_buffers()
        unknown = [] if self._policy.is_sequential else results.keys() - self._policy.rules.keys()
        if any(results[name].tobytes() != start_values.get(name, self._values[name]).tobytes() for name in unknown):

            def compute_results(values: Tensors) -> tuple[T, Tensors]:
                return self.repeat_pass(function, values), self._state.read_buffers()

            self._policy.add_rules(self._state, [compute_results], self._values | start_values)
            output = self.repeat_pass(function, start_values)
        effect = self._collect_effect(start_values, results, microbatch)
        # A result that equals the pass's term is a new extremum or a reset.
        unclear = [name for name, term in terms.items() if np.array_equal(term, results[name])]
        dominant = {name: create_dominant_values(extrema[name], terms[name]) for name in unclear}
        dominated = measure_extrema(dominant, run_trial)
        for name, term in terms.items():
            before, result = start_values.get(name, self._values[name]), results[name]
            is_reset = (
                name in dominated and np.array_equal(dominated[name], result) and (dominant[name] != result).any()
            )
            if change := create_term_change(extrema[name], before, result, term, microbatch, is_reset=is_reset):
                effect.changes[name] = change
        if trial_values := self._create_reset_trials(effect):
            with suppress(Exception):  # a trial value may be invalid
                self.repeat_pass(function, start_values | trial_values)
                for name, result in self._state.read_buffers().items():
                    if name in trial_values and np.array_equal(result, results[name]):
                        effect.changes[name] = create_change(ASSIGN_RULE, trial_values[name], result, microbatch)
        if unclear or trial_values:
            output = self.repeat_pass(function, start_values)
        return output, effect

    def _create_reset_trials(self, effect: BufferEffect) -> Tensors:
        """Return other start values for the sums and averages that a pass has taken to their initial values or to 0."""
        trial_values = {}
        for name, result in () if self._policy.is_sequential else effect.results.items():
            rule, is_reset = (
                effect.changes[name].rule,
                not result.any() or np.array_equal(result, self._state.initial[name]),
            )
            if is_reset and rule.kind == "linear" and not rule.increment and rule.bounds == (None, None):
                trial_values[name] = np.asarray(effect.start_values.get(name, self._values[name]) + 1, result.dtype)
        return trial_values

    def repeat_pass(self, function: Callable[[], T], start_values: Tensors) -> T:
        """Give each buffer new memory, because the retained graphs of earlier passes may refer to the old."""
        for name, buffer in self._buffers.items():
            values = start_values.get(name, self._values[name])
            values = np.zeros_like(values) if self._state.count_names.get(name) == name else values
            buffer.data = torch.tensor(values, device=self._device)
            if getattr(*self._state.owners[name]) is not buffer:
                setattr(*self._state.owners[name], buffer)
            self._write_stamps[name] = _get_write_stamp(buffer)
        for layer in self._state.batch_norms:
            vars(layer).update(momentum=None, kinetic_statistics=())  # from a count of 0, None averages the calls
        return function()

    def keep_effect(self, effect: BufferEffect) -> None:
        """Start later passes from the results of the newest pass, which is being counted."""
        if self._policy.is_sequential and effect.changes:
            self._current = self._current | effect.results
            self._last_microbatch = max(self._last_microbatch, effect.microbatch)

    def keep_pending_effect(self, effect: BufferEffect) -> None:
        """Keep the effect of a pass that its backward pass will count, unless its batch may have been counted."""
        if self._policy.is_sequential and effect.changes and effect.microbatch > self._last_microbatch:
            self._pending[effect.microbatch] = effect
            self.keep_effect(effect)
        effect.results = {}  # the backward pass needs only the changes

    def confirm_effect(self, function: Callable[[], object], effect: BufferEffect) -> BufferEffect:
        """Return the effect to count with a backward pass. A batch that was out of order repeats its forward pass."""
        if not (self._policy.is_sequential and effect.changes):
            return effect
        if pending := self._pending.pop(effect.microbatch, None):
            return pending
        self.repeat_pass(function, self._current)
        effect = self._collect_effect(self._current, self._state.read_buffers(), effect.microbatch)
        self.keep_effect(effect)
        return effect

    def revert_effect(self, microbatch: int) -> None:
        """Subtract the pending effect of a batch that had been counted before."""
        if effect := self._pending.pop(microbatch, None):
            self._current = self._current | {
                name: apply_change(change._replace(values=-change.values), self._current[name])
                for name, change in effect.changes.items()
                if change.rule == SUM_RULE
            }

    def _replay_pass(self, function: Callable[[], T], microbatch: int, stop: int) -> tuple[T, BufferEffect]:
        """Start from the weight version's values and the step's earlier replays, since `_current` is past this pass."""
        start_values = self._recent_starts.get(microbatch, self._replay_results.pop(microbatch, {}))
        output = self.repeat_pass(function, start_values)
        effect = self._collect_effect(start_values, self._state.read_buffers(), microbatch)
        if stop >= 0:
            self._replay_results[stop] = start_values | effect.results
        if len(self._replay_results) > _REPLAY_COUNT_MAX:
            del self._replay_results[next(iter(self._replay_results))]
        return output, effect

    def _run_new_pass(self, function: Callable[[], T], position: PassPosition) -> tuple[T, Tensors]:
        """Return the output and the start values.

        An advanced counter may claim that a pass which the weight version lacks has initialized another buffer. This
        batch stands in for each such pass that is known, and if it then fails, for all passes that the version lacks.
        """
        counters = {} if self._policy.is_sequential else self._advance_counters(position.offset)
        if not (counters and position.pending_count):
            start_values = counters or self._current
            return self.repeat_pass(function, start_values), start_values
        offsets = range(position.offset - position.pending_count, position.offset)
        with suppress(Exception):  # it recurs below if it has another cause
            start_values = self._simulate_passes(function, self._list_initializations(offsets)) | counters
            return self.repeat_pass(function, start_values), start_values
        start_values = self._simulate_passes(function, dict.fromkeys(offsets, self._values)) | counters
        return self.repeat_pass(function, start_values), start_values

    def _list_initializations(self, offsets: range) -> dict[int, list[str]]:
        """Return the buffers that passes initialize, by those of `offsets` that have any."""
        counters, names = self._advance_counters(offsets[0]), defaultdict(list)
        is_first_step = any(np.array_equal(values, self._state.initial[name]) for name, values in counters.items())
        for name in self._policy.rules.keys() & self._values.keys():
            rule = self._policy.rules[name]
            if is_first_step and (rule == INITIALIZE_RULE or rule.is_initialized_by_pass or rule.is_conditional):
                names[offsets[0]].append(name)
            for value, other_name in rule.initializations:
                if (offset := round((value - self._values[name].item()) / rule.increment)) in offsets:
                    names[offset].append(other_name)
        return names

    def _simulate_passes(self, function: Callable[[], object], names: Mapping[int, Container[str]]) -> Tensors:
        """Run a pass at each offset in `names`, and keep its results for the buffers that are listed there."""
        values: Tensors = {}
        for offset in sorted(names):
            self.repeat_pass(function, values | self._advance_counters(offset))
            values |= {name: item for name, item in self._state.read_buffers().items() if name in names[offset]}
        return values

    def _advance_counters(self, pass_count: int) -> Tensors:
        """A test such as `step % 10 == 0` needs every value of its counter."""
        return advance_counters(self._policy.rules, self._values, pass_count)

    def _collect_effect(self, start_values: Tensors, results: Tensors, microbatch: int) -> BufferEffect:
        effect = BufferEffect(microbatch, start_values, batch_norm_sums=self._collect_batch_norm_sums())
        for name, result in results.items():
            before = start_values.get(name, self._values[name])
            rule = SUM_RULE if self._policy.is_sequential else self._policy.rules.get(name, SUM_RULE)
            if rule.is_initialized_by_pass and np.array_equal(self._values[name], self._state.initial[name]):
                rule = INITIALIZE_RULE
            if result.tobytes() != before.tobytes() or rule.kind == "weighted_mean" or self._is_assigned(name, rule):
                if not np.isfinite(result[result != before]).all():
                    raise NonFiniteError(f"NaN or infinity in buffer {name!r}")
                effect.results[name] = result
                if rule.kind == "weighted_mean":
                    weights = get_weights(rule.weight_name, self._values | start_values, results)
                    effect.changes[name] = create_mean_change(rule, before, result, weights, microbatch)
                else:
                    effect.changes[name] = create_change(rule, before, result, microbatch)
        return effect

    def _is_assigned(self, name: str, rule: BufferRule) -> bool:
        """Return whether an unchanged result replaces those of the step's earlier passes."""
        is_written = _get_write_stamp(getattr(*self._state.owners[name])) != self._write_stamps[name]
        return rule.kind == "assign" and is_written and not rule.is_conditional

    def _collect_batch_norm_sums(self) -> BufferSums:
        results = {name: getattr(*self._state.owners[name]).numpy(force=True) for name in self._state.count_names}
        sums: BufferSums = {}
        for name, count_name in self._state.count_names.items():
            if count := int(results[count_name]):
                values = results[name].astype(np.float64).reshape(-1)
                if not np.isfinite(values).all():
                    raise NonFiniteError(f"NaN or infinity in buffer {name!r}")
                sums[name] = count, values if name == count_name else count * values
        return sums
