"""Augment the samples of a clip, and compute its log-mel frames."""

import numpy as np
import soxr
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from kinetic.errors import ConfigError

Samples = NDArray[np.float32]

WINDOW_SECONDS, HOP_SECONDS = 0.025, 0.010
LOW_FREQUENCY_HZ = 20.0
HIGH_FREQUENCY_RATIO = 0.95  # of the Nyquist frequency; resamplers and codecs attenuate the band above
POWER_FLOOR = 1e-8  # about the quantization noise of 16-bit audio, so that digital silence is no outlier
FFT_BATCH_FRAMES = 2048  # bounds the temporary arrays of a long clip

SPEED_RANGE = (0.88, 1.12)
GAIN_RANGE_DB = (-6.0, 6.0)
SIGNAL_TO_NOISE_RANGE_DB = (10.0, 40.0)


def augment_samples(samples: Samples, generator: np.random.Generator, minimum_count: int) -> Samples:
    """Change the speed and the gain, and add white noise. The speed is limited to keep `minimum_count` samples."""
    speed = min(generator.uniform(*SPEED_RANGE), len(samples) / (minimum_count + 1))
    result: Samples = soxr.resample(samples, speed, 1.0, quality="LQ")
    result *= 10 ** (generator.uniform(*GAIN_RANGE_DB) / 20)
    noise_scale = float(result.std()) * 10 ** (-generator.uniform(*SIGNAL_TO_NOISE_RANGE_DB) / 20)
    result += noise_scale * generator.standard_normal(len(result), dtype=np.float32)
    return result


class LogMelExtractor:
    """Hann windows without padding, a power spectrum, and triangular filters on the HTK mel scale."""

    def __init__(self, sample_rate: int, mel_count: int) -> None:
        self.sample_rate = sample_rate
        self.window_samples = round(WINDOW_SECONDS * sample_rate)
        self.hop_samples = round(HOP_SECONDS * sample_rate)
        self._window = np.hanning(self.window_samples).astype(np.float32)
        self._fft_size = max(512, 1 << (self.window_samples - 1).bit_length())
        low_mel, high_mel = np.log1p(np.array([LOW_FREQUENCY_HZ, HIGH_FREQUENCY_RATIO * sample_rate / 2]) / 700)
        centers, spacing = np.linspace(low_mel, high_mel, mel_count + 2, retstep=True)
        bin_mels = np.log1p(np.fft.rfftfreq(self._fft_size, 1 / sample_rate) / 700)
        self._filters = np.maximum(0, 1 - np.abs(bin_mels[:, None] - centers[1:-1]) / spacing).astype(np.float32)
        if not self._filters.any(axis=0).all():
            raise ConfigError(f"mel_count {mel_count} is too large for {sample_rate} Hz: a filter covers no FFT bin")

    def count_samples(self, frame_count: int) -> int:
        return self.window_samples + (frame_count - 1) * self.hop_samples

    def compute_frames(self, samples: Samples) -> NDArray[np.float32]:
        if len(samples) < self.window_samples:  # resampling can remove a sample from a clip of exactly one window
            samples = np.pad(samples, (0, self.window_samples - len(samples)))
        windows = sliding_window_view(samples, self.window_samples)[:: self.hop_samples]
        frames = np.empty((len(windows), self._filters.shape[1]), np.float32)
        for start in range(0, len(windows), FFT_BATCH_FRAMES):
            rows = slice(start, start + FFT_BATCH_FRAMES)
            spectrum = np.fft.rfft(windows[rows] * self._window, self._fft_size)
            frames[rows] = np.log((spectrum.real**2 + spectrum.imag**2) @ self._filters + POWER_FLOOR)
        return frames
