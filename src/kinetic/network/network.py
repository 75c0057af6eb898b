"""A process's links: it accepts and dials them, authenticates their peers, and closes those that are silent."""

import asyncio
import logging
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, get_args

import msgspec

from kinetic.errors import ConfigError
from kinetic.network.addresses import format_address
from kinetic.network.admission import Listener, connect_socket, probe_process
from kinetic.network.connection import TICKS_PER_TIMEOUT, Connection
from kinetic.network.credentials import TlsContexts
from kinetic.network.handshake import Handshake
from kinetic.network.links import SocketLink
from kinetic.network.path_monitor import PathMonitor
from kinetic.network.pool import ConnectionPool
from kinetic.protocol.context import ignore_event

# A message has one of these fields at most. A large value is not copied, and arrives as an aligned `memoryview`.
_PAYLOAD_FIELDS = ("payload", "gradient", "data")
_READ_BUFFER_BYTES = 256 << 10
_CLOSE_TIMEOUT_SECONDS = 1.0
_LOG_INTERVAL_SECONDS = 30.0
_DELAYED_ACK_SECONDS = 0.05  # an idle link's round trips may take this long on any network
_RETRANSMISSION_ROUND_TRIPS, _TIMEOUT_FACTOR_MAX = 16, 8
_PREPARATION_TIMEOUTS = 4  # over which the dials of `prepare_links` are spread

LinkHandler = Callable[[SocketLink, Any], None]
logger = logging.getLogger(__name__)


class Network:
    """Create and use it on one running event loop. Callbacks never run inside `send`, `flush`, `close` or `open_link`.

    `on_link` gets each accepted link with its first message, unless `services` has a handler for that message's type.
    `on_event` runs after a link's callbacks, and `on_error` gets the exceptions of all callbacks.
    """

    def __init__(
        self,
        *,
        message_type: Any,
        run_id: str,
        resume_id: str = "",
        secret: bytes | None,
        tls: TlsContexts | None,
        failure_timeout_seconds: float,
        on_link: LinkHandler,
        on_event: Callable[[], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        self.decode_message = msgspec.msgpack.Decoder(message_type).decode
        self.payload_fields: dict[type, str] = {
            struct_type: field
            for struct_type in get_args(message_type)
            for field in struct_type.__struct_fields__
            if field in _PAYLOAD_FIELDS
        }
        self._run_id, self._resume_id, self._secret, self._tls = run_id, resume_id, secret, tls
        self.epoch: int | None = None
        self.failure_timeout_seconds = failure_timeout_seconds
        self.tick_seconds = failure_timeout_seconds / TICKS_PER_TIMEOUT
        self._on_link, self.on_event, self.on_error = on_link, on_event, on_error
        self.services: dict[type, LinkHandler] = {}
        self.interceptors: dict[type, LinkHandler] = {}  # for messages that may arrive on any link
        self.on_traced_message: Callable[[str, SocketLink, Any], None] | None = None
        self.loop = asyncio.get_running_loop()
        self.read_buffer = memoryview(bytearray(_READ_BUFFER_BYTES))
        self.unflushed_connections: list[Connection] = []
        self.address = ""  # set by `listen`
        self.messages_sent = 0
        self.bytes_sent = 0
        self._connections: set[Connection] = set()
        dial_connection = partial(self._dial_connection, is_pooled=True)
        self._pool = ConnectionPool(dial_connection, _PREPARATION_TIMEOUTS * failure_timeout_seconds)
        self._probes: set[asyncio.Task[None]] = set()
        self._probed_addresses: set[str] = set()  # in this tick; TCP would repeat a lost probe only after a second
        self._logged_subjects: set[str] = set()  # the processes about which a line was logged recently
        self._listener: Listener | None = None
        self.paths = PathMonitor(failure_timeout_seconds)
        self._is_closed = False
        self._drained = asyncio.Event()
        self._ticked_at = self.loop.time()
        self._run_tick()

    async def listen(self, bind_host: str, port: int, advertised_host: str) -> str:
        """Accept links on `port` (0: any free port) and return this process's address."""
        try:
            self._listener = Listener(bind_host, port, self.tick_seconds, self._accept_socket)
        except OSError as error:
            raise ConfigError(f"Cannot listen on {format_address(bind_host, port)}: {error}") from error
        self.address = format_address(advertised_host, self._listener.port)
        return self.address

    def set_epoch(self, epoch: int | None) -> None:
        """From now on, open and accept links only with clients and with workers of the same `epoch`. None ends that."""
        self.epoch = epoch

    def open_link(self, address: str, *, is_client: bool = False) -> SocketLink:
        """Return a link that accepts messages at once. If it cannot be established, it closes.

        With `is_client`, the handshake compares neither the resume ids nor the epochs.
        """
        return self._dial_connection(address, is_client=is_client).start_link()

    def open_pooled_link(self, address: str) -> SocketLink:
        """Like `open_link`, but on an earlier link's connection if one is available.

        That connection may have failed unnoticed, so a link that closes at once does not prove that the peer is gone.
        """
        return self._pool.take_connection(address, self.loop.time()).start_link()

    def prepare_links(self, address: str, count: int) -> None:
        """Call it repeatedly, so that `count` pooled links to `address` will need no handshake."""
        self._pool.prepare_connections(address, count, self.loop.time())

    def list_peer_links(self) -> dict[str, SocketLink]:
        """Return a drained link to each other worker that has one, by address."""
        return {
            item.probe_address: item.link
            for item in self._connections
            if item.link and item.probe_address not in ("", self.address) and item.is_drained
        }

    def flush(self) -> None:
        """Write the messages that were sent since the last call, with one system call for each link."""
        connections, self.unflushed_connections = self.unflushed_connections, []
        for connection in connections:
            connection.flush()

    async def close(self) -> None:
        """Give the links a second to drain, and close them. No callback runs afterwards."""
        self._is_closed = True
        self._timer.cancel()
        for probe in self._probes:
            probe.cancel()
        if listener := self._listener:
            self._listener = None
            listener.close()
        for connection in list(self._connections):
            connection.close()
        if self._connections:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._drained.wait(), _CLOSE_TIMEOUT_SECONDS)
        for connection in list(self._connections):
            connection.abort("the network is closed")
        await asyncio.sleep(0)  # Aborted sockets are released on the next iteration.

    def _run_tick(self) -> None:
        self._timer: asyncio.TimerHandle = self.loop.call_later(self.tick_seconds, self._run_tick)
        previous_time, self._ticked_at = self._ticked_at, self.loop.time()
        stall_seconds = self._ticked_at - previous_time - self.tick_seconds
        if self._connections and stall_seconds > self.failure_timeout_seconds / 2:
            self._log_periodically(self.address, f"This process's event loop did not run for {stall_seconds:.1f} s")
        self._probed_addresses.clear()
        self.paths.run_tick(time.monotonic(), self.address, self._connections)
        for connection in list(self._connections):
            connection.check_liveness(has_stalled=stall_seconds > self.tick_seconds)
        self._pool.run_tick(self._ticked_at)
        if self._listener:
            self._listener.run_tick()

    async def _accept_socket(self, tcp_socket: socket.socket) -> None:
        if self._is_closed:
            tcp_socket.close()
            return
        self._connections.add(connection := Connection(self))
        connection.setup_task = asyncio.current_task()
        try:
            await self.loop.connect_accepted_socket(
                lambda: connection, tcp_socket, ssl=self._tls.server if self._tls else None
            )
        except OSError as error:
            connection.setup_task = None
            if isinstance(error, ConnectionError):  # a probe, or a dial that was cancelled
                connection.close()
            connection.abort(f"the TLS handshake failed: {error!r}")

    def _dial_connection(self, address: str, *, is_client: bool = False, is_pooled: bool = False) -> Connection:
        connection = Connection(self, address, is_client=is_client, is_pooled=is_pooled)
        if self._listener and address == self.address:  # behind address translation, only other machines can dial that
            address = self._listener.bound_address
        if not self._is_closed:
            self._connections.add(connection)
            connection.setup_task = self.loop.create_task(self._connect_stream(connection, address))
        return connection

    async def _connect_stream(self, connection: Connection, address: str) -> None:
        try:
            tcp_socket = await connect_socket(address, connection.note_progress)
            connection.probe_address = address
            await self.loop.create_connection(
                lambda: connection,
                sock=tcp_socket,
                ssl=self._tls.client if self._tls else None,
                server_hostname="" if self._tls else None,
            )
        except (OSError, ValueError) as error:
            connection.setup_task = None
            connection.abort(f"cannot connect: {error!r}")

    async def _run_probe(self, address: str) -> None:
        state = await probe_process(address, self.count_timeout_ticks() * self.tick_seconds)
        for connection in self._connections:
            if connection.probe_address == address and state == "busy":
                connection.note_progress()
            elif connection.probe_address == address and state == "responsive":
                connection.extend_timeout()

    def _get_resume_id(self) -> str:
        return self._resume_id + ("" if self.epoch is None else f"/{self.epoch}")

    def _log_periodically(self, subject: str, text: str) -> None:
        if subject not in self._logged_subjects:
            self._logged_subjects.add(subject)
            self.loop.call_later(_LOG_INTERVAL_SECONDS, self._logged_subjects.discard, subject)
            logger.info("%s", text)

    # The remaining methods are for the connections.

    def probe_peer(self, address: str) -> None:
        """Restart the timeout of the links with `address` if that process answers a new connection."""
        if address not in self._probed_addresses:
            self._probed_addresses.add(address)
            self._probes.add(task := self.loop.create_task(self._run_probe(address)))
            task.add_done_callback(self._probes.discard)

    def count_timeout_ticks(self) -> float:
        """Return the silence that closes a link. It grows with the longest round trip of this process's links.

        Behind a full queue, TCP's retransmissions back off for seconds although both ends are alive.
        """
        used = (item for item in self._connections if not item.is_idle)
        round_trip_seconds = max((item.read_round_trip_seconds() for item in used), default=0.0)
        extra_seconds = _RETRANSMISSION_ROUND_TRIPS * max(0.0, round_trip_seconds - _DELAYED_ACK_SECONDS)
        return TICKS_PER_TIMEOUT * min(_TIMEOUT_FACTOR_MAX, 1 + extra_seconds / self.failure_timeout_seconds)

    def create_handshake(self, acceptor_address: str, is_dialer: bool, is_client: bool) -> Handshake:
        return Handshake(
            self._run_id,
            self._secret,
            acceptor_address,
            is_dialer=is_dialer,
            own_address="" if is_client else self.address,
            resume_id=self._get_resume_id(),
        )

    def is_current(self, handshake: Handshake) -> bool:
        """Return whether a link may start on a connection that began with `handshake`."""
        return handshake.is_valid_for(self._get_resume_id())

    def remove_connection(self, connection: Connection) -> None:
        self._connections.discard(connection)
        if (
            connection.link and connection.is_pooled
        ):  # It has failed, and the peer's other connections probably have too.
            self._pool.close_unused_connections(connection.peer_name)
        if self._is_closed and not self._connections:
            self._drained.set()

    def route_link(self, link: SocketLink, message: Any) -> None:
        link.on_message, link.stage = ignore_event, getattr(message, "stage", None)
        self.services.get(type(message), self._on_link)(link, message)

    def run_callback(self, callback: Callable[..., None], *arguments: object) -> None:
        if not self._is_closed:
            try:
                callback(*arguments)
            except Exception as error:
                self.on_error(error)

    def log_failure(self, peer_name: str, reason: str) -> None:
        self._log_periodically(peer_name, f"Closed a link with {peer_name}: {reason}")
