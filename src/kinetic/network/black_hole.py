"""Detects that only small packets reach this process, or leave it, as behind a switch port with a lower MTU.

A lost packet blocks its connection, while the peer still answers probes. One such connection may be the peer's fault,
and behind a full queue other large packets still arrive. See journal/bugs/852-large-packets-lost.md.
"""

import math

from kinetic.protocol.context import Backoff

LARGE_READ_BYTES = 1200  # every path that carries IPv6 carries a packet with this payload
LARGE_WRITE_BYTES = 1500  # this payload exceeds one Ethernet frame
_HOST_COUNT_MIN = 2
_HOLD_TIMEOUTS = 3  # in which a blocked link that has timed out is reopened and blocks again


class BlackHoleDetector:
    """The verdict on one direction. A relapse doubles the time for which it outlasts the blocked links."""

    def __init__(self, failure_timeout_seconds: float) -> None:
        self._timeout_seconds = failure_timeout_seconds
        self._large_packet_at = -math.inf
        self._hold = Backoff(_HOLD_TIMEOUTS * failure_timeout_seconds)
        self.is_detected = False

    def update_verdict(self, now: float, blocked_host_count: int, *, has_large_packet: bool) -> None:
        """The arguments describe the links with other hosts. `has_large_packet`: one has passed since the last call."""
        if has_large_packet:
            self._large_packet_at = now
        if self.is_detected and blocked_host_count:
            self._hold.extend_period(now)
        elif blocked_host_count >= _HOST_COUNT_MIN and now - self._large_packet_at > self._timeout_seconds:
            self._hold.add_failure(now)
        self.is_detected = now < self._hold.ends_at
