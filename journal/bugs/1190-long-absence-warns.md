# 1190: a disk that was absent for over 4,096 branches reports lost steps

**Found by** a model-run review of the fix of [bug 720](720-unnoticed-rollback.md), which caused it. It is open.

**Symptom.** The disk moves its versions to `missed/`, and `status` warns, although they are ancestors of the job's. No saved step is lost.

**Cause.** The [branch log](../branches.md) has the newest 4,096 branches. Nothing relates an older file to the job's history, so the disk keeps and reports it.

**Test.** The `xfail` test in `tests/known_bugs/test_recovery_limits.py` uses a log of 64 branches and an absence of 96. No fix was tried.
