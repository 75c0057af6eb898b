# Bug 427: a restore lost the commit whose record the leader had not yet copied

- **Found by** a model-run check of the fix of bug 293.
- **Symptom.** A leader was killed just after a commit, and etcd was restored. Its stage continued from step 1,752 instead of 2,002.
- **Cause.** A leader writes `commit-records/` in the background, after the swap.
- **Fix.** A worker that writes its record back to an older store adds that term's later version files from its own disk.
- **Test.** `tests/cluster/test_uncopied_commit_record.py`.
- **Cost.** The newest such version may have one copy until the next repair. No record has its checksum, so that is computed from the file.
- **Still open.** If the snapshot is as new as the copied record, the restore looks like a crash before the swap. Adopting the file then
  would put every ordinary restart on one unverified copy. Copying the record before the swap would let a leader's slow disk delay every
  commit. Both were rejected; the test's second case is an expected failure. A leader whose own disk took no copy has nothing to add either.
