"""Turns successive statuses into events: changes of state, leader and replicas, lag, standbys and checkpoints."""

import re
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from kinetic.monitor.outputs.log import Entry, create_entry
from kinetic.monitor.outputs.reasons import (
    NAMED_REPLICA_COUNT_MAX,
    awaits_handover,
    describe_lag,
    describe_stages,
    describe_standbys,
    describe_state,
    is_slow,
    name_replica,
    name_stages,
)
from kinetic.monitor.status.diagnosis import LAUNCHER_EXIT_REASON, is_blocked
from kinetic.monitor.status.schema import ReplicaStatus, RunStatus, StageStatus
from kinetic.monitor.status.summary import describe_loss
from kinetic.text import escape_text

# Sustained pushback pauses and resumes a stage every few steps, which is one event and not many.
_PUSHBACK_END_READ_COUNT = 30
_CONDITION_READ_COUNT = 3  # successive reads that begin or end a lag or the use of standbys

_Assignment = tuple[int, ReplicaStatus]  # a replica and its stage


def _describe_replicas(assignments: Sequence[_Assignment], predicate: str) -> list[str]:
    """Return a line for each replica, or one line for many. `predicate` has a field for the stages' name."""
    if len(assignments) > NAMED_REPLICA_COUNT_MAX:
        stages = name_stages(stage for stage, _ in assignments).lower()
        return [f"{len(assignments):,} replicas {predicate.format(stages)}"]
    return [f"{name_replica(replica)} {predicate.format(f'stage {stage}')}" for stage, replica in assignments]


def describe_resume(status: RunStatus) -> str:
    return f"Run resumed after {status.saved_microbatches:,} microbatches"


def find_unlogged_death(entries: Sequence[Entry]) -> Entry | None:
    """Return the entry that a killed launcher could not write, given its log. Every other exit logs the run's end."""
    for entry in reversed(entries):
        message = entry.message or ""
        if re.match(r"Run (complete|stopped|failed|dead)|the job failed at ", message):
            return None
        if re.match(r"Run (started|resumed)", message):
            break
    death = f"Run dead: {LAUNCHER_EXIT_REASON}"
    return replace(entries[-1], type="transition", metrics={}, message=death) if entries else None


def is_detectable(entry: Entry) -> bool:
    """Return whether any process's `TransitionDetector` would make this entry. Other transitions are only logged."""
    return entry.type == "transition" and bool(
        re.match(r"Run |Stages? \d|Replica |[\d,]+ replicas |Checkpoint ", entry.message or "")
    )


def is_routine(entry: Entry) -> bool:
    """Return whether a healthy run keeps making such entries: those of checkpoints, scores, lag and standbys."""
    pattern = r"Checkpoint |Stage \d+ (uses |no longer uses |borrows |has returned |lagging: |is no longer )"
    return entry.type in ("checkpoint", "held_out") or (
        entry.type == "transition" and bool(re.match(pattern, entry.message or ""))
    )


class _Condition:
    """Reports the beginning and the end of a condition of each stage, unless it is brief."""

    def __init__(self, end_template: str) -> None:
        self._end_template = end_template
        self._active_stages: set[int] = set()
        self._read_counts: dict[int, int] = {}  # successive reads that contradict `_active_stages`

    def describe_change(self, stage: int, description: str | None) -> Iterator[str]:
        has_changed = bool(description) != (stage in self._active_stages)
        self._read_counts[stage] = self._read_counts.get(stage, 0) + 1 if has_changed else 0
        if self._read_counts[stage] == _CONDITION_READ_COUNT:
            self._read_counts[stage] = 0
            self._active_stages ^= {stage}
            yield description or self._end_template.format(stage)


class TransitionDetector:
    def __init__(self) -> None:
        self._previous: RunStatus | None = None
        self._lags = _Condition("Stage {} is no longer the lagging bottleneck")
        self._standbys = _Condition("Stage {} no longer uses standbys")
        self._has_reported_stall = self._has_reported_excess = False
        self._reported: dict[int, StageStatus] = {}
        self._read_counts: dict[int, int] = {}  # successive reads in which each stage has had its current state
        self._state_starts: dict[int, Entry] = {}  # with the time and the progress of the first of those reads
        self._assignments: dict[str, _Assignment] = {}  # the last seen, by worker id
        self._absence_counts: dict[str, int] = {}  # successive reads without the worker

    def detect_transitions(self, status: RunStatus) -> list[Entry]:
        # Waiting for the window, for input or for a handover is no fault of the stage.
        stages = [
            replace(stage, state="running", reason=None, limit=None, stage_at_fault=None)
            if stage.state == "waiting" or stage.is_awaiting_input or awaits_handover(status, stage)
            else stage
            for stage in status.stages
        ]
        status = replace(status, stages=stages)
        previous, self._previous = self._previous, status
        replica_messages = self._describe_replica_changes(status)
        self._count_reads(previous, status)
        if previous is None:
            return []
        entries: list[Entry] = []
        messages: list[str] = []
        if status.resume_count > previous.resume_count:
            messages.append(describe_resume(status))
            self._reported.clear()
        elif status.is_training and previous.is_training:
            entries += self._detect_state_changes(status)
            messages += [*replica_messages, *self._describe_changes(previous, status), *self._describe_stall(status)]
        elif status.state != previous.state:
            verb = "started" if status.state == "running" else status.state
            messages.append(f"Run {verb}" + (f": {status.reason}" if status.reason else ""))
        if status.checkpoint_request_count > previous.checkpoint_request_count:
            messages.append("Checkpoint requested")
        if (status.checkpoint_microbatches or 0) > (previous.checkpoint_microbatches or 0):
            messages.append(f"Checkpoint of {status.checkpoint_microbatches:,} microbatches saved at every stage")
        return entries + [create_entry(status, "transition", message=message) for message in messages]

    def _describe_stall(self, status: RunStatus) -> Iterator[str]:
        """A stage that causes a stall has its own event."""
        if (
            status.state == "stalled"
            and not self._has_reported_stall
            and not any(map(is_blocked, status.stages))
            and not any(map(is_blocked, self._reported.values()))
        ):
            self._has_reported_stall = True
            yield f"Run stalled: {status.reason}"
        elif status.state == "running" and self._has_reported_stall:
            self._has_reported_stall = False
            yield "Run advances again"

    def _count_reads(self, previous: RunStatus | None, status: RunStatus) -> None:
        current = create_entry(status, "transition")
        for stage in status.stages:
            if previous and previous.is_training and stage.state == previous.stages[stage.stage].state:
                self._read_counts[stage.stage] += 1
            else:
                self._read_counts[stage.stage], self._state_starts[stage.stage] = 1, current

    def _detect_state_changes(self, status: RunStatus) -> Iterator[Entry]:
        """An entry is dated by the first read of the new state, and not by the read that confirms it."""
        changed = []
        for stage in status.stages:
            read_count = self._read_counts[stage.stage]
            reported = self._reported.get(stage.stage, StageStatus(stage=stage.stage, state="running"))
            read_count_min = _PUSHBACK_END_READ_COUNT if reported.limit and stage.state == "running" else 2
            if stage.state not in ("starting", reported.state) and read_count >= read_count_min:
                changed.append(stage)
                self._reported[stage.stage] = stage
        for read_count in sorted({self._read_counts[stage.stage] for stage in changed}, reverse=True):
            for name, stage in describe_stages(item for item in changed if self._read_counts[item.stage] == read_count):
                yield replace(self._state_starts[stage.stage], message=escape_text(describe_state(name, stage)))

    def _describe_changes(self, previous: RunStatus, status: RunStatus) -> Iterator[str]:
        pairs = zip(status.stages, previous.stages, strict=True)
        if elected := [stage.stage for stage, old in pairs if _count_elections(stage) != _count_elections(old)]:
            yield f"{name_stages(elected)} elected a new leader"
        for stage in status.stages:
            if not is_blocked(stage):
                # On a busy machine many stages lag briefly, so only lag that holds the chain back is an event.
                is_limiting = is_slow(stage) and stage.backlog_steps and stage.stage == status.bottleneck_stage
                yield from self._lags.describe_change(stage.stage, describe_lag([stage]) if is_limiting else None)
            yield from self._standbys.describe_change(stage.stage, describe_standbys(stage))
        if bool(status.loss_excess) != self._has_reported_excess and status.best_loss is not None:
            self._has_reported_excess = bool(status.loss_excess)
            yield f"Run {'degraded' if status.loss_excess else 'recovered'}. {describe_loss(status)}"

    def _describe_replica_changes(self, status: RunStatus) -> list[str]:
        current: dict[str, _Assignment] = {}
        for stage in status.stages:
            for replica in (replica for replica in stage.replicas if not replica.is_standby):
                # A worker that restarts in another stage has moved once its old stage no longer lists it.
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


def _count_elections(stage: StageStatus) -> int:
    return stage.term - stage.handover_count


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
