"""A monitor's evaluator. It is built once, in the process that runs the job's factories, or else in this one."""

from collections.abc import Callable
from functools import partial
from typing import Any, Concatenate, ParamSpec, TypeVar

from kinetic.interfaces import Tensors
from kinetic.job.evaluation import Evaluation, Evaluator, create_initial_parameters
from kinetic.job.record import Job
from kinetic.job.user_process import count_threads, get_user_process
from kinetic.learning.predictions import PredictionSummary

P = ParamSpec("P")
T = TypeVar("T")

_evaluators: dict[str, Evaluator] = {}  # by run id; only a `UserProcess` has one


class EvaluatorProxy:
    """Use it from one thread at a time."""

    def __init__(self, job: Job) -> None:
        """`job` has this machine's paths."""
        self._job, self.process = job, get_user_process()
        self._evaluators: dict[str, Evaluator] = {}

    def build_model(self) -> None:
        """Call the factories now, while their files are certain to exist. Otherwise the first call does."""
        self.call_function(id)

    def call_function(self, function: Callable[Concatenate[Evaluator, P], T], *args: P.args, **kwargs: P.kwargs) -> T:
        """Call `function` with the evaluator. Its arguments and its result are pickled."""
        return self._call_function(partial(_pass_evaluator, self._job, function, args, **kwargs), None)

    def evaluate_parameters(
        self, parameters: Tensors | None, on_batch: Callable[[], None], thread_count: int | None, **options: Any
    ) -> tuple[Evaluation, PredictionSummary | None]:
        """Like `Evaluator.evaluate_parameters`, but also return the option `predictions`, which may be a copy.

        `parameters` None stands for the initial weights, and `thread_count` None for every core.
        """
        options["thread_count"] = thread_count or count_threads()
        function = partial(_pass_evaluator, self._job, _evaluate_parameters, (self._job, parameters, options))
        return self._call_function(function, on_batch)

    def _call_function(self, function: Callable[..., T], on_wait: Callable[[], None] | None) -> T:
        if self.process:
            return self.process.call_function(function, on_wait)
        return function(evaluators=self._evaluators, **({"on_wait": on_wait} if on_wait else {}))


def _pass_evaluator(job: Job, function: Callable[..., T], args: tuple[Any, ...], /, **kwargs: Any) -> T:
    evaluators: dict[str, Evaluator] = kwargs.pop("evaluators", _evaluators)
    if job.run_id not in evaluators:
        evaluators[job.run_id] = Evaluator(
            job.config, job.import_paths, job.model_profile, reads_initial_weights=job.has_initial_weights()
        )
    return function(evaluators[job.run_id], *args, **kwargs)


def _evaluate_parameters(
    evaluator: Evaluator, job: Job, parameters: Tensors | None, options: dict[str, Any], on_wait: Callable[[], None]
) -> tuple[Evaluation, PredictionSummary | None]:
    if parameters is None:
        parameters = create_initial_parameters(job.config, job.import_paths, job.model_profile)
    return evaluator.evaluate_parameters(parameters, on_batch=on_wait, **options), options.get("predictions")
