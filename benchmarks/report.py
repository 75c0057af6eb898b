"""The table and the plot of benchmark results."""

import math
import statistics
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec
from matplotlib.figure import Figure

from benchmarks.fluid import compute_fluid_bound
from benchmarks.schedules import build_schedule
from benchmarks.trial import Result, Trial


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
    return msgspec.structs.replace(trial, lag="none", lag_method="signals", seed=0, total_frames=0)


def compute_bound_frames_per_second(result: Result, results: Iterable[Result]) -> float | None:
    """Return the fluid bound of a Kinetic run, or None if `results` has no run of the same trial without lag.

    A stage's capacity is the lag-free goodput, scaled up by how much less CPU time it used than the busiest stage.
    """
    trial = result.trial
    references = [item for item in results if item.trial.lag == "none" and remove_lag(item.trial) == remove_lag(trial)]
    references = sorted((item for item in references if not item.error), key=lambda item: item.frames_per_second)
    if not references or "window_frames" not in result.metrics or trial.lag == "none":
        return None
    reference = references[len(references) // 2]
    rates = [reference.frames_per_second * max(reference.busy_fractions) / busy for busy in reference.busy_fractions]
    schedule = build_schedule(trial.lag, trial.stages, trial.replicas, result.duration_s, trial.seed)
    return compute_fluid_bound(schedule, rates, trial.replicas, result.metrics["window_frames"], result.duration_s)


def format_summary(values: Sequence[float], select_worst: Callable[[Sequence[float]], float], spec: str) -> str:
    if not values:
        return ""
    texts = [
        "never" if math.isinf(value) else f"{value:{spec}}"
        for value in (statistics.median(values), select_worst(values))
    ]
    return f"{texts[0]} ({texts[1]})" if len(values) > 1 else texts[0]


def format_table(results: Sequence[Result], target_loss: float | None) -> str:
    """Return a Markdown table whose cells are the median and, in parentheses, the worst of a trial's repeats."""
    header = ["System", "Lag", "Runs", "Seconds to target", "Frames/s", "Held-out loss", "Of fluid bound"]
    rows = [[*header, "Round trip p99, ms"], ["---"] * (len(header) + 1)]
    for (name, lag), group in group_results(results).items():
        runs = [result for result in group if result.error is None]
        bounds = [(run, compute_bound_frames_per_second(run, results)) for run in runs]
        rows.append(
            [
                name,
                lag,
                str(len(runs)) + (f" (+{len(group) - len(runs)} failed)" if len(runs) < len(group) else ""),
                format_summary([run.compute_time_to_loss(target_loss) for run in runs if target_loss], max, ".1f"),
                format_summary([run.frames_per_second for run in runs], min, ",.0f"),
                format_summary([run.final_loss for run in runs], max, ".3f"),
                format_summary([run.frames_per_second / bound for run, bound in bounds if bound], min, ".0%"),
                format_summary([run.metrics["round_trip_p99_ms"] for run in runs if run.metrics], max, ",.0f"),
            ]
        )
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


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
