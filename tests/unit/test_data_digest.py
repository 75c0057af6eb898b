"""A resume refuses an edit to any one training example."""

import ast
import os
import shutil
import types
import weakref
from threading import get_ident
from typing import ClassVar

import msgspec
import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus
from kinetic.data.digest import BlockDigest, digest_batches
from kinetic.errors import ConfigError, KineticError
from kinetic.interfaces import Batch
from kinetic.job import digest_pool
from kinetic.job.access import read_control
from kinetic.job.record import decode_job, open_job_dataset, read_job, verify_worker_data
from kinetic.job.registration import join_job, resolve_job
from kinetic.storage.embedded_store import RevisionFileStore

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


def find_row(config, directory, microbatch_id):
    row = open_job_dataset(config).read_microbatches(range(microbatch_id, microbatch_id + 1)).features[0]
    return (np.load(directory / "train" / "0000.features.npy") == row).all(1).argmax()


def test_a_starting_worker_refuses_one_edited_value_of_the_sample(create_config, tmp_path):
    job = resume_job(create_config("data.microbatch_frames=2"))
    verify_worker_data(job, open_job_dataset(job.config))
    edit_array(tmp_path, "features", (find_row(job.config, tmp_path, 127), 3), 1)
    with pytest.raises(ConfigError, match=r"differs from the data|returned other examples"):
        verify_worker_data(job, open_job_dataset(job.config))


@pytest.mark.parametrize("verifies_values", ["true", "false"])
@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_a_worker_refuses_other_float_examples_with_the_same_labels(create_config, tmp_path, verifies_values):
    job = resume_job(create_config(f"data.verify_values={verifies_values}"))
    np.save(path := tmp_path / "train" / "0000.features.npy", np.load(path)[::-1])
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


def test_a_read_error_is_retried_and_then_named(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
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
    monkeypatch.setattr("kinetic.data.watcher.time", types.SimpleNamespace(monotonic=lambda: 0.0))
    job = resume_job(create_config())
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    os.utime(tmp_path / "train" / "0000.features.npy", (1, 1))
    for _ in range(128):
        dataset.read_microbatches(range(1))
    edit_array(tmp_path, "features", (find_row(job.config, tmp_path, 77), 3), 1)
    with pytest.raises(ConfigError, match="differs from the data"):
        for _ in range(128):
            dataset.read_microbatches(range(1))


@pytest.mark.parametrize("create_config", ["shards"], indirect=True)
def test_array_headers_are_parsed_in_one_thread(create_config, monkeypatch):
    """Concurrent calls of `ast.parse` raise SystemError now and then in Python 3.11.7."""
    thread_ids, parse = set(), ast.parse
    monkeypatch.setattr(ast, "parse", lambda *items, **options: thread_ids.add(get_ident()) or parse(*items, **options))
    resume_job(create_config())
    assert thread_ids == {get_ident()}


@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_other_processes_and_rounding_give_the_same_digest(create_config, tmp_path, monkeypatch):
    stored = resume_job(create_config())
    edit_array(tmp_path, "features", slice(None), 1e-6)
    monkeypatch.setattr(digest_pool, "_SERIAL_SECONDS_MAX", 0)
    monkeypatch.setattr(digest_pool, "count_cores", lambda: 2)
    assert resume_job(create_config(), stored).data_digest != stored.data_digest


def test_a_joining_machine_refuses_one_edited_value_of_the_sample(create_config, tmp_path):
    store = RevisionFileStore(tmp_path / "store")
    for _ in range(2):
        join_job(store, create_config(), [], None, [tmp_path])
    assert read_job(store)[0].data_digest
    edit_array(tmp_path, "labels", find_row(create_config(), tmp_path, 127), 1)
    with pytest.raises(ConfigError, match=r"differs from the data|returned other examples"):
        join_job(store, create_config(), [], None, [tmp_path])
    assert not read_control(store)[0].failure  # the other machines may have the right data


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
        resume_job(create_config(), read_job(store)[0])


class ExclusiveExamples(UnreliableExamples):
    """Like an LMDB environment, it can be open only once in a process."""

    instances: ClassVar = weakref.WeakSet()

    def __init__(self):
        assert not self.instances, "already open"
        self.instances.add(self)
        self.reference_cycle = self


def build_exclusive_corpus():
    return Corpus(ExclusiveExamples(), [(np.ones(4), 0)], class_count=2)


def test_a_corpus_may_hold_a_resource_that_opens_only_once_in_a_process():
    job = resume_job(load_config(None, ["model.stages=2", f"data.factory={__name__}:build_exclusive_corpus"]))
    datasets = [open_job_dataset(job.config) for _ in range(3)]
    assert {dataset.fingerprint for dataset in datasets} == {job.data_fingerprint}


@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_an_earlier_corpus_does_not_replace_missing_data(create_config, tmp_path):
    earlier = open_job_dataset(create_config())
    assert earlier.fingerprint
    shutil.rmtree(tmp_path / "train")
    with pytest.raises(KineticError, match="FileNotFoundError"):
        open_job_dataset(create_config()).read_microbatches(range(earlier.epoch_microbatches))


@pytest.mark.parametrize("row_count", [1000, 100_000])
def test_digest_detects_an_edit_of_one_large_whole_target(row_count):
    def digest_targets(targets):
        return digest_batches([lambda: Batch(np.ones((row_count, 4), np.float32), targets.astype(np.float32))], 0)

    years = np.random.default_rng(0).integers(1980, 2010, (row_count, 1))
    digest, edited = digest_targets(years), digest_targets(years + (np.arange(row_count) == 777)[:, None])
    assert not digest.is_close(edited)
    assert digest.is_close(digest_targets(years * (1 + 1e-6)))  # as another processor might compute them
    earlier = msgspec.json.decode(msgspec.json.encode([digest.checksum, digest.projections]), type=BlockDigest)
    assert earlier.is_close(digest)  # a record of release 0.4.0


@pytest.mark.parametrize("name", ["features", "labels"])
def test_digest_detects_an_edit_of_one_large_decimal(name):
    def digest_values(values):
        arrays = {"features": np.ones((1000, 1), "f"), "labels": np.ones((1000, 1), "f"), name: values.astype("f")}
        return digest_batches([lambda: Batch(**arrays)], 0)

    years = np.random.default_rng(0).integers(198_000, 201_000, (1000, 1)) / 100
    digest = digest_values(years)
    assert not digest.is_close(digest_values(years + 0.01 * (np.arange(1000) == 777)[:, None]))
    assert all(digest.is_close(digest_values(years * (1 + error))) for error in (1e-7, 1e-6, 5e-6, 1e-5))
