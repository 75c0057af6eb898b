# Bug 430: a snapshot had only the last 64 binary files

- **Found by** an independent, model-run check of the fix of bug 345.
- **Symptom.** A restarted worker trained on overwritten statistics that the factory loads before 1,000 small files.
- **Cause and fix.** The job record's limit on paths also applied to the snapshot. Only its size limits it now.
- **Test.** `test_a_snapshot_has_the_first_of_many_small_files`.
- **Cost.** Each call of the factory compares all those files.
- **Open,** as a part of bug 345 with an `xfail` test: `evaluate` has the digests of 64 files, since the job record must fit one request to etcd.
