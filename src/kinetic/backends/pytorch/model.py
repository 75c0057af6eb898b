"""The `Model` for a job with `model.factory`."""

from collections.abc import Container, Iterable, Mapping
from contextlib import nullcontext
from functools import partial

import torch

from kinetic.backends.probe_record import ModelChangedError, ProbeRecord, decode_probes, describe_changed_stage
from kinetic.backends.pytorch.building.builder import PipelineBuilder
from kinetic.backends.pytorch.building.cached_modules import list_running_tensor_ids, preserve_state
from kinetic.backends.pytorch.building.definition import StageDefinition
from kinetic.backends.pytorch.building.factory import is_lazy, load_saved_parameters
from kinetic.backends.pytorch.evaluation.evaluator import PipelineEvaluator
from kinetic.backends.pytorch.huggingface.export import list_model_files
from kinetic.backends.pytorch.huggingface.losses import is_summed_loss
from kinetic.backends.pytorch.losses.batch_functions import takes_batch
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.optimizers.factory import read_optimizer_options
from kinetic.backends.pytorch.optimizers.hook_checks import has_edited_hooks
from kinetic.backends.pytorch.optimizers.stage_optimizer import PytorchOptimizer
from kinetic.backends.pytorch.passes.memory import convert_memory_errors
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.backends.pytorch.passes.stage import PytorchStage
from kinetic.backends.pytorch.pipeline import Pipeline, get_unsplit_model
from kinetic.backends.pytorch.validation.dry_run import limit_threads, run_chain
from kinetic.backends.pytorch.validation.model_checks import ModelValidator, has_own_loss
from kinetic.backends.pytorch.validation.rebuild_probe import RebuildProbe
from kinetic.backends.signature import decode_signatures, describe_model_changes
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL, Batch, Dataset, ModelProfile, Tensors
from kinetic.learning.divergence import select_scale_range
from kinetic.learning.layout import Array
from kinetic.learning.predictions import PredictionSummary
from kinetic.learning.schedule import compute_progress_scale
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings


class PytorchModel:
    """Holds the whole model only until a stage is requested, and from the first `evaluate` on."""

    @limit_threads()
    @torch.inference_mode(False)  # It also enables gradients, which an import of the user's may have disabled.
    def __init__(
        self,
        model: ModelSettings,
        training: TrainingSettings,
        predictor: PredictorSettings,
        dataset: Dataset,
        profile: ModelProfile | None = None,
        *,
        is_validated: bool = False,
        is_trained: bool = False,
        replica_count: int = 1,
        saved_parameters: Tensors | None = None,
    ) -> None:
        if model.device != "cpu" and torch.cuda.is_available():  # so that its generators are seeded for the factory
            torch.cuda.init()  # type: ignore[no-untyped-call]
        self._training, self._predictor, self._dataset = training, predictor, dataset
        self._thread_count = model.threads
        builder = self._builder = PipelineBuilder(
            *(model, training, predictor, dataset, profile or ModelProfile()),
            signatures=decode_signatures(profile.signatures if profile else None),
            replica_count=replica_count,
            saved_parameters=saved_parameters,
        )
        self._definitions: dict[int, StageDefinition] = {}
        self._evaluator: PipelineEvaluator | None = None
        self._unused: Pipeline | None = None
        self._is_validated = is_validated and self.profile.chain is not None
        pipeline = builder.call_factory(training.seed)  # The first call has the job's seed, because it may be cached.
        self.stage_count = model.stages or len(pipeline.stages)
        if isinstance(dataset, FactoryDataset):
            dataset.keeps_labels = takes_batch(pipeline.loss)
            if self._is_validated:
                dataset.padding_values |= builder.chain.extra_padding
                dataset.padding_values |= {"labels": IGNORED_LABEL} if builder.chain.masks_label_padding else {}
        self._devices = _select_devices(model.device, self.stage_count)
        self._has_own_loss, self._average_decay = has_own_loss(pipeline), pipeline.average_decay
        self._has_summed_loss = is_summed_loss(pipeline.loss)
        if not self._is_validated:
            validator = ModelValidator(builder, self._devices[:1] * self.stage_count, profile)
            validator.run_checks(pipeline, is_trained=is_trained)
            if not is_trained:  # Otherwise `evaluate` builds the model again, because the dry run may have left caches.
                del pipeline
                self._unused = pipeline = validator.check_new_build()
                texts, tensor_files = list_model_files(pipeline.model)
                builder.update_chain(model_files=texts, model_tensor_files=tensor_files)
        elif not is_lazy(pipeline):
            self._unused = builder.complete_pipeline(pipeline, training.seed)
        self._optimizer_options = read_optimizer_options(pipeline)

    @property
    def profile(self) -> ModelProfile:
        return self._builder.profile

    def count_parameters(self, stage: int) -> int:
        assert self.profile.parameter_counts is not None
        return self.profile.parameter_counts[stage]

    def is_brief(self, stage: int, frame_count: int) -> bool:
        return False

    @convert_memory_errors()
    @torch.inference_mode(False)
    def create_stage(self, stage: int) -> PytorchStage:
        pipeline, chain = self._take_pipeline({stage}), self._builder.chain
        if chain.uses_stage_tensors:
            # The heads and the class weights call the loss too. For them, the stored tensors are constants.
            run_chain(pipeline, self._dataset.read_microbatches(range(1)), self._devices)
        self._definitions[stage] = self._create_definition(pipeline, stage)
        if chain.has_cached_modules:
            self._definitions[stage].fixed_state.record_factory_values()
            self._definitions[stage].head_state.record_factory_values()
        return PytorchStage(
            *(self._definitions[stage], self._training, self._dataset),
            loss=Loss(pipeline, chain),
            pass_lengths=pipeline.pass_lengths,
            buffer_policy=self._builder.create_buffer_policy(chain.buffer_rules),
            verify_passes=pipeline.verify_passes,
            thread_count=self._thread_count,
        )

    def release_initial_weights(self, stage: int) -> None:
        self._definitions[stage].release_initial_weights()

    @convert_memory_errors()
    def create_optimizer(self, stage: int, state: Tensors | None) -> PytorchOptimizer:
        definition, chain = self._definitions.get(stage), self._builder.chain
        if definition is None:  # an optimizer only copies the module's values
            definition = self._create_definition(self._unused, stage) if self._unused else self._rebuild_stage(stage)
        create_updater = self._builder.get_updater_factory(self._optimizer_options, definition.trainable)
        if chain.optimizer_settings and (expected := chain.optimizer_settings[stage]) is not None:
            actual, schedule = self._builder.describe_optimizers(self._optimizer_options, definition.trainable)
            if actual != expected:
                raise ModelChangedError(describe_changed_stage(stage, f"has other optimizer settings ({actual})"))
            recorded = chain.schedules[stage] if chain.schedules else None
            if recorded and schedule and recorded[0] == schedule[0] and recorded != schedule:
                raise ModelChangedError(describe_changed_stage(stage, "has another learning-rate schedule"))
            hooks = chain.hooks[stage] if chain.hooks and recorded == schedule else None
            if hooks and create_updater and has_edited_hooks(create_updater, definition.layout.size, hooks):
                raise ModelChangedError(describe_changed_stage(stage, "has a step hook with other effects"))
        return PytorchOptimizer(
            *(definition, self._training, self._predictor, state),
            create_updater,
            stage_count=self.stage_count,
            has_random_weights=self.profile.has_random_weights,
            has_trained_weights=self.profile.has_trained_weights,
            starts_without_graph=stage in chain.no_grad_stages,
            initial_norm=chain.gradient_norms[stage] if chain.gradient_norms else 0.0,
            average_decay=self._average_decay,
            progress_scale=compute_progress_scale(self._dataset),
            has_summed_loss=self._has_summed_loss,
            loss_floor=chain.loss_floor,
            is_sequential=self._builder.create_buffer_policy({}).is_sequential,
            loss_scale_range=select_scale_range(
                self.profile.target_variance, has_own_loss=self._has_own_loss, constant_loss=chain.constant_loss
            ),
        )

    @convert_memory_errors()
    @torch.inference_mode(False)
    def evaluate(
        self, parameters: Mapping[str, Array], batches: Iterable[Batch], predictions: PredictionSummary | None = None
    ) -> dict[str, float]:
        chain = self._builder.chain
        if self._evaluator is None:
            pipeline = self._take_pipeline(range(self.stage_count), parameters)
            self._evaluator = PipelineEvaluator(pipeline, chain, self._dataset, self._devices)
        with preserve_state(get_unsplit_model(self._evaluator.pipeline)) if chain.has_cached_modules else nullcontext():
            return self._evaluator.evaluate_parameters(parameters, batches, predictions)

    def _take_pipeline(
        self, stages: Container[int], evaluated_parameters: Mapping[str, Array] | None = None
    ) -> Pipeline:
        """Return a model with the initial weights, which the caller may modify. It has at least `stages`."""
        builder, pipeline, self._unused = self._builder, self._unused, None
        is_probed, is_training = pipeline is not None and not self._is_validated, evaluated_parameters is None
        is_whole = builder.chain.uses_stage_tensors or all(stage in stages for stage in range(self.stage_count))
        build_pipeline = partial(builder.build_pipeline, self._training.seed, None if is_whole else stages)
        pipeline = pipeline or build_pipeline()
        if not pipeline.verify_passes or is_probed:
            return pipeline
        # A cached stage that has run was compared before, and its buffers are no longer the recorded ones.
        unchecked = {
            index for index, item in enumerate(pipeline.stages) if index in stages and not list_running_tensor_ids(item)
        }
        if builder.saved_parameters is None:
            for stage, record in decode_probes(self.profile).items():
                if stage in unchecked:
                    self._require_same_results(pipeline, stage, record, is_training, draws_fixed_tensors=False)
                    unchecked.remove(stage)
        records = decode_probes(self.profile, "factory_probes")
        if unchecked := unchecked & records.keys():
            is_cached = builder.chain.has_cached_modules
            probed = pipeline if is_cached else build_pipeline()
            with preserve_state(get_unsplit_model(probed)) if is_cached and not is_training else nullcontext():
                if is_cached and evaluated_parameters:
                    load_saved_parameters(probed, dict(evaluated_parameters))
                for stage in sorted(unchecked):
                    self._require_same_results(probed, stage, records[stage], is_training, draws_fixed_tensors=True)
        return pipeline

    def _require_same_results(
        self, pipeline: Pipeline, stage: int, record: ProbeRecord, is_training: bool, *, draws_fixed_tensors: bool
    ) -> None:
        """An evaluation accepts another training mode, such as another dropout rate, but that pass may fill a cache."""
        chain = self._builder.chain
        probe = RebuildProbe(pipeline.stages[stage], Loss(pipeline, chain), record.inputs, self._devices[stage])
        with probe.draw_fixed_tensors(is_cached=chain.has_cached_modules) if draws_fixed_tensors else nullcontext():
            changes = {mode: probe.is_changed(mode, expected) for mode, expected in record.modes.items()}
        if changes.get(False) or (is_training and changes.get(True)):
            self._create_definition(pipeline, stage)  # It names any tensor that differs.
            raise ModelChangedError(describe_changed_stage(stage))

    def _rebuild_stage(self, stage: int) -> StageDefinition:
        return self._create_definition(self._builder.build_pipeline(self._training.seed, {stage}), stage)

    def _create_definition(self, pipeline: Pipeline, stage: int) -> StageDefinition:
        builder, device = self._builder, self._devices[stage]
        names, head = builder.name_tensors(pipeline)[stage], builder.create_head(pipeline, stage, device)
        rebuild = None if builder.chain.has_cached_modules else partial(self._rebuild_stage, stage)
        definition = StageDefinition(stage, pipeline.stages[stage], names, head, device, rebuild)
        if changes := describe_model_changes(builder.signatures, {stage: definition.signature}, allows_freezing=False):
            raise ModelChangedError(f"model.factory returns another model than when the job was started: {changes}")
        return definition


def _select_devices(name: str, stage_count: int) -> list[torch.device]:
    """Return each stage's device. Plain "cuda" assigns the stages to the visible GPUs in turn."""
    kind, separator, index = name.partition(":")
    if name == "cpu":
        return [CPU] * stage_count
    if kind != "cuda" or (separator and not index.isdecimal()):
        raise ConfigError(f'model.device must be "cpu", "cuda" or "cuda:N", got {name!r}')
    device_count = torch.cuda.device_count()
    if int(index or 0) >= device_count:
        raise ConfigError(
            f"model.device is {name!r}, but PyTorch {torch.__version__} finds {device_count} CUDA devices"
        )
    torch.cuda.init()  # type: ignore[no-untyped-call]
    return [torch.device("cuda", int(index) if index else stage % device_count) for stage in range(stage_count)]
