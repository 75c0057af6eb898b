# 720 and the rest of 501: saved steps were deleted after an unnoticed rollback

**Found by** the project's own analysis of bug 501 ([recovery.md](../recovery.md)).

**Symptom.** etcd returned to a snapshot with its memory, or with two or more disks, while every machine that knew of later steps was down. The job
continued from the snapshot. When those machines returned, they deleted the steps without a warning.

**Cause.** A higher commit id counted as a descendant.

**Fix, in part.** Versions name their [branches](../branches.md), so a disk that returns moves the steps to `missed/` and `status` warns, also without a
recovery and whatever the roster says.

**Still open.** The job continues without those steps; a single lost commit is deleted; and so are the files of a disk that returns after 32 branches. [branches.md](../branches.md#what-no-protocol-can-do)
shows why. The documents had called these states assumptions of P1. They are bugs, with expected failures in `tests/known_bugs/test_recovery_limits.py`.

**Tests.** `tests/cluster/test_forks.py`, `tests/unit/test_missed_versions.py` and `tests/simulation/test_forks.py`. Every other simulated job fails if a disk reports a fork.

**Cost.** See [branches.md](../branches.md#cost).
