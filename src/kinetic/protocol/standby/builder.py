"""Builds a process's standbys one at a time, within a budget of time."""

import math
from collections.abc import Callable
from functools import partial

import msgspec

from kinetic.protocol.context import Context
from kinetic.protocol.host import Records
from kinetic.protocol.node import Node
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.protocol.standby.placement import Placement, list_candidate_stages, select_stages

BuildStandby = Callable[[int], Node | None]  # by stage; it blocks the passes, and returns None if the build has failed

# A build stops the process's own stage. So builds may take this share of its time, and some failure timeouts at once.
_BUILD_TIME_SHARE = 0.02
_FIRST_BUILD_TIMEOUTS, _FURTHER_BUILD_TIMEOUTS = 4.0, 0.5
_PLACEMENT_TIMEOUTS = 4  # the longest wait for the candidate stages to start


class StandbyBuilder:
    def __init__(
        self, context: Context, placement: Placement, build_standby: BuildStandby, first_build_seconds: float
    ) -> None:
        """`context` is that of the process's first node, whose build took `first_build_seconds`."""
        self._context, self._plan, self._host = context, context.plan, context.host
        self._placement, self._build_standby = placement, build_standby
        self.on_built: Callable[[Node], None] = lambda _: None
        has_choice = 0 < placement.standby_count < len(placement.stages)
        self._stages = None if has_choice else placement.stages[: placement.standby_count]  # that remain to be built
        self._started_at, self._read_at = self._host.now, -math.inf
        self._expected_seconds, self._spent_seconds = first_build_seconds, 0.0
        self._built_count = 0
        self.building_since = math.inf

    def cancel_builds(self) -> None:
        self._stages = []

    def handle_tick(self) -> None:
        if self._stages is not None:
            self._start_due_build()
        elif self._host.now - self._read_at >= self._plan.heartbeat_seconds:
            self._read_at = math.inf
            keys = list(map(get_commit_record_key, list_candidate_stages(self._placement)))
            self._host.read_records(keys, self._handle_records)

    def _handle_records(self, records: Records | None) -> None:
        self._read_at, stages = self._host.now, list_candidate_stages(self._placement)
        commit_records = {
            stage: msgspec.msgpack.decode(record[0], type=CommitRecord)
            for stage in stages
            if (record := (records or {}).get(get_commit_record_key(stage)))
        }
        is_overdue = self._host.now - self._started_at > _PLACEMENT_TIMEOUTS * self._plan.failure_timeout_seconds
        if self._stages is None and (len(commit_records) == len(stages) or is_overdue):
            self._stages = select_stages(self._placement, self._context.member.host, commit_records)
            self._start_due_build()

    def _start_due_build(self) -> None:
        timeout_count = _FURTHER_BUILD_TIMEOUTS if self._built_count else _FIRST_BUILD_TIMEOUTS
        budget_seconds = timeout_count * self._plan.failure_timeout_seconds
        budget_seconds += _BUILD_TIME_SHARE * (self._host.now - self._started_at)
        is_affordable = self._context.member.is_standby or self._spent_seconds + self._expected_seconds < budget_seconds
        if self._stages and is_affordable and self.building_since == math.inf:
            self.building_since = self._host.now
            self._host.run_setup(partial(self._build_standby, self._stages.pop(0)), self._handle_build)

    def _handle_build(self, node: Node | None) -> None:
        self._expected_seconds, self.building_since = self._host.now - self.building_since, math.inf
        self._spent_seconds += self._expected_seconds
        self._built_count += 1
        if node:
            self.on_built(node)
        self._start_due_build()
