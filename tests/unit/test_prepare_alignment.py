"""`prepare` gives each label its own audio, or else names the clip as invalid."""

import math
from fractions import Fraction

import av
import numpy as np
import pytest
import soundfile

from kinetic.data.encoding import create_converter, read_encoding
from kinetic.data.prepare import PrepareSettings, prepare_shards
from kinetic.data.prepare.clips import Clip, InvalidClipError
from kinetic.data.prepare.decoding import read_header, read_samples
from kinetic.data.prepare.manifests.formats import read_manifest
from kinetic.data.prepare.manifests.locations import parse_audio_location
from kinetic.data.prepare.manifests.parsing import ReadOptions
from kinetic.errors import DataError


def generate_tones(seconds, rate):
    """Second i has a tone of 300 + 100 i Hz."""
    times = np.arange(seconds * rate) / rate
    noise = np.random.default_rng(0).normal(0, 0.01, len(times))
    return (0.3 * np.sin(2 * np.pi * (300 + 100 * (times // 1)) * times) + noise).astype(np.float32)


def identify_second(clip):
    samples = read_samples(clip, 8000)
    return round((np.abs(np.fft.rfft(samples)).argmax() * 8000 / len(samples) - 300) / 100)


def write_recording(path, codec, rate, missing_seconds=(), delay_seconds=0):
    with av.open(str(path), "w") as container:
        stream = container.add_stream(codec, rate=rate, layout="mono")
        if delay_seconds:
            video = container.add_stream("mpeg4", rate=1, width=16, height=16)
            container.mux([*video.encode(av.VideoFrame(16, 16, "yuv420p")), *video.encode(None)])
        frame = av.AudioFrame.from_ndarray(generate_tones(30, rate)[None], format="flt", layout="mono")
        frame.rate, frame.pts, frame.time_base = rate, delay_seconds * rate, Fraction(1, rate)
        for packet in [*stream.encode(frame), *stream.encode(None)]:
            if int(packet.pts * packet.time_base) not in missing_seconds:
                container.mux(packet)


@pytest.mark.parametrize(
    ("suffix", "codec", "rate"),
    [("flac", "flac", 8000), ("opus", "libopus", 48000), ("mp3", "libmp3lame", 48000), ("webm", "libopus", 48000)],
)
def test_segment_near_a_gap_has_its_own_audio_or_is_invalid(tmp_path, suffix, codec, rate):
    write_recording(path := tmp_path / f"call.{suffix}", codec, rate, range(15, 18) if suffix == "webm" else ())
    if suffix != "webm":
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(bytes(16384))
    for second in range(25):
        try:
            assert identify_second(Clip("row", path, start=second, end=second + 1)) == second
        except InvalidClipError:
            assert second > 12


def test_segments_of_a_g722_wav_file_have_their_own_audio(tmp_path):
    write_recording(path := tmp_path / "call.wav", "g722", 16000)
    with path.open("r+b") as file:  # FFmpeg 5 writes twice the byte rate
        file.seek(28)
        file.write((16000).to_bytes(4, "little"))
    assert [identify_second(Clip("row", path, start=second, end=second + 1)) for second in range(30)] == [*range(30)]


def test_segment_of_a_video_with_delayed_audio_follows_the_picture(tmp_path):
    write_recording(path := tmp_path / "video.mkv", "libopus", 48000, delay_seconds=2)
    assert identify_second(Clip("row", path, start=10, end=11)) == 8
    assert identify_second(Clip("row", path, start=31, end=32)) == 29
    assert identify_second(Clip("row", path, start=480_000, end=528_000, time_unit="samples")) == 10
    seconds = [len(read_samples(Clip("row", path, end=end), 8000)) / 8000 for end in (5, 30, math.inf)]
    assert seconds == pytest.approx([3, 30, 30], abs=0.02)  # a duration of 30 s is that of the whole track
    with pytest.raises(InvalidClipError, match="expected a length"):
        read_samples(Clip("row", path, start=0.5, end=1.5), 8000)


def test_packets_without_a_duration_are_no_gaps(tmp_path):
    write_recording(path := tmp_path / "call.flv", "adpcm_swf", 11025)
    assert [identify_second(Clip("row", path, start=second, end=second + 1)) for second in range(30)] == [*range(30)]
    write_recording(path := tmp_path / "gap.flv", "adpcm_swf", 11025, range(15, 18))
    assert identify_second(Clip("row", path, start=22, end=23)) == 22
    with pytest.raises(InvalidClipError, match="missing or damaged audio"):
        read_samples(Clip("row", path, start=14, end=19), 8000)


@pytest.mark.parametrize("codec", ["ac3", "eac3"])
def test_segment_of_raw_ac3_does_not_drift(tmp_path, codec):
    write_recording(path := tmp_path / f"call.{codec}", codec, 44100)
    expected = read_samples(Clip("row", path), 44100)[27 * 44100 : 28 * 44100]
    assert np.abs(read_samples(Clip("row", path, start=27, end=28), 44100) - expected).max() < 0.05  # it has dither


@pytest.mark.parametrize("subtype", ["VORBIS", "OPUS"])
def test_chained_ogg_file_is_one_recording(tmp_path, subtype):
    for part in np.split(generate_tones(30, 8000), [4 * 8000, 20 * 8000]):
        soundfile.write(tmp_path / "part.ogg", part, 8000, subtype)
        with (path := tmp_path / "chain.ogg").open("ab") as file:
            file.write((tmp_path / "part.ogg").read_bytes())
    assert len(read_samples(Clip("row", path), 8000)) == 30 * 8000
    clips = [Clip("row", path, start=second, end=second + 1) for second in range(30)]
    assert [(read_header(clip).seconds, identify_second(clip)) for clip in clips] == [(1, index) for index in range(30)]


@pytest.mark.parametrize(("suffix", "codec"), [("flv", "libmp3lame"), ("avi", "libmp3lame"), ("mkv", "flac")])
def test_truncated_video_is_invalid(tmp_path, suffix, codec):
    write_recording(path := tmp_path / f"video.{suffix}", codec, 11025, delay_seconds=int(suffix == "mkv"))
    assert read_header(Clip("row", path))
    path.write_bytes(path.read_bytes()[: path.stat().st_size * 3 // 5])
    with pytest.raises(InvalidClipError, match="is truncated"):
        read_header(Clip("row", path))


@pytest.mark.parametrize("writer", ["ffmpeg", "libsndfile"])
def test_truncated_voc_is_invalid(tmp_path, writer):
    path = tmp_path / "a.voc"
    if writer == "ffmpeg":
        write_recording(path, "pcm_s16le", 11025)
    else:
        soundfile.write(path, generate_tones(30, 11025), 11025)
    assert read_header(Clip("row", path))
    path.write_bytes(path.read_bytes()[: path.stat().st_size * 3 // 5])
    with pytest.raises(InvalidClipError, match="is truncated"):
        read_header(Clip("row", path))


STREAMS = [
    ("ts", "mp2", 188),
    ("ts", "aac", 188),
    ("m2ts", "mp2", 192),
    ("mpg", "mp2", 2048),
    ("vob", "mp2", 2048),
]
RAW_STREAMS = [("ac3", "ac3", 384), ("mp2", "mp2", 1152), ("mp3", "libmp3lame", 192)]
OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bug 162: whole frames are a valid shorter stream"
)


@pytest.mark.parametrize(
    ("suffix", "codec", "packet_bytes", "extra_bytes"),
    [
        *((*stream, extra_bytes) for stream in STREAMS + RAW_STREAMS for extra_bytes in (7, 100)),
        *((*stream, 0) for stream in STREAMS),
        *(pytest.param(*stream, 0, marks=OPEN_BUG) for stream in RAW_STREAMS),
    ],
)
def test_truncated_stream_is_invalid(tmp_path, suffix, codec, packet_bytes, extra_bytes):
    write_recording(path := tmp_path / f"a.{suffix}", codec, 48000)
    if suffix == "mp3":
        remove_xing_header(path)
    assert read_header(Clip("row", path))
    path.write_bytes(path.read_bytes()[: 500 * packet_bytes + extra_bytes])
    assert read_header(Clip("row", path, end=1))
    with pytest.raises(InvalidClipError, match="is truncated"):
        read_header(Clip("row", path))


@pytest.mark.parametrize(("suffix", "codec", "packet_bytes"), RAW_STREAMS)
def test_stream_that_is_cut_between_frames_is_invalid_with_an_end_or_a_duration(tmp_path, suffix, codec, packet_bytes):
    def read_clip(duration):
        (manifest_path := tmp_path / "clips.csv").write_text(f"audio,label,duration\n{path.name},x,{duration}\n")
        return read_samples(read_manifest(manifest_path, ReadOptions(None, None, "utf-8")).clips[0], 48000)

    write_recording(path := tmp_path / f"a.{suffix}", codec, 48000)
    if suffix == "mp3":
        remove_xing_header(path)
    for duration in (31, 3000, 30_000, "", "unknown"):  # rounded up, in frames, in milliseconds, and missing
        assert len(read_clip(duration)) >= 30 * 48000
    path.write_bytes(path.read_bytes()[: 500 * packet_bytes])
    with pytest.raises(InvalidClipError, match=r"is truncated.*duration is 30 s"):
        read_clip(30)
    with pytest.raises(InvalidClipError, match="but the clip ends at 30"):
        read_samples(Clip("row", path, end=30), 48000)


@pytest.mark.parametrize("suffix", ["aac", "mp3"])
def test_complete_stream_is_valid_with_a_duration_that_was_estimated_from_its_bit_rate(tmp_path, suffix):
    """Bug 1421."""
    samples, path = generate_tones(10, 44100) * (np.arange(441_000) >= 44100), tmp_path / f"a.{suffix}"
    if suffix == "aac":
        with av.open(str(path), "w") as container:
            stream = container.add_stream("aac", rate=44100, layout="mono")
            (frame := av.AudioFrame.from_ndarray(samples[None], format="flt", layout="mono")).rate = 44100
            container.mux([*stream.encode(frame), *stream.encode(None)])
        with av.open(path) as container:
            seconds = container.duration / av.time_base
    else:
        soundfile.write(path, samples, 44100, bitrate_mode="VARIABLE", compression_level=0)
        data = path.read_bytes()
        path.write_bytes(data[data.index(b"\xff\xfb", data.index(b"Xing") + 120) :])
        seconds = soundfile.info(path).duration
    assert seconds > 15 and len(read_samples(Clip("row", path, stated_seconds=seconds), 44100)) >= len(samples)
    with av.open(path) as container:
        offset = next(packet.pos for packet in container.demux() if packet.pos > container.size * 2 // 3)
    path.write_bytes(path.read_bytes()[:offset])
    with pytest.raises(InvalidClipError, match="its row's duration"):
        read_samples(Clip("row", path, stated_seconds=seconds), 44100)


def test_complete_mp3_with_a_large_tag_is_valid_with_the_duration_of_libsndfile(tmp_path):
    """Bug 1502. The ID3v2 tag has 65,536 bytes, as with a cover picture."""
    samples, path = generate_tones(10, 44100), tmp_path / "a.mp3"
    soundfile.write(path, samples, 44100, bitrate_mode="CONSTANT", compression_level=0.9)
    data = path.read_bytes()
    with av.open(path) as container:
        offsets = [packet.pos for packet in container.demux() if packet.size]
    tag = b"ID3\3\0\0\0\4\0\0" + bytes(1 << 16)
    path.write_bytes(tag + data[offsets[0] :])
    seconds = soundfile.info(path).duration
    assert seconds > 15 and len(read_samples(Clip("row", path, stated_seconds=seconds), 44100)) >= len(samples)
    path.write_bytes(tag + data[offsets[0] : offsets[len(offsets) * 2 // 3]])
    with pytest.raises(InvalidClipError, match="its row's duration"):
        read_samples(Clip("row", path, stated_seconds=seconds), 44100)


@pytest.mark.parametrize(("suffix", "codec", "packet_bytes"), RAW_STREAMS)
def test_stream_that_is_cut_between_frames_gives_the_samples_of_a_plain_decoder(tmp_path, suffix, codec, packet_bytes):
    write_recording(path := tmp_path / f"a.{suffix}", codec, 48000)
    if suffix == "mp3":
        remove_xing_header(path)
    path.write_bytes(path.read_bytes()[: 500 * packet_bytes])
    with av.open(path) as container:
        frames = [frame.to_ndarray()[0] for frame in container.decode(audio=0)]
    expected = np.concatenate(frames) / (32768 if frames[0].dtype.kind == "i" else 1)
    np.testing.assert_allclose(read_samples(Clip("row", path), 48000), expected, atol=1e-3)


@pytest.mark.parametrize(("suffix", "codec", "packet_bytes"), [item for item in STREAMS if item[1] == "mp2"])
def test_cut_container_gives_its_samples_only_up_to_the_cut(tmp_path, suffix, codec, packet_bytes):
    write_recording(path := tmp_path / f"a.{suffix}", codec, 48000)
    path.write_bytes(path.read_bytes()[: 500 * packet_bytes])
    with av.open(path) as container:
        frames = [frame.to_ndarray()[0] for frame in container.decode(audio=0)]
    expected = np.concatenate(frames) / (32768 if frames[0].dtype.kind == "i" else 1)
    count = len(expected) - 4800
    np.testing.assert_allclose(read_samples(Clip("row", path, end=count / 48000), 48000), expected[:count], atol=1e-3)
    with pytest.raises(InvalidClipError):
        read_samples(Clip("row", path, end=len(expected) / 48000 + 5), 48000)


def test_ogg_without_an_end_flag_is_invalid_with_a_longer_duration(tmp_path):
    write_recording(path := tmp_path / "a.opus", "libopus", 48000)
    assert len(read_samples(Clip("row", path, stated_seconds=40), 48000))  # The flag shows that it is complete.
    path.write_bytes((data := path.read_bytes())[: data.index(b"OggS\0", len(data) // 2)])
    with pytest.raises(InvalidClipError, match="is truncated"):
        read_samples(Clip("row", path, stated_seconds=30), 48000)


def test_ac3_that_is_cut_between_frames_has_the_bytes_of_a_complete_recording(tmp_path):
    """So no check of the file alone can fix the rest of bug 162."""

    def encode_frames(path, frame_count):
        with av.open(str(path), "w") as container:
            stream = container.add_stream("ac3", rate=48000, layout="mono")
            samples = generate_tones(30, 48000)[None]
            (frame := av.AudioFrame.from_ndarray(samples, format="flt", layout="mono")).rate = 48000
            container.mux([*stream.encode(frame), *stream.encode(None)][:frame_count])
        return path.read_bytes()

    assert encode_frames(tmp_path / "long.ac3", 900)[: 500 * 384] == encode_frames(tmp_path / "short.ac3", 500)


def remove_xing_header(path):
    data = path.read_bytes()
    path.write_bytes(data[data.index(b"\xff\xfb", data.index(b"Info") + 120) :])


@pytest.mark.parametrize("rate", [44100, 48000])
@pytest.mark.parametrize(
    ("missing_bytes", "trailer"),
    [(0, b""), (3, b""), (0, b"TAG" + bytes(125)), (0, b"APETAGEX" + bytes(24)), (0, bytes(50))],
)
def test_complete_mp3_without_a_xing_header_is_valid(tmp_path, rate, missing_bytes, trailer):
    write_recording(path := tmp_path / "a.mp3", "libmp3lame", rate)
    remove_xing_header(path)
    path.write_bytes(path.read_bytes()[: path.stat().st_size - missing_bytes] + trailer)
    assert read_header(Clip("row", path))


def write_video(path, codec, delay_seconds, options, has_video=True):
    with av.open(str(path), "w", options=options) as container:
        stream, packets = container.add_stream(codec, rate=48000, layout="mono"), []
        if has_video:
            video = container.add_stream("libvpx" if path.suffix == ".ogv" else "mpeg4", rate=25, width=16, height=16)
            for index in range(500):
                picture = av.VideoFrame.from_ndarray(np.full((16, 16, 3), index % 256, np.uint8))
                picture.pts = index
                packets += video.encode(picture)
            packets += video.encode(None)
        frame = av.AudioFrame.from_ndarray(generate_tones(20, 48000)[None], format="flt", layout="mono")
        frame.rate, frame.pts, frame.time_base = 48000, delay_seconds * 48000, Fraction(1, 48000)
        packets += [*stream.encode(frame), *stream.encode(None)]
        container.mux(sorted(packets, key=lambda packet: packet.pts * packet.time_base))


@pytest.mark.parametrize(("delay_seconds", "has_video"), [(0, True), (2, True), (2, False)])
@pytest.mark.parametrize(
    ("suffix", "codec", "options"),
    [
        ("ogv", "flac", {}),
        ("ogv", "libopus", {}),
        ("mp4", "aac", {"movflags": "empty_moov", "frag_duration": "2000000"}),
        ("mp4", "aac", {"movflags": "dash+delay_moov+global_sidx", "frag_duration": "4000000"}),
    ],
)
def test_ogg_and_fragmented_mp4_segments_have_their_own_audio(
    tmp_path, suffix, codec, options, delay_seconds, has_video
):
    write_video(path := tmp_path / f"a.{suffix}", codec, delay_seconds, options, has_video)
    assert len(read_samples(Clip("row", path), 8000)) / 8000 == pytest.approx(20, abs=0.05)
    for second in range(20):
        start = second + delay_seconds * has_video + 0.05
        assert identify_second(Clip("row", path, start=start, end=start + 0.1)) == second


@pytest.mark.parametrize("codec", ["flac", "libopus"])
def test_lost_first_ogg_page_is_not_a_late_start(tmp_path, codec):
    write_recording(path := tmp_path / "a.ogg", codec, 48000)
    with av.open(str(path)) as container, path.open("r+b") as file:
        file.seek(next(container.demux()).pos + 400)
        file.write(bytes(100))
    with pytest.raises(InvalidClipError):
        read_samples(Clip("row", path), 8000)


@pytest.mark.parametrize("channel_count", range(2, 10))
def test_channels_of_an_ogg_file_are_numbered_as_stored(tmp_path, channel_count):
    soundfile.write(path := tmp_path / "a.ogg", generate_tones(channel_count, 8000).reshape(-1, 8000).T, 8000)
    indices = list(range(channel_count))
    assert [identify_second(Clip("row", path, channels=(str(index),))) for index in indices] == indices


@pytest.mark.parametrize(
    ("location", "expected"),
    [
        ("sox a.ogg -t wav - remix 2 |", 1),
        ("ffmpeg -i a.ogg -af 'pan=mono|c0=c1' -f wav - |", 2),
        ("oggdec -o - a.ogg | sox -t wav - -t wav - remix 2 |", 2),
    ],
)
def test_command_selects_the_ogg_channel_in_the_order_of_its_decoder(tmp_path, location, expected):
    soundfile.write(tmp_path / "a.ogg", generate_tones(3, 8000).reshape(3, -1).T, 8000)
    assert identify_second(parse_audio_location(location, [tmp_path], "row")) == expected


def test_channel_of_a_lhotse_cut_in_a_three_channel_ogg_file(tmp_path):
    lhotse = pytest.importorskip("lhotse")
    soundfile.write(path := tmp_path / "a.ogg", generate_tones(3, 8000).reshape(3, -1).T, 8000)
    supervisions = [lhotse.SupervisionSegment("a", "a", 0, 1, channel=1, text="a")]
    cut = lhotse.MonoCut("a", 0, 1, 1, supervisions, recording=lhotse.Recording.from_file(path))
    lhotse.CutSet([cut]).to_file(tmp_path / "cuts.jsonl")
    assert identify_second(read_manifest(tmp_path / "cuts.jsonl", ReadOptions(None, None, "utf-8")).clips[0]) == 1


@pytest.mark.parametrize("options", ["-f s16le -ar 16000", "-f s16le -ar 8000 -ac 2", "-f s16be", "-f mulaw"])
def test_ffmpeg_input_options_must_fit_the_suffix(tmp_path, options):
    (tmp_path / "a.sln").write_bytes(bytes(16000))
    clip = parse_audio_location("ffmpeg -f s16le -ar 8000 -ac 1 -i a.sln -ar 16000 -f wav - |", [tmp_path], "row")
    assert len(read_samples(clip, 16000)) == 16000
    with pytest.raises(InvalidClipError, match="ffmpeg input option"):
        parse_audio_location(f"ffmpeg {options} -i a.sln -f wav - |", [tmp_path], "row")


@pytest.mark.parametrize(
    "location",
    [
        "ffmpeg -threads 1 -i stereo.wav -ar 16000 -map_channel 0.0.1  -f wav -threads 1 pipe:1 |",
        "sox -c 1 -t wavpcm -e signed-integer a.wav -t wavpcm - |",
        "wav.ark:4",
    ],
)
def test_kaldi_locations_of_lhotse_ami_and_espnet(tmp_path, location):
    soundfile.write(tmp_path / "stereo.wav", samples := generate_tones(2, 8000).reshape(2, -1).T, 8000)
    soundfile.write(tmp_path / "a.wav", samples[:, 1], 8000)
    content = (tmp_path / "a.wav").read_bytes()
    (tmp_path / "wav.ark").write_bytes(b"key AUDIO\x02" + len(content).to_bytes(2, "little") + content)
    assert identify_second(parse_audio_location(location, [tmp_path], "row")) == 1


def prepare_texts(directory, text, validation_text=None, output_name="shards", seconds=1, rate=8000, **settings):
    for name in "abcd":
        soundfile.write(directory / f"{name}.wav", generate_tones(seconds, rate), rate)
    (directory / "train.csv").write_text(text)
    (directory / "dev.csv").write_text(validation_text or "")
    return prepare_shards(
        directory / "train.csv",
        directory / output_name,
        PrepareSettings(process_count=1, **settings),
        validation_manifest=directory / "dev.csv" if validation_text else None,
    )


@pytest.mark.parametrize("text", ["audio_filepath,label,duration\na.wav,x,1", "audio,label,channel\na.wav,x,0"])
def test_clip_that_two_splits_describe_differently_is_refused(tmp_path, text):
    with pytest.raises(DataError, match="also a training clip"):
        prepare_texts(tmp_path, "audio,label\na.wav,x\nb.wav,y", text)


@pytest.mark.parametrize("classes", ["01", "xy"])
@pytest.mark.parametrize("value", ["NA", "<NA>", "None", "\\N"])
def test_missing_value_is_not_a_class(tmp_path, value, classes):
    with pytest.raises(DataError, match=r"csv:4: .* marks a missing value"):
        prepare_texts(tmp_path, f"audio,label\na.wav,{classes[0]}\nb.wav,{classes[1]}\nc.wav,{value}")


@pytest.mark.parametrize("names", [["EU", "NA"], ["1", "None"], ["-", "1"]])
def test_label_type_makes_a_missing_value_a_class(tmp_path, names):
    summary = prepare_texts(tmp_path, f"audio,label\na.wav,{names[0]}\nb.wav,{names[1]}", label_type="class")
    assert summary.metadata.class_names == names


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [("-t 2 -i a.wav -ss 1", (1, 2)), ("-i a.wav -t 2 -ss 1", (1, 3)), ("-ss 1 -t 3 -i a.wav -ss 1 -t 5", (2, 4))],
)
def test_ffmpeg_times_before_the_input_apply_first(tmp_path, arguments, expected):
    (tmp_path / "a.wav").touch()
    clip = parse_audio_location(f"ffmpeg {arguments} -f wav - |", [tmp_path], "row")
    assert (clip.start, clip.end) == expected


def test_frame_labels_of_10_ms_fit_a_long_clip_at_11025_hz(tmp_path):
    text = "audio,frame_labels\n" + "".join(f"{name}.wav,{'0 1 ' * 1500}\n" for name in "ab")
    assert prepare_texts(tmp_path, text, seconds=30, rate=11025).skipped_clips == []


def test_prepared_test_set_has_no_validation_row(tmp_path):
    summary = prepare_texts(tmp_path, "audio,label,split\na.wav,x,train\nb.wav,y,dev", "audio,label\nc.wav,x")
    assert summary.clip_counts == {"train": 1, "validation": 1, "test": 1}


def test_prepared_test_set_has_the_tokens_of_the_model(tmp_path):
    for name, text in (("trained", "b.wav,abc"), ("test", "c.wav,ba")):
        prepare_texts(tmp_path, "audio,text\na.wav,ab", f"audio,text\n{text}", name)
    assert create_converter(tmp_path / "test", read_encoding(tmp_path / "trained")) is None


@pytest.mark.parametrize("codec", ["libopus", "flac"])
@pytest.mark.parametrize("options", [{}, {"fflags": "+bitexact"}])
def test_ogg_segments_of_ffmpeg_are_truncated_only_within_a_page(tmp_path, codec, options):
    with av.open(str(tmp_path / "%d.ogg"), "w", "segment", options={"segment_time": "2"} | options) as container:
        stream = container.add_stream(codec, rate=48000, layout="mono")
        frame = av.AudioFrame.from_ndarray(generate_tones(6, 48000)[None], format="flt", layout="mono")
        frame.rate, frame.pts, frame.time_base = 48000, 0, Fraction(1, 48000)
        container.mux([*stream.encode(frame), *stream.encode(None)])
    for index in range(3):
        read_header(clip := Clip("row", tmp_path / f"{index}.ogg"))
        assert len(read_samples(clip, 8000)) / 8000 == pytest.approx(2, abs=0.1)
        clip.audio_path.write_bytes(clip.audio_path.read_bytes()[:-9])
        with pytest.raises(InvalidClipError, match="is truncated"):
            read_header(clip)
