"""The `Model` of the built-in dense chain."""

import math
from collections.abc import Iterable, Mapping
from functools import partial

import numpy as np
from safetensors import SafetensorError, safe_open

from kinetic import native
from kinetic.backends.dense import head
from kinetic.backends.dense.passes import Matrices, PassRunner
from kinetic.backends.dense.stage import DenseStage, create_layout, select_frames
from kinetic.errors import ConfigError, DataError
from kinetic.interfaces import Batch, Dataset, ModelProfile, Tensors
from kinetic.learning.divergence import select_scale_range
from kinetic.learning.layout import Array, Layout
from kinetic.learning.optimizer import FlatOptimizer, StageParameters, estimate_state_bytes
from kinetic.learning.predictions import PredictionSummary
from kinetic.learning.schedule import (
    compute_depth_rate_factor,
    compute_progress_scale,
    compute_readout_rate_max,
    get_output_rate_factor,
)
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.learning.soap import estimate_rotation_bytes

# A pass makes about 3 multiply-adds for each parameter and frame: 10 ms at 50 GFLOP/s. A step takes about 10 ns each.
_BRIEF_PRODUCT_MAX, _BRIEF_PARAMETER_COUNT_MAX = 80_000_000, 500_000
_BRIEF_SOAP_PARAMETER_COUNT_MAX = 50_000
_DEEP_STAGE_COUNT_MIN = 16  # At 6 stages, the rule of deep chains cost more time than it gained.


class DenseModel:
    """The built-in chain of `model.stages` residual blocks."""

    def __init__(
        self,
        model: ModelSettings,
        training: TrainingSettings,
        predictor: PredictorSettings,
        dataset: Dataset,
        *,
        reads_initial_weights: bool = True,
        target_variance: float | None = None,
    ) -> None:
        if model.stages is None:
            raise ConfigError("model.stages must be set for the built-in dense model.")
        self.stage_count, self._target_variance = model.stages, target_variance
        self._weights_path = model.initial_weights if reads_initial_weights else None
        self._model, self._training, self._predictor, self._dataset = model, training, predictor, dataset
        # Heads of two blocks, a slow average, and rates that rise along the chain (journal/deep-chains.md)
        is_synthetic_soap = training.rule == "synthetic" and training.optimizer == "soap"
        self._has_deep_rule = (
            is_synthetic_soap and model.initial_weights is None and model.stages >= _DEEP_STAGE_COUNT_MIN
        )

    @property
    def profile(self) -> ModelProfile:
        return ModelProfile(state_bytes=max(map(self._estimate_state_bytes, range(self.stage_count))))

    def count_parameters(self, stage: int) -> int:
        return self._create_layout(stage).size + self._create_head_layout(stage).size

    def is_brief(self, stage: int, frame_count: int) -> bool:
        parameter_count = self.count_parameters(stage)
        count_max = (
            _BRIEF_SOAP_PARAMETER_COUNT_MAX if self._training.optimizer == "soap" else _BRIEF_PARAMETER_COUNT_MAX
        )
        return parameter_count <= count_max and parameter_count * frame_count <= _BRIEF_PRODUCT_MAX

    def create_stage(self, stage: int) -> DenseStage:
        dataset = self._dataset if stage == 0 else None
        return DenseStage(
            self._create_layout(stage), self._create_head_layout(stage), dataset, self._training.wire_dtype
        )

    def release_initial_weights(self, stage: int) -> None:
        """It keeps none."""

    def create_optimizer(self, stage: int, state: Tensors | None) -> FlatOptimizer:
        layout, head_layout = self._create_layout(stage), self._create_head_layout(stage)
        rate_max = compute_readout_rate_max(self._training, self._model.width)
        depth_factor = compute_depth_rate_factor(stage, self.stage_count) if self._has_deep_rule else 1.0
        rate_factors = dict.fromkeys(layout.shapes, depth_factor)
        if self.stage_count > 1:
            rate_factors["output"] = get_output_rate_factor(self._training, rate_max)
        parameters = StageParameters(
            layout,
            head_layout,
            partial(self._create_weights, stage, layout),
            partial(head.create_head_weights, head_layout, self._training.seed),
            stage_count=self.stage_count,
            is_last=stage == self.stage_count - 1,
            has_random_weights=self._model.initial_weights is None,
            has_trained_weights=self._model.initial_weights is not None,
            is_held=self._model.initial_weights is not None,  # new heads and a new chain share their output matrix
            is_normalized=False,  # it raises this model's loss by up to 6% at long delays (journal/learning-trust.md)
            rate_factors=rate_factors,
            has_slow_average=self._has_deep_rule,
            head_rate_max=rate_max,
            loss_scale_range=select_scale_range(self._target_variance, has_own_loss=False),
            progress_scale=compute_progress_scale(self._dataset),
        )
        if state and head_layout.size:
            allows_widening = not self._predictor.hidden_width
            state = head.migrate_saved_head(state, head_layout, self._training.seed, allows_widening=allows_widening)
        return FlatOptimizer(parameters, self._training, self._predictor, state)

    def evaluate(
        self, parameters: Mapping[str, Array], batches: Iterable[Batch], predictions: PredictionSummary | None = None
    ) -> dict[str, float]:
        weights: dict[str, Array] = {}
        for layout in map(self._create_layout, range(self.stage_count)):
            weights |= layout.split_buffer(layout.join_tensors(parameters))
        blocks = [Matrices(weights[f"blocks.{i}.up"], weights[f"blocks.{i}.down"]) for i in range(self.stage_count)]
        blocks[-1] = blocks[-1]._replace(out=weights["output"], input=weights["input"])
        row_count, totals, runner = 0, {"loss": 0.0}, PassRunner(blocks[-1], allows_packing=False)
        for batch in map(select_frames, batches):
            if not len(batch.labels):
                continue
            x = memoryview(bytearray(len(batch.labels) * runner.activation_row_bytes))
            runner.project_features(weights["input"], batch.features, x)
            loss_sum = sum(runner.run_pass(block, x, labels=batch.labels, output=x) for block in blocks)
            x_WR = np.empty((self._model.width, len(batch.labels)), np.float32)
            native.decode_boundary(x_WR, x, x_WR.itemsize, 0)
            totals["loss"] += loss_sum
            if batch.labels.dtype.kind != "f":  # the normalization does not change a row's largest logit
                is_correct = (weights["output"] @ x_WR).argmax(axis=0) == batch.labels
                totals["accuracy"] = totals.get("accuracy", 0) + int(is_correct.sum())
            if predictions:
                predictions.add_outputs((weights["output"] @ x_WR).T, batch.labels)
                predictions.baselines.add_batch(batch, batch.labels, loss_sum / len(batch.labels))
            row_count += len(batch.labels)
        if not row_count:
            raise DataError("The held-out set has no frames.")
        return {name: total / row_count for name, total in totals.items()}

    def _estimate_state_bytes(self, stage: int) -> int:
        layouts = self._create_layout(stage), self._create_head_layout(stage)
        rotation_bytes = sum(map(estimate_rotation_bytes, layouts)) if self._training.optimizer == "soap" else 0
        return estimate_state_bytes(layouts[0], layouts[1].size) + rotation_bytes

    def _create_layout(self, stage: int) -> Layout:
        dataset = self._dataset
        return create_layout(stage, self.stage_count, self._model.width, dataset.feature_count, dataset.class_count)

    def _create_head_layout(self, stage: int) -> Layout:
        if self._training.rule != "synthetic" or stage == self.stage_count - 1:
            return Layout({})
        narrow_width = min(2 * self._model.width, head.NARROW_HIDDEN_WIDTH_MAX)
        hidden_width = self._predictor.hidden_width or max(narrow_width, head.select_hidden_width(self._model.width))
        return head.create_head_layout(
            self._model.width, hidden_width, self._dataset.class_count, has_second_block=self._has_deep_rule
        )

    def _create_weights(self, stage: int, layout: Layout) -> Array:
        if self._weights_path is not None:
            return layout.join_tensors(_read_tensors(self._weights_path, layout, self.stage_count))
        generator = np.random.default_rng((self._training.seed, stage, 0))
        gains = {"up": 1.4, "down": 0.5 / math.sqrt(self.stage_count), "input": 1.0, "output": head.OUTPUT_GAIN}
        tensors = {}
        for name, shape in layout.shapes.items():
            source = head.create_shared_generator(self._training.seed) if name == "output" else generator
            tensors[name] = head.draw_matrix(source, shape, gains[name.rpartition(".")[2]])
        tensors[f"blocks.{stage}.up"][:, -1] = 0
        return layout.join_tensors(tensors)


def _read_tensors(path: str, layout: Layout, stage_count: int) -> Tensors:
    try:
        with safe_open(path, framework="numpy") as file:
            names = set(file.keys())
            if f"blocks.{stage_count}.up" in names:
                raise DataError(f"model.initial_weights {path!r} has more blocks than model.stages = {stage_count}.")
            return {name: file.get_tensor(name) for name in layout.shapes if name in names}
    except (OSError, SafetensorError) as error:
        raise DataError(f"Cannot read model.initial_weights {path!r}: {error}") from error
