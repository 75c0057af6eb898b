"""The status in Prometheus's text format."""

from collections.abc import Iterator

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from kinetic.monitor.status.schema import LostTime, RunStatus

# The fields of `RunStatus`, `StageStatus` and `ReplicaStatus` that are exported under their own names.
_RUN_GAUGES = {
    "saved_microbatches": "Microbatches whose update is saved at every stage.",
    "completed_microbatches": "Microbatches that are applied and fed back at every stage.",
    "total_microbatches": "Microbatches in the job.",
    "loss": "Moving average of the training loss.",
    "best_loss": "The lowest sustained training loss.",
    "loss_excess": "0 unless the training loss has stayed clearly above its best.",
    "idle_seconds": "Time since a step passed through the chain.",
    "max_staleness_steps": "The staleness limit K.",
    "buffer_bytes_max": "The buffer limit of each replica.",
    "bottleneck_stage": "The stage that limits the chain.",
}
_STAGE_GAUGES = {
    "term": "The leader's term.",
    "step": "Optimizer steps.",
    "saved_step": "Optimizer steps that are acknowledged as durable.",
    "saved_microbatches": "Microbatches whose update is saved at this stage.",
    "staleness_steps": "Age of the newest true gradient in the predictor.",
    "oldest_feedback_steps": "Age of the oldest forward pass that awaits its true gradient.",
    "capacity_microbatches_per_second": "The rate if the replicas never waited; 0 when unknown.",
    "is_lagging": "1 while the stage is far slower than usual.",
    "is_shedding": "1 while a replica skips its optional passes.",
    "idle_standby_count": "Standbys that are ready to take over.",
    "waiting_batches": "Batches queued for this stage.",
    "buffer_bytes": "Buffer use of the fullest replica.",
}
_REPLICA_GAUGES = {
    "buffer_bytes": "Buffer use.",
    "time_share": "Fraction of the process that serves this stage.",
    "rss_bytes": "Resident memory.",
    "pass_seconds": "Mean wall time of one batch's passes.",
    "utilization": "Fraction of the time spent in passes and steps.",
    "running_seconds": "Age of the pass that is running.",
}
_REPLICA_COUNTERS = {
    "forward_count": ("forwards", "Forward passes."),
    "recompute_count": ("recomputes", "Forward passes that were given up, and so are repeated."),
    "interim_count": ("interim_gradients", "Interim gradients sent upstream."),
    "replay_count": ("replays", "Forward passes of batches that were already applied."),
    "messages_sent": ("sent_messages", "Messages sent."),
    "bytes_sent": ("sent_bytes", "Bytes sent."),
}


def encode_metrics(status: RunStatus | None) -> bytes:
    """`status` is None while the store does not answer."""
    return generate_latest(_StatusCollector(status))


class _StatusCollector(Collector):
    def __init__(self, status: RunStatus | None) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily("kinetic_store_up", "Whether the store answers.", self._status is not None)
        if self._status:
            yield from _collect_run(self._status)
            yield from _collect_stages(self._status)
            yield from _collect_replicas(self._status)
        if self._status and self._status.lost_time:
            yield from _collect_lost_time(self._status.lost_time)


def _collect_run(status: RunStatus) -> Iterator[Metric]:
    state = GaugeMetricFamily("kinetic_state", "1 for the run's current state.", labels=["state"])
    state.add_metric([status.state], 1)
    round_trip = GaugeMetricFamily("kinetic_round_trip_seconds", "Time to a true gradient.", labels=["percentile"])
    for percentile, milliseconds in (("50", status.round_trip_p50_ms), ("99", status.round_trip_p99_ms)):
        if milliseconds is not None:
            round_trip.add_metric([percentile], milliseconds / 1000)
    yield from (state, round_trip)
    for field, description in _RUN_GAUGES.items():
        if (value := getattr(status, field)) is not None:
            yield GaugeMetricFamily(f"kinetic_{field}", description, value)


def _collect_lost_time(lost: LostTime) -> Iterator[Metric]:
    """These are gauges, since a new estimate of the lag-free rate can lower them."""
    yield GaugeMetricFamily("kinetic_wall_seconds", "Time of training, without starts and stops.", lost.wall_seconds)
    total = GaugeMetricFamily("kinetic_lost_seconds", "Time lost against the lag-free rate.", labels=["cause"])
    for cause in ("lag", "failure", "other"):
        total.add_metric([cause], getattr(lost, f"{cause}_seconds"))
    yield total
    for label, items in (("stage", lost.stages), ("host", lost.hosts)):
        family = GaugeMetricFamily(f"kinetic_{label}_lost_seconds", f"Time lost, by {label}.", labels=[label, "cause"])
        for item in items:
            family.add_metric([str(getattr(item, label)), "lag"], item.lag_seconds)
            family.add_metric([str(getattr(item, label)), "failure"], item.failure_seconds)
        yield family


def _collect_stages(status: RunStatus) -> Iterator[Metric]:
    state = GaugeMetricFamily("kinetic_stage_state", "1 for the current state.", labels=["stage", "state", "limit"])
    replicas = GaugeMetricFamily("kinetic_stage_replicas", "Replicas that the leader hears.", labels=["stage"])
    metrics = GaugeMetricFamily("kinetic_stage_metric", "The optimizer's moving averages.", labels=["stage", "name"])
    for stage in status.stages:
        state.add_metric([str(stage.stage), stage.state, stage.limit or ""], 1)
        replicas.add_metric([str(stage.stage)], len(stage.replicas))
        for name, value in stage.metrics.items():
            metrics.add_metric([str(stage.stage), name], value)
    yield from (state, replicas, metrics)
    for field, description in _STAGE_GAUGES.items():
        family = GaugeMetricFamily(f"kinetic_stage_{field}", description, labels=["stage"])
        for stage in status.stages:
            family.add_metric([str(stage.stage)], getattr(stage, field))
        yield family


def _collect_replicas(status: RunStatus) -> Iterator[Metric]:
    labels = ["stage", "worker"]
    state = GaugeMetricFamily("kinetic_replica_state", "1 for the current state.", labels=[*labels, "state"])
    for stage in status.stages:
        for replica in stage.replicas:
            state.add_metric([str(stage.stage), replica.worker_id, replica.state], 1)
    yield state
    families: dict[str, GaugeMetricFamily | CounterMetricFamily] = {
        field: GaugeMetricFamily(f"kinetic_replica_{field}", description, labels=labels)
        for field, description in _REPLICA_GAUGES.items()
    }
    for field, (name, description) in _REPLICA_COUNTERS.items():
        families[field] = CounterMetricFamily(f"kinetic_replica_{name}", description, labels=labels)
    for field, family in families.items():
        for stage in status.stages:
            for replica in stage.replicas:
                family.add_metric([str(stage.stage), replica.worker_id], getattr(replica, field))
        yield family
