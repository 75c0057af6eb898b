"""Decides how many standbys a worker has the memory for."""

import zlib

from kinetic.job.record import Job
from kinetic.protocol.standby.placement import Placement, place_spare_standbys, place_standbys
from kinetic.resources import read_memory_limit
from kinetic.worker.slots import Slot

# In units of `ModelProfile.state_bytes`. A node has weights, gradients and messages, and a leader the optimizer too.
_FOLLOWER_STATE_COUNT, _LEADER_STATE_COUNT = 1, 2
_FURTHER_STANDBY_MARGIN = 2  # standbys after the first get only this part of the remaining memory
_GPU_MARGIN = 8  # the same for the free memory of a GPU, whose activations are not measured


def measure_standby_bytes(job: Job, worker_count: int) -> int:
    """Return the memory for the standbys of each of this machine's workers, beside its own stage and its buffer."""
    profile, share_bytes = job.model_profile, read_memory_limit() // worker_count
    buffer_bytes = min(job.plan.buffer_bytes, job.spill_threshold_bytes or job.plan.buffer_bytes, share_bytes // 2)
    build_bytes = 4 * sum(profile.parameter_counts or ())  # A factory may build the whole model.
    return max(0, share_bytes - buffer_bytes - _LEADER_STATE_COUNT * profile.state_bytes - build_bytes)


def plan_standbys(
    job: Job,
    slot: Slot | None,
    worker_id: str,
    budget_bytes: int,
    zone_stages: range = range(0),
    spare_rank: tuple[int, int] = (0, 1),
) -> tuple[Placement, bool]:
    """Return the worker's placement, and whether its standbys can lead. A worker without `slot` is a spare."""
    plan, model, state_bytes = job.plan, job.config.model, max(1, job.model_profile.state_bytes)
    if not (plan.has_standbys and budget_bytes):
        return Placement([], 0), False
    if model.factory and model.device.startswith("cuda"):
        import torch  # PyTorch is optional

        budget_bytes = min(budget_bytes, torch.cuda.mem_get_info()[0] // _GPU_MARGIN)
    leader_bytes = _LEADER_STATE_COUNT * state_bytes
    budget_bytes += 0 if slot else leader_bytes
    count = 1 + max(0, budget_bytes - leader_bytes) // (_FURTHER_STANDBY_MARGIN * leader_bytes)
    count *= budget_bytes >= _FOLLOWER_STATE_COUNT * state_bytes
    placement = (
        place_standbys(plan, *slot, zone_stages)
        if slot
        else place_spare_standbys(plan, zlib.crc32(worker_id.encode()), zone_stages, spare_rank)
    )
    return placement._replace(standby_count=min(count, placement.standby_count)), budget_bytes >= leader_bytes
