# 900: a recovery between two branches selected the shorter one

**Found by** the simulator's new rollbacks (`--forks`), not on real processes.

**Symptom.** After an unnoticed rollback (720), the job had saved step 1,614 in its old term, and late disks had step 207 of a later term. A recovery then
offered step 207. Without a running worker that had seen the other, it would have selected it without asking.

**Cause.** A recovery takes the highest commit id, which is the newest version only within one history.

**Fix.** It leaves out a disk's files of a stage if they have [diverged](../branches.md) from the store's commit and have no more steps, provided that the commit or a
descendant has reported. A store that lacks a recovery does not count, since that recovery may have left the longer branch with the operator's consent.

**Test.** `test_recovery_selects_the_branch_with_more_steps_although_its_ids_are_lower` in `tests/unit/test_missed_versions.py`.

**Limit.** If the store is lost as well, the highest id still wins, and the disks of the other branch keep and report it.
