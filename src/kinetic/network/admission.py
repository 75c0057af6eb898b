"""TCP connection set-up, with a queue before the handshake.

A TLS handshake costs the acceptor over a millisecond, so a thousand dialers at once would wait longer than the failure
timeout, and would stall the heartbeats of its other links. The acceptor therefore admits a few connections at a time.
It sends one byte to admit a connection, and another as a heartbeat while the connection waits.

While the acceptor's event loop stalls, `responder` sends a third value and closes the connection. A dialer then dials
again, so it is in the kernel's backlog when the stall ends.
"""

import asyncio
import logging
import socket
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import ExitStack, suppress
from typing import Literal

from kinetic.network.addresses import format_address, parse_address
from kinetic.network.responder import StallResponder

_WAIT, _ADMIT, _BUSY = b"w", b"a", b"b"
_HANDSHAKES_MAX = 64
_LISTEN_BACKLOG = 4096
# Idle connections have no heartbeats. The probes also keep them in the tables of firewalls and address translators.
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 30, socket.TCP_KEEPINTVL: 10, socket.TCP_KEEPCNT: 6}

logger = logging.getLogger(__name__)


class Listener:
    """`start_link` takes ownership of an admitted socket, and returns when its TLS handshake has ended."""

    def __init__(
        self,
        host: str,
        port: int,
        tick_seconds: float,
        start_link: Callable[[socket.socket], Coroutine[None, None, None]],
    ) -> None:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        self._socket = socket.create_server(address, family=family, backlog=_LISTEN_BACKLOG)
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self.bound_address = format_address(*self._socket.getsockname()[:2])
        self._responder = StallResponder(self._socket, _BUSY, tick_seconds)
        self._start_link = start_link
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[socket.socket] = deque()
        self._handshakes: set[asyncio.Task[None]] = set()  # those that started in this tick
        self._is_accepting = False
        self.run_tick()

    def run_tick(self) -> None:
        self._responder.count_tick()
        self._handshakes.clear()  # A silent dialer delays the others for one tick at most.
        self._admit_sockets()
        for tcp_socket in self._waiting:
            with suppress(OSError):
                tcp_socket.send(_WAIT)
        if not self._is_accepting:
            self._is_accepting = True
            self._loop.add_reader(self._socket.fileno(), self._accept_sockets)

    def close(self) -> None:
        self._responder.close()
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        while self._waiting:
            self._waiting.pop().close()

    def _accept_sockets(self) -> None:
        try:
            for _ in range(_LISTEN_BACKLOG):
                tcp_socket, _address = self._socket.accept()
                tcp_socket.setblocking(False)
                self._waiting.append(tcp_socket)
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:  # Usually the limit of open files. The socket stays readable, so wait for a tick.
            logger.warning("cannot accept a link: %s", error)
            self._is_accepting = False
            self._loop.remove_reader(self._socket.fileno())
        self._admit_sockets()

    def _admit_sockets(self) -> None:
        while self._waiting and len(self._handshakes) < _HANDSHAKES_MAX:
            tcp_socket = self._waiting.popleft()
            try:
                with suppress(BlockingIOError):
                    if not tcp_socket.recv(1, socket.MSG_PEEK):
                        raise ConnectionError("the dialer has closed the connection")
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                _enable_keepalive(tcp_socket)
                tcp_socket.send(_ADMIT)
            except OSError:
                tcp_socket.close()
                continue
            task = self._loop.create_task(self._start_link(tcp_socket))
            self._handshakes.add(task)
            task.add_done_callback(self._finish_handshake)

    def _finish_handshake(self, task: asyncio.Task[None]) -> None:
        self._handshakes.discard(task)
        self._admit_sockets()


async def connect_socket(address: str, on_progress: Callable[[], None]) -> socket.socket:
    """Return a socket that the listener at `address` has admitted, or raise OSError or ValueError."""
    loop = asyncio.get_running_loop()
    while True:
        with ExitStack() as stack:
            tcp_socket = stack.enter_context(await _open_socket(address))
            while (signal := await loop.sock_recv(tcp_socket, 1)) == _WAIT:
                on_progress()
            if signal not in (_ADMIT, _BUSY):
                raise ConnectionError("the peer closed the connection, or is not a worker of this release")
            on_progress()
            if signal == _ADMIT:
                _enable_keepalive(tcp_socket)
                stack.pop_all()
                return tcp_socket


async def probe_process(address: str, timeout_seconds: float) -> Literal["busy", "responsive"] | None:
    """Return the state of the event loop at `address`, or None if the process is stopped, dead or unreachable."""
    with suppress(OSError, ValueError):
        async with asyncio.timeout(timeout_seconds):
            with await _open_socket(address) as tcp_socket:
                tcp_socket.shutdown(socket.SHUT_WR)  # A running event loop then closes it without a handshake.
                signal = await asyncio.get_running_loop().sock_recv(tcp_socket, 1)
                return "busy" if signal == _BUSY else "responsive"
    return None


def _enable_keepalive(tcp_socket: socket.socket) -> None:
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in _KEEPALIVE_OPTIONS.items():
        tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)


async def _open_socket(address: str) -> socket.socket:
    loop = asyncio.get_running_loop()
    candidates = await loop.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    while True:
        family, _, _, _, socket_address = candidates.pop(0)
        with suppress(*[OSError] if candidates else []), ExitStack() as stack:
            tcp_socket = stack.enter_context(socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
            tcp_socket.setblocking(False)
            await loop.sock_connect(tcp_socket, socket_address)
            stack.pop_all()
            return tcp_socket
