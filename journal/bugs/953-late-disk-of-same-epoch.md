# 953: a disk that returned after a restore replaced the job's steps, or lost its own

**Found by** a model-run check of the protocol in this round.

**Symptom.** A job was restored from a backup with `--accept-loss`, and the lost history had had a recovery too. A late disk then deleted its versions, or
started a recovery that replaced everything saved since the restore. Nothing was reported.

**Cause.** Both recoveries chose the same epoch, so the late files' ids looked like the job's own.

**Fix.** [Branches](../branches.md) tell the two histories apart. A branch that has diverged before the job's last recovery never replaces the job's, whatever its ids and steps.

**Test.** `test_longer_branch_of_the_same_epoch_does_not_replace_the_steps_since_a_recovery` in `tests/unit/test_missed_versions.py`.

**Wrong guess.** The first rule for branches let the one with more steps win, which overrode the operator's decision here.

**Not changed.** The two histories still share commit ids, so `audit` reports that their step records differ. If the lost history had more recoveries than the job,
its disk stops the job with an error that asks for `kinetic recover --force`.
