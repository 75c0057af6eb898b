"""Derives a run's status from successive reads of the store.

Rates and heartbeat ages use only this process's monotonic clock: a head is stale when its revision stops rising.
"""

import math
import time
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec
from pyroaring import BitMap

from kinetic.errors import ConfigError
from kinetic.monitor.status.diagnosis import diagnose_stages, discard_replica_figures, find_bottleneck, is_blocked
from kinetic.monitor.status.rates import RateMeter
from kinetic.monitor.status.schema import ReplicaStatus, RunState, RunStatus, StageStatus, WorkerStatus
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Control, Head, ReplicaReport, StageState, WorkerRecord, get_head_key
from kinetic.runtime.job import read_job
from kinetic.runtime.run import Run
from kinetic.runtime.storage.files import is_directory_locked

_POLL_SECONDS = 0.1
_WORKER_REFRESH_SECONDS = 10.0

_RunPhase = Literal["starting", "running", "complete", "stopped", "failed", "dead"]


class Observer:
    def __init__(self, run: Run) -> None:
        self._run, self._plan = run, run.plan
        self._revisions: dict[int, tuple[int, float]] = {}  # each head's revision, and when it was first read
        self._advanced_stages: set[int] = set()
        self._stale_heads: dict[int, float] = {}
        self._stage_meters = [(RateMeter(), RateMeter()) for _ in range(run.plan.stage_count)]
        self._goodput_meter = RateMeter()
        self._message_counts: dict[str, int] = {}  # by worker id
        self._workers: dict[str, WorkerRecord] = {}
        self._workers_read_at = float("-inf")

    def observe_status(self, *, with_rates: bool = False) -> RunStatus:
        """Read until each stage's heartbeat has arrived or is overdue, which takes less than one failure timeout.

        One read cannot tell a live head from the last one that a dead stage wrote.
        """
        while True:
            status = self.read_status()
            is_decided = self._revisions.keys() <= self._advanced_stages | self._stale_heads.keys()
            rates = [status.microbatches_per_second, *(stage.microbatches_per_second for stage in status.stages)]
            is_settled = is_decided and not (with_rates and None in rates)
            if is_settled or not (status.is_training or status.state == "starting"):
                return status
            time.sleep(_POLL_SECONDS)

    def read_status(self) -> RunStatus:
        started_at = time.monotonic()
        records, control = self._run.read_head_records(), self._run.read_control()
        heads = {stage: head for stage, (head, _) in records.items()}
        stale_heads = self._find_stale_heads({stage: revision for stage, (_, revision) in records.items()}, started_at)
        self._stale_heads = stale_heads
        self._refresh_workers(heads)
        plan = self._plan
        stages = [_create_stage_status(plan, stage, heads, self._workers) for stage in range(plan.stage_count)]
        states = [_get_saved_state(heads.get(stage)) for stage in range(plan.stage_count)]
        saved_count = count_microbatches(plan, BitMap.intersection(*(decode_ids(state.applied) for state in states)))
        phase, reason = self._classify_run(heads, control, stale_heads)
        is_live = phase in ("starting", "running")
        goodput = self._goodput_meter.measure_rate(started_at, saved_count)
        for stage, (saved_meter, interim_meter) in zip(stages, self._stage_meters, strict=True):
            stage.state = phase
            stage.microbatches_per_second = saved_meter.measure_rate(started_at, stage.saved_microbatches)
            interim_count = sum(replica.interim_count for replica in stage.replicas)
            stage.interim_batches_per_second = interim_meter.measure_rate(started_at, interim_count)
            stage.missing_replicas = _list_missing_replicas(plan, stage.stage, heads, control, self._workers)
            if not is_live:
                discard_replica_figures(stage)
        if is_live:
            diagnose_stages(plan, stages, heads, stale_heads)
        bottleneck_stage, bottleneck_reason = find_bottleneck(plan, stages) if is_live else (None, None)
        state: RunState = phase
        if phase == "running" and (blocked_states := {stage.state for stage in stages if is_blocked(stage)}):
            # After a start or a resume, the stages load their weights for as long as that takes.
            has_worked = any(replica.forward_count for stage in stages for replica in stage.replicas)
            state = "stalled" if has_worked or blocked_states != {"starting"} else "starting"
            reason = f"stage {bottleneck_stage} {bottleneck_reason}"
        round_trips: Counter[int] = Counter()
        for report in heads[0].replicas if 0 in heads else ():
            round_trips.update(report.round_trips)
        return RunStatus(
            run_id=self._run.job.run_id,
            state=state,
            reason=reason,
            is_complete=state == "complete",
            rule=plan.rule,
            replica_count=plan.replica_count,
            total_microbatches=plan.microbatch_count,
            completed_microbatches=count_microbatches(plan, decode_ids(states[0].complete)),
            saved_microbatches=saved_count,
            microbatches_per_second=goodput,
            loss=stages[-1].metrics.get("loss") or None,  # an optimizer reports 0 until it has seen a batch
            max_staleness_steps=plan.max_staleness_steps,
            buffer_bytes_max=plan.buffer_bytes,
            bottleneck_stage=bottleneck_stage,
            bottleneck_reason=bottleneck_reason,
            round_trip_p50_ms=compute_percentile(round_trips, 0.5),
            round_trip_p99_ms=compute_percentile(round_trips, 0.99),
            stages=stages,
            spares=[_create_worker_status(worker) for worker in self._workers.values() if worker.stage is None],
        )

    def _find_stale_heads(self, revisions: Mapping[int, int], read_started_at: float) -> dict[int, float]:
        """Measure from the end of one read to the start of another, so that a slow store makes no head stale."""
        stale_heads = {}
        for stage, revision in revisions.items():
            previous_revision, since = self._revisions.get(stage, (0, 0.0))
            # A leader writes in every heartbeat period. The shorter timeout lets a single observation conclude.
            timeout = self._plan.heartbeat_seconds * (6 if stage in self._advanced_stages else 4)
            if revision != previous_revision:
                self._revisions[stage] = revision, time.monotonic()
                if previous_revision:
                    self._advanced_stages.add(stage)
            elif read_started_at - since > timeout:
                stale_heads[stage] = read_started_at - since
        return stale_heads

    def _refresh_workers(self, heads: Mapping[int, Head]) -> None:
        """Read the worker records rarely, since there is one for each replica. A resume may also change the limits."""
        counts = {item.member.worker_id: item.load.messages_sent for head in heads.values() for item in head.replicas}
        has_restart = any(count < self._message_counts.get(worker_id, 0) for worker_id, count in counts.items())
        self._message_counts |= counts
        is_known = all(member.worker_id in self._workers for head in heads.values() for member in head.get_members())
        if has_restart or not is_known or time.monotonic() - self._workers_read_at > _WORKER_REFRESH_SECONDS:
            job = read_job(self._run.store)[0]
            if job is None or job.run_id != self._run.job.run_id:
                raise ConfigError(f"{self._run.location} no longer holds run {self._run.job.run_id}")
            self._plan = job.plan
            self._workers, self._workers_read_at = self._run.read_workers(), time.monotonic()

    def _classify_run(
        self, heads: Mapping[int, Head], control: Control, stale_heads: Mapping[int, float]
    ) -> tuple[_RunPhase, str | None]:
        run_directory = self._run.access.run_directory
        if self._run.is_complete(heads):
            return "complete", None
        if control.failure:
            return "failed", control.failure
        if control.is_stopped:
            return "stopped", f"`kinetic {'train' if run_directory else 'resume'}` continues the run"
        if run_directory and not is_directory_locked(Path(run_directory)):
            return "dead", "the launcher has exited without stopping the run; `kinetic train` continues it"
        if not run_directory and heads and len(stale_heads) == len(heads):
            return "dead", "no stage sends heartbeats"
        has_started = sum(head.commit is not None for head in heads.values()) == self._plan.stage_count
        return "running" if has_started else "starting", None


def is_job_complete(run: Run) -> bool:
    """Read only the first stage's head, which is cheap enough to poll often."""
    record = run.store.get_records([get_head_key(0)]).get(get_head_key(0))
    return record is not None and run.is_complete({0: msgspec.msgpack.decode(record.value, type=Head)})


def compute_percentile(histogram: Mapping[int, int], fraction: float) -> float | None:
    """Return the center, in milliseconds, of the `ReplicaReport.round_trips` bucket that holds the percentile."""
    remaining_count = math.ceil(fraction * sum(histogram.values()))
    for bucket in sorted(histogram):
        remaining_count -= histogram[bucket]
        if remaining_count <= 0:
            return round(math.pow(2, (bucket + 0.5) / 8), 1)
    return None


def _get_saved_state(head: Head | None) -> StageState:
    return head.commit.state if head and head.commit else StageState()


def _create_stage_status(
    plan: Plan, stage: int, heads: Mapping[int, Head], workers: Mapping[str, WorkerRecord]
) -> StageStatus:
    if stage not in heads:
        return StageStatus(stage=stage)
    head = heads[stage]
    saved, reports = _get_saved_state(head), head.replicas
    upstream_reports = heads[stage - 1].replicas if stage - 1 in heads else ()
    newest = head if head.step >= saved.step else saved
    return StageStatus(
        stage=stage,
        term=head.term,
        step=newest.step,
        saved_step=saved.step,
        staleness_steps=newest.step - newest.feedback_step if plan.has_predictor(stage) else 0,
        saved_microbatches=count_microbatches(plan, decode_ids(saved.applied)),
        fed_back_microbatches=count_microbatches(plan, decode_ids(saved.fed_back)) if plan.has_predictor(stage) else 0,
        capacity_microbatches_per_second=round(plan.batch_microbatches * sum(r.load.capacity for r in reports), 1),
        waiting_batches=sum(r.inbox_batches for r in reports) + sum(r.outbox_batches for r in upstream_reports),
        buffer_bytes=max((report.buffer_bytes for report in reports), default=0),
        utilization=round(sum(report.load.utilization for report in reports) / max(1, len(reports)), 3),
        oldest_feedback_steps=max((report.oldest_feedback_steps for report in reports), default=0),
        metrics=head.metrics,
        replicas=[_create_replica_status(head, report, workers.get(report.member.worker_id)) for report in reports],
    )


def _list_missing_replicas(
    plan: Plan, stage: int, heads: Mapping[int, Head], control: Control, workers: Mapping[str, WorkerRecord]
) -> list[WorkerStatus]:
    """A worker that has moved away is registered at its new stage, so the slot that it left is not missing."""
    slots = {*range(plan.replica_count), *(move.slot for move in control.moves if move.stage == stage)}
    free_slots = slots - {member.slot for member in heads[stage].get_members()} if stage in heads else set()
    return [
        _create_worker_status(worker)
        for worker in (workers.values() if free_slots else ())
        if worker.stage == stage and worker.member.slot in free_slots
    ]


def _create_worker_status(worker: WorkerRecord) -> WorkerStatus:
    return WorkerStatus(worker.pid, worker.member.address, worker.data_dir, worker.member.host)


def _create_replica_status(head: Head, report: ReplicaReport, worker: WorkerRecord | None) -> ReplicaStatus:
    return ReplicaStatus(
        pid=worker.pid if worker else None,
        address=report.member.address,
        data_dir=worker.data_dir if worker else None,
        is_leader=report.member.worker_id == head.leader.worker_id,
        buffer_bytes=report.buffer_bytes,
        worker_id=report.member.worker_id,
        host=report.member.host,
        pause=report.pause,
        inbox_batches=report.inbox_batches,
        outbox_batches=report.outbox_batches,
        oldest_feedback_steps=report.oldest_feedback_steps,
        downstream_silence_seconds=report.downstream_silence_seconds,
        forward_count=report.forward_count,
        interim_count=report.interim_count,
        recompute_count=report.restart_count,
        replay_count=report.replay_count,
        utilization=report.load.utilization,
        pass_seconds=report.load.work_seconds,
        running_seconds=report.load.running_seconds,
        rss_bytes=report.load.rss_bytes,
        peak_rss_bytes=report.load.peak_rss_bytes,
        messages_sent=report.load.messages_sent,
        bytes_sent=report.load.bytes_sent,
    )
