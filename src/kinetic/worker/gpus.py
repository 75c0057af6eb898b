"""The assignment of a machine's GPUs to its workers."""

import os

from msgspec.structs import replace

from kinetic.job.record import Job


def assign_gpu(job: Job, process_index: int) -> Job:
    """Make one GPU the only one that this process sees. Plain "cuda" gives the workers the visible GPUs in turn.

    CUDA must not be initialized yet. The current device is thread-local, so selecting one would leave a `.cuda()` in
    user code on GPU 0.
    """
    model = job.config.model
    kind, _, index_text = model.device.partition(":")
    if kind != "cuda" or not model.factory:
        return job
    import torch  # PyTorch is optional

    device_count = torch.cuda.device_count()
    index = int(index_text) if index_text.isdecimal() else process_index % max(1, device_count)
    if index >= device_count:  # The construction of the model reports it.
        return job
    visible_names = os.environ.get("CUDA_VISIBLE_DEVICES")
    os.environ["CUDA_VISIBLE_DEVICES"] = visible_names.split(",")[index] if visible_names else str(index)
    return replace(job, config=replace(job.config, model=replace(model, device="cuda:0")))
