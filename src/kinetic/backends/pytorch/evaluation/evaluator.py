"""Held-out evaluation of a whole pipeline."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from kinetic.backends.pytorch.building.factory import load_tensors, report_user_errors
from kinetic.backends.pytorch.evaluation.metrics import MetricTotals
from kinetic.backends.pytorch.evaluation.model_metrics import ModelMetrics
from kinetic.backends.pytorch.losses.ctc import CtcMask
from kinetic.backends.pytorch.losses.reference_rows import DenominatorMeter
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import Targets, convert_outputs, move_outputs
from kinetic.backends.pytorch.passes.named_inputs import convert_first_inputs, copy_named_inputs
from kinetic.backends.pytorch.pipeline import Pipeline, get_unsplit_model
from kinetic.backends.pytorch.validation.dry_run import run_chain, use_device
from kinetic.backends.pytorch.validation.probe import disable_compilation, use_evaluation_mode
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.errors import DataError
from kinetic.interfaces import Batch, Dataset
from kinetic.learning.layout import Array
from kinetic.learning.predictions import PredictionSummary

_TOTAL_RISE_MIN, _TERM_RISE_MIN = 0.02, 0.5  # fractions of the whole loss, and of its terms other than CTC


class PipelineEvaluator:
    """Evaluates any number of weight sets in one `pipeline`."""

    def __init__(
        self, pipeline: Pipeline, chain: ChainProfile, dataset: Dataset, devices: Sequence[torch.device]
    ) -> None:
        self.pipeline, self._loss, self._dataset, self._devices = pipeline, Loss(pipeline, chain), dataset, devices
        self._chain, self._training_batch = chain, dataset.read_microbatches(range(1))

    def evaluate_parameters(
        self, parameters: Mapping[str, Array], batches: Iterable[Batch], predictions: PredictionSummary | None = None
    ) -> dict[str, float]:
        pipeline = self.pipeline
        self._load_parameters(parameters)
        self._loss = Loss(pipeline, self._chain)  # It keeps class weights, which may be among the parameters.
        meter = DenominatorMeter(self._loss, self._dataset, self._devices[-1])
        totals = MetricTotals(pipeline, self._loss, meter, self._dataset, predictions)
        model_metrics = ModelMetrics(pipeline, self._devices[-1])
        modules = [get_unsplit_model(pipeline), *pipeline.stages, self._loss.module]
        with use_evaluation_mode(modules), use_device(self._devices[-1]):
            batches = list(batches) if predictions else batches
            for batch in batches:
                totals.add_batch(*self._run_stages(batch), batch)
                model_metrics.add_batch(batch)
            if not (metrics := totals.compute_means()):
                raise DataError("the held-out set has no labels")
            if (
                predictions
                and predictions.has_constant_transcripts
                and self._is_ctc_auxiliary(list(batches), metrics["loss"])
            ):
                predictions.clear_transcripts()
        return metrics | model_metrics.compute_means()

    def _load_parameters(self, parameters: Mapping[str, Array]) -> None:
        """As in plain PyTorch, a training pass precedes the evaluation: a layer may keep a cache until its next one."""
        pipeline, tensors = self.pipeline, {name: torch.tensor(values) for name, values in parameters.items()}
        load_tensors(pipeline, tensors, "the checkpoint")
        for module, device in zip(pipeline.stages, self._devices, strict=True):
            module.to(device)
        with disable_compilation():
            run_chain(pipeline, self._training_batch, self._devices, has_backward=False)
        load_tensors(pipeline, tensors, "the checkpoint")

    def _is_ctc_auxiliary(self, batches: list[Batch], mean_loss: float) -> bool:
        """Return whether the loss's other terms rise with other clips' features, unlike a regularizer."""
        matched_loss = self._measure_other_terms(batches)
        rise = self._measure_other_terms(map(_replace_features, batches, batches[1:] + batches[:1])) - matched_loss
        return not rise <= min(_TOTAL_RISE_MIN * abs(mean_loss), _TERM_RISE_MIN * abs(matched_loss))

    def _measure_other_terms(self, batches: Iterable[Batch]) -> float:
        """Return the mean loss without its CTC terms."""
        loss_sum = label_count = 0.0
        for outputs, targets in map(self._run_stages, batches):
            with CtcMask():
                loss_sum += self._loss.compute_sum(outputs, targets).item()
            label_count += targets.label_count
        return loss_sum / label_count

    def _run_stages(self, batch: Batch) -> tuple[list[Tensor], Targets]:
        first_stage, pass_lengths = self.pipeline.stages[0], self.pipeline.pass_lengths
        values, targets = convert_first_inputs(first_stage, batch, self._devices[0], pass_lengths=pass_lengths)
        targets = self._loss.prepare_targets(targets, self._devices[-1])
        for stage, (module, device) in enumerate(zip(self.pipeline.stages, self._devices, strict=True)):
            if len(set(self._devices)) > 1:  # stages may share a frozen parameter
                module.to(device)
            named_inputs = copy_named_inputs(self._loss.profile.input_names[stage], targets, device)
            with report_user_errors(f"stage {stage}, during evaluation,", batch), use_device(device):
                values = convert_outputs(module(*move_outputs(values, device), **named_inputs))
        return values, targets


def _replace_features(batch: Batch, source: Batch) -> Batch:
    """Return `batch` with the frames of `source`, repeated as needed. Its shape and padding are unchanged."""
    result = replace(batch, features=batch.features.copy())
    (frames, is_valid), (source_frames, is_source_valid) = _view_frames(result), _view_frames(source)
    frames[is_valid] = np.resize(source_frames[is_source_valid], frames[is_valid].shape)
    return result


def _view_frames(batch: Batch) -> tuple[Array, NDArray[np.bool_]]:
    """Return the features as (clips, time, ...), and the mask of the frames that are not padding."""
    frames = np.moveaxis(batch.features, batch.time_axis, 1)
    lengths = np.full(len(frames), frames.shape[1]) if batch.lengths is None else batch.lengths
    return frames, np.arange(frames.shape[1]) < lengths[:, None]
