"""`prepare_shards`, from each kind of manifest to the batches that training reads."""

import json

import numpy as np
import pytest
import soundfile

from kinetic.data.datasets import open_dataset, validate_dataset
from kinetic.data.prepare import PrepareSettings, prepare_shards
from kinetic.data.prepare.clips import Clip
from kinetic.data.prepare.decoding import read_samples
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError, NonFiniteError
from tests.audio_support import create_tone

CLEAN_CSV = "audio,label,split\na.wav,café,train\nb.wav,it's,train\nc.wav,café,validation\n"
CLIP_FRAMES = 48  # of 0.5 s


@pytest.fixture
def corpus(tmp_path):
    for name, frequency in zip("abc", (400, 1000, 2500), strict=True):
        soundfile.write(tmp_path / f"{name}.wav", create_tone(frequency), 8000)
    return tmp_path


def prepare_text(directory, text, name="manifest.csv", output="shards", **settings):
    (directory / name).write_bytes(text.encode())
    return prepare_shards(directory / name, directory / output, PrepareSettings(**settings))


def format_json_lines(*rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def open_output(directory, output="shards"):
    return open_dataset(
        validate_dataset(DataSettings(path=str(directory / output))), seed=0, total_frames=None, epochs=1
    )


def load_array(directory, name, split="train", output="shards"):
    return np.load(directory / output / split / f"0000.{name}.npy")


def decode_transcripts(directory, summary):
    batch = next(open_output(directory).iterate_validation())
    names = summary.metadata.class_names
    rows = zip(batch.labels, batch.label_lengths, strict=True)
    return {"".join(names[token] for token in tokens[:length]) for tokens, length in rows}


def test_features_are_normalized_with_the_training_statistics(corpus):
    summary = prepare_text(corpus, CLEAN_CSV, context_frames=0)
    train, extraction = load_array(corpus, "features"), summary.metadata.extraction
    assert summary.metadata.frame_counts == {"train": 2 * CLIP_FRAMES, "validation": CLIP_FRAMES}
    assert np.allclose(train.mean(axis=0), 0, atol=1e-3)
    is_varying = np.array(extraction.deviation) > 0.11
    assert is_varying.sum() > 20
    assert np.allclose(train.std(axis=0)[is_varying], 1, atol=1e-3)
    assert load_array(corpus, "labels").tolist() == [0] * CLIP_FRAMES + [1] * CLIP_FRAMES
    log_mel = load_array(corpus, "features", "validation") * extraction.deviation + extraction.mean
    low_mel, tone_mel, high_mel = 2595 * np.log10(1 + np.array([20, 2500, 3800]) / 700)
    assert set(log_mel.argmax(axis=1)) == {round(41 * (tone_mel - low_mel) / (high_mel - low_mel)) - 1}


def test_context_windows_hold_the_neighbours_within_the_clip(corpus):
    prepare_text(corpus, CLEAN_CSV, output="plain", context_frames=0, augmented_copies=2)
    prepare_text(corpus, CLEAN_CSV, context_frames=2, augmented_copies=2)
    frames, lengths = (load_array(corpus, name, output="plain") for name in ("features", "lengths"))
    expected = [
        np.pad(clip, ((2, 2), (0, 0)), "edge")[index : index + 5].tobytes()
        for clip in np.split(frames, lengths.cumsum()[:-1])
        for index in range(len(clip))
    ]
    dataset = open_output(corpus)
    features = dataset.read_microbatches(range(dataset.microbatch_count)).features
    assert dataset.feature_count == 200
    assert sorted(row.tobytes() for row in features) == sorted(expected)


def test_damaged_padded_shards_are_rejected(corpus):
    prepare_text(corpus, CLEAN_CSV)
    np.save(corpus / "shards/train/0000.window_starts.npy", load_array(corpus, "window_starts") + 1)
    with pytest.raises(DataError, match="row index outside"):
        open_output(corpus)
    (corpus / "shards/metadata.json").unlink()
    with pytest.raises(DataError, match=r"context_frames 0 \(metadata.json\)"):
        open_output(corpus)


def test_formats_rates_and_channels_give_the_same_spectrum(corpus):
    tone = create_tone(1000, sample_rate=44100)
    soundfile.write(corpus / "stereo.flac", np.stack([np.zeros_like(tone), 2 * tone], axis=1), 44100)
    soundfile.write(corpus / "mono.mp3", create_tone(1000, sample_rate=48000), 48000)
    text = "audio,label,split\nb.wav,x,train\nstereo.flac,x,train\nmono.mp3,x,train\nc.wav,y,dev\n"
    extraction = prepare_text(corpus, text, context_frames=0).metadata.extraction
    assert extraction.sample_rate == 8000
    assert load_array(corpus, "lengths").tolist() == [CLIP_FRAMES] * 3
    spectra = (load_array(corpus, "features") * extraction.deviation + extraction.mean)[24::CLIP_FRAMES]
    assert len(set(spectra.argmax(axis=1))) == 1
    assert np.ptp(spectra.max(axis=1)) < 0.2


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN_CSV.replace("\n", "\r\n"),
        CLEAN_CSV.replace("\n", "\r").rstrip(),
        "sep=;\n" + CLEAN_CSV.replace(",", ";") + ";;\n\n",
        "My recordings,,\n\n" + CLEAN_CSV.replace(",", " , "),
        CLEAN_CSV.replace(",", "\t").replace("audio\tlabel", "File Name\tLabel").replace("train", "Train"),
        CLEAN_CSV.replace("é", "e\u0301", 1).replace("'", "\u2019"),
        CLEAN_CSV.replace("a.wav", ".\\a.wav").replace("b.wav", 'audio,label,split\n"b.wav"'),
        ",split,label,path,duration\n0,train,café,a.wav,0.4\n1,train,it's,b.wav,1\n2,dev,café,c.wav,\n",
    ],
)
def test_manifest_as_users_save_it_equals_the_clean_one(corpus, text):
    assert prepare_text(corpus, text) == prepare_text(corpus, CLEAN_CSV, output="clean")


def test_other_encodings_need_the_option(corpus):
    (corpus / "legacy.csv").write_bytes(CLEAN_CSV.encode("cp1252"))
    with pytest.raises(DataError, match="--encoding"):
        prepare_shards(corpus / "legacy.csv", corpus / "shards")
    summary = prepare_shards(corpus / "legacy.csv", corpus / "shards", PrepareSettings(encoding="cp1252"))
    assert summary.metadata.class_names == ["café", "it's"]


def test_integer_classes_are_sorted_by_value(corpus):
    summary = prepare_text(corpus, "audio;label;start;end\na.wav;10;0;0,3\nb.wav;2.0;0,1;0,4\nc.wav;2;0.2;0.5\n")
    assert summary.metadata.class_names == ["2", "10"]
    assert summary.metadata.frame_counts == {"train": 56, "validation": 28}


def test_regression_targets_are_repeated_for_each_frame(corpus):
    prepare_text(corpus, "audio,label,split\na.wav,0.5 -2,train\nc.wav,1 3,dev\n", label_type="regression")
    assert open_output(corpus).read_microbatches(range(1)).labels.tolist() == [[0.5, -2]] * CLIP_FRAMES


def test_nemo_manifests_with_offsets_and_transcripts(corpus):
    (corpus / "train.json").write_text(format_json_lines({"audio_filepath": "a.wav", "duration": 0.3, "text": "ab"}))
    row = {"audio_filepath": str(corpus / "c.wav"), "offset": 0.1, "duration": 0.41, "text": " b  á\u2028a"}
    (corpus / "dev.json").write_text(json.dumps(row, ensure_ascii=False), encoding="utf-8")
    summary = prepare_shards(corpus / "train.json", corpus / "shards", validation_manifest=corpus / "dev.json")
    assert summary.metadata.frame_counts == {"train": 28, "validation": 38}
    assert summary.metadata.class_names == ["<blank>", " ", "a", "b", "á"]
    assert decode_transcripts(corpus, summary) == {"b á a"}


def test_common_voice_sentences_keep_their_quotation_marks(corpus):
    (corpus / "clips").mkdir()
    for name in "xyz":
        soundfile.write(corpus / f"clips/{name}.mp3", create_tone(500, sample_rate=48000), 48000)
    header = "client_id\tpath\tsentence\tup_votes\tage\n"
    (corpus / "train.tsv").write_text(header + "1\tx.mp3\tno\t2\t\n")
    (corpus / "dev.tsv").write_text(header + '2\ty.mp3\t"Yes, he\t2\t\n3\tz.mp3\t"""No,"" I said"\t2\t\n')
    summary = prepare_shards(corpus / "train.tsv", corpus / "shards", validation_manifest=corpus / "dev.tsv")
    assert decode_transcripts(corpus, summary) == {'"Yes, he', '"No," I said'}
    assert summary.metadata.extraction.sample_rate == 16000


def prepare_kaldi(corpus, files, **settings):
    defaults = {"wav.scp": "r1 a.wav\nr2 b.wav\n", "text": "r1 one two\nr2 two\n"}
    for name, text in (defaults | files).items():
        (corpus / name).write_text(text)
    return prepare_shards(corpus, corpus / "shards", PrepareSettings(**settings))


def test_kaldi_segments_select_their_samples(corpus):
    samples = [soundfile.read(corpus / name, dtype="int16")[0] for name in ("a.wav", "b.wav")]
    soundfile.write(corpus / "long.flac", np.concatenate(samples), 8000)
    files = {"wav.scp": "r long.flac\n", "segments": "u1 r 0 0.5\nu2 r 0.5 -1\n", "text": "u2 two\nu1 one two\n"}
    summary = prepare_kaldi(corpus, files, token_unit="words")
    assert summary.metadata.class_names == ["<blank>", "one", "two"]
    clean = prepare_text(corpus, "audio,text\na.wav,one two\nb.wav,two\n", output="clean", token_unit="words")
    assert summary == clean
    assert np.array_equal(*(load_array(corpus, "features", "validation", name) for name in ("shards", "clean")))


def test_kaldi_label_file_is_selected_by_name(corpus):
    summary = prepare_kaldi(corpus, {"utt2lang": "r1 en\nr2 de\n"}, label_column="utt2lang")
    assert (summary.label_type, summary.metadata.class_names) == ("class", ["de", "en"])


def test_kaldi_command_is_never_run(corpus):
    with pytest.raises(DataError, match=r"wav\.scp:2: .* is a command, which is never run"):
        prepare_kaldi(corpus, {"wav.scp": f"r1 a.wav\nr2 touch {corpus}/marker |\n"})
    assert not (corpus / "marker").exists()


@pytest.mark.parametrize(
    ("files", "message"),
    [
        ({"text": "r1 one\n"}, "wav.scp:2: utterance 'r2' is not in"),
        ({"text": "r1 a\nr2 b\nr3 c\nr4 d\n"}, "text:3: utterance 'r3' is not in wav.scp"),
        ({"text": "r1 a\nr1 b\n"}, "text:2: id 'r1' is already defined"),
        ({"segments": "r1 r1 0 0.5\nr2 r9 0 0.5\n"}, "segments:2: recording 'r9'"),
        ({"segments": "r1 r1 0 0.5\nr2 r2 0\n"}, "segments:2: expected 4 fields"),
        ({"segments": "r1 r1 0 0.5\nr2 r2 0 7\n"}, "segments:2: .* is 0.500 s long"),
        ({"segments": "r1 r1 0 0.5\nr2 r2 0.3 0.2\n"}, "segments:2: .* expected a length"),
    ],
)
def test_invalid_kaldi_directory_is_named_by_file_and_line(corpus, files, message):
    with pytest.raises(DataError, match=message):
        prepare_kaldi(corpus, files)


def test_augmented_copies_stretch_frame_labels_and_leave_validation_unchanged(corpus):
    labels = [0] * 24 + [7] * 24
    text = format_json_lines(
        {"audio": "a.wav", "frame_labels": labels, "split": "train"},
        {"audio": "b.wav", "frame_labels": [0, *labels, 7], "split": "validation"},
    )
    summary = prepare_text(corpus, text, "manifest.jsonl", augmented_copies=8)
    lengths = load_array(corpus, "lengths")
    assert (len(lengths), lengths[0], len(summary.metadata.class_names)) == (9, CLIP_FRAMES, 8)
    assert len(set(lengths)) > 3
    for clip_labels in np.split(load_array(corpus, "labels"), lengths.cumsum()[:-1]):
        assert abs(clip_labels.argmax() - len(clip_labels) / 2) <= 0.5
    assert load_array(corpus, "labels", "validation").tolist() == labels


def test_augmented_copies_stay_long_enough_for_ctc(corpus):
    prepare_text(corpus, f"audio,text,split\na.wav,{'ab' * 24},train\nb.wav,a,dev\n", augmented_copies=20)
    assert load_array(corpus, "lengths").min() >= 48


def test_held_out_share_is_seeded_and_keeps_repeated_rows_together(corpus):
    rows = [f"a.wav,{index},{index / 100},0.1\n" for index in range(20)] * 2

    def prepare_held_out(output, rows, seed):
        text = "audio,label,offset,duration\n" + "".join(rows)
        summary = prepare_text(corpus, text, output=output, seed=seed, validation_fraction=0.25)
        assert summary.clip_counts == {"train": 30, "validation": 10, "test": 0}
        held_out = set(load_array(corpus, "labels", "validation", output))
        assert held_out.isdisjoint(load_array(corpus, "labels", "train", output))
        return held_out

    assert prepare_held_out("1", rows, 0) == prepare_held_out("2", rows[::-1], 0) != prepare_held_out("3", rows, 1)


def test_test_rows_are_held_out_only_without_validation_rows(corpus):
    text = "audio,label,split\na.wav,x,train\nb.wav,x,test\n"
    assert prepare_text(corpus, text, output="two").clip_counts == {"train": 1, "validation": 1, "test": 0}
    assert prepare_text(corpus, text + "c.wav,x,dev\n").clip_counts == {"train": 1, "validation": 1, "test": 1}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "lists no clips"),
        ("a.wav,x\nb.wav,y\n", "has no header row"),
        ("audio,label,text\na.wav,x,y\n", "select one with --label-column"),
        ("audio,label,label\na.wav,x,y\n", ":1: the header repeats"),
        ("audio,label\na.wav,x\n", ":2: this is the only clip"),
        ("audio,label\na.wav,x\n\nmissing.wav,y\n", ":4: audio file 'missing.wav' does not exist"),
        ("audio,label\na.wav,x\nb.wav\n", ":3: the label is empty"),
        ("audio,label\na.wav,x\nb.wav,x\0\n", ":3: .* control character"),
        ("audio,label\na.wav,yes\nb.wav,Yes\n", "differs only in case"),
        ("audio,label\na.wav,no\nb.wav,\uff4e\uff4f\n", "differs only in case or width"),
        ("audio,label\na.wav,1\nb.wav,0.5\n", ":3: .* --label-type regression"),
        ("audio,label\na.wav,1\nb.wav,#N/A\n", ":3: .* marks a missing value"),
        ("wav;start;stop;duration;label\na.wav;0;4.000;0,25;x\n", ":2: stop is '4.000' samples; remove any thousands"),
        ('{"a": {"wav": "a.wav",\n"label": 1},}', "is neither JSON .*line 2"),
        ("audio,text\na.wav,one, two\n", ":2: the row has more cells"),
        ('audio,text\na.wav,"one\nb.wav,two\n', ":2: the row is malformed"),
        ("audio;label;start\na.wav;x;1,234\n", ":2: the start is '1,234'"),
        ("audio,label,start,end\na.wav,x,,0.4\n", ":2: the start is empty"),
        ("audio,label,split\na.wav,x,trian\n", ":2: split is 'trian'"),
        ("audio,label,split\na.wav,x,train\n./a.wav,x,dev\n", ":3: .* also a training clip at .*:2"),
        ("audio,frame_labels\na.wav,1 2\nb.wav,1\n", "has 48 frames of 10 ms, but"),
        ("audio,frame_labels\na.wav,1\nb.wav,-1\n", ":3: frame label -1 is out of range"),
        (f"audio,text\na.wav,a\nb.wav,{'a' * 25}\n", ":3: .* CTC needs 49"),
        ('{"audio": "a.wav", "label": 1}\n{"audio": "b.wav",\n', ":2: expected one JSON object"),
        ('{"audio": "a.wav", "label": NaN}\n', ":1: label is NaN"),
    ],
)
def test_invalid_manifest_is_named_by_line_and_leaves_no_output(corpus, text, message):
    with pytest.raises(DataError, match=message):
        prepare_text(corpus, text)
    assert not (corpus / "shards").exists()


def test_few_invalid_clips_are_skipped_named_and_counted(corpus):
    soundfile.write(corpus / "nan.wav", np.full(4000, np.nan), 8000, "FLOAT")
    (corpus / "text.wav").write_text("not audio")
    text = CLEAN_CSV + "a.wav,café,train\n" * 3
    rows = "missing.wav,x,train\nb.wav,,train\nb.wav,one,two,train\ntext.wav,x,train\nnan.wav,café,train\n"
    summary, expected = prepare_text(corpus, text + rows), prepare_text(corpus, text, output="clean")
    assert (summary.metadata, summary.clip_counts) == (expected.metadata, expected.clip_counts)
    assert sorted(int(message.split(":")[1]) for message in summary.skipped_clips) == [8, 9, 10, 11, 12]
    assert (corpus / "shards/skipped_clips.txt").read_text().splitlines() == summary.skipped_clips
    assert not (corpus / "clean/skipped_clips.txt").exists()


def test_many_invalid_clips_stop_the_corpus_unless_allowed(corpus):
    text = CLEAN_CSV + "a.wav,café,train\n" * 30 + "missing.wav,x,train\n" * 11
    with pytest.raises(DataError, match="and 1 more\nat least 11 of 44 clips are invalid, and at most 10 may be"):
        prepare_text(corpus, text)
    assert len(prepare_text(corpus, text, invalid_clips_max=11).skipped_clips) == 11


def test_split_without_a_valid_clip_is_refused(corpus):
    soundfile.write(corpus / "c.wav", np.full(4000, np.nan), 8000, "FLOAT")
    with pytest.raises(DataError, match="the validation split has no valid clip"):
        prepare_text(corpus, CLEAN_CSV)


def test_marked_held_out_clips_are_not_replaced_when_all_are_invalid(corpus):
    (corpus / "c.wav").write_text("not audio")
    with pytest.raises(DataError, match="the validation split has no valid clip"):
        prepare_text(corpus, CLEAN_CSV)


@pytest.mark.parametrize(
    ("column", "labels", "expected"),
    [
        ("txt", ["red", "green", "blue"], "transcript"),
        ("utterance", ["it is red", "it is green", "it is blue"], "transcript"),
        ("utterance", ["今天天气很好", "明天会下雨吗", "我们去公园吧"], "transcript"),
        ("speaker", ["Ann Lee", "Bo Chen", "Cy Park"], "class"),
        ("label", ["turn it on", "turn it off"] * 2, "class"),
        ("label", ["it is red", "it is green", "it is blue"], None),
        ("utterance", ["turn it on", "turn it off"] * 2, None),
        ("alignment", ["1 2 3", "4 5 6", "7 8 9"], None),
        ("word", [f"word{index}" for index in range(21)], None),
    ],
)
def test_sentences_never_become_classes(corpus, column, labels, expected):
    rows = ({"wav": f"{'abc'[index % 3]}.wav", column: label} for index, label in enumerate(labels))
    text = format_json_lines(*rows)
    if expected is None:
        with pytest.raises(DataError, match="do not look like classes; set --label-type"):
            prepare_text(corpus, text, "data.list", label_column=column)
    else:
        assert prepare_text(corpus, text, "data.list", label_column=column).label_type == expected


@pytest.mark.parametrize("context_frames", [0, 2])
def test_nan_feature_of_prepared_shards_is_named_by_stored_row(corpus, context_frames):
    prepare_text(corpus, CLEAN_CSV, context_frames=context_frames)
    features = load_array(corpus, "features")
    features[70, 9] = np.nan
    np.save(corpus / "shards/train/0000.features.npy", features)
    with pytest.raises(NonFiniteError, match="has the value nan in row 70, column 9"):
        open_output(corpus).read_microbatches(range(2))


def test_every_invalid_audio_file_is_named(corpus):
    (corpus / "text.wav").write_text("not audio")
    (corpus / "truncated.wav").write_bytes((corpus / "a.wav").read_bytes()[:4000])
    soundfile.write(corpus / "short.wav", np.zeros(10), 8000)
    with pytest.raises(DataError) as error:
        prepare_text(corpus, CLEAN_CSV + "text.wav,x,train\ntruncated.wav,x,train\nshort.wav,x,train\n")
    error.match(r"manifest\.csv:5: .*text\.wav cannot be decoded")
    error.match(r"manifest\.csv:6: .*truncated\.wav is truncated")
    error.match(r"manifest\.csv:7: .*short\.wav has a clip from")


@pytest.mark.parametrize("name", ["long.flac", "long.mp3"])
def test_truncated_compressed_audio_is_named(corpus, name):
    soundfile.write(corpus / name, np.random.default_rng(0).uniform(-0.3, 0.3, 40000), 8000)
    data = (corpus / name).read_bytes()
    (corpus / name).write_bytes(data[: len(data) // 2])
    with pytest.raises(DataError, match=f":5: .*{name} (is truncated|cannot be decoded)"):
        prepare_text(corpus, CLEAN_CSV + f"{name},x,train\n", invalid_clips_max=0)


def test_mp3_segments_equal_those_of_the_decoded_file(corpus):
    envelope = np.abs(create_tone(1.5, 6, 44100))
    soundfile.write(corpus / "long.mp3", create_tone(700, 6, 44100) * envelope, 44100)
    soundfile.write(corpus / "long.wav", read_samples(Clip("", corpus / "long.mp3"), 44100), 44100, "FLOAT")
    for suffix in ("mp3", "wav"):
        rows = "".join(f"long.{suffix},x,{index * 0.27},0.2\n" for index in range(20))
        prepare_text(corpus, "audio,label,offset,duration\n" + rows, output=suffix)
    assert np.allclose(*(load_array(corpus, "features", output=suffix) for suffix in ("mp3", "wav")), atol=1e-3)


def test_nan_sample_is_named(corpus):
    soundfile.write(corpus / "a.wav", np.full(4000, np.nan), 8000, "FLOAT")
    with pytest.raises(DataError, match=r":2: .* NaN or infinite sample"):
        prepare_text(corpus, CLEAN_CSV, invalid_clips_max=0)


@pytest.mark.parametrize("settings", [{"validation_fraction": 1.0}, {"mel_count": 400}, {"context_frames": -1}])
def test_invalid_option_is_named(corpus, settings):
    with pytest.raises(ConfigError, match=next(iter(settings))):
        prepare_text(corpus, CLEAN_CSV, **settings)


@pytest.mark.parametrize(
    ("label", "expected_names"),
    [
        ("\uff15", ["5", "10"]),
        ("5E+00", ["5", "10"]),
        ("5.000000000000000000e+00", ["5", "10"]),
        ("5e0", ["10", "5", "5e0"]),
    ],
)
def test_spellings_of_an_integer_are_one_class(corpus, label, expected_names):
    text = f"audio,label,split\na.wav,5,\uff44\uff45\uff56\nb.wav,{label},train\nc.wav,10,train\n"
    summary = prepare_text(corpus, text)
    assert (summary.metadata.class_names, summary.skipped_clips) == (expected_names, [])
