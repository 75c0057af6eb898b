# 812: clients believe the stop in a restored store

**Found by** the model-run `operator` check (`monitor_exits_on_restored_stop`).

**Symptom.** After etcd was restored from a snapshot of a pause, `monitor` and `checkpoint --final` exited with "the job is stopped" while the job trained on.

**Cause.** Clients read the control record without the check of the store's process that every worker's request has.

**Fix.** `Run.read_trusted_control` returns a stop or a failure only from a trusted process. It reads the record again after that check, since the
workers clear the stop before they trust the store. A client that has seen a later resume also refuses it, which covers a snapshot with memory.

That alone would make a monitor wait for ever on a job that is really stopped and whose etcd has restarted, since no worker then rebuilds the store. So
`kinetic stop`, and a machine with a data directory that exits because of the record, confirm it with a key of that etcd process.

**Rejected.** Believing the record after a grace period: workers that are paused or cut off for longer would bring the bug back.

**The same mistake elsewhere.** `restore_job_record` wrote the job record first and cleared the stop second. A worker that read between the two exited with 0, and a lost
response to the first swap left the job stopped for good. It also gave up when another machine won the swap with an older copy. It now clears the stop
first, conditional on the old job record, and repeats a lost swap. Both were found by reading, and shown only by tests.

**Tests.** `tests/unit/test_untrusted_store.py`.

**Cost.** After a restart of etcd, a stopped job shows as `dead`, with the reason, until a machine starts or `stop` or `resume` runs. Polls of a running job send no further request.
