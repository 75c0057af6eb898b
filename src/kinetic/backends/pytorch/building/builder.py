"""Builds the parts of a PyTorch model from the job's factory: its stages, their heads and their optimizers."""

import dataclasses
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils._pytree import tree_leaves

from kinetic.backends.pytorch.buffers.changes import BufferRule
from kinetic.backends.pytorch.buffers.extra_state import register_extra_states
from kinetic.backends.pytorch.buffers.policy import BufferPolicy
from kinetic.backends.pytorch.building.cached_modules import move_idle_layers_to_host
from kinetic.backends.pytorch.building.factory import (
    attach_loss,
    build_lazy_stages,
    call_factory,
    is_lazy,
    load_initial_weights,
    load_saved_parameters,
    name_stage_tensors,
)
from kinetic.backends.pytorch.building.naming import sort_names
from kinetic.backends.pytorch.building.parameters import create_layout
from kinetic.backends.pytorch.building.ties import connect_tied_stages, count_tied_outputs
from kinetic.backends.pytorch.heads.batch import BatchHead
from kinetic.backends.pytorch.heads.encoder import EncoderHead, EncoderHeadLoss, is_encoder_stage
from kinetic.backends.pytorch.heads.frame import FrameHead, compute_parameter_budget
from kinetic.backends.pytorch.heads.optional import MissingHead, OptionalHead
from kinetic.backends.pytorch.heads.selection import Head, load_fixed_tensors
from kinetic.backends.pytorch.losses.batch_functions import takes_batch
from kinetic.backends.pytorch.losses.sums import FrameHeadLoss, Loss
from kinetic.backends.pytorch.optimizers.factory import OptimizerOptions
from kinetic.backends.pytorch.optimizers.updater import TorchUpdater
from kinetic.backends.pytorch.passes.seeding import derive_seed, lock_generators, seed_generators
from kinetic.backends.pytorch.pipeline import HeadFactory, Pipeline, get_unsplit_model, split_sequential
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.backends.signature import StageSignature
from kinetic.errors import ConfigError
from kinetic.interfaces import Dataset, ModelProfile, Tensors
from kinetic.learning.layout import Array
from kinetic.learning.schedule import count_scheduled_microbatches
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings

_SETTING_COUNT_MAX = 32  # bounds the job record


@dataclasses.dataclass
class PipelineBuilder:
    """Validation completes `profile` and `signatures`."""

    model: ModelSettings
    training: TrainingSettings
    predictor: PredictorSettings
    dataset: Dataset
    profile: ModelProfile
    signatures: Sequence[StageSignature]
    replica_count: int
    saved_parameters: Tensors | None  # They replace the file `model.initial_weights`.

    @property
    def chain(self) -> ChainProfile:
        return msgspec.convert(self.profile.chain, ChainProfile)

    def update_chain(self, **fields: Any) -> None:
        self.profile = replace(self.profile, chain=msgspec.to_builtins(replace(self.chain, **fields)))

    def build_pipeline(self, seed: int, stages: Container[int] | None = None) -> Pipeline:
        """Return a model with the initial weights. It has at least `stages`, or all."""
        return self.complete_pipeline(self.call_factory(seed), seed, stages)

    def call_factory(self, seed: int) -> Pipeline:
        with seed_generators(self.training.seed, None):  # for the values that the module draws when it is imported
            return call_factory(self.model, self.dataset, seed, is_new=self.profile.chain is None)

    def complete_pipeline(self, pipeline: Pipeline, seed: int, stages: Container[int] | None = None) -> Pipeline:
        """Split or build the stages of a factory's result, and load the initial weights."""
        is_partial = is_lazy(pipeline) and stages is not None
        if isinstance(pipeline.stages, nn.Sequential):
            split = self.profile.split_indices or self.model.stages or 1
            pipeline = dataclasses.replace(pipeline, stages=split_sequential(pipeline.stages, split))
        elif is_lazy(pipeline):
            with lock_generators():
                pipeline = build_lazy_stages(pipeline, stages or range(len(pipeline.stages)), seed)
        for module in (get_unsplit_model(pipeline), pipeline.loss):
            if isinstance(module, nn.Module):
                register_extra_states(module)
        pipeline = connect_tied_stages(attach_loss(pipeline), [item.tensors for item in self.signatures])
        name_stage_tensors(get_unsplit_model(pipeline), pipeline.stages)
        move_idle_layers_to_host(get_unsplit_model(pipeline))
        if self.saved_parameters is not None:
            load_saved_parameters(pipeline, self.saved_parameters)
        elif self.model.initial_weights is not None:
            load_initial_weights(pipeline, self.model.initial_weights, is_partial=is_partial)
        return pipeline

    def name_tensors(self, pipeline: Pipeline) -> list[dict[str, list[str]]]:
        names = name_stage_tensors(get_unsplit_model(pipeline), pipeline.stages)
        return [sort_names(item, self._get_tensor_order(stage)) for stage, item in enumerate(names)]

    def _get_tensor_order(self, stage: int) -> Iterable[str]:
        return self.signatures[stage].tensors if stage < len(self.signatures) else ()

    def create_head(self, pipeline: Pipeline, stage: int, device: torch.device) -> Head | None:
        if self.training.rule != "synthetic" or stage == len(pipeline.stages) - 1:
            return None
        chain, seed = self.chain, self.training.seed
        pipeline = dataclasses.replace(pipeline, loss=pipeline.head_loss or pipeline.loss)
        order, tied_count = self._get_tensor_order(stage), count_tied_outputs(pipeline.stages[stage])
        create_head = partial(
            Head if pipeline.create_head else OptionalHead, device=device, order=order, tied_count=tied_count
        )
        options: dict[str, Any] = {
            "hidden_width": self.predictor.hidden_width,
            "parameter_budget": chain.head_budgets[stage]
            if chain.head_budgets
            else compute_parameter_budget(pipeline.stages[stage]),
            "seed": seed,
        }
        with seed_generators(derive_seed(seed, stage), None):
            if pipeline.create_head is not None:
                module = _call_head_factory(pipeline.create_head, stage, get_unsplit_model(pipeline))
                load_fixed_tensors(module, self.saved_parameters or {})
                return create_head(module, Loss(pipeline, chain))
            if is_encoder_stage(chain, stage):
                return create_head(EncoderHead(chain.head_inputs[stage], **options), EncoderHeadLoss(pipeline, chain))
            if takes_batch(pipeline.loss):
                try:
                    module = BatchHead(chain, stage, **options)
                except ConfigError as error:
                    module = MissingHead(str(error))
                return create_head(module, Loss(pipeline, chain))
            module = FrameHead(chain.head_inputs[stage], chain.output_shape, **options)
            return create_head(module, FrameHeadLoss(pipeline, chain))

    def create_buffer_policy(self, rules: dict[str, BufferRule]) -> BufferPolicy:
        return BufferPolicy(self.replica_count == 1, self.dataset.microbatch_count, rules)

    def get_updater_factory(
        self, options: OptimizerOptions | None, parameters: Mapping[str, nn.Parameter]
    ) -> Callable[[Array, Array], TorchUpdater] | None:
        layout = create_layout(parameters)
        if not (layout.size and options):
            return None
        return partial(
            TorchUpdater,
            layout,
            options=options,
            training=self.training,
            model_parameters=parameters,
            microbatch_count=count_scheduled_microbatches(self.dataset),
        )

    def describe_optimizers(
        self, options: OptimizerOptions | None, parameters: Mapping[str, nn.Parameter]
    ) -> tuple[str, tuple[int, int] | None]:
        """Return the floats in the parameter groups of new optimizers, and their schedule. A file may set both."""
        if not (create_updater := self.get_updater_factory(options, parameters)):
            return "", None
        size = create_layout(parameters).size
        updater = create_updater(np.zeros(size, np.float32), np.zeros(size, np.float32))
        items = (item for optimizer in updater.optimizers for group in optimizer.param_groups for item in group.items())
        texts = {f"{key}={value:.6g}" for key, values in items for value in tree_leaves(values) if type(value) is float}
        return ", ".join(sorted(texts)[:_SETTING_COUNT_MAX]), updater.describe_schedule()


def _call_head_factory(create_head: HeadFactory, stage: int, model: nn.Module) -> nn.Module:
    module: Any = create_head(stage)
    if not isinstance(module, nn.Module) or not any(parameter.requires_grad for parameter in module.parameters()):
        raise ConfigError("Pipeline.create_head must return an nn.Module with trainable parameters")
    model_tensors = {id(tensor): name for name, tensor in model.state_dict(keep_vars=True).items()}
    for tensor in module.state_dict(keep_vars=True).values():
        if id(tensor) in model_tensors:
            raise ConfigError(f"the head shares {model_tensors[id(tensor)]!r} with the model: give it its own copy")
    return module
