import time
from contextlib import ExitStack, closing
from types import SimpleNamespace

from kinetic.job.access import read_control
from kinetic.job.export_lease import ExportLease
from kinetic.storage.embedded_store import open_embedded_store


def test_requests_wait_for_the_exports_that_they_would_displace_and_then_share_a_cut(tmp_path):
    with ExitStack() as stack:
        store = stack.enter_context(closing(open_embedded_store(tmp_path)))
        leases = [stack.enter_context(closing(ExportLease(store, 60))) for _ in range(4)]
        assert [lease.issue_request() for lease in leases] == [True, True, False, False]
        assert read_control(store)[0].checkpoint_request == 2
        leases[0].close()
        assert [(lease.issue_request(), lease.request) for lease in leases[2:]] == [(True, 3), (True, 3)]
        assert read_control(store)[0].checkpoint_request == 3


def test_lease_blocks_only_while_it_is_renewed(tmp_path, monkeypatch):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr("kinetic.job.export_lease.time", clock)
    with ExitStack() as stack:
        store = stack.enter_context(closing(open_embedded_store(tmp_path)))
        first, second, third = (stack.enter_context(closing(ExportLease(store, period))) for period in (0.01, 900, 900))
        assert first.issue_request() and second.issue_request()
        for _ in range(6):
            assert not third.issue_request()
            records = store.get_records(["exports"])
            while store.get_records(["exports"]) == records:  # until the thread of `first` has renewed its lease
                time.sleep(0.01)
            clock.seconds += 4 * 900
        first._is_closed.set()  # a crash, which leaves the entry in the store
        first._thread.join()
        for _ in range(4):
            assert not third.issue_request()
            clock.seconds += 900
        assert third.issue_request()
        assert read_control(store)[0].checkpoint_request == 3


def test_request_excludes_only_a_cut_that_an_exporter_has_rejected(tmp_path):
    store = open_embedded_store(tmp_path)
    with closing(ExportLease(store, 60)) as first, closing(ExportLease(store, 60)) as second:
        assert first.issue_request() and second.issue_request()
        assert read_control(store)[0].rejected_cut == 0
        first.reject_cut(40)
        assert first.issue_request()
    assert read_control(store)[0].rejected_cut == 40
