"""The part of the dry run that checks the loss, and measures how it must be weighted."""

import dataclasses
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import torch
from msgspec.structs import replace
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.building.factory import report_user_errors
from kinetic.backends.pytorch.evaluation.user_metrics import create_user_metrics
from kinetic.backends.pytorch.heads.activation import select_head_activation
from kinetic.backends.pytorch.heads.batch import find_output_layouts
from kinetic.backends.pytorch.losses import denominators
from kinetic.backends.pytorch.losses.batch_functions import BATCH_REMEDY, fit_count_estimate
from kinetic.backends.pytorch.losses.ctc import (
    CtcRecorder,
    find_token_offset,
    list_targets,
    list_transcripts,
    list_unalignable_clips,
)
from kinetic.backends.pytorch.losses.denominators import UNKNOWN_DENOMINATOR_REMEDY, Arguments
from kinetic.backends.pytorch.losses.reference_rows import select_reference_rows
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.losses.target_axis import Evaluate, needs_flat_targets
from kinetic.backends.pytorch.losses.target_layouts import reject_mask_of_last_axis
from kinetic.backends.pytorch.passes.frames import Sample
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.torch_internals import get_node_number
from kinetic.backends.pytorch.validation.dry_run import describe_tensors, iterate_graph, require_own_parameters
from kinetic.backends.pytorch.validation.profile import ChainProfile, Denominator
from kinetic.data.factory.seeding import iterate_objects
from kinetic.errors import ConfigError

# On CUDA, these compute float32 in TF32: the first by default, and the second if the user enables it.
_CUDNN_FUNCTION = re.compile(r"^(conv(_transpose)?[123]d|lstm|gru|rnn_)")
_MATMUL_FUNCTION = re.compile(r"linear|matmul|mm$|einsum|attention|cdist|_cell$")
_TENSOR_FLOAT32_EPSILON = 2.0**-10


def check_loss(
    pipeline: Pipeline,
    profile: ChainProfile,
    samples: Mapping[range, Sample],
    class_count: int,
    *,
    is_accumulated: bool,
) -> ChainProfile:
    """Return `profile` with the fields that describe the loss. `is_accumulated`: a step has several microbatches."""
    description = f"the loss, given the last stage's {describe_tensors(samples[range(1)][0])},"
    profile = replace(profile, flat_target_names=_check_layouts(pipeline, profile, samples[range(1)], description))
    loss, recorder, precision = Loss(pipeline, profile), CtcRecorder(), _PrecisionRecorder()
    with report_user_errors(description):
        batches = [loss.create_arguments(loss.signature, *sample) for sample in samples.values()]
    has_transcripts = loss.kind == "ctc" and not loss.takes_batch
    has_lengths = has_transcripts and all(arguments.lengths[0] is not None for arguments in batches)
    if has_transcripts and not has_lengths:
        description += " and lengths=None (return the new lengths after the activations to get them),"
    input_names = loss.list_input_names(loss.signature, samples[range(1)][1])
    profile = replace(profile, input_names=[*profile.input_names, input_names])
    with report_user_errors(description):
        for arguments in batches:
            if not callable(pipeline.loss):
                _check_outputs(arguments, profile, class_count)
            elif len(arguments.labels):
                with recorder, precision:
                    if _check_function(pipeline, loss, arguments):
                        profile = replace(profile, uses_stage_tensors=True)
        if not callable(pipeline.loss):
            return replace(profile, has_blank=has_transcripts)
        profile = replace(profile, uses_ctc=has_lengths and bool(recorder.calls))
        profile = replace(profile, has_blank=has_transcripts and 0 in _list_blank_ids(loss, samples[range(1)]))
        profile = replace(profile, loss_tolerance=max(profile.loss_tolerance, 4 * precision.epsilon))
        profile = replace(profile, head_activation=select_head_activation(loss, samples[range(1)]))
        if loss.takes_batch:
            if pipeline.count_labels is not None:
                raise ConfigError("it takes the batch and returns its own count, so remove Pipeline.count_labels")
            counts = [loss.compute_total(item.copy_to(item.outputs.device))[1] for item in batches]
            estimate = fit_count_estimate([targets for _, targets in samples.values()], counts)
            return replace(profile, count_estimate=estimate, output_layouts=find_output_layouts([*samples.values()]))
        if pipeline.count_labels is not None:
            return profile
    description = "the loss, called on repeated rows to measure its denominator (Pipeline.count_labels omits that),"
    with report_user_errors(description), denominators.prepare_measurement(loss.module):
        measured = _measure_denominator(loss, profile, samples.values(), is_accumulated)
        if measured is None or _is_pytorch_loss(pipeline.loss):
            return measured or profile
        references = (select_reference_rows(Loss(pipeline, measured), *item) for item in samples.items())
        return replace(measured, reference_rows=next(filter(None, references), None))


def _check_layouts(pipeline: Pipeline, profile: ChainProfile, sample: Sample, loss_description: str) -> list[str]:
    """Refuse a loss or a metric that could misread its targets, and return `ChainProfile.flat_target_names`."""
    loss, names = Loss(pipeline, profile), []

    def check_function(name: str, evaluate: Evaluate, arguments: Arguments) -> None:
        is_loss = name == "loss"
        if arguments.other_outputs is None and needs_flat_targets(evaluate, arguments, sample[1], is_loss=is_loss):
            names.append(name)
        if not profile.is_time_last:
            reject_mask_of_last_axis(evaluate, arguments, is_flat=name in names)

    def evaluate_loss(arguments: Arguments, is_flat: bool) -> Any:
        return arguments.apply_function(loss.function, is_flat=is_flat)

    if callable(pipeline.loss):
        with report_user_errors(loss_description), denominators.prepare_measurement(loss.module):
            check_function("loss", evaluate_loss, loss.create_arguments(loss.signature, *sample))
    for metric in create_user_metrics(pipeline, loss):
        with report_user_errors(f"Pipeline.metrics[{metric.name!r}]"):
            check_function(metric.name, metric.evaluate_alone, metric.create_arguments(*sample))
    return names


def _list_blank_ids(loss: Loss, sample: Sample) -> list[int]:
    """Return the label that each CTC call of the loss takes for its blank."""
    with (recorder := CtcRecorder()), denominators.prepare_measurement(loss.module):
        loss.call_function(loss.create_arguments(loss.signature, *sample).copy_to(sample[0][0].device))
    transcripts, blank_ids = list_transcripts(sample[1]) or [], []
    for call in recorder.calls:
        rows = list_targets(call) if call["log_probs"].shape[1:-1] == (len(transcripts),) else None
        if rows and (offset := find_token_offset(rows, transcripts)) is not None:
            blank_ids.append(call["blank"] + offset)
            if blank_ids[-1] and any(call["blank"] in row for row in rows):  # the data set reports a label 0
                raise ConfigError(
                    f"a transcript has the CTC blank, id {blank_ids[-1]}; pad with -100, or return label_lengths"
                )
    return blank_ids


def _is_pytorch_loss(function: object) -> bool:
    """The denominators of these depend on the labels alone."""
    return getattr(function, "__module__", None) in ("torch.nn.modules.loss", "torch.nn.functional")


class _PrecisionRecorder(TorchFunctionMode):
    """A context that records the largest machine epsilon among the results of its operations."""

    epsilon = 0.0

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **kwargs or {})
        if isinstance(result, torch.Tensor) and result.is_floating_point():
            self.epsilon = max(self.epsilon, torch.finfo(result.dtype).eps)
        name = getattr(func, "__name__", "")
        if any(isinstance(item, torch.Tensor) and item.is_cuda for item in args) and (
            _CUDNN_FUNCTION.search(name) or (_MATMUL_FUNCTION.search(name) and _has_tensor_float32_products())
        ):
            self.epsilon = max(self.epsilon, _TENSOR_FLOAT32_EPSILON)
        return result


def _has_tensor_float32_products() -> bool:
    """Measure it, because several settings select it and reading them raises for some combinations."""
    matrix = torch.full((256, 256), 1 + 2**-13, device="cuda")
    return not (matrix @ torch.eye(256, device="cuda")).equal(matrix)


def _check_outputs(arguments: Arguments, profile: ChainProfile, class_count: int) -> None:
    """Refuse what a built-in loss would broadcast, fail on later or ignore."""
    kind, outputs, labels = profile.label_kind, arguments.outputs, arguments.labels
    if kind == "regression":
        is_valid = outputs.shape == labels.shape
    else:
        has_rank = outputs.ndim == (3 if kind == "ctc" else 2)
        is_valid = has_rank and len(outputs) == len(labels) and outputs.shape[-1] >= class_count
    if not is_valid:
        leading = "clips, time" if profile.frame_axes[-1] else "clips" if profile.denominator == "clips" else "frames"
        raise ConfigError(f"{kind} on this data set needs outputs of shape ({leading}, {class_count})")
    count = len(list_unalignable_clips(labels.cpu(), *arguments.lengths)) if kind == "ctc" else 0
    if 2 * count > len(labels) >= 4:
        raise ConfigError(
            f"{count} of {len(labels)} clips have fewer output frames than CTC needs for their transcripts: "
            'subsample less, or use larger tokens. For subsampled frame labels, set loss="cross_entropy"'
        )


def _check_function(pipeline: Pipeline, loss: Loss, arguments: Arguments) -> bool:
    """Return whether the loss reads tensors that the last stage has stored."""
    saved_layers = set(pipeline.stages[-1].modules())
    unsaved = {} if loss.module in saved_layers else loss.module.state_dict()
    unsaved = {name: values.to("cpu", copy=True) for name, values in unsaved.items()}
    outputs = arguments.outputs.detach().requires_grad_()
    others = tuple(item.detach().requires_grad_(item.is_floating_point()) for item in arguments.other_outputs or ())
    copy = dataclasses.replace(arguments, outputs=outputs, other_outputs=arguments.other_outputs and others)
    copy = copy.copy_to(outputs.device)
    first_node_number = get_node_number(next(iterate_graph([copy.outputs])))
    mean = loss.call_function(copy)
    if not mean.requires_grad:
        raise ConfigError("its result has no gradient")
    remedy = "make the loss an nn.Module that holds it. A loss cannot use the weights or activations of earlier stages"
    require_own_parameters([mean], pipeline.stages[-1], remedy)
    for name, values in unsaved.items():
        if not values.equal(loss.module.state_dict()[name].cpu()):
            raise ConfigError(f"it modified its buffer {name!r}, which is not saved: add the loss to Pipeline.model")
    if _refers_to_layers(loss, saved_layers.difference(loss.module.modules())):
        return True  # a stored value may have no graph, or one of weights only
    if any(get_node_number(node) < first_node_number for node in iterate_graph([mean])):
        return True
    leaves = [node.variable for node in iterate_graph([mean]) if hasattr(node, "variable")]
    output_ids = set(map(id, (outputs, *others)))
    return any(id(leaf) not in output_ids and not isinstance(leaf, torch.nn.Parameter) for leaf in leaves)


def _refers_to_layers(loss: Loss, layers: set[torch.nn.Module]) -> bool:
    layer_ids = set(map(id, layers))
    return any(id(value) in layer_ids for _, value in iterate_objects({"loss": loss.function}))


def _measure_denominator(
    loss: Loss, profile: ChainProfile, samples: Iterable[Sample], is_accumulated: bool
) -> ChainProfile | None:
    """Return None if the loss has no known denominator, and needs none."""
    fitting: Sequence[Denominator] | None = None
    for tensors, targets in samples:
        arguments = loss.create_arguments(loss.signature, tensors, targets)
        if not len(rows := torch.arange(len(arguments.labels))):
            continue
        norms = denominators.compute_row_gradients(loss.call_function, arguments).norm(dim=1)
        if not 0 < norms.sum() < torch.inf:  # a pretrained model may satisfy every margin
            outputs = [denominators.draw_values(tensors[0].shape, tensors[0].device), *tensors[1:]]
            arguments = loss.create_arguments(loss.signature, outputs, targets)
            norms = denominators.compute_row_gradients(loss.call_function, arguments).norm(dim=1)
        if not 0 < norms.sum() < torch.inf:
            continue
        ratio = denominators.measure_ratio(loss.call_function, arguments, rows, rows[::3], profile.loss_tolerance)
        if abs(denominators.measure_ratio(loss.call_function, arguments, rows, rows, profile.loss_tolerance)) < 1e-3:
            raise ConfigError(f"Pipeline.loss must return a mean, not a sum. {BATCH_REMEDY}")
        candidates = denominators.list_candidates(arguments, targets, is_pooled=profile.denominator == "clips")
        if loss.kind == "cross_entropy" and arguments.clip_axis is None and not arguments.named and ratio >= 0:
            profile = replace(profile, reference_class=int(arguments.labels[norms.argmax()]))
            weights = denominators.ClassWeights(loss.call_function, loss.module, profile)
            candidates = {"class_weights": weights.list_weights(arguments.labels, norms.device), **candidates}
        names = denominators.list_fitting_denominators(
            loss.call_function, arguments, candidates, profile.loss_tolerance
        )
        fitting = [name for name in names if fitting is None or name in fitting]
    if fitting is None and is_accumulated:
        raise ConfigError(f"it has no gradient on the first microbatches, {UNKNOWN_DENOMINATOR_REMEDY}")
    if not fitting and is_accumulated:
        raise ConfigError(f"it is not a mean over labels, clips or weighted classes, {UNKNOWN_DENOMINATOR_REMEDY}")
    return replace(profile, denominator=fitting[0]) if fitting else None
