"""Runs a whole job on this machine, or this machine's share of a cluster's job."""

import logging
import re
import secrets
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar

import psutil
from msgspec.structs import replace

from kinetic.config import JobConfig
from kinetic.errors import ConfigError, DataError, KineticError, StoreUnavailableError
from kinetic.job.access import SECRET_NAME, WORKERS_NAME, Access, read_control, update_control
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job, read_job, require_same_credentials
from kinetic.job.recovery.job_copies import restore_job_record
from kinetic.job.recovery.local import assign_directories, list_used_directories
from kinetic.job.recovery.operator import describe_recovery, read_stored_job, recover_local_run
from kinetic.job.recovery.rollback import read_roster
from kinetic.job.registration import (
    join_job,
    require_empty_disks,
    require_finished_job,
    require_initial_weights,
    resolve_job,
    resume_job,
    verify_signatures,
)
from kinetic.job.run import Run
from kinetic.job.user_process import get_user_process
from kinetic.network.addresses import find_advertised_host, find_failure_domain
from kinetic.protocol.evacuation import STORE_TIMEOUTS
from kinetic.protocol.records import JOB_KEY
from kinetic.protocol.zones import add_zone
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.disk import DiskReader, read_identity
from kinetic.storage.disk_state import read_disk_state
from kinetic.storage.files import create_directory, lock_directory, write_file
from kinetic.storage.store import GuardedStore, Store
from kinetic.worker.slots import SlotFinder, renew_slots
from kinetic.worker.supervisor import list_shared_modules, prepare_supervisor, start_supervisor
from kinetic.worker.worker import ExitCode, WorkerSpec
from kinetic.worker.worker_records import prune_worker_records

_LOOPBACK_HOST = "127.0.0.1"
_JOIN_TIMEOUT_SECONDS = 300.0
_JOB_RECORD_TIMEOUTS = 6
START_TIMEOUTS = 400  # a machine that checks the job for this many failure timeouts may lose its slots to spares

T = TypeVar("T")
logger = logging.getLogger(__name__)


@contextmanager
def launch_local_run(
    config: JobConfig, run_directory: Path, import_paths: list[str], checkpoint: Checkpoint | None
) -> Iterator[tuple[Run, Callable[[], None]]]:
    """Create or resume the run and start its workers. Yield it with a function that raises once the job has failed."""
    if config.cluster.store:
        raise ConfigError("the job sets cluster.store, so start `kinetic worker` on each machine instead")
    with prepare_supervisor(list_shared_modules(config.model)) as supervisor:
        yield from _run_locally(supervisor, config, run_directory.absolute(), import_paths, checkpoint)


def _run_locally(
    supervisor: "subprocess.Popen[bytes]",
    config: JobConfig,
    run_directory: Path,
    import_paths: list[str],
    checkpoint: Checkpoint | None,
) -> Iterator[tuple[Run, Callable[[], None]]]:
    stored, stop_count = read_stored_job(run_directory), 0
    if stored:
        with closing(Access(config.cluster, str(run_directory)).open_store()) as unfenced_store:
            stop_count = read_control(unfenced_store)[0].stop_count
            verified = verify_signatures(unfenced_store, stored)
    job = resolve_job(config, import_paths, verified if stored else None, checkpoint)
    create_directory(run_directory)
    access = Access(job.config.cluster, str(run_directory))
    with lock_directory(run_directory, timeout_seconds=1), closing(access.open_store()) as unfenced_store:
        current, revision = read_job(unfenced_store)
        if current != stored:
            raise ConfigError(f"{run_directory} is in use by another Kinetic process")
        if stored:
            stored_store = FencedStore(unfenced_store, stored, is_worker=True)
            if not (report := recover_local_run(stored_store, job, run_directory, accepts_loss=False)).is_recovered:
                raise DataError(f"{run_directory}: {' '.join(report.describe_state().split())}")
        else:
            require_empty_disks(list_used_directories(run_directory))
        require_initial_weights(unfenced_store, job)
        write_file(run_directory / SECRET_NAME, secrets.token_bytes(32), mode=0o600)
        job = resume_job(unfenced_store, job, revision, stop_count)
        store = FencedStore(unfenced_store, job, is_worker=True)
        slots = assign_directories(run_directory, job)
        spare_paths = [run_directory / WORKERS_NAME / f"spare-{index:02d}" for index in range(config.cluster.spares)]
        slots |= dict.fromkeys(spare_paths)
        paths = [
            *sorted((path for path, slot in slots.items() if slot), key=lambda path: slots[path] or ()),
            *spare_paths,
        ]
        indices = {path: index for index, path in enumerate(paths)}
        specs = [
            WorkerSpec(
                *(indices.get(path, 0), str(path), path.name, _LOOPBACK_HOST, _LOOPBACK_HOST),
                slot=slot,
                can_train=path in indices,
            )
            for path, slot in slots.items()
        ]
        try:
            with Run(run_directory) as run, start_supervisor(supervisor, access, job, specs):

                def check_health() -> None:
                    exit_code = supervisor.poll()
                    _raise_failure(store)
                    if read_control(store)[0].is_stopped:
                        raise KineticError("the job was stopped; run the command again to resume")
                    if exit_code is not None:
                        message = f"the workers exited with code {exit_code}; run the command again to resume"
                        if exit_code:
                            update_control(
                                store, lambda control: replace(control, failure=f"the supervisor: {message}")
                            )
                        raise KineticError(message)

                yield run, check_health
        finally:
            update_control(store, lambda control: replace(control, is_stopped=True))


class DepartureInterrupt(KeyboardInterrupt):
    """Ctrl-C or SIGTERM has ended a machine's workers, and each of them has confirmed the evacuation of its disk."""


@dataclass
class Machine:
    """This machine's share of a cluster's job. Process i uses `data_directory/i`, and `port + i` if `port` is set."""

    config: JobConfig
    data_directory: Path
    process_count: int
    stage: int | None
    port: int
    advertised_host: str | None
    failure_domain: str | None
    zone: str | None = None
    _supervisor: "subprocess.Popen[bytes] | None" = field(default=None, init=False)

    def run_workers(self, import_paths: list[str], open_checkpoint: Callable[[], Checkpoint | None]) -> None:
        """Run the workers until the job is stopped."""
        config, stage, directories = self.config, self.stage, self._list_directories()
        if not config.cluster.store:
            raise ConfigError("`kinetic worker` needs cluster.store; on one machine, use `kinetic train`")
        if not config.model.stages and not config.model.factory:
            raise ConfigError("a cluster's job needs model.stages")
        if self.zone is not None and not re.fullmatch(r"[\w.:/-]{1,63}", self.zone):
            raise ConfigError(f"--zone is {self.zone!r}; expected 1 to 63 letters, digits or characters of `_.:/-`")
        if config.cluster.durable_zones > 1 and not self.zone:
            raise ConfigError(f"cluster.durable_zones={config.cluster.durable_zones} needs --zone on every machine")
        access = Access(config.cluster)
        access.load_tls()
        with (
            prepare_supervisor(list_shared_modules(config.model)) as supervisor,
            closing(access.open_store()) as unfenced_store,
            ExitStack() as startup,
        ):
            had_outage = _wait_for_store(unfenced_store)
            _retry_store(lambda: restore_job_record(unfenced_store, directories, config.cluster.store))
            if had_outage:
                _wait_for_job_record(unfenced_store, config)
            if not _has_roster(directories):
                _retry_store(lambda: _require_confirmed_stop(unfenced_store))
            checkpoint = _retry_store(open_checkpoint)  # The job record shows whether it is still needed.
            startup.enter_context(_retry_store(lambda: _announce_start(unfenced_store, config, directories, stage)))
            can_train, deferred_error = True, None
            try:
                job = _retry_store(lambda: join_job(unfenced_store, config, import_paths, checkpoint, directories))
            except DataError as error:
                recovering_job = _retry_store(lambda: _find_recovering_job(unfenced_store, directories))
                can_train, deferred_error = False, error if recovering_job else None
                job = recovering_job or require_finished_job(unfenced_store, error)
                job = replace(job, config=config, import_paths=import_paths)
            store = FencedStore(unfenced_store, job, is_worker=True)
            if stage is not None and not 0 <= stage < job.plan.stage_count:
                raise ConfigError(f"--stage is {stage}; the job has stages 0 to {job.plan.stage_count - 1}")
            if _retry_store(lambda: read_control(store))[0].is_stopped:
                self._confirm_stop(store, job)
                _raise_failure(store)
                logger.warning(
                    "The job is stopped, so no worker was started. To continue it, run `kinetic resume` first."
                )
                return
            if not all(map(read_identity, directories)):  # Each new directory adds a record.
                with suppress(StoreUnavailableError):
                    prune_worker_records(store, job.plan)
            job_record = _retry_store(lambda: store.get_records([JOB_KEY]))[JOB_KEY].value
            specs = self._create_specs(directories, can_train=can_train)
            specs = [replace(spec, job_record=job_record) for spec in specs]
            with start_supervisor(supervisor, access, job, specs):
                self._supervisor = supervisor
                if user_process := get_user_process():
                    user_process.close()  # The workers need its memory.
                while supervisor.poll() is None and not psutil.Process(supervisor.pid).children():
                    time.sleep(job.plan.heartbeat_seconds)
                startup.close()  # From now on, each worker renews its own slot.
                if deferred_error:
                    _require_finished_job_after_recovery(store, supervisor, deferred_error, job.plan.heartbeat_seconds)
                if (exit_code := supervisor.wait()) not in (ExitCode.STOPPED, ExitCode.EVACUATED):
                    self._confirm_stop(store, job)
                    _raise_failure(store)
                    raise KineticError(f"the workers exited with code {exit_code}")

    def _confirm_stop(self, store: FencedStore, job: Job) -> None:
        """Tell the clients of a restarted etcd that this machine's data directories know of no later resume."""
        with suppress(KineticError):
            control = read_control(store)[0]
            if (control.is_stopped or control.failure) and (roster := read_roster(store)):
                worker_ids = {item.worker_id for item in map(read_identity, self._list_directories()) if item}
                store.confirm_stop_for_disks(job.resume_id, worker_ids, roster.hosts)

    @contextmanager
    def evacuate_on_interrupt(self) -> Iterator[None]:
        """Turn a `KeyboardInterrupt` into `DepartureInterrupt`, or into `KineticError` if a disk is not evacuated."""
        try:
            yield
        except KeyboardInterrupt:
            exit_code = self._supervisor.returncode if self._supervisor else None
            reason = "a worker has not confirmed it"
            if exit_code == ExitCode.EVACUATED and self._list_unused_directories():
                exit_code = None
            # SIGKILL follows a second interrupt. In the remaining cases, some worker has not tried to evacuate.
            if exit_code not in (ExitCode.EVACUATED, ExitCode.NOT_EVACUATED, -signal.SIGKILL):
                try:
                    exit_code = self._evacuate_disks()
                except (KineticError, KeyboardInterrupt) as error:
                    reason = str(error) or reason
            if exit_code == ExitCode.EVACUATED:
                raise DepartureInterrupt from None
            message = f"the saved versions in {self.data_directory} may not have been moved ({reason})"
            raise KineticError(f"{message}; keep this data directory") from None

    def _evacuate_disks(self) -> int:
        """Return the exit code of workers that only leave. They run no user code, so the job needs no check."""
        directories = [*self._list_directories(), *self._list_unused_directories()]
        if not any(map(_has_saved_data, directories)):
            return ExitCode.EVACUATED
        access = Access(self.config.cluster)
        with closing(access.open_store()) as store:

            def restore_job() -> Job | None:
                restore_job_record(store, directories, self.config.cluster.store)
                return read_job(store)[0]

            job = _retry_store(restore_job, STORE_TIMEOUTS * _get_failure_timeout(self.config))
        if not job:
            raise ConfigError("the store has no job")
        require_same_credentials(job, self.config)
        specs = self._create_specs(directories, is_leaving=True)
        with prepare_supervisor() as supervisor, start_supervisor(supervisor, access, job, specs):
            return supervisor.wait()

    def _list_directories(self) -> list[Path]:
        return [self.data_directory.absolute() / str(index) for index in range(self.process_count)]

    def _list_unused_directories(self) -> list[Path]:
        """Return the directories with saved data that remain from a start with a higher `process_count`."""
        paths = set(self.data_directory.absolute().glob("*/")) - set(self._list_directories())
        return sorted(path for path in paths if path.name.isdecimal() and _has_saved_data(path))

    def _create_specs(
        self, directories: list[Path], *, can_train: bool = True, is_leaving: bool = False
    ) -> list[WorkerSpec]:
        store_url = self.config.cluster.store or ""
        host = self.advertised_host or find_advertised_host(store_url)
        bind_host = host if not self.advertised_host else "::" if ":" in host else "0.0.0.0"
        domain = add_zone(self.failure_domain or find_failure_domain(store_url), self.zone)
        create_spec = partial(WorkerSpec, stage=self.stage, can_train=can_train, is_leaving=is_leaving)
        return [
            create_spec(index, str(path), domain, bind_host, host, self.port + index if self.port else 0)
            for index, path in enumerate(directories)
        ]


def _has_saved_data(directory: Path) -> bool:
    disk = DiskReader(directory)
    return bool(disk.list_version_ids() or disk.list_segments() or disk.list_missed_stages())


def _has_roster(directories: list[Path]) -> bool:
    """Return whether one of `directories` has served a stage, unlike a spare's or a new one."""
    return any(state and state.roster for state in map(read_disk_state, directories))


def _find_recovering_job(unfenced_store: GuardedStore, directories: list[Path]) -> Job | None:
    """Return the stored job if only a recovery, which may need `directories`, can show whether it has finished."""
    if not (_has_roster(directories) and (job := read_job(unfenced_store)[0])):
        return None
    return job if describe_recovery(FencedStore(unfenced_store, job, is_worker=True)) else None


def _require_finished_job_after_recovery(
    store: FencedStore, supervisor: "subprocess.Popen[bytes]", error: DataError, poll_seconds: float
) -> None:
    """Raise `error` unless the rebuilt store shows a finished job, or the workers exit first."""
    logger.warning("The workers only rebuild the store, since: %s", error)
    while supervisor.poll() is None:
        with suppress(StoreUnavailableError):
            if not describe_recovery(store):
                require_finished_job(store, error)
                return
        time.sleep(poll_seconds)


def _require_confirmed_stop(unfenced_store: GuardedStore) -> None:
    """Raise `StoreUnavailableError` for a stop that a restored store may have from before a resume."""
    if not (read_control(unfenced_store)[0].is_stopped and (job := read_job(unfenced_store)[0])):
        return
    store = FencedStore(unfenced_store, job, is_worker=False)
    if not (store.check_trust() or store.is_stop_confirmed(job.resume_id)):
        raise StoreUnavailableError(
            "The store records a stop, but has restarted and may lack a later resume. Start the machines that "
            "served the stages, or run `kinetic stop` or `kinetic resume`."
        )


def _announce_start(
    unfenced_store: GuardedStore, config: JobConfig, directories: list[Path], stage: int | None
) -> AbstractContextManager[None]:
    """Return a context that keeps the slots of `directories` while the job is checked."""
    if not (job := read_job(unfenced_store)[0]):
        return nullcontext()
    require_same_credentials(job, config)
    store, slots = FencedStore(unfenced_store, job, is_worker=True), []
    for directory in directories:
        if (identity := read_identity(directory)) and identity.run_id == job.run_id:
            finder = SlotFinder(store, job.plan, identity.worker_id, stage)
            if not read_control(store)[0].is_stopped and (slot := finder.announce_start(job.resume_id)):
                slots.append((finder, slot))
    return renew_slots(job.plan, slots, START_TIMEOUTS * job.plan.failure_timeout_seconds)


def _retry_store(function: Callable[[], T], timeout_seconds: float = _JOIN_TIMEOUT_SECONDS) -> T:
    """Wait for a store that starts at the same time as the workers."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return function()
        except StoreUnavailableError as error:
            if time.monotonic() > deadline:
                raise
            logger.warning("%s", error)
            time.sleep(1)


def _wait_for_store(store: GuardedStore) -> bool:
    """Compact the store's history as soon as it answers. Return whether it was unavailable at first."""
    with suppress(StoreUnavailableError):
        store.compact_history()
        return False
    _retry_store(store.compact_history)
    return True


def _wait_for_job_record(store: Store, config: JobConfig) -> None:
    """A store may return empty from an outage. Let running workers restore their job before this one creates a run."""
    if _retry_store(lambda: read_job(store))[0]:
        return
    seconds = _JOB_RECORD_TIMEOUTS * _get_failure_timeout(config)
    logger.warning("The store has no job. A new run starts in %.0f s, unless running workers restore theirs.", seconds)
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline and not _retry_store(lambda: read_job(store))[0]:
        time.sleep(0.2)


def _get_failure_timeout(config: JobConfig) -> float:
    """Return a lower bound in seconds for a process that has not read the job's plan."""
    return max(config.cluster.failure_timeout_seconds or 0.0, 1.5)


def _raise_failure(store: Store) -> None:
    if failure := read_control(store)[0].failure:
        raise KineticError(f"the job failed at {failure}")
