"""Turn a manifest of audio clips into normalized log-mel shards."""

from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from kinetic.data.audio import LogMelExtractor, read_header
from kinetic.data.clips import Clip, LabelType
from kinetic.data.executor import open_executor
from kinetic.data.extraction import SHARD_NAME, ClipExtractor, write_shard
from kinetic.data.labels import LabelEncoder, TokenUnit
from kinetic.data.manifests import read_manifest
from kinetic.data.metadata import METADATA_NAME, FeatureExtraction, Metadata
from kinetic.data.shards import SPLIT_NAMES, get_array_path
from kinetic.data.splits import split_clips
from kinetic.data.writer import get_staging_path, normalize_features, stage_output
from kinetic.errors import ConfigError, DataError

AUTOMATIC_SAMPLE_RATE_MAX = 16000
DEFAULT_CONTEXT_FRAMES = 5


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
    # Prevents overfitting: held-out loss 0.92 against 1.15 after 140 epochs of spoken digits. Off by default because
    # it raised the loss of a short run and multiplies the size. Turn it on for many passes over a small corpus
    # (journal/data-preparation.md).
    augmented_copies: Annotated[int, Meta(ge=0, le=1000)] = 0
    seed: Annotated[int, Meta(ge=0)] = 0
    process_count: Annotated[int, Meta(ge=1, le=1024)] | None = None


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


def _read_clip_header(_index: int, clip: Clip) -> tuple[int, float]:
    return read_header(clip)


def _write_dataset(
    staging_directory: Path,
    splits: dict[str, list[Clip]],
    label_type: LabelType,
    settings: PrepareSettings,
    show_progress: bool,
) -> Metadata:
    clips, train_count = splits["train"] + splits["validation"], len(splits["train"])
    encoder = LabelEncoder(clips, label_type, settings.token_unit)
    context_frames = settings.context_frames
    if context_frames is None:
        context_frames = 0 if label_type == "transcript" else DEFAULT_CONTEXT_FRAMES
    train_directory, validation_directory = (get_staging_path(staging_directory, name) for name in SPLIT_NAMES)

    with open_executor(settings.process_count, len(clips), show_progress) as executor:
        rates, seconds = zip(*executor.map_clips("Checking headers", _read_clip_header, clips), strict=True)
        _, common_rate = max((count, rate) for rate, count in Counter(rates).items())
        log_mel = LogMelExtractor(
            settings.sample_rate or min(common_rate, AUTOMATIC_SAMPLE_RATE_MAX), settings.mel_count
        )
        extractor = ClipExtractor(log_mel, encoder, context_frames, settings.seed)
        validation = write_shard(validation_directory, splits["validation"], seconds[train_count:], extractor, executor)
        extractor = replace(extractor, augmented_copies=settings.augmented_copies)
        train = write_shard(train_directory, splits["train"], seconds[:train_count], extractor, executor)
        for directory in executor.progress.track([validation_directory, train_directory], description="Normalizing"):
            normalize_features(get_array_path(directory, SHARD_NAME, "features"), train.mean, train.deviation)

    metadata = Metadata(
        format_version=1,
        context_frames=context_frames,
        class_names=encoder.class_names,
        frame_counts={"train": train.frame_count, "validation": validation.frame_count},
        content_digest=train.digest,
        extraction=FeatureExtraction(
            sample_rate=log_mel.sample_rate,
            mel_count=settings.mel_count,
            window_samples=log_mel.window_samples,
            hop_samples=log_mel.hop_samples,
            mean=train.mean.tolist(),
            deviation=train.deviation.tolist(),
        ),
    )
    get_staging_path(staging_directory, METADATA_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(metadata)))
    return metadata
