"""The `kinetic` command."""

import os
import signal
import sys
from importlib.metadata import version
from typing import Annotated

import typer

from kinetic.commands import cluster, monitoring, planning, prepare, training
from kinetic.errors import KineticError
from kinetic.interrupts import install_interrupt_handlers
from kinetic.streams import ignore_write_errors
from kinetic.text import escape_text
from kinetic.worker.forks import isolate_forks

_INTERRUPTED_EXIT_CODE = 130


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"kinetic {version('kinetic-trainer')}")
        raise typer.Exit


app = typer.Typer(
    help="Train deep chain models on unreliable clusters.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("train")(training.train_command)
app.command("status")(monitoring.status_command)
app.command("audit")(monitoring.audit_command)
app.command("trace")(monitoring.trace_command)
app.command("dashboard")(monitoring.dashboard_command)
app.command("checkpoint")(training.checkpoint_command)
app.command("evaluate")(training.evaluate_command)
app.command("prepare")(prepare.prepare_command)
app.command("plan")(planning.plan_command)
app.command("credentials")(cluster.credentials_command)
app.command("worker")(cluster.worker_command)
app.command("monitor")(monitoring.monitor_command)
app.command("stop")(cluster.stop_command)
app.command("resume")(cluster.resume_command)
app.command("recover")(cluster.recover_command)


@app.callback()
def _accept_global_options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    pass


def main() -> None:
    if sys.stderr:
        sys.stderr = ignore_write_errors(sys.stderr)
    if sys.stdout and sys.argv[1:2] in (["train"], ["monitor"]):  # Their result is a checkpoint, not their output.
        sys.stdout = ignore_write_errors(sys.stdout)
    # Threads that spin at each barrier make an evaluation many times slower on a machine that is in use.
    os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    install_interrupt_handlers()  # SIGTERM is like Ctrl-C: save and stop
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is inherited as ignored, every child seems to exit with 0.
    isolate_forks()
    try:
        app()
    except (KineticError, OSError) as error:
        print(f"Error: {escape_text(str(error))}", file=sys.stderr)
        sys.exit(1)
    finally:  # An interrupt of the wait for a thread would finalize the interpreter under it, which aborts.
        signal.setitimer(signal.ITIMER_REAL, 0)
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: os._exit(_INTERRUPTED_EXIT_CODE))
