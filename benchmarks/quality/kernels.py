"""Times one middle stage on one core: python -m benchmarks.quality.kernels [WIDTHxROWS ...]

A cycle is what one replica that is also the leader does for a batch: load the weights, forward, predictor, the late
backward pass through an older version, and the step. Times are medians of thread CPU time.
"""

import statistics
import sys
import time
from collections import deque
from collections.abc import Callable
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.quality.tasks import open_task
from kinetic.backends.dense import head
from kinetic.backends.models import create_model
from kinetic.interfaces import Arrival
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings

CLASS_COUNT, DELAY_STEPS, REPEAT_COUNT = 30, 20, 120
VARIANTS: dict[str, dict[str, Any]] = {
    "default": {},
    "backlogged": {"is_backlogged": True},
    "float32": {"wire_dtype": "float32"},
    "backprop": {"rule": "backprop"},
}


def measure_seconds(function: Callable[[], object]) -> float:
    durations = []
    for _ in range(REPEAT_COUNT):
        start = time.thread_time()
        function()
        durations.append(time.thread_time() - start)
    return statistics.median(durations)


def measure_cycle(width: int, row_count: int, *, is_backlogged: bool = False, **training: Any) -> dict[str, float]:
    """Return the seconds of each phase."""
    dataset = open_task("generator", None, 0, row_count, 1)
    shape, predictor = ModelSettings(stages=3, width=width), PredictorSettings()
    model = create_model(shape, TrainingSettings(learning_rate=1e-5, **training), predictor, dataset)
    payloads, ids = [b""], range(1)
    for index in range(3):
        stage = model.create_stage(index)
        weights = stage.load_weights(model.create_optimizer(index, None).dump_weights())
        payloads.append(stage.forward(weights, ids, payloads[-1], accumulate=False, is_backlogged=False)[0])
    stage, optimizer = model.create_stage(1), model.create_optimizer(1, None)
    saved_contexts: deque[Any] = deque()
    samples = []
    for step in range(DELAY_STEPS + REPEAT_COUNT):
        times = [time.thread_time()]
        weights = stage.load_weights(optimizer.dump_weights())
        saved_contexts.append(stage.forward(weights, ids, payloads[1], accumulate=True, is_backlogged=is_backlogged)[1])
        times.append(time.thread_time())
        if step >= DELAY_STEPS:
            stage.backward(saved_contexts.popleft(), payloads[3], accumulate=True)
        times.append(time.thread_time())
        optimizer.add_feedback(stage.take_feedback(is_remote=False), Arrival(1, DELAY_STEPS, DELAY_STEPS))
        optimizer.add_update(stage.take_update(is_remote=False))
        optimizer.apply_update(step, 0.1)
        samples.append(np.diff([*times, time.thread_time()]))
    return dict(zip(("forward", "backward", "step"), np.median(samples[DELAY_STEPS:], axis=0), strict=True))


def report_shape(width: int, row_count: int, gemm_rate: float) -> None:
    layout = head.create_head_layout(width, head.select_hidden_width(width), CLASS_COUNT)
    totals = {}
    for name, options in VARIANTS.items():
        phases = measure_cycle(width, row_count, **options)
        totals[name] = sum(phases.values())
        columns = ", ".join(f"{phase} {seconds * 1e6:.0f}" for phase, seconds in phases.items())
        print(f"{width}x{row_count} {name}: {totals[name] * 1e6:.0f} us ({columns})")
    # The block takes 10 products of 2 * width^2 weights, of which 1 is recomputation; the head takes 3 passes.
    flops = 2 * row_count * (10 * 2 * width**2 + 3 * layout.size)
    print(f"{width}x{row_count} default: {flops / totals['default'] / gemm_rate:.0%} of the GEMM rate")


def main() -> None:
    threadpool_limits(1)
    for shape in sys.argv[1:] or ["64x64", "64x512", "256x512"]:
        matrix, product = np.ones((2, 768, 768), np.float32)
        gemm_rate = 2 * 768**3 / measure_seconds(lambda a=matrix, out=product: np.matmul(a, a, out=out))
        print(f"GEMM rate: {gemm_rate / 1e9:.0f} GFLOP/s")
        width, row_count = map(int, shape.split("x"))
        report_shape(width, row_count, gemm_rate)


if __name__ == "__main__":
    main()
