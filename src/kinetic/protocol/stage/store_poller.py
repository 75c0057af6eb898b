"""A leader's view of the control record and of other stages' commit records, and the repair of leaderless stages."""

import math
import statistics
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import msgspec

from kinetic.protocol.context import Context
from kinetic.protocol.host import Records
from kinetic.protocol.plan import Plan
from kinetic.protocol.pool_record import POOL_KEY, decode_pool_record
from kinetic.protocol.records import (
    CONTROL_KEY,
    LAG_SLOWDOWN,
    CommitId,
    CommitRecord,
    Control,
    Member,
    get_commit_record_key,
)
from kinetic.protocol.stage.leaderless_repairer import LeaderlessRepairer

_SCANNED_STAGE_COUNT = 16  # further commit records that each poll reads while a repair needs a disk


def is_stall(plan: Plan, seconds: float, step_seconds: float) -> bool:
    """Return whether a delay of `seconds` is lag for a stage that usually takes `step_seconds` (0 if unknown)."""
    return step_seconds > 0 and seconds > plan.failure_timeout_seconds + LAG_SLOWDOWN * step_seconds


class StorePoller:
    def __init__(
        self,
        context: Context,
        upstream_id: CommitId,
        get_disks: Callable[[], Sequence[Member]],
        can_repair: Callable[[], bool],
        on_poll: Callable[[Iterable[CommitRecord]], None],
    ) -> None:
        """`on_poll` gets the commit records that a successful poll has read."""
        self._context, self._plan, self._host = context, context.plan, context.host
        self._get_disks, self._can_repair, self._on_poll = get_disks, can_repair, on_poll
        self.control = Control()
        self.commit_records: dict[int, CommitRecord] = {}  # of the following stages, and of others with useful disks
        self.first_record: CommitRecord | None = None
        self.upstream_id, self.usual_contention, self.upstream_step_seconds = upstream_id, 0.0, 0.0
        self.low_disk_stages: list[int] = []  # the others whose commit records had `has_low_disk` at the last poll
        self.polled_cut = 0  # the newest pinned cut at the start of the last successful poll
        self.is_downstream_stalled = self._is_polling = self._is_closed = False
        self._downstream_heartbeat = 0, math.inf  # the revision of the next stage's record, and when it was first read
        self._leaderless_repairers: dict[int, LeaderlessRepairer] = {}  # by stage
        self._scan_offset = 0
        self._started_at, self._polled_at = self._host.now, -math.inf

    def close(self) -> None:
        self._is_closed = True
        for repairer in self._leaderless_repairers.values():
            repairer.close()

    def list_following_records(self) -> list[CommitRecord]:
        """Return the other stages' records, from the next stage on. The first stage follows the last."""
        stages = sorted(self.commit_records, key=lambda other: (other - self._context.stage) % self._plan.stage_count)
        return [self.commit_records[stage] for stage in stages]

    def poll_store(self, pinned_cut: int, *, needs_all_stages: bool, needs_disks: bool) -> None:
        """Read the control record, and the commit records of the first stage, the neighbours and other disks."""
        plan, now, stage = self._plan, self._host.now, self._context.stage
        has_settled = now - self._started_at > 2 * plan.failure_timeout_seconds  # The other stages have started.
        if self._is_polling or now - self._polled_at < plan.heartbeat_seconds * (2 if has_settled else 0.5):
            return
        self._is_polling, self._polled_at = True, now
        count = plan.stage_count if needs_all_stages else max(plan.disk_stage_count, len(self._list_watched_stages()))
        offsets = list(range(1, count + 1))
        zones = {other: record.leader.zone for other, record in self.commit_records.items()}
        own_zone, near_offsets = self._context.member.zone, range(1, plan.disk_stage_count + 1)
        if any(zones.get((stage + offset) % plan.stage_count, own_zone) != own_zone for offset in near_offsets):
            offsets += [-offset for offset in near_offsets]  # The other disks of this zone precede this stage.
        if plan.durable_zones > 1:
            offsets.append(plan.stage_count // 2)
            needs_disks |= set(zones.values()) <= {own_zone}
        if needs_disks or any(item.needs_disks for item in self._leaderless_repairers.values()):
            offsets += range(self._scan_offset, self._scan_offset + _SCANNED_STAGE_COUNT)
            self._scan_offset = (self._scan_offset + _SCANNED_STAGE_COUNT) % plan.stage_count
        stages = {(stage + offset) % plan.stage_count for offset in offsets} - {stage}
        # The leader of a sole stage reads its own record, for `_record_contention`.
        keys = map(get_commit_record_key, sorted(stages | {0, stage - 1} if stage else stages or {0}))
        other_keys = [CONTROL_KEY, POOL_KEY] if plan.is_elastic else [CONTROL_KEY]
        self._host.read_records([*other_keys, *keys], partial(self._handle_records, stages, pinned_cut))

    def _handle_records(self, stages: Iterable[int], pinned_cut: int, records: Records | None) -> None:
        self._is_polling = False
        if records is None or self._is_closed:
            self._detect_downstream_stall({})  # An outage of the store stops every heartbeat.
            return
        self.polled_cut = pinned_cut
        if CONTROL_KEY in records:
            self.control = msgspec.msgpack.decode(records[CONTROL_KEY][0], type=Control)
        pool = decode_pool_record(self._plan, records)
        self._context.update_quota(pool.number, pool.replica_counts[self._context.stage])
        polled_records = {
            stage: msgspec.msgpack.decode(record[0], type=CommitRecord)
            for stage in stages
            if (record := records.get(get_commit_record_key(stage)))
        }
        self.commit_records |= polled_records
        self._detect_downstream_stall(records)
        if record := records.get(get_commit_record_key(0)):
            self.first_record = polled_records[0] = msgspec.msgpack.decode(record[0], type=CommitRecord)
        self.low_disk_stages = [
            stage for stage, item in polled_records.items() if item.has_low_disk and stage != self._context.stage
        ]
        upstream_records = {}
        if record := records.get(get_commit_record_key(self._context.stage - 1)):
            upstream = msgspec.msgpack.decode(record[0], type=CommitRecord)
            self.upstream_id, upstream_records = upstream.commit_id, {self._context.stage - 1: upstream}
            self.upstream_step_seconds = upstream.step_seconds or self.upstream_step_seconds
        self._record_contention(polled_records | upstream_records)
        self._on_poll(polled_records.values())
        if self._can_repair():
            self._repair_leaderless_stages(records)

    def _record_contention(self, records: dict[int, CommitRecord]) -> None:
        """All replicas of a stage may be slow together, so its own count only in a job of one stage."""
        values = [
            statistics.median_low(report.load.contention for report in record.replicas)
            for stage, record in records.items()
            if record.replicas and (stage != self._context.stage or self._plan.stage_count == 1)
        ]
        self.usual_contention = statistics.median_low(values or [self.usual_contention])

    def _detect_downstream_stall(self, records: Records) -> None:
        stage = self._context.stage + 1
        _, revision = records.get(get_commit_record_key(stage), (None, 0))
        if revision != self._downstream_heartbeat[0]:
            self._downstream_heartbeat = revision, self._host.now
        step_seconds = self.commit_records[stage].step_seconds if revision else 0.0
        self.is_downstream_stalled = is_stall(self._plan, self._polled_at - self._downstream_heartbeat[1], step_seconds)

    def _list_watched_stages(self) -> list[int]:
        """Return the following stages up to the first that has a leader. The first stage follows the last."""
        stages = []
        for offset in range(1, self._plan.stage_count):
            stages.append(stage := (self._context.stage + offset) % self._plan.stage_count)
            if stage not in self._leaderless_repairers or not self._leaderless_repairers[stage].is_silent:
                break
        return stages

    def _repair_leaderless_stages(self, records: Records) -> None:
        repairers, stages = self._leaderless_repairers, self._list_watched_stages()
        for stage in repairers.keys() - stages:
            repairers.pop(stage).close()
        for stage in stages:
            if record := records.get(get_commit_record_key(stage)):
                commit_record = msgspec.msgpack.decode(record[0], type=CommitRecord)
                if stage not in repairers:
                    repairers[stage] = LeaderlessRepairer(self._context, stage, commit_record, self._get_disks)
                repairers[stage].handle_read(commit_record, record[1], self._polled_at)
