"""Renders the status and the audit report for a terminal. All text is literal, never markup."""

import math
from collections.abc import Sequence

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from kinetic.monitor.audit.report import AuditReport
from kinetic.monitor.outputs.reasons import list_reasons, name_stages
from kinetic.monitor.status.schema import RunStatus, StageStatus
from kinetic.monitor.status.summary import describe_loss, describe_lost_time
from kinetic.monitor.units import format_bytes, format_duration
from kinetic.text import escape_text

_STATE_STYLES = {"running": "green", "complete": "green", "waiting": "green"}
_STATE_STYLES |= dict.fromkeys(("starting", "standby", "handover"), "cyan")
_STATE_STYLES |= dict.fromkeys(
    ("paused", "stopped", "slow", "stranded", "missing", "overdue", "lagging", "shedding", "backlog"), "yellow"
)
_COLUMNS = ("stage", "state", "step", "mb/s", "stale", "buffer", "queue", "busy", "trust", "up")
_TABLE_WIDTH = 76
_REASON_LINES_MAX = 4
_PROMISES = {
    "P1": "each update saved once",
    "P2": "each true gradient fed back once, with saved versions",
    "P3": "staleness within K",
    "P4": "buffers bounded, nothing dropped",
    "P5": "checkpoints consistent",
}


def render_status(status: RunStatus, width: int, height: int | None = None) -> RenderableType:
    """With `height`, fit one screen: stages go side by side, and then into a heat map above the most relevant rows."""
    reasons = [Text(escape_text(text), _get_style(state)) for state, text in list_reasons(status)]
    if height and len(reasons) > _REASON_LINES_MAX:
        reasons[_REASON_LINES_MAX - 1 :] = [Text(f"and {len(reasons) - _REASON_LINES_MAX + 1} more reasons")]
    lines = [*_summarize_run(status), *reasons, Text()]
    stages = status.stages
    if height is None:
        return Group(*lines, _create_table(status, stages))
    row_count = height - 2 - sum(max(1, math.ceil(1.1 * len(line) / width)) for line in lines)
    table_count = max(1, width // _TABLE_WIDTH)
    if len(stages) > row_count * table_count:
        heat_map = _draw_heat_map(status, width)
        lines += heat_map
        row_count = max(1, row_count - len(heat_map))
        center = status.bottleneck_stage or 0
        ranked = sorted(stages, key=lambda stage: (stage.stage_at_fault != stage.stage, abs(stage.stage - center)))
        stages = sorted(ranked[: row_count * table_count], key=lambda stage: stage.stage)
    row_count = math.ceil(len(stages) / math.ceil(len(stages) / row_count))
    grid = Table.grid(padding=(0, 3))
    grid.add_row(*(_create_table(status, stages[i : i + row_count]) for i in range(0, len(stages), row_count)))
    return Group(*lines, grid)


def describe_audit(report: AuditReport) -> str:
    record_count = sum(stage.record_count for stage in report.stages)
    lines = [
        f"Run {report.run_id} ({'complete' if report.is_complete else 'not complete'}): {len(report.stages)} stages, "
        f"{record_count:,} step records, checkpoints: {report.checkpoint_count}",
        f"Peak staleness {max(stage.peak_staleness_steps for stage in report.stages)} steps, "
        f"peak buffer {format_bytes(max(stage.peak_buffer_bytes for stage in report.stages))}",
    ]
    for promise, title in _PROMISES.items():
        violations = [finding for finding in report.violations if finding.promise == promise]
        unverified = [finding for finding in report.unverified_checks if finding.promise == promise]
        is_partial = unverified or (report.unverified_ranges and promise != "P5")
        lines.append(f"{promise} {'VIOLATED' if violations else 'partial ' if is_partial else 'ok      '} {title}")
        lines += [
            f"    {'' if finding.stage is None else f'stage {finding.stage}: '}{finding.message}"
            for finding in violations + unverified
        ]
    lines += [
        f"Unverified: stage {steps.stage} from step {steps.after_step} to step {steps.last_step} "
        "(the records are deleted, damaged or on unreachable disks)"
        for steps in report.unverified_ranges
    ]
    if report.damaged_block_count:
        lines.append(f"Damaged copies of record blocks that were skipped: {report.damaged_block_count}")
    suffix = "" if report.is_verified or report.violation_count else " in the part that could be verified"
    return "\n".join([*lines, f"Violations: {report.violation_count:,}{suffix}"])


def _get_style(state: str) -> str:
    return _STATE_STYLES.get(state, "bold red")


def _format_replica_counts(status: RunStatus) -> str:
    counts = sorted({stage.expected_replica_count or status.replica_count for stage in status.stages})
    return f"{counts[0]}-{counts[-1]}" if len(counts) > 1 else str(counts[0])


def _summarize_run(status: RunStatus) -> list[Text]:
    bound = "" if status.is_store_trusted else "at least "
    figures = [
        f"{bound}{status.saved_microbatches:,} of {status.total_microbatches:,} microbatches saved",
        *([f"{status.microbatches_per_second:,.0f}/s"] if status.microbatches_per_second is not None else []),
        *([f"loss {status.loss:.4f}"] if status.loss is not None else []),
        *([f"{format_duration(status.remaining_seconds)} left"] if status.remaining_seconds else []),
    ]
    limits = [
        f"{len(status.stages)} x {_format_replica_counts(status)} {status.rule}",
        f"K={status.max_staleness_steps}",
        f"buffer {format_bytes(status.buffer_bytes_max)}",
        *([f"spares {len(status.spares)}"] if status.spares else []),
    ]
    if status.round_trip_p50_ms is not None:
        limits.append(f"round trip p50 {status.round_trip_p50_ms:,.0f} p99 {status.round_trip_p99_ms:,.0f} ms")
    lines = [Text.assemble((status.state, _get_style(status.state)), ": ", ", ".join(figures)), Text(", ".join(limits))]
    if status.loss_excess:
        lines.insert(1, Text(f"Warning: {describe_loss(status)}", "bold red"))
    if status.reason not in (None, f"stage {status.bottleneck_stage} {status.bottleneck_reason}"):
        lines.append(Text(escape_text(str(status.reason)), _get_style(status.state)))
    if status.bottleneck_stage is not None:
        lines.append(
            Text(escape_text(f"Bottleneck: stage {status.bottleneck_stage} {status.bottleneck_reason}"), "bold")
        )
    if lost_time := describe_lost_time(status):
        lines.append(Text(escape_text(lost_time)))
    if status.checkpoint_pending_stages:
        lines.append(Text(f"A checkpoint is pending at {name_stages(status.checkpoint_pending_stages).lower()}"))
    return lines


def _draw_heat_map(status: RunStatus, width: int) -> list[Text]:
    """Draw one character for each stage, or for each few stages of a chain that is longer than the line."""
    group_size = math.ceil(len(status.stages) / max(10, width - 8))
    groups = [status.stages[index : index + group_size] for index in range(0, len(status.stages), group_size)]

    def draw_bars(label: str, field: str, limit: float) -> Text:
        line = Text(f"{label:7}")
        for group in groups:
            fraction = min(1.0, max(getattr(stage, field) for stage in group) / limit)
            worst = max(group, key=lambda stage: (stage.state == "unresponsive", stage.state != "running"))
            line.append("▁▂▃▄▅▆▇█"[round(7 * fraction)], _get_style(worst.state))
        return line

    axis = "".join(f"{group[0].stage:<10}" for group in groups[::10])
    return [
        Text(f"{'stage':7}{axis}"[:width].rstrip(), "bold"),
        draw_bars("stale", "staleness_steps", status.max_staleness_steps),
        draw_bars("buffer", "buffer_bytes", status.buffer_bytes_max),
        draw_bars("queue", "waiting_batches", max(32, *(stage.waiting_batches for stage in status.stages))),
        Text(),
    ]


def _create_table(status: RunStatus, stages: Sequence[StageStatus]) -> Table:
    table = Table(box=None, pad_edge=False, padding=(0, 0, 0, 1))
    for name in _COLUMNS:
        table.add_column(name, justify="left" if name == "state" else "right", no_wrap=True)
    for stage in stages:
        state: str = "waiting" if stage.is_awaiting_input else stage.state
        if stage.is_handing_over:
            state = "handover"
        elif state in ("running", "waiting") and stage.is_lagging:
            state = "shedding" if stage.is_shedding else "lagging"
        own_count = sum(not replica.is_standby for replica in stage.replicas)
        table.add_row(
            str(stage.stage),
            Text(state, _get_style(state)),
            str(stage.step),
            "-" if stage.microbatches_per_second is None else f"{stage.microbatches_per_second:.0f}",
            str(stage.staleness_steps),
            f"{stage.buffer_bytes / status.buffer_bytes_max:.0%}",
            str(stage.waiting_batches),
            f"{stage.utilization:.0%}",
            f"{stage.metrics['trust']:.2f}" if "trust" in stage.metrics else "-",
            f"{own_count}/{max(stage.expected_replica_count, own_count + stage.missing_replica_count)}",
            style="bold" if stage.stage == status.bottleneck_stage else None,
        )
    return table
