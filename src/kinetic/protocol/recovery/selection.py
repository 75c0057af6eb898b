"""Decides from the disks' reports which version each stage continues from, and whether that may lose a saved step.

A leader's first commit is a child of the last acknowledged one, and each further commit waits for its parent's
acknowledgement. So a stage's file with the highest id contains every saved step, even if it was never acknowledged.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from kinetic.protocol.ledger import decode_ids, encode_ids
from kinetic.protocol.lineage import get_commit_lineage
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import NO_COMMIT_ID, Commit, CommitId, CommitRecord, Roster, StageState
from kinetic.protocol.recovery.common_cut import INEXACT_RISK, CommonCut, count_saved_batches_max, find_common_pins
from kinetic.protocol.recovery.state import DiskReport, VersionFile
from kinetic.protocol.roster import RosterRecord, compute_quorum_spread, list_domains, may_hide_writes
from kinetic.protocol.zones import Spread, get_zone

NO_VERSION_OBSTACLE = "no disk that has reported has a valid version"


class Selection(NamedTuple):
    roster: Roster  # the newest that is known
    versions: dict[int, Commit]  # by stage; `locations` are the disks that have reported a valid copy
    quorum: Spread  # the fewest failure domains and zones that a write has reached
    risks: tuple[str, ...]  # see `RecoveryStatus`
    obstacles: tuple[str, ...]
    common: CommonCut | None  # under `backprop`, if the stages have versions and can repeat their steps exactly


def select_versions(
    plan: Plan,
    reports: Sequence[DiskReport],
    stored: Mapping[int, CommitRecord],
    stored_roster: RosterRecord,
    *,
    is_exclusive: bool,
    read_start_state: Callable[[], StageState | None],
) -> Selection:
    """`stored` and `stored_roster` may be arbitrarily old, so they are only one more witness beside the disks.

    With `is_exclusive`, no other process uses the disks, and those that have not reported are gone.
    `read_start_state` returns the first stage's state at the job's start, or None if its checkpoint is unreadable.
    """
    rosters = [report.roster for report in reports if report.roster]
    roster = max(rosters, key=lambda roster: roster.id, default=stored_roster.active)
    versions = _find_newest_versions(plan, reports, stored)
    quorum = Spread(plan.durable_copies) if is_exclusive else compute_quorum_spread(roster, plan.durable_copies)
    store_agrees = all(continues_record(versions.get(stage), stored.get(stage)) for stage in range(plan.stage_count))
    trusted_reports = _trust_whole_copy(roster, reports, is_exclusive)
    if is_exclusive:  # No disk is late, so none could show a rollback of the others.
        trusted_reports = [replace(report, is_current=True) for report in trusted_reports]
    risks = _describe_damaged_versions(roster, trusted_reports, versions, plan.durable_copies)
    risks = risks or describe_missing_domains(roster, trusted_reports, quorum, assumes_one_rollback=store_agrees)
    if not (roster.hosts or is_exclusive):
        risks.append("no disk that has reported knows the job's other disks")
    if not (versions or stored) and any(report.is_restored for report in reports):
        risks.append("the data directories are copies without a version file, which a copy of a running job may miss")
    empty_stages = [stage for stage in range(plan.stage_count) if risks and stage not in versions]
    risks += [f"stage {stage} would start from its initial weights" for stage in empty_stages]
    start_state = read_start_state() if 0 < len(versions) < plan.stage_count else None
    obstacles = []
    for stage, evidence in _find_lost_commits(plan, versions, stored, roster, reports, start_state):
        if stage in versions:
            risks.append(f"stage {stage}'s newest valid version has step {versions[stage].state.step}, but {evidence}")
        else:
            obstacles.append(f"{NO_VERSION_OBSTACLE} of stage {stage}, but {evidence}")
    if (domain_count := len({report.host for report in reports})) < plan.durable_copies:
        obstacles.append(f"only {domain_count} of durable_copies={plan.durable_copies} failure domains have reported")
    versions, common = _limit_complete_batches(plan, versions, start_state), None
    if plan.rule == "backprop" and versions and not (common := find_common_pins(plan, reports, versions, stored)):
        accepted_cut = max((record.inexact_cut for record in stored.values()), default=0)  # by an earlier recovery
        risks += [INEXACT_RISK] if count_saved_batches_max(versions) > accepted_cut else []
    return Selection(roster, versions, quorum, tuple(risks), tuple(obstacles), common)


def merge_rosters(record: RosterRecord) -> Roster:
    """Return the newer of the active and the pending roster, with the disks of both."""
    active, pending = record.active, record.pending
    return replace(pending, hosts=active.hosts | pending.hosts) if pending else active


def may_be_in_flight(commit_id: CommitId, record: CommitRecord) -> bool:
    """Return whether a leader up to the term of `record` can have written `commit_id` as the child of its commit."""
    term, number = record.commit_id
    return commit_id == (term, number + 1) or (commit_id.number == 1 and term < commit_id.term <= record.term)


def continues_record(version: Commit | None, record: CommitRecord | None) -> bool:
    """Return whether `version` is the commit of `record`, or may have been in flight when `record` was written."""
    if not version:
        return not (record and record.commit)
    if not record:
        return False
    # An interrupted recovery has copied the version under another id, but the lineage keeps the original one.
    return may_be_in_flight(get_commit_lineage(version).id, record) or (
        record.commit is not None and version.sha256 == record.commit.sha256
    )


def _find_newest_versions(
    plan: Plan, reports: Sequence[DiskReport], stored: Mapping[int, CommitRecord]
) -> dict[int, Commit]:
    """A file without a checksum of its own is valid if the store or a second copy confirms it."""
    copies = Counter((file.stage, file.id, file.sha256) for report in reports for file in report.versions)

    def is_valid(file: VersionFile) -> bool:
        commit = stored[file.stage].commit if file.stage in stored else None
        if commit and commit.sha256 == file.sha256:
            return True
        is_contradicted = commit is not None and commit.id == file.id and copies[file.stage, file.id, file.sha256] < 2
        is_confirmed = copies[file.stage, file.id, file.sha256] >= min(2, plan.durable_copies)
        return file.is_verified or (is_confirmed and not is_contradicted)

    holders: defaultdict[VersionFile, list[str]] = defaultdict(list)
    for report in reports:
        for file in report.versions:
            if file.stage < plan.stage_count and is_valid(file):
                holders[file].append(report.worker_id)
    return {
        file.stage: Commit(file.id, file.sha256, tuple(holders[file]), file.state)
        for file in sorted(holders, key=lambda file: (file.stage, file.id, len(holders[file])))
    }


def _trust_whole_copy(roster: Roster, reports: Sequence[DiskReport], is_exclusive: bool) -> Sequence[DiskReport]:
    """If every disk is a copy, the user has moved or rolled back the whole job, and no disk can be later than these."""
    restored_ids = {report.worker_id for report in reports if report.is_restored}
    expected_ids = (
        roster.hosts.keys() & {report.worker_id for report in reports} if is_exclusive else roster.hosts.keys()
    )
    return [replace(report, is_restored=False) for report in reports] if expected_ids <= restored_ids else reports


def describe_missing_domains(
    roster: Roster, reports: Sequence[DiskReport], quorum: Spread, *, assumes_one_rollback: bool
) -> list[str]:
    """Name the failure domains that together may hold a later roster or acknowledged version than the reports show.

    A disk that is not `is_current` may be a snapshot of its volume, whose later writes only a silent disk can show. So
    while one is silent, the domains of those disks count as missing too; with `assumes_one_rollback`, any one does.
    """
    reasons = _find_missing_domains(roster, reports)
    risks = [f"failure domain {host} {reason}" for host, reason in sorted(reasons.items())]
    if may_hide_writes(roster, reasons, quorum):
        return risks
    if roster.hosts.keys() <= {report.worker_id for report in reports}:
        return []
    hosts = list_domains(roster, (report.worker_id for report in reports if not report.is_current)) - reasons.keys()
    groups = [{host} for host in {get_zone(host): host for host in hosts}.values()] if assumes_one_rollback else [hosts]
    if not any(may_hide_writes(roster, reasons.keys() | group, quorum) for group in groups):
        return []
    return [*risks, "other disks have restarted, so they may be snapshots that lack later steps"]


def _find_missing_domains(roster: Roster, reports: Sequence[DiskReport]) -> dict[str, str]:
    """Return why each failure domain counts as missing."""
    reports_by_id, reasons = {report.worker_id: report for report in reports}, dict[str, str]()
    for worker_id, host in sorted(roster.hosts.items()):
        if not (report := reports_by_id.get(worker_id)):
            reasons[host] = "has a disk that has not reported"
        elif report.is_damaged:
            reasons.setdefault(host, "has a damaged file")
        elif report.is_restored:
            reasons.setdefault(host, "has a data directory that was copied or restored, and may be out of date")
    return reasons


def _describe_damaged_versions(
    roster: Roster, reports: Sequence[DiskReport], versions: Mapping[int, Commit], durable_copies: int
) -> list[str]:
    """Name the failure domains that together may have acknowledged a file above `versions`, which is unusable."""
    reasons, holders = _find_missing_domains(roster, reports), defaultdict[tuple[int, CommitId], set[str]](set)
    for report in reports:
        for stage, file_id in report.file_ids if report.worker_id in roster.hosts else ():
            if file_id > (versions[stage].id if stage in versions else NO_COMMIT_ID):
                holders[stage, file_id].add(roster.hosts[report.worker_id])
    damaged = {host for hosts in holders.values() if len(hosts | reasons.keys()) >= durable_copies for host in hosts}
    reasons = dict.fromkeys(damaged, "has a damaged file") | reasons if damaged else {}
    return [f"failure domain {host} {reason}" for host, reason in sorted(reasons.items())]


def _find_lost_commits(
    plan: Plan,
    versions: Mapping[int, Commit],
    stored: Mapping[int, CommitRecord],
    roster: Roster,
    reports: Sequence[DiskReport],
    start_state: StageState | None,
) -> Iterator[tuple[int, str]]:
    """Yield each stage that provably had a later acknowledged commit, as after a partial rollback, with the proof.

    Evidence from before the epoch of `roster` does not count, since that recovery may have accepted the loss.
    """
    witnesses = [report for report in reports if report.ended_epoch >= roster.epoch]
    restart = next((restart for restart in roster.restarts if restart.epoch == roster.epoch), None)
    complete = decode_ids(versions[0].state.complete) if 0 in versions else None
    for stage in range(plan.stage_count):
        version, stored_commit = versions.get(stage), stored[stage].commit if stage in stored else None
        commit_id = version.id if version else NO_COMMIT_ID
        witnessed_step = max((report.saved_steps.get(stage, -1) for report in witnesses), default=-1)
        logged_id = max((report.logged_ids.get(stage, NO_COMMIT_ID) for report in reports), default=NO_COMMIT_ID)
        one, state = ("a later one", version.state) if version else ("one", start_state)
        # An earlier recovery has limited `complete`, but only in the commit record.
        is_limited = complete and versions[0].id.number == 0 and commit_id >= versions[0].id
        if stored_commit and stored_commit.id > commit_id:
            yield stage, f"the store names {one} of step {stored_commit.state.step}"
        elif stage + 1 in versions and versions[stage + 1].state.upstream_id > commit_id:
            yield stage, f"stage {stage + 1} has seen {one}"
        elif witnessed_step > (version.state.step if version else -1):
            yield stage, f"a worker has seen step {witnessed_step} saved"
        elif complete and not state:
            yield stage, "the first stage has complete batches, and the job's start checkpoint is unreadable"
        elif complete and state and not (is_limited or complete <= decode_ids(state.applied)):
            yield stage, "it lacks batches that the first stage has recorded as complete"
        elif logged_id > commit_id and logged_id.term >= roster.epoch:
            yield stage, f"the step records name {one} (commit {logged_id.term}-{logged_id.number})"
        elif restart and restart.commit_ids[stage] > commit_id:
            yield stage, f"an earlier recovery has saved {one}"


def _limit_complete_batches(
    plan: Plan, versions: dict[int, Commit], start_state: StageState | None
) -> dict[int, Commit]:
    """Make the first stage issue again what another stage has lost, or as one without a version may have lost."""
    if 0 not in versions:
        return versions
    complete = saved_complete = decode_ids(versions[0].state.complete)
    for stage, version in versions.items():
        complete = complete & decode_ids(version.state.applied)
        if plan.has_predictor(stage):
            complete &= decode_ids(version.state.fed_back)
    if start_state and any(plan.has_predictor(stage) for stage in range(plan.stage_count) if stage not in versions):
        complete &= decode_ids(start_state.complete)
    if complete == saved_complete:
        return versions
    return versions | {0: replace(versions[0], state=replace(versions[0].state, complete=encode_ids(complete)))}
