"""The roster: the disks that may hold a stage's saved version. It lets a recovery know whom it has not heard from.

Let D be `durable_copies`, and Q the quorum of a roster. Two rules hold:

1. A commit record lists a further disk only in a swap that is conditional on that disk's key in the store. The key
   exists only while the disk is in the active roster, and a disk leaves the roster only when no commit lists it.
2. A change only adds or only removes disks, and takes effect once Q failure domains of the previous roster have it.

So whoever hears from all but Q - 1 domains of a roster learns of its successor, or else finds every saved version.

With `durable_zones` = 2, a third rule holds:

3. A commit in a single zone is conditional on `allows_single_zone`. The zone quorum is 2 only while that is false and
   no stage's newest commit is such a one, and a change then also needs two zones of the previous roster.

So it then suffices to hear from all zones but one. That takes three zones: of two, each may continue without the other.
"""

from collections.abc import Collection, Iterable

import msgspec
from msgspec import Struct

from kinetic.protocol.host import Guard
from kinetic.protocol.records import CommitRecord, Roster
from kinetic.protocol.zones import Spread, count_zones

ROSTER_KEY = "roster"
DISK_PREFIX = "disks/"
SINGLE_ZONE_GUARD = Guard(ROSTER_KEY, b'{"allows_single_zone":true,')


class RosterRecord(Struct, frozen=True, kw_only=True):
    """Stored as JSON, so that a `Guard` can compare its first two fields."""

    allows_single_zone: bool = False  # all members have long been in one zone
    version: int = 0  # rises with each write in an epoch
    active: Roster = Roster()
    pending: Roster | None = None
    retiring_ids: tuple[str, ...] = ()  # their keys are being deleted, and must not be written

    @property
    def guard(self) -> Guard:
        return Guard(ROSTER_KEY, msgspec.json.encode(self).partition(b'"active"')[0])


def compute_quorum(roster: Roster, durable_copies: int) -> int:
    """Return Q. A change survives the loss of D - 1 domains, and a recovery hears from at least D.

    A lower Q is as safe, so domains that were already absent do not count. They could not help with the next change.
    """
    present_count = count_domains(roster, roster.hosts) - roster.absent_count
    return max(1, min(durable_copies, present_count - durable_copies + 1))


def compute_quorum_spread(roster: Roster, durable_copies: int) -> Spread:
    return Spread(compute_quorum(roster, durable_copies), roster.zone_quorum)


def may_hide_writes(roster: Roster, missing_hosts: Collection[str], quorum: Spread) -> bool:
    """Return whether `missing_hosts` may have a write that the other domains of `roster` lack.

    Those others are also enough to include a domain that any other recovery hears from.
    """
    other_count = len(set(roster.hosts.values()).difference(missing_hosts))
    is_zone_loss = count_zones(missing_hosts) < quorum.zone_count and other_count >= quorum.domain_count
    return len(missing_hosts) >= quorum.domain_count and not is_zone_loss


def list_domains(roster: Roster, worker_ids: Iterable[str]) -> set[str]:
    return {roster.hosts[worker_id] for worker_id in worker_ids if worker_id in roster.hosts}


def count_domains(roster: Roster, worker_ids: Iterable[str]) -> int:
    return len(list_domains(roster, worker_ids))


def encode_disk_value(epoch: int, host: str = "") -> bytes:
    """Return the value of a disk's key. With `epoch` in it, a recovery need not delete the keys of a restored store."""
    return f"{epoch} {host}".encode()


def list_location_guards(stored: CommitRecord, proposed: CommitRecord) -> list[Guard]:
    """Return the conditions of a swap from `stored` to `proposed`."""
    listed_ids = stored.commit.locations if stored.commit else ()
    guards = [
        Guard(DISK_PREFIX + worker_id, encode_disk_value(proposed.epoch))
        for worker_id in (proposed.commit.locations if proposed.commit else ())
        if worker_id not in listed_ids
    ]
    is_new = proposed.commit_id != stored.commit_id
    return [*guards, SINGLE_ZONE_GUARD] if is_new and proposed.commit and proposed.commit.is_single_zone else guards
