"""Keeps `evaluate` from reporting the score of an edited model as that of the trained one."""

import logging
import math
from contextlib import suppress
from pathlib import Path

from kinetic.data.digest import count_changed_blocks, digest_batches
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError, KineticError
from kinetic.job.evaluation import evaluate_model, is_model_changed
from kinetic.job.model_sources import list_changed_modules
from kinetic.job.record import Job, open_job_dataset
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.training.scores import read_metrics

logger = logging.getLogger(__name__)


def score_checkpoint(
    job: Job, checkpoint: Checkpoint, data_directory: Path | None, *, accepts_edits: bool
) -> dict[str, float]:
    """The probes can miss a small change, so after an edit of the source the recorded loss must match too."""
    names, cause = list_changed_modules(job.source_digests, job.import_paths), None
    edit = f"the source of the model's module {', '.join(names)} was edited"
    if is_changed := is_model_changed(job, checkpoint.parameters, data_directory):
        origin = f"{edit}, which" if names else "a file, an environment variable or a library that model.factory uses"
        cause = f"{origin} has changed the model's outputs after training"
    elif names and not _has_recorded_loss(job, checkpoint):
        cause = f"{edit} after training, and the model does not reproduce a recorded loss of this checkpoint"
    if cause:
        if not accepts_edits and (is_changed or not _has_other_held_out_examples(job)):
            raise ConfigError(
                f"{cause}. Restore it, or to score the edited model, pass `--job JOB.toml` (in Python, `job=`)."
            )
        logger.warning("The checkpoint is scored with the edited source or files: %s.", cause)
    return evaluate_model(job, checkpoint.parameters, data_directory)


def _has_recorded_loss(job: Job, checkpoint: Checkpoint) -> bool:
    if not isinstance(checkpoint.directory, Path):
        return False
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
