"""`kinetic prepare`."""

from pathlib import Path
from typing import Annotated, Literal

import typer
from typer import Argument, Option


def prepare_command(
    manifest: Annotated[Path, Argument(help="A CSV, TSV or JSON manifest, or a Kaldi or corpus directory.")],
    output_directory: Annotated[Path, Option("--output", "-o", help="A new or empty directory for the shards.")],
    validation_manifest: Annotated[Path | None, Option(help="A manifest of held-out clips.")] = None,
    validation_fraction: Annotated[float, Option(help="The share of clips to hold out if none are marked.")] = 0.1,
    audio_directory: Annotated[
        Path | None, Option(help="The base of relative audio paths.", show_default="the manifest's directory")
    ] = None,
    label_column: Annotated[str | None, Option(help="The column, JSON key or Kaldi file with the labels.")] = None,
    label_type: Annotated[
        Literal["class", "frames", "transcript", "regression"] | None,
        Option(help="How to read a label.", show_default="by column name"),
    ] = None,
    token_unit: Annotated[Literal["characters", "words"], Option(help="The tokens of a transcript.")] = "characters",
    encoding: Annotated[str, Option(help="The text encoding of the manifest.", show_default="UTF-8")] = "utf-8-sig",
    sample_rate: Annotated[
        int | None, Option(help="The rate in Hz to resample to.", show_default="the most common rate, at most 16000")
    ] = None,
    mel_count: Annotated[int, Option(help="Mel bands in a frame.")] = 40,
    context_frames: Annotated[
        int | None, Option(help="Neighbouring frames on each side.", show_default="5, or 0 for transcripts")
    ] = None,
    augmented_copies: Annotated[
        int, Option(help="Extra copies of each training clip, with random speed, gain and noise.")
    ] = 0,
    seed: Annotated[int, Option(help="The seed of the held-out share and the augmentation.")] = 0,
    process_count: Annotated[
        int | None, Option(help="Parallel processes.", show_default="up to one for each core")
    ] = None,
    invalid_clips_max: Annotated[
        int | None, Option(help="How many invalid clips may be skipped.", show_default="1%, or up to 10")
    ] = None,
) -> None:
    """Convert audio clips and their labels to log-mel shards."""
    from kinetic.data.prepare import PrepareSettings, prepare_shards
    from kinetic.data.prepare.invalid_clips import REPORT_NAME, format_messages

    settings = PrepareSettings(
        label_column=label_column,
        label_type=label_type,
        token_unit=token_unit,
        encoding=encoding,
        validation_fraction=validation_fraction,
        sample_rate=sample_rate,
        mel_count=mel_count,
        context_frames=context_frames,
        augmented_copies=augmented_copies,
        seed=seed,
        process_count=process_count,
        invalid_clips_max=invalid_clips_max,
    )
    summary = prepare_shards(
        manifest,
        output_directory,
        settings,
        validation_manifest=validation_manifest,
        audio_directory=audio_directory,
        show_progress=True,
    )
    metadata = summary.metadata
    if summary.skipped_clips:
        typer.echo(format_messages(summary.skipped_clips), err=True)
        typer.echo(f"skipped: {len(summary.skipped_clips):,} invalid clips, listed in {output_directory / REPORT_NAME}")
    for split, frame_count in metadata.frame_counts.items():
        copies = f" and {augmented_copies} augmented copies of each" if augmented_copies and split == "train" else ""
        typer.echo(f"{split}: {summary.clip_counts[split]:,} clips{copies}, {frame_count:,} frames")
    if summary.clip_counts["test"]:
        name = "marked validation or test" if validation_manifest else "test"
        typer.echo(f"{name}: {summary.clip_counts['test']:,} clips, not written")
    classes = f", {len(metadata.class_names)} classes" if metadata.class_names else ""
    feature_count = mel_count * (2 * metadata.context_frames + 1)
    typer.echo(f"Wrote {output_directory}: {feature_count} features a frame, label type {summary.label_type}{classes}")
