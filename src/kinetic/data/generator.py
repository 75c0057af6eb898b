"""The built-in data set: labelled frames that are computed from their index. Its default task is speech-like.

A frame is the sum of three table rows: a *spectrum* whose formants are set by a latent vector, a *channel* response
(gain and tilt), and noise. Its label is drawn from the softmax of a fixed deep network of the latent vector. A
bijection of the frame's index selects the three rows, so no combination repeats. Reading uses only lookups and
element-wise sums: a matrix product would round differently for different range lengths.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from kinetic.data import teacher
from kinetic.data.shuffle import compute_fingerprint, generate_integers
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch

GENERATOR_VERSION = 2
FEATURE_COUNT = 64
CLASS_COUNT = 30
VALIDATION_FRAMES = 32768
VALIDATION_BATCH_FRAMES = 4096

_SPECTRUM_BITS, _NOISE_BITS, _CHANNEL_BITS = 14, 16, 10
_CODE_BITS = _SPECTRUM_BITS + _NOISE_BITS + _CHANNEL_BITS
_CODE_MASK = (1 << _CODE_BITS) - 1
_LABEL_DRAW_BITS = 4
# Training indices start at a seeded offset below TRAINING_FRAMES_MAX, so they stay below the held-out indices.
TRAINING_FRAMES_MAX = 1 << (_CODE_BITS - 2)
_VALIDATION_START = 1 << (_CODE_BITS - 1)

_LATENT_COUNT = 6
_TEACHER_WIDTH, _TEACHER_DEPTH = 32, 6
_LOGIT_SCALE = 6.0
_NOISE_SCALE = 0.15
_CHUNK_ROWS = 1024  # bounds the temporary arrays while the tables are built


@dataclass(frozen=True, slots=True)
class _Tables:
    spectra: NDArray[np.float32]
    channels: NDArray[np.float32]
    noise_windows: NDArray[Any]  # one void item for each overlapping window of FEATURE_COUNT samples
    labels: NDArray[np.uint8]  # indexed by draw << _SPECTRUM_BITS | spectrum


def _generate_uniform(name: str, *shape: int) -> NDArray[np.float64]:
    """Return uniform values with mean 0 and variance 1."""
    integers = generate_integers(int(np.prod(shape)), "generator", name)
    return np.reshape((integers / 2.0**62 - 1) * 3**0.5, shape)


def _compute_spectra(latents: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return log spectra with three formants; each takes its frequency and its level from one latent value."""
    bins = np.linspace(0, 1, FEATURE_COUNT)
    spectra = np.full((len(latents), FEATURE_COUNT), -1.0)
    for formant, center in enumerate((0.18, 0.5, 0.82)):
        frequency = center + 0.07 * latents[:, formant, None]
        level = 2.5 + 0.7 * latents[:, formant + 3, None]
        spectra += level / (1 + ((bins - frequency) / 0.05) ** 2)
    return spectra


def _compute_logits(latents: NDArray[np.float64]) -> NDArray[np.float32]:
    """Evaluate the teacher network. float64 keeps the label table independent of the BLAS kernel."""
    hidden = latents
    for layer in range(_TEACHER_DEPTH + 1):
        width = _TEACHER_WIDTH if layer < _TEACHER_DEPTH else CLASS_COUNT
        if layer:
            np.maximum(hidden, 0, out=hidden)
        hidden = hidden @ _generate_uniform(f"layer {layer}", hidden.shape[1], width)
        hidden -= hidden.mean(axis=0)
        hidden /= np.sqrt(np.einsum("ij,ij->j", hidden, hidden) / len(hidden))
    return (hidden * _LOGIT_SCALE).astype(np.float32)


def _draw_labels(logits: NDArray[np.float32]) -> NDArray[Any]:
    """Return (draws, rows) labels at evenly spaced quantiles of each row's softmax."""
    cumulative = np.exp(logits.astype(np.float64)).cumsum(axis=1)
    cumulative /= cumulative[:, -1:]
    draw_count = 1 << _LABEL_DRAW_BITS
    draws_per_class = np.diff(np.rint(cumulative * draw_count).astype(np.int64), axis=1, prepend=0)
    classes = np.tile(np.arange(CLASS_COUNT), len(logits))
    return np.repeat(classes, draws_per_class.ravel()).reshape(-1, draw_count).T


@cache
def _build_tables() -> _Tables:
    latents = _generate_uniform("latents", 1 << _SPECTRUM_BITS, _LATENT_COUNT)
    logits = _compute_logits(latents)
    spectra = np.empty((len(latents), FEATURE_COUNT), np.float32)
    labels = np.empty((1 << _LABEL_DRAW_BITS, len(latents)), np.uint8)
    for start in range(0, len(latents), _CHUNK_ROWS):
        rows = slice(start, start + _CHUNK_ROWS)
        spectra[rows] = _compute_spectra(latents[rows])
        labels[:, rows] = _draw_labels(logits[rows])
    gain, tilt = _generate_uniform("channels", 2, 1 << _CHANNEL_BITS, 1)
    channels = (0.4 * gain + 0.4 * tilt * np.linspace(-1, 1, FEATURE_COUNT)).astype(np.float32)
    noise = (_NOISE_SCALE * _generate_uniform("noise", (1 << _NOISE_BITS) + FEATURE_COUNT - 1)).astype(np.float32)
    noise_windows = sliding_window_view(noise, FEATURE_COUNT).view(f"V{4 * FEATURE_COUNT}")[:, 0]
    return _Tables(spectra, channels, noise_windows, labels.ravel())


def _generate_frames(start: int, stop: int) -> Batch:
    tables = _build_tables()
    codes = np.arange(start, stop, dtype=np.int64)
    # A product with an odd number and a right xorshift are both bijections modulo 2 ** _CODE_BITS.
    for multiplier in (0x9E3779B97F, 0xBF58476D1D):
        codes *= multiplier
        codes &= _CODE_MASK
        codes ^= codes >> _CODE_BITS // 2
    features = tables.spectra.take(codes & (1 << _SPECTRUM_BITS) - 1, axis=0)
    labels = tables.labels[codes & (1 << _SPECTRUM_BITS + _LABEL_DRAW_BITS) - 1].astype(np.int32)
    codes >>= _SPECTRUM_BITS
    features += tables.noise_windows[codes & (1 << _NOISE_BITS) - 1].view(np.float32).reshape(features.shape)
    features += tables.channels.take(codes >> _NOISE_BITS, axis=0)
    return Batch(features, labels)


# The feature count, the version and the frame function of each value of `data.generator`.
_TASKS: dict[str, tuple[int, int | str, Callable[[int, int], Batch]]] = {
    "spectra": (FEATURE_COUNT, GENERATOR_VERSION, _generate_frames),
    "teacher": (teacher.FEATURE_COUNT, "teacher 1", partial(teacher.generate_frames, class_count=CLASS_COUNT)),
}


class GeneratedDataset:
    """The seed selects the training frames. The task and the held-out frames are the same for every seed."""

    class_count = CLASS_COUNT
    task = "classification"

    def __init__(
        self,
        microbatch_frames: int,
        seed: int,
        total_frames: int,
        name: str = "spectra",
        earlier_sizes: Sequence[tuple[int, int]] = (),
    ) -> None:
        """For `earlier_sizes`, see `DataSettings`."""
        self._microbatch_frames, self._earlier_sizes = microbatch_frames, earlier_sizes
        first_id = earlier_sizes[-1][1] if earlier_sizes else 0
        first_frame = self._count_frames(first_id)
        self.microbatch_count = first_id + max(0, -((first_frame - total_frames) // microbatch_frames))
        self.id_offset = first_frame // microbatch_frames - first_id
        if self._count_frames(self.microbatch_count) > TRAINING_FRAMES_MAX:
            raise ConfigError(f"total_frames is {total_frames}, but the generator has {TRAINING_FRAMES_MAX} frames")
        self.feature_count, version, self._generate_frames = _TASKS[name]
        first_size = earlier_sizes[0][0] if earlier_sizes else microbatch_frames
        self.fingerprint = compute_fingerprint("generator", version, first_size, seed)
        self._offset = int(generate_integers(1, "offset", seed)[0]) % TRAINING_FRAMES_MAX

    def read_microbatches(self, ids: range) -> Batch:
        return self._generate_frames(*(self._offset + self._count_frames(bound) for bound in (ids.start, ids.stop)))

    def _count_frames(self, stop_id: int) -> int:
        """Return the frames of the ids below `stop_id`."""
        frame_count = start = 0
        for frames, stop in self._earlier_sizes:
            frame_count, start = frame_count + frames * (min(stop, stop_id) - start), min(stop, stop_id)
        return frame_count + self._microbatch_frames * (stop_id - start)

    def iterate_validation(self, frame_limit: int | None = None) -> Iterator[Batch]:
        stop = _VALIDATION_START + min(frame_limit or VALIDATION_FRAMES, VALIDATION_FRAMES)
        for start in range(_VALIDATION_START, stop, VALIDATION_BATCH_FRAMES):
            yield self._generate_frames(start, min(start + VALIDATION_BATCH_FRAMES, stop))
