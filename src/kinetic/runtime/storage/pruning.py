"""Deletes the version files of stages whose commits no longer go to this worker's disk."""

import asyncio
from contextlib import suppress

import msgspec

from kinetic.errors import KineticError
from kinetic.protocol.records import CommitRecord, get_commit_record_key
from kinetic.runtime.fenced_store import FencedStore
from kinetic.runtime.storage.disk import Disk
from kinetic.runtime.storage.store import Store


def prune_versions(disk: Disk, store: Store, idle_seconds: float) -> None:
    """A stage that has written within `idle_seconds` is skipped, since its commits delete its files."""
    stages = {get_commit_record_key(stage): stage for stage in disk.list_idle_stages(idle_seconds)}
    for key, record in (store.get_records(list(stages)) if stages else {}).items():
        disk.delete_unlisted_files(stages[key], msgspec.msgpack.decode(record.value, type=CommitRecord))


async def prune_periodically(disk: Disk, store: FencedStore, failure_timeout_seconds: float) -> None:
    while True:
        await asyncio.sleep(2 * failure_timeout_seconds)
        if not store.has_epoch:  # A recovery may need the files that an untrusted record calls obsolete.
            continue
        with suppress(KineticError, OSError):  # The worker's other requests to the store and the disk report these.
            await asyncio.to_thread(prune_versions, disk, store, failure_timeout_seconds)
