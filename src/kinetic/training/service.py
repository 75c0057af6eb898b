"""Follows a run: writes its log and TensorBoard events, evaluates it, and takes periodic checkpoints.

It is a client. A failure of one of its tasks does not stop training; it becomes an `error` entry.
"""

import logging
import math
import queue
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from kinetic.config import JobConfig
from kinetic.errors import KineticError, TrainingError
from kinetic.job.access import update_control
from kinetic.job.run import Run
from kinetic.learning.predictions import PredictionSummary
from kinetic.monitor.outputs.checkpoint_list import REQUESTED_LABEL, list_checkpoints
from kinetic.monitor.outputs.log import LOG_NAME, Entry, EntryType, LogReader, create_entry, create_training_entry
from kinetic.monitor.outputs.publisher import Publisher
from kinetic.monitor.outputs.transitions import TransitionDetector, describe_resume, find_unlogged_death
from kinetic.monitor.status.observer import Observer
from kinetic.monitor.units import format_metrics
from kinetic.storage.checkpoint_format import Checkpoint
from kinetic.training.aligned_versions import fetch_aligned_parameters, fetch_pinned_parameters
from kinetic.training.disk_use import describe_disk_use
from kinetic.training.final_checkpoint import rename_superseded_checkpoint
from kinetic.training.scores import BEST_NAME, FINAL_NAME, START_NAME, Score
from kinetic.training.selection import CheckpointSelector, OtherDataError
from kinetic.training.training_losses import measure_step_losses, read_loss_history
from kinetic.training.verdict import Comparison, Verdict, judge_change, judge_predictions, judge_progress, judge_run

_TRAINING_ENTRY_SECONDS = 2.0
_BEST_LABEL = "Best checkpoint"
_POLL_SECONDS = 0.1
_JOIN_TIMEOUT_SECONDS = 5.0
_RETRY_SECONDS = 30.0  # after a periodic checkpoint has failed
_SAMPLE_IDLE_RATIO = 9  # fetching and evaluating the sample takes at most a tenth of the time

logger = logging.getLogger(__name__)


class _ClosedError(BaseException):
    """Cancels a task when the service closes. It passes through the handlers of errors in the user's code."""


class MonitorService:
    """The owner calls `poll_run` often, and at the end one of the `conclude_` methods. `config` has local paths."""

    def __init__(
        self,
        run: Run,
        config: JobConfig,
        output_directory: Path,
        publisher: Publisher,
        *,
        job_arguments: Sequence[str] = (),
    ) -> None:
        """`job_arguments` are the job file and the `--set` options of `kinetic train`, if it has a job file."""
        self._job_arguments = job_arguments
        self._run, self._settings = run, config.monitor
        self._publisher, self._is_rise_expected = publisher, not config.predictor.drift_monitor
        self._is_taking_checkpoint = False
        self._observer, self._detector = Observer(run), TransitionDetector()
        self.selector = CheckpointSelector(run, config, output_directory)
        self.import_upload: Callable[[], bool] | None = None  # see `Uploader.import_upload`
        self._early_stopping_reason: str | None = None
        self._checkpoint_age_seconds = _read_checkpoint_age(output_directory, run.job.run_id)
        publisher.require_same_directory = self.selector.output_handle.require_same_directory
        self._entries: queue.SimpleQueue[Entry] = queue.SimpleQueue()
        self._closed = threading.Event()
        self._due_at: dict[str, float] = {}
        self._has_new_checkpoint = threading.Event()
        self._has_new_checkpoint.set()  # an earlier monitor may have left one
        self._newest_metrics: Mapping[str, float] | None = None
        self._checkpoint_losses: dict[Path, float | None] = {}  # the training loss at the newest periodic checkpoint
        self.status = self._observer.read_status()
        self._initial_saved_count = self.status.saved_microbatches
        self._add_entry("transition", describe_disk_use(run.job, config, output_directory))
        self._log_start()
        self.rename_superseded_result()
        # Separate threads, so that a slow evaluation never delays a checkpoint.
        self._threads = [
            threading.Thread(target=self._run_evaluations),
            threading.Thread(target=self._run_checkpoints, daemon=True),
            threading.Thread(target=self._refresh_status, daemon=True),
        ]

    def __enter__(self) -> Self:
        if not (self._run.access.run_directory and self.selector.evaluator.process):  # Else it would delay the log.
            try:
                self.selector.build_evaluator()
            except OtherDataError:
                raise
            except Exception:  # The first evaluation repeats and reports it.
                pass
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()
        if process := self.selector.evaluator.process:
            process.close()
        self.stop_tasks(_JOIN_TIMEOUT_SECONDS)
        if entries := self._drain_entries():
            self._publisher.publish_entries(self.status, entries)
        if self._run.access.run_directory and self.status.state not in ("complete", "failed", "stopped"):
            self._publisher.write_entries(self.status, [create_entry(self.status, "transition", message="Run stopped")])

    def _log_start(self) -> None:
        """The workers of a run directory may have passed the state `starting` before the first read."""
        status, is_local = self.status, bool(self._run.access.run_directory)
        has_started = is_local and status.is_training
        if status.resume_count and (has_started or status.state == "starting"):
            if is_local and (death := find_unlogged_death(self._publisher.read_entries(status.run_id))):
                self._publisher.write_entries(status, [death])
            self._add_entry("transition", describe_resume(status))
        elif has_started:
            self._add_entry("transition", "Run started")

    def poll_run(self, *, is_final: bool = False) -> None:
        """Raise `ConfigError` if the evaluation does not return `monitor.best_metric`."""
        if self._newest_metrics is not None:
            self.selector.require_metric(self._newest_metrics)
        if not self._is_due("status", max(1.0, self._run.plan.heartbeat_seconds)) and not is_final:
            return
        status = self.status = self._observer.read_status()
        entries = self._drain_entries() + self._detector.detect_transitions(status)
        if is_final or (status.is_training and self._is_due("training", _TRAINING_ENTRY_SECONDS)):
            entries.append(create_training_entry(status))
        self._publisher.publish_entries(status, entries)

    def rename_superseded_result(self) -> None:
        """Make the name `final` available, unless that checkpoint is the job's result. Cancel the tasks first."""
        path = self.selector.directory / FINAL_NAME
        if new_path := rename_superseded_checkpoint(path, self._run):
            self._add_entry("transition", f"{path} is not the result of the job, and was renamed to {new_path.name}")
        self.selector.remove_stale_scores()

    def should_stop_early(self) -> bool:
        """Once this returns true, no further checkpoint is taken or evaluated."""
        if not (
            reason := self._early_stopping_reason or self.selector.get_early_stopping_reason(self._initial_saved_count)
        ):
            return False
        self.stop_tasks()
        self._add_entry("transition", reason)
        return True

    def has_stopped_early(self) -> bool:
        """Return whether the scores explain why the job is stopped. An earlier monitor may have stopped it."""
        if self._settings.early_stopping_steps:
            self._score_remaining()
        return self.should_stop_early()

    def conclude_early(self) -> Path:
        """Return the best checkpoint. Raise `TrainingError` if it is clearly worse than the start."""
        self._link_best()
        best = self.selector.table.find_best()
        if not best:
            raise TrainingError(f"the best checkpoint is no longer in {self.selector.directory}")
        history = read_loss_history(Checkpoint(self.selector.directory / best.name, is_lazy=True))
        start = self._require_no_regression(best, history.loss_scale)
        trained, predictions = self.selector.score_training_sample(best.name)
        self._check_predictions(predictions, trained, history.step_count, start)
        link = self.selector.directory / BEST_NAME
        return link if link.is_symlink() else self.selector.directory / best.name

    def conclude_run(self) -> None:
        """Evaluate the final checkpoint. Raise `TrainingError` if it is clearly worse than the model has been."""
        self._score_remaining()
        path = self.selector.directory / FINAL_NAME
        score = self.selector.table.get_score(FINAL_NAME)
        if not score:
            score = self.selector.score_checkpoint(path, lambda: None, None)
            self._log_score("Final", score)
            self.selector.require_metric(score.metrics)
        self._link_best()
        checkpoint = Checkpoint(path, is_lazy=True)
        history = read_loss_history(checkpoint)
        start = self._require_no_regression(score, history.loss_scale)
        comparisons = self.selector.list_comparisons(score)
        trained, predictions = self.selector.score_training_sample(FINAL_NAME)
        call_evaluator = self.selector.evaluator.call_function
        if verdict := judge_run(
            *(history, comparisons, trained, self.selector.table.evaluated_training_loss),
            held_out_loss=score.loss,
            measure_step_losses=lambda: call_evaluator(measure_step_losses, self.selector.job, checkpoint),
            sample_losses=self.selector.iterate_sample_losses(FINAL_NAME),
        ):
            self._report_verdict(verdict, "the run ended worse than it had been", FINAL_NAME)
        self._check_predictions(predictions, trained, history.step_count, start)

    def conclude_failure(self, failure: str) -> TrainingError:
        """Return the error for a failed job, which names the last healthy checkpoint."""
        if process := self.selector.evaluator.process:  # What has blocked the workers may block an evaluation too.
            process.limit_calls(self._run.plan.failure_timeout_seconds)
        if not self.cancel_tasks():
            logger.warning("The job has failed. Waiting for an evaluation or checkpoint that is still running.")
        self.stop_tasks()
        control = self._run.read_control()
        self.status = replace(self.status, state="failed", reason=failure)
        has_checkpoints = self.selector.list_unscored() or self._run.job.checkpoint_path or self.import_upload
        if has_checkpoints or self.selector.table.scores:
            self._score_remaining()
        return self._create_error(f"the job failed at {failure.rstrip()}", is_input_failure=control.is_input_failure)

    def score_imported_checkpoints(self) -> None:
        """Evaluate those that have arrived since the run was concluded, and publish the remaining log entries."""
        if self.selector.pending_paths or not self.selector.has_current_scores:
            self._score_remaining()
        if entries := self._drain_entries():
            self._publisher.publish_entries(self.status, entries)

    def _check_predictions(
        self, predictions: PredictionSummary, trained: Score, step_count: int, start: Comparison | None
    ) -> None:
        summarize_start, job = partial(self.selector.summarize_start, trained.microbatch_count), self._run.job
        has_trained_start = bool(job.checkpoint_path) or not job.model_profile.has_random_weights
        if verdict := judge_predictions(predictions, step_count, summarize_start, has_trained_start=has_trained_start):
            self._report_verdict(verdict, "the model has collapsed", trained.name)
        elif verdict := judge_progress(predictions.baselines, step_count, start) or judge_change(
            *(predictions, step_count, start, summarize_start),
            has_random_start=job.model_profile.has_random_weights or not job.config.model.factory,
            has_trained_start=bool(
                job.checkpoint_path or job.config.model.initial_weights or job.model_profile.has_trained_weights
            ),
        ):
            self._report_verdict(verdict, "the model has not learned", trained.name)

    def _report_verdict(self, verdict: Verdict, failure: str, name: str) -> None:
        if verdict.is_failure and not self._is_rise_expected:
            raise self._create_error(f"{failure}, in {self.selector.directory / name}. {verdict.text}", name)
        self._add_entry("transition", f"Warning: {verdict.text}")

    def _require_no_regression(self, score: Score, loss_scale: float) -> Comparison | None:
        """Return the comparison of `score` with the start."""
        if not (comparison := self.selector.compare_with_start(score)):
            self._add_entry("transition", "Warning: the result could not be compared with the initial weights.")
            return None
        result, start = comparison
        if result.is_clearly_worse(start, loss_scale):
            raise self._create_error(
                f"training made the model worse: its held-out loss was {start.loss:.4g} after "
                f"{start.microbatch_count:,} microbatches, and is {result.loss:.4g} in the checkpoint "
                f"{self.selector.directory / result.name}.",
                result.name,
            )
        return comparison

    def _create_error(
        self, reason: str, rejected_name: str | None = None, *, is_input_failure: bool = False
    ) -> TrainingError:
        healthy = self.selector.find_healthy_checkpoint(rejected_name)
        if is_input_failure:
            recovery = "There is no healthy checkpoint."
            if healthy:
                recovery = f"The last healthy checkpoint is {healthy[0]}, with held-out loss {healthy[1].loss:.4g}."
            recovery += " Correct the cause, and then resume the job."
        else:
            recovery = self.selector.describe_recovery(healthy, self._job_arguments)
        message = f"{reason}\n{recovery}"
        self._publisher.publish_entries(self.status, self._drain_entries())
        self._publisher.write_entries(self.status, [create_entry(self.status, "error", message=message)])
        return TrainingError(message, healthy[0] if healthy else None)

    def _is_due(self, name: str, period_seconds: float) -> bool:
        is_due = time.monotonic() >= self._due_at.get(name, 0.0)
        if is_due:
            self._due_at[name] = time.monotonic() + period_seconds
        return is_due

    def _add_entry(self, entry_type: EntryType, message: str) -> None:
        self._entries.put(create_entry(self.status, entry_type, message=message))

    def _drain_entries(self) -> list[Entry]:
        return [self._entries.get() for _ in range(self._entries.qsize())]

    def stop_tasks(self, timeout_seconds: float | None = None) -> None:
        self._closed.set()
        for thread in self._threads:
            thread.join(timeout_seconds)

    def cancel_tasks(self) -> bool:
        """Return whether they have ended within a timeout. An evaluation may be blocked in the user's code."""
        self.stop_tasks(_JOIN_TIMEOUT_SECONDS)
        return not any(thread.is_alive() for thread in self._threads)

    def _sleep_while_open(self, seconds: float = 0.0) -> None:
        if self._closed.wait(seconds):
            raise _ClosedError

    @contextmanager
    def _report_errors(self, task_name: str) -> Iterator[None]:
        try:
            yield
        except _ClosedError:
            pass
        except Exception as error:  # evaluation runs the user's model
            self._add_entry("error", f"The {task_name} failed: {type(error).__name__}: {error}")

    def _refresh_status(self) -> None:
        """Keep `status` current for the other tasks while a callback or the terminal blocks the owner's thread."""
        previous_status = self.status
        while not self._closed.wait(_TRAINING_ENTRY_SECONDS * max(1.0, self._run.plan.heartbeat_seconds)):
            if self.status is previous_status:
                with suppress(KineticError, OSError), self._run.reopen() as run:  # `poll_run` reports these errors
                    self.status = Observer(run).read_status()
                    if self.status.is_training:
                        self._entries.put(create_training_entry(self.status))
                    if reason := self.selector.get_early_stopping_reason(self._initial_saved_count):
                        self._early_stopping_reason = reason
                        update_control(run.store, lambda control: replace(control, is_stopped=True))
                        self._closed.set()
            previous_status = self.status

    def _exclude_damaged_checkpoints(self) -> None:
        for error in self.selector.exclude_damaged_checkpoints():
            self._add_entry("error", f"A checkpoint is no longer used: {error}")

    def _run_checkpoints(self) -> None:
        period_seconds, previous_count = self._settings.checkpoint_seconds, self.status.saved_microbatches
        if not period_seconds:
            return
        wait_seconds = period_seconds - min(max(0.0, self._checkpoint_age_seconds), period_seconds)
        while not self._closed.wait(wait_seconds):
            wait_seconds = _POLL_SECONDS
            if self.status.is_training and self.status.saved_microbatches != previous_count:
                previous_count = self.status.saved_microbatches
                self._is_taking_checkpoint, wait_seconds = True, min(period_seconds, _RETRY_SECONDS)
                with self._report_errors("periodic checkpoint"):
                    self._exclude_damaged_checkpoints()
                    path = self.selector.take_checkpoint(lambda _: self._sleep_while_open())
                    self._checkpoint_losses = {path: self.status.loss}
                    self._add_entry("checkpoint", f"Checkpoint {path}")
                    self._has_new_checkpoint.set()
                    wait_seconds = period_seconds
                self._is_taking_checkpoint = False

    def _run_evaluations(self) -> None:
        if self._settings.evaluate_seconds or self._settings.checkpoint_seconds:
            with suppress(_ClosedError):
                self._score_start(self._sleep_while_open, 1)
        period_seconds, previous_count = self._settings.evaluate_seconds or math.inf, self.status.saved_microbatches
        sample_due_at, pinned_count = time.monotonic() + period_seconds, self.status.checkpoint_microbatches
        while not self._closed.wait(_POLL_SECONDS):
            if self.selector.pending_paths:
                with suppress(_ClosedError):
                    self._score_start(self._sleep_while_open, 1)
            if self._has_new_checkpoint.is_set():
                self._has_new_checkpoint.clear()
                for path in self.selector.list_unscored()[-1:]:
                    self._score_checkpoint(path, self._sleep_while_open, 1)
            if self.status.checkpoint_microbatches != pinned_count and not self._is_taking_checkpoint:
                pinned_count = self.status.checkpoint_microbatches
                self._score_requested_checkpoint(pinned_count)
            has_progressed = self.status.is_training and self.status.saved_microbatches != previous_count
            if has_progressed and time.monotonic() >= sample_due_at:
                previous_count = self.status.saved_microbatches
                busy_seconds = self._evaluate_sample()
                sample_due_at = time.monotonic() + max(period_seconds, _SAMPLE_IDLE_RATIO * busy_seconds)

    def _evaluate_sample(self) -> float:
        """Return the seconds that it took, without those in which it waited for a stage."""
        started_at, waited_seconds = time.monotonic(), 0.0

        def sleep(seconds: float) -> None:
            nonlocal waited_seconds
            waited_seconds += seconds
            self._sleep_while_open(seconds)

        with self._report_errors("held-out evaluation"), self._run.reopen() as run:
            microbatch_count, parameters = fetch_aligned_parameters(run, sleep)
            training_loss = self.status.loss
            score = self.selector.score_sample(microbatch_count, parameters, self._sleep_while_open)
            self._log_metrics(f"After {microbatch_count:,} microbatches", microbatch_count, score.metrics)
            self.selector.record_training_loss(training_loss)
        return time.monotonic() - started_at - waited_seconds

    def _score_requested_checkpoint(self, microbatch_count: int | None) -> None:
        """Evaluate a checkpoint that another client has requested, from the versions that the workers hold for it."""
        own_counts = [summary.microbatch_count for summary in list_checkpoints(self.selector.directory)]
        if (
            not self._settings.evaluate_seconds
            or not microbatch_count
            or microbatch_count <= max(own_counts, default=0)
        ):
            return
        with self._report_errors("evaluation of a requested checkpoint"), self._run.reopen() as run:
            if parameters := fetch_pinned_parameters(run, microbatch_count):
                score = self.selector.evaluate_parameters("", microbatch_count, parameters, self._sleep_while_open, 1)
                self._log_metrics(REQUESTED_LABEL, microbatch_count, score.metrics)

    def _score_remaining(self) -> None:
        self.stop_tasks()
        self._score_start(lambda: None, None)
        for path in self.selector.list_unscored():
            self._score_checkpoint(path, lambda: None, None)
        while self.import_upload and self.import_upload():
            self._score_start(lambda: None, None)

    def _score_start(self, on_batch: Callable[[], None], thread_count: int | None) -> None:
        if not self.selector.has_current_scores:
            with self._report_errors("evaluation of the earlier checkpoints"):
                self._exclude_damaged_checkpoints()
                for score in self.selector.refresh_scores(on_batch, thread_count):
                    self._log_score(f"Checkpoint {score.name}, with changed held-out data or metrics", score)
                self._link_best()
        if not self.selector.table.get_score(START_NAME):
            with self._report_errors("evaluation of the initial weights"):
                on_batch()
                self._log_score("Start", self.selector.score_start(on_batch, thread_count))
        while self.selector.pending_paths:
            path = self.selector.pending_paths[0]
            if path.exists():
                self._score_checkpoint(path, on_batch, thread_count)
            on_batch()  # A cancelled evaluation leaves the checkpoint pending.
            self.selector.pending_paths.remove(path)
        self._link_best()

    def _score_checkpoint(self, path: Path, on_batch: Callable[[], None], thread_count: int | None) -> None:
        training_loss = self._checkpoint_losses.get(path)
        with self._report_errors(f"evaluation of {path}"):
            self._log_score(f"Checkpoint {path.name}", self.selector.score_checkpoint(path, on_batch, thread_count))
            self.selector.record_training_loss(training_loss)
            self._link_best()

    def _link_best(self) -> None:
        with self._report_errors("link to the best checkpoint"):
            self._exclude_damaged_checkpoints()
            if path := self.selector.link_best():
                self._add_entry("checkpoint", f"{_BEST_LABEL} {path}")

    def _log_score(self, label: str, score: Score) -> None:
        self._newest_metrics = score.metrics
        self._log_metrics(label, score.microbatch_count, score.metrics)

    def _log_metrics(self, label: str, microbatch_count: int, metrics: Mapping[str, float]) -> None:
        finite_metrics = {name: value for name, value in metrics.items() if math.isfinite(value)}
        message = f"{label}: held-out {format_metrics(metrics)}"
        entry = create_entry(self.status, "held_out", metrics=finite_metrics, message=message)
        self._entries.put(replace(entry, saved_microbatches=microbatch_count))


def _read_checkpoint_age(output_directory: Path, run_id: str) -> float:
    """Return the seconds since the run's newest checkpoint or its start, so that restarts do not delay the next one."""
    with suppress(OSError):
        if entries := LogReader(output_directory / LOG_NAME, run_id).read_new_entries():
            checkpoint_entries = (
                item
                for item in reversed(entries)
                if item.type == "checkpoint" and not (item.message or "").startswith(_BEST_LABEL)
            )
            return time.time() - next(checkpoint_entries, entries[0]).time
    return 0.0
