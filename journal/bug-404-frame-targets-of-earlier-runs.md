# Bug 404: a run of 0.3.0 with frame targets and no lengths was refused

- **Found by:** An independent, model-run check of upgrades.
- **Symptom:** With float targets of shape (clips, time) and a collate function that returns no lengths, a resume, `--from` and
  `evaluate` failed as other data. Release 0.3.0 had trained it correctly.
- **Cause:** The fix of bug 68 added an axis to those targets, and the digests cover shapes.
- **Fix:** An earlier run keeps such targets as they are.
- **Test:** `tests/unit/test_factory_labels.py`. On real processes, the resumed run ends at 0.0393, as it does with 0.3.0.
- **Cost:** None.
