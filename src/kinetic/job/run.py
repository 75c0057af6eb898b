"""A client's view of a run, live or stopped, on this machine or on a cluster."""

import asyncio
import copy
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

import msgspec
import numpy as np
import uvloop
from msgspec.structs import replace

from kinetic.config import JobConfig, load_config
from kinetic.errors import ConfigError, JobNotStartedError, StoreUnavailableError
from kinetic.interfaces import Tensors
from kinetic.job.access import STORE_NAME, WORKERS_NAME, Access, add_stop_id, read_control, update_control
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job, list_import_paths, read_job, require_same_credentials
from kinetic.job.record_fetch import BlockFetcher
from kinetic.job.store_checks import require_decodable_records
from kinetic.network.network import Network
from kinetic.protocol.context import ignore_event
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, WORKER_PREFIX, Commit, CommitRecord, Control, WorkerRecord
from kinetic.protocol.version_format import compute_checksum, decode_version
from kinetic.storage.disk import DiskReader
from kinetic.storage.transfer import fetch_version

_CONCURRENT_REQUESTS_MAX = 24

T = TypeVar("T")


class UntrustedStopError(StoreUnavailableError):
    """`control` is the stored record without its stop and its failure."""

    def __init__(self, message: str, control: Control) -> None:
        super().__init__(message)
        self.control = control


class Run:
    """`location` is a run directory, or the job file of a cluster. Use one instance from one thread at a time.

    `config` holds this machine's paths, and `job.config` those of the machine that created the job.
    """

    def __init__(self, location: Path | str) -> None:
        self.location = location = Path(location).absolute()
        if (location / STORE_NAME).is_dir():
            local_config, self.access = None, Access(JobConfig().cluster, str(location))
        elif location.is_file():
            local_config = load_config(location)
            self.access = Access(local_config.cluster)
        elif (location / WORKERS_NAME).is_dir():
            raise ConfigError(f"{location} has no {STORE_NAME}/; `kinetic recover {location}` rebuilds it")
        else:
            raise ConfigError(f"{location} is neither a run directory nor a job file")
        store = self.access.open_store()
        if self.access.run_directory:
            require_decodable_records(store, location)
        job = read_job(store)[0]
        if job is None:
            store.close()
            raise JobNotStartedError(f"no job has been started for {location}")
        self.store = FencedStore(store, job, is_worker=False, on_job=self._adopt_job)
        self.job, self.plan = job, job.plan
        self._resumed_at_max = job.resumed_at
        self.config, self.import_paths = job.config, job.import_paths
        if local_config:
            data = replace(job.config.data, path=local_config.data.path)
            self.config = replace(job.config, data=data, monitor=local_config.monitor)
            self.import_paths = list_import_paths(location)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.store.close()

    def reopen(self) -> Self:
        """Return a client of the same run for another thread. The job file is not read again: it may have changed."""
        run = copy.copy(self)
        run.store = FencedStore(self.access.open_store(), self.job, is_worker=False, on_job=run._adopt_job)
        return run

    def _adopt_job(self, job: Job) -> None:
        if job.resume_id != self.job.resume_id:
            self.job, self.plan = job, job.plan
            self._resumed_at_max = max(self._resumed_at_max, job.resumed_at)

    def read_commit_revisions(self) -> dict[int, tuple[CommitRecord, int]]:
        """Return each stage's commit record and its revision, which rises with every heartbeat."""
        return {
            int(key.removeprefix(COMMIT_RECORD_PREFIX)): (
                msgspec.msgpack.decode(record.value, type=CommitRecord),
                record.revision,
            )
            for key, record in self.store.list_records(COMMIT_RECORD_PREFIX).items()
        }

    def read_commit_records(self) -> dict[int, CommitRecord]:
        return {stage: commit_record for stage, (commit_record, _) in self.read_commit_revisions().items()}

    def read_workers(self) -> dict[str, WorkerRecord]:
        return read_workers(self.store)

    def read_control(self) -> Control:
        return read_control(self.store)[0]

    def read_trusted_control(self) -> Control:
        """Raise `UntrustedStopError` for a stop or a failure that a restored store may have from before a resume."""
        control = self.read_control()
        if self.access.run_directory or not (control.is_stopped or control.failure):
            self._resumed_at_max = self.job.resumed_at  # The operator may have rolled the job back.
            return control
        is_trusted = self.store.check_trust()
        control = self.read_control()  # The workers may have cleared it before they trusted the store.
        if not (control.is_stopped or control.failure):
            return control
        # A snapshot with memory keeps the trust, but has an earlier resume than this client has seen.
        is_trusted &= self.job.resumed_at >= self._resumed_at_max
        if is_trusted or self.store.is_stop_confirmed(self.job.resume_id):
            return control
        record = f"a failure at {control.failure}" if control.failure else "a stop"
        raise UntrustedStopError(
            "the store has restarted or was restored, so it may lack a later resume; if no worker is running, "
            f"`kinetic resume` continues the run. It records {record}",
            replace(control, is_stopped=False, failure=None),
        )

    def request_stop(self) -> None:
        if not (self.access.run_directory or self.store.check_trust()):
            add_stop_id(self.store)  # First, so that no worker clears the stop.
        update_control(self.store, lambda control: replace(control, is_stopped=True, stop_count=control.stop_count + 1))
        self.store.confirm_stop(self.job.resume_id)

    def is_complete(self, commit_records: Mapping[int, CommitRecord]) -> bool:
        return is_plan_complete(self.plan, commit_records)

    def fetch_versions(self, commits: Mapping[int, Commit]) -> dict[int, Tensors]:
        """Return the verified tensors of each stage's commit. A stage with no reachable, valid copy is left out."""
        workers = self.read_workers()
        holders = {
            stage: [workers[worker_id] for worker_id in commit.locations if worker_id in workers]
            for stage, commit in commits.items()
        }
        results: Sequence[Tensors | str | None]
        if self.access.run_directory:
            results = [self._read_version(stage, commit, holders[stage]) for stage, commit in commits.items()]
        else:
            results = self.run_requests(
                partial(fetch_version, stage=stage, commit=commit, addresses=[w.member.address for w in holders[stage]])
                for stage, commit in commits.items()
            )
        return {stage: result for stage, result in zip(commits, results, strict=True) if isinstance(result, dict)}

    def fetch_segments(self, workers: Iterable[WorkerRecord]) -> Iterator[bytes]:
        """Yield the step record segments of those of `workers` that answer. Repeated blocks may be left out."""
        remaining, fetcher = list(workers), BlockFetcher()
        while True:
            yield from self._iterate_segments(remaining, fetcher)
            healthy = [worker for worker in remaining if worker.member.address not in fetcher.failed_addresses]
            if healthy == remaining:
                return
            remaining = healthy

    def _iterate_segments(self, workers: Iterable[WorkerRecord], fetcher: BlockFetcher) -> Iterator[bytes]:
        remaining = list(workers)
        cursors: list[tuple[WorkerRecord, str]] = []
        while remaining or cursors:
            while remaining and len(cursors) < _CONCURRENT_REQUESTS_MAX:
                cursors.append((remaining.pop(), ""))
            if self.access.run_directory:
                segments = [self._open_disk(worker).read_segment(after) for worker, after in cursors]
            else:
                segments = self.run_requests(
                    partial(fetcher.fetch_segment, address=worker.member.address, after=after)
                    for worker, after in cursors
                )
            cursors = [(worker, name) for (worker, _), (name, _) in zip(cursors, segments, strict=True) if name]
            yield from (data for _, data in segments if data)

    def _open_disk(self, worker: WorkerRecord) -> DiskReader:
        return DiskReader(self.location / WORKERS_NAME / Path(worker.data_dir).name)

    def _read_version(self, stage: int, commit: Commit, holders: Iterable[WorkerRecord]) -> Tensors | None:
        for worker in holders:
            with suppress(OSError):
                data = np.fromfile(self._open_disk(worker).get_version_path(stage, commit.id), np.uint8).data
                if compute_checksum(data) == commit.sha256:
                    return decode_version(data)[1]
        return None

    def run_requests(
        self, requests: Iterable[Callable[[Network], Awaitable[T]]], concurrency: int = _CONCURRENT_REQUESTS_MAX
    ) -> list[T]:
        require_same_credentials(self.job, JobConfig(cluster=self.access.cluster))

        async def run_all() -> list[T]:
            network = self.access.create_network(self.job, ignore_event, ignore_event, ignore_event)
            limit = asyncio.Semaphore(concurrency)

            async def run_request(request: Callable[[Network], Awaitable[T]]) -> T:
                async with limit:
                    return await request(network)

            try:
                return await asyncio.gather(*map(run_request, requests))
            finally:
                await network.close()

        if not _has_running_loop():
            return uvloop.run(run_all())
        with ThreadPoolExecutor(1) as executor:  # A notebook or a coroutine already runs a loop in this thread.
            return executor.submit(lambda: uvloop.run(run_all())).result()


def is_plan_complete(plan: Plan, commit_records: Mapping[int, CommitRecord]) -> bool:
    """In a restored store, a later stage's record can be older than the first stage's."""
    states = {stage: record.commit.state for stage, record in commit_records.items() if record.commit}
    return len(states) == plan.stage_count and all(
        len(decode_ids(ids)) == plan.batch_count
        for ids in (states[0].complete, *(state.applied for state in states.values()))
    )


def _has_running_loop() -> bool:
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return False
    return True


def wait_for_run(location: Path | str, wait_for: Callable[[str], None]) -> Run:
    """Open the run once the store answers and has its job. `wait_for` gets the reason, and sleeps or raises."""
    while True:
        try:
            return Run(location)
        except StoreUnavailableError as error:
            wait_for(f"the store ({error})")
        except JobNotStartedError:
            wait_for("the first worker to start the job")


def select_parameters(versions: Iterable[Tensors]) -> Tensors:
    """Return the unsplit model's parameters and buffers from the stages' version tensors."""
    return {
        name.removeprefix("model/"): tensor
        for tensors in versions
        for name, tensor in tensors.items()
        if name.startswith("model/")
    }


def read_workers(store: FencedStore) -> dict[str, WorkerRecord]:
    """Return the record of every present worker and of the last that have left, by id, oldest first."""
    return {
        key.removeprefix(WORKER_PREFIX): msgspec.msgpack.decode(record.value, type=WorkerRecord)
        for key, record in sorted(store.list_records(WORKER_PREFIX).items(), key=lambda item: item[1].revision)
    }
