"""A checkpoint directory: `manifest.json`, and safetensors files for the model, the predictors and the optimizers."""

import errno
import hashlib
import os
import shutil
import stat
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from io import BufferedReader
from pathlib import Path
from typing import cast

import msgspec
import numpy as np
from msgspec import Struct

from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import ModelProfile, Tensors
from kinetic.job.record import Job, migrate_job
from kinetic.job.run import select_parameters
from kinetic.paths import Location
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.records import FORMAT_VERSION, READABLE_FORMAT_VERSIONS, Commit, StageState
from kinetic.protocol.restore import create_restored_states
from kinetic.protocol.tensor_format import encode_tensors, read_tensors
from kinetic.protocol.version_format import compute_checksum
from kinetic.storage.files import FileWriter, create_directory, sync_directory

MANIFEST_NAME = "manifest.json"
MODEL_NAME = "model.safetensors"
_STAGE_FILE_KINDS = ("predictor", "optimizer")
TENSOR_FILE_NAMES = (MODEL_NAME, *(f"{kind}.safetensors" for kind in _STAGE_FILE_KINDS))
BASE_MODEL_NAME, ADAPTER_MODEL_NAME = "base_model.safetensors", "adapter_model.safetensors"
ADAPTER_CONFIG_NAME = "adapter_config.json"
_ADAPTER_FILE_NAMES = (BASE_MODEL_NAME, ADAPTER_MODEL_NAME, ADAPTER_CONFIG_NAME)
_PRETRAINED_FILE_NAMES = ("config.json", "generation_config.json", *_ADAPTER_FILE_NAMES)
DATA_FILE_NAMES = (*TENSOR_FILE_NAMES, *_PRETRAINED_FILE_NAMES)


class StageEntry(Struct, frozen=True):
    state: StageState
    parameter_names: list[str]
    sha256: str | None = None  # of this stage's tensors, so that its workers read no others; absent in format version 1
    version_sha256: str | None = None  # of the version file that was exported; absent before format version 4


class Manifest(Struct, frozen=True):
    format_version: int
    microbatch_count: int  # every stage has applied exactly the ids below this number
    is_drained: bool  # no feedback is outstanding
    job: Job
    stages: list[StageEntry]
    files: dict[str, str]  # SHA-256 by name


def require_unused(directory: Path) -> None:
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise ConfigError(f"the output {directory} already exists and is not an empty directory")


def write_checkpoint(directory: Path, job: Job, commits: Mapping[int, Commit], versions: Mapping[int, Tensors]) -> None:
    """Write under a temporary name and rename, so that `directory` either is whole or does not exist."""
    require_unused(directory)
    create_directory(directory.parent)
    partial_directory = Path(tempfile.mkdtemp(prefix=f".{directory.name}.partial-", dir=directory.parent))
    try:
        partial_directory.chmod(0o755)
        for name, parts in encode_checkpoint(job, commits, versions):
            with FileWriter(partial_directory / name) as writer:
                for part in parts:
                    writer.write(part)
                writer.commit()
        partial_directory.rename(directory)
    finally:
        shutil.rmtree(partial_directory, ignore_errors=True)
    sync_directory(directory.parent)


def encode_checkpoint(
    job: Job, commits: Mapping[int, Commit], versions: Mapping[int, Tensors]
) -> Iterator[tuple[str, Iterable[bytes | memoryview]]]:
    """Yield each file's name and parts, without a copy of the tensors. The manifest comes last."""
    stages = range(job.plan.stage_count)
    applied = decode_ids(commits[0].state.applied)
    if any(decode_ids(commit.state.applied) != applied for commit in commits.values()):
        raise RuntimeError("the pinned versions have applied different microbatches")
    first_state = create_restored_states(job.plan, [commits[stage].state for stage in stages])[0]
    contents = {MODEL_NAME: select_parameters(versions.values())}
    for kind in _STAGE_FILE_KINDS:
        contents[f"{kind}.safetensors"] = {
            f"{stage}/{name}": tensor
            for stage in stages
            for name, tensor in versions[stage].items()
            if name.startswith(f"{kind}/")
        }
    for name, tensors in contents.items():
        yield name, encode_tensors(tensors)
    yield from encode_pretrained_files(job.model_profile, contents[MODEL_NAME])
    manifest = Manifest(
        format_version=FORMAT_VERSION,
        microbatch_count=count_microbatches(job.plan, applied),
        is_drained=decode_ids(first_state.complete) == applied,
        job=job,
        stages=[_create_entry(commits[stage], versions[stage]) for stage in stages],
        files={name: _hash_tensors(tensors) for name, tensors in contents.items()},
    )
    yield MANIFEST_NAME, [_encode_manifest(manifest)]


def encode_pretrained_files(
    profile: ModelProfile, parameters: Tensors
) -> Iterator[tuple[str, Iterable[bytes | memoryview]]]:
    """Yield the files that `from_pretrained` of Transformers needs beside the model's."""
    chain = profile.chain or {}
    for name in _PRETRAINED_FILE_NAMES:
        if (text := chain.get("model_files", {}).get(name)) is not None:
            yield name, [text.encode()]
        elif sources := chain.get("model_tensor_files", {}).get(name):
            yield name, encode_tensors({key: parameters[source] for key, source in sources.items()})


def _create_entry(commit: Commit, tensors: Tensors) -> StageEntry:
    return StageEntry(commit.state, list(select_parameters([tensors])), _hash_stage(tensors), commit.sha256)


def _hash_stage(tensors: Tensors) -> str:
    kinds = ("model", *_STAGE_FILE_KINDS)
    return _hash_tensors({name: tensor for name, tensor in tensors.items() if name.partition("/")[0] in kinds})


def _hash_tensors(tensors: Tensors) -> str:
    digest = hashlib.sha256()
    for part in encode_tensors(tensors):
        digest.update(part)
    return digest.hexdigest()


def _encode_manifest(manifest: Manifest) -> bytes:
    fields = msgspec.to_builtins(manifest)
    return msgspec.json.format(msgspec.json.encode({**fields, "sha256": _hash_fields(fields)})) + b"\n"


def _hash_fields(fields: object) -> str:
    return compute_checksum(msgspec.json.encode(fields, order="sorted"))


class Checkpoint:
    """An exported checkpoint. Opening it verifies every file, unless `is_lazy`: then only what is read is verified."""

    def __init__(self, directory: Location, *, is_lazy: bool = False) -> None:
        self._verified_names: set[str] = set()
        # A link such as `best` may move between the reads of two files.
        target = _read_link(directory)
        self.is_link, self.directory = target is not None, target or directory
        path = self.directory / MANIFEST_NAME
        try:
            with self._open_file(MANIFEST_NAME) as file:
                data = file.read()
            fields = msgspec.json.decode(data, type=dict)
            if (version := fields.get("format_version")) not in READABLE_FORMAT_VERSIONS:
                raise DataError(f"{path} has format version {version}; this release reads up to {FORMAT_VERSION}")
            self.digest: str = fields.pop("sha256", None)
            if self.digest != _hash_fields(fields):
                raise DataError(f"{path} is damaged: its contents do not match its checksum")
            self.manifest = msgspec.convert(fields | {"job": migrate_job(fields["job"])}, Manifest)
        except (msgspec.DecodeError, ValueError) as error:
            raise DataError(f"{path} is damaged: {error}") from error
        except (KeyError, TypeError, AttributeError) as error:
            raise DataError(f"{path} has an invalid job record: {error!r}") from error
        if self.manifest.files.keys() != set(TENSOR_FILE_NAMES):
            raise DataError(f"{path} lists the files {list(self.manifest.files)}; expected {list(TENSOR_FILE_NAMES)}")
        if not is_lazy:
            self.verify_files()

    @cached_property
    def parameters(self) -> Tensors:
        self._verify_file(MODEL_NAME)
        return self._read_tensors(MODEL_NAME, lambda _: True)

    def get_stage(self, stage: int) -> tuple[StageState, Tensors]:
        """Return the state from which a restored run's stage starts."""
        entry = self.manifest.stages[stage]
        if entry.sha256 is None:
            self.verify_files()
        try:
            tensors = self._read_stage(stage)
            if entry.sha256 and entry.sha256 != _hash_stage(tensors):
                raise DataError(f"the tensors of stage {stage} in {self.directory} do not match their SHA-256")
        except Exception:
            self.verify_files()  # A damaged file can cause any error above, and this one names the file.
            raise
        return self.get_state(stage), tensors

    def get_state(self, stage: int) -> StageState:
        state = create_restored_states(self.manifest.job.plan, [item.state for item in self.manifest.stages])[stage]
        if self.manifest.is_drained:  # the restored run numbers its batches from the checkpoint's last id on
            return StageState(step=state.step, sequence=state.sequence, feedback_step=state.feedback_step)
        return state

    def verify_files(self) -> None:
        for name in TENSOR_FILE_NAMES:
            self._verify_file(name)

    def _verify_file(self, name: str) -> None:
        if name not in self._verified_names:
            with self._open_file(name) as file:
                digest = hashlib.file_digest(file, "sha256").hexdigest()
            if digest != self.manifest.files[name]:
                raise DataError(f"{self.directory / name} is damaged: its SHA-256 differs from that in {MANIFEST_NAME}")
            self._verified_names.add(name)

    def _read_stage(self, stage: int) -> Tensors:
        names, prefix = self.manifest.stages[stage].parameter_names, f"{stage}/"
        parameters = self._read_tensors(MODEL_NAME, set(names).__contains__)
        tensors = {f"model/{name}": parameters[name] for name in names}
        for kind in _STAGE_FILE_KINDS:
            for name, tensor in self._read_tensors(f"{kind}.safetensors", lambda key: key.startswith(prefix)).items():
                tensors[name.removeprefix(prefix)] = tensor
        return tensors

    def _read_tensors(self, file_name: str, is_selected: Callable[[str], bool]) -> Tensors:
        with self._open_file(file_name) as file:

            def read_range(start: int, end: int) -> memoryview:
                file.seek(start)
                data = np.empty(end - start, np.uint8).data
                return data[: file.readinto(data)]

            return read_tensors(read_range, is_selected)

    @contextmanager
    def _open_file(self, name: str) -> Iterator[BufferedReader]:
        path = self.directory / name
        try:
            if not stat.S_ISREG(path.stat().st_mode):  # reading a device or a FIFO may never end
                raise OSError("it is not a regular file")
            with path.open("rb") as file:
                yield cast(BufferedReader, file)
        except Exception as error:  # The clients of object storage have their own types.
            raise DataError(f"cannot read the checkpoint file {path}: {_describe_error(error)}") from error


def _read_link(path: Location) -> Location | None:
    """In object storage, a link is an object that holds the name of its target."""
    if isinstance(path, Path):
        return Path(os.path.realpath(path)) if path.is_symlink() else None
    try:
        if not path.is_file():
            return None
        with path.open("rb") as file:
            return path.with_name(file.read(256).decode().strip())
    except Exception as error:
        raise DataError(f"cannot read the checkpoint {path}: {_describe_error(error)}") from error


def _describe_error(error: Exception) -> str:
    if isinstance(error, FileNotFoundError):
        return os.strerror(errno.ENOENT)
    return getattr(error, "strerror", None) or str(error)
