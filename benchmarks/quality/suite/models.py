"""The PyTorch models and optimizers of the suite's tasks."""

import itertools
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn, optim
from torch.nn import functional

from benchmarks.quality.suite.data import BAND_COUNT, CONTEXT_LENGTH, ITEM_COUNT, WINDOW_LENGTH, WORD_COUNT
from benchmarks.sequence_task import build_stages as build_conformer
from kinetic.pytorch import Pipeline

_WIDTH, _CHARACTER_COUNT, _TOKEN_COUNT = 48, 128, 11


class Residual(nn.Sequential):
    def forward(self, values: Tensor) -> Any:
        return values + super().forward(values)


class CausalAttention(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.input, self.output = nn.Linear(_WIDTH, 3 * _WIDTH), nn.Linear(_WIDTH, _WIDTH)

    def forward(self, values: Tensor) -> Any:
        query, key, value = self.input(values).unflatten(2, (3, 2, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        return self.output(attended.transpose(1, 2).flatten(2))


class TextEmbedding(nn.Module):
    """Shards hold floats, so each character is a frame of one feature."""

    def __init__(self) -> None:
        super().__init__()
        self.tokens = nn.Parameter(0.3 * torch.randn(_CHARACTER_COUNT, _WIDTH))
        self.positions = nn.Parameter(0.3 * torch.randn(CONTEXT_LENGTH, _WIDTH))

    def forward(self, features: Tensor) -> Tensor:
        characters = features[..., 0].long().clamp(0, _CHARACTER_COUNT - 1)
        return functional.embedding(characters, self.tokens) + self.positions[: features.shape[1]]


class TimeConvolution(nn.Linear):
    """A convolution with a kernel of 3 frames over (clips, time, width)."""

    def __init__(self, input_width: int, dilation: int) -> None:
        super().__init__(3 * input_width, _WIDTH)
        self.dilation = dilation

    def forward(self, values: Tensor) -> Tensor:
        padded, frame_count = functional.pad(values, (0, 0, self.dilation, self.dilation)), values.shape[1]
        return super().forward(torch.cat([padded[:, :frame_count], values, padded[:, -frame_count:]], 2))


class Recurrence(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.lstm = nn.LSTM(_WIDTH, _WIDTH, batch_first=True)

    def forward(self, values: Tensor) -> Any:
        return self.lstm(values)[0]


class Lookup(nn.Module):
    """Concatenates the vectors of the ids that are a row's features."""

    def __init__(self, id_count: int) -> None:
        super().__init__()
        self.table = nn.Parameter(0.1 * torch.randn(id_count, 16))

    def forward(self, features: Tensor) -> Tensor:
        return functional.embedding(features.long().clamp(0, len(self.table) - 1), self.table).flatten(1)


class MeanLookup(Lookup):
    def forward(self, features: Tensor) -> Tensor:
        return super().forward(features).unflatten(1, (-1, 16)).mean(1)


class ProductOutput(nn.Linear):
    def forward(self, values: Tensor) -> Tensor:
        return super().forward(torch.mul(*values.chunk(2, 1)))


def _build_factorization(output_count: int) -> list[nn.Module]:
    return [Lookup(2 * ITEM_COUNT), ProductOutput(16, output_count)]


def _build_smooth_regressor(*, is_output_trained: bool) -> list[nn.Module]:
    output = nn.Linear(96, 8)
    output.weight.requires_grad_(is_output_trained)
    return [nn.Sequential(nn.Linear(16, 96), nn.GELU(), nn.Linear(96, 96), nn.GELU()), output]


def _build_feed_forward(width: int) -> Residual:
    return Residual(nn.LayerNorm(width), nn.Linear(width, 2 * width), nn.ReLU(), nn.Linear(2 * width, width))


def _build_perceptron(*widths: int) -> list[nn.Module]:
    hidden = [nn.Sequential(nn.Linear(*pair), nn.ReLU()) for pair in itertools.pairwise(widths[:-1])]
    return [*hidden, nn.Linear(widths[-2], widths[-1])]


def _build_residual_chain(stage_count: int = 8, width: int = 32) -> list[nn.Sequential]:
    stages = [nn.Sequential(_build_feed_forward(width)) for _ in range(stage_count)]
    stages[0].insert(0, nn.Linear(8, width))
    stages[-1].extend([nn.LayerNorm(width), nn.Linear(width, 16)])
    return stages


def _build_transformer() -> list[nn.Sequential]:
    stages = [
        nn.Sequential(Residual(nn.LayerNorm(_WIDTH), CausalAttention()), _build_feed_forward(_WIDTH)) for _ in range(4)
    ]
    stages[0].insert(0, TextEmbedding())
    stages[-1].extend([nn.LayerNorm(_WIDTH), nn.Linear(_WIDTH, _CHARACTER_COUNT)])
    return stages


def _build_convolutions() -> list[nn.Sequential]:
    shapes = (2 * BAND_COUNT, 1), (_WIDTH, 2), (_WIDTH, 3), (_WIDTH, 1)
    stages = [nn.Sequential(TimeConvolution(*shape), nn.LayerNorm(_WIDTH), nn.ReLU()) for shape in shapes]
    stages[-1].append(nn.Linear(_WIDTH, _TOKEN_COUNT))
    return stages


def _build_lstm() -> list[nn.Sequential]:
    recurrent = [Residual(nn.LayerNorm(_WIDTH), Recurrence()) for _ in range(2)]
    output = nn.Sequential(nn.LayerNorm(_WIDTH), nn.Linear(_WIDTH, _TOKEN_COUNT))
    return [nn.Sequential(TimeConvolution(2 * BAND_COUNT, 1), nn.ReLU()), *recurrent, output]


def _create_muon(parameters: list[nn.Parameter], rate: float) -> list[optim.Optimizer]:
    matrices, vectors = ([item for item in parameters if item.ndim == ndim] for ndim in (2, 1))
    return [optim.Muon(matrices, rate, adjust_lr_fn="match_rms_adamw"), optim.Adam(vectors, rate)]


_MODELS: dict[str, Callable[[], Sequence[nn.Module]]] = {
    "regressor": partial(_build_perceptron, 16, 64, 64, 8),
    "classifier": partial(_build_perceptron, 16, 64, 64, 64, 10),
    "wide_classifier": partial(_build_perceptron, WINDOW_LENGTH * BAND_COUNT, 192, 192, 192, 192, 10),
    "detector": partial(_build_perceptron, 16, 64, 64, 2),
    "pendulum_classifier": partial(_build_perceptron, 8, 64, 64, 16),
    "smooth_regressor": partial(_build_smooth_regressor, is_output_trained=True),
    "frozen_output": partial(_build_smooth_regressor, is_output_trained=False),
    "ratings": partial(_build_factorization, 1),
    "links": partial(_build_factorization, 2),
    "documents": lambda: [MeanLookup(WORD_COUNT), nn.Sequential(*_build_perceptron(16, 32, 4))],
    "residual": _build_residual_chain,
    "transformer": _build_transformer,
    "convolutions": _build_convolutions,
    "lstm": _build_lstm,
    "conformer": partial(build_conformer, 2 * BAND_COUNT, _TOKEN_COUNT, width=32, block_count=4),
}
_OPTIMIZERS: dict[str, Callable[[list[nn.Parameter], float], Any]] = {
    "sgd": partial(optim.SGD, momentum=0.9),
    "plain_sgd": optim.SGD,
    "nesterov": partial(optim.SGD, momentum=0.9, nesterov=True),
    "radam": optim.RAdam,
    "adam": partial(optim.Adam, betas=(0.95, 0.99)),
    "muon": _create_muon,
}


def build_pipeline(model: str, optimizer: str | None = None, pass_seconds: float = 0.0) -> Pipeline:
    """Without `optimizer`, the stages use Kinetic's AdamW. `pass_seconds` gives the step rate of a larger model."""

    def create_optimizer(parameters: dict[str, nn.Parameter], rate: float) -> Any:
        return _OPTIMIZERS[optimizer or ""](list(parameters.values()), rate)

    stages = list(_MODELS[model]())
    if pass_seconds:
        stages[0].register_forward_pre_hook(lambda *_: time.sleep(pass_seconds))
    return Pipeline(stages, create_optimizer=create_optimizer if optimizer else None, pass_lengths=model == "conformer")
