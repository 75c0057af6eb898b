"""Checkpoints go to and come from a real S3-compatible server."""

import json
from pathlib import Path

import pytest
from upath import UPath

from kinetic.errors import FileAccessError
from kinetic.storage.checkpoint_format import MANIFEST_NAME, TENSOR_FILE_NAMES
from kinetic.storage.object_storage import upload_files
from tests.cluster.support import MICROBATCH_FRAMES, assert_refusal, read_manifest, run_command, wait_until
from tests.etcd import HOST, reserve_port
from tests.object_storage import BUCKET, ObjectStorage
from tests.tar_support import write_shards

FILE_NAMES = sorted([MANIFEST_NAME, *TENSOR_FILE_NAMES])


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with ObjectStorage(tmp_path_factory.mktemp("storage") / "server") as server:
        yield server


@pytest.fixture
def prefix(server, tmp_path, monkeypatch):
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    monkeypatch.chdir(tmp_path)
    return f"run-{tmp_path.name}"


def evaluate_checkpoint(location):
    result = run_command("evaluate", location, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_exported_checkpoint_is_evaluated_and_restored_from_its_url(server, prefix, create_job):
    url, job = f"s3://{BUCKET}/{prefix}", create_job(microbatch_count=400)
    assert job.run_training().returncode == 0
    result = run_command("checkpoint", job.location, "--output", url)
    assert (result.returncode, result.stdout) == (0, f"Checkpoint: {url}\n"), result.stderr
    assert server.list_names(prefix) == FILE_NAMES
    for name in TENSOR_FILE_NAMES:
        assert server.client.cat(f"{BUCKET}/{prefix}/{name}") == (job.final_directory / name).read_bytes()
    assert evaluate_checkpoint(f"{url}/") == evaluate_checkpoint(job.final_directory)
    assert_refusal(run_command("checkpoint", job.location, "--output", url), f"{url} already exists")

    restored = create_job(microbatch_count=800)
    result = restored.run_training("--from", url)
    assert result.returncode == 0 and "Warning" not in result.stdout + result.stderr, result.stderr
    assert read_manifest(restored.final_directory)["job"]["checkpoint_path"] == url
    assert evaluate_checkpoint(restored.final_directory)["loss"] < evaluate_checkpoint(url)["loss"]
    restored.assert_audit_passes()

    path = f"{BUCKET}/{prefix}/optimizer.safetensors"
    server.client.pipe(path, server.client.cat(path)[:-4] + b"\xff" * 4)
    damaged = create_job(microbatch_count=800)
    assert_refusal(damaged.run_training("--from", url), f"s3://{path} is damaged")
    assert not (damaged.run_directory / "workers").exists()


def test_cluster_continues_from_the_uploads_of_a_lost_machine(server, prefix, create_job, cluster_settings):
    url = f"s3://{BUCKET}/{prefix}"
    job = create_job({"monitor.checkpoint_seconds": 0.3, "monitor.checkpoint_count": 1})
    training, seen_names = job.start_training("--upload", url), set()

    def has_deleted_an_old_checkpoint():
        names = server.list_names(prefix)
        seen_names.update(name for name in names if name.endswith(MANIFEST_NAME))
        return "best" in names and seen_names - set(names)

    wait_until(has_deleted_an_old_checkpoint, job.describe_state)
    training.kill_group()
    assert evaluate_checkpoint(f"{url}/best")["loss"] > 0
    name = server.client.cat(f"{BUCKET}/{prefix}/latest").decode()
    count = json.loads(server.client.cat(f"{BUCKET}/{prefix}/{name}/{MANIFEST_NAME}"))["microbatch_count"]

    restored = create_job(cluster_settings | {"training.total_frames": (count + 400) * MICROBATCH_FRAMES})
    for machine in range(restored.settings["model.stages"]):
        restored.start_worker(f"machine-{machine}", "--from", f"{url}/latest")
    restored.wait_for_commit_records(bool)
    arguments = "monitor", restored.job_file, "--output", restored.directory / "monitor", "--upload"
    assert_refusal(run_command(*arguments, url), f"{url} is not empty, and was not written by this run")
    result = run_command(*arguments, f"{url}-restored")
    assert result.returncode == 0, result.stderr
    manifest = json.loads(server.client.cat(f"{BUCKET}/{prefix}-restored/final/{MANIFEST_NAME}"))
    assert (manifest["microbatch_count"], manifest["job"]["checkpoint_path"]) == (count + 400, f"{url}/{name}")
    assert evaluate_checkpoint(f"{url}-restored/best") == evaluate_checkpoint(
        restored.directory / "monitor/checkpoints/best"
    )
    restored.assert_audit_passes()


def test_repeated_command_completes_an_interrupted_upload(server, prefix, create_job):
    url, job = f"s3://{BUCKET}/{prefix}", create_job(microbatch_count=200)
    assert job.run_training("--upload", url).returncode == 0
    expected = server.list_names(prefix)
    assert expected == ["best", *(f"final/{name}" for name in FILE_NAMES), "latest", "run-id"]
    server.client.rm([f"{BUCKET}/{prefix}/final/{name}" for name in (MANIFEST_NAME, TENSOR_FILE_NAMES[-1])])
    assert_refusal(run_command("evaluate", f"{url}/final"), f"{url}/final/{MANIFEST_NAME}: No such file")
    assert job.run_training("--upload", url).returncode == 0
    assert server.list_names(prefix) == expected
    assert evaluate_checkpoint(f"{url}/latest") == evaluate_checkpoint(job.final_directory)


def test_unusable_storage_is_refused_before_training(server, prefix, create_job, monkeypatch):
    job = create_job(microbatch_count=200)
    assert_refusal(job.run_training("--upload", "s3://absent/run"), "cannot list s3://absent/run", "bucket")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert_refusal(job.run_training("--upload", f"s3://{BUCKET}/{prefix}"), "cannot list", "signature")
    with reserve_port() as reservation:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{HOST}:{reservation.getsockname()[1]}")
        monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
        assert_refusal(job.run_training("--from", f"s3://{BUCKET}/{prefix}"), "Could not connect")
    assert not job.run_directory.exists()


def test_failed_upload_leaves_nothing_and_overwrites_nothing(server, prefix):
    def yield_parts():
        yield bytes(60 << 20)  # above s3fs's block size, so that a multipart upload has begun
        raise OSError("the disk has failed")

    location = UPath(f"s3://{BUCKET}/{prefix}")
    with pytest.raises(FileAccessError, match="the disk has failed"):
        upload_files(location, [("a", [b"first"]), ("b", yield_parts())])
    assert server.list_names(prefix) == []
    upload_files(location, [("a", [b"first"])])
    with pytest.raises(FileAccessError, match=f"cannot write {location}/a"):
        upload_files(location, [("a", [b"second"]), ("b", [b"second"])])
    assert server.client.cat(f"{BUCKET}/{prefix}/*") == {f"{BUCKET}/{prefix}/a": b"first"}


TAR_RECIPE = """
from kinetic.data import Corpus, WebDatasetShards
from tests.tar_support import decode_sample

def log_sample(sample):
    with open({log_path!r}, "a") as file:
        print(sample["__key__"], file=file)
    features, labels = decode_sample(sample)
    return features[1:], labels[1:]

def build_corpus():
    train, validation = (WebDatasetShards(f"{url}/{{name}}.tar", log_sample) for name in ("*", "000"))
    return Corpus(train, validation, class_count=4)
"""


def test_job_trains_on_shards_in_object_storage_without_a_pass_over_them(server, prefix, create_job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")
    job = create_job(
        {"data.factory": "recipe:build_corpus", "data.microbatch_frames": 100, "training.total_frames": 20_000}
    )
    (job.directory / "shards").mkdir()
    write_shards(job.directory / "shards", 2000)
    for path in (job.directory / "shards").iterdir():  # A new SeaweedFS 4.18 can fail concurrent uploads.
        server.client.put_file(path, f"{BUCKET}/{prefix}/{path.name}")
    log_path = job.directory / "samples.log"
    (job.directory / "recipe.py").write_text(TAR_RECIPE.format(url=f"s3://{BUCKET}/{prefix}", log_path=str(log_path)))
    result = job.run_training()
    assert result.returncode == 0, result.stderr
    job.assert_audit_passes()
    assert 300 < len(set(log_path.read_text().split())) < 700  # The job needs about 430 of the 2,000.
    assert evaluate_checkpoint(job.final_directory)["accuracy"] > 0.9
