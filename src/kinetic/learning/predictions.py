"""Detects a model whose predictions do not depend on its input, or have not changed in training."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.learning.baselines import Baselines

_RELATIVE_TOLERANCE = 1e-5  # the rounding of a matrix product depends on the batch's shape
_CONSTANT_HYPOTHESIS_SHARE_MIN, _CONSTANT_REFERENCE_SHARE_MAX = 0.95, 0.5
_ERROR_RATIO_MAX = 0.85  # of a model that recognizes its clips, over the error count of chance
_SAMPLE_SIZE_MAX = 256  # of the output values that are kept from a batch
_OUTPUT_CHANGE_MAX = 0.01  # of unchanged outputs, over their standard deviation
_TranscriptPair = tuple[Sequence[int], Sequence[int]]  # the hypothesis and the reference


class _RowVariation:
    def __init__(self) -> None:
        self._first_row: NDArray[np.float64] | None = None
        self.has_varied = False

    def add_rows(self, rows: NDArray[Any]) -> None:
        if self.has_varied or not rows.size:
            return
        if self._first_row is None:
            self._first_row = rows[0].astype(np.float64)
        has_same_shape = rows.shape[1:] == self._first_row.shape
        self.has_varied = not (has_same_shape and np.allclose(rows, self._first_row, _RELATIVE_TOLERANCE, atol=0))


class PredictionSummary:
    """`Model.evaluate` adds each batch to it."""

    def __init__(self) -> None:
        self._outputs, self._labels = _RowVariation(), _RowVariation()
        self._transcripts = defaultdict[int, list[_TranscriptPair]](list)  # by the index of the CTC call
        self._output_samples: list[NDArray[np.float64]] = []
        self.baselines = Baselines()

    @property
    def has_constant_outputs(self) -> bool:
        """Whether all output rows are equal, although the labels differ."""
        return self._labels.has_varied and not self._outputs.has_varied

    @property
    def has_constant_transcripts(self) -> bool:
        """Whether each CTC call decodes nearly all clips to one transcript, or to blanks, although most differ."""
        return bool(self._transcripts) and all(map(_are_hypotheses_constant, self._transcripts.values()))

    def has_same_outputs(self, other: "PredictionSummary") -> bool:
        """Return whether `other`, a summary of the same batches, has nearly the same outputs."""
        if not self._output_samples or list(map(len, self._output_samples)) != list(map(len, other._output_samples)):
            return False
        values, other_values = (np.concatenate(summary._output_samples) for summary in (self, other))
        is_finite = np.isfinite(values) & np.isfinite(other_values)  # A model may mask logits with -inf.
        values, other_values = values[is_finite], other_values[is_finite]
        return bool(
            values.size and math.sqrt(np.square(values - other_values).mean()) < _OUTPUT_CHANGE_MAX * values.std()
        )

    def recognizes_clips(self) -> bool:
        """Return whether the hypotheses have clearly fewer errors than empty ones, and than those of other clips."""
        for pairs in self._transcripts.values():
            from rapidfuzz.distance.Levenshtein import distance  # Only the `torch` extra installs it.

            hypotheses, references = zip(*sorted(pairs, key=lambda pair: len(pair[1])), strict=True)
            mismatched_count = sum(map(distance, hypotheses[1:] + hypotheses[:1], references))
            chance_count = min(mismatched_count, sum(map(len, references)))
            if sum(map(distance, hypotheses, references)) < _ERROR_RATIO_MAX * chance_count:
                return True
        return False

    def add_outputs(self, outputs: NDArray[Any], labels: NDArray[Any]) -> None:
        """The first axis of each array indexes its rows."""
        self._outputs.add_rows(np.atleast_1d(outputs))
        self._labels.add_rows(labels)
        # Unlike a stride, these indices cannot all fall in one column.
        indices = np.random.default_rng(0).integers(max(1, outputs.size), size=min(outputs.size, _SAMPLE_SIZE_MAX))
        self._output_samples.append(outputs.flat[indices].astype(np.float64))

    def add_transcripts(self, call_index: int, pairs: Iterable[_TranscriptPair]) -> None:
        for pair in pairs:
            self._transcripts[call_index].append(pair)

    def clear_transcripts(self) -> None:
        self._transcripts.clear()


def _are_hypotheses_constant(pairs: Sequence[_TranscriptPair]) -> bool:
    hypothesis_share, reference_share = (
        max(Counter(map(tuple, transcripts)).values()) / len(pairs) for transcripts in zip(*pairs, strict=True)
    )
    return hypothesis_share >= _CONSTANT_HYPOTHESIS_SHARE_MIN and reference_share <= _CONSTANT_REFERENCE_SHARE_MAX
