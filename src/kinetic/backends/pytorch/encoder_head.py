"""The built-in head of an encoder stage, whose frames a decoder's loss cannot score (journal/recipes.md)."""

from collections.abc import Sequence

import torch
from torch import Tensor, nn
from torch.nn import functional

from kinetic.backends.pytorch.boundary import Targets
from kinetic.backends.pytorch.frame_head import FrameHead
from kinetic.backends.pytorch.frames import create_frame_mask
from kinetic.backends.pytorch.losses import Loss
from kinetic.backends.pytorch.profile import ChainProfile, HeadInput

_WIDTH, _ATTENTION_HEAD_COUNT = 64, 4
_TOKEN_COUNT = 256  # token ids count modulo this, so that the head does not grow with the vocabulary


def is_encoder_stage(profile: ChainProfile, stage: int) -> bool:
    """Return whether a transcript loss needs other outputs than a vector for each of the stage's frames."""
    has_output_frames = profile.has_output_time[stage] and len(profile.output_shape) == 1
    return profile.label_kind == "ctc" and not (profile.uses_ctc or has_output_frames)


class EncoderHead(FrameHead):
    """Predicts each token from the previous one, with one layer of attention to the outputs of a `FrameHead`."""

    def __init__(
        self, inputs: Sequence[HeadInput], *, hidden_width: int | None, parameter_budget: int, seed: int
    ) -> None:
        super().__init__(inputs, (_WIDTH,), hidden_width=hidden_width, parameter_budget=parameter_budget, seed=seed)
        self.embedding, self.classifier = nn.Embedding(_TOKEN_COUNT, _WIDTH), nn.Linear(_WIDTH, _TOKEN_COUNT)
        self.attention = nn.MultiheadAttention(_WIDTH, _ATTENTION_HEAD_COUNT, batch_first=True)

    def forward(self, tensors: Sequence[Tensor], targets: Targets) -> list[Tensor]:
        """Return logits for each token, and for one more position."""
        frames, lengths = super().forward(tensors, targets)
        # The frames get no positions, so that the encoder must keep them, as the real decoder requires.
        memory = functional.rms_norm(frames, [_WIDTH])
        previous_tokens = functional.pad(_reduce_tokens(targets, frames.device), (1, 0))
        queries = _add_positions(self.embedding(previous_tokens))
        is_padding = ~create_frame_mask(lengths.clamp(min=1), frames)
        context, _ = self.attention(queries, memory, memory, is_padding, need_weights=False)
        return [self.classifier(functional.rms_norm(queries + context, [_WIDTH]))]


class EncoderHeadLoss(Loss):
    def compute_sum(self, tensors: Sequence[Tensor], targets: Targets) -> Tensor:
        assert targets.label_lengths is not None
        logits, tokens = tensors[0][:, :-1], _reduce_tokens(targets, tensors[0].device)
        is_valid = create_frame_mask(targets.label_lengths, tokens)
        return functional.cross_entropy(logits[is_valid], tokens[is_valid], reduction="sum")


def _reduce_tokens(targets: Targets, device: torch.device) -> Tensor:
    return targets.labels.to(device).long().clamp(min=0) % _TOKEN_COUNT


def _add_positions(values: Tensor) -> Tensor:
    angles = (torch.arange(values.shape[1])[:, None] * torch.logspace(0, -2, _WIDTH // 2)).to(values.device)
    return values + torch.cat([angles.sin(), angles.cos()], -1)
