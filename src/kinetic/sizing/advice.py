"""Chooses a job's replicas, step size and limits for a number of machines."""

import math
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from kinetic.config import JobConfig, parse_size
from kinetic.errors import ConfigError, StageCountError
from kinetic.job.planning import create_plan
from kinetic.job.record import Job, create_job
from kinetic.job.user_process import call_user_code
from kinetic.learning.settings import resolve_optimizer
from kinetic.resources import read_memory_limit
from kinetic.sizing.measurement import StageCost, measure_handling_seconds, measure_stages
from kinetic.sizing.step_time import Assumptions, Bound, StepModel

_STAGE_PARAMETER_COUNT = 20_000_000  # of a model that the job does not split
_REPLICA_COUNT_MAX, _WORKER_COUNT_MAX = 256, 4096
_STEP_SIZE_COUNT = 6  # the candidates, each twice as large as the previous one
_STEP_RATE_SHARE = 2 / 3  # of the smallest step's steps a second, which a larger one must keep
_STEP_COUNT_MIN = 1000
_OUTAGE_SECONDS = 90.0
_SAFE_LEAD_FRACTION, _LEAD_FRACTION_MAX = 1 / 16, 1 / 4  # of the job's steps; see `Plan.get_staleness_limit`
_MOVE_GAIN_RATIO = 1.08  # below which the balancer moves no worker
_HEADROOM = 1.25  # on the limits, since the rate is an estimate
_MEBIBYTE = 1 << 20


class StagePlan(Struct, frozen=True):
    first_layer: int | None  # of an `nn.Sequential`
    replica_count: int
    step_seconds: float  # if the other stages were no limit
    cost: StageCost


class StepOption(Struct, frozen=True):
    microbatches_per_step: int
    steps_per_second: float
    microbatches_per_second: float
    limit: str  # what bounds the rate


class JobPlan(Struct, frozen=True, kw_only=True):
    settings: dict[str, int | str]  # by dotted name, as in a job file
    expected: StepOption
    options: list[StepOption]
    stages: list[StagePlan]
    spare_count: int
    frames_per_second: float
    job_seconds: float
    outage_seconds: float  # for which the stages before one that is cut off keep training
    memory_bytes: int  # of a worker that leads its stage and has a full buffer, without standbys
    disk_bytes: int  # of that buffer's spilled part
    handling_seconds: float  # the engine's processor time for a message
    assumptions: Assumptions
    warnings: list[str]


class _Candidate(NamedTuple):
    job: Job
    costs: list[StageCost]
    model: StepModel
    replica_counts: list[int]
    bound: Bound

    @property
    def option(self) -> StepOption:
        count, (seconds, name, stage) = self.job.config.training.microbatches_per_step, self.bound
        return StepOption(count, 1 / seconds, count / seconds, name if stage is None else f"{name} of stage {stage}")


def plan_job(
    config: JobConfig,
    import_paths: list[str],
    machine_count: int,
    process_count: int,
    memory: int | str | None,
    outage_seconds: float | None,
    assumptions: Assumptions,
    *,
    has_step_size: bool,
) -> JobPlan:
    """`has_step_size` means that the job sets `training.microbatches_per_step`."""
    worker_count = machine_count * process_count
    if min(machine_count, process_count) < 1 or worker_count > _WORKER_COUNT_MAX:
        raise ConfigError(
            f"{machine_count} machines x {process_count} processes: expected 1 to {_WORKER_COUNT_MAX} workers"
        )
    if outage_seconds is not None and not 0 <= outage_seconds < math.inf:
        raise ConfigError(f"outage_seconds is {outage_seconds}; expected a finite number from 0")
    memory_bytes = (parse_size("memory", memory) if memory else read_memory_limit()) // process_count
    job = _create_job(config, import_paths, worker_count)
    handling_seconds, replica_count = measure_handling_seconds(process_count), job.plan.replica_count
    unit = replica_count * (config.cluster.batch_microbatches or 1)
    sizes = [unit << index for index in range(_STEP_SIZE_COUNT)]
    sizes = sizes[:1] + [size for size in sizes[1:] if size * _STEP_COUNT_MIN <= job.plan.microbatch_count]
    sizes = [config.training.microbatches_per_step] if has_step_size else sizes
    costs: dict[tuple[int, str | None], list[StageCost]] = {}
    candidates = []
    for size in sizes:
        sized = _replace_step_size(job, size)
        training = resolve_optimizer(sized.config.model, sized.config.training, config.data.microbatch_frames)
        if (key := (sized.plan.batch_microbatches, training.optimizer)) not in costs:
            costs[key] = measure_stages(sized, process_count)
        model = StepModel(sized, costs[key], handling_seconds, assumptions)
        counts = _divide_workers(sized, model, worker_count) if machine_count > 1 else [replica_count] * len(costs[key])
        candidates.append(_Candidate(sized, costs[key], model, counts, model.predict_step(counts)))
    chosen = [item for item in candidates if _STEP_RATE_SHARE * item.bound.seconds <= candidates[0].bound.seconds][-1]
    job, expected, profile = chosen.job, chosen.option, chosen.job.model_profile
    settings: dict[str, int | str] = {
        "model.stages": job.plan.stage_count,
        "training.microbatches_per_step": expected.microbatches_per_step,
        "cluster.replicas": replica_count,
    }
    limits = _size_limits(chosen, memory_bytes, outage_seconds)
    first_layers = [0, *profile.split_indices] if profile.split_indices else [None] * job.plan.stage_count
    return JobPlan(
        settings=settings | limits.settings,
        expected=expected,
        options=[item.option for item in candidates],
        stages=[
            StagePlan(first_layers[stage], count, chosen.model.predict_stage(stage, count).seconds, chosen.costs[stage])
            for stage, count in enumerate(chosen.replica_counts)
        ],
        spare_count=worker_count - sum(chosen.replica_counts),
        frames_per_second=expected.microbatches_per_second * config.data.microbatch_frames,
        job_seconds=job.plan.step_count * chosen.bound.seconds,
        outage_seconds=limits.outage_seconds,
        memory_bytes=limits.memory_bytes,
        disk_bytes=limits.disk_bytes,
        handling_seconds=handling_seconds,
        assumptions=assumptions,
        warnings=limits.warnings,
    )


def _replace_settings(config: JobConfig, table: str, **values: Any) -> JobConfig:
    return replace(config, **{table: replace(getattr(config, table), **values)})


def _create_job(config: JobConfig, import_paths: list[str], worker_count: int) -> Job:
    """Return the job with as many replicas as there are workers for, and the timers of a cluster."""
    config = _replace_settings(config, "cluster", store=config.cluster.store or "etcd://", credentials=None)

    def create_shaped_job(stage_count: int | None, replica_count: int) -> Job:
        shaped = _replace_settings(
            _replace_settings(config, "model", stages=stage_count), "cluster", replicas=replica_count
        )
        step_size = replica_count * (config.cluster.batch_microbatches or 1)
        shaped = _replace_settings(shaped, "training", microbatches_per_step=step_size)
        return call_user_code(create_job, shaped, import_paths)

    stage_count = config.model.stages or (None if config.model.factory else min(12, worker_count))
    if not stage_count:
        try:
            stage_count = create_shaped_job(None, 1).plan.stage_count
        except StageCountError:
            parameter_count = sum(create_shaped_job(1, 1).model_profile.parameter_counts or ())
            stage_count = min(worker_count, max(2, round(parameter_count / _STAGE_PARAMETER_COUNT)))
    if stage_count > worker_count:
        raise ConfigError(
            f"the model has {stage_count} stages, which need at least as many workers; got {worker_count}"
        )
    return create_shaped_job(stage_count, min(_REPLICA_COUNT_MAX, worker_count // stage_count))


def _replace_step_size(job: Job, microbatches_per_step: int) -> Job:
    config, profile = (
        _replace_settings(job.config, "training", microbatches_per_step=microbatches_per_step),
        job.model_profile,
    )
    plan = create_plan(
        *(config, job.plan.microbatch_count, job.plan.buffer_bytes, None, None),
        state_bytes=profile.state_bytes,
    )
    return replace(job, config=config, plan=plan)


def _divide_workers(job: Job, model: StepModel, worker_count: int) -> list[int]:
    """Return each stage's replicas once a cluster's balancer has moved the workers to the slowest stages."""
    plan, equal_counts = job.plan, [job.plan.replica_count] * job.plan.stage_count
    if not plan.is_elastic:
        return equal_counts
    counts, best_counts = [1] * plan.stage_count, equal_counts
    seconds = [model.predict_stage(stage, 1).seconds for stage in range(plan.stage_count)]
    best_seconds = model.predict_step(equal_counts).seconds / _MOVE_GAIN_RATIO
    for _ in range(worker_count - plan.stage_count):
        if counts[stage := seconds.index(max(seconds))] >= plan.replica_count_max:
            break
        counts = [count + (index == stage) for index, count in enumerate(counts)]
        seconds[stage] = model.predict_stage(stage, counts[stage]).seconds
        if sum(counts) >= sum(equal_counts) and max(seconds) < best_seconds:  # No replica becomes a spare.
            best_seconds, best_counts = max(seconds), counts
    return best_counts


class _Limits(NamedTuple):
    settings: dict[str, int | str]
    outage_seconds: float
    memory_bytes: int
    disk_bytes: int
    warnings: list[str]


def _size_limits(candidate: _Candidate, available_bytes: int, outage_seconds: float | None) -> _Limits:
    """Return the K and the buffer with which earlier stages train through an outage, and the memory that they take."""
    plan, limits, step_seconds = candidate.job.plan, candidate.job.config.limits, candidate.bound.seconds
    settings, warnings, lead_steps = dict[str, int | str](), list[str](), plan.round_trip_steps
    if plan.has_predictor(0):
        needed_seconds = _OUTAGE_SECONDS if outage_seconds is None else outage_seconds
        needed_steps = plan.round_trip_steps + math.ceil(_HEADROOM * needed_seconds / step_seconds)
        steps_max = int(plan.step_count * (_SAFE_LEAD_FRACTION if outage_seconds is None else _LEAD_FRACTION_MAX))
        lead_steps = limits.max_staleness_steps or max(plan.round_trip_steps, min(needed_steps, steps_max))
        settings["limits.max_staleness_steps"] = lead_steps
        settings["limits.outrun_slow_stages"] = plan.outruns_slower_stages
        if lead_steps > max(plan.round_trip_steps, _SAFE_LEAD_FRACTION * plan.step_count):
            warnings.append(f"K is over 1/16 of the job's {plan.step_count:,} steps, so a long lag can raise the loss.")
    pairs = list(zip(candidate.costs, candidate.replica_counts, strict=True))
    step_bytes = max(plan.batches_per_step / count * cost.buffered_bytes + cost.weights_bytes for cost, count in pairs)
    usual_bytes = max(plan.get_share(count) * cost.saved_bytes + cost.weights_bytes for cost, count in pairs)
    buffer_bytes = plan.buffer_bytes
    if plan.has_predictor(0):  # Without lag it stays under half full, so that no forward pass is computed twice.
        needed_bytes = _HEADROOM * max(lead_steps * step_bytes, 2 * plan.round_trip_steps * usual_bytes)
        settings["limits.buffer_bytes"] = size = limits.buffer_bytes or _format_size(needed_bytes)
        buffer_bytes = parse_size("limits.buffer_bytes", size)
    # A leader also holds a snapshot of its state, and two sums of each child.
    child_count = min(plan.replica_count - 1, math.ceil(math.sqrt(plan.replica_count)) + 3)
    process_bytes = max(cost.process_bytes + 2 * child_count * cost.sum_bytes for cost in candidate.costs)
    process_bytes += candidate.job.model_profile.state_bytes
    threshold = limits.spill_threshold_bytes
    if not threshold and buffer_bytes > (free_bytes := 0.75 * available_bytes - process_bytes):
        threshold = _format_size(free_bytes)
    if threshold:
        settings["limits.spill_threshold_bytes"] = threshold
    held_bytes = min(buffer_bytes, parse_size("limits.spill_threshold_bytes", threshold or buffer_bytes))
    if process_bytes + held_bytes > available_bytes:
        warnings.append(f"A worker needs more than its {_format_size(available_bytes)} of memory; use more stages.")
    covered_steps = min(lead_steps, buffer_bytes / step_bytes, _LEAD_FRACTION_MAX * plan.step_count)
    covered_seconds = max(0.0, covered_steps - plan.round_trip_steps) * step_seconds
    return _Limits(settings, covered_seconds, process_bytes + held_bytes, buffer_bytes - held_bytes, warnings)


def _format_size(byte_count: float) -> str:
    return f"{max(1, math.ceil(byte_count / _MEBIBYTE))}MiB"
