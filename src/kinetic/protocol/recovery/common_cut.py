"""Finds the common cut of `backprop` and its pins in the disks' reports, since the store may have lost them.

A pin is only the start of a recomputation (see `stage.recomputation`), so it never changes a saved version.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from kinetic.protocol.ledger import EMPTY_IDS, contains_prefix, decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import Commit, CommitRecord
from kinetic.protocol.recovery.state import DiskReport, VersionFile

INEXACT_RISK = (
    "the stages have no valid copies of one common cut, so `backprop` would repeat steps with newer weights; "
    "a new run from a checkpoint would be exact"
)


class CommonCut(NamedTuple):
    cut: int
    pins: dict[int, Commit]  # by stage; a stage that has none starts at the cut, and its leader pins it


def find_common_pins(
    plan: Plan, reports: Sequence[DiskReport], versions: Mapping[int, Commit], stored: Mapping[int, CommitRecord]
) -> CommonCut | None:
    """Return a cut whose batches replay and from which every stage can start. `versions` must not be empty.

    A stage that missed a cut after a failover may have an unacknowledged file of it. So the result is the highest cut
    whose files are known to precede `versions`, or else the lowest.
    """
    pins = {stage: _find_pins(stage, version, reports) for stage, version in versions.items()}
    stage_cuts = [{*pins[stage], *_list_saved_cut(version)} for stage, version in versions.items()]
    if len(versions) < plan.stage_count:  # A stage that has saved nothing has only the job's initial state.
        stage_cuts += [{version.state.initial_cut} for version in versions.values()]
    complete_count = len(decode_ids(versions[0].state.complete if 0 in versions else EMPTY_IDS))
    cut_min = max([complete_count, *(record.common_cut or 0 for record in stored.values())])
    if not (cuts := [cut for cut in set.intersection(*stage_cuts) if cut >= cut_min]):
        return None
    # A leader writes a commit only once its previous one is acknowledged.
    last_numbers = {
        (stage, commit_id.term): commit_id.number
        for stage, commit_id in sorted(file_id for report in reports for file_id in report.file_ids)
    }

    def is_ancestor(stage: int, cut: int) -> bool:
        if cut not in pins[stage] or cut == versions[stage].state.pinned_cut:
            return True
        term, number = pins[stage][cut].id
        return number < last_numbers[stage, term]

    cut = max((cut for cut in cuts if all(is_ancestor(stage, cut) for stage in pins)), default=min(cuts))
    return CommonCut(cut, {stage: pins[stage][cut] for stage in pins if cut in pins[stage]})


def set_common_cut(
    stage: int,
    record: CommitRecord,
    common: CommonCut | None,
    versions: Mapping[int, Commit],
    reports: Iterable[DiskReport],
) -> CommitRecord:
    """Return the stage's recovered `record` with `common`. Without one, the operator has accepted `INEXACT_RISK`."""
    if not common:
        return replace(record, common_cut=None, inexact_cut=count_saved_batches_max(versions))
    # A stored pin takes precedence, since an export may name it, unless a recomputation could not start from it.
    intact_ids = {file.id for report in reports for file in report.pins if file.stage == stage}
    pins = [pin for pin in record.pins if pin.id in intact_ids or pin.state.pinned_cut < common.cut]
    if pin := common.pins.get(stage):  # Only under its new id must the saved version have `durable_copies`.
        pins.insert(0, record.commit if record.commit and record.commit.sha256 == pin.sha256 else pin)
    pins_by_cut = {pin.state.pinned_cut: pin for pin in pins}
    sorted_pins = tuple(pins_by_cut[cut] for cut in sorted(pins_by_cut))
    return replace(record, pins=sorted_pins, common_cut=common.cut, inexact_cut=0)


def count_saved_batches_max(versions: Mapping[int, Commit]) -> int:
    return max((len(decode_ids(version.state.applied)) for version in versions.values()), default=0)


def _list_saved_cut(version: Commit) -> list[int]:
    """Return the cut below which `version` has applied exactly the batches, if there is one."""
    applied = decode_ids(version.state.applied)
    return [len(applied)] if contains_prefix(applied, len(applied)) else []


def _find_pins(stage: int, version: Commit, reports: Sequence[DiskReport]) -> dict[int, Commit]:
    """Return each cut's newest file up to `version`. Any file of a cut after its acknowledged pin has that step."""
    holders: defaultdict[VersionFile, list[str]] = defaultdict(list)
    for report in reports:
        for file in report.pins:
            if file.stage == stage and file.id <= version.id:
                holders[file].append(report.worker_id)
    applied = decode_ids(version.state.applied)
    pins = {
        file.state.pinned_cut: Commit(file.id, file.sha256, tuple(holders[file]), file.state)
        for file in sorted(holders, key=lambda file: file.id)
        if file.state.pinned_cut <= version.state.pinned_cut and contains_prefix(applied, file.state.pinned_cut)
    }
    # The disks report no pin of a format before version 5.
    return {cut: version for cut in _list_saved_cut(version) if cut == version.state.pinned_cut} | pins
