"""Under `backprop`, keeps an exiting worker training until every stage has applied the batches that were issued.

A stage that saved one step more than another would replay that step with its newer weights after a resume. So the
first stage's leader stops issuing batches, and watches the other stages' steps. All other exiting workers follow
`drain_state` in its commit record. If that leader is not exiting, the job continues and they leave.
"""

import asyncio
import logging
import time
from contextlib import suppress

import msgspec

from kinetic.errors import KineticError
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, CommitRecord, get_commit_record_key
from kinetic.protocol.stage.leader import Leader
from kinetic.runtime.access import read_control
from kinetic.runtime.process.driver import Driver
from kinetic.runtime.process.stop_wait import BUSY_TIMEOUTS_MAX
from kinetic.runtime.process.watchdog import Activity
from kinetic.runtime.storage.store import Store

# Each is a number of failure timeouts.
_START_TIMEOUTS = 2  # until the first stage's leader has received the same signal or stop request
_IDLE_TIMEOUTS = 4  # without a pass, a step or a commit at any stage, as when one is dead

logger = logging.getLogger(__name__)


async def drain_pipeline(plan: Plan, store: Store, driver: Driver, activity: Activity) -> None:
    """Return once the stages are at one step, or cannot reach one. It may be cancelled and called again."""
    if plan.rule != "backprop" or not driver.can_start_pass:
        return
    driver.versions.is_leaving = True
    timeout_seconds = plan.failure_timeout_seconds
    deadline = time.monotonic() + _START_TIMEOUTS * timeout_seconds
    deadline_max = time.monotonic() + BUSY_TIMEOUTS_MAX * timeout_seconds
    first_leader: Leader | None = None
    previous_progress: list[float] = []
    with suppress(KineticError):  # Without this run's store, no leader can save.
        while driver.group:
            for node in driver.group.nodes:
                node.start_drain()
            first_leader = next((node.leader for node in driver.group.nodes if node.context.stage == 0), None)
            progress = await (_poll_stages(plan, store, first_leader) if first_leader else _poll_drain(plan, store))
            if progress is None or (await asyncio.to_thread(read_control, store))[0].failure:
                break
            if progress != previous_progress:
                previous_progress, deadline = progress, time.monotonic() + _IDLE_TIMEOUTS * timeout_seconds
            if time.monotonic() >= min(deadline, deadline_max):
                if first_leader:
                    logger.warning("the stages have not reached the same step, so a resume may be inexact")
                break
            activity.extend_exit()
            await asyncio.sleep(plan.heartbeat_seconds / 2)
    if first_leader:
        first_leader.finish_drain()


async def _poll_stages(plan: Plan, store: Store, first_leader: Leader) -> list[float] | None:
    """Return counters that change while any stage works, or None once the drain has ended."""
    stored_records = await asyncio.to_thread(store.list_records, COMMIT_RECORD_PREFIX)
    records = [msgspec.msgpack.decode(record.value, type=CommitRecord) for record in stored_records.values()]
    if len(records) < plan.stage_count or first_leader.update_drain([record.step for record in records]):
        return None
    reports = [report for record in records for report in record.replicas]
    return [
        sum(record.step + (record.commit.state.step if record.commit else 0) for record in records),
        sum(report.forward_count for report in reports),
        sum(report.running_seconds for report in reports),
    ]


async def _poll_drain(plan: Plan, store: Store) -> list[float] | None:
    """Return the revision of the first stage's record during its drain, nothing before it, and None after it."""
    key = get_commit_record_key(0)
    if not (stored_record := (await asyncio.to_thread(store.get_records, [key])).get(key)):
        return None
    record = msgspec.msgpack.decode(stored_record.value, type=CommitRecord)
    is_complete = record.commit and len(decode_ids(record.commit.state.complete)) == plan.batch_count
    if is_complete or record.drain_state == "ended":
        return None
    return [stored_record.revision] if record.drain_state else []
