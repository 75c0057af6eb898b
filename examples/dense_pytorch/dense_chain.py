"""Kinetic's built-in dense chain, written as ordinary PyTorch modules."""

import math

from torch import Tensor, nn


def create_linear(input_count: int, output_count: int, gain: float, *, bias: bool = False) -> nn.Linear:
    layer = nn.Linear(input_count, output_count, bias=bias)
    nn.init.normal_(layer.weight, std=gain / math.sqrt(input_count))
    if bias:
        nn.init.zeros_(layer.bias)
    return layer


def create_norm(width: int) -> nn.RMSNorm:
    return nn.RMSNorm(width, eps=1e-6, elementwise_affine=False)


class ResidualBlock(nn.Module):
    def __init__(self, width: int, block_count: int) -> None:
        super().__init__()
        self.norm = create_norm(width)
        self.up = create_linear(width, 2 * width, 1.4, bias=True)
        self.down = create_linear(2 * width, width, 0.5 / math.sqrt(block_count))

    def forward(self, values: Tensor) -> Tensor:
        return values + self.down(self.up(self.norm(values)).relu_())


def build_stages(feature_count: int, class_count: int, stage_count: int = 4, width: int = 64) -> list[nn.Module]:
    stages = [nn.Sequential(ResidualBlock(width, stage_count)) for _ in range(stage_count)]
    stages[0].insert(0, create_linear(feature_count, width, 1.0))
    stages[-1].extend([create_norm(width), create_linear(width, class_count, 0.1)])
    return list(stages)
