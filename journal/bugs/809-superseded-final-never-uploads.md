# 809: A new `final` never uploads after a restore

- **Found by:** the model-run `connectors` check.
- **Symptom:** Each repetition exited 1, and the old `final` stayed.
- **Cause:** The recursive copy to `superseded-*` also copied the prefix as an object, which SeaweedFS refuses.
- **Fix:** The files are copied and verified one by one, and the links move to the copy before `final` is overwritten.
- **Test:** `tests/cluster/test_uploads.py`: `test_final_of_a_restored_run_replaces_the_earlier_one`.
- **Cost:** The copy passes through the monitor.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
