"""The manifests of speech toolkits and corpora give the samples and the labels that they describe."""

import gzip
import json

import numpy as np
import pytest
import soundfile
import soxr

from kinetic.data.prepare.decoding import read_samples
from kinetic.data.prepare.manifests.formats import read_manifest
from kinetic.data.prepare.manifests.parsing import ReadOptions
from kinetic.data.prepare.manifests.rows import parse_split
from kinetic.data.prepare.splits import split_clips
from kinetic.errors import DataError
from tests.audio_support import create_sweep, create_tone

RATE = 8000
LEFT, RIGHT = create_sweep(3, RATE), create_tone(2000, 3)
SECOND = slice(RATE, 2 * RATE)


@pytest.fixture
def corpus(tmp_path):
    for name in ("a.wav", "b.wav", "c.wav", "a.flac", "with space.wav"):
        soundfile.write(tmp_path / name, LEFT, RATE)
    soundfile.write(tmp_path / "stereo.sph", np.stack([LEFT, RIGHT], axis=1), RATE, format="NIST")
    return tmp_path


def write_files(directory, files):
    for name, content in files.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        data = content if isinstance(content, bytes) else content.encode()
        path.write_bytes(gzip.compress(data) if name.endswith(".gz") else data)


def read_files(directory, files, name=None, label_column=None):
    """Write `files`, and read `name` or else the first of them."""
    write_files(directory, files)
    return read_manifest(directory / (name or next(iter(files))), ReadOptions(label_column, None, "utf-8-sig"))


def assert_clips(manifest, *expected):
    assert manifest.invalid_rows == []
    assert [clip.label for clip in manifest.clips] == [label for label, _ in expected]
    for clip, (_, samples) in zip(manifest.clips, expected, strict=True):
        np.testing.assert_allclose(read_samples(clip, RATE), samples, atol=2e-4)


@pytest.mark.parametrize("delimiter", ["\t", "|"])
@pytest.mark.parametrize("is_text_first", [False, True])
@pytest.mark.parametrize(
    "texts", [['"green', "blue", 'amber"'], ['"Yes," he said', 'a 5" nail', '"no'], ['"', 'x"', '"a" and "b"']]
)
def test_stray_quotation_marks_stay_in_their_rows(corpus, delimiter, is_text_first, texts):
    rows = [("audio", "text"), *zip(["a.wav", "b.wav", "c.wav"], texts, strict=True)]
    text = "".join(delimiter.join(row[::-1] if is_text_first else row) + "\n" for row in rows)
    assert_clips(read_files(corpus, {"manifest.tsv": text}), *((text, LEFT) for text in texts))


def test_stray_quotation_marks_never_merge_csv_rows(corpus):
    manifest = read_files(corpus, {"manifest.csv": 'audio,text\na.wav,"green\nb.wav,blue\nc.wav,amber"\n'})
    assert [clip.label for clip in manifest.clips] == ["blue", 'amber"']
    assert manifest.invalid_rows == [f"{corpus}/manifest.csv:2: the row is malformed; check its quotation marks"]


@pytest.mark.parametrize("delimiter", [",", "\t"])
def test_quoted_cell_may_span_lines(corpus, delimiter):
    text = 'audio|text\na.wav|"one, ""two""\nthree, four"\nb.wav|five\n'.replace("|", delimiter)
    assert_clips(read_files(corpus, {"manifest.csv": text}), ('one, "two" three, four', LEFT), ("five", LEFT))


@pytest.mark.parametrize(("first", "second"), [("0", "1"), ("A", "B"), ("left", "Right"), ("0.0", "[1]")])
def test_channel_column_selects_the_channel(corpus, first, second):
    text = f"audio,Channel,label\nstereo.sph,{first},x\nstereo.sph,{second},y\nstereo.sph,,z\na.wav,{second},w\n"
    manifest = read_files(corpus, {"manifest.csv": text})
    assert_clips(manifest, ("x", LEFT), ("y", RIGHT), ("z", (LEFT + RIGHT) / 2), ("w", LEFT))
    assert len({clip.segment for clip in manifest.clips}) == 4


@pytest.mark.parametrize(
    ("columns", "values"),
    [
        ("begin_time,end_time", "1,2"),
        ("Start (s),End (s)", "1.0,2.0"),
        ("onset,offset", "1,2"),
        ("startTime,endTime", "00:00:01.000,0:02"),
        ("start_ms,end_ms", "1000,2000"),
        ("offset,duration_ms", "1,1000"),
        ("start,end,duration", "1000,2000,1.0"),
        ("start_sample,end_sample", "8000,16000"),
        ("start,stop,duration", "8000,16000,1.0"),
        ("start,stop,duration", "8000,16000,3.0"),
        ("start,stop,duration", "1,2,1"),
    ],
)
def test_time_columns_select_their_samples(corpus, columns, values):
    assert_clips(read_files(corpus, {"m.csv": f"wav,{columns},label\na.wav,{values},x\n"}), ("x", LEFT[SECOND]))


def test_null_offset_is_zero_only_if_no_row_has_one(corpus):
    null_row, other_row = (
        json.dumps({"audio_filepath": "a.wav", "offset": offset, "duration": 1, "text": "x"}) + "\n"
        for offset in (None, 1)
    )
    assert_clips(read_files(corpus, {"m.json": null_row}), ("x", LEFT[:RATE]))
    assert ":1: the start is empty" in read_files(corpus, {"m.json": null_row + other_row}).invalid_rows[0]


def test_times_in_an_unknown_unit_are_refused(corpus):
    with pytest.raises(DataError, match="about 100 times duration, so their unit is unknown"):
        read_files(corpus, {"m.csv": "wav,start,end,duration,label\na.wav,100,200,1,x\n"})


@pytest.mark.parametrize("column", ["split", "subset"])
def test_subset_names_give_the_split(corpus, column):
    text = f"audio,label,{column}\na.wav,x,train-clean-100\nb.wav,x,dev-other\nc.wav,x,TEST\n"
    assert [clip.split for clip in read_files(corpus, {"m.csv": text}).clips] == ["train", "validation", "test"]


GIGASPEECH_SEGMENT = {"begin_time": 1, "end_time": 2, "text_tn": "one", "subsets": ["{XL}"]}
TOOLKIT_MANIFESTS = {
    "array.json": json.dumps([{"audio": "a.wav", "text": "one", "start": 1, "end": 2}], indent=1),
    "nemo.jsonl.gz": json.dumps({"audio_filepath": "a.wav", "offset": 1, "duration": 1, "text": "one"}),
    "wenet.list": json.dumps({"key": "k", "wav": "a.wav", "txt": "one", "start": 1, "end": 2}),
    "speechbrain.json": json.dumps(
        {"k": {"wav": {"file": "{data_root}/a.wav", "start": 8000, "stop": 16000}, "length": 1, "words": "one"}}
    ),
    "speechbrain.csv": "ID,duration,wav,start,stop,wrd\nk,1.0,$data_root/a.wav,8000,16000,one\n",
    "hub.jsonl": json.dumps({"audio": {"path": "a.wav", "bytes": None}, "text": ["one"], "start": 1, "end": 2}),
    "gigaspeech.json": json.dumps({"version": 1, "audios": [{"path": "a.wav", "segments": [GIGASPEECH_SEGMENT]}]}),
    "deepspeech.csv.gz": "wav_filename,wav_filesize,transcript,start,end\na.wav,48044,one,1,2\n",
}


@pytest.mark.parametrize("name", TOOLKIT_MANIFESTS)
def test_toolkit_manifest_gives_its_clip(corpus, name):
    manifest = read_files(corpus, {name: TOOLKIT_MANIFESTS[name]})
    assert_clips(manifest, ("one", LEFT[SECOND]))
    assert manifest.label_type == "transcript"


@pytest.mark.parametrize(
    ("files", "audio_name", "name"),
    [
        ({"set/19/198/19-198.trans.txt": "19-198-0 one two\n"}, "set/19/198/19-198-0.flac", "set"),
        ({"set/transcripts.txt": "19_198_0\tone two\n"}, "set/audio/19/198/19_198_0.flac", "set"),
        ({"set/metadata.csv": "LJ1|1 2|one two\n"}, "set/wavs/LJ1.wav", "set"),
        ({"set/metadata.csv": "file_name,transcription\nx.wav,one two\n"}, "set/x.wav", "set"),
        ({"train.tsv": "root\nx.wav\t24000\n", "train.wrd": "one two\n"}, "root/x.wav", "train.tsv"),
    ],
)
def test_corpus_layout_gives_its_clip(corpus, files, audio_name, name):
    manifest = read_files(corpus, files | {audio_name: (corpus / "a.flac").read_bytes()}, name)
    assert_clips(manifest, ("one two", LEFT))
    assert manifest.label_type == "transcript"


@pytest.mark.parametrize(
    ("location", "expected"),
    [
        ("flac --decode --stdout --silent a.flac |", LEFT),
        ("/usr/bin/flac -c -d -s a.flac|", LEFT),
        ("cat 'with space.wav' |", LEFT),
        ("with space.wav", LEFT),
        ("tools/sph2pipe -f wav -p -c 2 stereo.sph |", RIGHT),
        ("sph2pipe -f wav -c 1 -t 1:2 stereo.sph | sox -t wav - -t wav - |", LEFT[SECOND]),
        ("sox stereo.sph -t wav -r 8k -b 16 - remix 2 trim 1 1 2>/dev/null |", RIGHT[SECOND]),
        ("sox stereo.sph -c 1 -t wav - trim 1 =2 |", (LEFT + RIGHT)[SECOND] / 2),
        ("cat a.wav | sox --vol 0.5 -t wav - -t wav - |", LEFT / 2),
        ("sox -t wav a.wav -t wav - speed 1.5 |", soxr.resample(LEFT, 3, 2)),
        ("sox a.wav -r 4000 -t wav - |", soxr.resample(soxr.resample(LEFT, 2, 1), 1, 2)),
        ("sox a.wav -r 4000 -t wav - | sox - -r 8000 -t wav - |", soxr.resample(soxr.resample(LEFT, 2, 1), 1, 2)),
        ("sox a.wav -t wav - rate 4k speed 0.5 rate 8k |", soxr.resample(soxr.resample(LEFT, 2, 1), 1, 4)),
        ("ffmpeg -v 8 -ss 1 -i a.flac -t 1 -f wav -acodec pcm_s16le -ar 8000 -ac 1 - |", LEFT[SECOND]),
        ("ffmpeg -i stereo.sph -af 'pan=mono|c0=c1' -f wav pipe:1 |", RIGHT),
        ("wav.ark:2", LEFT),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_kaldi_location_is_read_without_running_it(corpus, location, expected):
    data = (corpus / "a.wav").read_bytes()
    files = {"wav.scp": f"r {location}\n", "text": "r one\n", "wav.ark": b"r " + data + b"s " + data}
    assert_clips(read_files(corpus, files), ("one", expected))


@pytest.mark.parametrize(
    "command",
    [
        "sox a.wav -t wav - reverb |",
        "sox a.wav b.wav -t wav - |",
        "sox -r 16000 -t raw a.wav -t wav - |",
        "sox a.wav -t wav - trim 8000s |",
        "sox a.wav -t wav - speed 0 |",
        "flac -cd --skip=100 a.flac |",
        "cat a.wav b.wav |",
        "cat a.wav | wav-reverberate - - |",
        "cat a.wav; touch marker |",
        "cat $(touch marker) |",
        "ffmpeg -i a.wav -af atempo=2 -f wav - |",
        "cat 'a.wav |",
        "|",
    ],
)
def test_kaldi_command_with_an_unknown_effect_is_invalid(corpus, monkeypatch, command):
    monkeypatch.chdir(corpus)
    manifest = read_files(corpus, {"wav.scp": f"r {command}\n", "text": "r one\n"})
    assert not manifest.clips
    assert "is a command, which is never run" in manifest.invalid_rows[0]
    assert not (corpus / "marker").exists()


def test_kaldi_segments_select_channels_and_follow_a_speed_change(corpus):
    files = {
        "wav.scp": "call stereo.sph\nside stereo.sph\nslow sox a.wav -t wav - speed 0.5 |\n",
        "segments": "u1 call 1 2 1\nu2 side 1 2\nu3 slow 2 4\n",
        "reco2file_and_channel": "side stereo A\n",
        "text": "u1 one\nu2 two\nu3 three\n",
    }
    expected = [("one", RIGHT[SECOND]), ("two", LEFT[SECOND]), ("three", soxr.resample(LEFT[SECOND], 1, 2))]
    assert_clips(read_files(corpus, files), *expected)


def test_copies_at_other_speeds_stay_in_one_split(corpus):
    speeds = {f"{name}{speed}": (name, speed) for name in "abc" for speed in (0.9, 1.0, 1.1)}
    files = {
        "wav.scp": "".join(f"{key} sox {name}.wav -t wav - speed {speed} |\n" for key, (name, speed) in speeds.items()),
        "segments": "".join(f"{key} {key} {1 / speed:.2f} 2\n" for key, (_, speed) in speeds.items()),
        "text": "".join(f"{key} one\n" for key in speeds),
    }
    held_out = split_clips(read_files(corpus, files).clips, [], 0.1, 0)["validation"]
    assert (len(held_out), len({clip.audio_path for clip in held_out})) == (3, 1)


def test_kaldi_utterance_without_text_is_named(corpus):
    manifest = read_files(corpus, {"wav.scp": "r a.wav\ns b.wav\n", "text": "r\ns two\n"})
    assert [clip.label for clip in manifest.clips] == ["two"]
    assert manifest.invalid_rows == [f"{corpus}/text:1: the label is empty"]


def test_manifests_that_lhotse_wrote_give_their_clips(corpus):
    lhotse = pytest.importorskip("lhotse")
    soundfile.write(corpus / "stereo.wav", np.stack([LEFT, RIGHT], axis=1), RATE)
    recordings = lhotse.RecordingSet([lhotse.Recording.from_file(corpus / "stereo.wav")])
    supervisions = lhotse.SupervisionSet(
        [
            lhotse.SupervisionSegment(text, "stereo", 1.0, 1.0, channel, text=text, speaker=f"speaker{channel}")
            for channel, text in enumerate(["one", "two"])
        ]
    )
    cuts = lhotse.CutSet.from_manifests(recordings, supervisions).trim_to_supervisions(keep_overlapping=False)
    for name, manifest in [("recordings", recordings), ("supervisions", supervisions), ("cuts", cuts)]:
        manifest.to_file(corpus / f"set_{name}_train.jsonl.gz")
    for name in ("set_supervisions_train.jsonl.gz", "set_cuts_train.jsonl.gz"):
        assert_clips(read_files(corpus, {}, name), ("one", LEFT[SECOND]), ("two", RIGHT[SECOND]))
    assert [clip.label for clip in read_files(corpus, {}, name, "speaker").clips] == ["speaker0", "speaker1"]

    cuts.perturb_speed(0.5).to_file(corpus / "slow.jsonl")
    expected = [("one", soxr.resample(LEFT[SECOND], 1, 2)), ("two", soxr.resample(RIGHT[SECOND], 1, 2))]
    assert_clips(read_files(corpus, {}, "slow.jsonl"), *expected)
    cuts.resample(RATE // 2).resample(RATE).to_file(corpus / "narrow.jsonl")
    expected = [soxr.resample(soxr.resample(samples[SECOND], 2, 1), 1, 2) for samples in (LEFT, RIGHT)]
    assert_clips(read_files(corpus, {}, "narrow.jsonl"), *zip(["one", "two"], expected, strict=True))
    cuts.pad(duration=2).to_file(corpus / "padded.jsonl")
    assert "a MixedCut is not one audio file" in read_files(corpus, {}, "padded.jsonl").invalid_rows[0]
    cuts.cut_into_windows(0.5).to_file(corpus / "windows.jsonl")
    assert "a supervision extends beyond the cut" in read_files(corpus, {}, "windows.jsonl").invalid_rows[0]
    with pytest.raises(DataError, match="pass the supervisions or the cuts"):
        read_files(corpus, {}, "set_recordings_train.jsonl.gz")


def test_a_name_with_valid_and_test_marks_test_rows():
    assert list(map(parse_split, ["cv-valid-dev", "cv-valid-test", "test-dev"])) == ["validation", "test", "test"]


@pytest.mark.parametrize("name", ["dev_test", "dev-test", "DevTest", "si_dev_test_20", "development test set"])
def test_a_development_test_set_marks_validation_rows(name):
    assert (parse_split(name), parse_split("eval-test")) == ("validation", "test")
