"""The state from which a stage of a restored run starts, also with other stages or steps (journal/changed-jobs.md)."""

from contextlib import suppress

from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.backends.signature import decode_signatures
from kinetic.errors import DataError, KineticError
from kinetic.interfaces import Tensors
from kinetic.job.record import Job
from kinetic.learning.optimizer import restart_row_average
from kinetic.paths import parse_location
from kinetic.protocol.ledger import EMPTY_IDS, decode_ids, encode_ids
from kinetic.protocol.records import StageState
from kinetic.storage.checkpoint_format import Checkpoint


def open_start_checkpoint(job: Job) -> Checkpoint | None:
    """Return None for a job that was started without `--from`."""
    if not job.checkpoint_path:
        return None
    checkpoint = Checkpoint(parse_location("--from", job.checkpoint_path), is_lazy=True)
    if checkpoint.digest != job.checkpoint_digest:
        raise DataError(f"{job.checkpoint_path} is not the checkpoint from which this run was started")
    return checkpoint


def read_start_state(job: Job) -> StageState | None:
    """Return the first stage's state before its first commit, or None if the start checkpoint is unreadable."""
    with suppress(KineticError, OSError):
        checkpoint = open_start_checkpoint(job)
        return checkpoint.get_state(0) if checkpoint else StageState()
    return None


def read_restored_stage(job: Job, checkpoint: Checkpoint, stage: int) -> tuple[StageState, Tensors]:
    previous = checkpoint.manifest.job
    if job.plan.stage_count != previous.plan.stage_count:
        return _regroup_stage(job, checkpoint, stage)
    state, tensors = checkpoint.get_stage(stage)
    sizes = {
        (item.config.data.microbatch_frames, item.config.training.microbatches_per_step) for item in (previous, job)
    }
    return state, restart_row_average(tensors) if len(sizes) > 1 else tensors


def _regroup_stage(job: Job, checkpoint: Checkpoint, stage: int) -> tuple[StageState, Tensors]:
    """Read only the saved stages that have tensors of `stage`. Its ledger lacks each batch that a parameter lacks."""
    # PyTorch is optional.
    from kinetic.backends.pytorch.optimizers.outstanding import (
        GradientMask,
        encode_mask,
        group_parameters,
        merge_ranges,
    )
    from kinetic.backends.pytorch.optimizers.regrouping import regroup_state

    manifest, signature = checkpoint.manifest, decode_signatures(job.model_profile.signatures)[stage]
    is_last, last = stage == job.plan.stage_count - 1, len(manifest.stages) - 1
    sources = [
        index
        for index, entry in enumerate(manifest.stages)
        if signature.tensors.keys() & entry.parameter_names or (is_last and index == last)
    ]
    saved = {index: checkpoint.get_stage(index)[1] for index in sources}
    tensors = regroup_state(
        list(saved.values()), signature, is_last=is_last, is_normalized=job.plan.rule == "synthetic"
    )
    trained_names = {name for name, item in signature.tensors.items() if item.is_trainable}
    names = {index: sorted(trained_names.intersection(manifest.stages[index].parameter_names)) for index in sources}
    trained = [index for index in sources if names[index]]
    state, complete = checkpoint.get_state(trained[-1] if trained else last), checkpoint.get_state(0).complete
    applied, previous_plan, groups = decode_ids(state.applied), manifest.job.plan, []
    for index in filter(previous_plan.has_predictor, trained):
        batches = applied - decode_ids(checkpoint.get_state(index).fed_back)
        ids = {batch: previous_plan.get_microbatch_ids(batch) for batch in batches}
        groups += group_parameters(saved[index], names[index], ids)
    if groups:
        ranges = [(keys, merge_ranges(map(previous_plan.get_microbatch_ids, batches))) for keys, batches in groups]
        tensors |= encode_mask(GradientMask(previous_plan.get_microbatch_ids(applied.max()).stop, ranges))
    counted = encode_ids(applied - BitMap(batch for _, batches in groups for batch in batches))
    state = replace(state, complete=complete if stage == 0 else EMPTY_IDS, fed_back=EMPTY_IDS, interim=EMPTY_IDS)
    if not job.plan.has_predictor(stage):
        return replace(state, applied=counted), tensors
    feedback_step = state.step if not trained or last in trained else state.feedback_step
    return replace(state, fed_back=counted, feedback_step=feedback_step), tensors
