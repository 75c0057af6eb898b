# 1021: a late disk's step records made the next recovery wait

**Found by** a model-run tester of the fix of bug 805, which caused it.

**Symptom.** A job was restored with `--accept-loss`, and a disk of the lost history returned. At the next restart of etcd, the recovery
waited for `--accept-loss` again: "the step records name a later one".

**Cause.** A report's `logged_ids` told the histories apart only by epoch, and both had the same one (bug 953). Blocks name no branch.

**Fix.** A disk that moves versions to `missed/`, or finds that it took part in another recovery with the store's epoch, ends its log segment
and records the name (`DiskState.excluded_segment`). Reports read only later segments; the audit still reads all. A survey that leaves out a
disk's branch also leaves out its `logged_ids` of that stage.

**Rejected.** Counting only the records of copied directories: files that are deleted in place would go unnoticed again.

**Still open (912).** The lost blocks count again on a disk to which an evacuation has copied them. `tests/known_bugs/test_recovery_limits.py` shows it.

**Tests.** The two tests of step records in `tests/unit/test_missed_versions.py`. **Cost.** One more field in the file `roster`.
