"""Reads the kernel's counters of a TCP connection."""

import asyncio
import socket
import struct
from contextlib import suppress
from typing import NamedTuple

_LAYOUT = struct.Struct("=2xB21xI40xI28xI16xQ28xI56xI")  # Linux's struct tcp_info, up to tcpi_dsack_dups


class TcpInfo(NamedTuple):
    timeout_count: int = 0  # tcpi_retransmits: the timeouts of the oldest unacknowledged segment
    unacknowledged_count: int = 0  # tcpi_unacked
    round_trip_microseconds: int = 0  # tcpi_rtt
    retransmitted_count: int = 0  # tcpi_total_retrans
    acknowledged_bytes: int = 0  # tcpi_bytes_acked
    sent_count: int = 0  # tcpi_data_segs_out, with retransmissions
    duplicate_count: int = 0  # tcpi_dsack_dups: the segments that the peer has received twice


def read_tcp_info(stream: asyncio.Transport | None) -> TcpInfo | None:
    """Return None without a socket. The fields that an old kernel lacks are 0."""
    with suppress(OSError):  # The socket may be closed already.
        if stream and (tcp_socket := stream.get_extra_info("socket")):
            data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAYOUT.size)
            return TcpInfo(*_LAYOUT.unpack(data.ljust(_LAYOUT.size, b"\0")))
    return None
