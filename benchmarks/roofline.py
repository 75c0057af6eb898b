"""Measure how close a busy replica is to the core's matrix-product rate: `python -m benchmarks.roofline [GRID]`.

For each trial of the grid it prints one JSON line about the middle stages of a training run: the CPU time of one batch,
and the share of it that the workers spent outside the model and the optimizer. For comparison it times the numerics
alone. Those and the GEMM rate are measured in as many processes as the run has, so that they share caches and hardware
threads as the run's processes do.
"""

import argparse
import statistics
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.runner import run_trial
from benchmarks.trial import Trial, open_job, parse_grid
from kinetic.interfaces import Arrival

MEASUREMENT_S = 1.5
SAVED_CONTEXT_DEPTH = (
    32  # batches between a forward pass and its backward pass, so that the saved context leaves the cache
)
DEFAULT_GRIDS = (
    "system=synthetic stages=12 width=64 step_frames=64 total_frames=300000",
    "system=synthetic stages=12 width=64 step_frames=512",
    "system=synthetic stages=12 width=256 step_frames=512 microbatch_frames=512 total_frames=400000",
)


def measure_cpu_seconds(function: Callable[[], object]) -> float:
    """Return the mean CPU time of one call."""
    call_count, deadline, start_s = 0, time.monotonic() + MEASUREMENT_S, time.thread_time()
    while time.monotonic() < deadline:
        function()
        call_count += 1
    return (time.thread_time() - start_s) / call_count


def measure_gemm_rate(size: int = 1024) -> float:
    """Return the FLOP/s of a square float32 matrix product on one thread."""
    left, right, output = np.random.default_rng(0).standard_normal((3, size, size), np.float32)
    with threadpool_limits(1):
        return 2 * size**3 / measure_cpu_seconds(lambda: np.matmul(left, right, out=output))


def measure_numerics_seconds(trial: Trial) -> float:
    """Return the CPU time of the forward pass, the backward pass and the optimizer step of one batch at stage 1."""
    model, ids = open_job(msgspec.structs.replace(trial, stages=3))[0], range(trial.microbatches_per_step)
    stages = [model.create_stage(index) for index in range(3)]
    optimizers = [model.create_optimizer(index, None) for index in range(3)]
    payloads = [b""]
    for stage, optimizer in zip(stages, optimizers, strict=True):
        weights = stage.load_weights(optimizer.dump_weights())
        payloads.append(stage.forward(weights, ids, payloads[-1], accumulate=False, is_backlogged=False)[0])
    stage, optimizer, saved_contexts = stages[1], optimizers[1], deque()

    def train_batch() -> None:
        weights = stage.load_weights(optimizer.dump_weights())
        saved_contexts.append(stage.forward(weights, ids, payloads[1], accumulate=True, is_backlogged=False)[1])
        if len(saved_contexts) > SAVED_CONTEXT_DEPTH:
            stage.backward(saved_contexts.popleft(), payloads[3], accumulate=True)
            optimizer.add_feedback(
                stage.take_feedback(is_remote=False), Arrival(1, SAVED_CONTEXT_DEPTH, SAVED_CONTEXT_DEPTH)
            )
        optimizer.add_update(stage.take_update(is_remote=False))
        optimizer.apply_update(0, 0.9999)  # a learning rate near zero keeps the repeated batch from being overfitted

    with threadpool_limits(1):
        for _ in range(SAVED_CONTEXT_DEPTH):
            train_batch()
        return measure_cpu_seconds(train_batch)


def count_frame_flops(trial: Trial) -> int:
    """Return the matrix-product FLOPs of one frame at a middle stage under the synthetic rule (docs/performance.md)."""
    state = open_job(trial)[0].create_optimizer(1, None).dump_state()
    block_weight_count = state["model/blocks.1.down"].size
    head_weight_count = sum(state[f"predictor/{name}"].size for name in ("up", "down", "out"))
    return 10 * 2 * block_weight_count + 3 * 2 * head_weight_count


def measure_roofline(trial: Trial) -> dict[str, object]:
    result = run_trial(trial)
    if result.error:
        raise RuntimeError(result.error)
    with ProcessPoolExecutor(trial.process_count) as pool:
        gemm_rate = statistics.median(pool.map(measure_gemm_rate, [1024] * trial.process_count))
        numerics_s = statistics.median(pool.map(measure_numerics_seconds, [trial] * trial.process_count))
    replica_s = statistics.median(result.busy_fractions) * trial.step_frames / result.frames_per_second
    replica_rate = count_frame_flops(trial) * trial.step_frames / replica_s
    return {
        "stages": trial.stages,
        "width": trial.width,
        "batch_frames": trial.step_frames,
        "frames_per_second": round(result.frames_per_second),
        "held_out_loss": result.final_loss,
        "replica_ms": round(1000 * replica_s, 2),
        "busy_share": round(statistics.median(result.busy_fractions), 2),
        "non_numeric_share": round(1 - statistics.median(result.numerics_shares), 2),
        "first_stage_busy_share": round(result.busy_fractions[0], 2),
        "first_stage_non_numeric_share": round(1 - result.numerics_shares[0], 2),
        "isolated_numerics_ms": round(1000 * numerics_s, 2),
        "replica_gflops": round(replica_rate / 1e9, 1),
        "gemm_gflops": round(gemm_rate / 1e9, 1),
        "idle_machine_gemm_gflops": round(measure_gemm_rate() / 1e9, 1),
        "gemm_fraction": round(replica_rate / gemm_rate, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grids", nargs="*", default=DEFAULT_GRIDS, help="as for --grid of benchmarks.compare")
    for trial in [trial for grid in parser.parse_args().grids for trial in parse_grid(grid)]:
        if trial.system != "synthetic" or trial.replicas != 1 or trial.stages < 3 or trial.step_frames > 1024:
            parser.error(f"expected system=synthetic, replicas=1, stages >= 3 and step_frames <= 1024; got {trial}")
        print(msgspec.json.encode(measure_roofline(trial)).decode(), flush=True)


if __name__ == "__main__":
    main()
