"""Finds the layout of the labels in the dry run, and refuses the layouts that a loss or a metric could misread."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np
import torch
from msgspec import structs
from torch import nn

from kinetic.backends.pytorch.losses.batch_functions import BATCH_REMEDY, add_lengths, takes_batch
from kinetic.backends.pytorch.losses.denominators import Arguments, draw_values, prepare_measurement
from kinetic.backends.pytorch.losses.sums import convert_to_clips
from kinetic.backends.pytorch.losses.target_axis import Evaluate, get_value
from kinetic.backends.pytorch.passes.boundary import get_input_time
from kinetic.backends.pytorch.passes.frames import arrange_frames
from kinetic.backends.pytorch.passes.named_inputs import get_signature
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.validation.dry_run import DryRun, create_chain_profile, run_chain
from kinetic.backends.pytorch.validation.profile import ChainProfile
from kinetic.errors import ConfigError, KineticError
from kinetic.interfaces import IGNORED_LABEL, Batch

_COPIED_LABEL_COUNT_MIN = 4  # a masked language model leaves a tenth of its scored tokens unchanged


def resolve_target_layout(
    pipeline: Pipeline, batches: Sequence[Batch], runs: list[DryRun], devices: Sequence[torch.device]
) -> tuple[ChainProfile, list[DryRun]]:
    """Like `create_chain_profile`, but also for a loss that takes the batch, and for targets of shape (clips, time)."""
    if takes_batch(pipeline.loss):
        return _create_batch_profile(pipeline, runs)
    profile, clip_runs = create_chain_profile(pipeline, runs)
    _reject_unshifted_labels(pipeline, profile, batches, devices)
    _reject_source_targets(pipeline, batches)
    has_frame_scalars = profile.frame_axes[-1] is not None and profile.output_shape in ((), (1,))
    if not (has_frame_scalars and all(map(_can_have_frame_values, batches))):
        return profile, clip_runs
    if _follows_input_time(pipeline, batches[0], runs[0], devices):
        runs = [run._replace(targets=convert_to_clips(run.targets, has_frame_values=True)) for run in runs]
        return structs.replace(create_chain_profile(pipeline, runs)[0], has_frame_values=True), runs
    # Each example has one output vector and one target vector. Without lengths, it is not converted to a clip.
    vector_runs = [run._replace(targets=replace(run.targets, extras={})) for run in runs]
    return create_chain_profile(pipeline, vector_runs)[0], runs


def _create_batch_profile(pipeline: Pipeline, runs: list[DryRun]) -> tuple[ChainProfile, list[DryRun]]:
    """The time axes and the kind of the labels only select the built-in head. The loss's arguments ignore them."""
    first = runs[0]
    has_time = "lengths" in first.input_names[0] or len({run.targets.input_time for run in runs}) > 1
    if has_time or any(outputs[0].ndim == 3 for outputs in first.outputs):
        runs = [run._replace(targets=add_lengths(run.targets)) for run in runs]
    profile, runs = create_chain_profile(pipeline, runs)
    labels, inputs = first.targets.labels, {"labels": first.targets.labels, **first.targets.extras}
    decoder_inputs = [inputs[name] for names in first.input_names[1:] for name in names if name in inputs]
    has_decoder = labels.ndim == 2 and any(
        item.shape[1:2] in (labels.shape[1:], (labels.shape[1] + 1,)) for item in decoder_inputs
    )
    if not labels.is_floating_point():
        profile = structs.replace(profile, label_kind="ctc" if has_decoder and profile.has_clips else "cross_entropy")
    return profile, runs


def _reject_unshifted_labels(
    pipeline: Pipeline, profile: ChainProfile, batches: Sequence[Batch], devices: Sequence[torch.device]
) -> None:
    """Refuse a loss of single frames if each label is an input token that the output for that label can read."""
    is_padded = callable(pipeline.loss) and "lengths" in get_signature(pipeline.loss).parameters
    if is_padded or profile.label_kind != "cross_entropy" or profile.frame_axes[-1] is None:
        return
    requested_names = {name for names in profile.input_names for name in names}
    for name in ("features", *requested_names.intersection(batches[0].extras)):
        masks = [_find_copied_labels(batch, name) for batch in batches]
        if any(mask is None for mask in masks):
            continue
        pairs = [(batch, mask) for batch, mask in zip(batches, masks, strict=True) if mask is not None]
        tokens = np.concatenate([batch.labels[mask] for batch, mask in pairs])
        if len(tokens) < _COPIED_LABEL_COUNT_MIN or tokens.min() == tokens.max():
            continue
        batch, mask = max(pairs, key=lambda pair: pair[1].sum())
        row, position = np.argwhere(mask)[-1]
        values = _get_input(batch, name).copy()
        values[row, position] = tokens.min() if values[row, position] == tokens.max() else tokens.max()
        changed = replace(batch, extras={**batch.extras, name: values})
        with prepare_measurement(nn.ModuleList(pipeline.stages)):
            runs = [
                run_chain(pipeline, item, devices)
                for item in (batch, replace(batch, features=values) if name == "features" else changed)
            ]
        first, second = (
            arrange_frames(run.outputs[-1][0], profile.frame_axes[-1], run.targets)[row, position : position + 1]
            for run in runs
        )
        if not torch.allclose(first, second, 1e-5, 1e-7):
            raise ConfigError(
                f"the labels equal the input {name!r}, as a causal language model's collator returns them, and a loss "
                "of single frames does not shift them: the model would learn to copy its input. Set "
                "Pipeline(loss=kinetic.pytorch.compute_causal_lm_loss), which shifts them. Any other loss of such "
                f"labels needs the batch. {BATCH_REMEDY}"
            )


def _get_input(batch: Batch, name: str) -> np.ndarray:
    return batch.features if name == "features" else batch.extras[name]


def _find_copied_labels(batch: Batch, name: str) -> np.ndarray | None:
    """Return the mask of the scored labels, if they all equal the tokens of the input `name`."""
    tokens, labels = _get_input(batch, name), batch.labels
    lengths = batch.lengths if batch.label_lengths is None else batch.label_lengths
    if tokens.dtype.kind != "i" or tokens.shape != labels.shape or labels.ndim != 2 or lengths is None:
        return None
    is_scored: np.ndarray = (np.arange(labels.shape[1]) < lengths[:, None]) & (labels != IGNORED_LABEL)
    return is_scored if (tokens == labels)[is_scored].all() else None


def _reject_source_targets(pipeline: Pipeline, batches: Sequence[Batch]) -> None:
    """Refuse to pass the number of a waveform's sources to a function as its `lengths`."""
    metrics = pipeline.metrics.values() if isinstance(pipeline.metrics, Mapping) else ()
    functions = [pipeline.loss, *(getattr(metric, "update", metric) for metric in metrics)]
    has_lengths = any(callable(item) and "lengths" in get_signature(item).parameters for item in functions)
    if has_lengths and all(map(_has_source_targets, batches)):
        raise ConfigError(
            f"waveforms of shape {batches[0].features.shape} have targets of shape {batches[0].labels.shape}, so the "
            f"`lengths` of the loss or of a metric could count either axis. {BATCH_REMEDY}"
        )


def _has_source_targets(batch: Batch) -> bool:
    features, labels = batch.features, batch.labels
    if (features.ndim, features.dtype.kind, labels.ndim) != (2, "f", 3) or batch.label_lengths is None:
        return False
    return bool(
        labels.shape[1] < labels.shape[2] == features.shape[1] and (batch.label_lengths == labels.shape[1]).all()
    )


def reject_mask_of_last_axis(evaluate: Evaluate, arguments: Arguments, *, is_flat: bool) -> None:
    """Refuse a function that ignores the end of the targets' last axis, unless `lengths` is that axis's size."""
    labels, lengths = arguments.labels, arguments.named.get("lengths")
    if lengths is None or arguments.clip_axis is None or labels.ndim != 3 or not labels.is_floating_point():
        return
    if not int(lengths.max()) <= labels.shape[1] < labels.shape[2]:
        return
    is_tail = torch.arange(labels.shape[2], device=labels.device) >= max(labels.shape[1], labels.shape[2] // 2)

    def compute_value(targets: torch.Tensor, counts: torch.Tensor) -> float:
        outputs = draw_values(arguments.outputs.shape, labels.device)
        probe = replace(arguments, outputs=outputs, labels=targets, named=arguments.named | {"lengths": counts})
        return get_value(evaluate(probe.copy_to(labels.device), is_flat))

    def measure_tail_effect(counts: torch.Tensor) -> float:
        return abs(compute_value(labels, counts) - compute_value(labels.where(~is_tail, 1 - labels), counts))

    is_masked = False
    with suppress(Exception):  # A time-major function may reject the lengths of the last axis.
        is_masked = measure_tail_effect(lengths) == 0 < measure_tail_effect(torch.full_like(lengths, labels.shape[2]))
    if is_masked:
        raise ConfigError(
            f"it masks the last axis of targets of shape {tuple(labels.shape)} by `lengths`, but those count axis 1; "
            "set data.time_axis to -1, with features of shape (channels, time), if time is the last axis"
        )


def _can_have_frame_values(batch: Batch) -> bool:
    time = get_input_time(batch)
    return batch.lengths is None and batch.labels.dtype.kind == "f" and time > 1 and batch.labels.shape[1:] == (time,)


def _follows_input_time(pipeline: Pipeline, batch: Batch, run: DryRun, devices: Sequence[torch.device]) -> bool:
    """Return whether the last stage's output changes its shape if `batch` is cropped to half of its frames."""
    time = get_input_time(batch)
    extras = {name: item[:, : time // 2] if item.shape[1:2] == (time,) else item for name, item in batch.extras.items()}
    extras["lengths"] = extras["lengths"].clip(max=time // 2)
    features = batch.features.take(range(time // 2), batch.time_axis)
    cropped = replace(batch, features=features, labels=batch.labels[:, : time // 2], extras=extras)
    try:
        return run_chain(pipeline, cropped, devices).outputs[-1][0].shape != run.outputs[-1][0].shape
    except KineticError as error:
        raise ConfigError(
            f"the model accepts only clips of {time} frames, and each has {time} targets, which may be one vector or "
            f"one for each frame. The loss must decide. {BATCH_REMEDY}"
        ) from error
