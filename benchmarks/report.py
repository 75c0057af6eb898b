"""The table and the plot of benchmark results."""

import math
import statistics
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
from matplotlib.figure import Figure

from benchmarks.schedules import build_schedule, compute_lost_machines
from benchmarks.trial import KINETIC_RULES, Result, Trial

# The function that selects the worst value, and the format. See `measure_result` and `compute_step_metrics`.
COLUMNS: dict[str, tuple[Callable[[Sequence[float]], float], str]] = {
    "target_s": (max, ".1f"),
    "ratio": (max, ".2f"),
    "duration_s": (max, ".1f"),
    "frames/s": (min, ".0f"),
    "pooled": (min, ".0%"),
    "loss": (max, ".4f"),
    "step_ms": (max, ".1f"),
    "slowest_ms": (max, ".0f"),
    "gap_s": (max, ".2f"),
    "stall_s": (max, ".2f"),
    "quorums": (max, ".0f"),
    "configure_s": (max, ".1f"),
}


def read_results(path: Path) -> list[Result]:
    return msgspec.json.Decoder(Result).decode_lines(path.read_bytes())


def group_results(results: Sequence[Result]) -> dict[tuple[str, str], list[Result]]:
    """Group the repeats of each trial under (name, lag). A name is the label and the settings that differ within it."""
    settings = [msgspec.structs.asdict(result.trial) | result.trial.overrides for result in results]
    groups: dict[tuple[str, str], list[Result]] = {}
    for result, own in zip(results, settings, strict=True):
        others = [other for peer, other in zip(results, settings, strict=True) if peer.label == result.label]
        keys = [key for key in own if key not in ("seed", "lag", "overrides")]
        parts = [f"{key}={own[key]}" for key in keys if any(other.get(key) != own[key] for other in others)]
        name = " ".join([result.label, *parts]).strip() or result.trial.system
        groups.setdefault((name, result.trial.lag), []).append(result)
    return groups


def remove_lag(trial: Trial) -> Trial:
    return msgspec.structs.replace(trial, lag="none", lag_method="signals", spares=0)


def measure_result(result: Result, results: Sequence[Result], target_loss: float | None) -> dict[str, float]:
    """Return the figures of `COLUMNS` that are known. `results` may have the same trial without lag and spares.

    `ratio` is the time to the target over that trial's. `pooled` is the rate over the pooled capacity: that trial's
    rate a machine, times all machines and spares less the capacity that the lag takes from them.
    """
    trial = result.trial
    figures = result.metrics | {"frames/s": result.frames_per_second, "loss": result.final_loss}
    figures |= {"duration_s": result.duration_s}
    if target_loss:
        figures["target_s"] = result.compute_time_to_loss(target_loss)
    reference = next((item for item in results if item.trial == remove_lag(trial) and not item.error), None)
    if reference and reference is not result:
        schedule = build_schedule(trial.lag, trial.stages, trial.replicas, result.duration_s, trial.seed)
        machine_count = trial.process_count + trial.spares - compute_lost_machines(schedule, result.duration_s)
        capacity = reference.frames_per_second * machine_count / trial.process_count
        figures["pooled"] = result.frames_per_second / capacity
        if target_loss and math.isfinite(reference_s := reference.compute_time_to_loss(target_loss)):
            figures["ratio"] = figures["target_s"] / reference_s
    return figures


def format_summary(values: Sequence[float], select_worst: Callable[[Sequence[float]], float], spec: str) -> str:
    texts = [
        "never" if math.isinf(value) else f"{value:{spec}}"
        for value in (statistics.median(values), select_worst(values))
    ]
    return f"{texts[0]} ({texts[1]})" if len(values) > 1 else texts[0]


def summarize_results(results: Sequence[Result], target_loss: float | None) -> dict[str, dict[str, str]]:
    """Return each trial's cells: the median of its repeats and, in parentheses, the worst."""
    rows = {}
    for (name, lag), group in group_results(results).items():
        runs = [measure_result(result, results, target_loss) for result in group if result.error is None]
        cells = {
            key: format_summary(values, select_worst, spec)
            for key, (select_worst, spec) in COLUMNS.items()
            if (values := [run[key] for run in runs if key in run])
        }
        if len(runs) < len(group):  # A failed audit is an error too.
            cells["failed"] = f"{len(group) - len(runs)} of {len(group)}"
        elif group[0].trial.system in KINETIC_RULES:
            cells["audit"] = "passed"
        rows[name if name.startswith(lag) else f"{name}, lag {lag}"] = cells
    return rows


def format_lines(rows: dict[str, dict[str, str]]) -> str:
    return "\n".join(" ".join([f"{name}:", *map("=".join, cells.items())]) for name, cells in rows.items())


def format_table(rows: dict[str, dict[str, str]]) -> str:
    keys = [key for key in (*COLUMNS, "audit", "failed") if any(key in cells for cells in rows.values())]
    lines = [["trial", *keys], ["---"] * (len(keys) + 1)]
    lines += [[name, *(cells.get(key, "") for key in keys)] for name, cells in rows.items()]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def plot_curves(results: Sequence[Result], target_loss: float | None, path: Path) -> None:
    """Plot held-out loss against wall time for each trial's run of median duration, one panel for each lag schedule."""
    groups = group_results([result for result in results if result.error is None])
    if not groups:
        return
    lags = list(dict.fromkeys(lag for _, lag in groups))
    labels = list(dict.fromkeys(group[0].label or name for (name, _), group in groups.items()))
    figure = Figure(figsize=(5.5 * len(lags), 4.2), layout="constrained")
    panels = dict(zip(lags, figure.subplots(1, len(lags), sharex=True, sharey=True, squeeze=False)[0], strict=True))
    for (name, lag), group in groups.items():
        run = sorted(group, key=lambda result: result.duration_s)[len(group) // 2]
        color = f"C{labels.index(run.label or name)}"
        panels[lag].plot(*zip(*run.curve, strict=True), color=color, label=run.label or name)
    best_loss = min(run.final_loss for group in groups.values() for run in group)
    for lag, panel in panels.items():
        if target_loss:
            panel.axhline(target_loss, color="black", linestyle=":", label="target loss")
        panel.set(title=f"Lag: {lag}", xlabel="Wall time (s)", ylim=(0.95 * best_loss, 4 * best_loss))
        panel.grid(alpha=0.3)
    panels[lags[0]].set_ylabel("Held-out loss")
    panels[lags[0]].legend(fontsize="small")
    figure.savefig(path, dpi=110)
