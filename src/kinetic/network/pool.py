"""The connections that a process has dialed for the protocol's links, and keeps for further ones.

A TLS handshake takes milliseconds of processor time at each end, and a handover replaces dozens of links at once.
See journal/connection-pool.md.
"""

import random
from collections.abc import Callable

from kinetic.network.connection import Connection

UNUSED_COUNT_MAX = 128  # for two stages of 20 replicas and as many standbys, in the own role and as a standby
UNUSED_SECONDS_MAX = 300.0


class ConnectionPool:
    def __init__(self, dial_connection: Callable[[str], Connection], spread_seconds: float) -> None:
        self._dial_connection, self._spread_seconds = dial_connection, spread_seconds
        self._connections: dict[str, list[Connection]] = {}  # by address; with and without a link
        self._used_at: dict[Connection, float] = {}
        self._dial_due_at: dict[str, float] = {}  # by address, for `prepare_connections`
        self._unused_count = 0  # at the last tick
        self._random = random.Random()

    def take_connection(self, address: str, now: float) -> Connection:
        """Return a connection without a link, which is new if no other is available."""
        available = (item for item in self._connections.get(address, ()) if item.is_available)
        connection = max(available, key=lambda item: item.is_idle, default=None) or self._add_connection(address)
        self._used_at[connection] = now
        return connection

    def prepare_connections(self, address: str, count: int, now: float) -> None:
        """Keep `count` connections to `address`. Repeated calls dial the missing ones, each after a random delay."""
        connections = [item for item in self._connections.get(address, ()) if not item.is_closing][:count]
        if len(connections) < count and self._unused_count < UNUSED_COUNT_MAX:
            due_at = self._dial_due_at.setdefault(address, now + self._random.uniform(0, self._spread_seconds))
            if now >= due_at:
                del self._dial_due_at[address]
                connections.append(self._add_connection(address))
        self._used_at |= dict.fromkeys(connections, now)

    def close_unused_connections(self, address: str) -> None:
        for connection in [item for item in self._connections.get(address, ()) if not item.link]:
            connection.close()

    def run_tick(self, now: float) -> None:
        """Close the least recently used connections without a link, and forget those that are closing."""
        self._used_at = {
            item: now if item.link else time for item, time in self._used_at.items() if not item.is_closing
        }
        unused = sorted((item for item in self._used_at if not item.link), key=self._used_at.__getitem__, reverse=True)
        for index, connection in enumerate(unused):
            is_expired = index >= UNUSED_COUNT_MAX or now - self._used_at[connection] > UNUSED_SECONDS_MAX
            if is_expired or (connection.is_idle and not connection.is_available):  # The latter has an old epoch.
                connection.close()
        self._connections, self._unused_count = {}, len(unused)
        for connection in self._used_at:
            self._connections.setdefault(connection.peer_name, []).append(connection)
        self._dial_due_at = {key: time for key, time in self._dial_due_at.items() if now - time < self._spread_seconds}

    def _add_connection(self, address: str) -> Connection:
        self._connections.setdefault(address, []).append(connection := self._dial_connection(address))
        return connection
