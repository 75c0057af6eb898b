"""A replica's forward and backward passes through a user's module.

There is one instance of the module. Each pass first loads its weight version into it, so that many passes with
different versions can be outstanding. A saved context keeps the autograd graph, or only what recomputing the graph
needs.

Autograd gets the gradient of a batch's mean loss over the batches of a step, as in gradient accumulation, because hooks
and custom backward functions need not be linear. The weight gradients are then scaled to sums over the labels.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec
import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from kinetic.backends.pytorch.buffers.counters import AppliedIds, PassPosition
from kinetic.backends.pytorch.buffers.policy import BufferPolicy
from kinetic.backends.pytorch.buffers.replica import BufferEffect, ReplicaBuffers
from kinetic.backends.pytorch.buffers.saved_tensors import allow_single_frame_batches
from kinetic.backends.pytorch.building.definition import StageDefinition
from kinetic.backends.pytorch.building.parameters import (
    FlatParameters,
    flatten_gradients,
)
from kinetic.backends.pytorch.heads.selection import Head
from kinetic.backends.pytorch.losses.ctc import list_unalignable_clips
from kinetic.backends.pytorch.losses.denominators import UNKNOWN_DENOMINATOR_REMEDY
from kinetic.backends.pytorch.losses.reference_rows import DenominatorMeter
from kinetic.backends.pytorch.losses.skipped_clips import NAMED_CLIP_COUNT_MAX, SkippedClips
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.optimizers.outstanding import GradientMask
from kinetic.backends.pytorch.passes import boundary
from kinetic.backends.pytorch.passes.boundary import Targets, check_finite, get_differentiable
from kinetic.backends.pytorch.passes.device_sums import DeviceOperations
from kinetic.backends.pytorch.passes.frames import arrange_frames, find_lengths
from kinetic.backends.pytorch.passes.garbage import garbage_collector
from kinetic.backends.pytorch.passes.graph_memory import count_graph_bytes, record_saved_tensors
from kinetic.backends.pytorch.passes.loss_scale import LossScaler
from kinetic.backends.pytorch.passes.memory import convert_memory_errors
from kinetic.backends.pytorch.passes.named_inputs import convert_first_inputs, copy_named_inputs
from kinetic.backends.pytorch.passes.seeding import (
    derive_seed,
    find_module_generators,
    lock_generators,
    seed_generators,
)
from kinetic.backends.pytorch.passes.side_sums import PassOrigin, SideSums, get_writer_id
from kinetic.backends.pytorch.torch_internals import allow_retained_graphs, get_write_count
from kinetic.backends.pytorch.validation.parameter_writes import ParameterWriteChecker
from kinetic.backends.pytorch.validation.probe import PeriodicProbe, ProbeInputs
from kinetic.data.sample import read_training_batch
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch, Dataset
from kinetic.learning.accumulator import Estimate, GradientAccumulator, Gradients, Weights
from kinetic.learning.settings import TrainingSettings

# A head that the rule does not need runs in one of this many steps, which trains it and measures its agreement. Each
# stage samples the step before its sender's, so that a batch's round trip waits for few of these longer passes.
HEAD_SAMPLE_STEPS = 8


class _Trailer(NamedTuple):
    """Of the weights; see `PytorchOptimizer.dump_weights`."""

    stage_buffers: memoryview
    head_buffers: memoryview
    applied: AppliedIds | None  # the microbatches that the buffers have counted
    square_norm: float  # of the stage's usual gradient
    learning_rate: float | None  # of the newest step of a user's optimizer
    mask: GradientMask[int] | None
    exact_vectors: list[memoryview]  # of the stage and of its head, in float32


_trailer_decoder = msgspec.msgpack.Decoder(_Trailer)


class ForwardPass(NamedTuple):
    inputs: list[Tensor]  # the leaves that get a gradient; empty at the first stage
    outputs: list[Tensor]
    targets: Targets
    seed: int
    loss_sum: Tensor | None  # at the last stage
    count_ratio: float  # the measured denominator of `loss_sum`, over `targets.label_count`


@dataclass(slots=True)
class PytorchSavedContext:
    weights: Weights
    ids: range
    payload: bytes
    buffer_effect: BufferEffect
    forward_pass: ForwardPass | None = None
    graph_bytes: int = 0
    saved_versions: list[tuple[Tensor, int]] = field(default_factory=list)  # the graph's tensors and their `_version`
    weight_addresses: list[int] = field(default_factory=list)
    estimate: Estimate = field(default_factory=Estimate)
    interim: bytes = b""
    is_head_unused: bool = False

    @property
    def nbytes(self) -> int:
        graph_bytes = self.graph_bytes if self.forward_pass else 0
        return graph_bytes + self.buffer_effect.nbytes + self.estimate.nbytes + len(self.interim)

    def spill_values(self, spill_bytes: Callable[[bytes], bytes]) -> None:
        self.buffer_effect.spill_values(spill_bytes)

    def take_interim(self) -> bytes:
        interim, self.interim = self.interim, b""
        return interim


class PytorchStage:
    """A `StageModel`."""

    def __init__(
        self,
        definition: StageDefinition,
        training: TrainingSettings,
        dataset: Dataset,
        *,
        loss: Loss,
        pass_lengths: bool,
        buffer_policy: BufferPolicy,
        verify_passes: bool,
        thread_count: int,
    ) -> None:
        self._thread_count = thread_count
        self._index, self._head, self._device = definition.index, definition.head, definition.device
        self._dataset, self._loss, self._pass_lengths, self._seed = dataset, loss, pass_lengths, training.seed
        self._is_last, self._step_microbatches = (
            self._index == len(loss.profile.frame_axes) - 1,
            training.microbatches_per_step,
        )
        self._axes, self._input_names = loss.profile.frame_axes[self._index], loss.profile.input_names[self._index]
        self._forwarded_names = {name for names in loss.profile.input_names[self._index + 1 :] for name in names}
        self._is_backprop = training.rule == "backprop"
        self._generators = find_module_generators(definition.module)
        self._wire_dtype: torch.dtype = getattr(torch, training.wire_dtype)
        self._module, self._size = definition.module.to(self._device), definition.layout.size
        self._weights = FlatParameters(definition.trainable, self._device)
        assert definition.initial_weights is not None
        self._weights.load_items(definition.initial_weights)
        self._release_initial_weights = definition.release_initial_weights
        allow_single_frame_batches(self._module)
        self._buffers = ReplicaBuffers(
            definition.fixed_state, self._device, buffer_policy, self._step_microbatches * self._is_backprop
        )
        self._head_buffers = ReplicaBuffers(definition.head_state, self._device, buffer_policy)
        self._has_custom_buffers = definition.fixed_state.has_custom_buffers or definition.head_state.has_custom_buffers
        self._has_origin = self._has_custom_buffers and buffer_policy.is_sequential
        self._writer_id, self._change_count = b"", 0  # see `PassOrigin`
        self._applied: AppliedIds | None = None  # of the active weights
        self._square_norm = 0.0  # likewise
        self._learning_rate: float | None = None  # likewise
        self._mask: GradientMask[int] | None = None  # likewise
        self._batch_microbatches = 1  # the job's last batch may have fewer
        self._is_on_host = self._device.type == "cpu"
        operations = None if self._is_on_host else DeviceOperations(self._size, self._device)
        self._sums = GradientAccumulator(definition.layout, definition.head_layout, training.wire_dtype, operations)
        self._side_sums, self._early_batches = SideSums(), WeakValueDictionary[range, Batch]()
        self._active_weights: Weights | None = None
        self._head_weights: Weights | None = None
        self._named_clip_count = self._load_count = 0
        self._scaler = LossScaler(is_enabled=loss.profile.uses_float16, microbatch_count=self._step_microbatches)
        self._retains_graphs = not self._is_last and self._index not in loss.profile.recomputed_stages
        # A head must not train the weights behind an output that the newest true gradient did not reach.
        self._detached_outputs = loss.profile.detached_outputs[self._index] if loss.profile.detached_outputs else []
        self._write_checker = ParameterWriteChecker(self._module)
        self._probe = PeriodicProbe(self._module, self._device) if verify_passes else None
        self._meter = DenominatorMeter(loss, dataset, self._device)

    def load_weights(self, data: bytes) -> Weights:
        return self._sums.load_weights(data)

    def read_examples(self, ids: range) -> Batch | None:
        with lock_generators():
            batch = self._early_batches.get(ids) or read_training_batch(self._dataset, ids)
        if batch:
            self._early_batches[ids] = batch
        return batch

    def take_update(self, *, is_remote: bool) -> bytes:
        side_sums, self._side_sums = self._side_sums, SideSums()
        return self._sums.take_update(is_remote=is_remote, trailer=side_sums.encode_sums())

    def take_feedback(self, *, is_remote: bool) -> bytes:
        return self._sums.take_feedback(is_remote=is_remote)

    def take_interim(self, *, is_remote: bool) -> bytes:
        return self._sums.take_interim(is_remote=is_remote)

    @convert_memory_errors()
    @torch.inference_mode(False)
    def forward(
        self,
        weights: Weights,
        ids: range,
        payload: bytes,
        *,
        accumulate: bool,
        is_backlogged: bool,
        needs_interim: bool = False,
        is_shedding: bool = False,
    ) -> tuple[bytes, PytorchSavedContext]:
        self._activate_weights(weights)
        if self._probe and self._load_count > 1:  # The first step does not wait for a probe.
            self._probe.check_stage()
        saved: list[Tensor] | None = [] if self._retains_graphs and not is_backlogged else None
        hook_count = RemovableHandle.next_id
        may_be_replay = self._is_backprop and not (self._is_last and accumulate)
        replay_stop = (ids.stop if ids.stop % self._step_microbatches else -1) if may_be_replay else None
        examples = None if self._index else self.read_examples(ids)  # keeps them in `_early_batches`
        if examples is None and len(payload) <= len(boundary.EMPTY_MESSAGE):
            self._buffers.run_pass(lambda: None, ids, self._locate_pass(ids), replay_stop)  # for the next replay
            if accumulate and (self._head is not None or self._is_last):
                self._count_pass(ids, BufferEffect(ids.start, {}))
            result = b"" if self._is_last and not self._index else boundary.EMPTY_MESSAGE
            return result, PytorchSavedContext(weights, ids, payload, BufferEffect(ids.start, {}))
        forward_pass, effect = self._buffers.run_pass(
            partial(self._run_module, ids, payload, saved), ids, self._locate_pass(ids), replay_stop
        )
        has_hooks = RemovableHandle.next_id != hook_count  # whose closures hold memory that cannot be counted
        saved_context = PytorchSavedContext(weights, ids, payload, BufferEffect(ids.start, effect.start_values))
        if self._head is None and not self._is_last:
            saved_context.buffer_effect = effect
            self._buffers.keep_pending_effect(effect)
        elif accumulate:
            if not self._is_masked(ids):
                self._buffers.keep_effect(effect)
            self._count_pass(ids, effect)
        if forward_pass.loss_sum is not None:
            return self._backpropagate_loss(forward_pass, forward_pass.loss_sum, ids, accumulate), saved_context
        result = boundary.encode_payload(
            forward_pass.outputs, forward_pass.targets, self._wire_dtype, self._forwarded_names
        )
        needs_interim = needs_interim and self._index > 0 and weights.interim_trust > 0
        is_sampled = (ids.start // self._step_microbatches + self._index) % HEAD_SAMPLE_STEPS == 0
        needs_synthetic = accumulate and not is_shedding and (weights.needs_head or is_sampled)
        if self._head is not None and (needs_synthetic or needs_interim):
            self._backpropagate_head(self._head, forward_pass, saved_context, accumulate, needs_interim)
        elif self._head is not None and accumulate:
            saved_context.is_head_unused = not weights.needs_head
            saved_context.estimate = self._sums.add_shed(forward_pass.targets.label_count)
        if saved is not None and not has_hooks:
            targets = forward_pass.targets
            tensors = [*saved, *forward_pass.inputs, *forward_pass.outputs, targets.labels, *targets.extras.values()]
            saved_context.forward_pass, saved_context.weight_addresses = (
                forward_pass,
                self._weights.list_device_addresses(),
            )
            saved_context.graph_bytes = count_graph_bytes(forward_pass.outputs, tensors, self._module)
            saved_context.saved_versions = [(tensor, get_write_count(tensor)) for tensor in saved]
        return result, saved_context

    @convert_memory_errors()
    def backward(
        self, saved_context: PytorchSavedContext, gradient: bytes, *, accumulate: bool, is_interim: bool = False
    ) -> bytes:
        if len(gradient) == len(boundary.EMPTY_MESSAGE):
            if accumulate and self._head is None:
                self._count_pass(saved_context.ids, saved_context.buffer_effect)
            return boundary.EMPTY_MESSAGE if self._index else b""
        loss_or_trust, gradients, count_ratio, square_norm = boundary.decode_gradients(gradient, self._device)
        forward_pass = saved_context.forward_pass
        if any(get_write_count(tensor) != version for tensor, version in saved_context.saved_versions):
            forward_pass = None  # a later pass has overwritten a tensor, which autograd does not check under hooks
        if saved_context.weight_addresses != self._weights.list_device_addresses():
            forward_pass = None
        if not is_interim:
            saved_context.forward_pass, saved_context.saved_versions = None, []
            self._detached_outputs = [index for index, item in enumerate(gradients) if item is None]
        if not (accumulate or is_interim):
            self._buffers.revert_effect(saved_context.ids.start)
        if self._index == 0 and not accumulate:
            return b""
        self._activate_weights(saved_context.weights)
        run_module = partial(self._run_module, saved_context.ids, saved_context.payload, None)
        forward_pass = forward_pass or self._buffers.repeat_pass(run_module, saved_context.buffer_effect.start_values)
        outputs, row_count = get_differentiable(forward_pass.outputs), forward_pass.targets.label_count
        factor = self._get_sum_factor(saved_context.ids, count_ratio * row_count) if accumulate else None
        result, arrays = self._backpropagate(
            forward_pass.inputs, outputs, gradients, forward_pass.seed, loss_or_trust, count_ratio, factor, square_norm
        )
        norm_share = square_norm and self._square_norm / square_norm
        arrays = self._mask_gradients(saved_context.ids, arrays)
        if accumulate and is_interim:
            self._sums.add_interim(saved_context.estimate, arrays, row_count, loss_or_trust)
        elif accumulate and self._head is not None:
            product = self._weights.multiply_gradients(arrays)
            self._sums.add_feedback(saved_context.estimate, arrays, row_count, loss_or_trust, product, norm_share)
        elif accumulate:
            self._sums.add_update(arrays, count_ratio * row_count, loss_or_trust, norm_share)
            self._count_pass(saved_context.ids, self._buffers.confirm_effect(run_module, saved_context.buffer_effect))
        return result

    def _activate_weights(self, weights: Weights) -> None:
        if weights is not self._active_weights:
            if torch.get_num_threads() < self._thread_count:  # The setting belongs to the calling thread.
                torch.set_num_threads(self._thread_count)
            self._write_checker.require_unchanged()
            trailer = _trailer_decoder.decode(weights.trailer)
            self._applied, self._square_norm, self._mask = trailer.applied, trailer.square_norm, trailer.mask
            self._learning_rate = trailer.learning_rate
            self._buffers.load_values(trailer.stage_buffers)
            self._head_buffers.load_values(trailer.head_buffers)
            self._weights.load_items(weights.items[: self._size], trailer.exact_vectors[0])
            if self._active_weights is None:
                self._buffers.run_load_hooks(self._module)
            else:  # The stage has stepped, so a later leader will almost always start from a saved version.
                self._release_initial_weights()
            self._write_checker.record_checksums()
            self._active_weights, self._load_count = weights, self._load_count + 1

    def _run_module(self, ids: range, payload: bytes, saved: list[Tensor] | None) -> ForwardPass:
        """Run the forward pass. If `saved` is given, append each tensor that its graph holds."""
        garbage_collector.collect_cycles()
        inputs: list[Tensor] = []
        if self._index:
            tensors, targets = boundary.decode_payload(payload, self._device)
            inputs = get_differentiable(tensors)
            # Autograd does not let a module such as ReLU(inplace=True) modify a leaf.
            tensors = [tensor.clone() if tensor.requires_grad else tensor for tensor in tensors]
        else:
            with lock_generators():
                batch = self._early_batches.pop(ids, None) or read_training_batch(self._dataset, ids)
            assert batch is not None
            tensors, targets = convert_first_inputs(self._module, batch, self._device, pass_lengths=self._pass_lengths)
            targets = self._loss.prepare_targets(targets, self._device)
        rate = targets.learning_rate if self._learning_rate is None else self._learning_rate
        targets = replace(targets, square_norm=targets.square_norm + self._square_norm, learning_rate=rate)
        named_inputs = copy_named_inputs(self._input_names, targets, self._device)
        allow_retained_graphs()
        seed = derive_seed(self._seed, self._index, ids.start)
        if self._probe and not self._probe.has_inputs:
            compute_loss = partial(self._loss.compute_sum, targets=targets) if self._is_last else None
            use_buffers = partial(self._buffers.repeat_pass, start_values=self._buffers.copy_values())
            self._probe.set_inputs(ProbeInputs(tensors, named_inputs, compute_loss), use_buffers)
        with seed_generators(seed, self._device, self._generators), record_saved_tensors(saved):
            outputs = boundary.convert_outputs(self._module(*tensors, **named_inputs))
            loss_sum, count_ratio = self._compute_loss(ids, outputs, targets) if self._is_last else (None, 1.0)
        if loss_sum is None:
            boundary.check_outputs(outputs)
        else:
            check_finite([loss_sum], "loss")
        return ForwardPass(inputs, outputs, targets, seed, loss_sum, count_ratio)

    def _compute_loss(self, ids: range, outputs: list[Tensor], targets: Targets) -> tuple[Tensor, float]:
        """Return `ForwardPass.loss_sum` and `count_ratio`. The denominator of a step's only batch cancels."""
        if len(ids) == self._step_microbatches and not self._loss.takes_batch:
            return self._loss.compute_sum(outputs, targets), 1.0
        loss_sum, count = self._meter.compute_sum(outputs, targets)
        if count is None:
            raise ConfigError(f"Pipeline.loss is not a weighted mean on this batch, {UNKNOWN_DENOMINATOR_REMEDY}")
        return loss_sum, count / targets.label_count

    def _count_pass(self, ids: range, effect: BufferEffect) -> None:
        if self._is_masked(ids):  # The saved stages have counted its forward pass.
            self._side_sums.has_replays = True
            return
        self._add_effect(effect)
        self._side_sums.ids += ids if self._has_custom_buffers else ()

    def _add_effect(self, effect: BufferEffect) -> None:
        self._side_sums.add_effect(effect)
        if self._has_origin:
            writer_id = get_writer_id(self._buffers.leader_id + self._head_buffers.leader_id)
            first_change, change_count = self._change_count * (writer_id == self._writer_id), int(bool(effect.changes))
            self._side_sums.add_origin(PassOrigin(writer_id, first_change, change_count))
            self._writer_id, self._change_count = writer_id, first_change + change_count

    def _is_masked(self, ids: range) -> bool:
        return self._mask is not None and ids.start < self._mask.stop_id

    def _mask_gradients(self, ids: range, gradients: Gradients) -> Gradients:
        if self._mask is None or not self._is_masked(ids):
            return gradients
        indices = self._mask.select_keys(ids.start)
        return [gradient if index in indices else None for index, gradient in enumerate(gradients)]

    def _locate_pass(self, ids: range) -> PassPosition:
        self._batch_microbatches = max(self._batch_microbatches, len(ids))
        step_start = ids.start - ids.start % self._step_microbatches
        applied = self._applied or AppliedIds(count=step_start, first_missing=step_start)
        return applied.locate_pass(ids.start, self._batch_microbatches)

    def _get_sum_factor(self, ids: range, label_count: float) -> float:
        """Return the gradient of a batch's summed loss over the gradient that autograd gets."""
        return label_count * self._step_microbatches / len(ids)

    def _backpropagate_loss(self, forward_pass: ForwardPass, loss_sum: Tensor, ids: range, accumulate: bool) -> bytes:
        row_count = forward_pass.count_ratio * forward_pass.targets.label_count
        loss, factor = loss_sum.item() / row_count, self._get_sum_factor(ids, row_count)
        gradients, square_norm = [torch.full_like(loss_sum, 1 / factor)], forward_pass.targets.square_norm
        result, arrays = self._backpropagate(
            *(forward_pass.inputs, [loss_sum], gradients, forward_pass.seed, loss, forward_pass.count_ratio),
            sum_factor=factor if accumulate else None,
            square_norm=square_norm,
        )
        if accumulate:
            arrays = self._mask_gradients(ids, arrays)
            self._side_sums.learning_rate = None if self._size else forward_pass.targets.learning_rate
            self._sums.add_update(arrays, row_count, loss, square_norm and self._square_norm / square_norm)
            if self._loss.profile.uses_ctc and not self._is_masked(ids):
                self._record_skipped_clips(ids, forward_pass)
        return result

    def _backpropagate_head(
        self,
        head: Head,
        forward_pass: ForwardPass,
        saved_context: PytorchSavedContext,
        accumulate: bool,
        needs_interim: bool,
    ) -> None:
        """One backward pass yields both the update sum and the interim gradient."""
        weights, targets = saved_context.weights, forward_pass.targets
        if weights is not self._head_weights:
            head.parameters.load_items(
                weights.items[self._size :], _trailer_decoder.decode(weights.trailer).exact_vectors[1]
            )
            self._head_weights = weights
        predict_gradients = partial(head.predict_gradients, forward_pass.outputs, targets, forward_pass.seed)
        (loss, synthetic, head_gradients), effect = self._head_buffers.run_pass(
            predict_gradients, saved_context.ids, self._locate_pass(saved_context.ids)
        )
        inputs, outputs = forward_pass.inputs if needs_interim else [], get_differentiable(forward_pass.outputs)
        factor = self._get_sum_factor(saved_context.ids, targets.label_count)
        synthetic = [
            None if gradient is None or index in self._detached_outputs else gradient / factor
            for index, gradient in enumerate(synthetic)
        ]
        saved_context.interim, arrays = self._backpropagate(
            inputs, outputs, synthetic, forward_pass.seed, weights.interim_trust, 1.0, factor if accumulate else None
        )
        if accumulate:
            head_arrays = self._convert_gradients(head_gradients)
            saved_context.estimate = self._sums.add_synthetic(
                arrays, head_arrays, targets.label_count, loss, saved_context.ids.start
            )
            self._head_buffers.keep_effect(effect)
            self._add_effect(effect)

    def _backpropagate(
        self,
        inputs: list[Tensor],
        outputs: list[Tensor],
        gradients: Sequence[Tensor | None],
        forward_seed: int,
        loss_or_trust: float,
        count_ratio: float,
        sum_factor: float | None,
        square_norm: float = 0.0,
    ) -> tuple[bytes, Gradients]:
        """Return the encoded gradients of `inputs`, and the weight gradients times `sum_factor` unless that is None."""
        with seed_generators(derive_seed(forward_seed), self._device, self._generators):
            results = self._scaler.compute_gradients(
                outputs, gradients, [*inputs, *(self._weights.parameters if sum_factor else [])]
            )
        input_gradients = [None if result is None else result.to_dense() for result in results[: len(inputs)]]
        check_finite([item for item in input_gradients if item is not None], "gradient of the stage's input")
        encoded = (
            boundary.encode_gradients(loss_or_trust, input_gradients, self._wire_dtype, count_ratio, square_norm)
            if inputs
            else b""
        )
        return encoded, self._convert_gradients(results[len(inputs) :], sum_factor or 1.0)

    def _convert_gradients(self, gradients: Sequence[Tensor | None], factor: float = 1.0) -> Gradients:
        return [
            item.numpy() if item is not None and self._is_on_host else item
            for item in flatten_gradients(gradients, factor)
        ]

    def _record_skipped_clips(self, ids: range, forward_pass: ForwardPass) -> None:
        """Names do not travel with a batch, so the first few are looked up by reading its examples again."""
        targets, names = forward_pass.targets, []
        assert targets.label_lengths is not None
        first, *others = forward_pass.outputs
        lengths = find_lengths([arrange_frames(first, self._axes, targets), *others], targets)
        indices = list_unalignable_clips(targets.labels, lengths, targets.label_lengths)
        if indices and self._named_clip_count < NAMED_CLIP_COUNT_MAX:
            with lock_generators():
                known = (batch := read_training_batch(self._dataset, ids)) and batch.names
            names = [known[index] if known else f"clip {index} of microbatch {ids.start}" for index in indices]
            self._named_clip_count += len(names)
        self._side_sums.skipped.add_clips(SkippedClips(len(indices), names))
