import errno
import json
import re
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.config import load_config
from kinetic.errors import ConfigError, DataError
from kinetic.job.record import create_job, create_job_model, open_job_dataset
from kinetic.job.registration import resolve_job
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.records import Commit, CommitId, StageState
from kinetic.storage import checkpoint_format
from kinetic.storage.checkpoint_format import Checkpoint, write_checkpoint
from tests.promises.samplers import compute_digest

STAGE_COUNT = 12  # so that one stage's number is a prefix of another's
SETTINGS = [f"model.stages={STAGE_COUNT}", "model.width=8", "cluster.batch_microbatches=2"]
FILE_NAMES = ["manifest.json", "model.safetensors", "optimizer.safetensors", "predictor.safetensors"]
STATE = StageState(step=3, sequence=4, applied=encode_ids(BitMap(range(12))), fed_back=encode_ids(BitMap([0, 5])))


@pytest.fixture(scope="module")
def contents():
    """The `job`, `commits` and `versions` arguments of `write_checkpoint`."""
    job = create_job(load_config(None, SETTINGS), [])
    model = create_job_model(job.config, open_job_dataset(job.config), [])
    commits = dict.fromkeys(range(STAGE_COUNT), Commit(CommitId(1, 1), "", (), replace(STATE, pinned_cut=12)))
    return job, commits, {stage: model.create_optimizer(stage, None).dump_state() for stage in commits}


@pytest.fixture
def directory(tmp_path, contents):
    write_checkpoint(tmp_path / "checkpoint", *contents)
    return tmp_path / "checkpoint"


def test_each_stage_reloads_with_identical_tensors_and_ledgers(directory, contents):
    checkpoint = Checkpoint(directory)
    assert sorted(path.name for path in directory.iterdir()) == FILE_NAMES
    assert (checkpoint.manifest.microbatch_count, checkpoint.manifest.is_drained) == (24, False)
    for stage, expected_tensors in contents[2].items():
        state, tensors = checkpoint.get_stage(stage)
        assert compute_digest(tensors) == compute_digest(expected_tensors)
        assert state == STATE


def test_writing_copies_no_tensor_and_reading_a_stage_loads_no_other(tmp_path, contents):
    job, commits, _ = contents
    stage_bytes = 2 << 20
    versions = {stage: {f"model/{stage}": np.full(stage_bytes, stage, np.uint8)} for stage in commits}
    tracemalloc.start()
    try:
        write_checkpoint(tmp_path / "checkpoint", job, commits, versions)
        _, tensors = Checkpoint(tmp_path / "checkpoint").get_stage(1)
        assert tracemalloc.get_traced_memory()[1] < 2 * stage_bytes
    finally:
        tracemalloc.stop()
    assert compute_digest(tensors) == compute_digest(versions[1])


@pytest.mark.parametrize("name", FILE_NAMES)
@pytest.mark.parametrize("damage", ["bit", "truncation", "emptying", "removal"])
def test_damaged_file_is_refused_by_name(directory, name, damage):
    path = directory / name
    data = bytearray(path.read_bytes())
    data[data.index(b"24") if name == "manifest.json" else -1] ^= 1
    path.write_bytes({"bit": data, "truncation": data[: len(data) // 2]}.get(damage, b""))
    if damage == "removal":
        path.unlink()
    with pytest.raises(DataError, match=re.escape(str(path))):
        Checkpoint(directory)


@pytest.mark.parametrize("offset", [2, 20, -1], ids=["header length", "header", "tensor"])
def test_lazy_checkpoint_verifies_only_the_stage_that_is_read(tmp_path, contents, offset):
    job, commits, _ = contents
    versions = {stage: {f"model/{stage:02d}": np.full(4, stage)} for stage in commits}
    write_checkpoint(tmp_path / "checkpoint", job, commits, versions)
    path = tmp_path / "checkpoint/model.safetensors"
    data = bytearray(path.read_bytes())
    data[offset] ^= 0x40
    path.write_bytes(data)
    checkpoint = Checkpoint(path.parent, is_lazy=True)
    if offset == -1:
        assert compute_digest(checkpoint.get_stage(1)[1]) == compute_digest(versions[1])
    for read_tensors in (lambda: checkpoint.get_stage(STAGE_COUNT - 1), lambda: checkpoint.parameters):
        with pytest.raises(DataError, match=re.escape(str(path))):
            read_tensors()


def test_reformatted_manifest_is_accepted_and_another_format_version_is_not(directory):
    path, digest = directory / "manifest.json", Checkpoint(directory).digest
    fields = json.loads(path.read_text())
    path.write_text(json.dumps(fields, indent=4, sort_keys=True), newline="\r\n")
    assert Checkpoint(directory).digest == digest
    path.write_text(json.dumps(fields | {"format_version": 99}))
    with pytest.raises(DataError, match="format version 99"):
        Checkpoint(directory)


@pytest.mark.parametrize("error", [OSError(errno.ENOSPC, "No space left on device"), KeyboardInterrupt()])
def test_interrupted_export_is_never_visible_and_leaves_nothing(tmp_path, contents, monkeypatch, error):
    class FailingWriter(checkpoint_format.FileWriter):
        def commit(self):
            assert not (tmp_path / "checkpoint").exists()
            super().commit()
            if self._path.name == "manifest.json":
                raise error

    monkeypatch.setattr(checkpoint_format, "FileWriter", FailingWriter)
    with pytest.raises(type(error)):
        write_checkpoint(tmp_path / "checkpoint", *contents)
    assert not list(tmp_path.iterdir())


def test_export_accepts_an_empty_directory_and_never_overwrites(tmp_path, contents):
    (tmp_path / "checkpoint").mkdir()
    write_checkpoint(tmp_path / "checkpoint", *contents)
    with pytest.raises(ConfigError, match="already exists"):
        write_checkpoint(tmp_path / "checkpoint", *contents)


def test_versions_with_different_ids_are_not_exported(tmp_path, contents):
    job, commits, versions = contents
    behind = replace(commits[1], state=replace(STATE, applied=encode_ids(BitMap(range(11)))))
    with pytest.raises(RuntimeError, match="different microbatches"):
        write_checkpoint(tmp_path / "checkpoint", job, commits | {1: behind}, versions)
    assert not list(tmp_path.iterdir())


def test_restore_gets_a_new_run_id_and_keeps_the_batch_boundaries(directory, contents):
    config = load_config(None, [*SETTINGS, "cluster.batch_microbatches=none", "cluster.replicas=8"])
    job = resolve_job(config, [], None, Checkpoint(directory))
    assert job.run_id != contents[0].run_id
    assert (job.plan.first_microbatch, job.plan.batch_microbatches, job.plan.replica_count) == (0, 2, 8)


@pytest.mark.parametrize(
    ("override", "expected_text"),
    [
        ("model.width=16", "model.width is 16 but was 8"),
        ("training.seed=1", "training.seed"),
        ("training.total_frames=64", "has trained on 24 microbatches"),
    ],
)
def test_incompatible_restore_is_refused(directory, override, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        resolve_job(load_config(None, [*SETTINGS, override]), [], None, Checkpoint(directory))
