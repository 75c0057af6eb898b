# Bug 1: an empty etcd destroyed saved versions

**Found by.** The model-run checks `core`, `operator`.

**Symptom.** etcd ran for 15 s without its data. Running workers claimed term 1, trained from initial weights, and
replaced and deleted the saved version files. When the real store returned, they overwrote its commit records.

**Cause.** Only the launcher checked the job record. An absent commit record meant a new job, a leader took any record
of its term number for its own, and disks wrote and deleted by commit id alone.

**Fix.** `FencedStore` makes every request of a worker or client conditional on the start of the job record, which holds
the run id; in etcd that is part of the same transaction. A store without the job counts as unavailable, with that
reason. Independently, a replica claims no term from a record that lacks a commit which it or its disk knows to be
acknowledged, a leader compares the record's leader too, and a disk refuses a new version that has the name of another
or that skips an acknowledged commit.

**Tests.** `test_fencing.py` (real etcd), `test_fenced_store.py`, `test_disk_fencing.py`, and the simulator's
`test_store_rollback.py`.

**Rejected and wrong approaches.** Comparing the job record's revision is no identity: two new etcd clusters give their
first job the same one. A separate key for the run id would be missing in older stores, and could not change atomically
with the settings.

**Cost and limits.** Two more comparisons in each etcd request, and one more read after a failed swap. The embedded
store reads the job record in each request. The effect on speed was not measured.
