"""The roster: the disks that may hold a stage's saved version. It lets a recovery know whom it has not heard from.

Let D be `durable_copies`, and Q the quorum of a roster. Two rules hold:

1. A commit record lists a further disk only in a swap that is conditional on that disk's key in the store. The key
   exists only while the disk is in the active roster, and a disk leaves the roster only when no commit lists it.
2. A change only adds or only removes disks, and takes effect once Q failure domains of the previous roster have it.

So whoever hears from all but Q - 1 domains of a roster learns of its successor, or else finds every saved version.
"""

from collections.abc import Iterable

from msgspec import Struct

from kinetic.protocol.host import Guard
from kinetic.protocol.records import CommitRecord, Roster

ROSTER_KEY = "roster"
DISK_PREFIX = "disks/"


class RosterRecord(Struct, frozen=True):
    """Stored as JSON, so that a `Guard` can compare `version`."""

    version: int = 0  # rises with each write in an epoch
    active: Roster = Roster()
    pending: Roster | None = None
    retiring_ids: tuple[str, ...] = ()  # their keys are being deleted, and must not be written

    @property
    def guard(self) -> Guard:
        return Guard(ROSTER_KEY, b'{"version":%d,' % self.version)


def compute_quorum(roster: Roster, durable_copies: int) -> int:
    """Return Q. A change survives the loss of D - 1 domains, and a recovery hears from at least D.

    A lower Q is as safe, so domains that were already absent do not count. They could not help with the next change.
    """
    present_count = count_domains(roster, roster.hosts) - roster.absent_count
    return max(1, min(durable_copies, present_count - durable_copies + 1))


def count_domains(roster: Roster, worker_ids: Iterable[str]) -> int:
    return len({roster.hosts[worker_id] for worker_id in worker_ids if worker_id in roster.hosts})


def encode_disk_value(epoch: int, host: str = "") -> bytes:
    """Return the value of a disk's key. With `epoch` in it, a recovery need not delete the keys of a restored store."""
    return f"{epoch} {host}".encode()


def list_location_guards(stored: CommitRecord, proposed: CommitRecord) -> list[Guard]:
    """Return the conditions of a swap from `stored` to `proposed`."""
    listed_ids = stored.commit.locations if stored.commit else ()
    return [
        Guard(DISK_PREFIX + worker_id, encode_disk_value(proposed.epoch))
        for worker_id in (proposed.commit.locations if proposed.commit else ())
        if worker_id not in listed_ids
    ]
