"""Probes a newly built stage in evaluation mode, on inputs that any process can draw from the job record."""

import platform
import zlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from kinetic.backends.probe_record import CPU_FLOAT32_TOLERANCE, DEFAULT_TOLERANCE, InputSpec, ProbeRecord
from kinetic.backends.pytorch.checks import borrow_module
from kinetic.backends.pytorch.fingerprint import measure_distance
from kinetic.backends.pytorch.memory import is_out_of_memory
from kinetic.backends.pytorch.probe import ProbeInputs, draw_values, run_probe

_DATA_BYTES_MAX = 2048  # of one input; the job record must fit one request to etcd
# A stage is also probed with inputs that have this relative noise, which is far above the errors between processors.
_FLOAT32_NOISE, _DEFAULT_NOISE = 3e-6, 1e-3
_NOISE_MARGIN = 5


def describe_inputs(
    tensors: Sequence[Tensor], named_tensors: Mapping[str, Tensor], device: torch.device
) -> ProbeRecord:
    """Return a record without results."""
    named_inputs = {name: _describe_input(item, device) for name, item in named_tensors.items()}
    return ProbeRecord([_describe_input(item, device) for item in tensors], named_inputs, [], 0.0, "", False)


def _describe_input(tensor: Tensor, device: torch.device) -> InputSpec:
    values, data = tensor.detach().cpu(), b""
    values = values[values.isfinite()].float() if values.is_floating_point() else values.long()
    low, high = (values.min().item(), values.max().item()) if values.numel() else (0, 0)
    if not tensor.is_floating_point():
        data = zlib.compress((values.numpy() if tensor.ndim < 2 else np.packbits(values.numpy() > low)).tobytes())
    dtype, is_on_host = str(tensor.dtype).removeprefix("torch."), tensor.is_cpu and device.type != "cpu"
    return InputSpec(dtype, tuple(tensor.shape), low, high, data if len(data) <= _DATA_BYTES_MAX else b"", is_on_host)


def _draw_input(key: str, spec: InputSpec, device: torch.device, noise: float) -> Tensor:
    dtype: torch.dtype = getattr(torch, spec.dtype)
    if dtype.is_floating_point:
        values = draw_values(key, spec.shape, spec.low, spec.high)
        values = values * draw_values(f"noise {key}", spec.shape, 1 - noise, 1) if noise else values
    elif not spec.data:
        values = torch.full(spec.shape, spec.high)
    elif len(spec.shape) < 2:
        values = torch.tensor(np.frombuffer(zlib.decompress(spec.data), np.int64)).view(spec.shape)
    else:
        bits = np.unpackbits(np.frombuffer(zlib.decompress(spec.data), np.uint8), count=np.prod(spec.shape))
        values = torch.tensor(np.where(bits, spec.high, spec.low)).view(spec.shape)
    return values.to("cpu" if spec.is_on_host else device, dtype)


def _describe_device(device: torch.device) -> str:
    name = torch.cuda.get_device_name(device) if device.type == "cuda" else platform.machine()
    return f"{device.type} {name} {torch.__version__}"


def record_probe(
    module: nn.Module, inputs: ProbeRecord, device: torch.device, *, variant: int = 0, noise: float = 0.0
) -> ProbeRecord:
    """Return `inputs` with the results of `module`, which is unchanged afterwards."""
    tensors = [_draw_input(f"input {index}", spec, device, noise) for index, spec in enumerate(inputs.inputs)]
    named_tensors = {name: _draw_input(name, spec, device, noise) for name, spec in inputs.named_inputs.items()}
    with borrow_module(module, device):
        result = run_probe(module, ProbeInputs(tensors, named_tensors), device, is_training=False, variant=variant)
    return replace(
        inputs,
        fingerprints=result.fingerprints.tolist(),
        tolerance=CPU_FLOAT32_TOLERANCE if device.type == "cpu" else DEFAULT_TOLERANCE,
        device=_describe_device(device),
        is_random=result.is_random,
    )


def is_changed(module: nn.Module, expected: ProbeRecord, device: torch.device) -> bool:
    try:
        return expected.is_mismatch(record_probe(module, expected, device))
    except Exception as error:
        if is_out_of_memory(error):
            raise
        return expected.device == _describe_device(device)  # Another device may lack one of its operators.


def calibrate_tolerance(
    module: nn.Module, record: ProbeRecord, device: torch.device, *, is_float32: bool
) -> ProbeRecord:
    """Raise the tolerance for a stage that amplifies rounding errors, as a quantizer or a router does."""
    is_precise = is_float32 and device.type == "cpu"
    noisy = record_probe(module, record, device, noise=_FLOAT32_NOISE if is_precise else _DEFAULT_NOISE)
    distance = measure_distance(np.array(record.fingerprints), np.array(noisy.fingerprints))
    tolerance = CPU_FLOAT32_TOLERANCE if is_precise else DEFAULT_TOLERANCE
    return replace(record, tolerance=max(tolerance, _NOISE_MARGIN * distance))


class PrecisionMeter(TorchFunctionMode):
    """Observes whether an operation returns floats of less than 32 bits, as under `torch.autocast`."""

    is_float32 = True

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **kwargs or {})
        if isinstance(result, Tensor) and result.is_floating_point() and result.element_size() < 4:
            self.is_float32 = False
        return result
