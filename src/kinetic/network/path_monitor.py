"""Judges this machine's network interface by its connections with other hosts."""

import logging
from collections.abc import Iterable

from kinetic.network.black_hole import LARGE_WRITE_BYTES, BlackHoleDetector
from kinetic.network.connection import Connection
from kinetic.network.packet_loss import PacketLossDetector

logger = logging.getLogger(__name__)


def get_host(address: str) -> str:
    return address.rpartition(":")[0]


class PathMonitor:
    def __init__(self, failure_timeout_seconds: float) -> None:
        self.input_black_hole = BlackHoleDetector(failure_timeout_seconds)
        self.output_black_hole = BlackHoleDetector(failure_timeout_seconds)
        self.packet_loss = PacketLossDetector(failure_timeout_seconds)
        self._blocked_hosts: set[str] = set()  # that a large packet does not reach

    def create_padding(self, host: str) -> bytes:
        """Return the padding of a message to `host`, which shows whether a sole blocked host is to blame."""
        is_due = len(self._blocked_hosts) == 1 and host not in self._blocked_hosts
        return bytes(LARGE_WRITE_BYTES if is_due and not self.output_black_hole.is_detected else 0)

    def run_tick(self, now: float, own_address: str, connections: Iterable[Connection]) -> None:
        hosts = {item: get_host(item.probe_address) for item in connections if not item.is_idle}
        hosts = {item: host for item, host in hosts.items() if host not in ("", get_host(own_address))}
        self._check_input(now, hosts)
        self._check_output(now, hosts)

    def _check_input(self, now: float, hosts: dict[Connection, str]) -> None:
        has_large_read = any(item.has_large_read for item in hosts)
        for connection in hosts:
            connection.has_large_read = False
        blocked_hosts = {host for item, host in hosts.items() if item.is_blocked}
        _update_black_hole(self.input_black_hole, now, blocked_hosts, "from", has_large_packet=has_large_read)

    def _check_output(self, now: float, hosts: dict[Connection, str]) -> None:
        segment_counts: dict[str, tuple[int, int]] = {}
        has_large_write, was_lossy = False, self.packet_loss.is_detected
        for connection, host in hosts.items():
            sent_count, lost_count, has_arrived = connection.sample_output()
            previous = segment_counts.get(host, (0, 0))
            segment_counts[host] = previous[0] + sent_count, previous[1] + lost_count
            has_large_write |= has_arrived
        self.packet_loss.update_verdict(now, segment_counts)
        if self.packet_loss.is_detected and not was_lossy:
            percent = 100 * self.packet_loss.loss_share
            logger.warning("This machine loses about %.0f%% of its packets, so this worker counts as slow.", percent)
        blocked = {item: host for item, host in hosts.items() if item.is_output_blocked}
        self._blocked_hosts = set(blocked.values())
        _update_black_hole(self.output_black_hole, now, self._blocked_hosts, "at", has_large_packet=has_large_write)
        # An end marker would wait behind the lost packet, and the peer would keep the link's batches waiting.
        for connection in blocked if self.output_black_hole.is_detected else ():
            connection.abort("large packets do not leave this machine")


def _update_black_hole(
    detector: BlackHoleDetector, now: float, blocked_hosts: set[str], preposition: str, *, has_large_packet: bool
) -> None:
    was_detected = detector.is_detected
    detector.update_verdict(now, len(blocked_hosts), has_large_packet=has_large_packet)
    if detector.is_detected and not was_detected:
        text = f"{preposition} {', '.join(sorted(blocked_hosts))}"
        logger.warning("Only small packets arrive %s, so this worker takes no batches. Check the MTU.", text)
