"""Detects that this process receives small packets but no large ones, as behind a switch port with a lower MTU.

A lost packet blocks its connection, while the peer still answers probes. One such connection may be the peer's fault,
and behind a full queue other large packets still arrive. See journal/bugs/852-large-packets-lost.md.
"""

import math

LARGE_READ_BYTES = 1200  # every path that carries IPv6 carries a packet with this payload
_HOST_COUNT_MIN = 2
_HOLD_TIMEOUTS = 3  # in which a blocked link that has timed out is reopened and blocks again


class BlackHoleDetector:
    def __init__(self, failure_timeout_seconds: float) -> None:
        self._timeout_seconds = failure_timeout_seconds
        self._large_read_at = self._held_until = -math.inf
        self.is_detected = False

    def update_verdict(self, now: float, blocked_host_count: int, *, has_large_read: bool) -> None:
        """The arguments describe the links with other hosts; `has_large_read` covers the time since the last call."""
        if has_large_read:
            self._large_read_at = now
        is_new = blocked_host_count >= _HOST_COUNT_MIN and now - self._large_read_at > self._timeout_seconds
        if is_new or (self.is_detected and blocked_host_count):
            self._held_until = now + _HOLD_TIMEOUTS * self._timeout_seconds
        self.is_detected = now < self._held_until
