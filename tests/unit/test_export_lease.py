import time
from contextlib import ExitStack, closing

from kinetic.runtime.access import read_control
from kinetic.runtime.export_lease import ExportLease
from kinetic.runtime.storage.embedded_store import open_embedded_store


def test_requests_wait_for_the_exports_that_they_would_displace_and_then_share_a_cut(tmp_path):
    with ExitStack() as stack:
        store = stack.enter_context(closing(open_embedded_store(tmp_path)))
        leases = [stack.enter_context(closing(ExportLease(store, 60))) for _ in range(4)]
        assert [lease.issue_request() for lease in leases] == [True, True, False, False]
        assert read_control(store)[0].checkpoint_request == 2
        leases[0].close()
        assert [(lease.issue_request(), lease.request) for lease in leases[2:]] == [(True, 3), (True, 3)]
        assert read_control(store)[0].checkpoint_request == 3


def test_lease_blocks_only_while_it_is_renewed(tmp_path):
    with ExitStack() as stack:
        store = stack.enter_context(closing(open_embedded_store(tmp_path)))
        first, second, third = (stack.enter_context(closing(ExportLease(store, period))) for period in (0.01, 60, 0.25))
        assert first.issue_request() and second.issue_request()
        for _ in range(6):
            assert not third.issue_request()
            time.sleep(0.25)
        first._is_closed.set()  # a crash, which leaves the entry in the store
        while not third.issue_request():
            time.sleep(0.05)
        assert read_control(store)[0].checkpoint_request == 3
