"""Uploads to a real S3-compatible server, through lost and late requests, restarts and concurrent monitors."""

import hashlib
import itertools
import json
import os
import shutil
from contextlib import ExitStack, closing, suppress
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
from msgspec.structs import replace
from upath import UPath

from kinetic.errors import ConfigError, FileAccessError
from kinetic.job.access import update_control
from kinetic.job.run import Run
from kinetic.storage.checkpoint_format import MANIFEST_NAME, MODEL_NAME, TENSOR_FILE_NAMES, Checkpoint, _encode_manifest
from kinetic.storage.object_storage import require_unused_prefix, upload_files
from kinetic.training import retention
from kinetic.training.scores import Score
from kinetic.training.selection import CheckpointSelector
from kinetic.training.upload_prefix import UploadPrefix
from kinetic.training.uploads import Uploader
from tests.cluster.support import Job, read_manifest, run_command, wait_until
from tests.object_storage import BUCKET, ObjectStorage
from tests.object_storage_proxy import FaultProxy

FAULTS = ["drop_request", "drop_response", "delay_request", "outage"]
PART_BYTES = 5 << 20  # the smallest part of a multipart upload


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with ObjectStorage(tmp_path_factory.mktemp("storage") / "server") as server:
        yield server


@pytest.fixture(scope="module")
def finished_job(tmp_path_factory):
    with closing(Job(tmp_path_factory.mktemp("finished") / "job", {"model.stages": 1}, microbatch_count=40)) as job:
        assert job.run_training().returncode == 0
        yield job


@pytest.fixture
def proxy(server):
    with closing(FaultProxy(server.environment["AWS_ENDPOINT_URL"])) as proxy:
        yield proxy


class Bucket:
    """A prefix, as the product sees it through the proxy (`path`) and as it is."""

    def __init__(self, server, proxy, name):
        self._server, self.name = server, name
        options = {"key": server.client.key, "secret": server.client.secret, "default_block_size": PART_BYTES}
        options |= {"config_kwargs": {"retries": {"total_max_attempts": 1}}}  # s3fs repeats a request sooner.
        self.path = UPath(f"s3://{BUCKET}/{name}", endpoint_url=proxy.endpoint, **options)
        self.path.fs.retries = 2

    def read_objects(self):
        client, names = self._server.client, self._server.list_names(self.name)
        return {name: client.cat_file(f"{BUCKET}/{self.name}/{name}") for name in names}

    def read_counts(self):
        """Return the microbatch count of each intact checkpoint, and of each link, whose target must be intact."""
        objects, counts = self.read_objects(), {}
        for name in [name.partition("/")[0] for name in objects if name.endswith(MANIFEST_NAME)]:
            manifest = json.loads(objects[f"{name}/{MANIFEST_NAME}"])
            files = {item: hashlib.sha256(objects.get(f"{name}/{item}", b"")).hexdigest() for item in manifest["files"]}
            counts |= {name: manifest["microbatch_count"]} if files == manifest["files"] else {}
        return counts | {name: counts[objects[name].decode().strip()] for name in ("latest", "best") if name in objects}

    def start_multipart_upload(self, suffix):
        self._server.client.call_s3("create_multipart_upload", Bucket=BUCKET, Key=self.name + suffix)

    def list_multipart_uploads(self):
        keys = [upload["Key"] for upload in self._server.client.list_multipart_uploads(BUCKET)]
        return sorted(key.removeprefix(self.name) for key in keys if key.startswith(self.name))

    def list_periodic_counts(self):
        return sorted({int(name.split("-")[1]) for name in self.read_objects() if name.startswith("microbatch-")})

    def read_links(self):
        counts = self.read_counts()
        return counts.get("latest"), counts.get("best")


@pytest.fixture
def create_bucket(server, proxy, tmp_path):
    indices = itertools.count()
    return lambda: Bucket(server, proxy, f"team/{tmp_path.name}-{next(indices)}")


class Monitor:
    """A selector and an uploader. A checkpoint is the job's with another count, and its last weight is its loss."""

    def __init__(self, run, source, directory, bucket, keep_count):
        directory.mkdir(exist_ok=True)
        config = replace(run.config, monitor=replace(run.config.monitor, checkpoint_count=keep_count))
        self._source, self._run_id, self.selector = source, run.job.run_id, CheckpointSelector(run, config, directory)
        self.selector.has_current_scores = True
        self._uploader = Uploader(UploadPrefix(bucket.path, self._run_id), self.selector)

    def add_checkpoint(self, count, loss, name=None, *, is_scored=True):
        path = self.selector.directory / name if name else retention.choose_checkpoint_path(self.selector.directory)
        shutil.copytree(self._source, path)
        (path / MODEL_NAME).write_bytes(data := (path / MODEL_NAME).read_bytes()[:-4] + np.float32(loss).tobytes())
        manifest = Checkpoint(path, is_lazy=True).manifest
        files = manifest.files | {MODEL_NAME: hashlib.sha256(data).hexdigest()}
        (path / MANIFEST_NAME).write_bytes(_encode_manifest(replace(manifest, microbatch_count=count, files=files)))
        if not name:
            retention.mark_checkpoint(path, self._run_id)
        if is_scored:
            self._score_checkpoint(path)
        self.selector._delete_old_checkpoints()
        return path

    def upload_changes(self):
        while not self._uploader.upload_changes(is_forced=True):
            self._score_checkpoint(self.selector.pending_paths.pop(0))

    def _score_checkpoint(self, path):
        checkpoint, loss = Checkpoint(path), float(np.frombuffer((path / MODEL_NAME).read_bytes()[-4:], np.float32)[0])
        score = Score(path.name, checkpoint.manifest.microbatch_count, 10**6, {"loss": loss}, checkpoint.digest)
        self.selector._add_score(score)
        self.selector.link_best()


@pytest.fixture
def create_monitor(finished_job, tmp_path):
    indices = itertools.count()
    with ExitStack() as stack:
        run = stack.enter_context(Run(finished_job.run_directory))

        def create_monitor(bucket, previous=None, keep_count=2):
            """With `previous`, restart that monitor in its output directory."""
            directory = previous.selector.directory.parent if previous else tmp_path / f"monitor-{next(indices)}"
            return Monitor(run, finished_job.final_directory, directory, bucket, keep_count)

        yield create_monitor


class Fault:
    """Affects the write request with `index`. An outage loses its response, and then every request."""

    def __init__(self, kind, index):
        self._kind, self._remaining_count, self.has_occurred = kind, index, False

    def __call__(self, request):
        if self.has_occurred:
            return "deny" if self._kind == "outage" else None
        self._remaining_count -= request.is_write
        self.has_occurred = self._remaining_count < 0
        return self.has_occurred and ("drop_response" if self._kind == "outage" else self._kind)


def iterate_faults(kind):
    for index in itertools.count():
        yield (fault := Fault(kind, index))
        if not fault.has_occurred:
            assert index > 5
            return


@pytest.mark.parametrize("kind", FAULTS)
def test_export_is_whole_after_a_fault_in_any_write(proxy, create_bucket, kind):
    files = {name: name.encode() for name in (*TENSOR_FILE_NAMES, MANIFEST_NAME)}
    files[MODEL_NAME] = np.random.default_rng(0).bytes(PART_BYTES + 1000)
    parts = [(name, [data[:PART_BYTES], data[PART_BYTES:]]) for name, data in files.items()]
    for fault in iterate_faults(kind):
        bucket, proxy.select_fault = create_bucket(), fault
        try:
            upload_files(bucket.path, parts)
        except FileAccessError:
            assert kind == "outage"
            proxy.select_fault = lambda request: None
            if MANIFEST_NAME not in bucket.read_objects():
                require_unused_prefix(bucket.path)
                upload_files(bucket.path, parts)
        proxy.deliver_delayed_requests()
        assert bucket.read_objects() == files


@pytest.mark.parametrize("kind", FAULTS)
def test_links_name_intact_checkpoints_after_a_fault_in_any_write(proxy, create_bucket, create_monitor, kind):
    for fault in iterate_faults(kind):
        monitor = create_monitor(bucket := create_bucket(), keep_count=1)
        proxy.select_fault = fault
        for count, loss in [(10, 2), (20, 1)]:
            monitor.add_checkpoint(count, loss)
            try:
                monitor.upload_changes()
            except FileAccessError:
                assert kind == "outage"
                bucket.read_links()
                proxy.select_fault = lambda request: None
                (monitor := create_monitor(bucket, monitor, keep_count=1)).upload_changes()
            assert bucket.read_links() == (count, count)
        proxy.deliver_delayed_requests()
        assert bucket.read_links() == (20, 20)
        proxy.select_fault = lambda request: None
        monitor.upload_changes()  # A late request may have restored a file of the deleted checkpoint.
        assert bucket.list_periodic_counts() == [20]


@pytest.mark.parametrize("kind", ["delay_request", "outage"])
def test_final_of_a_restored_run_replaces_the_earlier_one(proxy, create_bucket, create_monitor, kind):
    for fault in iterate_faults(kind):
        proxy.select_fault = lambda request: None
        first, second = create_monitor(bucket := create_bucket()), create_monitor(bucket)
        old_path, new_path = first.add_checkpoint(40, 2, "final"), second.add_checkpoint(40, 1, "final")
        first.upload_changes()
        proxy.select_fault = fault
        with suppress(FileAccessError):
            second.upload_changes()
        assert bucket.read_links() == (40, 40)
        proxy.select_fault = lambda request: None
        create_monitor(bucket, second).upload_changes()
        proxy.deliver_delayed_requests()
        objects, old_name = bucket.read_objects(), f"superseded-{read_manifest(old_path)['sha256'][:8]}"
        assert {old_name, "final"} < bucket.read_counts().keys()
        assert objects["latest"].strip() == objects["best"].strip() == b"final"
        for name, path in ((old_name, old_path), ("final", new_path)):
            assert objects[f"{name}/{MODEL_NAME}"] == (path / MODEL_NAME).read_bytes()


def test_monitor_aborts_the_multipart_uploads_of_earlier_monitors_and_its_own(create_bucket, create_monitor):
    """Bug 1480."""
    monitor, other_name = create_monitor(bucket := create_bucket()), f"/microbatch-000000000005-01234567/{MODEL_NAME}"
    foreign_names = [f"-other/final/{MODEL_NAME}", "/final/notes", f"/nested/final/{MODEL_NAME}"]
    for name in (other_name, *foreign_names):
        bucket.start_multipart_upload(name)
    monitor.add_checkpoint(10, 1)
    monitor.upload_changes()
    assert bucket.list_multipart_uploads() == foreign_names
    for name in (other_name, f"/final/{MODEL_NAME}"):  # of a running monitor, and of a lost response
        bucket.start_multipart_upload(name)
    monitor.add_checkpoint(40, 2, "final")
    monitor.upload_changes()
    assert bucket.list_multipart_uploads() == sorted([other_name, *foreign_names])


@pytest.mark.parametrize("denied_text", ["?uploads", "uploadId="])
def test_upload_needs_no_permission_to_list_or_abort_multipart_uploads(
    proxy, create_bucket, create_monitor, denied_text
):
    monitor = create_monitor(bucket := create_bucket())
    bucket.start_multipart_upload(name := f"/final/{MODEL_NAME}")
    proxy.select_fault = lambda request: "deny" if denied_text in request.path else None
    monitor.add_checkpoint(10, 1)
    monitor.upload_changes()
    assert bucket.read_links() == (10, 10) and bucket.list_multipart_uploads() == [name]


def test_export_aborts_the_multipart_upload_of_a_killed_export(server, create_bucket, finished_job, monkeypatch):
    """Bug 1480."""
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    bucket, foreign_names = create_bucket(), [f"-other/{MODEL_NAME}", f"/final/{MODEL_NAME}"]
    for name in (f"/{MODEL_NAME}", *foreign_names):
        bucket.start_multipart_upload(name)
    result = run_command("checkpoint", finished_job.location, "--output", f"s3://{BUCKET}/{bucket.name}")
    assert result.returncode == 0, result.stderr
    assert bucket.list_multipart_uploads() == foreign_names


def test_missing_and_damaged_files_are_repaired(server, create_bucket, create_monitor):
    monitor = create_monitor(bucket := create_bucket())
    name = f"microbatch-000000000010-{read_manifest(monitor.add_checkpoint(10, 1))['sha256'][:8]}"
    monitor.add_checkpoint(40, 2, "final")
    monitor.upload_changes()
    expected, prefix = bucket.read_objects(), f"{BUCKET}/{bucket.name}"
    for restarted in (monitor, create_monitor(bucket, monitor)):
        server.client.rm([f"{prefix}/final/{item}" for item in TENSOR_FILE_NAMES])  # as release 0.4.0 could leave it
        server.client.pipe(f"{prefix}/{name}/{MODEL_NAME}", bytes(len(expected[f"{name}/{MODEL_NAME}"])))
        restarted.upload_changes()
        assert bucket.read_objects() == expected


def test_links_leave_a_checkpoint_that_cannot_be_repaired(server, create_bucket, create_monitor):
    monitor = create_monitor(bucket := create_bucket(), keep_count=3)
    for count, loss in [(10, 2), (20, 3), (30, 1)]:
        monitor.add_checkpoint(count, loss)
        monitor.upload_changes()
    server.client.rm(f"{BUCKET}/{bucket.name}/{bucket.read_objects()['best'].decode()}/{MODEL_NAME}")
    create_monitor(bucket, keep_count=3).upload_changes()
    assert bucket.read_links() == (20, 10)


def test_retention_waits_for_a_running_upload(proxy, create_bucket, create_monitor):
    monitor, counts = create_monitor(bucket := create_bucket(), keep_count=1), itertools.count(20)

    def add_checkpoint(request):
        if request.is_write and "/microbatch-" in request.path and (count := next(counts)) < 24:
            monitor.add_checkpoint(count, 1, is_scored=False)

    monitor.add_checkpoint(10, 1, is_scored=False)
    proxy.select_fault = add_checkpoint
    monitor.upload_changes()
    assert bucket.read_links() == (10, None)


@pytest.mark.parametrize("is_scored", [True, False])
def test_new_monitor_moves_best_only_to_a_better_checkpoint(create_bucket, create_monitor, is_scored):
    first = create_monitor(bucket := create_bucket())
    first.add_checkpoint(5, 3)
    first.add_checkpoint(10, 2, is_scored=is_scored)
    first.upload_changes()
    second = create_monitor(bucket)
    for count, loss, best_count in [(20, 4, 10), (21, 2.5, 10), (22, 5, 10), (23, 1, 23), (24, 5, 23)]:
        second.add_checkpoint(count, loss)
        second.upload_changes()
        assert bucket.read_links() == (count, best_count)
    assert bucket.list_periodic_counts() == [23, 24]
    assert not list(second.selector.directory.glob("microbatch-*"))


def test_checkpoint_with_the_name_and_inode_of_a_deleted_one_is_uploaded(create_bucket, create_monitor):
    monitor = create_monitor(bucket := create_bucket())
    path = monitor.add_checkpoint(10, 1)
    monitor.upload_changes()
    status, source = (path / MANIFEST_NAME).stat(), monitor.add_checkpoint(20, 2, "source", is_scored=False)
    for name in (MODEL_NAME, MANIFEST_NAME):
        (path / name).write_bytes((source / name).read_bytes())
    os.utime(path / MANIFEST_NAME, ns=(status.st_atime_ns, status.st_mtime_ns))
    monitor.upload_changes()
    assert bucket.read_links() == (20, 10)


def test_retention_continues_after_restarts(create_bucket, create_monitor):
    bucket, monitor = create_bucket(), None
    for count in range(1, 13):
        monitor = create_monitor(bucket, monitor, keep_count=3) if count % 4 == 1 else monitor
        monitor.add_checkpoint(count, 1 + count / 1000)
        monitor.upload_changes()
    assert bucket.list_periodic_counts() == [1, 10, 11, 12]


@pytest.mark.parametrize("keep_count", [1, 3])
@pytest.mark.parametrize("unseen_count", [0, 3])
def test_new_monitors_keep_the_last_healthy_upload(create_bucket, create_monitor, keep_count, unseen_count):
    """Bug 879. The second monitor takes `unseen_count` checkpoints before it first reaches the prefix."""
    first = create_monitor(bucket := create_bucket(), keep_count=keep_count)
    for count, loss in enumerate([2, 1, 1.02, 1.05, 5, 6], 1):
        first.add_checkpoint(count, loss)
        first.upload_changes()
    for counts in (range(10, 15), range(20, 25)):
        monitor = create_monitor(bucket, keep_count=keep_count)
        for index, count in enumerate(counts):
            monitor.add_checkpoint(count, 7)
            if index >= unseen_count:
                monitor.upload_changes()
        assert bucket.list_periodic_counts()[:2] == [2, 4] and 6 not in bucket.list_periodic_counts()
        assert monitor.selector.table.find_last_healthy().microbatch_count == 4


def test_last_healthy_upload_outlasts_the_deletion_of_its_local_copy(create_bucket, create_monitor):
    """Bug 879."""
    monitor = create_monitor(bucket := create_bucket())
    paths = []
    for count, loss in enumerate([1, 1.05, 5], 1):
        paths.append(monitor.add_checkpoint(count, loss))
        monitor.upload_changes()
    shutil.rmtree(paths[1])
    for count in range(10, 16):
        monitor = create_monitor(bucket, monitor) if count == 13 else monitor
        monitor.add_checkpoint(count, 7)
        monitor.upload_changes()
    assert bucket.list_periodic_counts() == [1, 2, 14, 15]


def test_latest_follows_a_rollback_only_with_a_new_checkpoint(create_bucket, create_monitor):
    first, restored = create_monitor(bucket := create_bucket()), create_monitor(bucket)
    first.add_checkpoint(30, 2)
    first.upload_changes()
    restored.add_checkpoint(10, 3)
    (restored := create_monitor(bucket, restored)).upload_changes()
    assert bucket.read_links() == (30, 30)
    restored.add_checkpoint(20, 2.5)
    restored.upload_changes()
    assert bucket.read_links() == (20, 30)


def test_two_monitors_of_a_run_keep_each_others_uploads(proxy, create_bucket, create_monitor):
    monitors = [create_monitor(bucket := create_bucket()), create_monitor(bucket)]
    written_paths, losses = [], [5, 4, 6, 3, 2, 7, 8, 9]
    proxy.on_response = lambda request: written_paths.append(request.path) if request.method == "PUT" else None
    for count, loss in enumerate(losses):
        monitors[count % 2].add_checkpoint(count, loss)
        for monitor in monitors:
            monitor.upload_changes()
            assert bucket.read_counts().get("best", 0) in (
                np.argmin(losses[: count + 1]),
                np.argmin(losses[:count] or 0),
            )
        assert bucket.read_links() == (count, np.argmin(losses[: count + 1]))
    assert sum(path.endswith(MODEL_NAME) for path in written_paths) == len(losses)
    assert {4, 5, 6, 7} <= set(bucket.list_periodic_counts())


def test_second_of_two_runs_that_start_together_is_refused(proxy, create_bucket):
    bucket = create_bucket()

    def claim_first(request):
        if request.is_write:
            proxy.select_fault = lambda request: None
            UploadPrefix(bucket.path, "first").claim_prefix()

    proxy.select_fault = claim_first
    with pytest.raises(ConfigError, match="was not written by this run"):
        UploadPrefix(bucket.path, "second").claim_prefix()
    assert bucket.read_objects() == {"run-id": b"first"}


def test_credentials_may_be_limited_to_the_prefix(proxy, create_bucket, create_monitor):
    monitor = create_monitor(bucket := create_bucket())

    def deny_other_prefixes(request):
        url = urlsplit(request.path)
        key = url.path.removeprefix(f"/{BUCKET}").lstrip("/") or parse_qs(url.query).get("prefix", [""])[0]
        return None if key.startswith(f"{bucket.name}/") else "deny"

    proxy.select_fault = deny_other_prefixes
    monitor.add_checkpoint(10, 1)
    monitor.upload_changes()
    assert bucket.read_links() == (10, 10)


def test_replaced_monitor_ends_with_the_uploaded_best(server, create_job, cluster_settings, monkeypatch, tmp_path):
    """The highest loss is the best, so the first checkpoint is. The job ends before the second monitor starts."""
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    settings = {"model.stages": 1, "monitor.checkpoint_seconds": 0.3, "monitor.best_mode": "max"}
    job, url = create_job(cluster_settings | settings, microbatch_count=4000), f"s3://{BUCKET}/{tmp_path.name}"
    job.block_completion()
    for index in range(2):
        job.start_worker(f"machine-{index}")
    first = job.start_command("monitor", job.job_file, "--output", job.directory / "first", "--upload", url)
    wait_until(lambda: "best" in server.list_names(tmp_path.name), job.describe_state)
    first.kill_group()
    job.allow_completion()
    job.wait_for_commit_records(job.run.is_complete)
    result = run_command("monitor", job.job_file, "--output", job.directory / "second", "--upload", url)
    assert result.returncode == 0, result.stderr
    assert server.client.cat(f"{url}/latest") == b"final"
    names = server.client.cat(f"{url}/best").decode(), (job.directory / "second/checkpoints/best").readlink().name
    assert names[0] == names[1] != "final"


def test_best_upload_without_a_link_is_found_before_retention(create_bucket, create_monitor):
    first = create_monitor(bucket := create_bucket())
    first.add_checkpoint(5, 1)
    first.upload_changes()
    first.add_checkpoint(10, 3)
    first.upload_changes()
    prefix = first._uploader._prefix
    prefix.write_link("best", prefix.read_link("latest"))  # as a new monitor of release 0.4.0 did
    second = create_monitor(bucket)
    for count in (20, 21, 22):
        second.add_checkpoint(count, 2)
        second.upload_changes()
    assert bucket.read_links() == (22, 5)


def test_links_move_on_a_store_without_if_match(proxy, create_bucket, create_monitor):
    monitor = create_monitor(bucket := create_bucket())
    proxy.select_fault = lambda request: request.is_write and "If-Match" in request.headers and "not_implemented"
    for count in (5, 10):
        monitor.add_checkpoint(count, 1 / count)
        monitor.upload_changes()
    assert bucket.read_links() == (10, 10)


def test_replaced_monitor_names_an_upload_as_the_last_healthy_checkpoint(
    server, create_job, cluster_settings, monkeypatch, tmp_path
):
    """Bug 1042. The job fails before the second monitor starts."""
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    settings = {"model.stages": 1, "monitor.checkpoint_seconds": 0.3}
    job, url = create_job(cluster_settings | settings, microbatch_count=4000), f"s3://{BUCKET}/{tmp_path.name}"
    job.block_completion()
    for index in range(2):
        job.start_worker(f"machine-{index}")
    first = job.start_command("monitor", job.job_file, "--output", job.directory / "first", "--upload", url)
    wait_until(lambda: "best" in server.list_names(tmp_path.name), job.describe_state)
    first.kill_group()
    update_control(job.run.store, lambda control: replace(control, is_stopped=True, failure="stage 0: an error"))
    result = run_command("monitor", job.job_file, "--output", job.directory / "second", "--upload", url)
    assert result.returncode == 1 and "The last healthy checkpoint" in result.stderr, result.stderr
