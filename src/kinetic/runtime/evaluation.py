"""Held-out evaluation in a client process."""

from collections.abc import Callable

from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from kinetic.config import JobConfig
from kinetic.data.datasets import validate_dataset
from kinetic.interfaces import Tensors
from kinetic.runtime.job import create_job_model, open_job_dataset


def create_evaluator(config: JobConfig, import_paths: list[str]) -> Callable[[Tensors, int | None], dict[str, float]]:
    """Return a function of the unsplit model's parameters and a limit on the held-out frames."""
    config = replace(
        config, model=replace(config.model, initial_weights=None, device="cpu"), data=validate_dataset(config.data)
    )
    dataset = open_job_dataset(config)
    model = create_job_model(config, dataset, import_paths)

    def evaluate_parameters(parameters: Tensors, frame_limit: int | None) -> dict[str, float]:
        with threadpool_limits(1):  # the workers may be using every core
            return model.evaluate(parameters, dataset.iterate_validation(frame_limit))

    return evaluate_parameters
