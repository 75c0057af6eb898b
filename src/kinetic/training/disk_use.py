"""The bound on a job's disk use that is stated at its start."""

import shutil
from pathlib import Path

from kinetic.config import JobConfig, parse_size
from kinetic.job.record import Job
from kinetic.monitor.units import format_bytes
from kinetic.storage.disk import SMALL_VERSION_BYTES

_VERSION_FILES_MAX = 5  # for each stage and copy: the confirmed one, one superseded, one in flight and two pins
_BACKPROP_PIN_COUNT = 2  # the common cut and the next one
_PROTECTED_CHECKPOINTS_MAX = 4  # the newest, the best, the last healthy and the one that is being evaluated
_WORKER_LOG_BYTES = 4 << 20
_MONITOR_LOG_BYTES = 64 << 20  # with the TensorBoard files


def describe_disk_use(job: Job, config: JobConfig, output_directory: Path) -> str:
    """`config` has this machine's `[monitor]` table."""
    plan, settings = job.plan, config.monitor
    worker_count, state_bytes = plan.stage_count * plan.replica_count, plan.stage_count * job.model_profile.state_bytes
    spill_bytes = max(0, plan.buffer_bytes - (job.spill_threshold_bytes or plan.buffer_bytes))
    periodic_count = max(settings.checkpoint_count, _PROTECTED_CHECKPOINTS_MAX) if settings.checkpoint_seconds else 0
    file_count = _VERSION_FILES_MAX + plan.advance_pin_count + bool(settings.evaluate_seconds)  # a sample has a pin
    file_count += _BACKPROP_PIN_COUNT if plan.rule == "backprop" else 0
    version_bytes = plan.durable_copies * (file_count * state_bytes + plan.stage_count * SMALL_VERSION_BYTES)
    version_bytes += state_bytes  # each leader writes its snapshot before its disk deletes the superseded files
    record_bytes = parse_size("limits.record_bytes", config.limits.record_bytes)
    worker_bytes = worker_count * (record_bytes + spill_bytes + _WORKER_LOG_BYTES)
    output_bytes = (periodic_count + 1) * state_bytes + _MONITOR_LOG_BYTES
    total_bytes = version_bytes + worker_bytes + output_bytes
    free_bytes = shutil.disk_usage(output_directory).free
    text = (
        f"Disk use is at most {format_bytes(total_bytes)}: {format_bytes(version_bytes)} of version files and "
        f"{format_bytes(worker_bytes)} of step records and spilled buffers at {worker_count} workers, and "
        f"{format_bytes(output_bytes)} of checkpoints and logs."
    )
    if free_bytes < (output_bytes if config.cluster.store else total_bytes):
        text += f" Warning: {output_directory} has only {format_bytes(free_bytes)} free."
    return text
