# Bug 439: a lazy `CutSet`'s filter ignored `set_epoch(0)`

- **Found by:** An independent, model-run check of recipes.
- **Symptom:** Epoch 0 of a curriculum trained on all cuts.
- **Cause:** The cuts of epoch 0 were listed before any call of `set_epoch`.
- **Fix:** If a lazy `CutSet` refers to the collate object, its `set_epoch(0)` is called first. Runs of 0.3.0 keep their
  cuts.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** One more call of `set_epoch`, whose random numbers do not depend on the job's seed. If that call changes the
  examples, a run that an unreleased version started counts as having other data.
