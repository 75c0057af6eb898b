# Bug 436: whole held-out clips failed beside fixed training crops

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** The job trained to its end, and no evaluation succeeded.
- **Cause:** The crops' targets count as vectors, whose size cannot differ within a batch.
- **Fix:** If that size differs among probed held-out examples, each is evaluated alone. Padding them was rejected: a model
  without `lengths` would be scored on the padding. Changing the kind of the training targets would change the microbatches
  of earlier runs.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Such a split is evaluated without batching. One whose probes all have one size still fails with the error if
  another example differs.
