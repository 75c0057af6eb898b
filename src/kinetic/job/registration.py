"""Creates a run's job record, or checks a job against the record that is already in the store."""

import logging
import secrets
import time
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinetic.backends.dense.head import select_hidden_width
from kinetic.backends.probe_record import ModelChangedError, describe_changed_stage, list_changed_stages
from kinetic.backends.signature import describe_profile_changes
from kinetic.config import JobConfig, list_differences
from kinetic.errors import ConfigError, DataError, KineticError
from kinetic.job.access import read_control, read_stop_ids, update_control
from kinetic.job.evaluation import create_initial_parameters
from kinetic.job.fenced_store import get_trust_prefix
from kinetic.job.initial_weights import describe_missing_file
from kinetic.job.model_sources import list_changed_modules, require_same_sources
from kinetic.job.record import (
    EarlierLimit,
    Job,
    create_check_model,
    create_job,
    encode_job,
    get_data_length,
    read_job,
    require_same_credentials,
    validate_continuation,
    verify_data,
    verify_machine_data,
)
from kinetic.job.restore import read_restored_stage
from kinetic.job.run import is_plan_complete
from kinetic.job.start_sample import measure_start_sample
from kinetic.job.user_process import call_user_code
from kinetic.learning.divergence import DivergenceDetector, read_detector_state
from kinetic.learning.schedule import compute_decay_factor, scale_progress
from kinetic.monitor.outputs.checkpoint_list import SCORES_NAME
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, JOB_KEY, WORKER_PREFIX, CommitRecord, Control, WorkerRecord
from kinetic.protocol.recovery.state import STATE_KEY, decode_state
from kinetic.storage.checkpoint_format import MODEL_NAME, Checkpoint
from kinetic.storage.disk import read_identity
from kinetic.storage.store import GuardedStore, Store

# Settings that may differ between the machines of one job.
_MACHINE_SETTINGS = ("monitor.", "cluster.store", "model.device", "data.fingerprint", "data.measurement_digest")

logger = logging.getLogger(__name__)


def resolve_job(config: JobConfig, import_paths: list[str], stored: Job | None, checkpoint: Checkpoint | None) -> Job:
    """Return the job that continues `stored`, or else restores `checkpoint`, or else is new. Nothing is written."""
    stored = stored and _discard_unverified_signatures(stored)
    job = call_user_code(_resolve_settings, config, import_paths, stored, checkpoint)
    return call_user_code(verify_data, job, is_new_job=not (stored or checkpoint))


def _resolve_settings(
    config: JobConfig, import_paths: list[str], stored: Job | None, checkpoint: Checkpoint | None
) -> Job:
    if stored:
        checkpoint = checkpoint and _find_start_checkpoint(stored, checkpoint)
        if config.model.initial_weights and not stored.config.model.initial_weights:
            raise ConfigError("model.initial_weights is set, but this run was started without it; start a new run")
        job = create_job(config, import_paths, previous=stored)
        job = validate_continuation(_adopt_head_width(stored, config), job, is_restore=False)
        if job.plan.stage_count * job.plan.replica_count < stored.plan.durable_copies:
            raise ConfigError(
                f"cluster.replicas is too small for the run's {stored.plan.durable_copies} durable copies"
            )
        return replace(
            job,
            run_id=stored.run_id,
            plan=replace(job.plan, durable_copies=stored.plan.durable_copies),
            checkpoint_path=str(checkpoint.directory.absolute()) if checkpoint else stored.checkpoint_path,
            checkpoint_digest=stored.checkpoint_digest,
            start_sample=stored.start_sample,
            recovery_count=stored.recovery_count,
        )
    if not checkpoint:
        return _create_new_job(config, import_paths)
    checkpoint.verify_files()
    manifest = checkpoint.manifest
    previous, count = _discard_unverified_signatures(manifest.job), manifest.microbatch_count
    job = create_job(config, import_paths, previous=previous, restored_count=count, is_drained=manifest.is_drained)
    job = validate_continuation(_adopt_head_width(manifest.job, config), job, is_restore=True)
    if job.plan.microbatch_count <= manifest.microbatch_count:
        raise ConfigError(
            f"{checkpoint.directory} has trained on {manifest.microbatch_count} microbatches, and the job has only "
            f"{job.plan.microbatch_count}; raise training.total_frames or training.epochs"
        )
    job = _verify_saved_state(job, checkpoint)
    detector = DivergenceDetector(read_detector_state(checkpoint.get_stage(len(manifest.stages) - 1)[1]))
    is_resized = job.config.data.microbatch_frames != previous.config.data.microbatch_frames
    has_other_ids = job.plan.microbatch_count != previous.plan.microbatch_count
    if get_data_length(job.config) != get_data_length(previous.config) if is_resized else has_other_ids:
        logger.warning("%s", _describe_new_schedule(manifest.job, job, count))
    if job.plan.stage_count != previous.plan.stage_count and job.plan.has_predictor(0):
        logger.warning("The stages have new boundaries, so their predictors start anew. The optimizer's state is kept.")
    return replace(
        job,
        checkpoint_path=str(checkpoint.directory.absolute()),
        checkpoint_digest=checkpoint.digest,
        start_sample=measure_start_sample(job, checkpoint),
        recovery_count=detector.get_next_recovery_count(),
    )


def _discard_unverified_signatures(job: Job) -> Job:
    """They may be those of an edited model that the workers refused, and so must not order the saved vectors."""
    profile = job.model_profile
    return job if profile.has_verified_signatures else replace(job, model_profile=replace(profile, signatures=None))


def _find_start_checkpoint(stored: Job, checkpoint: Checkpoint) -> Checkpoint | None:
    """Return the checkpoint from which the run started, or None if a link has moved on or the run has replaced it."""
    if checkpoint.digest == stored.checkpoint_digest:
        return checkpoint
    is_start_path = str(checkpoint.directory.absolute()) == stored.checkpoint_path
    # With the run's own `best`, the user may expect a rollback.
    is_export_link = checkpoint.is_link and not checkpoint.directory.with_name(SCORES_NAME).exists()
    if stored.checkpoint_path and checkpoint.manifest.job.run_id == stored.run_id and (is_start_path or is_export_link):
        logger.warning("%s is of this run, which continues from its own saved steps.", checkpoint.directory)
        return None
    if checkpoint.is_link and stored.checkpoint_path:
        path = checkpoint.directory.with_name(Path(stored.checkpoint_path).name)
        with suppress(DataError):
            if (earlier := Checkpoint(path, is_lazy=True)).digest == stored.checkpoint_digest:
                return earlier
        if str(path) == stored.checkpoint_path and not path.exists():
            return None
    raise ConfigError(f"this run was not started from {checkpoint.directory}; restore it into a new run")


def _adopt_head_width(previous: Job, config: JobConfig) -> Job:
    """Before format version 3, the built-in model's default head was narrower. `config` may name that width."""
    model, predictor = previous.config.model, previous.config.predictor
    old_width = predictor.hidden_width or select_hidden_width(model.width)
    if previous.format_version >= 3 or model.factory or config.predictor.hidden_width != old_width:
        return previous
    return replace(previous, config=replace(previous.config, predictor=replace(predictor, hidden_width=old_width)))


def _verify_saved_state(job: Job, checkpoint: Checkpoint) -> Job:
    """Load each stage of a PyTorch model as its leader will."""
    if not job.config.model.factory:
        return job
    model = create_check_model(job, job.import_paths, is_validated=True)
    for stage in range(model.stage_count):
        try:
            model.create_optimizer(stage, read_restored_stage(job, checkpoint, stage)[1])
        except DataError as error:
            reason = str(error).removesuffix(".")
            raise ConfigError(f"cannot restore the checkpoint: {reason}. Nothing was changed.") from error
    return replace(job, model_profile=replace(job.model_profile, has_verified_signatures=True))


def _create_new_job(config: JobConfig, import_paths: list[str]) -> Job:
    model = config.model
    if not model.factory and (model.device != "cpu" or model.arguments):
        name = "model.arguments" if model.arguments else f"model.device={model.device!r}"
        raise ConfigError(f"{name} needs model.factory; the built-in model has no arguments, and runs on the CPU")
    if not model.factory and model.threads > 1:
        raise ConfigError(f"model.threads={model.threads} needs model.factory; the built-in model uses one thread")
    if model.initial_weights and Path(model.initial_weights).is_dir():
        raise ConfigError(f"model.initial_weights is the directory {model.initial_weights}; expected its {MODEL_NAME}")
    job = create_job(config, import_paths)
    if model.initial_weights and not model.factory:  # The built-in model reads them only when it creates an optimizer.
        create_initial_parameters(job.config, import_paths, job.model_profile)
    return replace(job, start_sample=measure_start_sample(job, None))


def _describe_new_schedule(previous: Job, job: Job, trained_microbatches: int) -> str:
    old_count, new_count = previous.plan.microbatch_count, job.plan.microbatch_count
    old_progress, progress = (
        scale_progress(trained_microbatches / item.plan.microbatch_count, item.progress_scale)
        for item in (previous, job)
    )
    old_rate, new_rate = (
        training.learning_rate * compute_decay_factor(training, value)
        for training, value in ((previous.config.training, old_progress), (job.config.training, progress))
    )
    condition = "Unless the factory has its own scheduler, the" if job.config.model.factory else "The"
    return (
        f"The job's length changes from {old_count:,} to {new_count:,} microbatches, so the learning-rate schedule is "
        f"recomputed for the new length and continues at {progress:.0%} of it. "
        f"{condition} rate, apart from any remaining warm-up, changes from {old_rate:.3g} to {new_rate:.3g}."
    )


def require_empty_disks(data_directories: list[Path]) -> None:
    """Refuse to start a new job over the disks of another."""
    for directory in data_directories:
        if identity := read_identity(directory):
            raise ConfigError(
                f"{directory} holds state of run {identity.run_id}, but the store has no job. To continue "
                "that run, use its job name in `cluster.store`, or restore its store. A new run needs empty data "
                "directories."
            )


def require_initial_weights(store: Store, job: Job, *, is_named: bool = True) -> None:
    """Refuse to start workers without the run's `model.initial_weights` while a stage has nothing else to start from.

    `is_named` is false if this machine's job file lacks the setting.
    """
    path = job.config.model.initial_weights
    if not path or job.checkpoint_path or (is_named and job.has_initial_weights()):
        return
    saved_stages = {stage for stage, commit_record in _read_commit_records(store).items() if commit_record.commit}
    if unsaved_stages := set(range(job.plan.stage_count)) - saved_stages:
        description = describe_missing_file(path) if is_named else "model.initial_weights is missing from the job file"
        raise ConfigError(
            f"{description}, and stage {min(unsaved_stages)} has no saved version yet. Nothing was changed."
        )
    if is_named and Path(path).exists():
        logger.warning("%s is not the file from which this run was started; the saved versions are used instead.", path)


def require_finished_job(store: Store, error: Exception) -> Job:
    """Return the stored job if it has finished, since an export needs neither data nor model. Else raise `error`."""
    job = read_job(store)[0]
    if not job or not is_plan_complete(job.plan, _read_commit_records(store)):
        raise error
    logger.warning("The job has finished, and keeps its settings and result. Nothing is trained, since: %s", error)
    return job


def resume_job(store: Store, job: Job, revision: int, stop_count: int = 0) -> Job:
    """Store the job's settings, clear a stop or a failure, and fence every earlier worker. Return the stored job.

    `stop_count` is that of the control record when the resume began. After a later request, the job stays stopped.
    """
    stored = read_job(store)[0]
    if stored and (names := list_changed_modules(stored.source_digests, job.import_paths)):
        logger.warning("The run continues with the edited source of the model's module %s.", ", ".join(names))
    elif stored and (stages := list_changed_stages(stored.model_profile, job.model_profile)):
        logger.warning("The run continues with a changed model: stage %d computes other outputs.", stages[0])
    limits = stored.earlier_limits if stored else ()
    if stored and stored.plan.max_staleness_steps != job.plan.max_staleness_steps:
        terms = _read_terms(store)
        last_terms = tuple(terms.get(stage, 0) for stage in range(job.plan.stage_count))
        limits += (EarlierLimit(stored.plan.max_staleness_steps, last_terms),)
    if stored and (read_control(store)[0].failure or stored.config.training != job.config.training):
        job = replace(job, recovery_count=stored.recovery_count + 1)
    if job.model_profile.signatures and not job.model_profile.has_verified_signatures:
        job = replace(job, model_profile=replace(job.model_profile, unverified_commit_ids=_read_commit_ids(store, job)))
    resumed_at = max(time.time(), stored.resumed_at + 1 if stored else 0.0)
    job = replace(job, resume_id=secrets.token_hex(8), resumed_at=resumed_at, earlier_limits=limits)
    job = replace(
        job, ended_stop_ids=tuple(sorted(read_stop_ids(store).union(stored.ended_stop_ids if stored else ())))
    )
    if stored and job.config.cluster.store and job.plan.replica_count < stored.plan.replica_count:
        logger.warning("%s", _describe_required_disks(store, job))  # Once it is stored, a retry sees no change.
    if not store.swap_record(JOB_KEY, revision, encode_job(job)):
        raise ConfigError("another process changed the job record at the same time")
    terms = _read_terms(store)

    def clear_stop(old: Control) -> Control:
        if old.stop_count != stop_count:
            raise KineticError("`kinetic stop` was run during this resume, so the job stays stopped")
        resumed = replace(old, resume_count=old.resume_count + bool(terms), resumed_terms=terms)
        return replace(resumed, failure=None, is_stopped=False, fences_earlier_releases=bool(job.config.cluster.store))

    update_control(store, clear_stop)
    return job


def verify_signatures(store: Store, stored: Job) -> Job:
    """Return `stored` with verified signatures if every stage has saved a version since they were recorded."""
    if (earlier_ids := stored.model_profile.unverified_commit_ids) is None:
        return stored
    pairs = zip(_read_commit_ids(store, stored), earlier_ids, strict=True)
    if any(new <= old or new[1] == 0 for new, old in pairs):  # Number 0 is a recovery's copy of an earlier version.
        return stored
    profile = replace(stored.model_profile, has_verified_signatures=True, unverified_commit_ids=None)
    return replace(stored, model_profile=profile)


def _read_commit_ids(store: Store, job: Job) -> list[tuple[int, int]]:
    ids = {stage: record.commit.id for stage, record in _read_commit_records(store).items() if record.commit}
    return [(ids[stage].term, ids[stage].number) if stage in ids else (0, 0) for stage in range(job.plan.stage_count)]


def _read_terms(store: Store) -> dict[int, int]:
    return {stage: commit_record.term for stage, commit_record in _read_commit_records(store).items()}


def _describe_required_disks(store: Store, job: Job) -> str:
    advice = "remove machines one at a time, each once `kinetic status` reports no missing copy"
    if job.plan.durable_copies == 1:
        advice = "delete no data directory before you have exported the result: durable_copies=1 leaves no second copy"
    lines = [
        "cluster.replicas was lowered, but only these data directories hold the saved versions. Start their workers "
        f"too, and {advice}."
    ]
    for stage, commit_record in _read_commit_records(store).items():
        if commit := commit_record.commit:
            records = store.get_records([WORKER_PREFIX + worker_id for worker_id in commit.locations])
            workers = [msgspec.msgpack.decode(value, type=WorkerRecord) for value, _ in records.values()]
            names = [f"{worker.data_dir} on {worker.member.host} ({worker.member.address})" for worker in workers]
            lines.append(f"  stage {stage}, step {commit.state.step}: {', '.join(names)}")
    return "\n".join(lines)


def _read_commit_records(store: Store) -> dict[int, CommitRecord]:
    return {
        int(key.removeprefix(COMMIT_RECORD_PREFIX)): msgspec.msgpack.decode(record.value, type=CommitRecord)
        for key, record in store.list_records(COMMIT_RECORD_PREFIX).items()
    }


def join_job(
    store: GuardedStore,
    config: JobConfig,
    import_paths: list[str],
    checkpoint: Checkpoint | None,
    data_directories: list[Path],
) -> Job:
    """Return a cluster's job with this machine's paths. The first worker to arrive creates it."""
    while True:
        stored, _ = read_job(store)
        if not stored:
            require_empty_disks(data_directories)
        job = call_user_code(_resolve_settings, config, import_paths, stored, checkpoint)
        if stored:
            break
        job = call_user_code(verify_data, job, is_new_job=not checkpoint)
        store.add_process_key(get_trust_prefix(job.run_id))  # A store cannot have lost anything of a new run.
        if store.swap_record(JOB_KEY, 0, encode_job(job)):
            return job
    require_same_credentials(stored, config)
    if stored.format_version < job.format_version and not is_plan_complete(stored.plan, _read_commit_records(store)):
        raise ConfigError(
            f"the job has format version {stored.format_version}, so workers of an earlier release may be running. "
            "To upgrade it, run `kinetic stop`, then `kinetic resume` with this release."
        )
    require_same_sources(stored.source_digests, import_paths)
    differences = list_differences(stored.config, job.config)
    if changes := describe_profile_changes(stored.model_profile, job.model_profile, allows_freezing=False):
        differences["model.factory"] = changes
    if texts := [text for name, text in differences.items() if not name.startswith(_MACHINE_SETTINGS)]:
        raise ConfigError(
            f"the job file differs from the running job: {'; '.join(texts)}. To change settings, run "
            "`kinetic stop`, then `kinetic resume` with the new job file."
        )
    if stages := list_changed_stages(stored.model_profile, job.model_profile):
        raise ModelChangedError(describe_changed_stage(stages[0]))
    is_trusted = store.share_process_key(get_trust_prefix(job.run_id), asks_all=False)
    if is_trusted and not decode_state(store.get_records([STATE_KEY]))[0].coordinator:  # else it may lack commits
        require_initial_weights(store, job, is_named=bool(config.model.initial_weights))
    verify_machine_data(stored, job)
    return replace(job, plan=stored.plan, resume_id=stored.resume_id, resumed_at=stored.resumed_at)
