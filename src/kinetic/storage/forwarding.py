"""A chain of disks, each of which pulls a large version from the previous one while that is still receiving it.

The leader then sends a commit once. A disk that has not got the whole file from its peer in twice a copy's usual time
pulls the rest from the leader, so a slow or dead peer delays its copy only by that time.
"""

import asyncio
import time
from collections import deque
from collections.abc import AsyncGenerator, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from kinetic.network.network import Network
from kinetic.protocol.records import CommitId
from kinetic.storage.transfer import Channel, OpenIncoming, TransferError, WriteVersion, open_channel

FORWARDED_BYTES_MIN = 32 << 20  # A smaller file gains less than the link to the peer costs.
_TIMEOUT_RATIO = 2


class CopyChain:
    """A leader's running copies of one stage's large versions to other workers."""

    def __init__(self) -> None:
        self._copies: list[tuple[CommitId, str]] = []  # with their disks' addresses, oldest first
        self._direct_seconds = deque[float](maxlen=2)  # of the previous copies without a peer

    @contextmanager
    def add_copy(self, commit_id: CommitId, address: str) -> Iterator[tuple[str, float]]:
        """Yield `WriteVersion.peer` and `peer_seconds` for the copy, which fails if the block raises."""
        peers = [other for other_id, other in self._copies if other_id == commit_id and self._direct_seconds]
        started_at = time.monotonic()
        self._copies.append((commit_id, address))
        try:
            yield (peers[-1], _TIMEOUT_RATIO * min(self._direct_seconds)) if peers else ("", 0.0)
        finally:
            self._copies.remove((commit_id, address))
        if not peers:
            self._direct_seconds.append(time.monotonic() - started_at)


class IncomingFile:
    """The progress of a version file that this disk is writing."""

    def __init__(self, byte_count: int) -> None:
        self.byte_count, self._written_bytes = byte_count, 0
        self._path, self._is_closed, self._changed = Path(), False, asyncio.Event()

    def record_write(self, path: Path, byte_count: int) -> None:
        self._path, self._written_bytes = path, self._written_bytes + byte_count
        self._changed.set()

    def close(self) -> None:
        self._is_closed = True
        self._changed.set()

    async def wait_for_chunk(self, offset: int) -> Path:
        """Return the file's temporary path once it has the chunk at `offset`."""
        while self._written_bytes <= offset:
            if self._is_closed:
                raise TransferError("this disk's own copy has failed")
            self._changed.clear()
            await self._changed.wait()
        return self._path


async def pull_version_chunks(network: Network, leader: Channel, message: WriteVersion) -> AsyncGenerator[bytes]:
    offset, deadline = 0, network.loop.time() + message.peer_seconds
    if message.peer:
        with suppress(TransferError, TimeoutError), open_channel(network, message.peer) as peer:
            peer.send(OpenIncoming(message.request.stage, message.request.id))
            chunks = peer.pull_chunks(message.byte_count)
            while offset < message.byte_count:
                async with asyncio.timeout_at(deadline):
                    data = await anext(chunks)
                offset += len(data)
                yield data
    async for data in leader.pull_chunks(message.byte_count, offset):
        yield data
