"""Turns successive statuses into events: changes of state, of leader, and of the replicas."""

import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby

from kinetic.monitor.outputs.log import Entry, create_entry
from kinetic.monitor.status.schema import ReplicaStatus, RunStatus, StageStatus

_NAMED_REPLICA_COUNT_MAX = 3
# Sustained pushback pauses and resumes a stage every few steps, which is one event and not many.
_PUSHBACK_END_READ_COUNT = 30
_REPLICA_PROBLEMS = {
    "hung": "one pass has been running for {0.running_seconds:,.0f} s",
    "stranded": "it alone cannot reach the next stage, and has given its batches back",
    "slow": "its passes take {0.slowdown:.1f} times as long as the others'",
}

_Assignment = tuple[int, ReplicaStatus]  # a replica and its stage


def _get_cause(stage: StageStatus) -> tuple[str, int | None, str]:
    """Return a value that is equal for stages whose reasons differ only in their figures."""
    stage_at_fault = None if stage.stage_at_fault == stage.stage else stage.stage_at_fault
    return stage.state, stage_at_fault, stage.limit or re.sub(r"[0-9]+", "", stage.reason or "")


def describe_stages(stages: Iterable[StageStatus]) -> Iterator[tuple[str, StageStatus]]:
    """Yield a name such as "Stages 0-4, 7" and the first stage, for each set of stages with one cause."""
    groups: dict[object, list[StageStatus]] = {}
    for stage in stages:
        groups.setdefault(_get_cause(stage), []).append(stage)
    for group in groups.values():
        yield _name_stages(stage.stage for stage in group), group[0]


def _name_stages(stages: Iterable[int]) -> str:
    ordered, ranges = sorted(set(stages)), []
    for _, members in groupby(enumerate(ordered), lambda item: item[1] - item[0]):
        indices = [stage for _, stage in members]
        ranges.append(f"{indices[0]}-{indices[-1]}" if len(indices) > 1 else str(indices[0]))
    return f"{'Stages' if len(ordered) > 1 else 'Stage'} {', '.join(ranges)}"


def _describe_replicas(assignments: Sequence[_Assignment], predicate: str) -> list[str]:
    """Return a line for each replica, or one line for many. `predicate` has a field for the stages' name."""
    if len(assignments) > _NAMED_REPLICA_COUNT_MAX:
        stages = _name_stages(stage for stage, _ in assignments).lower()
        return [f"{len(assignments):,} replicas {predicate.format(stages)}"]
    return [f"{_name_replica(replica)} {predicate.format(f'stage {stage}')}" for stage, replica in assignments]


def _name_replica(replica: ReplicaStatus) -> str:
    return f"Replica {replica.address} ({replica.host})"


def list_reasons(status: RunStatus) -> list[tuple[str, str]]:
    """Return a state and a line for each thing that holds the run back. Causes come before their effects."""
    groups = sorted(describe_stages(status.stages), key=lambda group: group[1].stage_at_fault != group[1].stage)
    reasons = [(str(stage.state), describe_state(name, stage)) for name, stage in groups if stage.reason]
    if status.is_training and (incomplete := [stage for stage in status.stages if stage.missing_replicas]):
        count = sum(len(stage.missing_replicas) for stage in incomplete)
        name = _name_stages(stage.stage for stage in incomplete)
        reasons.append(("missing", f"{name}: {count:,} missing {'replica' if count == 1 else 'replicas'}"))
    assignments = [(stage.stage, replica) for stage in status.stages for replica in stage.replicas]
    assignments.sort(key=lambda assignment: -assignment[1].slowdown)
    for state, template in _REPLICA_PROBLEMS.items():
        affected = [(stage, replica) for stage, replica in assignments if replica.state == state]
        reasons += [
            (state, f"{_name_replica(replica)} of stage {stage} is {state}: {template.format(replica)}")
            for stage, replica in affected[:_NAMED_REPLICA_COUNT_MAX]
        ]
        if others := affected[_NAMED_REPLICA_COUNT_MAX:]:
            reasons.append((state, f"{_name_stages(stage for stage, _ in others)}: {len(others):,} more {state}"))
    if interim_stages := [stage.stage for stage in status.stages if stage.interim_batches_per_second]:
        reasons.append(("running", f"{_name_stages(interim_stages)}: backlogged output, interim gradients go upstream"))
    return reasons


def describe_state(name: str, stage: StageStatus) -> str:
    return f"{name} {stage.state}" + (f": {stage.reason}" if stage.reason else "")


def is_detectable(entry: Entry) -> bool:
    """Return whether any process's `TransitionDetector` would make this entry. Other transitions are only logged."""
    return entry.type == "transition" and bool(
        re.match(r"Run |Stages? \d|Replica |[\d,]+ replicas ", entry.message or "")
    )


class TransitionDetector:
    def __init__(self) -> None:
        self._previous: RunStatus | None = None
        self._reported: dict[int, StageStatus] = {}
        self._read_counts: dict[int, int] = {}  # successive reads in which each stage has had its current state
        self._assignments: dict[str, _Assignment] = {}  # the last seen, by worker id
        self._absence_counts: dict[str, int] = {}  # successive reads without the worker

    def detect_transitions(self, status: RunStatus) -> list[Entry]:
        previous, self._previous = self._previous, status
        replica_messages = self._describe_replica_changes(status)
        if previous is None:
            return []
        messages: list[str] = []
        if status.is_training and previous.is_training:  # the stage that causes a stall has its own event
            messages += [*replica_messages, *self._describe_changes(previous, status)]
        elif status.state != previous.state:
            messages.append(f"Run {status.state}" + (f": {status.reason}" if status.reason else ""))
        return [create_entry(status, "transition", message=message) for message in messages]

    def _describe_changes(self, previous: RunStatus, status: RunStatus) -> Iterator[str]:
        pairs = list(zip(status.stages, previous.stages, strict=True))
        changed = []
        for stage, old in pairs:
            read_count = self._read_counts.get(stage.stage, 1) + 1 if stage.state == old.state else 1
            self._read_counts[stage.stage] = read_count
            reported = self._reported.get(stage.stage, StageStatus(stage=stage.stage, state="running"))
            read_count_min = _PUSHBACK_END_READ_COUNT if reported.limit and stage.state == "running" else 2
            if stage.state not in ("starting", reported.state) and read_count >= read_count_min:
                changed.append(stage)
                self._reported[stage.stage] = stage
        for name, stage in describe_stages(changed):
            yield describe_state(name, stage)
        if elected := [stage.stage for stage, old in pairs if stage.term != old.term]:
            yield f"{_name_stages(elected)} elected a new leader"

    def _describe_replica_changes(self, status: RunStatus) -> list[str]:
        current: dict[str, _Assignment] = {}
        for stage in status.stages:
            for replica in stage.replicas:
                # A worker that is moving can be in two heads. It has moved once the old stage no longer lists it.
                old_stage, _ = self._assignments.get(replica.worker_id, (None, None))
                if replica.worker_id not in current or stage.stage == old_stage:
                    current[replica.worker_id] = stage.stage, replica
        changes: dict[str, list[_Assignment]] = {}
        for worker_id in sorted(self._assignments.keys() - current.keys()):
            # A new leader lists its followers only after they have joined, so one read without a worker is not enough.
            self._absence_counts[worker_id] = self._absence_counts.get(worker_id, 0) + 1
            if self._absence_counts[worker_id] == 2:
                changes.setdefault("left {}", []).append(self._assignments[worker_id])
        for worker_id, assignment in current.items():
            has_left = self._absence_counts.pop(worker_id, 0) >= 2
            if predicate := _describe_arrival(self._assignments.get(worker_id), assignment, has_left=has_left):
                changes.setdefault(predicate, []).append(assignment)
        self._assignments |= current
        return [line for predicate, group in changes.items() for line in _describe_replicas(group, predicate)]


def _describe_arrival(previous: _Assignment | None, current: _Assignment, *, has_left: bool) -> str | None:
    if previous is None:
        return "joined {}"
    (old_stage, old), (stage, replica) = previous, current
    if stage != old_stage:
        return f"moved from stage {old_stage} to {{}}"
    # A container's process has the same id after a restart, but every process counts its messages from zero.
    if replica.pid != old.pid or replica.messages_sent < old.messages_sent:
        return "restarted and rejoined {}"
    return "rejoined {}" if has_left else None
