"""Probes a newly built stage, on inputs that any process can draw from the job record."""

import logging
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from kinetic.backends.probe_record import CPU_FLOAT32_TOLERANCE, DEFAULT_TOLERANCE, InputSpec, ModeRecord, StageInputs
from kinetic.backends.pytorch.building.cached_modules import preserve_state
from kinetic.backends.pytorch.building.loading import load_module_state
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.precision import FullPrecisionMode, PrecisionMeter
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.backends.pytorch.torch_internals import EXTRA_STATE_NAME
from kinetic.backends.pytorch.validation.dry_run import borrow_module
from kinetic.backends.pytorch.validation.probe import ProbeInputs, draw_parameter, draw_values, run_probe

_DATA_BYTES_MAX = 2048  # of one input; the job record must fit one request to etcd
# A stage is also probed with inputs that have this relative noise, which is far above the errors between processors.
_FLOAT32_NOISE, _DEFAULT_NOISE = 3e-6, 1e-3
_NOISE_MARGIN = 10
_TARGET_NAMES = ("labels", "lengths", "label_lengths")
_EXTRA_PREFIX = "extras/"

logger = logging.getLogger(__name__)


def describe_inputs(inputs: ProbeInputs, targets: Targets | None, device: torch.device) -> StageInputs:
    """`targets` are those of the last stage."""
    tensors = [_describe_input(item, device) for item in inputs.tensors]
    named_tensors = {name: _describe_input(item, device) for name, item in inputs.named_tensors.items()}
    if targets is None:
        return StageInputs(tensors, named_tensors)
    fields = {name: getattr(targets, name) for name in _TARGET_NAMES}
    fields |= {_EXTRA_PREFIX + name: item for name, item in targets.extras.items()}
    specs = {name: _describe_input(item, CPU) for name, item in fields.items() if item is not None}
    return StageInputs(tensors, named_tensors, specs, targets.input_time, targets.label_count)


def describe_buffers(module: nn.Module) -> dict[str, InputSpec]:
    """An extra state is left out, because drawn bytes cannot be decoded."""
    names = {name for name in module.state_dict() if not name.endswith(EXTRA_STATE_NAME)}
    return {name: _describe_input(buffer, CPU) for name, buffer in module.named_buffers() if name in names}


def _describe_input(tensor: Tensor, device: torch.device) -> InputSpec:
    values, data = tensor.detach().cpu(), b""
    values = values.float() if values.is_floating_point() else values.long()
    values = values if values.sum().isfinite() else values[values.isfinite()]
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


def _draw_targets(inputs: StageInputs) -> Targets:
    fields = {name: _draw_input(name, spec, CPU, 0.0) for name, spec in inputs.targets.items()}
    extras = {name.removeprefix(_EXTRA_PREFIX): item for name, item in fields.items() if name not in _TARGET_NAMES}
    return Targets(
        fields["labels"],
        fields.get("lengths"),
        fields.get("label_lengths"),
        inputs.input_time,
        extras,
        inputs.label_count,
    )


def compute_fixed_checksum(module: nn.Module) -> int:
    tensors = (item for item in module.state_dict(keep_vars=True).values() if not item.requires_grad)
    return sum(zlib.crc32(item.numpy(force=True).ravel().data) for item in tensors)


@cache
def _describe_device(device: torch.device) -> str:
    if device.type == "cuda":
        return f"{torch.cuda.get_device_name(device)} {torch.__version__}"
    model_names = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1]
    return " ".join([device.type, *model_names, torch.backends.cpu.get_cpu_capability(), torch.__version__])


@dataclass(frozen=True)
class RebuildProbe:
    """Each method leaves `module` unchanged."""

    module: nn.Module
    loss: Loss
    inputs: StageInputs
    device: torch.device

    def record_mode(self, is_training: bool) -> ModeRecord:
        """The pass in the stage's own precision is first, so that it fills the caches that real passes use."""
        record = self.record_pass(is_training)
        if record.tolerance == CPU_FLOAT32_TOLERANCE:
            return record
        try:
            return replace(record, precise=self.record_pass(is_training, is_precise=True))
        except Exception as error:
            logger.warning("A stage is compared only in its own precision, because float32 raises %r", error)
            return record

    def record_pass(
        self, is_training: bool, *, variant: int = 0, noise: float = 0.0, is_precise: bool = False
    ) -> ModeRecord:
        specs, device = self.inputs, self.device
        precision = FullPrecisionMode() if is_precise else nullcontext()  # type: ignore[no-untyped-call]
        with borrow_module(self.module, device), precision, PrecisionMeter() as meter:
            inputs = ProbeInputs(
                [_draw_input(f"input {index}", spec, device, noise) for index, spec in enumerate(specs.tensors)],
                {name: _draw_input(name, spec, device, noise) for name, spec in specs.named_tensors.items()},
                partial(self.loss.compute_sum, targets=_draw_targets(specs)) if specs.targets else None,
            )
            result = run_probe(self.module, inputs, device, is_training=is_training, variant=variant)
        is_precise |= device.type == "cpu" and not meter.reduced_dtypes
        tolerance = CPU_FLOAT32_TOLERANCE if is_precise else DEFAULT_TOLERANCE
        return ModeRecord(
            result.fingerprints.tolist(),
            tolerance,
            _describe_device(device),
            result.is_random,
            sorted(meter.reduced_dtypes),
        )

    @contextmanager
    def draw_fixed_tensors(self, *, is_cached: bool) -> Iterator[None]:
        """Give the block drawn frozen parameters and buffers, so that its probes do not depend on loaded values.

        A layer may cache what it derives from them. So `module` must be discarded afterwards, unless it `is_cached`
        by the factory: then it must have the job's values, with which its caches are filled first.
        """
        for is_training in (True, False) if is_cached else ():
            with suppress(Exception):  # The probes in the block report it.
                self.record_pass(is_training)
        state = self.module.state_dict(keep_vars=True)
        drawn = {}  # by id, because a tied tensor has several names
        for name, item in sorted(state.items()):
            if isinstance(item, nn.Parameter) and not item.requires_grad:
                drawn[id(item)] = draw_parameter(name, item.shape)
            elif (spec := self.inputs.buffers.get(name)) and spec.shape == item.shape:
                drawn[id(item)] = _draw_input(name, spec, CPU, 0.0)
        with preserve_state(self.module):
            load_module_state(self.module, {name: drawn.get(id(item), item.detach()) for name, item in state.items()})
            yield

    def is_changed(self, is_training: bool, expected: ModeRecord) -> bool:
        """An exception is no change: a real pass reports it with its cause, unless only drawn values raise it."""
        try:
            return expected.is_mismatch(self.record_mode(is_training))
        except Exception as error:
            logger.warning("A stage is not compared with the job record, because its probe raises %r", error)
            return False

    def calibrate_tolerance(self, is_training: bool, record: ModeRecord, *, is_precise: bool = False) -> ModeRecord:
        """Raise the tolerance for a stage that amplifies rounding errors, as a quantizer or a router does."""
        noise = _FLOAT32_NOISE if record.tolerance == CPU_FLOAT32_TOLERANCE else _DEFAULT_NOISE
        with suppress(Exception):  # The noise may make an input invalid.
            noisy = self.record_pass(is_training, noise=noise, is_precise=is_precise)
            record = replace(record, tolerance=max(record.tolerance, _NOISE_MARGIN * record.measure_distance(noisy)))
        precise = record.precise and self.calibrate_tolerance(is_training, record.precise, is_precise=True)
        return replace(record, precise=precise)
