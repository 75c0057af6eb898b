"""Writes scalars to a TensorBoard event file: `Event` protocol buffers in TFRecord framing.

The libraries that do this import PyTorch or gRPC, which would cost the launcher seconds (journal/audit.md).
"""

import secrets
import struct
import time
from collections.abc import Mapping
from functools import reduce
from pathlib import Path

_CASTAGNOLI_POLYNOMIAL = 0x82F63B78
_CRC_TABLE = [
    reduce(lambda crc, _: (crc >> 1) ^ (_CASTAGNOLI_POLYNOMIAL * (crc & 1)), range(8), byte) for byte in range(256)
]
_CRC_MASK_OFFSET = 0xA282EAD8
_FLOAT32_MAX = 3.4e38
# Each key is a field number of event.proto or summary.proto, and its wire type.
_WALL_TIME_KEY, _STEP_KEY, _FILE_VERSION_KEY, _SUMMARY_KEY = b"\x09", b"\x10", b"\x1a", b"\x2a"
_VALUE_KEY, _TAG_KEY, _SIMPLE_VALUE_KEY = b"\x0a", b"\x0a", b"\x15"


class EventFile:
    def __init__(self, directory: Path) -> None:
        self._path = directory / f"events.out.tfevents.{int(time.time())}.{secrets.token_hex(4)}"

    def write_scalars(self, step: int, scalars: Mapping[str, float]) -> None:
        if not self._path.exists():
            self._path.parent.mkdir(exist_ok=True)
            self._append_event(_encode_field(_FILE_VERSION_KEY, b"brain.Event:2"))
        values = b"".join(
            _encode_field(
                _VALUE_KEY,
                _encode_field(_TAG_KEY, tag.encode()) + _SIMPLE_VALUE_KEY + struct.pack("<f", value),
            )
            for tag, value in scalars.items()
            if abs(value) <= _FLOAT32_MAX
        )
        self._append_event(_STEP_KEY + _encode_varint(step) + _encode_field(_SUMMARY_KEY, values))

    def _append_event(self, fields: bytes) -> None:
        event = _WALL_TIME_KEY + struct.pack("<d", time.time()) + fields
        length = struct.pack("<Q", len(event))
        with self._path.open("ab") as file:
            file.write(length + _compute_checksum(length) + event + _compute_checksum(event))


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _encode_field(key: bytes, data: bytes) -> bytes:
    return key + _encode_varint(len(data)) + data


def _compute_checksum(data: bytes) -> bytes:
    """Return the masked CRC-32C of TFRecord."""
    crc = 0xFFFFFFFF
    for byte in data:
        crc = _CRC_TABLE[(crc ^ byte) & 0xFF] ^ (crc >> 8)
    crc ^= 0xFFFFFFFF
    return struct.pack("<I", ((crc >> 15 | crc << 17) + _CRC_MASK_OFFSET) & 0xFFFFFFFF)
