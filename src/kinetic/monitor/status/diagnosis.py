"""Explains why stages and the run do not advance, and finds the bottleneck."""

import math
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from kinetic.job.record import Job
from kinetic.monitor.status.schema import RunState, StageStatus
from kinetic.monitor.units import format_bytes
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import CommitRecord

LAUNCHER_EXIT_REASON = "the launcher has exited without stopping the run"
_STALENESS_LIMIT = "limits.max_staleness_steps"
_BUFFER_LIMIT = "limits.buffer_bytes"
_BUSIEST_PREDICATE = "is the busiest"
_WINDOW_LIMIT, _LEAD_LIMIT, _FEEDBACK_LIMIT = "window", "lead", "feedback"
_UNSAVED_LIMIT = "limits.max_unsaved_steps"
# Two of the leader's reasons for a pause are no fault.
_UNSAVED_REASON_PREFIX = "max_unsaved_steps="
_LOADING_REASON_PREFIX = "loading "
_HANDOVER_REASON_PREFIX = "the leader is handing over"
# A pass counts as hung once it exceeds both this time and this multiple of the replica's mean.
_HUNG_PASS_SECONDS, _HUNG_PASS_RATIO = 60.0, 10.0
_IDLE_NOTICE_SECONDS = 5.0
_STALL_FACTOR = 4  # a run is stalled after this many times the longest time that a healthy step could take
_UTILIZATION_WEIGHT, _UTILIZATION_MARGIN = 0.1, 0.15
_BACKLOG_MARGIN = 2.0  # by which another backlog must take longer than the bottleneck's to replace it
_LENDER_UTILIZATION_RATIO = 2.0  # a stage that is this much busier than a borrower's workers is itself the bottleneck
_WAITING_SECONDS = 5.0  # a stage that works off a backlog also waits briefly for the window


class Bottleneck(NamedTuple):
    stage: int
    predicate: str


class Diagnoser:
    def __init__(self) -> None:
        self._blocked_at: dict[int, float] = {}
        self._mean_utilizations: dict[int, float] = {}
        self._busiest_stage: int | None = None
        self._bottleneck_stage: int | None = None
        self._borrower_stage: int | None = None
        self._ran_at: dict[int, float] = {}

    def diagnose_stages(
        self,
        plan: Plan,
        stages: Sequence[StageStatus],
        commit_records: Mapping[int, CommitRecord],
        stale_commit_records: Mapping[int, float],
        now: float,
    ) -> Bottleneck:
        """Set each stage's state, reason, limit and stage at fault, and its replicas' states.

        `stale_commit_records` holds, for each commit record whose heartbeat is overdue, the seconds for which it has
        not changed.
        """
        silence_seconds = 0.0
        for stage in stages:
            _classify_replicas(stage)
            stage.stage_at_fault = stage.stage
            if not _find_own_cause(
                plan, stage, silence_seconds, commit_records.get(stage.stage), stale_commit_records.get(stage.stage)
            ):
                stage.stage_at_fault = None
                _find_pushback(plan, stage, commit_records[stage.stage])
            # Silence that began while this stage was itself cut off or slow is no evidence against the next one.
            if is_blocked(stage) or stage.is_lagging:
                self._blocked_at[stage.stage] = now
            silence_seconds = min(_get_silence_seconds(stage), now - self._blocked_at.get(stage.stage, -math.inf))
        self._update_busiest_stage(stages)
        backlogs = self._estimate_backlog_seconds(stages, now)
        for stage in reversed(stages[:-1]):
            if stage.limit in (_STALENESS_LIMIT, _BUFFER_LIMIT) and any(map(is_blocked, stages[stage.stage + 1 :])):
                stage.stage_at_fault = None  # It would wait for a later stage even if it could save.
            if stage.state != "running" and stage.stage_at_fault is None:
                later = _find_bottleneck(stages[stage.stage + 1 :], backlogs, self._busiest_stage)
                borrower = _find_borrower(stages, later, self._borrower_stage)
                stage.stage_at_fault, cause = borrower if borrower and borrower.stage > stage.stage else later
                if cause == _BUSIEST_PREDICATE and stage.stage_at_fault != self._busiest_stage:
                    cause += " of the later stages"
                stage.reason = f"{stage.reason}; stage {stage.stage_at_fault} {cause}"
                if stage.limit in (_LEAD_LIMIT, _FEEDBACK_LIMIT) and is_blocked(stages[stage.stage_at_fault]):
                    stage.state = "paused"  # these limits also bind briefly in a healthy run
        for previous, stage in pairwise(stages):
            _find_missing_input(plan, stages, previous, stage)
        bottleneck = _find_bottleneck(stages, backlogs, self._busiest_stage)
        self._bottleneck_stage = bottleneck.stage
        borrower = _find_borrower(stages, bottleneck, self._borrower_stage)
        self._borrower_stage = borrower.stage if borrower else self._borrower_stage
        return borrower or bottleneck

    def _estimate_backlog_seconds(self, stages: Sequence[StageStatus], now: float) -> dict[int, float]:
        """Return, by stage, a value proportional to the time that its backlog takes at its present speed.

        A queue in front of a stage that is held by pushback is an effect, not a cause, and is left out.
        """
        self._ran_at |= {stage.stage: now for stage in stages if stage.state == "running"}
        return {
            stage.stage: stage.backlog_steps
            / (stage.capacity_microbatches_per_second or 1.0)
            * (_BACKLOG_MARGIN if stage.stage == self._bottleneck_stage else 1.0)
            for stage in stages
            if stage.backlog_steps
            and stage.state in ("running", "waiting")
            and now - self._ran_at.get(stage.stage, -math.inf) < _WAITING_SECONDS
        }

    def _update_busiest_stage(self, stages: Sequence[StageStatus]) -> None:
        """Equal stages take turns at the highest utilization, so only a clear and lasting lead changes the choice."""
        means = self._mean_utilizations
        for stage in stages:
            mean = means.get(stage.stage, stage.utilization)
            means[stage.stage] = mean + _UTILIZATION_WEIGHT * (stage.utilization - mean)
        highest = max(means, key=means.__getitem__)
        if self._busiest_stage is None or means[highest] > means[self._busiest_stage] + _UTILIZATION_MARGIN:
            self._busiest_stage = highest


def diagnose_run(
    job: Job,
    stages: Sequence[StageStatus],
    commit_records: Mapping[int, CommitRecord],
    resumed_terms: Mapping[int, int],
    bottleneck: Bottleneck,
    idle_seconds: float,
) -> tuple[RunState, str | None]:
    """Return the state and reason of a run that has not ended. `commit_records` postdate the last resume."""
    # Until a batch has passed through the chain, the stages load their weights for as long as that takes.
    # A new leader's record has reports from before the resume, which count for nothing while a stage has no leader.
    has_started = len(commit_records) == len(stages) and any(
        report.round_trips or (stage == len(stages) - 1 and report.forward_count)
        for stage, commit_record in commit_records.items()
        for report in commit_record.replicas
    )
    # A stage's first heartbeat can be read together with a newer one of the last stage.
    first_terms = {
        stage for stage, item in commit_records.items() if item.term == max(item.epoch, resumed_terms.get(stage, 0)) + 1
    }
    # Each handover briefly pauses a healthy stage and leaves it without weights, so `idle_seconds` decides for those.
    handover_stages = {
        stage.stage
        for stage in stages
        if (stage.reason or "").startswith(_HANDOVER_REASON_PREFIX)
        or (has_started and stage.state == "starting" and stage.handover_count and stage.stage not in first_terms)
    }
    bottleneck_reason = f"stage {bottleneck.stage} {bottleneck.predicate}"
    if blocked := [stage for stage in stages if is_blocked(stage) and stage.stage not in handover_stages]:
        is_starting = all(stage.state == "starting" and stage.stage in first_terms for stage in blocked)
        is_starting |= not has_started and any(stage.state == "starting" for stage in blocked)
        return "starting" if is_starting else "stalled", bottleneck_reason
    if not has_started:
        return "starting", "no batch has reached the last stage yet"
    is_stalled = idle_seconds > max(_IDLE_NOTICE_SECONDS, _STALL_FACTOR * _estimate_step_seconds(job, commit_records))
    reason = None
    if idle_seconds > _IDLE_NOTICE_SECONDS:
        reason = f"no step has passed through the chain for {idle_seconds:,.0f} s"
        seconds, index = max((replica.running_seconds, stage.stage) for stage in stages for replica in stage.replicas)
        reason += f"; a pass of stage {index} has been running for {seconds:,.0f} s" if seconds >= 1 else ""
        reason += f"; {bottleneck_reason}" if bottleneck.stage in handover_stages else ""
    for index in handover_stages:
        stages[index].is_handing_over = not is_stalled
    return "stalled" if is_stalled else "running", reason


def _estimate_step_seconds(job: Job, commit_records: Mapping[int, CommitRecord]) -> float:
    """Return the time for one step to pass forward and back through an empty chain, with a failover and a commit."""
    plan = job.plan
    longest = [
        max((report.longest_pass_seconds for report in commit_record.replicas), default=0.0)
        for commit_record in commit_records.values()
    ]
    pass_seconds = 2 * (sum(longest) + plan.get_share(plan.replica_count) * max(longest))
    return pass_seconds + plan.commit_seconds + job.exit_seconds - plan.failure_timeout_seconds


def discard_replica_figures(stage: StageStatus) -> None:
    """Without current reports, no replica is shown as working."""
    stage.utilization, stage.is_lagging, stage.is_shedding = 0.0, False, False
    for replica in stage.replicas:
        replica.state, replica.utilization, replica.slowdown = "unknown", 0.0, 1.0


def is_blocked(stage: StageStatus) -> bool:
    """Return whether the stage cannot advance for a reason of its own. Waiting for a commit in progress is healthy."""
    return stage.stage_at_fault == stage.stage and not (stage.reason or "").startswith(_UNSAVED_REASON_PREFIX)


def _find_bottleneck(
    stages: Sequence[StageStatus], backlog_seconds: Mapping[int, float], busiest_stage: int | None
) -> Bottleneck:
    for stage in stages:
        if stage.state == "unresponsive":
            return Bottleneck(stage.stage, "does not answer")
    for stage in sorted(stages, key=is_blocked, reverse=True):
        if stage.stage_at_fault == stage.stage:
            return Bottleneck(stage.stage, f"is {stage.state} ({stage.reason})")
    longest = max(stages, key=lambda stage: backlog_seconds.get(stage.stage, 0.0))
    if longest.stage in backlog_seconds:
        verb = "lags, with" if longest.is_lagging else "has"
        return Bottleneck(longest.stage, f"{verb} a backlog of {longest.backlog_steps:,} steps")
    busiest = max(stages, key=lambda stage: (stage.stage == busiest_stage, stage.utilization))
    return Bottleneck(busiest.stage, _BUSIEST_PREDICATE)


def _find_borrower(
    stages: Sequence[StageStatus], bottleneck: Bottleneck, previous_stage: int | None
) -> Bottleneck | None:
    """Return the stage that needs a standby, if that explains `bottleneck`: its worker has the work of two stages."""
    named = stages[bottleneck.stage]
    if named.stage_at_fault == named.stage or (named.is_lagging and named.backlog_steps):
        return None
    ranks = {}
    for stage in stages:
        standbys = [item for item in stage.replicas if item.lent_by_stage is not None]
        is_named_lender = any(item.lent_by_stage == named.stage for item in standbys)
        utilization = max((item.utilization for item in stage.replicas), default=0.0)
        is_comparable = stage.missing_replica_count or named.utilization <= _LENDER_UTILIZATION_RATIO * utilization
        if is_named_lender or (standbys and bottleneck.predicate == _BUSIEST_PREDICATE and is_comparable):
            share = sum(item.batch_share or 0.0 for item in standbys)
            ranks[stage.stage] = stage.missing_replica_count, stage.stage == previous_stage, is_named_lender, share
    if not ranks:
        return None
    stage = stages[max(ranks, key=ranks.__getitem__)]
    cause = "lacks replicas" if stage.missing_replica_count else "is slow"
    return Bottleneck(stage.stage, f"{cause}, and uses standbys on other stages' workers")


def _find_missing_input(plan: Plan, stages: Sequence[StageStatus], previous: StageStatus, stage: StageStatus) -> None:
    """Set the reason of a stage that has no work because a blocked stage holds up `previous`."""
    cause = stages[previous.stage_at_fault] if previous.stage_at_fault is not None else None
    is_idle = not any(replica.inbox_batches or replica.running_seconds for replica in stage.replicas)
    has_work = stage.saved_microbatches < plan.microbatch_count
    if cause and is_blocked(cause) and stage.state == "running" and is_idle and has_work:
        stage.is_awaiting_input, stage.stage_at_fault = True, cause.stage
        stage.reason = f"no input arrives; stage {cause.stage} {_find_bottleneck([cause], {}, None).predicate}"


def _classify_replicas(stage: StageStatus) -> None:
    for replica in stage.replicas:
        if replica.running_seconds > max(_HUNG_PASS_SECONDS, _HUNG_PASS_RATIO * replica.pass_seconds):
            replica.state = "hung"
        elif replica.pause == "stranded":
            replica.state = "stranded"


def _get_silence_seconds(stage: StageStatus) -> float:
    """Return for how long no replica has reached the next stage. One that alone cannot is itself at fault."""
    return min((replica.downstream_silence_seconds for replica in stage.replicas), default=0.0)


def _awaits_next_stage(stage: StageStatus) -> bool:
    """A new chain starts from its end: a stage takes no batch until it has reached the next one."""
    return not stage.step and _get_silence_seconds(stage) > 0


def _find_own_cause(
    plan: Plan,
    stage: StageStatus,
    silence_seconds: float,
    commit_record: CommitRecord | None,
    stale_seconds: float | None,
) -> bool:
    """Set the stage's state and reason and return True, if the stage is itself why it does not advance."""
    is_silent = silence_seconds > plan.failure_timeout_seconds
    silence = f"no answer to stage {stage.stage - 1} for {silence_seconds:.0f} s"
    if commit_record is None:
        stage.state, stage.reason = "starting", "no replica has become the leader"
    elif stale_seconds is not None:
        heartbeat = f"no heartbeat in the store for at least {stale_seconds:.1f} s"
        stage.state, stage.reason = "unresponsive", silence if is_silent else heartbeat
        discard_replica_figures(stage)
    elif commit_record.pause_reason and not commit_record.pause_reason.startswith(_UNSAVED_REASON_PREFIX):
        is_loading, reasons = (
            commit_record.pause_reason.startswith(_LOADING_REASON_PREFIX),
            [commit_record.pause_reason],
        )
        _find_pushback(plan, stage, commit_record)
        if not is_loading and stage.state == "paused":
            reasons.append(str(stage.reason))
        elif not is_loading and stage.step - stage.saved_step >= plan.max_unsaved_steps:
            stage.limit = _UNSAVED_LIMIT
            reasons.append(f"{_UNSAVED_REASON_PREFIX}{plan.max_unsaved_steps} steps are not yet saved")
        else:
            stage.limit = None
        stage.state, stage.reason = "starting" if is_loading else "paused", "; ".join(reasons)
    elif commit_record.commit is None:
        stage.state, stage.reason = "starting", "the initial version is not saved yet"
    elif all(replica.pause == "leader" for replica in stage.replicas):
        stage.state, stage.reason = "starting", "the replicas have no weights from the current leader"
    elif all(replica.state == "hung" for replica in stage.replicas):
        seconds = min(replica.running_seconds for replica in stage.replicas)
        stage.state, stage.reason = "unresponsive", f"every replica has been in one pass for at least {seconds:,.0f} s"
    elif is_silent and not _awaits_next_stage(stage):
        stage.state, stage.reason = "unresponsive", silence
        discard_replica_figures(stage)
    elif commit_record.pause_reason:
        stage.state, stage.reason, stage.limit = "paused", commit_record.pause_reason, _UNSAVED_LIMIT
    else:
        return False
    return True


def _has_lead_limit(plan: Plan, stage: StageStatus) -> bool:
    """Return whether the stage's remaining steps limit its staleness to less than K."""
    saved_batches = (stage.saved_microbatches - plan.first_microbatch) // plan.batch_microbatches
    open_step = saved_batches // plan.batches_per_step + stage.step - stage.saved_step
    return plan.get_lag_limit(open_step + 1) < plan.max_staleness_steps


def _find_pushback(plan: Plan, stage: StageStatus, commit_record: CommitRecord) -> None:
    """Set the state of a stage that is healthy itself: it runs, or a declared limit makes it wait for a later one."""
    # A step needs the share of each replica in the routing table, so one that is held back holds its stage.
    routed = [item for item in stage.replicas if not (item.pause == "buffer" and item.batch_share == 0)]
    pauses = {replica.pause for replica in routed if replica.state != "overdue"}
    has_work = stage.saved_microbatches < plan.microbatch_count
    if _awaits_next_stage(stage):
        stage.state, stage.reason = "starting", "waiting for the next stage"
    elif has_work and stage.staleness_steps >= plan.max_staleness_steps:
        stage.state, stage.limit = "paused", _STALENESS_LIMIT
        stage.reason = f"staleness is {stage.staleness_steps} steps, max_staleness_steps={plan.max_staleness_steps}"
    elif has_work and "staleness" in pauses and (commit_record.is_draining or _has_lead_limit(plan, stage)):
        stage.state, stage.limit = "waiting", _LEAD_LIMIT
        scope = "before a stage that stays slow" if commit_record.is_draining else "for the rest of the job"
        stage.reason = f"staleness is {stage.staleness_steps} steps, the lead limit {scope}"
    elif "buffer" in pauses:
        stage.state, stage.limit = "paused", _BUFFER_LIMIT
        stage.reason = (
            f"buffer holds {format_bytes(stage.buffer_bytes)}, buffer_bytes={format_bytes(plan.buffer_bytes)}"
        )
    elif "window" in pauses:
        stage.state, stage.limit = "waiting", _WINDOW_LIMIT
        stage.reason = "the window of work in flight is full"
    elif has_work and "feedback" in pauses:
        stage.state, stage.limit = "waiting", _FEEDBACK_LIMIT
        cause = "it is the job's last" if stage.metrics.get("trust") else "the head is not trusted"
        stage.reason = f"the step needs true gradients, because {cause}"
    else:
        stage.state, stage.reason = "running", stage.notice
