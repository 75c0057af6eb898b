"""Time Kinetic's rules and the PyTorch peers on the same cores, model, data and lag. See docs/performance.md.

    python -m benchmarks.compare --data FRAMES headline
    python -m benchmarks.compare --grid "system=synthetic,pipeline stages=4 lag=none,moving total_frames=500000"

The systems alternate within each repeat, and repeat i adds i to the seed. A second call with the same output directory
runs only the trials that have no result there.
"""

import argparse
import sys
import tomllib
from pathlib import Path

import msgspec

from benchmarks.report import format_table, plot_curves, read_results
from benchmarks.runner import run_trial
from benchmarks.trial import TRIAL_TIMEOUT_S, Trial, parse_grid
from kinetic.errors import ConfigError

SUITES_PATH = Path(__file__).with_name("suites.toml")


class Suite(msgspec.Struct, forbid_unknown_fields=True):
    trials: dict[str, str]  # label -> grid
    common: str = ""  # a grid that precedes each of `trials`
    target_loss: float | None = None


def load_suites() -> dict[str, Suite]:
    return msgspec.convert(tomllib.loads(SUITES_PATH.read_text(encoding="utf-8")), dict[str, Suite])


def expand_suite(suite: Suite, settings: str = "") -> list[tuple[str, Trial]]:
    """Return (label, trial) pairs. `settings` is a grid whose keys replace the suite's."""
    grids = {label: f"{suite.common} {grid} {settings}" for label, grid in suite.trials.items()}
    return [(label, trial) for label, grid in grids.items() for trial in parse_grid(grid)]


def run_trials(trials: list[tuple[str, Trial]], repeat_count: int, results_path: Path, timeout_s: float) -> None:
    finished = [result.trial for result in read_results(results_path) if result.error is None]
    for repeat in range(repeat_count):
        for index, (label, base_trial) in enumerate(trials):
            trial = msgspec.structs.replace(base_trial, seed=base_trial.seed + repeat)
            if trial in finished:
                continue
            result = run_trial(trial, timeout_s)
            result.label = label
            with results_path.open("ab") as file:
                file.write(msgspec.json.encode(result) + b"\n")
            outcome = result.error or f"{result.frames_per_second:,.0f} frames/s, held-out loss {result.final_loss}"
            position = f"{repeat * len(trials) + index + 1}/{repeat_count * len(trials)}"
            print(f"[{position}] {label or trial.system}, lag {trial.lag}: {outcome}", file=sys.stderr)


def main() -> None:
    suites = load_suites()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "suite", nargs="?", choices=suites, help="a suite of suites.toml (default without --grid: quick)"
    )
    parser.add_argument("--grid", action="append", default=[], help="'key=value,value ...' over the fields of Trial")
    parser.add_argument("--set", default="", dest="settings", help="a grid that applies to every trial")
    parser.add_argument("--data", type=Path, help="shard directory (default: the built-in generator)")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--target-loss", type=float, help="default: the suite's, which holds for the speech frames only"
    )
    parser.add_argument("--timeout-s", type=float, default=TRIAL_TIMEOUT_S, help="limit on one trial")
    parser.add_argument("--output-directory", type=Path, help="default: runs/benchmark-SUITE")
    options = parser.parse_args()
    suite_name = options.suite or (None if options.grid else "quick")
    suite = suites[suite_name] if suite_name else Suite({})
    try:
        trials = expand_suite(suite, options.settings)
        trials += [("", trial) for grid in options.grid for trial in parse_grid(f"{grid} {options.settings}")]
    except ConfigError as error:
        parser.error(str(error))
    if options.data:
        data_path = str(options.data.resolve())
        trials = [(label, msgspec.structs.replace(trial, data_path=data_path)) for label, trial in trials]
    output_directory = options.output_directory or Path("runs") / f"benchmark-{suite_name or 'grid'}"
    output_directory.mkdir(parents=True, exist_ok=True)
    results_path = output_directory / "results.jsonl"
    results_path.touch()
    run_trials(trials, options.repeats, results_path, options.timeout_s)

    results = read_results(results_path)
    target_loss = options.target_loss or (suite.target_loss if options.data else None)
    table = format_table(results, target_loss)
    (output_directory / "table.md").write_text(table + "\n", encoding="utf-8")
    plot_curves(results, target_loss, output_directory / "loss.png")
    print(table)
    sys.exit(any(result.error for result in results))


if __name__ == "__main__":
    main()
