# Bug 457: a reused collate buffer

- **Found by:** A test written for bug 59.
- **Symptom:** If a collate function returned a view of one buffer, joined microbatches all had the last one's features.
- **Cause:** A batch shared that buffer's memory during the next read.
- **Fix:** Each training microbatch is copied when it is read.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** One copy a microbatch, which is included in the times of bug 59.
