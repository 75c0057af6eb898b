# 983: a rate above all earlier ones hid a divergence

- **Found by** a rerun of the earlier case `known/divergence_with_restarts`.
- **Symptom.** After the rate rose 100-fold, the loss stayed at 2.5 times its best. The job trained to its end, and exited 0 in one of three
  runs. The fix of bug 824 caused it.
- **Cause.** That fix allowed for a rise at a new highest rate, which none of its cases needs.
- **Fix.** The allowance is removed.
- **Test.** `test_a_new_highest_rate_excuses_no_rise` in `tests/unit/test_learning_divergence.py`, which replaces the test of the allowance.
- **Cost.** As in 0.4.0, a job is stopped if a higher rate than ever before raises its loss by half for 512 steps.
