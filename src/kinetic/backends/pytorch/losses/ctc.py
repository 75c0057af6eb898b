"""The CTC loss, and the recognition of its use inside a user's loss."""

import inspect
from collections.abc import Callable, Sequence
from typing import Any

from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import create_frame_mask
from kinetic.interfaces import IGNORED_LABEL


def compute_ctc_loss(logits: Tensor, labels: Tensor, lengths: Tensor, label_lengths: Tensor, blank: int = 0) -> Tensor:
    """Return the CTC loss per token of `logits` (clips, time, tokens), where `blank` is the id of the blank.

    A clip with too few output frames for its transcript has an infinite loss, which is counted as 0.
    """
    log_probabilities = logits.float().log_softmax(-1).transpose(0, 1)
    total = functional.ctc_loss(log_probabilities, labels, lengths, label_lengths, blank, "sum", zero_infinity=True)
    return total / max(int(label_lengths.sum()), 1)


def list_unalignable_clips(labels: Tensor, lengths: Tensor, label_lengths: Tensor) -> list[int]:
    """Return the indices of the clips with fewer frames than CTC needs: one a token, and a blank between repeats."""
    is_repeat = (labels[:, 1:] == labels[:, :-1]) & create_frame_mask(label_lengths, labels)[:, 1:]
    return (lengths < label_lengths + is_repeat.sum(1)).nonzero()[:, 0].tolist()


class CtcRecorder(TorchFunctionMode):
    """A context that records the arguments of each call of PyTorch's CTC loss, by parameter name."""

    def __init__(self) -> None:
        self.calls: list[dict[str, Any]] = []

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if func is functional.ctc_loss:
            self.calls.append(inspect.getcallargs(func, *args, **kwargs or {}))
        return func(*args, **kwargs or {})


class CtcMask(TorchFunctionMode):
    """A context in which PyTorch's CTC loss is 0, so that a user's loss returns the sum of its other terms."""

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **kwargs or {})
        return result.new_zeros(result.shape) if func is functional.ctc_loss else result


def decode_greedily(call: dict[str, Any]) -> list[list[int]]:
    """Return each clip's best path in a recorded call."""
    return [
        [token for token in path[:length].unique_consecutive().tolist() if token != call["blank"]]
        for path, length in zip(call["log_probs"].argmax(-1).T.cpu(), call["input_lengths"], strict=True)
    ]


def list_targets(call: dict[str, Any]) -> list[list[int]]:
    targets, lengths = call["targets"], list(map(int, call["target_lengths"]))
    rows = targets if targets.ndim == 2 else targets.split(lengths)
    return [row[:length].long().tolist() for row, length in zip(rows, lengths, strict=True)]


def list_transcripts(targets: Targets) -> list[list[int]] | None:
    """Return each clip's labels without padding, or None if they are no token ids."""
    labels, lengths = targets.labels, targets.label_lengths
    if labels.ndim != 2 or labels.is_floating_point():
        return None
    rows = labels if lengths is None else [row[:length] for row, length in zip(labels, lengths, strict=True)]
    return [row[row != IGNORED_LABEL].tolist() for row in rows]


def find_token_offset(targets: Sequence[list[int]], transcripts: Sequence[list[int]]) -> int | None:
    """Return what a loss has subtracted from the token ids, apart from removing or adding tokens, or else None."""
    pairs = [pair for pair in zip(targets, transcripts, strict=True) if all(pair)]
    offsets = {label - token for row, labels in pairs[:1] for token in set(row) for label in set(labels)} or {0}
    for offset in sorted(offsets, key=abs):
        shifted = (sorted([[token + offset for token in row], labels], key=len) for row, labels in pairs)
        if all(_is_subsequence(shorter, longer) for shorter, longer in shifted):
            return offset
    return None


def _is_subsequence(shorter: list[int], longer: list[int]) -> bool:
    remaining = iter(longer)
    return all(token in remaining for token in shorter)
