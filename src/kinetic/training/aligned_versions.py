"""Fetches the weights of a running job for evaluation. Every stage's version is of one cut, as in a checkpoint."""

import secrets
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from kinetic.errors import KineticError, StoreUnavailableError
from kinetic.interfaces import Tensors
from kinetic.job.access import update_control
from kinetic.job.checkpoints import select_pins
from kinetic.job.run import Run, select_parameters
from kinetic.monitor.status.reports import select_newest_pins
from kinetic.protocol.ledger import count_microbatches, decode_ids

_POLL_SECONDS = 0.25
_FETCH_ATTEMPTS_MAX = 3  # each with another cut


def fetch_aligned_parameters(run: Run, sleep: Callable[[float], None]) -> tuple[int, Tensors]:
    """Return a number of microbatches and the parameters trained on exactly those. `sleep` may raise to cancel.

    The stages pin a cut for as long as the control record has its id. Concurrent callers share the newest id.
    """
    sample_id, failure_count = _request_sample(run), 0
    try:
        while True:
            sleep(_POLL_SECONDS)
            sample_id = run.read_control().sample_id or _request_sample(run)
            records = run.read_commit_records()
            if not (0 in records and (sample := records[0].sample) and sample.id == sample_id):
                continue
            pins = select_pins(records, sample.cut)
            if len(pins) == run.plan.stage_count:
                if len(versions := run.fetch_versions(pins)) == len(pins):
                    count = count_microbatches(run.plan, decode_ids(pins[0].state.applied))
                    return count, select_parameters(versions.values())
                if (failure_count := failure_count + 1) == _FETCH_ATTEMPTS_MAX:
                    raise KineticError(f"no saved version is reachable for stage {min(pins.keys() - versions.keys())}")
            elif not any(record.has_missed_cut(sample.cut) for record in records.values()):
                continue
            sample_id = _request_sample(run)
    finally:
        with suppress(StoreUnavailableError):
            update_control(run.store, lambda old: replace(old, sample_id=0) if old.sample_id == sample_id else old)


def _request_sample(run: Run) -> int:
    sample_id = 1 + secrets.randbits(62)
    update_control(run.store, lambda old: replace(old, sample_id=sample_id))
    return sample_id


def fetch_pinned_parameters(run: Run, microbatch_count: int) -> Tensors | None:
    """Return the parameters of the checkpoint after `microbatch_count`, unless a newer one has replaced it."""
    pins = select_newest_pins(run.plan, run.read_commit_records())
    if not pins or count_microbatches(run.plan, decode_ids(pins[0].state.applied)) != microbatch_count:
        return None
    versions = run.fetch_versions(pins)
    return select_parameters(versions.values()) if len(versions) == len(pins) else None
