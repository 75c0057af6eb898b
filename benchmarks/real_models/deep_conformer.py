"""The Conformer of examples/ctc with one block for each stage."""

from torch import nn

from examples.ctc import conformer
from kinetic.pytorch import split_sequential


def build_stages(feature_count: int, class_count: int, width: int = 144, block_count: int = 12) -> list[nn.Module]:
    """Only the last block normalizes its output, which lets this depth train with a short warm-up."""
    model = conformer.build_model(feature_count, class_count, width, block_count)
    for block in model[1:-2]:
        block.output_norm = nn.Identity()
    return split_sequential(model, range(2, block_count + 1))
