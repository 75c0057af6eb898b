"""A stage's saved tensors that no gradient updates: buffers and frozen parameters.

A pass's effect on the buffers becomes part of the update sums. The leader applies accepted sums exactly once, so
replayed and recomputed passes do not count. Only tensors that differ from the factory's are sent with the weights.
"""

import secrets
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from kinetic.backends.pytorch.buffers.changes import BufferChange, apply_change, apply_mean_change, get_weights
from kinetic.backends.pytorch.building.cached_modules import factory_values, get_factory_value
from kinetic.backends.pytorch.torch_internals import has_forward_hooks, is_batch_norm, set_forward_hooks
from kinetic.backends.pytorch.validation.fingerprint import compute_fingerprint, list_mismatches
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array

_BATCH_NORM_TYPES = (nn.BatchNorm1d, nn.BatchNorm2d, nn.BatchNorm3d, nn.SyncBatchNorm)

# A subclass with its own `forward` may give `momentum` another meaning, so its buffers are treated like any others.
_BATCH_NORM_FORWARDS = [layer_type.forward for layer_type in _BATCH_NORM_TYPES]
# Relative to a tensor's norm. A table of sinusoids multiplies the rounding error of a frequency by the position.
_PARAMETER_TOLERANCE, _BUFFER_TOLERANCE = 1e-5, 1e-3
_HOOK_ID = -1

# By name of a BatchNorm buffer: the number of batches, and the float64 sum of their statistics.
BufferSums = dict[str, tuple[int, Array]]
values_decoder = msgspec.msgpack.Decoder(tuple[bytes, dict[str, memoryview], bytes, int])


@dataclass(frozen=True, slots=True)
class _BatchNormNames:
    mean: str
    variance: str
    count: str
    momentum: float | None


class FixedState:
    """The factory's values of the buffers and frozen parameters in `module`, by their names in the unsplit model."""

    def __init__(self, module: nn.Module, names: Mapping[str, list[str]]) -> None:
        self.frozen = {
            names[local_name][0]: parameter
            for local_name, parameter in module.named_parameters()
            if not parameter.requires_grad
        }
        self.initial: Tensors = {}
        self.owners: dict[str, tuple[nn.Module, str]] = {}  # of the buffers
        self._layers = dict(module.named_modules(remove_duplicate=False))  # TorchScript has no `get_submodule`
        self._locations: dict[str, tuple[nn.Module, str]] = {}
        trainable_names = {name for name, parameter in module.named_parameters() if parameter.requires_grad}
        for local_name, tensor in (*module.named_parameters(), *module.named_buffers()):
            if local_name in names and local_name not in trainable_names:
                (path, _, attribute), name = local_name.rpartition("."), names[local_name][0]
                self._locations[name] = location = self._layers[path], attribute
                values = tensor.numpy(force=True)
                self.initial[name] = get_factory_value(*location, values if name in self.frozen else values.copy())
                if name not in self.frozen:
                    self.owners[name] = location
        names_by_owner = {owner: name for name, owner in self.owners.items()}
        self.batch_norms = {
            layer: _BatchNormNames(
                names_by_owner[layer, "running_mean"],
                names_by_owner[layer, "running_var"],
                names_by_owner[layer, "num_batches_tracked"],
                get_factory_value(layer, "momentum", layer.momentum),
            )
            for layer in module.modules()
            if isinstance(layer, _BATCH_NORM_TYPES)
            and type(layer).forward in _BATCH_NORM_FORWARDS
            and layer.track_running_stats
        }
        self.count_names = {
            name: item.count for item in self.batch_norms.values() for name in (item.mean, item.variance, item.count)
        }

    def record_factory_values(self) -> None:
        """Call this before a stage runs a cached module."""
        for layer in self._layers.values():
            factory_values.setdefault(layer, {})
        for name, (layer, attribute) in self._locations.items():
            factory_values[layer][attribute] = self.initial[name]
        for layer, names in self.batch_norms.items():
            factory_values[layer]["momentum"] = names.momentum

    @property
    def has_custom_buffers(self) -> bool:
        """Whether the module has buffers other than those of BatchNorm."""
        return bool(self.owners.keys() - self.count_names.keys())

    @cached_property
    def fingerprints(self) -> Array:
        return np.array([compute_fingerprint(self.initial[name]) for name in sorted(self.initial)])

    def require_same_values(self, fingerprints: bytes, changed_names: Container[str]) -> None:
        """Compare the initial values with those of the leader, except for the tensors that it sends."""
        if fingerprints == self.fingerprints.tobytes():
            return
        names, other = sorted(self.initial), np.frombuffer(fingerprints).reshape(self.fingerprints.shape)
        tolerances = np.array([_PARAMETER_TOLERANCE if name in self.frozen else _BUFFER_TOLERANCE for name in names])
        mismatches = list_mismatches(self.fingerprints, other, tolerances)
        if indices := [index for index in mismatches if names[index] not in changed_names]:
            raise ConfigError(
                f"the frozen parameters or initial buffers differ between replicas, first {names[indices[0]]!r}: "
                "model.factory must return the same values on every call, and model.initial_weights must be the same "
                "file on every machine"
            )

    def read_buffers(self) -> Tensors:
        """Return the module's present buffers, apart from those of BatchNorm."""
        results = {
            name: getattr(*owner).numpy(force=True).astype(self.initial[name].dtype)
            for name, owner in self.owners.items()
            if name not in self.count_names
        }
        for name, result in results.items():
            if result.shape != self.initial[name].shape:
                raise ConfigError(
                    f"buffer {name!r} changed shape from {self.initial[name].shape} to {result.shape}: "
                    "register a cache with persistent=False, or if the first pass sets the shape, as in a per-channel "
                    "observer, call the layer once in the factory"
                )
        return results


def allow_single_frame_batches(module: nn.Module) -> list[RemovableHandle]:
    """Make BatchNorm use its running statistics for one value per channel, on which it raises in training mode.

    No frame is dropped, so the last microbatch of an epoch may hold a single one. A layer without running statistics
    raises in either mode, and gets that frame twice instead.
    """
    switched: list[nn.Module] = []
    duplicated: list[nn.Module] = []

    def switch_mode(layer: nn.Module, inputs: tuple[Tensor, ...]) -> tuple[Tensor] | None:
        if not inputs or inputs[0].numel() != layer.num_features:
            return None
        if layer.running_mean is None and len(inputs) == len(inputs[0]) == 1:
            duplicated.append(layer)
            return (torch.cat(inputs * 2),)
        if layer.training:
            layer.training = False
            switched.append(layer)
        return None

    def restore_mode(_layer: nn.Module, _inputs: object, output: object) -> Tensor | None:
        if switched:
            switched.pop().training = True
        is_duplicated = bool(duplicated)
        duplicated.clear()
        return output[:1] if is_duplicated and isinstance(output, Tensor) else None

    return [
        set_forward_hooks(layer, _HOOK_ID, switch_mode, restore_mode, always_call=True)
        for layer in module.modules()
        if is_batch_norm(layer) and not has_forward_hooks(layer, _HOOK_ID)
    ]


class LeaderBuffers:
    """The current values. BatchNorm statistics advance as if the step's batches had run one after another.

    A tensor that has ever changed is always sent, because a replica may have been built from any saved version.
    The names of a head include their prefix. Format version 3 did not save its values.
    """

    def __init__(
        self, state: FixedState, saved: Tensors | None, *, is_head: bool, trained_names: Iterable[str] = ()
    ) -> None:
        """`trained_names` are the parameters that were trainable when `saved` was written."""
        self._state, self._prefix = state, "" if is_head else "model/"
        self._microbatch_name = f"optimizer/{'predictor_' * is_head}buffer_microbatch"
        self._changed_list_name = f"optimizer/{'predictor_' * is_head}changed_tensors"
        self._last_microbatch = int((saved or {}).get(self._microbatch_name, -1))  # the highest id of a change
        # A replica continues from its own passes until it gets the weights of another leader.
        self.leader_id = secrets.token_bytes(8) if state.has_custom_buffers else b""
        self._changed: Tensors = {}
        if saved is None:
            return
        changed_names = set(trained_names)
        if self._changed_list_name in saved:
            changed_names.update(msgspec.msgpack.decode(saved[self._changed_list_name].tobytes(), type=list[str]))
        for name, initial in state.initial.items():
            values = saved.get(self._prefix + name, initial if is_head else None)
            if values is None or values.shape != initial.shape or values.dtype != initial.dtype:
                raise DataError(f"the saved state has no tensor {name!r} of {initial.dtype} and shape {initial.shape}")
            if name in changed_names or values.tobytes() != initial.tobytes():
                self._changed[name] = values.copy()

    @property
    def has_changes(self) -> bool:
        """Whether a pass has ever changed a buffer other than those of BatchNorm."""
        return self._last_microbatch >= 0

    def dump_state(self) -> Tensors:
        state = {self._prefix + name: values for name, values in self.get_values().items()}
        if self._changed:
            state[self._changed_list_name] = np.frombuffer(msgspec.msgpack.encode(sorted(self._changed)), np.uint8)
        return state | ({self._microbatch_name: np.array(self._last_microbatch)} if self._last_microbatch >= 0 else {})

    def get_values(self) -> Tensors:
        return self._state.initial | self._changed

    def encode_values(self) -> bytes:
        changed = {name: values.tobytes() for name, values in self._changed.items()}
        return msgspec.msgpack.encode(
            (self._state.fingerprints.tobytes(), changed, self.leader_id, self._last_microbatch)
        )

    def apply_update(self, sums: BufferSums, changes: Mapping[str, BufferChange]) -> None:
        """Entries for the buffers of other modules are ignored."""
        if not (sums or changes):
            return
        current = self.get_values()
        for name in sorted(changes.keys() & current.keys(), key=lambda name: changes[name].rule.weight_name):
            if weight_name := changes[name].rule.weight_name:  # that buffer was updated first
                weights = get_weights(weight_name, current, self.get_values())
                self._changed[name] = apply_mean_change(changes[name], current[name], weights)
            else:
                self._changed[name] = apply_change(changes[name], current[name])
            self._last_microbatch = max(self._last_microbatch, changes[name].microbatch)
        for names in self._state.batch_norms.values():
            if names.mean not in sums:
                continue
            count, previous_count = sums[names.mean][0], int(current[names.count])
            rate = count / (previous_count + count) if names.momentum is None else 1 - (1 - names.momentum) ** count
            self._changed[names.count] = np.full_like(current[names.count], previous_count + count)
            for name in (names.mean, names.variance):
                before = current[name]
                after = before + rate * (sums[name][1].reshape(before.shape) / count - before)
                self._changed[name] = np.asarray(after, before.dtype)
