"""The typed Python API, on which every command except `prepare` is built."""

import inspect
import logging
import time
import traceback
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from kinetic.config import JobConfig, list_given_settings, load_config
from kinetic.errors import ConfigError, DataError
from kinetic.job import checkpoints
from kinetic.job.code_allowlist import (
    FunctionReference,
    allow_functions,
    list_factories,
    list_functions,
    list_inherited_functions,
    require_same_factories,
    resolve_import_paths,
)
from kinetic.job.model_sources import require_same_sources
from kinetic.job.record import list_import_paths, read_job
from kinetic.job.recovery import operator
from kinetic.job.recovery.operator import RecoveryReport, read_stored_job
from kinetic.job.registration import require_finished_job, resolve_job, resume_job, verify_signatures
from kinetic.job.run import Run, wait_for_run
from kinetic.job.user_modules import restore_working_directory
from kinetic.job.user_process import call_user_code, use_user_process
from kinetic.monitor import trace
from kinetic.monitor.audit import auditor
from kinetic.monitor.audit.report import AuditReport
from kinetic.monitor.outputs.log import Entry
from kinetic.monitor.outputs.publisher import MetricsHandler, Publisher, UpdateHandler, import_callback
from kinetic.monitor.status.observer import Observer
from kinetic.monitor.status.schema import RunStatus
from kinetic.monitor.trace import TraceReport
from kinetic.network import credentials
from kinetic.paths import PathOrUrl, guard_paths, parse_location
from kinetic.sizing import advice
from kinetic.sizing.advice import JobPlan
from kinetic.sizing.step_time import Assumptions
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.files import create_directory, lock_directory
from kinetic.training.edited_model import score_checkpoint
from kinetic.training.final_checkpoint import reject_foreign_checkpoint
from kinetic.training.loop import FINAL_CHECKPOINT_PATH, follow_cluster_job, follow_local_run
from kinetic.training.service import MonitorService
from kinetic.training.upload_prefix import open_upload_prefix
from kinetic.training.uploads import upload_checkpoints
from kinetic.worker.launcher import Machine, launch_local_run

__all__ = [
    "Assumptions",
    "AuditReport",
    "Entry",
    "JobConfig",
    "JobPlan",
    "RecoveryReport",
    "RunStatus",
    "TraceReport",
    "audit_run",
    "create_credentials",
    "evaluate_checkpoint",
    "export_checkpoint",
    "get_status",
    "load_config",
    "monitor_run",
    "plan_job",
    "recover_run",
    "resume_run",
    "run_workers",
    "serve_dashboard",
    "stop_run",
    "trace_run",
    "train_model",
]

logger = logging.getLogger(__name__)


create_credentials = guard_paths(credentials.create_credentials)
_wrap_hook = restore_working_directory()


@guard_paths
def train_model(
    job: JobConfig | Path | str | None,
    run_directory: Path | str,
    *,
    overrides: Iterable[str] = (),
    from_checkpoint: PathOrUrl | None = None,
    upload_url: str | None = None,
    on_start: Callable[[Run], None] = lambda _: None,
    on_update: UpdateHandler = lambda *_: None,
    on_poll: Callable[[Run], None] = lambda _: None,
    on_metrics: MetricsHandler | None = None,
) -> Path:
    """Train on this machine until all frames are complete, and return the final checkpoint's directory.

    An existing run is resumed. Without `job`, the settings are the run's, the checkpoint's or the defaults.
    `on_update` gets the status and the new log entries about once a second, and `on_poll` is called more often.
    `on_metrics` is called like `monitor.callback`. After early stopping, the result is the best checkpoint.
    The checkpoints are also copied to `upload_url`, a prefix in object storage.
    Raises `TrainingError` if the job fails, or ends with a clearly higher held-out loss than it began with.
    """
    run_directory = Path(run_directory).absolute()  # The user's code may change the working directory.
    on_start, on_update, on_poll = _wrap_hook(on_start), _wrap_hook(on_update), _wrap_hook(on_poll)
    checkpoint = _open_checkpoint(from_checkpoint, run_directory)
    job_file, overrides = Path(job).absolute() if isinstance(job, Path | str) else None, list(overrides)
    stored = read_stored_job(run_directory)
    reject_foreign_checkpoint(run_directory / FINAL_CHECKPOINT_PATH, stored)
    upload_prefix = open_upload_prefix(upload_url, stored)
    previous = None if job else stored or (checkpoint.manifest.job if checkpoint else None)
    base = job if isinstance(job, JobConfig) else previous.config if previous else None
    config = load_config(job_file, overrides, base=base)
    functions, import_paths = list_functions(config), list_import_paths(job_file)
    if previous:
        inherited = list_inherited_functions(previous.config, config)
        remedy = "give `kinetic train` a job file that names it"
        import_paths = resolve_import_paths(previous, inherited, remedy, is_trusted=previous is stored)
    with _activate_functions(functions, import_paths):
        publisher = Publisher(run_directory, on_update, _list_callbacks(config, import_paths, on_metrics))
        with launch_local_run(config, run_directory, import_paths, checkpoint) as (run, check_health):
            allow_functions(config, import_paths, import_paths)
            on_start(run)
            arguments = [str(job_file), *(f"--set={override}" for override in overrides)] if job_file else []
            with (
                MonitorService(run, run.config, run_directory, publisher, job_arguments=arguments) as service,
                upload_checkpoints(upload_prefix, service),
            ):
                return follow_local_run(run, service, run_directory, check_health, on_poll)


@guard_paths
def plan_job(
    job_file: Path | str,
    machine_count: int,
    *,
    process_count: int = 1,
    overrides: Iterable[str] = (),
    memory: int | str | None = None,
    outage_seconds: float | None = None,
    assumptions: Assumptions | None = None,
) -> JobPlan:
    """Measure the job here, and return its settings and expected rate for `process_count` workers on each machine.

    The stages, step size and limits that the job sets are kept. `memory` is that of each machine.
    """
    job_file, overrides = Path(job_file), list(overrides)
    config, import_paths = load_config(job_file, overrides), list_import_paths(job_file)
    has_step_size = "training.microbatches_per_step" in list_given_settings(job_file, overrides)
    with _activate_functions(list_factories(config), import_paths):
        return advice.plan_job(
            *(config, import_paths, machine_count, process_count, memory, outage_seconds),
            assumptions or Assumptions(),
            has_step_size=has_step_size,
        )


@guard_paths
def run_workers(
    job_file: Path | str,
    data_directory: Path | str,
    *,
    process_count: int = 1,
    stage: int | None = None,
    from_checkpoint: PathOrUrl | None = None,
    port: int = 0,
    advertised_host: str | None = None,
    failure_domain: str | None = None,
    zone: str | None = None,
) -> None:
    """Run this machine's workers of a cluster's job until `stop_run` is called."""
    config, import_paths = load_config(Path(job_file)), list_import_paths(Path(job_file))
    machine = Machine(config, Path(data_directory), process_count, stage, port, advertised_host, failure_domain, zone)
    with machine.evacuate_on_interrupt(), _activate_functions(list_factories(config), import_paths):
        allow_functions(config, import_paths, import_paths)
        machine.run_workers(import_paths, lambda: _open_checkpoint(from_checkpoint, job_file))


@guard_paths
def stop_run(location: Path | str) -> None:
    """Ask every worker to save its steps and exit."""
    with Run(location) as run:
        run.request_stop()


@guard_paths
def recover_run(location: Path | str, *, accept_loss: bool = False, force: bool = False) -> RecoveryReport:
    """Return what the rebuilding of a restored or lost store waits for. It runs by itself when that is safe.

    With `accept_loss` it continues without the missing disks, which may discard saved steps. `force` rebuilds a
    cluster's store although it seems intact. A run on one machine must not be running.
    """
    return operator.recover_run(Path(location), accepts_loss=accept_loss, is_forced=force)


@guard_paths
def resume_run(job_file: Path | str) -> None:
    """Clear a cluster job's stop or failure and adopt the job file's settings, so that workers can start again."""
    with Run(job_file) as run:
        control = run.read_control()
        if run.access.run_directory:
            raise ConfigError("a run on one machine resumes with `kinetic train`")
        if not control.is_stopped and not control.failure:
            raise ConfigError("the job is not stopped; run `kinetic stop` first")
        stored, revision = read_job(run.store)
        stored = stored and verify_signatures(run.store, stored)
        config = load_config(run.location)
        with _activate_functions(list_factories(config), run.import_paths):
            allow_functions(config, run.import_paths, run.import_paths)
            try:
                job = resolve_job(config, run.import_paths, stored, None)
            except DataError as error:
                job = replace(require_finished_job(run.store, error), import_paths=run.import_paths)
            resume_job(run.store, job, revision, control.stop_count)


@guard_paths
def export_checkpoint(
    location: Path | str,
    output_directory: PathOrUrl,
    *,
    is_final: bool = False,
    timeout_seconds: float | None = None,
    on_wait: Callable[[str], None] = lambda _: None,
) -> None:
    """Request, await and export a checkpoint. With `is_final`, wait for the end of the job instead."""
    location, output = Path(location).absolute(), parse_location("output_directory", output_directory).absolute()
    config = load_config(Path(location)) if Path(location).is_file() else None
    checkpoints.export_checkpoint(location, output, is_final=is_final, timeout_seconds=timeout_seconds, on_wait=on_wait)
    if config:
        job = Checkpoint(output, is_lazy=True).manifest.job
        allow_functions(config, list_import_paths(Path(location)), job.import_paths, overwrite=False)


@guard_paths
def evaluate_checkpoint(
    checkpoint_directory: PathOrUrl,
    data_directory: Path | str | None = None,
    *,
    job: JobConfig | Path | str | None = None,
    overrides: Sequence[str] = (),
) -> dict[str, float]:
    """Return the held-out metrics on `data_directory`, or the `data.path` of `job`, or else the training job's data.

    A checkpoint with factories that this user has not trained with needs a `job` that names them and their arguments.
    So does one whose model has been edited. `overrides` apply to `job`, as in `train_model`.
    """
    location = parse_location("checkpoint_directory", checkpoint_directory)
    checkpoint = Checkpoint(location, is_lazy=not isinstance(location, Path))
    recorded_job, factories = checkpoint.manifest.job, list_factories(checkpoint.manifest.job.config)
    if job or overrides:
        job_file = Path(job) if isinstance(job, Path | str) else None
        config = load_config(job_file, overrides, base=job if isinstance(job, JobConfig) else None)
        remedy = " If the job was trained with `--set` (in Python, `overrides=`), repeat those options."
        require_same_factories(recorded_job, config, "the checkpoint", remedy)
        import_paths = list_import_paths(job_file)
        path, recorded_path = config.data.path, recorded_job.config.data.path
        if path and not (recorded_path and Path(path).resolve() == Path(recorded_path).resolve()):
            data_directory = data_directory or path
    else:
        remedy = "pass a job file that names it, as `--job JOB.toml` (in Python, `job=`)"
        import_paths = resolve_import_paths(recorded_job, factories, remedy, is_trusted=False)
    directory = Path(data_directory).absolute() if data_directory else None  # An import may call `os.chdir`.
    recorded_job = replace(recorded_job, import_paths=import_paths)
    with _activate_functions(factories, import_paths):
        return call_user_code(
            score_checkpoint, recorded_job, checkpoint, directory, accepts_edits=bool(job or overrides)
        )


@guard_paths
def get_status(location: Path | str, *, with_rates: bool = False) -> RunStatus:
    """Return the status once each stage's heartbeat has arrived or is overdue. Rates need a little longer."""
    with Run(location) as run:
        return Observer(run).observe_status(with_rates=with_rates)


@guard_paths
def audit_run(location: Path | str, records_file: Path | str | None = None) -> AuditReport:
    """Check P1 to P5 against the saved step records, and export them to `records_file` if it is given."""
    with Run(location) as run:
        _require_named_factories(run)
        with use_user_process(run.import_paths if list_factories(run.config) else None):
            return auditor.audit_run(run, Path(records_file) if records_file else None)


@guard_paths
def trace_run(location: Path | str, output_file: Path | str, *, seconds: float = 3.0) -> TraceReport:
    """Write the next `seconds` of all workers' passes, steps, waits, commits and transfers as JSON for Perfetto."""
    with Run(location) as run:
        return trace.trace_run(run, Path(output_file), seconds)


@guard_paths
def monitor_run(
    job_file: Path | str,
    output_directory: Path | str,
    *,
    upload_url: str | None = None,
    on_start: Callable[[Run], None] = lambda _: None,
    on_update: UpdateHandler = lambda *_: None,
    on_metrics: MetricsHandler | None = None,
    on_wait: Callable[[str], None] = lambda _: None,
) -> Path:
    """Give a cluster's job the logs, evaluations, checkpoints and result of `train_model`.

    Until the store has the job, `on_wait` gets the reason for waiting once a second, and may raise to cancel.
    """
    job_file, output_directory = Path(job_file).absolute(), Path(output_directory).absolute()
    on_start, on_update = _wrap_hook(on_start), _wrap_hook(on_update)

    def wait_for(reason: str) -> None:
        on_wait(f"waiting for {reason}")
        time.sleep(1)

    with wait_for_run(job_file, wait_for) as run:
        if run.access.run_directory:
            raise ConfigError(f"{job_file} is a run on one machine, which `kinetic train` monitors itself")
        _require_named_factories(run)
        require_same_sources(run.job.source_digests, run.import_paths)
        reject_foreign_checkpoint(output_directory / FINAL_CHECKPOINT_PATH, run.job)
        upload_prefix = open_upload_prefix(upload_url, run.job)
        # This machine's path, if its job file has one.
        initial_weights = load_config(run.location).model.initial_weights or run.config.model.initial_weights
        config = replace(run.config, model=replace(run.config.model, initial_weights=initial_weights))
        with _activate_functions(list_functions(config), run.import_paths):
            allow_functions(config, run.import_paths, run.job.import_paths)
            publisher = Publisher(output_directory, on_update, _list_callbacks(config, run.import_paths, on_metrics))
            create_directory(output_directory)
            with lock_directory(output_directory, timeout_seconds=1):
                on_start(run)
                with (
                    MonitorService(run, config, output_directory, publisher) as service,
                    upload_checkpoints(upload_prefix, service),
                ):
                    return follow_cluster_job(run, service, output_directory)


@guard_paths
@contextmanager
def serve_dashboard(
    location: Path | str,
    *,
    host: str = "127.0.0.1",
    port: int = 0,
    allowed_hosts: Collection[str] = (),
    log_directory: Path | str | None = None,
) -> Iterator[str]:
    """Serve the page and `/metrics` while the context is open, and yield the URL.

    `log_directory` holds the log with the held-out results; it defaults to the run directory.
    """
    from kinetic.monitor.outputs.dashboard import start_server  # no other function needs HTTP or Prometheus

    if log_directory and not Path(log_directory).is_dir():
        raise ConfigError(f"the log directory {log_directory} does not exist")
    with Run(location) as run:
        directory = log_directory or run.access.run_directory
        with start_server(run, host, port, allowed_hosts, Path(directory) if directory else None) as url:
            yield url


def _open_checkpoint(directory: PathOrUrl | None, location: Path | str) -> Checkpoint | None:
    """The link `best` moves, so the job records its target."""
    if not directory:
        return None
    path = parse_location("from_checkpoint", directory)
    try:
        if not isinstance(path, Path):  # A machine that joins downloads only its own stages.
            return Checkpoint(path, is_lazy=True)
        return Checkpoint(path if path.is_symlink() else path.resolve())
    except DataError as error:
        with suppress(ConfigError), Run(location) as run:
            may_lack_commits = not run.access.run_directory and operator.describe_recovery(run.store)
            saved_count = sum(bool(record.commit) for record in run.read_commit_records().values())
            if run.job.checkpoint_path and saved_count == run.plan.stage_count:
                logger.warning("The run continues from its own saved versions: %s", error)
                return None
            target = path.with_name(Path(run.job.checkpoint_path).name) if run.job.checkpoint_path else path
            if isinstance(target, Path) and not path.exists() and target.exists():
                return Checkpoint(target.resolve())
            if run.job.checkpoint_path and may_lack_commits:
                logger.warning("The run continues only if its disks have a version of every stage: %s", error)
                return None
        raise


def _activate_functions(functions: list[FunctionReference], import_paths: list[str]) -> AbstractContextManager[None]:
    frames = [frame for frame, _ in traceback.walk_stack(inspect.currentframe()) if frame.f_code.co_name == "<module>"]
    importing_names = {frame.f_globals.get("__name__") for frame in frames} - {"__main__"}
    for function in functions:
        if function.module_name == "__main__" and function.setting != "monitor.callback":
            raise ConfigError(
                f"{function} cannot be imported by a worker; name the script's module instead of __main__"
            )
        if function.module_name in importing_names:
            raise ConfigError(f'importing {function} calls Kinetic; put that call under `if __name__ == "__main__":`')
    has_factory = any(function.setting != "monitor.callback" for function in functions)
    return use_user_process(import_paths if has_factory else None)


def _require_named_factories(run: Run) -> None:
    """Whoever can write to a cluster's store controls its job record, so the job file decides which code runs."""
    if not run.access.run_directory:
        require_same_factories(run.job, load_config(run.location), "the job in the store")


def _list_callbacks(
    config: JobConfig, import_paths: list[str], on_metrics: MetricsHandler | None
) -> list[MetricsHandler]:
    name = config.monitor.callback
    return [_wrap_hook(hook) for hook in (import_callback(name, import_paths) if name else None, on_metrics) if hook]
