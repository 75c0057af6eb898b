# Bug 256: a slow `set_epoch` ran twice for each microbatch

- **Found by:** An independent, model-run check of recipes and data.
- **Symptom:** After a resume, a job ran at 0.5 instead of 20 microbatches a second. The fix of bug 59 introduced this.
- **Cause:** A worker compared each new example as it is in epoch 0.
- **Fix:** After epoch 0, a corpus whose `set_epoch` takes over 10 ms gets only the periodic comparisons. The case runs at
  20.2 microbatches a second. Checking ahead was rejected: each replica would read the other replicas' examples too.
- **Later change:** The windows of bug 59 replaced that limit.
- **Test:** `tests/unit/test_data_digest.py`
- **Cost:** Such a corpus is no longer compared before each first use; see bug 59.
