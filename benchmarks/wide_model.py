"""PyTorch stages of any size, for `benchmarks.slow_network`."""

from torch import nn

LAYER_COUNT = 6


def build_model(feature_count: int, class_count: int, stage_count: int, width: int) -> list[nn.Module]:
    def build_layers() -> list[nn.Module]:
        return [item for _ in range(LAYER_COUNT) for item in (nn.Linear(width, width), nn.LayerNorm(width), nn.SiLU())]

    stages = [nn.Sequential(*build_layers()) for _ in range(stage_count)]
    stages[0].insert(0, nn.Linear(feature_count, width))
    stages[-1].append(nn.Linear(width, class_count))
    return list(stages)
