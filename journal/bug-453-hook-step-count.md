# Bug 453: a replay missed the optimizer's counter after an earlier restart

- **Found by** an independent, model-run check of the fix of bug 432.
- **Symptom.** The rate was 10 times too high, or 40 times too low after a change of the step size.
- **Cause and fix.** The hooks' step count was saved only with a changed variable, and follows the step size. The tensor
  `optimizer/hooks/counts` now always has both counts.
- **Test.** `test_a_replay_counts_the_steps_before_a_restart_that_saved_no_variable`.
- **Cost.** 16 bytes in the versions of a stage with such a hook.
