"""The value of a user's metric on the whole held-out set."""

import math
import warnings
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from kinetic.backends.pytorch.losses.batch_functions import BATCH_REMEDY, split_result, takes_batch, takes_model
from kinetic.backends.pytorch.losses.denominators import Arguments, join_arguments
from kinetic.backends.pytorch.losses.sums import Loss, move_module
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.named_inputs import get_signature
from kinetic.backends.pytorch.passes.seeding import CPU
from kinetic.backends.pytorch.pipeline import Pipeline
from kinetic.errors import ConfigError

KEPT_BYTES_MAX = 1 << 29  # of the outputs that are kept for a metric that returns one number
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 1e-4, 1e-7


class UserMetric:
    """A function that returns a sum and a count, or one number."""

    def __init__(self, name: str, function: Callable[..., Any], loss: Loss, label_padding: int) -> None:
        self.name, self.function, self._loss, self._label_padding = name, function, loss, label_padding
        self.takes_batch, self.signature = takes_batch(function), get_signature(function)
        if loss.takes_batch and not self.takes_batch:
            raise ConfigError(f"the loss takes the batch, so no layout is inferred for metric {name!r}. {BATCH_REMEDY}")
        self._is_flat, self._device = name in loss.profile.flat_target_names, CPU
        self._total = self._count = 0.0
        self._kept: list[_KeptBatch] | None = []  # None once the metric is known to be a mean
        self._row_count = self._row_bytes = 0
        self.batch_error: Exception | None = None  # of a batch for which the metric is undefined, as with one class
        self._is_mean_of_rows = False  # and not of labels

    def create_arguments(self, outputs: Sequence[Tensor], targets: Targets) -> Arguments:
        self._device = outputs[0].device
        self._move_state()
        return self._loss.create_arguments(self.signature, outputs, targets)

    def evaluate_alone(self, arguments: Arguments, is_flat: bool) -> Any:
        """Return the result for `arguments` only."""
        return arguments.apply_function(self.function, is_flat=is_flat)

    def add_batch(self, outputs: Sequence[Tensor], targets: Targets, label_count: float) -> None:
        arguments = self.create_arguments(outputs, targets)
        try:
            result = self.evaluate_alone(arguments.copy_to(self._device), self._is_flat)
        except Exception as error:
            if self.takes_batch or self._kept is None or self._count:
                raise
            self.batch_error, result = error, math.nan
        if self.takes_batch or isinstance(result, tuple):
            if self.batch_error:
                raise self.batch_error
            total, count = split_result(result)
            self._total, self._count = self._total + float(total), self._count + count
        elif self._kept is None:
            self._add_mean(float(result), label_count, len(arguments.labels))
        else:
            self._kept.append(_KeptBatch(arguments.copy_to(CPU), float(result), label_count))
            self._row_count += len(arguments.labels)
            self._row_bytes = max(self._row_bytes, arguments.outputs.nbytes // len(arguments.labels))
            if self._row_count * self._row_bytes > KEPT_BYTES_MAX and len(self._kept) > 1:
                self._switch_to_mean(self._kept, self._evaluate_joined(self._kept))

    def compute_values(self) -> dict[str, float]:
        if self._kept:
            if (value := self._evaluate_joined(self._kept)) is not None:
                return {self.name: value}
            self._switch_to_mean(self._kept, None)
        return {self.name: self._total / (self._count or 1)}

    def _move_state(self) -> None:
        if isinstance(self.function, nn.Module):
            move_module(self.function, self._device)

    def _add_mean(self, value: float, label_count: float, row_count: int) -> None:
        weight = row_count if self._is_mean_of_rows else label_count
        self._total, self._count = self._total + value * weight, self._count + weight

    def _evaluate_joined(self, batches: list["_KeptBatch"]) -> float | None:
        """Return the value of `batches` as one batch, or None if joining changes the value of a part.

        That happens to a metric that scores padding, draws random numbers, or reads what a stage has stored.
        """
        parts = [batch.arguments for batch in batches]
        if len(parts) == 1 or any(part.named.keys() != parts[0].named.keys() for part in parts):
            return None
        joined, sizes = join_arguments(parts, self._label_padding), [len(part.labels) for part in parts]
        defined = [index for index, batch in enumerate(batches) if not (self.batch_error and math.isnan(batch.value))]
        by_length = sorted(defined, key=lambda index: parts[index].outputs.numel() // sizes[index])
        for index in {*defined[:1], *by_length[:1]}:
            rows = joined.select_rows(sum(sizes[:index]) + torch.arange(sizes[index])).copy_to(self._device)
            with suppress(Exception):  # a metric may require that the longest clip fills the padded tensors
                if _is_close(float(self.evaluate_alone(rows, self._is_flat)), batches[index].value):
                    continue
            return None
        return float(self.evaluate_alone(joined.copy_to(self._device), self._is_flat))

    def _switch_to_mean(self, batches: list["_KeptBatch"], joined_value: float | None) -> None:
        if self.batch_error:
            raise self.batch_error
        self._kept = None
        for self._is_mean_of_rows in (False, True):
            self._total = self._count = 0.0
            for batch in batches:
                self._add_mean(batch.value, batch.label_count, len(batch.arguments.labels))
            if joined_value is None or _is_close(self._total / self._count, joined_value):
                return
        raise ConfigError(
            f"it is not a mean over labels or clips, and the held-out outputs exceed {KEPT_BYTES_MAX >> 20} MiB. "
            "Return (sum, count), or use an object with `reset`, `update` and `compute`, as in TorchMetrics"
        )


class StatefulMetric(UserMetric):
    """An object with `reset`, `update` and `compute`, as in TorchMetrics."""

    def __init__(self, name: str, metric: Any, loss: Loss) -> None:
        super().__init__(name, metric.update, loss, 0)
        self._metric = metric
        metric.reset()

    def evaluate_alone(self, arguments: Arguments, is_flat: bool) -> Any:
        try:
            arguments.apply_function(self.function, is_flat=is_flat)
            return sum(self.compute_values().values())
        finally:
            self._metric.reset()

    def add_batch(self, outputs: Sequence[Tensor], targets: Targets, label_count: float) -> None:
        arguments = self.create_arguments(outputs, targets).copy_to(self._device)
        arguments.apply_function(self.function, is_flat=self._is_flat)

    def compute_values(self) -> dict[str, float]:
        result = self._metric.compute()
        items = result.items() if isinstance(result, Mapping) else [(None, result)]
        values = {self.name if key is None else f"{self.name}_{key}": value for key, value in items}
        for name, value in values.items():
            if isinstance(value, tuple | list) or math.prod(getattr(value, "shape", ())) != 1:
                raise ConfigError(f"`compute` must return a number or a dict of numbers, but {name} is {value!r:.80}")
        return {name: float(value) for name, value in values.items()}

    def _move_state(self) -> None:
        if hasattr(self._metric, "to"):  # the state of TorchMetrics is in no buffer
            self._metric.to(self._device)


class _KeptBatch(NamedTuple):
    arguments: Arguments
    value: float
    label_count: float


def create_user_metrics(pipeline: Pipeline, loss: Loss, label_padding: int = 0) -> list[UserMetric]:
    if not isinstance(pipeline.metrics, Mapping) or "loss" in pipeline.metrics:
        raise ConfigError('Pipeline.metrics must map names other than "loss" to functions')
    stateful = {
        name: metric
        for name, metric in pipeline.metrics.items()
        if all(hasattr(metric, method) for method in ("reset", "update", "compute"))
    }
    if len(set(map(id, stateful.values()))) < len(stateful):
        raise ConfigError("Pipeline.metrics has one stateful object under two names, which would count batches twice")
    return [
        StatefulMetric(name, metric, loss) if name in stateful else UserMetric(name, metric, loss, label_padding)
        for name, metric in pipeline.metrics.items()
        if not takes_model(metric)
    ]


def check_result(metric: UserMetric) -> None:
    """Refuse a result that is no number. A metric may be undefined for the dry run's one batch."""
    if metric.batch_error:
        raise metric.batch_error
    with warnings.catch_warnings(action="ignore"):
        try:
            metric.compute_values()
        except ConfigError:
            raise
        except Exception:
            return


def _is_close(first: float, second: float) -> bool:
    is_undefined = math.isnan(first) and math.isnan(second)
    return is_undefined or math.isclose(first, second, rel_tol=_RELATIVE_TOLERANCE, abs_tol=_ABSOLUTE_TOLERANCE)
