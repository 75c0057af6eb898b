"""`kinetic recover`: reports what a recovery waits for, and passes the operator's decision to it."""

import time
from contextlib import closing
from pathlib import Path

import msgspec
from msgspec import Struct

from kinetic.config import JobConfig
from kinetic.errors import ConfigError, JobNotStartedError
from kinetic.job.access import STORE_NAME, WORKERS_NAME, Access
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job, read_job
from kinetic.job.recovery.job_copies import restore_job_record
from kinetic.job.recovery.local import list_used_directories, recover_directory
from kinetic.job.recovery.rollback import force_recovery
from kinetic.job.run import Run
from kinetic.job.store_checks import require_decodable_records
from kinetic.protocol.recovery.common_cut import INEXACT_RISK
from kinetic.protocol.recovery.selection import NO_VERSION_OBSTACLE
from kinetic.protocol.recovery.state import (
    ACCEPTANCE_KEY,
    STATE_KEY,
    STATUS_KEY,
    RecoveryState,
    RecoveryStatus,
    decode_state,
    decode_status,
)
from kinetic.storage.embedded_store import delete_empty_keys
from kinetic.storage.files import lock_directory

# In failure timeouts.
_SILENCE_TIMEOUTS = 6  # after this long without a change of the status, no worker is coordinating
_STABLE_TIMEOUTS = 4  # the reasons must stay the same for this long, so that workers that are restarting can report
_NO_WORKER = "no worker is coordinating it; start the workers on their data directories"
_NO_LEADER = "no stage has a leader; start the workers on their data directories, and repeat this command"


class RecoveryReport(Struct, frozen=True):
    is_recovered: bool  # whether the store is in use again, or needed no recovery
    risks: tuple[
        str, ...
    ] = ()  # why saved steps or exactness may be lost; if `is_recovered`, this call has accepted them
    obstacles: tuple[str, ...] = ()  # why the recovery cannot continue even with `accept_loss`
    saved_steps: tuple[int | None, ...] = ()  # by stage, the newest on the disks that have reported

    def describe_state(self) -> str:
        if self.obstacles == (_NO_LEADER,):
            return f"The store has not been compared with the disks, since {_NO_LEADER}."
        lines = ["The store is up to date." if self.is_recovered else "The store must be rebuilt from the disks."]
        lines += [f"It waits, since {obstacle}." for obstacle in self.obstacles]
        if any(obstacle.startswith(NO_VERSION_OBSTACLE) for obstacle in self.obstacles):
            lines.append(
                "Bring back the data directories that have it. A backup that was copied while the job ran may lack it. "
                "If none has it, start a new run from a checkpoint with `--from`."
            )
        if self.risks:
            subject = "Exactness" if self.risks == (INEXACT_RISK,) else "Saved steps"
            lines += [f"{subject} may have been lost:" if self.is_recovered else f"{subject} may be lost:"]
            lines += [f"  {risk[0].upper()}{risk[1:]}." for risk in self.risks]
        if self.saved_steps and not self.obstacles:
            steps = ", ".join("none" if step is None else str(step) for step in self.saved_steps)
            lines.append(f"The newest saved step that was found, by stage: {steps}.")
        if self.risks and not (self.is_recovered or self.obstacles):
            lines.append(
                "Bring back the missing data directories. If they are lost, `kinetic recover --accept-loss` continues "
                "from these steps, and discards any later ones."
            )
        return "\n".join(lines)


def read_stored_job(run_directory: Path) -> Job | None:
    """Return the job of a run on one machine, from a data directory if the store has lost it."""
    directories = list((run_directory / WORKERS_NAME).glob("*/"))
    if not ((run_directory / STORE_NAME).is_dir() or directories):
        return None
    delete_empty_keys(run_directory / STORE_NAME)
    with closing(Access(JobConfig().cluster, str(run_directory)).open_store()) as store:
        require_decodable_records(store, run_directory)
        restore_job_record(store, directories, None)
        return read_job(store)[0]


def recover_local_run(store: FencedStore, job: Job, run_directory: Path, *, accepts_loss: bool) -> RecoveryReport:
    status = recover_directory(store, job, run_directory, accepts_loss=accepts_loss)
    return RecoveryReport(not status.coordinator, status.risks, status.obstacles, status.saved_steps)


def recover_run(location: Path, *, accepts_loss: bool, is_forced: bool) -> RecoveryReport:
    if accepts_loss and is_forced:
        raise ConfigError("use --force first, and --accept-loss once you have read what the recovery waits for")
    if location.is_dir() and list_used_directories(location):
        with lock_directory(location, timeout_seconds=1):
            read_stored_job(location)
            with Run(location) as run:
                return recover_local_run(run.store, run.job, run.location, accepts_loss=accepts_loss)
    try:
        run = Run(location)
    except JobNotStartedError:
        return RecoveryReport(False, obstacles=("the store has no job; start the workers on their data directories",))
    with run:
        if is_forced:
            force_recovery(run.store, "the operator")
        return _follow_recovery(run, accepts_loss)


def _is_store_in_use(store: FencedStore, state: RecoveryState) -> bool:
    """`state` was just read. It is read again, since the trust may be that of a recovery which has begun since."""
    return not state.coordinator and store.check_trust() and decode_state(store.get_records([STATE_KEY]))[0] == state


def describe_recovery(store: FencedStore) -> str | None:
    """Return None unless the store is being rebuilt, or must be."""
    records = store.get_records([STATE_KEY, STATUS_KEY])
    if _is_store_in_use(store, state := decode_state(records)[0]):
        return None
    status = decode_status(records, STATUS_KEY, state)
    reasons = "; ".join((*status.obstacles, *status.risks)[:3])
    return f"the store must be rebuilt from the disks (see `kinetic recover`){reasons and f': {reasons}'}"


def _await_verification(run: Run, state: RecoveryState) -> bool:
    """Return whether the job has ended or has a leader. Workers that start may yet find that the store is behind."""

    def read_revisions() -> dict[int, int]:
        return {stage: revision for stage, (_, revision) in run.read_commit_revisions().items()}

    revisions, deadline = read_revisions(), time.monotonic() + _SILENCE_TIMEOUTS * run.plan.failure_timeout_seconds
    while time.monotonic() < deadline:
        control = run.read_control()
        is_verified = control.is_stopped or bool(control.failure) or read_revisions() != revisions
        if not _is_store_in_use(run.store, state):
            return False
        if is_verified:
            return True
        time.sleep(run.plan.heartbeat_seconds)
    return False


def _follow_recovery(run: Run, accepts_loss: bool) -> RecoveryReport:
    """Return once the recovery has ended, or waits for the same reasons for a while."""
    timeout_seconds, accepted = run.plan.failure_timeout_seconds, RecoveryStatus()
    previous_status, previous_revision, has_seen_recovery = None, None, False
    changed_at = written_at = time.monotonic()
    while True:
        records, now = run.store.get_records([STATE_KEY, STATUS_KEY, ACCEPTANCE_KEY]), time.monotonic()
        state = decode_state(records)[0]
        if _is_store_in_use(run.store, state):
            if has_seen_recovery or _await_verification(run, state):
                return RecoveryReport(True, accepted.risks, (), accepted.saved_steps)
            if _is_store_in_use(run.store, state):
                return RecoveryReport(False, obstacles=(_NO_LEADER,))
            written_at = time.monotonic()
            continue
        has_seen_recovery |= bool(state.coordinator)
        status, revision = decode_status(records, STATUS_KEY, state), records.get(STATUS_KEY, (b"", 0))[1]
        changed_at = changed_at if status == previous_status else now
        written_at = written_at if revision == previous_revision else now
        previous_status, previous_revision = status, revision
        if now - written_at > _SILENCE_TIMEOUTS * timeout_seconds:
            return RecoveryReport(False, obstacles=(_NO_WORKER,))
        if (status.risks or status.obstacles) and written_at - changed_at > _STABLE_TIMEOUTS * timeout_seconds:
            is_accepted = accepts_loss and set(status.risks) <= set(accepted.risks or status.risks)
            if status.obstacles or not is_accepted:
                return RecoveryReport(False, status.risks, status.obstacles, status.saved_steps)
            accepted, (_, revision) = status, records.get(ACCEPTANCE_KEY, (b"", 0))
            run.store.swap_record(ACCEPTANCE_KEY, revision, msgspec.json.encode(status))
        time.sleep(run.plan.heartbeat_seconds)
