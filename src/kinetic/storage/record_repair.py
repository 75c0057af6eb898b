"""Keeps a stage's step records on the disks that hold its newest version, so that they share that version's repair.

Each disk offers its blocks to those holders, and sends the ones that they lack. It needs no leader and no list of the
blocks' locations. A disk that has no version of a stage stops once the holders have all its blocks.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec

from kinetic.errors import KineticError
from kinetic.network.links import SocketLink
from kinetic.network.network import Network
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import WORKER_PREFIX, CommitId, CommitRecord, WorkerRecord, get_commit_record_key
from kinetic.storage.commit_id_set import CommitIdSet
from kinetic.storage.disk import Disk
from kinetic.storage.record_index import RecordIndex
from kinetic.storage.store import Store
from kinetic.storage.transfer import (
    BlocksMissing,
    Channel,
    OfferBlocks,
    TransferError,
    TransferFailed,
    WriteBlocks,
    open_channel,
)

_DISK_TIMEOUTS = 8  # the failure timeouts after which an operation on the log counts as hung
_EXIT_TIMEOUTS = 4  # for which a leaving worker waits for a holder's next reply

T = TypeVar("T")
logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Peer:
    """A holder of one stage's newest version."""

    is_behind: bool  # its last exchange has failed, or it has replaced a peer that was behind
    channel: Channel | None = None
    task: asyncio.Task[None] | None = None  # while an exchange runs, so that a slow peer delays no other
    started_at: float = 0.0  # of `task`
    requested_at: float = 0.0
    log_id: str = ""
    ids: CommitIdSet = field(default_factory=CommitIdSet)  # the blocks that this log is known not to need

    async def send_request(self, message: OfferBlocks | WriteBlocks) -> BlocksMissing:
        assert self.channel
        self.requested_at = time.monotonic()
        self.channel.send(message)
        return await self.channel.receive(BlocksMissing)

    def close(self) -> None:
        if self.task:
            self.task.cancel()
        if self.channel:
            self.channel.link.close()


class RecordRepair:
    """Create it on the network's event loop. It then runs a round in every failure timeout."""

    def __init__(self, plan: Plan, store: Store, network: Network, disk: Disk) -> None:
        self._plan, self._store, self._network, self._disk = plan, store, network, disk
        self._index, self._thread = RecordIndex(disk), ThreadPoolExecutor(1, "record repair")
        self._peers: dict[tuple[int, str], _Peer] = {}  # by stage and worker id
        self._delivered_ids: dict[int, CommitIdSet] = {}  # by stage, the blocks that all holders had in the last round
        self._tasks = {asyncio.create_task(self._send_periodically())}
        network.services[OfferBlocks] = self._accept_link

    @property
    def has_unsent_blocks(self) -> bool:
        """True from the loss of a holder, or a failed or slow exchange, until all holders have this disk's blocks."""
        late_at = time.monotonic() - self._plan.failure_timeout_seconds
        return any(
            peer.is_behind
            or (peer.channel and peer.channel.link.is_closed)
            or (peer.task and peer.started_at < late_at)
            for peer in self._peers.values()
        )

    async def send_blocks(self, on_wait: Callable[[], None]) -> None:
        """Return once each holder has this disk's blocks, has failed, or is too slow to reply."""
        timeout_seconds = _EXIT_TIMEOUTS * self._plan.failure_timeout_seconds
        for _ in range(2):  # An exchange that was already running lacks the newest blocks.
            with suppress(KineticError, OSError):
                await self._run_round()
            while tasks := [
                peer.task
                for peer in self._peers.values()
                if peer.task and time.monotonic() - peer.requested_at < timeout_seconds
            ]:
                on_wait()
                await asyncio.wait(tasks, timeout=self._plan.heartbeat_seconds)

    async def _send_periodically(self) -> None:
        while True:
            await asyncio.sleep(self._plan.failure_timeout_seconds)
            with suppress(KineticError, OSError):  # The worker's other requests to the store and the disk report these.
                await self._run_round()

    async def _run_round(self) -> None:
        held_stages, own_ids = self._disk.get_newest_ids(), await self._call_index(self._index.read_ids)
        stages = {
            get_commit_record_key(stage): stage
            for stage, ids in own_ids.items()
            if stage in held_stages or ids != self._delivered_ids.get(stage)
        }
        records = await asyncio.to_thread(self._store.get_records, list(stages))
        peers: dict[tuple[int, str], _Peer] = {}
        is_behind = self.has_unsent_blocks
        for key, record in records.items():
            if not (commit := msgspec.msgpack.decode(record.value, type=CommitRecord).commit):
                continue
            stage, ids = stages[key], own_ids[stages[key]]
            ids -= ids.select_from(CommitId(commit.id.term, commit.id.number + 1))  # These are still being written.
            self._delivered_ids[stage] = ids
            for worker_id in set(commit.locations) - {self._disk.worker_id}:
                peer = peers[stage, worker_id] = self._peers.pop((stage, worker_id), _Peer(is_behind))
                if peer.ids != ids:
                    self._delivered_ids.pop(stage, None)
                if not peer.task:
                    peer.task = asyncio.create_task(self._update_peer(stage, worker_id, peer, ids))
                    peer.started_at = peer.requested_at = time.monotonic()
        for peer in self._peers.values():
            peer.close()
        self._peers = peers

    async def _update_peer(self, stage: int, worker_id: str, peer: _Peer, ids: CommitIdSet) -> None:
        try:
            if not peer.channel or peer.channel.link.is_closed:
                peer.is_behind |= peer.channel is not None
                peer.channel = open_channel(self._network, await asyncio.to_thread(self._read_address, worker_id))
            reply = await peer.send_request(OfferBlocks(stage, (ids - peer.ids).serialize()))
            if not reply.log_id.startswith(worker_id):
                raise TransferError(f"another worker has the address of {worker_id}")
            if reply.log_id != peer.log_id and peer.ids:
                reply = await peer.send_request(OfferBlocks(stage, ids.serialize()))
            missing_ids = CommitIdSet.deserialize(reply.ids)
            while missing_ids:
                format_version, blocks, missing_ids = await self._call_index(
                    self._index.read_blocks, stage, missing_ids
                )
                await peer.send_request(WriteBlocks(stage, format_version, blocks))
            peer.log_id, peer.ids, peer.is_behind = reply.log_id, ids, False
        except (KineticError, OSError) as error:
            logger.debug("cannot send step records of stage %d to worker %s: %s", stage, worker_id, error)
            peer.is_behind = True
            if peer.channel:
                peer.channel.link.close()
        finally:
            peer.task = None

    def _read_address(self, worker_id: str) -> str:
        for record in self._store.get_records([WORKER_PREFIX + worker_id]).values():
            return msgspec.msgpack.decode(record.value, type=WorkerRecord).member.address
        raise TransferError(f"the store has no record of worker {worker_id}")

    async def _call_index(self, function: Callable[..., T], *arguments: Any) -> T:
        async with asyncio.timeout(_DISK_TIMEOUTS * self._plan.failure_timeout_seconds):
            return await asyncio.wrap_future(self._thread.submit(function, *arguments))

    def _accept_link(self, link: SocketLink, message: object) -> None:
        task = asyncio.create_task(self._serve_requests(Channel(self._network, link), message))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _serve_requests(self, channel: Channel, message: object) -> None:
        with channel:
            try:
                while isinstance(message, OfferBlocks | WriteBlocks):
                    channel.send(await self._call_index(self._answer_request, message))
                    del message  # An idle link holds no payload.
                    message = await channel.receive_any()
            except OSError as error:
                channel.send(TransferFailed(str(error)))

    def _answer_request(self, message: OfferBlocks | WriteBlocks) -> BlocksMissing:
        missing_ids = CommitIdSet()
        if isinstance(message, OfferBlocks):
            missing_ids = self._index.select_missing_ids(message.stage, CommitIdSet.deserialize(message.ids))
        else:
            self._index.add_blocks(message.stage, message.format_version, message.blocks)
        return BlocksMissing(self._disk.worker_id + self._index.log_id, missing_ids.serialize())
