"""`kinetic credentials`, `worker`, `stop`, `resume` and `recover`."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from kinetic.commands.training import FromOption, RunArgument
from kinetic.text import escape_text

JobArgument = Annotated[Path, Argument(metavar="JOB.toml", help="A job file that sets cluster.store.")]


def credentials_command(directory: Annotated[Path, Argument(help="A new directory.")]) -> None:
    """Create the TLS credentials that all machines of one job share."""
    from kinetic import api

    api.create_credentials(directory)
    typer.echo(f"Copy {directory} to every machine, and set cluster.credentials to its path.")


def worker_command(
    job_file: JobArgument,
    data_directory: Annotated[Path, Option("--data-dir", help="For saved versions; best on a local disk.")],
    process_count: Annotated[int, Option("--processes", min=1, max=1024, help="Replicas on this machine.")] = 1,
    stage: Annotated[int | None, Option(help="Serve only this stage.", show_default="any free slot")] = None,
    from_checkpoint: FromOption = None,
    port: Annotated[int, Option(min=0, max=64511, help="The first process's port.", show_default="any")] = 0,
    advertised_host: Annotated[
        str | None, Option("--advertise", help="The address for peers.", show_default="the one that reaches the store")
    ] = None,
    failure_domain: Annotated[
        str | None, Option(help="Durable copies go to distinct domains.", show_default="this machine")
    ] = None,
    zone: Annotated[
        str | None, Option(envvar="KINETIC_ZONE", help="Such as a data center. Each stage stays within one zone.")
    ] = None,
) -> None:
    """Run this machine's workers of a cluster's job."""
    from kinetic import api
    from kinetic.worker.launcher import DepartureInterrupt

    try:
        api.run_workers(
            job_file,
            data_directory,
            process_count=process_count,
            stage=stage,
            from_checkpoint=from_checkpoint,
            port=port,
            advertised_host=advertised_host,
            failure_domain=failure_domain,
            zone=zone,
        )
    except DepartureInterrupt:
        typer.echo("The workers have left the job.", err=True)


def stop_command(run: RunArgument) -> None:
    """Make every worker save its steps and exit."""
    from kinetic import api

    api.stop_run(run)


def resume_command(job_file: JobArgument) -> None:
    """Clear a cluster job's stop or failure and adopt changed settings. Then start the workers again."""
    from kinetic import api

    api.resume_run(job_file)


def recover_command(
    run: RunArgument,
    accept_loss: Annotated[
        bool, Option("--accept-loss", help="Continue without the disks that it waits for. Saved steps may be lost.")
    ] = False,
    force: Annotated[bool, Option("--force", help="Rebuild a cluster's store although it seems intact.")] = False,
) -> None:
    """Show what the rebuilding of a restored or lost store waits for. Exits 1 while it waits."""
    from kinetic import api

    report = api.recover_run(run, accept_loss=accept_loss, force=force)
    typer.echo(escape_text(report.describe_state()))
    raise typer.Exit(0 if report.is_recovered else 1)
