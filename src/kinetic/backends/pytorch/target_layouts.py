"""Recognizes the float targets whose time axis a `Batch` does not identify."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import torch
from msgspec import structs

from kinetic.backends.pytorch.boundary import get_input_time
from kinetic.backends.pytorch.checks import DryRun, create_chain_profile, run_chain
from kinetic.backends.pytorch.denominators import draw_values, prepare_measurement
from kinetic.backends.pytorch.frames import Sample
from kinetic.backends.pytorch.losses import Loss, convert_to_clips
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
    if _follows_input_time(pipeline, batches[0], runs[0], devices):
        runs = [run._replace(targets=convert_to_clips(run.targets, has_frame_values=True)) for run in runs]
        return structs.replace(create_chain_profile(pipeline, runs)[0], has_frame_values=True), runs
    # Each example has one output vector and one target vector. Without lengths, it is not converted to a clip.
    vector_runs = [run._replace(targets=replace(run.targets, extras={})) for run in runs]
    return create_chain_profile(pipeline, vector_runs)[0], runs


def reject_mask_of_last_axis(loss: Loss, sample: Sample) -> None:
    """Refuse a loss that applies `lengths` to the targets' last axis, if they count another one."""
    if "lengths" not in loss.signature.parameters:
        return
    arguments = loss.create_arguments(loss.signature, *sample)
    labels, lengths = arguments.labels, arguments.named.get("lengths")
    if lengths is None or arguments.clip_axis is None or labels.ndim != 3 or loss.profile.is_time_last:
        return
    if loss.profile.has_source_targets or (count := labels.shape[1]) >= labels.shape[2]:
        return

    def ignores_tail(values: torch.Tensor) -> bool:
        outputs = draw_values(arguments.outputs.shape, labels.device).requires_grad_()
        named = arguments.named | {"lengths": values.clone()}
        mean = loss.call_function(replace(arguments, outputs=outputs.clone(), labels=labels.clone(), named=named))
        return not torch.autograd.grad(mean, outputs, retain_graph=True)[0][..., count:].any()

    is_masked = False
    with suppress(Exception), prepare_measurement(loss.module):  # A time-major loss may reject such lengths.
        is_masked = ignores_tail(lengths) and not ignores_tail(torch.full_like(lengths, labels.shape[2]))
    if is_masked:
        raise ConfigError(
            f"the loss masks the last axis of targets of shape {tuple(labels.shape)} by `lengths`, but those count "
            "axis 1; set data.time_axis to -1 if time is the last axis of the features"
        )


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
    try:
        cropped = replace(batch, features=features, labels=batch.labels[:, : time // 2], extras=extras)
        return run_chain(pipeline, cropped, devices).outputs[-1][0].shape != run.outputs[-1][0].shape
    except KineticError:  # The model accepts only one length.
        return False
