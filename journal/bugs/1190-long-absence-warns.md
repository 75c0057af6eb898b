# 1190: a disk that was absent for over 4,096 branches reports lost steps

**Found by** a model-run review of the fix of [bug 720](720-unnoticed-rollback.md), which caused it. It is open.

**Symptom.** The disk moves its versions to `missed/`, and `status` warns, although they are ancestors of the job's. No saved step is lost.

**Cause.** The [branch log](../branches.md) has the newest 4,096 branches. Nothing relates an older file to the job's history, so the disk keeps and reports it.

**The bound.** With the real log, a disk deletes its ancestors without a warning after 4,095 branches, and warns after 4,096. If no holder's check has logged them, the counts are 31 and 32.
`tests/unit/test_missed_versions.py` has the lower counts, and `tests/known_bugs/test_recovery_limits.py` the higher ones as `xfail` tests. They include the cases that `test_ancestors_are_not_reported_after_any_number_of_branches` had before the log.

**Why no bounded log suffices.** A late disk may end at any branch, and whether its file is an ancestor depends on where the job left that branch. So the answer needs one entry for each branch since the disk left, and nothing bounds that time.
Without the entry, the disk can delete lost steps silently (bug 720) or warn of ancestors, and it does the second. A log in pages, without a limit, would end the warning after 4,096 branches but not that after a gap. It was not built.
