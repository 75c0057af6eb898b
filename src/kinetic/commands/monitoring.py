"""`kinetic status`, `audit`, `monitor` and `dashboard`."""

import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from kinetic.commands.training import JsonOption, RunArgument
from kinetic.errors import StoreUnavailableError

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

        from kinetic.monitor.terminal import render_status

        console = Console()
        console.print(render_status(api.get_status(run, with_rates=True), console.width))


def audit_command(
    run: RunArgument,
    records_file: Annotated[Path | None, Option("--records", help="Export the step records as JSON Lines.")] = None,
    is_json: JsonOption = False,
) -> None:
    """Check P1 to P5 against the saved step records. Exit with 1 on a violation, or 3 if records are missing."""
    from kinetic import api
    from kinetic.monitor.terminal import describe_audit

    report = api.audit_run(run, records_file)
    if is_json:
        _print_json(report)
    else:
        typer.echo(describe_audit(report))
    if not report.is_verified:
        raise typer.Exit(_VIOLATION_EXIT_CODE if report.violation_count else _UNVERIFIED_EXIT_CODE)


def _print_json(value: object) -> None:
    import msgspec

    typer.echo(msgspec.json.encode(value))


def _watch_status(location: Path, *, is_json: bool) -> None:
    from rich.console import Console
    from rich.live import Live
    from rich.text import Text

    from kinetic.monitor.observer import Observer
    from kinetic.monitor.terminal import render_status
    from kinetic.runtime.run import Run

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
