# Bug 105: the audit reported P4 for one long clip

**Found by.** The model-run stress check.

**Symptom.** `audit` exited 1 without a fault.

**Cause.** It took every batch's size from the job's first batch.

**Fix.** A replica records a batch that it holds alone as at most `buffer_bytes`. With more batches it records the full
count.

**Test.** `tests/simulation/test_buffer_recovery.py`.

**Cost.** The audit's peak omits a lone batch's excess. Records of earlier releases are judged as before.
