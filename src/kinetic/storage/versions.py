"""Moves version files between a leader and disks, and serves this worker's disk to other processes."""

import asyncio
import hashlib
import logging
import time
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, aclosing, contextmanager, suppress
from contextvars import Context
from functools import partial
from io import FileIO
from pathlib import Path
from typing import Any, NamedTuple, TypeVar, cast

from kinetic.interfaces import Tensors
from kinetic.network.links import SocketLink
from kinetic.network.network import Network
from kinetic.protocol.continuity import Continuity
from kinetic.protocol.host import CheckResult, CopyRequest, CopyResult
from kinetic.protocol.records import Commit, CommitId, Roster, StageState
from kinetic.protocol.recovery.state import DiskReport
from kinetic.protocol.version_format import compute_checksum, encode_version, iterate_version_parts
from kinetic.storage import transfer
from kinetic.storage.disk import Disk
from kinetic.storage.disk_state import READ_CHUNK_COUNT
from kinetic.storage.files import WRITE_BACK_BYTES, FileWriter, link_file, resolve_error_paths, write_back_range
from kinetic.storage.forwarding import FORWARDED_BYTES_MIN, CopyChain, IncomingFile, pull_version_chunks
from kinetic.storage.snapshot import Snapshot, SourceFile
from kinetic.storage.transfer import CHUNK_BYTES, Channel, TransferError, open_channel, require_checksum

# A disk counts as hung when one operation, of a few megabytes at most, takes this many failure timeouts.
_DISK_TIMEOUT_FACTOR = 8
_TIMEOUT_SLICE_COUNT = 64  # so that a pass that holds the interpreter lock uses up one slice, however long it is
_DISK_THREADS_MAX = 256  # started on demand; hung operations must leave threads for a snapshot in memory
_SNAPSHOT_BYTES_PER_TIMEOUT = 64 << 20
_SLOW_DISK_IDLE_RATIO = 50  # steps wait for a snapshot on a slow disk for at most 2% of the time
_SCRUB_TIMEOUTS = 400  # a file whose metadata is unchanged is hashed again after this many failure timeouts
_INLINE_CHECKSUM_BYTES_MAX = 256 << 10  # hashing this much takes less time than passing it to another thread

T = TypeVar("T")
logger = logging.getLogger(__name__)


class _Checksum(NamedTuple):
    sha256: str
    signature: tuple[int, int, int]  # the file's inode, size and change time before it was hashed
    expires_at: float


class VersionService:
    """Create and use it on the network's event loop. Only `create_snapshot` runs on another thread."""

    def __init__(self, network: Network, disk: Disk) -> None:
        self._network, self._disk = network, disk
        self.is_leading: Callable[[], bool] = lambda: False
        self.continuity = Continuity()  # that of the process's nodes
        self.is_leaving = False  # the process is exiting
        self.is_restarting = False  # and returns with this disk
        self.written_at = float("-inf")  # when a write to this disk last started or progressed
        self._threads = ThreadPoolExecutor(_DISK_THREADS_MAX, "disk")
        self._timeout_seconds = _DISK_TIMEOUT_FACTOR * network.failure_timeout_seconds
        self._overdue: set[Future[Any]] = set()  # disk operations that have timed out and are still running
        self._snapshots: dict[int, Snapshot] = {}  # by stage
        self._slow_until = float("-inf")
        self._cached_path: Path | None = None  # the version file that was the previous snapshot
        self._idle_channels: dict[str, Channel] = {}  # by address, so that a commit needs no handshake
        self._chains = defaultdict[int, CopyChain](CopyChain)  # by stage
        self._incoming: dict[tuple[int, CommitId], IncomingFile] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._checksums: dict[int, dict[CommitId, _Checksum | None]] = {}  # by stage, of its newest check
        for request_type in (
            transfer.WriteVersion,
            transfer.AcknowledgeVersion,
            transfer.CheckVersions,
            transfer.SurveyDisk,
            transfer.WriteRoster,
            transfer.OpenVersion,
            transfer.OpenIncoming,
            transfer.ListBlocks,
            transfer.ReadIdentity,
        ):
            network.services[request_type] = self._accept_link

    def create_snapshot(self, stage: int, commit_id: CommitId, state: StageState, tensors: Tensors) -> Snapshot:
        """Copy `tensors` once. A large version goes to the page cache, or to memory if the disk is slow or fails."""
        byte_count = sum(tensor.nbytes for tensor in tensors.values())
        if byte_count <= CHUNK_BYTES:
            data = encode_version(state, tensors)
            sha256 = compute_checksum(data) if len(data) <= _INLINE_CHECKSUM_BYTES_MAX else None
            return Snapshot(stage, commit_id, data, sha256)

        def create_file() -> SourceFile:
            path = self._disk.create_snapshot_path(stage, commit_id)
            with ExitStack() as stack:
                cached_file = None
                with suppress(FileNotFoundError):
                    cached_file = stack.enter_context(FileIO(self._cached_path)) if self._cached_path else None
                return SourceFile.create(path, iterate_version_parts(state, tensors), cached_file)

        if time.monotonic() >= self._slow_until and not self._overdue:
            future = self._threads.submit(create_file)
            seconds = self._timeout_seconds / _DISK_TIMEOUT_FACTOR * (1 + byte_count / _SNAPSHOT_BYTES_PER_TIMEOUT)
            try:
                if any(wait([future], seconds / _TIMEOUT_SLICE_COUNT).done for _ in range(_TIMEOUT_SLICE_COUNT)):
                    return Snapshot(stage, commit_id, future.result())
                future.add_done_callback(lambda done: None if done.exception() else done.result().close())
                self._slow_until = time.monotonic() + _SLOW_DISK_IDLE_RATIO * seconds
                raise TimeoutError(f"the write takes over {seconds:.3g} s")
            except OSError as error:
                error.__traceback__ = None  # With `future`, it would form a cycle that holds `tensors`.
                logger.warning("cannot write a snapshot to the data directory, so it stays in memory: %s", error)
        return Snapshot(stage, commit_id, SourceFile.create(None, iterate_version_parts(state, tensors)))

    async def publish_snapshot(self, snapshot: Snapshot) -> str:
        """Serve `snapshot` instead of the previous one of its stage, and return its SHA-256.

        If it cannot be read back, the result is empty and every copy of it fails.
        """
        if previous := self._snapshots.get(snapshot.stage):
            self.release_snapshot(previous)
        self._snapshots[snapshot.stage], content = snapshot, snapshot.content
        if isinstance(content, bytes):
            return snapshot.sha256 or await asyncio.to_thread(compute_checksum, content)
        try:
            return await self._hash_file(content)
        except OSError as error:
            if self._snapshots.get(snapshot.stage) is snapshot:
                logger.warning("cannot read a snapshot: %s", error)
                self.release_snapshot(snapshot)
            return ""

    def release_snapshot(self, snapshot: Snapshot) -> None:
        if self._snapshots.get(snapshot.stage) is snapshot:
            del self._snapshots[snapshot.stage]
        if isinstance(snapshot.content, SourceFile):
            self._threads.submit(snapshot.content.close)

    async def copy_version(self, address: str, request: CopyRequest) -> CopyResult:
        try:
            content = b"" if request.sources else self._get_snapshot_content(request)
            if address == self._network.address and await self._store_snapshot(request, content):
                return CopyResult(self._disk.worker_id, self._disk.host)
            return await self._request_copy(address, request, content)
        except OSError as error:
            return CopyResult(
                error=str(error), is_snapshot_lost=not (request.sources or request.stage in self._snapshots)
            )

    def acknowledge_version(self, address: str, stage: int, commit_id: CommitId) -> None:
        if address == self._network.address:
            self._start_task(self._record_acknowledgement(stage, commit_id))
            return
        with suppress(TransferError), self._borrow_channel(address) as channel:
            channel.send(transfer.AcknowledgeVersion(stage, commit_id))

    async def check_versions(
        self, address: str, stage: int, checksums: list[tuple[CommitId, str]]
    ) -> CheckResult | None:
        with suppress(TransferError), self._borrow_channel(address) as channel:
            channel.send(transfer.CheckVersions(stage, checksums))
            return (await channel.receive(transfer.VersionsChecked)).result
        return None

    async def survey_disk(self, address: str, epoch: int, lists_pins: bool) -> DiskReport | None:
        with suppress(TransferError), open_channel(self._network, address) as channel:
            channel.send(transfer.SurveyDisk(epoch, lists_pins))
            return (await channel.receive(transfer.DiskSurveyed)).report
        return None

    async def inspect_disk(self, address: str) -> DiskReport | None:
        with (
            suppress(TransferError),
            Channel(self._network, self._network.open_link(address, is_client=True)) as channel,
        ):
            channel.send(transfer.SurveyDisk(0, False, reads_files=False))
            return (await channel.receive(transfer.DiskSurveyed)).report
        return None

    async def write_roster(self, address: str, roster: Roster) -> str | None:
        with suppress(TransferError), open_channel(self._network, address) as channel:
            channel.send(transfer.WriteRoster(roster))
            return (await channel.receive(transfer.RosterWritten)).worker_id
        return None

    async def load_version(
        self, stage: int, commit: Commit, addresses: Sequence[str], *, is_pin: bool = False
    ) -> Tensors | str:
        own_first = sorted(addresses, key=lambda address: address != self._network.address)
        return await transfer.fetch_version(self._network, stage, commit, own_first, is_newest=not is_pin)

    def _get_snapshot_content(self, request: CopyRequest) -> bytes | SourceFile:
        if not (snapshot := self._snapshots.get(request.stage)) or snapshot.id != request.id:
            raise TransferError("the snapshot was released")
        return snapshot.content

    @contextmanager
    def _borrow_channel(self, address: str) -> Iterator[Channel]:
        """Yield a channel for one exchange, and keep it for the next unless that raises."""
        channel = self._idle_channels.pop(address, None)
        if channel is None or channel.link.is_closed:
            self._idle_channels = {key: item for key, item in self._idle_channels.items() if not item.link.is_closed}
            channel = open_channel(self._network, address)
        try:
            yield channel
            self._idle_channels.setdefault(address, channel)
        finally:
            if self._idle_channels.get(address) is not channel:
                channel.link.close()

    async def _request_copy(self, address: str, request: CopyRequest, content: bytes | SourceFile) -> CopyResult:
        with self._borrow_channel(address) as channel, ExitStack() as stack:
            if isinstance(content, bytes):
                channel.send(transfer.WriteVersion(request, len(content), content))
                reply = await channel.receive_any()
            else:
                message = transfer.WriteVersion(request, content.byte_count, b"")
                if content.byte_count >= FORWARDED_BYTES_MIN and address != self._network.address:
                    copy = self._chains[request.stage].add_copy(request.id, address)
                    message.peer, message.peer_seconds = stack.enter_context(copy)
                channel.send(message)
                reply = await self._serve_chunks(channel, content)
            if not isinstance(reply, transfer.VersionWritten):
                raise TransferError(f"expected VersionWritten, got {type(reply).__name__}")
            return CopyResult(reply.worker_id, reply.host)

    async def _hash_file(self, source: SourceFile) -> str:
        digest = hashlib.sha256()
        for offset in range(0, source.byte_count, CHUNK_BYTES):
            await self._call_thread(lambda offset: digest.update(source.read_chunk(offset)), offset)
        return digest.hexdigest()

    async def _read_checksum(self, stage: int, commit_id: CommitId) -> _Checksum | None:
        """Return None for a missing or unreadable file. An unchanged file is hashed again only now and then."""
        path, known = self._disk.get_version_path(stage, commit_id), self._checksums.get(stage, {}).get(commit_id)
        try:
            status = await self._call_disk(path.stat)
            signature = status.st_ino, status.st_size, status.st_ctime_ns
            if known and known.signature == signature and time.monotonic() < known.expires_at:
                return known
            source = await self._call_disk(SourceFile.open, path)
            try:
                sha256 = await self._hash_file(source)
            finally:
                self._threads.submit(source.close)
        except OSError:
            return None
        return _Checksum(sha256, signature, time.monotonic() + _SCRUB_TIMEOUTS * self._network.failure_timeout_seconds)

    async def _check_files(self, stage: int, expected: list[tuple[CommitId, str]]) -> CheckResult:
        checksums = {commit_id: await self._read_checksum(stage, commit_id) for commit_id, _ in expected}
        self._checksums[stage] = checksums
        actual = {(commit_id, checksum.sha256) for commit_id, checksum in checksums.items() if checksum}
        valid_ids = [item[0] for item in expected if item in actual]
        return CheckResult(self._disk.worker_id, self._disk.host, valid_ids, self.is_leaving and not self.is_restarting)

    async def _serve_chunks(self, channel: Channel, source: SourceFile, incoming: IncomingFile | None = None) -> object:
        """Answer requests for chunks, and return the first other message."""
        while isinstance(message := await channel.receive_any(), transfer.ReadChunk):
            if incoming:
                await incoming.wait_for_chunk(message.offset)
            try:
                chunk = await self._call_thread(source.read_chunk, message.offset)
            except OSError:
                for snapshot in [item for item in self._snapshots.values() if item.content is source]:
                    self.release_snapshot(snapshot)
                raise
            channel.send(transfer.ChunkRead(cast(bytes, chunk)))
        return message

    async def _store_snapshot(self, request: CopyRequest, content: bytes | SourceFile) -> bool:
        """Make this disk's copy without a transfer or a second checksum, or return False if that is not possible."""
        if isinstance(content, bytes):
            if content:
                await self._write_disk(self._disk.write_version, request, content)
            return bool(content)
        # The kernel reports a write-back error only once, so a second attempt must write a new file.
        path, content.linkable_path = content.linkable_path, None
        if path:
            await self._link_snapshot(request, path, content.byte_count)
        return path is not None

    async def _link_snapshot(self, request: CopyRequest, path: Path, byte_count: int) -> None:
        """Make the snapshot's own file this disk's copy."""

        def write_back(offset: int) -> None:
            with FileIO(path) as file:
                write_back_range(file.fileno(), offset)

        final_path = await self._write_disk(self._disk.prepare_version, request)
        for offset in range(0, byte_count, WRITE_BACK_BYTES):
            await self._write_disk(write_back, offset)
        await self._write_disk(self._disk.publish_version, request, partial(link_file, path, final_path))
        self._cached_path = final_path

    def _accept_link(self, link: SocketLink, message: object) -> None:
        self._start_task(self._serve_requests(Channel(self._network, link), message))

    async def _record_acknowledgement(self, stage: int, commit_id: CommitId) -> None:
        with suppress(OSError):  # The next write reports it.
            await self._call_disk(self._disk.record_acknowledgement, stage, commit_id)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _serve_requests(self, channel: Channel, message: object) -> None:
        with channel:
            try:
                while True:
                    try:
                        await self._serve_request(channel, message)
                    except OSError as error:
                        if isinstance(message, transfer.WriteVersion) and not channel.link.is_closed:
                            logger.warning("cannot write a version file: %s", error)
                        channel.send(transfer.TransferFailed(str(error)))
                    del message  # An idle link holds no payload.
                    message = await channel.receive_any()
            except TransferError:
                pass
            except Exception as error:
                self._network.on_error(error)

    async def _serve_request(self, channel: Channel, message: object) -> None:
        """Ignore any other message, which belongs to an exchange that has failed."""
        if isinstance(message, transfer.WriteVersion):
            if message.data:
                await self._write_disk(self._write_small_version, message.request, message.data)
            elif message.request.sources:
                await self._pull_from_sources(message.request)
            else:
                chunks = pull_version_chunks(self._network, channel, message)
                await self._write_chunks(message.request, message.byte_count, chunks)
            channel.send(transfer.VersionWritten(self._disk.worker_id, self._disk.host))
        elif isinstance(message, transfer.AcknowledgeVersion):  # The next commit does not wait for it.
            self._start_task(self._record_acknowledgement(message.stage, message.id))
        elif isinstance(message, transfer.CheckVersions):
            channel.send(transfer.VersionsChecked(await self._check_files(message.stage, message.checksums)))
        elif isinstance(message, transfer.SurveyDisk):
            create_report = partial(self._disk.create_report, reads_files=message.reads_files)
            report = await self._call_disk(create_report, message.epoch, message.lists_pins)
            report = report.add_process(self._network.epoch, self.continuity, time.monotonic())
            channel.send(transfer.DiskSurveyed(report))
        elif isinstance(message, transfer.WriteRoster):
            channel.send(transfer.RosterWritten(await self._call_disk(self._disk.write_roster, message.roster)))
        elif isinstance(message, transfer.OpenVersion):
            if message.is_newest:
                self._disk.require_newest_commit(message.stage, message.id)
            source = await self._call_disk(SourceFile.open, self._disk.get_version_path(message.stage, message.id))
            try:
                channel.send(transfer.VersionOpened(source.byte_count))
                await self._serve_chunks(channel, source)
            finally:
                self._threads.submit(source.close)
        elif isinstance(message, transfer.OpenIncoming):
            await self._forward_version(channel, self._incoming.get((message.stage, message.id)))
        elif isinstance(message, transfer.ListBlocks):
            channel.send(transfer.BlocksListed(*await self._call_disk(self._disk.list_blocks, message.after)))
        elif isinstance(message, transfer.ReadSegment):
            segment = await self._call_disk(self._disk.read_blocks, message.after, message.block_indices)
            channel.send(transfer.SegmentRead(*segment))
        elif isinstance(message, transfer.ReadIdentity):
            address = self._network.address
            channel.send(transfer.IdentityRead(self._disk.worker_id, address, self.is_leading(), self.is_leaving))

    async def _forward_version(self, channel: Channel, incoming: IncomingFile | None) -> None:
        if not incoming:
            raise TransferError("this disk is not receiving that version")
        source = await self._call_disk(SourceFile.open, await incoming.wait_for_chunk(0))
        source.byte_count = incoming.byte_count
        try:
            await self._serve_chunks(channel, source, incoming)
        finally:
            self._threads.submit(source.close)

    def _write_small_version(self, request: CopyRequest, data: bytes) -> None:
        require_checksum(compute_checksum(data), request.sha256)
        self._disk.write_version(request, data)

    async def _pull_from_sources(self, request: CopyRequest) -> None:
        if request.source_id is not None and await self._write_disk(self._disk.link_version, request):
            return
        reasons, source_id = [], request.source_id or request.id
        for address in request.sources:
            try:
                with open_channel(self._network, address) as channel:
                    byte_count = await channel.open_version(request.stage, source_id)
                    await self._write_chunks(request, byte_count, channel.pull_chunks(byte_count))
                    return
            except TransferError as error:
                reasons.append(f"{address}: {error}")
        raise TransferError("; ".join(reasons))

    async def _write_chunks(self, request: CopyRequest, byte_count: int, chunks: AsyncGenerator[bytes]) -> None:
        def store_chunk(data: bytes) -> None:
            digest.update(data)
            writer.write(data)

        def commit_file() -> None:
            require_checksum(digest.hexdigest(), request.sha256)
            self._disk.publish_version(request, writer.commit)

        digest, key = hashlib.sha256(), (request.stage, request.id)
        self._incoming[key] = incoming = IncomingFile(byte_count)
        with ExitStack() as stack:
            stack.callback(self._incoming.pop, key, None)
            stack.callback(incoming.close)
            writer = await self._write_disk(lambda: FileWriter(self._disk.prepare_version(request)))
            stack.callback(self._threads.submit, writer.close)
            async with aclosing(chunks):
                async for data in chunks:
                    await self._write_disk(store_chunk, data)
                    incoming.record_write(writer.partial_path, len(data))
            await self._write_disk(commit_file)

    async def _write_disk(self, function: Callable[..., T], *arguments: Any) -> T:
        self.written_at = time.monotonic()
        with self._disk.space.record_write_errors():
            return await self._call_disk(function, *arguments)

    async def _call_disk(self, function: Callable[..., T], *arguments: Any) -> T:
        self._require_responsive_disk()
        return await self._call_thread(function, *arguments)

    async def _call_thread(self, function: Callable[..., T], *arguments: Any) -> T:
        """The timeout restarts whenever `function` has read a further chunk, since a survey reads whole versions."""
        context, chunk_count, idle_count = Context(), 0, 0
        future = self._threads.submit(context.run, function, *arguments)
        result = asyncio.wrap_future(future)
        try:
            while idle_count < _TIMEOUT_SLICE_COUNT:
                await asyncio.wait([result], timeout=self._timeout_seconds / _TIMEOUT_SLICE_COUNT)
                if result.done():
                    with resolve_error_paths():
                        return result.result()
                previous_count, chunk_count = chunk_count, context.get(READ_CHUNK_COUNT, 0)
                idle_count = 0 if chunk_count > previous_count else idle_count + 1
            raise self._mark_overdue(future)
        finally:
            result.cancel()
            del future, result  # With an error's traceback, they would form a cycle that holds the payload.

    def _require_responsive_disk(self) -> None:
        """While an operation is overdue, refuse further ones, so that neither threads nor payloads accumulate."""
        if self._overdue:
            raise self._create_timeout_error()

    def _mark_overdue(self, future: Future[Any]) -> TimeoutError:
        self._overdue.add(future)
        future.add_done_callback(self._overdue.discard)
        return self._create_timeout_error()

    def _create_timeout_error(self) -> TimeoutError:
        return TimeoutError(
            f"the disk of worker {self._disk.worker_id} has not answered for {self._timeout_seconds:g} s"
        )
