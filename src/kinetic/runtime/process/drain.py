"""Under `backprop`, keeps an exiting worker training until every stage has applied the batches that were issued.

A stage that saved one step more than another would replay that step with its newer weights after a resume. So the
first stage's leader stops issuing batches, and watches the other stages' steps. All other exiting workers follow
`drain_state` in its commit record. Unless that leader and another stage's exit, the job continues and they leave.
"""

import asyncio
import logging
import time
from contextlib import suppress
from typing import NamedTuple

import msgspec

from kinetic.errors import KineticError
from kinetic.protocol.ledger import decode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, CommitRecord, get_commit_record_key
from kinetic.protocol.stage.leader import Leader
from kinetic.runtime.access import read_control
from kinetic.runtime.job import Job
from kinetic.runtime.network.admission import probe_process
from kinetic.runtime.process.driver import Driver
from kinetic.runtime.process.stop_wait import BUSY_TIMEOUTS_MAX
from kinetic.runtime.process.watchdog import Activity
from kinetic.runtime.storage.store import Store

# Each is a number of failure timeouts.
_START_TIMEOUTS = 2  # until the other stages' leaders have received the same signal or stop request
_IDLE_TIMEOUTS = 4  # without a pass, a step or a commit at any stage, as when one is dead

logger = logging.getLogger(__name__)


class _Observation(NamedTuple):
    progress: list[float]  # counters that change while the awaited workers are active
    addresses: list[str]  # of those workers
    has_exiting_peer: bool  # one of them has announced its drain


async def drain_pipeline(job: Job, store: Store, driver: Driver, activity: Activity) -> None:
    """Return once the stages are at one step, or cannot reach one. It may be cancelled and called again."""
    plan = job.plan
    if plan.rule != "backprop" or not driver.can_start_pass:
        return
    driver.versions.is_leaving = True
    timeout_seconds = plan.failure_timeout_seconds
    started_at = active_at = time.monotonic()
    is_job_exiting = not job.config.cluster.store
    first_leader: Leader | None = None
    previous_progress: list[float] = []
    with suppress(KineticError):  # Without this run's store, no leader can save.
        while driver.group:
            for node in driver.group.nodes:
                node.start_drain()
            first_leader = next((node.leader for node in driver.group.nodes if node.context.stage == 0), None)
            observation = await (_poll_stages(plan, store, first_leader) if first_leader else _poll_drain(plan, store))
            if not observation or (control := (await asyncio.to_thread(read_control, store))[0]).failure:
                break
            is_job_exiting |= control.is_stopped or observation.has_exiting_peer
            is_probe_due = time.monotonic() - active_at > timeout_seconds / 2
            if observation.progress != previous_progress or (
                is_probe_due and await _has_busy_worker(plan, observation.addresses)
            ):
                previous_progress, active_at = observation.progress, time.monotonic()
            deadline = min(
                active_at + (_IDLE_TIMEOUTS if previous_progress else _START_TIMEOUTS) * timeout_seconds,
                started_at + (BUSY_TIMEOUTS_MAX if is_job_exiting else _START_TIMEOUTS) * timeout_seconds,
            )
            if time.monotonic() >= deadline:
                if first_leader and is_job_exiting:
                    logger.warning("the stages have not reached the same step, so a resume may be inexact")
                break
            activity.extend_exit()
            await asyncio.sleep(plan.heartbeat_seconds / 2)
    if first_leader:
        first_leader.finish_drain()


async def _has_busy_worker(plan: Plan, addresses: list[str]) -> bool:
    """A worker whose pass holds the interpreter lock can report neither that pass nor its own drain."""
    return "busy" in await asyncio.gather(*(probe_process(address, plan.heartbeat_seconds) for address in addresses))


async def _poll_stages(plan: Plan, store: Store, first_leader: Leader) -> _Observation | None:
    """Observe every stage. Return None once the drain has ended."""
    stored_records = await asyncio.to_thread(store.list_records, COMMIT_RECORD_PREFIX)
    records = [msgspec.msgpack.decode(stored_records[key].value, type=CommitRecord) for key in sorted(stored_records)]
    if len(records) < plan.stage_count or first_leader.update_drain([record.step for record in records]):
        return None
    reports = [report for record in records for report in record.replicas]
    progress = [
        sum(record.step + (record.commit.state.step if record.commit else 0) for record in records),
        sum(report.forward_count for report in reports),
        sum(report.running_seconds for report in reports),
    ]
    addresses = [report.member.address for report in reports]
    return _Observation(progress, addresses, any(record.drain_state for record in records[1:]))


async def _poll_drain(plan: Plan, store: Store) -> _Observation | None:
    """Observe the first stage's leader, which shows no progress before its drain. Return None after it."""
    key = get_commit_record_key(0)
    if not (stored_record := (await asyncio.to_thread(store.get_records, [key])).get(key)):
        return None
    record = msgspec.msgpack.decode(stored_record.value, type=CommitRecord)
    is_complete = record.commit and len(decode_ids(record.commit.state.complete)) == plan.batch_count
    if is_complete or record.drain_state == "ended":
        return None
    is_draining = record.drain_state is not None
    return _Observation([stored_record.revision] if is_draining else [], [record.leader.address], is_draining)
