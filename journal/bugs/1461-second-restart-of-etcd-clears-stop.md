# 1461: a further restart of etcd let a starting machine undo a stop

**Found by** a model-run tester of the fix of bug 1241, on three machines with etcd.

**Symptom.** etcd was restored from a snapshot that preceded the last resume, and `kinetic stop` exited 0. etcd then restarted on the same data, and the machines started. They trained.

**Cause.** The key that marked the stop as later than the restore named etcd's process, so any restart invalidated it.

**Fix.** In an untrusted store, `kinetic stop` writes an ordinary key with a random id. Each resume adds the store's ids to `Job.ended_stop_ids`. A machine that restores a job record keeps the stop
if the store has an id that this record lacks. This replaces the key of bug 1241.

**Rejected, without a run.** Comparing the time of the stop with `resumed_at` needs the clocks of two clients to agree. An id for every stop would make the job record grow with each resume.

**Tests.** `test_stop_after_a_restore_of_etcd_outlasts_the_resume_that_a_machine_restores`, and for the opposite mistake `test_stop_in_a_restarted_etcd_does_not_return_with_a_snapshot_after_two_resumes`,
in `tests/cluster/test_store_recovery.py`.

**Cost.** A field of the job record, which grows by 19 bytes for each such stop, and one more read in a resume. Not measured.

**Limit.** By reading, a stop that no resume has seen, because etcd was emptied first, returns with a snapshot that has it. `kinetic resume` ends it.
