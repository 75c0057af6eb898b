"""The recovery procedure on real data directories, which hold versions without a model."""

import os
import shutil

import msgspec
import numpy as np
import pytest
from pyroaring import BitMap

from kinetic.config import load_config
from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import create_job, encode_job
from kinetic.job.recovery.operator import recover_local_run, recover_run
from kinetic.job.recovery.rollback import check_disk, check_late_disk
from kinetic.job.run import Run
from kinetic.monitor.audit.block_index import BlockIndex
from kinetic.protocol.host import CopyRequest
from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.records import (
    FORMAT_VERSION,
    JOB_KEY,
    UNCOMMITTED_TERMS_MAX,
    Commit,
    CommitId,
    CommitRecord,
    Member,
    RecordBlock,
    Roster,
    StageState,
    get_commit_record_key,
)
from kinetic.protocol.recovery.late_disks import RESTART_COUNT
from kinetic.protocol.recovery.witness import StoreRollbackError
from kinetic.protocol.roster import ROSTER_KEY, RosterRecord
from kinetic.protocol.tensor_format import encode_tensors
from kinetic.protocol.version_format import compute_checksum, encode_block, encode_version, verify_version
from kinetic.storage.disk import Disk, DiskReader, Identity
from kinetic.storage.embedded_store import get_key_directory, open_embedded_store
from tests.cluster.support import corrupt_file, hash_files

NAMES = {"a": "0000-00", "b": "0000-01", "c": "0001-00", "d": "0001-01"}  # directories by worker id


class RunDirectory:
    def __init__(self, path):
        settings = ["model.stages=2", "cluster.replicas=2", "cluster.durable_copies=2"]
        self.path, self.job, self._parent_ids = path, create_job(load_config(None, settings), []), {}
        self.version_data = {}  # by SHA-256
        self.store = FencedStore(open_embedded_store(path / "store"), self.job, is_worker=True)
        self.store.unfenced.swap_record(JOB_KEY, 0, encode_job(self.job))
        for worker_id in NAMES:
            (disk := self.open_disk(worker_id)).save_identity(Identity(FORMAT_VERSION, self.job.run_id, worker_id))
            disk.write_roster(Roster(0, 1, NAMES))

    def get_directory(self, worker_id):
        return self.path / "workers" / NAMES[worker_id]

    def get_version_path(self, worker_id, stage, commit):
        return DiskReader(self.get_directory(worker_id)).get_version_path(stage, commit.id)

    def open_disk(self, worker_id):
        return Disk(self.get_directory(worker_id), worker_id, NAMES[worker_id], 1 << 20)

    def write_version(self, stage, commit_id, step, worker_ids, *, complete_count=0, has_checksum=True, **fields):
        """Write a child of the stage's previous version, which has applied one batch in each step."""
        batches, complete = encode_ids(BitMap(range(step))), encode_ids(BitMap(range(complete_count)))
        state = StageState(step=step, applied=batches, fed_back=batches, complete=complete, **fields)
        tensors = {"weight": np.full(4096, step, np.float32)}
        data = encode_version(state, tensors)
        if not has_checksum:
            data = b"".join(encode_tensors(tensors | {"state": np.frombuffer(msgspec.msgpack.encode(state), np.uint8)}))
        commit = Commit(CommitId(*commit_id), compute_checksum(data), tuple(worker_ids), state)
        self.version_data[commit.sha256] = data
        parent_id, self._parent_ids[stage] = self._parent_ids.get(stage), commit.id
        block = encode_block(RecordBlock(stage, commit.id, parent_id, state, [], 1, 1))
        for worker_id in worker_ids:
            request = CopyRequest(stage, commit.id, commit.sha256, (), block, parent_id, ())
            self.open_disk(worker_id).write_version(request, data)
        return commit

    def write_record(self, stage, commit, **fields):
        record = CommitRecord(commit.id.term, Member("a", "address", "host", 0), commit, **fields)
        assert self.store.swap_record(get_commit_record_key(stage), 0, msgspec.msgpack.encode(record))

    def read_record(self, stage):
        key = get_commit_record_key(stage)
        return msgspec.msgpack.decode(self.store.get_records([key])[key].value, type=CommitRecord)

    def recover(self, *, accepts_loss=False):
        return recover_local_run(self.store, self.job, self.path, accepts_loss=accepts_loss)

    def assert_recovers(self, stage, expected):
        """The version must get a new id and two valid copies, and the step records must lead to it."""
        assert self.recover().is_recovered
        record = self.read_record(stage)
        assert record.is_vacant and record.commit.id == (record.epoch, 0)
        assert record.epoch >= expected.id.term + UNCOMMITTED_TERMS_MAX
        assert (record.commit.sha256, record.commit.state) == (expected.sha256, expected.state)
        disks = [DiskReader(path) for path in self.path.glob("workers/*")]
        paths = [path for disk in disks if (path := disk.get_version_path(stage, record.commit.id)).exists()]
        assert [compute_checksum(path.read_bytes()) for path in paths] == [expected.sha256] * 2
        index = BlockIndex(self.path / "spool", [path.read_bytes() for path in self.path.glob("workers/*/records/*")])
        assert index.find_lost_commit(stage, record.commit.id) is None
        assert expected.id in [block.parent for block, _ in index.select_chain(stage, record.commit.id).read_blocks()]


@pytest.fixture
def run(tmp_path):
    return RunDirectory(tmp_path)


def test_last_commit_is_found_although_the_store_and_its_leader_lack_it(run):
    """Bug 427."""
    run.write_record(0, run.write_version(0, (1, 1), 10, "ab"))
    run.assert_recovers(0, run.write_version(0, (1, 2), 20, "bc"))


def test_version_with_one_copy_is_copied_before_the_store_names_it(run):
    """Bug 462."""
    run.write_record(0, run.write_version(0, (1, 1), 10, "ab"))
    run.assert_recovers(0, commit := run.write_version(0, (1, 2), 20, "a"))
    shutil.rmtree(run.get_directory("a"))
    run.assert_recovers(0, commit)


@pytest.mark.parametrize("has_checksum", [True, False])
def test_damaged_version_is_not_adopted(run, has_checksum):
    """Bug 463."""
    run.write_record(0, saved := run.write_version(0, (1, 1), 10, "ab", has_checksum=has_checksum))
    corrupt_file(run.get_version_path("a", 0, run.write_version(0, (1, 2), 20, "a", has_checksum=has_checksum)))
    run.assert_recovers(0, saved)


def test_newest_term_is_found_without_the_directory_of_its_leader(run):
    """Bug 464."""
    run.write_record(0, run.write_version(0, (2, 1), 20, "ab"))
    run.write_version(0, (3, 1), 30, "ca")
    newest = run.write_version(0, (3, 2), 40, "ca")
    shutil.rmtree(run.get_directory("c"))
    run.assert_recovers(0, newest)


def test_first_stage_issues_again_what_a_later_stage_has_lost(run):
    """Bug 449."""
    run.write_version(1, (1, 1), 10, "cd")
    run.write_version(0, (1, 1), 30, "ab", complete_count=25)
    expected = hash_files(run.path / "workers")
    assert "lacks batches that the first stage has recorded as complete" in run.recover().describe_state()
    assert not run.recover().is_recovered and hash_files(run.path / "workers").items() >= expected.items()
    report = run.recover(accepts_loss=True)
    assert report.is_recovered and report.risks and report.saved_steps == (30, 10)
    assert decode_ids(run.read_record(0).commit.state.complete) == BitMap(range(10))
    assert run.recover().is_recovered
    assert decode_ids(run.read_record(0).commit.state.complete) == BitMap(range(10))


def test_earlier_stage_that_was_rolled_back_alone_is_noticed(run):
    run.write_version(0, (1, 1), 10, "ab")
    run.write_version(1, (1, 1), 30, "cd", upstream_id=CommitId(1, 3))
    assert run.recover().risks == ("stage 0's newest valid version has step 10, but stage 1 has seen a later one",)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_loss_of_every_copy_needs_the_flag(run, is_damaged):
    run.write_version(1, (1, 1), 10, "cd")
    run.write_version(0, (1, 1), 10, "ac")
    commit = run.write_version(0, (1, 2), 20, "ab")
    for worker_id in "ab":
        if is_damaged:
            corrupt_file(run.get_version_path(worker_id, 0, commit))
        else:
            shutil.rmtree(run.get_directory(worker_id))
    report = run.recover()
    assert (
        not report.is_recovered
        and [name in risk for name, risk in zip(["0000-00", "0000-01"], report.risks, strict=True)] == [True] * 2
    )
    assert run.get_directory("a").exists() == is_damaged
    assert run.recover(accepts_loss=True).saved_steps == (10, 10)
    assert run.recover().is_recovered


def test_stage_that_has_saved_never_starts_again_from_its_initial_weights(run):
    run.write_record(0, commit := run.write_version(0, (1, 1), 10, "ab"))
    for worker_id in "ab":
        run.get_version_path(worker_id, 0, commit).unlink()
    report = run.recover(accepts_loss=True)
    assert not report.is_recovered and "has a valid version of stage 0" in report.describe_state()
    assert run.read_record(0).commit == commit


def test_interrupted_commits_of_an_earlier_format_are_no_damage(run):
    saved = [
        run.write_version(stage, (1, 1), 10, names, has_checksum=False) for stage, names in enumerate(["ab", "cd"])
    ]
    for stage, worker_id in enumerate("ac"):
        run.write_record(stage, saved[stage])
        run.write_version(stage, (1, 2), 20, worker_id, has_checksum=False)
    run.assert_recovers(0, saved[0])


def test_damaged_file_whose_other_copy_may_be_on_a_missing_disk_needs_the_flag(run):
    run.write_version(0, (1, 1), 10, "ac")
    corrupt_file(run.get_version_path("a", 0, run.write_version(0, (1, 2), 20, "ab")))
    shutil.rmtree(run.get_directory("b"))
    assert run.recover().risks[:2] == (
        "failure domain 0000-00 has a damaged file",
        "failure domain 0000-01 has a disk that has not reported",
    )


def test_files_without_a_checksum_are_confirmed_by_a_second_copy(run):
    run.assert_recovers(0, commit := run.write_version(0, (1, 1), 10, "ab", has_checksum=False))
    corrupt_file(run.get_version_path("a", 0, commit))
    run.assert_recovers(0, commit)


@pytest.mark.parametrize(("later_count", "keeps_pin"), [(0, True), (1, True), (2, False)])
def test_pins_are_kept_only_from_a_current_record(run, later_count, keeps_pin):
    pin = run.write_version(0, (1, 1), 10, "ab", pinned_cut=10)
    run.write_record(0, pin, pins=(pin,))
    for index in range(later_count):
        run.write_version(0, (1, 2 + index), 20 + index, "ab")
    assert run.recover().is_recovered and run.read_record(0).pins == (pin,) * keeps_pin


def test_every_changed_byte_and_every_truncation_of_a_version_is_noticed():
    data = encode_version(state := StageState(step=3), {"weight": np.ones(4, np.float32)})
    assert verify_version(data) == (state, True)
    for index in range(len(data)):
        for damaged in (data[:index], data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]):
            assert not (verify_version(damaged) or (None, False))[1]


def replace_directory(backup, directory):
    shutil.rmtree(directory)
    shutil.copytree(backup, directory, copy_function=shutil.copyfile)
    for path in directory.glob("versions/*/"):  # as `cp -r` leaves them
        os.utime(path)


def restore_in_place(backup, directory):
    """Like `rsync -a --delete`, which leaves unchanged files alone."""
    for path in directory.glob("versions/*/*"):
        if not (backup / path.relative_to(directory)).exists():
            path.unlink()
    for path in backup.glob("versions/*/"):
        shutil.copystat(path, directory / path.relative_to(backup))


@pytest.mark.parametrize("restore_directory", [replace_directory, restore_in_place])
def test_restored_directory_counts_as_missing_until_it_has_caught_up(run, tmp_path, restore_directory):
    """Bug 501."""
    run.write_version(0, (1, 1), 10, "ab")
    shutil.copytree(run.get_directory("a"), tmp_path / "backup")
    commit = run.write_version(0, (1, 2), 20, "ab")
    restore_directory(tmp_path / "backup", run.get_directory("a"))
    run.get_directory("b").rename(tmp_path / "absent")
    for _ in range(2):
        report = run.recover()
        assert not report.is_recovered and "0000-00 has a data directory that was copied or restored" in report.risks[0]
    (tmp_path / "absent").rename(run.get_directory("b"))
    run.assert_recovers(0, commit)
    shutil.rmtree(run.get_directory("b"))
    run.assert_recovers(0, commit)


def test_copy_of_the_whole_run_continues_although_a_directory_is_missing(run, tmp_path):
    commit = run.write_version(0, (1, 1), 10, "ab")
    (run.path / "workers").rename(tmp_path / "original")
    shutil.copytree(tmp_path / "original", run.path / "workers", ignore=shutil.ignore_patterns(NAMES["b"]))
    run.assert_recovers(0, commit)


def test_restored_directory_catches_up_with_a_running_store(run):
    commit = run.write_version(0, (1, 1), 10, "b")
    run.write_record(0, msgspec.structs.replace(commit, locations=("a", "b")))
    roster = Roster(0, 2, NAMES)
    run.store.swap_record(ROSTER_KEY, 0, msgspec.json.encode(RosterRecord(version=1, active=roster)))
    (run.get_directory("a") / "origin").unlink()
    check_disk(run.open_disk("a"), run.store, run.job.plan)
    assert run.open_disk("a").create_report(0).is_restored
    run.write_version(0, (1, 1), 10, "a")
    check_disk(run.open_disk("a"), run.store, run.job.plan)
    report = run.open_disk("a").create_report(0)
    assert not report.is_restored and report.roster == roster


def test_disk_stays_current_only_across_a_restart_by_the_same_supervisor(run):
    def open_disk(start_id):
        return Disk(run.get_directory("a"), "a", NAMES["a"], 1 << 20, start_id)

    run.write_record(0, commit := run.write_version(0, (1, 1), 10, "ab"))
    run.store.swap_record(ROSTER_KEY, 0, msgspec.json.encode(RosterRecord(version=1, active=Roster(0, 2, NAMES))))
    disk = open_disk("first")
    assert not disk.create_report(0).is_current
    check_disk(disk, run.store, run.job.plan)
    disk.record_saved_steps(0, {})
    assert open_disk("first").create_report(0).is_current and not open_disk("second").create_report(0).is_current
    disk.get_version_path(0, commit.id).unlink()  # The volume is rolled back under the running process.
    disk.record_saved_steps(0, {})
    assert not open_disk("first").create_report(0).is_current


def test_disk_notices_a_trusted_store_that_lacks_an_acknowledged_commit(run):
    run.write_record(0, run.write_version(0, (1, 1), 10, "ab"))
    run.write_version(0, (1, 2), 20, "cd")
    check_disk(run.open_disk("c"), run.store, run.job.plan)  # That commit may never have been acknowledged.
    run.write_version(0, (1, 3), 30, "cd")
    with pytest.raises(StoreRollbackError, match="lacks commit 1-2 of stage 0"):
        check_disk(run.open_disk("c"), run.store, run.job.plan)


def test_step_that_a_worker_has_seen_is_required_until_its_loss_is_accepted(run):
    run.write_version(0, (1, 1), 10, "ab")
    run.open_disk("c").state_file.record_saved_steps(0, {0: 20})
    assert run.recover().risks == ("stage 0's newest valid version has step 10, but a worker has seen step 20 saved",)
    assert run.recover(accepts_loss=True).is_recovered and run.recover().is_recovered


def check_returned_disk(run, worker_id):
    """Return the warning, and the contents of the kept files after the worker's pruning."""
    disk, directory = run.open_disk(worker_id), run.get_directory(worker_id)
    warning = check_late_disk(disk, run.store, run.read_record(0).epoch, directory)
    check_disk(disk, run.store, run.job.plan)
    return warning, [compute_checksum(path.read_bytes()) for path in sorted(directory.glob("missed/*"))]


@pytest.mark.parametrize(
    ("late_ids", "commit_count", "later_recovery_count", "is_reported"),
    [("c", 1, 0, False), ("c", 2, 0, True), ("c", 2, 3, True), ("cd", 1, 0, True), ("cd", 2, RESTART_COUNT, True)],
)
def test_late_disk_keeps_and_reports_the_versions_that_a_recovery_has_missed(
    run, late_ids, commit_count, later_recovery_count, is_reported
):
    """One file on one disk was only in flight. Two there were saved on a disk that has been rolled back since."""
    run.write_version(0, (1, 1), 10, "ab" + late_ids)
    commits = [run.write_version(0, (1, 2 + index), 20 + index, late_ids) for index in range(commit_count)]
    for worker_id in late_ids:
        run.get_directory(worker_id).rename(run.path / worker_id)
    assert bool(run.recover(accepts_loss=True).risks) == (late_ids == "cd")
    for _ in range(later_recovery_count):
        assert run.recover().is_recovered
    shutil.rmtree(run.get_directory("c"))
    (run.path / "c").rename(run.get_directory("c"))
    for _ in range(2):
        warning, checksums = check_returned_disk(run, "c")
        assert checksums == [commit.sha256 for commit in commits] * is_reported
        assert ("saved steps of stage 0 may be lost" in (warning or "")) == is_reported
    assert check_returned_disk(run, "a") == (None, [])


@pytest.mark.parametrize(("stored_number", "is_reported"), [(0, True), (1, True), (2, False)])
def test_disk_whose_admission_the_store_lacks_keeps_and_reports_its_versions(run, stored_number, is_reported):
    """Only a later roster than the disk's own can have removed it."""
    commit = run.write_version(0, (1, 5), 50, "cd")
    run.write_record(0, run.write_version(0, (2, 9), 40, "ab"))
    roster = Roster(0, stored_number, {worker_id: NAMES[worker_id] for worker_id in "ab"})
    run.store.swap_record(ROSTER_KEY, 0, msgspec.json.encode(RosterRecord(active=roster)))
    warning, checksums = check_returned_disk(run, "c")
    assert (bool(warning), checksums) == (is_reported, [commit.sha256] * is_reported)


def delete_versions(run, pattern="*"):
    for path in run.path.glob(f"workers/*/versions/*/{pattern}.safetensors"):
        path.unlink()


def test_step_records_prove_a_save_whose_files_are_all_missing(run):
    """Bug 805."""
    for number in (1, 2):
        run.write_version(0, (1, number), 10 * number, "ab")
    delete_versions(run)
    report = run.recover(accepts_loss=True)
    assert not report.is_recovered and "stage 0, but the step records name one (commit 1-1)" in report.obstacles[0]


def test_step_records_prove_a_later_save_until_its_loss_is_accepted(run):
    for number in (1, 2, 3):
        run.write_version(0, (1, number), 10 * number, "ab")
    delete_versions(run, "1-[23]")
    assert "has step 10, but the step records name a later one (commit 1-2)" in run.recover().risks[0]
    assert run.recover(accepts_loss=True).is_recovered and run.recover().is_recovered


def test_step_record_of_an_interrupted_commit_proves_no_save(run):
    commit = run.write_version(0, (1, 1), 10, "ab")
    run.write_version(0, (1, 2), 20, "ab")
    delete_versions(run, "1-2")
    run.assert_recovers(0, commit)


def test_roster_proves_the_save_of_an_earlier_recovery(run):
    run.write_version(0, (1, 1), 10, "ab")
    assert run.recover().is_recovered
    delete_versions(run)
    shutil.rmtree(get_key_directory(run.path / "store", get_commit_record_key(0)))
    assert "an earlier recovery has saved one" in run.recover(accepts_loss=True).obstacles[0]


def test_copies_without_versions_and_step_records_need_the_flag(run, tmp_path):
    run.write_version(0, (1, 1), 10, "ab")
    (run.path / "workers").rename(tmp_path / "original")
    ignore = shutil.ignore_patterns("*.safetensors", "*.log")
    shutil.copytree(tmp_path / "original", run.path / "workers", ignore=ignore)
    assert "copies without a version file" in run.recover().risks[0]


@pytest.mark.parametrize("pending_names", [[], ["7.0123456789abcdef"]])
@pytest.mark.parametrize("key", [JOB_KEY, get_commit_record_key(0)])
def test_store_whose_copy_has_missed_a_revision_is_rebuilt(run, key, pending_names):
    """Bug 811."""
    run.write_record(0, commit := run.write_version(0, (1, 1), 10, "ab"))
    (run.get_directory("a") / "job.json").write_bytes(encode_job(run.job))
    shutil.rmtree(directory := get_key_directory(run.path / "store", key))
    directory.mkdir()
    for name in pending_names:
        (directory / name).touch()
    assert recover_run(run.path, accepts_loss=False, is_forced=False).is_recovered
    assert run.read_record(0).commit.sha256 == commit.sha256


def test_clients_find_the_directories_of_a_rebuilt_store(run):
    """Bug 810."""
    run.write_version(0, (1, 1), 10, "ab")
    assert run.recover().is_recovered
    with Run(run.path) as client:
        assert client.fetch_versions({0: run.read_record(0).commit})[0]["weight"][0] == 10
        assert len(list(client.fetch_segments(client.read_workers().values()))) >= 2
