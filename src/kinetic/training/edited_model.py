"""Keeps `evaluate` from reporting the score of an edited model as that of the trained one."""

import logging
import math
from contextlib import suppress
from pathlib import Path

from kinetic.data.digest import count_changed_blocks, digest_batches
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError, KineticError
from kinetic.runtime.evaluation import evaluate_model, is_model_changed
from kinetic.runtime.job import Job, open_job_dataset
from kinetic.runtime.model_sources import list_changed_modules
from kinetic.runtime.storage.checkpoint_format import Checkpoint
from kinetic.training.scores import read_metrics

logger = logging.getLogger(__name__)


def score_checkpoint(
    job: Job, checkpoint: Checkpoint, data_directory: Path | None, *, accepts_edits: bool
) -> dict[str, float]:
    """A model's module also holds metrics and data code, so the recorded loss decides whether an edit matters."""
    names, cause = list_changed_modules(job.source_digests, job.import_paths), None
    if names:
        cause = f"the source of the model's module {', '.join(names)} was edited"
    elif is_model_changed(job, checkpoint.parameters, data_directory):
        cause = "a file, an environment variable or a library that model.factory uses has changed the model's outputs"
    if cause and not _has_recorded_loss(job, checkpoint):
        if not (accepts_edits or (names and _has_other_held_out_examples(job))):
            raise ConfigError(
                f"{cause} after training, and the model does not reproduce a recorded loss of this checkpoint. "
                "Restore it, or to score the edited model, pass `--job JOB.toml` (in Python, `job=`)."
            )
        logger.warning("The checkpoint is scored with the edited source or files: %s after training.", cause)
    return evaluate_model(job, checkpoint.parameters, data_directory)


def _has_recorded_loss(job: Job, checkpoint: Checkpoint) -> bool:
    with suppress(OSError, StopIteration, KineticError):  # An export has no score, and the job's data may be gone.
        expected_loss = read_metrics(checkpoint.directory)["loss"]
        return math.isclose(evaluate_model(job, checkpoint.parameters, None)["loss"], expected_loss, rel_tol=1e-4)
    return False


def _has_other_held_out_examples(job: Job) -> bool:
    """To score a test set, the user edits the data factory, which may be in the model's module."""
    dataset = open_job_dataset(job.config)
    if not isinstance(dataset, FactoryDataset):
        return False
    digest = [digest_batches(dataset.iterate_held_out_readers(), 0)]
    return bool(count_changed_blocks(job.held_out_digest or [], digest))
