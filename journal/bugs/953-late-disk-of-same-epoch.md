# 953: a disk that returned after a restore replaced the job's steps, or lost its own

**Found by** a model-run check of the protocol in this round.

**Symptom.** A job was restored from a backup with `--accept-loss`, and the lost history had had a recovery too. A late disk then deleted its versions, or
started a recovery that replaced everything saved since the restore. Nothing was reported.

**Cause.** Both recoveries chose the same epoch, so the late files' ids looked like the job's own.

**Fix.** [Branches](../branches.md) tell the two histories apart. A branch that has diverged before the job's last recovery never replaces the job's, whatever its ids and steps.

**Test.** `test_longer_branch_of_the_same_epoch_does_not_replace_the_steps_since_a_recovery` in `tests/unit/test_missed_versions.py`.

**Wrong guess.** The first rule for branches let the one with more steps win, which overrode the operator's decision here.

**Second fix.** The two histories still shared commit ids. So `audit` reported that their step records differed, a late disk with more recoveries stopped the job, and an empty store
chose the lost history. A recovery that accepts a loss, or finds a restored disk, then skipped 256 epochs, so its ids exceeded those of a lost history with up to 127 recoveries. The tests are
`test_restored_job_shares_no_commit_id_with_a_lost_history_that_has_had_recoveries` and `test_empty_store_continues_a_restored_job_although_a_disk_has_the_lost_history`.

In the case that found the bug, with real workers, `audit` now names the acknowledged commits that the restore has lost, and no differing copies.

**Third fix.** Two restores of one backup see the same disks, so they skipped to the same epoch. So did a restore whose lost history had skipped epochs for a copied directory or an accepted loss.
Nothing but a clock distinguishes two such recoveries. A term now has 64 bits, and such a recovery writes the time in seconds into the high half (`protocol/recovery/epochs.py`), in place of the skip.
It then waits for that second to end. Version tags keep the low half, which still rises along a history, so no stored format changes. Ids order the histories again, and no other rule needed a change.

| Option | Why not |
|---|---|
| A random epoch | It separates the ids, but does not order them. |
| The time in 32-bit terms | There are 429,000 epochs, which is 298 days in minutes. |
| The time in the roster, as a rank beside the epoch | A recovery that is interrupted after one disk would outrank all later ones, unless the fence carries the rank too. That is a wider epoch. |
| The time in every recovery's epoch | Every local start would wait, and have 19-digit terms. |

**Tests.** The two unit tests now have five lost histories each. `test_second_restore_of_a_backup_outranks_a_late_disk_of_the_first` in `tests/cluster/test_forks.py` runs real workers, and failed before with the epoch 2,580,000 in both histories.
`test_copied_run_passes_the_audit_with_terms_above_32_bits` covers the tags. The case that found the bug was run twice more. On an overloaded machine, the late disk reported its steps only after the script's fixed 25 s.
With a wait for the warning in their place, it kept all 36 files, and the audit named only the commits that the restore had lost.

**Cost.** A recovery that accepts a loss or finds a copied directory takes up to 1 s longer. After it, a term takes 9 bytes in a message instead of 3 or 5, and has 18 digits in file names and logs. Not measured.

**Assumption.** The clock of the later recovery's coordinator is not behind the earlier one's by the time between them. Otherwise the ids still differ, unless both read the same second, but the earlier
history has the higher ones, and its late disk stops the job with an error ([bug 1362](1362-clock-orders-restores.md)). No rule can do without that: both recoveries have the same files and records, and neither has heard of the other.
