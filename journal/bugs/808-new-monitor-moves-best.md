# 808: A new monitor moves `best` to a worse checkpoint

- **Found by:** the model-run `connectors` check.
- **Symptom:** The uploaded `best` went from a loss of 1.1 to 10.8.
- **Cause:** The link mirrored the output directory, whose scores were lost with the machine.
- **Fix:** The monitor downloads and evaluates the uploaded `best` and any later uploads, and moves the link only to a better score.
- **Test:** `tests/cluster/test_uploads.py`: `test_new_monitor_moves_best_only_to_a_better_checkpoint` and `test_replaced_monitor_ends_with_the_uploaded_best`.
- **Cost:** A new monitor downloads and evaluates up to `checkpoint_count` + 1 checkpoints, one at a time.

The options and the failed attempts are in [object-storage.md](../object-storage.md).
