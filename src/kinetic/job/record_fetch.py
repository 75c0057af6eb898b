"""Fetches step records from a cluster's disks. Of a block's identical copies, only one crosses the network."""

from kinetic.network.network import Network
from kinetic.storage.transfer import (
    BlocksListed,
    ListBlocks,
    ReadSegment,
    SegmentRead,
    TransferError,
    open_channel,
)


class BlockFetcher:
    def __init__(self) -> None:
        self._digests: set[bytes] = set()  # of the blocks that have arrived or are requested
        # Disks that did not deliver blocks which they had listed. Other copies of those may have been skipped.
        self.failed_addresses: set[str] = set()

    async def fetch_segment(self, network: Network, address: str, after: str) -> tuple[str | None, bytes]:
        """Like `DiskReader.read_segment`, with only the new blocks. A silent disk has no further segment."""
        new_indices: dict[bytes, int] = {}
        name = None
        try:
            with open_channel(network, address) as channel:
                channel.send(ListBlocks(after))
                listing = await channel.receive(BlocksListed)
                new_indices = {digest: i for i, digest in enumerate(listing.digests) if digest not in self._digests}
                if not new_indices:
                    return listing.name, b""
                self._digests.update(new_indices)
                channel.send(ReadSegment(after, list(new_indices.values())))
                reply = await channel.receive(SegmentRead)
            if reply.name == listing.name:
                return reply.name, bytes(reply.data)
            name = listing.name  # The disk deleted the segment between the two requests.
        except TransferError:
            pass
        if new_indices:
            self._digests.difference_update(new_indices)
            self.failed_addresses.add(address)
        return name, b""
