"""Times a job's passes and optimizer steps, and the engine's handling of a message, on this machine."""

import gc
import itertools
import resource
import statistics
import tempfile
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import psutil
from msgspec import Struct

from kinetic.config import load_config
from kinetic.interfaces import Arrival, Model
from kinetic.job.record import Job, create_job_model, create_job_reducer, open_job_dataset
from kinetic.job.user_process import UserProcess
from kinetic.protocol.replica.buffer import count_attempt_bytes
from kinetic.worker.launcher import launch_local_run

_SAMPLE_BATCH_COUNT = 4  # Batches of clips differ in size.
_STAGE_SECONDS, _ENGINE_SECONDS = 0.5, 2.0
_IDLE_SECONDS = (
    0.002  # A pass that follows a wait finds cold caches, and on a virtual machine takes up to twice as long.
)
_SAVED_BYTES_MAX = 16 << 20  # of the passes that await their gradient, which have left the cache as in a run
_FINAL_PROGRESS = 0.9999  # The learning rate is then near zero, so the repeated batches keep their gradients.
BATCH_MESSAGE_COUNT, SUM_MESSAGE_COUNT = 4, 2  # handled by a middle stage for each batch, and for each sum or weights

T = TypeVar("T")


class StageCost(Struct, frozen=True, kw_only=True):
    """Seconds and bytes of one call or message. Passes are those of one batch."""

    parameter_count: int  # with the head's
    forward_seconds: float
    backward_seconds: float = 0.0
    take_seconds: float  # of a gradient sum, at its replica
    merge_seconds: float  # of each part of a sum, at a relay
    add_seconds: float  # of a sum, at the leader
    step_seconds: float  # of the optimizer, with the encoding of the weights
    load_seconds: float  # of the weights, at a replica
    input_bytes: int
    output_bytes: int
    input_gradient_bytes: int
    output_gradient_bytes: int
    sum_bytes: int
    weights_bytes: int
    buffered_bytes: int  # of a batch that waits in a backlog
    saved_bytes: int  # of one that keeps its saved context, as it does while the buffer is under half full
    process_bytes: int  # the memory of a process that has built, run and stepped the stage


def measure_stages(job: Job, process_count: int) -> list[StageCost]:
    """Measure in as many processes as will share a machine, since they also share its caches and its cores' units."""
    with ExitStack() as stack, ThreadPoolExecutor(process_count) as pool:
        processes = [stack.enter_context(closing(UserProcess(job.import_paths))) for _ in range(process_count)]

        def call_all(function: Callable[[], T]) -> list[T]:
            return list(pool.map(lambda process: process.call_function(function), processes))

        call_all(partial(create_job_reducer, job.config))  # After their imports, they start at the same time.
        results = call_all(partial(_measure_chain, job))
    return [
        sorted(costs, key=lambda cost: cost.forward_seconds + cost.backward_seconds)[process_count // 2]
        for costs in zip(*results, strict=True)
    ]


def _measure_chain(job: Job) -> list[StageCost]:
    """Hold one stage at a time: pass the batches forward, and then time each stage with its true gradients."""
    plan, config, last_stage = job.plan, job.config, job.plan.stage_count - 1
    model = create_job_model(config, open_job_dataset(config), job.import_paths, job.model_profile, is_validated=True)
    # The built-in model's middle stages are alike.
    stages = list(range(plan.stage_count)) if config.model.factory else sorted({0, min(1, last_stage), last_stage})
    batches = list(map(plan.get_microbatch_ids, range(min(_SAMPLE_BATCH_COUNT, plan.batch_count))))
    payloads = [[b""] * len(batches)]
    for stage in stages[:-1]:
        payloads.append(_run_forward_passes(model, stage, batches, payloads[-1]))
    costs, gradients = {}, list[bytes]()
    for stage in reversed(stages):
        gc.collect()
        costs[stage], gradients = _measure_stage(job, model, stage, batches, payloads.pop(), gradients)
    return [costs.get(stage) or costs[1] for stage in range(plan.stage_count)]


def _run_forward_passes(model: Model, stage: int, batches: Sequence[range], payloads: Sequence[bytes]) -> list[bytes]:
    replica = model.create_stage(stage)
    weights = replica.load_weights(model.create_optimizer(stage, None).dump_weights())
    return [
        replica.forward(weights, ids, payload, accumulate=False, is_backlogged=True)[0]
        for ids, payload in zip(batches, payloads, strict=True)
    ]


def _measure_stage(
    job: Job, model: Model, stage: int, batches: Sequence[range], payloads: Sequence[bytes], gradients: Sequence[bytes]
) -> tuple[StageCost, list[bytes]]:
    """Return the cost and the gradients of the inputs. The last stage has no `gradients` of its outputs."""
    replica, optimizer = model.create_stage(stage), model.create_optimizer(stage, None)
    reducer, settings, has_predictor = create_job_reducer(job.config), job.config.model, job.plan.has_predictor(stage)
    # Other programs change a thread's processor time less than its wall time.
    read_clock = time.thread_time if settings.device == "cpu" and settings.threads == 1 else time.perf_counter
    seconds, call_counts, is_remote = dict[str, float](), Counter[str](), job.plan.replica_count > 1

    def time_call(name: str, function: Callable[..., T], *args: Any, **kwargs: Any) -> T:
        if name in ("forward", "backward", "step") and (is_remote or job.plan.rule != "synthetic"):
            time.sleep(_IDLE_SECONDS)  # Such a worker waits in every step.
        started_at = read_clock()
        result = function(*args, **kwargs)
        seconds[name] = seconds.get(name, 0.0) + read_clock() - started_at
        call_counts[name] += 1
        return result

    weights_data, waiting, input_gradients = optimizer.dump_weights(), deque[tuple[int, Any]](), dict[int, bytes]()
    weights, buffered_bytes, output_bytes = replica.load_weights(weights_data), [], []
    for ids, payload in zip(batches, payloads, strict=True):
        output, saved_context = replica.forward(weights, ids, payload, accumulate=False, is_backlogged=True)
        buffered_bytes.append(count_attempt_bytes(payload, output, saved_context.nbytes))
        output_bytes.append(len(output) * bool(gradients))
    delay_steps = min(
        2 * (job.plan.stage_count - 1 - stage), _SAVED_BYTES_MAX // (buffered_bytes[0] + len(weights_data))
    )
    delay_steps, deadline, sums, saved_bytes = delay_steps * has_predictor, 0.0, b"", 0
    for step in itertools.count():
        if step == delay_steps + 1:  # The first calls allocate and compile.
            seconds, call_counts, deadline = {}, Counter(), time.monotonic() + _STAGE_SECONDS
        index = step % len(batches)
        if step > delay_steps + len(batches) and time.monotonic() > deadline:
            break
        weights = time_call("load", replica.load_weights, weights_data)
        output, saved_context = time_call(
            "forward",
            *(replica.forward, weights, batches[index], payloads[index]),
            accumulate=has_predictor or not gradients,
            is_backlogged=False,
        )
        waiting.append((index, saved_context))
        saved_bytes = max(saved_bytes, count_attempt_bytes(payloads[index], output, saved_context.nbytes))
        if len(waiting) > delay_steps:
            index, saved_context = waiting.popleft()
            if gradients:
                output = time_call("backward", replica.backward, saved_context, gradients[index], accumulate=True)
            input_gradients[index] = output
            if has_predictor:
                feedback = time_call("take", replica.take_feedback, is_remote=is_remote)
                time_call("add", optimizer.add_feedback, feedback, Arrival(1, delay_steps, delay_steps))
        sums = time_call("take", replica.take_update, is_remote=is_remote)
        if is_remote:
            time_call("merge", reducer.merge_sums, [sums] * 2, is_feedback=False)
        time_call("add", optimizer.add_update, sums)
        time_call("step", optimizer.apply_update, step, _FINAL_PROGRESS)
        weights_data = time_call("dump", optimizer.dump_weights)
    means = {name: total / call_counts[name] for name, total in seconds.items()}
    cost = StageCost(
        parameter_count=model.count_parameters(stage),
        forward_seconds=means["forward"],
        backward_seconds=means.get("backward", 0.0),
        take_seconds=means["take"],
        merge_seconds=means.get("merge", 0.0) / 2,
        add_seconds=means["add"],
        step_seconds=means["step"] + means["dump"],
        load_seconds=means["load"],
        input_bytes=round(statistics.mean(map(len, payloads))),
        output_bytes=round(statistics.mean(output_bytes)),
        input_gradient_bytes=round(statistics.mean(map(len, input_gradients.values()))),
        output_gradient_bytes=round(statistics.mean(map(len, gradients or [b""]))),
        sum_bytes=len(sums),
        weights_bytes=len(weights_data),
        buffered_bytes=round(statistics.mean(buffered_bytes)),
        saved_bytes=saved_bytes,
        process_bytes=1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
    )
    return cost, [input_gradients[index] for index in range(len(batches))]


def measure_handling_seconds(process_count: int) -> float:
    """Return the engine's processor time for one message, from a brief run of a chain with almost no arithmetic."""
    stage_count = max(3, process_count)
    overrides = [
        f"model.stages={stage_count}",
        "model.width=8",
        "data.microbatch_frames=8",
        "cluster.move_workers=false",
    ]
    config = load_config(None, [*overrides, "training.microbatches_per_step=1", "training.total_frames=100_000_000"])
    with (
        tempfile.TemporaryDirectory(prefix="kinetic-plan-") as directory,
        launch_local_run(config, Path(directory), [], None) as (run, check_health),
    ):
        while not (
            (record := run.read_commit_records().get(1)) and record.commit and record.commit.state.feedback_step
        ):
            check_health()
            time.sleep(0.1)
        process = psutil.Process(run.read_workers()[record.leader.worker_id].pid)
        samples: list[tuple[int, float, float]] = []
        deadline = time.monotonic() + _ENGINE_SECONDS
        while time.monotonic() < deadline or len(samples) < 2:
            check_health()
            time.sleep(0.01)
            if (current := run.read_commit_records()[1]).step > record.step:
                record = current
                samples.append((record.step, sum(process.cpu_times()[:2]), record.replicas[0].load.numerics_share))
    steps, seconds, numerics_shares = zip(*samples, strict=True)
    step_seconds: float = (seconds[-1] - seconds[0]) / (steps[-1] - steps[0]) * (1 - statistics.median(numerics_shares))
    return step_seconds / (BATCH_MESSAGE_COUNT + 3 * SUM_MESSAGE_COUNT)  # an update, a feedback sum and the weights
