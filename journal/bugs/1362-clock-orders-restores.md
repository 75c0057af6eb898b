# 1362: a clock that is set back reverses the order of two restores

**Found by** the model-run tester of bug 953's third fix, whose journal names this as an assumption.

**Symptom.** Three real workers were restored from a backup with `time.time` two hours ahead, and then two of them again with the right time. When the third returned, the job failed with
"has taken part in a later recovery than the store knows". After etcd was emptied too, it continued from its step 614 in that one run, but both disks moved their own versions to `missed/` and `status` warned.
If all three disks report to the first recovery, as in the test, it selects the history that the operator has left.

**Cause.** Both recoveries see the same files and records, so only the time in their epochs orders them.

**Still open.** No fix was built. A rule for that order needs another input, such as the operator's choice between the two histories. A clock that is set back does no harm
if one disk has seen the earlier recovery: with real workers, the next epoch's high half was then the previous one plus 1.

**Test.** `test_empty_store_continues_the_later_restore_although_the_clock_was_set_back` is an expected failure.
