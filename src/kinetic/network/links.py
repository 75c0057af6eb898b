"""The implementation of `protocol.host.Link` over a TCP or TLS connection."""

import asyncio
import socket
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, Any, cast

import msgspec

from kinetic.network.addresses import format_address
from kinetic.network.framing import HEARTBEAT, FrameReader, PeerError, append_frame
from kinetic.network.handshake import HANDSHAKE_FRAME_BYTES_MAX, Handshake
from kinetic.protocol.context import ignore_event

if TYPE_CHECKING:
    from kinetic.network.network import Network

# Silence is counted in ticks of the event loop's timer, so a stall of this process counts as one tick at most.
TICKS_PER_TIMEOUT = 8
_TICKS_PER_HEARTBEAT = 3
_TICKS_BEFORE_PROBE = 5
_EXTENSION_COUNT_MAX = 12  # with the last timeout, 8.5 failure timeouts
# An acceptor cannot probe a dialer that stalls before it has named itself. No other work waits for such a link.
_ACCEPT_TIMEOUT_TICKS = 8 * TICKS_PER_TIMEOUT
_RAW_PAYLOAD_BYTES_MIN = 64 << 10
_SLICE_BYTES = 256 << 10  # its copies and its ciphertext stay in the processor's cache
_SLICES_PER_ITERATION = 4  # of the event loop, for each link
_TCP_INFO = struct.Struct("68xI")  # Linux's struct tcp_info, up to tcpi_rtt in microseconds
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class SocketLink(asyncio.BufferedProtocol):
    _handshake: Handshake

    def __init__(self, network: "Network", dialed_address: str | None = None, *, is_client: bool = False) -> None:
        self._network, self._is_client = network, is_client
        self.on_message: Callable[[Any], None] = ignore_event
        self.on_close: Callable[[], None] = ignore_event
        self.on_event = network.on_event  # follows the two callbacks above
        self.is_closed = False
        self.close_reason = ""
        self.probe_address = ""  # the peer's listener, once it is connected and known
        self.stage: int | None = None  # for traces: the stage that an accepted link's first message names
        self._is_dialer = dialed_address is not None
        self._peer_name = dialed_address or "an unknown dialer"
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

    def send(self, message: Any) -> None:
        if self.is_closed:
            return
        network, frames = self._network, self._frames
        if not frames:
            network.unflushed_links.append(self)
        network.messages_sent += 1
        if network.on_traced_message:
            network.on_traced_message("sent", self, message)
        field = network.payload_fields.get(type(message))
        if field and len(payload := getattr(message, field)) >= _RAW_PAYLOAD_BYTES_MIN:
            view = memoryview(payload).cast("B")
            append_frame(frames, msgspec.structs.replace(message, **{field: b""}), len(view))
            self._parts += (memoryview(frames), view)
            self._frames = bytearray()
        else:
            append_frame(frames, message)

    def send_uncounted(self, message: Any) -> None:
        """Write a small message of one of `Network.interceptors` at once. It is in no trace or message count."""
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
            stream.write(frames)

    def close(self) -> None:
        if self.is_closed:
            return
        self._mark_closed()
        self.flush()
        if self._stream and self._is_authenticated and not self._parts and not self._stream.is_closing():
            self._stream.close()  # If the peer does not read the rest, `check_liveness` aborts the connection.
        else:
            self.abort("closed")

    def abort(self, reason: str) -> None:
        """Reset the connection, so that the kernel does not keep retransmitting to a peer that is considered failed."""
        if not self.is_closed:
            self._network.log_failure(self._peer_name, reason)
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

    @property
    def is_drained(self) -> bool:
        """Whether it is established, and a message would wait for no other in this process."""
        is_established = self._is_authenticated and not self.is_closed
        return is_established and not (self._parts or self._is_paused)

    def read_round_trip_seconds(self) -> float:
        """Return the kernel's smoothed round-trip time, or 0 without a connection."""
        with suppress(OSError):  # The socket may be closed already.
            if self._stream and (tcp_socket := self._stream.get_extra_info("socket")):
                data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                return float(_TCP_INFO.unpack(data)[0] / 1e6)
        return 0.0

    def check_liveness(self, *, has_stalled: bool) -> None:
        """Run one tick: probe a silent peer or close the link, and send a heartbeat if this end is idle."""
        network = self._network
        self._silent_ticks += 1
        self._idle_ticks += 1
        if self._silent_ticks >= _TICKS_BEFORE_PROBE:
            is_peer_known = self._is_dialer or self._is_authenticated
            ticks_min = TICKS_PER_TIMEOUT if is_peer_known else _ACCEPT_TIMEOUT_TICKS
            if self._silent_ticks > ticks_min and self._silent_ticks > network.count_timeout_ticks():
                self.abort(f"no answer for failure_timeout_seconds={network.failure_timeout_seconds:g}")
                return
            if self.probe_address and not self.is_closed:
                network.probe_peer(self.probe_address)
        if self._is_authenticated and (has_stalled or self._idle_ticks >= _TICKS_PER_HEARTBEAT):
            if not self._frames and not self._parts:
                self._frames += HEARTBEAT
            self.flush()

    def _write_slices(self, stream: asyncio.Transport) -> None:
        parts = self._parts
        if self._frames:
            parts.append(memoryview(self._frames))
            self._frames = bytearray()
        self._idle_ticks = 0
        for _ in range(_SLICES_PER_ITERATION):
            pieces, free_bytes = [], _SLICE_BYTES
            while parts and free_bytes:
                part = parts.popleft()
                if len(part) > free_bytes:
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

    def _release(self, reason: str) -> None:
        self._stream = None
        self._parts.clear()
        self._frames = bytearray()
        self._reader = FrameReader(self._network.read_buffer, None)
        self._network.remove_link(self)
        if not self.is_closed:
            on_close, self.close_reason = self.on_close, reason
            self._mark_closed()
            self._network.run_callback(on_close)
            self._network.run_callback(self.on_event)

    def _mark_closed(self) -> None:
        self.is_closed = True
        self.on_message = self.on_close = ignore_event  # The owner's buffers are freed without a garbage collection.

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
        if self.is_closed or not acceptor_address or transport.is_closing():
            self.abort("the connection closed before the handshake")
            return
        self._handshake = self._network.create_handshake(
            format_address(*acceptor_address[:2]), self._is_dialer, self._is_client
        )
        if not self._is_dialer:
            self._peer_name = (transport.get_extra_info("peername") or [self._peer_name])[0]
            self.on_message = lambda message: self._network.route_link(self, message)
            self._write_handshake_frame(self._handshake.nonce)

    def get_buffer(self, sizehint: int = -1) -> memoryview:
        return self._reader.get_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        if self.is_closed:
            return
        if self._is_authenticated:
            self._silent_ticks = self._extension_count = 0
        network, has_delivered = self._network, False
        try:
            for body, payload in self._reader.iterate_frames(nbytes):
                if not self._is_authenticated:
                    self._continue_handshake(body)
                    continue
                try:
                    message = network.decode_message(body)
                    if payload is not None:
                        setattr(message, network.payload_fields[type(message)], payload)
                except Exception as error:  # Besides DecodeError: RecursionError, MemoryError and KeyError.
                    raise PeerError(f"malformed message: {error!r}") from error
                if interceptor := network.interceptors.get(type(message)):
                    network.run_callback(interceptor, self, message)
                    continue
                has_delivered = True
                if network.on_traced_message:
                    network.on_traced_message("received", self, message)
                try:
                    self.on_message(message)
                except Exception as error:
                    network.on_error(error)
        except PeerError as error:
            self.abort(str(error))
        if has_delivered:
            network.run_callback(self.on_event)

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self._schedule_write()

    def connection_lost(self, exc: Exception | None) -> None:
        self._release(repr(exc) if exc else "closed by the peer")
