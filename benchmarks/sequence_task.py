"""A task on clips, and a Conformer with one block for each stage.

Each frame's class comes from a random six-layer tanh network, whose layers mix it with its left and right neighbours
in turn.
"""

import numpy as np
from torch import nn

from benchmarks.quality.tasks import DepthTask
from examples.ctc.conformer import ConformerBlock, TokenOutput
from kinetic.pytorch import split_sequential

CLIP_FRAMES = 32
NEIGHBOUR_WEIGHT = 0.4


class SequenceTask(DepthTask):
    def compute_labels(self, features: np.ndarray) -> np.ndarray:
        """`features` has the rows of whole clips."""
        values = features.reshape(-1, CLIP_FRAMES, self.feature_count)
        for index, layer in enumerate(self._layers):
            padded = np.pad(values, ((0, 0), (1, 1), (0, 0)))
            neighbours = padded[:, 2:] if index % 2 else padded[:, :-2]
            values = np.tanh((values + NEIGHBOUR_WEIGHT * neighbours) @ layer)
        return (values @ self._output).argmax(axis=2).ravel()


def build_stages(feature_count: int, class_count: int, width: int = 64, block_count: int = 12) -> list[nn.Module]:
    """Only the last block normalizes its output. No row is seen twice, so there is no dropout."""
    blocks = [ConformerBlock(width, head_count=4, dropout=0.0) for _ in range(block_count)]
    for block in blocks[:-1]:
        block.output_norm = nn.Identity()
    model = nn.Sequential(TokenOutput(feature_count, width), *blocks, TokenOutput(width, class_count))
    return split_sequential(model, range(2, block_count + 1))
