"""The loss of a split model. Its last stage returns the logits and the model's own mean loss."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import torch
from torch import Tensor
from torch.nn import functional

from kinetic.backends.pytorch.losses.batch_functions import compute_causal_lm_loss
from kinetic.backends.pytorch.passes.frames import resample_frames
from kinetic.interfaces import IGNORED_LABEL


@dataclass(frozen=True)
class ModelLoss:
    kind: Literal["causal", "ctc_sum", "ctc_mean", "labels"]
    blank: int = 0
    is_regression: bool = False  # whether a label for each logit is its target, and not its probability

    def weight_loss(self, outputs: Sequence[Tensor], batch: dict[str, Tensor]) -> tuple[Tensor, int]:
        """Weight a microbatch by the denominator of its mean, so that a step's loss is that of one large batch."""
        count = self._count_labels(batch)
        if self.kind == "ctc_sum":  # The count only makes the reported loss independent of the microbatch size.
            return outputs[1], count
        return outputs[1] * count if count else outputs[0].sum() * 0, count

    def compute_head_loss(self, outputs: Sequence[Tensor], batch: dict[str, Tensor]) -> tuple[Tensor, int]:
        """A head has only logits. The usual loss of the model's task stands in for the model's own."""
        logits, labels = outputs[0], batch["labels"]
        count = self._count_labels(batch)
        if self.kind == "causal":
            return compute_causal_lm_loss(logits, batch)[0], count
        if self.kind == "labels":
            return self._sum_label_losses(logits, labels), count
        is_token, lengths = labels >= 0, batch.get("lengths", labels.new_ones(len(labels)))
        losses = functional.ctc_loss(
            *(logits.log_softmax(-1).transpose(0, 1), labels[is_token]),
            *(-(-lengths * logits.shape[1] // lengths.max()), is_token.sum(1)),
            blank=self.blank,
            reduction="none",
            zero_infinity=True,
        )
        return torch.sum(losses if self.kind == "ctc_sum" else losses / is_token.sum(1).clamp(min=1)), count

    def _sum_label_losses(self, logits: Tensor, labels: Tensor) -> Tensor:
        if logits.ndim == 3 and labels.ndim > 1:  # A head may have the frames of its own stage.
            logits = resample_frames(logits, labels.shape[1])
        if labels.numel() != logits.numel():  # The logits of a speaker model are an embedding of any width.
            classes = labels.long().where(labels < 0, labels.long() % logits.shape[-1])
            return functional.cross_entropy(logits.flatten(0, -2), classes.flatten(), reduction="sum")
        logits, targets = logits.reshape(labels.shape), labels.to(logits.dtype)
        if labels.ndim == 3:  # one-hot classes of frames
            return functional.cross_entropy(logits.flatten(0, 1), labels.argmax(-1).flatten()) * labels.numel()
        if not self.is_regression:
            return functional.binary_cross_entropy_with_logits(logits, targets, reduction="sum")
        return functional.mse_loss(logits, targets, reduction="sum")

    def _count_labels(self, batch: dict[str, Tensor]) -> int:
        labels = batch["labels"]
        if self.kind == "causal" and "shift_labels" in batch:
            return int(batch["shift_labels"].ne(IGNORED_LABEL).sum())
        if self.kind.startswith("ctc"):
            return len(labels)
        return int((labels[:, 1:] if self.kind == "causal" else labels).ne(IGNORED_LABEL).sum())


def is_summed_loss(function: object) -> bool:
    """Return whether `function` is the `weight_loss` of a model that sums the losses of its batch."""
    loss = getattr(function, "__self__", None)
    return isinstance(loss, ModelLoss) and loss.kind == "ctc_sum"


def select_model_loss(model: Any) -> ModelLoss:
    config = model.config
    if any(item.__name__.endswith("ForCTC") for item in type(model).__mro__):
        return ModelLoss("ctc_sum" if config.ctc_loss_reduction == "sum" else "ctc_mean", config.pad_token_id or 0)
    if model.can_generate() and not config.is_encoder_decoder:
        return ModelLoss("causal")
    return ModelLoss("labels", is_regression=config.num_labels == 1 or config.problem_type == "regression")
