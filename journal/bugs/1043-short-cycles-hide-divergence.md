# 1043: short cycles of the rate hid a divergence

- **Found by** a model-run test of the fixes.
- **Symptom.** With warm restarts every 100 steps, a diverged job trained to its end. The fix of bug 824 caused it.
- **Cause.** A loss counted for a rate only after some hundred steps at that rate, so all high rates kept the first block's loss as their
  reference.
- **Fix.** The highest loss of each whole cycle is a reference for its highest rate.
- **Test.** `test_short_cycles_of_the_rate_hide_no_divergence` in `tests/unit/test_learning_divergence.py`.
- **Cost.** Four more numbers in the detector's state.
