"""Decides whether a version belongs to the history of a stage's saved version.

Commit ids cannot show that. A store that is rolled back, or a recovery that misses a disk, continues from an earlier
version with ids that soon exceed the lost ones. So each version names the branches on which it and its ancestors were
made. A leader starts one wherever the history may fork: after an election, a lost replica or a change of holders.

A version names only the newest branches. The disks and the store also keep the earlier ones, in a *branch log*.

A leader that is restored with its memory repeats commit ids before it starts a branch. So the commit record also has a
*holder table*, in which a disk finds whether the job's history has the last commit that was announced to it.
"""

import zlib
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from kinetic.protocol.records import (
    NO_COMMIT_ID,
    Branch,
    Commit,
    CommitId,
    CommitRecord,
    HolderTable,
    Lineage,
    StageState,
)
from kinetic.protocol.version_format import find_acknowledged_id

BRANCH_COUNT = 32  # of the newest, which a version names; it bounds the size of a commit record
LOGGED_BRANCH_COUNT = 4096  # of the newest, which a branch log names
HOLDER_COUNT = 32  # of the most recent, which a holder table names; it bounds the size of a commit record
_ROOT_BRANCH = Branch(0, CommitId(-1, 0))  # of the versions before the first branch; it starts a complete branch log

BranchLog = tuple[Branch, ...]  # consecutive branches, oldest first


def get_commit_lineage(commit: Commit | None) -> Lineage:
    return _get_lineage(commit.id, commit.state) if commit else Lineage(NO_COMMIT_ID, NO_COMMIT_ID, ())


def extend_lineage(parent: Lineage, commit_id: CommitId, seed: str, *, starts_branch: bool) -> Lineage:
    """Return the lineage of a child of `parent`. `seed` must be unique."""
    branches, nonce = parent.branches, zlib.crc32(seed.encode())
    if starts_branch:
        branches = (*branches, Branch(nonce, parent.id, parent.nonce))[-BRANCH_COUNT:]
    return Lineage(commit_id, parent.id, branches, nonce)


def extend_branch_log(log: BranchLog, saved: Lineage) -> BranchLog:
    """Return the branches of `saved`, preceded by those of `log` if the two overlap."""
    if len(saved.branches) < BRANCH_COUNT:
        return (_ROOT_BRANCH, *saved.branches)
    if log[-BRANCH_COUNT:] == saved.branches:
        return log
    index = log.index(saved.branches[0]) if saved.branches[0] in log else 0
    return (*log[:index], *saved.branches)[-LOGGED_BRANCH_COUNT:]


def add_holders(record: CommitRecord, commit: Commit) -> HolderTable:
    """Return the holder table of the record in which `commit` succeeds the one of `record`."""
    table = record.holders or HolderTable(record.commit_id)
    items = sorted((table.commit_ids | dict.fromkeys(commit.locations, commit.id)).items(), key=lambda item: item[1])
    default_id = max([table.default_id, *(commit_id for _, commit_id in items[:-HOLDER_COUNT])])
    return HolderTable(default_id, dict(items[-HOLDER_COUNT:]))


def find_unlisted_id(holders: HolderTable | None, worker_id: str, announced_id: CommitId) -> CommitId:
    """Return `announced_id` if no commit with that id has named the disk in the history of `holders`.

    A commit that did name it has had that id, so it is lost, unless it is later than that history's newest.
    """
    return announced_id if holders and announced_id > holders.get_commit_id(worker_id) else NO_COMMIT_ID


def select_forked_files(
    files: Mapping[CommitId, StageState],
    saved: Lineage,
    acknowledged_id: CommitId,
    unlisted_id: CommitId,
    log: BranchLog = (),
) -> list[CommitId]:
    """Return the `files` that have diverged from `saved`, if one of them proves a lost commit.

    The proof is the file `acknowledged_id`, or a file's parent, since a leader writes a version only after the
    acknowledgement of its parent. Any other diverged file proves nothing: every failure of a leader can leave one.
    For `unlisted_id`, see `find_unlisted_id`.
    """
    saved = replace(saved, branches=extend_branch_log(log, saved))
    lineages = {file_id: _get_lineage(file_id, state) for file_id, state in files.items()}
    file_ids = sorted(file_id for file_id, lineage in lineages.items() if _has_diverged(lineage, saved))
    has_lost_parent = any(_differs_at(lineages[item].parent_id, lineages[item], saved) for item in file_ids)
    if unlisted_id in files and unlisted_id < saved.id:
        child_id = CommitId(unlisted_id.term, unlisted_id.number + 1)
        return sorted({*file_ids, unlisted_id, child_id} & files.keys())
    return file_ids if has_lost_parent or acknowledged_id in file_ids else []


def select_incomparable_files(
    files: Mapping[CommitId, StageState], saved: Lineage, pin_ids: Collection[CommitId], log: BranchLog
) -> list[CommitId]:
    """Return the unpinned `files` that precede every branch that `saved` and `log` name, if the newest is among them.

    A disk has compared its other files with the newest one's history before it wrote it, unless a recovery sent it.
    """
    first_id = extend_branch_log(log, saved)[0].parent_id
    file_ids = [
        item for item, state in files.items() if _get_lineage(item, state).id <= first_id and item not in pin_ids
    ]
    return sorted(file_ids) if max(files, key=lambda item: (item.number > 0, item), default=None) in file_ids else []


def is_outranked(file_id: CommitId, state: StageState, record: CommitRecord) -> bool:
    """Return whether the version has diverged from the commit of `record`, and must not replace it.

    It may only if it has more steps, and the job has had no recovery since the fork, which may have had consent.
    """
    lineage, saved = _get_lineage(file_id, state), get_commit_lineage(record.commit)
    if not (record.commit and _has_diverged(lineage, saved)):
        return False
    return _differs_at(CommitId(record.epoch, 0), lineage, saved) or state.step <= record.commit.state.step


def select_lost_files(
    files: Mapping[CommitId, StageState],
    record: CommitRecord,
    acknowledged_id: CommitId,
    unlisted_id: CommitId,
    log: BranchLog = (),
) -> list[CommitId]:
    """Return the `files` that `record` cannot be shown to contain, unless a recovery should select them."""
    saved = get_commit_lineage(record.commit)
    file_ids = select_forked_files(files, saved, acknowledged_id, unlisted_id, log)
    is_ahead = find_acknowledged_id(file_ids, acknowledged_id) > record.commit_id
    if is_ahead and not is_outranked(file_ids[-1], files[file_ids[-1]], record):
        return []
    return file_ids or select_incomparable_files(files, saved, [pin.id for pin in record.pins], log)


def _get_lineage(commit_id: CommitId, state: StageState) -> Lineage:
    """A version from before format version 6 shows only what its id does."""
    return state.lineage or Lineage(commit_id, find_acknowledged_id([commit_id]), ())


def _has_diverged(lineage: Lineage, saved: Lineage) -> bool:
    """Return whether the version is provably neither an ancestor nor a descendant of `saved`.

    A leader that is restored with its memory repeats an id on the same branch, which only the nonce shows.
    """
    if lineage.id == saved.id and lineage.nonce != saved.nonce:
        return True
    child = next((branch for branch in reversed(saved.branches) if branch.parent_id <= lineage.id), None)
    if child and child.parent_id == lineage.id and child.parent_nonce != lineage.nonce:
        return True
    return _differs_at(lineage.id, lineage, saved)


def _differs_at(commit_id: CommitId, lineage: Lineage, saved: Lineage) -> bool:
    """Return whether the two histories are on different branches at `commit_id`, or at `saved` if that is earlier."""
    commit_id = min(commit_id, saved.id)
    if any(len(item.branches) >= BRANCH_COUNT and commit_id <= item.branches[0].parent_id for item in (lineage, saved)):
        return False  # That branch is no longer named; see `select_incomparable_files`.
    return _find_branch(commit_id, lineage) != _find_branch(commit_id, saved)


def _find_branch(commit_id: CommitId, lineage: Lineage) -> Branch:
    return next((branch for branch in reversed(lineage.branches) if branch.parent_id < commit_id), _ROOT_BRANCH)
