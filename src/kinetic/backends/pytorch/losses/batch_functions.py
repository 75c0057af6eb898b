"""Losses and metrics with a parameter `batch`. They get the labels as collated, and return a sum and a count."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from kinetic.backends.pytorch.losses.denominators import EMPTY_COUNT
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import create_frame_mask
from kinetic.backends.pytorch.passes.named_inputs import get_signature
from kinetic.errors import ConfigError
from kinetic.interfaces import IGNORED_LABEL

BATCH_REMEDY = (
    "Write it as `function(outputs, batch)`, which gets the labels and lengths as collated and returns (sum, count)"
)


def takes_batch(function: object) -> bool:
    return callable(function) and "batch" in get_signature(function).parameters


def takes_model(function: object) -> bool:
    if not (callable(function) and takes_batch(function)):
        return False
    parameter = get_signature(function).parameters.get("model")
    return parameter is not None and parameter.default is parameter.empty


def compute_causal_lm_loss(outputs: Tensor | Sequence[Tensor], batch: dict[str, Tensor]) -> tuple[Tensor, Tensor]:
    """Return the summed cross-entropy of each position's logits with the next label, and the number of those labels."""
    logits, labels = outputs if isinstance(outputs, Tensor) else outputs[0], batch["labels"]
    if "lengths" in batch:
        labels = labels.where(create_frame_mask(batch["lengths"].cpu(), labels), IGNORED_LABEL)
    next_labels = functional.pad(labels[:, 1:], (0, 1), value=IGNORED_LABEL)
    loss_sum = functional.cross_entropy(logits.flatten(0, 1), next_labels.flatten(), reduction="sum")
    return loss_sum, (next_labels != IGNORED_LABEL).sum()


def list_batch_tensors(targets: Targets) -> dict[str, Tensor]:
    """Return the items of the argument `batch`, on the CPU."""
    labels = targets.labels if targets.collated_labels is None else targets.collated_labels
    fields = {"labels": labels, "lengths": targets.lengths, "label_lengths": targets.label_lengths}
    return {**targets.extras, **{name: values for name, values in fields.items() if values is not None}}


def split_result(result: Any) -> tuple[Any, float]:
    """Return the sum and the count that a function has returned."""
    if not (isinstance(result, tuple) and len(result) == 2):
        raise ConfigError(f"a function with a `batch` parameter must return (sum, count), got {type(result).__name__}")
    total, count = result
    if isinstance(count, Tensor) and count.requires_grad:
        raise ConfigError("the count has a gradient, which a step cannot apply: detach it, or return (mean, 1)")
    if not 0 <= float(count) < math.inf:
        raise ConfigError(f"the count must be a finite number of at least 0, got {float(count)}")
    return total, float(count)


def add_lengths(targets: Targets) -> Targets:
    """Return `targets` as those of clips, whose labels keep their shape."""
    if targets.lengths is not None:
        return targets
    lengths = targets.extras.get("lengths", torch.full(targets.labels.shape[:1], targets.input_time))
    return replace(targets, lengths=lengths.long())


def list_batch_sizes(targets: Targets) -> dict[str, float]:
    """Return the sizes of a batch to which the count of its loss may be proportional."""
    labels = targets.labels
    sizes: dict[str, Any] = {"examples": len(labels), "labels": labels.numel()}
    sizes["scored_labels"] = labels.ne(IGNORED_LABEL).sum()
    if labels.ndim > 1:
        sizes["scored_labels_after_first"] = labels[:, 1:].ne(IGNORED_LABEL).sum()
    for name, lengths in (("lengths", targets.lengths), ("label_lengths", targets.label_lengths)):
        if lengths is not None:
            sizes[name] = lengths.sum()
    return {name: max(1.0, float(size)) for name, size in sizes.items()}


def fit_count_estimate(samples: Sequence[Targets], counts: Sequence[float]) -> tuple[str, float]:
    """Return the key of `list_batch_sizes` whose ratio to the count varies least, and that ratio.

    Earlier stages need a count before the loss has run, as the size of a step. An error in it changes no gradient sum.
    """
    pairs = list(zip(map(list_batch_sizes, samples), counts, strict=True))
    names = [name for name in pairs[0][0] if all(name in sizes for sizes, _ in pairs)]
    ratios = {name: [count / sizes[name] for sizes, count in pairs if count > EMPTY_COUNT] or [1.0] for name in names}
    name = min(names, key=lambda key: (round(max(ratios[key]) / min(ratios[key]), 6), ratios[key][0] != 1))
    return name, sum(ratios[name]) / len(ratios[name])
