"""Derives a run's status from successive reads of the store.

Rates and heartbeat ages use only this process's monotonic clock: a commit record is stale when its revision stops
rising.
"""

import errno
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec
from pyroaring import BitMap

from kinetic.errors import ConfigError, StoreUnavailableError
from kinetic.job.error_reports import describe_last_error, is_recent_error, read_last_error
from kinetic.job.record import read_job
from kinetic.job.recovery.operator import describe_recovery
from kinetic.job.run import Run, UntrustedStopError
from kinetic.monitor.status.diagnosis import LAUNCHER_EXIT_REASON, Diagnoser, diagnose_run, discard_replica_figures
from kinetic.monitor.status.heartbeats import HeartbeatMeter
from kinetic.monitor.status.lost_time import compute_lost_time
from kinetic.monitor.status.meters import IdleMeter, RateMeter, RoundTripMeter, compute_percentile
from kinetic.monitor.status.reports import (
    count_moving_workers,
    create_stage_status,
    create_worker_status,
    describe_missing_copies,
    get_saved_state,
    list_checkpoint_pending_stages,
    select_newest_pins,
)
from kinetic.monitor.status.schema import RunStatus, StageStatus
from kinetic.monitor.status.spares import SpareProber, probe_addresses
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.protocol.pool_record import POOL_KEY, decode_pool_record
from kinetic.protocol.records import CommitRecord, Control, WorkerRecord, get_commit_record_key
from kinetic.storage.files import is_directory_locked

_POLL_SECONDS = 0.1
_PROGRESS_WAIT_SECONDS, _RATE_WAIT_SECONDS = 10.0, 5.5  # of a single observation
_WORKER_REFRESH_SECONDS = 10.0
_ESTIMATE_WINDOW_SECONDS = 300.0  # of the rate from which the remaining time follows
_PROBE_BYTES = 64 << 10

_RunPhase = Literal["running", "complete", "stopped", "failed", "dead"]


class Observer:
    def __init__(self, run: Run) -> None:
        self._run, self._job = run, run.job
        self._heartbeats = HeartbeatMeter()
        self._spare_prober, self._holder_prober = SpareProber(), SpareProber(period_seconds=0.5)
        self._trusted_records: dict[int, tuple[CommitRecord, int]] = {}  # of the last read without a recovery
        self._keeps_result = False  # the job is complete, and a cluster's workers keep its copies
        self._reset_meters()
        self._message_counts: dict[str, int] = {}  # by worker id
        self._workers: dict[str, WorkerRecord] = {}
        self._workers_read_at = float("-inf")

    def _reset_meters(self) -> None:
        plan = self._job.plan
        self._stage_meters = [(RateMeter(plan.commit_seconds), RateMeter()) for _ in range(plan.stage_count)]
        self._reset_progress_meters()
        self._round_trip_meter = RoundTripMeter()
        self._diagnoser = Diagnoser()

    def _reset_progress_meters(self) -> None:
        period_seconds = self._job.plan.commit_seconds
        self._goodput_meter, self._idle_meter = RateMeter(period_seconds), IdleMeter()
        self._mean_goodput_meter = RateMeter(period_seconds, _ESTIMATE_WINDOW_SECONDS)

    def observe_status(self, *, with_rates: bool = False) -> RunStatus:
        """Read until each stage's heartbeat has arrived or is overdue, and the run has progressed or is stalled.

        One read cannot tell a live commit record from the last one that a dead stage wrote.
        """
        rate_deadline = time.monotonic() + _RATE_WAIT_SECONDS
        while True:
            awaits_rates = with_rates and time.monotonic() < rate_deadline
            status = self.read_status()
            is_decided = self._heartbeats.is_decided
            rates = [status.microbatches_per_second, *(stage.microbatches_per_second for stage in status.stages)]
            awaits_progress = status.state == "running" and not self._idle_meter.has_progressed
            is_decided &= not awaits_progress or status.idle_seconds > _PROGRESS_WAIT_SECONDS
            is_settled = is_decided and not (awaits_rates and status.is_training and None in rates)
            is_served = status.is_training or status.state == "starting" or self._keeps_result
            if is_settled or not is_served:
                return status
            time.sleep(_POLL_SECONDS)

    def read_status(self) -> RunStatus:
        started_at = time.monotonic()
        try:
            # A recovery may end during this call, and leave the records that were read before it unexplained.
            recovery_reason = None if self._run.access.run_directory else describe_recovery(self._run.store)
            records, (control, stop_reason) = self._run.read_commit_revisions(), self._read_control()
            pool_records = self._run.store.get_records([POOL_KEY]) if self._job.plan.is_elastic else {}
        except StoreUnavailableError:
            self._heartbeats.clear_revisions()  # The leaders could not write heartbeats either.
            raise
        is_store_trusted = not (recovery_reason or stop_reason)
        if is_store_trusted:
            self._trusted_records = records
        records = self._trusted_records or records
        commit_records = {stage: commit_record for stage, (commit_record, _) in records.items()}
        live_commit_records = {
            stage: commit_record
            for stage, commit_record in commit_records.items()
            if commit_record.term > control.resumed_terms.get(stage, 0)
        }
        stale_commit_records = self._heartbeats.find_stale_stages(
            {stage: records[stage][1] for stage in live_commit_records},
            started_at,
            time.monotonic(),
            self._job.plan.heartbeat_seconds,
        )
        self._refresh_workers(commit_records)
        plan = self._job.plan
        pool = decode_pool_record(plan, pool_records)
        stages = [
            create_stage_status(plan, stage, commit_records, self._workers, pool) for stage in range(plan.stage_count)
        ]
        states = [get_saved_state(commit_records.get(stage)) for stage in range(plan.stage_count)]
        saved_count = count_microbatches(plan, BitMap.intersection(*(decode_ids(state.applied) for state in states)))
        complete_count = count_microbatches(plan, decode_ids(states[0].complete))
        state, reason = self._classify_run(commit_records, control, stale_commit_records)
        is_live = state == "running"
        has_workers = not (self._run.access.run_directory or control.is_stopped or control.failure)
        self._keeps_result = state == "complete" and has_workers
        if is_live or self._keeps_result:
            for index in live_commit_records.keys() - stale_commit_records.keys():
                stages[index].copy_count = commit_records[index].copy_count
        newest_workers = {worker.member.address: worker for worker in self._workers.values()}
        leader_addresses = [commit_record.leader.address for commit_record in live_commit_records.values()]
        if self._keeps_result:  # Leaders check the copies only once in a failure timeout.
            holder_ids = {name for item in commit_records.values() if item.commit for name in item.commit.locations}
            holders = [worker for worker in newest_workers.values() if worker.member.worker_id in holder_ids]
            _limit_copy_counts(
                stages, commit_records, self._holder_prober.select_live_workers(holders, leader_addresses)
            )
        has_inherited_version = any(
            item.commit and (stage not in live_commit_records or item.commit.id.term < item.term)
            for stage, item in commit_records.items()
        )
        reports_unchecked = self._keeps_result or (has_workers and bool(stale_commit_records or has_inherited_version))
        serving_stages = live_commit_records.keys() - stale_commit_records.keys() if has_workers else set()
        replicas = (replica for index in serving_stages for replica in commit_records[index].replicas)
        copy_warning = describe_missing_copies(plan, stages, replicas, reports_unchecked=reports_unchecked)
        warnings = [copy_warning, *(worker.warning for worker in self._workers.values())]
        copy_warning = "; ".join(filter(None, warnings)) or None
        if not is_live:
            self._reset_meters()
        goodput = self._goodput_meter.measure_rate(started_at, saved_count)
        mean_goodput = self._mean_goodput_meter.measure_rate(started_at, saved_count)
        idle_seconds = self._idle_meter.measure_idle_seconds(started_at, (stages[-1].step, saved_count, complete_count))
        for stage, (saved_meter, interim_meter) in zip(stages, self._stage_meters, strict=True):
            stage.state = state
            stage.microbatches_per_second = saved_meter.measure_rate(started_at, stage.saved_microbatches)
            interim_count = sum(replica.interim_count for replica in stage.replicas)
            stage.interim_batches_per_second = interim_meter.measure_rate(started_at, interim_count)
            if not (is_live and stage.stage in live_commit_records):
                discard_replica_figures(stage)
        bottleneck = (
            self._diagnoser.diagnose_stages(plan, stages, live_commit_records, stale_commit_records, started_at)
            if is_live
            else None
        )
        run_state, reason = (
            diagnose_run(self._job, stages, live_commit_records, control.resumed_terms, bottleneck, idle_seconds)
            if bottleneck
            else (state, reason or copy_warning)
        )
        if bottleneck and stages[bottleneck.stage].is_handing_over:
            bottleneck = bottleneck._replace(predicate="is handing over to another replica")
        directory = self._run.access.run_directory
        if is_live and stale_commit_records and directory and (error := _find_space_error(Path(directory))):
            reason = f"the disk of {directory} is full ({error}), so no stage can save"  # nor report that in the store
        if has_workers and (recovery_reason or run_state != "running"):
            reason = describe_recovery(self._run.store) or recovery_reason or reason
        if run_state in ("starting", "stalled", "dead"):
            reason = "; ".join(filter(None, (reason, describe_last_error(self._run.store, self._job)))) or None
        if stop_reason and state != "complete":
            reason = "; ".join(filter(None, (recovery_reason, stop_reason)))
        if run_state == "starting":  # Loading the stages counts neither as idle time nor towards the goodput.
            self._reset_progress_meters()
        first_reports = commit_records[0].replicas if 0 in commit_records else ()
        histograms = {report.member.worker_id: report.round_trips for report in first_reports}
        round_trips = self._round_trip_meter.measure_histogram(started_at, histograms)
        goodput = 0.0 if goodput and idle_seconds and run_state == "stalled" else goodput
        mean_goodput = (mean_goodput or goodput) if goodput else None
        remaining_seconds = (plan.microbatch_count - saved_count) / mean_goodput if mean_goodput else None
        pins, metrics = select_newest_pins(plan, commit_records), stages[-1].metrics
        spares = [worker for worker in newest_workers.values() if worker.stage is None]
        spares = (
            self._spare_prober.select_live_workers(spares, leader_addresses) if is_live or self._keeps_result else []
        )
        silent_stages = [stage.stage for stage in stages if stage.state == "unresponsive"]
        return RunStatus(
            run_id=self._run.job.run_id,
            state=run_state,
            reason=reason,
            is_complete=state == "complete",
            rule=plan.rule,
            replica_count=plan.replica_count,
            total_microbatches=plan.microbatch_count,
            completed_microbatches=complete_count,
            saved_microbatches=saved_count,
            microbatches_per_second=goodput,
            remaining_seconds=remaining_seconds and round(remaining_seconds, 1),
            idle_seconds=round(idle_seconds, 1),
            loss=metrics.get("loss") or None,  # an optimizer reports 0 until it has seen a batch
            best_loss=metrics.get("best_loss"),
            loss_excess=metrics.get("loss_excess", 0.0),
            gradient_delay_steps=max(
                stage.oldest_feedback_steps if plan.rule == "delayed" else stage.staleness_steps for stage in stages
            ),
            resume_count=control.resume_count,
            checkpoint_request_count=control.checkpoint_request,
            checkpoint_pending_stages=list_checkpoint_pending_stages(control, states) if is_live else [],
            checkpoint_microbatches=count_microbatches(plan, decode_ids(pins[0].state.applied)) if pins else None,
            max_staleness_steps=plan.max_staleness_steps,
            buffer_bytes_max=plan.buffer_bytes,
            bottleneck_stage=bottleneck.stage if bottleneck else None,
            bottleneck_reason=bottleneck.predicate if bottleneck else None,
            round_trip_p50_ms=compute_percentile(round_trips, 0.5),
            round_trip_p99_ms=compute_percentile(round_trips, 0.99),
            stages=stages,
            spares=list(map(create_worker_status, spares)),
            moving_worker_count=count_moving_workers(pool, commit_records) if is_live else 0,
            copy_warning=copy_warning,
            is_store_trusted=is_store_trusted,
            lost_time=compute_lost_time(plan, commit_records, silent_stages),
        )

    def _read_control(self) -> tuple[Control, str | None]:
        """Return the control record, and the reason if its stop or failure was left out."""
        try:
            return self._run.read_trusted_control(), None
        except UntrustedStopError as error:
            return error.control, str(error)

    def _refresh_workers(self, commit_records: Mapping[int, CommitRecord]) -> None:
        """Read the worker records rarely, since there is one for each replica. A resume may also change the limits."""
        counts = {
            item.member.worker_id: item.load.messages_sent
            for commit_record in commit_records.values()
            for item in commit_record.replicas
            if not item.member.is_standby
        }
        has_restart = any(count < self._message_counts.get(worker_id, 0) for worker_id, count in counts.items())
        self._message_counts |= counts
        is_known = all(
            member.worker_id in self._workers
            for commit_record in commit_records.values()
            for member in commit_record.get_members()
        )
        if has_restart or not is_known or time.monotonic() - self._workers_read_at > _WORKER_REFRESH_SECONDS:
            job = read_job(self._run.store)[0]
            if job is None or job.run_id != self._run.job.run_id:
                raise ConfigError(f"{self._run.location} no longer holds run {self._run.job.run_id}")
            self._job = job
            self._workers, self._workers_read_at = self._run.read_workers(), time.monotonic()

    def _classify_run(
        self, commit_records: Mapping[int, CommitRecord], control: Control, stale_commit_records: Mapping[int, float]
    ) -> tuple[_RunPhase, str | None]:
        run_directory = self._run.access.run_directory
        if self._run.is_complete(commit_records):
            return "complete", None
        if control.failure:
            return "failed", control.failure
        if control.is_stopped:
            return "stopped", f"`kinetic {'train' if run_directory else 'resume'}` continues the run"
        if run_directory and not is_directory_locked(Path(run_directory)):
            return "dead", f"{LAUNCHER_EXIT_REASON}; `kinetic train` continues it"
        is_silent = commit_records and len(stale_commit_records) == len(commit_records)
        if not run_directory and is_silent and not self._has_retrying_worker():
            return "dead", "no stage sends heartbeats"
        return "running", None

    def _has_retrying_worker(self) -> bool:
        """One attempt can take minutes without a new report, so the machine of an older report is probed."""
        if not (report := read_last_error(self._run.store, self._job)):
            return False
        if is_recent_error(self._job, report):
            return True
        members = [worker.member for worker in self._run.read_workers().values()]
        return bool(probe_addresses([member.address for member in members if member.host == report.host]))


def _find_space_error(directory: Path) -> str | None:
    """Unlike the count of free bytes, a write also detects a quota or a lack of inodes."""
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(bytes(_PROBE_BYTES))
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            return error.strerror
    return None


def _limit_copy_counts(
    stages: list[StageStatus], commit_records: Mapping[int, CommitRecord], live_holders: list[WorkerRecord]
) -> None:
    for stage in stages:
        if stage.copy_count and (commit := commit_records[stage.stage].commit):
            hosts = {worker.member.host for worker in live_holders if worker.member.worker_id in commit.locations}
            stage.copy_count = min(stage.copy_count, len(hosts))


def is_job_complete(run: Run) -> bool:
    """Until the first stage has finished, read only its commit record, which is cheap enough to poll often."""
    record = run.store.get_records([get_commit_record_key(0)]).get(get_commit_record_key(0))
    state = get_saved_state(msgspec.msgpack.decode(record.value, type=CommitRecord) if record else None)
    return len(decode_ids(state.complete)) == run.plan.batch_count and run.is_complete(run.read_commit_records())
