# Bug 103: a blocked callback or terminal suspended checkpoints

- **Found by** the model-run `monitor` check (`blocked_output_stops_checkpoints`).
- **Symptom.** No checkpoint was taken while training went on.
- **Cause.** Only the blocked thread refreshed the status that the other tasks test for progress.
- **Fix.** Another thread refreshes a status that has not changed for 2 s.
- **Test.** `tests/cluster/test_client_faults.py`.
- **Cost.** Log lines are queued, and they and early stopping wait until the owner's thread continues.
