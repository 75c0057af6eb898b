"""Runs quality experiments and appends one JSON line for each to a file.

    python -m benchmarks.quality.run --output results.jsonl 'task=depth delay=50,500 seed=0,1,2'

An argument is a grid of `key=value,value`. A key is a field of `Experiment`, or `training.NAME` or `predictor.NAME`.
"""

import argparse
import itertools
import json
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.quality.harness import Chain, get_lagging_stage, parse_delay
from benchmarks.quality.parallel import Replica
from benchmarks.quality.tasks import open_task
from kinetic.backends.models import create_model
from kinetic.errors import DivergenceError, NonFiniteError
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings, resolve_optimizer

EVALUATION_COUNT = 36
CURVE_FRAMES = 4096


class Experiment(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    task: str = "depth"
    stages: int = 48
    width: int = 32
    rows: int = 128  # of a microbatch
    microbatches: int = 1  # of a step
    stale_microbatches: int = 0  # those of a step that use the previous weights
    steps: int = 36000
    delay: str = "0"
    seed: int = 0
    cores: int = 1  # processes that share the microbatches of a step
    evaluations: int = EVALUATION_COUNT
    interim: bool = True  # whether the stage before a lagging one sends interim gradients
    training: TrainingSettings = TrainingSettings()
    predictor: PredictorSettings = PredictorSettings()


def expand_grid(text: str) -> list[dict[str, str]]:
    pairs = dict(pair.split("=") for pair in text.split())
    return [dict(zip(pairs, row, strict=True)) for row in itertools.product(*(v.split(",") for v in pairs.values()))]


def convert_options(options: dict[str, str]) -> Experiment:
    tree: dict[str, Any] = {"training": {"seed": options.get("seed", 0)}, "predictor": {}}
    for key, value in options.items():
        table, _, name = key.rpartition(".")
        (tree[table] if table else tree)[name] = value.split("/") if name == "betas" else value
    return msgspec.convert(tree, Experiment, strict=False)


def run_experiment(options: dict[str, str], speech_path: str | None) -> dict[str, Any]:
    experiment, start_seconds = convert_options(options), time.process_time()
    with threadpool_limits(1):
        result = train_chain(experiment, speech_path)
    return {"options": options, **result, "cpu_seconds": round(time.process_time() - start_seconds)}


def train_chain(experiment: Experiment, speech_path: str | None) -> dict[str, Any]:
    dataset = open_task(
        experiment.task, speech_path, experiment.seed, experiment.rows, experiment.steps * experiment.microbatches
    )
    shape = ModelSettings(stages=experiment.stages, width=experiment.width)
    training = replace(experiment.training, microbatches_per_step=experiment.microbatches)
    model = create_model(shape, resolve_optimizer(shape, training, experiment.rows), experiment.predictor, dataset)
    lagging_stage = get_lagging_stage(experiment.delay, experiment.stages)
    interim_stage = lagging_stage - 1 if lagging_stage and experiment.interim else None
    get_delay = parse_delay(experiment.delay, experiment.stages, experiment.steps)
    chain = Chain(
        model,
        experiment.steps,
        get_delay,
        interim_stage,
        microbatch_count=experiment.microbatches,
        stale_count=experiment.stale_microbatches,
    )
    replica = Replica(chain, experiment.cores)
    runner, sample = chain if experiment.cores == 1 else replica, list(dataset.iterate_validation(CURVE_FRAMES))

    def run_steps() -> dict[str, Any]:
        result: dict[str, Any] = {"curve": [], "failure": None}
        while chain.step < experiment.steps and not result["failure"]:
            try:
                runner.run_step()
            except (DivergenceError, NonFiniteError) as error:
                if runner is replica:
                    raise
                result["failure"] = [chain.step, str(error)]
            if chain.step % max(1, experiment.steps // experiment.evaluations) == 0:
                result["curve"].append([chain.step, round(model.evaluate(runner.get_parameters(), sample)["loss"], 4)])
        return result | model.evaluate(runner.get_parameters(), dataset.iterate_validation())

    return replica.run_everywhere(run_steps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grids", nargs="+")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--speech", help="shard directory of the speech task")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    experiments = [options for grid in arguments.grids for options in expand_grid(grid)]
    for options in experiments:
        convert_options(options)
    with ProcessPoolExecutor(arguments.processes) as pool:
        for future in as_completed([pool.submit(run_experiment, options, arguments.speech) for options in experiments]):
            result = future.result()
            with arguments.output.open("a") as file:
                file.write(json.dumps(result) + "\n")
            description = " ".join(f"{key}={value}" for key, value in result["options"].items())
            print(f"{description}: {result['loss']:.3f}", result["failure"] or "", flush=True)


if __name__ == "__main__":
    main()
