# 1044: a few noisy targets turned the divergence detector off

- **Found by** a model-run test of the fixes.
- **Symptom.** With 0.2% of large errors in the targets, a collapsed regression trained to its end. The fix of bug 826 caused it.
- **Cause.** Block medians were compared with a reference that included the mean, which the outliers keep far above any median.
- **Fix.** Medians are compared with the quantile again. One that is not far above the lowest mean counts if the mean has risen by half as much.
- **Failed attempt.** Always requiring that rise delayed the alarm of ordinary runs, and failed six tests. Comparing with the long average, which
  starts at step 256, missed an early collapse.
- **Test.** `test_rare_outliers_hide_no_divergence` in `tests/unit/test_learning_divergence.py`.
- **Cost.** Such a job is stopped up to about 200 steps later.
