"""Keeps `evaluate` from reporting the score of an edited model as that of the trained one."""

import logging
import math
from contextlib import suppress

from kinetic.backends.factory_files import is_text_file, list_changed_files
from kinetic.data.digest import count_changed_blocks, digest_batches
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError, KineticError
from kinetic.runtime.evaluation import evaluate_model
from kinetic.runtime.job import Job, open_job_dataset
from kinetic.runtime.model_sources import list_changed_modules
from kinetic.runtime.storage.checkpoint_format import Checkpoint
from kinetic.training.scores import read_metrics

logger = logging.getLogger(__name__)


def require_trained_model(job: Job, checkpoint: Checkpoint, *, accepts_edits: bool) -> None:
    """A model's module also holds metrics and data code, so the recorded loss decides whether an edit matters."""
    paths = list_changed_files((job.model_profile.chain or {}).get("file_digests", {}))
    text_edits = _describe_edits(job, list(filter(is_text_file, paths)))
    description = text_edits or next((f"model's file {path}" for path in paths if not is_text_file(path)), None)
    if not description or (has_recorded_loss := _has_recorded_loss(job, checkpoint)):
        return
    # Most binary files hold initial weights, which the checkpoint replaces, so only another loss refuses them.
    if (text_edits or has_recorded_loss is False) and not (accepts_edits or _has_other_held_out_examples(job)):
        raise ConfigError(
            f"the {description} was edited after training, and does not reproduce a recorded loss of this checkpoint. "
            "Restore it, or to score the edited model, pass `--job JOB.toml` (in Python, `job=`)."
        )
    logger.warning("The checkpoint is scored with the edited %s.", description)


def _describe_edits(job: Job, paths: list[str]) -> str | None:
    if names := list_changed_modules(job.source_digests, job.import_paths):
        return f"source of the model's module {', '.join(names)}"
    stems = [name.replace(".", "/") for name in job.source_digests]  # whose comments do not count
    suffixes = tuple(f"/{stem}{ending}" for stem in stems for ending in (".py", "/__init__.py"))
    return next((f"model's file {path}" for path in paths if not path.endswith(suffixes)), None)


def _has_recorded_loss(job: Job, checkpoint: Checkpoint) -> bool | None:
    """Return None if the losses cannot be compared."""
    with suppress(OSError, StopIteration, KineticError):  # An export has no score, and the job's data may be gone.
        expected_loss = read_metrics(checkpoint.directory)["loss"]
        return math.isclose(evaluate_model(job, checkpoint.parameters, None)["loss"], expected_loss, rel_tol=1e-4)
    return None


def _has_other_held_out_examples(job: Job) -> bool:
    """To score a test set, the user edits the data factory, which may be in the model's module."""
    dataset = open_job_dataset(job.config)
    if not isinstance(dataset, FactoryDataset):
        return False
    digest = [digest_batches(dataset.iterate_held_out_readers(), 0)]
    return bool(count_changed_blocks(job.held_out_digest or [], digest))
