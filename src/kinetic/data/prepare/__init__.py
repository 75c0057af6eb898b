"""Turn a manifest of audio clips into normalized log-mel shards."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from kinetic.data.metadata import METADATA_NAME, FeatureExtraction, Metadata
from kinetic.data.prepare.audio import LogMelExtractor
from kinetic.data.prepare.clips import Clip, ClipHeader, LabelType, Manifest
from kinetic.data.prepare.decoding import read_header
from kinetic.data.prepare.executor import ClipExecutor, open_executor
from kinetic.data.prepare.extraction import SHARD_NAME, ClipExtractor, write_shard
from kinetic.data.prepare.invalid_clips import REPORT_NAME, InvalidClips
from kinetic.data.prepare.labels import LabelEncoder, TokenUnit, infer_label_type
from kinetic.data.prepare.manifests.formats import read_manifest
from kinetic.data.prepare.manifests.parsing import ReadOptions
from kinetic.data.prepare.splits import find_aliases, split_clips
from kinetic.data.prepare.writer import get_staging_path, normalize_features, stage_output
from kinetic.data.shards import SPLIT_NAMES, get_array_path
from kinetic.errors import ConfigError, DataError
from kinetic.paths import guard_paths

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
    invalid_clips_max: Annotated[int, Meta(ge=0)] | None = None


@dataclass(frozen=True, slots=True)
class PrepareSummary:
    metadata: Metadata
    label_type: LabelType
    clip_counts: dict[str, int]  # by split, without augmented copies; `test` counts the clips that were left out
    skipped_clips: list[str]  # the manifest line and the cause of each invalid clip


@guard_paths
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
    options = ReadOptions(settings.label_column, Path(audio_directory) if audio_directory else None, settings.encoding)
    try:
        with stage_output(Path(output_directory)) as staging_directory:
            manifests = [read_manifest(Path(path), options) for path in filter(None, [manifest, validation_manifest])]
            messages = [message for item in manifests for message in item.invalid_rows]
            clip_count = sum(len(item.clips) for item in manifests)
            invalid_clips = InvalidClips(messages, clip_count + len(messages), settings.invalid_clips_max)
            invalid_clips.enforce_limit()
            with open_executor(settings.process_count, clip_count, show_progress, invalid_clips) as executor:
                return _write_dataset(staging_directory, manifests, settings, executor)
    except OSError as error:
        raise DataError(f"cannot write the data set to {output_directory}: {error}") from error


def _read_clip_header(_index: int, clip: Clip) -> ClipHeader:
    return read_header(clip)


def _select_label_type(manifests: list[Manifest]) -> LabelType:
    first, last = manifests[0], manifests[-1]
    if first.label_type != last.label_type:
        raise DataError(
            f"{first.clips[0].source} has its labels in {first.label_column}, "
            f"but {last.clips[0].source} has another label type in {last.label_column}"
        )
    return first.label_type or infer_label_type(first.clips, first.label_column)


def _write_dataset(
    staging_directory: Path, manifests: list[Manifest], settings: PrepareSettings, executor: ClipExecutor
) -> PrepareSummary:
    all_clips = [clip for manifest in manifests for clip in manifest.clips]
    headers = dict(executor.map_clips("Checking headers", _read_clip_header, all_clips))
    valid_clips = [[clip for clip in manifest.clips if clip in headers] for manifest in manifests]
    if not all(valid_clips):
        executor.invalid_clips.raise_error("a manifest has no valid clip")
    if lost_splits := {clip.split for clip in all_clips} - {clip.split for clip in headers}:
        executor.invalid_clips.raise_error(f"the {lost_splits.pop()} split has no valid clip")
    label_type = settings.label_type or _select_label_type(manifests)
    validation_clips = valid_clips[1] if len(manifests) > 1 else []
    splits = split_clips(
        valid_clips[0], validation_clips, settings.validation_fraction, settings.seed, find_aliases(headers)
    )
    clips = splits["train"] + splits["validation"]
    encoder = LabelEncoder(clips, label_type, settings.token_unit, allows_missing_names=settings.label_type == "class")
    context_frames = settings.context_frames
    if context_frames is None:
        context_frames = 0 if label_type == "transcript" else DEFAULT_CONTEXT_FRAMES
    _, common_rate = max((count, rate) for rate, count in Counter(headers[clip][0] for clip in clips).items())
    log_mel = LogMelExtractor(settings.sample_rate or min(common_rate, AUTOMATIC_SAMPLE_RATE_MAX), settings.mel_count)

    validation, train = (
        write_shard(
            get_staging_path(staging_directory, name),
            splits[name],
            [headers[clip][1] for clip in splits[name]],
            ClipExtractor(log_mel, encoder, context_frames, settings.seed, copy_count),
            executor,
        )
        for name, copy_count in (("validation", 0), ("train", settings.augmented_copies))
    )
    for name in executor.progress.track(SPLIT_NAMES, description="Normalizing"):
        features_path = get_array_path(get_staging_path(staging_directory, name), SHARD_NAME, "features")
        normalize_features(features_path, train.mean, train.deviation)

    metadata = Metadata(
        format_version=1,
        context_frames=context_frames,
        class_names=encoder.class_names,
        token_unit=settings.token_unit if label_type == "transcript" else None,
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
    if skipped_clips := executor.invalid_clips.messages:
        report = "".join(f"{message}\n" for message in skipped_clips)
        get_staging_path(staging_directory, REPORT_NAME).write_text(report, "utf-8", "backslashreplace")
    clip_counts = {"train": train.clip_count, "validation": validation.clip_count, "test": len(splits["test"])}
    return PrepareSummary(metadata, label_type, clip_counts, skipped_clips)
