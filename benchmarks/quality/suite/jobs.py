"""Turns a task and its options into a job, and runs it."""

import tempfile
import tomllib
from pathlib import Path

import msgspec
from safetensors.numpy import save_file

from benchmarks.quality.suite.data import write_shards
from benchmarks.quality.suite.training import Measurements, evaluate_parameters, train_in_process, train_on_workers
from kinetic import api
from kinetic.errors import KineticError

Options = dict[str, str]
_PRETRAINING_OPTIONS = {"seed": "1000", "length": "3", "training.rule": "backprop"}


class Task(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    data: str
    learning_rate: float
    step_count: int
    step_frames: int = 128
    replicas: int = 1
    stages: int | None = None  # of the built-in chain
    model: str | None = None
    optimizer: str | None = None
    pretraining: str | None = None  # the task whose final weights are the initial ones


TASKS = msgspec.convert(tomllib.loads(Path(__file__).with_name("tasks.toml").read_text()), dict[str, Task])


def create_config(options: Options, directory: Path) -> api.JobConfig:
    task = TASKS[options["task"]]
    settings = {
        "data.path": directory / task.data,
        "data.unit": "clips" if task.model == "transformer" else "auto",
        "data.microbatch_frames": task.step_frames // task.replicas,
        "data.class_count": 128 if task.model == "transformer" else None,
        "cluster.replicas": task.replicas,
        "cluster.move_workers": "false" if "outage" in options.get("lag", "") else None,  # or standbys would end it
        "training.microbatches_per_step": task.replicas,
        "training.total_frames": task.step_frames * round(task.step_count * float(options.get("length", 1))),
        "training.learning_rate": task.learning_rate,
        "training.seed": options["seed"],
        "model.stages": task.stages,
        "model.width": task.stages and 32,
        "model.factory": task.model and "benchmarks.quality.suite.models:build_pipeline",
        "model.arguments.model": task.model,
        "model.arguments.optimizer": task.optimizer,
        "model.initial_weights": task.pretraining and directory / f"{task.pretraining}.safetensors",
    } | {key: value for key, value in options.items() if "." in key}
    return api.load_config(None, [f"{key}={value}" for key, value in settings.items() if value is not None])


def prepare_task(task: Task, archive_path: Path, directory: Path) -> None:
    write_shards(task.data, archive_path, directory / task.data)
    if task.pretraining and not (path := directory / f"{task.pretraining}.safetensors").exists():
        prepare_task(TASKS[task.pretraining], archive_path, directory)
        save_file(
            train_in_process(create_config({"task": task.pretraining} | _PRETRAINING_OPTIONS, directory), 0), path
        )


def run_job(options: Options, directory: Path) -> Measurements:
    """A job that stops with an error has an infinite loss."""
    config, measurements = create_config(options, directory), Measurements()
    try:
        if options["lag"].isdigit():
            parameters = train_in_process(config, int(options["lag"]))
        else:
            with tempfile.TemporaryDirectory(dir=directory) as name:
                parameters, measurements = train_on_workers(config, options["lag"], Path(name))
    except KineticError as error:
        print(f"{options}: {error}", flush=True)
        return {"loss": float("inf")}
    return measurements | {"loss": evaluate_parameters(config, parameters)}
