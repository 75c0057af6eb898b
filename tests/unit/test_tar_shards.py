"""WebDataset and Shar shards are read by byte range: every sample once an epoch, and no pass at the start."""

import gzip
import io
import random
import tarfile
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from kinetic.data import Corpus, SharShards, WebDatasetShards
from kinetic.data.factory.tar.archive import read_range
from kinetic.data.factory.tar.patterns import list_shards
from kinetic.data.factory.tar.source import TarSource
from kinetic.errors import ConfigError, DataError
from tests.etcd import reserve_port
from tests.tar_support import decode_sample, write_shard, write_shards
from tests.unit.test_data_factory import (  # noqa: F401
    WORDS,
    LetterTokenizer,
    cuts,
    decode_transcripts,
    open_corpus,
    read_all,
)


def list_numbers(batches):
    return [int(number) for batch in batches for number in batch.features[:, 0, 0]]


def create_corpus(pattern, decode=decode_sample, **options):
    shards = WebDatasetShards(pattern, decode)
    return Corpus(shards, shards, **{"class_count": 4} | options)


@pytest.mark.parametrize("tar_format", [tarfile.USTAR_FORMAT, tarfile.GNU_FORMAT, tarfile.PAX_FORMAT])
@pytest.mark.parametrize("seed", range(4))
def test_any_ranges_partition_the_samples(tmp_path, tar_format, seed):
    generator, expected, members = random.Random(seed), [], [("corpus", None), ("corpus/README", b"text")]
    for index in range(40):
        key = f"corpus/{'é' * (0 if tar_format == tarfile.USTAR_FORMAT else generator.choice([0, 70]))}{index}"
        extensions = generator.sample(["flac", "txt", "meta.json"], generator.randint(1, 3))
        files = {name: generator.randbytes(generator.choice([0, 5, 512, 3000])) for name in extensions}
        expected.append((key, files))
        for name, data in files.items():
            members += [(f"corpus/._{index}.{name}", b"macOS")] * (seed % 2) + [(f"{key}.{name}", data)]
    write_shard(tmp_path / "0.tar", members, tar_format)
    shards = WebDatasetShards(tmp_path / "0.tar")
    for step in (100, 512, 1500, 20_000, 10**6):
        with (tmp_path / "0.tar").open("rb") as file:
            bounds = pairwise([*range(0, shards.sizes[0], step), shards.sizes[0]])
            samples = [item for start, stop in bounds for item in read_range(file, start, stop, shards.split_name)]
        assert [(sample.key, sample.files) for sample in samples] == expected


def test_each_epoch_has_every_sample_once_in_other_microbatches(open_corpus, tmp_path):  # noqa: F811
    write_shards(tmp_path, 300)
    dataset = open_corpus(create_corpus(f"{tmp_path}/{{000..005}}.tar"), epochs=2, microbatch_frames=400)
    batches, count = read_all(dataset), dataset.epoch_microbatches
    epochs = [batches[:count], batches[count:]]
    assert all(sorted(list_numbers(epoch)) == list(range(300)) for epoch in epochs)
    groups = [{tuple(list_numbers([batch])) for batch in epoch} for epoch in epochs]
    assert len(groups[0] & groups[1]) < count / 2 and list_numbers(epochs[0]) != sorted(list_numbers(epochs[0]))
    assert np.mean([batch.lengths.sum() for batch in batches]) == pytest.approx(400, rel=0.15)
    assert sorted(list_numbers(dataset.iterate_validation())) == list(range(300))

    other = open_corpus(create_corpus(tmp_path / "*.tar"), epochs=2, microbatch_frames=400)
    assert other.fingerprint == dataset.fingerprint
    for index in (2 * count - 1, 3, count):
        assert np.array_equal(other.read_microbatches(range(index, index + 1)).features, batches[index].features)
    write_shards(tmp_path, 299)
    assert open_corpus(create_corpus(tmp_path / "*.tar"), microbatch_frames=400).fingerprint != dataset.fingerprint


def test_buckets_remove_most_padding(open_corpus, tmp_path):  # noqa: F811
    write_shards(tmp_path, 300)
    paddings = []
    for bucket_clips in (True, False):
        batches = read_all(
            open_corpus(create_corpus(tmp_path / "*.tar"), microbatch_frames=400, bucket_clips=bucket_clips)
        )
        assert sorted(list_numbers(batches)) == list(range(300))
        paddings.append(1 - sum(batch.lengths.sum() for batch in batches) / sum(batch.labels.size for batch in batches))
    assert paddings[0] < 0.1 and paddings[1] > 0.3


def test_microbatch_is_never_empty_and_no_sample_is_skipped(open_corpus, tmp_path):  # noqa: F811
    write_shards(tmp_path, 100, long_number=37)
    counts = Counter(list_numbers(read_all(open_corpus(create_corpus(tmp_path / "*.tar"), microbatch_frames=1))))
    assert sorted(counts) == list(range(100))
    assert sum(count > 1 for count in counts.values()) <= 6


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (gzip.compress, "expected an uncompressed tar file"),
        (lambda data: data[: len(data) // 2], "damaged"),
        (lambda data: data[: data.rindex(b"././@PaxHeader")], "damaged or truncated at byte"),
        (lambda data: data.replace(b"000020.txt", b"000020.txx"), "damaged"),
    ],
)
def test_damaged_shard_is_named(open_corpus, tmp_path, damage, message):  # noqa: F811
    write_shards(tmp_path, 100)
    path = tmp_path / "000.tar"
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(DataError, match=f"{path}.*{message}"):
        read_all(open_corpus(create_corpus(tmp_path / "*.tar"), microbatch_frames=400))


def test_unusable_settings_are_refused(open_corpus, tmp_path):  # noqa: F811
    write_shards(tmp_path, 50)
    with pytest.raises(ConfigError, match=r"set Corpus\.class_count or Corpus\.tokenizer"):
        open_corpus(create_corpus(tmp_path / "*.tar", class_count=None))
    with pytest.raises(ConfigError, match="no command"):
        WebDatasetShards(f"pipe:touch {tmp_path}/marker")
    with pytest.raises(DataError, match="no file matches"):
        WebDatasetShards(tmp_path / "*.tgz")
    with pytest.raises(FileNotFoundError, match=r"001\.tar"):
        WebDatasetShards(f"{tmp_path}/{{000..001}}.tar")


def test_decoder_s_generator_is_seeded_for_each_microbatch(open_corpus, tmp_path):  # noqa: F811
    def decode_with_noise(sample):
        return np.load(io.BytesIO(sample["npy"])) + generator.random(), [1, 2]

    generator = random.Random()
    write_shards(tmp_path, 50)
    dataset = open_corpus(create_corpus(tmp_path / "*.tar", decode_with_noise))
    first, second = (dataset.read_microbatches(range(1)).features for _ in range(2))
    assert np.array_equal(first, second) and (first % 1).any()


@pytest.mark.parametrize("field", ["recording", "features"])
def test_shar_gives_the_examples_of_its_cuts(open_corpus, cuts, tmp_path, field):  # noqa: F811
    lhotse = pytest.importorskip("lhotse")
    expected = sorted(
        read_all(open_corpus(Corpus(cuts, cuts, tokenizer=LetterTokenizer()))), key=lambda item: item.features.size
    )
    items = cuts.to_eager().modify_ids(lambda name: f"{name}.v1")
    items = items.compute_and_store_features(
        lhotse.Fbank(), tmp_path / "features", storage_type=lhotse.NumpyFilesWriter
    )
    (tmp_path / "shar").mkdir()
    items.to_shar(tmp_path / "shar", fields={"recording": "wav", "features": "numpy"}, shard_size=3)
    shards = SharShards(tmp_path / "shar", field)
    dataset = open_corpus(Corpus(shards, shards, tokenizer=LetterTokenizer()), microbatch_frames=1000)
    [batch] = read_all(dataset)
    texts = decode_transcripts(dataset, [batch])
    assert sorted(texts) == sorted(WORDS)
    for text, features, length in zip(texts, batch.features, batch.lengths, strict=True):
        np.testing.assert_allclose(features[:length], expected[WORDS.index(text)].features[0], atol=1e-3)
    assert sorted(decode_transcripts(dataset, dataset.iterate_validation())) == sorted(WORDS)


def convert_to_v7(data):
    """Clear every header's magic field, which that format lacks, and compute its checksum again."""
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        offsets, result = [member.offset for member in archive], bytearray(data)
    for offset in offsets:
        result[offset + 257 : offset + 512], result[offset + 148 : offset + 156] = bytes(255), b" " * 8
        result[offset + 148 : offset + 155] = b"%06o\0" % sum(result[offset : offset + 512])
    return bytes(result)


def read_in_ranges(shards, step):
    with open(shards.paths[0], "rb") as file:  # noqa: PTH123
        bounds = pairwise([*range(0, shards.sizes[0], step), shards.sizes[0]])
        return [item for start, stop in bounds for item in read_range(file, start, stop, shards.split_name)]


@pytest.mark.parametrize("convert", [bytes, convert_to_v7])
@pytest.mark.parametrize("seed", range(4))
def test_ranges_of_concatenated_and_v7_files_have_the_samples_that_webdataset_reads(tmp_path, convert, seed):
    webdataset, generator, paths = pytest.importorskip("webdataset"), random.Random(seed), []
    near_silence = bytes(20) + b"\x80\x80" + bytes(490)  # `tarfile` takes this block for a header
    for part, count in enumerate([generator.randint(1, 9), 0, 1, generator.randint(1, 9)]):
        members = [
            (f"{part}-{index}.{name}", generator.choice([b"", near_silence * 3, generator.randbytes(2000)]))
            for index in range(count)
            for name in generator.sample(["wav", "txt", "meta.json"], generator.randint(1, 3))
        ]
        write_shard(path := tmp_path / f"{part}.tar", members, tarfile.USTAR_FORMAT)
        path.write_bytes(convert(path.read_bytes()))
        paths.append(path)
    expected = [
        (sample["__key__"], {name: data for name, data in sample.items() if not name.startswith("__")})
        for sample in webdataset.WebDataset(list(map(str, paths)), shardshuffle=False)
    ]
    (tmp_path / "joined.tar").write_bytes(b"".join(path.read_bytes() for path in paths))
    for step in (100, 512, 1500, 20_000, 10**6):
        samples = read_in_ranges(WebDatasetShards(tmp_path / "joined.tar"), step)
        assert [(sample.key, sample.files) for sample in samples] == expected


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("a/{000..001}.tar::b/{000..001}.tar", ["a/000", "a/001", "b/000", "b/001"]),
        ("a/000.tar::file://b/*.tar", ["a/000", "b/000", "b/001"]),
        ("simplecache::file://a/000.tar::simplecache::file://b/001.tar", ["a/000", "b/001"]),
        ("{a,b}/{000,001}.tar", ["a/000", "a/001", "b/000", "b/001"]),
        ("a/00?.tar", ["a/000", "a/001"]),
        ("b/00[1-2].tar", ["b/001"]),
        ("[a]/000.tar", ["[a]/000"]),
    ],
)
def test_patterns_name_the_shards_of_a_shell_and_of_webdataset(tmp_path, monkeypatch, pattern, expected):
    monkeypatch.chdir(tmp_path)
    for name in ("a", "b", "[a]"):
        (tmp_path / name).mkdir()
        write_shards(tmp_path / name, 51)
        (tmp_path / name / "._000.tar").write_bytes(b"macOS")
    assert WebDatasetShards(pattern).paths == [f"{tmp_path}/{name}.tar" for name in expected]


def test_invalid_patterns_are_refused(tmp_path):
    with pytest.raises(ConfigError, match="no command"):
        WebDatasetShards(f"{tmp_path}/0.tar::pipe:cat 1.tar")
    with pytest.raises(ConfigError, match="Unbalanced braces"):
        WebDatasetShards(f"{tmp_path}/{{0..1.tar")


def test_sample_that_cannot_be_decoded_is_named_with_its_members(open_corpus, tmp_path):  # noqa: F811
    write_shard(tmp_path / "0.tar", [("README.md", b"A corpus."), ("0.npy", b""), ("0.txt", b"")])
    with pytest.raises(DataError, match=r"KeyError: 'npy' \(in sample 'README' of .*0\.tar, .* are \['md'\]"):
        read_all(open_corpus(create_corpus(tmp_path / "0.tar")))


@pytest.mark.parametrize("options", [{"shard_size": 5}, {"shard_size": None}, {"compress_jsonl": False}])
@pytest.mark.parametrize("cut_ids", ["a b a b c a b", "a a a a b b a", ".a b.c d/e .f.g h i j"])
def test_shar_pairs_audio_and_transcripts_as_lhotse_does(tmp_path, options, cut_ids):
    lhotse, soundfile, items = pytest.importorskip("lhotse"), pytest.importorskip("soundfile"), []
    for index, cut_id in enumerate(cut_ids.split()):
        soundfile.write(tmp_path / f"{index}.wav", np.full(800, index, np.int16), 8000)
        recording = lhotse.Recording.from_file(tmp_path / f"{index}.wav")
        supervision = lhotse.SupervisionSegment(cut_id, recording.id, 0, recording.duration, text=str(index))
        items.append(lhotse.MonoCut(cut_id, 0, recording.duration, 0, [supervision], recording=recording))
    (tmp_path / "shar").mkdir()
    lhotse.CutSet.from_cuts(items).to_shar(tmp_path / "shar", {"recording": "wav"}, **options)
    source = TarSource(SharShards(tmp_path / "shar"), "validation")
    pairs = [
        (round(cut.load_audio()[0, 0] * 32768), int(cut.supervisions[0].text))
        for cut in source.fetch_examples(list(range(source.example_count)))
    ]
    assert pairs == [(index, index) for index in range(7)]
    assert len(read_in_ranges(source.shards, 512)) == len(read_in_ranges(source.shards, 10**6))


@pytest.mark.parametrize("batch_microbatches", [1, 3])
@pytest.mark.parametrize("earlier_sizes", [[], [(400, 3)]])
def test_epoch_of_small_microbatches_repeats_no_sample(open_corpus, tmp_path, batch_microbatches, earlier_sizes):  # noqa: F811
    write_shards(tmp_path, 100, long_number=37)
    corpus = create_corpus(tmp_path / "*.tar")
    dataset = open_corpus(corpus, microbatch_frames=1, bucket_clips=False, earlier_sizes=earlier_sizes)
    ids = range(dataset.microbatch_count)
    batches = [
        dataset.read_training_batch(ids[index : index + batch_microbatches]) for index in ids[::batch_microbatches]
    ]
    assert sorted(list_numbers(filter(None, batches))) == list(range(100))
    assert len(list_numbers(read_all(dataset))) > 100  # with the placeholders, which the job's sample covers


def test_signed_url_is_no_pattern_even_if_its_server_does_not_answer():
    with reserve_port() as reserved:
        url = f"http://127.0.0.1:{reserved.getsockname()[1]}/0.tar?signature=1"
        assert list_shards([url], {})[1] == [url]
