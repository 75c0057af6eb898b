"""Chooses a recovery's epoch, which is a term above every one that may be in use.

A term has two halves. The low one, the *short term*, rises with each election and recovery, and is all that a version
tag holds. The high one, the *history time*, is the time of the last recovery that may have left a history behind.

Two restores of one backup see the same disks, so only a clock can give them distinct and ordered commit ids. No
other property depends on that clock: neither half ever falls below one that the recovery has seen.
"""

from collections.abc import Collection

from kinetic.errors import KineticError
from kinetic.protocol.records import TERM_MAX, UNCOMMITTED_TERMS_MAX, get_short_term

_SHORT_TERM_BITS = TERM_MAX.bit_length()
_ORIGIN_SECONDS = 1_577_836_800  # 2020-01-01 in Unix time
_CLOCK_SECONDS_MAX = 2**31 - 2**20  # Even after a wrong clock, all further terms fit a signed 64-bit integer.


def select_epoch(terms: Collection[int], wall_time: float | None) -> int:
    """Return an epoch above `terms`. With `wall_time`, in seconds of Unix time, it starts a new history."""
    # The second interval covers the commits that leaders of the old store make until the disks are fenced.
    short_term = (max(map(get_short_term, terms)) // UNCOMMITTED_TERMS_MAX + 2) * UNCOMMITTED_TERMS_MAX
    if short_term + UNCOMMITTED_TERMS_MAX > TERM_MAX:
        raise KineticError(f"the job has used all {TERM_MAX} terms; start a new run from a checkpoint")
    history_time = max(terms) >> _SHORT_TERM_BITS
    if wall_time is not None:
        history_time = max(history_time + 1, min(int(wall_time) - _ORIGIN_SECONDS, _CLOCK_SECONDS_MAX))
    return history_time << _SHORT_TERM_BITS | short_term


def is_epoch_unused(epoch: int, terms: Collection[int]) -> bool:
    """Return whether both halves of `epoch` exceed those of every term that may follow `terms` without a commit."""
    return max(terms) < epoch and max(map(get_short_term, terms)) + UNCOMMITTED_TERMS_MAX <= get_short_term(epoch)
