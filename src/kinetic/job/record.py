"""The job record: a job's resolved settings, checked once and kept in the store."""

import secrets
import sys
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kinetic.backends.models import create_model
from kinetic.backends.signature import describe_profile_changes
from kinetic.config import JobConfig, delete_removed_settings, list_differences
from kinetic.data.datasets import (
    ShardDataset,
    get_layout_fingerprint,
    open_dataset,
    pin_dataset,
    sample_dataset,
    validate_dataset,
)
from kinetic.data.digest import DataDigest, Exclusion
from kinetic.data.encoding import ShardEncoding, read_encoding
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.data.factory.measurement import UNRECORDED_DIGEST
from kinetic.data.factory.purity import reject_impure_sample
from kinetic.data.sample import DataSample, measure_target_variance
from kinetic.data.settings import DataSettings
from kinetic.data.verification import DataVerifier, VerifiedData
from kinetic.data.watcher import DataWatcher, require_same_sample
from kinetic.errors import ConfigError, DataConfigError, DataError
from kinetic.interfaces import Dataset, Model, ModelProfile, SumReducer, Tensors
from kinetic.job.digest_pool import map_blocks
from kinetic.job.initial_weights import FileIdentity, identify_file
from kinetic.job.model_sources import compute_source_digests
from kinetic.job.planning import create_plan, size_buffer
from kinetic.job.user_modules import activate_import_paths
from kinetic.learning.reduction import FlatReducer
from kinetic.learning.schedule import compute_progress_scale
from kinetic.learning.settings import resolve_optimizer
from kinetic.network.credentials import compute_authority_digest
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import FORMAT_VERSION, JOB_KEY, READABLE_FORMAT_VERSIONS
from kinetic.resources import count_cores
from kinetic.storage.store import Store

BACKUP_REMEDY = "Restore it from a backup, or start a new run from a checkpoint."
_CHECKSUM_FIELD = b',"job_record_crc32":'

_SNAPSHOT_BYTES_PER_SECOND, _COMMIT_BYTES_PER_SECOND = 250e6, 20e6  # low estimates, which only bound a worker's exit
# Settings that saved versions or ledgers depend on, and that a restore from a checkpoint must keep.
_MODEL_SETTINGS = (
    "model.stages",
    "model.width",
    "model.factory",
    "model.arguments",
    "training.rule",
    "predictor.hidden_width",
)
_DATA_SETTINGS = ("data.", "training.seed")
_DATA_CHECK_SETTINGS = (
    "data.verify_values",
    "data.has_blank",
    "data.keeps_labels",
    "data.fingerprint",
    "data.measurement_digest",
    "data.short_epochs",
    "data.earlier_sizes",
)
_RUN_SETTINGS = (
    "training.total_frames",
    "training.epochs",
    "training.microbatches_per_step",
    "cluster.batch_microbatches",
    "cluster.durable_copies",
    "cluster.durable_zones",
)


class EarlierLimit(Struct, frozen=True):
    """A value of `max_staleness_steps` that a resume has changed, and by stage the last term for which it held."""

    max_staleness_steps: int
    last_terms: tuple[int, ...]


class HeldOutSample(Struct, frozen=True):
    """The loss on about `frame_limit` held-out frames, which `data` identifies."""

    frame_limit: int
    example_count: int
    loss: float
    data: DataSample


class Job(Struct, frozen=True, kw_only=True):
    format_version: int = FORMAT_VERSION
    run_id: str
    resume_id: str = ""  # new at each resume; `FencedStore` relies on both ids preceding `config`
    resumed_at: float = 0.0  # orders the copies of this record; it rises with each resume
    config: JobConfig  # with the stage and class counts resolved
    plan: Plan
    data_fingerprint: str
    data_sample: DataSample | None = None
    data_digest: DataDigest | None = None
    data_exclusions: list[Exclusion] = []
    data_layout_fingerprint: str | None = None
    held_out_digest: DataDigest | None = None
    shard_encoding: ShardEncoding | None = None
    import_paths: list[str]  # where `model.factory` and `data.factory` are looked up
    source_digests: dict[str, str] = {}  # by module of the model, as of the start or the last resume
    checkpoint_path: str | None = None  # the checkpoint from which the run started
    checkpoint_digest: str | None = None
    initial_weights_identity: FileIdentity | None = None
    start_sample: HeldOutSample | None = None  # of the checkpoint or `model.initial_weights`, which may be deleted
    progress_scale: float = 1.0  # see `compute_progress_scale`
    recovery_count: int = 0  # rises with each restore or resume that may end a divergence
    authority_digest: str | None = None  # identifies a cluster's credentials
    model_profile: ModelProfile = ModelProfile()
    spill_threshold_bytes: int | None = None
    earlier_limits: tuple[EarlierLimit, ...] = ()  # oldest first
    ended_stop_ids: tuple[str, ...] = ()  # of the requests to an untrusted store that preceded the last resume

    def has_initial_weights(self) -> bool:
        """Return whether `model.initial_weights` names the file from which the run was started."""
        return identify_file(self.config.model.initial_weights, self.initial_weights_identity) is not None

    @property
    def snapshot_seconds(self) -> float:
        """How long a worker that exits keeps its disk available for a leader that is still writing a snapshot."""
        return self.model_profile.state_bytes / _SNAPSHOT_BYTES_PER_SECOND

    @property
    def exit_seconds(self) -> float:
        """How long a leader that exits may take to save its steps."""
        return 2 * self.plan.failure_timeout_seconds + self.model_profile.state_bytes / _COMMIT_BYTES_PER_SECOND


def open_job_dataset(config: JobConfig) -> Dataset:
    training = config.training
    return open_dataset(config.data, seed=training.seed, total_frames=training.total_frames, epochs=training.epochs)


def create_job_model(
    config: JobConfig,
    dataset: Dataset,
    import_paths: list[str],
    profile: ModelProfile | None = None,
    *,
    is_validated: bool = False,
    is_trained: bool = False,
    saved_parameters: Tensors | None = None,
) -> Model:
    if config.model.factory or config.data.factory:  # `dataset` imports its factory on first use
        activate_import_paths(import_paths)
    training = resolve_optimizer(config.model, config.training, config.data.microbatch_frames)
    return create_model(
        config.model,
        training,
        config.predictor,
        dataset,
        profile,
        is_validated=is_validated,
        is_trained=is_trained,
        replica_count=config.cluster.replicas,
        saved_parameters=saved_parameters,
    )


def create_check_model(job: Job, import_paths: list[str], *, is_validated: bool) -> Model:
    """Return the model for a use that does not depend on its weights, and so needs no `model.initial_weights`."""
    return create_job_model(
        *(job.config, open_job_dataset(job.config), import_paths, job.model_profile),
        is_validated=is_validated,
        saved_parameters={} if job.config.model.initial_weights and not job.has_initial_weights() else None,
    )


def create_job_reducer(config: JobConfig) -> SumReducer:
    if not config.model.factory:
        return FlatReducer(config.training.wire_dtype)
    from kinetic.backends.pytorch.passes.reduction import PytorchReducer  # PyTorch is optional

    return PytorchReducer(config.training.wire_dtype)


def encode_job(job: Job) -> bytes:
    """The last field is the CRC-32 of the bytes before it."""
    body = msgspec.json.encode(job).removesuffix(b"}")
    return b"%s%s%d}" % (body, _CHECKSUM_FIELD, zlib.crc32(body))


def _has_wrong_checksum(data: bytes, fields: dict[str, Any]) -> bool:
    """An earlier job record has no checksum. From format version 4 on, it then ends with a field of `Job`."""
    body, field, checksum = data.rpartition(_CHECKSUM_FIELD)
    if field:
        return checksum != b"%d}" % zlib.crc32(body)
    return fields.get("format_version") in (4, 5, 6) and next(reversed(fields)) not in Job.__struct_fields__


def decode_job(data: bytes, record_name: str = "the store's job record") -> Job:
    try:
        fields = msgspec.json.decode(data, type=dict[str, Any])
        if _has_wrong_checksum(data, fields):
            raise msgspec.ValidationError("its checksum does not match")
        if (version := fields.get("format_version")) not in READABLE_FORMAT_VERSIONS:
            raise DataError(f"the run has format version {version}; this release reads versions 1 to {FORMAT_VERSION}")
        return msgspec.convert(migrate_job(fields), Job)
    except (msgspec.DecodeError, ValueError, KeyError, AttributeError, TypeError) as error:
        raise DataError(f"{record_name} is damaged ({type(error).__name__}: {error}). {BACKUP_REMEDY}") from error


def migrate_job(fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a stored job without the settings that this release no longer has."""
    tables = {table: dict(settings) for table, settings in fields["config"].items()}
    delete_removed_settings(tables)
    tables["data"].setdefault("bucket_clips", False)  # 0.2.0 shuffled clips without buckets
    tables["data"].setdefault("time_axis", 1)  # the stored fingerprint covers the lengths along that axis
    tables["data"].setdefault("mapping_version", 1)
    tables["data"].setdefault("short_epochs", [] if tables["data"].get("factory") else None)
    tables["data"].setdefault("measurement_digest", UNRECORDED_DIGEST if tables["data"].get("factory") else None)
    reduction = fields["plan"].get("reduction", "leader").replace("sharded", "tree")
    if tables["cluster"].get("reduction") == "sharded":
        tables["cluster"]["reduction"] = reduction
    return fields | {"config": tables, "plan": fields["plan"] | {"reduction": reduction}}


def read_job(store: Store) -> tuple[Job | None, int]:
    """Return the job record and its revision."""
    record = store.get_records([JOB_KEY]).get(JOB_KEY)
    return (decode_job(record.value), record.revision) if record else (None, 0)


@contextmanager
def _mark_data_errors() -> Iterator[None]:
    try:
        yield
    except ConfigError as error:
        raise DataConfigError(str(error)) from error


def get_data_length(config: JobConfig) -> tuple[int | None, int | None]:
    return config.training.total_frames, config.training.epochs


def create_job(
    config: JobConfig,
    import_paths: list[str],
    *,
    previous: Job | None = None,
    restored_count: int = 0,
    is_drained: bool = False,
) -> Job:
    """Validate the settings, data and model, and resolve every automatic setting.

    `previous` is the job that is resumed or restored. A restored checkpoint has trained on `restored_count`
    microbatches, and the job keeps its batch boundaries unless it `is_drained`.
    """
    stages = config.model.stages or (previous.plan.stage_count if previous else None)
    if stages is None and not config.model.factory:
        stages = max(2, min(12, count_cores() // config.cluster.replicas))
    sizes = previous.config.data.earlier_sizes if previous else []
    if previous and restored_count and config.data.microbatch_frames != previous.config.data.microbatch_frames:
        sizes = [*sizes, (previous.config.data.microbatch_frames, restored_count)]
    # A PyTorch model's loss decides `has_blank`, below.
    data = replace(config.data, has_blank=not config.model.factory, earlier_sizes=sizes)
    with _mark_data_errors():
        data = validate_dataset(replace(data, short_epochs=None), previous.config.data if previous else None)
    data = replace(data, measurement_digest=previous.config.data.measurement_digest if previous else None)
    if previous and get_data_length(previous.config) == get_data_length(config) and not sizes:
        data = replace(data, short_epochs=previous.config.data.short_epochs)
    # The setting also selects the rule for pretrained weights, so it outlasts its file.
    weights_path = config.model.initial_weights or (previous.config.model.initial_weights if previous else None)
    expected_identity = previous.initial_weights_identity if previous else None
    weights_identity = identify_file(weights_path, expected_identity)
    config = replace(config, model=replace(config.model, stages=stages, initial_weights=weights_path), data=data)
    with _mark_data_errors():
        dataset = open_job_dataset(config)
    earlier_modules, keeps_stages = set(sys.modules), previous and stages == previous.plan.stage_count
    model = create_job_model(
        *(config, dataset, import_paths, previous.model_profile if previous and keeps_stages else None),
        saved_parameters={} if previous and weights_path and not weights_identity else None,
    )
    profile = replace(model.profile, target_variance=measure_target_variance(dataset))
    if previous and not keeps_stages:  # The saved weights decide, whatever the factory loads now.
        is_random = profile.has_random_weights and previous.model_profile.has_random_weights
        is_trained = profile.has_trained_weights or previous.model_profile.has_trained_weights
        profile = replace(profile, has_random_weights=is_random, has_trained_weights=is_trained)
    is_ctc_model = (model.profile.chain or {}).get("has_blank", False)
    data = pin_dataset(data, dataset, is_dense_model=not config.model.factory, is_ctc_model=is_ctc_model)
    config = replace(config, model=replace(config.model, stages=model.stage_count), data=data)
    buffer_bytes, spill_threshold_bytes = size_buffer(
        config, max(map(model.count_parameters, range(model.stage_count)))
    )
    if previous and config.cluster.store and not (config.limits.buffer_bytes or previous.config.limits.buffer_bytes):
        buffer_bytes = max(buffer_bytes, previous.plan.buffer_bytes)  # A client may have less memory than the workers.
    previous_plan = previous.plan if previous else None
    plan = create_plan(
        config,
        dataset.microbatch_count,
        buffer_bytes,
        previous_plan,
        restored_count if is_drained else None,
        state_bytes=model.profile.state_bytes,
    )
    return Job(
        run_id=secrets.token_hex(8),
        config=config,
        plan=plan,
        progress_scale=compute_progress_scale(dataset),
        data_fingerprint=dataset.fingerprint,
        data_sample=sample_dataset(dataset),
        data_digest=previous.data_digest if previous and data.verify_values else None,
        data_exclusions=previous.data_exclusions if previous and data.verify_values else [],
        data_layout_fingerprint=get_layout_fingerprint(dataset),
        shard_encoding=read_encoding(Path(data.path)) if data.path else None,
        import_paths=import_paths,
        source_digests=compute_source_digests(config.model.factory, import_paths, earlier_modules),
        initial_weights_identity=weights_identity or expected_identity,
        authority_digest=_identify_credentials(config),
        model_profile=profile,
        spill_threshold_bytes=spill_threshold_bytes,
    )


def _create_verifier(job: Job, dataset: ShardDataset | FactoryDataset, settings: DataSettings) -> DataVerifier:
    if settings.earlier_sizes and isinstance(dataset, FactoryDataset):  # The digests are of the first microbatches.
        settings = replace(settings, microbatch_frames=settings.microbatch_sizes[0], earlier_sizes=[])
        dataset = FactoryDataset(settings, job.config.training.seed, None, 1)
    expected = VerifiedData(job.data_digest, job.data_exclusions, job.held_out_digest)
    open_factory = partial(FactoryDataset, settings, job.config.training.seed, None, 1)
    return DataVerifier(dataset, settings, expected, partial(map_blocks, open_factory))


@_mark_data_errors()
def verify_data(job: Job, *, is_new_job: bool) -> Job:
    """Read all training data, compare it with `job.data_digest`, and return the job with the present digest.

    The generator needs no check, because its fingerprint determines its values.
    """
    settings, dataset = job.config.data, open_job_dataset(job.config)
    if is_new_job and isinstance(dataset, FactoryDataset) and settings.verify_values:
        dataset.reject_ambiguous_time_axis()
    if isinstance(dataset, ShardDataset | FactoryDataset) and settings.verify_values:
        digest, exclusions, held_out_digest = _create_verifier(job, dataset, settings).verify_values()
        job = replace(job, data_digest=digest, data_exclusions=exclusions, held_out_digest=held_out_digest)
    checks_purity = settings.mapping_version > 1 and (is_new_job or settings.verify_values)
    if isinstance(dataset, FactoryDataset) and job.data_sample and checks_purity:
        reject_impure_sample(dataset, len(job.data_sample.summaries))
    return job


@_mark_data_errors()
def verify_machine_data(stored: Job, job: Job) -> None:
    """A machine that joins a running job compares only the sample, which `create_job` has read."""
    if stored.data_sample and job.data_sample:
        require_same_sample(job.config.data, stored.data_sample, job.data_sample)


def is_held_out_untrained(job: Job, dataset: Dataset, settings: DataSettings) -> bool:
    """Return whether `dataset`, which was opened with `settings`, holds out no example that `job` has trained on."""
    if not (job.data_sample and isinstance(dataset, ShardDataset | FactoryDataset)):
        return True
    if isinstance(dataset, FactoryDataset) and dataset.keeps_labels != settings.keeps_labels:
        dataset = FactoryDataset(settings, job.config.training.seed, None, 1)  # The digests cover that form of labels.
    return _create_verifier(job, dataset, settings).is_held_out_untrained(job.data_layout_fingerprint, job.data_sample)


def verify_worker_data(job: Job, dataset: Dataset) -> None:
    """Refuse a data set whose sample differs from the job's, now or during later reads."""
    if job.data_sample and isinstance(dataset, ShardDataset | FactoryDataset):
        DataWatcher(dataset, job.config.data, job.data_sample).start_watching(job.data_layout_fingerprint)


def _has_other_data(previous: Job, job: Job) -> bool:
    """The fingerprint samples values, so after a repair `verify_data` decides, or else the tolerant sample."""
    if previous.data_layout_fingerprint not in (None, job.data_layout_fingerprint):
        return True
    had_invalid_examples = bool(previous.data_exclusions) or None in (previous.data_digest or ())
    if had_invalid_examples and previous.data_layout_fingerprint and job.data_digest:
        return False
    if previous.data_sample and job.data_sample and not previous.data_sample.is_close(job.data_sample):
        return True
    allows_edits = had_invalid_examples or (previous.data_layout_fingerprint and not job.config.data.verify_values)
    return previous.data_fingerprint != job.data_fingerprint and not allows_edits


def _identify_credentials(config: JobConfig) -> str | None:
    cluster = config.cluster
    return compute_authority_digest(Path(cluster.credentials)) if cluster.store and cluster.credentials else None


def require_same_credentials(stored: Job, config: JobConfig) -> None:
    """TLS would refuse other credentials too, but only after their worker had taken a slot or a term in the store."""
    digest = _identify_credentials(config)
    if digest and digest != stored.authority_digest:
        raise ConfigError(
            f"cluster.credentials={config.cluster.credentials} are not the credentials of the running job; "
            "create them once and copy that directory to every machine"
        )


def require_compatible(previous: Job, job: Job, *, is_restore: bool) -> None:
    restorable = (*_RUN_SETTINGS, "data.microbatch_frames", *["model.stages"] * bool(job.config.model.factory))
    differences = [
        text + (", and the built-in model has one block a stage" if is_restore and name == "model.stages" else "")
        for name, text in list_differences(previous.config, job.config).items()
        if name.startswith((*_MODEL_SETTINGS, *_DATA_SETTINGS, *_RUN_SETTINGS))
        and name not in (*_DATA_CHECK_SETTINGS, *(restorable if is_restore else ()))
    ]
    if has_other_data := not differences and _has_other_data(previous, job):
        source = job.config.data.path or job.config.data.factory or "the generator"
        differences = [f"the data at {source} differs from the data that was trained on"]
    if not differences and (changes := _compare_models(previous, job, is_restore)):
        differences = [f"the model does not fit the saved state: {changes}"]
    if differences:
        action = "restore the checkpoint" if is_restore else "resume the run"
        is_restorable = all(text.startswith(restorable) for text in differences)
        remedy = " To continue with these settings, start a new run with --from CHECKPOINT." if is_restorable else ""
        error_type = DataConfigError if has_other_data else ConfigError
        raise error_type(f"cannot {action}: {'; '.join(differences)}. Nothing was changed.{remedy}")


def validate_continuation(previous: Job, job: Job, *, is_restore: bool) -> Job:
    """Return `job` for `verify_data`, if its settings, model and data are compatible with those of `previous`.

    A loss that gains or loses its `batch` parameter gets the labels in another form than the digests cover. The data
    is then compared here in the previous form, and `verify_data` only records the new digests.
    """
    previous_data, data = previous.config.data, job.config.data
    if previous_data.keeps_labels == data.keeps_labels or previous_data.factory != data.factory:
        require_compatible(previous, job, is_restore=is_restore)
        return job
    data = replace(data, keeps_labels=previous_data.keeps_labels, has_blank=previous_data.has_blank)
    config = replace(job.config, data=data)
    with _mark_data_errors():
        comparable = replace(job, config=config, data_sample=sample_dataset(open_job_dataset(config)))
    require_compatible(previous, comparable, is_restore=is_restore)
    verify_data(comparable, is_new_job=False)
    return replace(job, data_digest=None, data_exclusions=[])


def _compare_models(previous: Job, job: Job, is_restore: bool) -> str:
    old, new = previous.model_profile, job.model_profile
    if old.has_verified_signatures:
        return describe_profile_changes(old, new, allows_freezing=True)
    if is_restore or previous.format_version < 3:  # A restore loads each stage, and older heads had other sizes.
        return ""
    pairs = zip(old.parameter_counts or [], new.parameter_counts or [], strict=False)
    return "; ".join(
        f"stage {stage} has {new_count:,} trainable parameters instead of {old_count:,}"
        for stage, (old_count, new_count) in enumerate(pairs)
        if new_count != old_count
    )


def list_import_paths(job_file: Path | None) -> list[str]:
    return [str(path.absolute()) for path in ([job_file.parent] if job_file else []) + [Path()]]
