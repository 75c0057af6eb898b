# Bug 40: `checkpoint --final` hung on a read-only run directory

- **Found by** the model-run `operator` check (`export_needs_writable_store`).
- **Symptom.** It waited for the store without end.
- **Cause.** The export first recorded its versions in the store, and took the failed write for an outage.
- **Fix.** For a finished run on one machine, that record is optional.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** The audit does not count such an export.
