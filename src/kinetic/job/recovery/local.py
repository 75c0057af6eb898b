"""The recovery of a run on one machine, whose launcher reads the data directories itself."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from kinetic.config import parse_size
from kinetic.errors import KineticError
from kinetic.job.access import WORKERS_NAME
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import Job
from kinetic.job.recovery.host import ThreadedHost
from kinetic.job.recovery.rollback import restore_branch_logs
from kinetic.job.restore import read_start_state
from kinetic.protocol.host import CopyRequest, CopyResult, Records
from kinetic.protocol.procedures import StepError
from kinetic.protocol.records import WORKER_PREFIX, Member, Roster, WorkerRecord
from kinetic.protocol.recovery.coordinator import NO_ADDRESS, Coordinator
from kinetic.protocol.recovery.state import STATE_KEY, DiskReport, RecoveryStatus, decode_state
from kinetic.storage.disk import Disk, DiskReader, load_identity, read_identity
from kinetic.storage.disk_state import read_chunks
from kinetic.storage.files import FileWriter, lock_directory
from kinetic.worker.slots import Slot

T = TypeVar("T")


def list_used_directories(run_directory: Path) -> list[Path]:
    paths = sorted((run_directory / WORKERS_NAME).glob("[!.]*/"))
    return [path for path in paths if read_identity(path) or DiskReader(path).list_version_ids()]


def assign_directories(run_directory: Path, job: Job) -> dict[Path, Slot | None]:
    """The directories of replicas that the job no longer has get no slot, but may hold the only copies of a version."""
    slots: dict[Path, Slot | None] = dict.fromkeys(list_used_directories(run_directory))
    for number in range(job.plan.replica_count):
        for stage in range(job.plan.stage_count):
            slots[run_directory / WORKERS_NAME / f"{stage:04d}-{number:02d}"] = Slot(stage, number)
    return slots


class _DirectoryHost(ThreadedHost):
    """A directory's name is its address and its failure domain."""

    def __init__(self, store: FencedStore, job: Job, directories: Sequence[Path]) -> None:
        super().__init__(store)
        for directory in filter(Path.exists, directories):
            lock_directory(directory, timeout_seconds=5).close()  # A worker of a killed run may still be exiting.
        self._identities = {path.name: load_identity(path, job.run_id) for path in directories}
        record_bytes = parse_size("limits.record_bytes", job.config.limits.record_bytes)
        self._disks: Mapping[str, Disk] = {
            path.name: Disk(path, self._identities[path.name].worker_id, path.name, record_bytes)
            for path in directories
        }
        self.disk_error: OSError | None = None  # the newest

    def register_directories(self, slots: Mapping[Path, Slot | None]) -> None:
        """Write the records through which clients find the directories, unless the store has them."""
        records = self._store.list_records(WORKER_PREFIX)
        for path, slot in slots.items():
            if path.name not in self._disks or not read_identity(path):
                continue
            member = Member(self._disks[path.name].worker_id, NO_ADDRESS, path.name, slot.number if slot else 0)
            value, revision = records.get(key := WORKER_PREFIX + member.worker_id, (b"", 0))
            if not value or Path(msgspec.msgpack.decode(value, type=WorkerRecord).data_dir).name != path.name:
                record = WorkerRecord(member, slot.stage if slot else None, 0, str(path))
                self._store.swap_record(key, revision, msgspec.msgpack.encode(record))

    def restore_branch_logs(self) -> None:
        for disk in self._disks.values():
            restore_branch_logs(disk, self._store)

    def list_records(self, prefix: str, on_result: Callable[[Records | None], None]) -> None:
        """Only the workers are listed. They are not running, so the store may lack their records."""
        workers = [
            WorkerRecord(Member(disk.worker_id, name, name, 0), None, 0, "") for name, disk in self._disks.items()
        ]
        records = {prefix + worker.member.worker_id: (msgspec.msgpack.encode(worker), 0) for worker in workers}
        self._call_store(lambda: records, on_result)

    def survey_disk(
        self, address: str, epoch: int, lists_pins: bool, on_result: Callable[[DiskReport | None], None]
    ) -> None:
        def create_report() -> DiskReport:
            if epoch:  # A new directory is created only once the recovery may continue.
                self._disks[address].save_identity(self._identities[address])
            return self._disks[address].create_report(epoch, lists_pins)

        self._call_disk(create_report, on_result)

    def inspect_disk(self, address: str, on_result: Callable[[DiskReport | None], None]) -> None:
        self.survey_disk(address, 0, False, on_result)

    def write_roster(self, address: str, roster: Roster, on_result: Callable[[str | None], None]) -> None:
        self._call_disk(partial(self._disks[address].write_roster, roster), on_result)

    def copy_version(self, address: str, request: CopyRequest, on_result: Callable[[CopyResult], None]) -> None:
        def write_copy() -> CopyResult:
            if not (disk := self._disks[address]).link_version(request):
                path = self._disks[request.sources[0]].get_version_path(request.stage, request.source_id or request.id)
                with FileWriter(disk.prepare_version(request)) as writer:
                    for chunk in read_chunks(path):
                        writer.write(chunk)
                    disk.publish_version(request, writer.commit)
            return CopyResult(disk.worker_id, disk.host)

        self._call_disk(write_copy, lambda result: on_result(result or CopyResult(error=str(self.disk_error))))

    def _call_disk(self, function: Callable[[], T], on_result: Callable[[T | None], None]) -> None:
        def call_function() -> T | None:
            try:
                return function()
            except OSError as error:
                self.disk_error = error
                return None

        self._await_future(self._threads.submit(call_function), on_result)


def recover_directory(store: FencedStore, job: Job, run_directory: Path, *, accepts_loss: bool) -> RecoveryStatus:
    """Rebuild the store, unless the result has obstacles or unaccepted risks. The caller has locked `run_directory`."""
    slots = assign_directories(run_directory, job)
    directories = [path for path in slots if (identity := read_identity(path)) is None or identity.run_id == job.run_id]
    host = _DirectoryHost(store, job, directories)
    coordinator = Coordinator(
        job.plan, host, "the launcher", read_start_state=partial(read_start_state, job), is_exclusive=True
    )

    def attempt_recovery() -> int | None:
        state, revision = decode_state(store.get_records([STATE_KEY]))
        return host.run_procedure(coordinator.attempt_recovery(state, revision, coordinator.status.risks))

    try:
        host.run_procedure(coordinator.start_recovery(*decode_state(store.get_records([STATE_KEY]))))
        epoch = attempt_recovery() or (accepts_loss and attempt_recovery())
    except StepError as error:
        cause = host.store_error or host.disk_error or error
        raise KineticError(f"cannot rebuild the store of {run_directory}: {cause}") from error
    if not epoch and host.disk_error:
        raise KineticError(f"cannot rebuild the store of {run_directory}: {host.disk_error}")
    host.register_directories(slots)
    host.restore_branch_logs()
    return msgspec.structs.replace(coordinator.status, coordinator="") if epoch else coordinator.status
