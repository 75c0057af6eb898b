"""Checks a PyTorch model on the job's data before any worker starts, and measures its profile."""

import dataclasses
import logging
from collections.abc import Sequence
from weakref import WeakSet

import msgspec
import torch
from msgspec.structs import replace
from torch import nn

from kinetic.backends.probe_record import decode_any_probes, decode_probes, encode_probes
from kinetic.backends.pytorch.buffers.policy import BufferPolicy
from kinetic.backends.pytorch.buffers.saved_tensors import FixedState
from kinetic.backends.pytorch.building.builder import PipelineBuilder
from kinetic.backends.pytorch.building.cached_modules import list_stateful_layers
from kinetic.backends.pytorch.building.definition import create_signature
from kinetic.backends.pytorch.building.factory import attach_loss, report_user_errors, require_linear_hooks
from kinetic.backends.pytorch.building.naming import select_trainable
from kinetic.backends.pytorch.building.parameters import create_layout
from kinetic.backends.pytorch.building.splitting import split_by_time
from kinetic.backends.pytorch.building.ties import connect_tied_stages, count_tied_outputs, list_tied_names
from kinetic.backends.pytorch.evaluation.metrics import MetricTotals
from kinetic.backends.pytorch.evaluation.model_metrics import ModelMetrics
from kinetic.backends.pytorch.heads.frame import compute_parameter_budget, find_head_inputs
from kinetic.backends.pytorch.heads.selection import Head
from kinetic.backends.pytorch.losses.batch_functions import takes_batch, takes_model
from kinetic.backends.pytorch.losses.checks import check_loss
from kinetic.backends.pytorch.losses.constant_loss import measure_constant_loss, measure_loss_floor
from kinetic.backends.pytorch.losses.label_padding import select_padding_values
from kinetic.backends.pytorch.losses.reference_rows import DenominatorMeter
from kinetic.backends.pytorch.losses.sums import Loss, collect_loss_modules
from kinetic.backends.pytorch.losses.target_layouts import resolve_target_layout
from kinetic.backends.pytorch.optimizers.checks import check_updater
from kinetic.backends.pytorch.optimizers.factory import has_attached_code, read_optimizer_options
from kinetic.backends.pytorch.optimizers.hook_checks import record_hooks
from kinetic.backends.pytorch.passes.boundary import move_outputs
from kinetic.backends.pytorch.passes.named_inputs import expand_names, reject_dropped_inputs
from kinetic.backends.pytorch.passes.seeding import CPU, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline, get_layers, get_unsplit_model, split_sequential
from kinetic.backends.pytorch.validation.dry_run import (
    DryRun,
    borrow_module,
    limit_threads,
    measure_layers,
    read_sample_batches,
    run_chain,
)
from kinetic.backends.pytorch.validation.gradient_norms import measure_gradient_norms
from kinetic.backends.pytorch.validation.probe import use_evaluation_mode
from kinetic.backends.pytorch.validation.profile import HookRecord
from kinetic.backends.pytorch.validation.provenance import has_random_weights, has_trained_weights, sample_matrices
from kinetic.backends.pytorch.validation.state_checks import StateChecker, list_recomputed_stages
from kinetic.backends.signature import encode_signatures
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL, Batch, ModelProfile
from kinetic.job.user_process import count_threads
from kinetic.learning.optimizer import estimate_state_bytes

# The passes of a large model use several threads, because no worker runs yet (journal/first-step.md).
_THREAD_PARAMETER_COUNT, _THREAD_COUNT_MAX = 4_000_000, 8

logger = logging.getLogger(__name__)


def has_own_loss(pipeline: Pipeline) -> bool:
    is_standard = pipeline.loss is nn.functional.cross_entropy or type(pipeline.loss) is nn.CrossEntropyLoss
    return callable(pipeline.loss) and not is_standard


class ModelValidator:
    """Call `run_checks` with the factory's first result, release that, and then call `check_new_build`."""

    def __init__(
        self, builder: PipelineBuilder, devices: Sequence[torch.device], previous: ModelProfile | None
    ) -> None:
        """`previous` is the profile of the job that this one continues."""
        self._builder, self._devices, self._previous = builder, devices, previous
        self._dataset, self._training = builder.dataset, builder.training
        self._first_layers = WeakSet[nn.Module]()
        self._state_checker: StateChecker | None = None
        self._optimizer_settings: list[tuple[str, tuple[int, int] | None]] = []
        self._thread_count = 1  # The data is always read with one, as in a worker.

    def run_checks(self, result: Pipeline, *, is_trained: bool) -> None:
        """`is_trained` selects only those that an evaluation needs."""
        builder, devices, training = self._builder, self._devices, self._training
        pipeline = builder.complete_pipeline(result, training.seed)
        self._first_layers.update(list_stateful_layers(get_unsplit_model(pipeline)))
        batches = read_sample_batches(
            self._dataset, needs_two_clips=callable(pipeline.loss) and not takes_batch(pipeline.loss)
        )
        reject_dropped_inputs(pipeline.stages[0], getattr(self._dataset, "dropped_keys", ()))
        size = sum(map(torch.numel, get_unsplit_model(pipeline).parameters()))
        self._thread_count = min(1 + size // _THREAD_PARAMETER_COUNT, _THREAD_COUNT_MAX, count_threads())
        runs = self._run_batches(pipeline, batches)
        if not (self._previous or is_trained or result.create_head) and isinstance(result.stages, nn.Sequential):
            pipeline = self._measure_split(pipeline, result.stages, list(batches.values()))
            runs = self._run_batches(pipeline, batches)
        if not (is_trained or any(item.requires_grad for stage in pipeline.stages for item in stage.parameters())):
            raise ConfigError(f"{builder.model.factory} returned a model without trainable parameters")
        with seed_generators(training.seed, CPU), borrow_module(collect_loss_modules(pipeline), devices[-1]):
            prepared_runs = self._check_loss(pipeline, batches, runs)
            if self._select_padding(pipeline):
                batches = {ids: self._dataset.read_microbatches(ids) for ids in batches}
                prepared_runs = self._check_loss(pipeline, batches, runs := self._run_batches(pipeline, batches))
            self._record_padding()
            if is_trained:
                return
            policy = builder.create_buffer_policy({})
            with limit_threads(self._thread_count):
                head_sizes = self._check_heads(pipeline, prepared_runs)
                if training.global_clip_norm:
                    loss = Loss(pipeline, builder.chain)
                    norms = measure_gradient_norms(pipeline, loss, batches[range(1)], prepared_runs[0], devices)
                    builder.update_chain(gradient_norms=norms)
            if any(map(takes_model, pipeline.metrics.values())):
                with borrow_module(model := get_unsplit_model(pipeline), devices[-1]), use_evaluation_mode([model]):
                    ModelMetrics(pipeline, devices[-1]).add_batch(batches[range(1)])
        if training.microbatches_per_step > 1:
            require_linear_hooks(get_unsplit_model(pipeline))
        with limit_threads(self._thread_count):
            samples = list(zip(batches.values(), runs, strict=True))
            self._measure_buffer_rules(pipeline, samples, policy)
            builder.update_chain(recomputed_stages=list_recomputed_stages(pipeline, samples, devices))
            if pipeline.verify_passes:
                self._state_checker = StateChecker(batches[range(1)], prepared_runs[0], builder.chain, devices)
                self._state_checker.record_baselines(
                    pipeline, decode_any_probes(self._previous or ModelProfile()), self._dataset.microbatch_count
                )
            has_hooks = self._check_optimizers(pipeline, head_sizes)
            if self._state_checker:
                self._optimizer_settings = self._describe_optimizers(pipeline)
                if has_hooks:
                    self._state_checker.require_same_passes(pipeline, "a step hook of Pipeline.create_optimizer")

    def _select_padding(self, pipeline: Pipeline) -> bool:
        """Select other padding for the arrays whose 0 would affect the model, and return whether there are any."""
        if not isinstance(dataset := self._dataset, FactoryDataset):
            return False
        batch = dataclasses.replace(
            probe := dataset.read_padded_probe(), padding_values={**dataset.padding_values, **probe.padding_values}
        )
        values = select_padding_values(pipeline, self._builder.chain, batch, pads_labels=dataset.pads_labels)
        dataset.padding_values |= values
        return bool(values)

    def _record_padding(self) -> None:
        if isinstance(self._dataset, FactoryDataset):
            values = self._dataset.padding_values
            is_masked = values.get("labels") == IGNORED_LABEL
            names = values.keys() - {"features", "labels" if is_masked else None}
            self._builder.update_chain(
                masks_label_padding=is_masked and self._dataset.pads_labels,
                extra_padding={name: values[name] for name in names},
            )

    def _run_batches(self, pipeline: Pipeline, batches: dict[range, Batch]) -> list[DryRun]:
        with limit_threads(self._thread_count):
            return [run_chain(pipeline, batch, self._devices) for batch in batches.values()]

    def check_new_build(self) -> Pipeline:
        """Return a model with the initial weights."""
        builder, seed, other_samples = self._builder, self._training.seed, None
        if (self._training.rule == "synthetic" or self._training.whitening) and builder.model.initial_weights is None:
            other_samples = sample_matrices(get_unsplit_model(builder.build_pipeline(seed ^ 1)))
        model = get_unsplit_model(pipeline := builder.build_pipeline(seed))
        is_random = other_samples is not None and has_random_weights(model, other_samples)
        is_trained = builder.model.initial_weights is not None or (
            other_samples is not None and not is_random and has_trained_weights(model)
        )
        if (previous := self._previous) and previous.chain:  # The saved weights decide, whatever the factory loads now.
            is_random &= previous.has_random_weights
            is_trained |= previous.has_trained_weights
        builder.profile = replace(
            builder.profile,
            has_random_weights=is_random,
            has_trained_weights=is_trained,
            has_verified_signatures=previous is None or previous.has_verified_signatures,
        )
        builder.update_chain(
            has_cached_modules=any(layer in self._first_layers for layer in list_stateful_layers(model))
        )
        if self._state_checker:
            with limit_threads(self._thread_count):
                records = self._state_checker.check_new_build(pipeline)
            if builder.saved_parameters is None:  # Otherwise the buffers and frozen parameters are not the job's.
                builder.update_chain(probes=encode_probes(records))
            if builder.model.initial_weights is not None or None in records:
                is_cached = builder.chain.has_cached_modules
                records = self._state_checker.record_factory_build(
                    pipeline if is_cached else builder.build_pipeline(seed),
                    decode_probes(self._previous or ModelProfile(), "factory_probes"),
                    is_cached=is_cached,
                )
                builder.update_chain(factory_probes=encode_probes(records))
            pairs = list(zip(self._optimizer_settings, self._describe_optimizers(pipeline), strict=True))
            settings, schedules = ([old[i] if old[i] == new[i] else None for old, new in pairs] for i in (0, 1))
            builder.update_chain(optimizer_settings=settings, schedules=schedules, hooks=self._record_hooks(pipeline))
        torch.cuda.empty_cache()  # the workers need the memory of the dry run
        return pipeline

    def _describe_optimizers(self, pipeline: Pipeline) -> list[tuple[str, tuple[int, int] | None]]:
        options, pairs = (
            read_optimizer_options(pipeline),
            zip(pipeline.stages, self._builder.name_tensors(pipeline), strict=True),
        )
        return [self._builder.describe_optimizers(options, select_trainable(*pair)) for pair in pairs]

    def _record_hooks(self, pipeline: Pipeline) -> list[HookRecord | None]:
        options, records = read_optimizer_options(pipeline), []
        for pair in zip(pipeline.stages, self._builder.name_tensors(pipeline), strict=True):
            create_updater = self._builder.get_updater_factory(options, trainable := select_trainable(*pair))
            records.append(record_hooks(create_updater, create_layout(trainable).size) if create_updater else None)
        return records

    def _measure_split(self, pipeline: Pipeline, model: nn.Sequential, batches: list[Batch]) -> Pipeline:
        """Return `pipeline` with the split that the layers' times call for, and record that in the profile."""
        if len(pipeline.stages) == 1:
            return pipeline
        needs_head = self._training.rule == "synthetic"
        with seed_generators(self._training.seed, CPU):
            seconds, valid = measure_layers(
                model, batches, self._devices[0], pass_lengths=pipeline.pass_lengths, needs_head=needs_head
            )
        indices = split_by_time(get_layers(model), seconds, valid, len(pipeline.stages))
        self._builder.profile = replace(self._builder.profile, split_indices=indices)
        return connect_tied_stages(attach_loss(dataclasses.replace(pipeline, stages=split_sequential(model, indices))))

    def _check_loss(self, pipeline: Pipeline, batches: dict[range, Batch], runs: list[DryRun]) -> list[DryRun]:
        """Run the loss and the metrics, complete the chain's profile, and return `runs` with prepared targets."""
        device, is_accumulated = self._devices[-1], self._training.microbatches_per_step > 1
        chain, runs = resolve_target_layout(pipeline, list(batches.values()), runs, self._devices)
        samples = {
            ids: ([tensor.detach().to(device) for tensor in run.outputs[-1]], run.targets)
            for ids, run in zip(batches, runs, strict=True)
        }
        chain = check_loss(pipeline, chain, samples, self._dataset.class_count, is_accumulated=is_accumulated)
        stage_samples = [
            [(run.outputs[stage][: -count_tied_outputs(module) or None], run.targets) for run in runs]
            for stage, module in enumerate(pipeline.stages)
        ]
        budgets = self._builder.chain.head_budgets if self._builder.profile.chain else []
        if len(budgets) != len(pipeline.stages):
            budgets = list(map(compute_parameter_budget, pipeline.stages))
        chain = replace(chain, head_inputs=list(map(find_head_inputs, stage_samples)), head_budgets=budgets)
        chain = replace(chain, tied_names=list_tied_names(pipeline))
        self._builder.profile = replace(self._builder.profile, chain=msgspec.to_builtins(chain))
        loss = Loss(pipeline, chain)
        runs = [run._replace(targets=loss.prepare_targets(run.targets, device)) for run in runs]
        targets = runs[0].targets
        with torch.no_grad():
            totals = MetricTotals(pipeline, loss, DenominatorMeter(loss, self._dataset, device), self._dataset)
            totals.add_batch(samples[range(1)][0], targets)
            totals.check_results()
        if has_own_loss(pipeline):
            self._builder.update_chain(
                constant_loss=measure_constant_loss(loss, samples.values(), self._dataset.class_count),
                loss_floor=measure_loss_floor(loss, samples.values()),
            )
        # These two reach the model as its lengths.
        used = [expand_names(names, targets) for names in chain.input_names]
        if unused := sorted(set(targets.extras).difference(["lengths", "attention_mask"], *used)):
            logger.warning(
                "training ignores the batch inputs %s: no stage or loss has such a parameter", ", ".join(unused)
            )
        return runs

    def _check_heads(self, pipeline: Pipeline, runs: list[DryRun]) -> list[int]:
        """Run each head once and record the signatures. Return the heads' parameter counts."""
        builder, names, signatures, head_sizes = self._builder, self._builder.name_tensors(pipeline), [], []
        for stage, module in enumerate(pipeline.stages):
            head = self._check_head(pipeline, stage, runs)
            head_sizes.append(head.layout.size if head else 0)
            previous_names = [name for item in builder.signatures[stage : stage + 1] for name in item.optimizers]
            signatures.append(replace(create_signature(module, names[stage], head), optimizers=previous_names))
        builder.signatures = signatures
        return head_sizes

    def _check_head(self, pipeline: Pipeline, stage: int, runs: list[DryRun]) -> Head | None:
        with report_user_errors(f"the predictor of stage {stage}"):
            if (head := self._builder.create_head(pipeline, stage, self._devices[stage])) is None:
                return None
            for outputs, targets, *_ in runs:
                head.check_sample(move_outputs(outputs[stage], self._devices[stage]), targets)
            return head

    def _measure_buffer_rules(self, pipeline: Pipeline, runs: list[tuple[Batch, DryRun]], policy: BufferPolicy) -> None:
        for stage, names in enumerate(self._builder.name_tensors(pipeline)):
            with report_user_errors(f"stage {stage}"):
                state = FixedState(pipeline.stages[stage], names)
                policy.add_stage_rules(pipeline, stage, state, runs, self._devices[stage])
        self._builder.update_chain(buffer_rules=policy.rules)

    def _check_optimizers(self, pipeline: Pipeline, head_sizes: list[int]) -> bool:
        """Create each stage's optimizers, and complete the profile. Return whether one has a step hook."""
        builder, options, has_hooks = self._builder, read_optimizer_options(pipeline), False
        names, signatures, state_bytes, counts = builder.name_tensors(pipeline), list(builder.signatures), 0, []
        for stage, (module, head_size) in enumerate(zip(pipeline.stages, head_sizes, strict=True)):
            trainable = select_trainable(module, names[stage])
            layout = create_layout(trainable)
            optimizer_names = ["built-in AdamW"] if layout.size else signatures[stage].optimizers
            has_post_hooks = False
            if create_updater := builder.get_updater_factory(options, trainable):
                with report_user_errors(f"Pipeline.create_optimizer or create_scheduler, for stage {stage},"):
                    updater = check_updater(
                        create_updater, trainable, get_unsplit_model(pipeline), is_new_job=not self._previous
                    )
                optimizer_names = [type(item).__name__ for item in updater.optimizers]
                signatures[stage] = replace(signatures[stage], is_scale_invariant=updater.is_scale_invariant)
                has_hooks |= any(map(has_attached_code, updater.optimizers))
                has_post_hooks = updater.has_code_after_step
            signatures[stage] = replace(signatures[stage], optimizers=optimizer_names)
            tensor_bytes = sum(tensor.nbytes for tensor in module.state_dict().values())
            tensor_bytes += 4 * layout.size * bool(pipeline.average_decay)
            counts.append(layout.size + head_size)
            state_bytes = max(
                state_bytes, tensor_bytes + estimate_state_bytes(layout, head_size, has_post_hooks=has_post_hooks)
            )
        builder.signatures = signatures
        builder.profile = replace(
            builder.profile, parameter_counts=counts, state_bytes=state_bytes, signatures=encode_signatures(signatures)
        )
        return has_hooks
