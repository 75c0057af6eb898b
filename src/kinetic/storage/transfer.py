"""The messages with which files move between processes, and the receiving side of a transfer.

A link carries one exchange at a time. The receiver pulls chunks, and keeps a window of requests outstanding. Neither
side has a timer for its peer: the link closes if the peer is silent, and a peer whose disk hangs says so.
"""

import asyncio
import hashlib
from collections.abc import AsyncGenerator, Sequence
from typing import Any, Self, TypeVar

from msgspec import Struct

from kinetic.interfaces import Tensors
from kinetic.network.framing import allocate_buffer
from kinetic.network.links import SocketLink
from kinetic.network.network import Network
from kinetic.protocol.context import ignore_event
from kinetic.protocol.host import CheckResult, CopyRequest
from kinetic.protocol.records import Commit, CommitId, Roster
from kinetic.protocol.recovery.state import DiskReport
from kinetic.protocol.version_format import decode_version

CHUNK_BYTES = 4 << 20
_WINDOW_CHUNKS = 4

T = TypeVar("T")


class _Message(Struct, array_like=True, tag=True, gc=False):
    pass


class WriteVersion(_Message):
    """Without `request.sources`, the sender serves the file on this link, unless `data` already holds all of it."""

    request: CopyRequest
    byte_count: int
    data: bytes
    peer: str = ""  # the address of a disk that is receiving the same file; see `forwarding`
    peer_seconds: float = 0.0  # the time after which the receiver pulls the rest from the sender


class VersionWritten(_Message):
    worker_id: str
    host: str


class AcknowledgeVersion(_Message):
    """The store has acknowledged this commit. It has no reply."""

    stage: int
    id: CommitId


class CheckVersions(_Message):
    stage: int
    checksums: list[tuple[CommitId, str]]


class VersionsChecked(_Message):
    result: CheckResult


class SurveyDisk(_Message):
    epoch: int
    lists_pins: bool
    reads_files: bool = True


class DiskSurveyed(_Message):
    report: DiskReport


class WriteRoster(_Message):
    roster: Roster


class RosterWritten(_Message):
    worker_id: str


class OpenVersion(_Message):
    stage: int
    id: CommitId
    is_newest: bool = False  # a leader will continue from it, so a disk that knows a later commit refuses


class OpenIncoming(_Message):
    """Precedes requests for the chunks of a file that the receiver is still writing. It has no reply."""

    stage: int
    id: CommitId


class VersionOpened(_Message):
    byte_count: int


class ReadChunk(_Message):
    offset: int


class ChunkRead(_Message):
    data: bytes


class ListBlocks(_Message):
    """Asks about the first step record segment whose name sorts after `after`."""

    after: str


class BlocksListed(_Message):
    name: str | None
    digests: list[bytes]


class ReadSegment(_Message):
    after: str
    block_indices: list[int]


class SegmentRead(_Message):
    name: str | None
    data: bytes


class OfferBlocks(_Message):
    """Names step record blocks that the sender has. The reply is `BlocksMissing`, as it is to `WriteBlocks`."""

    stage: int
    ids: bytes


class WriteBlocks(_Message):
    stage: int
    format_version: int
    blocks: list[bytes]


class BlocksMissing(_Message):
    log_id: str  # names the worker, and changes whenever it may have lost blocks
    ids: bytes


class ReadIdentity(_Message):
    pass


class IdentityRead(_Message):
    worker_id: str
    address: str  # the advertised one, which may differ from the one that was dialed
    is_leading: bool  # it may still have steps to save
    is_leaving: bool = False  # it exits once they are saved


class StartTrace(_Message):
    """The reply is `ClockRead`. Without `seconds`, nothing is recorded."""

    trace_id: str = ""
    start_at: float = 0.0  # on the receiver's monotonic clock
    seconds: float = 0.0
    event_count_max: int = 0


class ClockRead(_Message):
    now: float


class FetchTrace(_Message):
    trace_id: str


class TraceEvent(Struct, array_like=True, gc=False):
    track: str
    name: str
    stage: int | None
    index: int | None  # a batch, a step, or a gradient's ticket
    started_at: float
    ended_at: float = 0.0  # 0 while it lasts
    processor_seconds: float = 0.0
    peer: str | None = None
    byte_count: int | None = None


class TraceFetched(_Message):
    events: list[TraceEvent]
    stopped_at: float
    is_truncated: bool


class TransferFailed(_Message):
    """Ends the exchange. Its receiver closes the link."""

    reason: str


TransferMessage = (
    WriteVersion
    | VersionWritten
    | AcknowledgeVersion
    | CheckVersions
    | VersionsChecked
    | SurveyDisk
    | DiskSurveyed
    | WriteRoster
    | RosterWritten
    | OpenVersion
    | OpenIncoming
    | VersionOpened
    | ReadChunk
    | ChunkRead
    | ListBlocks
    | BlocksListed
    | ReadSegment
    | SegmentRead
    | OfferBlocks
    | WriteBlocks
    | BlocksMissing
    | ReadIdentity
    | IdentityRead
    | StartTrace
    | ClockRead
    | FetchTrace
    | TraceFetched
    | TransferFailed
)


class TransferError(OSError):
    """A link closed, a disk failed, or a file is damaged."""


class Channel:
    """A link for use in a coroutine."""

    def __init__(self, network: Network, link: SocketLink) -> None:
        self._network, self.link = network, link
        self._messages: asyncio.Queue[Any] = asyncio.Queue()
        link.on_message, link.on_event = self._messages.put_nowait, ignore_event
        link.on_close = lambda: self._messages.put_nowait(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.link.close()

    def send(self, message: TransferMessage) -> None:
        self.link.send(message)
        self._network.flush()

    async def receive_any(self) -> Any:
        message = None if self.link.is_closed and self._messages.empty() else await self._messages.get()
        if message is None:
            raise TransferError(f"the link closed ({self.link.close_reason})")
        if isinstance(message, TransferFailed):
            raise TransferError(message.reason)
        return message

    async def receive(self, message_type: type[T]) -> T:
        message = await self.receive_any()
        if not isinstance(message, message_type):
            raise TransferError(f"expected {message_type.__name__}, got {type(message).__name__}")
        return message

    async def open_version(self, stage: int, commit_id: CommitId, *, is_newest: bool = False) -> int:
        """Return the size of the peer's file, which can then be pulled even if the peer deletes it."""
        self.send(OpenVersion(stage, commit_id, is_newest))
        return (await self.receive(VersionOpened)).byte_count

    async def pull_chunks(self, byte_count: int, start: int = 0) -> AsyncGenerator[bytes]:
        offsets = range(start, byte_count, CHUNK_BYTES)
        for offset in offsets[:_WINDOW_CHUNKS]:
            self.send(ReadChunk(offset))
        for index, offset in enumerate(offsets):
            data = (await self.receive(ChunkRead)).data
            if len(data) != min(CHUNK_BYTES, byte_count - offset):
                raise TransferError(f"the chunk at byte {offset} of {byte_count} has {len(data)} bytes")
            yield data
            if index + _WINDOW_CHUNKS < len(offsets):
                self.send(ReadChunk(offsets[index + _WINDOW_CHUNKS]))


def open_channel(network: Network, address: str) -> Channel:
    return Channel(network, network.open_link(address))


def require_checksum(actual: str, expected: str) -> None:
    if actual != expected:
        raise TransferError(f"the file is damaged: its SHA-256 is {actual}, expected {expected}")


async def fetch_version(
    network: Network, stage: int, commit: Commit, addresses: Sequence[str], *, is_newest: bool = False
) -> Tensors | str:
    """Return the verified tensors from the first of `addresses` that has them, or the reason why none does."""
    reasons = []
    for address in addresses:
        try:
            with open_channel(network, address) as channel:
                byte_count = await channel.open_version(stage, commit.id, is_newest=is_newest)
                return await _pull_tensors(channel, byte_count, commit)
        except TransferError as error:
            reasons.append(f"{address}: {error}")
    return "; ".join(reasons) or "no worker with a copy is known"


async def _pull_tensors(channel: Channel, byte_count: int, commit: Commit) -> Tensors:
    buffer, digest = allocate_buffer(byte_count), hashlib.sha256()

    def store_chunk(offset: int, data: bytes) -> None:
        buffer[offset : offset + len(data)] = data
        digest.update(data)

    offset = 0
    async for data in channel.pull_chunks(len(buffer)):
        await asyncio.to_thread(store_chunk, offset, data)
        offset += len(data)
    require_checksum(digest.hexdigest(), commit.sha256)
    return decode_version(buffer)[1]


async def fetch_identity(network: Network, address: str) -> IdentityRead | None:
    """Return None if no process of this run answers at `address`."""
    try:
        with open_channel(network, address) as channel:
            channel.send(ReadIdentity())
            return await channel.receive(IdentityRead)
    except TransferError:
        return None


async def fetch_worker_id(network: Network, address: str) -> str | None:
    """Return the id of the worker at `address`, or None if no other process of this run answers there."""
    reply = await fetch_identity(network, address)
    return reply.worker_id if reply and reply.address != network.address else None
