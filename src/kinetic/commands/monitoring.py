"""`kinetic status`, `audit`, `trace`, `monitor` and `dashboard`."""

import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from kinetic.commands.cluster import JobArgument
from kinetic.commands.training import JsonOption, RunArgument, UploadOption, create_reason_printer, print_result
from kinetic.errors import StoreUnavailableError
from kinetic.paths import guard_paths

_VIOLATION_EXIT_CODE = 1
_UNVERIFIED_EXIT_CODE = 3
_WATCH_SECONDS = 1.0


def status_command(
    run: RunArgument,
    is_json: JsonOption = False,
    is_watching: Annotated[bool, Option("--watch", help="Refresh every second until Ctrl-C.")] = False,
) -> None:
    """Show progress, the bottleneck, and why stages are paused."""
    from kinetic import api

    if is_watching:
        with suppress(KeyboardInterrupt):
            _watch_status(run, is_json=is_json)
    elif is_json:
        _print_json(api.get_status(run))
    else:
        from rich.console import Console

        from kinetic.monitor.outputs.terminal import render_status

        console = Console()
        console.print(render_status(api.get_status(run, with_rates=True), console.width))


def audit_command(
    run: RunArgument,
    records_file: Annotated[Path | None, Option("--records", help="Export the step records as JSON Lines.")] = None,
    is_json: JsonOption = False,
) -> None:
    """Check P1 to P5 against the saved step records. Exit with 1 on a violation, or 3 if records are missing."""
    from kinetic import api
    from kinetic.monitor.outputs.terminal import describe_audit

    report = api.audit_run(run, records_file)
    if is_json:
        _print_json(report)
    else:
        typer.echo(describe_audit(report))
    if not report.is_verified:
        raise typer.Exit(_VIOLATION_EXIT_CODE if report.violation_count else _UNVERIFIED_EXIT_CODE)


def trace_command(
    run: RunArgument,
    output_file: Annotated[Path, Option("--output", "-o", help="The file to write or replace.")] = Path("trace.json"),
    seconds: Annotated[float, Option(help="The length of the recording, up to 60.")] = 3.0,
) -> None:
    """Record all workers' passes, steps, waits, commits and transfers for Perfetto."""
    from kinetic import api

    report = api.trace_run(run, output_file, seconds=seconds)
    for name, reason in report.incomplete_workers.items():
        typer.echo(f"Incomplete: {name}: {reason}", err=True)
    typer.echo(
        f"Wrote {report.event_count:,} events of {report.worker_count} workers to {output_file}, with clocks within "
        f"{1000 * report.clock_error_seconds:.2f} ms. Open it at https://ui.perfetto.dev."
    )


def monitor_command(
    job_file: JobArgument,
    output_directory: Annotated[Path, Option("--output", "-o", help="For logs, TensorBoard events and checkpoints.")],
    upload_url: UploadOption = None,
) -> None:
    """Follow a cluster's job to its end: progress, held-out loss, periodic checkpoints and the final one."""
    from kinetic import api
    from kinetic.monitor.outputs.progress import ProgressDisplay

    try:
        with ProgressDisplay() as display:
            checkpoint = api.monitor_run(
                job_file,
                output_directory,
                upload_url=upload_url,
                on_start=display.print_summary,
                on_update=display.show_update,
                on_wait=create_reason_printer(),
            )
    except KeyboardInterrupt:
        typer.echo("The monitor has stopped. Training continues, without periodic checkpoints.", err=True)
        raise
    print_result(checkpoint)


def dashboard_command(
    run: RunArgument,
    host: Annotated[str, Option(help="The address to listen on. The page has no authentication.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="0 selects a free port.")] = 8470,
    allowed_hosts: Annotated[
        list[str] | None, Option("--allow-host", help="A host name that clients may use, besides localhost.")
    ] = None,
    log_directory: Annotated[
        Path | None, Option("--log-dir", help="The output of `kinetic monitor`.", show_default="the run directory")
    ] = None,
) -> None:
    """Serve a read-only web page, and Prometheus metrics at /metrics."""
    from kinetic import api

    with (
        suppress(KeyboardInterrupt),
        api.serve_dashboard(
            run, host=host, port=port, allowed_hosts=allowed_hosts or (), log_directory=log_directory
        ) as url,
    ):
        typer.echo(f"Dashboard: {url}\nPrometheus: {url}metrics")
        while True:
            time.sleep(_WATCH_SECONDS)


def _print_json(value: object) -> None:
    import msgspec

    typer.echo(msgspec.json.encode(value))


@guard_paths
def _watch_status(location: Path, *, is_json: bool) -> None:
    from rich.console import Console
    from rich.live import Live
    from rich.text import Text

    from kinetic.job.run import Run
    from kinetic.monitor.outputs.terminal import render_status
    from kinetic.monitor.status.observer import Observer

    console = Console(quiet=is_json)
    with Run(location) as run, Live(console=console, screen=True, auto_refresh=False, redirect_stdout=False) as live:
        observer = Observer(run)
        while True:
            try:
                status = observer.read_status()
            except StoreUnavailableError as error:
                live.update(Text(str(error), "bold red"), refresh=True)
                if is_json or not console.is_terminal:
                    typer.echo(str(error), err=True)
            else:
                if is_json:
                    _print_json(status)
                elif console.is_terminal:
                    live.update(render_status(status, console.width, console.height), refresh=True)
                else:
                    console.print(render_status(status, console.width), "")
            time.sleep(_WATCH_SECONDS)
