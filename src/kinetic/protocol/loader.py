"""Fetches and verifies the head's version file for a new leader."""

import msgspec

from kinetic.protocol.context import Context, ReadRecords, Records
from kinetic.protocol.messages import ReadVersion, VersionRead
from kinetic.protocol.records import WORKER_PREFIX, Commit, WorkerRecord
from kinetic.protocol.version_format import compute_checksum


class Loader:
    """Asks until a copy verifies. It never gives up, because the alternative would discard saved steps."""

    def __init__(self, context: Context, commit: Commit) -> None:
        self._context = context
        self._commit = commit
        self.started_at = context.now
        self._next_request_at = context.now
        self._problems: dict[str, str] = {}  # by address

    def handle_tick(self) -> None:
        context = self._context
        if context.now >= self._next_request_at:
            delay = min((context.now - self.started_at) / 2, context.plan.failure_timeout_seconds)
            self._next_request_at = context.now + max(delay, context.plan.heartbeat_seconds)
            keys = [WORKER_PREFIX + worker_id for worker_id in self._commit.locations]
            context.actions.append(ReadRecords(keys, self._request_copies))

    def verify_copy(self, sender: str, message: VersionRead) -> bytes | None:
        if (message.stage, message.id) != (self._context.stage, self._commit.id):
            return None
        if message.data is not None and compute_checksum(message.data) == self._commit.sha256:
            return message.data
        problem = "missing" if message.data is None else "corrupt"
        if self._problems.get(sender) != problem:
            self._context.log_event(f"the copy of step {self._commit.state.step} at {sender} is {problem}", "warning")
        self._problems[sender] = problem
        return None

    def describe_wait(self) -> str:
        copies = ", ".join(f"{address} {problem}" for address, problem in self._problems.items())
        return f"waiting for a valid copy of saved step {self._commit.state.step} ({copies or 'none asked yet'})"

    def _request_copies(self, records: Records | None) -> None:
        for value, _ in (records or {}).values():
            address = msgspec.msgpack.decode(value, type=WorkerRecord).member.address
            self._problems.setdefault(address, "has not answered")
            self._context.send_message(address, ReadVersion(self._context.stage, self._commit.id))
