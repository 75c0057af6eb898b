"""Version files that move between three services over loopback sockets."""

import asyncio
import errno
import gc
import itertools
import os
import threading
import time
import tracemalloc
from io import FileIO

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from kinetic.job.record_fetch import BlockFetcher
from kinetic.protocol.host import CopyRequest, CopyResult
from kinetic.protocol.records import Commit, CommitId, StageState
from kinetic.protocol.version_format import compute_checksum, decode_version, encode_version
from kinetic.storage import disk_state, files, versions
from kinetic.storage.disk import Disk, split_segment
from kinetic.storage.transfer import CHUNK_BYTES
from kinetic.storage.versions import VersionService
from tests.network_support import Loopback

SMALL_BYTES, LARGE_BYTES = 200_000, 5 * CHUNK_BYTES + 123
any_size = pytest.mark.parametrize("byte_count", [SMALL_BYTES, CHUNK_BYTES, LARGE_BYTES])


class Cluster:
    """Worker 0 is the leader."""

    def __init__(self, loopback, directory):
        self.loopback, self.directory = loopback, directory
        self.networks = [loopback.add_endpoint().network for _ in range(3)]
        self.addresses = [network.address for network in self.networks]
        self.disks = [Disk(directory / str(index), f"worker{index}", f"host{index}", 1 << 20) for index in range(3)]
        self.services = list(map(VersionService, self.networks, self.disks))
        self.leader, self.number = self.services[0], 0

    def publish_version(self, byte_count):
        self.number += 1
        self.expected = np.random.default_rng(self.number).integers(0, 255, byte_count, np.uint8)
        commit_id, tensor = CommitId(1, self.number), self.expected.copy()
        snapshot = self.snapshot = self.leader.create_snapshot(7, commit_id, StageState(), {"tensor": tensor})
        tensor[:] = 0  # the next step
        sha256 = self.loopback.run(self.leader.publish_snapshot(snapshot))
        return CopyRequest(7, commit_id, sha256, (), b"block%d" % self.number, CommitId(1, self.number - 1), ())

    def copy_version(self, index, request):
        return self.loopback.run(self.leader.copy_version(self.addresses[index], request))

    def load_version(self, request, *indexes):
        commit, addresses = Commit(request.id, request.sha256, (), StageState()), [self.addresses[i] for i in indexes]
        return self.loopback.run(self.leader.load_version(7, commit, addresses))

    def assert_copy_succeeds(self, index, request):
        assert self.copy_version(index, request) == CopyResult(f"worker{index}", f"host{index}")
        np.testing.assert_array_equal(self.load_version(request, index)["tensor"], self.expected)

    def release_snapshot(self):
        self.leader.release_snapshot(self.snapshot)

    def wait_for_cleanup(self):
        self.release_snapshot()
        self.loopback.wait_until(lambda: not list(self.directory.rglob("*.partial")))


@pytest.fixture
def cluster(tmp_path):
    with Loopback() as loopback:
        yield Cluster(loopback, tmp_path)
        assert not any(endpoint.accepted or endpoint.event_count for endpoint in loopback.endpoints)


def intercept_writes(monkeypatch, directory, on_write):
    """Call `on_write` before each write to a file under `directory`."""
    write = os.write

    def write_data(descriptor, data):
        if os.path.realpath(f"/proc/self/fd/{descriptor}").startswith(str(directory)):
            on_write()
        return write(descriptor, data)

    monkeypatch.setattr(os, "write", write_data)


def raise_disk_full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


@any_size
def test_each_disk_gets_the_file_and_the_block_and_keeps_one_superseded_version(cluster, byte_count, monkeypatch):
    monkeypatch.setattr("kinetic.storage.disk.SMALL_VERSION_BYTES", 0)
    for _ in range(4):
        request = cluster.publish_version(byte_count)
        for index in range(3):
            cluster.assert_copy_succeeds(index, request)
    cluster.wait_for_cleanup()
    for index, disk in enumerate(cluster.disks):
        path = disk.get_version_path(7, request.id)
        assert sorted(other.stem for other in path.parent.iterdir()) == ["1-2", "1-3", "1-4"]
        assert compute_checksum(path.read_bytes()) == request.sha256
        fetch_segment = BlockFetcher().fetch_segment
        name, segment = cluster.loopback.run(fetch_segment(cluster.networks[0], cluster.addresses[index], ""))
        assert list(split_segment(segment)) == [b"block1", b"block2", b"block3", b"block4"]
        assert cluster.loopback.run(fetch_segment(cluster.networks[0], cluster.addresses[index], name)) == (None, b"")
        assert cluster.services[index].written_at > 0


def copy_in_chain(cluster, monkeypatch, peer_seconds):
    """Commit once, which measures a copy. Then start copies to two disks, and return their request and tasks."""
    monkeypatch.setattr(versions, "FORWARDED_BYTES_MIN", LARGE_BYTES)
    cluster.assert_copy_succeeds(1, cluster.publish_version(LARGE_BYTES))
    durations = cluster.leader._chains[7]._direct_seconds
    durations[0] = peer_seconds / 2
    request = cluster.publish_version(LARGE_BYTES)

    async def start_copies():
        return [asyncio.create_task(cluster.leader.copy_version(item, request)) for item in cluster.addresses[1:]]

    return request, lambda: cluster.loopback.run(start_copies())


def test_large_commit_leaves_the_leader_once(cluster, monkeypatch):
    request, start_copies = copy_in_chain(cluster, monkeypatch, 600)
    sent_bytes, has_forwarded, write_counter = cluster.networks[0].bytes_sent, threading.Event(), itertools.count()
    intercept_writes(monkeypatch, cluster.directory / "2", has_forwarded.set)
    # The first disk's third write waits until the second disk has opened its file.
    intercept_writes(monkeypatch, cluster.directory / "1", lambda: next(write_counter) == 2 and has_forwarded.wait(60))
    tasks = start_copies()
    cluster.loopback.wait_until(lambda: all(task.done() for task in tasks))
    assert [task.result().error for task in tasks] == [None, None]
    assert cluster.networks[0].bytes_sent - sent_bytes < 1.1 * LARGE_BYTES
    for index in (1, 2):
        np.testing.assert_array_equal(cluster.load_version(request, index)["tensor"], cluster.expected)


@pytest.mark.parametrize("fault", ["hang", "error"])
def test_disk_pulls_the_rest_from_the_leader_if_its_peer_fails(cluster, monkeypatch, fault):
    request, start_copies = copy_in_chain(cluster, monkeypatch, 0.5 if fault == "hang" else 600)
    write_counter, is_released = itertools.count(), threading.Event()

    def fail_third_write():
        if next(write_counter) == 2:
            is_released.wait() if fault == "hang" else raise_disk_full()

    intercept_writes(monkeypatch, cluster.directory / "1", fail_third_write)
    first, second = start_copies()
    try:
        cluster.loopback.wait_until(second.done)
    finally:
        is_released.set()
    cluster.loopback.wait_until(first.done)
    assert not second.result().error and (fault == "hang" or "No space" in first.result().error)
    np.testing.assert_array_equal(cluster.load_version(request, 2)["tensor"], cluster.expected)
    cluster.wait_for_cleanup()


def test_small_commit_is_one_request_and_one_reply_on_a_reused_link(cluster):
    for _ in range(3):
        assert not cluster.copy_version(1, cluster.publish_version(SMALL_BYTES)).error
    assert [(network.messages_sent, len(network._connections)) for network in cluster.networks[:2]] == [(3, 1), (3, 1)]


def test_large_version_is_not_held_in_memory(cluster):
    tensors = {"tensor": np.zeros(32 * CHUNK_BYTES, np.uint8)}
    tracemalloc.start()
    try:
        snapshot = cluster.snapshot = cluster.leader.create_snapshot(7, CommitId(1, 1), StageState(), tensors)
        sha256 = cluster.loopback.run(cluster.leader.publish_snapshot(snapshot))
        assert not cluster.copy_version(1, CopyRequest(7, CommitId(1, 1), sha256, (), b"", None, ())).error
        assert tracemalloc.get_traced_memory()[1] < 12 * CHUNK_BYTES
    finally:
        tracemalloc.stop()
    cluster.wait_for_cleanup()


@any_size
@pytest.mark.parametrize("index", [0, 1])
def test_copy_is_acknowledged_only_after_its_file_and_directory_are_synced(cluster, monkeypatch, byte_count, index):
    request, synced_inodes = cluster.publish_version(byte_count), set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    assert not cluster.copy_version(index, request).error
    path = cluster.disks[index].get_version_path(7, request.id)
    assert {path.stat().st_ino, path.parent.stat().st_ino} <= synced_inodes


@any_size
def test_further_copy_and_load_skip_missing_and_damaged_files(cluster, byte_count):
    request = cluster.publish_version(byte_count)
    for index in (0, 1):
        cluster.assert_copy_succeeds(index, request)
    cluster.release_snapshot()
    with cluster.disks[0].get_version_path(7, request.id).open("r+b") as file:
        file.write(b"damage")
    reason = cluster.load_version(request, 0, 2)
    assert "is damaged" in reason and "No such file" in reason
    np.testing.assert_array_equal(cluster.load_version(request, 0, 2, 1)["tensor"], cluster.expected)
    assert "is damaged" in cluster.copy_version(2, replace(request, sources=(cluster.addresses[0],), block=b"")).error
    assert not cluster.disks[2].get_version_path(7, request.id).exists()
    cluster.assert_copy_succeeds(2, replace(request, sources=tuple(reversed(cluster.addresses)), block=b""))
    assert cluster.disks[2].read_segment("") == (None, b"")
    cluster.wait_for_cleanup()


@any_size
def test_wrong_checksum_released_snapshot_and_dead_worker_are_errors(cluster, byte_count):
    request = cluster.publish_version(byte_count)
    assert "is damaged" in cluster.copy_version(1, replace(request, sha256="0")).error
    cluster.assert_copy_succeeds(2, request)
    cluster.loopback.run(cluster.networks[2].close())
    assert "link closed" in cluster.copy_version(2, request).error
    cluster.wait_for_cleanup()
    assert "released" in cluster.copy_version(1, request).error


def test_release_ends_a_running_transfer(cluster, monkeypatch):
    request, released = cluster.publish_version(LARGE_BYTES), threading.Event()
    intercept_writes(monkeypatch, cluster.directory / "1", released.wait)

    async def release_during_copy():
        copy = asyncio.create_task(cluster.leader.copy_version(cluster.addresses[1], request))
        while not list(cluster.directory.glob("1/versions/*/*.partial")):
            await asyncio.sleep(0.002)
        cluster.release_snapshot()
        while list(cluster.directory.glob("0/versions/*/*.partial")):
            await asyncio.sleep(0.002)
        released.set()
        return await copy

    assert "released" in cluster.loopback.run(release_during_copy()).error
    cluster.wait_for_cleanup()


@any_size
def test_full_local_disk_does_not_stop_copies_to_other_disks(cluster, monkeypatch, byte_count):
    with monkeypatch.context() as patch:
        intercept_writes(patch, cluster.directory / "0", raise_disk_full)
        request = cluster.publish_version(byte_count)
        assert "No space left" in cluster.copy_version(0, request).error
        cluster.assert_copy_succeeds(1, request)
    cluster.assert_copy_succeeds(0, request)
    cluster.wait_for_cleanup()


@any_size
@pytest.mark.parametrize("index", [0, 1])
def test_hung_disk_fails_its_copies_until_it_recovers(cluster, monkeypatch, byte_count, index):
    recovered, service = threading.Event(), cluster.services[index]
    service._timeout_seconds = 0.2
    intercept_writes(monkeypatch, cluster.directory / str(index), recovered.wait)
    try:
        request = cluster.publish_version(byte_count)
        for _ in range(2):
            assert "has not answered" in cluster.copy_version(index, request).error
        assert len(service._overdue) == 1
        service._timeout_seconds = 60
        cluster.assert_copy_succeeds(2, request)
    finally:
        recovered.set()
    cluster.loopback.wait_until(lambda: not service._overdue)
    cluster.assert_copy_succeeds(index, request)
    cluster.wait_for_cleanup()


@pytest.mark.parametrize("is_hung", [False, True])
def test_survey_times_out_only_if_its_disk_stops_reading(cluster, monkeypatch, is_hung):
    """Bug 901. The survey lasts at least two timeouts."""

    class SlowFile(FileIO):
        def read(self, _byte_count):
            recovered.wait(None if is_hung else 0.1)
            return super().read(SMALL_BYTES // 40)

    cluster.assert_copy_succeeds(1, request := cluster.publish_version(SMALL_BYTES))
    recovered, cluster.services[1]._timeout_seconds = threading.Event(), 2
    monkeypatch.setattr(disk_state, "FileIO", SlowFile)
    try:
        report = cluster.loopback.run(cluster.leader.survey_disk(cluster.addresses[1], 0, False))
    finally:
        recovered.set()
    assert report is None if is_hung else [version.sha256 for version in report.versions] == [request.sha256]


def test_snapshot_whose_write_back_failed_does_not_become_the_local_copy(cluster, monkeypatch):
    """The kernel reports a write-back error once, so a second fsync of the same file would succeed."""
    request = cluster.publish_version(LARGE_BYTES)
    with monkeypatch.context() as patch:
        patch.setattr(versions, "write_back_range", raise_disk_full)
        assert cluster.copy_version(0, request).error
    cluster.assert_copy_succeeds(0, request)
    assert cluster.disks[0].get_version_path(7, request.id).stat().st_nlink == 1


def test_large_file_is_written_back_in_steps(tmp_path, monkeypatch):
    offsets, data = [], os.urandom(1000) * (3 * files.WRITE_BACK_BYTES // 1000 + 1)
    monkeypatch.setattr(files, "write_back_range", lambda _, offset: offsets.append(offset))
    files.write_file(tmp_path / "file", data)
    assert offsets == [0, files.WRITE_BACK_BYTES, 2 * files.WRITE_BACK_BYTES]
    assert (tmp_path / "file").read_bytes() == data


def test_version_files_are_interchangeable_with_those_of_the_safetensors_library():
    tensors = {
        "bool": np.array([True, False, True]),
        "scalar": np.array(3),
        "empty": np.zeros((0, 4), np.float32),
        "half": np.arange(5, dtype=np.float16),
        "bfloat": np.arange(3).astype(ml_dtypes.bfloat16),
        "complex": np.array([1j], np.complex64),
        "transposed": np.arange(6.0).reshape(2, 3).T,
    }
    data = encode_version(StageState(step=5), tensors)
    parsed = {name: (entry["shape"], bytes(entry["data"])) for name, entry in safetensors.deserialize(data)}
    assert all(parsed[name] == (list(tensor.shape), tensor.tobytes()) for name, tensor in tensors.items())
    contents = {name: tensor.copy() for name, tensor in tensors.items()}
    library_data = safetensors.numpy.save(contents | {"state": np.frombuffer(parsed["state"][1], np.uint8)})
    for state, decoded in map(decode_version, (data, library_data)):
        assert (state, decoded.keys()) == (StageState(step=5), tensors.keys())
        for name, tensor in decoded.items():
            assert tensor.flags.aligned and tensor.flags.writeable
            np.testing.assert_array_equal(tensor, tensors[name], strict=True)


def test_each_record_block_is_fetched_from_one_disk_that_delivers_it(cluster, monkeypatch):
    for indices in ([0, 1, 2], [2]):
        request = cluster.publish_version(100)
        for index in indices:
            cluster.copy_version(index, request)

    def fail_read(*_):
        raise OSError(errno.EIO, "input/output error")

    monkeypatch.setattr(cluster.disks[0], "read_blocks", fail_read)
    fetcher = BlockFetcher()
    replies = [cluster.loopback.run(fetcher.fetch_segment(cluster.networks[0], peer, "")) for peer in cluster.addresses]
    assert [list(split_segment(segment)) for _, segment in replies] == [[], [b"block1"], [b"block2"]]
    assert fetcher.failed_addresses == {cluster.addresses[0]}


@pytest.mark.parametrize("byte_count", [CHUNK_BYTES // 2, 2 * CHUNK_BYTES])
@pytest.mark.parametrize("index", [0, 1])
def test_refused_versions_are_freed_without_a_garbage_collection(cluster, monkeypatch, byte_count, index):
    intercept_writes(monkeypatch, cluster.directory / str(index), raise_disk_full)
    monkeypatch.setattr(versions.logger, "disabled", True)  # pytest keeps the errors of logged records
    gc.disable()
    tracemalloc.start()
    try:
        for _ in range(24):
            assert "No space" in cluster.copy_version(index, cluster.publish_version(byte_count)).error
        assert tracemalloc.get_traced_memory()[0] < 8 * CHUNK_BYTES
    finally:
        tracemalloc.stop()
        gc.enable()


def test_snapshot_bypasses_a_disk_that_has_delayed_a_step(cluster, monkeypatch):
    delays, write_times = [2 * cluster.networks[0].failure_timeout_seconds], []

    def delay_write():
        write_times.append(time.monotonic())
        time.sleep(delays.pop() if delays else 0)

    intercept_writes(monkeypatch, cluster.directory / "0", delay_write)
    cluster.publish_version(LARGE_BYTES)
    write_times.clear()
    cluster.assert_copy_succeeds(1, request := cluster.publish_version(LARGE_BYTES))
    assert not write_times
    cluster.assert_copy_succeeds(0, request)
