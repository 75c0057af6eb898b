"""A stage's saved tensors that no gradient updates: buffers and frozen parameters.

A forward pass never changes them for a later pass. It starts from the values of its weight version, and its effect on
the buffers becomes part of the update sums. The leader applies accepted sums exactly once, so replayed and
recomputed passes do not count. Only tensors that differ from the factory's values are sent with the weights.
"""

import hashlib
from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Tensors
from kinetic.learning.layout import Array

# Subclasses may give `momentum` and `num_batches_tracked` another meaning, so they follow the rule for any buffer.
_BATCH_NORM_TYPES = (nn.BatchNorm1d, nn.BatchNorm2d, nn.BatchNorm3d, nn.SyncBatchNorm)

# By buffer name: the number of observations, and the float64 sum of the values (of the increments, for integers).
BufferSums = dict[str, tuple[int, Array]]
_values_decoder = msgspec.msgpack.Decoder(tuple[bytes, dict[str, memoryview]])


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
        self.initial = {name: parameter.detach().numpy() for name, parameter in self.frozen.items()}
        self.owners: dict[str, tuple[nn.Module, str]] = {}
        for local_name, buffer in module.named_buffers():
            if local_name in names:
                path, _, attribute = local_name.rpartition(".")
                self.owners[names[local_name][0]] = module.get_submodule(path), attribute
                self.initial[names[local_name][0]] = buffer.detach().numpy().copy()
        names_by_owner = {owner: name for name, owner in self.owners.items()}
        self.batch_norms = {
            layer: _BatchNormNames(
                names_by_owner[layer, "running_mean"],
                names_by_owner[layer, "running_var"],
                names_by_owner[layer, "num_batches_tracked"],
                layer.momentum,
            )
            for layer in module.modules()
            if isinstance(layer, _BATCH_NORM_TYPES) and type(layer) in _BATCH_NORM_TYPES and layer.track_running_stats
        }
        digest = hashlib.sha256()
        for array in self.initial.values():
            digest.update(np.ascontiguousarray(array).data)
        self.digest = digest.digest()[:16]


def allow_single_frame_batches(module: nn.Module) -> None:
    """Make BatchNorm use its running statistics for one value per channel, on which it raises in training mode.

    No frame is dropped, so the last microbatch of an epoch may hold a single one.
    """
    switched: list[nn.Module] = []

    def switch_mode(layer: nn.Module, inputs: tuple[Tensor, ...]) -> None:
        if layer.training and inputs and inputs[0].numel() == layer.num_features:
            layer.training = False
            switched.append(layer)

    def restore_mode(*_: object) -> None:
        if switched:
            switched.pop().training = True

    for layer in module.modules():
        if isinstance(layer, _BATCH_NORM_TYPES):
            layer.register_forward_pre_hook(switch_mode)
            layer.register_forward_hook(restore_mode, always_call=True)


class ReplicaBuffers:
    """Loads a version's buffers before each forward pass, and records what the pass did to them."""

    def __init__(self, state: FixedState, device: torch.device) -> None:
        self._state, self._device = state, device
        self._buffers: dict[str, Tensor] = {name: getattr(*owner) for name, owner in state.owners.items()}
        self._values = state.initial
        self._changed_frozen: set[str] = set()
        self._count_names: dict[str, str] = {}
        for layer, names in state.batch_norms.items():
            layer.momentum = None  # with a count of 0, the running statistics become the mean of this pass's batches
            self._count_names |= dict.fromkeys((names.mean, names.variance, names.count), names.count)

    def load_values(self, data: memoryview) -> None:
        """Select the values in a result of `LeaderBuffers.encode_values`."""
        initial = self._state.initial
        digest, changed = _values_decoder.decode(data)
        if digest != self._state.digest:
            raise ConfigError(
                "the frozen parameters or initial buffers differ between replicas: model.factory must return the "
                "same values on every call, and model.initial_weights must be the same file on every machine"
            )
        self._values = initial | {
            name: np.frombuffer(values, initial[name].dtype).reshape(initial[name].shape)
            for name, values in changed.items()
        }
        previous, self._changed_frozen = self._changed_frozen, changed.keys() & self._state.frozen.keys()
        for name in previous | self._changed_frozen:
            # Not in place, because `initial` shares the memory of the factory's parameters.
            self._state.frozen[name].data = torch.tensor(self._values[name], device=self._device)

    def reset_buffers(self) -> None:
        """Give each buffer new memory, because the retained graphs of earlier passes may refer to the old."""
        for name, buffer in self._buffers.items():
            values = self._values[name]
            values = np.zeros_like(values) if self._count_names.get(name) == name else values.copy()
            buffer.data = torch.from_numpy(values).to(self._device)
            if getattr(*self._state.owners[name]) is not buffer:
                setattr(*self._state.owners[name], buffer)

    def collect_sums(self) -> BufferSums:
        """Return the effect of the forward pass since `reset_buffers`."""
        results = {name: getattr(*owner).numpy(force=True) for name, owner in self._state.owners.items()}
        sums: BufferSums = {}
        for name, result in results.items():
            before = self._values[name]
            if result.shape != before.shape:
                raise ConfigError(
                    f"buffer {name!r} changed shape from {before.shape} to {result.shape}: "
                    "register a cache with persistent=False"
                )
            count_name = self._count_names.get(name)
            count = int(results[count_name]) if count_name else int(result.tobytes() != before.tobytes())
            if not count:
                continue
            values = result.astype(np.float64).reshape(-1)
            if result.dtype.kind in "fb":
                values *= count
            elif count_name is None:
                values -= before.reshape(-1)
            if not np.isfinite(values).all():
                raise NonFiniteError(f"NaN or infinity in buffer {name!r}")
            sums[name] = count, values
        return sums


class LeaderBuffers:
    """The current values. BatchNorm statistics advance as if the step's batches had run one after another."""

    def __init__(self, state: FixedState, saved: Tensors | None) -> None:
        self._state = state
        self._changed: Tensors = {}
        if saved is None:
            return
        for name, initial in state.initial.items():
            values = saved.get(f"model/{name}")
            if values is None or values.shape != initial.shape or values.dtype != initial.dtype:
                raise DataError(f"the saved state has no tensor {name!r} of {initial.dtype} and shape {initial.shape}")
            if values.tobytes() != initial.tobytes():
                self._changed[name] = values.copy()

    def get_values(self) -> Tensors:
        return self._state.initial | self._changed

    def encode_values(self) -> bytes:
        changed = {name: values.tobytes() for name, values in self._changed.items()}
        return msgspec.msgpack.encode((self._state.digest, changed))

    def apply_update(self, sums: BufferSums) -> None:
        if not sums:
            return
        current = self.get_values()
        rates: dict[str, float] = {}
        for names in self._state.batch_norms.values():
            if names.mean in sums:
                count = sums[names.mean][0]
                if names.momentum is None:
                    rate = count / (int(current[names.count]) + count)
                else:
                    rate = 1 - (1 - names.momentum) ** count
                rates[names.mean] = rates[names.variance] = rate
        for name, (count, total) in sums.items():
            before = current[name]
            total = total.reshape(before.shape)
            if before.dtype.kind in "iu":
                after = before + total.astype(np.int64)
            elif name in rates:
                after = before + rates[name] * (total / count - before)
            else:
                after = total / count
            self._changed[name] = np.asarray(after, before.dtype)
