import json
import resource
import shutil

import msgspec
import numpy as np
import psutil
import pytest

from kinetic.config import load_config
from kinetic.data.datasets import open_dataset, validate_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.job.record import create_job, decode_job, open_job_dataset


def save_shard(directory, name="0000", **arrays):
    directory.mkdir(parents=True, exist_ok=True)
    for array_name, array in arrays.items():
        np.save(directory / f"{name}.{array_name}.npy", array)


def create_features(start, stop):
    """Both features of a frame are its index."""
    return np.arange(start, stop, dtype=np.float32)[:, None].repeat(2, axis=1)


def write_frames(directory, shard_sizes=(70, 30, 3)):
    for split in ("train", "validation"):
        offsets = np.cumsum([0, *shard_sizes])
        for index, size in enumerate(shard_sizes):
            features = create_features(offsets[index], offsets[index] + size)
            save_shard(directory / split, f"{index:04}", features=features, labels=features[:, 0].astype(int) % 5)


def write_clips(directory, lengths, **arrays):
    frame_count = sum(lengths)
    arrays = {"features": create_features(1, frame_count + 1), "labels": np.arange(1, frame_count + 1) % 5} | arrays
    for split in ("train", "validation"):
        save_shard(directory / split, lengths=lengths, **arrays)


def open_shards(directory, seed=0, total_frames=None, epochs=None, **settings):
    settings = DataSettings(**{"path": str(directory), "microbatch_frames": 16} | settings)
    validate_dataset(settings)
    return open_dataset(settings, seed=seed, total_frames=total_frames, epochs=epochs)


@pytest.mark.parametrize("shard_sizes", [(103,), (70, 30, 3)])
def test_each_frame_is_used_once_in_each_epoch(tmp_path, shard_sizes):
    write_frames(tmp_path, shard_sizes)
    dataset = open_shards(tmp_path, epochs=3)
    batches = [dataset.read_microbatches(range(index, index + 1)) for index in range(dataset.microbatch_count)]
    assert [len(batch.labels) for batch in batches] == [16, 16, 16, 16, 16, 16, 7] * 3
    whole = dataset.read_microbatches(range(21))
    assert np.array_equal(whole.features, np.concatenate([batch.features for batch in batches]))
    assert np.array_equal(whole.labels, whole.features[:, 0] % 5)
    assert (whole.features.dtype, whole.labels.dtype, dataset.class_count) == (np.float32, np.int32, 5)
    orders = whole.features[:, 0].reshape(3, 103)
    assert (np.sort(orders) == np.arange(103)).all()
    assert len({order.tobytes() for order in orders}) == 3


def test_shards_stay_mapped_without_file_descriptors(tmp_path):
    write_frames(tmp_path, [3] * 300)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (psutil.Process().num_fds() + 32, limits[1]))
    try:
        dataset = open_shards(tmp_path)
        dataset.read_microbatches(range(1))
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    shutil.rmtree(tmp_path / "train")  # a read that opened a file would now fail
    batch = dataset.read_microbatches(range(dataset.microbatch_count))
    assert sorted(batch.features[:, 0]) == list(range(900))
    assert np.array_equal(batch.labels, batch.features[:, 0] % 5)


def test_shards_may_differ_in_dtype_and_order(tmp_path):
    values = np.arange(300).reshape(100, 3)
    layouts = [("<f4", "C"), ("<f2", "C"), (">f4", "C"), ("<f8", "F"), ("<f4", "F")]
    for split in ("train", "validation"):
        for index, rows in enumerate(np.split(values, [10, 25, 45, 70])):
            features = np.array(rows, layouts[index][0], order=layouts[index][1])
            save_shard(tmp_path / split, str(index), features=features, labels=features[:, :2] + 0.5)
    batch = open_shards(tmp_path).read_microbatches(range(7))
    assert np.array_equal(batch.features[batch.features[:, 0].argsort()], values)
    assert np.array_equal(batch.labels, batch.features[:, :2] + 0.5)


@pytest.mark.parametrize(("total_frames", "expected_count"), [(1, 1), (17, 2), (103, 7), (104, 8), (223, 16)])
def test_total_frames_spans_epochs(tmp_path, total_frames, expected_count):
    write_frames(tmp_path)
    assert open_shards(tmp_path, total_frames=total_frames).microbatch_count == expected_count


def test_fingerprint_follows_the_mapping_but_not_the_job_length_or_the_path(tmp_path):
    write_frames(tmp_path / "first")
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    expected = open_shards(tmp_path / "first").fingerprint
    assert open_shards(tmp_path / "second", epochs=4, class_count=5).fingerprint == expected
    assert open_shards(tmp_path / "second", seed=1).fingerprint != expected
    assert open_shards(tmp_path / "second", microbatch_frames=8).fingerprint != expected
    save_shard(tmp_path / "second/train", features=create_features(1, 71))
    assert open_shards(tmp_path / "second").fingerprint != expected


def test_validation_sample_is_independent_of_the_seed(tmp_path):
    write_frames(tmp_path)
    first, second = (next(open_shards(tmp_path, seed=seed).iterate_validation(20)).features[:, 0] for seed in (0, 1))
    assert np.array_equal(first, second)
    assert len(set(first)) == 20
    assert first.max() > 50
    assert list(next(open_shards(tmp_path).iterate_validation()).features[:, 0]) == list(range(103))


@pytest.mark.parametrize("convert", [np.float16, np.float64, np.asfortranarray, lambda array: array.astype(">f4")])
def test_other_float_layouts_give_the_same_batch(tmp_path, convert):
    write_frames(tmp_path, [40])
    expected = open_shards(tmp_path).read_microbatches(range(2))
    save_shard(tmp_path / "train", features=convert(create_features(0, 40)), labels=np.arange(40, dtype=np.uint8) % 5)
    batch = open_shards(tmp_path).read_microbatches(range(2))
    assert (batch.features.dtype, batch.features.flags.c_contiguous) == (np.float32, True)
    assert np.array_equal(batch.features, expected.features)
    assert np.array_equal(batch.labels, expected.labels)


@pytest.mark.parametrize(("shape", "target_count"), [((9,), 1), ((9, 3), 3)])
def test_float_labels_are_regression_targets(tmp_path, shape, target_count):
    write_clips(tmp_path, [4, 5], labels=np.full(shape, 0.5))
    dataset = open_shards(tmp_path)
    labels = dataset.read_microbatches(range(1)).labels
    assert (dataset.class_count, labels.shape, labels.dtype) == (target_count, (9, target_count), np.float32)
    assert open_shards(tmp_path, unit="clips").read_microbatches(range(2)).labels.shape == (2, 5, target_count)


def test_context_of_unpadded_shards_stops_at_clip_boundaries(tmp_path):
    write_clips(tmp_path, [3, 1, 2])
    (tmp_path / "metadata.json").write_text(json.dumps({"format_version": 1, "context_frames": 1}))
    features = next(open_shards(tmp_path).iterate_validation()).features
    assert features[:, ::2].tolist() == [[1, 1, 2], [1, 2, 3], [2, 3, 3], [4, 4, 4], [5, 5, 6], [5, 6, 6]]


def test_each_clip_is_used_once_in_each_epoch(tmp_path):
    lengths = [1, 30, 4, 9, 2, 7, 3]
    write_clips(tmp_path, lengths)
    dataset = open_shards(tmp_path, epochs=2, unit="clips", bucket_clips=False)
    assert dataset.microbatch_count == 8
    for ids in (range(4), range(4, 8)):
        batch = dataset.read_microbatches(ids)
        mask = np.arange(30) < batch.lengths[:, None]
        assert sorted(batch.lengths) == sorted(lengths)
        assert sorted(batch.features[mask][:, 0]) == list(range(1, 57))
        assert not batch.features[~mask].any()
        assert np.array_equal(batch.labels, batch.features[..., 0] % 5)
    assert open_shards(tmp_path, unit="clips", microbatch_frames=1).microbatch_count == 7


@pytest.mark.parametrize(("clip_count", "microbatch_frames"), [(3000, 4000), (3000, 1), (40, 4000), (1, 64)])
def test_buckets_use_each_clip_once_with_little_padding(tmp_path, clip_count, microbatch_frames):
    lengths = np.random.default_rng(0).lognormal(4.5, 0.9, clip_count).astype(int) + 1
    write_clips(tmp_path, lengths)
    dataset = open_shards(tmp_path, epochs=2, unit="clips", microbatch_frames=microbatch_frames)
    batches = [dataset.read_microbatches(range(index, index + 1)) for index in range(dataset.microbatch_count)]
    epochs = batches[: len(batches) // 2], batches[len(batches) // 2 :]
    for epoch in epochs:
        assert sorted(start for batch in epoch for start in batch.features[:, 0, 0]) == list(
            lengths.cumsum() - lengths + 1
        )
    held_out = list(dataset.iterate_validation())
    assert len({name for batch in held_out for name in batch.names}) == clip_count
    assert sum(len(batch.names) for batch in held_out) == clip_count
    assert all(batch.lengths.sum() > 0.9 * batch.labels.size for batch in held_out)
    for batch in batches:
        assert batch.lengths.sum() > 0.9 * batch.labels.size
        assert len(batch.lengths) == 1 or batch.lengths.sum() < 2 * microbatch_frames
    stacked = dataset.read_microbatches(range(1, min(len(batches), 9)))
    assert stacked.names == [name for batch in batches[1:9] for name in batch.names]
    if clip_count == 3000:
        longest = [batch.lengths.max() for batch in epochs[0]]
        assert abs(np.corrcoef(np.argsort(longest), range(len(longest)))[0, 1]) < 0.4
        assert [batch.names for batch in epochs[0]] != [batch.names for batch in epochs[1]]


def test_bucketed_job_length_follows_total_frames(tmp_path):
    write_clips(tmp_path, [8] * 20 + [16] * 10)
    counts = [open_shards(tmp_path, unit="clips", total_frames=count).microbatch_count for count in (1, 320, 481)]
    assert counts == [1, 20, 31]


def test_stored_jobs_keep_their_mapping(tmp_path):
    write_clips(tmp_path, [1, 30, 4, 9, 2, 7, 3])
    config = load_config(None, [f"data.path={tmp_path}", "data.unit=clips", "data.microbatch_frames=16"])
    new_job = create_job(config, [])
    fields = msgspec.to_builtins(new_job)
    del fields["config"]["data"]["bucket_clips"]
    stored_job = decode_job(msgspec.json.encode(fields))
    for job in (stored_job, create_job(config, [], previous=stored_job)):
        dataset = open_job_dataset(job.config)
        # Release 0.2.0 gives these values.
        assert (dataset.fingerprint, dataset.read_microbatches(range(4)).lengths.tolist()) == (
            "67038a2cb7e69e86",
            [30, 7, 3, 4, 1, 2, 9],
        )
    assert create_job(config, [], previous=new_job).data_fingerprint == new_job.data_fingerprint != dataset.fingerprint


def test_clips_are_named_by_shard_and_index(tmp_path):
    write_clips(tmp_path, [4, 5])
    save_shard(tmp_path / "train", "0007", features=create_features(0, 9), labels=np.zeros(9, int), lengths=[2, 7])
    batch = open_shards(tmp_path, unit="clips").read_microbatches(range(4))
    names = dict(zip(batch.lengths.tolist(), batch.names, strict=True))
    assert names[5] == f"clip 1 of {tmp_path}/train/0000.features.npy"
    assert names[2] == f"clip 0 of {tmp_path}/train/0007.features.npy"


def test_transcripts_select_clips(tmp_path):
    write_clips(tmp_path, [4, 6, 2], labels=[3, 1, 2, 2, 4], label_lengths=[2, 3, 0])
    batch = next(open_shards(tmp_path, bucket_clips=False).iterate_validation())
    assert batch.labels.tolist() == [[3, 1, 0], [2, 2, 4], [0, 0, 0]]
    assert (batch.lengths.tolist(), batch.label_lengths.tolist()) == ([4, 6, 2], [2, 3, 0])
    with pytest.raises(ConfigError, match="has transcripts"):
        open_shards(tmp_path, unit="frames")
    save_shard(tmp_path / "train", labels=[3, 0, 2, 2, 4])
    with pytest.raises(DataError, match="label 0 at index 1 is out of range; expected 1 to 4"):
        open_shards(tmp_path)


@pytest.mark.parametrize(
    ("split", "arrays", "message"),
    [
        ("train", {"features": np.zeros((0, 2))}, "is empty"),
        ("train", {"features": np.zeros(30)}, r"shape \(30,\); expected floats"),
        ("train", {"features": np.zeros((30, 2), int)}, "dtype int64"),
        ("train", {"features": np.zeros((30, 3))}, "feature count .* is 3"),
        ("train", {"features": np.array([{}], object)}, "not a numeric .npy file"),
        ("train", {"labels": np.zeros(29, int)}, "29 labels, but 0001.features.npy has 30 frames"),
        ("train", {"labels": np.zeros((30, 5), int)}, "expected integer classes"),
        ("train", {"labels": np.full(30, "a")}, "expected integer classes"),
        ("train", {"labels": np.full(30, 0.5)}, "label type .* is regression"),
        ("train", {"labels": np.full(30, -1)}, "label -1 at index 0 is out of range"),
        ("train", {"labels": np.full(30, 2**40)}, "out of range"),
        ("validation", {"labels": np.arange(30)}, "label 5 at index 5 is out of range; expected 0 to 4"),
        ("train", {"lengths": [10, 10]}, "sums to 20"),
        ("train", {"lengths": [30, 0]}, "length 0 at index 1"),
        ("train", {"lengths": [30], "label_lengths": [15, 15]}, "has 2 clips"),
    ],
)
def test_invalid_array_is_named(tmp_path, split, arrays, message):
    write_frames(tmp_path)
    save_shard(tmp_path / split, "0001", **arrays)
    with pytest.raises(DataError, match=message) as error:
        open_shards(tmp_path)
    assert f"{split}/0001." in str(error.value)


@pytest.mark.parametrize(("size", "message"), [(0, "is empty"), (40, "is truncated"), (200, "is truncated")])
def test_truncated_file_is_named(tmp_path, size, message):
    write_frames(tmp_path)
    path = tmp_path / "train/0001.features.npy"
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(DataError, match=rf"0001\.features\.npy {message}"):
        open_shards(tmp_path)


def test_missing_files_are_named(tmp_path):
    write_frames(tmp_path)
    with pytest.raises(DataError, match=r"0000\.lengths\.npy is missing"):
        open_shards(tmp_path, unit="clips")
    shutil.rmtree(tmp_path / "validation")
    with pytest.raises(DataError, match="validation is not a directory"):
        open_shards(tmp_path)
    (tmp_path / "train/0002.features.npy").unlink()
    with pytest.raises(DataError, match=r"0002\.features\.npy is missing"):
        open_shards(tmp_path)


@pytest.mark.parametrize(
    ("metadata", "message"),
    [
        ({"format_version": 2}, "format_version"),
        ({"format_version": 1, "frame_counts": {"train": 200}}, "has 103 frames, but metadata.json records 200"),
        ({"format_version": 1, "class_names": ["a", "b"]}, "out of range; expected 0 to 1"),
    ],
)
def test_shards_must_match_their_metadata(tmp_path, metadata, message):
    write_frames(tmp_path)
    (tmp_path / "metadata.json").write_text(json.dumps(metadata))
    with pytest.raises(DataError, match=message):
        open_shards(tmp_path)


def test_classes_saved_as_floats_are_rejected(tmp_path):
    write_clips(tmp_path, [9], labels=np.arange(9.0))
    with pytest.raises(DataError, match="only integer values"):
        open_shards(tmp_path)


def test_validation_resolves_the_class_count_and_accepts_nan_features(tmp_path):
    write_clips(tmp_path, [9], features=np.full((9, 2), np.nan))
    assert validate_dataset(DataSettings(path=str(tmp_path))).class_count == 5


@pytest.mark.parametrize("unit", ["frames", "clips"])
@pytest.mark.parametrize(
    ("name", "value"), [("features", np.nan), ("features", -np.inf), ("features", 1e300), ("labels", np.nan)]
)
@pytest.mark.filterwarnings("ignore:overflow")
def test_non_finite_value_is_named_by_file_and_row(tmp_path, unit, name, value):
    arrays = {"features": np.full((9, 2), 1e30), "labels": np.full((9, 2), 0.5)}
    write_clips(tmp_path, [4, 5], **arrays)
    arrays[name][6, 1] = value
    for split in ("train", "validation"):
        save_shard(tmp_path / split, "0002", lengths=[4, 5], **arrays)
    dataset, cause = open_shards(tmp_path, unit=unit), rf"/0002\.{name}\.npy has the value .* in row 6, column 1"
    with pytest.raises(NonFiniteError, match="train" + cause):
        dataset.read_microbatches(range(dataset.microbatch_count))
    with pytest.raises(NonFiniteError, match="validation" + cause):
        list(dataset.iterate_validation())
