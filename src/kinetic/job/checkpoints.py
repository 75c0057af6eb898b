"""Requests, awaits and exports checkpoints."""

import math
import os
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinetic.errors import KineticError, StoreUnavailableError
from kinetic.interfaces import Tensors
from kinetic.job.export_lease import ExportLease
from kinetic.job.run import Run, wait_for_run
from kinetic.paths import Location
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.records import Commit, CommitRecord
from kinetic.storage.export_directory import prepare_output, write_output

CHECKPOINT_PREFIX = "checkpoints/"
_POLL_SECONDS = 0.2
_REVISION_WAIT_SECONDS = 3.0
_RECORD_COUNT_MAX = 32  # of requested checkpoints in the store


def export_checkpoint(
    source: Path | Run,
    output_directory: Location,
    *,
    is_final: bool = False,
    timeout_seconds: float | None = None,
    on_wait: Callable[[str], None] = lambda _: None,
) -> None:
    """Export a checkpoint taken after this call began, or with `is_final` the one at the end of the job.

    `source` is a run, which may be in use by another thread, or its location. `on_wait` gets the reason for waiting at
    each poll, and may raise to cancel.
    """
    if isinstance(output_directory, Path):
        output_directory = Path(os.path.realpath(output_directory))
    prepare_output(output_directory)
    started_at = time.monotonic()

    def wait_for(reason: str) -> None:
        if timeout_seconds is not None and time.monotonic() - started_at > timeout_seconds:
            raise KineticError(f"no checkpoint after {timeout_seconds:g} s: still waiting for {reason}")
        on_wait(f"waiting for {reason}")
        time.sleep(_POLL_SECONDS)

    with source.reopen() if isinstance(source, Run) else wait_for_run(source, wait_for) as run:
        with closing(ExportLease(run.store, run.plan.failure_timeout_seconds)) as lease:
            commits, versions = _fetch_cut(run, lease, is_final, wait_for)
        write_output(output_directory, run.job, commits, versions)


def _fetch_cut(
    run: Run, lease: ExportLease, is_final: bool, wait_for: Callable[[str], None]
) -> tuple[dict[int, Commit], dict[int, Tensors]]:
    unreadable_since = math.inf
    commits: dict[int, Commit] = {}
    versions: dict[int, Tensors] = {}
    revisions: dict[int, tuple[int, float]] = {}  # each commit record's revision, and when it was first seen
    first_revision = epoch = 0  # of the first stage's commit record
    saved_count, has_requested = 0, False  # an advance cut must include what all stages had saved at the request
    started_at = time.monotonic()
    while True:
        try:
            records = run.read_commit_revisions()
            commit_records = {stage: commit_record for stage, (commit_record, _) in records.items()}
            for stage, (_, revision) in records.items():
                if revisions.get(stage, (0, 0))[0] != revision:
                    revisions[stage] = revision, time.monotonic()
            is_queued = False
            # A restored store names old request numbers until the first stage's leader has rewritten its commit record.
            first_record, revision = records.get(0, (None, 0))
            first_revision = first_revision or revision
            if first_record and first_record.epoch != epoch:
                # A recovery may have dropped the pins, or the request may have the number of an earlier one.
                epoch, lease.request, has_requested = first_record.epoch, 0, False
            if not has_requested:
                saved_count = min((item.count_saved_batches() for item in commit_records.values()), default=0)
            if first_record and first_record.commit and not is_final:
                lease.skip_served_requests(first_record.commit.state.checkpoint_request)
            if run.is_complete(commit_records):
                selected = {
                    stage: commit_record.commit
                    for stage, commit_record in commit_records.items()
                    if commit_record.commit
                }
            elif not is_final and revision == first_revision and time.monotonic() - started_at < _REVISION_WAIT_SECONDS:
                time.sleep(_POLL_SECONDS)  # `wait_for` may block, which must not delay the request
                continue
            elif is_final or revision == first_revision or (is_queued := not lease.issue_request()):
                selected = {}
            else:
                cut, has_requested = first_record.find_requested_cut(lease.request) if first_record else None, True
                selected = select_pins(commit_records, cut)
                if cut and (cut < saved_count or any(item.has_missed_cut(cut) for item in commit_records.values())):
                    lease.reject_cut(cut)
                    selected = {}
            versions = {stage: tensors for stage, tensors in versions.items() if selected.get(stage) == commits[stage]}
            commits = selected
            missing = [stage for stage in range(run.plan.stage_count) if stage not in commits]
            if missing:
                _require_running(run)
                reason = (
                    "the job to finish" if is_final else _describe_stage(run, missing[0], commit_records, revisions)
                )
                if is_queued:
                    reason = f"earlier checkpoint requests, and then for {reason}"
            else:
                versions |= run.fetch_versions({stage: commits[stage] for stage in commits if stage not in versions})
                if len(versions) == len(commits):
                    try:
                        _record_manifest(run, commits, lease.request)
                    except StoreUnavailableError:  # A finished run's directory may be read-only or full.
                        if not (run.access.run_directory and run.is_complete(commit_records)):
                            raise
                    return commits, versions
                stage = min(set(commits) - set(versions))
                _require_readable(run, stage)
                reason = f"a valid copy of the pinned version of stage {stage}"
                # A pin whose disks are all gone is replaced by a new cut.
                unreadable_since = min(unreadable_since, time.monotonic())
                if time.monotonic() - unreadable_since > 4 * run.plan.failure_timeout_seconds:
                    lease.reject_cut(commits[0].state.pinned_cut)
                    unreadable_since = math.inf
        except StoreUnavailableError as error:
            reason = f"the store ({error})"
        with lease.expire_if_blocked():
            wait_for(reason)


def _require_running(run: Run) -> None:
    control = run.read_trusted_control()
    if control.failure or control.is_stopped:
        state = "has failed" if control.failure else "is stopped"
        raise KineticError(f"the job {state} before its end; a checkpoint needs running workers, so resume it first")


def _require_readable(run: Run, stage: int) -> None:
    """A version of `stage` could not be fetched. Raise if the workers have exited, since waiting cannot help then."""
    control = run.read_trusted_control()
    if not control.failure and not control.is_stopped:
        return
    if run.access.run_directory:
        raise KineticError(f"every copy of the version of stage {stage} in {run.location} is damaged or missing")
    raise KineticError(
        f"the job's workers have exited, and only their disks hold the version of stage {stage}; run `kinetic resume`, "
        "start the workers with their data directories, and repeat this command"
    )


def select_pins(commit_records: Mapping[int, CommitRecord], cut: int | None) -> dict[int, Commit]:
    """Return the pins of `cut`, for those stages that have passed it."""
    return {stage: pin for stage, commit_record in commit_records.items() if (pin := commit_record.find_pin(cut))}


def _describe_stage(
    run: Run, stage: int, commit_records: Mapping[int, CommitRecord], revisions: Mapping[int, tuple[int, float]]
) -> str:
    silent = [
        other
        for other in range(run.plan.stage_count)
        if other not in commit_records or time.monotonic() - revisions[other][1] > 2 * run.plan.failure_timeout_seconds
    ]
    if silent:
        return f"stage {silent[0]}, whose leader does not answer"
    reason = commit_records[stage].pause_reason
    return f"stage {stage} to reach the cut" + (f" (paused: {reason})" if reason else "")


def _record_manifest(run: Run, commits: Mapping[int, Commit], request: int = 0) -> None:
    """Name the checkpoint's versions in the store, where the audit checks them. A later request reuses the key."""
    state = commits[0].state
    is_pin = len(decode_ids(state.applied)) == state.pinned_cut
    key = CHECKPOINT_PREFIX + (
        f"{(request or state.checkpoint_request) % _RECORD_COUNT_MAX:02d}" if is_pin else "final"
    )
    value = msgspec.msgpack.encode([replace(commits[stage], locations=()) for stage in sorted(commits)])
    previous_value, revision = run.store.get_records([key]).get(key, (None, 0))
    if value != previous_value:
        run.store.swap_record(key, revision, value)
