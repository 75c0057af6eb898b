# 1022: a worker that reached only etcd kept its stage after a recovery

**Found by** a model-run tester of the fix of bug 851.

**Symptom.** After a resume or a recovery, such a worker claimed its stage, could not load the version, and yielded in vain. Nothing was saved until its links returned.

**Cause.** A standby claimed a yielding leader's term only if it had had a sync of the stage. A recovery restarts the standbys.

**Fix.** A commit in the record is enough, as for a vacant stage (bug 952).

**Test.** `test_standbys_continue_a_stage_that_an_isolated_worker_claims_after_a_recovery`. **Cost.** None.
