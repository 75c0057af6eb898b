"""`kinetic train`, `checkpoint` and `evaluate`."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from kinetic.monitor.units import format_metrics

RunArgument = Annotated[Path, Argument(metavar="RUN", help="A run directory, or the job file of a cluster.")]
JsonOption = Annotated[bool, Option("--json", help="Print JSON.")]
FromOption = Annotated[str | None, Option("--from", help="A checkpoint, or its URL, from which a new run continues.")]
UploadOption = Annotated[
    str | None, Option("--upload", metavar="URL", help="Also copy the checkpoints to a prefix such as s3://bucket/run.")
]


def train_command(
    job_file: Annotated[Path | None, Argument(metavar="[JOB.toml]", help="Omit it for the built-in demo.")] = None,
    run_directory: Annotated[Path, Option("--run-dir", help="Holds all state. An existing run resumes.")] = Path(
        "runs/default"
    ),
    overrides: Annotated[
        list[str] | None, Option("--set", metavar="TABLE.KEY=VALUE", help="Override a setting.")
    ] = None,
    from_checkpoint: FromOption = None,
    upload_url: UploadOption = None,
) -> None:
    """Start and supervise every process of a job on this machine."""
    from kinetic import api
    from kinetic.monitor.outputs.progress import ProgressDisplay

    try:
        with ProgressDisplay() as display:
            checkpoint = api.train_model(
                job_file,
                run_directory,
                overrides=overrides or (),
                from_checkpoint=from_checkpoint,
                upload_url=upload_url,
                on_start=display.print_summary,
                on_update=display.show_update,
            )
    except KeyboardInterrupt:
        typer.echo(f"Stopped. The saved steps are in {run_directory}; run the same command to resume.", err=True)
        raise
    print_result(checkpoint)


def print_result(checkpoint: Path) -> None:
    from kinetic.backends.pytorch.losses.skipped_clips import read_skipped_clips
    from kinetic.training.scores import BEST_NAME, FINAL_NAME, read_metrics

    if notice := read_skipped_clips(checkpoint).describe_clips():
        typer.echo(f"Warning: {notice}", err=True)
    best = checkpoint.with_name(BEST_NAME)
    if best.is_symlink() and best.resolve() != checkpoint.resolve():
        typer.echo(f"Best checkpoint: {best} ({format_metrics(read_metrics(best))})")
    typer.echo(f"{'Final' if checkpoint.name == FINAL_NAME else 'Best'} checkpoint: {checkpoint}")
    typer.echo(f"Held-out {format_metrics(read_metrics(checkpoint))}")


def create_reason_printer() -> Callable[[str], None]:
    """Return an `on_wait` function that prints the reason whenever it changes."""
    previous_reason = None

    def print_reason(reason: str) -> None:
        nonlocal previous_reason
        if reason != previous_reason:
            typer.echo(reason, err=True)
        previous_reason = reason

    return print_reason


def checkpoint_command(
    run: RunArgument,
    output_directory: Annotated[str, Option("--output", "-o", help="A new or empty directory, or a URL.")],
    is_final: Annotated[bool, Option("--final", help="Wait for the end of the job and export its result.")] = False,
    timeout_seconds: Annotated[float | None, Option("--timeout", help="Give up after this many seconds.")] = None,
) -> None:
    """Request, await and export a consistent checkpoint."""
    from kinetic import api

    api.export_checkpoint(
        run, output_directory, is_final=is_final, timeout_seconds=timeout_seconds, on_wait=create_reason_printer()
    )
    typer.echo(f"Checkpoint: {output_directory}")


def evaluate_command(
    checkpoint: Annotated[str, Argument(help="A checkpoint directory, or its URL.")],
    data_directory: Annotated[Path | None, Option("--data", help="Shards.", show_default="the job's data")] = None,
    job_file: Annotated[
        Path | None, Option("--job", help="A job file that names the checkpoint's factories and their arguments.")
    ] = None,
    overrides: Annotated[
        list[str] | None, Option("--set", metavar="TABLE.KEY=VALUE", help="Name a factory or an argument, as in train.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Print a checkpoint's held-out loss and accuracy."""
    from kinetic import api

    metrics = api.evaluate_checkpoint(checkpoint, data_directory, job=job_file, overrides=overrides or ())
    typer.echo(json.dumps(metrics) if is_json else f"Held-out {format_metrics(metrics)}")
