"""Held-out evaluation, in the process that runs the job's factories."""

import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from kinetic.backends.models import select_evaluation_device
from kinetic.backends.probe_record import ModelChangedError, decode_any_probes
from kinetic.config import JobConfig
from kinetic.data.datasets import ShardDataset, validate_dataset
from kinetic.data.encoding import create_converter, has_other_class_names, read_encoding, restore_class_names
from kinetic.data.sample import DataSample, summarize_batch
from kinetic.errors import ConfigError, KineticError
from kinetic.interfaces import Batch, Dataset, Model, ModelProfile, Tensors
from kinetic.job.record import HeldOutSample, Job, create_job_model, is_held_out_untrained, open_job_dataset
from kinetic.job.run import select_parameters
from kinetic.learning.predictions import PredictionSummary

TRAINING_SAMPLE_MICROBATCHES = 32


class Evaluation(NamedTuple):
    metrics: dict[str, float]
    example_count: int  # frames, or clips


@contextmanager
def _convert_system_exit() -> Iterator[None]:
    """`SystemExit` would end the evaluating thread silently, or the command with the user's exit code."""
    try:
        yield
    except SystemExit as error:
        raise ConfigError(f"the model's or the data's code raised {error!r} during evaluation") from error


@contextmanager
def _use_threads(thread_count: int) -> Iterator[None]:
    """PyTorch's own setting also reaches its statically linked MKL."""
    with threadpool_limits(thread_count), ExitStack() as stack:
        if torch := sys.modules.get("torch"):
            stack.callback(torch.set_num_threads, torch.get_num_threads())
            torch.set_num_threads(thread_count)
        yield


class Evaluator:
    """Use one instance from one thread at a time."""

    @_convert_system_exit()
    def __init__(
        self,
        config: JobConfig,
        import_paths: list[str],
        profile: ModelProfile | None = None,
        class_names: list[str] | None = None,
        *,
        reads_initial_weights: bool = False,
    ) -> None:
        """`profile` is that of a job with the same model and data. The model is compared with it, and not validated.

        `class_names` are the model's, if the shards of `config` number their labels differently.
        """
        saved_parameters: Tensors | None = None
        if config.model.initial_weights and not reads_initial_weights:
            config, saved_parameters = replace(config, model=replace(config.model, initial_weights=None)), {}
        self._data_settings = replace(config.data, fingerprint=None)
        self._dataset, self._model = _create_model(
            config, select_evaluation_device(config.model), import_paths, profile, class_names, saved_parameters
        )

    @_convert_system_exit()
    def require_training_data(self, job: Job) -> None:
        """If the training split has changed, the held-out one may have examples that `job` trained on."""
        if not is_held_out_untrained(job, self._dataset, data := self._data_settings):
            remedy = "name the shards with --data to score them anyway" if data.path else "change only `validation`"
            raise ConfigError(
                f"the training data at {data.path or data.factory} differs from the data that was trained on, so its "
                f"held-out examples may have been trained on. Restore it, or {remedy}."
            )

    @_convert_system_exit()
    def has_held_out_data(self, sample: HeldOutSample) -> bool:
        """Return whether the examples of `sample` are unchanged."""
        data = DataSample([summarize_batch(batch) for batch in self._dataset.iterate_validation(sample.frame_limit)])
        return len(data.summaries) == len(sample.data.summaries) and all(data.list_matches(sample.data))

    @_convert_system_exit()
    def evaluate_parameters(
        self,
        parameters: Tensors,
        frame_limit: int | None = None,
        *,
        thread_count: int = 1,  # the workers may be using every core
        on_batch: Callable[[], None] = lambda: None,
        microbatch_count: int | None = None,  # selects the training microbatches just below this id instead
        sample_size: int = TRAINING_SAMPLE_MICROBATCHES,  # the number of those microbatches
        convert_batch: Callable[[Batch], Batch] | None = None,
        predictions: PredictionSummary | None = None,
    ) -> Evaluation:
        """`parameters` are the unsplit model's. `on_batch` may raise to cancel."""
        example_count, is_held_out = 0, microbatch_count is None

        def iterate_batches() -> Iterator[Batch]:
            nonlocal example_count
            ids = range(microbatch_count or 0)[-sample_size:]
            training_batches = (self._dataset.read_microbatches(range(index, index + 1)) for index in ids)
            for batch in self._dataset.iterate_validation(frame_limit) if is_held_out else training_batches:
                on_batch()
                example_count += len(batch.labels)
                yield convert_batch(batch) if convert_batch else batch

        with _use_threads(thread_count):
            metrics = self._model.evaluate(parameters, iterate_batches(), predictions)
        return Evaluation({name: float(value) for name, value in metrics.items()}, example_count)


def create_evaluator(config: JobConfig, import_paths: list[str]) -> Callable[[Tensors, int | None], dict[str, float]]:
    """Return a function of the unsplit model's parameters and a limit on the held-out frames."""
    evaluator = Evaluator(config, import_paths)
    return lambda parameters, frame_limit: evaluator.evaluate_parameters(parameters, frame_limit).metrics


def evaluate_model(job: Job, parameters: Tensors, data_directory: Path | None) -> dict[str, float]:
    """Return the held-out metrics of `job`'s model on the shards in `data_directory`, or else on the job's data."""
    evaluator, convert_batch = _open_evaluator(job, data_directory, None)
    if not data_directory:
        evaluator.require_training_data(job)
    return evaluator.evaluate_parameters(parameters, convert_batch=convert_batch).metrics


def is_model_changed(job: Job, parameters: Tensors, data_directory: Path | None) -> bool:
    """Return whether the probes of a new build differ from the job's."""
    if not decode_any_probes(job.model_profile):
        return False
    try:
        evaluator, convert_batch = _open_evaluator(job, data_directory, job.model_profile)
        evaluator.evaluate_parameters(parameters, 1, convert_batch=convert_batch)
    except KineticError as error:  # `evaluate_model` reports the others, unless only the job's profile has caused them.
        return isinstance(error, ModelChangedError)
    return False


def _open_evaluator(
    job: Job, data_directory: Path | None, profile: ModelProfile | None
) -> tuple[Evaluator, Callable[[Batch], Batch] | None]:
    """Also return the function that converts a batch of the shards to the job's encoding."""
    data, convert_batch, class_names = job.config.data, None, None
    if data_directory and data.factory:
        raise ConfigError(
            f"--data names shards, but this model was trained on data.factory={data.factory!r}; it is evaluated on the "
            "`validation` examples that the factory returns"
        )
    if data.path:  # A job of format version 1 or 2 has not recorded its encoding.
        encoding = restore_class_names(job.shard_encoding or read_encoding(Path(data.path)), Path(data.path))
        directory = data_directory or Path(data.path)
        convert_batch, data = create_converter(directory, encoding), replace(data, path=str(directory))
        if has_other_class_names(directory, encoding):
            class_names, data = encoding.class_names, replace(data, class_count=None)
    arguments = replace(job.config, data=data), job.import_paths, profile, class_names
    return Evaluator(*arguments, reads_initial_weights=bool(profile and job.has_initial_weights())), convert_batch


@_convert_system_exit()
def create_initial_parameters(config: JobConfig, import_paths: list[str], profile: ModelProfile) -> Tensors:
    """Return the unsplit model's parameters at the start of a new run."""
    _, model = _create_model(config, "cpu", import_paths, profile)
    return select_parameters(model.create_optimizer(stage, None).dump_state() for stage in range(model.stage_count))


def _create_model(
    config: JobConfig,
    device: str,
    import_paths: list[str],
    profile: ModelProfile | None,
    class_names: list[str] | None = None,
    saved_parameters: Tensors | None = None,
) -> tuple[Dataset, Model]:
    config = replace(config, model=replace(config.model, device=device), data=validate_dataset(config.data))
    dataset = open_job_dataset(config)
    if class_names and isinstance(dataset, ShardDataset):
        dataset.map_classes(class_names)
    return dataset, create_job_model(
        config,
        dataset,
        import_paths,
        profile,
        is_validated=profile is not None,
        is_trained=True,
        saved_parameters=saved_parameters,
    )
