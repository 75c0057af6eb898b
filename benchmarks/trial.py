"""The settings and the result of one timed training run, and the parts of a run that all systems share."""

import contextlib
import itertools
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.lag import DEFAULT_PERIOD_S, LagMethod
from benchmarks.schedules import MACHINE_SCHEDULE_NAMES, Slot, build_schedule
from kinetic.backends.models import create_model
from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError
from kinetic.interfaces import Dataset, Model, Tensors
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
KINETIC_RULES = ("synthetic", "backprop", "delayed")
TRIAL_TIMEOUT_S = 600.0
RESULT_NAME = "result.json"

Snapshot = tuple[float, Tensors]  # seconds since the start, and the whole model's parameters


class Trial(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`single_process`, `data_parallel` and `diloco` hold the whole model in each process, the others a stage."""

    system: Literal["synthetic", "backprop", "delayed", "pipeline", "data_parallel", "diloco", "single_process"]
    stages: int = 24
    replicas: int = 1
    spares: int = 0  # further machines, each with a core of its own
    uses_etcd: bool = False  # see `benchmarks.etcd_trial`
    width: int = 64
    microbatch_frames: int = 64
    step_frames: int = 512  # frames in one optimizer step, summed over the replicas
    learning_rate: float = 2e-3
    total_frames: int = 2_000_000
    seed: int = 0  # of the weights, the data order and the lag schedule
    lag: str = "none"
    lag_method: LagMethod = "signals"
    lag_period_s: float = DEFAULT_PERIOD_S
    data_path: str | None = None
    snapshot_count: int = 40  # points of the held-out loss curve
    pipeline_schedule: str = "GPipe"  # a name that torch.distributed.pipelining.schedules.get_schedule_class accepts
    is_compiled: bool = False  # apply torch.compile to the PyTorch model
    is_sharded: bool = True  # see `benchmarks.torch_model.FlatOptimizer`
    output_rate_factor: float = 1.0  # on a PyTorch peer's learning rate of the output layer
    sync_steps: int = 8  # this and the next three configure `benchmarks.diloco_trial`
    outer_learning_rate: float = 0.7
    outer_momentum: float = 0.9
    join_timeout_s: float = 1.0
    overrides: dict[str, Any] = {}  # job settings such as limits.max_staleness_steps; PyTorch reads only training.*

    def __post_init__(self) -> None:
        build_schedule(self.lag, self.stages, self.replicas, 0, self.seed)
        if self.lag in (*MACHINE_SCHEDULE_NAMES, "field") and not self.uses_etcd:
            raise ValueError(f"lag={self.lag} needs uses_etcd=true")
        if self.uses_etcd and self.system not in KINETIC_RULES:
            raise ValueError(f"uses_etcd=true needs a rule of Kinetic, not system={self.system}")
        if self.step_frames % self.microbatch_frames:
            raise ValueError(f"step_frames {self.step_frames} is not a multiple of {self.microbatch_frames}")

    @property
    def process_count(self) -> int:
        return 1 if self.system == "single_process" else self.stages * self.replicas

    @property
    def microbatches_per_step(self) -> int:
        return self.step_frames // self.microbatch_frames


class Placement(msgspec.Struct, frozen=True):
    """One machine's part in a trial on a cluster."""

    rank: int  # `Trial.process_count` on the observer, which does not train
    observer_host: str
    port: int  # of PyTorch's key-value store on the observer
    store: str  # the URL of a Kinetic job that does not exist yet
    credentials: str


class Result(msgspec.Struct, omit_defaults=True):
    trial: Trial
    label: str = ""
    error: str | None = None  # a failed run or audit; such a result has no figures
    duration_s: float = 0.0
    frame_count: int = 0
    curve: list[tuple[float, float]] = []  # (seconds since the start, held-out loss)
    busy_fractions: list[float] = []  # for each stage, its replicas' mean CPU time divided by the wall time
    numerics_shares: list[float] = []  # for each stage of Kinetic, the median of `ProcessLoad.numerics_share`
    metrics: dict[str, float] = {}

    @property
    def frames_per_second(self) -> float:
        return self.frame_count / self.duration_s

    @property
    def final_loss(self) -> float:
        return self.curve[-1][1]

    def compute_time_to_loss(self, target_loss: float) -> float:
        """Return when the linearly interpolated curve first reaches `target_loss`, or infinity."""
        for (start_s, start_loss), (end_s, end_loss) in itertools.pairwise(self.curve[:1] + self.curve):
            if end_loss <= target_loss:
                fraction = (start_loss - target_loss) / (start_loss - end_loss) if start_loss > target_loss else 0.0
                return start_s + fraction * (end_s - start_s)
        return float("inf")


def parse_grid(text: str) -> list[Trial]:
    """Return the product of `key=value,value ...`. A dotted key is a job setting. The last of equal keys wins."""
    items = (item.partition("=") for item in text.split())
    choices = {key: re.split(r",(?![^\[]*\])", values) for key, _, values in items}  # [0,0.9] is one value
    trials = []
    for values in itertools.product(*choices.values()):
        fields: dict[str, Any] = dict(zip(choices, values, strict=True))
        try:
            overrides = {key: msgspec.json.decode(fields.pop(key)) for key in choices if "." in key}
            trials.append(msgspec.convert(fields | {"overrides": overrides}, Trial, strict=False))
        except msgspec.DecodeError as error:
            raise ConfigError(f"invalid trial {text!r}: {error}") from error
    return trials


def build_job(trial: Trial) -> dict[str, dict[str, Any]]:
    """Return the tables of the trial's job file."""
    job: dict[str, dict[str, Any]] = {
        "model": {"stages": trial.stages, "width": trial.width},
        "data": {"microbatch_frames": trial.microbatch_frames} | ({"path": trial.data_path} if trial.data_path else {}),
        "training": {
            "total_frames": trial.total_frames,
            "microbatches_per_step": trial.microbatches_per_step,
            "learning_rate": trial.learning_rate,
            "seed": trial.seed,
            "rule": trial.system if trial.system in KINETIC_RULES else "backprop",
        },
        "cluster": {"replicas": trial.replicas},
    }
    if trial.spares and not trial.uses_etcd:
        job["cluster"]["spares"] = trial.spares
    for key, value in trial.overrides.items():
        table, _, name = key.partition(".")
        job.setdefault(table, {})[name] = value
    return job


def open_job(trial: Trial) -> tuple[Model, Dataset, TrainingSettings]:
    """Return Kinetic's model, which supplies the initial weights and the evaluation for every system."""
    job = build_job(trial)
    training = msgspec.convert(job["training"], TrainingSettings)
    data = msgspec.convert(job["data"], DataSettings)
    dataset = open_dataset(data, seed=trial.seed, total_frames=trial.total_frames, epochs=None)
    predictor = msgspec.convert(job.get("predictor", {}), PredictorSettings)
    return create_model(msgspec.convert(job["model"], ModelSettings), training, predictor, dataset), dataset, training


def split_cores(trial: Trial) -> tuple[list[int], list[int]]:
    """Return one core for each process of the system, and the other cores for the injector and the observer."""
    cores, count = sorted(os.sched_getaffinity(0)), trial.process_count + trial.spares
    return cores[:count], cores[count:] or cores


@contextlib.contextmanager
def run_injector(trial: Trial, pids: Mapping[Slot, int], start_time: float) -> Iterator[None]:
    """Apply the trial's lag schedule from a separate process while the context is open."""
    command = [sys.executable, "-m", "benchmarks.lag", trial.lag]
    command += [f"{stage}:{replica}:{pid}" for (stage, replica), pid in pids.items()]
    command += [f"--stages={trial.stages}", f"--replicas={trial.replicas}", f"--seed={trial.seed}"]
    command += [f"--method={trial.lag_method}"]
    command += [f"--start-time={start_time}", f"--duration-s={TRIAL_TIMEOUT_S}", f"--period-s={trial.lag_period_s}"]
    with subprocess.Popen(command, cwd=REPOSITORY_ROOT) as injector:
        try:
            with contextlib.suppress(ProcessLookupError):  # with an empty schedule it exits at once
                os.sched_setaffinity(injector.pid, split_cores(trial)[1])
            yield
            if injector.poll():
                raise RuntimeError(f"the lag injector exited with status {injector.returncode}")
        finally:
            injector.terminate()


def evaluate_snapshots(trial: Trial, snapshots: Sequence[Snapshot]) -> list[tuple[float, float]]:
    """Return (time, loss on the whole held-out set) for each (time, parameters). Call it after the timed run."""
    model, dataset, _ = open_job(trial)
    batches = list(dataset.iterate_validation())
    thread_count = (
        1 if "model.factory" in trial.overrides else len(os.sched_getaffinity(0))
    )  # it has one set of modules
    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as pool:
        losses = pool.map(lambda snapshot: model.evaluate(snapshot[1], batches)["loss"], snapshots)
        return [(round(time_s, 3), round(loss, 4)) for (time_s, _), loss in zip(snapshots, losses, strict=True)]


def summarize_step_times(durations_s: np.ndarray) -> dict[str, float]:
    """`slowest_ms` is the mean of the slowest 1% of the steps, and `stall_s` the slowest."""
    ordered = np.sort(durations_s) if len(durations_s) else np.zeros(1)
    slowest_s = ordered[-max(1, len(ordered) // 100) :].mean()
    values = {"step_ms": 1000 * np.median(ordered), "slowest_ms": 1000 * slowest_s, "stall_s": ordered[-1]}
    return {name: round(float(value), 3) for name, value in values.items()}


def compute_step_metrics(steps: np.ndarray) -> dict[str, float]:
    """`steps` is from `worker_hooks.read_steps`. The job's last step waits for all feedback, and is left out.

    A step lasts until its stage first exceeds its highest step so far, so it includes the repetition of lost steps.
    `gap_s` does not: it is the longest time without any step at the middle stage, whose leader some schedules stop.
    """
    stages = [steps[steps["stage"] == stage] for stage in range(steps["stage"].max() + 1)]
    stages = [items[items["step"] < items["step"].max()] for items in stages]
    durations_s = [np.diff(items["time"][np.unique(items["step"], return_index=True)[1]]) for items in stages]
    gap_s = np.diff(stages[len(stages) // 2]["time"]).max(initial=0.0)
    return summarize_step_times(np.concatenate(durations_s)) | {"gap_s": round(float(gap_s), 3)}


def run_trial_process(run_trial: Callable[..., Result | None]) -> None:
    """The entry point of a trial's module, whose arguments are TRIAL_JSON DIRECTORY [PLACEMENT_JSON]."""
    trial, directory = msgspec.json.decode(sys.argv[1], type=Trial), Path(sys.argv[2])
    placements = [msgspec.json.decode(text, type=Placement) for text in sys.argv[3:]]
    if result := run_trial(trial, directory, *placements):
        (directory / RESULT_NAME).write_bytes(msgspec.json.encode(result))
