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
    """Read only the saved stages that have tensors of `stage`."""
    from kinetic.backends.pytorch.optimizers.regrouping import regroup_state  # PyTorch is optional

    manifest, signature = checkpoint.manifest, decode_signatures(job.model_profile.signatures)[stage]
    is_last, last = stage == job.plan.stage_count - 1, len(manifest.stages) - 1
    sources = [
        index
        for index, entry in enumerate(manifest.stages)
        if signature.tensors.keys() & entry.parameter_names or (is_last and index == last)
    ]
    tensors = regroup_state(
        [checkpoint.get_stage(index)[1] for index in sources],
        signature,
        is_last=is_last,
        is_normalized=job.plan.rule == "synthetic",
    )
    # No parameter may get a true gradient twice, so a batch counts as fed back if any of the saved stages had it.
    trained_names = {name for name, item in signature.tensors.items() if item.is_trainable}
    trained = [index for index in sources if trained_names.intersection(manifest.stages[index].parameter_names)]
    states = [checkpoint.get_state(index) for index in trained or [last]]
    complete = checkpoint.get_state(0).complete if stage == 0 else EMPTY_IDS
    state = replace(states[-1], complete=complete, fed_back=EMPTY_IDS, interim=EMPTY_IDS)
    if not job.plan.has_predictor(stage):
        return state, tensors
    if not trained or last in trained:
        return replace(state, fed_back=state.applied, feedback_step=state.step), tensors
    return replace(state, fed_back=encode_ids(BitMap.union(*(decode_ids(item.fed_back) for item in states)))), tensors
