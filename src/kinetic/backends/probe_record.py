"""The recorded probes of a PyTorch model. The job record keeps them, so that each later build can be compared."""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec import Struct

from kinetic.backends.pytorch.validation.fingerprint import measure_distance
from kinetic.errors import ConfigError
from kinetic.interfaces import ModelProfile

# Relative errors. journal/behavioural-probe.md has the margins of real models.
CPU_FLOAT32_TOLERANCE, DEFAULT_TOLERANCE = 1e-4, 2e-2


class ModelChangedError(ConfigError):
    """This process builds another model than the job has recorded. Other machines may still build that one."""


class InputSpec(Struct, frozen=True, array_like=True):
    """An input of a stage without its contents, because the job record is part of every checkpoint."""

    dtype: str
    shape: tuple[int, ...]
    low: float | int
    high: float | int
    data: bytes  # the values of an integer vector such as lengths; of other integers, a bit for those above `low`
    is_on_host: bool


class StageInputs(Struct, frozen=True, array_like=True):
    tensors: list[InputSpec]
    named_tensors: dict[str, InputSpec]
    targets: dict[str, InputSpec] = {}  # of the last stage: the fields of `Targets`, and "extras/NAME"
    input_time: int = 0
    label_count: float = 0.0
    buffers: dict[str, InputSpec] = {}  # only `ChainProfile.factory_probes` have them


class ModeRecord(Struct, frozen=True, array_like=True):
    """The results of a forward pass with drawn parameters and inputs."""

    fingerprints: list[list[float]]  # one for each output, and then for the loss
    tolerance: float  # it is above `CPU_FLOAT32_TOLERANCE` if the results are sensitive to rounding errors
    device: str  # the type, the model and the version of PyTorch
    is_random: bool  # whether the pass draws random numbers, which depend on `device`
    reduced_dtypes: list[str] = []  # the floats of less than 32 bits that it uses
    precise: "ModeRecord | None" = None  # the same pass in full precision, if this one is not float32 on a CPU

    def measure_distance(self, other: "ModeRecord") -> float:
        return measure_distance(np.array(self.fingerprints), np.array(other.fingerprints))

    def is_mismatch(self, other: "ModeRecord") -> bool:
        """Return False if the two cannot be compared."""
        if self.is_random and self.device != other.device:
            return False
        if self.device == other.device and self.reduced_dtypes != other.reduced_dtypes:
            return True
        pairs = [(self, other), (self.precise or self, other.precise or other)]
        return any(first.measure_distance(second) > max(first.tolerance, second.tolerance) for first, second in pairs)


class ProbeRecord(Struct, frozen=True, array_like=True):
    inputs: StageInputs
    modes: dict[bool, ModeRecord]  # by `is_training`; it lacks a mode in which the drawn values are invalid

    def is_mismatch(self, other: "ProbeRecord") -> bool:
        modes = self.modes.keys() & other.modes.keys() if self.inputs == other.inputs else ()
        return any(self.modes[is_training].is_mismatch(other.modes[is_training]) for is_training in modes)


def encode_probes(records: Sequence[ProbeRecord | None]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(records))


def decode_probes(profile: ModelProfile, field_name: str = "probes") -> dict[int, ProbeRecord]:
    """Return the records by stage. A job of format version 4 or earlier has none."""
    if not (data := msgspec.convert((profile.chain or {}).get(field_name, b""), bytes)):
        return {}
    records = msgspec.msgpack.decode(zlib.decompress(data), type=list[ProbeRecord | None])
    return {stage: record for stage, record in enumerate(records) if record}


def decode_any_probes(profile: ModelProfile) -> dict[int, ProbeRecord]:
    """A job that was resumed without the file `model.initial_weights` has only `factory_probes`."""
    return decode_probes(profile, "factory_probes") | decode_probes(profile)


def list_changed_stages(saved: ModelProfile, current: ModelProfile) -> list[int]:
    stages: set[int] = set()
    for field_name in ("probes", "factory_probes"):
        previous, records = decode_probes(saved, field_name), decode_probes(current, field_name)
        stages |= {stage for stage, old in previous.items() if stage in records and old.is_mismatch(records[stage])}
    return sorted(stages)


def describe_changed_stage(stage: int, difference: str = "computes other outputs") -> str:
    return (
        f"model.factory builds a stage {stage} that {difference} than when the job was started or resumed, "
        "so a file, an environment variable or a library that it uses differs, or it draws unseeded random numbers. "
        "Restore that, or to adopt the change, stop the job and resume it. Pipeline(verify_passes=False) disables "
        "this check"
    )
