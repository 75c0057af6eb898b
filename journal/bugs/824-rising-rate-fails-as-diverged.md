# 824: A healthy job fails as diverged when its rate rises again

- **Found by:** the model-run `learning` check.
- **Symptom:** Warm restarts, or `--from` with more epochs, ended in "training diverged".
- **Cause:** The loss at the peak rate was compared with the lowest loss, from a rate near 0.
- **Fix:** The detector keeps a lowest loss for each rate. The verdict uses it too, if the job ends at a rate that it has returned to.
  A last stage without trained parameters gets the rate from the earlier stages (`tests/unit/test_frozen_last_stage.py`).
- **Test:** `tests/unit/test_learning_divergence.py`, from `test_loss_may_rise_with_a_returning_rate` on; `test_job_whose_loss_returns_with_its_rate_succeeds` in `tests/cluster/test_verdict.py`.
- **Cost:** 37 more numbers in the last stage's state (format 6).

The options and the failed attempts are in [divergence.md](../divergence.md#like-with-like-bugs-824-to-826).
