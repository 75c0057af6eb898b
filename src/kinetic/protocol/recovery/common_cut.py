"""Finds the common cut of `backprop` and its pins in the disks' reports, since the store may have lost them.

A pin is only the start of a recomputation (see `stage.recomputation`), so it never changes a saved version.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from kinetic.protocol.ledger import EMPTY_IDS, contains_prefix, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitRecord
from kinetic.protocol.recovery.state import DiskReport, VersionFile


def find_common_pins(
    plan: Plan, reports: Sequence[DiskReport], versions: Mapping[int, Commit], stored: Mapping[int, CommitRecord]
) -> dict[int, Commit]:
    """Return a file of one cut for each stage in `versions`, or nothing if they share no cut whose batches replay.

    A stage that missed a cut after a failover may have an unacknowledged file of it. So the result is the highest cut
    whose files are known to precede `versions`, or else the lowest.
    """
    if not versions:
        return {}
    pins = {stage: _find_pins(stage, version, reports) for stage, version in versions.items()}
    complete_count = len(decode_ids(versions[0].state.complete if 0 in versions else EMPTY_IDS))
    cut_min = max([complete_count, *(record.common_cut or 0 for record in stored.values())])
    cuts = [cut for cut in set.intersection(*map(set, pins.values())) if cut >= cut_min]
    if len(versions) < plan.stage_count:  # A stage that has saved nothing needs every incomplete batch.
        cuts = [cut for cut in cuts if cut == complete_count]
    if not cuts:
        return {}
    # A leader writes a commit only once its previous one is acknowledged.
    last_numbers = {
        (stage, commit_id.term): commit_id.number
        for stage, commit_id in sorted(file_id for report in reports for file_id in report.file_ids)
    }

    def is_ancestor(stage: int, cut: int) -> bool:
        term, number = pins[stage][cut].id
        return cut == versions[stage].state.pinned_cut or number < last_numbers[stage, term]

    cut = max((cut for cut in cuts if all(is_ancestor(stage, cut) for stage in pins)), default=min(cuts))
    return {stage: pins[stage][cut] for stage in pins}


def _find_pins(stage: int, version: Commit, reports: Sequence[DiskReport]) -> dict[int, Commit]:
    """Return each cut's newest file up to `version`. Any file of a cut after its acknowledged pin has that step."""
    holders: defaultdict[VersionFile, list[str]] = defaultdict(list)
    for report in reports:
        for file in report.pins:
            if file.stage == stage and file.id <= version.id:
                holders[file].append(report.worker_id)
    applied = decode_ids(version.state.applied)
    return {
        file.state.pinned_cut: Commit(file.id, file.sha256, tuple(holders[file]), file.state)
        for file in sorted(holders, key=lambda file: file.id)
        if file.state.pinned_cut <= version.state.pinned_cut and contains_prefix(applied, file.state.pinned_cut)
    }
