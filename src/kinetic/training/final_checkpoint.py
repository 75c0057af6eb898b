"""Ensures that `checkpoints/final` holds the versions with which the job ended.

A checkpoint of that name may be an earlier export of the run, or the result of steps that a restored backup has undone.
"""

import itertools
import logging
import time
from pathlib import Path

from kinetic.errors import ConfigError, KineticError
from kinetic.job.record import Job
from kinetic.job.recovery.operator import describe_recovery
from kinetic.job.run import Run, select_parameters
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.files import sync_directory

logger = logging.getLogger(__name__)


def reject_foreign_checkpoint(path: Path, job: Job | None) -> None:
    """Raise `ConfigError` if `path` exists and is no checkpoint of the run of `job`."""
    if path.exists() and (not job or Checkpoint(path).manifest.job.run_id != job.run_id):
        raise ConfigError(f"{path} belongs to another run; move it, or use another directory than {path.parents[1]}")


def rename_superseded_checkpoint(path: Path, run: Run) -> Path | None:
    """Rename the checkpoint `path` unless it is the job's result, and return its new path.

    It waits while the store must be rebuilt, since that may lack the job's last commits.
    """
    if not path.exists() and not path.is_symlink():
        return None
    reject_foreign_checkpoint(path, run.job)
    previous_reason = None
    while path.exists():
        reason = _describe_recovery(run)  # A recovery may end or begin during the comparison.
        if _is_result(Checkpoint(path, is_lazy=True), run):
            return None
        if not (reason := reason or _describe_recovery(run)):
            break
        if reason != previous_reason:
            logger.warning("Waiting to compare %s with the job's result, since %s.", path, reason)
        previous_reason = reason
        time.sleep(run.plan.failure_timeout_seconds)
    return rename_to_superseded(path)


def _describe_recovery(run: Run) -> str | None:
    return None if run.access.run_directory else describe_recovery(run.store)


def rename_to_superseded(path: Path) -> Path:
    candidates = (path.with_name(f"superseded-{number:06d}") for number in itertools.count(1))
    new_path = path.rename(next(item for item in candidates if not item.exists() and not item.is_symlink()))
    sync_directory(path.parent)
    return new_path


def _is_result(checkpoint: Checkpoint, run: Run) -> bool:
    commit_records, entries = run.read_commit_records(), checkpoint.manifest.stages
    if not run.is_complete(commit_records) or checkpoint.manifest.microbatch_count != run.plan.microbatch_count:
        return False
    commits = {
        stage: record.commit
        for stage, record in commit_records.items()
        if record.commit and record.commit.sha256 != entries[stage].version_sha256
    }
    versions = run.fetch_versions(commits) if commits else {}
    for stage, commit in commits.items():
        if stage in versions:  # A new leader may have saved the same weights in a file with another checksum.
            parameters = select_parameters([versions[stage]])
            if parameters.keys() != set(entries[stage].parameter_names) or any(
                tensor.tobytes() != checkpoint.parameters[name].tobytes() for name, tensor in parameters.items()
            ):
                return False
        elif entries[stage].version_sha256 or entries[stage].state != commit.state:
            raise KineticError(
                f"{checkpoint.directory} was not exported from the last version of stage {stage}, and no copy of that "
                "version is reachable; start the workers (after `kinetic resume` if the job is stopped) and repeat "
                "this command"
            )
    return True
