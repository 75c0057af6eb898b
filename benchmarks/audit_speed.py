"""Times the audit of a generated 48 x 20 run: `python -m benchmarks.audit_speed DIRECTORY`.

Other processes serve the 960 disks over TLS, with each block on three of them. Together they send no more than
`--link-megabytes` a second, which stands for the client's link.
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import time
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.audit_records import create_forward_steps, write_segments
from kinetic.config import ClusterSettings, JobConfig
from kinetic.job.access import STORE_NAME, Access
from kinetic.job.record import Job
from kinetic.job.run import Run
from kinetic.monitor.audit.auditor import audit_run
from kinetic.network.credentials import compute_authority_digest, create_credentials
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import (
    JOB_KEY,
    WORKER_PREFIX,
    Commit,
    CommitRecord,
    Member,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.storage.disk import Disk
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.storage.versions import VersionService

_STAGE_COUNT, _REPLICA_COUNT, _COPY_COUNT = 48, 20, 3
_SERVER_COUNT = 4


class PacedService(VersionService):
    """Delays each answer until the shared link would have carried it."""

    def __init__(self, network, disk, link_state, bytes_per_second):
        super().__init__(network, disk)
        self._link_state, self._bytes_per_second = link_state, bytes_per_second

    async def _call_disk(self, function, *arguments):
        result = await super()._call_disk(function, *arguments)
        byte_count = len(msgspec.msgpack.encode(result))
        with self._link_state.get_lock():
            idle_at, sent_bytes = self._link_state
            idle_at = max(idle_at, time.monotonic()) + byte_count / self._bytes_per_second
            self._link_state[:] = idle_at, sent_bytes + byte_count
        await asyncio.sleep(idle_at - time.monotonic())
        return result


def create_job(directory: Path, microbatch_count: int, step_count: int) -> Job:
    create_credentials(directory / "credentials")
    plan = Plan(
        stage_count=_STAGE_COUNT,
        replica_count=_REPLICA_COUNT,
        rule="synthetic",
        first_microbatch=0,
        microbatch_count=microbatch_count,
        batch_microbatches=4,
        batches_per_step=microbatch_count // 4 // step_count,
        max_staleness_steps=2000,
        max_unsaved_steps=2000,
        buffer_bytes=1 << 30,
        durable_copies=_COPY_COUNT,
        commit_seconds=0.25,
        failure_timeout_seconds=1.5,
    )
    config = JobConfig(cluster=ClusterSettings(credentials=str(directory / "credentials")))
    digest = compute_authority_digest(directory / "credentials")
    return Job(run_id="run", config=config, plan=plan, data_fingerprint="", import_paths=[], authority_digest=digest)


def write_stage(directory: Path, plan: Plan, stage: int) -> None:
    records_directory = directory / f"{stage}-0" / "records"
    commit_id, state = write_segments(records_directory, plan, np.load(directory / "steps.npy", "r"), stage)
    worker_ids = tuple(f"{stage}-{slot}" for slot in range(_COPY_COUNT))
    for worker_id in worker_ids[1:]:
        (directory / worker_id).symlink_to(worker_ids[0])
    record = CommitRecord(commit_id.term, Member("", "", "", 0), Commit(commit_id, "", worker_ids, state))
    open_embedded_store(directory / STORE_NAME).swap_record(
        get_commit_record_key(stage), 0, msgspec.msgpack.encode(record)
    )


def serve_disks(directory: Path, job: Job, stages: range, create_service, barrier) -> None:
    async def run_services() -> None:
        store = open_embedded_store(directory / STORE_NAME)
        for stage in stages:
            for slot in range(_REPLICA_COUNT):
                worker_id = f"{stage}-{slot}"
                network = Access(job.config.cluster).create_network(job, print, lambda: None, print)
                create_service(network, Disk(directory / worker_id, worker_id, worker_id, 1 << 30))
                member = Member(worker_id, await network.listen("127.0.0.1", 0, "127.0.0.1"), worker_id, slot)
                record = WorkerRecord(member, stage, 0, "")
                store.swap_record(WORKER_PREFIX + worker_id, 0, msgspec.msgpack.encode(record))
        barrier.wait()
        await asyncio.Event().wait()

    uvloop.run(run_services())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the generated run")
    parser.add_argument("--microbatches", type=int, default=7_800_000)
    parser.add_argument("--steps", type=int, default=50_000)
    parser.add_argument("--link-megabytes", type=float, default=40)
    parser.add_argument("--processes", type=int, default=4, help="that generate the records")
    parser.add_argument("--cores", type=int, default=8, help="of the client")
    arguments = parser.parse_args()
    directory = arguments.directory.absolute()
    directory.mkdir(parents=True)
    job = create_job(directory, arguments.microbatches, arguments.steps)
    open_embedded_store(directory / STORE_NAME).swap_record(JOB_KEY, 0, msgspec.json.encode(job))
    np.save(directory / "steps.npy", create_forward_steps(job.plan))
    with multiprocessing.Pool(arguments.processes) as pool:
        pool.map(partial(write_stage, directory, job.plan), range(_STAGE_COUNT), 1)
    link_state, barrier = multiprocessing.Array("d", 2), multiprocessing.Barrier(_SERVER_COUNT + 1, timeout=300)
    create_service = partial(PacedService, link_state=link_state, bytes_per_second=1e6 * arguments.link_megabytes)
    for index in range(_SERVER_COUNT):
        server_arguments = directory, job, range(index, _STAGE_COUNT, _SERVER_COUNT), create_service, barrier
        multiprocessing.Process(target=serve_disks, args=server_arguments, daemon=True).start()
    barrier.wait()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    with Run(directory) as run:
        run.access, started_at = Access(job.config.cluster), time.monotonic()
        report = audit_run(run)
    print(
        f"{sum(stage.record_count for stage in report.stages):,} records,"
        f" {sum(path.stat().st_size for path in directory.glob('0-0/records/*')) >> 20} MiB on the fullest disk,"
        f" {link_state[1] / 1e9:.2f} GB fetched, verified: {report.is_verified},"
        f" peak RSS {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB,"
        f" audit {time.monotonic() - started_at:.1f} s"
    )


if __name__ == "__main__":
    main()
