"""The output of `kinetic train` and `kinetic monitor`: a start-up summary, progress and events."""

import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from kinetic.job.run import Run
from kinetic.job.user_process import call_user_code, limit_user_code
from kinetic.monitor.audit.footprint import Footprint, measure_footprints
from kinetic.monitor.outputs.log import Entry
from kinetic.monitor.outputs.reasons import awaits_handover
from kinetic.monitor.status.schema import RunStatus
from kinetic.monitor.status.summary import describe_lost_time
from kinetic.monitor.units import format_bytes, format_duration
from kinetic.protocol.plan import Plan
from kinetic.text import escape_text

_PLAIN_LINE_SECONDS = 5.0


def describe_binding_limit(plan: Plan, footprints: Sequence[Footprint]) -> str:
    """Say which limit first pauses the stages in front of one that is cut off."""
    if plan.rule == "backprop" or plan.stage_count == 1:
        return "Each step waits for its own gradients, so neither K nor the buffer binds."
    # Each replica holds its share of a step's batches, and the weights of every step in which it has a batch.
    share = plan.batches_per_step / plan.replica_count
    step_bytes = max(share * item.batch_bytes + min(1, share) * item.weights_bytes for item in footprints[:-1])
    buffer_steps = int(plan.buffer_bytes / step_bytes)
    first = "K" if plan.max_staleness_steps <= buffer_steps else "the buffer"
    lead_text = ""
    if plan.rule == "synthetic" and plan.lead_fraction_max:
        lead_steps = plan.get_staleness_limit(0)
        lead_text = f"The lead limit is {lead_steps:,} steps in an outage and {plan.get_lag_limit(0):,} before a slow "
        lead_text += "stage; the second falls as the job proceeds. "
        first = "the lead limit" if lead_steps < min(plan.max_staleness_steps, buffer_steps) else first
    return (
        f"{lead_text}K is {plan.max_staleness_steps:,} steps; a {format_bytes(plan.buffer_bytes)} buffer holds about "
        f"{buffer_steps:,} steps of {format_bytes(step_bytes)}: {first} binds first."
    )


def describe_progress(status: RunStatus, elapsed_seconds: float) -> str:
    rate = status.microbatches_per_second
    parts = [
        f"{format_duration(elapsed_seconds)} {100 * status.saved_microbatches // status.total_microbatches:3d}%",
        f"{status.saved_microbatches:,}/{status.total_microbatches:,} microbatches",
    ]
    if status.state not in ("running", "complete"):
        parts.append(status.state)
    elif rate is not None:
        parts.append(f"{rate:,.0f}/s")
    if status.loss is not None:
        parts.append(
            f"loss {status.loss:.4f}" + (f" (above its best, {status.best_loss:.4f})" if status.loss_excess else "")
        )
    if status.remaining_seconds:
        parts.append(f"{format_duration(status.remaining_seconds)} left")
    for state in ("paused", "unresponsive"):
        if count := sum(stage.state == state and not awaits_handover(status, stage) for stage in status.stages):
            parts.append(f"{count} {state}")
    return "  ".join(parts)


class ProgressDisplay:
    """Writes to stderr: a live line on a terminal, and otherwise a plain line every few seconds."""

    def __init__(self) -> None:
        self._console = Console(stderr=True, highlight=False, markup=False, emoji=False)
        self._live = Live(console=self._console, auto_refresh=False, redirect_stdout=False, redirect_stderr=False)
        self._started_at = self._printed_at = time.monotonic()
        self._lost_time: str | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()
        if self._lost_time:
            self._print_line(escape_text(self._lost_time))

    def print_summary(self, run: Run) -> None:
        plan, config = run.plan, run.config
        data_name = config.data.factory or config.data.path or "built-in generator"
        self._print_line(
            f"Run {run.location}: {plan.stage_count} stages x {plan.replica_count} "
            f"{'replica' if plan.replica_count == 1 else 'replicas'}, rule {plan.rule}, "
            f"{config.model.factory or f'dense chain of width {config.model.width}'}\n"
            f"Data: {data_name}, {plan.microbatch_count:,} microbatches, "
            f"{config.training.microbatches_per_step} a step"
        )
        # A worker reports an error or a hang in the user's model or data, with its stage.
        with suppress(Exception), limit_user_code(plan.failure_timeout_seconds):
            footprints = call_user_code(measure_footprints, run.job, run.import_paths, is_validated=True)
            self._print_line(describe_binding_limit(plan, footprints))

    def show_update(self, status: RunStatus, entries: list[Entry]) -> None:
        now, self._lost_time = time.monotonic(), describe_lost_time(status)
        for entry in entries:
            if entry.message and entry.message not in ("Run started", "Run complete"):
                seconds = max(0.0, now - self._started_at - (time.time() - entry.time))
                self._print_line(f"{format_duration(seconds)} {entry.message}")
        line = describe_progress(status, now - self._started_at)
        if self._console.is_interactive:
            bar_width = min(30, self._console.width - len(line) - 1)
            bar = ProgressBar(status.total_microbatches, status.saved_microbatches, bar_width)
            grid = Table.grid(padding=(0, 1))
            grid.add_row(*([bar] if bar_width >= 5 else []), Text(line, no_wrap=True))
            self._live.start()
            self._live.update(grid, refresh=True)
        elif status.is_complete or now - self._printed_at >= _PLAIN_LINE_SECONDS:
            self._printed_at = now
            self._print_line(line)

    def _print_line(self, text: str) -> None:
        self._console.print(text, soft_wrap=True)
