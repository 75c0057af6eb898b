"""Keeps overlapping checkpoint requests from displacing the pins that an export still needs.

A stage retains the pins of `PIN_COUNT` requests. Each exporter therefore lists its request number in the store, and a
request is issued only once the exports that it would displace have ended. Exporters that wait share the next request.
"""

import math
import secrets
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from kinetic.errors import StoreUnavailableError
from kinetic.job.access import read_control, update_control
from kinetic.protocol.records import Control
from kinetic.protocol.stage.pins import PIN_COUNT
from kinetic.storage.store import Store

_KEY = "exports"
_EXPIRY_RENEWALS = 4
_BLOCKED_SECONDS_MAX = 2.0


class _Entry(NamedTuple):
    request: int
    renewal_count: int


class ExportLease:
    """A thread renews the lease every `renewal_seconds`, so it lasts through long transfers and ends with a crash."""

    def __init__(self, store: Store, renewal_seconds: float) -> None:
        self._store, self._renewal_seconds = store, renewal_seconds
        self._exporter_id = secrets.token_hex(8)
        self.request = 0  # reset it to request another cut
        self._rejected_cut, self._renewal_deadline = 0, math.inf
        self._seen_at: dict[tuple[str, _Entry], float] = {}
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._renew_periodically, name="export lease", daemon=True)
        self._thread.start()

    def issue_request(self) -> bool:
        """Return whether the first stage has been asked for `request`. Call it again until it has."""
        issued_request = read_control(self._store)[0].checkpoint_request
        self.request = request = self.request or issued_request + 1
        if issued_request >= request:
            return True
        entries, now = self._write_entry(), time.monotonic()
        blocking = [item for item in entries.items() if item[1].request <= request - PIN_COUNT]
        self._seen_at = {item: self._seen_at.get(item, now) for item in blocking}
        if any(now - seen_at < _EXPIRY_RENEWALS * self._renewal_seconds for seen_at in self._seen_at.values()):
            return False
        if blocking:
            self._write_entry(removed_ids=dict(blocking))
        self._raise_request(request)
        return True

    def reject_cut(self, cut: int) -> None:
        """Make `issue_request` ask for a cut after `cut`."""
        self.request, self._rejected_cut = 0, cut

    def skip_served_requests(self, served_request: int) -> None:
        """Raise the request number of a restored store to `served_request`, which the caller has just read."""
        if read_control(self._store)[0].checkpoint_request < served_request:
            self.request = 0
            self._raise_request(served_request)

    @contextmanager
    def expire_if_blocked(self) -> Iterator[None]:
        """Stop renewing while the body blocks, as on a terminal. The export then uses the cut of a later request."""
        self._renewal_deadline = time.monotonic() + _BLOCKED_SECONDS_MAX
        try:
            yield
        finally:
            self._renewal_deadline = math.inf

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()
        if self.request:
            with suppress(StoreUnavailableError):
                self._write_entry(removed_ids=[self._exporter_id])

    def _raise_request(self, request: int) -> None:
        def raise_numbers(old: Control) -> Control:
            rejected_cut = max(old.rejected_cut, self._rejected_cut)
            return replace(old, checkpoint_request=max(old.checkpoint_request, request), rejected_cut=rejected_cut)

        update_control(self._store, raise_numbers)

    def _renew_periodically(self) -> None:
        while not self._is_closed.wait(self._renewal_seconds):
            if self.request and time.monotonic() < self._renewal_deadline:
                with suppress(StoreUnavailableError):
                    self._write_entry()

    def _write_entry(self, removed_ids: Collection[str] = ()) -> dict[str, _Entry]:
        while True:
            record = self._store.get_records([_KEY]).get(_KEY)
            entries = msgspec.msgpack.decode(record.value, type=dict[str, _Entry]) if record else {}
            previous = entries.get(self._exporter_id, _Entry(0, 0))
            entries[self._exporter_id] = _Entry(self.request or previous.request, previous.renewal_count + 1)
            entries = {exporter_id: entry for exporter_id, entry in entries.items() if exporter_id not in removed_ids}
            if self._store.swap_record(_KEY, record.revision if record else 0, msgspec.msgpack.encode(entries)):
                return entries
