"""Fetches the commit record's version for a new leader."""

import math
from collections.abc import Callable, Iterable

import msgspec

from kinetic.interfaces import Tensors
from kinetic.protocol.context import Context, Stall
from kinetic.protocol.host import Records
from kinetic.protocol.records import WORKER_PREFIX, Commit, Member, ReplicaReport, WorkerRecord


class Loader:
    """Asks until a copy verifies."""

    def __init__(
        self,
        context: Context,
        commit: Commit,
        reports: Iterable[ReplicaReport],
        on_loaded: Callable[[Tensors], None],
        *,
        is_pin: bool = False,
        deposed: Member | None = None,
    ) -> None:
        self._context, self._host, self.commit, self._on_loaded = context, context.host, commit, on_loaded
        self._retry_at: float | None = context.host.now  # None while a request is outstanding
        # A standby is elected only if the stage's own replicas have failed, so it asks their disks last.
        self._slowdowns = {report.member.worker_id: report.slowdown + context.member.is_standby for report in reports}
        self._slowdowns[context.member.worker_id] = 0.0
        self._slowdowns |= {deposed.worker_id: math.inf} if deposed else {}
        self.stall, self._is_pin = Stall(), is_pin
        self.problem: str | None = None

    def describe_wait(self) -> str:
        step = self.commit.state.step
        return (
            f"waiting for a valid copy of saved step {step} ({self.problem})"
            if self.problem
            else f"loading step {step}"
        )

    def handle_tick(self) -> None:
        if self._retry_at is not None and self._host.now >= self._retry_at:
            self._retry_at = None
            self._host.read_records([WORKER_PREFIX + name for name in self.commit.locations], self._request_version)

    def _request_version(self, records: Records | None) -> None:
        if not records:
            self._handle_result("the store does not name its disks")
            return
        members = [msgspec.msgpack.decode(value, type=WorkerRecord).member for value, _ in records.values()]
        members.sort(key=lambda member: self._slowdowns.get(member.worker_id, 1.0))
        addresses = [member.address for member in members]
        self._host.load_version(self._context.stage, self.commit, addresses, self._handle_result, is_pin=self._is_pin)

    def _handle_result(self, result: Tensors | str) -> None:
        if not isinstance(result, str):
            self.stall, self.problem = Stall(), None
            self._on_loaded(result)
            return
        if result != self.problem:
            self._host.log_event(f"cannot load saved step {self.commit.state.step}: {result}", "warning")
        self.stall.add_failure(self._host.now)
        self.problem, self._retry_at = result, self._host.now + self._context.plan.heartbeat_seconds
