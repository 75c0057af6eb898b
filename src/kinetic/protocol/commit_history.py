"""Detects a fork: a stage that has committed from a restored store, although a later commit had been acknowledged.

Commit ids cannot show that, since both branches reuse the same terms. In a store that has lost nothing, one of any two
histories of a stage is a prefix of the other, whenever each was read.
"""

import zlib

from kinetic.errors import KineticError
from kinetic.protocol.records import CommitId, CommitRecord, Control, History, TermEntry
from kinetic.protocol.rollback import get_position, get_restore_id

HISTORY_TERMS_MAX = 64
_UNKNOWN_DIGEST = 0  # of a record without a commit, or of one that has no `history` yet


def get_history(record: CommitRecord | None) -> History:
    """Return the acknowledged commits. An unconfirmed one counts once a leader has claimed its record."""
    if not (record and record.history):
        return (TermEntry(*get_position(record)[0], _UNKNOWN_DIGEST),)
    if not (record.is_commit_unconfirmed and get_restore_id(record)):
        return record.history
    *entries, last = record.history
    return (*entries, last._replace(number=last.number - 1)) if last.number > 1 else tuple(entries)


def extend_history(record: CommitRecord, commit_id: CommitId, now: float | None) -> History:
    """Return the history of `record` followed by `commit_id`.

    `now` is only a nonce: after a rollback of its disk, a leader can repeat a term's first commit bit for bit.
    It is None for a commit that is recovered from its file.
    """
    *entries, last = get_history(record)
    if last.term == commit_id.term:
        return (*entries, last._replace(number=commit_id.number))
    digest = _UNKNOWN_DIGEST if now is None else zlib.crc32(f"{record.leader.worker_id} {now}".encode())
    return (*entries, last, TermEntry(*commit_id, digest))[-HISTORY_TERMS_MAX:]


def is_prefix(prefix: History, history: History) -> bool:
    """Return whether `history` has the last commit of `prefix`, or no longer reaches back to its term."""
    if not prefix or not history:
        return not prefix
    last = prefix[-1]
    return last.term < history[0].term or any(
        entry.term == last.term
        and entry.number >= last.number
        and (entry.digest == last.digest or _UNKNOWN_DIGEST in (entry.digest, last.digest))
        for entry in reversed(history)
    )


def has_forked(first: History, second: History) -> bool:
    return not (is_prefix(first, second) or is_prefix(second, first))


def find_common_id(known: History, stored: History) -> CommitId:
    """Return the id after which `stored` lacks the commits of `known`."""
    numbers = {entry.term: entry.number for entry in stored}
    entries = (item._replace(number=min(item.number, numbers[item.term])) for item in known if item.term in numbers)
    commit_ids = (CommitId(entry.term, entry.number) for entry in entries if is_prefix((entry,), stored))
    return max(commit_ids, default=CommitId(known[0].term, 0))


def is_fork_accepted(control: Control, stage: int, known: History) -> bool:
    """Return whether the job has failed because of the branch `known`, and has been resumed."""
    return not control.failure and (stage, known[-1].term, known[-1].digest) in control.forked_terms


class ForkError(KineticError):
    """Each of two histories of a stage has acknowledged commits that the other lacks."""

    def __init__(self, stage: int, known: History, stored: History) -> None:
        super().__init__(
            f"stage {stage}: it has continued from a restored store or backup that lacked its acknowledged commit "
            f"{known[-1].term}-{known[-1].number}, so its saved steps have forked. No version of either branch was "
            "deleted. If you meant to roll the job back, restore the store and every data directory from the same "
            "backup. Otherwise resume the job and start all workers together: the stage then continues from the "
            "branch with the most saved steps on their disks, and the other's files are kept in `forks/` there."
        )
        self.forked_terms = frozenset((stage, entry.term, entry.digest) for entry in set(known) ^ set(stored))
