"""Keeps the saved versions of a data directory whose worker id a copy of that directory has taken."""

import asyncio

import msgspec

from kinetic.protocol.locations import create_copy_request
from kinetic.protocol.records import COMMIT_RECORD_PREFIX, CommitRecord, Member
from kinetic.storage.store import Store
from kinetic.storage.versions import VersionService


async def transfer_versions(store: Store, versions: VersionService, own_address: str, clone: Member) -> bool:
    """Have `clone` pull each version that the store names and that is valid on this disk. Return whether it has all."""
    has_all_versions = True
    for key, record in (await asyncio.to_thread(store.list_records, COMMIT_RECORD_PREFIX)).items():
        stage = int(key.removeprefix(COMMIT_RECORD_PREFIX))
        commit_record = msgspec.msgpack.decode(record.value, type=CommitRecord)
        listed = {version.id: version for version in commit_record.list_versions()}
        checksums = {version.id: version.sha256 for version in listed.values()}
        if not checksums:
            continue
        own = await versions.check_versions(own_address, stage, list(checksums.items()))
        other = await versions.check_versions(clone.address, stage, list(checksums.items()))
        for commit_id in set(own.valid_ids if own else checksums).difference(other.valid_ids if other else ()):
            request = create_copy_request(stage, commit_record, listed[commit_id], (own_address,))
            has_all_versions &= (await versions.copy_version(clone.address, request)).worker_id == clone.worker_id
    return has_all_versions
