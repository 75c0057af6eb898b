# Bug 89: label dtype

- **Found by:** The model-run `connectors` check.
- **Symptom:** Valid examples failed a running job.
- **Cause:** Each microbatch's dtype selected the task.
- **Fix:** The task is decided once, and labels are converted to it.
- **Test:** `tests/unit/test_factory_labels.py`
- **Cost:** None measured.
