# Bug 13: `checkpoint` exported an old cut after etcd was restored

**Found by.** The model-run check `operator`.

**Symptom.** After a snapshot was restored under a running job, the next requests returned earlier checkpoints with exit
0.

**Cause.** The snapshot lowered the request number in the control record. The first stage's pins kept higher numbers, so
they seemed to serve the new requests.

**Fix.** An exporter raises the control record's number to the one that the first stage has served, and then numbers its
request anew. It first waits for one heartbeat of that stage, because the commit record is also old until its leader
rewrites it.

**Tests.** `tests/simulation/test_export_after_restore.py`.

**Rejected and wrong approaches.** Taking the maximum of the two records once is not enough when both come from the
snapshot.

**Cost and limits.** An export starts one heartbeat or poll later.
