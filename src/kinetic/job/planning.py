"""Resolves a job's automatic limits, sizes and timeouts."""

from msgspec.structs import replace

from kinetic.config import JobConfig, parse_size
from kinetic.errors import ConfigError
from kinetic.protocol.plan import ADVANCE_CUT_STEPS_MIN, Plan
from kinetic.resources import count_cores, read_memory_limit

_BATCH_FRAMES_MAX = 1024
_COMMITTED_BYTES_PER_SECOND = 10e6  # copying and hashing these takes up to a tenth of a core (journal/pytorch-cost.md)
_COMMIT_SECONDS_MAX = 30.0
_WORKER_COUNT_MAX = 4096
_STALENESS_STEPS, _UNSAVED_STEPS = 2000, 1000
_DEFAULT_LEAD_FRACTION, _EXPLICIT_LEAD_FRACTION = 1 / 16, 1 / 4
_SCATTER_REPLICAS_MIN, _SCATTER_BYTES_MIN = 4, 4 << 20  # journal/large-stages.md
_TREE_REPLICAS_MIN = 8
_LONG_CHAIN_STAGES, _LONG_CHAIN_WINDOW_STEPS = 8, 2
_ADVANCE_PIN_COUNT_MAX = 24
_BUFFER_BYTES_MIN, _BUFFER_MEMORY_BYTES = 1 << 20, 1 << 30
# Above these, old weights raise the loss (journal/one-learning-rule.md).
_DAMPED_RATE_MAX, _DAMPED_MOMENTUM_MAX = 0.004, 0.9


def _select_batch_microbatches(config: JobConfig) -> int:
    step_microbatches = config.training.microbatches_per_step
    if config.cluster.batch_microbatches:
        return config.cluster.batch_microbatches
    if config.model.factory:  # stacking would change the statistics of layers such as BatchNorm
        return 1
    limit = max(
        1, min(step_microbatches // config.cluster.replicas, _BATCH_FRAMES_MAX // config.data.microbatch_frames)
    )
    return max(count for count in range(1, limit + 1) if step_microbatches % count == 0)


def size_buffer(config: JobConfig, parameter_count: int) -> tuple[int, int | None]:
    """Return the buffer's limit, and the bytes above which it spills, for a largest stage of `parameter_count`."""
    limits, stage_count = config.limits, config.model.stages or 0
    local_worker_count = stage_count * config.cluster.replicas if config.cluster.store is None else 1
    memory_bytes = min(_BUFFER_MEMORY_BYTES, int(read_memory_limit() / (2 * local_worker_count * _scale_time(config))))
    parameter_bytes = 4 * parameter_count
    if 32 * parameter_bytes > memory_bytes:  # the optimizer's state needs the memory more
        memory_bytes = max(memory_bytes // 4, 4 * parameter_bytes)
    # Each step in flight holds a version, and a round trip takes up to two steps a stage, plus a commit.
    version_bytes = parameter_bytes // (2 if config.training.wire_dtype == "bfloat16" else 1)
    default_bytes = max(memory_bytes, (2 * stage_count + 16) * version_bytes)
    buffer_bytes = parse_size("limits.buffer_bytes", limits.buffer_bytes or default_bytes)
    if buffer_bytes < _BUFFER_BYTES_MIN:
        raise ConfigError(f"limits.buffer_bytes={buffer_bytes} is too small to make progress; the minimum is 1MiB")
    if limits.spill_threshold_bytes:
        return buffer_bytes, parse_size("limits.spill_threshold_bytes", limits.spill_threshold_bytes)
    return buffer_bytes, memory_bytes if not limits.buffer_bytes and buffer_bytes > memory_bytes else None


def select_spill_threshold(
    config: JobConfig, buffer_bytes: int, threshold_bytes: int | None, worker_count: int
) -> int | None:
    """Return the threshold for this machine's workers. Another machine may have sized a cluster's default buffer."""
    if not config.cluster.store or config.limits.buffer_bytes or config.limits.spill_threshold_bytes:
        return threshold_bytes
    share_bytes = read_memory_limit() // (2 * worker_count)
    return share_bytes if share_bytes < (threshold_bytes or buffer_bytes) else threshold_bytes


def _count_workers_per_core(config: JobConfig) -> float:
    thread_count = (config.model.stages or 0) * config.cluster.replicas * config.model.threads
    return 1.0 if config.cluster.store else max(1.0, thread_count / count_cores())


def _scale_time(config: JobConfig) -> float:
    """Processes that share a core wait for it, so their timers are longer and their buffers fill more slowly."""
    return max(1.0, _count_workers_per_core(config) / 4)


def _has_lookahead(config: JobConfig) -> bool:
    """Old weights and shedding need a look-ahead at every stage, which the built-in model from random weights has."""
    is_tuned_model = not (config.model.factory or config.model.initial_weights)
    return is_tuned_model and config.training.rule == "synthetic" and config.training.lookahead_steps != 0


def _allows_old_weights(config: JobConfig) -> bool:
    is_damped = config.training.betas[0] <= _DAMPED_MOMENTUM_MAX and config.training.learning_rate <= _DAMPED_RATE_MAX
    return config.training.rule == "delayed" or (is_damped and _has_lookahead(config))


def _select_lead_fraction(max_staleness_steps: int | None, step_count: int) -> float:
    """A `max_staleness_steps` that exceeds the job does not say what lead suits that job."""
    return _EXPLICIT_LEAD_FRACTION if (max_staleness_steps or step_count) < step_count else _DEFAULT_LEAD_FRACTION


def create_plan(
    config: JobConfig,
    microbatch_count: int,
    buffer_bytes: int,
    previous: Plan | None,
    first_microbatch: int | None,
    *,
    state_bytes: int = 0,
) -> Plan:
    cluster, limits, stage_count = config.cluster, config.limits, config.model.stages or 0
    worker_count, is_local = stage_count * cluster.replicas, cluster.store is None
    if worker_count > _WORKER_COUNT_MAX:
        raise ConfigError(f"model.stages x cluster.replicas is {worker_count}; the limit is {_WORKER_COUNT_MAX}")
    batch_microbatches = _select_batch_microbatches(config)
    if first_microbatch is None:
        first_microbatch = previous.first_microbatch if previous else 0
        batch_microbatches = previous.batch_microbatches if previous else batch_microbatches
    if config.training.microbatches_per_step % batch_microbatches:
        raise ConfigError(
            f"training.microbatches_per_step={config.training.microbatches_per_step} must be a multiple of "
            f"cluster.batch_microbatches={batch_microbatches}"
        )
    if microbatch_count - first_microbatch >= batch_microbatches << 31:
        raise ConfigError(f"the job has {microbatch_count} microbatches; the limit is 2**31 batches")
    durable_copies = cluster.durable_copies or min(3, worker_count)
    if durable_copies > worker_count:
        raise ConfigError(f"cluster.durable_copies={durable_copies} exceeds the job's {worker_count} workers")
    if cluster.durable_zones > durable_copies:
        raise ConfigError(f"cluster.durable_zones={cluster.durable_zones} exceeds durable_copies={durable_copies}")
    if config.training.rule == "synthetic" and limits.max_staleness_steps == 1:
        raise ConfigError("limits.max_staleness_steps=1 is too small to make progress; the minimum is 2")
    parse_size("limits.record_bytes", limits.record_bytes)
    time_scale = _scale_time(config)
    staleness_steps = 2 * stage_count if config.training.rule == "delayed" else _STALENESS_STEPS
    size_seconds = min(_COMMIT_SECONDS_MAX, state_bytes / _COMMITTED_BYTES_PER_SECOND)
    commit_seconds = max(0.5 if is_local else 0.25, size_seconds)
    step_count = (microbatch_count - first_microbatch) // config.training.microbatches_per_step
    if (outruns_slow_stages := limits.outrun_slow_stages) is None:
        outruns_slow_stages = bool(limits.max_staleness_steps or limits.buffer_bytes)
    plan = Plan(
        stage_count=stage_count,
        replica_count=cluster.replicas,
        rule=config.training.rule,
        first_microbatch=first_microbatch,
        microbatch_count=microbatch_count,
        batch_microbatches=batch_microbatches,
        batches_per_step=config.training.microbatches_per_step // batch_microbatches,
        max_staleness_steps=limits.max_staleness_steps or staleness_steps,
        lead_fraction_max=_select_lead_fraction(limits.max_staleness_steps, step_count),
        has_lag_limit=not outruns_slow_stages,
        allows_old_weights=_allows_old_weights(config),
        outruns_slower_stages=outruns_slow_stages,
        reads_ahead=bool(config.model.factory and config.data.factory) and config.training.rule == "synthetic",
        allows_shedding=_has_lookahead(config),
        max_unsaved_steps=limits.max_unsaved_steps or _UNSAVED_STEPS,
        buffer_bytes=buffer_bytes,
        durable_copies=durable_copies,
        durable_zones=1 if is_local else cluster.durable_zones,
        commit_seconds=cluster.commit_seconds or commit_seconds,
        failure_timeout_seconds=cluster.failure_timeout_seconds or 1.5 * time_scale,
        tick_seconds_max=0.05 * time_scale if is_local else None,
        workers_per_core=_count_workers_per_core(config),
        scatter_bytes_min=None if cluster.reduction else _SCATTER_BYTES_MIN,
        scatter_replicas_min=_SCATTER_REPLICAS_MIN,
        tree_replicas_min=None if cluster.reduction else _TREE_REPLICAS_MIN,
        reduction=cluster.reduction or ("tree" if cluster.replicas >= _TREE_REPLICAS_MIN else "leader"),
        is_elastic=cluster.move_workers and not is_local,
        has_standbys=cluster.move_workers and config.training.rule == "synthetic" and stage_count > 1,
        interim_backlog_steps=limits.interim_backlog_steps if config.training.rule == "synthetic" else None,
    )
    if _has_lookahead(config) and cluster.replicas == 1 and stage_count >= _LONG_CHAIN_STAGES:
        # The waiting steps of all boundaries add to the delay of true gradients (journal/time-24-stages.md).
        plan = replace(plan, window_steps=_LONG_CHAIN_WINDOW_STEPS)
    if plan.has_predictor(0) and not limits.max_unsaved_steps:
        # The earlier stages may be unable to save without the disks of a stage that is cut off.
        plan = replace(plan, max_unsaved_steps=_UNSAVED_STEPS + plan.get_staleness_limit(0))
    return replace(plan, advance_pin_count=_count_advance_pins(plan, state_bytes))


def _count_advance_pins(plan: Plan, state_bytes: int) -> int:
    """On each disk, a stage's advance pins take at most `buffer_bytes`."""
    if not plan.has_predictor(0):
        return 0
    count = min(_ADVANCE_PIN_COUNT_MAX, plan.get_staleness_limit(0) // ADVANCE_CUT_STEPS_MIN)
    return min(count, plan.buffer_bytes // max(1, state_bytes))
