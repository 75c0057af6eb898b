"""Tells random initial weights from pretrained ones, by their dependence on the seed and by their spectra."""

import math

import numpy as np
import torch
from torch import nn

from kinetic.learning.layout import Array

_SAMPLE_SIZE_MIN, _SAMPLE_SIZE_MAX = 64, 4096
_CORRELATION_MAX = 0.5  # four standard deviations for the smallest sample
_SIDE_MIN, _SIDE_MAX = 4, 256  # of a submatrix whose spectrum is computed
_SPECTRAL_RATIO_MAX = 1.15  # of an untrained matrix


def sample_matrices(model: nn.Module) -> dict[str, Array]:
    """Return some values of each saved tensor that has at least two dimensions and is not constant."""
    samples = {}
    for name, tensor in model.state_dict().items():
        if tensor.ndim > 1 and tensor.numel() >= _SAMPLE_SIZE_MIN:
            values = tensor.flatten()[:: max(1, tensor.numel() // _SAMPLE_SIZE_MAX)].double().numpy(force=True).copy()
            if np.isfinite(values).all() and values.min() < values.max():
                samples[name] = values
    return samples


def has_random_weights(model: nn.Module, other_samples: dict[str, Array]) -> bool:
    """`other_samples` are from the same factory with another seed.

    Buffers that do not change, such as positional encodings, count as weights only if they outnumber the random values.
    """
    state, random_count, fixed_count = model.state_dict(keep_vars=True), 0, 0
    for name, values in sample_matrices(model).items():
        other = other_samples.get(name)
        if other is not None and other.shape == values.shape and np.corrcoef(values, other)[0, 1] < _CORRELATION_MAX:
            random_count += state[name].numel()
        elif isinstance(state[name], nn.Parameter):
            return False
        else:
            fixed_count += state[name].numel()
    return random_count > fixed_count


def has_trained_weights(model: nn.Module) -> bool:
    """Return whether over a third of the matrices have a singular value that independent random values cannot have.

    Unlike `has_random_weights`, this recognizes the untrained weights of a factory that sets its own seed or caches
    its model. One such matrix beside random ones, such as a filter bank or an embedding table, does not count.
    """
    table_ids = {  # Fixed tables, such as positional encodings, are computed and not trained.
        id(tensor)
        for layer in model.modules()
        for name, tensor in layer.named_parameters(recurse=False)
        if not tensor.requires_grad and (isinstance(layer, nn.Embedding) or "weight" not in name)
    }
    tensors = (tensor for tensor in model.parameters() if id(tensor) not in table_ids)
    ratios = [ratio for tensor in tensors if (ratio := _compute_spectral_ratio(tensor.detach()))]
    trained_count = sum(ratio > _SPECTRAL_RATIO_MAX for ratio in ratios)
    return 3 * trained_count > len(ratios) and trained_count >= min(2, len(ratios))


def _compute_spectral_ratio(tensor: torch.Tensor) -> float | None:
    """Return the largest singular value over that of independent values, or None for a small or constant tensor."""
    if tensor.ndim < 2 or tensor.numel() < _SAMPLE_SIZE_MIN:
        return None
    matrix = tensor.flatten(1)[:_SIDE_MAX, :_SIDE_MAX].cpu().double()
    if min(matrix.shape) < _SIDE_MIN or not matrix.isfinite().all() or matrix.min() == matrix.max():
        return None
    expected_norm = matrix.std() * sum(map(math.sqrt, matrix.shape))  # the edge of the Marchenko-Pastur distribution
    return float(torch.linalg.matrix_norm(matrix - matrix.mean(), 2) / expected_norm)
