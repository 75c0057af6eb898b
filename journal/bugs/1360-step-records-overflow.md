# 1360: step records were not copied after a recovery of a copied directory

**Found by** the model-run tester of bug 953's third fix, which caused it. No release has it.

**Symptom.** After a recovery that accepted a loss or found a copied data directory, no disk passed its step records to a version's new holders, so they left with their disks.
A machine that got SIGTERM printed an `OverflowError` and exited 1.

**Cause.** The index of step records packed a term and a commit number into one 64-bit element of a bitmap. Such a recovery's terms have 60 bits. The tests of that fix replaced no holder, and the periodic task's exception ended no worker.

**Fix.** `CommitIdSet` has one bitmap for each value of a term's high half.

**Rejected.** The low half alone, as in the tags: two histories share those, so a disk with a lost history's block would never get the job's.

**Tests.** `test_step_records_follow_the_version_after_a_recovery_of_copied_directories`, with real workers, and two in `tests/unit/test_record_index.py`.

**Cost.** An offer of blocks and its reply grow by a few bytes for each such recovery. Not measured.
