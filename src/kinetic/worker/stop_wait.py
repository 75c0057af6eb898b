"""Keeps a stopped worker's disk available for leaders that notice the stop late, or are in a long step."""

import asyncio
import time
from contextlib import suppress

import msgspec

from kinetic.errors import KineticError
from kinetic.job.record import Job
from kinetic.network.network import Network
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.storage.store import Store
from kinetic.storage.transfer import fetch_identity
from kinetic.worker.slots import is_worker_leaving
from kinetic.worker.watchdog import Activity

# After `stop`, the wait in failure timeouts for a silent leader or disk. A spare would replace it after as long.
STOP_TIMEOUTS = 8
BUSY_TIMEOUTS_MAX = 40  # the longest that an exiting worker waits for slow commits


def compute_stop_seconds(job: Job) -> float:
    """Return the longest time that a leader takes to save its steps before it exits, without a running step."""
    return STOP_TIMEOUTS * job.plan.failure_timeout_seconds + job.exit_seconds


async def wait_for_leaders(
    job: Job, store: Store, network: Network, activity: Activity, stages: list[int], *, is_stopped: bool
) -> None:
    """Return once the leader of each of `stages` has saved its steps, or has timed out.

    Unless the job `is_stopped`, only the leaders that report that they are exiting are awaited.
    """
    keys = map(get_commit_record_key, stages)
    await asyncio.gather(*(_wait_for_leader(job, store, network, activity, key, is_stopped) for key in keys))


async def _wait_for_leader(
    job: Job, store: Store, network: Network, activity: Activity, key: str, is_stopped: bool
) -> None:
    timeout_seconds, has_answered = STOP_TIMEOUTS * job.plan.failure_timeout_seconds, False
    deadline = time.monotonic() + timeout_seconds
    is_leaving = False
    with suppress(KineticError):  # Without this run's store, no leader can save.
        while time.monotonic() < deadline and (record := (await asyncio.to_thread(store.get_records, [key])).get(key)):
            commit_record = msgspec.msgpack.decode(record.value, type=CommitRecord)
            request = asyncio.create_task(fetch_identity(network, commit_record.leader.address))
            while not request.done():  # The link has a timeout, which is long if a step holds the interpreter lock.
                if job.config.cluster.store and not (is_stopped or is_leaving) and time.monotonic() > deadline:
                    is_leaving = await asyncio.to_thread(is_worker_leaving, store, commit_record.leader.worker_id)
                    if not is_leaving:  # This may be the only machine that exits.
                        request.cancel()
                        return
                activity.extend_exit()
                await asyncio.wait([request], timeout=job.plan.heartbeat_seconds)
            reply = request.result()
            if reply and not reply.is_leading:
                return
            # A leader may answer once before it handles a signal that this worker has also received.
            if not is_stopped and (not reply or (has_answered and not reply.is_leaving)):
                return
            if not reply and commit_record.step <= (commit_record.commit.state.step if commit_record.commit else 0):
                return
            if reply and (reply.is_leaving or not has_answered):  # An exiting leader has timeouts of its own.
                has_answered, deadline = True, time.monotonic() + compute_stop_seconds(job)
                is_leaving = reply.is_leaving
            await asyncio.sleep(job.plan.heartbeat_seconds)
