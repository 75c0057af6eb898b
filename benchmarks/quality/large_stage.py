"""Measures the memory and the host work of one large PyTorch stage: python -m benchmarks.quality.large_stage

The middle stage of three gets update, interim and feedback sums from 4 contributions each in every step, which is the
rule's most expensive case. Memory is the peak resident size above that of an idle process, in float32 copies of the
stage's trainable parameters.
"""

import argparse
import multiprocessing
import resource
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import psutil
import torch
from torch import nn

from benchmarks.quality.tasks import open_task
from kinetic.backends.models import create_model
from kinetic.backends.pytorch.passes.boundary import decode_gradients, encode_gradients
from kinetic.interfaces import Arrival, Model, ModelProfile
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings

WIDTH, LAYER_COUNT, ROW_COUNT, CONTRIBUTION_COUNT, STEP_COUNT = 1024, 20, 32, 4, 8


def build_stages(feature_count: int, class_count: int, width: int = WIDTH, stage_count: int = 3) -> list[nn.Module]:
    def build_layers() -> list[nn.Module]:
        return [item for _ in range(LAYER_COUNT) for item in (nn.Linear(width, width), nn.LayerNorm(width), nn.SiLU())]

    return [
        nn.Sequential(nn.Linear(feature_count, width), *build_layers()),
        *(nn.Sequential(*build_layers()) for _ in range(stage_count - 2)),
        nn.Sequential(*build_layers(), nn.Linear(width, class_count)),
    ]


def open_model(width: int, profile: ModelProfile | None) -> Model:
    torch.set_num_threads(1)
    settings = ModelSettings(factory="benchmarks.quality.large_stage:build_stages", arguments={"width": width})
    training, dataset = TrainingSettings(learning_rate=1e-5), open_task("depth", None, 0, ROW_COUNT, 1000)
    return create_model(settings, training, PredictorSettings(), dataset, profile, is_validated=profile is not None)


def create_messages(width: int) -> tuple[ModelProfile, bytes, bytes]:
    """Return the profile, and the middle stage's input and true gradient."""
    model, payloads = open_model(width, None), [b""]
    for index in range(3):
        stage = model.create_stage(index)
        weights = stage.load_weights(model.create_optimizer(index, None).dump_weights())
        payloads.append(stage.forward(weights, range(1), payloads[-1], accumulate=False, is_backlogged=True)[0])
    return model.profile, payloads[1], payloads[3]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-interim", action="store_true")
    parser.add_argument("--width", type=int, default=WIDTH)
    arguments = parser.parse_args()
    has_interim = not arguments.no_interim
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        profile, payload, gradient = pool.apply(create_messages, (arguments.width,))
    interim = encode_gradients(1.0, decode_gradients(gradient, torch.device("cpu"))[1], torch.bfloat16)
    idle_bytes, seconds = psutil.Process().memory_info().rss, defaultdict(lambda: [0.0] * STEP_COUNT)
    model = open_model(arguments.width, profile)
    stage, optimizer = model.create_stage(1), model.create_optimizer(1, None)

    def run_timed(name: str, function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        start = time.thread_time()
        result = function(*arguments, **options)
        seconds[name][step] += time.thread_time() - start
        return result

    for step in range(STEP_COUNT):
        weights = stage.load_weights(run_timed("step: dump_weights", optimizer.dump_weights))
        _, saved_context = run_timed(
            "pass: forward", stage.forward, weights, range(1), payload, accumulate=True, is_backlogged=False
        )
        if has_interim:
            run_timed("pass: interim", stage.backward, saved_context, interim, accumulate=True, is_interim=True)
        run_timed("pass: backward", stage.backward, saved_context, gradient, accumulate=True)
        for kind in ("update", *(["interim"] if has_interim else []), "feedback"):
            sums = run_timed(f"pass: take_{kind}", getattr(stage, f"take_{kind}"), is_remote=True)
            for _ in range(CONTRIBUTION_COUNT):
                arrival = () if kind == "update" else (Arrival(1, 8, 8),)
                run_timed(f"step: add_{kind}", getattr(optimizer, f"add_{kind}"), sums, *arrival)
            del sums
        run_timed("step: apply_update", optimizer.apply_update, 300 + step, 0.3)
    state = optimizer.dump_state()
    copy_bytes = sum(array.nbytes for name, array in state.items() if name.startswith("model/"))
    peak_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - idle_bytes
    medians = {name: statistics.median(values) for name, values in sorted(seconds.items())}
    print(*(f"{name}: {1000 * value:.0f} ms" for name, value in medians.items()), sep="\n")
    print(f"step: {1000 * sum(value for name, value in medians.items() if name.startswith('step')):.0f} ms in all")
    state_bytes = sum(array.nbytes for array in state.values())
    print(f"{copy_bytes // 4:,} parameters; peak memory {peak_bytes / copy_bytes:.1f} copies")
    print(f"saved state {state_bytes / copy_bytes:.1f} copies; saved context {saved_context.nbytes:,} bytes")


if __name__ == "__main__":
    main()
