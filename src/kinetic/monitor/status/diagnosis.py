"""Explains why stages are paused, and finds the bottleneck. Pure functions of the stages' status."""

import statistics
from collections import Counter
from collections.abc import Mapping, Sequence

from kinetic.monitor.status.schema import StageStatus
from kinetic.monitor.units import format_bytes
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Head

_STALENESS_LIMIT = "limits.max_staleness_steps"
_BUFFER_LIMIT = "limits.buffer_bytes"
_UNSAVED_LIMIT = "limits.max_unsaved_steps"
# Two of the leader's reasons for a pause are no fault.
_UNSAVED_REASON_PREFIX = "max_unsaved_steps="
_LOADING_REASON_PREFIX = "loading "
_SLOW_REPLICA_RATIO = 2.0
# A pass counts as hung once it exceeds both this time and this multiple of the replica's mean.
_HUNG_PASS_SECONDS, _HUNG_PASS_RATIO = 60.0, 10.0
_PREFETCH_BATCHES, _PREFETCH_STEPS = 32, 2  # a queue within their sum is no backlog


def diagnose_stages(
    plan: Plan, stages: Sequence[StageStatus], heads: Mapping[int, Head], stale_heads: Mapping[int, float]
) -> None:
    """Set each stage's state, reason, limit and stage at fault, and its replicas' states.

    `stale_heads` holds, for each head whose heartbeat is overdue, the seconds for which it has not changed.
    """
    for stage in stages:
        upstream = stages[stage.stage - 1] if stage.stage else None
        _classify_replicas(stage)
        stage.stage_at_fault = stage.stage
        if not _find_own_cause(plan, stage, upstream, heads.get(stage.stage), stale_heads.get(stage.stage)):
            stage.stage_at_fault = None
            _find_pushback(plan, stage, heads[stage.stage])
    for stage in reversed(stages):
        if stage.state != "running" and stage.stage_at_fault is None:
            stage.stage_at_fault, cause = find_bottleneck(plan, stages[stage.stage + 1 :])
            if cause:
                stage.reason = f"{stage.reason}; stage {stage.stage_at_fault} {cause}"


def discard_replica_figures(stage: StageStatus) -> None:
    """Without current reports, no replica is shown as working."""
    stage.utilization = 0.0
    for replica in stage.replicas:
        replica.state, replica.utilization, replica.slowdown = "unknown", 0.0, 1.0


def is_blocked(stage: StageStatus) -> bool:
    """Return whether the stage cannot advance for a reason of its own. Waiting for a commit in progress is healthy."""
    return stage.stage_at_fault == stage.stage and not (stage.reason or "").startswith(_UNSAVED_REASON_PREFIX)


def find_bottleneck(plan: Plan, stages: Sequence[StageStatus]) -> tuple[int | None, str | None]:
    """Return the stage that limits `stages`, and a predicate that says how."""
    for stage in stages:
        if stage.state == "unresponsive":
            return stage.stage, "does not answer"
    for stage in sorted(stages, key=is_blocked, reverse=True):
        if stage.stage_at_fault == stage.stage:
            return stage.stage, f"is {stage.state} ({stage.reason})"
    for stage in stages:
        if any(replica.state == "hung" for replica in stage.replicas):
            return stage.stage, "has a hung replica"
    # A queue in front of a stage that is paused by pushback is an effect, not a cause.
    candidates = [stage for stage in stages if stage.state == "running"] or stages
    if not candidates:
        return None, None
    longest = max(candidates, key=lambda stage: stage.waiting_batches)
    if longest.waiting_batches > _PREFETCH_BATCHES + _PREFETCH_STEPS * plan.batches_per_step:
        return longest.stage, f"has the longest queue ({longest.waiting_batches:,} batches)"
    busiest = max(candidates, key=lambda stage: stage.utilization)
    return busiest.stage, f"has the highest utilization ({busiest.utilization:.0%})"


def _classify_replicas(stage: StageStatus) -> None:
    for replica in stage.replicas:
        peer_seconds = [other.pass_seconds for other in stage.replicas if other is not replica and other.pass_seconds]
        if peer_seconds and replica.pass_seconds:
            replica.slowdown = round(replica.pass_seconds / statistics.median(peer_seconds), 2)
        if replica.running_seconds > max(_HUNG_PASS_SECONDS, _HUNG_PASS_RATIO * replica.pass_seconds):
            replica.state = "hung"
        elif replica.pause == "stranded":
            replica.state = "stranded"
        elif replica.slowdown >= _SLOW_REPLICA_RATIO:
            replica.state = "slow"


def _get_silence_seconds(stage: StageStatus) -> float:
    """Return for how long no replica has reached the next stage. One that alone cannot is itself at fault."""
    return min((replica.downstream_silence_seconds for replica in stage.replicas), default=0.0)


def _awaits_next_stage(stage: StageStatus) -> bool:
    """A new chain starts from its end: a stage takes no batch until it has reached the next one."""
    return not stage.step and _get_silence_seconds(stage) > 0


def _find_own_cause(
    plan: Plan, stage: StageStatus, upstream: StageStatus | None, head: Head | None, stale_seconds: float | None
) -> bool:
    """Set the stage's state and reason and return True, if the stage is itself why it does not advance."""
    # A stage that is cut off also reports silence from the next stage, which is no evidence against that stage.
    has_witness = upstream is not None and not is_blocked(upstream)
    silence_seconds = _get_silence_seconds(upstream) if upstream and has_witness else 0.0
    is_silent = silence_seconds > plan.failure_timeout_seconds
    silence = f"no answer to stage {stage.stage - 1} for {silence_seconds:.0f} s"
    if head is None:
        stage.state, stage.reason = "starting", "no replica has become the leader"
    elif stale_seconds is not None:
        heartbeat = f"no heartbeat in the store for at least {stale_seconds:.1f} s"
        stage.state, stage.reason = "unresponsive", silence if is_silent else heartbeat
        discard_replica_figures(stage)
    elif head.pause_reason and not head.pause_reason.startswith(_UNSAVED_REASON_PREFIX):
        stage.state = "starting" if head.pause_reason.startswith(_LOADING_REASON_PREFIX) else "paused"
        stage.reason = head.pause_reason
    elif head.commit is None:
        stage.state, stage.reason = "starting", "the initial version is not saved yet"
    elif all(replica.pause == "leader" for replica in stage.replicas):
        stage.state, stage.reason = "starting", "the replicas have no weights from the current leader"
    elif all(replica.state == "hung" for replica in stage.replicas):
        seconds = min(replica.running_seconds for replica in stage.replicas)
        stage.state, stage.reason = "unresponsive", f"every replica has been in one pass for at least {seconds:,.0f} s"
    elif is_silent and not _awaits_next_stage(stage):
        stage.state, stage.reason = "unresponsive", silence
        discard_replica_figures(stage)
    elif head.pause_reason:
        stage.state, stage.reason, stage.limit = "paused", head.pause_reason, _UNSAVED_LIMIT
    else:
        return False
    return True


def _find_pushback(plan: Plan, stage: StageStatus, head: Head) -> None:
    """Set the state of a stage that is healthy itself: it runs, or a declared limit makes it wait for a later one."""
    pauses = Counter(replica.pause for replica in stage.replicas)
    has_work = stage.saved_microbatches < plan.microbatch_count
    if _awaits_next_stage(stage):
        stage.state, stage.reason = "starting", "waiting for the next stage"
    elif has_work and stage.staleness_steps >= plan.max_staleness_steps:
        stage.state, stage.limit = "paused", _STALENESS_LIMIT
        stage.reason = f"staleness is {stage.staleness_steps} steps, max_staleness_steps={plan.max_staleness_steps}"
    elif pauses["buffer"] and 2 * pauses["buffer"] >= len(stage.replicas) - pauses["stranded"]:
        stage.state, stage.limit = "paused", _BUFFER_LIMIT
        stage.reason = (
            f"buffer holds {format_bytes(stage.buffer_bytes)}, buffer_bytes={format_bytes(plan.buffer_bytes)}"
        )
    else:
        stage.state, stage.reason = "running", head.warning
