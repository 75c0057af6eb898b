"""Checks a trusted store against the disks when no worker runs that would have noticed a rollback.

A snapshot with memory keeps the store's process id. Only a worker that has an epoch writes commit records, and its
swap fails after a rollback. So a change of one shows that the store has been checked since the job last stood still.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial

import msgspec

from kinetic.protocol.plan import Plan
from kinetic.protocol.procedures import await_call, gather_calls, read_records
from kinetic.protocol.records import (
    CONTROL_KEY,
    CommitId,
    CommitRecord,
    Control,
    Roster,
    get_commit_record_key,
)
from kinetic.protocol.recovery.selection import may_be_in_flight, merge_rosters
from kinetic.protocol.recovery.state import DiskReport, RecoveryHost, list_workers
from kinetic.protocol.roster import ROSTER_KEY, RosterRecord

_WATCHED_STAGE_COUNT, _INSPECTED_DISK_COUNT = 4, 64  # bound the requests of a large job's workers
_POLL_COUNT = 4  # of the commit records before each inspection, half a heartbeat apart
_INSPECTION_COUNT = 6  # They last about two failure timeouts, in which late or paused workers can answer.


async def verify_store(plan: Plan, host: RecoveryHost, epoch: int, *, has_roster: bool) -> bool:
    """Return False if the store needs a recovery. `has_roster` is whether this worker's disk has a roster."""
    keys = list(map(get_commit_record_key, range(plan.stage_count)))
    records = dict(await read_records(host, [CONTROL_KEY, ROSTER_KEY, *keys[:_WATCHED_STAGE_COUNT]]))
    control = msgspec.msgpack.decode(records.pop(CONTROL_KEY)[0], type=Control) if CONTROL_KEY in records else Control()
    if not (records.pop(ROSTER_KEY, None) or has_roster) or control.is_stopped or control.failure:
        return True  # The job is new, or this worker exits without training.
    for _ in range(_INSPECTION_COUNT):
        for _ in range(_POLL_COUNT):
            await await_call(partial(host.call_later, plan.heartbeat_seconds / 2))
            if await read_records(host, keys[:_WATCHED_STAGE_COUNT]) != records:
                return True
        if await _inspect_disks(plan, host, epoch, keys):
            return True
    return False


async def _inspect_disks(plan: Plan, host: RecoveryHost, epoch: int, keys: list[str]) -> bool:
    records = await read_records(host, [ROSTER_KEY, *keys])
    roster = merge_rosters(msgspec.json.decode(records.get(ROSTER_KEY, (b"{}", 0))[0], type=RosterRecord))
    members = sorted(await list_workers(host), key=lambda member: member.worker_id not in roster.hosts)
    calls = {item.address: partial(host.inspect_disk, item.address) for item in members[:_INSPECTED_DISK_COUNT]}

    def has_running_worker(answers: Mapping[str, DiskReport | None]) -> bool:
        return any(report and report.served_epoch == epoch for report in answers.values())

    answers: dict[str, DiskReport | None] = await gather_calls(calls, has_running_worker)
    stored = {
        stage: msgspec.msgpack.decode(records[key][0], type=CommitRecord)
        for stage, key in enumerate(keys)
        if key in records
    }
    reports = list(filter(None, answers.values()))
    return has_running_worker(answers) or confirms_store(plan, reports, stored, roster, epoch)


def confirms_store(
    plan: Plan, reports: Sequence[DiskReport], stored: Mapping[int, CommitRecord], roster: Roster, epoch: int
) -> bool:
    """Return whether no write after `stored` can have reached `durable_copies` domains, as a commit must."""
    intact_ids = {report.worker_id for report in reports if not (report.is_damaged or report.is_restored)}
    missing_hosts = {host for worker_id, host in roster.hosts.items() if worker_id not in intact_ids}
    holders: defaultdict[tuple[int, CommitId], set[str]] = defaultdict(set)  # of the files after the store's commits
    for report in reports:
        if report.epoch > epoch or (report.roster and report.roster.id > roster.id):
            return False
        for stage, file_id in report.file_ids:
            record = stored.get(stage)
            if not record or file_id > record.commit_id:
                if not (record and may_be_in_flight(file_id, record)):
                    return False
                holders[stage, file_id].add(report.host)
    host_count = max(len(hosts | missing_hosts) for hosts in (set[str](), *holders.values()))
    return bool(roster.hosts) and host_count < plan.durable_copies
