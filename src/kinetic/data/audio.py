"""Decode a clip, augment it, and compute its log-mel frames."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import soundfile
import soxr
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from kinetic.data.clips import Clip
from kinetic.errors import ConfigError, DataError

Samples = NDArray[np.float32]

WINDOW_SECONDS, HOP_SECONDS = 0.025, 0.010
LOW_FREQUENCY_HZ = 20.0
HIGH_FREQUENCY_RATIO = 0.95  # of the Nyquist frequency; resamplers and codecs attenuate the band above
POWER_FLOOR = 1e-8  # about the quantization noise of 16-bit audio, so that digital silence is no outlier
CLIP_SECONDS_MAX = 3600
MP3_PREROLL_SECONDS = 1  # an MP3 frame uses bits of earlier frames, so the first samples after a seek are wrong
FFT_BATCH_FRAMES = 2048  # bounds the temporary arrays of a long clip
# Manifests round their times: an end in this interval around the end of the file means the end of the file.
END_UNDERSHOOT_SECONDS, END_OVERSHOOT_SECONDS = 0.01, 0.5
STREAMED_WAV_BYTES = 0x7FFF0000  # a writer that cannot seek declares a data size of at least this

SPEED_RANGE = (0.88, 1.12)
GAIN_RANGE_DB = (-6.0, 6.0)
SIGNAL_TO_NOISE_RANGE_DB = (10.0, 40.0)


def create_clip_error(clip: Clip, cause: str) -> DataError:
    return DataError(f"{clip.source}: {clip.audio_path} {cause}")


@contextmanager
def _open_audio(clip: Clip) -> Iterator[soundfile.SoundFile]:
    try:
        with soundfile.SoundFile(clip.audio_path) as file:
            yield file
    except soundfile.LibsndfileError as error:
        raise create_clip_error(clip, f"cannot be decoded as WAV, FLAC or MP3: {error.error_string}") from error
    except TypeError as error:  # soundfile asks for the sample rate of a .raw file
        raise create_clip_error(clip, "has no audio header; expected WAV, FLAC or MP3") from error


def _get_sample_range(clip: Clip, file: soundfile.SoundFile) -> tuple[int, int]:
    file_seconds = file.frames / file.samplerate
    end_seconds = file_seconds if clip.end_seconds is None else clip.end_seconds
    if end_seconds > file_seconds + END_OVERSHOOT_SECONDS:
        raise create_clip_error(clip, f"is {file_seconds:.3f} s long, but the clip ends at {end_seconds:.3f} s")
    if end_seconds > file_seconds - END_UNDERSHOOT_SECONDS:
        end_seconds = file_seconds
    if not WINDOW_SECONDS <= end_seconds - clip.start_seconds <= CLIP_SECONDS_MAX:
        raise create_clip_error(
            clip,
            f"has a clip from {clip.start_seconds:.3f} s to {end_seconds:.3f} s; "
            f"expected a length of {WINDOW_SECONDS} s to {CLIP_SECONDS_MAX} s",
        )
    return round(clip.start_seconds * file.samplerate), round(end_seconds * file.samplerate)


def read_header(clip: Clip) -> tuple[int, float]:
    """Return the sample rate and the clip's length in seconds. Checks the file and the time range without decoding."""
    with _open_audio(clip) as file:
        # libsndfile reads a truncated WAV file without an error, and reports the mismatch only in its log.
        sizes = re.search(r"^data : (\d+) \(should be (\d+)\)", file.extra_info, re.MULTILINE)
        if sizes and int(sizes[2]) < int(sizes[1]) < STREAMED_WAV_BYTES:
            raise create_clip_error(clip, f"is truncated: it has {sizes[2]} of {sizes[1]} bytes of audio")
        start, stop = _get_sample_range(clip, file)
        return file.samplerate, (stop - start) / file.samplerate


def read_samples(clip: Clip, sample_rate: int) -> Samples:
    """Return the mean of the clip's channels at `sample_rate`."""
    with _open_audio(clip) as file:
        start, stop = _get_sample_range(clip, file)
        preroll = min(start, MP3_PREROLL_SECONDS * file.samplerate) if file.format == "MP3" else 0
        if start > preroll:
            file.seek(start - preroll)
        samples: Samples = file.read(preroll + stop - start, dtype="float32", always_2d=True)[preroll:].mean(axis=1)
        file_rate = file.samplerate
    # The length of an MP3 file without a length header is an estimate.
    if len(samples) < max(1, stop - start - END_OVERSHOOT_SECONDS * file_rate):
        raise create_clip_error(clip, f"is truncated: {len(samples)} of {stop - start} samples could be decoded")
    if not np.isfinite(samples).all():
        raise create_clip_error(clip, "has a NaN or infinite sample")
    return samples if file_rate == sample_rate else soxr.resample(samples, file_rate, sample_rate)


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
