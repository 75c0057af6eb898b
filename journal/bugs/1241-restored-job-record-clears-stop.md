# 1241: a starting machine undid a stop that followed the restore of etcd

**Found by** a model-run tester of the operator's tools, on four workers with etcd.

**Symptom.** All machines were down, and etcd was restored from a snapshot that preceded the last resume. `kinetic stop` exited 0, and `status` showed `stopped`.
The machines then started, and trained. With a snapshot from after that resume, they exited.

**Cause.** A machine that restores a later job record also clears the stop, since that usually precedes the resume (bug 812). It could not tell a new stop from the snapshot's.

**Fix.** In an untrusted store, `kinetic stop` first writes a key with its `stop_count` and etcd's process id. No restore can bring that key into another process.
A machine keeps a stop that has this key, and confirms it for the job record that it restores. [Bug 1461](1461-second-restart-of-etcd-clears-stop.md) has since replaced the key.

**Rejected.** The key of `confirm_stop`: the roster's machines write it too, and it names one resume, whereas several machines may restore later and later ones.

**Test.** `test_stop_after_a_restore_of_etcd_outlasts_the_resume_that_a_machine_restores` in `tests/cluster/test_store_recovery.py`.

**Cost.** `kinetic stop` checks the store's trust once more. Not measured.

**Limit.** By reading, an etcd that is restored with its memory is still trusted, so there the stop is cleared as before (part of bug 720).
