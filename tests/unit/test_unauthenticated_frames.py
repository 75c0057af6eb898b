"""A peer that has not authenticated cannot keep the event loop busy."""

import pytest

from kinetic.network.framing import FrameReader, PeerError


def test_heartbeat_before_the_handshake_is_refused():
    reader = FrameReader(memoryview(bytearray(1 << 16)), frame_bytes_max=1024)
    with pytest.raises(PeerError, match="heartbeat"):
        list(reader.iterate_frames(1 << 16))
