"""The recovery procedure. Every worker runs it before it trains, and one of them coordinates.

1. Mark the store as recovering, which fences all workers, and then trust its process.
2. Survey the disks until `select_versions` finds no risk, or only those that the operator has accepted.
3. Choose an epoch above every term that may be in use, fence the disks with it, and select again from their answers.
4. Save each selected version as commit (epoch, 0) in `durable_copies` failure domains.
5. Write the roster to all but Q - 1 of its domains, then the commit records, and end the recovery.

This is a round of Paxos with the disks as acceptors: step 3 stops the old store's leaders and any earlier coordinator,
and after step 4 every later recovery selects these versions or their descendants. So timeouts only decide who tries.
"""

import math
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from kinetic.protocol.host import CopyRequest, CopyResult, Guard, Records
from kinetic.protocol.plan import Plan
from kinetic.protocol.procedures import (
    Procedure,
    StepError,
    await_call,
    gather_calls,
    overwrite_record,
    read_records,
    swap_record,
)
from kinetic.protocol.records import (
    Commit,
    CommitId,
    CommitRecord,
    Member,
    RecordBlock,
    Roster,
    StageState,
    get_commit_record_key,
)
from kinetic.protocol.recovery.common_cut import set_common_cut
from kinetic.protocol.recovery.epochs import is_epoch_unused, select_epoch
from kinetic.protocol.recovery.late_disks import exclude_outranked_branches, list_restarts
from kinetic.protocol.recovery.selection import Selection, continues_record, select_versions
from kinetic.protocol.recovery.state import (
    ACCEPTANCE_KEY,
    STATE_KEY,
    STATUS_KEY,
    TRUSTED_PROCESS,
    DiskReport,
    RecoveryHost,
    RecoveryState,
    RecoveryStatus,
    decode_state,
    decode_status,
    list_workers,
)
from kinetic.protocol.recovery.verification import confirms_store, verify_store
from kinetic.protocol.roster import ROSTER_KEY, RosterRecord, list_domains, may_hide_writes
from kinetic.protocol.version_format import encode_block
from kinetic.protocol.zones import Spread, count_zones

_TAKEOVER_TIMEOUTS = 2  # a coordinator whose status is unchanged for this many failure timeouts is replaced
_POLL_SECONDS_PER_WORKER = 0.002  # bounds the requests of all waiting workers together
# Each failed attempt uses up terms, so after this many they are a minute or more apart.
_QUICK_ATTEMPT_COUNT, _SLOW_ATTEMPT_TIMEOUTS = 50, 60
_PROBED_HOST_COUNT = 16  # bounds the requests with which a worker looks for more disks than the coordinator reaches
_TAKEOVER_KEY = -1  # among the stages whose copies are awaited
NO_ADDRESS = "127.0.0.1:0"  # No process listens on port 0.
_NO_LEADER = Member("", NO_ADDRESS, "", 0)


class _Survey(NamedTuple):
    selection: Selection
    reports: dict[str, DiskReport]  # by address
    stored: dict[int, CommitRecord]
    terms: set[int]  # all that were seen
    stored_roster: RosterRecord


class Coordinator:
    def __init__(
        self,
        plan: Plan,
        host: RecoveryHost,
        name: str,
        *,
        read_start_state: Callable[[], StageState | None],
        is_exclusive: bool = False,
        is_verified: bool = False,
        has_roster: bool = False,
    ) -> None:
        """`name` identifies this process. See `select_versions` and `verify_store` for the other parameters.

        With `is_verified`, a launcher has just rebuilt the store.
        """
        self._is_verified, self._has_roster = is_verified, has_roster
        self._plan, self._host, self._name = plan, host, name
        self._select_versions = partial(
            select_versions, plan, is_exclusive=is_exclusive, read_start_state=read_start_state
        )
        self._is_exclusive = is_exclusive
        self._state: RecoveryState | None = None  # as this coordinator has last written it
        self._heartbeat: Procedure | None = None
        self._status_revision, self._status_changed_at = -1, math.inf
        self._probed_at, self._reaches_domains = math.inf, False  # see `_is_coordinator_isolated`
        self._attempt_count, self._marked_revision = 0, math.inf
        self.status = RecoveryStatus()

    async def await_epoch(self) -> int:
        """Return the store's epoch, once it is trusted and no recovery is in progress."""
        plan = self._plan
        period_seconds = max(plan.heartbeat_seconds, _POLL_SECONDS_PER_WORKER * plan.stage_count * plan.replica_count)
        while True:
            attempt_count = self._attempt_count
            try:
                if (epoch := await self._run_round()) is not None:
                    self._stop_heartbeat()
                    return epoch
            except StepError as error:
                self._status_revision = -1  # An outage of the store does not count against the coordinator.
                if self._attempt_count > attempt_count:
                    self._set_status(replace(self.status, obstacles=(str(error),)))
            is_slow = self._attempt_count > max(attempt_count, _QUICK_ATTEMPT_COUNT)
            seconds = _SLOW_ATTEMPT_TIMEOUTS * plan.failure_timeout_seconds if is_slow else period_seconds
            await await_call(partial(self._host.call_later, seconds))

    async def start_recovery(self, state: RecoveryState, revision: int, *, is_cold_start: bool = False) -> None:
        """The trust follows the new name, so that an earlier coordinator never continues in a restored store."""
        state = RecoveryState(state.epoch, f"{self._name} at {self._host.now}", is_cold_start)
        guards = [TRUSTED_PROCESS] * is_cold_start
        await swap_record(self._host, STATE_KEY, revision, msgspec.json.encode(state), guards)
        self._state, self.status = state, RecoveryStatus(state.coordinator)
        if not await await_call(partial(self._host.add_trust, [state.guard])):
            raise StepError("the store did not answer")

    async def attempt_recovery(self, state: RecoveryState, revision: int, accepted_risks: Sequence[str]) -> int | None:
        """Return the new epoch, or None if `status` has reasons to wait. `state` must name this coordinator."""
        survey = await self._survey_disks(0, accepted_risks)
        if not survey:
            return None
        if state.is_cold_start and self._is_store_intact(survey, state.epoch):  # Full disks could not be fenced.
            value = msgspec.json.encode(RecoveryState(state.epoch))
            await swap_record(self._host, STATE_KEY, revision, value, self._list_guards())
            self._host.log_event(f"{len(survey.reports)} disks have confirmed the store")
            return state.epoch
        wall_time = self._host.wall_time if _may_leave_history(survey) else None
        epoch = select_epoch([state.epoch, *survey.terms], wall_time)
        if wall_time is not None:  # Any later recovery then reads a later second.
            await await_call(partial(self._host.call_later, 1 - wall_time % 1))
        self._attempt_count += 1
        state = replace(state, epoch=epoch)
        revision = await swap_record(self._host, STATE_KEY, revision, msgspec.json.encode(state), self._list_guards())
        self._state = state
        if not (survey := await self._survey_disks(epoch, accepted_risks)):
            return None
        if not is_epoch_unused(epoch, survey.terms):
            raise StepError("a disk has a later term than the first survey found")
        await self._rebuild_store(survey, epoch)
        await swap_record(
            self._host, STATE_KEY, revision, msgspec.json.encode(RecoveryState(epoch)), self._list_guards()
        )
        steps = ", ".join("none" if step is None else str(step) for step in self.status.saved_steps)
        self._host.log_event(f"the store was rebuilt from {len(survey.reports)} disks; the saved steps are {steps}")
        return epoch

    def _is_store_intact(self, survey: _Survey, epoch: int) -> bool:
        """An earlier attempt may have raised `epoch`, and then written the roster and some commit records."""
        epochs = [survey.stored[i].epoch if i in survey.stored else 0 for i in range(self._plan.stage_count)]
        reports = list(survey.reports.values())
        return set(epochs) == {epoch} and confirms_store(
            self._plan, reports, survey.stored, survey.stored_roster, epoch
        )

    async def _run_round(self) -> int | None:
        records = await read_records(self._host, [STATE_KEY, STATUS_KEY, ACCEPTANCE_KEY])
        state, revision = decode_state(records)
        if (is_trusted := await await_call(self._host.check_trust)) is None:
            raise StepError("the store did not answer")
        if is_trusted and state.coordinator:
            self._marked_revision = revision
        elif is_trusted:
            if not revision:
                await swap_record(self._host, STATE_KEY, 0, msgspec.json.encode(state), [TRUSTED_PROCESS])
                return None
            has_ended = revision > self._marked_revision  # the recovery that it saw; a rollback would lower it
            is_verified = (
                self._is_verified
                or has_ended
                or await verify_store(self._plan, self._host, state.epoch, has_roster=self._has_roster)
            )
            if decode_state(await read_records(self._host, [STATE_KEY]))[0] != state:
                return None  # The trust may be that of a recovery which has begun since the first read.
            if is_verified:
                return state.epoch
            self._host.log_event("no worker is running, so this one compares the store with the disks")
            await self.start_recovery(state, revision, is_cold_start=True)
            return None
        is_own = self._state is not None and self._state.coordinator == state.coordinator
        if is_own and is_trusted:
            self._state = state
            self._heartbeat = self._heartbeat or Procedure(self._publish_status())
            return await self.attempt_recovery(state, revision, decode_status(records, ACCEPTANCE_KEY, state).risks)
        self._stop_heartbeat()
        if is_own or not state.coordinator or self._is_coordinator_silent(records):
            self._host.log_event(
                "the store may have lost records, so this worker rebuilds it from the disks", "warning"
            )
            await self.start_recovery(state, revision, is_cold_start=state.is_cold_start and is_trusted)
        elif await self._is_coordinator_isolated(decode_status(records, STATUS_KEY, state)):
            self._host.log_event(
                "the recovery's coordinator reaches too few disks, so this worker takes over", "warning"
            )
            await self.start_recovery(state, revision, is_cold_start=state.is_cold_start and is_trusted)
        return None

    def _is_coordinator_silent(self, records: Records) -> bool:
        now, revision = self._host.now, sum(records[key][1] for key in (STATE_KEY, STATUS_KEY) if key in records)
        if revision != self._status_revision:
            self._status_revision, self._status_changed_at = revision, now
        poll_seconds = _POLL_SECONDS_PER_WORKER * self._plan.stage_count * self._plan.replica_count
        return now - self._status_changed_at > _TAKEOVER_TIMEOUTS * self._plan.failure_timeout_seconds + poll_seconds

    async def _is_coordinator_isolated(self, status: RecoveryStatus) -> bool:
        """Return whether this worker has twice in a row reached the failure domains that the coordinator lacks."""
        if not status.lacks_domains:
            self._probed_at, self._reaches_domains = math.inf, False
            return False
        self._probed_at = min(self._probed_at, self._host.now)
        if self._host.now - self._probed_at <= _TAKEOVER_TIMEOUTS * self._plan.failure_timeout_seconds:
            return False
        addresses = list({item.host: item.address for item in await list_workers(self._host)}.values())
        calls = {address: partial(self._host.inspect_disk, address) for address in addresses[:_PROBED_HOST_COUNT]}
        answers: dict[str, DiskReport | None] = await gather_calls(calls)
        had_reached, hosts = self._reaches_domains, {report.host for report in answers.values() if report}
        self._probed_at, self._reaches_domains = self._host.now, len(hosts) >= self._plan.durable_copies
        return had_reached and self._reaches_domains

    async def _publish_status(self) -> None:
        while True:
            with suppress(StepError):
                await overwrite_record(self._host, STATUS_KEY, msgspec.json.encode(self.status), self._list_guards())
            await await_call(partial(self._host.call_later, 2 * self._plan.heartbeat_seconds))

    def _stop_heartbeat(self) -> None:
        if self._heartbeat:
            self._heartbeat.is_running, self._heartbeat = False, None

    def _list_guards(self) -> list[Guard]:
        assert self._state
        return [TRUSTED_PROCESS, self._state.guard]

    def _set_status(self, status: RecoveryStatus) -> None:
        reasons = (*status.obstacles, *status.risks)
        if reasons and reasons != (*self.status.obstacles, *self.status.risks) and not self._is_exclusive:
            self._host.log_event(f"the recovery waits (see `kinetic recover`): {'; '.join(reasons)}", "warning")
        self.status = status

    async def _survey_disks(self, epoch: int, accepted_risks: Sequence[str]) -> _Survey | None:
        """Return None unless the recovery may continue. An `epoch` of 0 fences no disk."""
        members = await list_workers(self._host)
        keys = {get_commit_record_key(stage): stage for stage in range(self._plan.stage_count)}
        records = await read_records(self._host, [ROSTER_KEY, *keys])
        stored = {
            keys[key]: msgspec.msgpack.decode(records[key][0], type=CommitRecord) for key in keys if key in records
        }
        lists_pins = self._plan.rule == "backprop"
        calls = {item.address: partial(self._host.survey_disk, item.address, epoch, lists_pins) for item in members}
        answers: dict[str, DiskReport | None] = await gather_calls(calls)
        # A disk may answer at several addresses. One that another coordinator has fenced has made no promise.
        addresses = {item.worker_id: address for address, item in sorted(answers.items()) if item}
        reports = {
            address: report
            for address in addresses.values()
            if (report := answers[address]) and (not epoch or report.epoch < epoch)
        }
        roster = _get_stored_roster(records, stored, members)
        selection = self._select_versions(exclude_outranked_branches(list(reports.values()), stored), stored, roster)
        steps = (version.state.step if version else None for version in map(selection.versions.get, keys.values()))
        status = RecoveryStatus(self.status.coordinator, selection.risks, selection.obstacles, tuple(steps))
        domain_count = len({report.host for report in reports.values()})
        self._set_status(replace(status, lacks_domains=domain_count < self._plan.durable_copies))
        if selection.obstacles or not set(selection.risks) <= set(accepted_risks):
            return None
        terms = [record.term for record in stored.values()] + [report.epoch for report in reports.values()]
        terms += [commit_id.term for report in reports.values() for _, commit_id in report.file_ids]
        terms += [commit_id.term for report in reports.values() for commit_id in report.logged_ids.values()]
        return _Survey(selection, reports, stored, set(terms), roster)

    async def _rebuild_store(self, survey: _Survey, epoch: int) -> None:
        selection, reported_hosts = survey.selection, {item.worker_id: item.host for item in survey.reports.values()}
        # To drop or add a disk here would be a change of the roster, of which a later recovery might not learn.
        hosts = {worker_id: reported_hosts.get(worker_id, host) for worker_id, host in selection.roster.hosts.items()}
        present_hosts = {reported_hosts[worker_id] for worker_id in hosts if worker_id in reported_hosts}
        is_replaced = self._is_exclusive or selection.risks or len(present_hosts) < self._plan.durable_copies
        roster = (
            Roster(epoch, 0, reported_hosts) if is_replaced else Roster(epoch, 0, hosts, selection.roster.absent_count)
        )
        roster = replace(roster, restarts=list_restarts(self._plan, selection, epoch))
        reports = {address: item for address, item in survey.reports.items() if item.worker_id in roster.hosts}
        zone_count = min(self._plan.durable_zones, count_zones(item.host for item in reports.values()))
        spread = Spread(self._plan.durable_copies, zone_count)
        copies = {
            stage: self._save_version(stage, version, epoch, spread, survey.reports, reports)
            for stage, version in selection.versions.items()
        }
        commits = await self._await_copies(copies)
        if errors := [commit for commit in commits.values() if isinstance(commit, str)]:
            raise StepError(errors[0])
        written: dict[str, str | None] = await gather_calls(
            {address: partial(self._host.write_roster, address, roster) for address in reports}
        )
        unwritten_hosts = list_domains(roster, roster.hosts.keys() - written.values())
        if may_hide_writes(roster, unwritten_hosts, selection.quorum):
            raise StepError(f"{len(unwritten_hosts)} failure domains cannot write the roster")
        roster_record = RosterRecord(allows_single_zone=zone_count < self._plan.durable_zones, active=roster)
        await overwrite_record(self._host, ROSTER_KEY, msgspec.json.encode(roster_record), self._list_guards())
        for stage in range(self._plan.stage_count):
            commit = commits.get(stage)
            record = _create_commit_record(survey, stage, epoch, commit if isinstance(commit, Commit) else None)
            if self._plan.rule == "backprop":
                record = set_common_cut(stage, record, selection.common, selection.versions, survey.reports.values())
            value = msgspec.msgpack.encode(record)
            await overwrite_record(self._host, get_commit_record_key(stage), value, self._list_guards())

    async def _await_copies(self, copies: Mapping[int, Coroutine[Any, Any, Commit | str]]) -> dict[int, Commit | str]:
        """Cancel `copies` once another coordinator has taken over, since the job may need this worker meanwhile."""
        procedures: list[Procedure] = []

        def start_procedure(steps: Coroutine[Any, Any, Commit | str], on_result: Callable[[Any], None]) -> None:
            procedures.append(Procedure(steps, on_result))

        steps_by_key = {**copies, _TAKEOVER_KEY: self._await_takeover()} if copies else {}
        results: dict[int, Commit | str] = await gather_calls(
            {key: partial(start_procedure, steps) for key, steps in steps_by_key.items()},
            lambda results: _TAKEOVER_KEY in results or len(results) == len(copies),
        )
        for procedure in procedures:
            procedure.is_running = False
        return results

    async def _await_takeover(self) -> str:
        while True:
            await await_call(partial(self._host.call_later, self._plan.failure_timeout_seconds))
            with suppress(StepError):
                if decode_state(await read_records(self._host, [STATE_KEY]))[0] != self._state:
                    return "another worker has taken over the recovery"

    async def _save_version(
        self,
        stage: int,
        version: Commit,
        epoch: int,
        spread: Spread,
        reports: Mapping[str, DiskReport],
        targets: Mapping[str, DiskReport],
    ) -> Commit | str:
        """Return the new commit, or why it has too few copies. A disk that has the file only adds a name for it."""
        plan, commit_id = self._plan, CommitId(epoch, 0)
        limits = plan.max_staleness_steps, plan.buffer_bytes, plan.max_unsaved_steps
        block = encode_block(RecordBlock(stage, commit_id, version.id, version.state, [], *limits))
        sources = tuple(address for address, report in reports.items() if report.worker_id in version.locations)
        request = CopyRequest(stage, commit_id, version.sha256, sources, block, None, (), source_id=version.id)
        addresses, error = list(targets), "too few disks"
        offset = stage * len(addresses) // plan.stage_count  # spreads the stages' new copies over the disks
        copies: dict[str, str] = {}  # worker id by host
        for address in sorted(addresses[offset:] + addresses[:offset], key=lambda address: address not in sources):
            if spread.is_needed(targets[address].host, copies):
                result: CopyResult = await await_call(partial(self._host.copy_version, address, request))
                if result.worker_id == targets[address].worker_id:
                    copies[result.host] = result.worker_id
                else:
                    error = f"{address}: {result.error}"
        if spread.count_missing(copies):
            return f"stage {stage}'s version has {len(copies)} of durable_copies={plan.durable_copies} copies ({error})"
        is_single_zone = spread.zone_count < plan.durable_zones
        return replace(version, id=commit_id, locations=tuple(copies.values()), is_single_zone=is_single_zone)


def _may_leave_history(survey: _Survey) -> bool:
    """Return whether a late disk may have later commits: a loss is accepted, or a disk is from a backup."""
    return bool(survey.selection.risks) or any(report.is_restored for report in survey.reports.values())


def _get_stored_roster(records: Records, stored: Mapping[int, CommitRecord], members: Sequence[Member]) -> RosterRecord:
    """Only a job from before format version 5 has commits without a roster. Its disks are those that they name."""
    roster = msgspec.json.decode(records.get(ROSTER_KEY, (b"{}", 0))[0], type=RosterRecord)
    if roster.active.hosts or not any(record.commit for record in stored.values()):
        return roster
    hosts = {member.worker_id: member.host for member in members}
    worker_ids = [member.worker_id for item in stored.values() if not item.is_vacant for member in item.get_members()]
    worker_ids += [worker_id for item in stored.values() if item.commit for worker_id in item.commit.locations]
    return RosterRecord(active=Roster(hosts={worker_id: hosts.get(worker_id, worker_id) for worker_id in worker_ids}))


def _create_commit_record(survey: _Survey, stage: int, epoch: int, commit: Commit | None) -> CommitRecord:
    """Keep the stored record's members. Keep its pins too, unless it is more than one commit behind the disks.

    A lost write may have released a pin, and then a leader of the previous store still has disks delete its file. So a
    pin lists only the disks that have reported the file after their fence.
    """
    record = survey.stored.get(stage) or CommitRecord(0, _NO_LEADER)
    version, pins = survey.selection.versions.get(stage), list[Commit]()
    for pin in record.pins if continues_record(version, record) else ():
        if holders := [item.worker_id for item in survey.reports.values() if (stage, pin.id) in item.file_ids]:
            pins.append(replace(pin, locations=tuple(holders)))
    restored_term = epoch if version and record.term < version.id.term else record.restored_term
    if not (version and record.commit and version.sha256 == record.commit.sha256):
        record = replace(record, holders=None)  # The table describes the history of the stored commit only.
    return replace(record, term=epoch, epoch=epoch, commit=commit, pins=tuple(pins), restored_term=restored_term)
