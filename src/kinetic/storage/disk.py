"""A worker's data directory: its identity, the version files of any stage, and the step record log.

identity.json                    the run and worker ids
versions/identity.json           a copy, without which the version files would belong to no worker
versions/STAGE/TERM-NUMBER.safetensors
acknowledged/STAGE-TERM-NUMBER          empty; see `acknowledgements`
unlisted/STAGE-TERM-NUMBER              empty; the newest of those for which the holder table did not name this disk
missed/STAGE-TERM-NUMBER.safetensors    versions that the job lacks; only the operator deletes them
origin                           empty; its change time tells a copy of the directory
roster                           the epoch, the roster and the branch logs; see `disk_state`
job.json                         a copy of the job record
records/SEGMENT.log              a header, then blocks, each preceded by its length
"""

import errno
import hashlib
import math
import os
import re
import secrets
import struct
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO

import msgspec
from msgspec import Struct

from kinetic.errors import ConfigError, DeviceError
from kinetic.protocol.host import CopyRequest
from kinetic.protocol.lineage import (
    BranchLog,
    find_unlisted_id,
    get_commit_lineage,
    select_forked_files,
    select_incomparable_files,
    select_lost_files,
)
from kinetic.protocol.records import (
    FORMAT_VERSION,
    NO_COMMIT_ID,
    READABLE_FORMAT_VERSIONS,
    Branch,
    CommitId,
    CommitRecord,
    HolderTable,
    Lineage,
    Roster,
    StageState,
)
from kinetic.protocol.recovery.late_disks import has_conflicting_restart, has_lost_admission, select_missed_files
from kinetic.protocol.recovery.state import DiskReport
from kinetic.protocol.version_format import (
    find_acknowledged_id,
    find_logged_ids,
    select_abandoned_files,
    select_obsolete_files,
    select_unlisted_files,
)
from kinetic.storage.acknowledgements import AcknowledgementDirectory
from kinetic.storage.disk_state import (
    DiskStateFile,
    hash_file,
    read_newest_versions,
    read_pins,
    read_version_file,
    read_version_state,
)
from kinetic.storage.files import (
    PARTIAL_SUFFIX,
    FileWriter,
    create_directory,
    create_partial_path,
    link_file,
    write_all,
    write_file,
)
from kinetic.storage.space import SpaceMonitor

IDENTITY_NAME = "identity.json"
MISSED_NAME = "missed"
_IDENTITY_COPY_PATH = f"versions/{IDENTITY_NAME}"
_VERSION_SUFFIX = ".safetensors"
_VERSION_PATTERN = re.compile(r"([0-9]+)/([0-9]+)-([0-9]+)")
_SEGMENT_HEADERS = {version: f"kinetic records {version}\n".encode() for version in READABLE_FORMAT_VERSIONS}
SMALL_VERSION_BYTES = 2 << 20  # of superseded files that a disk also keeps for each stage
_FILE_BYTES_MIN = 128 << 10
_SEGMENT_BYTES_MAX = 4 << 20
_SURVEYED_RECORD_BYTES = 1 << 20  # of the newest blocks; it bounds the time of a report
_LENGTH = struct.Struct("<I")


class Identity(Struct, frozen=True):
    format_version: int
    run_id: str
    worker_id: str
    port: int = 0  # reused after a restart, so that peers reconnect without reading the store


def read_identity(directory: Path) -> Identity | None:
    problems = []
    for path in (directory / IDENTITY_NAME, directory / _IDENTITY_COPY_PATH):
        try:
            return msgspec.json.decode(path.read_bytes(), type=Identity)
        except FileNotFoundError:
            pass
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            problems.append(f"{path} is damaged ({error})")
    if problems:
        raise ConfigError(
            f"{problems[0]}; restore it from a backup, or start this worker with an empty data directory and keep "
            "this one until `kinetic status` reports no missing copy"
        )
    return None


def load_identity(directory: Path, run_id: str) -> Identity:
    """Return the directory's identity, or a new one if it is empty."""
    identity = read_identity(directory) or Identity(FORMAT_VERSION, run_id, secrets.token_hex(6))
    if identity.run_id != run_id:
        raise ConfigError(f"{directory} holds state of run {identity.run_id}, but the store holds run {run_id}")
    return identity


def write_identity(directory: Path, identity: Identity) -> None:
    data = msgspec.json.encode(identity)
    for path in (directory / IDENTITY_NAME, directory / _IDENTITY_COPY_PATH):
        if not path.exists() or path.read_bytes() != data:
            create_directory(path.parent)
            write_file(path, data)


def hash_block(block: bytes) -> bytes:
    return hashlib.sha256(block).digest()[:16]


def read_segment_version(data: bytes) -> int | None:
    return next((version for version, header in _SEGMENT_HEADERS.items() if data.startswith(header)), None)


def split_segment(data: bytes) -> Iterator[bytes]:
    """Yield a segment's encoded blocks. A last block that a crash cut short was never acknowledged and is skipped."""
    offset = len(_SEGMENT_HEADERS[version] if (version := read_segment_version(data)) else data)
    while offset + _LENGTH.size <= len(data):
        start = offset + _LENGTH.size
        offset = start + _LENGTH.unpack_from(data, offset)[0]
        if start < offset <= len(data):
            yield data[start:offset]


def _replace_blocks(segment: bytes, blocks: Iterable[bytes]) -> bytes:
    return segment[: segment.find(b"\n") + 1] + b"".join(_LENGTH.pack(len(block)) + block for block in blocks)


def _list_pin_ids(record: CommitRecord) -> list[CommitId]:
    return [pin.id for pin in record.pins]


class DiskReader:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._record_directory = directory / "records"

    def get_version_path(self, stage: int, commit_id: CommitId) -> Path:
        return self._directory / f"versions/{stage:04d}/{commit_id.term}-{commit_id.number}{_VERSION_SUFFIX}"

    def list_version_ids(self) -> list[tuple[int, CommitId]]:
        """Return the stage and commit id of each version file."""
        paths = self._directory.glob(f"versions/*/*{_VERSION_SUFFIX}")
        matches = (_VERSION_PATTERN.fullmatch(f"{path.parent.name}/{path.stem}") for path in paths)
        return [(int(match[1]), CommitId(int(match[2]), int(match[3]))) for match in matches if match]

    def read_segment(self, after: str) -> tuple[str | None, bytes]:
        """Return the name and contents of the first segment whose name sorts after `after`, if there is one."""
        for path in self.list_segments():
            if path.name > after:
                with suppress(OSError):  # The writer may have deleted it in the meantime.
                    return path.name, path.read_bytes()
        return None, b""

    def list_blocks(self, after: str) -> tuple[str | None, list[bytes]]:
        """Like `read_segment`, with the digest of each block."""
        name, data = self.read_segment(after)
        return name, [hash_block(block) for block in split_segment(data)]

    def read_blocks(self, after: str, indices: Iterable[int]) -> tuple[str | None, bytes]:
        """Like `read_segment`, with a segment of only the blocks at `indices`."""
        (name, data), selected = self.read_segment(after), set(indices)
        blocks = (block for index, block in enumerate(split_segment(data)) if index in selected)
        return name, _replace_blocks(data, blocks)

    def read_newest_blocks(self, byte_count: int, after: str = "") -> Iterator[bytes]:
        """Yield the blocks of the segments whose names sort after `after`, last first, up to `byte_count`."""
        for path in reversed([path for path in self.list_segments() if path.name > after]):
            with suppress(OSError):  # The writer may have deleted it in the meantime.
                for block in reversed(list(split_segment(path.read_bytes()))):
                    yield block
                    if (byte_count := byte_count - len(block)) <= 0:
                        return

    def list_missed_stages(self) -> list[int]:
        paths = (self._directory / MISSED_NAME).glob(f"[0-9][0-9][0-9][0-9]-*{_VERSION_SUFFIX}")
        return sorted({int(path.name[:4]) for path in paths})

    def list_segments(self) -> list[Path]:
        return sorted(path for path in self._record_directory.glob("*.log") if path.stem.isdecimal())


class Disk(DiskReader):
    """Blocking and thread-safe. No file that has a second hard link is modified, so such a backup stays as it was."""

    def __init__(self, directory: Path, worker_id: str, host: str, record_bytes: int, start_id: str = "") -> None:
        super().__init__(directory)
        self.worker_id, self.host = worker_id, host
        self.space = SpaceMonitor(directory)
        self.record_bytes = record_bytes
        self._identity: Identity | None = None
        self._log_lock = threading.Lock()
        self._segment: IO[bytes] | None = None
        self._segment_version = FORMAT_VERSION
        self._files_lock = threading.Lock()
        self._epoch_lock = threading.Lock()  # so that no deletion of a fenced term follows the fence's report
        self._files: dict[int, set[CommitId]] = {}  # by stage
        self._written_at: dict[int, float] = {}  # by stage
        self._states: dict[int, dict[CommitId, StageState]] = {}  # by stage, of the files that have been read
        self.shared_branches: dict[int, Branch] = {}  # by stage, the newest known to be in the store's branch log
        self.missed_file_count = 0  # of those that this process has moved
        self.state_file = DiskStateFile(directory, start_id)  # before any change of a stage's directory
        self.state_file.is_current |= not any((directory / name).exists() for name in (IDENTITY_NAME, "versions"))
        for pattern in ("*", "records/*", "versions/*", "versions/*/*"):
            for path in directory.glob(pattern + PARTIAL_SUFFIX):
                path.unlink()
        for stage, commit_id in self.list_version_ids():
            self._files.setdefault(stage, set()).add(commit_id)
        self._acknowledgements = AcknowledgementDirectory(directory / "acknowledged")
        self._unlisted_acknowledgements = AcknowledgementDirectory(directory / "unlisted")
        self._acknowledged_ids = {stage: self._find_acknowledged_id(stage) for stage in self._files}

    @property
    def epoch(self) -> int:
        return self.state_file.state.epoch

    def save_identity(self, identity: Identity) -> None:
        """Write `identity`, and write it again before a version file if it has been deleted."""
        self._identity = identity
        write_identity(self._directory, identity)
        self.state_file.record_origin()

    def get_acknowledged_id(self, stage: int) -> CommitId:
        """Return the newest commit of `stage` that this disk knows to be acknowledged. It does not block."""
        return self._acknowledged_ids.get(stage, NO_COMMIT_ID)

    def record_acknowledgement(self, stage: int, commit_id: CommitId, *, is_listed: bool = True) -> None:
        """Durably record that the store has named `commit_id`, if this disk has that file.

        Without `is_listed`, the holder table does not name this disk for it, as for the copy of a repair.
        """
        with self._files_lock:
            if commit_id not in (files := self._files.get(stage, set())):
                return
            self._acknowledged_ids[stage] = max(commit_id, self.get_acknowledged_id(stage))
            previous_id = self._acknowledgements.get_commit_id(stage)
            is_previous_lost = previous_id > commit_id and previous_id not in files
        if not is_listed:  # It is first, since the acknowledgement alone would prove a loss.
            self._unlisted_acknowledgements.write_commit_id(stage, commit_id)
        if is_previous_lost:  # It belongs to a history that the job has left.
            self._acknowledgements.delete_commit_id(stage)
        self._acknowledgements.write_commit_id(stage, commit_id)

    def get_branch_log(self, stage: int) -> BranchLog:
        return self.state_file.state.branch_logs.get(stage, ())

    def get_newest_branches(self, stage: int) -> BranchLog:
        """Return the branches that the newest file of `stage` names, among those that have been read."""
        states = self._states.get(stage, {}).copy()
        return lineage.branches if states and (lineage := states[max(states)].lineage) else ()

    def require_newest_commit(self, stage: int, commit_id: CommitId) -> None:
        """Refuse a leader that continues from `commit_id` although a later commit was acknowledged."""
        if commit_id < (newest_id := self.get_acknowledged_id(stage)):
            raise OSError(
                f"the later commit {newest_id.term}-{newest_id.number} of stage {stage} was acknowledged, so the "
                "leader was replaced, or the store was rolled back"
            )

    def create_report(self, epoch: int, lists_pins: bool = False, *, reads_files: bool = True) -> DiskReport:
        """Raise the disk's epoch to `epoch`, and then list and verify its files."""
        # The records are read first, so that they name no later commit than the files.
        blocks = self.read_newest_blocks(_SURVEYED_RECORD_BYTES, self.state_file.state.excluded_segment)
        logged_ids = find_logged_ids(blocks) if reads_files else {}
        with self._epoch_lock:
            state, file_ids = self.state_file.raise_epoch(epoch), self.list_version_ids()
        versions = read_newest_versions(file_ids, self.get_version_path) if reads_files else []
        pins = read_pins(file_ids, self.get_version_path) if lists_pins else ()
        files = self.state_file.is_damaged, file_ids, versions, pins
        history = state.is_restored, state.saved_steps, state.ended_epoch, self.state_file.is_current
        return DiskReport(self.worker_id, self.host, state.epoch, state.roster, *files, *history, logged_ids)

    def record_saved_steps(self, epoch: int, saved_steps: dict[int, int]) -> None:
        """Call it when `epoch` has ended. Some file systems can be rolled back under a running process."""
        paths = [self.get_version_path(*item) for item in self.get_newest_ids().items()]
        self.state_file.is_current &= all(map(os.path.exists, paths))
        self.state_file.record_saved_steps(epoch, saved_steps)

    def write_roster(self, roster: Roster) -> str:
        """Return the worker's id."""
        self.state_file.write_roster(roster)
        return self.worker_id

    def list_missed_files(
        self, roster: Roster | None, records: Mapping[int, CommitRecord]
    ) -> list[tuple[int, CommitId]]:
        """Return the stage and id of the files that may have been saved, and that the job has continued without."""

        def is_valid(stage: int, commit_id: CommitId) -> bool:
            return read_version_file(self.get_version_path(stage, commit_id)) is not None

        file_ids = self.list_version_ids() if roster else []
        if roster and not has_lost_admission(self.worker_id, self.state_file.state.roster, roster):
            file_ids = select_missed_files(roster, file_ids, is_valid, self._acknowledgements.get_commit_id)
        for stage, record in records.items():
            states = self._read_forked_states(
                stage, get_commit_lineage(record.commit), record.holders, _list_pin_ids(record)
            )
            acknowledged_id = self._acknowledgements.get_commit_id(stage)
            unlisted_id = self._find_unlisted_id(stage, record.holders)
            commit_ids = select_lost_files(states, record, acknowledged_id, unlisted_id, self.get_branch_log(stage))
            file_ids += [(stage, commit_id) for commit_id in commit_ids]
        return sorted(set(file_ids))

    def keep_missed_versions(self, roster: Roster | None, records: Mapping[int, CommitRecord]) -> None:
        """Move the versions that the job has missed out of reach of the deletions.

        `roster` shows them only until this disk takes part in the job again.
        """
        file_ids = self.list_missed_files(roster, records)
        if file_ids or has_conflicting_restart(self.state_file.state.roster, roster):
            self._exclude_log_from_reports()
        for stage, commit_id in file_ids:  # The newest may be the proof, so it is last.
            path = self.get_version_path(stage, commit_id)
            create_directory(self._directory / MISSED_NAME)
            missed_path = self._directory / MISSED_NAME / f"{stage:04d}-{path.name}"
            if missed_path.exists() and not missed_path.samefile(path):  # Two branches may have used one id.
                missed_path = missed_path.with_stem(f"{missed_path.stem}-{hash_file(path)[:8]}")
            link_file(path, missed_path)
            path.unlink()
            with self._files_lock:
                self._files[stage].discard(commit_id)
                self._acknowledged_ids[stage] = self._find_acknowledged_id(stage)
            if commit_id == self._acknowledgements.get_commit_id(stage):  # The job may use that id again.
                self._acknowledgements.delete_commit_id(stage)
            self.missed_file_count += 1

    def create_snapshot_path(self, stage: int, commit_id: CommitId) -> Path:
        """Return an unused path in an existing directory. A file that is left there is deleted at the next start."""
        path = self.get_version_path(stage, commit_id)
        create_directory(path.parent)
        return create_partial_path(path)

    def prepare_version(self, request: CopyRequest) -> Path:
        """Delete the files that `request` makes obsolete, and return the path for its file.

        Only a further copy of an acknowledged version may take the name of a file with other bytes, which is damaged.
        """
        if self._directory.exists() and not self._directory.stat().st_nlink:  # a descriptor's path outlasts it
            raise DeviceError("this worker's data directory was deleted, so it restarts with an empty one")
        if self._identity and not (self._directory / _IDENTITY_COPY_PATH).exists():
            write_identity(self._directory, self._identity)
        self._require_current_epoch(request)
        if request.lineage and self._read_forked_states(request.stage, request.lineage, request.holders, request.pins):
            raise OSError(f"this disk has saved steps of stage {request.stage} that the history of this commit lacks")
        path, confirmed_id = self.get_version_path(request.stage, request.id), request.confirmed or NO_COMMIT_ID
        if not request.sources:
            if request.id != self.get_acknowledged_id(request.stage):  # else it is a late copy of that commit
                self.require_newest_commit(request.stage, confirmed_id)
            with suppress(FileNotFoundError):
                if hash_file(path) != request.sha256:
                    raise FileExistsError(errno.EEXIST, "Another version has this commit id", str(path))
        with self._files_lock:
            self._acknowledged_ids[request.stage] = max(confirmed_id, self.get_acknowledged_id(request.stage))
            files = self._files.setdefault(request.stage, set())
            obsolete_ids = select_obsolete_files(files, request.confirmed, request.pins) if request.confirmed else []
            obsolete_ids = self._exclude_recent_small_files(request.stage, obsolete_ids)
            if not request.sources:  # only then has `confirmed_id` been checked against this disk
                obsolete_ids += select_abandoned_files(files, request.confirmed, request.id.term)
        self._delete_files(request.stage, obsolete_ids, max(request.id, confirmed_id).term)
        create_directory(path.parent)
        return path

    def publish_version(self, request: CopyRequest, link_path: Callable[[], None]) -> None:
        """`link_path` makes the file durable under its name. The block is first, for a recovery may adopt it."""
        if request.block:
            self.append_blocks([request.block])
        link_path()
        with self._files_lock:
            self._files[request.stage].add(request.id)
            self._states.get(request.stage, {}).pop(request.id, None)
            self._written_at[request.stage] = time.monotonic()
        self._require_current_epoch(request)

    def link_version(self, request: CopyRequest) -> bool:
        """Serve a recovery's `request` from this disk's own copy, or return False if it has no valid one."""
        path = self.get_version_path(request.stage, request.source_id or request.id)
        if not ((version := read_version_file(path)) and version[0] == request.sha256):
            return False
        self.publish_version(request, partial(link_file, path, self.prepare_version(request)))
        return True

    def append_blocks(self, blocks: list[bytes], format_version: int = FORMAT_VERSION) -> None:
        with self._log_lock:
            self._append_data(b"".join(_LENGTH.pack(len(block)) + block for block in blocks), format_version)

    def get_newest_ids(self) -> dict[int, CommitId]:
        """Return the newest version file of each stage that has one here. It does not block."""
        with self._files_lock:
            return {stage: max(files) for stage, files in self._files.items() if files}

    def write_version(self, request: CopyRequest, data: bytes | memoryview) -> None:
        with FileWriter(self.prepare_version(request)) as writer:
            writer.write(data)
            self.publish_version(request, writer.commit)

    def list_idle_stages(self, idle_seconds: float) -> list[int]:
        """Return the stages that have version files here, and have written none within `idle_seconds`."""
        limit = time.monotonic() - idle_seconds
        with self._files_lock:
            stages = [stage for stage, files in self._files.items() if files]
        return [stage for stage in stages if self._written_at.get(stage, -math.inf) <= limit]

    def delete_unlisted_files(self, stage: int, commit_record: CommitRecord) -> None:
        lineage = get_commit_lineage(commit_record.commit)
        if self._read_forked_states(stage, lineage, commit_record.holders, _list_pin_ids(commit_record)):
            return
        with self._files_lock:
            commit_ids = select_unlisted_files(self._files[stage], commit_record, self.worker_id)
        if commit_record.commit and self.worker_id in commit_record.commit.locations:
            commit_ids = self._exclude_recent_small_files(stage, commit_ids)
        self._delete_files(stage, commit_ids, commit_record.term)

    def _find_acknowledged_id(self, stage: int) -> CommitId:
        return find_acknowledged_id(self._files[stage], self._acknowledgements.get_commit_id(stage))

    def _find_unlisted_id(self, stage: int, holders: HolderTable | None) -> CommitId:
        commit_id = self._acknowledgements.get_commit_id(stage)
        is_listed = commit_id > self._unlisted_acknowledgements.get_commit_id(stage)
        return find_unlisted_id(holders, self.worker_id, commit_id) if is_listed else NO_COMMIT_ID

    def _read_forked_states(
        self, stage: int, saved: Lineage, holders: HolderTable | None, pin_ids: Collection[CommitId]
    ) -> dict[CommitId, StageState]:
        """Return the files that may have forked from `saved`. While there are any, `saved` justifies no deletion."""

        def select_files() -> list[CommitId]:
            log, acknowledged_id = self.get_branch_log(stage), self._acknowledgements.get_commit_id(stage)
            file_ids = select_forked_files(states, saved, acknowledged_id, self._find_unlisted_id(stage, holders), log)
            return file_ids or select_incomparable_files(states, saved, pin_ids, log)

        with self._files_lock:
            commit_ids, known = set(self._files.get(stage, ())), self._states.get(stage, {}).copy()
        get_path = partial(self.get_version_path, stage)
        states = {
            item: state for item in commit_ids if (state := known.get(item) or read_version_state(get_path(item)))
        }
        self._states[stage] = states
        if select_files():  # A damaged file proves nothing.
            states = {item: version[1] for item in commit_ids if (version := read_version_file(get_path(item)))}
            return {item: states[item] for item in select_files()}
        return {}

    def _require_current_epoch(self, request: CopyRequest) -> None:
        if self.state_file.state.is_fenced(request):
            raise OSError(
                f"a recovery has ended the terms below {self.epoch}; if the store shows none, it has gone back in time "
                "and needs `kinetic recover --force`"
            )

    def _exclude_recent_small_files(self, stage: int, obsolete_ids: list[CommitId]) -> list[CommitId]:
        """Small files may be superseded faster than a client can fetch one."""
        kept_count = SMALL_VERSION_BYTES // self._count_file_bytes(stage, obsolete_ids[-1]) if obsolete_ids else 0
        return obsolete_ids[: max(0, len(obsolete_ids) - kept_count)]

    def _delete_files(self, stage: int, commit_ids: list[CommitId], term: int) -> None:
        """Delete nothing if a recovery has fenced `term`, the source of `commit_ids`, since it may pin those files."""
        with self._epoch_lock:
            for commit_id in commit_ids if term >= self.epoch else ():
                self.get_version_path(stage, commit_id).unlink(missing_ok=True)
                with self._files_lock:
                    self._files[stage].discard(commit_id)

    def _count_file_bytes(self, stage: int, commit_id: CommitId) -> int:
        with suppress(FileNotFoundError):
            return max(_FILE_BYTES_MIN, self.get_version_path(stage, commit_id).stat().st_size)
        return _FILE_BYTES_MIN

    def _exclude_log_from_reports(self) -> None:
        """Blocks name no branch, so the ids of a history that the job has left would look like its later commits."""
        with self._log_lock:
            segment, self._segment = self._segment, None
            if segment:
                segment.close()
            if paths := self.list_segments():
                self.state_file.record_excluded_segment(paths[-1].name)

    def _append_data(self, data: bytes, format_version: int) -> None:
        # After an error the segment may end in a partial block, so it is abandoned.
        segment, self._segment = self._segment, None
        if segment and (os.fstat(segment.fileno()).st_nlink != 1 or format_version != self._segment_version):
            segment.close()
            segment = None
        segment, self._segment_version = segment or self._start_segment(format_version), format_version
        try:
            write_all(segment.fileno(), data)
            os.fdatasync(segment.fileno())
            if segment.tell() < min(_SEGMENT_BYTES_MAX, self.record_bytes // 8):
                self._segment = segment
        finally:
            if not self._segment:
                segment.close()

    def _start_segment(self, format_version: int) -> IO[bytes]:
        create_directory(self._record_directory)
        paths = self.list_segments()
        total_bytes = 0
        for path in reversed(paths):
            if total_bytes > self.record_bytes:
                path.unlink()
            else:
                total_bytes += path.stat().st_size
        path = self._record_directory / f"{int(paths[-1].stem) + 1 if paths else 0:010d}.log"
        write_file(path, _SEGMENT_HEADERS[format_version])
        return path.open("ab", buffering=0)
