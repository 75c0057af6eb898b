"""Recognizes the float targets whose time axis a `Batch` does not identify."""

from collections.abc import Sequence
from dataclasses import replace

import torch
from msgspec import structs

from kinetic.backends.pytorch.boundary import get_input_time
from kinetic.backends.pytorch.checks import DryRun, create_chain_profile, run_chain
from kinetic.backends.pytorch.losses import convert_to_clips
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.backends.pytorch.profile import ChainProfile
from kinetic.errors import KineticError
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
