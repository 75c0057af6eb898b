# Bug 399: a `forward` that modifies parameters passed the dry run

- **Found by** an independent, model-run check of PyTorch recipes.
- **Symptom.** A mean teacher was never saved again after a resume, and a clamped scale was exported without its clamp.
- **Cause.** Neither write changes a value at the initial weights, and workers did not check.
- **Fix.** Workers compare the parameters before and after a pass, and stop the job with the name and the remedy. A dry run with
  extreme weights was rejected, since a duration predictor would exhaust the memory. `_version` misses writes through `data`.
- **Test.** `test_write_that_keeps_the_initial_weights_stops_the_job`.
- **Cost.** The comparisons are spaced to take at most 1% of the time, so a rare write can escape them. Such a job now stops
  in mid-run, although the mean teacher was right until its first restart.
- **Still open:** that rare write. `test_write_between_two_comparisons_stops_the_job_after_a_leader_has_sent_new_values` is an expected failure.
