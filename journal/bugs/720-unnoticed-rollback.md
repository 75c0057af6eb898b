# 720 and the rest of 501: saved steps were deleted after an unnoticed rollback

**Found by** the project's own analysis of bug 501 ([recovery.md](../recovery.md)).

**Symptom.** etcd returned to a snapshot with its memory, or with two or more disks, while every machine that knew of later steps was down. The job
continued from the snapshot. When those machines returned, they deleted the steps without a warning.

**Cause.** A higher commit id counted as a descendant.

**Fix, in part.** Versions name their [branches](../branches.md), so a disk that returns moves the steps to `missed/` and `status` warns, also without a
recovery and whatever the roster says.

**Second fix.** Three kinds of lost steps were still deleted silently. A single commit looked like one in flight, so its holders now record its acknowledgement. If that disk answers before the job has
saved again, the job even continues from the commit. Files older than 32 branches could not be compared, so a branch log names 4,096, and older ones are kept. A leader that was restored with its memory
repeated ids on the same branch (found by reading), so each version has a nonce.

**Third fix.** A nonce showed a repeated id only for the parent of a branch. The commit record now has a [holder table](../branches.md#commits-that-a-restored-leader-repeats-720), in which a disk looks up the last commit that was announced to it.

**Still open.** The job continues without those steps, and a single commit is deleted by a disk that failed before it had recorded the acknowledgement. So are some commits that a restored leader repeats, once the holder table has lost the disk's entry. [branches.md](../branches.md#what-no-protocol-can-do)
shows why. The documents had called these states assumptions of P1. They are bugs, with expected failures in `tests/known_bugs/test_recovery_limits.py`.

**Tests.** `tests/cluster/test_forks.py`, `tests/unit/test_missed_versions.py` and `tests/simulation/test_forks.py`. Every other simulated job fails if a disk reports a fork.
With real workers, one run each: two machines that returned after 33 elections kept and reported their lost steps, and one that had only ancestors deleted them without a warning.
The first test of a single commit passed without the fix, since the first stage had seen that commit. It now pauses that stage.

**Cost.** See [branches.md](../branches.md#cost).
