"""A data directory deletes no saved version that the job's history lacks, and tells one from a damaged file."""

import errno
import os
import shutil
from functools import partial
from io import FileIO

import msgspec
import pytest
from msgspec.structs import replace

from kinetic.job.fenced_store import FencedStore
from kinetic.job.record import encode_job, read_job
from kinetic.job.recovery.job_copies import restore_job_record
from kinetic.job.recovery.rollback import check_disk, has_unsuperseded_versions, read_records_for_disk, read_roster
from kinetic.monitor.audit.block_index import BlockIndex
from kinetic.protocol.host import CopyRequest
from kinetic.protocol.lineage import BRANCH_COUNT, HOLDER_COUNT, LOGGED_BRANCH_COUNT, extend_lineage, get_commit_lineage
from kinetic.protocol.locations import create_copy_request
from kinetic.protocol.records import (
    BRANCH_LOG_PREFIX,
    JOB_KEY,
    UNCOMMITTED_TERMS_MAX,
    CommitId,
    CommitRecord,
    Member,
    RecordBlock,
    StageState,
    get_commit_record_key,
    get_short_term,
)
from kinetic.protocol.recovery.epochs import is_epoch_unused, select_epoch
from kinetic.protocol.recovery.witness import StoreRollbackError
from kinetic.protocol.stage.pins import add_commit
from kinetic.protocol.version_format import encode_block
from kinetic.storage import disk_state
from kinetic.storage.embedded_store import open_embedded_store
from tests.cluster.support import corrupt_file
from tests.unit.test_directory_recovery import RunDirectory, check_returned_disk


@pytest.fixture
def run(tmp_path):
    return RunDirectory(tmp_path)


def write_branch(run, parent, term, steps, worker_ids, *, is_new=True):
    """Return the descendants of `parent` that one leader writes. Their requests name no parent, so none is deleted."""
    commits, first_number = [parent], parent.id.number + 1 if parent and parent.id.term == term else 1
    for number, step in enumerate(steps, first_number):
        parent_lineage, starts_branch = get_commit_lineage(commits[-1]), is_new and number == first_number
        lineage = extend_lineage(
            parent_lineage, CommitId(term, number), f"{worker_ids} {step}", starts_branch=starts_branch
        )
        commits.append(commit := run.write_version(0, lineage.id, step, "", lineage=lineage))
        for worker_id in worker_ids:
            request = CopyRequest(0, commit.id, commit.sha256, ("source",), b"", None, ())
            run.open_disk(worker_id).write_version(request, run.version_data[commit.sha256])
    return commits[1:]


def fork_history(run, lost_term, lost_steps, term, steps):
    """Return the commits that only disk "c" has, and the job's newest."""
    (root,) = write_branch(run, None, 1, [10], "abc")
    lost = write_branch(run, root, lost_term, lost_steps, "c", is_new=lost_term > 1)
    run.write_record(0, saved := write_branch(run, root, term, steps, "ab")[-1])
    return lost, saved


@pytest.mark.parametrize(("lost_term", "term"), [(1, 1), (1, 2), (2, 1), (2, 2), (2, 3)])
def test_disk_keeps_and_reports_a_branch_that_the_job_has_left(run, lost_term, term):
    lost, _ = fork_history(run, lost_term, [20, 30], term, [21, 31, 41, 51])
    assert has_unsuperseded_versions(run.open_disk("c"), run.store)
    warning, checksums = check_returned_disk(run, "c")
    assert checksums == [commit.sha256 for commit in lost] and "saved steps of stage 0 may be lost" in warning
    assert has_unsuperseded_versions(run.open_disk("c"), run.store)
    assert check_returned_disk(run, "a") == (None, []) and not has_unsuperseded_versions(run.open_disk("a"), run.store)


def test_running_disk_refuses_commits_until_it_has_kept_the_other_branch(run):
    lost, saved = fork_history(run, 2, [20, 30], 3, [21, 31])
    disk = run.open_disk("c")
    request = CopyRequest(0, CommitId(3, 3), "", (), b"", saved.id, (), lineage=saved.state.lineage)
    with pytest.raises(OSError, match="saved steps of stage 0 that the history of this commit lacks"):
        disk.write_version(request, b"data")
    disk.delete_unlisted_files(0, run.read_record(0))
    check_disk(disk, run.store, run.job.plan)
    disk.write_version(request, b"data")
    assert disk.missed_file_count == len(lost)


def test_branch_with_more_steps_and_higher_ids_is_recovered_and_the_other_is_kept(run):
    lost, saved = fork_history(run, 2, [20, 30, 40], 1, [21, 31])
    with pytest.raises(StoreRollbackError):
        check_returned_disk(run, "c")
    assert run.recover(accepts_loss=True).is_recovered and run.read_record(0).commit.sha256 == lost[-1].sha256
    assert saved.sha256 in check_returned_disk(run, "a")[1] and check_returned_disk(run, "c") == (None, [])


@pytest.mark.parametrize("lost_steps", [[20], [20, 30]])
def test_recovery_selects_the_branch_with_more_steps_although_its_ids_are_lower(run, lost_steps):
    """Bug 900."""
    lost, saved = fork_history(run, 2, lost_steps, 1, [21, 31, 41])
    assert run.recover(accepts_loss=True).is_recovered and run.read_record(0).commit.sha256 == saved.sha256
    assert len(lost) == 1 or check_returned_disk(run, "c")[1] == [commit.sha256 for commit in lost]


def test_longer_branch_of_the_same_epoch_does_not_replace_the_steps_since_a_recovery(run):
    """Bug 953. Both histories have had a recovery from the same version."""
    (root,) = write_branch(run, None, 1, [10], "abc")
    epoch = 2 * UNCOMMITTED_TERMS_MAX
    lost = write_branch(run, root, epoch + 2, [20, 30, 40], "c")
    run.write_record(0, write_branch(run, root, epoch + 1, [21], "ab")[-1], epoch=epoch)
    assert check_returned_disk(run, "c")[1] == [commit.sha256 for commit in lost]


def restore_backup_without_one_disk(run, lose_history):
    """Return the last commit of the history that only disk "c" then has, and the first of the job since its restore."""
    write_branch(run, None, 1, [10], "abcd")
    shutil.copytree(run.path / "workers", backup := run.path / "backup")
    lose_history()
    (lost,) = write_branch(run, (record := run.read_record(0)).commit, record.epoch + 1, [20], "c")
    write_blocks(run, "c", [(record.commit_id, lost.id)])
    run.open_disk("c").record_acknowledgement(0, lost.id)
    directory = run.get_directory("c").rename(run.path / "c")
    shutil.rmtree(run.path / "workers")
    backup.rename(run.path / "workers")
    shutil.rmtree(run.get_directory("c"))
    empty_store(run)
    assert run.recover(accepts_loss=True).is_recovered
    (saved,) = write_branch(run, (record := run.read_record(0)).commit, record.epoch + 1, [15], "ab")
    write_blocks(run, "a", [(record.commit_id, saved.id)])
    replace_record(run, saved, epoch=record.epoch)
    shutil.rmtree(run.get_directory("c"), ignore_errors=True)
    directory.rename(run.get_directory("c"))
    return lost, saved


def empty_store(run):
    shutil.rmtree(run.path / "store")
    run.store = FencedStore(open_embedded_store(run.path / "store"), run.job, is_worker=True)
    run.store.unfenced.swap_record(JOB_KEY, 0, encode_job(run.job))


def recover_once(run):
    assert run.recover().is_recovered


def recover_three_times(run):
    for _ in range(3):
        recover_once(run)


def restore_all_disks(run):
    shutil.rmtree(run.path / "workers")
    shutil.copytree(run.path / "backup", run.path / "workers")
    recover_once(run)


def recover_with_copied_directory(run):
    directory = run.get_directory("a")
    shutil.copytree(directory.rename(run.path / "original"), directory)
    recover_once(run)


def recover_with_accepted_loss(run):
    for name in "abd":
        shutil.rmtree(run.get_directory(name))
    assert run.recover(accepts_loss=True).is_recovered


LOST_HISTORIES = [
    recover_once,
    recover_three_times,
    restore_all_disks,
    recover_with_copied_directory,
    recover_with_accepted_loss,
]


@pytest.mark.parametrize("lose_history", LOST_HISTORIES)
def test_restored_job_shares_no_commit_id_with_a_lost_history_that_has_had_recoveries(run, lose_history):
    """Bug 953."""
    lost, saved = restore_backup_without_one_disk(run, partial(lose_history, run))
    segments = [path.read_bytes() for path in run.path.glob("workers/*/records/*")]
    assert lost.id < saved.id and not BlockIndex(run.path / "spool", segments).conflicts
    assert lost.sha256 in check_returned_disk(run, "c")[1]
    assert run.open_disk("c").epoch <= run.read_record(0).epoch


@pytest.mark.parametrize("lose_history", LOST_HISTORIES)
def test_empty_store_continues_a_restored_job_although_a_disk_has_the_lost_history(run, lose_history):
    """Bug 953."""
    _, saved = restore_backup_without_one_disk(run, partial(lose_history, run))
    empty_store(run)
    assert run.recover(accepts_loss=True).is_recovered and run.read_record(0).commit.sha256 == saved.sha256


@pytest.mark.parametrize("wall_time", [None, 0.0, 1.7e9, 1.9e9, 1e15])
def test_epoch_exceeds_both_halves_of_every_term_at_any_wall_time(wall_time):
    terms = [select_epoch([0], 1.8e9) + 5, 7 * UNCOMMITTED_TERMS_MAX + 1]
    epoch = select_epoch(terms, wall_time)
    assert max(terms) < epoch < 2**63 and get_short_term(epoch) == 9 * UNCOMMITTED_TERMS_MAX
    assert is_epoch_unused(epoch, terms) and not is_epoch_unused(epoch, [*terms, 8 * UNCOMMITTED_TERMS_MAX + 1])


@pytest.mark.parametrize("has_missed_recovery", [False, True])
def test_later_resume_replaces_the_job_record_unless_its_disk_has_missed_a_recovery(run, has_missed_recovery):
    """Bug 954."""
    run.write_version(0, (1, 1), 10, "ab")
    directory = run.get_directory("c").rename(run.path / "c") if has_missed_recovery else run.get_directory("c")
    assert run.recover().is_recovered
    resumed = replace(run.job, resume_id="later", resumed_at=run.job.resumed_at + 1)
    (directory / "job.json").write_bytes(encode_job(resumed))
    restore_job_record(run.store.unfenced, [directory], None)
    assert read_job(run.store.unfenced)[0].resume_id == (run.job if has_missed_recovery else resumed).resume_id


def test_recovery_selects_the_shorter_branch_if_the_other_has_no_copy(run):
    lost, saved = fork_history(run, 2, [20, 30], 1, [41])
    for worker_id in "ab":
        run.get_version_path(worker_id, 0, saved).unlink()
    assert run.recover(accepts_loss=True).is_recovered and run.read_record(0).commit.sha256 == lost[-1].sha256


@pytest.mark.parametrize("lost_term", [1, 2])
def test_commit_in_flight_is_not_reported(run, lost_term):
    fork_history(run, lost_term, [20], 3, [21, 31])
    assert check_returned_disk(run, "c") == (None, [])


@pytest.mark.parametrize(("lost_term", "term"), [(1, 1), (1, 3), (2, 2), (2, 3)])
def test_disk_keeps_a_single_lost_commit_whose_acknowledgement_it_has_recorded(run, lost_term, term):
    """Bug 720."""
    (lost,), _ = fork_history(run, lost_term, [20], term, [21, 31])
    run.open_disk("c").record_acknowledgement(0, lost.id)
    warning, checksums = check_returned_disk(run, "c")
    assert warning and checksums == [lost.sha256]
    assert not any(run.get_directory("c").glob("acknowledged/*"))


@pytest.mark.parametrize("later_steps", [[], [31, 41]])
def test_disk_keeps_a_single_lost_commit_whose_id_and_branch_a_restored_leader_has_repeated(run, later_steps):
    """Bug 720."""
    (root,) = write_branch(run, None, 1, [10], "abc")
    (lost,), commits = (write_branch(run, root, 1, [20], worker_ids, is_new=False) for worker_ids in ("c", "ab"))
    run.write_record(0, (commits + write_branch(run, commits[0], 1, later_steps, "ab"))[-1])
    run.open_disk("c").record_acknowledgement(0, lost.id)
    assert check_returned_disk(run, "c")[1] == [lost.sha256]


def acknowledge_commits(run, commits, worker_ids):
    """Swap the commit record as a leader does whose `commits` have the holders `worker_ids`."""
    has_record = run.store.get_records([get_commit_record_key(0)])
    record = run.read_record(0) if has_record else CommitRecord(1, Member("a", "address", "host", 0))
    for commit in commits:
        record = add_commit(0, record, replace(commit, locations=tuple(worker_ids)), None)
    (partial(replace_record, run) if has_record else partial(run.write_record, 0))(
        record.commit, holders=record.holders
    )


def repeat_lost_commit(run, first_holders="ac"):
    """Return a commit of disk "c" whose id the job has used again, two commits before its next branch."""
    acknowledge_commits(run, roots := write_branch(run, None, 1, [10], "abc"), first_holders)
    (lost,) = write_branch(run, roots[0], 1, [20], "c", is_new=False)
    run.open_disk("c").record_acknowledgement(0, lost.id)
    repeated = write_branch(run, roots[0], 1, [20, 30], "ab", is_new=False)
    acknowledge_commits(run, repeated + write_branch(run, repeated[-1], 1, [40], "ab"), "ab")
    return lost


def recover_without_late_disk(run, *, has_store):
    directory = run.get_directory("c").rename(run.path / "c")
    if not has_store:
        empty_store(run)
    assert run.recover(accepts_loss=True).is_recovered
    shutil.rmtree(run.get_directory("c"), ignore_errors=True)
    directory.rename(run.get_directory("c"))


@pytest.mark.parametrize("has_recovery", [False, True])
@pytest.mark.parametrize("first_holders", ["ab", "ac"])
def test_late_disk_keeps_a_lost_commit_that_a_restored_leader_has_repeated_before_another(
    run, first_holders, has_recovery
):
    """Bug 720."""
    lost = repeat_lost_commit(run, first_holders)
    if has_recovery:
        recover_without_late_disk(run, has_store=True)
    request = create_copy_request(0, record := run.read_record(0), record.commit, ("source",))
    with pytest.raises(OSError, match="saved steps of stage 0 that the history of this commit lacks"):
        run.open_disk("c").prepare_version(request)
    run.open_disk("c").delete_unlisted_files(0, record)
    warning, checksums = check_returned_disk(run, "c")
    assert warning and checksums == [lost.sha256]
    run.open_disk("c").prepare_version(request)


@pytest.mark.parametrize("other_count", [0, HOLDER_COUNT + 1])
@pytest.mark.parametrize("role", ["holder", "repair", "earlier release"])
def test_ancestor_whose_acknowledgement_a_disk_has_recorded_is_not_reported(run, role, other_count):
    commits = write_branch(run, None, 1, [10, 20], "abc")
    if role == "earlier release":
        run.write_record(0, replace(commits[-1], locations=("a", "c")))
        run.open_disk("c").record_acknowledgement(0, commits[-1].id)
    else:
        acknowledge_commits(run, commits, "ac" if role == "holder" else "ab")
        check_disk(run.open_disk("c"), run.store, run.job.plan)
    assert run.open_disk("c").get_acknowledged_id(0) == commits[-1].id
    for index, commit in enumerate(write_branch(run, commits[-1], 1, range(30, 32 + other_count), "a", is_new=False)):
        acknowledge_commits(run, [commit], ["a", f"other-{index}"])
    assert len(run.read_record(0).holders.commit_ids) <= HOLDER_COUNT
    assert check_returned_disk(run, "c") == (None, [])


def test_disk_keeps_a_single_acknowledged_commit_that_a_recovery_has_missed(run):
    """Bug 501. The other holder has been rolled back."""
    run.write_version(0, (1, 1), 10, "abc")
    lost = run.write_version(0, (1, 2), 20, "c")
    run.open_disk("c").record_acknowledgement(0, lost.id)
    directory = run.get_directory("c").rename(run.path / "c")
    assert run.recover().is_recovered
    shutil.rmtree(run.get_directory("c"))
    directory.rename(run.get_directory("c"))
    assert check_returned_disk(run, "c")[1] == [lost.sha256]


def test_disk_refuses_a_store_that_lacks_only_its_newest_commit(run):
    """Bug 720."""
    saved, lost = write_branch(run, None, 1, [10, 20], "ab")
    run.write_record(0, lost)
    check_returned_disk(run, "a")  # Its leader has failed before it told the disk.
    replace_record(run, saved)
    request = CopyRequest(0, CommitId(2, 1), "", (), b"", saved.id, (), lineage=saved.state.lineage)
    with pytest.raises(OSError, match="later commit 1-2 of stage 0 was acknowledged"):
        run.open_disk("a").write_version(request, b"data")
    with pytest.raises(StoreRollbackError):
        check_returned_disk(run, "a")


def test_damaged_file_proves_no_loss(run):
    lost, _ = fork_history(run, 2, [20, 30], 3, [21, 31])
    corrupt_file(run.get_version_path("c", 0, lost[-1]))
    assert check_returned_disk(run, "c") == (None, [])


def replace_record(run, commit, **fields):
    key, record = get_commit_record_key(0), CommitRecord(commit.id.term, Member("a", "address", "host", 0), commit)
    revision = run.store.get_records([key]).get(key, (b"", 0))[1]
    assert run.store.swap_record(key, revision, msgspec.msgpack.encode(replace(record, **fields)))


def start_branches(run, commit, branch_count, *, has_checks=True, **fields):
    """Return the last commit of further terms, which only disk "a" gets. Its worker checks it periodically."""
    for term in range(commit.id.term + 1, commit.id.term + 1 + branch_count):
        (commit,) = write_branch(run, commit, term, [commit.state.step + 1], "a")
        replace_record(run, commit, **fields)
        if has_checks and term % 8 == 0:
            check_disk(run.open_disk("a"), run.store, run.job.plan)
    return commit


def delete_branch_log(run):
    key = f"{BRANCH_LOG_PREFIX}0000"
    run.store.swap_record(key, run.store.get_records([key])[key].revision, msgspec.msgpack.encode(()))


@pytest.mark.parametrize("has_log", [False, True])
def test_late_disk_keeps_lost_commits_after_any_number_of_branches(run, has_log):
    """Bug 720."""
    lost, saved = fork_history(run, 2, [20, 30], 3, [21])
    start_branches(run, saved, 3 * BRANCH_COUNT, has_checks=has_log)
    warning, checksums = check_returned_disk(run, "c")
    assert warning and checksums[-2:] == [commit.sha256 for commit in lost]
    assert len(checksums) == len(lost) + (not has_log)  # Without the log, the common ancestor is incomparable too.


def test_copy_from_a_recovery_justifies_no_deletion_of_incomparable_files(run):
    lost, saved = fork_history(run, 2, [20, 30], 3, [21])
    start_branches(run, saved, 2 * BRANCH_COUNT, has_checks=False)
    assert run.recover().is_recovered
    commit = run.read_record(0).commit
    request = CopyRequest(0, commit.id, commit.sha256, ("source",), b"", None, ())
    run.open_disk("c").write_version(request, run.version_data[commit.sha256])
    assert lost[-1].sha256 in check_returned_disk(run, "c")[1] and run.get_version_path("c", 0, commit).exists()


def test_disks_restore_the_branch_log_of_an_empty_store(run):
    start_branches(run, write_branch(run, None, 1, [10, 20], "abc")[-1], 2 * BRANCH_COUNT)
    delete_branch_log(run)
    assert check_returned_disk(run, "a") == check_returned_disk(run, "c") == (None, [])
    assert not run.open_disk("c").list_version_ids()


@pytest.mark.parametrize("early_branch_count", [1, BRANCH_COUNT])
def test_late_disk_reports_no_ancestor_although_it_starts_first_after_a_recovery(run, early_branch_count):
    """Bug 1170. With `BRANCH_COUNT` early branches, the late disk has a branch log of its own."""
    commit = start_branches(run, write_branch(run, None, 1, [10], "abc")[-1], early_branch_count)
    (commit,) = write_branch(run, commit, commit.id.term + 1, [commit.state.step + 1], "ac")
    replace_record(run, commit)
    check_disk(run.open_disk("c"), run.store, run.job.plan)
    start_branches(run, commit, 2 * BRANCH_COUNT)
    empty_store(run)
    assert run.recover().is_recovered
    assert check_returned_disk(run, "c") == (None, [])


def test_old_pin_is_neither_moved_nor_reported_without_a_branch_log(run):
    (pin,) = write_branch(run, None, 1, [10], "ac")
    saved = start_branches(run, pin, 2 * BRANCH_COUNT, has_checks=False, pins=(pin,))
    assert check_returned_disk(run, "c") == (None, [])
    request = CopyRequest(0, CommitId(99, 1), "", (), b"", saved.id, (pin.id,), lineage=saved.state.lineage)
    run.open_disk("c").write_version(request, b"data")
    assert run.get_version_path("c", 0, pin).exists()


def write_ancestors(run, has_lineage):
    """Return the newest version of disk "c"."""
    if has_lineage:
        return write_branch(run, None, 1, [10, 20], "abc")[-1]
    return [run.write_version(0, (1, number), 10 * number, "abc", has_checksum=False) for number in (1, 2)][-1]


def log_branches(run, commit, branch_count):
    """Like `start_branches`, but disk "a" gets and checks only one commit in `BRANCH_COUNT - 1`."""
    disk, lineage = run.open_disk("a"), get_commit_lineage(commit)
    for count in range(1, branch_count + 1):
        lineage = extend_lineage(lineage, CommitId(1 + count, 1), str(count), starts_branch=True)
        if (branch_count - count) % (BRANCH_COUNT - 1) == 0 or count == BRANCH_COUNT // 2:
            commit = run.write_version(0, lineage.id, 20 + count, "", lineage=lineage)
            request = CopyRequest(0, commit.id, commit.sha256, ("source",), b"", None, ())
            disk.write_version(request, run.version_data.pop(commit.sha256))
            replace_record(run, replace(commit, locations=("a",)))
            read_records_for_disk(disk, run.store, [0])


@pytest.mark.parametrize("has_lineage", [False, True])
@pytest.mark.parametrize("branch_count", [1, BRANCH_COUNT, BRANCH_COUNT + 1, 3 * BRANCH_COUNT])
def test_ancestors_are_not_reported_after_any_number_of_branches(run, branch_count, has_lineage):
    start_branches(run, write_ancestors(run, has_lineage), branch_count)
    assert check_returned_disk(run, "c") == (None, [])


@pytest.mark.parametrize("has_lineage", [False, True])
@pytest.mark.parametrize("branch_count", [1, BRANCH_COUNT - 1])
def test_ancestors_are_not_reported_without_a_branch_log(run, branch_count, has_lineage):
    """The higher counts are expected failures of bug 1190."""
    start_branches(run, write_ancestors(run, has_lineage), branch_count, has_checks=False)
    assert check_returned_disk(run, "c") == (None, [])


@pytest.mark.parametrize("has_lineage", [False, True])
def test_ancestors_are_not_reported_after_as_many_branches_as_the_log_holds(run, has_lineage):
    log_branches(run, write_ancestors(run, has_lineage), LOGGED_BRANCH_COUNT - 1)
    assert check_returned_disk(run, "c") == (None, []) and not run.open_disk("c").list_version_ids()


@pytest.mark.parametrize("commit_count", [1, 2])
def test_late_disk_keeps_missed_versions_that_have_no_checksum(run, commit_count):
    run.write_version(0, (1, 1), 10, "abcd", has_checksum=False)
    lost = [run.write_version(0, (1, 2 + i), 20 + i, "cd", has_checksum=False) for i in range(commit_count)]
    for worker_id in "cd":
        run.get_directory(worker_id).rename(run.path / worker_id)
    assert run.recover(accepts_loss=True).risks
    shutil.rmtree(run.get_directory("c"))
    (run.path / "c").rename(run.get_directory("c"))
    assert has_unsuperseded_versions(run.open_disk("c"), run.store)
    warning, checksums = check_returned_disk(run, "c")
    assert warning and checksums == [commit.sha256 for commit in lost]


def test_recovery_replaces_a_copy_with_an_unreadable_sector(run, monkeypatch):
    """Bug 855. Only `read` can report the error; a mapping would raise SIGBUS, and here would miss it."""

    class DamagedFile(FileIO):
        def read(self, byte_count):
            if os.fstat(self.fileno()).st_ino == damaged_inode:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return super().read(byte_count)

    commit = run.write_version(0, (1, 1), 10, "ab")
    damaged_inode = run.get_version_path("a", 0, commit).stat().st_ino
    monkeypatch.setattr(disk_state, "FileIO", DamagedFile)
    assert not run.open_disk("a").create_report(0).versions
    run.assert_recovers(0, commit)


def write_blocks(run, worker_id, commit_ids):
    blocks = (RecordBlock(0, CommitId(*item), CommitId(*parent), StageState(), [], 1, 1) for parent, item in commit_ids)
    run.open_disk(worker_id).append_blocks(list(map(encode_block, blocks)))


@pytest.mark.parametrize("has_returned", [False, True])
def test_step_records_of_a_branch_that_the_job_has_left_delay_no_recovery(run, has_returned):
    """Bug 1021."""
    lost, saved = fork_history(run, 2, [20, 30], 1, [21, 31, 41])
    write_blocks(run, "c", [(lost[0].id, lost[1].id)])
    assert not has_returned or check_returned_disk(run, "c")[0]
    assert run.recover().is_recovered and run.read_record(0).commit.sha256 == saved.sha256


@pytest.mark.parametrize("has_later_block", [False, True])
def test_only_later_step_records_count_on_a_disk_from_another_recovery_of_the_same_epoch(run, has_later_block):
    """Bug 1021. The disk has no version file that could show its branch."""
    run.write_version(0, (1, 1), 10, "ab")
    directory = run.get_directory("c").rename(run.path / "c")
    assert run.recover().is_recovered
    shutil.rmtree(run.get_directory("c"))
    directory.rename(run.get_directory("c"))
    roster = read_roster(run.store)
    other_restart = replace(roster.restarts[-1], has_accepted_loss=True)
    run.open_disk("c").write_roster(replace(roster, restarts=(other_restart,)))
    write_blocks(run, "c", [((roster.epoch + 9, 1), (roster.epoch + 9, 2))])
    check_returned_disk(run, "c")
    if has_later_block:
        write_blocks(run, "c", [((roster.epoch + 1, 1), (roster.epoch + 1, 2))])
    expected = {0: CommitId(roster.epoch + 1, 1)} if has_later_block else {}
    assert run.open_disk("c").create_report(0).logged_ids == expected
