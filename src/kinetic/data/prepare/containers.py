"""Compare the size that an audio container declares with the file's size. FFmpeg decodes a truncated file silently."""

import os
import re
import struct
from collections.abc import Iterator
from typing import BinaryIO

# A writer that cannot seek back to the header declares 0, or a size just below 2**31, 2**32, 2**63 or 2**64.
_PLACEHOLDER_SIZES = (
    range(1),
    range(0x7EFF0000, 0x80010000),
    range(0xFFFF0000, 1 << 32),
    range(1 << 62, 1 << 64),
)
# By signature: the offset of the first chunk, the `struct` format of a chunk's id and size, and the chunk alignment.
_CHUNK_LAYOUTS = {
    b"RIFF": (12, "<4sI", 2),
    b"RF64": (12, "<4sI", 2),
    b"BW64": (12, "<4sI", 2),
    b"RIFX": (12, ">4sI", 2),
    b"FORM": (12, ">4sI", 2),
    b"riff": (40, "<4s12xQ", 8),  # Wave64, whose sizes include the chunk header
    b"caff": (8, ">4sQ", 1),
}
_TRAILING_BYTES_MAX = 4096  # of padding after the audio chunk
_TRAILER_START = re.compile(rb"\0{0,7}(ID3|[\w ]{4})|\0{256}")  # a tag, a chunk id or padding
# The bytes from a packet's sync byte to its end, and its size: plain, after a timestamp, and with error correction.
_TRANSPORT_PACKET_LAYOUTS = ((188, 188), (188, 192), (204, 204))
_PROGRAM_TAIL_BYTES = 1 << 17
_FFMPEG_VENDOR = re.compile(rb"Lavf|\x06\0\0\0ffmpeg")  # the second, after its length, with `-fflags +bitexact`
_OGG_PAGE_BYTES_MAX = 65307
_OGG_START_OF_STREAM, _OGG_END_OF_STREAM = 2, 4


def find_size_mismatch(file: BinaryIO) -> str | None:
    """Return the cause, as the predicate of a sentence about the file, if its audio cannot be read completely."""
    file_bytes = file.seek(0, os.SEEK_END)
    start = _skip_id3_tags(file)
    header = _read_at(file, start, 64)
    if (video_bytes := _read_video_size(file, header)) is not None:
        is_placeholder = any(video_bytes in sizes for sizes in _PLACEHOLDER_SIZES)
        return None if is_placeholder else _compare_sizes(file_bytes, video_bytes)
    if header[:4] in _CHUNK_LAYOUTS:
        return _check_chunks(file, start, header[:4], file_bytes)
    if header.startswith(b"OggS"):
        return _check_last_ogg_page(file)
    if header.startswith(b"Creative Voice File\x1a"):
        return _check_voc_blocks(file, int.from_bytes(header[20:22], "little"), file_bytes)
    return _compare_sizes(file_bytes, read_mp3_size(file))


def read_mp3_size(file: BinaryIO) -> int:
    """Return the byte count that the first frame of an MP3 file declares, or else 0."""
    header = _read_at(file, _skip_id3_tags(file), 64)
    xing = re.match(rb"\xff.{12,37}(?:Xing|Info)\0\0\0[\x03\x07\x0b\x0f].{4}(.{4})", header, re.DOTALL)
    match = xing or re.match(rb"\xff.{35}VBRI.{6}(.{4})", header, re.DOTALL)
    return int.from_bytes(match[1]) if match else 0


def _read_video_size(file: BinaryIO, header: bytes) -> int | None:
    """Return the bytes that an AVI, FLV or Matroska file declares. A live recording declares none."""
    if header[:4] + header[8:12] == b"RIFFAVI ":
        return int.from_bytes(header[4:8], "little")
    if header.startswith(b"FLV") and (
        match := re.search(rb"\0\x08filesize\0(.{8})", _read_at(file, 0, 4096), re.DOTALL)
    ):
        size = struct.unpack(">d", match[1])[0]
        return int(size) if 0 < size < 2**62 else None
    # The EBML header, and the Segment element with a size of 8 bytes, in which all ones mean "unknown".
    if match := re.match(rb"\x1aE\xdf\xa3.*?\x18S\x80g\x01(?!\xff{7})(.{7})", header, re.DOTALL):
        return int.from_bytes(match[1])
    return None


def iterate_ogg_links(file: BinaryIO, offset: int = 0) -> Iterator[range]:
    """Yield the bytes of each link from `offset` on. Joining Ogg files gives a chain, whose links each begin at 0 s."""
    start, is_header_page = offset, True
    while len(page := _read_at(file, offset, 27 + 255)) > 26 and page.startswith(b"OggS"):
        if page[5] & _OGG_START_OF_STREAM and not is_header_page:
            yield range(start, offset)
            start = offset
        is_header_page = bool(page[5] & _OGG_START_OF_STREAM)
        offset += _get_ogg_page_size(page)
    yield range(start, file.seek(0, os.SEEK_END))


def read_first_granule(file: BinaryIO, page_offset: int) -> int | None:
    """Return the granule position of an Ogg page if exactly the header pages of its stream precede it."""
    granule, serial, sequence = struct.unpack_from("<qII", _read_at(file, page_offset, 27), 6)
    offset, earlier_granules = 0, []
    while offset < page_offset and (page := _read_at(file, offset, 27 + 255)).startswith(b"OggS"):
        page_granule, page_serial = struct.unpack_from("<qI", page, 6)
        earlier_granules += [page_granule] if page_serial == serial else []
        offset += _get_ogg_page_size(page)
    return granule if len(earlier_granules) == sequence and max(earlier_granules, default=0) <= 0 else None


def _get_ogg_page_size(header: bytes) -> int:
    return 27 + header[26] + sum(header[27 : 27 + header[26]])


def has_mp4_fragments(file: BinaryIO) -> bool:
    offset, file_bytes = 0, file.seek(0, os.SEEK_END)
    while offset + 16 <= file_bytes:
        size, box_type, extended_size = struct.unpack(">I4sQ", _read_at(file, offset, 16))
        if box_type == b"moof":
            return True
        offset += (extended_size if size == 1 else size) or file_bytes
    return False


def has_partial_transport_packet(file: BinaryIO) -> bool:
    """Return whether an MPEG-TS file ends within a packet, and not with padding."""
    tail = _read_at(file, max(0, file.seek(0, os.SEEK_END) - 1024), 1024)
    return any(tail[-188:]) and all(tail[-offset::-size].strip(b"\x47") for offset, size in _TRANSPORT_PACKET_LAYOUTS)


def has_partial_program_packet(file: BinaryIO) -> bool:
    """Return whether a packet of the last pack of an MPEG-PS file declares more bytes than the file has left."""
    tail = _read_at(file, max(0, file.seek(0, os.SEEK_END) - _PROGRAM_TAIL_BYTES), _PROGRAM_TAIL_BYTES)
    offset = tail.rfind(b"\0\0\1\xba")
    if offset < 0 or offset + 14 > len(tail):
        return offset >= 0
    offset += 14 + (tail[offset + 13] & 7) if tail[offset + 4] >> 6 == 1 else 12  # the header of MPEG-2 or MPEG-1
    while re.match(rb"\0\0\x01[\xbb-\xff]", tail[offset : offset + 4]):
        offset += 6 + int.from_bytes(tail[offset + 4 : offset + 6])
    return offset > len(tail)


def _read_at(file: BinaryIO, offset: int, byte_count: int) -> bytes:
    file.seek(offset)
    return file.read(byte_count)


def _skip_id3_tags(file: BinaryIO) -> int:
    offset = 0
    while (header := _read_at(file, offset, 10)).startswith(b"ID3"):
        offset += 10 + sum(value << 7 * index for index, value in enumerate(reversed(header[6:])))
    return offset


def _compare_sizes(actual_bytes: int, declared_bytes: int) -> str | None:
    if actual_bytes < declared_bytes:
        return f"is truncated: it has {actual_bytes} of {declared_bytes} bytes of audio"
    return None


def _check_chunks(file: BinaryIO, start: int, signature: bytes, file_bytes: int) -> str | None:
    first_offset, header_format, alignment = _CHUNK_LAYOUTS[signature]
    offset, header_bytes, ds64_size = start + first_offset, struct.calcsize(header_format), None
    while offset + header_bytes <= file_bytes:
        chunk_id, size = struct.unpack(header_format, _read_at(file, offset, header_bytes))
        offset += header_bytes
        if signature == b"riff":
            size = max(0, size - header_bytes)
        if chunk_id == b"ds64":
            ds64_size = int.from_bytes(_read_at(file, offset + 8, 8), "little")
        if chunk_id in (b"data", b"SSND"):
            size = size if ds64_size is None else ds64_size
            if any(size in sizes for sizes in _PLACEHOLDER_SIZES):
                return None
            # A recorder that crashed leaves the size of its last header update, and then audio instead of a chunk.
            has_trailing_data = file_bytes - offset - size > _TRAILING_BYTES_MAX
            if has_trailing_data and not _TRAILER_START.match(_read_at(file, offset + size, 256)):
                return f"has {file_bytes - offset} bytes of audio, but its header declares only {size}"
            return _compare_sizes(file_bytes - offset, size)
        offset += size + -size % alignment
    return None


def _check_voc_blocks(file: BinaryIO, offset: int, file_bytes: int) -> str | None:
    """SoX declares up to 8 bytes too few, and a block's size of 24 bits overflows in a larger file."""
    while offset + 16 < file_bytes < 1 << 24 and (header := _read_at(file, offset, 4))[0] in range(1, 10):
        offset += 4 + int.from_bytes(header[1:], "little")
    return _compare_sizes(file_bytes, offset - 16) and _compare_sizes(file_bytes, offset)


def _read_last_ogg_page(file: BinaryIO) -> bytes:
    tail = _read_at(file, max(0, file.seek(0, os.SEEK_END) - _OGG_PAGE_BYTES_MAX), _OGG_PAGE_BYTES_MAX)
    return tail[max(0, tail.rfind(b"OggS\0")) :]


def has_ogg_end_flag(file: BinaryIO) -> bool:
    return len(page := _read_last_ogg_page(file)) > 26 and bool(page[5] & _OGG_END_OF_STREAM)


def _check_last_ogg_page(file: BinaryIO) -> str | None:
    """FFmpeg, whose vendor string is `Lavf...` or `ffmpeg`, ends a segment without the end-of-stream flag."""
    page = _read_last_ogg_page(file)
    if len(page) > 26 and (page[5] & _OGG_END_OF_STREAM or _FFMPEG_VENDOR.search(_read_at(file, 0, 4096))):
        body_start = 27 + page[26]
        if len(page) >= body_start + sum(page[27:body_start]):
            return None
    return "is truncated: it does not end with a complete end-of-stream page"
