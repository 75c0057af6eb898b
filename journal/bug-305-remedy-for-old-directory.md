# Bug 305: the remedy for a damaged commit record failed in a run directory of 0.3.0

**Found by.** An independent, model-run check of the fix for bug 284.

**Symptom.** After the record was moved away as advised, `train` said that the store is older than the disks.

**Cause.** The rebuild needs `workers/*/commit-records`, which 0.3.0 did not write.

**First attempt.** The error advised a backup or a checkpoint. The saved steps stayed unreachable.

**Fix.** If neither the store nor a disk has the record, `train` rebuilds it from the stage's newest version file, and warns. That
file is the last acknowledged commit or its child, so it does not matter whether it was acknowledged. Most of its copies must decode
and be equal, in place of the lost checksum. Choosing the newest file with `durable_copies` copies was rejected: one lost copy would
then discard a saved commit.

**Test.** `test_damaged_commit_record_is_rebuilt_from_the_version_files`, on the fixtures of 50aaeb8 and 41aa943, and
`test_remedy_promises_no_rebuild_from_damaged_version_files`. A finished run of 0.3.0 exported the same weights without the record of
its first or last stage.

**Cost and limits.** A file with one copy is checked only by decoding it. If the run was killed between that file and its step
records, the audit lists that commit as unverified.
