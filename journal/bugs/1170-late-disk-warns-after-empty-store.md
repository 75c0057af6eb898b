# 1170: a late disk reported lost steps after etcd was emptied

**Found by** a model-run test of the fix of bug 720, on five workers with etcd.

**Symptom.** A holder was down during 36 elections. Then all machines stopped, etcd was emptied, and that machine started first. Its 19 versions, all ancestors of the job's, went to `missed/`,
and `status` warned that saved steps may be lost. It showed in 2 of 2 runs, and not before that fix.

**Cause.** Only the [branch log](../branches.md) relates files that old to the job's history. The disks refilled the store's log after the recovery, in the call that also compares their files,
so the late disk could be first.

**Fix.** A worker appends its later branches to the store's log before it takes part in a recovery, and the launcher of a one-machine run does so for all directories before it starts the workers.

**Test.** `test_late_disk_reports_no_ancestor_although_it_starts_first_after_a_recovery` in `tests/unit/test_missed_versions.py` covers the launcher. The scenario above then passed in 2 of 2 runs with workers.

**Cost.** At its start, a worker reads the log of each stage once more whose files and log it has.

**Remaining.** A restored etcd still has the workers' addresses, so by reading, a recovery can reach a disk and end before that worker's first requests to the store.
