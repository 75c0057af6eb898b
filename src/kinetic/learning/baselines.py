"""Compares a model's loss with a constant prediction's, and tests whether a linear fit can predict the labels."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinetic.interfaces import IGNORED_LABEL, Batch

_BATCH_ROWS_MAX, _COLUMNS_MAX = 256, 128  # bound the cost of the fit
_LABEL_CHANGE_COUNT = 256  # a fit with fewer label changes can succeed by chance, so it must explain more variance
_LABEL_CHANGE_COUNT_MIN = 16
_EXPLAINED_VARIANCE_MIN = 0.2


class Baselines:
    """The baselines of batches whose loss is the mean cross-entropy or the mean squared error."""

    def __init__(self) -> None:
        self._losses: list[float] = []
        self._labels: list[NDArray[Any]] = []
        self._samples: list[tuple[NDArray[Any], NDArray[Any]]] = []

    def add_batch(self, batch: Batch, labels: NDArray[Any], mean_loss: float) -> None:
        """`labels` has one row for each term of `mean_loss`."""
        self._losses.append(mean_loss)
        self._labels.append(labels.reshape(len(labels), -1) if labels.dtype.kind == "f" else labels)
        if batch.label_lengths is None and batch.features.dtype.kind == "f":
            self._samples.append(_sample_rows(batch))

    def compute_loss_ratio(self) -> float:
        """Return the model's loss over that of the best constant prediction, or 0 if that is undefined.

        It is the lower of the total's and the median batch's ratio, because a few outliers can dominate the total.
        """
        if len({labels.shape[1:] for labels in self._labels}) != 1:
            return 0.0
        labels, row_counts = np.concatenate(self._labels), np.array(list(map(len, self._labels)))
        if labels.dtype.kind == "f":
            row_losses = np.square(labels - labels.mean(0, np.float64)).mean(1)
        else:
            _, indices, counts = np.unique(labels, return_inverse=True, return_counts=True)
            row_losses = np.log(len(labels) / counts[indices])
        constant_sums = np.add.reduceat(row_losses, row_counts.cumsum() - row_counts)
        if not constant_sums.all():
            return 0.0
        sums = row_counts * np.array(self._losses)
        return float(min(sums.sum() / constant_sums.sum(), np.median(sums / constant_sums)))

    def has_linear_signal(self, *, allows_few_labels: bool) -> bool:
        """Return whether a ridge regression on the first half of the examples predicts the labels of the second."""
        if len({(features.shape[1:], labels.shape[1:]) for features, labels in self._samples}) != 1:
            return False
        features, labels = (np.concatenate(arrays) for arrays in zip(*self._samples, strict=True))
        indices = np.sort(np.unique(features, axis=0, return_index=True)[1])  # A short epoch repeats its examples.
        if is_class := labels.dtype.kind != "f":
            indices = indices[labels[indices, 0] != IGNORED_LABEL]
        features, labels = features[indices].astype(np.float64), labels[indices]
        change_count = int(np.diff(labels, axis=0).any(1).sum())  # The frames of a clip with one label count once.
        if change_count < (_LABEL_CHANGE_COUNT_MIN if allows_few_labels else _LABEL_CHANGE_COUNT):
            return False
        if is_class:
            classes, counts = np.unique(labels[:, 0], return_counts=True)
            labels = labels[:, :1] == classes[counts.argsort()[-_COLUMNS_MAX:]]
        # This keeps the likelihood ratio between the fit and a constant prediction.
        residual_share_max = math.pow(1 - _EXPLAINED_VARIANCE_MIN, max(1, _LABEL_CHANGE_COUNT / change_count))
        return _explains_variance(features, labels.astype(np.float64), residual_share_max)


def _sample_rows(batch: Batch) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return matrices of the features and labels of some frames, or of some clips' means if only clips have labels."""
    features, labels = batch.features, batch.labels
    if features.ndim > 2:
        features = np.moveaxis(features, batch.time_axis, 1)
    if batch.lengths is not None and features.shape[:2] == labels.shape[:2]:
        is_valid = np.arange(features.shape[1]) < batch.lengths[:, None]
        features, labels = features[is_valid], labels[is_valid]
    elif features.ndim > 2:
        features = features.mean(1)
    return _sample_matrix(features), _sample_matrix(labels)


def _sample_matrix(rows: NDArray[Any]) -> NDArray[Any]:
    matrix = rows.reshape(len(rows), -1)
    return matrix[:: math.ceil(len(matrix) / _BATCH_ROWS_MAX), :: math.ceil(matrix.shape[1] / _COLUMNS_MAX)].copy()


def _explains_variance(features: NDArray[np.float64], targets: NDArray[np.float64], residual_share_max: float) -> bool:
    count, width = len(features) // 2, features.shape[1]
    deviations = features.std(0)
    features = (features - features[:count].mean(0)) / np.where(deviations, deviations, 1)
    targets = targets - targets[:count].mean(0)
    covariance = features[:count].T @ features[:count] + width * np.eye(width)
    weights = np.linalg.solve(covariance, features[:count].T @ targets[:count])
    squared_error = np.square(features[count:] @ weights - targets[count:]).mean(0).sum()
    return bool(squared_error < residual_share_max * targets[count:].var(0).sum())
