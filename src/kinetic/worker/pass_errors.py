"""Names the stage and the examples on which a pass has failed. A batch has no names, so it is read again."""

from collections.abc import Callable
from typing import Any, TypeVar

from kinetic.data.descriptions import describe_microbatches
from kinetic.errors import DataError, DeviceError, NonFiniteInputError
from kinetic.interfaces import Dataset, StageModel

T = TypeVar("T")


def call_stage_job(stage: int, function: Callable[[], T]) -> T:
    """A process runs the passes and steps of several stages, so an exception gets the attribute `failed_stage`."""
    try:
        return function()
    except Exception as error:
        vars(error)["failed_stage"] = stage
        raise


class ReportingStage:
    """A `StageModel` that adds a note to each exception of the passes of `stage`."""

    def __init__(self, stage: StageModel, dataset: Dataset) -> None:
        self._stage, self._dataset = stage, dataset

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stage, name)

    def forward(self, weights: Any, ids: range, payload: bytes, **options: bool) -> Any:
        try:
            return self._stage.forward(weights, ids, payload, **options)
        except Exception as error:
            self._add_note(error, "forward", ids)
            raise

    def backward(self, saved_context: Any, gradient: bytes, **options: bool) -> bytes:
        try:
            return self._stage.backward(saved_context, gradient, **options)
        except Exception as error:
            self._add_note(error, "backward", saved_context.ids)
            raise

    def _add_note(self, error: Exception, direction: str, ids: range) -> None:
        """An error of the data set names its example, and one of the machine restarts the worker."""
        if not isinstance(error, DataError | NonFiniteInputError | MemoryError | DeviceError):
            error.add_note(f"It occurred in the {direction} pass of {describe_microbatches(self._dataset, ids)}.")
