"""Decode the samples of a clip with FFmpeg's libraries."""

import io
import itertools
import math
import re
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import lru_cache
from pathlib import Path
from typing import Any, BinaryIO

import av
import numpy as np
import soxr
from av.container import InputContainer
from av.stream import Disposition

from kinetic.data.prepare.audio import WINDOW_SECONDS, Samples
from kinetic.data.prepare.clips import Clip, ClipHeader, create_clip_error
from kinetic.data.prepare.containers import (
    find_size_mismatch,
    has_mp4_fragments,
    has_ogg_end_flag,
    has_partial_program_packet,
    has_partial_transport_packet,
    iterate_ogg_links,
    read_first_granule,
    read_mp3_size,
)
from kinetic.errors import DataError

CLIP_SECONDS_MAX = 3600
PREROLL_SECONDS = 1  # a lossy frame depends on earlier frames, so the first samples after a seek are wrong
# Manifests round their times: an end in this interval around the end of the file means the end of the file.
END_UNDERSHOOT_SECONDS, END_OVERSHOOT_SECONDS = 0.01, 0.5

# Playlists are left out, because FFmpeg would open the files and addresses that they list.
_DEMUXERS = (
    "aac,ac3,aiff,alaw,amr,ape,asf,au,avi,caf,dss,eac3,flac,flv,g722,g723_1,g729,gsm,ilbc,ircam,matroska,mov,mp3,"
    "mpeg,mpegts,mulaw,nistsphere,ogg,shn,sln,sox,tta,voc,w64,wav,wv"
)
# Telephone recordings without a header, which have 8,000 samples a second in one channel.
DEMUXERS_BY_SUFFIX = {
    **dict.fromkeys((".ul", ".ulaw", ".mulaw", ".pcmu"), "mulaw"),
    **dict.fromkeys((".al", ".alaw", ".pcma"), "alaw"),
    ".gsm": "gsm",
    ".sln": "sln",
}
# The demuxers whose duration is no estimate, and the seconds by which codec delay can shorten the decoded audio.
_DURATION_TOLERANCES = {"au": 0.001, "flac": 0.001, "nistsphere": 0.001, "wv": 0.001, "tta": 0.001, "ape": 0.001}
_DURATION_TOLERANCES |= {"mov": 0.15, "matroska": 0.15, "ogg": 0.15}
# The demuxers that store timestamps, and those that count frames, so that damage shifts everything after it.
_TIMESTAMPED_DEMUXERS = ("flac", "flv", "matroska", "mov", "mpeg", "mpegts", "ogg")
_COUNTED_DEMUXERS = ("aac", "ac3", "eac3", "mp3")
# A manifest's duration may be rounded up to a whole second. One above this ratio has another unit, such as frames.
_STATED_EXCESS_SECONDS_MAX, _STATED_RATIO_MAX = 1.2, 20
_ESTIMATE_TOLERANCE = 0.02  # relative; the frames of one bit rate differ by a padding byte
_GAP_SECONDS_MAX = 0.15
_DELAY_SECONDS_MIN = 0.01
# libsndfile and sox put the first G.721 sample of a byte in its low bits, and FFmpeg expects it in the high bits.
_G721_WAV_TAG = "\x40\0\0\0"
_SWAPPED_NIBBLES = bytes(value >> 4 | (value & 15) << 4 for value in range(256))
_AC3_SYNC_WORD = b"\x0b\x77"
_MPEG_SYNC_BITS, _ADTS_SYNC_BITS = 0x7FF, 0xFFF
_MPEG_MISSING_BYTES_MAX = 3  # `shineenc` omits up to this many bytes of the last frame
_TAG_SIGNATURES = (b"ID3", b"TAG", b"APETAGEX", b"LYRICS")
_CHANNEL_INDICES = {"a": 0, "b": 1, "l": 0, "r": 1, "left": 0, "right": 1}
# By channel count: the index in FFmpeg's output, which has the order of WAV, of each stored Vorbis or Opus channel.
_OGG_CHANNEL_ORDERS = {
    3: (0, 2, 1),
    5: (0, 2, 1, 3, 4),
    6: (0, 2, 1, 4, 5, 3),
    7: (0, 2, 1, 5, 6, 4, 3),
    8: (0, 2, 1, 6, 7, 4, 5, 3),
}


def read_header(clip: Clip) -> ClipHeader:
    """Check what can be checked without decoding."""
    with _open_audio(clip) as container:
        with _open_bytes(clip) as file:
            if cause := find_size_mismatch(file):
                raise create_clip_error(clip, cause)
            if clip.end == math.inf and _has_partial_packet(file, container):
                raise create_clip_error(clip, "is truncated: its last packet is incomplete; give the clip's end")
        decoder = container.streams.audio[0].codec_context
        channels = frozenset(_select_channels(clip, container))
        start_seconds, end_seconds = _get_track_range(clip, container)
        if not _list_links(clip, container) and (file_seconds := _get_declared_seconds(clip, container)):
            end_seconds = _limit_end(clip, end_seconds, file_seconds)
        if end_seconds < math.inf:
            _validate_length(clip, start_seconds, end_seconds)
        else:
            end_seconds = (container.duration or 0) / av.time_base
        seconds = max(0.0, end_seconds - start_seconds)
        return ClipHeader(clip.sample_rate or decoder.sample_rate, seconds, start_seconds, channels)


def read_samples(clip: Clip, sample_rate: int) -> Samples:
    """Return the mean of the clip's selected channels at `sample_rate`."""
    samples, file_rate = _decode_clip(clip, should_seek=True)
    if not np.isfinite(samples).all():
        raise create_clip_error(clip, "has a NaN or infinite sample")
    samples *= clip.gain
    current_rate = file_rate * clip.speed
    step_rates = [(rate or file_rate) * (clip.speed / speed) for rate, speed in clip.resamplings]
    for rate in (min([*step_rates, sample_rate]), sample_rate):
        if rate != current_rate:
            samples, current_rate = soxr.resample(samples, current_rate, rate), rate
    return samples


def _open_bytes(clip: Clip) -> BinaryIO:
    if clip.archive_offset is None:
        return clip.audio_path.open("rb")
    with clip.audio_path.open("rb") as file:
        file.seek(clip.archive_offset)
        if file.read(5) == b"AUDIO":  # ESPnet: the width of the size field, the size, and an audio file
            return io.BytesIO(file.read(int.from_bytes(file.read(min(4, sum(file.read(1)))), "little")))
        file.seek(clip.archive_offset)
        if (header := file.read(8)).startswith(b"OggS"):
            link = next(iterate_ogg_links(file, clip.archive_offset))
            file.seek(link.start)
            return io.BytesIO(file.read(len(link)))
        if not header.startswith(b"RIFF"):
            raise create_clip_error(clip, f"has no WAV file at byte {clip.archive_offset}")
        return io.BytesIO(header + file.read(int.from_bytes(header[4:], "little")))


@contextmanager
def _open_audio(clip: Clip) -> Iterator[InputContainer]:
    demuxer = DEMUXERS_BY_SUFFIX.get(clip.audio_path.suffix.lower())
    options = {"format_whitelist": _DEMUXERS, "protocol_whitelist": "file"}
    if clip.audio_path.suffix.lower() == ".wav":
        options["max_probe_packets"] = "1"  # FFmpeg's search for compressed audio inside PCM takes longer than decoding
    try:
        source = f"file:{clip.audio_path}" if clip.archive_offset is None else _open_bytes(clip)
        options |= {"sample_rate": "8000"} if demuxer else {}
        with av.open(source, "r", demuxer, container_options=options) as container:
            streams = container.streams.audio
            if not (streams and streams[0].codec_context and streams[0].codec_context.sample_rate):
                raise create_clip_error(clip, "cannot be decoded: it has no audio stream with a supported codec")
            yield container
    except (av.FFmpegError, OSError) as error:
        raise create_clip_error(clip, f"cannot be decoded as audio: {error.strerror}") from error


def _get_demuxer(container: InputContainer) -> str:
    return container.format.name.partition(",")[0]


def _has_partial_packet(file: BinaryIO, container: InputContainer) -> bool:
    """These streams declare no size, so only their last packet can show a truncation."""
    demuxer, codec_name = _get_demuxer(container), container.streams.audio[0].codec_context.codec.canonical_name
    if demuxer not in ("ac3", "eac3", "mp3", "mpeg", "mpegts") or (demuxer == "mp3" and read_mp3_size(file)):
        return False
    if demuxer == "mpeg" and has_partial_program_packet(file):
        return True
    if demuxer == "mpegts" and has_partial_transport_packet(file):
        return True
    # An audio frame spans several packets of MPEG-TS, and may span two of MPEG-PS.
    if codec_name in ("mp2", "mp3"):
        return _has_partial_mpeg_frame(container)
    if codec_name == "aac":
        return _has_partial_adts_frame(container)
    return codec_name in ("ac3", "eac3") and _has_partial_ac3_frame(container)


def _has_partial_adts_frame(container: InputContainer) -> bool:
    (data,) = deque(filter(None, map(bytes, container.demux(audio=0))), 1) or [b""]
    return int.from_bytes(data[:2]) >> 4 == _ADTS_SYNC_BITS and len(data) < int.from_bytes(data[3:6]) >> 5 & 0x1FFF


def _has_partial_ac3_frame(container: InputContainer) -> bool:
    sizes = [packet.size for packet in container.demux(audio=0) if bytes(packet).startswith(_AC3_SYNC_WORD)]
    return len(sizes) > 1 and sizes[-1] < min(sizes[:-1]) - 2  # at 44.1 kHz, frames differ by 2 bytes


def _has_partial_mpeg_frame(container: InputContainer) -> bool:
    """The first 22 bits of an MP2 or MP3 frame determine its size, apart from one byte of padding."""
    sizes_by_header, is_partial = dict[int, int](), False
    for data in map(bytes, container.demux(audio=0)):
        if (header := int.from_bytes(data[:3]) >> 2) >> 11 == _MPEG_SYNC_BITS:
            size = sizes_by_header.get(header, len(data))
            sizes_by_header[header], is_partial = min(size, len(data)), len(data) < size - _MPEG_MISSING_BYTES_MAX
    return is_partial


def _list_videos(container: InputContainer) -> list[av.VideoStream]:
    return [video for video in container.streams.video if not video.disposition & Disposition.attached_pic]


def _get_start_delay(clip: Clip, container: InputContainer) -> float | None:
    """Return how long after its first timestamp the audio starts, for Ogg and for fragmented or delayed MP4."""
    if _get_demuxer(container) not in ("mov", "ogg"):
        return None
    recording = Clip(str(clip.audio_path), clip.audio_path, archive_offset=clip.archive_offset)
    return _measure_start_delay(recording, clip.audio_path.stat().st_mtime_ns)


@lru_cache(1 << 16)
def _measure_start_delay(recording: Clip, _modification_time: int) -> float | None:
    """Damage gives None, and is reported when the clip is decoded."""
    with _open_bytes(recording) as file, _open_audio(recording) as container, suppress(av.FFmpegError, ValueError):
        first, second = itertools.islice(packets := container.demux(audio=0), 2)
        if _get_demuxer(container) == "mov":  # Without an edit list, a muxer extends the first packet by the delay.
            seconds = _get_packet_seconds(first) - max(map(_decode_packet_seconds, (first, second)))
            if seconds <= _DELAY_SECONDS_MIN and not has_mp4_fragments(file):
                return None
        elif first.pts is not None and first.time_base and (granule := read_first_granule(file, first.pos or 0)):
            # FFmpeg starts the first page of Vorbis and FLAC at 0, whatever its granule position.
            packets = itertools.chain([first, second], packets)
            page = itertools.takewhile(lambda packet: (packet.pts or 0) < granule, packets)
            seconds = float((granule - first.pts) * first.time_base) - sum(map(_get_packet_seconds, page))
        else:
            return None
        return seconds if seconds > _DELAY_SECONDS_MIN else 0.0
    return None


def _get_track_start(clip: Clip, container: InputContainer) -> float:
    stream = container.streams.audio[0]
    return float((stream.start_time or 0) * (stream.time_base or 0)) + (_get_start_delay(clip, container) or 0.0)


def _get_declared_seconds(clip: Clip, container: InputContainer) -> float | None:
    stream = container.streams.audio[0]
    if stream.duration and stream.time_base:
        if _get_start_delay(clip, container) is not None:  # FFmpeg reports the time at which the track ends
            if _get_demuxer(container) == "ogg" and (stream.start_time or 0) * stream.time_base > _DELAY_SECONDS_MIN:
                return None  # or, for some codecs such as Speex, its length
            return float(stream.duration * stream.time_base) - max(0.0, _get_track_start(clip, container))
        is_exact = _get_demuxer(container) in _DURATION_TOLERANCES or stream.codec_context.name.startswith("pcm_")
        return float(stream.duration * stream.time_base) if is_exact else None
    if _get_demuxer(container) == "matroska" and container.duration and len(container.streams) == 1:
        return (container.duration - max(0, container.start_time or 0)) / av.time_base
    return None


def _get_track_range(clip: Clip, container: InputContainer) -> tuple[float, float]:
    """Return the seconds from the first sample. A video's times count from its start, and its audio may start later."""
    stream = container.streams.audio[0]
    start_seconds, end_seconds = clip.get_time_range(stream.codec_context.sample_rate)
    if clip.time_unit == "samples" or not stream.time_base or not (track_start := _get_track_start(clip, container)):
        return start_seconds, end_seconds
    video_starts = [
        float(video.start_time * video.time_base)
        for video in _list_videos(container)
        if video.start_time is not None and video.time_base
    ]
    delay = track_start - min([track_start, *video_starts])
    track_seconds = (container.duration or 0) / av.time_base - delay
    if stream.duration and _get_demuxer(container) != "matroska":
        track_seconds = _get_declared_seconds(clip, container) or float(stream.duration * stream.time_base)
    if match := re.fullmatch(r"([0-9]+):([0-9]+):([0-9]+\.[0-9]+)", stream.metadata.get("DURATION", "")):  # Matroska
        track_seconds = 3600 * int(match[1]) + 60 * int(match[2]) + float(match[3]) - track_start
    if start_seconds == 0 and abs(end_seconds - track_seconds) < _GAP_SECONDS_MAX:  # the duration of the whole track
        return start_seconds, end_seconds
    return max(0.0, start_seconds - delay), end_seconds - delay


def _list_links(clip: Clip, container: InputContainer) -> list[Clip]:
    """Return the links of a chained Ogg file, or else nothing. FFmpeg takes one link's times for the whole file's."""
    if _get_demuxer(container) != "ogg" or clip.archive_offset is not None:
        return []
    offsets = _find_link_offsets(clip.audio_path, clip.audio_path.stat().st_mtime_ns)
    return [Clip(clip.source, clip.audio_path, archive_offset=offset) for offset in offsets if len(offsets) > 1]


@lru_cache(1 << 16)
def _find_link_offsets(path: Path, _modification_time: int) -> list[int]:
    with path.open("rb") as file:
        return [link.start for link in iterate_ogg_links(file)]


def _decode_links(clip: Clip, links: list[Clip]) -> Iterator[av.AudioFrame]:
    for link in links:
        _reject_gaps(replace(clip, archive_offset=link.archive_offset), 0.0, math.inf)
        with _open_audio(link) as container:
            yield from _decode_frames(container)


def _limit_end(clip: Clip, end_seconds: float, file_seconds: float) -> float:
    if file_seconds + END_OVERSHOOT_SECONDS < end_seconds < math.inf:
        raise create_clip_error(clip, f"is {file_seconds:.3f} s long, but the clip ends at {end_seconds:.3f} s")
    return file_seconds if end_seconds > file_seconds - END_UNDERSHOOT_SECONDS else end_seconds


def _validate_length(clip: Clip, start_seconds: float, end_seconds: float) -> None:
    if not WINDOW_SECONDS <= round(end_seconds - start_seconds, 9) <= CLIP_SECONDS_MAX:
        raise create_clip_error(
            clip,
            f"has a clip from {start_seconds:.3f} s to {end_seconds:.3f} s; "
            f"expected a length of {WINDOW_SECONDS} s to {CLIP_SECONDS_MAX} s",
        )


def _select_channels(clip: Clip, container: InputContainer) -> list[int]:
    """For a file with one channel, the manifest's channel only says where that file came from."""
    decoder = container.streams.audio[0].codec_context
    channel_count = decoder.channels
    if channel_count == 1 or not clip.channels:
        return list(range(channel_count))
    indices = [int(name) if name.isdecimal() else _CHANNEL_INDICES.get(name, channel_count) for name in clip.channels]
    if max(indices) >= channel_count:  # not skipped: if the manifest counts from 1, the other rows are wrong too
        raise DataError(
            f"{clip.source}: the channel is {' '.join(clip.channels)!r}, but {clip.audio_path} has the channels 0 to "
            f"{channel_count - 1} (or A and B); count from 0, or rename the column if it does not select a channel"
        )
    is_reordered = decoder.name.removeprefix("lib") in ("vorbis", "opus") and decoder.layout.channels[0].name == "FL"
    if is_reordered and _get_demuxer(container) == "ogg" and not clip.has_wav_channel_order:
        order = _OGG_CHANNEL_ORDERS.get(channel_count, range(channel_count))
        return [order[index] if name.isdecimal() else index for name, index in zip(clip.channels, indices, strict=True)]
    return indices


def _decode_frames(container: InputContainer, first_packets: Iterable[Any] = ()) -> Iterator[av.AudioFrame]:
    stream = container.streams.audio[0]
    is_g721_wav = stream.codec_context.name == "g726" and stream.codec_context.codec_tag == _G721_WAV_TAG
    for packet in itertools.chain(first_packets, container.demux(stream)):
        if is_g721_wav and packet.size:
            packet.update(bytes(packet).translate(_SWAPPED_NIBBLES))
        try:
            yield from packet.decode()
        except av.InvalidDataError:
            # FFmpeg passes the tags and the padding between or after MP3 frames to the decoder.
            data = bytes(packet).lstrip(b"\0")
            if _get_demuxer(container) != "mp3" or (data and not data.startswith(_TAG_SIGNATURES)):
                raise


def _convert_frame(frame: av.AudioFrame) -> Samples:
    """Return (samples, channels) from -1 to 1. An `av.AudioResampler` would take most of a short clip's time."""
    values = frame.to_ndarray()
    values = values.T if frame.format.is_planar else values.reshape(frame.samples, -1)
    samples = values.astype(np.float32)
    if values.dtype.kind != "f":
        samples *= 2.0 ** (1 - frame.format.bits)
    return samples - 1 if values.dtype.kind == "u" else samples


def _seek_packet(clip: Clip, container: InputContainer, seconds: float) -> Any:
    """FFmpeg's timestamps can be wrong after a seek in Ogg or fragmented MP4 that is multiplexed or starts late."""
    is_multiplexed = len(container.streams.audio) + len(_list_videos(container)) > 1
    delay_seconds = _get_start_delay(clip, container)
    if delay_seconds or (is_multiplexed and (_get_demuxer(container) == "ogg" or delay_seconds is not None)):
        container.streams.audio[0].codec_context.flush_buffers()
        timestamp = round(seconds / (container.streams.audio[0].time_base or 1))
        return next(packet for packet in container.demux(audio=0) if (packet.pts or 0) >= timestamp)
    container.seek(round(seconds * av.time_base))
    return next(container.demux(audio=0))


def _seek_frames(clip: Clip, container: InputContainer, seconds: float) -> tuple[float, Iterator[av.AudioFrame]] | None:
    """Return the time of a frame at or before `seconds`, and the frames from it; None if the stream cannot seek."""
    stream = container.streams.audio[0]
    codec_name = stream.codec_context.name
    # FFmpeg would seek in a shorten NIST file as if in PCM, and by a wrong byte rate in its own G.722 WAV files.
    if codec_name == "shorten" or (codec_name == "g722" and _get_demuxer(container) != "g722"):
        return None
    try:
        origin_packet = next(container.demux(stream))
        origin_frame = next(_decode_frames(container, [origin_packet]))
        if origin_frame.time is None:
            return None
        origin_seconds = origin_frame.time + (_get_start_delay(clip, container) or 0.0)
        first_packet = _seek_packet(clip, container, origin_seconds + seconds - PREROLL_SECONDS)
        frames = _decode_frames(container, [first_packet])
        first_frame = next(frames)
    except (av.FFmpegError, StopIteration):
        return None
    if first_frame.time is None:
        return None
    frame_seconds = first_frame.time - origin_seconds
    if _get_demuxer(container) in ("wav", "w64") and codec_name.startswith(("adpcm_", "gsm")):
        # FFmpeg derives the time of these fixed-size blocks from the header's byte rate, which is rounded.
        byte_count = (first_packet.pos or 0) - (origin_packet.pos or 0)
        block_bytes = stream.codec_context.block_align
        frame_seconds = byte_count / block_bytes * origin_frame.samples / origin_frame.sample_rate
    elif _get_demuxer(container) in ("ac3", "eac3") and origin_packet.duration and origin_packet.time_base:
        # FFmpeg adds up the durations of these frames after it has rounded each one down.
        frame_count = frame_seconds / float(origin_packet.duration * origin_packet.time_base)
        frame_seconds = frame_count * origin_frame.samples / origin_frame.sample_rate
    return (frame_seconds, itertools.chain([first_frame], frames)) if 0 < frame_seconds <= seconds else None


def _decode_clip(clip: Clip, *, should_seek: bool) -> tuple[Samples, int]:
    """The length is that of the decoded audio, because many headers have none or only an estimate."""
    with _open_audio(clip) as container:
        decoder = container.streams.audio[0].codec_context
        rate, channel_count = decoder.sample_rate, decoder.channels
        channels, links = _select_channels(clip, container), _list_links(clip, container)
        start_seconds, end_seconds = _get_track_range(clip, container)
        frame_seconds, frames = 0.0, _decode_links(clip, links) if links else _decode_frames(container)
        if should_seek and not links and start_seconds > PREROLL_SECONDS:
            if (result := _seek_frames(clip, container, start_seconds)) is None:
                return _decode_clip(clip, should_seek=False)
            frame_seconds, frames = result
        start, position = round(start_seconds * rate), round(frame_seconds * rate)
        stop = (min(end_seconds, start_seconds + CLIP_SECONDS_MAX) + END_UNDERSHOOT_SECONDS) * rate
        parts = []
        for frame in frames:
            if (frame.sample_rate, frame.layout.nb_channels) != (rate, channel_count):
                raise create_clip_error(clip, f"changes its sample rate or channel count at {position / rate:.3f} s")
            if position + frame.samples > start:
                rows = _convert_frame(frame)[max(0, start - position) :]
                parts.append(rows[:, 0] if channel_count == 1 else rows[:, channels].mean(axis=1))
            if (position := position + frame.samples) > stop:
                end_seconds = min(end_seconds, position / rate)
                break
        else:
            _reject_missing_samples(clip, container, position / rate)
            end_seconds = _limit_end(clip, end_seconds, position / rate)
        # A sequential read of an MP3 file raises an error at its damage.
        if (_get_demuxer(container) in _TIMESTAMPED_DEMUXERS and not links) or (
            frame_seconds and _get_demuxer(container) in _COUNTED_DEMUXERS
        ):
            _reject_gaps(clip, frame_seconds, end_seconds, _get_start_delay(clip, container) or 0.0)
    _validate_length(clip, start_seconds, end_seconds)
    return np.concatenate(parts, dtype=np.float32)[: round(end_seconds * rate) - start], rate


def _reject_gaps(clip: Clip, decoded_start_seconds: float, end_seconds: float, delay_seconds: float = 0.0) -> None:
    """The samples of a segment are counted from the first decoded one, so none may be missing from there on."""
    if (clip.start, clip.end) == (0, math.inf):
        return
    recording = Clip("", clip.audio_path, archive_offset=clip.archive_offset)
    for gap_start, gap_end in _find_gaps(recording, delay_seconds, clip.audio_path.stat().st_mtime_ns):
        if gap_start < end_seconds and decoded_start_seconds < gap_end:
            raise create_clip_error(clip, f"has missing or damaged audio after {gap_start:.3f} s")


@lru_cache(1 << 16)
def _find_gaps(recording: Clip, delay_seconds: float, _modification_time: int) -> list[tuple[float, float]]:
    """Return the ranges of seconds in which the count of samples does not give the time."""
    with _open_audio(recording) as container:
        if _get_demuxer(container) in _COUNTED_DEMUXERS:
            seconds = 0.0
            try:
                for frame in _decode_frames(container):
                    seconds += frame.samples / frame.sample_rate
            except av.FFmpegError:
                return [(seconds, math.inf)]
            return []
        if not _compare_timestamps(container, _get_packet_seconds, delay_seconds):
            return []
    with _open_audio(recording) as container:  # some packets state no duration, or a wrong one
        return _compare_timestamps(container, _decode_packet_seconds, delay_seconds)


def _get_packet_seconds(packet: Any) -> float:
    return float((packet.duration or 0) * (packet.time_base or 0))


def _decode_packet_seconds(packet: Any) -> float:
    seconds = 0.0
    with suppress(av.FFmpegError):
        seconds = sum(frame.samples / frame.sample_rate for frame in packet.decode())
    return seconds or _get_packet_seconds(packet)


def _compare_timestamps(
    container: InputContainer, measure_packet: Callable[[Any], float], delay_seconds: float
) -> list[tuple[float, float]]:
    """Return the ranges of seconds in which a packet does not start at the end of the previous one."""
    gaps, origin, page_position = [], None, None
    seconds = page_seconds = expected_seconds = 0.0
    try:
        for packet in container.demux(container.streams.audio[0]):
            if packet.pts is not None and packet.time_base:
                origin = packet if origin is None else origin
                seconds = float((packet.pts - (origin.pts or 0)) * packet.time_base)
                if packet.pos != origin.pos:  # the timestamps now include the delay
                    seconds -= delay_seconds
                if abs(seconds - expected_seconds) > _GAP_SECONDS_MAX:
                    gaps.append((page_seconds, seconds))  # Ogg's timestamps show a gap only one page later
                expected_seconds = seconds
                if packet.pos != page_position:
                    page_position, page_seconds = packet.pos, seconds
            expected_seconds += measure_packet(packet)
    except av.FFmpegError:
        gaps.append((seconds, math.inf))
    return gaps


def _reject_missing_samples(clip: Clip, container: InputContainer, decoded_seconds: float) -> None:
    declared_seconds = _get_declared_seconds(clip, container) or 0.0
    if decoded_seconds < declared_seconds - _DURATION_TOLERANCES.get(_get_demuxer(container), math.inf):
        raise create_clip_error(
            clip, f"is truncated: {decoded_seconds:.3f} s of {declared_seconds:.3f} s could be decoded"
        )
    is_short = decoded_seconds + _STATED_EXCESS_SECONDS_MAX < clip.stated_seconds < _STATED_RATIO_MAX * decoded_seconds
    if is_short and _has_unmarked_end(clip, container) and not _is_estimated_duration(clip):
        raise create_clip_error(
            clip, f"is truncated: it has {decoded_seconds:.3f} s, but its row's duration is {clip.stated_seconds:g} s"
        )


def _has_unmarked_end(clip: Clip, container: InputContainer) -> bool:
    """Return whether nothing in the stream shows that it is complete."""
    with _open_bytes(clip) as file:
        if (demuxer := _get_demuxer(container)) == "mp3":
            return not read_mp3_size(file)
        return not has_ogg_end_flag(file) if demuxer == "ogg" else demuxer in (*_COUNTED_DEMUXERS, "mpeg", "mpegts")


def _is_estimated_duration(clip: Clip) -> bool:
    """Return whether a tool would estimate `clip.stated_seconds` from the size of the file as it is now.

    FFmpeg divides it by the bit rate of the first frames, and libsndfile by that of the first one. After leading
    silence in a stream with a variable bit rate, either result is far too long. libsndfile also counts the bytes of
    an ID3v2 tag.
    """
    with _open_audio(clip) as container:
        estimates, packet = [(container.duration or 0) / av.time_base], next(container.demux(audio=0))
        if _get_demuxer(container) in _COUNTED_DEMUXERS and packet.size and packet.duration and packet.time_base:
            seconds_per_byte = float(packet.duration * packet.time_base) / packet.size
            estimates += [((container.size or 0) - offset) * seconds_per_byte for offset in (0, packet.pos or 0)]
    return any(
        math.isclose(clip.stated_seconds, item, rel_tol=_ESTIMATE_TOLERANCE, abs_tol=_STATED_EXCESS_SECONDS_MAX)
        for item in estimates
    )
