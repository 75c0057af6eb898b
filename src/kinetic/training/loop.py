"""Follows a job until it completes, fails or stops early, and returns the checkpoint that is its result."""

import logging
import math
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from kinetic.errors import KineticError, StoreUnavailableError
from kinetic.job import checkpoints
from kinetic.job.access import update_control
from kinetic.job.run import Run
from kinetic.monitor.outputs.checkpoint_list import CHECKPOINTS_NAME
from kinetic.monitor.status.observer import is_job_complete
from kinetic.training.scores import FINAL_NAME
from kinetic.training.service import MonitorService
from kinetic.worker.launcher import START_TIMEOUTS

FINAL_CHECKPOINT_PATH = Path(CHECKPOINTS_NAME, FINAL_NAME)
_POLL_SECONDS = 0.1
_FINAL_EXPORT_TIMEOUT_SECONDS = 60.0
_STORE_OUTAGE_SECONDS_MAX = 60.0  # of a run directory, as on a network file system

logger = logging.getLogger(__name__)


def follow_local_run(
    run: Run,
    service: MonitorService,
    run_directory: Path,
    check_health: Callable[[], None],
    on_poll: Callable[[Run], None],
) -> Path:
    outage_deadline = math.inf
    while True:
        try:
            if is_job_complete(run):
                break
            if service.should_stop_early():
                return service.conclude_early()
            _check_local_run(run, service, check_health)
            service.poll_run()
            on_poll(run)
            outage_deadline = math.inf
        except StoreUnavailableError as error:
            if time.monotonic() > outage_deadline or not _is_transient(error):
                raise
            if outage_deadline == math.inf:
                logger.warning("%s", error)
                outage_deadline = time.monotonic() + _STORE_OUTAGE_SECONDS_MAX
        time.sleep(_POLL_SECONDS)
    service.poll_run(is_final=True)
    on_poll(run)
    return _finish_run(run, service, run_directory, _FINAL_EXPORT_TIMEOUT_SECONDS)


def _check_local_run(run: Run, service: MonitorService, check_health: Callable[[], None]) -> None:
    try:
        check_health()
    except KineticError:
        if failure := run.read_control().failure:
            raise service.conclude_failure(failure) from None
        raise


def _is_transient(error: StoreUnavailableError) -> bool:
    """A store that was deleted or moved does not return."""
    return isinstance(error.__cause__, OSError) and not isinstance(error.__cause__, FileNotFoundError)


def follow_cluster_job(run: Run, service: MonitorService, output_directory: Path) -> Path:
    is_stopping_early = False
    while not service.status.is_complete:
        is_stopping_early = is_stopping_early or service.should_stop_early()
        try:
            if is_stopping_early:
                update_control(run.store, lambda control: replace(control, is_stopped=True))
                return service.conclude_early()
            if service.status.state == "failed":
                raise service.conclude_failure(service.status.reason or "")
            if service.status.state == "stopped":
                if service.has_stopped_early():
                    return service.conclude_early()
                raise KineticError(f"the job is stopped: {service.status.reason}")
            service.poll_run()
        except StoreUnavailableError as error:
            logger.warning("%s", error)
        time.sleep(_POLL_SECONDS)
    start_seconds = START_TIMEOUTS * run.plan.failure_timeout_seconds  # the workers may still be checking the job
    return _finish_run(run, service, output_directory, start_seconds + _FINAL_EXPORT_TIMEOUT_SECONDS)


def _finish_run(run: Run, service: MonitorService, output_directory: Path, timeout_seconds: float) -> Path:
    directory = output_directory / FINAL_CHECKPOINT_PATH
    have_tasks_ended = service.cancel_tasks()
    service.rename_superseded_result()
    if not directory.exists():
        checkpoints.export_checkpoint(run, directory, is_final=True, timeout_seconds=timeout_seconds)
    if not have_tasks_ended:
        logger.warning("%s is written. Waiting for an evaluation or checkpoint that is still running.", directory)
    service.conclude_run()
    return directory
