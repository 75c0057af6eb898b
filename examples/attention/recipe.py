"""An attention encoder-decoder and its data, in plain PyTorch. This file does not import Kinetic.

The clips are generated: each token is a noisy feature pattern that lasts 4 to 8 frames.
"""

from collections.abc import Iterable

import torch
from torch import Tensor, nn
from torch.nn.utils.rnn import pad_sequence
from torch.optim.lr_scheduler import LRScheduler, OneCycleLR

FEATURE_COUNT, TOKEN_COUNT, WIDTH, HEAD_COUNT = 16, 20, 64, 4
END_TOKEN, IGNORED_LABEL = 0, -100  # the end token also starts the decoder's input

Example = tuple[Tensor, Tensor]  # features, and tokens


def generate_examples(clip_count: int, seed: int) -> list[Example]:
    patterns = torch.randn(TOKEN_COUNT, FEATURE_COUNT, generator=torch.Generator().manual_seed(0))
    generator, examples = torch.Generator().manual_seed(seed), []
    for token_count in torch.randint(3, 10, (clip_count,), generator=generator).tolist():
        tokens = torch.randint(1, TOKEN_COUNT, (token_count,), generator=generator)
        features = patterns[tokens].repeat_interleave(torch.randint(4, 9, (token_count,), generator=generator), 0)
        examples.append((features + 1.5 * torch.randn(features.shape, generator=generator), tokens))
    return examples


def collate_examples(examples: list[Example]) -> dict[str, Tensor]:
    features, transcripts = zip(*examples, strict=True)
    end = torch.tensor([END_TOKEN])
    return {
        "features": pad_sequence(features, batch_first=True),
        "lengths": torch.tensor([len(clip) for clip in features]),
        "decoder_input_ids": pad_sequence([torch.cat([end, tokens]) for tokens in transcripts], batch_first=True),
        "labels": pad_sequence([torch.cat([tokens, end]) for tokens in transcripts], True, IGNORED_LABEL),
    }


def add_positions(values: Tensor) -> Tensor:
    angles = torch.arange(values.shape[1])[:, None] * torch.logspace(0, -2, WIDTH // 2)
    return values + torch.cat([angles.sin(), angles.cos()], 1).to(values.device)


class Encoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.subsampling = nn.Conv1d(FEATURE_COUNT, WIDTH, 5, stride=2, padding=2)
        self.layers = create_layers(nn.TransformerEncoderLayer)

    def forward(self, features: Tensor, lengths: Tensor) -> tuple[Tensor, Tensor]:
        values = add_positions(self.subsampling(features.mT).mT)
        is_padding = torch.arange(values.shape[1], device=values.device) >= (lengths[:, None] + 1) // 2
        for layer in self.layers:
            values = layer(values, src_key_padding_mask=is_padding)
        return values, is_padding


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.encoder, self.embedding = Encoder(), nn.Embedding(TOKEN_COUNT, WIDTH)
        self.decoder_layers = create_layers(nn.TransformerDecoderLayer)
        self.output = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, TOKEN_COUNT))

    def forward(self, features: Tensor, lengths: Tensor, decoder_input_ids: Tensor) -> Tensor:
        memory, is_padding = self.encoder(features, lengths)
        values = add_positions(self.embedding(decoder_input_ids))
        for layer in self.decoder_layers:
            values = apply_decoder_layer(layer, values, memory, is_padding)
        return self.output(values)


def create_layers(layer_type: type[nn.Module]) -> nn.ModuleList:
    options = {"dropout": 0.0, "batch_first": True, "norm_first": True}
    return nn.ModuleList(layer_type(WIDTH, HEAD_COUNT, 2 * WIDTH, **options) for _ in range(2))


def apply_decoder_layer(layer: nn.Module, values: Tensor, memory: Tensor, is_padding: Tensor) -> Tensor:
    causal_mask = nn.Transformer.generate_square_subsequent_mask(values.shape[1], values.device)
    return layer(values, memory, causal_mask, memory_key_padding_mask=is_padding)


def compute_loss(logits: Tensor, labels: Tensor) -> Tensor:
    return nn.functional.cross_entropy(logits.mT, labels)


def compute_accuracy(logits: Tensor, labels: Tensor) -> Tensor:
    return (logits.argmax(-1) == labels)[labels != IGNORED_LABEL].float().mean()


def create_optimizer(parameters: Iterable[nn.Parameter], learning_rate: float) -> torch.optim.Optimizer:
    return torch.optim.AdamW(parameters, learning_rate, weight_decay=0.1)


def create_scheduler(optimizer: torch.optim.Optimizer, step_count: int) -> LRScheduler:
    return OneCycleLR(optimizer, optimizer.defaults["lr"], step_count, pct_start=0.2, cycle_momentum=False)
