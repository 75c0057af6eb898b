"""Measures what one batch and one weights version occupy in a replica's buffer, by running the job's model."""

from typing import NamedTuple

from threadpoolctl import threadpool_limits

from kinetic.job.record import Job, create_check_model
from kinetic.protocol.replica.buffer import count_attempt_bytes


class Footprint(NamedTuple):
    batch_bytes: int
    weights_bytes: int
    gradient_bytes: int = 0  # what formats 1 to 4 also reserved for a batch's gradients


def measure_footprints(
    job: Job, import_paths: list[str], *, is_backlogged: bool = True, is_validated: bool = False
) -> list[Footprint]:
    """Return each stage's footprint for the job's first batch. A buffer that is over half full is backlogged."""
    plan, footprints, payload = job.plan, [], b""
    model = create_check_model(job, import_paths, is_validated=is_validated)
    with threadpool_limits(1):
        for stage in range(plan.stage_count):
            stage_model, weights = (
                model.create_stage(stage),
                model.create_optimizer(stage, None).dump_weights(),
            )
            arguments = stage_model.load_weights(weights), plan.get_microbatch_ids(0), payload
            if job.config.model.factory:  # a saved context keeps the module's buffers that earlier passes have changed
                stage_model.forward(*arguments, accumulate=True, is_backlogged=True, is_shedding=True)
            output, saved_context = stage_model.forward(*arguments, accumulate=False, is_backlogged=is_backlogged)
            gradient_bytes = (1 if plan.interim_backlog_steps is None else 2) * len(output)
            batch_bytes = count_attempt_bytes(payload, output, saved_context.nbytes)
            footprints.append(Footprint(batch_bytes, len(weights), gradient_bytes))
            payload = output
    return footprints
