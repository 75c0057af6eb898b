"""Reads a checkpoint's earlier training losses, and measures its present ones in the same way."""

import math
from contextlib import suppress

from msgspec.structs import replace

from kinetic.backends.models import select_evaluation_device
from kinetic.backends.signature import decode_signatures
from kinetic.errors import ConfigError, DataError, NonFiniteError
from kinetic.interfaces import Tensors
from kinetic.job.evaluation import Evaluator
from kinetic.job.record import Job, create_job_model, open_job_dataset
from kinetic.learning.divergence import BLOCK_STEPS, DivergenceDetector, LossHistory, read_detector_state
from kinetic.learning.sums import view_sums
from kinetic.protocol.plan import Plan
from kinetic.storage.checkpoint_format import Checkpoint

_STEP_BATCHES_MAX = 2  # bounds the activations in memory; a part of a step only has a noisier loss


def read_loss_history(checkpoint: Checkpoint) -> LossHistory:
    _, state = checkpoint.get_stage(len(checkpoint.manifest.stages) - 1)
    return DivergenceDetector(read_detector_state(state)).get_history()


def measure_step_losses(evaluator: Evaluator, job: Job, checkpoint: Checkpoint) -> list[float]:
    """Return the losses of the weights of `checkpoint`, as the workers compute them, in the steps of `upper_loss`.

    Later data may be harder, as in a curriculum. If the factory fails, as after the deletion of its pretrained weights,
    return the losses in evaluation mode, of the model that `evaluator` has kept.
    """
    steps = _list_step_batches(job.plan, read_loss_history(checkpoint).upper_progress)
    with suppress(ConfigError):
        return _measure_stage_losses(job, checkpoint, steps)
    losses, parameters = [], _read_unaveraged_parameters(job, checkpoint)
    for batches in steps:
        with suppress(DataError):  # The step has no labels.
            result = evaluator.evaluate_parameters(
                parameters, microbatch_count=batches[-1].stop, sample_size=sum(map(len, batches))
            )
            losses.append(result.metrics["loss"])
    return losses


def _read_unaveraged_parameters(job: Job, checkpoint: Checkpoint) -> Tensors:
    from kinetic.backends.pytorch.optimizers.averaging import read_trained_weights  # PyTorch is optional

    parameters = dict(checkpoint.parameters)
    for stage, signature in enumerate(decode_signatures(job.model_profile.signatures)):
        weights, tensors = read_trained_weights(checkpoint.get_stage(stage)[1]), signature.tensors
        parameters |= {name: weights[item.first_name] for name, item in tensors.items() if item.first_name in weights}
    return parameters


def _measure_stage_losses(job: Job, checkpoint: Checkpoint, steps: list[list[range]]) -> list[float]:
    plan, config = job.plan, job.config
    config = replace(config, model=replace(config.model, device=select_evaluation_device(config.model)))
    model = create_job_model(
        *(config, open_job_dataset(config), job.import_paths, job.model_profile),
        is_validated=True,
        saved_parameters=checkpoint.parameters,
    )
    payloads = {batch: b"" for batches in steps for batch in batches}
    losses = []
    for stage in range(plan.stage_count):
        stage_model, is_last = model.create_stage(stage), stage == plan.stage_count - 1
        weights = stage_model.load_weights(model.create_optimizer(stage, checkpoint.get_stage(stage)[1]).dump_weights())
        for batches in steps:
            try:
                for batch in batches:
                    payloads[batch] = stage_model.forward(
                        *(weights, batch, payloads[batch]),
                        accumulate=is_last,
                        is_backlogged=True,
                    )[0]
            except NonFiniteError:
                return [math.inf]
            if is_last and (statistics := view_sums(stage_model.take_update(is_remote=False)).statistics).row_count:
                losses.append(statistics.loss_sum / statistics.row_count)
    return losses


def _list_step_batches(plan: Plan, progress: float) -> list[list[range]]:
    """Return the microbatch ids of the first batches of each step that ends shortly before `progress`."""
    size, step_size = plan.batch_microbatches, plan.batch_microbatches * plan.batches_per_step
    stop = max(round(progress * plan.microbatch_count), min(step_size, plan.microbatch_count))
    return [
        [range(first, min(first + size, stop)) for first in range(start, min(start + step_size, stop), size)][
            :_STEP_BATCHES_MAX
        ]
        for start in range(0, stop, step_size)[-BLOCK_STEPS:]
    ]
