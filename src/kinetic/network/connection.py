"""An authenticated TCP or TLS connection, which carries one link after another.

The dialer begins each link with a start marker. Each end sends one end marker for it, when it closes the link or gets
the peer's. The end that closes first discards what arrives until the peer's marker, so links never share messages.
Between links a connection is *idle*: it has no heartbeats, and TCP's keepalive removes it if the peer has vanished.
"""

import asyncio
import socket
import struct
from collections import deque
from contextlib import suppress
from typing import TYPE_CHECKING, Any, cast

import msgspec

from kinetic.network.addresses import format_address
from kinetic.network.black_hole import LARGE_READ_BYTES, LARGE_WRITE_BYTES
from kinetic.network.framing import HEARTBEAT, LINK_END, LINK_START, FrameReader, PeerError, append_frame
from kinetic.network.handshake import HANDSHAKE_FRAME_BYTES_MAX, Handshake
from kinetic.network.links import SocketLink
from kinetic.network.tcp_info import TcpInfo, read_tcp_info

if TYPE_CHECKING:
    from kinetic.network.network import Network

# Silence is counted in ticks of the event loop's timer, so a stall of this process counts as one tick at most.
TICKS_PER_TIMEOUT = 8
_TICKS_PER_HEARTBEAT = 3
_TICKS_BEFORE_PROBE = 5
_REUSE_SILENT_TICKS_MAX = 1  # of a connection that still awaits an end marker
_EXTENSION_COUNT_MAX = 12  # with the last timeout, 8.5 failure timeouts
_BLOCKED_EXTENSION_COUNT = 2
_BLOCKED_TIMEOUT_COUNT = 2  # of TCP, for one segment
# An acceptor cannot probe a dialer that stalls before it has named itself. No other work waits for such a link.
_ACCEPT_TIMEOUT_TICKS = 8 * TICKS_PER_TIMEOUT
_RAW_PAYLOAD_BYTES_MIN = 64 << 10
_SLICE_BYTES = 256 << 10  # its copies and its ciphertext stay in the processor's cache
_SLICES_PER_ITERATION = 4  # of the event loop, for each link
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_CLOSED_BY_PEER = "closed by the peer"


class Connection(asyncio.BufferedProtocol):
    _handshake: Handshake

    def __init__(
        self, network: "Network", dialed_address: str | None = None, *, is_client: bool = False, is_pooled: bool = False
    ) -> None:
        """Unless `is_pooled`, a dialed connection closes with its first link."""
        self._network, self._is_client, self.is_pooled = network, is_client, is_pooled
        self.link: SocketLink | None = None  # the open one
        self.is_closing = False
        self._awaited_end_count = 0  # the links that this end has closed, and whose peer's marker has not arrived
        self.probe_address = ""  # the peer's listener, once it is connected and known
        self._is_dialer = dialed_address is not None
        self.peer_name = dialed_address or "an unknown dialer"
        self.setup_task: asyncio.Task[None] | None = None  # connects, and runs the TLS handshake
        self._stream: asyncio.Transport | None = None
        self._reader = FrameReader(network.read_buffer, HANDSHAKE_FRAME_BYTES_MAX)
        self._is_authenticated = False
        self._parts: deque[memoryview] = deque()  # unwritten payloads and the frames before them
        self._frames = bytearray()  # unwritten, after `_parts`
        self._is_paused = False  # the stream's buffer is full
        self._is_write_scheduled = False
        self._silent_ticks = 0
        self._extension_count = 0  # since the last byte arrived
        self._idle_ticks = 0
        self.has_large_read = False  # since the network's last tick
        self._has_large_write = False  # since the last sample without a pending retransmission
        self._sampled = TcpInfo()  # that sample
        self._lost_count = 0  # up to that sample
        self.is_output_blocked = False  # a large write keeps timing out, although the peer is heard

    @property
    def is_blocked(self) -> bool:
        """Whether its link has been silent for over a failure timeout, although the peer answers probes."""
        return self.link is not None and self._extension_count >= _BLOCKED_EXTENSION_COUNT

    @property
    def is_drained(self) -> bool:
        """Whether it is established, and a message would wait for no other in this process."""
        return self._is_authenticated and not (self.is_closing or self._parts or self._is_paused)

    @property
    def is_idle(self) -> bool:
        return not (self.link or self._awaited_end_count) and self.is_drained

    @property
    def is_available(self) -> bool:
        """Whether the dialer may start a link. That need not wait for an end marker while the peer is heard."""
        if self.link or self.is_closing or (self._stream and not self._network.is_current(self._handshake)):
            return False
        return not self._awaited_end_count or (self.is_drained and self._silent_ticks <= _REUSE_SILENT_TICKS_MAX)

    def start_link(self) -> SocketLink:
        if self.is_idle:
            self._silent_ticks = self._extension_count = self._idle_ticks = 0
        self.link = SocketLink(self, self._network.on_event)
        if self._is_dialer:
            self._network.unflushed_connections.append(self)
            self._frames += LINK_START
        return self.link

    def send_message(self, link: SocketLink, message: Any) -> None:
        network, frames = self._network, self._frames
        if not frames:
            network.unflushed_connections.append(self)
        network.messages_sent += 1
        if network.on_traced_message:
            network.on_traced_message("sent", link, message)
        field = network.payload_fields.get(type(message))
        if field and len(payload := getattr(message, field)) >= _RAW_PAYLOAD_BYTES_MIN:
            view = memoryview(payload).cast("B")
            append_frame(frames, msgspec.structs.replace(message, **{field: b""}), len(view))
            self._parts += (memoryview(frames), view)
            self._frames = bytearray()
        else:
            append_frame(frames, message)

    def send_uncounted(self, message: Any) -> None:
        append_frame(self._frames, message)
        self.flush()

    def flush(self) -> None:
        stream = self._stream
        if stream is None or not self._is_authenticated or self._is_paused or stream.is_closing():
            return
        if self._parts or len(self._frames) > _SLICE_BYTES:
            if not self._is_write_scheduled:
                self._write_slices(stream)
        elif self._frames:
            frames, self._frames = self._frames, bytearray()  # The stream keeps a reference.
            self._idle_ticks = 0
            self._network.bytes_sent += len(frames)
            self._has_large_write |= len(frames) >= LARGE_WRITE_BYTES
            stream.write(frames)

    def close_link(self) -> None:
        """Keep the connection, unless a large message would have to be completed in either direction."""
        if self.is_pooled and not self._is_authenticated:  # Nothing was written, and the next link needs the handshake.
            self._detach_link()
            self._parts.clear()
            self._frames = bytearray()
            return
        self.flush()
        if not (self.is_drained and self._is_reusable()) or self._reader.missing_bytes > _SLICE_BYTES:
            self.close()
            return
        self._detach_link()
        self._awaited_end_count += 1
        self._frames += LINK_END
        self.flush()

    def close(self) -> None:
        """The link's `on_close` is not called."""
        if self.is_closing:
            return
        if self.is_idle:
            self._silent_ticks = 0
        self.is_closing = True
        self._detach_link()
        self._close_stream()

    def abort(self, reason: str) -> None:
        """Reset the connection, so that the kernel does not keep retransmitting to a peer that is considered failed."""
        if not self.is_closing and (self.link or not self._is_authenticated):
            self._network.log_failure(self.peer_name, reason)
        if self.setup_task:
            self.setup_task.cancel()
        if stream := self._stream:
            with suppress(OSError):  # The socket may be closed already.
                if tcp_socket := stream.get_extra_info("socket"):
                    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            stream.abort()
        self._release(reason)

    def note_progress(self) -> None:
        """Restart the timeout. Until the peer is authenticated, only a complete phase of the set-up does that."""
        self._silent_ticks = 0

    def extend_timeout(self) -> None:
        """The peer has answered on another connection, so this one probably waits for a retransmission."""
        is_silent = self._is_authenticated and self._silent_ticks >= _TICKS_BEFORE_PROBE
        if is_silent and self._extension_count < _EXTENSION_COUNT_MAX:
            self._extension_count += 1
            self._silent_ticks = 0

    def read_round_trip_seconds(self) -> float:
        """Return the kernel's smoothed round-trip time, or 0 without a connection."""
        return (read_tcp_info(self._stream) or TcpInfo()).round_trip_microseconds / 1e6

    def sample_output(self) -> tuple[int, int, bool]:
        """Return the segments that were sent and lost since the last call, and whether a large write has arrived.

        A connection that awaits a retransmission reports them afterwards, so a failed peer causes no losses.
        """
        info = read_tcp_info(self._stream) or self._sampled
        is_blocked = info.timeout_count >= _BLOCKED_TIMEOUT_COUNT and self._has_large_write
        self.is_output_blocked = is_blocked and self._silent_ticks < _TICKS_BEFORE_PROBE
        if info.timeout_count:
            return 0, 0, False
        previous, self._sampled = self._sampled, info
        lost_count = max(0, info.retransmitted_count - info.duplicate_count - self._lost_count)
        self._lost_count += lost_count
        has_arrived = (
            self._has_large_write and info.acknowledged_bytes - previous.acknowledged_bytes >= LARGE_WRITE_BYTES
        )
        self._has_large_write &= info.unacknowledged_count > 0
        return (info.sent_count - previous.sent_count) % (1 << 32), lost_count, has_arrived

    def check_liveness(self, *, has_stalled: bool) -> None:
        """Run one tick: probe a silent peer or close the link, and send a heartbeat if this end has sent nothing."""
        if self.is_idle:
            return
        network = self._network
        self._silent_ticks += 1
        self._idle_ticks += 1
        if self._silent_ticks >= _TICKS_BEFORE_PROBE:
            is_peer_known = self._is_dialer or self._is_authenticated
            ticks_min = TICKS_PER_TIMEOUT if is_peer_known else _ACCEPT_TIMEOUT_TICKS
            if self._silent_ticks > ticks_min and self._silent_ticks > network.count_timeout_ticks():
                self.abort(f"no answer for failure_timeout_seconds={network.failure_timeout_seconds:g}")
                return
            if self.probe_address and self.link:
                network.probe_peer(self.probe_address)
        if self._is_authenticated and self.link and (has_stalled or self._idle_ticks >= _TICKS_PER_HEARTBEAT):
            if not self._frames and not self._parts:
                self._frames += HEARTBEAT
            self.flush()

    def _write_slices(self, stream: asyncio.Transport) -> None:
        parts = self._parts
        if self._frames:
            parts.append(memoryview(self._frames))
            self._frames = bytearray()
        self._idle_ticks, self._has_large_write = 0, True
        for _ in range(_SLICES_PER_ITERATION):
            pieces, free_bytes = [], _SLICE_BYTES
            while parts and free_bytes > 0:
                part = parts.popleft()
                if len(part) > free_bytes + _SLICE_BYTES // 2:  # A shorter rest is not worth a write and a packet.
                    parts.appendleft(part[free_bytes:])
                    part = part[:free_bytes]
                pieces.append(part)
                free_bytes -= len(part)
            self._network.bytes_sent += _SLICE_BYTES - free_bytes
            stream.writelines(pieces)
            if not parts or self._is_paused or stream.is_closing():
                return
        self._schedule_write()

    def _schedule_write(self) -> None:
        if not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._network.loop.call_soon(self._continue_write)

    def _continue_write(self) -> None:
        self._is_write_scheduled = False
        self.flush()

    def _close_stream(self) -> None:
        self.flush()
        if self._stream and self._is_authenticated and not self._parts and not self._stream.is_closing():
            self._stream.close()  # If the peer does not read the rest, `check_liveness` aborts the connection.
        else:
            self.abort("closed")

    def _release(self, reason: str) -> None:
        self._stream = None
        self._parts.clear()
        self._frames = bytearray()
        self._reader = FrameReader(self._network.read_buffer, None)
        self.is_closing = True
        self._network.remove_connection(self)
        self._notify_link(reason)

    def _is_reusable(self) -> bool:
        return self.is_pooled or not self._is_dialer

    def _detach_link(self) -> None:
        if self.link:
            self.link.mark_closed()
            self.link = None

    def _notify_link(self, reason: str) -> None:
        if link := self.link:
            on_close, link.close_reason = link.on_close, reason
            self._detach_link()
            self._network.run_callback(on_close)
            self._network.run_callback(link.on_event)

    def _handle_marker(self, marker: memoryview) -> None:
        if marker is LINK_START and not (self._is_dialer or self.link or self._awaited_end_count):
            if not self._network.is_current(self._handshake):
                raise PeerError("the connection was established before the job's last recovery")
            link = self.start_link()
            link.on_message = lambda message: self._network.route_link(link, message)
        elif marker is LINK_END and self._awaited_end_count:
            self._awaited_end_count -= 1
        elif marker is LINK_END and self.link:
            self._frames += LINK_END  # It precedes the start marker of any link that `on_close` opens.
            self.flush()
            self.is_closing = not self._is_reusable()
            self._notify_link(_CLOSED_BY_PEER)
            if self.is_closing:
                self._close_stream()
        else:
            raise PeerError("a link marker arrived out of order")

    def _continue_handshake(self, body: memoryview) -> None:
        try:
            reply = self._handshake.process_frame(body)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise PeerError(f"malformed handshake: {error}") from error
        self.note_progress()
        if reply is not None:
            self._write_handshake_frame(reply)
        if self._handshake.is_complete:
            self._is_authenticated = True
            self.probe_address = self.probe_address or self._handshake.peer_address
            self._reader.frame_bytes_max = None
            self.flush()

    def _write_handshake_frame(self, message: object) -> None:
        frame = bytearray()
        append_frame(frame, message)
        if self._stream and not self._stream.is_closing():
            self._stream.write(frame)

    # The remaining methods implement asyncio.BufferedProtocol.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, transport)  # asyncio and uvloop have set TCP_NODELAY.
        self.setup_task = None
        self.note_progress()
        acceptor_address = transport.get_extra_info("peername" if self._is_dialer else "sockname")
        if self.is_closing or not acceptor_address or transport.is_closing():
            self.abort("the connection closed before the handshake")
            return
        self._handshake = self._network.create_handshake(
            format_address(*acceptor_address[:2]), self._is_dialer, self._is_client
        )
        if not self._is_dialer:
            self.peer_name = (transport.get_extra_info("peername") or [self.peer_name])[0]
            self._write_handshake_frame(self._handshake.nonce)

    def get_buffer(self, sizehint: int = -1) -> memoryview:
        return self._reader.get_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        if self.is_closing:
            return
        if self._is_authenticated:
            self._silent_ticks = self._extension_count = 0
            self.has_large_read |= nbytes >= LARGE_READ_BYTES
        network, receiver = self._network, None
        try:
            for body, payload in self._reader.iterate_frames(nbytes):
                if not self._is_authenticated:
                    self._continue_handshake(body)
                    continue
                if self.is_closing:
                    break
                if body is LINK_START or body is LINK_END:
                    self._handle_marker(body)
                    continue
                if self._awaited_end_count:
                    continue
                if not (link := self.link):
                    raise PeerError("a message arrived outside a link")
                try:
                    message = network.decode_message(body)
                    if payload is not None:
                        setattr(message, network.payload_fields[type(message)], payload)
                except Exception as error:  # Besides DecodeError: RecursionError, MemoryError and KeyError.
                    raise PeerError(f"malformed message: {error!r}") from error
                if interceptor := network.interceptors.get(type(message)):
                    network.run_callback(interceptor, link, message)
                    continue
                receiver = link
                if network.on_traced_message:
                    network.on_traced_message("received", link, message)
                try:
                    link.on_message(message)
                except Exception as error:
                    network.on_error(error)
        except PeerError as error:
            self.abort(str(error))
        if receiver:
            network.run_callback(receiver.on_event)

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self._schedule_write()

    def connection_lost(self, exc: Exception | None) -> None:
        self._release(repr(exc) if exc else _CLOSED_BY_PEER)
