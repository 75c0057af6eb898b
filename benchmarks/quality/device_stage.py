"""Compares one large stage on a GPU with its bare passes: python -m benchmarks.quality.device_stage [FRAMES BATCHES]...

A step of the stage is serial here: forward and backward passes with their encoded activations, then the host optimizer.
The bare passes are a forward pass and the rule's two backward passes, on tensors that stay on the device.
"""

import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import torch

from benchmarks.quality.large_stage import WIDTH, build_stages
from benchmarks.quality.tasks import open_task
from kinetic.backends.models import create_model
from kinetic.interfaces import Arrival
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.learning.threads import set_thread_count
from kinetic.resources import count_cores

STEP_COUNT = 5


def measure_step(frame_count: int, batch_count: int) -> dict[str, float]:
    """Return the median seconds of each phase of a step."""
    settings = ModelSettings(factory="benchmarks.quality.large_stage:build_stages", device="cuda")
    dataset = open_task("depth", None, 0, frame_count, 1000)
    model, payloads = create_model(settings, TrainingSettings(learning_rate=1e-5), PredictorSettings(), dataset), [b""]
    for index in (0, 1, 2):
        stage = model.create_stage(index)
        weights = stage.load_weights(model.create_optimizer(index, None).dump_weights())
        payloads.append(stage.forward(weights, range(1), payloads[-1], accumulate=False, is_backlogged=True)[0])
    stage, optimizer = model.create_stage(1), model.create_optimizer(1, None)
    module, inputs = build_stages(1, 1)[1].cuda(), torch.randn(frame_count, WIDTH, device="cuda", requires_grad=True)
    seconds: dict[str, list[float]] = defaultdict(lambda: [0.0] * STEP_COUNT)

    def run_timed(name: str, function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        start = time.perf_counter()
        result = function(*arguments, **options)
        torch.cuda.synchronize()
        seconds[name][step] += time.perf_counter() - start
        return result

    def run_bare_passes() -> None:
        outputs = module(inputs)
        torch.autograd.grad(outputs, list(module.parameters()), outputs.detach(), retain_graph=True)
        torch.autograd.grad(outputs, [inputs, *module.parameters()], outputs.detach())

    for step in range(STEP_COUNT):
        weights = stage.load_weights(run_timed("optimizer", optimizer.dump_weights))
        for _ in range(batch_count):
            run_timed("bare", run_bare_passes)
            options = {"accumulate": True, "is_backlogged": False}
            saved_context = run_timed("forward", stage.forward, weights, range(1), payloads[1], **options)[1]
            run_timed("backward", stage.backward, saved_context, payloads[3], accumulate=True)
        run_timed(
            "optimizer",
            optimizer.add_feedback,
            run_timed("sums", stage.take_feedback, is_remote=True),
            Arrival(1, 4, 4),
        )
        run_timed("optimizer", optimizer.add_update, run_timed("sums", stage.take_update, is_remote=True))
        run_timed("optimizer", optimizer.apply_update, step, 0.3)
    return {name: statistics.median(values) for name, values in seconds.items()}


def main() -> None:
    torch.set_num_threads(1)
    set_thread_count(count_cores())
    numbers = [int(text) for text in sys.argv[1:]] or [4096, 8, 16384, 8]
    for frame_count, batch_count in zip(numbers[::2], numbers[1::2], strict=True):
        phases = measure_step(frame_count, batch_count)
        share = phases["bare"] / (sum(phases.values()) - phases["bare"])
        columns = ", ".join(f"{name} {1000 * value:.0f} ms" for name, value in phases.items())
        print(f"{batch_count} batches of {frame_count} frames: {share:.0%} of the bare rate ({columns})", flush=True)


if __name__ == "__main__":
    main()
