"""Further copies of saved versions, and changes of their locations. Leaders and leaving disks both make them."""

from msgspec.structs import replace

from kinetic.protocol.host import CopyRequest
from kinetic.protocol.lineage import get_commit_lineage
from kinetic.protocol.records import Commit, CommitRecord


def create_copy_request(stage: int, record: CommitRecord, version: Commit, sources: tuple[str, ...]) -> CopyRequest:
    """Return the request for a further copy of `version`, which the acknowledged `record` names."""
    pins = tuple(pin.id for pin in record.pins)
    confirmed_id = record.commit.id if record.commit else None
    lineage = get_commit_lineage(record.commit)
    return CopyRequest(
        stage, version.id, version.sha256, sources, b"", confirmed_id, pins, lineage=lineage, holders=record.holders
    )


def merge_locations(record: CommitRecord, base: Commit, changed: Commit) -> CommitRecord:
    """Apply the change from `base` to `changed`. If `record` has another change of that version, keep both lists."""
    version = next((item for item in record.list_versions() if item.id == changed.id), None)
    if not version or changed.locations in (base.locations, version.locations):
        return record
    retained_ids = () if version.locations == base.locations else version.locations
    return record.replace_version(replace(version, locations=tuple(dict.fromkeys(changed.locations + retained_ids))))


def adopt_locations(record: CommitRecord, base: CommitRecord, changed: CommitRecord) -> CommitRecord:
    """Apply the changes of all versions' locations from `base` to `changed`."""
    base_versions = {version.id: version for version in base.list_versions()}
    for version in changed.list_versions():
        record = merge_locations(record, base_versions.get(version.id, replace(version, locations=())), version)
    return record
