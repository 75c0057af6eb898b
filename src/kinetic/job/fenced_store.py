"""Restricts a process's store requests to its own run, since a path or a URL may come to name another store."""

import random
import time
from collections.abc import Callable, Collection, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from functools import partial
from typing import TypeVar

from kinetic.errors import FencedError, StoreCredentialsError, StoreUnavailableError
from kinetic.job.record import Job, decode_job
from kinetic.protocol.context import ignore_event
from kinetic.protocol.host import Guard
from kinetic.protocol.records import JOB_KEY
from kinetic.protocol.recovery.state import STATE_KEY, TRUSTED_PROCESS, RecoveryState, decode_state
from kinetic.storage.store import GuardedStore, GuardError, Record

# A search for a trusted process reads `/metrics` 16 times from each untrusted member, which takes etcd about this long.
_SEARCH_SECONDS, _CONCURRENT_SEARCHES_MAX = 0.1, 32

T = TypeVar("T")


class RecoveryStartedError(FencedError):
    """The store is being rebuilt from the disks, so this worker must start again."""


def get_trust_prefix(run_id: str) -> str:
    return f"{TRUSTED_PROCESS.key}{run_id}/"


@contextmanager
def treat_rejection_as_outage() -> Iterator[None]:
    """For credentials that the store has accepted before. A replacement of etcd gets its users only after its start."""
    try:
        yield
    except StoreCredentialsError as error:
        raise StoreUnavailableError(f"{error} If it was replaced, create its users and enable them again.") from error


class FencedStore:
    """A `Store` whose every request is conditional on the job record having the run id of `job`.

    With `is_worker` it must also have its resume id. Otherwise `on_job` gets the job at first and after each resume.
    A store that lacks the job counts as unavailable, because a worker may bring it back. Another job raises
    `FencedError`.
    """

    def __init__(
        self, store: GuardedStore, job: Job, *, is_worker: bool, on_job: Callable[[Job], None] = ignore_event
    ) -> None:
        self.unfenced, self._job, self._is_worker, self._on_job = store, job, is_worker, on_job
        self._trust_prefix = get_trust_prefix(job.run_id)
        self._guards: tuple[Guard, ...] = ()
        self._state: RecoveryState | None = None
        self.on_recovery: Callable[[int], None] = ignore_event  # gets the ended epoch before `RecoveryStartedError`

    @property
    def has_epoch(self) -> bool:
        return self._state is not None

    def require_epoch(self, epoch: int | None) -> None:
        """From now on raise `RecoveryStartedError` unless the store is trusted, and has not been recovered again."""
        self._state, self._guards = None if epoch is None else RecoveryState(epoch), ()

    def get_records(self, keys: Sequence[str]) -> dict[str, Record]:
        return self._send_request(partial(self.unfenced.get_records, keys))

    def list_records(self, prefix: str) -> dict[str, Record]:
        return self._send_request(partial(self.unfenced.list_records, prefix))

    def swap_record(self, key: str, expected_revision: int, value: bytes, *guards: Guard) -> int | None:
        """An empty `value` also deletes the record."""
        revision = self._send_conditionally(partial(self.unfenced.swap_record, key, expected_revision, value), guards)
        if revision and not value:
            self.delete_record(key, revision)
        return revision

    def delete_record(self, key: str, expected_revision: int) -> None:
        self._send_request(partial(self.unfenced.delete_record, key, expected_revision))

    @treat_rejection_as_outage()
    def check_trust(self, *, asks_all: bool = False) -> bool:
        """The workers of a large job search at random times, so that the first can start a recovery for all."""
        plan = self._job.plan
        worker_count = plan.stage_count * plan.replica_count * self._is_worker
        search_at = time.monotonic() + random.random() * _SEARCH_SECONDS * (worker_count - _CONCURRENT_SEARCHES_MAX)
        while (seconds := search_at - time.monotonic()) > 0:
            with suppress(GuardError):
                self.unfenced.get_records([STATE_KEY], self._bind_guard(TRUSTED_PROCESS))
                break
            time.sleep(min(seconds, plan.failure_timeout_seconds))
        return self.unfenced.share_process_key(self._trust_prefix, asks_all=asks_all)

    def add_trust(self, guards: Sequence[Guard]) -> bool:
        def add_key(*all_guards: Guard) -> bool:
            self.unfenced.add_process_key(self._trust_prefix, *all_guards)
            return True

        return bool(self._send_conditionally(add_key, guards))

    def confirm_stop(self, resume_id: str) -> None:
        """Let clients believe the stop or the failure of `resume_id` in an untrusted process of the store."""
        if not self.check_trust():
            self._send_request(partial(self.unfenced.add_process_key, self._get_stop_prefix(resume_id)))

    def confirm_stop_for_disks(self, resume_id: str, worker_ids: Set[str], roster_ids: Collection[str]) -> None:
        """Call `confirm_stop` once all of `roster_ids` have been among `worker_ids`. Any one may know of a resume."""
        if worker_ids.isdisjoint(roster_ids) or self.check_trust():
            return
        prefixes = {name: f"{self._get_stop_prefix(resume_id)}{name}/" for name in roster_ids}
        for worker_id in prefixes.keys() & worker_ids:
            self._send_request(partial(self.unfenced.add_process_key, prefixes[worker_id]))
        if all(self.unfenced.share_process_key(prefix, asks_all=False) for prefix in prefixes.values()):
            self.confirm_stop(resume_id)

    @treat_rejection_as_outage()
    def is_stop_confirmed(self, resume_id: str) -> bool:
        return self.unfenced.share_process_key(self._get_stop_prefix(resume_id), asks_all=False)

    def compact_history(self) -> None:
        self.unfenced.compact_history()

    def close(self) -> None:
        self.unfenced.close()

    def _get_stop_prefix(self, resume_id: str) -> str:
        return f"{self._trust_prefix}stops/{resume_id}/"

    def _send_request(self, request: Callable[..., T]) -> T:
        was_rejected = False
        while True:
            try:
                guards = self._guards = self._guards or self._read_guards()
                return request(*guards)
            except RecoveryStartedError:
                if state := self._state:
                    self.on_recovery(state.epoch)
                raise
            except GuardError:
                self._guards = ()
            except StoreCredentialsError:
                if was_rejected:  # The store has accepted the read of the guards, so the user lacks a permission.
                    raise
                self._guards, was_rejected = (), True

    def _send_conditionally(self, request: Callable[..., T], guards: Sequence[Guard]) -> T | None:
        """Return None if one of the caller's `guards` does not hold."""

        def send_request(*own_guards: Guard) -> T | None:
            try:
                return request(*own_guards, *map(self._bind_guard, guards))
            except GuardError:
                self.unfenced.get_records([STATE_KEY], *own_guards)  # raises if it was one of these
                if guards:
                    return None
                raise

        return self._send_request(send_request)

    def _bind_guard(self, guard: Guard) -> Guard:
        return guard._replace(key=self._trust_prefix) if guard.is_per_process else guard

    @treat_rejection_as_outage()
    def _read_guards(self) -> tuple[Guard, ...]:
        run_id, records = self._job.run_id, self.unfenced.get_records([JOB_KEY, STATE_KEY])
        stored = decode_job(records[JOB_KEY].value) if JOB_KEY in records else None
        if stored and stored.run_id != run_id:
            message = f"the store now holds run {stored.run_id}, but this process belongs to run {run_id}."
            if not self._is_worker:
                raise FencedError(f"{message} Start the command again to use run {stored.run_id}.")
            raise FencedError(
                f"{message} To continue run {run_id} and discard the other, stop the workers of the other run, move "
                "their data directories away, delete the job's keys in the store, and start a machine that has a data "
                "directory of this run first."
            )
        if not stored or (self._is_worker and stored.resumed_at < self._job.resumed_at):
            message = f"The store has lost the job record of run {run_id}, which its workers write again."
            raise (RecoveryStartedError if self._state else StoreUnavailableError)(message)
        if self._is_worker and stored.resume_id != self._job.resume_id:
            raise FencedError(
                "the job was resumed after this worker started; start the worker again with the current job file"
            )
        self._on_job(stored)
        job_guard = Guard(JOB_KEY, records[JOB_KEY].value.partition(b'"config"')[0])  # both ids precede that field
        if not self._state:
            return (job_guard,)
        if STATE_KEY not in records or decode_state(records)[0] != self._state or not self.check_trust():
            raise RecoveryStartedError("The store may have lost records, and is rebuilt from the disks.")
        return job_guard, self._state.guard, self._bind_guard(TRUSTED_PROCESS)
