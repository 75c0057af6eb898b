"""A resume refuses an edit to any one training example."""

import ast
import contextlib
import functools
import itertools
import math
import os
import random
import shutil
import time
import types
import weakref
from threading import get_ident
from types import SimpleNamespace
from typing import ClassVar

import msgspec
import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus, digest
from kinetic.errors import ConfigError, KineticError
from kinetic.runtime.access import read_control
from kinetic.runtime.job import decode_job, open_job_dataset, read_job, verify_worker_data
from kinetic.runtime.registration import join_job, resolve_job
from kinetic.runtime.storage.embedded_store import RevisionFileStore

ROW_COUNT = 1201


def build_corpus(directory):
    arrays = (np.load(f"{directory}/train/0000.{name}.npy") for name in ("features", "labels"))
    examples = list(zip(*arrays, strict=True))
    return Corpus(examples, examples, class_count=3)


def edit_array(directory, name, index, increment):
    np.load(directory / "train" / f"0000.{name}.npy", mmap_mode="r+")[index] += increment


@pytest.fixture(params=["shards", "factory"])
def create_config(request, tmp_path):
    for split in ("train", "validation"):
        (tmp_path / split).mkdir()
        np.save(tmp_path / split / "0000.features.npy", np.random.default_rng(0).standard_normal((ROW_COUNT, 8), "f"))
        np.save(tmp_path / split / "0000.labels.npy", np.arange(ROW_COUNT) % 2)
    source = [f"data.factory={__name__}:build_corpus", f"data.arguments.directory={tmp_path}"]
    source = [f"data.path={tmp_path}"] if request.param == "shards" else source
    settings = ["model.stages=2", "data.microbatch_frames=8", "data.class_count=3", *source]
    return lambda *overrides: load_config(None, [*settings, *overrides])


def resume_job(config, stored=None):
    return decode_job(msgspec.json.encode(resolve_job(config, [], stored, None)))


@pytest.mark.parametrize(("name", "index"), [("features", (701, 3)), ("labels", 1199)])
def test_one_edited_value_is_refused_unless_verification_is_off(create_config, tmp_path, name, index):
    stored = resume_job(create_config())
    edit_array(tmp_path, name, index, 1)
    with pytest.raises(ConfigError, match="differs from the data that was trained on, in 1 of"):
        resume_job(create_config(), stored)
    assert resume_job(create_config(), resume_job(create_config("data.verify_values=false"), stored)).data_digest


def test_an_invalid_example_may_be_repaired(create_config, tmp_path):
    features = np.load(path := tmp_path / "train" / "0000.features.npy")
    edit_array(tmp_path, "features", 701, np.nan)
    stored = resume_job(create_config())
    np.save(path, features)
    resumed = resume_job(create_config(), stored)
    if stored.config.data.path:
        assert stored.data_exclusions == [(0, 701, 702), (1, 701, 702)]  # in the features and in the labels
    else:
        assert [stop - start for _, start, stop in stored.data_exclusions] == [1]
    assert all(stored.data_digest) and not resumed.data_exclusions and all(resumed.data_digest)


@pytest.mark.parametrize(("invalid_count", "expected_count"), [(3, 3), (4, 0)])
@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_exclusions_are_recorded_all_or_none(create_config, tmp_path, monkeypatch, invalid_count, expected_count):
    monkeypatch.setattr("kinetic.data.verification._EXCLUSION_COUNT_MAX", 3)
    edit_array(tmp_path, "features", slice(701, 701 + invalid_count), np.nan)
    job = resume_job(create_config())
    assert (len(job.data_exclusions), all(job.data_digest)) == (expected_count, bool(expected_count))


@pytest.mark.parametrize("create_config", ["shards"], indirect=True)
def test_a_worker_refuses_other_clip_lengths_with_the_same_frames(create_config, tmp_path):
    np.save(path := tmp_path / "train" / "0000.lengths.npy", [600, 601])
    job = resume_job(create_config("data.verify_values=false"))
    np.save(path, [601, 600])
    with pytest.raises(ConfigError, match="differs from the data"):
        verify_worker_data(job, open_job_dataset(job.config))


@pytest.mark.parametrize("verifies_values", ["true", "false"])
def test_an_invalid_example_that_the_fingerprint_samples_may_be_repaired(create_config, tmp_path, verifies_values):
    config = create_config(f"data.verify_values={verifies_values}")
    name, index, increment = ("features", 0, np.nan) if config.data.path else ("labels", 76, 44)
    array = np.load(path := tmp_path / "train" / f"0000.{name}.npy")
    edit_array(tmp_path, name, index, increment)
    stored = resume_job(config)
    np.save(path, array)
    assert resume_job(config, stored).data_fingerprint != stored.data_fingerprint


def test_an_edit_beside_a_repaired_example_is_refused(create_config, tmp_path):
    config, features = create_config(), np.load(path := tmp_path / "train" / "0000.features.npy")
    rows = open_job_dataset(config).read_microbatches(range(140, 141)).features[:2]
    invalid, edited = (701, 702) if config.data.path else ((features == row).all(1).argmax() for row in rows)
    edit_array(tmp_path, "features", invalid, np.nan)
    stored = resume_job(config)
    np.save(path, features)
    edit_array(tmp_path, "features", edited, 1)
    with pytest.raises(ConfigError, match="differs from the data that was trained on, in 1 of"):
        resume_job(config, stored)


@pytest.mark.parametrize("create_config", ["shards"], indirect=True)
def test_a_clip_with_one_invalid_value_may_be_recomputed_whole(create_config, tmp_path):
    np.save(tmp_path / "train" / "0000.lengths.npy", [600, 100, 501])
    features = np.load(path := tmp_path / "train" / "0000.features.npy")
    edit_array(tmp_path, "features", (650, 0), np.inf)
    stored = resume_job(create_config())
    np.save(path, features)
    edit_array(tmp_path, "features", slice(600, 700), 1)
    assert not resume_job(create_config(), stored).data_exclusions
    edit_array(tmp_path, "features", 700, 1)
    with pytest.raises(ConfigError, match="differs from the data"):
        resume_job(create_config(), stored)


def test_a_starting_worker_refuses_one_edited_value(create_config, tmp_path):
    job = resume_job(create_config("data.microbatch_frames=2"))
    verify_worker_data(job, open_job_dataset(job.config))
    edit_array(tmp_path, "features", (701, 3), 1)
    with pytest.raises(ConfigError, match=r"differs from the data|returned other examples"):
        verify_worker_data(job, open_job_dataset(job.config))


@pytest.mark.parametrize("verifies_values", ["true", "false"])
@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_a_worker_refuses_other_float_examples_with_the_same_labels(create_config, tmp_path, verifies_values):
    job = resume_job(create_config(f"data.verify_values={verifies_values}"))
    np.save(path := tmp_path / "train" / "0000.features.npy", np.load(path)[::-1])
    with pytest.raises(ConfigError, match="returned other examples"):
        verify_worker_data(job, open_job_dataset(job.config))


@pytest.mark.parametrize("epoch", [0, 3])
@pytest.mark.parametrize(("name", "index"), [("features", (701, 3)), ("labels", 1199)])
@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_a_worker_never_returns_an_edited_example_of_a_large_corpus(
    create_config, tmp_path, monkeypatch, name, index, epoch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr("kinetic.data.verification._WORKER_READ_SECONDS_MAX", 0)
    job = resume_job(create_config("data.microbatch_frames=2"))
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    ids = range(epoch * dataset.epoch_microbatches, (epoch + 1) * dataset.epoch_microbatches)
    expected_batches = [dataset.read_microbatches(range(item, item + 1)) for item in ids]
    edit_array(tmp_path, name, index, 1)
    verify_worker_data(job, dataset := open_job_dataset(job.config))  # It starts without reading everything.
    with pytest.raises(ConfigError, match=r"train\[(701|1199)\]: .*returned other examples"):
        for item, expected in zip(ids, expected_batches, strict=True):
            batch = dataset.read_microbatches(range(item, item + 1))
            assert np.array_equal(batch.features, expected.features) and np.array_equal(batch.labels, expected.labels)
    shutil.rmtree(tmp_path / "cache")
    with pytest.raises(ConfigError, match="returned other examples"):
        verify_worker_data(job, open_job_dataset(job.config))


class UnreliableExamples:
    failure_count = 0

    def __len__(self):
        return 400

    def __getitem__(self, index):
        if index == 7 and UnreliableExamples.failure_count:
            UnreliableExamples.failure_count -= 1
            raise OSError("Stale file handle")
        return np.full(4, index, "f"), index % 2


def build_unreliable_corpus():
    return Corpus(UnreliableExamples(), [(np.ones(4), 0)], class_count=2)


@pytest.mark.parametrize("read_seconds_max", [0, math.inf])
def test_a_read_error_is_retried_and_then_named(tmp_path, monkeypatch, read_seconds_max):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("kinetic.data.verification._WORKER_READ_SECONDS_MAX", read_seconds_max)
    monkeypatch.setattr("time.sleep", lambda _: None)
    config = load_config(None, ["model.stages=2", f"data.factory={__name__}:build_unreliable_corpus"])
    job = resume_job(config)

    def start_worker():
        verify_worker_data(job, dataset := open_job_dataset(job.config))
        dataset.read_microbatches(range(dataset.epoch_microbatches))

    for start in (start_worker, lambda: resume_job(config, job)):
        monkeypatch.setattr(UnreliableExamples, "failure_count", 3)
        start()
        monkeypatch.setattr(UnreliableExamples, "failure_count", 1000)
        with pytest.raises(KineticError, match="Stale file handle"):
            start()


@pytest.mark.parametrize("create_config", ["shards"], indirect=True)
def test_a_running_worker_refuses_an_edit_in_place_but_not_a_new_modification_time(
    create_config, tmp_path, monkeypatch
):
    monkeypatch.setattr("kinetic.data.verification.time", types.SimpleNamespace(monotonic=lambda: 0.0))
    job = resume_job(create_config())
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    os.utime(tmp_path / "train" / "0000.features.npy", (1, 1))
    dataset.read_microbatches(range(1))
    edit_array(tmp_path, "features", (701, 3), 1)
    with pytest.raises(ConfigError, match="differs from the data"):
        dataset.read_microbatches(range(1))


@pytest.mark.parametrize("create_config", ["shards"], indirect=True)
def test_array_headers_are_parsed_in_one_thread(create_config, monkeypatch):
    """Concurrent calls of `ast.parse` raise SystemError now and then in Python 3.11.7."""
    thread_ids, parse = set(), ast.parse
    monkeypatch.setattr(ast, "parse", lambda *items, **options: thread_ids.add(get_ident()) or parse(*items, **options))
    resume_job(create_config())
    assert thread_ids == {get_ident()}


class AugmentedExamples:
    def __init__(self, kind):
        self.kind, self.features = kind, np.ones((400, 64), np.float32)

    def __len__(self):
        return len(self.features)

    def __getitem__(self, index):
        features = self.features[index] if self.kind == "in_place" else self.features[index].copy()
        if index == 7:
            generator = np.random.default_rng() if self.kind == "unseeded" else np.random
            features[generator.random(64) < 0.5] = 0
        return features, index % 2


def collate_view(examples):
    features, label = examples[0]
    return features[None], [label]


def build_augmented_corpus(kind):
    if kind == "view":  # the batch shares its memory with the stored example
        return Corpus(AugmentedExamples("in_place"), AugmentedExamples("pure"), collate=collate_view, class_count=2)
    return Corpus(AugmentedExamples(kind), AugmentedExamples("pure"), class_count=2)


@pytest.mark.parametrize("kind", ["in_place", "unseeded", "view"])
def test_one_example_with_an_unrepeatable_augmentation_is_refused_at_start(kind):
    settings = [
        "model.stages=2",
        f"data.microbatch_frames={1 if kind == 'view' else 8}",
        f"data.factory={__name__}:build_augmented_corpus",
    ]
    assert resume_job(load_config(None, [*settings, "data.arguments.kind=pure"]))
    with pytest.raises(ConfigError, match=r"train\[7\].* twice with one seed gave different features"):
        resume_job(load_config(None, [*settings, f"data.arguments.kind={kind}"]))


@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_other_processes_and_rounding_give_the_same_digest(create_config, tmp_path, monkeypatch):
    stored = resume_job(create_config())
    edit_array(tmp_path, "features", slice(None), 1e-6)
    monkeypatch.setattr(digest, "_SERIAL_SECONDS_MAX", 0)
    monkeypatch.setattr(digest, "count_cores", lambda: 2)
    assert resume_job(create_config(), stored).data_digest != stored.data_digest


def test_every_joining_machine_refuses_one_edited_value(create_config, tmp_path):
    store = RevisionFileStore(tmp_path / "store")
    for _ in range(2):
        join_job(store, create_config(), [], None, [tmp_path])
    assert read_job(store)[0].data_digest
    edit_array(tmp_path, "labels", 1199, 1)
    with pytest.raises(ConfigError, match="differs from the data"):
        join_job(store, create_config(), [], None, [tmp_path])
    assert not read_control(store)[0].failure  # the other machines may have the right data


class MappedExamples:
    def __init__(self, directory):
        self.features = np.load(f"{directory}/train/0000.features.npy", mmap_mode="r")

    def __len__(self):
        return ROW_COUNT

    def __getitem__(self, index):
        return self.features[index].copy(), index % 2


def build_mapped_corpus(directory):
    return Corpus(MappedExamples(directory), [(np.ones(8), 0)], class_count=3)


@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_a_running_worker_refuses_an_edit_to_the_file_of_a_factory(create_config, tmp_path, monkeypatch):
    clock = types.SimpleNamespace(monotonic=itertools.count(0, 0.001).__next__)
    monkeypatch.setattr("kinetic.data.verification.time", clock)
    job = resume_job(create_config(f"data.factory={__name__}:build_mapped_corpus"))
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    edit_array(tmp_path, "features", (701, 3), 1)
    with pytest.raises(ConfigError):
        dataset.read_microbatches(range(dataset.epoch_microbatches))


@pytest.mark.parametrize("read_seconds_max", [0, math.inf])
@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_a_running_worker_keeps_comparing_the_examples_of_a_factory(
    create_config, tmp_path, monkeypatch, read_seconds_max
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr("kinetic.data.verification._WORKER_READ_SECONDS_MAX", read_seconds_max)
    monkeypatch.setattr("kinetic.data.verification.time", types.SimpleNamespace(monotonic=lambda: 0.0))
    job = resume_job(create_config(f"data.factory={__name__}:build_mapped_corpus"))
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    dataset.read_microbatches(ids := range(dataset.epoch_microbatches))
    edit_array(tmp_path, "features", (701, 3), 1)
    with pytest.raises(ConfigError, match="returned other examples"):
        dataset.read_microbatches(ids)


class SwitchedExamples(AugmentedExamples):
    has_noise = True

    def set_epoch(self, epoch):
        if self.kind == "pure" or epoch == 5 or (self.kind == "reset" and epoch == 0):
            self.has_noise = epoch < 5

    def __getitem__(self, index):
        return self.features[index] + self.has_noise * random.random(), index % 2


def build_switched_corpus(kind):
    return Corpus(SwitchedExamples(kind), AugmentedExamples("pure"), class_count=2)


@pytest.mark.parametrize(("kind", "seconds_max"), [("permanent", math.inf), ("reset", math.inf), ("permanent", 0)])
def test_set_epoch_that_leaves_an_augmentation_off_is_named_as_the_cause(kind, seconds_max, monkeypatch):
    monkeypatch.setattr("kinetic.data.factory.dataset._HISTORY_CHECK_SECONDS_MAX", seconds_max, raising=False)
    settings = ["model.stages=2", "training.epochs=8", f"data.factory={__name__}:build_switched_corpus"]
    assert resume_job(load_config(None, [*settings, "data.arguments.kind=pure"]))
    with pytest.raises(ConfigError, match="depend on the earlier calls of set_epoch"):
        resume_job(load_config(None, [*settings, f"data.arguments.kind={kind}"]))


class LateAugmentedExamples(AugmentedExamples):
    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        features = self.features[index] if self.kind.startswith("in_place") else self.features[index].copy()
        if self.epoch in (3, 4) and (index == 7 or not self.kind.endswith("rare")):
            seeds = {"unseeded": None, "in_place_by_epoch": self.epoch, "in_place_by_epoch_rare": self.epoch}
            generator = np.random.default_rng(seeds[self.kind]) if self.kind in seeds else np.random
            features[generator.random(64) < 0.5] = 0
        return features, index % 2


def build_late_augmented_corpus(kind):
    return Corpus(LateAugmentedExamples(kind), AugmentedExamples("pure"), class_count=2)


@pytest.mark.parametrize(
    "kind",
    [
        "in_place",
        "in_place_by_epoch",
        "unseeded",
        "in_place_rare",
        "in_place_by_epoch_rare",
    ],
)
def test_an_unrepeatable_augmentation_of_later_epochs_is_refused_at_start(kind, monkeypatch, timeout_seconds=math.inf):
    monkeypatch.setattr("kinetic.data.verification._LATER_EPOCHS_TIMEOUT_SECONDS", timeout_seconds, raising=False)
    settings = ["model.stages=2", "training.epochs=8", f"data.factory={__name__}:build_late_augmented_corpus"]
    assert resume_job(load_config(None, [*settings, "data.arguments.kind=pure"]))
    with pytest.raises(ConfigError, match=r"could not be repeated.* Copy a stored array"):
        resume_job(load_config(None, [*settings, f"data.arguments.kind={kind}"]))


@pytest.fixture
def open_worker_dataset(tmp_path, monkeypatch):
    """The start reads no microbatch of a later epoch, and the worker makes only its first periodic comparison."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr("kinetic.data.verification._LATER_EPOCHS_TIMEOUT_SECONDS", -1)
    monkeypatch.setattr("kinetic.data.verification._CHECK_INTERVAL_RATIO", math.inf)

    def open_dataset(factory, kind, *overrides):
        settings = ["model.stages=2", "training.epochs=8", "data.microbatch_frames=8", f"data.arguments.kind={kind}"]
        job = resume_job(load_config(None, [*settings, f"data.factory={__name__}:{factory.__name__}", *overrides]))
        verify_worker_data(job, dataset := open_job_dataset(job.config))
        return dataset

    return open_dataset


def list_epoch_ids(dataset, epoch):
    return range(epoch * dataset.epoch_microbatches, (epoch + 1) * dataset.epoch_microbatches)


@pytest.mark.parametrize("kind", ["in_place_rare", "in_place_by_epoch_rare"])
def test_a_rare_augmentation_in_place_stops_a_worker_in_its_first_epoch(open_worker_dataset, kind):
    dataset = open_worker_dataset(build_late_augmented_corpus, kind)
    dataset.read_microbatches(range(3 * dataset.epoch_microbatches))
    with pytest.raises(ConfigError, match=r"train\[7\]: .*before augmenting it in place"):
        dataset.read_microbatches(list_epoch_ids(dataset, 3))


class EditableExamples:
    stored_features = np.zeros((0, 4))  # stands for a file that every process reads
    epoch = 0

    def __init__(self, kind):
        self.kind = kind

    def __len__(self):
        return 200

    def __getitem__(self, index):
        index = (index + 50 * self.epoch) % 200 if self.kind == "moved" else index
        noise = 0 if self.kind == "plain" else random.random() + self.epoch
        if self.kind == "noise_file" and self.epoch:
            noise += self.stored_features[200]
        return self.stored_features[index] + noise, index % 2


class EditableEpochExamples(EditableExamples):
    def set_epoch(self, epoch):
        self.epoch = epoch


def build_editable_corpus(kind):
    output_buffer = np.zeros((8, 4), "f")

    def collate_in_buffer(examples):
        output_buffer[: len(examples)] = [features for features, _ in examples]
        return output_buffer[: len(examples)], [label for _, label in examples]

    examples = (EditableExamples if kind in ("plain", "augmented", "buffer") else EditableEpochExamples)(kind)
    return Corpus(examples, [(np.ones(4), 0)], collate=collate_in_buffer if kind == "buffer" else None, class_count=2)


@pytest.fixture
def stored_features(monkeypatch):
    monkeypatch.setattr(EditableExamples, "stored_features", np.random.default_rng(0).standard_normal((201, 4), "f"))
    return EditableExamples.stored_features


@pytest.mark.parametrize("has_cache", [True, False])
@pytest.mark.parametrize("kind", ["plain", "augmented", "buffer", "set_epoch"])
def test_every_read_is_compared_and_unchanged(open_worker_dataset, stored_features, tmp_path, kind, has_cache):
    if not has_cache:
        (tmp_path / "cache").touch()
    dataset = open_worker_dataset(build_editable_corpus, kind)
    unchecked = open_worker_dataset(build_editable_corpus, kind, "data.verify_values=false")
    stored_features *= 1 + 1e-6  # as another processor rounds
    ids = range(3 * dataset.epoch_microbatches)
    np.testing.assert_equal(dataset.read_microbatches(ids).features, unchecked.read_microbatches(ids).features)
    stored_features[7, 1] += 1
    for epoch in (0, 2, 3):
        unchecked.read_microbatches(list_epoch_ids(dataset, epoch))
        with pytest.raises(ConfigError, match=r"train\[7\]: .*returned other examples"):
            dataset.read_microbatches(list_epoch_ids(dataset, epoch))


def test_examples_without_augmentation_are_read_once(open_worker_dataset, stored_features, monkeypatch):
    dataset, indices = open_worker_dataset(build_editable_corpus, "plain"), []
    dataset.read_microbatches(range(2))  # the first join reads a probe
    get_item = EditableExamples.__getitem__
    monkeypatch.setattr(EditableExamples, "__getitem__", lambda *items: indices.append(items[1]) or get_item(*items))
    dataset.read_microbatches(list_epoch_ids(dataset, 1))
    assert sorted(indices) == list(range(200))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 59: only an index's files of epoch 0 are compared")
@pytest.mark.parametrize(("kind", "row", "version"), [("moved", 7, 2), ("noise_file", 200, 2), ("set_epoch", 7, 1)])
def test_an_edit_is_refused_in_any_later_epoch(open_worker_dataset, stored_features, kind, row, version):
    dataset = open_worker_dataset(build_editable_corpus, kind, f"data.mapping_version={version}")
    unchecked = open_worker_dataset(build_editable_corpus, kind, "data.verify_values=false")
    dataset.read_microbatches(range(1))
    ids = list_epoch_ids(dataset, 1)
    original = unchecked.read_microbatches(ids).features
    stored_features[row] += 1
    edited_id = ids[(unchecked.read_microbatches(ids).features != original).any(1).argmax() // 8]
    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(ConfigError):
        patch.setattr("kinetic.data.example_table._WINDOW_MICROBATCHES_MAX", 1)
        assert not dataset.read_microbatches(range(edited_id, edited_id + 1))


def test_job_record_has_the_digest_from_its_first_write(create_config, tmp_path):
    """Its creator may be killed, or a checkpoint exported, right after that write."""

    class KilledStore(RevisionFileStore):
        def swap_record(self, *arguments):
            super().swap_record(*arguments)
            raise SystemExit

    with pytest.raises(SystemExit):
        join_job(KilledStore(tmp_path / "store"), create_config(), [], None, [tmp_path])
    store = RevisionFileStore(tmp_path / "store")
    assert read_job(store)[0].data_digest  # An export copies this record into its manifest.
    edit_array(tmp_path, "labels", 1199, 1)
    with pytest.raises(ConfigError, match="differs from the data"):
        join_job(store, create_config(), [], None, [tmp_path])


class SlowEpochExamples(AugmentedExamples):
    call_count = 0

    def set_epoch(self, epoch):
        SlowEpochExamples.call_count += 1
        time.sleep(0.02)

    def __getitem__(self, index):
        return self.features[index] + np.float32(np.random.random()), index % 2


def build_slow_epoch_corpus():
    return Corpus(SlowEpochExamples("pure"), AugmentedExamples("pure"), class_count=2)


def test_a_worker_does_not_call_a_slow_set_epoch_for_each_microbatch(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("kinetic.data.verification._WORKER_READ_SECONDS_MAX", 0)
    monkeypatch.setattr("kinetic.data.verification._CHECK_INTERVAL_RATIO", math.inf)
    clock = SimpleNamespace(monotonic=itertools.count(0, 0.002).__next__)  # a microbatch takes 2 ms
    monkeypatch.setattr("kinetic.data.example_table.time", clock)
    settings = ["model.stages=2", "data.microbatch_frames=8", f"data.factory={__name__}:build_slow_epoch_corpus"]
    job = resume_job(load_config(None, settings))
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    SlowEpochExamples.call_count = 0
    dataset.read_microbatches(range(dataset.epoch_microbatches, 2 * dataset.epoch_microbatches))
    assert SlowEpochExamples.call_count == 3  # epochs 1, 0 and 1, for 50 microbatches


class LazyEpochExamples(SlowEpochExamples):
    epoch, table_epoch, build_count = 0, 0, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __getitem__(self, index):
        LazyEpochExamples.build_count += self.table_epoch != self.epoch
        self.table_epoch = self.epoch
        return super().__getitem__(index)


def build_lazy_epoch_corpus():
    return Corpus(LazyEpochExamples("pure"), AugmentedExamples("pure"), class_count=2)


def test_a_worker_rarely_changes_an_epoch_whose_first_read_is_slow(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr("kinetic.data.verification._CHECK_INTERVAL_RATIO", math.inf)
    ticks = itertools.count(0, 0.02)
    clock = SimpleNamespace(monotonic=lambda: next(ticks) + 0.3 * LazyEpochExamples.build_count)
    monkeypatch.setattr("kinetic.data.example_table.time", clock)
    settings = ["model.stages=2", "data.microbatch_frames=8", f"data.factory={__name__}:build_lazy_epoch_corpus"]
    job = resume_job(load_config(None, settings))
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    LazyEpochExamples.build_count = 0
    dataset.read_microbatches(range(dataset.epoch_microbatches, 2 * dataset.epoch_microbatches))
    assert 0 < LazyEpochExamples.build_count <= 5  # two windows


class ExclusiveExamples(AugmentedExamples):
    """Like an LMDB environment, it can be open only once in a process."""

    instances: ClassVar = weakref.WeakSet()

    def __init__(self):
        assert not self.instances, "already open"
        super().__init__("pure")
        self.instances.add(self)
        self.reference_cycle = self


def build_exclusive_corpus():
    return Corpus(ExclusiveExamples(), AugmentedExamples("pure"), class_count=2)


def test_a_corpus_may_hold_a_resource_that_opens_only_once_in_a_process():
    job = resume_job(load_config(None, ["model.stages=2", f"data.factory={__name__}:build_exclusive_corpus"]))
    datasets = [open_job_dataset(job.config) for _ in range(3)]
    assert {dataset.fingerprint for dataset in datasets} == {job.data_fingerprint}


class ThreadCountExamples(AugmentedExamples):
    def __getitem__(self, index):
        return self.features[index], int(index == 7 and pytest.importorskip("torch").get_num_threads() > 1)


def build_thread_count_corpus():
    return Corpus(ThreadCountExamples("pure"), AugmentedExamples("pure"), class_count=2)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_labels_that_depend_on_the_thread_count_are_equal_in_a_worker(request, monkeypatch, is_earlier_release):
    torch = pytest.importorskip("torch")
    request.addfinalizer(functools.partial(torch.set_num_threads, torch.get_num_threads()))
    torch.set_num_threads(2)
    config = load_config(None, ["model.stages=2", f"data.factory={__name__}:build_thread_count_corpus"])
    with monkeypatch.context() as patch:
        if is_earlier_release:
            patch.setattr("kinetic.data.factory.seeding.limit_threads", contextlib.nullcontext, raising=False)
        stored = resume_job(config)
    job = resume_job(config, stored)
    torch.set_num_threads(1)
    verify_worker_data(job, open_job_dataset(job.config))


def test_an_earlier_run_continues_with_a_set_epoch_that_cannot_return_to_epoch_0(monkeypatch):
    monkeypatch.setattr("kinetic.data.verification.time", types.SimpleNamespace(monotonic=lambda: 0.0))
    settings = ["model.stages=2", "training.epochs=8", "data.mapping_version=1", "data.arguments.kind=permanent"]
    job = resume_job(load_config(None, [*settings, f"data.factory={__name__}:build_switched_corpus"]))
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    dataset.read_microbatches(range(dataset.microbatch_count))


@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_an_earlier_corpus_does_not_replace_missing_data(create_config, tmp_path):
    earlier = open_job_dataset(create_config())
    assert earlier.fingerprint
    shutil.rmtree(tmp_path / "train")
    with pytest.raises(KineticError, match="FileNotFoundError"):
        open_job_dataset(create_config()).read_microbatches(range(earlier.epoch_microbatches))


@pytest.mark.parametrize("kind", ["in_place", "in_place_by_epoch", "unseeded"])
def test_a_common_unrepeatable_augmentation_is_refused_after_the_timeout(kind, monkeypatch):
    test_an_unrepeatable_augmentation_of_later_epochs_is_refused_at_start(kind, monkeypatch, -1)
