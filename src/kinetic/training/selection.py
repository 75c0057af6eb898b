"""Takes and evaluates a run's checkpoints, retains the useful ones, and judges the run by their held-out scores."""

import json
import shlex
import shutil
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinetic.config import JobConfig
from kinetic.errors import ConfigError, DataError, KineticError
from kinetic.interfaces import Tensors
from kinetic.job.checkpoints import export_checkpoint
from kinetic.job.code_allowlist import list_functions, resolve_import_paths
from kinetic.job.evaluation import TRAINING_SAMPLE_MICROBATCHES, Evaluation, Evaluator
from kinetic.job.initial_weights import describe_missing_file
from kinetic.job.run import Run
from kinetic.job.start_sample import measure_sample
from kinetic.learning.predictions import PredictionSummary
from kinetic.monitor.outputs.checkpoint_list import CHECKPOINTS_NAME, SCORES_NAME
from kinetic.paths import Location, parse_location
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.storage.files import DirectoryHandle, sync_directory
from kinetic.training import retention
from kinetic.training.evaluator_process import EvaluatorProxy
from kinetic.training.final_checkpoint import rename_to_superseded
from kinetic.training.scores import BEST_NAME, FINAL_NAME, START_NAME, Score, ScoreTable
from kinetic.training.verdict import Comparison


class OtherDataError(ConfigError):
    """This machine's held-out examples may have been trained on."""


class CheckpointSelector:
    """One thread may call `take_checkpoint` while another evaluates."""

    def __init__(self, run: Run, config: JobConfig, output_directory: Path) -> None:
        self._run, self._config, self._settings = run, config, config.monitor
        self.directory = output_directory / CHECKPOINTS_NAME
        self.table = ScoreTable(self.directory, run.job.run_id, self._settings)
        self._lock = threading.Lock()  # held while the table or the set of checkpoints changes
        self.output_handle = DirectoryHandle(output_directory)
        self.has_current_scores = not self.table.scores
        self._evaluated_path: Path | None = None
        self._held_path: Path | None = None
        self._taken_names: set[str] = set()
        self._damaged_paths: list[Path] = []  # They are neither candidates nor deleted.
        self.job = replace(run.job, config=config, import_paths=run.import_paths)
        self.evaluator = EvaluatorProxy(self.job)
        retention.remove_partial_checkpoints(self.directory)
        if other_run_id := self.table.other_run_id:  # The directory was used for another job, which keeps its results.
            for path in (self.directory / BEST_NAME, self.directory / SCORES_NAME):
                if path.is_symlink() or path.is_file():
                    path.replace(path.with_stem(f"{path.stem}-{other_run_id}"))
        self.remove_stale_scores()
        # Any earlier checkpoint without a score may be the best, so neither `best` nor early stopping is decided while
        # an evaluation is pending. One whose score was lost is also retained until it has one.
        self.pending_paths = self.list_unscored()
        if self.table.retained_names is None:
            self.table.retained_names = [path.name for path in self.pending_paths]
        self._has_start_sample_data = False
        if run.job.start_sample and self.table.lowest_sample:
            with suppress(Exception):  # The first evaluation repeats and reports it.
                self._has_start_sample_data = self.evaluator.call_function(
                    Evaluator.has_held_out_data, run.job.start_sample
                )

    def build_evaluator(self) -> None:
        """Raise `OtherDataError` if a cluster's monitor has other data. `train` has just verified its own."""
        self.evaluator.build_model()
        if not self._run.access.run_directory:
            try:
                self.evaluator.call_function(Evaluator.require_training_data, self._run.job)
            except ConfigError as error:
                data = self._config.data
                raise OtherDataError(
                    f"the data at {data.path or data.factory} differs from the data that the job trains on, so its "
                    "validation examples may have been trained on. Give the monitor a copy of the workers' data."
                ) from error

    def remove_stale_scores(self) -> None:
        """Remove each score whose name now belongs to another checkpoint, or is about to."""
        with self._lock_checkpoints():
            for score in self.table.scores:
                path = self.directory / score.name
                if self.table.has_directory(score):
                    is_stale = score.checkpoint_digest is not None and score.checkpoint_digest != _read_digest(path)
                else:
                    is_stale = score.name == FINAL_NAME
                if is_stale:
                    self._remove_score(score.name)

    def exclude_damaged_checkpoints(self) -> list[DataError]:
        """Verify the best and the last healthy checkpoint, until both are intact. Return the errors of the others.

        Before a resumed run's scores are refreshed, verify every scored checkpoint.
        """
        errors: list[DataError] = []
        with self._lock_checkpoints():
            verified_names: set[str] = set()
            while names := self._list_protected_names() - verified_names:
                verified_names.add(name := min(names))
                try:
                    Checkpoint(self.directory / name)
                except DataError as error:
                    errors.append(error)
                    self._damaged_paths.append(self.directory / name)
                    self._remove_score(name)
        return errors

    def _list_protected_names(self) -> set[str]:
        scores = [self.table.find_best(), self.table.find_last_healthy()]
        scores += [] if self.has_current_scores else self.table.scores  # A new evaluation may rank them differently.
        return {score.name for score in scores if score and self.table.has_directory(score)}

    def _remove_score(self, name: str) -> None:
        link = self.directory / BEST_NAME
        if link.is_symlink() and str(link.readlink()) == name:
            link.unlink()
        self.table.remove_score(name)
        self.table.write_scores()

    def take_checkpoint(self, on_wait: Callable[[str], None]) -> Path:
        path, run_id = retention.choose_checkpoint_path(self.directory), self._run.job.run_id
        with self._lock_checkpoints():
            if self.table.get_score(path.name):  # the user has renamed or deleted an earlier checkpoint of this name
                self.table.remove_score(path.name)
            self.table.write_scores()  # Checkpoints without this file would be retained as if their scores were lost.
            shutil.rmtree(partial_path := retention.get_partial_path(path), ignore_errors=True)
        export_checkpoint(self._run, partial_path, on_wait=on_wait)
        with self._lock_checkpoints():
            retention.mark_checkpoint(partial_path, run_id, path.name)  # Without a marker, it would never be scored.
            self._taken_names.add(path.name)
            partial_path.rename(path)
            sync_directory(self.directory)
            self._delete_old_checkpoints()
        return path

    def import_checkpoint(self, name: str, write_files: Callable[[Path], None]) -> None:
        """Add a checkpoint that another monitor of the run has taken. It is retained until it has a score."""
        partial_path = retention.get_partial_path(path := self.directory / name)
        try:
            write_files(partial_path)
            with self._lock_checkpoints():
                self.table.retained_names = [*(self.table.retained_names or ()), name]
                self.table.write_scores()
                retention.mark_checkpoint(partial_path, self._run.job.run_id, name)
                if path.exists():  # a damaged copy, or one that the user has made
                    rename_to_superseded(path)
                partial_path.rename(path)
                sync_directory(self.directory)
                self.pending_paths.append(path)
                self._delete_old_checkpoints()
        finally:
            shutil.rmtree(partial_path, ignore_errors=True)

    @contextmanager
    def hold_checkpoint(self, path: Path) -> Iterator[None]:
        """Exclude `path` from retention while the context is open. It may have been deleted before."""
        with self._lock_checkpoints():
            self._held_path = path
        try:
            yield
        finally:
            self._held_path = None

    def list_unscored(self) -> list[Path]:
        paths = retention.list_checkpoints(self.directory, self._run.job.run_id)
        return [path for path in paths if not self.table.get_score(path.name) and path not in self._damaged_paths]

    def refresh_scores(self, on_batch: Callable[[], None], thread_count: int | None) -> list[Score]:
        """Evaluate a resumed run's checkpoints again if the held-out data or the metrics have changed."""
        try:
            return self._replace_changed_scores(on_batch, thread_count)
        except Exception:  # No saved score is known to be current, so each checkpoint is evaluated by itself.
            with self._lock_checkpoints():
                names = [score.name for score in self.table.scores if self.table.has_directory(score)]
                self.table.retained_names = [*names, *(self.table.retained_names or ())]
                self.pending_paths[:0] = [self.directory / name for name in names]
                self._replace_scores([])
            raise

    def _replace_changed_scores(self, on_batch: Callable[[], None], thread_count: int | None) -> list[Score]:
        old_scores = [score for score in self.table.scores if self.table.has_directory(score)]
        new_scores = [
            self._evaluate_checkpoint(self.directory / old.name, on_batch, thread_count) for old in old_scores
        ]
        pairs = list(zip(old_scores, new_scores, strict=True))
        if not pairs and (start := self.table.get_score(START_NAME)):
            try:
                pairs = [(start, self._evaluate_start(on_batch, thread_count))]
            except DataError:  # The start's file may have been deleted.
                if not self._has_start_sample_data:
                    raise
                with self._lock_checkpoints():  # Only the examples of the periodic samples are known to be unchanged.
                    self.table.scores = []
                    self.table.write_scores()
        if all(new.has_same_metrics(old) for old, new in pairs):
            self.has_current_scores = True
            return []
        with self._lock_checkpoints():
            self._replace_scores(new_scores)
        return new_scores

    def _replace_scores(self, scores: list[Score]) -> None:
        self.table.evaluated_training_loss = None
        self.table.scores, self.table.lowest_sample, self.has_current_scores = scores, None, True
        self.table.write_scores()

    def score_sample(self, microbatch_count: int, parameters: Tensors, on_batch: Callable[[], None]) -> Score:
        score = self.evaluate_parameters("", microbatch_count, parameters, on_batch, 1, self._settings.evaluate_frames)
        with self._lock_checkpoints():
            self.table.add_sample(score)
            self.table.write_scores()
        return score

    def record_training_loss(self, loss: float | None) -> None:
        """Record the training loss of weights that have a held-out score."""
        with self._lock_checkpoints():
            lowest = self.table.evaluated_training_loss
            if loss is not None and (lowest is None or loss < lowest):
                self.table.evaluated_training_loss = loss
                self.table.write_scores()

    def score_training_sample(self, name: str) -> tuple[Score, PredictionSummary]:
        microbatch_count, parameters = _read_parameters(self.directory / name)
        result, predictions = self._summarize_predictions(parameters, microbatch_count)
        return Score(name, microbatch_count, result.example_count, result.metrics), predictions

    def iterate_sample_losses(self, name: str) -> Iterator[float]:
        """Yield the losses of the samples before that of `score_training_sample`, backwards to the run's start."""
        microbatch_count, parameters = _read_parameters(self.directory / name)
        size = TRAINING_SAMPLE_MICROBATCHES
        for count in range(microbatch_count - size, self._run.plan.first_microbatch + size - 1, -size):
            with suppress(DataError):  # The sample has no labels.
                result, _ = self.evaluator.evaluate_parameters(parameters, lambda: None, None, microbatch_count=count)
                yield result.metrics["loss"]

    def summarize_start(self, microbatch_count: int) -> PredictionSummary:
        """Return the initial weights' predictions on the training sample before `microbatch_count`."""
        with suppress(KineticError):  # Weights that are out of reach are from a file, and so were trained.
            return self._summarize_predictions(self._read_start()[1], microbatch_count)[1]
        return PredictionSummary()

    def _summarize_predictions(
        self, parameters: Tensors | None, microbatch_count: int
    ) -> tuple[Evaluation, PredictionSummary]:
        result, predictions = self.evaluator.evaluate_parameters(
            parameters, lambda: None, None, microbatch_count=microbatch_count, predictions=PredictionSummary()
        )
        assert predictions is not None
        return result, predictions

    def list_comparisons(self, final: Score) -> list[Comparison]:
        earlier = [score for score in self.table.scores if score.name not in (START_NAME, final.name)]
        comparisons = [Comparison(final, min(earlier, key=lambda score: score.loss))] if earlier else []
        if lowest := self.table.lowest_sample:
            parameters = _read_parameters(self.directory / final.name)
            sample = self.evaluate_parameters("", *parameters, lambda: None, None, self._settings.evaluate_frames)
            comparisons += [Comparison(sample, lowest)] if sample.example_count == lowest.example_count else []
        return comparisons

    def compare_with_start(self, result: Score) -> Comparison | None:
        """Without the initial weights' score, use the sample that the job recorded, unless its data has changed."""
        if start := self.table.get_score(START_NAME):
            return Comparison(result, start)
        if not (recorded := self._run.job.start_sample):
            return None
        parameters = _read_parameters(self.directory / result.name)[1]
        sample = self.evaluator.call_function(measure_sample, parameters, recorded.frame_limit)
        if sample.example_count != recorded.example_count or not all(sample.data.list_matches(recorded.data)):
            return None
        return Comparison(
            Score(result.name, result.microbatch_count, sample.example_count, {"loss": sample.loss}),
            Score(START_NAME, self._run.plan.first_microbatch, recorded.example_count, {"loss": recorded.loss}),
        )

    def score_start(self, on_batch: Callable[[], None], thread_count: int | None) -> Score:
        return self._add_score(self._evaluate_start(on_batch, thread_count))

    def _evaluate_start(self, on_batch: Callable[[], None], thread_count: int | None) -> Score:
        return self.evaluate_parameters(START_NAME, *self._read_start(), on_batch, thread_count)

    def _read_start(self) -> tuple[int, Tensors | None]:
        """Return the run's first microbatch id, and the parameters of the checkpoint from which it was restored."""
        if restored_path := self._run.job.checkpoint_path:
            if not self._has_restored_checkpoint():
                raise DataError(f"{restored_path} does not hold the checkpoint from which the run started")
            return _read_parameters(parse_location("--from", restored_path))
        if (weights_path := self._config.model.initial_weights) and not self.job.has_initial_weights():
            raise DataError(describe_missing_file(weights_path))
        return 0, None

    def score_checkpoint(self, path: Path, on_batch: Callable[[], None], thread_count: int | None) -> Score:
        with self._lock_checkpoints():
            self._evaluated_path = path
        try:
            return self._add_score(self._evaluate_checkpoint(path, on_batch, thread_count))
        finally:
            self._evaluated_path = None

    def _evaluate_checkpoint(self, path: Path, on_batch: Callable[[], None], thread_count: int | None) -> Score:
        digest = _read_digest(path)
        score = self.evaluate_parameters(path.name, *_read_parameters(path), on_batch, thread_count)
        return replace(score, checkpoint_digest=digest)

    def evaluate_parameters(
        self,
        name: str,
        microbatch_count: int,
        parameters: Tensors | None,
        on_batch: Callable[[], None],
        thread_count: int | None,
        frame_limit: int | None = None,
    ) -> Score:
        """`parameters` None stands for the initial weights."""
        result, _ = self.evaluator.evaluate_parameters(parameters, on_batch, thread_count, frame_limit=frame_limit)
        return Score(name, microbatch_count, result.example_count, result.metrics)

    def link_best(self) -> Path | None:
        """Point the link `best` at the best checkpoint, and return that checkpoint if the link has changed."""
        best, link = self.table.find_best(), self.directory / BEST_NAME
        if not best or self.pending_paths or (link.is_symlink() and str(link.readlink()) == best.name):
            return None
        self.output_handle.require_same_directory()
        if link.exists() and not link.is_symlink():  # A copy of the directory may have followed the link.
            if not (_read_digest(link) and Checkpoint(link, is_lazy=True).manifest.job.run_id == self._run.job.run_id):
                raise ConfigError(f"{link} exists and is not a symbolic link; the best checkpoint is {best.name}")
            rename_to_superseded(link)
        partial_link = self.directory / f".{BEST_NAME}.partial"
        partial_link.unlink(missing_ok=True)
        partial_link.symlink_to(best.name)
        partial_link.replace(link)
        return self.directory / best.name

    def require_metric(self, metrics: Mapping[str, float]) -> None:
        if self._settings.best_metric not in metrics:
            raise ConfigError(
                f"monitor.best_metric is {self._settings.best_metric!r}; the held-out metrics are {', '.join(metrics)}"
            )

    def get_early_stopping_reason(self, initial_saved_count: int) -> str | None:
        """An earlier monitor's checkpoint past `initial_saved_count` microbatches has steps that a rollback undid."""
        step_limit, best, name = self._settings.early_stopping_steps, self.table.find_best(), self._settings.best_metric
        if not step_limit or not best or not self.has_current_scores or self.pending_paths:
            return None
        counts = [
            score.microbatch_count
            for score in self.table.scores
            if score.microbatch_count <= initial_saved_count or score.name in self._taken_names
        ]
        step_count = (max(counts, default=0) - best.microbatch_count) // self._config.training.microbatches_per_step
        if step_count < step_limit:
            return None
        return (
            f"Early stopping: the held-out {name} has not improved on {best.metrics[name]:.4f} in {step_count:,} steps"
        )

    def find_healthy_checkpoint(self, rejected_name: str | None) -> tuple[Location, Score] | None:
        """Return the last healthy checkpoint, which may be the one from which the run was restored."""
        if score := self.table.find_last_healthy(rejected_name):
            return self.directory / score.name, score
        restored_path, start = self._run.job.checkpoint_path, self.table.get_score(START_NAME)
        if restored_path and start and self._has_restored_checkpoint():
            return parse_location("--from", restored_path), start
        return None

    def describe_recovery(self, healthy: tuple[Location, Score] | None, job_arguments: Sequence[str]) -> str:
        lower_rate = f"training.learning_rate={self._config.training.learning_rate / 3:.2g}"
        if not healthy:
            return (
                "There is no healthy checkpoint. If the loss diverged, restart training as a new run with a lower "
                f"learning rate, such as {lower_rate}."
            )
        path, score = healthy
        option = f"--from {shlex.quote(str(path.absolute()))}"
        if self._run.access.run_directory:
            if job_arguments and (score.name == START_NAME or not _has_allowed_functions(path)):
                option += f" {shlex.join(job_arguments)}"
            else:
                option += "".join(f" --set {shlex.quote(override)}" for override in self._list_overrides(path))
            action = f"run `kinetic train --run-dir NEW_DIRECTORY {option} --set {lower_rate}`"
        else:
            action = f"set {lower_rate} and a new job name in cluster.store, and start the workers with `{option}`"
            action += " on empty data directories"
        return (
            f"The last healthy checkpoint is {path}, with held-out loss {score.loss:.4g} after "
            f"{score.microbatch_count:,} microbatches. If the loss diverged, continue from it at a lower "
            f"rate: {action}."
        )

    @contextmanager
    def _lock_checkpoints(self) -> Iterator[None]:
        """Raise `OSError` if another run's directory has taken the path of the output directory."""
        with self._lock:
            self.output_handle.require_same_directory()
            yield

    def _list_overrides(self, path: Location) -> list[str]:
        """Return the `--set` values that turn the settings of the checkpoint `path` into those of this run."""
        recorded = msgspec.to_builtins(Checkpoint(path, is_lazy=True).manifest.job.config)
        return [
            f"{table}.{key}={'none' if value is None else value if isinstance(value, str) else json.dumps(value)}"
            for table, settings in msgspec.to_builtins(self._config).items()
            for key, value in settings.items()
            if value != recorded[table][key] and (table, key) != ("training", "learning_rate")
        ]

    def _has_restored_checkpoint(self) -> bool:
        job = self._run.job
        return _read_digest(parse_location("--from", job.checkpoint_path or "")) == job.checkpoint_digest

    def _add_score(self, score: Score) -> Score:
        with self._lock_checkpoints():
            self.table.add_score(score)
            self.table.write_scores()
        return score

    def _delete_old_checkpoints(self) -> None:
        protected = [self.directory / name for name in self._list_protected_names()]
        protected += filter(None, (self._evaluated_path, self._held_path))
        protected += [self.directory / name for name in self.table.retained_names or ()]
        protected += self._damaged_paths
        if (link := self.directory / BEST_NAME).is_symlink():  # It does not move while evaluations are pending.
            protected.append(self.directory / link.readlink())
        retention.delete_old_checkpoints(
            self.directory, self._run.job.run_id, self._settings.checkpoint_count, protected
        )


def _has_allowed_functions(directory: Location) -> bool:
    """Return whether `train --from directory` finds the checkpoint's functions without a job file."""
    job = Checkpoint(directory, is_lazy=True).manifest.job
    try:
        resolve_import_paths(job, list_functions(job.config), "", is_trusted=False)
    except ConfigError:
        return False
    return True


def _read_parameters(directory: Location) -> tuple[int, Tensors]:
    checkpoint = Checkpoint(directory, is_lazy=True)  # The optimizer's state is most of a checkpoint.
    return checkpoint.manifest.microbatch_count, checkpoint.parameters


def _read_digest(directory: Location) -> str | None:
    """Return None if `directory` has no valid manifest."""
    try:
        return Checkpoint(directory, is_lazy=True).digest
    except DataError:
        return None
