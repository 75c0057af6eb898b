# Bug 420: a run of 0.3.0 on a long `ConcatDataset` was refused

- **Found by:** An independent, model-run check of upgrades.
- **Symptom:** With 300 parts whose `set_epoch(0)` changes their examples, a resume failed as other data.
- **Cause:** The fix of bug 149 calls `set_epoch` on parts that 0.3.0 had missed, and the run's digests cover the examples
  without those calls.
- **Fix:** An earlier run keeps the search of 0.3.0.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** Such a run, and one from its checkpoints, keeps bug 149: those parts get no call. A new job with
  `model.initial_weights` calls them.
