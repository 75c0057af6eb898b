"""The values that cross a boundary between stages, and their wire format."""

import math
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor

from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Batch

FORMAT_VERSION = 3
EMPTY_MESSAGE = msgspec.msgpack.encode(None)  # the payload and the gradient of a batch without examples
ALL_INPUTS = "*"  # among the names of requested inputs, it stands for every extra input
_DTYPES = {
    name: getattr(torch, name)
    for name in ("float64", "float32", "float16", "bfloat16", "int64", "int32", "int16", "int8", "uint8", "bool")
}
_DTYPE_NAMES = {dtype: name for name, dtype in _DTYPES.items()}


@dataclass(frozen=True, slots=True)
class Targets:
    """The labels and extra inputs of a `Batch`, which travel with the activations. They stay on the CPU."""

    labels: Tensor
    lengths: Tensor | None
    label_lengths: Tensor | None
    input_time: int  # the padded time dimension of the features
    extras: Mapping[str, Tensor] = field(default_factory=dict)
    label_count: float = math.nan  # the denominator of the batch's loss, which `Loss.prepare_targets` sets
    square_norm: float = 0.0  # the sum of the squares of the usual gradient norms of the stages so far
    learning_rate: float | None = None  # of the weights of the latest stage so far that has a user's optimizer
    is_time_last: bool = False  # of the features; only the dry run reads it, so it does not travel
    collated_labels: Tensor | None = None  # see `Batch`; only metrics and the dry run read it, so it does not travel
    partial_keys: frozenset[str] = frozenset()  # see `Batch`; only the first stage reads it

    @property
    def row_lengths(self) -> Tensor | None:
        """The number of labels in each row of `labels`; None for frames."""
        return self.lengths if self.label_lengths is None else self.label_lengths


class EncodedTensor(msgspec.Struct, array_like=True):
    dtype: str
    wire_dtype: str
    shape: tuple[int, ...]
    requires_grad: bool
    data: bytearray
    is_on_host: bool = False  # whether a stage on a device returned it on the CPU


class _Payload(msgspec.Struct, array_like=True):
    version: int
    tensors: list[EncodedTensor]
    targets: tuple[EncodedTensor, EncodedTensor | None, EncodedTensor | None]
    input_time: int
    extras: dict[str, EncodedTensor]
    label_count: float
    square_norm: float
    learning_rate: float | None


_payload_decoder = msgspec.msgpack.Decoder(_Payload)
_gradient_decoder = msgspec.msgpack.Decoder(tuple[float, list[EncodedTensor | None], float, float])


def encode_tensor(tensor: Tensor, wire_dtype: torch.dtype | None = None, requires_grad: bool = False) -> EncodedTensor:
    """`wire_dtype` applies only to float32 tensors."""
    wire = tensor.detach()
    if wire_dtype is not None and tensor.dtype == torch.float32:
        wire = wire.to(wire_dtype)
    array = (wire.view(torch.int16) if wire.dtype == torch.bfloat16 else wire).numpy(force=True)
    data: Any = np.ascontiguousarray(array).reshape(-1).data  # msgspec encodes a memoryview without a copy
    return EncodedTensor(_DTYPE_NAMES[tensor.dtype], _DTYPE_NAMES[wire.dtype], tuple(tensor.shape), requires_grad, data)


def decode_tensor(encoded: EncodedTensor, device: torch.device | None = None) -> Tensor:
    if not encoded.data:
        return torch.empty(encoded.shape, dtype=_DTYPES[encoded.dtype], device=device)
    tensor = torch.frombuffer(encoded.data, dtype=_DTYPES[encoded.wire_dtype]).view(encoded.shape)
    return (
        tensor.to(None if encoded.is_on_host else device)
        .to(_DTYPES[encoded.dtype])
        .requires_grad_(encoded.requires_grad)
    )


def get_differentiable(tensors: Sequence[Tensor]) -> list[Tensor]:
    """Return the tensors that get a gradient: the first, and the others that depend on an input or a weight."""
    return [tensors[0], *(tensor for tensor in tensors[1:] if tensor.requires_grad)]


def _is_host_value(tensors: Sequence[Tensor], index: int) -> bool:
    return index > 0 and tensors[index].is_cpu and not tensors[index].requires_grad


def move_outputs(tensors: Sequence[Tensor], device: torch.device) -> list[Tensor]:
    """Lengths that a stage returned on the CPU stay there, as `pack_padded_sequence` requires."""
    return [item if _is_host_value(tensors, index) else item.to(device) for index, item in enumerate(tensors)]


def encode_payload(
    tensors: Sequence[Tensor], targets: Targets, wire_dtype: torch.dtype, extra_names: Container[str]
) -> bytes:
    """`extra_names` are the extra inputs that a later stage or the loss requests."""
    encoded = [
        encode_tensor(_limit_range(tensor, wire_dtype) if index else tensor, wire_dtype, tensor.requires_grad)
        if index == 0 or tensor.requires_grad
        else encode_tensor(tensor)
        for index, tensor in enumerate(tensors)
    ]
    for index, item in enumerate(encoded):
        item.is_on_host = not tensors[0].is_cpu and _is_host_value(tensors, index)
    lengths, label_lengths = (
        None if tensor is None else encode_tensor(tensor) for tensor in (targets.lengths, targets.label_lengths)
    )
    encoded_targets = (encode_tensor(targets.labels), lengths, label_lengths)
    extras = {
        name: encode_tensor(tensor)
        for name, tensor in targets.extras.items()
        if name in extra_names or ALL_INPUTS in extra_names
    }
    payload = _Payload(
        FORMAT_VERSION,
        encoded,
        encoded_targets,
        targets.input_time,
        extras,
        targets.label_count,
        targets.square_norm,
        targets.learning_rate,
    )
    return msgspec.msgpack.encode(payload)


def _limit_range(tensor: Tensor, wire_dtype: torch.dtype) -> Tensor:
    """Keep a finite mask finite: the lowest float32 rounds to -inf in bfloat16."""
    limit = torch.finfo(wire_dtype).max
    if (
        tensor.dtype != torch.float32
        or not tensor.numel()
        or all(abs(item) <= limit for item in tensor.detach().aminmax())
    ):
        return tensor
    return tensor.where(tensor.isinf(), tensor.clamp(-limit, limit))


def decode_payload(data: bytes, device: torch.device) -> tuple[list[Tensor], Targets]:
    payload = _payload_decoder.decode(data)
    if payload.version != FORMAT_VERSION:
        raise DataError(f"boundary payload has format version {payload.version}, expected {FORMAT_VERSION}")
    lengths, label_lengths = (None if item is None else decode_tensor(item) for item in payload.targets[1:])
    labels, extras = (
        decode_tensor(payload.targets[0]),
        {key: decode_tensor(item) for key, item in payload.extras.items()},
    )
    targets = Targets(
        labels,
        lengths,
        label_lengths,
        payload.input_time,
        extras,
        payload.label_count,
        payload.square_norm,
        payload.learning_rate,
    )
    return [decode_tensor(item, device) for item in payload.tensors], targets


def encode_gradients(
    loss_or_trust: float,
    gradients: Sequence[Tensor | None],
    wire_dtype: torch.dtype,
    count_ratio: float = 1.0,
    square_norm: float = 0.0,
) -> bytes:
    """A true gradient carries the last stage's mean loss, and an interim gradient the trust of its sender.

    `count_ratio` is the denominator that the last stage measured, over the batch's `label_count`, and
    `square_norm` is that of its `Targets`.
    """
    encoded = [None if gradient is None else encode_tensor(gradient, wire_dtype) for gradient in gradients]
    return msgspec.msgpack.encode((loss_or_trust, encoded, count_ratio, square_norm))


def decode_gradients(data: bytes, device: torch.device) -> tuple[float, list[Tensor | None], float, float]:
    loss_or_trust, gradients, count_ratio, square_norm = _gradient_decoder.decode(data)
    tensors = [None if item is None else decode_tensor(item, device) for item in gradients]
    return loss_or_trust, tensors, count_ratio, square_norm


def get_input_time(batch: Batch) -> int:
    return int(batch.features.shape[batch.time_axis]) if batch.features.ndim > 1 else 0


def convert_batch(batch: Batch, device: torch.device, *, pass_lengths: bool) -> tuple[list[Tensor], Targets]:
    """Return the first stage's arguments and the targets. Both are copies, so a stage may modify its input."""
    batch = batch.fill_padding()
    lengths, label_lengths = (
        None if array is None else torch.tensor(array, dtype=torch.int64)
        for array in (batch.lengths, batch.label_lengths)
    )
    features = torch.tensor(batch.features, device=device)
    check_finite([features], "input features")
    extras = {name: torch.tensor(array) for name, array in batch.extras.items()}
    targets = Targets(
        torch.tensor(batch.labels),
        lengths,
        label_lengths,
        get_input_time(batch),
        extras,
        is_time_last=batch.time_axis != 1,
        collated_labels=None if batch.collated_labels is None else torch.tensor(batch.collated_labels),
        partial_keys=batch.partial_keys,
    )
    return [features, lengths.to(device, copy=True)] if lengths is not None and pass_lengths else [features], targets


def convert_outputs(result: Any) -> list[Tensor]:
    """Check the return value of a stage or head and flatten it to a list."""
    outputs = list(result) if isinstance(result, tuple | list) else [result]
    if not outputs or not all(isinstance(output, Tensor) and output.dtype in _DTYPE_NAMES for output in outputs):
        found = ", ".join(str(getattr(output, "dtype", type(output).__name__)) for output in outputs)
        raise ConfigError(f"forward must return a real tensor or a flat tuple of them, got ({found})")
    if not outputs[0].is_floating_point():
        raise ConfigError(f"the first tensor that forward returns must be floating-point, got {outputs[0].dtype}")
    return outputs


def check_outputs(tensors: Sequence[Tensor]) -> None:
    """An output after the first may be an additive mask, which holds -inf."""
    first, *others = (tensor.detach() for tensor in get_differentiable(tensors))
    others = [tensor.clamp(min=0) for tensor in others if not tensor.sum(dtype=torch.float32).isfinite()]
    check_finite([first, *others], "stage's output")


def check_finite(tensors: Sequence[Tensor], description: str) -> None:
    for tensor in tensors:
        # One reduction is several times faster than isfinite(), which only has to rule out an overflow of the sum.
        if not math.isfinite(tensor.detach().sum(dtype=torch.float32).item()) and not tensor.isfinite().all():
            raise NonFiniteError(f"NaN or infinity in the {description}")
