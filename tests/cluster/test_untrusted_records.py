"""A checkpoint's manifest and a store's job record run no function that the user has not named."""

import hashlib
import json
import os
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from kinetic import api
from kinetic.errors import ConfigError, DataError
from kinetic.job.access import Access
from kinetic.job.record import create_job
from kinetic.protocol.records import JOB_KEY
from tests.cluster.support import assert_refusal, read_manifest, run_command
from tests.etcd import EtcdCluster


@pytest.fixture(scope="module")
def trained_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    result = run_command("train", "--run-dir", directory, "--set=model.stages=2", "--set=training.total_frames=4096")
    assert result.returncode == 0, result.stderr
    return directory / "checkpoints" / "final"


@pytest.fixture
def checkpoint_directory(trained_directory, tmp_path):
    return shutil.copytree(trained_directory, tmp_path / "checkpoint")


def write_manifest(directory, fields):
    del fields["sha256"]
    fields["sha256"] = hashlib.sha256(msgspec.json.encode(fields, order="sorted")).hexdigest()
    (directory / "manifest.json").write_text(json.dumps(fields))


def restore_checkpoint(directory, *arguments):
    options = "--run-dir", directory.with_name("run"), "--set=training.total_frames=8192"
    return run_command("train", "--from", directory, *options, *arguments)


@pytest.mark.parametrize("table", ["model", "data"])
def test_factory_of_a_manifest_is_not_called(checkpoint_directory, tmp_path, table):
    fields = read_manifest(checkpoint_directory)
    fields["job"]["config"][table] |= {"factory": "os:mkdir", "arguments": {"path": str(tmp_path / "marker")}}
    write_manifest(checkpoint_directory, fields)
    (tmp_path / "job.toml").write_text(f'{table}.factory = "os:mkdir"')
    assert_refusal(run_command("evaluate", checkpoint_directory), "os:mkdir", "--job")
    assert_refusal(run_command("evaluate", checkpoint_directory, "--job", tmp_path / "job.toml"), "with arguments")
    assert_refusal(restore_checkpoint(checkpoint_directory), "os:mkdir", "job file")
    assert not (tmp_path / "marker").exists()


def test_callback_and_import_paths_of_a_manifest_are_not_imported(checkpoint_directory, tmp_path):
    (checkpoint_directory / "tracking.py").write_text(f"open({str(tmp_path / 'marker')!r}, 'w')\nlog = print")
    fields = read_manifest(checkpoint_directory)
    fields["job"]["config"]["monitor"]["callback"] = "tracking:log"
    fields["job"]["import_paths"] = [str(checkpoint_directory)]
    write_manifest(checkpoint_directory, fields)
    assert_refusal(restore_checkpoint(checkpoint_directory), "monitor.callback")
    assert_refusal(restore_checkpoint(checkpoint_directory, "--set=monitor.callback=tracking:own"), "cannot import")
    assert restore_checkpoint(checkpoint_directory, "--set=monitor.callback=none").returncode == 0
    assert api.evaluate_checkpoint(checkpoint_directory)["loss"] > 0
    assert not (tmp_path / "marker").exists()


@pytest.mark.parametrize("has_other_file", [False, True])
def test_manifest_must_list_exactly_the_tensor_files(checkpoint_directory, tmp_path, has_other_file):
    (tmp_path / "other").touch()
    fields = read_manifest(checkpoint_directory)
    fields["files"] = fields["files"] | {"../other": hashlib.sha256().hexdigest()} if has_other_file else {}
    write_manifest(checkpoint_directory, fields)
    with pytest.raises(DataError, match="lists the files"):
        api.evaluate_checkpoint(checkpoint_directory)


@pytest.mark.timeout(60, func_only=True)
def test_fifo_in_a_checkpoint_is_refused(checkpoint_directory):
    (checkpoint_directory / "model.safetensors").unlink()
    os.mkfifo(checkpoint_directory / "model.safetensors")
    with pytest.raises(DataError, match="not a regular file"):
        api.evaluate_checkpoint(checkpoint_directory)


def test_factory_of_a_store_is_not_called(tmp_path):
    api.create_credentials(tmp_path / "credentials")
    job_file = tmp_path / "job.toml"
    with EtcdCluster(tmp_path / "etcd") as etcd:
        job_file.write_text(f'model.stages = 2\n[cluster]\nstore = "{etcd.build_url()}"\ncredentials = "credentials"')
        job = create_job(api.load_config(job_file), [])
        data = replace(job.config.data, factory="os:mkdir", arguments={"path": str(tmp_path / "marker")})
        store = Access(job.config.cluster).open_store()
        store.swap_record(JOB_KEY, 0, msgspec.json.encode(replace(job, config=replace(job.config, data=data))))
        store.close()
        api.stop_run(job_file)
        result = run_command("monitor", job_file, "--output", tmp_path / "output")
        assert not (tmp_path / "marker").exists()
        assert_refusal(result, "the job in the store has data.factory='os:mkdir'")
        with pytest.raises(ConfigError, match="os:mkdir"):
            api.audit_run(job_file)
