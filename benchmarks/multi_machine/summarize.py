"""Print the rates, elections and save intervals of a timeline, for windows in seconds from its first saved step.

    python -m benchmarks.multi_machine.summarize TIMELINE.jsonl [START:END ...]

A save interval is the time between two rises of one stage's saved step. Its resolution is the timeline's period.
"""

import json
import math
import sys
from pathlib import Path

import numpy as np


def summarize_samples(samples: list[dict]) -> dict[str, float]:
    def get_series(name: str) -> np.ndarray:
        return np.array([sample[name] for sample in samples], float)

    def compute_increase(name: str) -> float:
        """Sum a counter's rises, because a sum over replicas falls when one restarts."""
        return float(np.diff(get_series(name), axis=0).clip(0).sum())

    times = get_series("time")
    duration_s = times[-1] - times[0]
    intervals_s = np.concatenate([np.diff(times[1:][np.diff(steps) > 0]) for steps in get_series("saved_steps").T])
    return {
        "duration_s": duration_s,
        "goodput": compute_increase("saved_microbatches") / duration_s,
        "first_stage_rate": compute_increase("first_stage_microbatches") / duration_s,
        "save_interval_p50_s": np.percentile(intervals_s, 50),
        "save_interval_p99_s": np.percentile(intervals_s, 99),
        "save_interval_max_s": intervals_s.max(),
        "sample_period_p99_s": np.percentile(np.diff(times), 99),
        "election_count": compute_increase("terms"),
        "mean_guest_count": get_series("guest_count").mean(),
        "peak_staleness_steps": get_series("staleness_steps").max(),
        "peak_buffer_mib": get_series("buffer_bytes").max() / 2**20,
        "peak_rss_mib": get_series("peak_rss_bytes").max() / 2**20,
        "store_writes_per_second": compute_increase("store_revision") / duration_s,
    }


def main() -> None:
    lines = Path(sys.argv[1]).read_text().splitlines()
    samples = [sample for sample in map(json.loads, lines) if sample.get("is_started")]
    start_time = next(sample["time"] for sample in samples if sample["first_stage_microbatches"])
    for start_s, end_s in [tuple(map(float, text.split(":"))) for text in sys.argv[2:]] or [(0.0, math.inf)]:
        summary = summarize_samples([sample for sample in samples if start_s <= sample["time"] - start_time <= end_s])
        print(json.dumps({"start_s": start_s, **{name: round(value, 2) for name, value in summary.items()}}))


if __name__ == "__main__":
    main()
