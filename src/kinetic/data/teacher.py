"""The generator's "teacher" task: normal features, labelled by a fixed random tanh network that runs on every frame.

Unlike the "spectra" task it has no table to memorize, so billions of frames keep lowering the loss
(journal/data-generator.md). Activations are integers and weights are multiples of 1/256, so every float32 product
and sum is exact. A label is therefore independent of the BLAS kernel and of the length of a read.
"""

from functools import cache
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from kinetic import native
from kinetic.data.shuffle import generate_integers
from kinetic.interfaces import Batch

FEATURE_COUNT = 16  # a multiple of the 8 bytes of a hash
LAYER_COUNT = 6
GAIN = 1.6
_ACTIVATION_UNIT, _WEIGHT_UNIT = 1024, 256
_QUANTILES = np.array([NormalDist().inv_cdf((index + 0.5) / 256) for index in range(256)])
_FEATURE_LEVELS = np.rint(_ACTIVATION_UNIT * _QUANTILES).astype(np.float32)
_TANH_INPUT_MAX = 4 * _ACTIVATION_UNIT
_TANH_VALUES = np.tanh(np.arange(-_TANH_INPUT_MAX, _TANH_INPUT_MAX + 1) / _ACTIVATION_UNIT)
_TANH_LEVELS = np.rint(_ACTIVATION_UNIT * _TANH_VALUES).astype(np.float32)
_HASH_ROUNDS = (0x9E3779B97F4A7C15, 30), (0xBF58476D1CE4E5B9, 27), (0x94D049BB133111EB, 31)  # of SplitMix64


@cache
def _build_layers(class_count: int) -> list[NDArray[np.float32]]:
    layers = []
    for index, width in enumerate([FEATURE_COUNT] * LAYER_COUNT + [class_count]):
        values = _QUANTILES[generate_integers(FEATURE_COUNT * width, "teacher", index) % len(_QUANTILES)]
        values = np.rint(values * (_WEIGHT_UNIT * GAIN / FEATURE_COUNT**0.5)) / _WEIGHT_UNIT
        layers.append(values.reshape(FEATURE_COUNT, width).astype(np.float32))
    return layers


def generate_frames(start: int, stop: int, class_count: int) -> Batch:
    hashes = np.arange(start * FEATURE_COUNT // 8, stop * FEATURE_COUNT // 8, dtype="<u8")
    for multiplier, shift in _HASH_ROUNDS:
        hashes *= np.uint64(multiplier)
        hashes ^= hashes >> np.uint64(shift)
    inputs = _FEATURE_LEVELS.take(hashes.view(np.uint8)).reshape(-1, FEATURE_COUNT)
    hidden, products = inputs.copy(), np.empty_like(inputs)
    *layers, output_layer = _build_layers(class_count)
    for layer in layers:
        native.look_up_levels(np.matmul(hidden, layer, products).ravel(), _TANH_LEVELS, hidden.ravel())
    logits, (maxima, labels) = np.empty((class_count, len(inputs)), np.float32), np.empty((2, len(inputs)), np.float32)
    native.find_column_maxima(np.matmul(output_layer.T, hidden.T, logits), maxima, labels)
    inputs /= _ACTIVATION_UNIT
    return Batch(inputs, labels.astype(np.int32))
