# 953: a disk that returned after a restore replaced the job's steps, or lost its own

**Found by** a model-run check of the protocol in this round.

**Symptom.** A job was restored from a backup with `--accept-loss`, and the lost history had had a recovery too. A late disk then deleted its versions, or
started a recovery that replaced everything saved since the restore. Nothing was reported.

**Cause.** Both recoveries chose the same epoch, so the late files' ids looked like the job's own.

**Fix.** [Branches](../branches.md) tell the two histories apart. A branch that has diverged before the job's last recovery never replaces the job's, whatever its ids and steps.

**Test.** `test_longer_branch_of_the_same_epoch_does_not_replace_the_steps_since_a_recovery` in `tests/unit/test_missed_versions.py`.

**Wrong guess.** The first rule for branches let the one with more steps win, which overrode the operator's decision here.

**Second fix.** The two histories still shared commit ids. So `audit` reported that their step records differed, a late disk with more recoveries stopped the job, and an empty store
chose the lost history. A recovery that accepts a loss, or finds a restored disk, now skips 256 epochs, so its ids exceed those of a lost history with up to 127 recoveries. The tests are
`test_restored_job_shares_no_commit_id_with_a_lost_history_that_has_had_recoveries` and `test_empty_store_continues_a_restored_job_although_a_disk_has_the_lost_history`.

In the case that found the bug, with real workers, `audit` now names the acknowledged commits that the restore has lost, and no differing copies.

**Cost.** Terms have 32 bits. After about 830 such recoveries half of them are used, and no further recovery skips any.

**Still open.** Two restores of one backup see the same disks, and so choose the same epoch. So does a restore whose lost history has skipped epochs for another reason since the backup:
one copied data directory, or an accepted loss. `tests/known_bugs/test_recovery_limits.py` has all three cases. A random epoch would separate their ids but not order
them. One from the wall clock would order them, but there are only 429,000 epochs, which is 298 days in minutes. Neither was built.
