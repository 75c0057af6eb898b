"""Describes what holds a run back, with one line for all stages that have the same cause."""

import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby

from msgspec.structs import replace

from kinetic.monitor.status.schema import ReplicaStatus, RunStatus, StageStatus

NAMED_REPLICA_COUNT_MAX = 3
_REPLICA_PROBLEMS = {
    "hung": "one pass has been running for {0.running_seconds:,.0f} s",
    "overdue": "its batches run on the other replicas",
    "stranded": "it alone cannot reach the next stage, and has given its batches back",
    "slow": "its work takes about {0.slowdown:.1f} times as long as usual",
}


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
        yield name_stages(stage.stage for stage in group), group[0]


def name_stages(stages: Iterable[int]) -> str:
    ordered, ranges = sorted(set(stages)), []
    for _, members in groupby(enumerate(ordered), lambda item: item[1] - item[0]):
        indices = [stage for _, stage in members]
        ranges.append(f"{indices[0]}-{indices[-1]}" if len(indices) > 1 else str(indices[0]))
    return f"{'Stages' if len(ordered) > 1 else 'Stage'} {', '.join(ranges)}"


def name_replica(replica: ReplicaStatus) -> str:
    return f"Replica {replica.address} ({replica.host})"


def list_reasons(status: RunStatus) -> list[tuple[str, str]]:
    """Return a state and a line for each thing that holds the run back. Causes come before their effects."""
    stages = [
        replace(stage, state="waiting") if stage.is_awaiting_input else stage
        for stage in status.stages
        if not awaits_handover(status, stage)
    ]
    groups = sorted(describe_stages(stages), key=lambda group: group[1].stage_at_fault != group[1].stage)
    reasons = [
        (str(stage.state), describe_state(name, stage))
        for name, stage in groups
        if stage.reason and stage.state not in ("running", "waiting")
    ]
    if handovers := [stage.stage for stage in status.stages if stage.is_handing_over]:
        reasons.append(("handover", f"{name_stages(handovers)}: the leader hands over to another replica"))
    if status.copy_warning not in (None, status.reason):
        reasons.append(("missing", str(status.copy_warning)))
    for is_shedding in (True, False):
        if lagging := [stage for stage in status.stages if is_slow(stage) and stage.is_shedding == is_shedding]:
            reasons.append(("lagging", describe_lag(lagging)))
    incomplete = [stage for stage in status.stages if stage.missing_replica_count and not stage.is_handing_over]
    if status.is_training and incomplete:
        count = sum(stage.missing_replica_count for stage in incomplete)
        name = name_stages(stage.stage for stage in incomplete)
        reasons.append(("missing", f"{name}: {count:,} missing {'replica' if count == 1 else 'replicas'}"))
    assignments = [(stage.stage, replica) for stage in status.stages for replica in stage.replicas]
    assignments.sort(key=lambda assignment: -assignment[1].slowdown)
    for state, template in _REPLICA_PROBLEMS.items():
        affected = [(stage, replica) for stage, replica in assignments if replica.state == state]
        reasons += [
            (state, f"{name_replica(replica)} of stage {stage} is {state}: {template.format(replica)}")
            for stage, replica in affected[:NAMED_REPLICA_COUNT_MAX]
        ]
        if others := affected[NAMED_REPLICA_COUNT_MAX:]:
            reasons.append((state, f"{name_stages(stage for stage, _ in others)}: {len(others):,} more {state}"))
    if status.is_training:
        reasons += [("standby", text) for stage in status.stages if (text := describe_standbys(stage))]
        if count := status.moving_worker_count:
            reasons.append(("standby", f"{count:,} {'worker is' if count == 1 else 'workers are'} moving to new slots"))
        if backlogs := {stage.stage: stage.backlog_steps for stage in status.stages if stage.backlog_steps}:
            reasons.append(("backlog", f"{name_stages(backlogs)}: a backlog of {sum(backlogs.values()):,} steps"))
    reasons += [("waiting", describe_state(name, stage)) for name, stage in groups if stage.state == "waiting"]
    reasons += [("running", f"Stage {stage.stage}: {stage.notice}") for stage in status.stages if stage.notice]
    return reasons


def awaits_handover(status: RunStatus, stage: StageStatus) -> bool:
    """Return whether only a handover, its own or another stage's, holds the stage up. That is no fault."""
    return stage.stage_at_fault is not None and status.stages[stage.stage_at_fault].is_handing_over


def describe_state(name: str, stage: StageStatus) -> str:
    return f"{name} {stage.state}" + (f": {stage.reason}" if stage.reason else "")


def is_slow(stage: StageStatus) -> bool:
    """Return whether the stage lags although it works. Otherwise its state says why it lags."""
    return stage.is_lagging and stage.stage_at_fault != stage.stage


def describe_lag(stages: Sequence[StageStatus]) -> str:
    shedding = ", and shedding optional passes" if stages[0].is_shedding else ""
    return f"{name_stages(stage.stage for stage in stages)} lagging: far slower than usual{shedding}"


def describe_standbys(stage: StageStatus) -> str | None:
    stages = [replica.lent_by_stage for replica in stage.replicas if replica.is_standby]
    own_stages = [index for index in stages if index is not None]
    standbys = "1 standby" if len(stages) == 1 else f"{len(stages):,} standbys"
    hosts = [f"workers of {name_stages(own_stages).lower()}"] if own_stages else []
    hosts += ["spares"] * (None in stages)
    return f"Stage {stage.stage} uses {standbys} on {' and '.join(hosts)}" if stages else None
