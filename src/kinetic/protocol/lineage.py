"""Decides whether a version belongs to the history of a stage's saved version.

Commit ids cannot show that. A store that is rolled back, or a recovery that misses a disk, continues from an earlier
version with ids that soon exceed the lost ones. So each version names the branches on which it and its ancestors were
made. A leader starts one wherever the history may fork: after an election, and after it has lost a replica or a holder.
"""

import zlib
from collections.abc import Mapping

from kinetic.protocol.records import NO_COMMIT_ID, Branch, Commit, CommitId, CommitRecord, Lineage, StageState
from kinetic.protocol.version_format import find_acknowledged_id

BRANCH_COUNT = 32  # of the newest, which a version names; it bounds the size of a commit record


def get_commit_lineage(commit: Commit | None) -> Lineage:
    return _get_lineage(commit.id, commit.state) if commit else Lineage(NO_COMMIT_ID, NO_COMMIT_ID, ())


def extend_lineage(parent: Lineage, commit_id: CommitId, branch_seed: str | None) -> Lineage:
    """Return the lineage of a child of `parent`. With `branch_seed`, which must be unique, it starts a branch."""
    branches = parent.branches
    if branch_seed is not None:
        branches = (*branches, Branch(zlib.crc32(branch_seed.encode()), parent.id))[-BRANCH_COUNT:]
    return Lineage(commit_id, parent.id, branches)


def _has_diverged(file_id: CommitId, state: StageState, saved: Lineage) -> bool:
    """Return whether the version is provably neither an ancestor nor a descendant of `saved`."""
    lineage = _get_lineage(file_id, state)
    return _differs_at(lineage.id, lineage, saved)


def select_forked_files(files: Mapping[CommitId, StageState], saved: Lineage) -> list[CommitId]:
    """Return the `files` that have diverged from `saved`, if one of them proves a lost commit.

    A leader writes a version only after the acknowledgement of its parent. So a file whose parent is an ancestor of
    `saved` proves nothing: every failure of a leader can leave one.
    """
    lineages = (_get_lineage(file_id, state) for file_id, state in files.items())
    if not any(_differs_at(lineage.parent_id, lineage, saved) for lineage in lineages):
        return []
    return sorted(file_id for file_id, state in files.items() if _has_diverged(file_id, state, saved))


def is_outranked(file_id: CommitId, state: StageState, record: CommitRecord) -> bool:
    """Return whether the version has diverged from the commit of `record`, and must not replace it.

    It may only if it has more steps, and the job has had no recovery since the fork, which may have had consent.
    """
    saved = get_commit_lineage(record.commit)
    if not (record.commit and _has_diverged(file_id, state, saved)):
        return False
    is_before_recovery = _differs_at(CommitId(record.epoch, 0), _get_lineage(file_id, state), saved)
    return is_before_recovery or state.step <= record.commit.state.step


def select_lost_files(files: Mapping[CommitId, StageState], record: CommitRecord) -> list[CommitId]:
    """Return the `files` that have forked from the commit of `record`, unless a recovery should select them."""
    file_ids = select_forked_files(files, get_commit_lineage(record.commit))
    is_ahead = find_acknowledged_id(file_ids) > record.commit_id
    return [] if is_ahead and not is_outranked(file_ids[-1], files[file_ids[-1]], record) else file_ids


def _get_lineage(commit_id: CommitId, state: StageState) -> Lineage:
    """A version from before format version 6 shows only what its id does."""
    return state.lineage or Lineage(commit_id, find_acknowledged_id([commit_id]), ())


def _differs_at(commit_id: CommitId, lineage: Lineage, saved: Lineage) -> bool:
    """Return whether the two histories are on different branches at `commit_id`, or at `saved` if that is earlier."""
    if lineage.branches == saved.branches:
        return False
    commit_id = min(commit_id, saved.id)
    if any(len(item.branches) == BRANCH_COUNT and commit_id <= item.branches[0].parent_id for item in (lineage, saved)):
        return False  # That branch is no longer named (bug 720).
    return _find_branch(commit_id, lineage) != _find_branch(commit_id, saved)


def _find_branch(commit_id: CommitId, lineage: Lineage) -> Branch | None:
    return next((branch for branch in reversed(lineage.branches) if branch.parent_id < commit_id), None)
