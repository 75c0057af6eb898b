"""Losses on (rows, outputs) arrays. Each returns the sum over rows and its gradient, and may overwrite `outputs`."""

from collections.abc import Callable
from typing import Any

import numpy as np

from kinetic.learning.layout import Array

LossFunction = Callable[[Array, Any], tuple[float, Array]]


def compute_loss(outputs: Array, labels: Array) -> tuple[float, Array]:
    """Apply cross-entropy to integer `labels` of shape (rows,), and the mean squared error to float targets."""
    if labels.dtype.kind == "f":
        outputs -= labels.reshape(outputs.shape)
        loss = float(np.square(outputs).sum()) / outputs.shape[1]
        outputs *= 2 / outputs.shape[1]
        return loss, outputs
    logits_CR = outputs.T
    logits_CR -= logits_CR.max(axis=0)
    label_indices = (labels, np.arange(len(labels)))
    label_logits_R = logits_CR[label_indices]
    np.exp(logits_CR, out=logits_CR)
    total_R = logits_CR.sum(axis=0)
    logits_CR /= total_R
    logits_CR[label_indices] -= 1
    return float((np.log(total_R) - label_logits_R).sum()), outputs
