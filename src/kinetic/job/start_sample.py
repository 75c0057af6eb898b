"""Scores the weights with which a run starts while their file is certain to exist.

The verdict on the run needs that score, and a monitor may start later or on another machine.
"""

import math
from contextlib import suppress

from kinetic.data.sample import DataSample, summarize_batch
from kinetic.interfaces import Batch, Tensors
from kinetic.job.evaluation import Evaluator, create_initial_parameters
from kinetic.job.record import HeldOutSample, Job
from kinetic.job.user_process import count_threads
from kinetic.storage.checkpoint_format import Checkpoint

_FRAME_LIMIT = 8192


def measure_sample(evaluator: Evaluator, parameters: Tensors, frame_limit: int) -> HeldOutSample:
    data = DataSample()

    def record_batch(batch: Batch) -> Batch:
        data.summaries.append(summarize_batch(batch))
        return batch

    result = evaluator.evaluate_parameters(
        parameters, frame_limit, thread_count=count_threads(), convert_batch=record_batch
    )
    return HeldOutSample(frame_limit, result.example_count, result.metrics["loss"], data)


def measure_start_sample(job: Job, checkpoint: Checkpoint | None) -> HeldOutSample | None:
    """Return None for seeded weights, which can be created again."""
    if not (checkpoint or job.config.model.initial_weights):
        return None
    arguments = job.config, job.import_paths, job.model_profile
    with suppress(Exception):  # Evaluation runs the user's code, whose errors the monitor reports.
        parameters = checkpoint.parameters if checkpoint else create_initial_parameters(*arguments)
        sample = measure_sample(Evaluator(*arguments), parameters, _FRAME_LIMIT)
        if math.isfinite(sample.loss):  # JSON has no other numbers
            return sample
    return None
