"""Reads the figures of stages, replicas and checkpoints from one reading of the store."""

from collections.abc import Iterable, Mapping, Sequence

from kinetic.monitor.status.schema import ReplicaStatus, StageStatus, WorkerStatus
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.pool_record import PoolRecord
from kinetic.protocol.records import (
    Commit,
    CommitRecord,
    Control,
    ReplicaReport,
    StageState,
    WorkerRecord,
    get_short_term,
)

_PREFETCH_BATCHES = 32


def get_saved_state(commit_record: CommitRecord | None) -> StageState:
    return commit_record.commit.state if commit_record and commit_record.commit else StageState()


def create_stage_status(
    plan: Plan,
    stage: int,
    commit_records: Mapping[int, CommitRecord],
    workers: Mapping[str, WorkerRecord],
    pool: PoolRecord,
) -> StageStatus:
    if stage not in commit_records:
        return StageStatus(stage=stage, expected_replica_count=pool.replica_counts[stage])
    commit_record = commit_records[stage]
    saved, reports = get_saved_state(commit_record), commit_record.replicas
    upstream_reports = commit_records[stage - 1].replicas if stage - 1 in commit_records else ()
    newest = commit_record if commit_record.step >= saved.step else saved
    waiting_batches = sum(r.inbox_batches for r in reports) + sum(r.outbox_batches for r in upstream_reports)
    has_backlog = waiting_batches > _PREFETCH_BATCHES + 2 * plan.window_steps * plan.batches_per_step
    capacity = sum(report.capacity * report.time_share for report in reports)
    held_slots = {member.slot for member in commit_record.get_members() if not member.is_standby}
    missing_count = max(0, pool.replica_counts[stage] - len(held_slots))
    free_slots = set(range(plan.replica_count_max if missing_count else 0)) - held_slots
    return StageStatus(
        stage=stage,
        term=get_short_term(commit_record.term),
        step=newest.step,
        saved_step=saved.step,
        is_single_zone=bool(commit_record.commit and commit_record.commit.is_single_zone),
        staleness_steps=newest.step - newest.feedback_step if plan.has_predictor(stage) else 0,
        saved_microbatches=count_microbatches(plan, decode_ids(saved.applied)),
        fed_back_microbatches=count_microbatches(plan, decode_ids(saved.fed_back)) if plan.has_predictor(stage) else 0,
        capacity_microbatches_per_second=round(plan.batch_microbatches * capacity, 1),
        is_lagging=commit_record.is_lagging,
        is_shedding=any(report.is_shedding for report in reports),
        notice=commit_record.warning,
        waiting_batches=waiting_batches,
        backlog_steps=waiting_batches // plan.batches_per_step if has_backlog else 0,
        buffer_bytes=max((report.buffer_bytes for report in reports), default=0),
        utilization=round(sum(report.load.utilization for report in reports) / max(1, len(reports)), 3),
        oldest_feedback_steps=max((report.oldest_feedback_steps for report in reports), default=0),
        metrics=commit_record.metrics,
        replicas=[_create_replica_status(commit_record, index, workers) for index in range(len(reports))],
        missing_replicas=_list_missing_replicas(stage, free_slots, workers),
        missing_replica_count=missing_count,
        expected_replica_count=pool.replica_counts[stage],
        relative_cost=pool.costs[stage],
        handover_count=commit_record.handover_count,
        idle_standby_count=len(commit_record.standbys),
    )


def count_moving_workers(pool: PoolRecord, commit_records: Mapping[int, CommitRecord]) -> int:
    stages = {
        member.worker_id: stage
        for stage, commit_record in commit_records.items()
        for member in commit_record.get_members()
        if not member.is_standby
    }
    return sum(stages.get(worker_id) in (None, move.source_stage) for worker_id, move in pool.moves.items())


def describe_missing_copies(
    plan: Plan, stages: Sequence[StageStatus], replicas: Iterable[ReplicaReport], *, reports_unchecked: bool
) -> str | None:
    """`replicas` are the running workers whose step records count."""
    counts = [
        (stage.copy_count, stage.stage)
        for stage in stages
        if stage.copy_count is not None and stage.copy_count < plan.durable_copies
    ]
    if counts:
        count, index = min(counts)
        problem = f"a saved version of stage {index} has only {count} of durable_copies={plan.durable_copies} copies"
        problem += f" ({len(counts)} stages lack copies)" if len(counts) > 1 else ""
    elif reports_unchecked and (unchecked := [stage.stage for stage in stages if stage.copy_count is None]):
        problem = f"no running leader has verified the copies of stage {unchecked[0]}"
    elif hosts := [replica.member.host for replica in replicas if replica.load.has_unsent_records]:
        problem = f"step records in failure domain {min(hosts)} lack copies"
    elif indices := [stage.stage for stage in stages if stage.is_single_zone]:
        return f"stage {indices[0]} has saved in only 1 of durable_zones=2 zones; start workers in another zone"
    else:
        return None
    return f"{problem}; remove no further disk until they are repaired"


def list_checkpoint_pending_stages(control: Control, states: Sequence[StageState]) -> list[int]:
    if control.checkpoint_request > states[0].checkpoint_request:
        return list(range(len(states)))
    cut = (states[0].requested_cut or states[0].pinned_cut) if states[0].checkpoint_request else 0
    return [stage for stage, state in enumerate(states) if len(decode_ids(state.applied)) < cut]


def select_newest_pins(plan: Plan, commit_records: Mapping[int, CommitRecord]) -> dict[int, Commit]:
    """Return the versions of the newest checkpoint that every stage has reached, or nothing."""
    pins = {
        stage: {pin.state.pinned_cut: pin for pin in commit_record.pins}
        for stage, commit_record in commit_records.items()
    }
    cuts = set.intersection(*map(set, pins.values())) if len(commit_records) == plan.stage_count else set()
    cuts &= {cut for _, cut in commit_records[0].list_requested_cuts()} if cuts else set()
    return {stage: pins[stage][max(cuts)] for stage in pins} if cuts else {}


def _list_missing_replicas(stage: int, free_slots: set[int], workers: Mapping[str, WorkerRecord]) -> list[WorkerStatus]:
    return [
        create_worker_status(worker)
        for worker in (workers.values() if free_slots else ())
        if worker.stage == stage and worker.member.slot in free_slots
    ]


def create_worker_status(worker: WorkerRecord) -> WorkerStatus:
    return WorkerStatus(worker.pid, worker.member.address, worker.data_dir, worker.member.host)


def _create_replica_status(
    commit_record: CommitRecord, index: int, workers: Mapping[str, WorkerRecord]
) -> ReplicaStatus:
    report = commit_record.replicas[index]
    worker = workers.get(report.member.worker_id)
    return ReplicaStatus(
        pid=worker.pid if worker else None,
        address=report.member.address,
        data_dir=worker.data_dir if worker else None,
        is_leader=report.member.worker_id == commit_record.leader.worker_id,
        buffer_bytes=report.buffer_bytes,
        worker_id=report.member.worker_id,
        host=report.member.host,
        state="overdue" if report.member.address in commit_record.overdue else "slow" if report.is_slow else "running",
        slowdown=round(report.slowdown, 1),
        pause=report.pause,
        batch_share=commit_record.shares[index] if len(commit_record.shares) == len(commit_record.replicas) else None,
        time_share=report.time_share,
        is_standby=report.member.is_standby,
        lent_by_stage=worker.stage if worker and report.member.is_standby else None,
        inbox_batches=report.inbox_batches,
        outbox_batches=report.outbox_batches,
        oldest_feedback_steps=report.oldest_feedback_steps,
        downstream_silence_seconds=report.downstream_silence_seconds,
        forward_count=report.forward_count,
        interim_count=report.interim_count,
        recompute_count=report.restart_count,
        replay_count=report.replay_count,
        utilization=report.load.utilization,
        pass_seconds=1 / report.capacity if report.capacity else 0.0,
        running_seconds=round(report.running_seconds, 1),
        rss_bytes=report.load.rss_bytes,
        peak_rss_bytes=report.load.peak_rss_bytes,
        messages_sent=report.load.messages_sent,
        bytes_sent=report.load.bytes_sent,
    )
