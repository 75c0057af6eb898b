"""Print the limits of one middle stage on one core, as one JSON line.

python -m benchmarks.real_models.roofline spoken-digits.tar deep_conformer
"""

import argparse
import json
import statistics
import time
from collections import defaultdict
from collections.abc import Callable

import torch
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils.flop_counter import FlopCounterMode

from benchmarks.real_models.plain import PlainModel
from benchmarks.real_models.tasks import add_job_arguments, prepare_job
from kinetic.backends.pytorch.model import PytorchModel
from kinetic.backends.pytorch.passes.boundary import decode_payload

REPEAT_COUNT = 50
GEMM_SIZE = 1024


def measure_milliseconds(functions: dict[str, Callable[[], object]]) -> dict[str, float]:
    """Return the median processor time of each function. They alternate, so that all meet the same load."""
    durations = defaultdict(list)
    for _ in range(REPEAT_COUNT):
        for name, function in functions.items():
            start_seconds = time.process_time()
            function()
            durations[name].append(1000 * (time.process_time() - start_seconds))
    return {name: statistics.median(values) for name, values in durations.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_job_arguments(parser)
    config = prepare_job(parser.parse_args())
    torch.set_num_threads(1)
    plain, matrix = PlainModel(config), torch.randn(GEMM_SIZE, GEMM_SIZE)
    model = PytorchModel(config.model, config.training, config.predictor, plain.dataset)
    stages = [model.create_stage(index) for index in range(model.stage_count)]
    weights = [
        stage.load_weights(model.create_optimizer(index, None).dump_weights()) for index, stage in enumerate(stages)
    ]

    def run_forward(index: int, payload: bytes, is_shedding: bool = False) -> tuple[bytes, object]:
        options = {"accumulate": True, "is_backlogged": False, "is_shedding": is_shedding}
        return stages[index].forward(weights[index], range(1), payload, **options)

    payload = run_forward(0, b"")[0]
    gradient = run_forward(-1, payload)[0]  # every boundary has the same shape
    inputs = decode_payload(payload, torch.device("cpu"))[0]

    def run_bare_passes() -> None:
        output = plain.stages[1](*inputs)[0]
        output.backward(torch.ones_like(output))

    def run_stage_passes(is_shedding: bool) -> None:
        stages[1].backward(run_forward(1, payload, is_shedding)[1], gradient, accumulate=True)

    with sdpa_kernel(SDPBackend.MATH), FlopCounterMode(display=False) as counter:  # it cannot count the CPU kernel
        run_bare_passes()
    result = measure_milliseconds(
        {
            "gemm_ms": lambda: matrix @ matrix,
            "bare_backpropagation_ms": run_bare_passes,
            "shedding_passes_ms": lambda: run_stage_passes(True),
            "all_passes_ms": lambda: run_stage_passes(False),
        }
    )
    flops_per_ms = 2 * GEMM_SIZE**3 / result.pop("gemm_ms")
    result |= {"gemm_gflops": flops_per_ms / 1e6, "backpropagation_gflop": counter.get_total_flops() / 1e9}
    print(json.dumps({name: round(value, 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
