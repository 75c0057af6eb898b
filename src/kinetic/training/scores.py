"""The held-out scores of a run's initial weights and checkpoints, which select the best and the last healthy one.

They are of the whole held-out set, except `lowest_sample`. They are saved beside the checkpoints for a resumed run.
"""

import json
import math
from collections.abc import Mapping
from pathlib import Path

import msgspec
from msgspec import Struct

from kinetic.config import MonitorSettings
from kinetic.errors import DataError
from kinetic.monitor.outputs.checkpoint_list import SCORES_NAME
from kinetic.storage.files import create_directory, write_file

BEST_NAME = "best"
FINAL_NAME = "final"
START_NAME = "start"  # of the initial weights' score, which has no directory
_FORMAT_VERSION = 1
_RELATIVE_RISE_MIN = 0.1
_STANDARD_ERROR_COUNT = 2.0
# A loss near zero must rise by the first share of the loss scale, or else by the factor and the second share.
_SCALED_RISE_MIN, _RISE_FACTOR, _SCALED_NOISE = 0.004, 4.0, 1e-5


class Score(Struct, frozen=True):
    name: str  # of the checkpoint's directory
    microbatch_count: int
    example_count: int
    metrics: dict[str, float]
    checkpoint_digest: str | None = None  # of the manifest; absent for a sample, and in the files of release 0.3.0

    @property
    def loss(self) -> float:
        loss = self.metrics["loss"]
        return math.inf if math.isnan(loss) else loss

    def is_clearly_worse(self, reference: "Score", loss_scale: float) -> bool:
        """The margin assumes that the examples' losses deviate by about their mean (journal/divergence.md)."""
        relative_margin = _RELATIVE_RISE_MIN + _STANDARD_ERROR_COUNT / math.sqrt(self.example_count)
        margin_min = min(
            _SCALED_RISE_MIN * loss_scale, max(_RISE_FACTOR * abs(reference.loss), _SCALED_NOISE * loss_scale)
        )
        return self.loss > reference.loss + max(relative_margin * abs(reference.loss), margin_min)

    def has_same_metrics(self, other: "Score") -> bool:
        if (self.example_count, self.metrics.keys()) != (other.example_count, other.metrics.keys()):
            return False
        return all(math.isclose(value, other.metrics[name], rel_tol=1e-4) for name, value in self.metrics.items())


class _ScoreFile(Struct):
    format_version: int
    run_id: str
    scores: list[Score]
    lowest_sample: Score | None = None
    evaluated_training_loss: float | None = None  # the lowest training loss at the time of an evaluation
    retained_names: list[str] | None = None  # the checkpoints whose scores were lost; absent in release 0.3.0


def read_metrics(checkpoint_directory: Path) -> Mapping[str, float]:
    """Return the saved score of a run's checkpoint."""
    path = checkpoint_directory.parent / SCORES_NAME
    is_link = checkpoint_directory.name == BEST_NAME and checkpoint_directory.is_symlink()
    name = checkpoint_directory.readlink().name if is_link else checkpoint_directory.name
    return next(score.metrics for score in _read_file(path).scores if score.name == name)


def _read_file(path: Path) -> _ScoreFile:
    try:
        fields = json.loads(path.read_bytes())  # unlike msgspec, `json` keeps NaN and infinity
        score_file = msgspec.convert(fields, _ScoreFile)
    except ValueError as error:
        raise DataError(f"{path} is damaged ({error}); delete it to evaluate the checkpoints again") from error
    if score_file.format_version != _FORMAT_VERSION:
        raise DataError(f"{path} has format version {score_file.format_version}; expected {_FORMAT_VERSION}")
    return score_file


class ScoreTable:
    """One thread may change the table while others read it."""

    def __init__(self, directory: Path, run_id: str, settings: MonitorSettings) -> None:
        self._directory, self._run_id = directory, run_id
        self._metric_name, self._sign = settings.best_metric, -1 if settings.is_best_highest else 1
        stored = _read_file(directory / SCORES_NAME) if (directory / SCORES_NAME).exists() else None
        self.retained_names = stored.retained_names if stored and stored.run_id == run_id else None
        self.other_run_id = stored.run_id if stored and stored.run_id != run_id else None  # of the file's scores
        self.scores = stored.scores if stored and stored.run_id == run_id else []  # in the order of training
        self.lowest_sample = stored.lowest_sample if stored and stored.run_id == run_id else None
        self.evaluated_training_loss = stored.evaluated_training_loss if stored and stored.run_id == run_id else None

    def get_score(self, name: str) -> Score | None:
        return next((score for score in self.scores if score.name == name), None)

    def add_score(self, score: Score) -> None:
        """Of deleted checkpoints, only the first score and the lowest loss are kept. `write_scores` saves the table."""
        scores = [*(old for old in self.scores if old.name != score.name), score]
        scores.sort(key=lambda score: (score.name != START_NAME, score.microbatch_count))
        self.retained_names = [name for name in self.retained_names or () if name != score.name]
        references = scores[0], min(scores, key=lambda score: score.loss), score
        self.scores = [score for score in scores if score in references or self.has_directory(score)]

    def add_sample(self, score: Score) -> None:
        """Keep the lowest of the periodic evaluations. A resumed run may use a sample of another size."""
        lowest = self.lowest_sample
        if not lowest or score.loss < lowest.loss or score.example_count != lowest.example_count:
            self.lowest_sample = score

    def remove_score(self, name: str) -> None:
        self.scores = [score for score in self.scores if score.name != name]

    def write_scores(self) -> None:
        create_directory(self._directory)
        values = self.scores, self.lowest_sample, self.evaluated_training_loss, self.retained_names
        fields = msgspec.to_builtins(_ScoreFile(_FORMAT_VERSION, self._run_id, *values))
        write_file(self._directory / SCORES_NAME, json.dumps(fields, indent=2).encode())

    def find_best(self) -> Score | None:
        """Return the existing checkpoint with the best `best_metric`, and the earliest of equals."""
        candidates = [item for item in self.scores if self.compute_rank(item) < math.inf and self.has_directory(item)]
        return min(candidates, key=self.compute_rank, default=None)

    def compute_rank(self, score: Score) -> float:
        """Return a value that is lower for a better `best_metric`, and infinite if that is missing or not finite."""
        value = score.metrics.get(self._metric_name, math.nan)
        return self._sign * value if math.isfinite(value) else math.inf

    def find_last_healthy(self, rejected_name: str | None = None) -> Score | None:
        """Return the newest existing checkpoint whose loss is not clearly higher than the lowest one of the run."""
        existing = [score for score in self.scores if score.name != rejected_name and self.has_directory(score)]
        return self.select_last_healthy(existing, rejected_name)

    def select_last_healthy(self, candidates: list[Score], rejected_name: str | None = None) -> Score | None:
        """Like `find_last_healthy`, among `candidates`, which are in the order of training and need no directory."""
        scores = [score for score in self.scores if score.name != rejected_name]
        lowest = min(scores, key=lambda score: score.loss, default=None)
        finite = (score for score in reversed(candidates) if score.loss < math.inf)
        loss_scale = next((abs(score.loss) for score in self.scores if score.loss < math.inf), 0.0)
        return next((score for score in finite if lowest and not score.is_clearly_worse(lowest, loss_scale)), None)

    def has_directory(self, score: Score) -> bool:
        return score.name != START_NAME and (self._directory / score.name).is_dir()
