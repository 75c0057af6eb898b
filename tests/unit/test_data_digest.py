"""A resume refuses an edit to any one training example."""

import msgspec
import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus, digest
from kinetic.errors import ConfigError
from kinetic.runtime.access import read_control
from kinetic.runtime.job import decode_job, read_job
from kinetic.runtime.process.slots import Slot
from kinetic.runtime.registration import join_job, resolve_job
from kinetic.runtime.storage.disk import IDENTITY_NAME, Identity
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
    assert stored.data_digest.count(None) == 1 and all(resume_job(create_config(), stored).data_digest)


@pytest.mark.parametrize("create_config", ["factory"], indirect=True)
def test_other_processes_and_rounding_give_the_same_digest(create_config, tmp_path, monkeypatch):
    stored = resume_job(create_config())
    edit_array(tmp_path, "features", slice(None), 1e-6)
    monkeypatch.setattr(digest, "_SERIAL_SECONDS_MAX", 0)
    monkeypatch.setattr(digest, "count_cores", lambda: 2)
    assert resume_job(create_config(), stored).data_digest != stored.data_digest


@pytest.mark.parametrize("create_config", ["shards"], indirect=True)
def test_the_machine_with_the_first_slot_fails_a_restarted_cluster_job(create_config, tmp_path):
    store = RevisionFileStore(tmp_path / "store")
    job = join_job(store, create_config(), [], None, [tmp_path])
    assert read_job(store)[0].data_digest
    (tmp_path / IDENTITY_NAME).write_bytes(msgspec.json.encode(Identity(1, job.run_id, "worker")))
    edit_array(tmp_path, "labels", 1199, 1)
    join_job(store, create_config(), [], None, [tmp_path])
    store.swap_record(Slot(0, 0).key, 0, b"worker")
    with pytest.raises(ConfigError, match="differs from the data"):
        join_job(store, create_config(), [], None, [tmp_path])
    assert "differs from the data" in read_control(store)[0].failure
