"""Each kind of audio file gives all of its samples, or is named as invalid."""

import struct

import numpy as np
import pytest
import soundfile

from kinetic.data.prepare import decoding
from kinetic.data.prepare.clips import Clip, InvalidClipError
from kinetic.data.prepare.decoding import read_header, read_samples
from kinetic.errors import DataError
from tests.audio_support import create_sweep, create_tone, encode_audio

RATE = 16000
SAMPLES = create_sweep(6.0103, RATE)
LOSSLESS_FORMATS = ["WAV", "WAVEX", "RF64", "W64", "NIST", "AIFF", "AU", "CAF", "FLAC"]
SOUNDFILE_CASES = [
    *(f"{name} PCM_16" for name in LOSSLESS_FORMATS),
    *("WAV PCM_U8", "WAV PCM_24", "WAV DOUBLE", "WAV ULAW", "WAV ALAW", "NIST ULAW", "AU ULAW", "WAV GSM610"),
    *("WAV IMA_ADPCM", "WAV MS_ADPCM", "WAV G721_32", "AU G721_32", "AU G723_24"),
    *("OGG VORBIS", "OGG OPUS", "MP3 MPEG_LAYER_III"),
]
FFMPEG_CASES = ["m4a aac", "m4a alac", "webm libopus", "mka flac", "opus libopus", "wv wavpack"]


def write_case(directory, case, samples=SAMPLES):
    container, codec = case.split()
    path = directory / f"clip.{container.lower()}"
    if container.isupper():
        soundfile.write(path, samples, RATE, codec, format=container)
    else:
        encode_audio(path, samples, RATE, codec, **({"movflags": "faststart"} if container == "m4a" else {}))
    return path


def decode_file(path, sample_rate=RATE, **fields):
    clip = Clip("manifest:1", path, **fields)
    read_header(clip)
    return read_samples(clip, sample_rate)


def compute_correlation(first, second):
    count = min(len(first), len(second))
    return np.corrcoef(first[:count], second[:count])[0, 1]


@pytest.mark.parametrize("case", SOUNDFILE_CASES + FFMPEG_CASES)
def test_file_and_its_segments_give_their_samples(tmp_path, case):
    path = write_case(tmp_path, case)
    samples = decode_file(path)
    assert 0 <= len(samples) - len(SAMPLES) <= (0 if "PCM_" in case else 0.065 * RATE)  # codecs fill their last block
    assert compute_correlation(samples, SAMPLES) > 0.97
    assert (samples.mean(), samples.std()) == pytest.approx((0, SAMPLES.std()), abs=0.05)
    for start in (0.5, 1.25, 4.37):
        segment = decode_file(path, start=start, end=start + 0.5)
        assert len(segment) == RATE // 2
        # Matroska's timestamps are in milliseconds.
        shifts = range(-16, 17) if case.startswith(("webm", "mka")) else [0]
        assert max(compute_correlation(segment, samples[round(start * RATE) + shift :]) for shift in shifts) > 0.99


@pytest.mark.parametrize("case", ["WAV IMA_ADPCM", "WAV MS_ADPCM", "W64 IMA_ADPCM", "W64 MS_ADPCM", "AIFF IMA_ADPCM"])
def test_late_segment_of_a_block_codec_starts_at_the_exact_sample(tmp_path, case):
    path = write_case(tmp_path, case, np.random.default_rng(0).uniform(-0.3, 0.3, 100 * RATE))
    assert np.allclose(decode_file(path, start=98, end=99), decode_file(path)[98 * RATE : 99 * RATE], atol=0.005)


@pytest.mark.parametrize("case", SOUNDFILE_CASES + FFMPEG_CASES)
@pytest.mark.parametrize("kept_share", [0.5, 0.93])
def test_truncated_file_is_invalid(tmp_path, case, kept_share):
    path = write_case(tmp_path, case, SAMPLES + np.random.default_rng(0).uniform(-0.1, 0.1, len(SAMPLES)))
    data = path.read_bytes()
    path.write_bytes(data[: int(len(data) * kept_share)])
    with pytest.raises(InvalidClipError, match=r"manifest:1: .*clip\.\w+ (is truncated|cannot be decoded)"):
        decode_file(path)


def test_ogg_file_that_ends_at_a_page_boundary_is_truncated(tmp_path):
    path = write_case(tmp_path, "OGG OPUS")
    data = path.read_bytes()
    path.write_bytes(data[: data.rindex(b"OggS")])
    with pytest.raises(InvalidClipError, match="is truncated"):
        decode_file(path)


def test_tagged_wav_is_complete_or_truncated(tmp_path):
    path = write_case(tmp_path, "WAV PCM_16")
    data, comment = path.read_bytes(), b"\xe9" * 5001
    tags = b"LIST" + struct.pack("<I", len(comment) + 13) + b"INFOICMT" + struct.pack("<I", len(comment)) + comment
    chunks = data[8:36] + tags + b"\0" + data[36:]
    tagged = b"RIFF" + struct.pack("<I", len(chunks)) + chunks
    for variant in (tagged, b"ID3\3\0\0\0\0\1\0" + bytes(128) + tagged, data + tags):
        path.write_bytes(variant)
        assert len(decode_file(path)) == len(SAMPLES)
        path.write_bytes(variant[:-6000])
        with pytest.raises(InvalidClipError, match="is truncated"):
            decode_file(path)


def test_wav_with_a_stale_size_is_invalid(tmp_path):
    path = write_case(tmp_path, "WAV PCM_16")
    data = path.read_bytes()
    path.write_bytes(data[:40] + struct.pack("<I", 32000) + data[44:])
    with pytest.raises(InvalidClipError, match="its header declares only 32000"):
        decode_file(path)


@pytest.mark.parametrize("size", [0, 0x7FFFF000, 0x7FFFFFFF, 0xFFFFFFFF])
def test_streamed_wav_is_read_to_its_end(tmp_path, size):
    path = write_case(tmp_path, "WAV PCM_16")
    data = path.read_bytes()
    path.write_bytes(data[:4] + struct.pack("<I", size) + data[8:40] + struct.pack("<I", size) + data[44:])
    assert np.allclose(decode_file(path), SAMPLES, atol=1e-4)


def test_streamed_flac_is_read_to_its_end(tmp_path):
    path = write_case(tmp_path, "FLAC PCM_16")
    data = path.read_bytes()
    path.write_bytes(data[:22] + bytes(20) + data[42:])
    assert np.allclose(decode_file(path), SAMPLES, atol=1e-4)
    assert np.allclose(decode_file(path, start=4, end=5), SAMPLES[4 * RATE : 5 * RATE], atol=1e-4)


@pytest.mark.parametrize("is_loud_first", [True, False])
def test_mp3_without_a_length_header_is_read_to_its_end(tmp_path, is_loud_first):
    parts = [np.random.default_rng(1).uniform(-0.6, 0.6, RATE), SAMPLES]
    path, samples = tmp_path / "clip.mp3", np.concatenate(parts if is_loud_first else parts[::-1])
    soundfile.write(path, samples, RATE, bitrate_mode="VARIABLE", compression_level=0.3)
    data = path.read_bytes()
    path.write_bytes(data[data.index(b"\xff\xf3", 100) :])
    decoded = decode_file(path)
    assert 0 <= len(decoded) - len(samples) < 0.12 * RATE
    assert np.allclose(decode_file(path, start=5.5, end=6.5), decoded[88000:104000], atol=1e-4)


@pytest.mark.parametrize("separator", [b"", b"TAG" + bytes(125), b"ID3\3\0\0\0\0\1\0" + bytes(128)])
def test_concatenated_mp3_files_are_read_beyond_the_first_header(tmp_path, separator):
    path = write_case(tmp_path, "MP3 MPEG_LAYER_III")
    path.write_bytes((path.read_bytes() + separator) * 2)
    assert len(decode_file(path)) / RATE == pytest.approx(2 * len(SAMPLES) / RATE, abs=0.25)


def test_aac_stream_without_a_container_is_read_to_its_end(tmp_path):
    assert len(decode_file(write_case(tmp_path, "aac aac"))) / RATE == pytest.approx(len(SAMPLES) / RATE, abs=0.15)


@pytest.mark.parametrize(("suffix", "codec"), [("ulaw", "ULAW"), ("al", "ALAW"), ("gsm", "GSM610"), ("sln", "PCM_16")])
def test_telephone_audio_without_a_header_is_identified_by_suffix(tmp_path, suffix, codec):
    path, samples = tmp_path / f"call.{suffix}", create_sweep(2, 8000)
    soundfile.write(path, samples, 8000, codec, format="RAW")
    assert read_header(Clip("manifest:1", path)) == (8000, 2.0, 0, {0})
    assert compute_correlation(decode_file(path, 8000), samples) > 0.97


def test_g722_is_decoded(tmp_path):
    assert len(decode_file(write_case(tmp_path, "g722 g722", SAMPLES[:RATE]))) == RATE


def test_stream_that_cannot_seek_is_decoded_from_its_start(tmp_path, monkeypatch):
    monkeypatch.setattr(decoding, "_seek_frames", lambda *_: None)
    segment = decode_file(write_case(tmp_path, "FLAC PCM_16"), start=4, end=5)
    assert np.allclose(segment, SAMPLES[4 * RATE : 5 * RATE], atol=1e-4)


def test_length_limit_applies_to_a_stream_without_a_length(tmp_path, monkeypatch):
    monkeypatch.setattr(decoding, "CLIP_SECONDS_MAX", 2)
    with pytest.raises(InvalidClipError, match=r"expected a length of 0\.025 s to 2 s"):
        decode_file(write_case(tmp_path, "aac aac"))


@pytest.mark.parametrize("channel_count", [2, 3, 8, 10])
def test_channels_are_selected_or_averaged(tmp_path, channel_count):
    channels = np.stack([create_tone(300 * (index + 1), 0.5, RATE) for index in range(channel_count)], axis=1)
    soundfile.write(path := tmp_path / "clip.wav", channels, RATE)
    for names, indices in [((), slice(None)), (("0",), [0]), (("b",), [1]), (("0", "1"), [0, 1])]:
        assert np.allclose(decode_file(path, channels=names), channels[:, indices].mean(axis=1), atol=1e-4)
    with pytest.raises(DataError, match=f"has the channels 0 to {channel_count - 1}") as error:
        decode_file(path, channels=(str(channel_count),))
    assert not isinstance(error.value, InvalidClipError)


@pytest.mark.parametrize("channel_count", [2, 8, 10])
def test_planar_channels_are_averaged(tmp_path, channel_count):
    channels = np.stack([create_tone(300 * (index + 1), 0.5, RATE) for index in range(channel_count)], axis=1)
    soundfile.write(path := tmp_path / "clip.ogg", channels, RATE)
    assert compute_correlation(decode_file(path), channels.mean(axis=1)) > 0.97


@pytest.mark.parametrize("case", ["ts mp2", "mpg mp2", "avi libmp3lame", "mov pcm_s16le", "flv aac"])
def test_audio_of_a_video_container_is_read(tmp_path, case):
    assert len(decode_file(write_case(tmp_path, case))) / RATE == pytest.approx(len(SAMPLES) / RATE, abs=0.2)


def test_playlist_is_not_followed(tmp_path):
    write_case(tmp_path, "WAV PCM_16")
    (path := tmp_path / "list.wav").write_text("ffconcat version 1.0\nfile clip.wav\n")
    with pytest.raises(InvalidClipError, match="cannot be decoded"):
        decode_file(path)
