"""Time Kinetic's rules and the PyTorch peers on the same cores, model, data and lag. See docs/performance.md.

    python -m benchmarks.compare --data data/depth 24x1
    python -m benchmarks.compare --data data/depth 6x4 --short --repeats 1 --labels moving 'slow_*'
    python -m benchmarks.compare --grid "system=synthetic,pipeline stages=4 lag=none,moving total_frames=500000"

The systems alternate within each repeat, and repeat i adds i to the seed. A second call with the same output directory
runs only the trials that have no result there.
"""

import argparse
import sys
import tomllib
from fnmatch import fnmatch
from pathlib import Path

import msgspec

from benchmarks.report import format_lines, format_table, plot_curves, read_results, remove_lag, summarize_results
from benchmarks.runner import run_trial
from benchmarks.trial import TRIAL_TIMEOUT_S, Result, Trial, parse_grid
from kinetic.errors import ConfigError

SUITES_PATH = Path(__file__).with_name("suites.toml")
RESULTS_NAME = "results.jsonl"


class Suite(msgspec.Struct, forbid_unknown_fields=True):
    trials: dict[str, str]  # label -> grid
    common: str = ""  # a grid that precedes each of `trials`
    target_loss: float | None = None
    short: str = ""  # a grid that follows each of `trials` with --short
    short_target_loss: float | None = None
    needs_references: bool = False  # whether each trial is preceded by the same one without lag and spares


def load_suites() -> dict[str, Suite]:
    return msgspec.convert(tomllib.loads(SUITES_PATH.read_text(encoding="utf-8")), dict[str, Suite])


def expand_suite(suite: Suite, settings: str = "") -> list[tuple[str, Trial]]:
    """Return (label, trial) pairs. `settings` is a grid whose keys replace the suite's."""
    grids = {label: f"{suite.common} {grid} {settings}" for label, grid in suite.trials.items()}
    return [(label, trial) for label, grid in grids.items() for trial in parse_grid(grid)]


def add_references(trials: list[tuple[str, Trial]]) -> list[tuple[str, Trial]]:
    """Precede each trial by the same one without lag and spares, unless that is already there."""
    result: list[tuple[str, Trial]] = []
    for label, trial in trials:
        reference = remove_lag(trial)
        if reference != trial and all(reference != other for _, other in result):
            result.append(("none-etcd" if trial.uses_etcd else "none", reference))
        result.append((label, trial))
    return result


def describe_trial(label: str, trial: Trial) -> str:
    return f"{label or trial.system}, lag {trial.lag}"


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "suite", nargs="?", choices=load_suites(), help="a suite of suites.toml (default without --grid: quick)"
    )
    parser.add_argument("--grid", action="append", default=[], help="'key=value,value ...' over the fields of Trial")
    parser.add_argument("--only", default="", metavar="TEXT", help="run the trials whose 'LABEL, lag NAME' has TEXT")
    parser.add_argument("--labels", nargs="+", default=["*"], metavar="GLOB", help="run the trials with these labels")
    parser.add_argument("--short", action="store_true", help="use the suite's small frame budget and its target loss")
    parser.add_argument("--set", default="", dest="settings", help="a grid that applies to every trial")
    parser.add_argument("--data", type=Path, help="shard directory (default: the built-in generator)")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--target-loss", type=float, help="default: the suite's, which holds only for the suite's own data"
    )
    parser.add_argument("--timeout-s", type=float, default=TRIAL_TIMEOUT_S, help="limit on one trial")
    parser.add_argument("--output-directory", type=Path, help="default: runs/benchmark-SUITE")
    return parser


def expand_options(
    parser: argparse.ArgumentParser, options: argparse.Namespace
) -> tuple[list[tuple[str, Trial]], float | None, Path]:
    """Return the (label, trial) pairs of all repeats in the order of execution, the target and the output directory."""
    suite_name = options.suite or (None if options.grid else "quick")
    suite = load_suites()[suite_name] if suite_name else Suite({})
    try:
        trials = expand_suite(suite, f"{suite.short * options.short} {options.settings}")
        trials += [("", trial) for grid in options.grid for trial in parse_grid(f"{grid} {options.settings}")]
    except ConfigError as error:
        parser.error(str(error))
    trials = [(label, trial) for label, trial in trials if options.only in describe_trial(label, trial)]
    trials = [(label, trial) for label, trial in trials if any(fnmatch(label, glob) for glob in options.labels)]
    if not trials:
        parser.error(f"--only={options.only!r} with --labels={options.labels} matches no trial")
    trials = add_references(trials) if suite.needs_references else trials
    data = {"data_path": str(options.data.resolve())} if options.data else {}
    repeated = [
        (label, msgspec.structs.replace(trial, seed=trial.seed + repeat, **data))
        for repeat in range(options.repeats)
        for label, trial in trials
    ]
    target_loss = suite.short_target_loss if options.short else suite.target_loss
    output_directory = options.output_directory or Path("runs") / f"benchmark-{suite_name or 'grid'}"
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / RESULTS_NAME).touch()
    return repeated, options.target_loss or (target_loss if options.data else None), output_directory


def record_result(result: Result, label: str, position: str, output_directory: Path) -> None:
    result.label = label
    with (output_directory / RESULTS_NAME).open("ab") as file:
        file.write(msgspec.json.encode(result) + b"\n")
    outcome = result.error or f"{result.frames_per_second:,.0f} frames/s, held-out loss {result.final_loss}"
    print(f"[{position}] {describe_trial(label, result.trial)}: {outcome}", file=sys.stderr)


def write_report(output_directory: Path, target_loss: float | None) -> None:
    """Write the table and the plot, print a line for each trial and exit, with status 1 if a trial failed."""
    results = read_results(output_directory / RESULTS_NAME)
    rows = summarize_results(results, target_loss)
    (output_directory / "table.md").write_text(format_table(rows) + "\n", encoding="utf-8")
    plot_curves(results, target_loss, output_directory / "loss.png")
    print(format_lines(rows))
    sys.exit(any(result.error for result in results))


def main() -> None:
    parser = create_parser(__doc__)
    options = parser.parse_args()
    trials, target_loss, output_directory = expand_options(parser, options)
    finished = [result.trial for result in read_results(output_directory / RESULTS_NAME) if result.error is None]
    for index, (label, trial) in enumerate(trials):
        if trial not in finished:
            record_result(run_trial(trial, options.timeout_s), label, f"{index + 1}/{len(trials)}", output_directory)
    write_report(output_directory, target_loss)


if __name__ == "__main__":
    main()
