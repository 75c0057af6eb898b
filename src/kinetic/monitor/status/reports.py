"""Reads the figures of stages, replicas and checkpoints from one reading of the store."""

from collections.abc import Mapping, Sequence

from kinetic.monitor.status.schema import ReplicaStatus, StageStatus, WorkerStatus
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, Control, Head, StageState, WorkerRecord

_PREFETCH_BATCHES = 32


def get_saved_state(head: Head | None) -> StageState:
    return head.commit.state if head and head.commit else StageState()


def create_stage_status(
    plan: Plan, stage: int, heads: Mapping[int, Head], workers: Mapping[str, WorkerRecord]
) -> StageStatus:
    if stage not in heads:
        return StageStatus(stage=stage)
    head = heads[stage]
    saved, reports = get_saved_state(head), head.replicas
    upstream_reports = heads[stage - 1].replicas if stage - 1 in heads else ()
    newest = head if head.step >= saved.step else saved
    waiting_batches = sum(r.inbox_batches for r in reports) + sum(r.outbox_batches for r in upstream_reports)
    has_backlog = waiting_batches > _PREFETCH_BATCHES + 2 * plan.window_steps * plan.batches_per_step
    capacity = sum(report.capacity * report.time_share for report in reports)
    return StageStatus(
        stage=stage,
        term=head.term,
        step=newest.step,
        saved_step=saved.step,
        staleness_steps=newest.step - newest.feedback_step if plan.has_predictor(stage) else 0,
        saved_microbatches=count_microbatches(plan, decode_ids(saved.applied)),
        fed_back_microbatches=count_microbatches(plan, decode_ids(saved.fed_back)) if plan.has_predictor(stage) else 0,
        capacity_microbatches_per_second=round(plan.batch_microbatches * capacity, 1),
        is_lagging=head.is_lagging,
        is_shedding=any(report.is_shedding for report in reports),
        notice=head.warning,
        waiting_batches=waiting_batches,
        backlog_steps=waiting_batches // plan.batches_per_step if has_backlog else 0,
        buffer_bytes=max((report.buffer_bytes for report in reports), default=0),
        utilization=round(sum(report.load.utilization for report in reports) / max(1, len(reports)), 3),
        oldest_feedback_steps=max((report.oldest_feedback_steps for report in reports), default=0),
        metrics=head.metrics,
        replicas=[_create_replica_status(plan, head, index, workers) for index in range(len(reports))],
        missing_replicas=_list_missing_replicas(plan, stage, head, workers),
    )


def list_checkpoint_pending_stages(control: Control, states: Sequence[StageState]) -> list[int]:
    if control.checkpoint_request > states[0].checkpoint_request:
        return list(range(len(states)))
    return [stage for stage, state in enumerate(states) if len(decode_ids(state.applied)) < states[0].pinned_cut]


def select_newest_pins(plan: Plan, heads: Mapping[int, Head]) -> dict[int, Commit]:
    """Return the versions of the newest checkpoint that every stage has reached, or nothing."""
    pins = {stage: {pin.state.pinned_cut: pin for pin in head.pins} for stage, head in heads.items()}
    cuts = set.intersection(*map(set, pins.values())) if len(heads) == plan.stage_count else set()
    return {stage: pins[stage][max(cuts)] for stage in pins} if cuts else {}


def _list_missing_replicas(
    plan: Plan, stage: int, head: Head, workers: Mapping[str, WorkerRecord]
) -> list[WorkerStatus]:
    free_slots = set(range(plan.replica_count)) - {member.slot for member in head.get_members()}
    return [
        create_worker_status(worker)
        for worker in (workers.values() if free_slots else ())
        if worker.stage == stage and worker.member.slot in free_slots
    ]


def create_worker_status(worker: WorkerRecord) -> WorkerStatus:
    return WorkerStatus(worker.pid, worker.member.address, worker.data_dir, worker.member.host)


def _create_replica_status(plan: Plan, head: Head, index: int, workers: Mapping[str, WorkerRecord]) -> ReplicaStatus:
    report = head.replicas[index]
    worker = workers.get(report.member.worker_id)
    return ReplicaStatus(
        pid=worker.pid if worker else None,
        address=report.member.address,
        data_dir=worker.data_dir if worker else None,
        is_leader=report.member.worker_id == head.leader.worker_id,
        buffer_bytes=report.buffer_bytes,
        worker_id=report.member.worker_id,
        host=report.member.host,
        state="overdue" if report.member.address in head.overdue else "running",
        pause=report.pause,
        batch_share=head.shares[index] if len(head.shares) == len(head.replicas) else None,
        time_share=report.time_share,
        lent_by_stage=worker.stage if worker and plan.is_guest(report.member.slot) else None,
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
