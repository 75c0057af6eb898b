"""Recognizes the float targets whose time axis a `Batch` does not identify."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import torch
from msgspec import structs

from kinetic.backends.pytorch.boundary import get_input_time
from kinetic.backends.pytorch.checks import DryRun, create_chain_profile, run_chain
from kinetic.backends.pytorch.denominators import Arguments, draw_values, prepare_measurement
from kinetic.backends.pytorch.frames import Sample
from kinetic.backends.pytorch.losses import Loss, convert_to_clips
from kinetic.backends.pytorch.named_inputs import get_signature
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.profile import ChainProfile
from kinetic.errors import ConfigError, KineticError
from kinetic.interfaces import Batch


def resolve_target_layout(
    pipeline: Pipeline, batches: Sequence[Batch], runs: list[DryRun], devices: Sequence[torch.device]
) -> tuple[ChainProfile, list[DryRun]]:
    """Like `create_chain_profile`, but also for targets of shape (clips, sources, time) or (clips, time)."""
    profile, clip_runs = create_chain_profile(pipeline, runs)
    if all(map(_has_source_targets, batches)):
        return structs.replace(profile, has_source_targets=True), clip_runs
    has_frame_scalars = profile.frame_axes[-1] is not None and profile.output_shape in ((), (1,))
    if not (has_frame_scalars and all(map(_can_have_frame_values, batches))):
        return profile, clip_runs
    try:
        has_frame_values = _follows_input_time(pipeline, batches[0], runs[0], devices)
    except KineticError:  # The model accepts only one length.
        _require_padded_targets(batches)
        has_frame_values = True
    if has_frame_values:
        runs = [run._replace(targets=convert_to_clips(run.targets, has_frame_values=True)) for run in runs]
        return structs.replace(create_chain_profile(pipeline, runs)[0], has_frame_values=True), runs
    # Each example has one output vector and one target vector. Without lengths, it is not converted to a clip.
    vector_runs = [run._replace(targets=replace(run.targets, extras={})) for run in runs]
    return create_chain_profile(pipeline, vector_runs)[0], runs


def reject_mask_of_last_axis(pipeline: Pipeline, loss: Loss, sample: Sample) -> None:
    """Refuse a loss or a metric that applies `lengths` to the targets' last axis, if they count another one."""
    if loss.profile.is_time_last or loss.profile.has_source_targets:
        return
    metrics = pipeline.metrics if isinstance(pipeline.metrics, Mapping) else {}
    for name, function in (("loss", loss.function), *metrics.items()):
        if "lengths" not in (signature := get_signature(function)).parameters:
            continue
        arguments, is_masked = loss.create_arguments(signature, *sample), False
        with suppress(Exception):  # A time-major function may reject the lengths of the last axis.
            is_masked = _masks_last_axis(function, arguments, is_flat=name in loss.profile.flat_target_names)
        if is_masked:
            raise ConfigError(
                f"the {'loss' if name == 'loss' else f'metric {name!r}'} masks the last axis of targets of shape "
                f"{tuple(arguments.labels.shape)} by `lengths`, but those count axis 1; set data.time_axis to -1, "
                "with features of shape (channels, time), if time is the last axis"
            )


def _masks_last_axis(function: Callable[..., Any], arguments: Arguments, *, is_flat: bool) -> bool:
    """Return whether `function` ignores the end of the targets' last axis, unless `lengths` is that axis's size."""
    labels, lengths = arguments.labels, arguments.named.get("lengths")
    if lengths is None or arguments.clip_axis is None or labels.ndim != 3 or labels.shape[1] >= labels.shape[2]:
        return False
    is_tail = torch.arange(labels.shape[2], device=labels.device) >= max(labels.shape[1], labels.shape[2] // 2)

    def compute_value(targets: torch.Tensor, counts: torch.Tensor) -> float:
        outputs = draw_values(arguments.outputs.shape, labels.device)
        named = arguments.named | {"lengths": counts.clone()}
        probe = replace(arguments, outputs=outputs, labels=targets.clone(), named=named)
        with prepare_measurement(function if isinstance(function, torch.nn.Module) else torch.nn.Module()):
            result = probe.apply_function(function, is_flat=is_flat)
        return float(torch.as_tensor(result[0] if isinstance(result, tuple) else result).detach())

    def measure_tail_effect(counts: torch.Tensor) -> float:
        return abs(compute_value(labels, counts) - compute_value(labels.where(~is_tail, 1 - labels), counts))

    return measure_tail_effect(lengths) == 0 < measure_tail_effect(torch.full_like(lengths, labels.shape[2]))


def _has_source_targets(batch: Batch) -> bool:
    features, labels = batch.features, batch.labels
    if (features.ndim, features.dtype.kind, labels.ndim) != (2, "f", 3) or batch.label_lengths is None:
        return False
    return bool(
        labels.shape[1] < labels.shape[2] == features.shape[1] and (batch.label_lengths == labels.shape[1]).all()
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
    return run_chain(pipeline, cropped, devices).outputs[-1][0].shape != run.outputs[-1][0].shape


def _require_padded_targets(batches: Sequence[Batch]) -> None:
    """Targets that vary after a clip's end may be one vector for the clip, all of which must count."""
    for batch in batches:
        for labels, length in zip(batch.labels, batch.extras["lengths"], strict=True):
            if (labels[int(length) :] != labels[-1]).any():
                raise ConfigError(
                    f"a clip of {length} frames has {len(labels)} targets that vary after its end, and the model "
                    "accepts only one length. If each target belongs to a frame, give them the shape (time, 1). If "
                    "they are one vector, pad the features to another length"
                )
