"""A disk never deletes a file that a present or future commit record may name, however old its own information is."""

import threading
from pathlib import Path

from kinetic.protocol.host import CopyRequest
from kinetic.protocol.records import Commit, CommitId, CommitRecord, Member, StageState
from kinetic.storage.disk import Disk

FILE_BYTES = 3 << 20  # above the size of which a disk keeps further superseded files
FILE_IDS = [CommitId(1, number) for number in (1, 2, 3)]


def create_disk(directory):
    disk = Disk(directory, "worker", "host", 1 << 20)
    for commit_id in FILE_IDS:
        disk.write_version(CopyRequest(0, commit_id, "", ("source",), b"", None, ()), bytes(FILE_BYTES))
    return disk


def create_record(pin_ids):
    """Return a record that lists only another disk."""
    commit, *pins = (Commit(commit_id, "", ("other",), StageState()) for commit_id in (CommitId(1, 9), *pin_ids))
    return CommitRecord(1, Member("other", "address", "host", 0), commit=commit, pins=tuple(pins))


def list_file_ids(disk):
    return sorted(commit_id for _, commit_id in disk.list_version_ids())


def test_pinned_file_stays_although_the_record_does_not_list_its_disk_yet(tmp_path):
    """A repair or an evacuation swaps the locations any time after its copy or its check."""
    disk = create_disk(tmp_path)
    disk.delete_unlisted_files(0, create_record([FILE_IDS[1]]))
    assert list_file_ids(disk) == [FILE_IDS[1]]
    disk.delete_unlisted_files(0, create_record([]))
    assert not list_file_ids(disk)


def test_record_from_before_a_recovery_deletes_no_reported_file(tmp_path):
    disk = create_disk(tmp_path)
    disk.create_report(20_000)
    disk.delete_unlisted_files(0, create_record([]))
    assert list_file_ids(disk) == FILE_IDS


def test_report_lists_no_file_that_a_running_commit_of_a_fenced_term_deletes(tmp_path, monkeypatch):
    disk, reports, unlink = create_disk(tmp_path), [], Path.unlink
    survey = threading.Thread(target=lambda: reports.append(disk.create_report(20_000)))

    def unlink_after_a_survey(path, **options):
        if not survey.ident:
            survey.start()
            survey.join(0.2)  # It ends in this time only if it does not wait for the deletion.
        unlink(path, **options)

    monkeypatch.setattr(Path, "unlink", unlink_after_a_survey)
    disk.prepare_version(CopyRequest(0, CommitId(1, 5), "", (), b"", CommitId(1, 4), ()))
    survey.join()
    assert sorted(commit_id for _, commit_id in reports[0].file_ids) == list_file_ids(disk) == FILE_IDS[-1:]
