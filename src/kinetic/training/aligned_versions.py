"""Collects a version of each stage from the same point in the data, without holding any stage back.

With a backlog, the newest versions are hundreds of steps apart, and a model assembled from them has a much higher loss
than the one being trained. So each stage's version is taken when it has saved as many batches as the first stage had.
"""

from collections import Counter
from collections.abc import Callable

from kinetic.errors import KineticError
from kinetic.interfaces import Tensors
from kinetic.monitor.status.reports import select_newest_pins
from kinetic.protocol.ledger import count_microbatches, decode_ids
from kinetic.runtime.run import Run, select_parameters

_POLL_SECONDS = 0.25
_FETCH_ATTEMPTS_MAX = 8  # a busy stage may delete a file between the read of its commit record and the fetch


def fetch_aligned_parameters(run: Run, sleep: Callable[[float], None]) -> tuple[int, Tensors]:
    """Return a number of microbatches and the parameters trained on about that many. `sleep` may raise to cancel."""
    versions: dict[int, Tensors] = {}
    attempt_counts: Counter[int] = Counter()
    target_count = None
    while True:
        commits = {
            stage: commit_record.commit
            for stage, commit_record in run.read_commit_records().items()
            if commit_record.commit
        }
        counts = {stage: count_microbatches(run.plan, decode_ids(c.state.applied)) for stage, c in commits.items()}
        if target_count is None:
            target_count = max(counts.values(), default=0)
        due = {stage: commits[stage] for stage in commits if stage not in versions and counts[stage] >= target_count}
        if due:
            attempt_counts.update(due.keys())
            versions |= run.fetch_versions(due)
        if len(versions) == run.plan.stage_count:
            return target_count, select_parameters(versions.values())
        for stage in due:
            if stage not in versions and attempt_counts[stage] >= _FETCH_ATTEMPTS_MAX:
                raise KineticError(f"no saved version is reachable for stage {stage}")
        sleep(_POLL_SECONDS)


def fetch_pinned_parameters(run: Run, microbatch_count: int) -> Tensors | None:
    """Return the parameters of the checkpoint after `microbatch_count`, unless a newer one has replaced it."""
    pins = select_newest_pins(run.plan, run.read_commit_records())
    if not pins or count_microbatches(run.plan, decode_ids(pins[0].state.applied)) != microbatch_count:
        return None
    versions = run.fetch_versions(pins)
    return select_parameters(versions.values()) if len(versions) == len(pins) else None
