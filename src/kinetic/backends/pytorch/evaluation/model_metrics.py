"""Held-out metrics that call the unsplit model themselves, as one that uses `generate` does."""

import torch

from kinetic.backends.pytorch.building.factory import report_user_errors
from kinetic.backends.pytorch.losses.batch_functions import list_batch_tensors, split_result, takes_model
from kinetic.backends.pytorch.passes.boundary import convert_batch
from kinetic.backends.pytorch.pipeline import Pipeline, get_unsplit_model
from kinetic.interfaces import Batch


class ModelMetrics:
    """The caller selects the evaluation mode."""

    def __init__(self, pipeline: Pipeline, device: torch.device) -> None:
        self._model, self._device = get_unsplit_model(pipeline), device
        self._functions = {name: function for name, function in pipeline.metrics.items() if takes_model(function)}
        self._totals = dict.fromkeys(self._functions, (0.0, 0.0))

    def add_batch(self, batch: Batch) -> None:
        for name, function in self._functions.items():
            (features,), targets = convert_batch(batch, self._device, pass_lengths=False)
            items = {key: values.to(self._device) for key, values in list_batch_tensors(targets).items()}
            items[getattr(self._model, "main_input_name", "features")] = features
            with report_user_errors(f"Pipeline.metrics[{name!r}]"):
                total, count = split_result(function(model=self._model.to(self._device), batch=items))
                self._totals[name] = self._totals[name][0] + float(total), self._totals[name][1] + count

    def compute_means(self) -> dict[str, float]:
        return {name: total / (count or 1) for name, (total, count) in self._totals.items()}
