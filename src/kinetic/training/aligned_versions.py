"""Collects a version of each stage from the same point in the data, without holding any stage back.

With a backlog, the newest versions are hundreds of steps apart, and a model assembled from them has a much higher loss
than the one being trained. So each stage's version is taken when it has saved as many batches as the first stage had.
A stage that could not commit during a pause passes that point by far, and the others are then taken again at its count.
"""

from collections import Counter
from collections.abc import Callable

from kinetic.errors import KineticError
from kinetic.interfaces import Tensors
from kinetic.monitor.status.reports import select_newest_pins
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.runtime.run import Run, select_parameters

_POLL_SECONDS = 0.25
_RELATIVE_SPREAD_MAX, _SPREAD_COMMITS_MAX = 0.01, 2
_FETCH_ATTEMPTS_MAX = 8  # a busy stage may delete a file between the read of its commit record and the fetch


def fetch_aligned_parameters(run: Run, sleep: Callable[[float], None]) -> tuple[int, Tensors]:
    """Return a number of microbatches and the parameters trained on about that many. `sleep` may raise to cancel."""
    versions: dict[int, Tensors] = {}
    version_counts: dict[int, int] = {}  # the microbatches of each fetched version
    counts: dict[int, int] = {}
    increments: Counter[int] = Counter()  # each stage's largest progress between two reads
    failure_counts: Counter[int] = Counter()
    stages = range(run.plan.stage_count)
    while True:
        commits = {stage: record.commit for stage, record in run.read_commit_records().items() if record.commit}
        for stage, commit in commits.items():
            count = count_microbatches(run.plan, decode_ids(commit.state.applied))
            increments[stage], counts[stage] = max(increments[stage], count - counts.get(stage, count)), count
        target_count = max((version_counts or counts).values(), default=0)
        increment = min(increments[stage] for stage in stages)
        due = {
            stage: commits[stage]
            for stage in _list_unaligned_stages(stages, version_counts, increment)
            if stage in commits and counts[stage] >= target_count
        }
        fetched = run.fetch_versions(due) if due else {}
        versions |= fetched
        version_counts |= {stage: counts[stage] for stage in fetched}
        if not _list_unaligned_stages(stages, version_counts, increment):
            return min(version_counts.values()), select_parameters(versions.values())
        for stage in due.keys() - fetched.keys():
            failure_counts[stage] += 1
            if failure_counts[stage] >= _FETCH_ATTEMPTS_MAX:
                raise KineticError(f"no saved version is reachable for stage {stage}")
        sleep(_POLL_SECONDS)


def _list_unaligned_stages(stages: range, version_counts: dict[int, int], increment: int) -> list[int]:
    """Return the stages whose version is missing or too old. `increment` is the microbatches of a usual commit."""
    newest_count = max(version_counts.values(), default=0)
    count_min = newest_count - max(_RELATIVE_SPREAD_MAX * newest_count, _SPREAD_COMMITS_MAX * increment)
    return [stage for stage in stages if stage not in version_counts or version_counts[stage] < count_min]


def fetch_pinned_parameters(run: Run, microbatch_count: int) -> Tensors | None:
    """Return the parameters of the checkpoint after `microbatch_count`, unless a newer one has replaced it."""
    pins = select_newest_pins(run.plan, run.read_commit_records())
    if not pins or count_microbatches(run.plan, decode_ids(pins[0].state.applied)) != microbatch_count:
        return None
    versions = run.fetch_versions(pins)
    return select_parameters(versions.values()) if len(versions) == len(pins) else None
