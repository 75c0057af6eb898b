"""The built-in head of an encoder stage, whose frames a decoder's loss cannot score (journal/recipes.md)."""

from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn import functional

from kinetic.backends.pytorch.heads.frame import FrameHead
from kinetic.backends.pytorch.losses.sums import Loss
from kinetic.backends.pytorch.passes.boundary import Targets
from kinetic.backends.pytorch.passes.frames import create_frame_mask
from kinetic.backends.pytorch.validation.profile import ChainProfile, HeadInput
from kinetic.interfaces import IGNORED_LABEL

_WIDTHS, _ATTENTION_HEAD_COUNT = range(8, 65, 8), 4
_TOKENS_PER_WIDTH = 4  # token ids count modulo this times the width, so that the head does not grow with the vocabulary


def is_encoder_stage(profile: ChainProfile, stage: int) -> bool:
    """Return whether a transcript loss needs other outputs than a vector for each of the stage's frames."""
    has_output_frames = profile.has_output_time[stage] and len(profile.output_shape) == 1
    return profile.label_kind == "ctc" and not (profile.uses_ctc or has_output_frames)


class EncoderHead(FrameHead):
    """Predicts each token from the previous one, with one layer of attention to the outputs of a `FrameHead`."""

    def __init__(
        self, inputs: Sequence[HeadInput], *, hidden_width: int | None, parameter_budget: int, seed: int
    ) -> None:
        width = max((item for item in _WIDTHS if 2 * _count_parameters(item) <= parameter_budget), default=_WIDTHS[0])
        parameter_budget, token_count = parameter_budget - _count_parameters(width), _TOKENS_PER_WIDTH * width
        super().__init__(inputs, (width,), hidden_width=hidden_width, parameter_budget=parameter_budget, seed=seed)
        self.embedding, self.classifier = nn.Embedding(token_count, width), nn.Linear(width, token_count)
        self.attention = nn.MultiheadAttention(width, _ATTENTION_HEAD_COUNT, batch_first=True)

    def forward(self, tensors: Sequence[Tensor], targets: Targets) -> list[Tensor]:
        """Return logits for each token, and for one more position."""
        frames, lengths = super().forward(tensors, targets)
        # The frames get no positions, so that the encoder must keep them, as the real decoder requires.
        memory = functional.rms_norm(frames, frames.shape[-1:])
        previous_tokens = functional.pad(_reduce_tokens(targets, self.embedding.num_embeddings, frames.device), (1, 0))
        queries = _add_positions(self.embedding(previous_tokens))
        is_padding = ~create_frame_mask(lengths.clamp(min=1), frames)
        context, _ = self.attention(queries, memory, memory, is_padding, need_weights=False)
        return [self.classifier(functional.rms_norm(queries + context, frames.shape[-1:]))]


class EncoderHeadLoss(Loss):
    def compute_sum(self, tensors: Sequence[Tensor], targets: Targets) -> Tensor:
        logits, tokens = tensors[0][:, :-1], _reduce_tokens(targets, tensors[0].shape[-1], tensors[0].device)
        is_valid = targets.labels.to(tokens.device) != IGNORED_LABEL
        if targets.label_lengths is not None:
            is_valid &= create_frame_mask(targets.label_lengths, tokens)
        return functional.cross_entropy(logits[is_valid], tokens[is_valid], reduction="sum")


def _count_parameters(width: int) -> int:
    """Return the size of the embedding, the attention layer and the classifier."""
    return _TOKENS_PER_WIDTH * width * (2 * width + 1) + 4 * width * (width + 1)


def _reduce_tokens(targets: Targets, token_count: int, device: torch.device) -> Tensor:
    return targets.labels.to(device).long().clamp(min=0) % token_count


def _add_positions(values: Tensor) -> Tensor:
    angles = (torch.arange(values.shape[1])[:, None] * torch.logspace(0, -2, values.shape[2] // 2)).to(values.device)
    return values + torch.cat([angles.sin(), angles.cos()], -1)
