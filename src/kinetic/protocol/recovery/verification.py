"""Checks a trusted store for a process that would not have noticed its rollback: one that starts, or had a gap.

A snapshot with memory keeps the store's process id. Only a process whose `Continuity` is intact swaps commit records,
so a change of one verifies the store, as does an answer from such a process. Otherwise the disks must confirm it.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from random import Random

import msgspec

from kinetic.protocol.host import InspectingHost, Records
from kinetic.protocol.plan import Plan
from kinetic.protocol.procedures import await_call, gather_calls, read_records
from kinetic.protocol.records import CONTROL_KEY, CommitId, CommitRecord, Control, Member, get_commit_record_key
from kinetic.protocol.recovery.selection import describe_missing_domains, may_be_in_flight, merge_rosters
from kinetic.protocol.recovery.state import STATE_KEY, DiskReport, decode_state, list_workers
from kinetic.protocol.recovery.witness import StoreRollbackError
from kinetic.protocol.roster import ROSTER_KEY, RosterRecord, compute_quorum_spread, list_domains
from kinetic.protocol.roster_editor import RosterEditor

_WATCHED_STAGE_COUNT, _INSPECTED_DISK_COUNT = 4, 64  # bound the requests of a large job's workers
_SAMPLED_DISK_COUNT = 8  # of a larger roster, among which a worker looks for a witness
_POLL_COUNT = 4  # of the commit records before each inspection, half a heartbeat apart
_INSPECTION_COUNT = 6  # They last about two failure timeouts, in which late or paused workers can answer.


async def verify_store(plan: Plan, host: InspectingHost, epoch: int, *, has_roster: bool) -> bool:
    """Return False if a worker that starts needs a recovery. `has_roster` is whether its disk has a roster."""
    stages = range(min(plan.stage_count, _WATCHED_STAGE_COUNT))
    return await _await_evidence(plan, host, epoch, stages, None, has_roster=has_roster)


async def verify_store_after_gap(plan: Plan, host: InspectingHost, epoch: int, stage: int, rank: int) -> None:
    """Raise if the store needs a recovery. An outage gives every process a gap, so they inspect in `rank` order."""
    if not await _await_evidence(plan, host, epoch, {0, stage, (stage - 1) % plan.stage_count}, rank, has_roster=False):
        raise StoreRollbackError("no worker has stayed in contact with it, and the disks do not confirm it")


async def _await_evidence(
    plan: Plan, host: InspectingHost, epoch: int, stages: Collection[int], rank: int | None, *, has_roster: bool
) -> bool:
    keys = [CONTROL_KEY, STATE_KEY, *map(get_commit_record_key, sorted(stages))]
    records = await read_records(host, [ROSTER_KEY, *keys])
    if not (ROSTER_KEY in records or has_roster) or _is_superseded(records):
        return True
    worker_ids = list(_decode_roster(records).active.hosts)
    revisions = {key: records.get(key, (b"", 0))[1] for key in keys[2:]}
    delays = [plan.heartbeat_seconds / 2] * _POLL_COUNT
    for index in range(_INSPECTION_COUNT):
        for seconds in delays + [plan.failure_timeout_seconds / 2] * (0 if index else rank or 0):
            await await_call(partial(host.call_later, seconds))
            records = await read_records(host, keys)
            if _is_superseded(records) or any(records[key][1] > revisions[key] for key in revisions.keys() & records):
                return True
        if await _inspect_disks(plan, host, epoch, worker_ids, asks_all=rank is not None):
            return True
    return False


def _decode_roster(records: Records) -> RosterRecord:
    return msgspec.json.decode(records.get(ROSTER_KEY, (b"{}", 0))[0], type=RosterRecord)


def _is_superseded(records: Records) -> bool:
    """Return whether the worker will exit, or will take part in a recovery that has begun."""
    control = msgspec.msgpack.decode(records[CONTROL_KEY][0], type=Control) if CONTROL_KEY in records else Control()
    return control.is_stopped or bool(control.failure or decode_state(records)[0].coordinator)


async def _inspect_disks(
    plan: Plan, host: InspectingHost, epoch: int, worker_ids: list[str], *, asks_all: bool
) -> bool:
    """`worker_ids` are those of the roster. When all of a large one start, only a recovery asks every disk."""

    def has_witness(answers: Mapping[str, DiskReport | None]) -> bool:
        return any(report and report.served_epoch == epoch and report.is_witness for report in answers.values())

    async def inspect_members(members: list[Member]) -> dict[str, DiskReport | None]:
        return await gather_calls(
            {item.address: partial(host.inspect_disk, item.address) for item in members}, has_witness
        )

    if len(worker_ids) > _INSPECTED_DISK_COUNT:
        sampled_ids = Random(host.now).sample(worker_ids, _SAMPLED_DISK_COUNT)
        is_verified = has_witness(await inspect_members(await RosterEditor(plan, host).read_workers(sampled_ids)))
        if is_verified or not asks_all:
            return is_verified
    keys = list(map(get_commit_record_key, range(plan.stage_count)))
    records = await read_records(host, [ROSTER_KEY, *keys])
    roster = _decode_roster(records)
    hosts = merge_rosters(roster).hosts
    members = sorted(await list_workers(host), key=lambda member: member.worker_id not in hosts)
    answers = await inspect_members(members[: max(_INSPECTED_DISK_COUNT, len(hosts))])
    stored = {
        stage: msgspec.msgpack.decode(records[key][0], type=CommitRecord)
        for stage, key in enumerate(keys)
        if key in records
    }
    return has_witness(answers) or confirms_store(plan, list(filter(None, answers.values())), stored, roster, epoch)


def confirms_store(
    plan: Plan, reports: Sequence[DiskReport], stored: Mapping[int, CommitRecord], record: RosterRecord, epoch: int
) -> bool:
    """Return whether the job may continue from `stored` without a recovery, which would let late disks show a loss."""
    roster, quorum = merge_rosters(record), compute_quorum_spread(record.pending or record.active, plan.durable_copies)
    running_ids = {report.worker_id for report in reports if report.served_epoch == epoch}
    holders: defaultdict[tuple[int, CommitId], set[str]] = defaultdict(set)  # of the files that may be acknowledged
    for report in reports:
        if report.epoch > epoch or (report.roster and report.roster.id > roster.id):
            return False
        for stage, file_id in report.file_ids:
            if not (head := stored.get(stage)) or not (file_id <= head.commit_id or may_be_in_flight(file_id, head)):
                return False
            # `head` has fenced the earlier terms, and a leader that still runs knows what it has saved.
            if file_id > head.commit_id and file_id.term == head.term and head.leader.worker_id not in running_ids:
                holders[stage, file_id].add(report.host)
    # An outage of the store must not stop a job that loses some machines in it. This is part of bug 720.
    running_hosts = list_domains(roster, (item.worker_id for item in reports if item.has_kept_running))
    if 2 * len(running_hosts) > len(set(roster.hosts.values())):
        return True
    intact_ids = {report.worker_id for report in reports if not (report.is_damaged or report.is_restored)}
    missing_hosts = {host for worker_id, host in roster.hosts.items() if worker_id not in intact_ids}
    if any(len(hosts | missing_hosts) + 1 >= plan.durable_copies for hosts in holders.values()):
        return False  # One further holder may have been rolled back.
    return bool(roster.hosts) and not describe_missing_domains(roster, reports, quorum, assumes_one_rollback=False)
