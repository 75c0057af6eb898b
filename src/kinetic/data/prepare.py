"""Turn a manifest of audio clips into normalized log-mel shards."""

import hashlib
import itertools
import os
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
import numpy as np
import psutil
from msgspec import Meta, Struct
from numpy.typing import NDArray
from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress
from threadpoolctl import threadpool_limits

from kinetic.data.audio import LogMelExtractor, augment_samples, read_sample_rate, read_samples
from kinetic.data.clips import Clip, LabelType
from kinetic.data.labels import LabelEncoder, TokenUnit
from kinetic.data.manifests import read_manifest
from kinetic.data.metadata import METADATA_NAME, FeatureExtraction, Metadata
from kinetic.data.shards import get_array_path
from kinetic.data.splits import split_clips
from kinetic.data.writer import ArrayWriter, get_staging_path, normalize_features, stage_output
from kinetic.errors import ConfigError, DataError

AUTOMATIC_SAMPLE_RATE_MAX = 16000
DEFAULT_CONTEXT_FRAMES = 5
DEVIATION_MIN = 1e-3  # of a mel band; keeps a constant band finite
REPORTED_ERRORS_MAX = 10
SHARD_NAME = "0000"  # one shard for each split: a random read then needs a single gather

Result = TypeVar("Result")


class PrepareSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The options of `kinetic prepare`, which docs/data.md describes."""

    label_column: str | None = None
    label_type: LabelType | None = None
    token_unit: TokenUnit = "characters"
    encoding: str = "utf-8-sig"
    validation_fraction: Annotated[float, Meta(gt=0, lt=1)] = 0.1
    sample_rate: Annotated[int, Meta(ge=4000, le=96000)] | None = None
    mel_count: Annotated[int, Meta(ge=1, le=512)] = 40
    context_frames: Annotated[int, Meta(ge=0, le=100)] | None = None
    # Off by default: each copy adds the size of the training split. Turn it on for a corpus of a few hours or less,
    # where it lowers the held-out loss (journal/data-preparation.md).
    augmented_copies: Annotated[int, Meta(ge=0, le=1000)] = 0
    seed: Annotated[int, Meta(ge=0)] = 0
    thread_count: Annotated[int, Meta(ge=1, le=1024)] | None = None


@dataclass(frozen=True, slots=True)
class PrepareSummary:
    metadata: Metadata
    label_type: LabelType
    clip_counts: dict[str, int]  # by split, without augmented copies; `test` counts the clips that were left out


def prepare_shards(
    manifest: str | Path,
    output_directory: str | Path,
    settings: PrepareSettings | None = None,
    *,
    validation_manifest: str | Path | None = None,
    audio_directory: str | Path | None = None,
    show_progress: bool = False,
) -> PrepareSummary:
    """Write `train/`, `validation/` and `metadata.json` to `output_directory`, which must be absent or empty."""
    try:
        settings = msgspec.convert(msgspec.structs.asdict(settings or PrepareSettings()), PrepareSettings)
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid prepare option: {error}") from error
    try:
        with stage_output(Path(output_directory)) as staging_directory:
            manifests = [
                read_manifest(
                    Path(path),
                    label_column=settings.label_column,
                    audio_directory=Path(audio_directory) if audio_directory else None,
                    encoding=settings.encoding,
                )
                for path in ([manifest, validation_manifest] if validation_manifest else [manifest])
            ]
            label_type = settings.label_type or manifests[0].label_type
            if settings.label_type is None and manifests[-1].label_type != label_type:
                raise DataError(
                    f"{manifest} has label type {label_type}, but {validation_manifest} has {manifests[-1].label_type}"
                )
            validation_clips = manifests[1].clips if validation_manifest else []
            splits = split_clips(manifests[0].clips, validation_clips, settings.validation_fraction, settings.seed)
            metadata = _write_dataset(staging_directory, splits, label_type, settings, show_progress)
    except OSError as error:
        raise DataError(f"cannot write the data set to {output_directory}: {error}") from error
    return PrepareSummary(metadata, label_type, {name: len(clips) for name, clips in splits.items()})


class _ClipExecutor:
    """Runs a function on clips in threads. Decoding, resampling and the FFT release the interpreter lock."""

    def __init__(self, thread_count: int | None, progress: Progress) -> None:
        core_count = len(psutil.Process().cpu_affinity()) if psutil.LINUX else os.cpu_count()
        self._thread_count = thread_count or core_count or 1
        self._progress = progress

    def map_clips(
        self, description: str, function: Callable[[int, Clip], Result], clips: Sequence[Clip]
    ) -> Iterator[Result]:
        """Yield `function(index, clip)` in order; then raise one error that lists the invalid clips, if any."""
        task = self._progress.add_task(description, total=len(clips))
        errors: list[str] = []
        with ThreadPoolExecutor(self._thread_count) as executor:
            submissions = (executor.submit(function, index, clip) for index, clip in enumerate(clips))
            pending: deque[Future[Result]] = deque(itertools.islice(submissions, 4 * self._thread_count))
            while pending and len(errors) < REPORTED_ERRORS_MAX:
                try:
                    yield pending.popleft().result()
                except DataError as error:
                    errors.append(str(error))
                pending.extend(itertools.islice(submissions, 1))
                self._progress.advance(task)
        if errors:
            raise DataError("\n".join([*errors, "the remaining clips were not checked"] if pending else errors))


class _SplitWriter:
    def __init__(self, executor: _ClipExecutor, extractor: LogMelExtractor, encoder: LabelEncoder, seed: int) -> None:
        self._executor, self._extractor, self._encoder, self._seed = executor, extractor, encoder, seed
        self.digest = hashlib.sha256()

    def write_split(
        self, directory: Path, clips: Sequence[Clip], copy_count: int
    ) -> tuple[int, NDArray[np.float32], NDArray[np.float32]]:
        """Write features that are not yet normalized; return their frame count, mean and standard deviation."""
        directory.mkdir()
        lengths, label_lengths = [], []
        sums, square_sums = np.zeros(1), np.zeros(1)
        with (
            get_array_path(directory, SHARD_NAME, "features").open("wb") as features_file,
            get_array_path(directory, SHARD_NAME, "labels").open("wb") as labels_file,
        ):
            features_writer, labels_writer = ArrayWriter(features_file), ArrayWriter(labels_file)
            results = self._executor.map_clips(
                f"Extracting {directory.stem}", lambda index, clip: self._extract_clip(index, clip, copy_count), clips
            )
            for features, labels in itertools.chain.from_iterable(results):
                features_writer.append_rows(features)
                labels_writer.append_rows(labels)
                lengths.append(len(features))
                label_lengths.append(len(labels))
                sums = sums + features.sum(axis=0, dtype=np.float64)
                square_sums = square_sums + np.square(features, dtype=np.float64).sum(axis=0)
                self.digest.update(features.tobytes() + labels.tobytes())
            features_writer.finish_header()
            labels_writer.finish_header()
        np.save(get_array_path(directory, SHARD_NAME, "lengths"), np.array(lengths, np.int32))
        if self._encoder.label_type == "transcript":
            np.save(get_array_path(directory, SHARD_NAME, "label_lengths"), np.array(label_lengths, np.int32))
        mean = sums / features_writer.row_count
        deviation = np.sqrt(np.maximum(square_sums / features_writer.row_count - mean**2, DEVIATION_MIN**2))
        return features_writer.row_count, mean.astype(np.float32), deviation.astype(np.float32)

    def _extract_clip(self, index: int, clip: Clip, copy_count: int) -> list[tuple[NDArray[Any], NDArray[Any]]]:
        samples = read_samples(clip, self._extractor.sample_rate)
        label = self._encoder.encode_label(clip)
        copies = [self._extractor.compute_frames(samples)]
        self._encoder.validate_frame_count(clip, label, len(copies[0]))
        if copy_count:
            generator = np.random.default_rng([self._seed, index])
            minimum_count = self._extractor.count_samples(self._encoder.count_required_frames(label))
            for _ in range(copy_count):
                copies.append(self._extractor.compute_frames(augment_samples(samples, generator, minimum_count)))
        return [(features, self._encoder.align_label(label, len(features))) for features in copies]


def _write_dataset(
    staging_directory: Path,
    splits: dict[str, list[Clip]],
    label_type: LabelType,
    settings: PrepareSettings,
    show_progress: bool,
) -> Metadata:
    clips = splits["train"] + splits["validation"]
    encoder = LabelEncoder(clips, label_type, settings.token_unit)
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=Console(stderr=True), disable=not show_progress) as progress, threadpool_limits(1):
        executor = _ClipExecutor(settings.thread_count, progress)
        rates = Counter(executor.map_clips("Checking headers", lambda _, clip: read_sample_rate(clip), clips))
        common_rate = max(rates, key=lambda rate: (rates[rate], rate))
        extractor = LogMelExtractor(
            settings.sample_rate or min(common_rate, AUTOMATIC_SAMPLE_RATE_MAX), settings.mel_count
        )
        writer = _SplitWriter(executor, extractor, encoder, settings.seed)
        directories = {name: get_staging_path(staging_directory, name) for name in ("train", "validation")}
        validation_frames, _, _ = writer.write_split(directories["validation"], splits["validation"], 0)
        train_frames, mean, deviation = writer.write_split(
            directories["train"], splits["train"], settings.augmented_copies
        )
        for directory in progress.track(directories.values(), description="Normalizing"):
            normalize_features(get_array_path(directory, SHARD_NAME, "features"), mean, deviation)

    default_context = 0 if label_type == "transcript" else DEFAULT_CONTEXT_FRAMES
    metadata = Metadata(
        format_version=1,
        context_frames=default_context if settings.context_frames is None else settings.context_frames,
        class_names=encoder.class_names,
        frame_counts={"train": train_frames, "validation": validation_frames},
        content_digest=writer.digest.hexdigest(),
        extraction=FeatureExtraction(
            sample_rate=extractor.sample_rate,
            mel_count=settings.mel_count,
            window_samples=extractor.window_samples,
            hop_samples=extractor.hop_samples,
            mean=mean.tolist(),
            deviation=deviation.tolist(),
        ),
    )
    get_staging_path(staging_directory, METADATA_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(metadata)))
    return metadata
