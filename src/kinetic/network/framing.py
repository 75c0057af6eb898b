"""The wire framing, without I/O: a 4-byte big-endian body length, then the body, which is one MessagePack value.

An empty body is a heartbeat. If the length's highest bit is set, the body ends in the 8-byte length of a raw payload,
which follows the frame. Such a payload is sent from the caller's buffer and received into a buffer of its own.
Two headers without a body mark the start and the end of a link.
"""

import struct
from collections.abc import Iterator

import msgspec
import numpy as np

_HEADER = struct.Struct("!I")
_PAYLOAD_LENGTH = struct.Struct("!Q")
_PAYLOAD_FLAG = 1 << 31
_ENCODER = msgspec.msgpack.Encoder()
# The event loop reads a socket up to 32 times before it serves the next one.
_READ_BYTES_MAX = 1 << 20

HEADER_BYTES = _HEADER.size
HEARTBEAT = bytes(HEADER_BYTES)
# No frame with a payload has so short a body.
_MARKERS = {length: memoryview(_HEADER.pack(length)) for length in (_PAYLOAD_FLAG + 1, _PAYLOAD_FLAG + 2)}
LINK_START, LINK_END = _MARKERS.values()


class PeerError(Exception):
    """The peer violated the wire protocol or failed authentication."""


def allocate_buffer(byte_count: int) -> memoryview:
    """Return 16-byte-aligned memory. Unlike `bytearray`, this does not touch it, so the time is independent of size."""
    return np.empty(byte_count, np.uint8).data


def append_frame(buffer: bytearray, message: object, payload_bytes: int = 0) -> None:
    """Encode `message` at the end of `buffer`. On any error `buffer` is left unchanged."""
    start = len(buffer)
    try:
        _ENCODER.encode_into(message, buffer, start + HEADER_BYTES)
        if payload_bytes:
            buffer += _PAYLOAD_LENGTH.pack(payload_bytes)
        body_bytes = len(buffer) - start - HEADER_BYTES
        if body_bytes >= _PAYLOAD_FLAG:
            raise ValueError(f"A {type(message).__name__} message has {body_bytes} bytes outside its payload field")
    except BaseException:
        del buffer[start:]
        raise
    _HEADER.pack_into(buffer, start, body_bytes | _PAYLOAD_FLAG if payload_bytes else body_bytes)


class FrameReader:
    """Splits a byte stream into bodies and payloads.

    The socket reads into `shared_buffer`, which all readers of one event loop share, and complete bodies are decoded
    from it without a copy. A payload, or a body that spans reads, gets a buffer of its own, and the socket then reads
    directly into that. An idle reader therefore holds no memory.
    """

    __slots__ = ("_body", "_filled_bytes", "_has_payload", "_header", "_shared_buffer", "_target", "frame_bytes_max")

    def __init__(self, shared_buffer: memoryview, frame_bytes_max: int | None) -> None:
        self.frame_bytes_max = frame_bytes_max  # Also forbids payloads and heartbeats. May change between frames.
        self._shared_buffer = shared_buffer
        self._header = b""  # the start of a header that spans reads
        self._target: memoryview | None = None  # the incomplete body, or the incomplete payload of `_body`
        self._filled_bytes = 0
        self._has_payload = False
        self._body: memoryview | None = None

    @property
    def missing_bytes(self) -> int:
        """Of the incomplete body or payload."""
        return 0 if self._target is None else len(self._target) - self._filled_bytes

    def get_buffer(self) -> memoryview:
        """Return the non-empty buffer for the next read."""
        if self._target is not None:
            return self._target[self._filled_bytes : self._filled_bytes + _READ_BYTES_MAX]
        return self._shared_buffer[len(self._header) :] if self._header else self._shared_buffer

    def iterate_frames(self, byte_count: int) -> Iterator[tuple[memoryview, memoryview | None]]:
        """Yield each body and payload that a read of `byte_count` bytes completed. The next read reuses the body.

        The body of a marker is the object `LINK_START` or `LINK_END`.
        """
        buffer = self._shared_buffer
        if (target := self._target) is not None:
            self._filled_bytes += byte_count
            if self._filled_bytes == len(target):
                body, self._body, self._target = self._body, None, None
                if body is not None:
                    yield body, target
                elif self._has_payload:
                    self._body, payload_bytes = _split_body(target)
                    self._start_target(payload_bytes, buffer[:0])
                else:
                    yield target, None
            return
        if self._header:
            buffer[: len(self._header)] = self._header
            byte_count += len(self._header)
            self._header = b""
        offset = 0
        while byte_count - offset >= HEADER_BYTES:
            (length,) = _HEADER.unpack_from(buffer, offset)
            if self.frame_bytes_max is not None and length > self.frame_bytes_max:
                raise PeerError(f"a frame of {length} bytes exceeds the limit of {self.frame_bytes_max} bytes")
            start = offset + HEADER_BYTES
            if length in _MARKERS:
                offset = start
                yield _MARKERS[length], None
                continue
            offset = start + length % _PAYLOAD_FLAG
            if offset > byte_count:
                self._has_payload = length >= _PAYLOAD_FLAG
                self._start_target(offset - start, buffer[start:byte_count])
                return
            if length >= _PAYLOAD_FLAG:
                body, payload_bytes = _split_body(buffer[start:offset])
                start, offset = offset, offset + payload_bytes
                payload = self._start_target(payload_bytes, buffer[start : min(offset, byte_count)])
                if offset > byte_count:
                    self._body = memoryview(bytes(body))
                    return
                self._target = None
                yield body, payload
            elif length:
                yield buffer[start:offset], None
            elif self.frame_bytes_max is not None:
                raise PeerError("a heartbeat arrived before the end of the handshake")
        if offset < byte_count:
            self._header = bytes(buffer[offset:byte_count])

    def _start_target(self, byte_count: int, prefix: memoryview) -> memoryview:
        try:
            self._target = allocate_buffer(byte_count)
        except (MemoryError, ValueError) as error:
            raise PeerError(f"cannot allocate {byte_count} bytes for a message") from error
        self._filled_bytes = len(prefix)
        self._target[: len(prefix)] = prefix
        return self._target


def _split_body(body: memoryview) -> tuple[memoryview, int]:
    end = len(body) - _PAYLOAD_LENGTH.size
    if end < 0 or not (payload_bytes := _PAYLOAD_LENGTH.unpack_from(body, end)[0]):
        raise PeerError("a frame announces a payload but not its length")
    return body[:end], payload_bytes
