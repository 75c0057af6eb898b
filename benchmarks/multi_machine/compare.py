"""Run the trials of `benchmarks.compare` with each process on a machine of its own. See docs/scaling.md.

    python -m benchmarks.multi_machine.compare cluster --data FRAMES --rank RANK --observer HOST:PORT \\
        --store etcd://HOST:2379/NEW_NAME --credentials DIRECTORY

Run the same command on every machine, each with its own rank. Ranks 0 to stages x replicas - 1 train. The next rank is
the observer, which writes the results. The machines' clocks must be synchronised. Set GLOO_SOCKET_IFNAME to the
interface that reaches the other machines.
"""

from pathlib import Path

from benchmarks.compare import create_parser, expand_options, record_result, write_report
from benchmarks.runner import run_trial
from benchmarks.trial import Placement


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rank", type=int, required=True)
    parser.add_argument("--observer", required=True, metavar="HOST:PORT", help="trial i uses PORT + i")
    parser.add_argument("--store", required=True, help="trial i uses this job URL with -i appended")
    parser.add_argument("--credentials", type=Path, required=True, help="the output of `kinetic credentials`")
    options = parser.parse_args()
    trials, target_loss, output_directory = expand_options(parser, options)
    host, _, port = options.observer.rpartition(":")
    if not host or not port.isdigit():
        parser.error(f"--observer is {options.observer!r}; expected HOST:PORT")
    process_counts = sorted({trial.process_count for _, trial in trials})
    if len(process_counts) != 1 or not 0 <= options.rank <= process_counts[0]:
        parser.error(
            f"--rank={options.rank} needs one process count of at least that; the trials have {process_counts}"
        )
    is_observer = options.rank == process_counts[0]
    for index, (label, trial) in enumerate(trials):
        store, credentials = f"{options.store}-{index}", str(options.credentials.absolute())
        result = run_trial(
            trial, options.timeout_s, Placement(options.rank, host, int(port) + index, store, credentials)
        )
        if is_observer or result.error:
            record_result(result, label, f"{index + 1}/{len(trials)}", output_directory)
    if is_observer:
        write_report(output_directory, target_loss)


if __name__ == "__main__":
    main()
