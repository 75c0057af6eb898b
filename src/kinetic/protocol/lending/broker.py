"""The one process of a job that hears every stage's load and makes the loans.

A loan is a link from the broker to a follower, and ends when that link closes. So a broker keeps no durable state, and
its failure only returns every follower to its own stage.
"""

import math
from collections.abc import Collection
from functools import partial
from typing import NamedTuple

from kinetic.protocol.host import Host, Link
from kinetic.protocol.lending.policy import UNIT_COUNT_MIN, Allocation, Loan, estimate_own_capacity, find_slow_stages
from kinetic.protocol.messages import Lend, LoanRefusal, StageLoad
from kinetic.protocol.plan import Plan

_LASTING_LAG_RATIO = 4  # lag is long if it lasts this many times the inertia


class _Sample(NamedTuple):
    capacity: float
    time: float
    load: StageLoad


class Broker:
    def __init__(self, plan: Plan, host: Host, setup_seconds: float) -> None:
        """A stage borrows once it has been slow for `setup_seconds`, the time that it takes to build a guest."""
        self._plan, self._host, self._setup_seconds = plan, host, setup_seconds
        # Many guests need many new links, which take longer to open than brief lag lasts (journal/step-speed.md).
        self._inertia_seconds = 2 * plan.failure_timeout_seconds if plan.replica_count >= UNIT_COUNT_MIN else 0.0
        self._balanced_at = -math.inf
        self._samples: dict[int, list[_Sample]] = {}  # by stage, oldest first
        self._slow_since: dict[int, float] = {}
        self._newest_stage, self._newest_lag_seconds = -1, 0.0  # the last stage that became slow, and for how long
        self._borrowers: list[int] = []
        self._loans: dict[str, Loan] = {}  # by follower address, until its guest has drained
        self._links: dict[str, Link] = {}
        self._unavailable_until: dict[str, float] = {}

    def add_link(self, link: Link, message: StageLoad) -> None:
        link.on_message = self._handle_load
        self._handle_load(message)

    def handle_tick(self) -> None:
        """A load outlasts its link, so that the loans of a stage survive a change of its leader."""
        limit = self._host.now - 2 * self._plan.failure_timeout_seconds
        self._samples = {stage: samples for stage, samples in self._samples.items() if samples[-1].time > limit}
        self._update_loans()

    def _handle_load(self, message: StageLoad) -> None:
        """A slow stage counts with its lowest recent capacity, since a starved process seems fast at a low load."""
        now, samples = self._host.now, self._samples.get(message.stage, [])
        if samples and message.term < samples[-1].load.term:
            return
        limit = now
        since = self._slow_since.get(message.stage)
        if since is not None and now - since >= self._inertia_seconds:
            has_lag_moved = any(self._slow_since[stage] > since for stage in self._borrowers)
            limit -= self._plan.tick_seconds if has_lag_moved else self._plan.failure_timeout_seconds
        sample = _Sample(estimate_own_capacity(message.replicas), now, message)
        self._samples[message.stage] = [*(item for item in samples if item.time > limit and message.has_work), sample]
        if message.is_urgent:
            self._update_loans()

    def _update_loans(self) -> None:
        loads = {
            stage: min(samples, key=lambda item: item.capacity or math.inf).load
            for stage, samples in self._samples.items()
        }
        now, slow_stages = self._host.now, find_slow_stages(loads, self._slow_since)
        self._track_slow_stages(slow_stages)
        borrowers = [
            stage
            for stage, is_lagging in slow_stages.items()
            if stage in self._borrowers
            or now - self._slow_since[stage]
            >= self._setup_seconds + self._inertia_seconds + (0 if is_lagging else self._plan.failure_timeout_seconds)
        ]
        is_due = borrowers != self._borrowers or now - self._balanced_at >= self._inertia_seconds
        self._borrowers = borrowers
        if not (is_due and (borrowers or self._loans)):
            return
        self._balanced_at = now
        allocation = Allocation(loads, borrowers, self._plan.replica_count)
        allocation.balance_loans(self._loans, {key for key, until in self._unavailable_until.items() if now < until})
        for address, loan in allocation.loans.items():
            if address not in self._links:
                self._links[address] = link = self._host.open_link(address)
                link.on_message, link.on_close = (
                    partial(self._handle_refusal, address),
                    partial(self._end_loan, address),
                )
            if loan != self._loans.get(address):
                self._links[address].send(Lend(loan.borrower, loan.time_share))
        self._loans = allocation.loans

    def _track_slow_stages(self, stages: Collection[int]) -> None:
        """New lag is expected to last as long as the previous one. After a long one, its inertia counts as elapsed."""
        now = self._host.now
        if self._newest_stage in self._slow_since:
            self._newest_lag_seconds = now - self._slow_since[self._newest_stage]
        is_lasting = self._newest_lag_seconds > _LASTING_LAG_RATIO * self._inertia_seconds
        for stage in stages:
            if stage not in self._slow_since:
                self._newest_stage, self._slow_since[stage] = stage, now - is_lasting * self._inertia_seconds
        self._slow_since = {stage: self._slow_since[stage] for stage in stages}

    def _handle_refusal(self, address: str, _: LoanRefusal) -> None:
        self._end_loan(address)
        self._unavailable_until[address] = math.inf

    def _end_loan(self, address: str) -> None:
        self._links.pop(address).close()
        if self._loans.pop(address).time_share:  # it was not recalled
            self._unavailable_until[address] = self._host.now + self._plan.failure_timeout_seconds
