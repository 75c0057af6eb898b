"""The `Model` for a job with `model.factory`."""

import dataclasses
import logging
from collections.abc import Callable, Container, Iterable, Mapping
from contextlib import nullcontext
from functools import partial
from typing import Any
from weakref import WeakSet

import msgspec
import torch
from msgspec.structs import replace
from torch import nn

from kinetic.backends.factory_files import (
    compute_file_digests,
    freeze_files,
    list_changed_files,
    register_snapshot,
    snapshots,
)
from kinetic.backends.pytorch import checks
from kinetic.backends.pytorch.batch_functions import takes_batch
from kinetic.backends.pytorch.batch_head import BatchHead
from kinetic.backends.pytorch.boundary import move_outputs
from kinetic.backends.pytorch.buffer_changes import BufferRule
from kinetic.backends.pytorch.buffer_policy import BufferPolicy
from kinetic.backends.pytorch.buffers import FixedState
from kinetic.backends.pytorch.cached_modules import list_stateful_layers, move_idle_layers_to_host, preserve_state
from kinetic.backends.pytorch.checks import DryRun, limit_threads, measure_layers, run_chain
from kinetic.backends.pytorch.constant_loss import measure_constant_loss
from kinetic.backends.pytorch.definition import StageDefinition, create_signature
from kinetic.backends.pytorch.encoder_head import EncoderHead, EncoderHeadLoss, is_encoder_stage
from kinetic.backends.pytorch.evaluation import PipelineEvaluator
from kinetic.backends.pytorch.factory import (
    attach_loss,
    build_lazy_stages,
    call_factory,
    is_lazy,
    load_initial_weights,
    load_saved_parameters,
    name_stage_tensors,
    report_user_errors,
    require_linear_hooks,
)
from kinetic.backends.pytorch.frame_head import FrameHead, compute_parameter_budget, find_head_inputs
from kinetic.backends.pytorch.heads import Head, load_fixed_tensors
from kinetic.backends.pytorch.loss_checks import check_loss
from kinetic.backends.pytorch.losses import FrameHeadLoss, Loss, collect_loss_modules
from kinetic.backends.pytorch.memory import convert_memory_errors
from kinetic.backends.pytorch.metrics import MetricTotals
from kinetic.backends.pytorch.named_inputs import reject_dropped_inputs
from kinetic.backends.pytorch.naming import select_trainable, sort_names
from kinetic.backends.pytorch.optimizer import PytorchOptimizer
from kinetic.backends.pytorch.optimizer_checks import check_updater
from kinetic.backends.pytorch.optimizer_factory import read_optimizer_options
from kinetic.backends.pytorch.parameters import create_layout
from kinetic.backends.pytorch.pipeline import HeadFactory, Pipeline, get_layers, get_unsplit_model, split_sequential
from kinetic.backends.pytorch.profile import ChainProfile
from kinetic.backends.pytorch.provenance import has_random_weights, has_trained_weights, sample_matrices
from kinetic.backends.pytorch.reference_rows import DenominatorMeter
from kinetic.backends.pytorch.renewal import PipelineRenewer
from kinetic.backends.pytorch.seeding import CPU, derive_seed, lock_generators, seed_generators
from kinetic.backends.pytorch.splitting import split_by_time
from kinetic.backends.pytorch.stage import PytorchStage
from kinetic.backends.pytorch.state_checks import StateChecker
from kinetic.backends.pytorch.target_layouts import resolve_target_layout
from kinetic.backends.pytorch.updater import TorchUpdater
from kinetic.backends.signature import decode_signatures, describe_model_changes, encode_signatures
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch, Dataset, ModelProfile, Tensors
from kinetic.learning.divergence import select_scale_range
from kinetic.learning.layout import Array
from kinetic.learning.optimizer import estimate_state_bytes
from kinetic.learning.predictions import PredictionSummary
from kinetic.learning.schedule import LONG_JOB_STEPS_MIN
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings

logger = logging.getLogger(__name__)


class PytorchModel:
    """Holds the whole model only until a stage is requested, and again during `evaluate`."""

    @limit_threads()
    @torch.inference_mode(False)  # It also enables gradients, which a caller of the Python API may have disabled.
    def __init__(
        self,
        model: ModelSettings,
        training: TrainingSettings,
        predictor: PredictorSettings,
        dataset: Dataset,
        profile: ModelProfile | None = None,
        *,
        is_validated: bool = False,
        replica_count: int = 1,
        has_explicit_staleness_limit: bool = False,
        saved_parameters: Tensors | None = None,
    ) -> None:
        self._saved_parameters = saved_parameters
        self._replica_count, self._has_explicit_staleness_limit = replica_count, has_explicit_staleness_limit
        if model.device != "cpu" and torch.cuda.is_available():  # so that its generators are seeded for the factory
            torch.cuda.init()  # type: ignore[no-untyped-call]
        self._model, self._training, self._predictor, self._dataset = model, training, predictor, dataset
        self.profile = profile or ModelProfile()
        self._signatures = decode_signatures(self.profile.signatures)
        self._definitions: dict[int, StageDefinition] = {}
        self._unused: Pipeline | None = None
        is_validated, other_samples = is_validated and self.profile.chain is not None, None
        digest = self._chain.files_digest if is_validated else ""
        files = snapshots.setdefault(digest, {}) if digest else {}
        read_paths = list(self._chain.read_paths) if is_validated else []
        file_digests = self._chain.file_digests if is_validated else {}
        for path in list_changed_files({path: value for path, value in file_digests.items() if path not in files}):
            logger.warning("model.factory loads %s, which has changed since the job's start and has no snapshot", path)
        is_recording = not is_validated or bool(digest and not files)
        self._freeze_files = partial(freeze_files, files, is_recording=is_recording, read_paths=read_paths)
        if not is_validated:  # The first call has the job's seed, as in a worker, because the factory may cache it.
            first_layers = WeakSet(list_stateful_layers(get_unsplit_model(self._build_pipeline(training.seed))))
            if training.rule == "synthetic" and model.initial_weights is None:
                other_samples = sample_matrices(get_unsplit_model(self._build_pipeline(training.seed ^ 1)))
        pipeline = self._call_factory(training.seed)
        self.stage_count, self._pass_lengths = model.stages or len(pipeline.stages), pipeline.pass_lengths
        self._optimizer_options, self._average_decay = read_optimizer_options(pipeline), pipeline.average_decay
        is_standard = pipeline.loss is nn.functional.cross_entropy or type(pipeline.loss) is nn.CrossEntropyLoss
        self._has_own_loss = callable(pipeline.loss) and not is_standard
        if isinstance(dataset, FactoryDataset):
            dataset.keeps_labels = takes_batch(pipeline.loss)
        self._devices = _select_devices(model.device, self.stage_count)
        self._is_validated, self._renewer = is_validated, PipelineRenewer(read_paths, files)
        if is_validated and is_lazy(pipeline):
            return
        self._unused = self._complete_pipeline(pipeline, training.seed)
        if is_validated:
            return
        is_cached = any(layer in first_layers for layer in list_stateful_layers(get_unsplit_model(self._unused)))
        batches = checks.read_sample_batches(
            dataset, needs_two_clips=callable(pipeline.loss) and not takes_batch(pipeline.loss)
        )
        reject_dropped_inputs(self._unused.stages[0], getattr(dataset, "dropped_keys", ()))
        self._state_checker = StateChecker(self._devices, dataset.microbatch_count)
        with seed_generators(training.seed, CPU):
            runs = self._state_checker.check_stages(
                self._unused, list(batches.values()), partial(self._build_pipeline, training.seed)
            )
        if profile is None and isinstance(pipeline.stages, nn.Sequential) and pipeline.create_head is None:
            self._unused = self._measure_split(self._unused, pipeline.stages, list(batches.values()))
            runs = [run_chain(self._unused, batch, self._devices) for batch in batches.values()]
        self._validate_pipeline(self._unused, batches, runs)
        self._update_chain(
            has_cached_modules=is_cached,
            files_digest=register_snapshot(files),
            file_digests=compute_file_digests(files, read_paths),
            read_paths=read_paths,
        )
        is_random = other_samples is not None and has_random_weights(get_unsplit_model(self._unused), other_samples)
        is_trained = model.initial_weights is not None or (
            other_samples is not None and not is_random and has_trained_weights(get_unsplit_model(self._unused))
        )
        if profile and profile.chain:  # The saved weights decide, even if the factory no longer loads pretrained ones.
            is_random &= profile.has_random_weights
            is_trained |= profile.has_trained_weights
        is_verified = profile is None or profile.has_verified_signatures
        self.profile = replace(
            self.profile,
            has_random_weights=is_random,
            has_trained_weights=is_trained,
            has_verified_signatures=is_verified,
        )
        samples = list(zip(batches.values(), runs, strict=True))
        self._measure_buffer_rules(self._unused, samples)
        self._update_chain(recomputed_stages=self._state_checker.list_recomputed_stages(self._unused, samples))
        torch.cuda.empty_cache()  # the workers need the memory of the dry run

    def count_parameters(self, stage: int) -> int:
        assert self.profile.parameter_counts is not None
        return self.profile.parameter_counts[stage]

    def is_brief(self, stage: int, frame_count: int) -> bool:
        return False

    @convert_memory_errors()
    @torch.inference_mode(False)
    def create_stage(self, stage: int) -> PytorchStage:
        pipeline = self._take_pipeline({stage})
        self._definitions[stage] = self._create_definition(pipeline, stage)
        if self._chain.has_cached_modules:
            self._definitions[stage].fixed_state.record_factory_values()
            self._definitions[stage].head_state.record_factory_values()
        return PytorchStage(
            *(self._definitions[stage], self._training, self._dataset),
            loss=Loss(pipeline, self._chain),
            pass_lengths=self._pass_lengths,
            buffer_policy=self._create_buffer_policy(self._chain.buffer_rules),
        )

    @convert_memory_errors()
    def create_optimizer(self, stage: int, state: Tensors | None) -> PytorchOptimizer:
        definition = self._definitions.get(stage)
        if definition is None:  # an optimizer only copies the module's values
            definition = self._create_definition(self._unused, stage) if self._unused else self._rebuild_stage(stage)
        job_steps = self._dataset.microbatch_count / self._training.microbatches_per_step
        return PytorchOptimizer(
            *(
                definition,
                self._training,
                self._predictor,
                state,
                self._get_updater_factory(definition.trainable),
            ),
            is_last=stage == self.stage_count - 1,
            has_random_weights=self.profile.has_random_weights,
            has_trained_weights=self.profile.has_trained_weights,
            has_long_lead=self._has_explicit_staleness_limit or job_steps >= LONG_JOB_STEPS_MIN,
            starts_without_graph=stage in self._chain.no_grad_stages,
            average_decay=self._average_decay,
            loss_scale_range=select_scale_range(
                self.profile.target_variance, has_own_loss=self._has_own_loss, constant_loss=self._chain.constant_loss
            ),
        )

    @convert_memory_errors()
    @torch.inference_mode(False)
    def evaluate(
        self, parameters: Mapping[str, Array], batches: Iterable[Batch], predictions: PredictionSummary | None = None
    ) -> dict[str, float]:
        unused, self._unused = self._unused if self._is_validated else None, None  # A dry run may leave caches.
        build_pipeline = partial(self._build_pipeline, self._training.seed)
        with self._renewer.renew_pipeline(build_pipeline, unused) as (pipeline, is_reused):
            chain = replace(self._chain, has_cached_modules=True) if is_reused else self._chain
            evaluator = PipelineEvaluator(pipeline, Loss(pipeline, chain), self._dataset, self._devices)
            with preserve_state(get_unsplit_model(pipeline)) if self._chain.has_cached_modules else nullcontext():
                return evaluator.evaluate_parameters(parameters, batches, predictions)

    @property
    def _chain(self) -> ChainProfile:
        return msgspec.convert(self.profile.chain, ChainProfile)

    def _update_chain(self, **fields: Any) -> None:
        self.profile = replace(self.profile, chain=msgspec.to_builtins(replace(self._chain, **fields)))

    def _create_buffer_policy(self, rules: dict[str, BufferRule]) -> BufferPolicy:
        return BufferPolicy(self._replica_count == 1, self._dataset.microbatch_count, rules)

    def _measure_buffer_rules(self, pipeline: Pipeline, runs: list[tuple[Batch, DryRun]]) -> None:
        policy = self._create_buffer_policy({})
        for stage, names in enumerate(self._name_tensors(pipeline)):
            with report_user_errors(f"stage {stage}"):
                state = FixedState(pipeline.stages[stage], names)
                policy.add_stage_rules(pipeline, stage, state, runs, self._devices[stage])
        self._update_chain(buffer_rules=policy.rules)

    def _take_pipeline(self, stages: Container[int] | None) -> Pipeline:
        """Return a model with the initial weights, which the caller may modify. It has at least `stages`, or all."""
        pipeline, self._unused = self._unused, None
        if self._chain.uses_stage_tensors:
            # The heads and the class weights call the loss too. For them, the stored tensors are constants.
            pipeline = pipeline or self._build_pipeline(self._training.seed)
            run_chain(pipeline, self._dataset.read_microbatches(range(1)), self._devices)
        return pipeline or self._build_pipeline(self._training.seed, stages)

    def _build_pipeline(self, seed: int, stages: Container[int] | None = None) -> Pipeline:
        return self._complete_pipeline(self._call_factory(seed), seed, stages)

    def _call_factory(self, seed: int) -> Pipeline:
        # The seed is for the values that the module draws when it is imported.
        with seed_generators(self._training.seed, None), self._freeze_files():
            return call_factory(self._model, self._dataset, seed)

    def _complete_pipeline(self, pipeline: Pipeline, seed: int, stages: Container[int] | None = None) -> Pipeline:
        """Split or build the stages of a factory's result, and load the initial weights."""
        is_partial = is_lazy(pipeline) and stages is not None
        if isinstance(pipeline.stages, nn.Sequential):
            split = self.profile.split_indices or self._model.stages or 1
            pipeline = dataclasses.replace(pipeline, stages=split_sequential(pipeline.stages, split))
        elif is_lazy(pipeline):
            with lock_generators(), self._freeze_files():
                pipeline = build_lazy_stages(pipeline, stages or range(len(pipeline.stages)), seed)
        pipeline = attach_loss(pipeline)
        name_stage_tensors(get_unsplit_model(pipeline), pipeline.stages)
        move_idle_layers_to_host(get_unsplit_model(pipeline))
        if self._saved_parameters is not None:
            load_saved_parameters(pipeline, self._saved_parameters)
        elif self._model.initial_weights is not None:
            load_initial_weights(pipeline, self._model.initial_weights, is_partial=is_partial)
        return pipeline

    def _measure_split(self, pipeline: Pipeline, model: nn.Sequential, batches: list[Batch]) -> Pipeline:
        """Return `pipeline` with the split that the layers' times call for, and record that in the profile."""
        if self.stage_count == 1:
            return pipeline
        needs_head = self._training.rule == "synthetic"
        with seed_generators(self._training.seed, CPU):
            seconds, valid = measure_layers(
                model, batches, self._devices[0], pass_lengths=self._pass_lengths, needs_head=needs_head
            )
        indices = split_by_time(get_layers(model), seconds, valid, self.stage_count)
        self.profile = replace(self.profile, split_indices=indices)
        return attach_loss(dataclasses.replace(pipeline, stages=split_sequential(model, indices)))

    def _rebuild_stage(self, stage: int) -> StageDefinition:
        return self._create_definition(self._build_pipeline(self._training.seed, {stage}), stage)

    def _create_definition(self, pipeline: Pipeline, stage: int) -> StageDefinition:
        names = self._name_tensors(pipeline)[stage]
        head = self._create_head(pipeline, stage)
        rebuild = None if self._chain.has_cached_modules else partial(self._rebuild_stage, stage)
        definition = StageDefinition(stage, pipeline.stages[stage], names, head, self._devices[stage], rebuild)
        if changes := describe_model_changes(self._signatures, {stage: definition.signature}, allows_freezing=False):
            raise ConfigError(f"model.factory returns another model than when the job was started: {changes}")
        return definition

    def _name_tensors(self, pipeline: Pipeline) -> list[dict[str, list[str]]]:
        names = name_stage_tensors(get_unsplit_model(pipeline), pipeline.stages)
        return [sort_names(item, self._get_tensor_order(stage)) for stage, item in enumerate(names)]

    def _get_tensor_order(self, stage: int) -> Iterable[str]:
        return self._signatures[stage].tensors if stage < len(self._signatures) else ()

    def _create_head(self, pipeline: Pipeline, stage: int) -> Head | None:
        if self._training.rule != "synthetic" or stage == self.stage_count - 1:
            return None
        chain, device, seed = self._chain, self._devices[stage], self._training.seed
        create_head = partial(Head, device=device, order=self._get_tensor_order(stage))
        options: dict[str, Any] = {
            "hidden_width": self._predictor.hidden_width,
            "parameter_budget": chain.head_budgets[stage]
            if chain.head_budgets
            else compute_parameter_budget(pipeline.stages[stage]),
            "seed": seed,
        }
        with seed_generators(derive_seed(seed, stage), None):
            if pipeline.create_head is not None:
                module = _call_head_factory(pipeline.create_head, stage, get_unsplit_model(pipeline))
                load_fixed_tensors(module, self._saved_parameters or {})
                return create_head(module, Loss(pipeline, chain))
            if is_encoder_stage(chain, stage):
                return create_head(EncoderHead(chain.head_inputs[stage], **options), EncoderHeadLoss(pipeline, chain))
            if takes_batch(pipeline.loss):
                return create_head(BatchHead(chain, stage, **options), Loss(pipeline, chain))
            module = FrameHead(chain.head_inputs[stage], chain.output_shape, **options)
            return create_head(module, FrameHeadLoss(pipeline, chain))

    def _get_updater_factory(
        self, parameters: Mapping[str, nn.Parameter]
    ) -> Callable[[Array, Array], TorchUpdater] | None:
        layout = create_layout(parameters)
        if not (layout.size and self._optimizer_options):
            return None
        return partial(
            TorchUpdater,
            layout,
            options=self._optimizer_options,
            training=self._training,
            model_parameters=parameters,
            microbatch_count=self._dataset.microbatch_count,
        )

    def _validate_pipeline(self, pipeline: Pipeline, batches: dict[range, Batch], runs: list[DryRun]) -> None:
        """Run the loss, the heads and the optimizer factory once, and complete the profile."""
        if not any(parameter.requires_grad for stage in pipeline.stages for parameter in stage.parameters()):
            raise ConfigError(f"{self._model.factory} returned a model without trainable parameters")
        names, signatures, head_sizes = self._name_tensors(pipeline), [], []
        if self._training.microbatches_per_step > 1:
            require_linear_hooks(get_unsplit_model(pipeline))
        loss_modules = collect_loss_modules(pipeline)
        with seed_generators(self._training.seed, CPU), checks.borrow_module(loss_modules, self._devices[-1]):
            runs = self._check_loss(pipeline, batches, runs)
            for stage, module in enumerate(pipeline.stages):
                head = self._check_head(pipeline, stage, runs)
                head_sizes.append(head.layout.size if head else 0)
                signatures.append(create_signature(module, names[stage], head))
        state_bytes, counts = 0, []
        for stage, (module, head_size) in enumerate(zip(pipeline.stages, head_sizes, strict=True)):
            trainable = select_trainable(module, names[stage])
            layout = create_layout(trainable)
            previous_names = [name for item in self._signatures[stage : stage + 1] for name in item.optimizers]
            optimizer_names = ["built-in AdamW"] if layout.size else previous_names
            if create_updater := self._get_updater_factory(trainable):
                with report_user_errors(f"Pipeline.create_optimizer or create_scheduler, for stage {stage},"):
                    updater = check_updater(create_updater, trainable, get_unsplit_model(pipeline))
                    self._state_checker.check_step_hooks(pipeline, updater.optimizers, batches[range(1)], runs[0])
                optimizer_names = [type(item).__name__ for item in updater.optimizers]
            signatures[stage] = replace(signatures[stage], optimizers=optimizer_names)
            tensor_bytes = sum(tensor.nbytes for tensor in module.state_dict().values())
            tensor_bytes += 4 * layout.size * bool(self._average_decay)
            counts.append(layout.size + head_size)
            state_bytes = max(state_bytes, tensor_bytes + estimate_state_bytes(counts[-1]))
        self.profile = replace(self.profile, parameter_counts=counts, state_bytes=state_bytes)
        self.profile, self._signatures = replace(self.profile, signatures=encode_signatures(signatures)), signatures

    def _check_loss(self, pipeline: Pipeline, batches: dict[range, Batch], runs: list[DryRun]) -> list[DryRun]:
        """Run the loss and the metrics, complete the chain's profile, and return `runs` with prepared targets."""
        device, is_accumulated = self._devices[-1], self._training.microbatches_per_step > 1
        chain, runs = resolve_target_layout(pipeline, list(batches.values()), runs, self._devices)
        samples = {
            ids: ([tensor.detach().to(device) for tensor in run.outputs[-1]], run.targets)
            for ids, run in zip(batches, runs, strict=True)
        }
        chain = check_loss(pipeline, chain, samples, self._dataset.class_count, is_accumulated=is_accumulated)
        stage_samples = [[(run.outputs[stage], run.targets) for run in runs] for stage in range(self.stage_count)]
        budgets = self._chain.head_budgets if self.profile.chain else []
        if len(budgets) != self.stage_count:
            budgets = list(map(compute_parameter_budget, pipeline.stages))
        chain = replace(chain, head_inputs=list(map(find_head_inputs, stage_samples)), head_budgets=budgets)
        self.profile, loss = replace(self.profile, chain=msgspec.to_builtins(chain)), Loss(pipeline, chain)
        runs = [run._replace(targets=loss.prepare_targets(run.targets, device)) for run in runs]
        targets = runs[0].targets
        if callable(pipeline.loss):
            pairs = sorted(zip(runs, batches.values(), strict=True), key=lambda pair: pair[0].targets.label_count)
            self._state_checker.check_loss(pipeline, loss, pairs[-1][1], pairs[0][1])
        with torch.no_grad():
            totals = MetricTotals(pipeline, loss, DenominatorMeter(loss, self._dataset, device), self._dataset)
            totals.add_batch(samples[range(1)][0], targets)
            totals.check_results()
        if self._has_own_loss:
            self._update_chain(constant_loss=measure_constant_loss(loss, samples.values(), self._dataset.class_count))
        # These two reach the model as its lengths.
        if unused := sorted(set(targets.extras).difference(["lengths", "attention_mask"], *chain.input_names)):
            logger.warning(
                "training ignores the batch inputs %s: no stage or loss has such a parameter", ", ".join(unused)
            )
        return runs

    def _check_head(self, pipeline: Pipeline, stage: int, runs: list[DryRun]) -> Head | None:
        with report_user_errors(f"the predictor of stage {stage}"):
            if (head := self._create_head(pipeline, stage)) is None:
                return None
            for outputs, targets, *_ in runs:
                head.check_sample(move_outputs(outputs[stage], self._devices[stage]), targets)
            return head


def _call_head_factory(create_head: HeadFactory, stage: int, model: nn.Module) -> nn.Module:
    module: Any = create_head(stage)
    if not isinstance(module, nn.Module) or not any(parameter.requires_grad for parameter in module.parameters()):
        raise ConfigError("Pipeline.create_head must return an nn.Module with trainable parameters")
    model_tensors = {id(tensor): name for name, tensor in model.state_dict(keep_vars=True).items()}
    for tensor in module.state_dict(keep_vars=True).values():
        if id(tensor) in model_tensors:
            raise ConfigError(f"the head shares {model_tensors[id(tensor)]!r} with the model: give it its own copy")
    return module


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
